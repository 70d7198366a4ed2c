//! The read check of `inotify` and `fanotify`, for which the kernel sends no request.
//!
//! A watch needs a path or a descriptor, so the lookup refuses the watch itself, and every call
//! that gives an unchecked handle to a directory that the caller may neither read nor search.
//! See journal/assumptions.md.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use varve_client::{Client, Error};
use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, Attributes, Credentials, DirectoryHandle, Errno, FileHandle,
    FileKind, Name, Node, Permissions,
};

use crate::caller::Caller;
use crate::inode_table::Position;
use crate::mount::Mount;
use crate::namespace::report_stale_inode;
use crate::system_call::{SystemCall, WatchArguments, read_path, read_system_call};

/// The read bits of group and others.
const MODE_READ_NON_OWNER: u16 = 0o044;
/// `mv` renames directly after its failed open, so few records are current at a time.
const MAX_REFUSED_OPEN_COUNT: usize = 256;
/// Enough names to hash to each of 128 stripes.
const PROBE_NAME_COUNT: usize = 4096;

/// A refused `O_PATH | O_DIRECTORY` open. After one, `mv` takes its target directory for the new
/// name, and its next call of `rename` or `rmdir` would replace that directory.
struct RefusedOpen {
    thread_id: u32,
    /// Distinguishes the thread from a later one with the same ID.
    thread_start_time: Option<u64>,
    directory: DirectoryHandle,
}

/// The latest refused open of each thread, until that thread's next `rename` or `rmdir`.
#[derive(Default)]
pub(crate) struct RefusedOpens(VecDeque<RefusedOpen>);

impl RefusedOpens {
    fn insert_open(&mut self, caller: Caller, directory: DirectoryHandle) {
        let (thread_id, thread_start_time) = (caller.thread_id, caller.read_start_time());
        self.0.retain(|open| open.thread_id != thread_id);
        self.0.truncate(MAX_REFUSED_OPEN_COUNT - 1);
        self.0.push_front(RefusedOpen { thread_id, thread_start_time, directory });
    }

    fn take_directory(&mut self, caller: Caller) -> Option<DirectoryHandle> {
        let index = self.0.iter().position(|open| open.thread_id == caller.thread_id)?;
        let open = self.0.remove(index)?;
        (open.thread_start_time == caller.read_start_time()).then_some(open.directory)
    }
}

/// A caller, with its credentials if the lookup has already read them.
type KnownCaller<'a> = (Caller, Option<&'a Credentials>);

/// Returns whether the caller may watch, as far as that is known without a read of `/proc`.
fn is_known_watchable(permissions: Permissions, (caller, credentials): KnownCaller<'_>) -> bool {
    permissions.uid == caller.uid
        || permissions.mode & MODE_READ_NON_OWNER == MODE_READ_NON_OWNER
        || credentials.is_some_and(|credentials| is_watchable(permissions, credentials))
}

/// The owner is exempt, because it could change the mode.
fn is_watchable(permissions: Permissions, credentials: &Credentials) -> bool {
    permissions.check_owner(credentials).is_ok()
        || permissions.check_access(credentials, ACCESS_READ).is_ok()
}

/// Returns the absolute path that a watch call names, with its symbolic links unresolved.
/// This can block on the caller's memory map, whose lock may wait for the mount.
fn read_watched_path(thread_id: u32, arguments: WatchArguments) -> Option<PathBuf> {
    let memory = File::open(format!("/proc/{thread_id}/mem")).ok()?;
    let path = read_path(&memory, arguments.path_address)?;
    let path = PathBuf::from(std::ffi::OsString::from_vec(path));
    let base = match arguments.descriptor {
        _ if path.is_absolute() => format!("/proc/{thread_id}/root"),
        libc::AT_FDCWD => format!("/proc/{thread_id}/cwd"),
        descriptor => format!("/proc/{thread_id}/fd/{descriptor}"),
    };
    Some(std::fs::read_link(base).ok()?.join(path.strip_prefix("/").unwrap_or(&path)))
}

/// Returns whether `path` is the working directory of any process. It makes no request to a mount.
fn is_working_directory(path: &Path) -> bool {
    let mut processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    processes
        .any(|process| std::fs::read_link(process.path().join("cwd")).is_ok_and(|it| it == path))
}

/// Returns whether this process's mount namespace has a mount at or below `path`.
fn has_nested_mount(path: &Path) -> bool {
    let mut escaped_path = Vec::new();
    for &byte in path.as_os_str().as_bytes() {
        match byte {
            b' ' | b'\t' | b'\n' | b'\\' => escaped_path.extend(format!("\\{byte:03o}").bytes()),
            _ => escaped_path.push(byte),
        }
    }
    let mounts = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
    mounts.split(|&byte| byte == b'\n').any(|line| {
        let mount_point = line.split(|&byte| byte == b' ').nth(4).unwrap_or_default();
        matches!(mount_point.strip_prefix(&escaped_path[..]), Some([] | [b'/', ..]))
    })
}

/// Returns whether the home server of `directory` is unreachable and another of its stripes grants
/// search permission, which it checks for a lookup of any name.
async fn is_searchable_without_home(client: &Client, directory: DirectoryHandle) -> bool {
    let unreachable_servers = client.get_unreachable_servers();
    if !unreachable_servers.contains(directory.inode.get_home())
        || unreachable_servers.contains_all(directory.servers)
    {
        return false;
    }
    let name = (0..PROBE_NAME_COUNT)
        .filter_map(|index| Name::new(index.to_string()).ok())
        .find(|name| !unreachable_servers.contains(directory.get_entry_server(name)));
    let Some(name) = name else { return false };
    matches!(client.lookup_at(directory, name).await, Ok(_) | Err(Error::Errno(Errno::ENOENT)))
}

impl Mount {
    /// Checks the lookup that found `attributes` at `position`. Root is exempt.
    pub(crate) async fn check_watch_access(
        &self,
        known_caller @ (caller, _): KnownCaller<'_>,
        position: &Position,
        attributes: &Attributes,
    ) -> Result<(), Error> {
        if caller.uid == 0 || !self.is_shared {
            return Ok(());
        }
        match attributes.node {
            Node::Directory(directory) => {
                self.check_directory_lookup(known_caller, position, directory).await
            }
            // FIFOs and sockets have a stricter check in `lookup`.
            Node::File(FileHandle {
                kind: FileKind::Symlink | FileKind::Fifo | FileKind::Socket,
                ..
            }) => Ok(()),
            Node::File(_) if is_known_watchable(attributes.permissions, known_caller) => Ok(()),
            Node::File(file) => {
                let SystemCall::Watch(_) = read_system_call(caller.thread_id).await else {
                    return Ok(());
                };
                // `attributes` is a placeholder if the file's server is unreachable.
                let client = self.create_client(caller)?;
                let permissions = client.get_permissions_of(Node::File(file)).await;
                let permissions = permissions.map_err(report_stale_inode)?;
                let is_allowed = is_watchable(permissions, client.get_effective_credentials());
                if is_allowed { Ok(()) } else { Err(Errno::EACCES.into()) }
            }
        }
    }

    async fn check_directory_lookup(
        &self,
        known_caller @ (caller, _): KnownCaller<'_>,
        position: &Position,
        directory: DirectoryHandle,
    ) -> Result<(), Error> {
        // The lease on a child's entry covers the permissions of `directory`.
        let child_name = self.inodes.lock().get_latest_subdirectory(position);
        let child = child_name.and_then(|name| self.client.find_cached_directory(directory, &name));
        let cached_permissions = child.map(|(_, permissions)| permissions);
        if cached_permissions.is_some_and(|it| is_known_watchable(it, known_caller)) {
            return Ok(());
        }
        let call = read_system_call(caller.thread_id).await;
        let watch = match call {
            // `opendir` and `chdir` are requests, and the other calls give no handle.
            SystemCall::Rename(_) | SystemCall::Metadata | SystemCall::Access(_) => return Ok(()),
            SystemCall::Watch(arguments) => Some(arguments),
            SystemCall::OpenPath | SystemCall::OpenDirectoryPath | SystemCall::Unknown => None,
        };
        let result = match watch {
            Some(arguments) => self.check_watch(caller, position, directory, arguments).await,
            None => self.check_handle(caller, directory, cached_permissions).await,
        };
        match result {
            Err(Error::Errno(Errno::EACCES)) => {
                if call == SystemCall::OpenDirectoryPath {
                    self.refused_opens.lock().insert_open(caller, directory);
                }
                Err(self.select_refusal_errno(position).await.into())
            }
            result => result.map_err(report_stale_inode),
        }
    }

    /// Ends the caller's `RefusedOpen`. Fails with `EACCES` if one of `operands`, which are those
    /// of a `rename` or `rmdir`, names its directory and the open would still be refused.
    pub(crate) async fn check_refused_open(
        &self,
        caller: Caller,
        operands: &[&(DirectoryHandle, Name)],
    ) -> Result<(), Error> {
        let Some(directory) = self.refused_opens.lock().take_directory(caller) else {
            return Ok(());
        };
        let client = self.create_client(caller)?;
        for (parent, name) in operands {
            match client.lookup_at(*parent, name.clone()).await {
                Ok(node) if node.get_inode() == directory.inode => {
                    let result = self.check_handle(caller, directory, None).await;
                    return result.map_err(report_stale_inode);
                }
                Ok(_) | Err(Error::Errno(Errno::ENOENT)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Refuses a watch whose path leads through a directory that `caller` may neither read nor
    /// search, or ends at one that it may not read.
    async fn check_watch(
        &self,
        caller: Caller,
        position: &Position,
        directory: DirectoryHandle,
        arguments: WatchArguments,
    ) -> Result<(), Error> {
        let client = self.create_client(caller)?;
        let permissions = client.get_permissions_of(Node::Directory(directory)).await?;
        if is_watchable(permissions, client.get_effective_credentials()) {
            return Ok(());
        }
        permissions.check_access(client.get_effective_credentials(), ACCESS_EXECUTE)?;
        // A lookup does not say whether it is of the last component, but equal paths prove it.
        let task = move || read_watched_path(caller.thread_id, arguments);
        let watched_path = tokio::task::spawn_blocking(task).await.ok().flatten();
        let is_watched = watched_path.is_some() && watched_path == self.get_path(position);
        if is_watched { Err(Errno::EACCES.into()) } else { Ok(()) }
    }

    /// Refuses a handle to a directory that `caller` may neither read nor search, even if another
    /// mount covers it: a lookup does not say which mount of this file system the walk is in.
    async fn check_handle(
        &self,
        caller: Caller,
        directory: DirectoryHandle,
        cached_permissions: Option<Permissions>,
    ) -> Result<(), Error> {
        let client = self.create_client(caller)?;
        let permissions = match cached_permissions {
            Some(permissions) => permissions,
            None if is_searchable_without_home(&client, directory).await => return Ok(()),
            None => match client.get_permissions_of(Node::Directory(directory)).await {
                // The home server may have become unreachable during the call.
                Err(_) if is_searchable_without_home(&client, directory).await => return Ok(()),
                result => result?,
            },
        };
        let credentials = client.get_effective_credentials();
        if !is_watchable(permissions, credentials) {
            permissions.check_access(credentials, ACCESS_EXECUTE)?;
        }
        Ok(())
    }

    /// After `EACCES`, older kernels (not Linux 7.3) drop the entry for all users, which fails
    /// `getcwd` in the directory and detaches the mounts below it. They keep it after `ENOMEM`.
    async fn select_refusal_errno(&self, position: &Position) -> Errno {
        let is_cached = self.inodes.lock().has_directory(position);
        let Some(path) = self.get_path(position).filter(|_| is_cached) else {
            return Errno::EACCES;
        };
        let task = move || has_nested_mount(&path) || is_working_directory(&path);
        let is_in_use = tokio::task::spawn_blocking(task).await.unwrap_or(true);
        if is_in_use { Errno(libc::ENOMEM as u8) } else { Errno::EACCES }
    }

    fn get_path(&self, position: &Position) -> Option<PathBuf> {
        Some(self.mount_point.join(self.inodes.lock().get_relative_path(position)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_open_does_not_apply_to_a_later_thread_with_the_same_id() {
        let caller = Caller { uid: 1000, gid: 1000, thread_id: std::process::id() };
        let (mut opens, directory) = (RefusedOpens::default(), DirectoryHandle::create_root(1));
        opens.insert_open(caller, directory);
        assert_eq!(opens.take_directory(caller), Some(directory));
        opens.insert_open(caller, directory);
        *opens.0[0].thread_start_time.as_mut().unwrap() -= 1;
        assert_eq!(opens.take_directory(caller), None);
    }
}
