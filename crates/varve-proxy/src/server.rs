//! The mount's end of the socket.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::abortable;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use varve_client::proxy::{
    ClusterDescription, ConnectionRequest, MAX_REQUEST_BYTES, ProxyCall, ProxyReply, ProxyRequest,
    RequestAuthority, append_message,
};
use varve_client::{Client, Connector, Error};
use varve_net::FrameDecoder;
use varve_proto::codec::decode_value;
use varve_proto::{Credentials, DirectoryHandle, Errno, InodeId};

use crate::directory_grants::DirectoryGrants;
use crate::executor::Executor;
use crate::scope::Scope;
use crate::user_limits::UserLimits;

/// With this much unsent, a connection's requests are not read and its replies wait.
const MAX_OUTPUT_BYTES: usize = 64 << 10;
const USER_CLEANUP_INTERVAL: Duration = Duration::from_secs(60);

/// What a call needs of the mount's pages of its file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PageAction {
    /// The call depends on the stores to mappings.
    WriteBack,
    /// The call changes the contents.
    Invalidate,
}

/// Receives a file before each call that uses its contents.
pub type WriteListener = Box<
    dyn Fn(
            InodeId,
            PageAction,
        ) -> futures::future::BoxFuture<'static, Result<WriteGuard, varve_client::Error>>
        + Send
        + Sync,
>;
/// Is awaited after that call has succeeded, and dropped otherwise.
pub type WriteGuard = futures::future::BoxFuture<'static, Result<(), varve_client::Error>>;

/// What a connection may do.
pub struct ConnectionGrant {
    pub credentials: Credentials,
    /// Only this directory and what is below it are accessible.
    pub directory: InodeId,
    pub is_writable: bool,
}

/// Serves a client's calls to the other processes of this machine.
pub struct ProxyServer {
    client: Client,
    pub(crate) connector: Connector,
    pub(crate) request_authority: RequestAuthority,
    pub(crate) write_listener: WriteListener,
    users: Mutex<FxHashMap<u32, Arc<UserLimits>>>,
    /// By the user and the token of each connection.
    directory_grants: Mutex<HashMap<(u32, u128), Arc<DirectoryGrants>>>,
}

impl ProxyServer {
    /// Returns a server for `client`, which `connector` created.
    pub fn new(
        client: Client,
        connector: Connector,
        write_listener: WriteListener,
    ) -> io::Result<Arc<Self>> {
        let request_authority =
            RequestAuthority::get_or_load_key(&client, connector.get_cluster_config())?;
        let (users, directory_grants) = Default::default();
        Ok(Arc::new(Self {
            client,
            connector,
            request_authority,
            write_listener,
            users,
            directory_grants,
        }))
    }

    /// Sends the first message on `stream`, which is connected to the socket of `request`, and then
    /// serves it on the current runtime. Gives `EMFILE` if the user has too many connections.
    pub async fn start_connection(
        self: &Arc<Self>,
        mut stream: UnixStream,
        request: ConnectionRequest,
        grant: ConnectionGrant,
    ) -> Result<(), Error> {
        let limits = self.get_user_limits(grant.credentials.uid);
        let permit = limits.connection_permits.clone().try_acquire_owned();
        let permit = permit.map_err(|_| Errno(libc::EMFILE as u8))?;
        let client = match request.snapshot {
            Some(snapshot) => self.client.at_snapshot(snapshot)?,
            None => self.client.clone(),
        };
        let is_writable = grant.is_writable && request.snapshot.is_none();
        let scope = Scope::locate_directory(&client, grant.directory).await?;
        let credentials = Credentials { job_id: request.job_id, ..grant.credentials };
        let mut output = Vec::new();
        append_message(&self.describe_cluster(credentials.clone(), request.token), &mut output);
        stream.write_all(&output).await.map_err(|_| Errno::EIO)?;
        let server = self.clone();
        let (key, grants) =
            ((credentials.uid, request.token), Arc::new(DirectoryGrants::new(is_writable)));
        if request.snapshot.is_none() {
            self.directory_grants.lock().insert(key, grants.clone());
        }
        tokio::spawn(async move {
            let _permit = permit;
            let uid = credentials.uid;
            let client = client.with_credentials(credentials);
            let executor = Executor::new(client, &server, scope, &grants, &limits);
            if let Err(error) = serve_calls(stream, &executor, &limits).await {
                tracing::debug!(uid, %error, "proxy connection ended");
            }
            server.directory_grants.lock().remove(&key);
        });
        Ok(())
    }

    /// Lets the connection that `uid` has requested with `token` take `directory`.
    pub fn grant_directory(
        &self,
        (uid, token): (u32, u128),
        directory: DirectoryHandle,
        is_writable: bool,
    ) -> Result<(), Errno> {
        let grants = self.directory_grants.lock().get(&(uid, token)).cloned();
        grants.ok_or(Errno::EACCES)?.add_grant(directory, is_writable)
    }

    pub fn has_connection(&self) -> bool {
        self.users.lock().values().any(|limits| limits.has_connection())
    }

    fn get_user_limits(self: &Arc<Self>, uid: u32) -> Arc<UserLimits> {
        let add_user = || {
            tokio::spawn(self.clone().remove_idle_user(uid));
            Arc::default()
        };
        self.users.lock().entry(uid).or_insert_with(add_user).clone()
    }

    async fn remove_idle_user(self: Arc<Self>, uid: u32) {
        loop {
            tokio::time::sleep(USER_CLEANUP_INTERVAL).await;
            let mut users = self.users.lock();
            if !users[&uid].retire_sessions() && Arc::strong_count(&users[&uid]) == 1 {
                users.remove(&uid);
                return;
            }
        }
    }

    fn describe_cluster(&self, credentials: Credentials, token: u128) -> ClusterDescription {
        let config = self.client.get_config();
        ClusterDescription {
            cluster_id: config.cluster_id,
            initial_server_count: config.initial_server_count,
            shard_count: self.client.get_shard_count(),
            root_squash: self.client.has_root_squash(),
            credentials,
            token,
        }
    }
}

/// Reads once. `decoder` must hold no complete frame.
async fn read_bytes(
    stream: &mut (impl AsyncReadExt + Unpin),
    decoder: &mut FrameDecoder,
) -> io::Result<()> {
    if decoder.get_buffered_byte_count() > MAX_REQUEST_BYTES {
        return Err(io::Error::other(format!("a request exceeds {MAX_REQUEST_BYTES} bytes")));
    }
    match stream.read(decoder.get_read_buffer()).await? {
        0 => return Err(io::ErrorKind::UnexpectedEof.into()),
        byte_count => decoder.commit_read(byte_count),
    }
    Ok(())
}

/// Runs `call`, but never after the peer has closed `socket`. A dead process's write could otherwise
/// replace a later one, if this process has been paused or is slow to read the end of the stream.
async fn run_while_connected<T>(
    socket: Option<BorrowedFd<'_>>,
    call: impl Future<Output = T>,
) -> T {
    let mut call = pin!(call);
    let is_closed = |socket| {
        let mut sockets = [PollFd::from_borrowed_fd(socket, PollFlags::HUP)];
        poll(&mut sockets, Some(&Timespec::default())) == Ok(1)
    };
    poll_fn(|context| match socket.is_some_and(is_closed) {
        true => Poll::Pending,
        false => call.as_mut().poll(context),
    })
    .await
}

async fn serve_calls(
    mut stream: UnixStream,
    executor: &Executor<'_>,
    limits: &UserLimits,
) -> io::Result<()> {
    let mut decoder = FrameDecoder::default();
    // SAFETY: `stream` is a parameter, so it outlives the local variables that use `socket`.
    let socket = unsafe { BorrowedFd::borrow_raw(stream.as_raw_fd()) };
    let (mut reader, mut writer) = stream.split();
    let mut output = Vec::new();
    let mut calls = FuturesUnordered::new();
    // Each has a permit, which bounds their memory.
    let mut waiting_replies = VecDeque::<(Vec<u8>, _)>::new();
    // The peer chooses the tags, so the hasher must resist collisions.
    let mut abort_handles = HashMap::<u64, futures::future::AbortHandle>::new();
    loop {
        while let Some(frame) = decoder.pop_frame()? {
            match decode_value::<ProxyRequest>(frame).map_err(io::Error::other)? {
                ProxyRequest::Call { call, proofs, .. }
                    if frame.len() > call.get_max_request_bytes()
                        || !executor.handle_authority.is_authorized(&call, &proofs) =>
                {
                    return Err(io::Error::other("a call is too large or not authorized"));
                }
                ProxyRequest::Call { tag, timeout, umask, call, .. } => {
                    let Some(permit) = limits.admit_call(&call, frame.len()) else {
                        append_message(
                            &ProxyReply { tag, result: None, proofs: Vec::new() },
                            &mut output,
                        );
                        continue;
                    };
                    let changes_contents = call.is_change()
                        && matches!(call, ProxyCall::File { .. } | ProxyCall::Open { .. });
                    let socket = changes_contents.then_some(socket);
                    let reply = executor.answer_call(tag, call, timeout, umask);
                    let (reply, abort_handle) = abortable(run_while_connected(socket, reply));
                    abort_handles.insert(tag, abort_handle);
                    calls.push(reply.map(move |result| (result, permit)));
                }
                ProxyRequest::Cancel { tag } => {
                    abort_handles.remove(&tag).inspect(|handle| handle.abort());
                }
                ProxyRequest::CloseListing(listing) => executor.close_listing(listing),
                ProxyRequest::DropFile { number } => executor.files.remove_file(number),
            }
        }
        while output.len() < MAX_OUTPUT_BYTES
            && let Some((reply, _permit)) = waiting_replies.pop_front()
        {
            if output.is_empty() {
                output = reply;
            } else {
                output.extend_from_slice(&reply);
            }
        }
        let has_space = output.len() < MAX_OUTPUT_BYTES;
        // Results come first, so that one write carries all that are ready. Calls run even while the
        // peer does not read, because they hold locks that other users need.
        tokio::select! {
            biased;
            Some((result, permit)) = calls.next() => {
                if let Ok(reply) = result {
                    abort_handles.remove(&reply.tag);
                    if has_space {
                        append_message(&reply, &mut output);
                    } else {
                        let mut bytes = Vec::new();
                        append_message(&reply, &mut bytes);
                        let permit = limits.exchange_call_permit(permit, bytes.capacity());
                        waiting_replies.push_back((bytes, permit));
                    }
                }
            }
            byte_count = writer.write(&output), if !output.is_empty() => {
                output.drain(..byte_count?);
            }
            result = read_bytes(&mut reader, &mut decoder), if has_space => result?,
        }
    }
}
