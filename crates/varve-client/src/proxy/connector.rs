//! Finds a mount's socket, and creates clients that use it.

use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use ring::rand::SystemRandom;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Statx, StatxFlags, XattrFlags, open, statx};
use varve_net::FrameDecoder;
use varve_proto::codec::decode_value;
use varve_proto::{DirectoryHandle, InodeId, SnapshotEpoch, VersionRange, WIRE_VERSIONS};

use super::backend::Proxied;
use super::connection::ProxyConnection;
use super::message::{ClusterDescription, ConnectionRequest, SOCKET_XATTR_NAME};
use crate::engine::{Engine, EngineConfig};
use crate::{BootClock, Client, ClientOptions, Error};

/// On each file of a mount: the cluster's ID, in decimal.
pub const CLUSTER_XATTR_NAME: &str = "system.varve.cluster";

/// A mount's second node numbers of an inode start here. No inode number reaches this: it would take
/// 2^49 transactions on one server.
pub const FIRST_ALIAS_NUMBER: u64 = 1 << 63;

/// A mount on this machine. Its clients need no cluster file and no credentials.
///
/// The mount's process runs their calls on the node's connections and leases, with the user, groups
/// and capabilities that the thread had when it connected. Paths start at the file system's root.
///
/// | Subject | Rule |
/// |---|---|
/// | File locks, device files, `with_credentials`, an append of over 1 MiB | Refused |
/// | `find_extent`, `punch_hole`, `allocate` | `EOPNOTSUPP` |
/// | `OpenOptions::execute` | Also needs read permission |
/// | A read-only mount or bind mount | Changes give `EROFS`. Only the mount that contains the given path counts |
/// | A bind mount of a subdirectory | Anything outside that directory gives `EACCES`. The user needs search permission on its ancestors |
/// | A container | The mount must run as root if the container has its own network. Users and groups are the cluster's, not those of a user namespace |
/// | Handles | Valid only on the client that received them, and otherwise `EACCES`. A file's handle may expire when 8 million other files have been received since its last use |
/// | Saved requests | Only their user can submit them, through any mount; others get `EPERM`. A user may leave 65,536 unacknowledged in 10 minutes |
/// | Each user's share | 512 clients and 65,536 open files. 1,024 calls in progress per shard and 256 MiB of reads and writes, beyond which calls wait; a listing counts as 32 |
/// | The mount's process ends | Changes in progress and all submissions of saved requests give `OutcomeUnknown`, and other calls then `Rejected` |
#[derive(Debug, Clone)]
pub struct MountConnector {
    mount_point: PathBuf,
    /// The only mount at `mount_point` that may be used, if any.
    mount_id: Option<u64>,
    wire_version: u32,
}

impl Client {
    /// Returns a client of the mount that contains `path`. See [`MountConnector::create_client`].
    pub fn from_mount(path: impl AsRef<Path>) -> io::Result<Self> {
        MountConnector::find_mount(path)?.create_client(ClientOptions::default())
    }

    /// Returns the handle of `directory`, which is open in this client's mount, or with credentials in any of its cluster, and has
    /// `inode`. It needs no path, and on a mount's socket gives `EOPNOTSUPP` before wire version 6.
    #[doc(hidden)]
    pub async fn resolve_open_directory(
        &self,
        directory: OwnedFd,
        inode: InodeId,
    ) -> Result<DirectoryHandle, Error> {
        self.shared.backend.resolve_open_directory(self, directory, inode).await
    }
}

impl MountConnector {
    /// Finds the mount or bind mount that contains the existing `path`.
    pub fn find_mount(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let mut mount_point = path.canonicalize()?;
        let mount_id = read_mount_id(&mount_point)?;
        while mount_point.parent().map(read_mount_id).transpose()? == Some(mount_id) {
            mount_point.pop();
        }
        Self::negotiate_version(mount_point, None)
    }

    /// Like [`Self::find_mount`], for a row of the mount table. Its clients use no other mount that
    /// covers or replaces that one.
    #[doc(hidden)]
    pub fn from_mount_id(mount_point: &Path, mount_id: u64) -> io::Result<Self> {
        Self::negotiate_version(mount_point.into(), Some(mount_id))
    }

    fn negotiate_version(mount_point: PathBuf, mount_id: Option<u64>) -> io::Result<Self> {
        let mut buffer = [0; 128];
        match rustix::fs::getxattr(&mount_point, SOCKET_XATTR_NAME, &mut buffer) {
            Ok(length) => {
                let text = String::from_utf8_lossy(&buffer[..length]);
                match VersionRange::parse_text(&text)
                    .and_then(|it| it.negotiate_version(WIRE_VERSIONS))
                {
                    Some(wire_version) => Ok(Self { mount_point, mount_id, wire_version }),
                    None => Err(io::Error::new(
                        io::ErrorKind::Unsupported,
                        format!(
                            "the mount {mount_point:?} has wire version {text}, but this program has {WIRE_VERSIONS}"
                        ),
                    )),
                }
            }
            Err(errno) => Err(io::Error::new(
                io::ErrorKind::NotFound,
                format!("{mount_point:?} is not a running Varve mount: {errno}"),
            )),
        }
    }

    /// Returns a client whose calls the mount's process runs, with this thread's user, groups and
    /// capabilities. Paths start at the file system's root, also in a bind mount of a subdirectory.
    /// Of `options`, only `timeout` applies. This call blocks for one request to the mount.
    ///
    /// # Panics
    /// Outside a tokio runtime that has I/O and time enabled.
    pub fn create_client(&self, options: ClientOptions) -> io::Result<Client> {
        self.connect_client(options, None)
    }

    pub(super) fn connect_client(
        &self,
        options: ClientOptions,
        snapshot: Option<SnapshotEpoch>,
    ) -> io::Result<Client> {
        let (stream, cluster) = self.request_connection(snapshot).map_err(|error| {
            let message = format!("cannot connect to the mount {:?}: {error}", self.mount_point);
            io::Error::new(error.kind(), message)
        })?;
        let config = EngineConfig {
            cluster_id: cluster.cluster_id,
            shard_count: cluster.shard_count,
            root_squash: cluster.root_squash,
            min_active_version: self.wire_version,
            options: ClientOptions { cache_capacity: 0, ..options },
            ..EngineConfig::new(cluster.initial_server_count, 0)
        };
        // The engine has no driver. It supplies the configuration and the clock.
        let engine = Engine::new(config, BootClock);
        let connection = ProxyConnection::start(stream.try_into()?, &cluster);
        Ok(Client::from_backend(engine, Proxied(connection, self.clone()))
            .with_credentials(cluster.credentials))
    }

    fn request_connection(
        &self,
        snapshot: Option<SnapshotEpoch>,
    ) -> io::Result<(UnixStream, ClusterDescription)> {
        let job_id = std::env::var("SLURM_JOB_ID").ok().and_then(|text| text.parse().ok());
        let request = ConnectionRequest {
            socket_id: generate_id(),
            token: generate_id(),
            job_id: job_id.unwrap_or(0),
            snapshot,
        };
        let address = SocketAddr::from_abstract_name(request.get_socket_name())?;
        let listener = UnixListener::bind_addr(&address)?;
        listener.set_nonblocking(true)?;
        match self.mount_id {
            None => send_request(&self.mount_point, &request)?,
            Some(mount_id) => {
                let root = open(&self.mount_point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
                if read_file_identity(&root, Path::new(""))?.stx_mnt_id != mount_id {
                    return Err(io::Error::other("another mount covers it, or has replaced it"));
                }
                send_request(&get_descriptor_path(&root), &request)?;
            }
        }
        // The mount has sent its message by now. Any other process may have connected too.
        loop {
            let (mut stream, _) = listener.accept()?;
            stream.set_nonblocking(true)?;
            if let Ok(cluster) = read_description(&mut stream)
                && cluster.token == request.token
            {
                return Ok((stream, cluster));
            }
        }
    }
}

/// Sends `request` to the mount of `directory`.
pub(super) fn send_request(directory: &Path, request: &ConnectionRequest) -> io::Result<()> {
    let name = request.get_xattr_name();
    Ok(match rustix::fs::setxattr(directory, &name, &[], XattrFlags::empty()) {
        Err(rustix::io::Errno::ROFS) => {
            rustix::fs::getxattr(directory, &name, &mut [0u8; 0]).map(drop)
        }
        result => result,
    }?)
}

/// Returns the link in `/proc` that leads to the file of `descriptor`.
pub fn get_descriptor_path(descriptor: impl AsFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", descriptor.as_fd().as_raw_fd()).into()
}

fn generate_id() -> u128 {
    let bytes = ring::rand::generate(&SystemRandom::new()).expect("getrandom works");
    u128::from_le_bytes(bytes.expose())
}

/// Returns the inode number and the mount ID of `path`, relative to `directory`. It needs the inode's
/// servers only if the kernel has cached a node number from `FIRST_ALIAS_NUMBER` as the inode number.
pub fn read_file_identity(directory: impl AsFd, path: &Path) -> io::Result<Statx> {
    let mask = StatxFlags::INO | StatxFlags::MNT_ID;
    let read_status = |flags| statx(&directory, path, AtFlags::EMPTY_PATH | flags, mask);
    match read_status(AtFlags::STATX_DONT_SYNC)? {
        status if status.stx_ino < FIRST_ALIAS_NUMBER => Ok(status),
        _ => Ok(read_status(AtFlags::STATX_FORCE_SYNC)?),
    }
}

fn read_mount_id(path: &Path) -> io::Result<u64> {
    Ok(statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id)
}

fn read_description(stream: &mut UnixStream) -> io::Result<ClusterDescription> {
    let mut decoder = FrameDecoder::default();
    loop {
        if let Some(frame) = decoder.pop_frame()? {
            return decode_value(frame).map_err(io::Error::other);
        }
        match stream.read(decoder.get_read_buffer())? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => decoder.commit_read(byte_count),
        }
    }
}
