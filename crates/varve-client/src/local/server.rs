//! The mount's end of the socket.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::abortable;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use ring::rand::SystemRandom;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use varve_net::{FrameDecoder, Role};
use varve_proto::codec::decode_value;
use varve_proto::limits::MAX_GROUP_COUNT;
use varve_proto::{Credentials, Errno, InodeId, WIRE_VERSION};

use super::authority::RequestAuthority;
use super::executor::Executor;
use super::message::{
    ClusterDescription, Hello, LocalReply, LocalRequest, MAX_REQUEST_BYTES, append_message,
};
use super::user_limits::{MAX_CONNECTION_COUNT, UserLimits};
use crate::{Client, Connector};

/// With this much unsent, a connection's requests are not read and its results stay uncollected.
const MAX_OUTPUT_BYTES: usize = 64 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const USER_CLEANUP_INTERVAL: Duration = Duration::from_secs(60);

/// Receives each file whose contents a call has changed, so that the mount drops its cached pages.
pub type WriteListener = Box<dyn Fn(InodeId) + Send + Sync>;

/// Serves a client's calls to the other processes of this machine.
pub struct LocalServer {
    client: Client,
    pub(super) connector: Connector,
    pub(super) request_authority: RequestAuthority,
    pub(super) write_listener: WriteListener,
    socket_name: String,
    token: String,
    /// Whether each connection may make changes, by its ID.
    write_flags: Mutex<FxHashMap<String, Arc<AtomicBool>>>,
}

fn generate_name() -> String {
    let bytes = ring::rand::generate(&SystemRandom::new()).expect("getrandom works");
    format!("{:032x}", u128::from_le_bytes(bytes.expose()))
}

impl LocalServer {
    /// Starts to serve `client`, which `connector` created, on the current runtime.
    pub fn start(
        client: Client,
        connector: Connector,
        write_listener: WriteListener,
    ) -> io::Result<Arc<Self>> {
        let secret =
            std::fs::read(connector.get_cluster_config().get_credentials_path(Role::Client))?;
        let socket_name = format!("varve-{}", generate_name());
        let listener = UnixListener::bind(format!("\0{socket_name}"))?;
        let request_authority = RequestAuthority::new(&secret);
        let server = Arc::new(Self {
            client,
            connector,
            request_authority,
            write_listener,
            socket_name,
            token: generate_name(),
            write_flags: Mutex::default(),
        });
        tokio::spawn(server.clone().accept_connections(listener));
        Ok(server)
    }

    /// Returns the value of [`super::SOCKET_XATTR_NAME`]. Whoever knows it can read as their own user.
    pub fn get_address(&self) -> String {
        format!("{WIRE_VERSION} {} {}", self.socket_name, self.token)
    }

    /// Serves a write of `connection_id` to [`super::SOCKET_XATTR_NAME`].
    pub fn allow_changes(&self, connection_id: &[u8]) -> Result<(), Errno> {
        let write_flags = self.write_flags.lock();
        let is_writable =
            write_flags.get(&*String::from_utf8_lossy(connection_id)).ok_or(Errno::EINVAL)?;
        is_writable.store(true, Ordering::Release);
        Ok(())
    }

    async fn accept_connections(self: Arc<Self>, listener: UnixListener) {
        let mut users = FxHashMap::<u32, Arc<UserLimits>>::default();
        let mut cleanup_timer = tokio::time::interval(USER_CLEANUP_INTERVAL);
        loop {
            let result = tokio::select! {
                result = listener.accept() => result,
                _ = cleanup_timer.tick(), if !users.is_empty() => {
                    users.retain(|_, limits| limits.retire_sessions() || Arc::strong_count(limits) > 1);
                    continue;
                }
            };
            let Ok((peer, stream)) =
                result.and_then(|(stream, _)| Ok((stream.peer_cred()?, stream)))
            else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let limits = users.entry(peer.uid()).or_default().clone();
            let server = self.clone();
            tokio::spawn(async move {
                if let Err(error) = server.serve_connection(stream, &limits).await {
                    tracing::debug!(uid = peer.uid(), %error, "local connection ended");
                }
            });
        }
    }

    async fn serve_connection(
        &self,
        mut stream: UnixStream,
        limits: &UserLimits,
    ) -> io::Result<()> {
        let mut decoder = FrameDecoder::default();
        let permit = limits.connection_permits.try_acquire();
        let credentials = match permit {
            Ok(_) => self.authenticate_peer(&mut stream, &mut decoder).await,
            Err(_) => {
                Err(io::Error::other(format!("this user has {MAX_CONNECTION_COUNT} connections")))
            }
        };
        let connection_id = generate_name();
        let is_writable = self.write_flags.lock().entry(connection_id.clone()).or_default().clone();
        let result = async {
            let reply = credentials
                .as_ref()
                .map(|peer| self.describe_cluster(peer.clone(), connection_id.clone()));
            let mut output = Vec::new();
            append_message(&reply.map_err(ToString::to_string), &mut output);
            stream.write_all(&output).await?;
            let client = self.client.with_credentials(credentials?);
            serve_calls(stream, decoder, &Executor::new(client, self, is_writable, limits), limits)
                .await
        };
        let result = result.await;
        self.write_flags.lock().remove(&connection_id);
        result
    }

    async fn authenticate_peer(
        &self,
        stream: &mut UnixStream,
        decoder: &mut FrameDecoder,
    ) -> io::Result<Credentials> {
        let hello: Hello = loop {
            if let Some(frame) = decoder.pop_frame()? {
                break decode_value(frame).map_err(io::Error::other)?;
            }
            read_bytes(stream, decoder).await?;
        };
        // The time that a comparison of digests takes reveals nothing about the token.
        if digest(&SHA256, hello.token.as_bytes()).as_ref()
            != digest(&SHA256, self.token.as_bytes()).as_ref()
        {
            return Err(io::Error::other("the access token is wrong"));
        }
        let peer = stream.peer_cred()?;
        Ok(Credentials {
            uid: peer.uid(),
            gid: peer.gid(),
            groups: read_peer_groups(stream)?,
            job_id: hello.job_id,
            capabilities: None,
        })
    }

    fn describe_cluster(
        &self,
        credentials: Credentials,
        connection_id: String,
    ) -> ClusterDescription {
        let config = self.client.get_engine().get_config();
        ClusterDescription {
            cluster_id: config.cluster_id,
            initial_server_count: config.initial_shard_count,
            server_count: self.client.get_shard_count(),
            root_squash: config.root_squash,
            credentials,
            connection_id,
        }
    }
}

/// Returns the supplementary groups that the peer had when it connected.
fn read_peer_groups(stream: &UnixStream) -> io::Result<Vec<u32>> {
    let mut groups = [0u32; MAX_GROUP_COUNT];
    let mut byte_count = size_of_val(&groups) as libc::socklen_t;
    let buffer = groups.as_mut_ptr().cast();
    // SAFETY: `buffer` has `byte_count` writable bytes, and any bytes are a valid `u32`.
    let result = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERGROUPS,
            buffer,
            &mut byte_count,
        )
    };
    if result != 0 {
        let error = io::Error::last_os_error();
        return Err(io::Error::other(format!(
            "cannot read up to {MAX_GROUP_COUNT} groups: {error}"
        )));
    }
    Ok(groups[..byte_count as usize / size_of::<u32>()].to_vec())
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

async fn serve_calls(
    mut stream: UnixStream,
    mut decoder: FrameDecoder,
    executor: &Executor<'_>,
    limits: &UserLimits,
) -> io::Result<()> {
    let (mut reader, mut writer) = stream.split();
    let mut output = Vec::new();
    let mut calls = FuturesUnordered::new();
    // The peer chooses the tags, so the hasher must resist collisions.
    let mut abort_handles = std::collections::HashMap::<u64, futures::future::AbortHandle>::new();
    loop {
        while let Some(frame) = decoder.pop_frame()? {
            match decode_value::<LocalRequest>(frame).map_err(io::Error::other)? {
                LocalRequest::Call { call, proofs, .. }
                    if frame.len() > call.get_max_request_bytes()
                        || !executor.handle_authority.is_authorized(&call, &proofs) =>
                {
                    return Err(io::Error::other("a call is too large or not authorized"));
                }
                LocalRequest::Call { tag, timeout, call, .. } => {
                    let Some(permit) = limits.admit_call(&call, frame.len()) else {
                        append_message(
                            &LocalReply { tag, result: None, proofs: Vec::new() },
                            &mut output,
                        );
                        continue;
                    };
                    let (reply, abort_handle) = abortable(executor.answer_call(tag, call, timeout));
                    abort_handles.insert(tag, abort_handle);
                    calls.push(reply.inspect(move |_| drop(permit)));
                }
                LocalRequest::Cancel { tag } => {
                    abort_handles.remove(&tag).inspect(|handle| handle.abort());
                }
                LocalRequest::CloseListing(listing) => executor.close_listing(listing),
                LocalRequest::DropFile { number } => executor.files.remove_file(number),
            }
        }
        let has_space = output.len() < MAX_OUTPUT_BYTES;
        // Results come first, so that one write carries all that are ready.
        tokio::select! {
            biased;
            Some(result) = calls.next(), if has_space => {
                if let Ok(reply) = result {
                    abort_handles.remove(&reply.tag);
                    append_message(&reply, &mut output);
                }
            }
            byte_count = writer.write(&output), if !output.is_empty() => {
                output.drain(..byte_count?);
            }
            result = read_bytes(&mut reader, &mut decoder), if has_space => result?,
        }
    }
}
