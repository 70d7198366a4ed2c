//! The user's end of the socket.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, Semaphore, SemaphorePermit, oneshot};
use varve_net::FrameDecoder;
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{Credentials, Errno, InodeId, ListingId, MonotonicTime, Node};

use super::message::{
    ClusterDescription, MAX_CALL_COUNT, MAX_METADATA_REQUEST_BYTES, Proof, ProxyCall, ProxyOutput,
    ProxyReply, ProxyRequest, append_message,
};
use crate::engine::Clock;
use crate::error::MOUNT_DISCONNECTION_MESSAGE;
use crate::{BootClock, Cause, Client, Error};

/// How long after a call's deadline the mount's own report of the timeout may arrive.
const REPLY_GRACE_PERIOD: Duration = Duration::from_secs(2);
const MIN_ADMISSION_DELAY: Duration = Duration::from_millis(1);
const MAX_ADMISSION_DELAY: Duration = Duration::from_millis(200);
/// A file's handle stays usable until this many other files have been received after its last use.
const FILE_GENERATION_CAPACITY: usize = 1 << 23;

type ReplySender = oneshot::Sender<Option<Result<ProxyOutput, Error>>>;

pub(super) struct ProxyConnection {
    /// What the kernel reported to the mount.
    credentials: Credentials,
    /// That of the connection's request.
    pub(super) token: u128,
    state: Mutex<State>,
    output_signal: Notify,
    /// Indexed by shard. Calls beyond the mount's limit wait here, because a refused call must poll.
    call_permits: [Semaphore; MAX_SHARD_COUNT],
}

#[derive(Default)]
struct State {
    last_tag: u64,
    calls: FxHashMap<u64, ReplySender>,
    proofs: ProofTable,
    output: Vec<u8>,
    is_closed: bool,
}

#[derive(Default)]
struct ProofTable {
    directories: FxHashMap<varve_proto::DirectoryHandle, Proof>,
    files: FxHashMap<varve_proto::FileHandle, Proof>,
    old_files: FxHashMap<varve_proto::FileHandle, Proof>,
}

impl ProofTable {
    fn insert_proof(&mut self, node: Node, proof: Proof) {
        if self.files.len() >= FILE_GENERATION_CAPACITY {
            self.old_files = std::mem::take(&mut self.files);
        }
        match node {
            Node::Directory(directory) => self.directories.insert(directory, proof),
            Node::File(file) => self.files.insert(file, proof),
        };
    }

    fn find_proof(&mut self, node: Node) -> Option<Proof> {
        match node {
            Node::Directory(root) if root.inode == InodeId::ROOT => Some(Proof::default()),
            Node::Directory(directory) => self.directories.get(&directory).copied(),
            Node::File(file) => self.files.get(&file).copied().or_else(|| {
                self.old_files.remove(&file).inspect(|&proof| self.insert_proof(node, proof))
            }),
        }
    }
}

/// Cancels a call that has no reply yet.
struct CallGuard<'a> {
    connection: &'a ProxyConnection,
    tag: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let sender = self.connection.state.lock().calls.remove(&self.tag);
        if sender.is_some() {
            self.connection.send_request(&ProxyRequest::Cancel { tag: self.tag });
        }
    }
}

/// Ends the connection even if the children of a `fork` have inherited its descriptor.
struct OwnedStream {
    stream: UnixStream,
    process_id: u32,
}

impl Drop for OwnedStream {
    fn drop(&mut self) {
        if std::process::id() == self.process_id {
            // An error means that the mount has ended it.
            _ = rustix::net::shutdown(&self.stream, rustix::net::Shutdown::Both);
        }
    }
}

impl ProxyConnection {
    pub(super) fn start(stream: UnixStream, cluster: &ClusterDescription) -> Arc<Self> {
        let connection = Arc::new(Self {
            credentials: cluster.credentials.clone(),
            token: cluster.token,
            state: Mutex::default(),
            output_signal: Notify::new(),
            call_permits: std::array::from_fn(|_| Semaphore::new(MAX_CALL_COUNT)),
        });
        let task_connection = connection.clone();
        let owned_stream = OwnedStream { stream, process_id: std::process::id() };
        tokio::spawn(async move {
            let mut owned_stream = owned_stream;
            let (reader, writer) = owned_stream.stream.split();
            let result = tokio::select! {
                result = task_connection.receive_replies(reader) => result,
                result = task_connection.send_output(writer) => result,
            };
            tracing::debug!(?result, "the connection to the mount ended");
            task_connection.close_connection();
        });
        connection
    }

    pub(super) fn close_connection(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let _failed_calls = std::mem::take(&mut state.calls);
        drop(state);
        self.output_signal.notify_one();
    }

    /// Returns a handle like `client` that has the connection's identity.
    pub(super) fn create_own_client(&self, client: &Client) -> Client {
        client.with_credentials(self.credentials.clone())
    }

    pub(super) fn close_listing(&self, listing: ListingId) {
        self.send_request(&ProxyRequest::CloseListing(listing));
    }

    pub(super) fn allocate_number(&self) -> u64 {
        let mut state = self.state.lock();
        state.last_tag += 1;
        state.last_tag
    }

    pub(super) fn drop_file(&self, number: u64) {
        self.send_request(&ProxyRequest::DropFile { number });
    }

    pub(super) async fn run_call(
        &self,
        client: &Client,
        call: ProxyCall,
    ) -> Result<ProxyOutput, Error> {
        self.run_call_until(client, call, client.compute_deadline()).await
    }

    /// `server` is named by the errors that the mount's process does not report itself.
    pub(super) async fn run_call_until(
        &self,
        client: &Client,
        call: ProxyCall,
        deadline: MonotonicTime,
    ) -> Result<ProxyOutput, Error> {
        let credentials = client.get_credentials();
        let Credentials { uid, gid, groups, capabilities, job_id: _, umask: _ } = &self.credentials;
        let is_other_identity = credentials.uid != *uid
            || credentials.gid != *gid
            || credentials.groups != *groups
            || credentials.capabilities != *capabilities;
        // A saved request has credentials of its own, which the mount verifies.
        if is_other_identity && !matches!(call, ProxyCall::Submit(_)) {
            return Err(Error::Rejected(
                "a client of a mount acts only as its process's user and groups".into(),
            ));
        }
        let shard = call.get_shard();
        let server = client.get_engine().get_leader(shard);
        let create_refusal = || match call {
            // An earlier submission may have been applied.
            ProxyCall::Submit(_) => {
                Error::OutcomeUnknown { server, shard, cause: Cause::Unavailable }
            }
            _ => Error::NotApplied { server, shard, cause: Cause::Unavailable },
        };
        let acquisition =
            tokio::time::timeout(deadline - BootClock.get_time(), self.acquire_permit(&call));
        let _permit = acquisition.await.map_err(|_| create_refusal())?;
        let mut admission_delay = MIN_ADMISSION_DELAY;
        loop {
            let timeout =
                (deadline != MonotonicTime::NEVER).then(|| deadline - BootClock.get_time());
            let (sender, receiver) = oneshot::channel();
            let tag = match self.send_call(client, &call, timeout, sender) {
                Err(error) if matches!(call, ProxyCall::Submit(_)) => {
                    return Err(client.convert_late_error(shard, error));
                }
                result => result?,
            };
            let _guard = CallGuard { connection: self, tag };
            let reply = match timeout {
                Some(timeout) => tokio::time::timeout(timeout + REPLY_GRACE_PERIOD, receiver).await,
                None => Ok(receiver.await),
            };
            match reply {
                Ok(Ok(Some(result))) => return result,
                Ok(Ok(None)) if timeout.is_some_and(|timeout| timeout < admission_delay) => {
                    return Err(create_refusal());
                }
                Ok(Ok(None)) => tokio::time::sleep(admission_delay).await,
                _ => {
                    let cause = Cause::Unreachable("the mount's process did not reply".into());
                    return Err(if call.is_change() || matches!(call, ProxyCall::Acknowledge(_)) {
                        Error::OutcomeUnknown { server, shard, cause }
                    } else {
                        Error::NotApplied { server, shard, cause }
                    });
                }
            }
            admission_delay = MAX_ADMISSION_DELAY.min(admission_delay * 2);
        }
    }

    /// Returns `None` for a call that the mount does not limit by shard.
    async fn acquire_permit(&self, call: &ProxyCall) -> Option<SemaphorePermit<'_>> {
        if matches!(call, ProxyCall::File { .. }) {
            return None;
        }
        self.call_permits.get(call.get_shard().to_index())?.acquire().await.ok()
    }

    fn send_call(
        &self,
        client: &Client,
        call: &ProxyCall,
        timeout: Option<Duration>,
        sender: ReplySender,
    ) -> Result<u64, Error> {
        let nodes = call.list_nodes().ok_or(Errno::EPERM)?;
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(Error::Rejected(MOUNT_DISCONNECTION_MESSAGE.into()));
        }
        let proofs = nodes.into_iter().map(|node| state.proofs.find_proof(node));
        let proofs = proofs.collect::<Option<_>>().ok_or(Errno::EACCES)?;
        state.last_tag += 1;
        let (tag, umask) = (state.last_tag, client.get_credentials().umask);
        let request = encode_value(&ProxyRequest::Call { tag, timeout, umask, call, proofs });
        let max_bytes = match call {
            ProxyCall::Change(_) if client.get_active_version() < 6 => MAX_METADATA_REQUEST_BYTES,
            _ => call.get_max_request_bytes(),
        };
        if request.len() + varve_net::FRAME_HEADER_BYTES > max_bytes {
            return Err(Errno::E2BIG.into());
        }
        varve_net::append_frame(&mut state.output, &request);
        state.calls.insert(tag, sender);
        self.output_signal.notify_one();
        Ok(tag)
    }

    fn send_request(&self, request: &ProxyRequest) {
        append_message(request, &mut self.state.lock().output);
        self.output_signal.notify_one();
    }

    async fn send_output(&self, mut writer: WriteHalf<'_>) -> io::Result<()> {
        let mut output = Vec::new();
        while !self.state.lock().is_closed {
            self.output_signal.notified().await;
            std::mem::swap(&mut output, &mut self.state.lock().output);
            writer.write_all(&output).await?;
            output.clear();
        }
        Ok(())
    }

    async fn receive_replies(&self, mut reader: ReadHalf<'_>) -> io::Result<()> {
        let mut decoder = FrameDecoder::default();
        loop {
            while let Some(frame) = decoder.pop_frame()? {
                self.deliver_reply(decode_value(frame).map_err(io::Error::other)?);
            }
            match reader.read(decoder.get_read_buffer()).await? {
                0 => return Ok(()),
                byte_count => decoder.commit_read(byte_count),
            }
        }
    }

    fn deliver_reply(&self, reply: ProxyReply) {
        let mut state = self.state.lock();
        let Some(sender) = state.calls.remove(&reply.tag) else { return };
        if let Some(Ok(output)) = &reply.result {
            for (node, proof) in output.list_nodes().into_iter().zip(reply.proofs) {
                state.proofs.insert_proof(node, proof);
            }
        }
        drop(state);
        _ = sender.send(reply.result);
    }
}
