//! Replies to GETATTR, which serves both `stat` and the kernel's permission checks.

use std::time::Instant;

use fuser::INodeNo;
use varve_client::{Client, Error};
use varve_proto::{Attributes, ContentState, DirectoryHandle, Errno, Node};

use super::acl_reads::refuse_unapplied_acl;
use super::{Namespace, check_squashed_root};
use crate::attributes::{
    ReplyAttributes, find_leased_attributes, read_attributes, read_directory_permissions,
};
use crate::call_stack::KernelCall;
use crate::caller::Caller;
use crate::convert::{convert_inode, get_file_type};
use crate::recent_lookup::{FoundEntry, RecentInode};
use crate::relocation::{WalkCertainty, WalkStep};
use crate::system_call::SystemCall;

impl Namespace {
    /// [`Self::find_directory_attributes`] must leave each case that needs a check to this method.
    pub async fn get_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<ReplyAttributes, Error> {
        if let Some(relocator) = self.find_own_walk(caller) {
            return Box::pin(relocator.get_attributes(caller.thread_id, number)).await;
        }
        let node = self.get_node(number);
        let (entry, recent) = self.with_record(caller, |record| {
            (record.find_adjacent_entry(node).cloned(), record.record_attribute_request(node))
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
                let read = || self.read_directory_attributes(&client, caller, number, directory);
                self.read_and_record(number, read).await
            }
            (Node::File(_), _) => {
                self.read_and_record(number, || self.read_file_attributes(&client, caller, node))
                    .await
            }
        };
        let is_removed =
            result.as_ref().map_or_else(|it| *it == Errno::ENOENT, |it| it.link_count == 0);
        if is_removed
            && let Some(entry) = &entry
            && self.is_path_stat(caller).await
        {
            let Ok(attributes) = result else {
                return Ok(Box::pin(self.stat_replaced_entry(caller, entry)).await?.into());
            };
            // The file may be open, so its kernel inode must get its current size and permissions.
            let Attributes { link_count, change_time, .. } = entry.attributes.unwrap_or(attributes);
            return Ok(
                Attributes { link_count: link_count.max(1), change_time, ..attributes }.into()
            );
        }
        let attributes = match result {
            Err(error) if error == Errno::ENOENT => {
                return self.get_removed_attributes(number, recent);
            }
            result => result?,
        };
        refuse_unapplied_acl(&client, &attributes).await?;
        let numbers = [number, convert_inode(node.get_inode())];
        check_squashed_root(&*self.classifier, &client, caller, (numbers, &attributes)).await?;
        if node.is_directory() {
            self.record_working_directory_acl(&client, caller, number, &attributes).await;
        }
        let pending_refresh = self.inodes.lock().find_pending_refresh(number);
        if let Some(refresh) = pending_refresh {
            Box::pin(self.prepare_permission_check(caller, number, &refresh)).await?;
        }
        Ok(attributes.into())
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
        let (awaited_move, has_parent_link, has_started) = self.with_record(caller, |record| {
            let walk = &mut record.walk;
            (
                walk.awaited_move.take(),
                walk.has_parent_link,
                std::mem::replace(&mut walk.has_started, true),
            )
        });
        // After a successful move, the next request is on the moved directory.
        let awaited_move = awaited_move.filter(|&moved| moved != number || !follows_lookup);
        if awaited_move.is_none() && !relocator.needs_preparation(number, follows_lookup) {
            return Ok(());
        }
        let certainty = match self.classifier.wait_for_call(caller.thread_id).await {
            KernelCall::WalkPermissionCheck => WalkCertainty::Certain,
            KernelCall::Hidden if has_started => WalkCertainty::Unknown,
            KernelCall::Hidden => WalkCertainty::Likely,
            _ => return Ok(()),
        };
        if let Some(moved) = awaited_move {
            Box::pin(relocator.wait_for_move(moved)).await;
            self.with_record(caller, |record| record.walk.retry_time = Some(Instant::now()));
        }
        let step = WalkStep {
            thread_id: caller.thread_id,
            number,
            follows_lookup,
            has_parent_link,
            certainty,
        };
        let result = Box::pin(relocator.prepare_walk(client, step)).await;
        result.inspect_err(|_| self.with_record(caller, |record| record.walk.has_started = false))
    }

    /// A permission check needs no size, so it does not wait for an unresponsive writer. Its caller
    /// may hold a directory's lock.
    async fn read_file_attributes(
        &self,
        client: &Client,
        caller: Caller,
        node: Node,
    ) -> Result<Attributes, Error> {
        let attributes = client.try_get_attributes_of(node).await?;
        if attributes.contents != ContentState::Provisional
            || self.classifier.wait_for_call(caller.thread_id).await.is_permission_check()
        {
            return Ok(attributes);
        }
        Box::pin(read_attributes(client, node)).await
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

    async fn is_path_stat(&self, caller: Caller) -> bool {
        match self.classifier.wait_for_call(caller.thread_id).await {
            KernelCall::Hidden => {
                SystemCall::read_call(caller.thread_id).await.is_some_and(|it| it.is_path_stat())
            }
            call => call == KernelCall::PathStat,
        }
    }

    /// Serves a `stat` whose lookup found `entry`, and whose inode no longer exists. The kernel
    /// repeats a path walk only once after `ESTALE`, which a name that is replaced continually would outlast.
    async fn stat_replaced_entry(
        &self,
        caller: Caller,
        entry: &FoundEntry,
    ) -> Result<Attributes, Error> {
        // The `stat` takes effect at its lookup if that had exact attributes, and otherwise now.
        if let Some(attributes) = entry
            .attributes
            .filter(|it| it.contents != ContentState::Provisional && it.link_count > 0)
        {
            return Ok(attributes);
        }
        let client = caller.create_client(&self.client)?;
        let attributes = client.stat_at(entry.parent, entry.key.name.clone()).await?;
        if get_file_type(&attributes.node) != get_file_type(&entry.node) {
            return Err(Errno::ESTALE.into());
        }
        Ok(attributes)
    }

    /// Answers for an inode that no longer exists.
    fn get_removed_attributes(
        &self,
        number: INodeNo,
        recent: Option<RecentInode>,
    ) -> Result<ReplyAttributes, Error> {
        let last_known =
            recent.map(|it| it.attributes).or(self.inodes.lock().find_attributes(number));
        let attributes = last_known.ok_or(Errno::ESTALE)?;
        let size = if attributes.node.is_directory() { 0 } else { attributes.size };
        Ok(Attributes { link_count: 0, size, ..attributes }.into())
    }
}
