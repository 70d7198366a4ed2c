//! Replies to GETATTR, which serves both `stat` and the kernel's permission checks.

use std::time::Instant;

use fuser::INodeNo;
use varve_client::{Client, Error};
use varve_proto::{ACCESS_EXECUTE, Attributes, ContentState, DirectoryHandle, Errno, Node};

use super::Namespace;
use crate::attributes::{
    ReplyAttributes, find_leased_attributes, read_attributes, read_directory_permissions,
};
use crate::call_stack::KernelCall;
use crate::caller::Caller;
use crate::convert::get_file_type;
use crate::recent_lookup::{FoundEntry, RecentInode};

impl Namespace {
    pub async fn get_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<ReplyAttributes, Error> {
        if let Some(relocator) = self.find_own_walk(caller) {
            return Box::pin(relocator.get_attributes(number)).await;
        }
        let start_time = Instant::now();
        let node = self.get_node(number);
        let (entry, recent) = self.with_record(caller, |record| {
            let entry = record.find_adjacent_entry(node);
            record.end_adjacency();
            // The record of `node` stays for the OPEN that may follow.
            let recent = record.walk.inode.filter(|recent| recent.attributes.node == node);
            record.walk.inode = recent.map(|it| RecentInode { awaits_creation_check: false, ..it });
            (entry, recent)
        });
        let client = caller.create_primary_client(&self.client);
        let result = match (node, recent) {
            // The file exists, so an error from this request would misreport the `open` call.
            (_, Some(RecentInode { attributes, awaits_creation_check: true, .. })) => {
                Ok(Attributes { contents: ContentState::Provisional, ..attributes })
            }
            (Node::Directory(directory), _) => {
                if let Some(entry) = entry.as_ref().filter(|entry| entry.number == number) {
                    self.inodes.lock().dentries.record_arrival(number, &entry.key);
                }
                self.prepare_walk(&client, caller, number, entry.is_some()).await?;
                self.read_directory_attributes(&client, caller, number, directory).await
            }
            (Node::File(_), _) => read_attributes(&client, node).await,
        };
        let attributes = match result {
            Err(error) if error == Errno::ENOENT => {
                return Box::pin(self.get_removed_attributes(caller, number, recent, entry)).await;
            }
            result => result?,
        };
        let is_applied = self.inodes.lock().update_attributes(number, attributes, start_time);
        if !is_applied {
            let call = self.classifier.wait_for_call(caller.thread_id).await;
            if call.is_permission_check() || (entry.is_some() && call != KernelCall::PathStat) {
                return Err(Errno::ESTALE.into());
            }
        }
        // The kernel does not know of root squash. A refusal of the next lookup could cost its dentry.
        if caller.uid == 0
            && node.is_directory()
            && attributes
                .permissions
                .check_access(&client.get_effective_credentials(), ACCESS_EXECUTE)
                .is_err()
            && self.is_walk_check(caller).await
        {
            return Err(Errno::EACCES.into());
        }
        Ok(attributes.into())
    }

    async fn is_walk_check(&self, caller: Caller) -> bool {
        self.classifier.wait_for_call(caller.thread_id).await == KernelCall::WalkPermissionCheck
    }

    /// If a path walk is in the directory `number`, corrects the dentries that it may use next.
    async fn prepare_walk(
        &self,
        client: &Client,
        caller: Caller,
        number: INodeNo,
        follows_lookup: bool,
    ) -> Result<(), Error> {
        let Some(relocator) = self.relocator.get() else { return Ok(()) };
        let (awaited_move, has_parent_link) =
            self.with_record(caller, |it| (it.walk.awaited_move.take(), it.walk.has_parent_link));
        // After a successful move, the next request is on the moved directory.
        let awaited_move = awaited_move.filter(|&moved| moved != number || !follows_lookup);
        if (awaited_move.is_none() && !relocator.needs_preparation(number, follows_lookup))
            || !self.is_walk_check(caller).await
        {
            return Ok(());
        }
        if let Some(moved) = awaited_move {
            Box::pin(relocator.wait_for_move(moved)).await;
            self.with_record(caller, |record| record.walk.retry_time = Some(Instant::now()));
        }
        Box::pin(relocator.prepare_walk(
            client,
            caller.thread_id,
            number,
            follows_lookup,
            has_parent_link,
        ))
        .await
    }

    async fn read_directory_attributes(
        &self,
        client: &Client,
        caller: Caller,
        number: INodeNo,
        directory: DirectoryHandle,
    ) -> Result<Attributes, Error> {
        if let Some(attributes) = find_leased_attributes(client, directory) {
            return Ok(attributes);
        }
        if self.classifier.wait_for_call(caller.thread_id).await.is_permission_check() {
            self.prefetcher.record_permission_check(caller, directory);
            let last_known = self.inodes.lock().find_attributes(number);
            read_directory_permissions(client, directory, last_known).await
        } else {
            client.get_attributes_of(Node::Directory(directory)).await
        }
    }

    /// Answers for an inode that no longer exists. `entry` is the lookup that directly precedes the
    /// request. The kernel repeats a path walk only once after `ESTALE`, which a name that is replaced
    /// continually would outlast.
    async fn get_removed_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
        recent: Option<RecentInode>,
        entry: Option<FoundEntry>,
    ) -> Result<ReplyAttributes, Error> {
        if let Some(entry) = entry
            && self.classifier.wait_for_call(caller.thread_id).await == KernelCall::PathStat
        {
            // The `stat` takes effect at its lookup if that had exact attributes, and otherwise now.
            if let Some(attributes) =
                entry.attributes.filter(|it| it.contents != ContentState::Provisional)
            {
                return Ok(attributes.into());
            }
            let attributes =
                caller.create_client(&self.client)?.stat_at(entry.parent, entry.key.name).await?;
            if get_file_type(&attributes.node) != get_file_type(&entry.node) {
                return Err(Errno::ESTALE.into());
            }
            return Ok(attributes.into());
        }
        let last_known =
            recent.map(|it| it.attributes).or(self.inodes.lock().find_attributes(number));
        let attributes = last_known.ok_or(Errno::ESTALE)?;
        let size = if attributes.node.is_directory() { 0 } else { attributes.size };
        Ok(Attributes { link_count: 0, size, ..attributes }.into())
    }
}
