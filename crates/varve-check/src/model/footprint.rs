//! The parts of the state that an operation accesses.
//!
//! Two groups of operations whose footprints do not conflict commute, also in every state that
//! those operations can reach: an operation that changes which inode a name or a parent pointer
//! refers to writes both the reference and that inode.

use varve_proto::{Change, DirectoryHandle, InodeId, LinkSource, Name, Query};

use super::Model;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Resource {
    Inode(InodeId),
    /// A directory's key and a name's hash. A collision only adds a conflict.
    Entry(InodeId, u64),
    /// A directory's entry set, counts and modification time.
    Listing(InodeId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    /// A change that commutes with others of its kind.
    Accumulate,
    Write,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Footprint(Vec<(Resource, Access)>);

impl Footprint {
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        self.0.iter().any(|(resource, access)| {
            other.0.iter().any(|(other_resource, other_access)| {
                resource == other_resource && (access != other_access || *access == Access::Write)
            })
        })
    }

    fn add_inode(&mut self, key: InodeId, access: Access) {
        self.0.extend([(Resource::Inode(key), access), (Resource::Listing(key), Access::Read)]);
    }

    fn add_entry(&mut self, model: &Model, parent: &DirectoryHandle, name: &Name, access: Access) {
        let key = model.get_key(parent.inode);
        self.0.push((Resource::Inode(key), Access::Read));
        self.0.push((Resource::Entry(key, name.get_hash()), access));
        if access == Access::Write {
            self.0.push((Resource::Listing(key), Access::Accumulate));
        }
        if let Some((child_key, _)) = model.find_child(key, name) {
            self.add_inode(child_key, access);
        }
    }
}

impl Model {
    /// `can_succeed` is false if the change is known to have failed. `new_inode` is the key of the
    /// inode that it creates, if any.
    pub(crate) fn get_change_footprint(
        &self,
        change: &Change,
        can_succeed: bool,
        new_inode: InodeId,
    ) -> Footprint {
        let access = if can_succeed { Access::Write } else { Access::Read };
        let mut footprint = Footprint::default();
        for (parent, name) in change.get_expected_path() {
            footprint.add_entry(self, parent, name, Access::Read);
        }
        for (parent, name) in change.list_entries() {
            footprint.add_entry(self, parent, name, access);
        }
        match change {
            Change::Create { .. }
            | Change::Mkdir { .. }
            | Change::Link { source: LinkSource::Symlink(_), .. } => {
                footprint.add_inode(new_inode, access)
            }
            Change::Link { source: LinkSource::File(file), .. } => {
                footprint.add_inode(self.get_key(file.inode), access)
            }
            Change::Rename { source_parent, target_parent, .. }
                if source_parent != target_parent =>
            {
                for parent in [source_parent, target_parent] {
                    let ancestors = self.list_ancestors(self.get_key(parent.inode));
                    footprint.0.extend(ancestors.map(|key| (Resource::Inode(key), Access::Read)));
                }
            }
            Change::Link { .. }
            | Change::Remove { .. }
            | Change::RemoveFiles { .. }
            | Change::Rename { .. } => {}
            Change::Data { inode, .. } => footprint.add_inode(self.get_key(*inode), access),
            Change::SetAttributes { node, .. }
            | Change::ChangeXattr { node, .. }
            | Change::UpdateInode { node, .. } => {
                footprint.add_inode(self.get_key(node.get_inode()), access);
            }
        }
        footprint
    }

    pub(crate) fn get_query_footprint(&self, query: &Query) -> Footprint {
        let mut footprint = Footprint::default();
        let number = match query {
            Query::Lookup { parent, name, .. } | Query::Stat { parent, name } => {
                footprint.add_entry(self, parent, name, Access::Read);
                return footprint;
            }
            Query::GetAttributes { node }
            | Query::GetPermissions { node }
            | Query::CheckAccess { node, .. }
            | Query::GetXattr { node, .. }
            | Query::ListXattrs { node } => node.get_inode(),
            Query::ReadLink { file } => file.inode,
            Query::OpenListing { directory } => directory.inode,
            _ => return footprint,
        };
        footprint.add_inode(self.get_key(number), Access::Read);
        footprint
    }
}
