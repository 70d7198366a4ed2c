//! Runs changes and queries on a local Linux directory, with `*at` system calls.
//!
//! Handles are `O_PATH` descriptors. Three things that Varve defines differently from a local file
//! system are emulated: layouts, the size of a directory, and `ENOENT` for a removed inode.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{self, AtFlags, CWD, FileType, Gid, Mode, OFlags, RenameFlags, Uid, XattrFlags};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use varve_check::model::InitialState;
use varve_check::workload::GeneratorOptions;
use varve_proto::*;

static HAS_PROTECTED_LINKS: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
    !std::fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|value| value == b"0\n")
});

const SHARD_COUNT: usize = 4;

struct OpenInode {
    descriptor: OwnedFd,
    node: Node,
    default_stripe_count: i16,
}

pub(crate) struct LinuxDirectory {
    _directory: tempfile::TempDir,
    inodes: HashMap<InodeId, OpenInode>,
    /// By `st_ino`. The open descriptors prevent the reuse of those numbers.
    numbers: HashMap<u64, InodeId>,
}

fn is_root() -> bool {
    rustix::process::getuid().is_root()
}

/// Only root can act as other users.
pub(crate) fn list_available_users() -> Vec<Credentials> {
    if is_root() {
        return GeneratorOptions::default().users;
    }
    let groups = rustix::process::getgroups().unwrap().iter().map(|gid| gid.as_raw()).collect();
    let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    vec![Credentials::new(uid, gid, groups)]
}

/// Runs `call` with the effective IDs of `caller`, on this thread only.
fn run_as<T>(
    caller: &Credentials,
    call: impl FnOnce() -> rustix::io::Result<T>,
) -> Result<T, Errno> {
    let switch_user = |caller: &Credentials| {
        rustix::process::umask(Mode::from_raw_mode(caller.umask.into()));
        if is_root() {
            let groups: Vec<_> = caller.groups.iter().copied().map(Gid::from_raw).collect();
            set_thread_res_uid(None, Uid::ROOT, None).unwrap();
            set_thread_groups(&groups).unwrap();
            set_thread_res_gid(None, Gid::from_raw(caller.gid), None).unwrap();
            set_thread_res_uid(None, Uid::from_raw(caller.uid), None).unwrap();
        }
    };
    switch_user(caller);
    let result = call();
    switch_user(&Credentials::default());
    result.map_err(|errno| Errno(errno.raw_os_error() as u8))
}

fn get_path(descriptor: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd())
}

fn to_timespec(change: Option<TimeChange>) -> fs::Timespec {
    let (tv_sec, tv_nsec) = match change {
        None => (0, fs::UTIME_OMIT),
        Some(TimeChange::Now) => (0, fs::UTIME_NOW),
        Some(TimeChange::At(time)) => (time.0 / 1_000_000_000, time.0 % 1_000_000_000),
    };
    fs::Timespec { tv_sec, tv_nsec }
}

fn read_names(path: &str) -> rustix::io::Result<Vec<Name>> {
    let descriptor = fs::open(path, OFlags::RDONLY | OFlags::NOATIME, Mode::empty())?;
    let entries = fs::Dir::new(descriptor)?.map(Result::unwrap);
    Ok(entries.filter_map(|entry| Name::new(entry.file_name().to_bytes()).ok()).collect())
}

impl LinuxDirectory {
    pub(crate) fn new() -> Self {
        // SAFETY: only the umask and the working directory become the thread's own.
        unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::FS) }.unwrap();
        let directory = tempfile::tempdir().unwrap();
        fs::chmod(directory.path(), Mode::from_raw_mode(0o777)).unwrap();
        let descriptor = fs::open(directory.path(), OFlags::PATH, Mode::empty()).unwrap();
        let mut linux =
            Self { _directory: directory, inodes: HashMap::new(), numbers: HashMap::new() };
        linux.add_inode(descriptor, Node::Directory(DirectoryHandle::create_root(SHARD_COUNT)), -1);
        linux
    }

    pub(crate) fn get_initial_state(&self) -> InitialState {
        let root = DirectoryHandle::create_root(SHARD_COUNT);
        let root_permissions = self.get_attributes(InodeId::ROOT).unwrap().permissions;
        InitialState { root, root_permissions, shard_count: SHARD_COUNT }
    }

    fn add_inode(&mut self, descriptor: OwnedFd, node: Node, default_stripe_count: i16) {
        self.numbers.insert(fs::fstat(&descriptor).unwrap().st_ino, node.get_inode());
        self.inodes.insert(node.get_inode(), OpenInode { descriptor, node, default_stripe_count });
    }

    fn get_descriptor(&self, inode: InodeId) -> Result<&OwnedFd, Errno> {
        let descriptor = &self.inodes[&inode].descriptor;
        if fs::fstat(descriptor).unwrap().st_nlink == 0 {
            Err(Errno::ENOENT)
        } else {
            Ok(descriptor)
        }
    }

    fn get_attributes(&self, inode: InodeId) -> Result<Attributes, Errno> {
        let descriptor = self.get_descriptor(inode)?;
        let stat = fs::fstat(descriptor).unwrap();
        let OpenInode { node, default_stripe_count, .. } = self.inodes[&inode];
        let to_timestamp =
            |seconds: i64, nanoseconds| Timestamp(seconds * 1_000_000_000 + nanoseconds);
        Ok(Attributes {
            node,
            permissions: Permissions {
                mode: stat.st_mode as u16 & MODE_MASK,
                uid: stat.st_uid,
                gid: stat.st_gid,
            },
            hole_bytes: 0,
            has_acl: fs::getxattr(get_path(descriptor), ACCESS_ACL_XATTR, &mut [0u8; 0]).is_ok(),
            link_count: stat.st_nlink as u32,
            size: match node {
                Node::Directory(_) => self.list_entries(descriptor).len() as u64,
                Node::File(_) => stat.st_size as u64,
            },
            device: stat.st_rdev as u32,
            default_stripe_count,
            access_time: to_timestamp(stat.st_atime, stat.st_atime_nsec as i64),
            modify_time: to_timestamp(stat.st_mtime, stat.st_mtime_nsec as i64),
            change_time: to_timestamp(stat.st_ctime, stat.st_ctime_nsec as i64),
            contents: Default::default(),
        })
    }

    /// Reads a directory whatever its mode is.
    fn list_entries(&self, directory: &OwnedFd) -> Vec<DirectoryEntry> {
        let path = get_path(directory);
        let mode = fs::fstat(directory).unwrap().st_mode;
        fs::chmod(&path, Mode::from_raw_mode(mode | 0o500)).unwrap();
        let mut names = read_names(&path).unwrap();
        names.sort();
        let create_entry = |name: Name| {
            let stat = fs::statat(directory, name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW).unwrap();
            DirectoryEntry { name, node: self.inodes[&self.numbers[&stat.st_ino]].node }
        };
        let entries = names.into_iter().map(create_entry).collect();
        fs::chmod(&path, Mode::from_raw_mode(mode)).unwrap();
        entries
    }

    /// Gives a handle to the inode that `change` created.
    fn register_creation(&mut self, change: &Change) -> ChangeOutput {
        let creator = TransactionId { coordinator: ShardId(0), sequence: self.inodes.len() as u64 };
        let (parent, name, node) = match change {
            Change::Create { parent, name, file, .. } => {
                let inode = InodeId::new(creator, ShardId(0));
                (parent, name, Node::File(FileHandle { inode, kind: file.get_kind() }))
            }
            Change::Mkdir { parent, name, layout, .. } => {
                let from_count =
                    |count: i16| ShardSet::from_count((count as usize).min(SHARD_COUNT));
                let shards = match *layout {
                    LayoutRequest::Default => {
                        from_count(self.inodes[&parent.inode].default_stripe_count)
                    }
                    LayoutRequest::StripeCount(count) => from_count(count),
                    LayoutRequest::Servers(shards) => shards,
                };
                let inode = InodeId::new(creator, shards.get_first().unwrap());
                (parent, name, Node::Directory(DirectoryHandle { inode, shards, initial_rank: 0 }))
            }
            _ => return ChangeOutput::Done,
        };
        let (parent, flags) =
            (&self.inodes[&parent.inode].descriptor, OFlags::PATH | OFlags::NOFOLLOW);
        let descriptor = fs::openat(parent, name.as_bytes(), flags, Mode::empty()).unwrap();
        self.add_inode(descriptor, node, node.is_directory().into());
        let Attributes { permissions, change_time, .. } =
            self.get_attributes(node.get_inode()).unwrap();
        ChangeOutput::Created { node, permissions, time: change_time }
    }

    /// Returns `None` for a user's link if this machine has `fs.protected_hardlinks` off.
    pub(crate) fn run_change(
        &mut self,
        caller: &Credentials,
        change: &Change,
    ) -> Option<Result<ChangeOutput, Errno>> {
        if matches!(change, Change::Link { .. }) && !caller.is_root() && !*HAS_PROTECTED_LINKS {
            return None;
        }
        let result = self.call_change(caller, change);
        Some(result.map(|()| self.register_creation(change)))
    }

    fn call_change(&mut self, caller: &Credentials, change: &Change) -> Result<(), Errno> {
        let to_mode = |mode: &u16| Mode::from_raw_mode(u32::from(*mode));
        let get_parent = |parent: &DirectoryHandle| self.get_descriptor(parent.inode);
        match change {
            Change::Data { .. }
            | Change::RemoveFiles { .. }
            | Change::UpdateInode { .. }
            | Change::Link { source: LinkSource::Symlink(_), .. }
            | Change::Rename { mode: RenameMode::ReplaceDirectory(_), .. } => {
                unreachable!("the generator makes no such change")
            }
            Change::Create { parent, name, file, mode } => {
                let (parent, name) = (get_parent(parent)?, name.as_bytes());
                let (file_type, device) = match *file {
                    NewFile::Symlink { ref target } => {
                        return run_as(caller, || fs::symlinkat(&target[..], parent, name));
                    }
                    NewFile::Regular
                    | NewFile::OpenRegular { .. }
                    | NewFile::LeasedRegular { .. }
                    | NewFile::Temporary { .. } => (FileType::RegularFile, 0),
                    NewFile::Fifo => (FileType::Fifo, 0),
                    NewFile::Socket => (FileType::Socket, 0),
                    NewFile::CharacterDevice { device } => (FileType::CharacterDevice, device),
                    NewFile::BlockDevice { device } => (FileType::BlockDevice, device),
                };
                run_as(caller, || {
                    fs::mknodat(parent, name, file_type, to_mode(mode), device.into())
                })
            }
            Change::Mkdir { parent, name, mode, .. } => {
                let parent = get_parent(parent)?;
                run_as(caller, || fs::mkdirat(parent, name.as_bytes(), to_mode(mode)))
            }
            Change::Link { source: LinkSource::File(file), parent, name, .. } => {
                let (path, parent) =
                    (get_path(self.get_descriptor(file.inode)?), get_parent(parent)?);
                run_as(caller, || {
                    fs::linkat(CWD, path, parent, name.as_bytes(), AtFlags::SYMLINK_FOLLOW)
                })
            }
            Change::Link {
                source: LinkSource::Entry(source_parent, source_name),
                parent: target_parent,
                name: target_name,
                ..
            } => {
                let source = get_parent(source_parent)?;
                let (source_name, target_name) = (source_name.as_bytes(), target_name.as_bytes());
                // The harness reports a removed target directory itself, so it keeps Linux's order.
                run_as(caller, || fs::statat(source, source_name, AtFlags::SYMLINK_NOFOLLOW))?;
                let target = get_parent(target_parent)?;
                run_as(caller, || {
                    fs::linkat(source, source_name, target, target_name, AtFlags::empty())
                })
            }
            Change::Remove { parent, name, is_directory, .. } => {
                let flags = if *is_directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                let parent = get_parent(parent)?;
                run_as(caller, || fs::unlinkat(parent, name.as_bytes(), flags))
            }
            Change::Rename {
                source_parent, source_name, target_parent, target_name, mode, ..
            } => {
                let (source, target) = (get_parent(source_parent)?, get_parent(target_parent)?);
                let flags = match mode {
                    RenameMode::NoReplace => RenameFlags::NOREPLACE,
                    RenameMode::Exchange => RenameFlags::EXCHANGE,
                    _ => RenameFlags::empty(),
                };
                let (source_name, target_name) = (source_name.as_bytes(), target_name.as_bytes());
                run_as(caller, || {
                    fs::renameat_with(source, source_name, target, target_name, flags)
                })
            }
            Change::SetAttributes { node, changes } => self.set_attributes(caller, node, changes),
            Change::ChangeXattr { node, name, change } => {
                let (path, name) = (get_path(self.get_descriptor(node.get_inode())?), &name[..]);
                run_as(caller, || match change {
                    XattrChange::Set(value) => fs::setxattr(path, name, value, XattrFlags::empty()),
                    XattrChange::Create(value) => {
                        fs::setxattr(path, name, value, XattrFlags::CREATE)
                    }
                    XattrChange::Replace(value) => {
                        fs::setxattr(path, name, value, XattrFlags::REPLACE)
                    }
                    XattrChange::Remove => fs::removexattr(path, name),
                })
            }
        }
    }

    /// `changes` must need one system call only.
    fn set_attributes(
        &mut self,
        caller: &Credentials,
        node: &Node,
        changes: &AttributeChanges,
    ) -> Result<(), Errno> {
        let path = get_path(self.get_descriptor(node.get_inode())?);
        if let Some(count) = changes.default_stripe_count {
            if !node.is_directory() {
                return Err(Errno::ENOTDIR);
            }
            self.get_attributes(node.get_inode())?.permissions.check_owner(caller)?;
            if count == 0 || count > SHARD_COUNT as i16 {
                return Err(Errno::EINVAL);
            }
            self.inodes.get_mut(&node.get_inode()).unwrap().default_stripe_count = count;
            return Ok(());
        }
        run_as(caller, || match (changes.mode, changes.uid, changes.gid) {
            (Some(mode), ..) => fs::chmod(path, Mode::from_raw_mode(mode.into())),
            (None, None, None) => {
                let last_access = to_timespec(changes.access_time);
                let last_modification = to_timespec(changes.modify_time);
                let times = fs::Timestamps { last_access, last_modification };
                fs::utimensat(CWD, path, &times, AtFlags::empty())
            }
            (None, uid, gid) => fs::chown(path, uid.map(Uid::from_raw), gid.map(Gid::from_raw)),
        })
    }

    /// Runs `read` and then restores the access time, which Varve's reads do not change.
    fn read_without_access_time<T>(
        &self,
        inode: InodeId,
        read: impl FnOnce(&OwnedFd) -> Result<T, Errno>,
    ) -> Result<T, Errno> {
        let time = TimeChange::At(self.get_attributes(inode)?.access_time);
        let descriptor = self.get_descriptor(inode)?;
        let result = read(descriptor);
        let times = fs::Timestamps {
            last_access: to_timespec(Some(time)),
            last_modification: to_timespec(None),
        };
        fs::utimensat(CWD, get_path(descriptor), &times, AtFlags::empty()).unwrap();
        result
    }

    pub(crate) fn run_query(
        &self,
        caller: &Credentials,
        query: &Query,
    ) -> Result<QueryOutput, Errno> {
        let look_up_attributes = |parent: &DirectoryHandle, name: &Name| {
            let parent = self.get_descriptor(parent.inode)?;
            let stat =
                run_as(caller, || fs::statat(parent, name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW))?;
            self.get_attributes(self.numbers[&stat.st_ino])
        };
        let get_node_path = |node: &Node| self.get_descriptor(node.get_inode()).map(get_path);
        let mut buffer = vec![0; 1024];
        Ok(match query {
            Query::Lookup { parent, name, .. } => {
                QueryOutput::Entry { node: look_up_attributes(parent, name)?.node, lease: None }
            }
            Query::Stat { parent, name } => {
                QueryOutput::Attributes(look_up_attributes(parent, name)?)
            }
            Query::GetAttributes { node } => {
                QueryOutput::Attributes(self.get_attributes(node.get_inode())?)
            }
            Query::GetPermissions { node } => {
                QueryOutput::Permissions(self.get_attributes(node.get_inode())?.permissions)
            }
            // Root may execute only a file with an execute bit, which the kernel checks on a mount.
            Query::CheckAccess { node, .. } if caller.is_root() => {
                get_node_path(node).map(|_| QueryOutput::Done)?
            }
            Query::CheckAccess { node, access } => {
                let (path, access) =
                    (get_node_path(node)?, fs::Access::from_bits_retain((*access).into()));
                run_as(caller, || fs::accessat(CWD, path, access, AtFlags::EACCESS))?;
                QueryOutput::Done
            }
            Query::ReadLink { file } => {
                let read_target = |link: &OwnedFd| run_as(caller, || fs::readlinkat(link, "", []));
                QueryOutput::Bytes(
                    self.read_without_access_time(file.inode, read_target)?.into_bytes(),
                )
            }
            Query::GetXattr { node, name } => {
                let path = get_node_path(node)?;
                let length = run_as(caller, || fs::getxattr(path, &name[..], &mut buffer[..]))?;
                QueryOutput::Bytes(buffer[..length].to_vec())
            }
            Query::ListXattrs { node } => {
                let path = get_node_path(node)?;
                let length = run_as(caller, || fs::listxattr(path, &mut buffer[..]))?;
                let mut names: Vec<_> =
                    buffer[..length].split_inclusive(|byte| *byte == 0).collect();
                // Security modules add attributes of their own.
                names.retain(|name| !name.starts_with(b"security.selinux"));
                names.sort();
                QueryOutput::Bytes(names.concat())
            }
            Query::OpenListing { directory } => {
                let descriptor = self.get_descriptor(directory.inode)?;
                run_as(caller, || fs::open(get_path(descriptor), OFlags::RDONLY, Mode::empty()))?;
                let attributes = self.get_attributes(directory.inode)?;
                let entries = self.list_entries(descriptor);
                QueryOutput::Listing(Box::new(Listing {
                    attributes,
                    entries,
                    listings: Vec::new(),
                }))
            }
            _ => unreachable!("the generator does not produce {query:?}"),
        })
    }
}
