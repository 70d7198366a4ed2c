//! Finds a mount's socket, and creates clients that use it.

use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};

use varve_net::FrameDecoder;
use varve_proto::WIRE_VERSION;
use varve_proto::codec::decode_value;

use super::LocalConnection;
use super::message::{ClusterDescription, Hello, SOCKET_XATTR_NAME, append_message};
use crate::engine::{Engine, EngineConfig};
use crate::{BootClock, Client, ClientOptions};

/// A mount on this machine. Its clients need no cluster file and no credentials.
#[derive(Debug, Clone)]
pub struct MountConnector {
    mount_point: PathBuf,
    socket_name: String,
    token: String,
}

impl Client {
    /// Returns a client of the mount that contains `path`. See [`MountConnector::create_client`].
    pub fn from_mount(path: impl AsRef<Path>) -> io::Result<Self> {
        MountConnector::find_mount(path)?.create_client(ClientOptions::default())
    }
}

impl MountConnector {
    /// Finds the mount that contains the existing `path`.
    pub fn find_mount(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        for directory in path.canonicalize()?.ancestors() {
            let mut buffer = [0; 128];
            if let Ok(length) = rustix::fs::getxattr(directory, SOCKET_XATTR_NAME, &mut buffer) {
                return Self::parse_address(directory, &String::from_utf8_lossy(&buffer[..length]));
            }
        }
        Err(io::Error::new(
            io::ErrorKind::NotFound,
            format!("{path:?} is not below the root of a Varve mount"),
        ))
    }

    fn parse_address(mount_point: &Path, address: &str) -> io::Result<Self> {
        match address.split(' ').collect::<Vec<_>>()[..] {
            [version, socket_name, token] if version == WIRE_VERSION.to_string() => Ok(Self {
                mount_point: mount_point.into(),
                socket_name: socket_name.into(),
                token: token.into(),
            }),
            _ => Err(io::Error::other(format!(
                "the mount {mount_point:?} does not use wire version {WIRE_VERSION}"
            ))),
        }
    }

    /// Returns the local path of the file system's root.
    pub fn get_mount_point(&self) -> &Path {
        &self.mount_point
    }

    /// Returns a client whose calls the mount's process runs, as this process's effective
    /// user and groups. Paths start at the file system's root.
    /// Of `options`, only `timeout` applies. This call blocks for two exchanges with the mount.
    ///
    /// # Panics
    /// Outside a tokio runtime that has I/O and time enabled.
    pub fn create_client(&self, options: ClientOptions) -> io::Result<Client> {
        let job_id = std::env::var("SLURM_JOB_ID").ok().and_then(|text| text.parse().ok());
        let mut stream =
            UnixStream::connect_addr(&SocketAddr::from_abstract_name(&self.socket_name)?)?;
        stream.set_read_timeout(options.timeout.filter(|timeout| !timeout.is_zero()))?;
        let cluster = exchange_hello(
            &mut stream,
            Hello { token: self.token.clone(), job_id: job_id.unwrap_or(0) },
        )?;
        let connection_id = cluster.connection_id.as_bytes();
        match rustix::fs::setxattr(
            &self.mount_point,
            SOCKET_XATTR_NAME,
            connection_id,
            rustix::fs::XattrFlags::empty(),
        ) {
            // Changes then give `EROFS` too.
            Err(rustix::io::Errno::ROFS) => {}
            result => result?,
        }
        stream.set_nonblocking(true)?;
        let config = EngineConfig {
            cluster_id: cluster.cluster_id,
            initial_shard_count: cluster.initial_server_count,
            root_squash: cluster.root_squash,
            options: ClientOptions { cache_capacity: 0, ..options },
            ..EngineConfig::new(cluster.server_count, 0)
        };
        // The engine has no driver. It supplies the configuration and the clock.
        let client = Client::from_engine(Engine::new(config, BootClock))
            .with_credentials(cluster.credentials.clone());
        let connection = LocalConnection::start(stream.try_into()?, cluster.credentials);
        client.shared.local_connection.get_or_init(|| connection);
        Ok(client)
    }
}

fn exchange_hello(stream: &mut UnixStream, hello: Hello) -> io::Result<ClusterDescription> {
    let mut output = Vec::new();
    append_message(&hello, &mut output);
    // A mount that refuses the connection may close it first. Its reply has the reason.
    _ = stream.write_all(&output);
    let mut decoder = FrameDecoder::default();
    loop {
        if let Some(frame) = decoder.pop_frame()? {
            let reply: Result<_, String> = decode_value(frame).map_err(io::Error::other)?;
            return reply
                .map_err(|reason| io::Error::other(format!("the mount refused: {reason}")));
        }
        match stream.read(decoder.get_read_buffer())? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => decoder.commit_read(byte_count),
        }
    }
}
