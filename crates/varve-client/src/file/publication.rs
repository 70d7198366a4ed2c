//! Makes a write or truncation wait for the mounts that [subscribe](super::subscription) to its file.
//!
//! The holder of an exclusive lease omits that once it knows that the file has no subscriber. A new
//! subscriber reads the file's size, and so makes the owner shard send that holder a `Notice::RequestReport`.

use std::sync::atomic::Ordering::SeqCst;

use varve_proto::{InodeId, Query, QueryOutput, ShardId};

use super::protocol::owner_shard::OwnerShard;
use super::service::DataService;
use crate::{Client, Error};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChangeKind {
    Contents,
    Owner,
}

/// Runs a publication, whose query `create_query` returns for its pending tag. Returns whether the file has
/// a subscriber other than this client.
pub(super) async fn wait_for_confirmations(
    owner_shard: OwnerShard<'_>,
    create_query: impl Fn(Option<u64>) -> Query,
) -> Result<bool, Error> {
    let client = owner_shard.client;
    let (deadline, mut pending_tag) = (client.compute_deadline(), None);
    loop {
        let result = client.query_until(create_query(pending_tag), deadline).await;
        if pending_tag.is_some() && result.is_err() {
            owner_shard.check_deadline(deadline)?;
        }
        match result? {
            QueryOutput::Published { has_subscribers } => return Ok(has_subscribers),
            QueryOutput::PublicationPending { tag } => pending_tag = Some(tag),
            output => return Err(Error::from_unexpected_reply(output)),
        }
    }
}

impl DataService {
    /// Notes that `inode` may have a new subscriber.
    pub(super) fn end_exemption(&self, inode: InodeId) {
        if self.find_file(inode).is_none() {
            self.unmatched_notice_count.fetch_add(1, SeqCst);
        }
        // A create may have registered the file in between.
        self.find_file(inode).inspect(|file| file.state.lock().publication.notice_count += 1);
    }

    /// Notes that any file of `shard` may have a new subscriber.
    pub(super) fn end_exemptions(&self, shard: ShardId) {
        self.unmatched_notice_count.fetch_add(1, SeqCst);
        let inodes = self.list_files().into_iter().map(|file| file.inode);
        inodes
            .filter(|inode| inode.get_owner_shard() == shard)
            .for_each(|it| self.end_exemption(it));
    }

    /// See [`Client::publish_change`].
    pub(crate) async fn publish_change(
        &self,
        client: &Client,
        inode: InodeId,
        kind: ChangeKind,
    ) -> Result<(), Error> {
        let file = self.find_file(inode);
        let (period, min_size) = match file.as_ref().map(|file| file.state.lock()) {
            Some(state) if !state.needs_publication() => return Ok(()),
            Some(state) => (state.get_lease_period(), state.find_min_size()),
            None => (None, None),
        };
        let min_size = min_size.filter(|_| kind == ChangeKind::Contents);
        let owner_shard = OwnerShard { client, engine: &self.engine, inode };
        let holder = owner_shard.get_holder();
        let create_query =
            |pending_tag| Query::PublishChange { inode, holder, min_size, pending_tag };
        let result = wait_for_confirmations(owner_shard, create_query).await;
        let result =
            result.map_err(|error| client.convert_late_error(inode.get_owner_shard(), error));
        if let (false, Some(file)) = (result?, file) {
            file.state.lock().publication.exempt_period = period;
        }
        Ok(())
    }
}

impl super::OpenFile {
    /// Ends a write or truncation. A subscriber publishes its own, after it has released the locks
    /// that its listener needs.
    pub(super) async fn finish_change(&self, client: &Client) -> Result<(), Error> {
        if self.service.subscriptions.listener.get().is_some()
            || !self.state.lock().needs_publication()
        {
            return Ok(());
        }
        Box::pin(self.service.publish_change(client, self.inode, ChangeKind::Contents)).await
    }
}
