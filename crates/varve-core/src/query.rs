//! Reads of entries and inodes. A read of a locked key waits for the outcome.

use varve_namespace::{ReadError, get_entry_lock, get_inode_lock, get_position_lock};
use varve_proto::{
    Attributes, Credentials, DirectoryHandle, Errno, FileKind, MonotonicTime, Name, Node, Query,
    QueryOutput, Refusal, ServerId, ServerMessage,
};
use varve_txn::coverage::record_mark;
use varve_txn::{LockMode, LockSet, Release, WaiterId};

use crate::latency::RequestTimer;
use crate::message::ReadFailure;
use crate::task::Task;
use crate::watch::Watch;
use crate::{ConnectionId, PeerMessage, Server};

/// Who asked. A peer asks only for attributes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Origin {
    Client { connection: ConnectionId, tag: u64, timer: RequestTimer },
    Peer { server: ServerId, tag: u64 },
}

pub(crate) struct QueryTask {
    pub(crate) origin: Origin,
    pub(crate) caller: Credentials,
    pub(crate) query: Query,
    pub(crate) deadline: MonotonicTime,
}

/// A stat by name that waits for the inode's home.
pub(crate) struct RemoteStat {
    task: QueryTask,
    pub(crate) home: ServerId,
    /// On the entry and on its directory's permissions.
    watch: Watch,
}

/// What a query comes to, provided that the keys it read are not locked.
enum Progress {
    Done(QueryOutput),
    /// The entry's inode must be read at its home.
    Fetch(Node),
    /// The stripes must be read at one instant.
    Gather(DirectoryHandle),
    /// A store thread sends the answer.
    Delegated,
}

/// Returns the keys that a read of one entry depends on.
pub(crate) fn get_lookup_locks(parent: &DirectoryHandle, name: &Name) -> LockSet {
    [
        (get_inode_lock(parent.inode), LockMode::Read),
        (get_entry_lock(parent.inode, name), LockMode::Read),
    ]
    .into()
}

/// An unlocked entry always has its inode, so a missing one is damage, not a missing name.
fn convert_inode_errno(errno: Errno) -> Errno {
    if errno == Errno::ENOENT { Errno::EIO } else { errno }
}

impl Server {
    #[inline]
    pub(crate) fn start_query(&mut self, origin: Origin, caller: Credentials, query: Query) {
        self.run_query(QueryTask {
            origin,
            caller,
            query,
            deadline: self.now.monotonic + self.settings.request_timeout,
        });
    }

    pub(crate) fn receive_attributes_request(&mut self, server: ServerId, tag: u64, node: Node) {
        self.start_query(
            Origin::Peer { server, tag },
            Credentials::default(),
            Query::GetAttributes { node },
        );
    }

    pub(crate) fn run_query(&mut self, task: QueryTask) {
        let mut locks = LockSet::default();
        let progress = self.evaluate_query(&task, &mut locks);
        if let Some(conflict) = self.locks.find_conflict(&locks, self.now.monotonic) {
            let deadline = task.deadline;
            return match self.find_blocking_server(&conflict, deadline) {
                Some(server) => self.send_answer(
                    task.origin,
                    Err(ReadFailure::Unavailable(server)),
                    Release::Now,
                ),
                None => self.wait_for_lock(Task::Query(Box::new(task)), &conflict, deadline),
            };
        }
        let result = match progress {
            Ok(Progress::Done(output)) => Ok(self.grant_lease(&task, output)),
            Ok(Progress::Fetch(node)) => return self.start_remote_stat(task, node, locks),
            Ok(Progress::Gather(directory)) => return self.read_directory(task, &directory),
            Ok(Progress::Delegated) => return,
            Err(ReadError::Miss(key)) => {
                return self.wait_for_load(Task::Query(Box::new(task)), key);
            }
            Err(ReadError::Errno(errno)) => Err(ReadFailure::Errno(errno)),
        };
        self.send_answer(task.origin, result, self.get_read_release(&locks));
    }

    /// Returns when the result of a read under `locks` may leave.
    #[inline]
    pub(crate) fn get_read_release(&self, locks: &LockSet) -> Release {
        self.outbox.get_release(self.recent_writes.get_dependency(locks))
    }

    /// Reads without regard to locks, and adds the keys that it read to `locks`.
    #[inline]
    fn evaluate_query(
        &mut self,
        task: &QueryTask,
        locks: &mut LockSet,
    ) -> Result<Progress, ReadError> {
        let caller = &task.caller;
        let mut add_read = |inode| locks.insert(get_inode_lock(inode), LockMode::Read);
        let output = match &task.query {
            Query::Lookup { parent, name, stats_file, .. } => {
                *locks = get_lookup_locks(parent, name);
                let (node, permissions) = self.namespace.find_entry(caller, parent, name)?;
                let node = node.ok_or(Errno::ENOENT)?;
                if *stats_file && !node.is_directory() {
                    return self.evaluate_stat(node, locks);
                }
                QueryOutput::Entry { node, lease: Some(permissions) }
            }
            Query::Stat { parent, name } => {
                *locks = get_lookup_locks(parent, name);
                let node =
                    self.namespace.find_entry(caller, parent, name)?.0.ok_or(Errno::ENOENT)?;
                return self.evaluate_stat(node, locks);
            }
            Query::GetAttributes { node: Node::File(file) } => {
                add_read(file.inode);
                QueryOutput::Attributes(self.namespace.get_inode(*file)?.get_attributes(file.inode))
            }
            Query::GetAttributes { node: Node::Directory(directory) }
            | Query::OpenListing { directory } => {
                add_read(directory.inode);
                task.check_directory_access(&self.namespace.get_stripe(directory)?.permissions)?;
                return Ok(Progress::Gather(*directory));
            }
            Query::GetPermissions { node } => {
                add_read(node.get_inode());
                QueryOutput::Permissions(self.namespace.get_permissions(node)?)
            }
            Query::ReadLink { file } => {
                add_read(file.inode);
                let extension = self.namespace.get_inode(*file)?.extension.as_ref();
                let extension =
                    extension.filter(|_| file.kind == FileKind::Symlink).ok_or(Errno::EINVAL)?;
                QueryOutput::Bytes(extension.symlink_target.clone())
            }
            Query::GetXattr { node, name } => {
                add_read(node.get_inode());
                let permissions = self.namespace.get_permissions(node)?;
                QueryOutput::Bytes(
                    self.namespace
                        .get_xattrs(node)?
                        .get_value(caller, node, &permissions, name)?
                        .to_vec(),
                )
            }
            Query::ListXattrs { node } => {
                add_read(node.get_inode());
                QueryOutput::Bytes(self.namespace.get_xattrs(node)?.list_names(caller))
            }
            Query::ReadListing { listing, cursor } => {
                self.start_page_read(task, listing, cursor)?;
                return Ok(Progress::Delegated);
            }
            Query::GetFileState { inode, access } => {
                add_read(*inode);
                QueryOutput::FileState(
                    self.namespace.get_file_state(caller, *inode, *access)?.into(),
                )
            }
            Query::RenewOpenLeases { holder, inodes, .. } => {
                self.namespace.holds.renew_open_leases(*holder, inodes);
                QueryOutput::Done
            }
            Query::GetActivity { .. } => {
                QueryOutput::Activity(Box::new(self.activity.get_activity(self.now.monotonic)))
            }
            Query::LocateDirectory { inode } => {
                add_read(*inode);
                locks.insert(get_position_lock(*inode), LockMode::Read);
                let parent = self.namespace.get_position(*inode)?.parent;
                QueryOutput::Location { directory: self.namespace.get_handle(*inode)?, parent }
            }
            Query::GetStatus { .. } => QueryOutput::Status(Box::new(self.get_status())),
        };
        Ok(Progress::Done(output))
    }

    #[inline]
    fn evaluate_stat(&mut self, node: Node, locks: &mut LockSet) -> Result<Progress, ReadError> {
        match node {
            Node::File(file) if file.inode.get_home() == self.id => {
                locks.insert(get_inode_lock(file.inode), LockMode::Read);
                match self.namespace.get_inode(file) {
                    Ok(inode) => Ok(Progress::Done(QueryOutput::Attributes(
                        inode.get_attributes(file.inode),
                    ))),
                    Err(ReadError::Errno(errno)) => Err(convert_inode_errno(errno).into()),
                    Err(miss) => Err(miss),
                }
            }
            _ => Ok(Progress::Fetch(node)),
        }
    }

    /// Keeps the lease in a lookup's output only if it is asked for and granted.
    #[inline]
    fn grant_lease(&mut self, task: &QueryTask, mut output: QueryOutput) -> QueryOutput {
        if let QueryOutput::Entry { node, lease } = &mut output {
            let is_granted = match (&task.query, task.origin) {
                (
                    Query::Lookup { parent, name, requests_lease: true, .. },
                    Origin::Client { connection, .. },
                ) => {
                    node.is_directory()
                        && self.leases.grant_entry(
                            connection,
                            parent.inode,
                            name.get_hash(),
                            self.now.monotonic,
                        )
                }
                _ => false,
            };
            lease.take_if(|_| !is_granted);
        }
        output
    }

    #[inline]
    pub(crate) fn send_answer(
        &mut self,
        origin: Origin,
        result: Result<QueryOutput, ReadFailure>,
        release: Release,
    ) {
        match origin {
            Origin::Client { connection, tag, timer } => {
                self.record_reply(timer, 1, release);
                let message = match result {
                    Ok(output) => ServerMessage::Answered { tag, result: Ok(output) },
                    Err(ReadFailure::Errno(errno)) => {
                        ServerMessage::Answered { tag, result: Err(errno) }
                    }
                    Err(ReadFailure::Unavailable(server)) => {
                        ServerMessage::Refused { tag, refusal: Refusal::Unavailable { server } }
                    }
                };
                self.outbox.send_to_client(connection, &message, release);
            }
            Origin::Peer { server, tag } => {
                let result = result.map(|output| match output {
                    QueryOutput::Attributes(attributes) => attributes,
                    _ => unreachable!("a peer asks only for attributes"),
                });
                self.outbox.send_to_peers(
                    server,
                    &PeerMessage::AttributesResponse { tag, result },
                    release,
                );
            }
        }
    }

    fn start_remote_stat(&mut self, task: QueryTask, node: Node, locks: LockSet) {
        let home = node.get_inode().get_home();
        if !self.membership.reachable.contains(home) {
            return self.send_answer(
                task.origin,
                Err(ReadFailure::Unavailable(home)),
                Release::Now,
            );
        }
        // The home times out first, because it knows better which server blocks the read.
        let deadline =
            self.now.monotonic + self.settings.request_timeout + self.settings.peer_timeout;
        let stat = RemoteStat { task, home, watch: self.watches.start_watch(locks) };
        let tag = self.tasks.suspend_task(Task::RemoteStat(Box::new(stat)), deadline).0;
        self.outbox.send_to_peers(
            home,
            &PeerMessage::AttributesRequest { tag, node },
            Release::Now,
        );
    }

    pub(crate) fn handle_attributes_response(
        &mut self,
        waiter: WaiterId,
        result: Result<Attributes, ReadFailure>,
    ) {
        if let Some(Task::RemoteStat(stat)) =
            self.tasks.take_task(waiter, |task| matches!(task, Task::RemoteStat(_)))
        {
            self.finish_remote_stat(*stat, Some(result));
        }
    }

    /// The inode was read between two reads of the entry. If the entry is unlocked and unchanged,
    /// both held at the instant of that read.
    pub(crate) fn finish_remote_stat(
        &mut self,
        stat: RemoteStat,
        result: Option<Result<Attributes, ReadFailure>>,
    ) {
        let RemoteStat { task, home, watch } = stat;
        let is_entry_stable = self.end_watch(&watch);
        let result = match result.unwrap_or(Err(ReadFailure::Unavailable(home))) {
            Err(ReadFailure::Unavailable(server)) => Err(ReadFailure::Unavailable(server)),
            _ if !is_entry_stable && self.now.monotonic >= task.deadline => {
                Err(ReadFailure::Unavailable(self.id))
            }
            _ if !is_entry_stable => {
                record_mark("stat_entry_changed");
                return self.run_query(task);
            }
            Ok(attributes) => Ok(QueryOutput::Attributes(attributes)),
            Err(ReadFailure::Errno(errno)) => Err(ReadFailure::Errno(convert_inode_errno(errno))),
        };
        self.send_answer(task.origin, result, self.get_read_release(&watch.locks));
    }

    /// Returns whether the watched keys are unchanged and unlocked.
    pub(crate) fn end_watch(&mut self, watch: &Watch) -> bool {
        self.watches.end_watch(watch)
            && self.locks.find_conflict(&watch.locks, self.now.monotonic).is_none()
    }
}
