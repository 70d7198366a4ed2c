//! The path walk with which the mount's own thread moves a dentry, and the replies to it.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use rustix::io::Errno as SystemErrno;
use varve_client::Error;
use varve_proto::{Errno, Name, Node};

use super::{Relocator, run_with_access};
use crate::attributes::{ReplyAttributes, read_directory_permissions};
use crate::dentry_table::{DentryState, OwnMove};
use crate::inode_table::DentryKey;
use crate::lookup::{EntryContents, read_entry};
use crate::mount_point::{force_attribute_request, open_subdirectory};
use crate::own_thread::run_on_own_thread;

/// A directory whose true name belongs to the dentry of its primary number. It moves to a temporary
/// name in its parent and is then detached, so that `..` is right and `getcwd` fails.
#[derive(Clone)]
struct DisplacedDirectory {
    number: INodeNo,
    name: Name,
    temporary_name: Name,
}

#[derive(Default)]
pub(super) struct OwnWalk {
    displaced: Option<DisplacedDirectory>,
    /// The move that the latest reply asks of the kernel, and the state that results.
    pending_move: Option<(OwnMove, DentryState)>,
    /// The reply to its GETATTR shows the mount's user as an owner with search permission.
    overrides_owner: bool,
}

impl Relocator {
    pub(crate) fn is_own_walk(&self, thread_id: u32) -> bool {
        self.own_walks.lock().contains_key(&thread_id)
            || self.cached_walks.lock().contains_key(&thread_id)
    }

    /// Moves the dentry of `number` to `path`, which was read after `read_time`.
    pub(super) async fn move_dentry(
        self: &Arc<Self>,
        number: INodeNo,
        path: Vec<Name>,
        read_time: Instant,
    ) -> Result<(), Error> {
        let relocator = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            run_on_own_thread(|thread_id| relocator.walk_path(thread_id, number, path, read_time))
        });
        let result = task.await.ok().and_then(Result::ok).ok_or(Errno::EAGAIN)?;
        Ok(result.map_err(|errno| Errno(errno.raw_os_error() as u8))?)
    }

    fn walk_path(
        &self,
        thread_id: u32,
        number: INodeNo,
        mut path: Vec<Name>,
        read_time: Instant,
    ) -> rustix::io::Result<()> {
        let displaced = (!self.claim_name(number, &path)).then(|| {
            let temporary_name =
                Name::new(format!(".varve-moved-{}", number.0)).expect("the name is valid");
            let last_name = path.last_mut().expect("the root has no dentry");
            let name = std::mem::replace(last_name, temporary_name.clone());
            DisplacedDirectory { number, name, temporary_name }
        });
        let walk = OwnWalk { displaced: displaced.clone(), ..OwnWalk::default() };
        self.own_walks.lock().insert(thread_id, walk);
        let open_step = |parent: &OwnedFd, name: &Name| {
            let result = self.open_without_permission_check(thread_id, parent, name);
            if let Ok(_) | Err(SystemErrno::XDEV) = result
                && let Some((own_move, state)) =
                    self.update_walk(thread_id, |walk| walk.pending_move.take())
            {
                self.inodes.lock().dentries.end_move(own_move, state, read_time);
            }
            result
        };
        let result = self.mount_point.walk_path(&path, open_step);
        if let (Ok(parent), Some(displaced)) = (&result, displaced) {
            self.own_walks.lock().insert(thread_id, OwnWalk::default());
            // This revalidation fails, which detaches the dentry.
            _ = self.open_without_permission_check(thread_id, parent, &displaced.temporary_name);
        }
        self.own_walks.lock().remove(&thread_id);
        result.map(drop)
    }

    fn update_walk<T>(&self, thread_id: u32, update: impl FnOnce(&mut OwnWalk) -> T) -> T {
        update(self.own_walks.lock().get_mut(&thread_id).expect("the thread is in `walk_path`"))
    }

    /// Like [`open_subdirectory`], even if the mount's user may not search `parent`. For that one check,
    /// the kernel gets that user as the owner, which gives no permission to any other. The servers still
    /// check the lookups and listings of a concurrent call.
    fn open_without_permission_check(
        &self,
        thread_id: u32,
        parent: &OwnedFd,
        name: &Name,
    ) -> rustix::io::Result<OwnedFd> {
        match open_subdirectory(parent, name) {
            Err(SystemErrno::ACCESS) => {}
            result => return result,
        }
        self.update_walk(thread_id, |walk| walk.overrides_owner = true);
        let result = open_subdirectory(parent, name);
        self.update_walk(thread_id, |walk| walk.overrides_owner = false);
        _ = force_attribute_request(parent);
        // The reply to another caller has overtaken the override, so the walk must be repeated.
        result
            .map_err(|errno| if errno == SystemErrno::ACCESS { SystemErrno::STALE } else { errno })
    }

    /// Returns whether `number` is primary, and makes it so unless a process works in the dentry that
    /// it would replace at `path`. It blocks.
    fn claim_name(&self, number: INodeNo, path: &[Name]) -> bool {
        if self.inodes.lock().dentries.is_primary(number) {
            return true;
        }
        let directories = self.mount_point.list_working_directories();
        let is_entered =
            directories.iter().any(|it| it.path.as_ref().is_some_and(|it| it.starts_with(path)));
        let dentries = &mut self.inodes.lock().dentries;
        let may_claim = !is_entered && dentries.is_shared(number);
        if may_claim {
            dentries.make_primary(number);
        }
        may_claim
    }

    /// Serves a LOOKUP of the mount's thread `thread_id`.
    pub(crate) async fn look_up_entry(
        self: &Arc<Self>,
        thread_id: u32,
        key: DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        if let Some(path) = self.cached_walks.lock().get(&thread_id) {
            return self.repeat_entry(path, &key);
        }
        let displaced = self.own_walks.lock().get_mut(&thread_id).and_then(|walk| {
            // The kernel has not applied the previous reply of this step.
            walk.pending_move = None;
            walk.displaced.clone()
        });
        let displaced = displaced.filter(|it| it.temporary_name == key.name);
        let name = displaced.as_ref().map_or(&key.name, |it| &it.name).clone();
        let Node::Directory(parent) = self.inodes.lock().get_node(key.parent) else {
            return Err(Errno::ENOTDIR.into());
        };
        let cached_number = self.inodes.lock().dentries.find_number(&key);
        let result =
            run_with_access(&self.client, parent, |client| read_entry(client, parent, &name, None))
                .await;
        let result = result.and_then(|mut contents| {
            let key = DentryKey { parent: key.parent, name };
            let number = self.register_entry(thread_id, key, &mut contents, displaced.as_ref())?;
            Ok(ReplyAttributes::from(contents.attributes).with_number(number))
        });
        if let Some(number) = cached_number.filter(|&it| result.as_ref().map(|it| it.ino) != Ok(it))
        {
            let is_current =
                self.inodes.lock().dentries.find_dentry(number).is_some_and(|it| it.key == key);
            if is_current {
                self.inodes.lock().dentries.record_detachment(number, thread_id);
                self.schedule_update(number);
            }
        }
        result
    }

    fn register_entry(
        &self,
        thread_id: u32,
        key: DentryKey,
        contents: &mut EntryContents,
        displaced: Option<&DisplacedDirectory>,
    ) -> Result<INodeNo, Error> {
        let node = contents.attributes.node;
        let mut inodes = self.inodes.lock();
        if !node.is_directory() {
            return Ok(inodes.add_alias(key, contents));
        }
        let (number, state) = match displaced {
            Some(it) if inodes.get_node(it.number) == node => (it.number, DentryState::Detached),
            Some(_) => return Err(Errno::ENOENT.into()),
            None => match inodes.dentries.list_numbers(node.get_inode()).last() {
                Some(&primary) => (primary, DentryState::Attached),
                None => return Ok(inodes.add_lookup(key, contents)),
            },
        };
        let is_attached = inodes.dentries.find_dentry(number).is_some_and(|it| {
            it.key == key && it.state == DentryState::Attached && displaced.is_none()
        });
        let own_move = match is_attached {
            true => inodes.dentries.observe_position(number),
            false => inodes.dentries.begin_move(number, key, None),
        };
        inodes.count_lookup(number, contents);
        drop(inodes);
        if let Some(walk) = self.own_walks.lock().get_mut(&thread_id) {
            walk.pending_move = Some((own_move, state));
        }
        Ok(number)
    }

    /// Serves a GETATTR of the mount's thread `thread_id`.
    pub(crate) async fn get_attributes(
        &self,
        thread_id: u32,
        number: INodeNo,
    ) -> Result<ReplyAttributes, Error> {
        if self.cached_walks.lock().contains_key(&thread_id) {
            return Ok(self.inodes.lock().find_attributes(number).ok_or(Errno::EIO)?.into());
        }
        let Node::Directory(directory) = self.inodes.lock().get_node(number) else {
            return Err(Errno::ENOTDIR.into());
        };
        let last_known = self.inodes.lock().find_attributes(number);
        let read_time = Instant::now();
        let mut attributes =
            read_directory_permissions(&self.client, directory, last_known).await?;
        self.inodes.lock().update_attributes(number, attributes, read_time);
        if self.own_walks.lock().get(&thread_id).is_some_and(|walk| walk.overrides_owner) {
            attributes.permissions.uid = rustix::process::geteuid().as_raw();
            attributes.permissions.mode |= libc::S_IXUSR as u16;
        }
        Ok(attributes.into())
    }
}
