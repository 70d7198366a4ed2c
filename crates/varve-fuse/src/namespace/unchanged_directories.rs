//! Answers the LOOKUP and GETATTR of a directory of which leases confirm what the kernel has.
//!
//! These are most requests of a path walk, so they need neither a future nor a handle of the client.
//! In any other case the result is `None`, nothing is recorded, and the general method answers.

use std::time::Instant;

use fuser::INodeNo;
use varve_client::BootClock;
use varve_client::engine::Clock;
use varve_proto::{
    ACCESS_ACL_XATTR, ACCESS_EXECUTE, Attributes, ContentState, Credentials, Errno, Node,
};

use super::Namespace;
use super::acl_reads::may_ignore_acl;
use crate::attributes::{ReplyAttributes, find_leased_attributes};
use crate::caller::Caller;
use crate::inode_table::DentryKey;
use crate::job_id::get_job_id;
use crate::recent_lookup::FoundEntry;

impl Namespace {
    /// The mount's own walks and squashed root get other replies than the leases'.
    fn is_ordinary_caller(&self, caller: Caller) -> bool {
        !(caller.uid == 0 && self.client.has_root_squash()) && self.find_own_walk(caller).is_none()
    }

    /// Counts and returns the reply to a LOOKUP of `key`, if the kernel has that directory there.
    pub(crate) fn revalidate_directory(
        &self,
        caller: Caller,
        key: &DentryKey,
    ) -> Option<ReplyAttributes> {
        let (number, parent) = {
            let inodes = self.inodes.lock();
            (inodes.dentries.find_number(key)?, inodes.get_node(key.parent))
        };
        let Node::Directory(parent) = parent else { return None };
        let may_be_operand = self.with_record(caller, |record| {
            !record.get_adjacent_entries().is_empty() || !record.walk.contended_entries.is_empty()
        });
        if may_be_operand || !self.is_ordinary_caller(caller) {
            return None;
        }
        let link_time = BootClock.get_time();
        let (directory, parent_control) = self.client.find_cached_directory(parent, &key.name)?;
        let credentials = Credentials::new(caller.uid, caller.gid, Vec::new());
        parent_control.check_access(&credentials, ACCESS_EXECUTE).ok()?;
        let node = Node::Directory(directory);
        let permissions = self.client.find_cached_permissions(node)?;
        let attributes = {
            let mut inodes = self.inodes.lock();
            let is_unchanged = inodes.get_node(number) == node
                && inodes.dentries.is_attached_primary(number, key)
                && inodes.has_applied_permissions(number, permissions);
            is_unchanged.then(|| inodes.repeat_lookup(number))??
        };
        let attributes = Attributes { contents: ContentState::Provisional, ..attributes };
        self.prefetcher.record_lookup(caller, parent.inode, &key.name);
        let (key, entry_attributes) = (key.clone(), Some(attributes));
        let entry =
            FoundEntry { parent, key, node, number, attributes: entry_attributes, link_time };
        self.with_record(caller, |record| record.record_entry(entry));
        Some(ReplyAttributes::from(attributes).with_number(number))
    }

    /// Returns the reply to a GETATTR of `number`, if that is a directory with unchanged permissions
    /// and an unchanged position.
    pub(crate) fn find_directory_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Option<ReplyAttributes> {
        let node @ Node::Directory(directory) = self.get_node(number) else { return None };
        let follows_lookup = self.with_record(caller, |record| {
            record.walk.awaited_move.is_none().then(|| record.find_adjacent_entry(node).is_some())
        })?;
        if !self.is_ordinary_caller(caller)
            || self.relocator.get()?.needs_preparation(number, follows_lookup)
        {
            return None;
        }
        let read_time = Instant::now();
        let leased_attributes = find_leased_attributes(&self.client, directory);
        let permissions = match leased_attributes {
            Some(attributes) => (attributes.link_count > 0).then_some(attributes.permissions)?,
            None => self.client.find_cached_permissions(node).filter(|_| {
                let call = self.classifier.classify_call(caller.thread_id);
                call.is_some_and(|call| call.is_permission_check())
            })?,
        };
        if may_ignore_acl(&self.client, caller.uid, permissions)
            && self.find_acl_error(caller, number, ACCESS_ACL_XATTR) != Some(Errno::ENODATA)
        {
            return None;
        }
        let attributes = {
            let mut inodes = self.inodes.lock();
            let recorded = inodes.find_attributes(number).filter(|it| it.link_count > 0)?;
            let attributes = leased_attributes
                .unwrap_or(Attributes { contents: ContentState::Provisional, ..recorded });
            let is_unchanged = inodes.has_applied_permissions(number, permissions)
                && inodes.update_attributes(number, attributes, read_time);
            is_unchanged.then_some(attributes)?
        };
        // This starts the read of the job, for the request that ends the walk.
        get_job_id(caller.thread_id);
        if leased_attributes.is_none() {
            self.prefetcher.record_permission_check(caller, directory);
        }
        self.with_record(caller, |record| {
            record.record_attribute_request(node);
            record.walk.has_started = true;
        });
        Some(attributes.into())
    }
}
