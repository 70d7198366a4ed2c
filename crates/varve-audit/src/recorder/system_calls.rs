//! Performs the calls of a namespace history through a mount, relative to open directories.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{self, AtFlags, CWD, Dir, FileType, Mode, OFlags, RenameFlags, Stat, XattrFlags};
use rustix::io::Errno;
use varve_client::proto::ACCESS_ACL_XATTR;

use super::Recorder;
use super::namespace::choose_acl;
use crate::record::{Attempt, Call, INITIAL_MODE, Location, Operation, Reply, Target};

pub(super) struct MountCaller<'a> {
    recorder: &'a Recorder<'a>,
    /// The roots, and then the directories that this caller has found. Other nodes move those.
    directories: Vec<(u64, OwnedFd)>,
    root_count: usize,
    pub(super) operations: Vec<Operation>,
}

fn convert_errno(errno: Errno) -> Reply {
    match errno {
        Errno::AGAIN => Reply::NotApplied,
        Errno::IO => Reply::OutcomeUnknown,
        _ => Reply::Errno(errno.raw_os_error()),
    }
}

fn get_target(stat: &Stat) -> Target {
    Target { inode: stat.st_ino, is_directory: FileType::from_raw_mode(stat.st_mode).is_dir() }
}

fn convert_stat(stat: Stat) -> Reply {
    let (mode, size) = ((stat.st_mode & 0o7777) as u16, stat.st_size as u64);
    Reply::Attributes { target: get_target(&stat), mode, link_count: stat.st_nlink as _, size }
}

fn list_entries(directory: &OwnedFd) -> Result<Reply, Errno> {
    let mut entries = Vec::new();
    for entry in Dir::new(fs::openat(directory, ".", OFlags::DIRECTORY, Mode::empty())?)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy();
        if name != "." && name != ".." {
            let target = Target { inode: entry.ino(), is_directory: entry.file_type().is_dir() };
            entries.push((name.parse().unwrap_or('?'), target));
        }
    }
    Ok(Reply::Entries(entries))
}

impl<'a> MountCaller<'a> {
    /// `roots` has each directory's inode and path.
    pub(super) fn open_directories(
        recorder: &'a Recorder,
        mount: &Path,
        roots: &[(u64, String)],
    ) -> Result<Self, Errno> {
        let open_directory = |(inode, path): &(u64, String)| {
            Ok((*inode, fs::open(mount.join(path), OFlags::PATH, Mode::empty())?))
        };
        let directories = roots.iter().map(open_directory).collect::<Result<_, _>>()?;
        Ok(Self { recorder, directories, root_count: roots.len(), operations: Vec::new() })
    }

    /// Returns the open directories other than the roots, the most recently found last.
    pub(super) fn list_nested_directories(&self) -> Vec<u64> {
        self.directories[self.root_count..].iter().map(|(inode, _)| *inode).collect()
    }

    /// Resolves `..` from a descriptor or from the thread's working directory, which it does not share.
    fn find_parent(&self, inode: u64) -> Result<Reply, Errno> {
        let directory = self.get_descriptor(inode);
        let stat = match fastrand::bool() {
            true => fs::statat(directory, "..", AtFlags::empty())?,
            false => rustix::process::fchdir(directory).and_then(|()| fs::stat(".."))?,
        };
        Ok(Reply::Found(get_target(&stat)))
    }

    fn get_descriptor(&self, directory: u64) -> &OwnedFd {
        let found = self.directories.iter().find(|(inode, _)| *inode == directory);
        &found.expect("a mount's calls use only its open directories").1
    }

    fn add_operation(&mut self, call: Call, attempt: Attempt) {
        let attempts = vec![attempt];
        let operation = Operation { is_system_call: true, call, attempts, acknowledgement: None };
        self.operations.push(operation);
    }

    fn record_call(&mut self, call: Call, perform: impl FnOnce(&Self) -> Result<Reply, Errno>) {
        let (interval, result) = self.recorder.time_call(|| perform(self));
        self.add_operation(call, Attempt { interval, reply: result.unwrap_or_else(convert_errno) });
    }

    /// A `stat` by name is a lookup and a read of the inode, each at its own instant.
    fn record_stat(&mut self, location: Location) -> Option<(OwnedFd, Target)> {
        let (interval, result) = self.recorder.time_call(|| {
            let (directory, name) = (self.get_descriptor(location.directory), location.name);
            let descriptor = fs::openat(directory, name.to_string(), OFlags::PATH, Mode::empty())?;
            Ok((fs::fstat(&descriptor)?, descriptor))
        });
        let found = result.as_ref().map(|(stat, _)| Reply::Found(get_target(stat)));
        let reply = found.unwrap_or_else(|errno| convert_errno(*errno));
        self.add_operation(Call::Lookup(location), Attempt { interval, reply });
        let (stat, descriptor) = result.ok()?;
        let attempt = Attempt { interval, reply: convert_stat(stat) };
        self.add_operation(Call::GetAttributes(stat.st_ino), attempt);
        Some((descriptor, get_target(&stat)))
    }

    /// A call on an inode acts on whatever `operand` names, instead of on the inode in `call`.
    pub(super) fn perform_call(&mut self, call: Call, operand: Location) {
        if !matches!(call, Call::Link { .. } | Call::Chmod { .. } | Call::GetAttributes(_)) {
            return self.record_call(call, |caller| caller.perform_by_name(call));
        }
        let Some((descriptor, Target { inode, is_directory })) = self.record_stat(operand) else {
            return;
        };
        let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
        match call {
            Call::Link { location, .. } if !is_directory => {
                self.record_call(Call::Link { inode, location }, |caller| {
                    let directory = caller.get_descriptor(location.directory);
                    let name = location.name.to_string();
                    fs::linkat(CWD, path, directory, name, AtFlags::SYMLINK_FOLLOW)?;
                    Ok(Reply::Done)
                });
            }
            Call::Chmod { mode, .. } => self.record_call(Call::Chmod { inode, mode }, |_| {
                let result = match choose_acl(mode) {
                    Some(acl) => fs::setxattr(path, ACCESS_ACL_XATTR, &acl, XattrFlags::empty()),
                    None => fs::chmod(path, Mode::from_raw_mode(mode.into())),
                };
                result.map(|()| Reply::Done)
            }),
            _ => {}
        }
        if is_directory && self.directories.iter().all(|it| it.0 != inode) {
            self.directories.push((inode, descriptor));
        }
    }

    fn perform_by_name(&self, call: Call) -> Result<Reply, Errno> {
        let mode = Mode::from_raw_mode(INITIAL_MODE.into());
        let (location, target) = match call {
            Call::List(directory) => return list_entries(self.get_descriptor(directory)),
            Call::FindParent(inode) => return self.find_parent(inode),
            Call::Rename { source, target, .. } => (source, target),
            Call::Create(location)
            | Call::Mkdir(location)
            | Call::Unlink(location)
            | Call::Rmdir(location)
            | Call::Lookup(location)
            | Call::Stat(location) => (location, location),
            _ => unreachable!("{call:?} acts on an inode"),
        };
        let (directory, name) =
            (self.get_descriptor(location.directory), location.name.to_string());
        match call {
            Call::Create(_) => {
                let flags = OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY;
                let stat = fs::fstat(fs::openat(directory, name, flags, mode)?);
                return Ok(stat.map_or(Reply::Done, |stat| Reply::Created(stat.st_ino)));
            }
            Call::Mkdir(_) => fs::mkdirat(directory, name, mode)?,
            Call::Unlink(_) => fs::unlinkat(directory, name, AtFlags::empty())?,
            Call::Rmdir(_) => fs::unlinkat(directory, name, AtFlags::REMOVEDIR)?,
            Call::Rename { no_replace, .. } => {
                let flags = if no_replace { RenameFlags::NOREPLACE } else { RenameFlags::empty() };
                let target_directory = self.get_descriptor(target.directory);
                let target_name = target.name.to_string();
                fs::renameat_with(directory, name, target_directory, target_name, flags)?;
            }
            _ => {
                return Ok(Reply::Found(get_target(&fs::statat(
                    directory,
                    name,
                    AtFlags::empty(),
                )?)));
            }
        }
        Ok(Reply::Done)
    }
}
