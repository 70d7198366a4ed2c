//! Performs the calls of a namespace history through the client library.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use varve_client::proto::{
    ACCESS_ACL_XATTR, AttributeChanges, Attributes, Change, ChangeOutput, DirectoryHandle,
    FileHandle, LayoutRequest, LinkSource, Name, NewFile, Node, RenameMode, ShardId, XattrChange,
};
use varve_client::{Changed, Client, Error};

use super::namespace::choose_acl;
use super::select_item;
use crate::record::{Call, INITIAL_MODE, Location, Reply, SoleName, Target};

/// The handles that replies have shown to a group of callers.
#[derive(Default)]
pub(super) struct HandleTable {
    nodes: Mutex<(BTreeMap<u64, Node>, Vec<Target>)>,
    pub(super) sole_names: Mutex<BTreeSet<SoleName>>,
}

fn convert_error(error: Error) -> Reply {
    match error {
        Error::Errno(errno) => Reply::Errno(errno.0.into()),
        Error::NotApplied { .. } => Reply::NotApplied,
        Error::OutcomeUnknown { .. } => Reply::OutcomeUnknown,
        Error::Expired { .. } => Reply::Expired,
        error => Reply::Rejected(error.to_string()),
    }
}

pub(super) fn create_name(name: impl ToString) -> Name {
    Name::new(name.to_string()).expect("the recorder's names are valid")
}

fn select_layout(server_count: usize) -> LayoutRequest {
    let select_server = |_| ShardId(fastrand::u8(..server_count as u8));
    let servers = LayoutRequest::Servers((0..fastrand::u8(1..=3)).map(select_server).collect());
    *select_item(&[LayoutRequest::StripeCount(1), LayoutRequest::StripeCount(-1), servers])
}

impl HandleTable {
    pub(super) fn add_node(&self, node: Node) -> Target {
        let target = Target { inode: node.get_inode().0, is_directory: node.is_directory() };
        let (nodes, targets) = &mut *self.nodes.lock();
        nodes.insert(target.inode, node);
        targets.retain(|other| *other != target);
        targets.push(target);
        target
    }

    /// Returns all inodes, the most recently seen last.
    pub(super) fn list_targets(&self) -> Vec<Target> {
        self.nodes.lock().1.clone()
    }

    fn get_node(&self, inode: u64) -> Node {
        self.nodes.lock().0[&inode]
    }

    fn get_file(&self, inode: u64) -> FileHandle {
        let Node::File(file) = self.get_node(inode) else { panic!("{inode} is a directory") };
        file
    }

    fn get_directory(&self, inode: u64) -> DirectoryHandle {
        let Node::Directory(directory) = self.get_node(inode) else { panic!("{inode} is a file") };
        directory
    }

    fn resolve_location(&self, location: Location) -> (DirectoryHandle, Name) {
        (self.get_directory(location.directory), create_name(location.name))
    }

    /// Returns `None` for a read.
    pub(super) fn create_change(&self, call: Call, server_count: usize) -> Option<Change> {
        let mode = INITIAL_MODE;
        Some(match call {
            Call::Create(location) => {
                let (parent, name) = self.resolve_location(location);
                Change::Create { parent, name, file: NewFile::Regular, mode }
            }
            Call::Mkdir(location) => {
                let (parent, name) = self.resolve_location(location);
                Change::Mkdir { parent, name, mode, layout: select_layout(server_count) }
            }
            Call::Link { inode, location } => {
                let (parent, name) = self.resolve_location(location);
                Change::create_link(LinkSource::File(self.get_file(inode)), parent, name)
            }
            Call::LinkEntry { source, target } => {
                let (source_parent, source_name) = self.resolve_location(source);
                let (target_parent, target_name) = self.resolve_location(target);
                Change::create_link(
                    LinkSource::Entry(source_parent, source_name),
                    target_parent,
                    target_name,
                )
            }
            Call::Unlink(location) => {
                let (parent, name) = self.resolve_location(location);
                Change::create_unlink(parent, name)
            }
            Call::Rmdir(location) => {
                let (parent, name) = self.resolve_location(location);
                Change::create_rmdir(parent, name)
            }
            Call::Rename { source, target, no_replace } => {
                let mode = RenameMode::from_no_replace(no_replace);
                Change::create_rename(
                    self.resolve_location(source),
                    self.resolve_location(target),
                    mode,
                )
            }
            Call::Chmod { inode, mode } if let Some(acl) = choose_acl(mode) => {
                Change::ChangeXattr {
                    node: self.get_node(inode),
                    name: ACCESS_ACL_XATTR.into(),
                    change: XattrChange::Set(acl),
                }
            }
            Call::Chmod { inode, mode } => {
                let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
                Change::SetAttributes { node: self.get_node(inode), changes }
            }
            Call::Lookup(_)
            | Call::Stat(_)
            | Call::GetAttributes(_)
            | Call::List(_)
            | Call::FindParent(_) => {
                return None;
            }
        })
    }

    pub(super) fn convert_change_result(&self, result: Result<Changed, Error>) -> Reply {
        match result.map(|changed| changed.output) {
            Ok(ChangeOutput::Created { node, .. }) => Reply::Created(self.add_node(node).inode),
            Ok(ChangeOutput::SourceFound { node }) => Reply::Found(self.add_node(node)),
            Ok(_) => Reply::Done,
            Err(error) => convert_error(error),
        }
    }

    fn convert_attributes(&self, attributes: Attributes) -> Reply {
        let Attributes { node, permissions, link_count, size, .. } = attributes;
        let (target, link_count) = (self.add_node(node), link_count.into());
        Reply::Attributes { target, mode: permissions.mode, link_count, size }
    }

    pub(super) async fn perform_call(&self, client: &Client, call: Call) -> Reply {
        match self.create_change(call, client.get_shard_count()) {
            Some(change) => self.convert_change_result(client.change(change).await),
            None => self.perform_read(client, call).await.unwrap_or_else(convert_error),
        }
    }

    async fn perform_read(&self, client: &Client, call: Call) -> Result<Reply, Error> {
        Ok(match call {
            Call::Lookup(location) => {
                let (parent, name) = self.resolve_location(location);
                Reply::Found(self.add_node(client.lookup_at(parent, name).await?))
            }
            Call::Stat(location) => {
                let (parent, name) = self.resolve_location(location);
                let attributes = client.stat_at(parent, name).await?;
                if attributes.node.is_directory() || attributes.link_count == 1 {
                    let (inode, change_time) =
                        (attributes.node.get_inode().0, attributes.change_time.0);
                    self.sole_names.lock().insert(SoleName { inode, change_time, location });
                }
                self.convert_attributes(attributes)
            }
            Call::GetAttributes(inode) => {
                self.convert_attributes(client.get_attributes_of(self.get_node(inode)).await?)
            }
            Call::List(inode) => {
                let reader = client.read_directory_of(self.get_directory(inode)).await?;
                let entries = reader.collect_entries().await?.into_iter().map(|entry| {
                    (entry.name.to_string().parse().unwrap_or('?'), self.add_node(entry.node))
                });
                Reply::Entries(entries.collect())
            }
            _ => unreachable!("{call:?} is a change"),
        })
    }
}
