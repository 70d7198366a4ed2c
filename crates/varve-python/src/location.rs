//! Turns a local path into a directory's handle and a name.
//!
//! The kernel resolves each distinct directory once, so a path means what it means to `os`: the working
//! directory, bind mounts and absolute symbolic links all apply.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pyo3::pybacked::PyBackedBytes;
use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags, Statx};
use varve_client::proxy::{get_descriptor_path, read_file_identity};
use varve_client::{Client, ClientOptions, Error, MountConnector};
use varve_cluster::read_mount_table;
use varve_proto::{DirectoryHandle, Errno, InodeId, Name, is_snapshot_inode_number};

use crate::failure::Failure;

pub(crate) struct Mount {
    pub(crate) client: Client,
    pub(crate) mount_point: PathBuf,
    pub(crate) device: u64,
    /// The mounted directory of the file system.
    root: PathBuf,
    /// Those of all file systems.
    mount_points: Vec<PathBuf>,
}

pub(crate) struct Directory {
    pub(crate) mount: Arc<Mount>,
    pub(crate) handle: DirectoryHandle,
    /// The entries that another mount covers.
    covered_names: Vec<Vec<u8>>,
}

pub(crate) struct Location<'a> {
    pub(crate) directory: Result<Arc<Directory>, Failure>,
    pub(crate) local_path: &'a [u8],
    /// The last component, with its trailing slashes.
    pub(crate) last_component: &'a [u8],
}

impl Location<'_> {
    /// Returns `None` for `.`, `..`, an invalid name, or one with a trailing slash.
    pub(crate) fn get_plain_name(&self) -> Option<Name> {
        Name::new(self.last_component).ok()
    }

    pub(crate) fn get_trimmed_name(&self) -> &[u8] {
        self.last_component.split(|byte| *byte == b'/').next().unwrap_or_default()
    }

    /// Gives `EBUSY` for a mount point, which names another file than its entry does.
    pub(crate) fn get_directory(&self) -> Result<&Directory, Failure> {
        let directory = self.directory.as_ref().map_err(Failure::clone)?;
        match directory.covered_names.iter().any(|name| name == self.get_trimmed_name()) {
            true => Err(Errno::EBUSY.into()),
            false => Ok(directory),
        }
    }
}

/// Returns the `st_ino` that a mount shows.
pub(crate) fn convert_inode(inode: InodeId) -> u64 {
    if inode == InodeId::ROOT { 1 } else { inode.0 }
}

pub(crate) fn connect_to_mount(
    connector: io::Result<MountConnector>,
    timeout: Duration,
) -> Result<Client, Failure> {
    let options = ClientOptions { timeout: Some(timeout), ..Default::default() };
    let client = connector.and_then(|it| it.create_client(options));
    client.map_err(|error| Failure::new(Errno::EIO, error.to_string()))
}

/// Returns the directory and the last component.
fn split_path(path: &[u8]) -> (&[u8], &[u8]) {
    let name_end = path.iter().rposition(|byte| *byte != b'/').map_or(0, |index| index + 1);
    match path[..name_end].iter().rposition(|byte| *byte == b'/') {
        Some(index) => path.split_at(index + 1),
        None if name_end == 0 => (path, path),
        None => (b".", path),
    }
}

fn open_descriptor(path: &[u8]) -> io::Result<(OwnedFd, Statx)> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let descriptor = rustix::fs::open(OsStr::from_bytes(path), flags, Mode::empty())?;
    read_file_identity(&descriptor, Path::new("")).map(|status| (descriptor, status))
}

/// A directory as the kernel has resolved it.
struct LocalDirectory {
    mount: Arc<Mount>,
    path: PathBuf,
    inode_number: u64,
    mount_id: u64,
}

pub(crate) struct Locator {
    timeout: Duration,
    /// By mount ID.
    mounts: FxHashMap<u64, Result<Arc<Mount>, Failure>>,
}

impl Locator {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self { timeout, mounts: FxHashMap::default() }
    }

    fn open_mount(timeout: Duration, id: u64) -> Result<Arc<Mount>, Failure> {
        let table =
            read_mount_table().map_err(|error| Failure::new(Errno::EIO, format!("{error:#}")))?;
        let entry = table.iter().find(|entry| entry.id == id && entry.config_path.is_some());
        let entry = entry.ok_or_else(|| Failure::new(Errno::EOPNOTSUPP, "Not in a Varve mount"))?;
        Ok(Arc::new(Mount {
            client: connect_to_mount(
                MountConnector::from_mount_id(&entry.mount_point, id),
                timeout,
            )?,
            mount_point: entry.mount_point.clone(),
            device: entry.device,
            root: entry.root.clone(),
            mount_points: table.iter().map(|entry| entry.mount_point.clone()).collect(),
        }))
    }

    fn open_directory(&mut self, path: &[u8]) -> Result<LocalDirectory, Failure> {
        let (descriptor, status) = open_descriptor(path)?;
        let path = std::fs::read_link(get_descriptor_path(&descriptor))?;
        let open_mount = || Self::open_mount(self.timeout, status.stx_mnt_id);
        let mount = self.mounts.entry(status.stx_mnt_id).or_insert_with(open_mount).clone()?;
        Ok(LocalDirectory {
            mount,
            path,
            inode_number: status.stx_ino,
            mount_id: status.stx_mnt_id,
        })
    }

    /// Resolves all directories before it returns, so that no change of the call affects another's path.
    pub(crate) async fn locate_paths(mut self, paths: &[PyBackedBytes]) -> Vec<Location<'_>> {
        let (mut indexes, mut lookups) = (FxHashMap::<&[u8], usize>::default(), Vec::new());
        for (directory, _) in paths.iter().map(|path| split_path(path)) {
            if !indexes.contains_key(directory) {
                indexes.insert(directory, lookups.len());
                lookups.push(resolve_directory(directory, self.open_directory(directory)));
                // The caller checks for signals only between polls.
                tokio::task::coop::consume_budget().await;
            }
        }
        let directories = crate::run_all(lookups).await;
        let locations = paths.iter().map(|local_path| {
            let (directory, last_component) = split_path(local_path);
            Location {
                directory: directories[indexes[directory]].clone(),
                local_path,
                last_component,
            }
        });
        locations.collect()
    }
}

impl LocalDirectory {
    /// Looks the directory up from the root, which the mount's cache usually answers. If that finds
    /// another or none, it passes the mount a new descriptor of `operand_path`.
    async fn resolve_handle(&self, operand_path: &[u8]) -> Result<DirectoryHandle, Failure> {
        let Mount { client, mount_point, root, .. } = &*self.mount;
        let mut failure = Failure::new(Errno::ESTALE, "The directory was moved or removed");
        if let Ok(suffix) = self.path.strip_prefix(mount_point) {
            match client.resolve_directory(root.join(suffix).as_os_str().as_bytes()).await {
                Ok(handle) if convert_inode(handle.inode) == self.inode_number => {
                    return Ok(handle);
                }
                Ok(_) | Err(Error::Errno(Errno::ENOENT | Errno::ENOTDIR)) => {}
                Err(Error::Errno(errno)) => failure = errno.into(),
                Err(error) => return Err(error.into()),
            }
        }
        let (descriptor, status) = open_descriptor(operand_path)?;
        if (status.stx_mnt_id, status.stx_ino) != (self.mount_id, self.inode_number) {
            return Err(failure);
        }
        match client.resolve_open_directory(descriptor, InodeId(self.inode_number)).await {
            Err(Error::Errno(_)) => Err(failure),
            result => Ok(result?),
        }
    }
}

async fn resolve_directory(
    operand_path: &[u8],
    local: Result<LocalDirectory, Failure>,
) -> Result<Arc<Directory>, Failure> {
    let local = local?;
    if is_snapshot_inode_number(local.inode_number) {
        return Err(Errno::EROFS.into());
    }
    let handle = local.resolve_handle(operand_path).await?;
    let LocalDirectory { mount, path: local_path, .. } = local;
    let mount_points = mount.mount_points.iter().filter(|it| it.parent() == Some(&local_path));
    let covered_names =
        mount_points.filter_map(|it| Some(it.file_name()?.as_bytes().into())).collect();
    Ok(Arc::new(Directory { mount, handle, covered_names }))
}
