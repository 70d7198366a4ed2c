//! Keeps the kernel from ending a rename by itself, on operands that were never true together.
//!
//! Only a rename sends two lookups without a request between them.

use fuser::INodeNo;
use varve_client::Error;
use varve_proto::{Attributes, DirectoryHandle, Errno, Node};

use super::Namespace;
use crate::call_stack::LookupOrigin;
use crate::caller::Caller;
use crate::dentry_table::DentryState;
use crate::inode_table::DentryKey;
use crate::recent_lookup::FoundEntry;
use crate::system_call::{RenameKind, SystemCall};

impl Namespace {
    /// Precedes the reply to a lookup that found `node` and may be that of a rename's target. Returns
    /// whether it needs an alias. With that or an absent target, the kernel sends RENAME.
    pub(super) async fn check_rename_operands(
        &self,
        caller: Caller,
        source: Option<FoundEntry>,
        parent: DirectoryHandle,
        node: Node,
    ) -> Result<bool, Error> {
        // The kernel would report success. The lookups may belong to an exchange or to two system
        // calls, so the name must exist.
        if source.as_ref().is_some_and(|source| source.node == node) {
            return Ok(true);
        }
        // The kernel would give `EISDIR` or `ENOTDIR`.
        let Some(source) = source else { return Ok(false) };
        if source.node.is_directory() == node.is_directory()
            || source.node == Node::Directory(parent)
        {
            return Ok(false);
        }
        let client = caller.create_client(&self.client)?;
        match client.lookup_at(source.parent, source.key.name).await {
            Ok(current) if current == source.node => return Ok(false),
            Err(error) if !matches!(error, Error::Errno(_)) => return Err(error),
            _ => {}
        }
        match self.classifier.find_rename_kind(caller.thread_id).await {
            // An exchange accepts any types, and would return an `ENOENT` to the caller.
            Some(RenameKind::Exchange) => Ok(false),
            Some(RenameKind::Move) => Err(Errno::ENOENT.into()),
            None => Err(Errno::ESTALE.into()),
        }
    }

    /// Returns what the caller's previous lookup found, if that was of the operand `key` too, and had
    /// another type than `node`. If `key` is both source and target, the kernel compares those types.
    pub(super) async fn find_changed_operand(
        &self,
        caller: Caller,
        key: &DentryKey,
        node: Option<Node>,
    ) -> Option<Attributes> {
        let attributes = self.with_record(caller, |record| {
            let previous = record.get_adjacent_entries().last().filter(|it| it.key == *key)?;
            previous
                .attributes
                .filter(|it| node.is_none_or(|node| node.is_directory() != it.node.is_directory()))
        })?;
        // Both lookups belong to one system call, so that result is valid for any caller. `ESTALE` would
        // not be: the kernel ignores it in a revalidation, and `mkdir` returns it.
        let origin = LookupOrigin::read_origin(caller.thread_id).await;
        if origin != LookupOrigin::default() {
            return origin.is_operand.then_some(attributes);
        }
        // That result gets an alias, and a request for the contents of an alias gives `ESTALE`.
        let call = SystemCall::read_call(caller.thread_id).await;
        call.is_none_or(|it| !it.uses_contents_by_path()).then_some(attributes)
    }

    /// The kernel refuses a rename if one operand is an ancestor of the other's parent. Gives `ESTALE`
    /// if that is true only of its dentries. `target_number` is the cached directory at `target`.
    pub(super) async fn check_rename_ancestors(
        &self,
        caller: Caller,
        source: &FoundEntry,
        target: &DentryKey,
        target_number: Option<INodeNo>,
    ) -> Result<(), Error> {
        if source.key.parent == target.parent {
            return Ok(());
        }
        for (operand, parent) in
            [(Some(source.number), target.parent), (target_number, source.key.parent)]
        {
            if let Some(operand) = operand
                && self.may_be_false_ancestor(caller, operand, parent).await?
            {
                return Err(self.request_retry(caller, &[&source.key, target]));
            }
        }
        Ok(())
    }

    /// Returns whether the kernel may take `operand` for an ancestor of `directory`, though it is none.
    async fn may_be_false_ancestor(
        &self,
        caller: Caller,
        operand: INodeNo,
        directory: INodeNo,
    ) -> Result<bool, Error> {
        let Some(relocator) = self.relocator.get() else { return Ok(false) };
        let mut descendants = Vec::new();
        {
            let dentries = &self.inodes.lock().dentries;
            if !dentries.is_shared(operand) {
                return Ok(false);
            }
            descendants.extend(dentries.list_ancestors(directory).take_while(|&it| it != operand));
            let is_moving = |&it: &INodeNo| {
                dentries.find_dentry(it).is_some_and(|it| it.state == DentryState::Moving)
            };
            if descendants.iter().any(is_moving) {
                return Ok(true);
            }
            let top_dentry = descendants.last().and_then(|&it| dentries.find_dentry(it));
            if top_dentry.is_none_or(|dentry| dentry.key.parent != operand) {
                return Ok(false);
            }
        }
        let client = caller.create_primary_client(&self.client);
        for number in descendants {
            if !relocator.has_true_parent(&client, number).await? {
                return Ok(true);
            }
        }
        // A removed directory keeps its parent, and the servers must give the `ENOENT`.
        match client.get_permissions_of(self.get_node(directory)).await {
            Err(error) if error == Errno::ENOENT => Ok(true),
            result => result.map(|_| false),
        }
    }
}
