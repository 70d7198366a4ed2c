//! The client handle, and the two calls that all others are built on.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::Either;
use varve_proto::{
    Change, ChangeOutput, ClientId, Credentials, DirectoryHandle, Errno, FileHandle, InodeUpdate,
    LastRead, MAX_HINT_NAME_COUNT, MonotonicTime, Node, PathEntry, PathHint, Permissions, Query,
    QueryOutput, ShardId, ShardSet, Timestamp,
};

use crate::backend::{Backend, CallFuture, CallHandle, InProcess};
use crate::engine::{CallRequest, CallResponse, ClientCounters, Engine, PendingCall};
use crate::{Cause, EntryRevocationListener, Error};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Settings of one client. The defaults suit a long-running process.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ClientOptions {
    /// How long a call retries; `None` is forever. [`Client::with_timeout`] overrides it.
    pub timeout: Option<Duration>,
    /// If set, a call fails at once when the server that blocks it has been unreachable for this
    /// long. It also fails when servers have refused it for this long, or when a responsive server
    /// has left it unanswered for 5 s longer than this.
    pub unreachable_timeout: Option<Duration>,
    /// How long a connection attempt, or a probe of an unresponsive server, may go unanswered before the
    /// connection is replaced. A handshake continues while the server's machine responds.
    pub silence_timeout: Duration,
    /// Maximum count of cached entries, inodes and stripes. The cache of file contents has 2 KiB for
    /// each, up to 128 MiB. 0 disables both caches, and leases.
    pub cache_capacity: usize,
    /// How long a call may wait for others to share its frame while its server has many requests
    /// from this client in progress. It waits over 2 ms only if all replies of that server are
    /// slow. Zero sends every call at once, at a higher CPU cost, unless the network is congested.
    pub max_frame_delay: Duration,
    #[doc(hidden)]
    pub succession: Option<crate::handover::Succession>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            timeout: Some(DEFAULT_TIMEOUT),
            unreachable_timeout: None,
            silence_timeout: Duration::from_secs(3),
            cache_capacity: 1 << 16,
            max_frame_delay: Duration::from_millis(32),
            succession: None,
        }
    }
}

/// The result of a successful change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Changed {
    pub output: ChangeOutput,
    /// Servers that took part in the committed transaction, or shards if the request was repeated.
    pub participant_count: u8,
}

/// The result of a successful create or mkdir.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Created<Handle> {
    pub handle: Handle,
    pub permissions: Permissions,
    /// All three timestamps of the new inode.
    pub time: Timestamp,
    /// Servers that took part in the committed transaction.
    pub participant_count: u8,
}

impl Changed {
    pub(crate) fn into_file(self) -> Result<Created<FileHandle>, Error> {
        let participant_count = self.participant_count;
        match self.output {
            ChangeOutput::Created { node: Node::File(handle), permissions, time }
            | ChangeOutput::CreatedWithAllowance { file: handle, permissions, time, .. }
            | ChangeOutput::CreatedWithPolicy { file: handle, permissions, time, .. } => {
                Ok(Created { handle, permissions, time, participant_count })
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    pub(crate) fn into_directory(self) -> Result<Created<DirectoryHandle>, Error> {
        let participant_count = self.participant_count;
        match self.output {
            ChangeOutput::Created { node: Node::Directory(handle), permissions, time } => {
                Ok(Created { handle, permissions, time, participant_count })
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }
}

/// A call in this process's engine, or in a mount's process.
pub(crate) type StartedCall<E> = Either<PendingCall<E>, CallFuture>;

/// What all handles of one client share. The driver holds the engine but not this.
pub(crate) struct Shared {
    pub(crate) engine: Arc<Engine>,
    /// Set by [`Client::attach_data_engine`].
    pub(crate) data_service: OnceLock<Arc<crate::file::DataService>>,
    /// Set by a [`crate::Connector`] that can read the client credentials.
    pub(crate) request_authority: OnceLock<crate::proxy::RequestAuthority>,
    pub(crate) backend: Box<dyn Backend>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.engine.start_close();
    }
}

/// A handle to one client: its connections, sessions and cache.
///
/// Clones are cheap and share all three, so use one client per process. Each handle has its own
/// credentials and timeout. Dropping a call's future stops its retries; a change that was already
/// sent may still be applied. Dropping the last handle closes the client in the background.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) timeout: Option<Duration>,
    pub(crate) call_label: u32,
    pub(crate) protects_symlinks: bool,
    /// See [`Self::with_expected_path`].
    pub(crate) expected_path: Option<Arc<Vec<PathEntry>>>,
    /// See [`Self::with_path_hint`].
    pub(crate) path_hint: Option<Arc<PathHint>>,
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Client");
        fields.field("credentials", &self.credentials).field("timeout", &self.timeout);
        fields.finish_non_exhaustive()
    }
}

impl Client {
    /// Returns the client of an engine that the caller drives, with root's credentials.
    pub fn from_engine(engine: Arc<Engine>) -> Self {
        Self::from_backend(engine, InProcess)
    }

    pub(crate) fn from_backend(engine: Arc<Engine>, backend: impl Backend + 'static) -> Self {
        Self::from_shared(Arc::new(Shared {
            engine,
            data_service: OnceLock::new(),
            request_authority: OnceLock::new(),
            backend: Box::new(backend),
        }))
    }

    pub(crate) fn from_shared(shared: Arc<Shared>) -> Self {
        let timeout = shared.engine.get_config().options.timeout;
        Self {
            shared,
            credentials: Arc::default(),
            timeout,
            call_label: 0,
            protects_symlinks: false,
            expected_path: None,
            path_hint: None,
        }
    }

    /// Returns a handle that acts as `credentials`.
    #[must_use]
    pub fn with_credentials(&self, credentials: impl Into<Arc<Credentials>>) -> Self {
        let (shared, expected_path) = (self.shared.clone(), self.expected_path.clone());
        let path_hint = self.path_hint.clone();
        Self { shared, credentials: credentials.into(), expected_path, path_hint, ..*self }
    }

    /// Returns a handle whose lookups also bring the leases for `hint`, once the active version is 6.
    /// Names beyond [`MAX_HINT_NAME_COUNT`] are left out.
    #[doc(hidden)]
    #[must_use]
    pub fn with_path_hint(&self, mut hint: PathHint) -> Self {
        if hint.names.len() > MAX_HINT_NAME_COUNT {
            hint.names.truncate(MAX_HINT_NAME_COUNT);
            hint.last_read = LastRead::Entry;
        }
        Self { path_hint: (!hint.names.is_empty()).then(|| hint.into()), ..self.clone() }
    }

    /// Returns a handle whose changes of attributes and extended attributes give `ENOENT` unless
    /// `path` leads to their inode. It has no effect before the active version is 6.
    #[doc(hidden)]
    #[must_use]
    pub fn with_expected_path(&self, path: Vec<PathEntry>) -> Self {
        Self { expected_path: Some(path.into()), ..self.clone() }
    }

    /// Returns whether [`Self::with_expected_path`] has an effect.
    #[doc(hidden)]
    pub fn supports_expected_paths(&self) -> bool {
        self.get_active_version() >= 6
    }

    #[inline]
    pub(crate) fn add_expected_path(&self, change: Change) -> Change {
        match &self.expected_path {
            Some(path) if self.supports_expected_paths() => change.require_inode_path(path),
            _ => change,
        }
    }

    /// Returns a handle whose new inodes lack the mode bits of `umask`, except in a directory that has
    /// a default access control list. The default is 0.
    #[must_use]
    pub fn with_umask(mut self, umask: u16) -> Self {
        if umask != self.credentials.umask {
            Arc::make_mut(&mut self.credentials).umask = umask;
        }
        self
    }

    /// Returns a handle whose calls retry for `timeout`, or forever with `None`.
    #[must_use]
    pub fn with_timeout(&self, timeout: impl Into<Option<Duration>>) -> Self {
        Self { timeout: timeout.into(), ..self.clone() }
    }

    /// Returns a handle whose calls [`Self::fail_blocked_calls`] selects by `call_label`. The default is 0.
    #[must_use]
    pub fn with_call_label(&self, call_label: u32) -> Self {
        Self { call_label, ..self.clone() }
    }

    /// Fails, as their timeout would, the metadata calls with `call_label` that wait for
    /// `failed_shards`. A change that has been unanswered for 5 s beyond its server's queueing delay
    /// is taken to wait for them.
    pub fn fail_blocked_calls(&self, call_label: u32, failed_shards: ShardSet) {
        self.get_engine().fail_blocked_calls(call_label, failed_shards);
    }

    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    pub fn get_config(&self) -> &crate::engine::EngineConfig {
        self.get_engine().get_config()
    }

    /// Returns the latest version whose requests this client may send: the cluster's active version,
    /// as far as this program and its mount support it. It never falls. It may be too low until a
    /// server has answered one call.
    #[inline]
    pub fn get_active_version(&self) -> u32 {
        self.get_engine().get_active_version()
    }

    /// For a server's own client, which learns `version` from that server, and may never send a request.
    #[doc(hidden)]
    pub fn raise_active_version(&self, version: u32) {
        self.get_engine().raise_active_version(version);
    }

    pub fn get_timeout(&self) -> Option<Duration> {
        self.timeout
    }

    #[inline]
    pub fn get_root(&self) -> DirectoryHandle {
        self.get_engine().get_root()
    }

    /// Returns the ID by which all servers know this client.
    pub fn get_client_id(&self) -> ClientId {
        self.get_engine().get_config().get_client_id()
    }

    /// Returns the count of metadata servers that this client knows of.
    pub fn get_shard_count(&self) -> usize {
        self.get_engine().get_shard_count()
    }

    /// Returns the servers whose connection has failed or whose replies are overdue.
    pub fn get_unreachable_shards(&self) -> ShardSet {
        self.get_engine().get_unreachable_shards()
    }

    /// Returns the shards that this client has seen served within `max_age`.
    pub fn get_confirmed_shards(&self, max_age: Duration) -> ShardSet {
        self.get_engine().get_confirmed_shards(max_age)
    }

    pub fn get_counters(&self) -> ClientCounters {
        self.get_engine().get_counters()
    }

    /// Applies `change` at most once, retrying under one request ID until the timeout.
    pub async fn change(&self, change: Change) -> Result<Changed, Error> {
        match change {
            Change::SetAttributes { node, changes } => {
                Box::pin(self.set_attributes_of(node, changes)).await
            }
            Change::UpdateInode { node, update: InodeUpdate::Attributes(changes), path }
                if self.supports_expected_paths() =>
            {
                Box::pin(async {
                    self.with_expected_path(path).set_attributes_of(node, *changes).await
                })
                .await
            }
            change => {
                self.change_until(self.add_expected_path(change), self.compute_deadline()).await
            }
        }
    }

    /// Performs the linearizable read `query`: from the cache, or else retrying until the timeout.
    pub async fn query(&self, query: Query) -> Result<QueryOutput, Error> {
        self.query_until(query, self.compute_deadline()).await
    }

    /// Returns the result of `query` if valid leases determine it. It never sends the query.
    #[inline]
    pub fn query_cache(&self, query: &Query) -> Option<Result<QueryOutput, Errno>> {
        self.get_engine()
            .read_cache(|cache| cache.answer_query(&self.get_effective_credentials(), query))
    }

    /// Sets the function that is called when a cached entry or stripe is revoked, or lost with
    /// its connection.
    pub fn set_entry_revocation_listener(&self, listener: EntryRevocationListener) {
        self.get_engine().set_entry_revocation_listener(listener);
    }

    /// Flushes the buffered writes of all files, for at most this handle's timeout, or 30 s if it
    /// has none. Only [`crate::File::sync`] and [`crate::File::close`] report whether that succeeds.
    /// Writes that remain are discarded, so that other clients do not wait for them.
    ///
    /// Then fails the calls of all handles, releases the leases, and closes each session that has no
    /// unacknowledged [`crate::Request`], for which it waits at most half a second.
    ///
    /// Call it before the process exits. Otherwise, the writes of a dropped file may be lost, and
    /// other clients' changes to what this client has cached wait up to one lease term.
    pub async fn close(&self) {
        self.shared
            .backend
            .close(&self.with_timeout(self.timeout.unwrap_or(DEFAULT_TIMEOUT)))
            .await;
    }

    #[inline]
    pub(crate) fn get_engine(&self) -> &Engine {
        &self.shared.engine
    }

    #[inline]
    #[doc(hidden)]
    pub fn compute_deadline(&self) -> MonotonicTime {
        self.compute_deadline_from(self.get_engine().get_time())
    }

    #[inline]
    pub(crate) fn compute_deadline_from(&self, start: MonotonicTime) -> MonotonicTime {
        self.timeout.map_or(MonotonicTime::NEVER, |timeout| start + timeout)
    }

    /// Converts any error of a step that follows a change on `shard` which may have been applied.
    #[doc(hidden)]
    pub fn convert_late_error(&self, shard: ShardId, error: Error) -> Error {
        match error {
            Error::Errno(_) | Error::Rejected(_) => {
                self.get_engine().create_error(shard, Cause::Unreachable(error.to_string().into()))
            }
            error => error,
        }
        .into_outcome_unknown()
    }

    /// Converts the error of a write to `file` that has already applied some of its bytes.
    pub(crate) fn convert_partial_write(&self, file: FileHandle, error: Error) -> Error {
        let shard = file.inode.get_owner_shard();
        let error = match error {
            Error::Errno(errno) => {
                self.get_engine().create_error(shard, Cause::PartlyApplied(errno))
            }
            error => error,
        };
        self.convert_late_error(shard, error)
    }

    /// Starts the call now. The future holds no copy of `request`, which keeps callers' futures small.
    #[inline]
    pub(crate) fn run_call<T>(
        &self,
        request: CallRequest,
        deadline: MonotonicTime,
        convert: impl FnOnce(CallResponse) -> Result<T, Error>,
    ) -> impl Future<Output = Result<T, Error>> {
        let call = self.start_call(self.get_engine(), request, deadline);
        async move { convert(call?.await?) }
    }

    /// `engine` is this client's, borrowed or owned.
    #[inline]
    pub(crate) fn start_call<E: Deref<Target = Engine>>(
        &self,
        engine: E,
        request: CallRequest,
        deadline: MonotonicTime,
    ) -> Result<StartedCall<E>, Error> {
        Ok(match self.shared.backend.start_call(self, request, deadline)? {
            CallHandle::Engine(index) => Either::Left(PendingCall::new(engine, index)),
            CallHandle::Future(future) => Either::Right(future),
        })
    }

    #[inline]
    pub(crate) fn change_until(
        &self,
        change: Change,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<Changed, Error>> {
        let request = CallRequest::Change { change, id: None };
        self.run_call(request, deadline, CallResponse::into_changed)
    }

    #[inline]
    pub(crate) fn query_until(
        &self,
        query: Query,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<QueryOutput, Error>> {
        match self.query_cache(&query) {
            Some(result) => Either::Left(async move {
                // A loop of hits must let the task run that confirms revocations.
                tokio::task::coop::consume_budget().await;
                result.map_err(Error::Errno)
            }),
            None => Either::Right(self.run_call(
                CallRequest::Query(query),
                deadline,
                CallResponse::into_output,
            )),
        }
    }
}

impl CallResponse {
    #[inline]
    pub(crate) fn into_changed(self) -> Result<Changed, Error> {
        let Self::Changed(reply) = self else { unreachable!("the engine checks reply types") };
        Ok(Changed { output: reply.result?, participant_count: reply.participant_count })
    }

    #[inline]
    pub(crate) fn into_output(self) -> Result<QueryOutput, Error> {
        let Self::Output(output) = self else { unreachable!("the engine checks reply types") };
        Ok(output)
    }
}
