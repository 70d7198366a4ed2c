//! Keeps the kernel from ending a rename by itself, on operands that were never true together.
//!
//! Only a rename sends two lookups without a request between them. A [cached](super::cached_entries)
//! source has no lookup. If the kernel may then refuse wrongly, `ESTALE` makes it repeat the call with one.

use fuser::INodeNo;
use varve_client::Error;
use varve_proto::{Attributes, DirectoryHandle, Errno, Node};

use super::Namespace;
use crate::call_stack::{LookupOrigin, is_in_function};
use crate::caller::Caller;
use crate::dentry_table::DentryState;
use crate::inode_table::DentryKey;
use crate::recent_lookup::{FoundEntry, MAX_GUARDED_COUNT};
use crate::system_call::RenameKind;

/// It is also in the names of the system calls, which no kernel changes.
const RENAME_FUNCTION: &str = "rename";

impl Namespace {
    /// Follows the guard of the directory `number`, which has had cached entries. A rename checks the
    /// permissions of its source's parent between its lookups and its `ENOTDIR`.
    pub(super) async fn record_guard(
        &self,
        caller: Caller,
        number: INodeNo,
        follows_file_lookup: bool,
    ) -> Result<(), Errno> {
        self.with_record(caller, |record| {
            let numbers = &mut record.walk.guarded_directories;
            if numbers.len() < MAX_GUARDED_COUNT && !numbers.contains(&number) {
                numbers.push(number);
            }
        });
        let thread_id = caller.thread_id;
        if follows_file_lookup
            && is_in_function(thread_id, RENAME_FUNCTION).await
            && !is_in_function(thread_id, "link_path_walk").await
        {
            // An operand in a snapshot sends its lookups elsewhere, also in the repetition.
            let is_first = self.with_record(caller, |record| {
                record.walk.repeats_rename = !record.walk.repeats_rename;
                record.walk.repeats_rename
            });
            return if is_first { Err(Errno::ESTALE) } else { Ok(()) };
        }
        Ok(())
    }

    /// Returns the pairs that [`Self::check_rename_ancestors`] may have to check if the lookup of `target`
    /// follows a cached source: an operand, and a parent below it. Returns `None` if there may be others.
    fn list_ancestor_pairs(
        &self,
        caller: Caller,
        target: &DentryKey,
        target_number: Option<INodeNo>,
    ) -> Option<Vec<(INodeNo, INodeNo)>> {
        let parents = self.with_record(caller, |record| record.walk.guarded_directories.clone());
        if parents.is_empty() || parents.len() == MAX_GUARDED_COUNT {
            return parents.is_empty().then(Vec::new);
        }
        let dentries = &self.inodes.lock().dentries;
        let sources = dentries.list_ancestors(target.parent);
        let top_source = sources.filter(|&it| dentries.has_had_timeout(it)).last();
        let mut pairs = Vec::from_iter(top_source.map(|source| (source, target.parent)));
        if let Some(number) = target_number {
            let is_below = |&parent: &_| dentries.list_ancestors(parent).any(|it| it == number);
            pairs.extend(parents.into_iter().filter(is_below).map(|parent| (number, parent)));
        }
        Some(pairs)
    }

    /// Returns whether a lookup needs [`Self::check_cached_source`].
    pub(super) fn may_have_false_ancestor(
        &self,
        caller: Caller,
        target: &DentryKey,
        target_number: Option<INodeNo>,
    ) -> bool {
        let Some(relocator) = self.relocator.get() else { return false };
        self.list_ancestor_pairs(caller, target, target_number).is_none_or(|pairs| {
            pairs.into_iter().any(|(_, parent)| !relocator.has_confirmed_ancestors(parent))
        })
    }

    /// Like [`Self::check_rename_ancestors`], for a lookup that may follow a cached source.
    pub(super) async fn check_cached_source(
        &self,
        caller: Caller,
        target: &DentryKey,
        target_number: Option<INodeNo>,
    ) -> Result<(), Error> {
        if !is_in_function(caller.thread_id, RENAME_FUNCTION).await {
            self.with_record(caller, |record| record.walk.guarded_directories.clear());
            return Ok(());
        }
        let is_retry = self.with_record(caller, |record| !record.walk.contended_entries.is_empty());
        if is_retry || LookupOrigin::read_origin(caller.thread_id).await.is_walk {
            return Ok(());
        }
        let pairs = self.list_ancestor_pairs(caller, target, target_number);
        let mut needs_retry = pairs.is_none();
        for (operand, parent) in pairs.into_iter().flatten() {
            needs_retry =
                needs_retry || self.may_be_false_ancestor(caller, operand, parent).await?;
        }
        if !needs_retry {
            return Ok(());
        }
        let mut keys = vec![target.clone()];
        {
            let dentries = &self.inodes.lock().dentries;
            let sources = dentries.list_ancestors(target.parent);
            keys.extend(sources.filter_map(|it| Some(dentries.find_dentry(it)?.key.clone())));
        }
        Err(self.request_retry(caller, &Vec::from_iter(&keys)))
    }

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
    ) -> Result<Option<Attributes>, Errno> {
        let attributes = self.with_record(caller, |record| {
            let previous = record.get_adjacent_entries().last().filter(|it| it.key == *key)?;
            previous
                .attributes
                .filter(|it| node.is_none_or(|node| node.is_directory() != it.node.is_directory()))
        });
        let Some(attributes) = attributes else { return Ok(None) };
        match LookupOrigin::read_origin(caller.thread_id).await {
            origin if origin == LookupOrigin::default() => Err(Errno::ESTALE),
            origin => Ok(origin.is_operand.then_some(attributes)),
        }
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
