//! Splits a history into subtrees of the root that share no inode. Linearizability is
//! compositional, so each part is checked alone.

use rustc_hash::FxHashMap;
use varve_proto::{
    Change, ChangeOutput, DirectoryHandle, InodeId, LinkSource, Name, Query, QueryOutput,
};

use super::operation::{Call, Operation};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Object {
    Inode(InodeId),
    /// An entry of the root, by the hash of its name.
    RootEntry(u64),
}

fn get_entry_object(parent: &DirectoryHandle, name: &Name) -> Object {
    match parent.inode {
        InodeId::ROOT => Object::RootEntry(name.get_hash()),
        inode => Object::Inode(inode),
    }
}

/// Returns the objects in the operation's arguments and result.
fn list_objects(call: &Call<'_>) -> Vec<Object> {
    let (mut objects, mut inodes) = (Vec::new(), Vec::new());
    match *call {
        Call::Change { change, result, .. } => {
            let path = change.get_expected_path().iter();
            objects.extend(path.map(|(parent, name)| get_entry_object(parent, name)));
            objects
                .extend(change.list_entries().map(|(parent, name)| get_entry_object(parent, name)));
            match change {
                Change::Link { source: LinkSource::File(file), .. } => inodes.push(file.inode),
                Change::Create { .. }
                | Change::Mkdir { .. }
                | Change::Link { .. }
                | Change::Remove { .. }
                | Change::RemoveFiles { .. }
                | Change::Rename { .. } => {}
                Change::Data { inode, .. } => inodes.push(*inode),
                Change::SetAttributes { node, .. }
                | Change::ChangeXattr { node, .. }
                | Change::UpdateInode { node, .. } => {
                    inodes.push(node.get_inode());
                }
            }
            if let Some(Ok(
                ChangeOutput::Created { node, .. } | ChangeOutput::SourceFound { node },
            )) = result
            {
                inodes.push(node.get_inode());
            }
        }
        Call::Query { query, result } => {
            match query {
                Query::Lookup { parent, name, .. } | Query::Stat { parent, name } => {
                    objects.push(get_entry_object(parent, name));
                }
                Query::GetAttributes { node }
                | Query::GetPermissions { node }
                | Query::CheckAccess { node, .. }
                | Query::GetXattr { node, .. }
                | Query::ListXattrs { node } => inodes.push(node.get_inode()),
                Query::ReadLink { file } => inodes.push(file.inode),
                Query::OpenListing { directory } => inodes.push(directory.inode),
                _ => inodes.push(InodeId::ROOT),
            }
            match result {
                Ok(QueryOutput::Entry { node, .. }) => inodes.push(node.get_inode()),
                Ok(QueryOutput::Attributes(attributes)) => inodes.push(attributes.node.get_inode()),
                Ok(QueryOutput::Listing(listing)) => {
                    inodes.extend(listing.entries.iter().map(|entry| entry.node.get_inode()));
                }
                _ => {}
            }
        }
    }
    objects.extend(inodes.into_iter().map(Object::Inode));
    objects
}

fn find_representative(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}

/// Keeps the order of `operations` within each part.
pub(super) fn split_operations(operations: Vec<Operation<'_>>) -> Vec<Vec<Operation<'_>>> {
    let mut parents: Vec<usize> = (0..operations.len()).collect();
    let mut first_users = FxHashMap::default();
    for (index, operation) in operations.iter().enumerate() {
        for object in list_objects(&operation.call) {
            let first_user = *first_users.entry(object).or_insert(index);
            let [left, right] = [first_user, index].map(|it| find_representative(&mut parents, it));
            parents[left.max(right)] = left.min(right);
        }
    }
    // The root's own attributes and listing depend on, or affect, all its entries.
    if first_users.contains_key(&Object::Inode(InodeId::ROOT)) {
        return vec![operations];
    }
    let mut parts: Vec<Vec<_>> = operations.iter().map(|_| Vec::new()).collect();
    for (index, operation) in operations.into_iter().enumerate() {
        parts[find_representative(&mut parents, index)].push(operation);
    }
    parts.retain(|part| !part.is_empty());
    parts
}
