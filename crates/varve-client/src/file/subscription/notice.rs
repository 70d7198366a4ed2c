//! A subscriber's handling of `Notice::FileChanged`.

use std::sync::Arc;

use futures::future::BoxFuture;
use varve_proto::{InodeId, MinSize, Query};

use crate::file::protocol::retry::{RETRY_DELAY, is_transient};
use crate::file::service::DataService;
use crate::{Client, Error};

/// Receives another client's change of a subscribed file. That client waits for the result.
pub type ChangeListener =
    Box<dyn Fn(FileChange) -> BoxFuture<'static, ChangeOutcome> + Send + Sync>;

pub struct FileChange {
    pub inode: InodeId,
    min_size: Option<MinSize>,
    service: Arc<DataService>,
}

/// What a subscriber has of a file after a [`FileChange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ChangeOutcome {
    SizeAndContents,
    /// It gets no notice of overwrites until it calls [`Client::watch_contents`].
    SizeOnly,
}

impl FileChange {
    pub(in crate::file) fn new(
        service: Arc<DataService>,
        inode: InodeId,
        min_size: Option<MinSize>,
    ) -> Self {
        Self { inode, min_size, service }
    }

    /// Returns a size that the file has reached, if only writes have changed it since the previous
    /// notice. The subscriber then need not read its attributes. No truncation by this client may run
    /// from this call until the size is applied.
    pub fn find_min_size(&self) -> Option<u64> {
        let (MinSize { epoch, size }, file) = (self.min_size?, self.service.find_file(self.inode)?);
        // This client's own truncations cause no notice.
        let known_size = file.state.lock().find_min_size()?;
        (known_size.epoch <= epoch).then_some(size)
    }
}

impl DataService {
    /// Answers `Notice::FileChanged`.
    pub(in crate::file) async fn handle_file_change(
        self: &Arc<Self>,
        client: &Client,
        (inode, tag): (InodeId, u64),
        min_size: Option<MinSize>,
    ) {
        let (order, watch_count) = self.use_shard(client, inode.get_owner_shard(), |shard| {
            let entry = shard.record_notice(inode, self.allocate_sequence());
            (entry.notice_order.clone(), entry.watch_count)
        });
        let mut size_only_sequence = None;
        if let Some(listener) = self.subscriptions.listener.get() {
            let _order = order.lock().await;
            let outcome = listener(FileChange::new(self.clone(), inode, min_size)).await;
            self.subscriptions.update_entry(inode, |entry| {
                let is_unwatched =
                    Arc::ptr_eq(&entry.notice_order, &order) && entry.watch_count == watch_count;
                if outcome == ChangeOutcome::SizeOnly && min_size.is_some() && is_unwatched {
                    size_only_sequence = Some(self.allocate_sequence());
                    entry.size_only_sequence = size_only_sequence;
                }
            });
        }
        self.release_unused_claims(client, inode).await;
        // On this connection, the owner shard sends no further notice before the answer.
        let query = Query::ConfirmChange { inode, holder: self.holder, tag, size_only_sequence };
        while client.query(query.clone()).await.is_err_and(|error| is_transient(&error)) {
            self.engine.sleep(RETRY_DELAY).await;
        }
    }

    /// See [`Client::watch_contents`].
    pub(crate) async fn watch_contents(
        &self,
        client: &Client,
        inode: InodeId,
    ) -> Result<(), Error> {
        let sequence = self.subscriptions.update_entry(inode, |entry| {
            entry.watch_count += 1;
            entry.size_only_sequence.map(|_| self.allocate_sequence())
        });
        match sequence.flatten() {
            Some(sequence) => {
                Box::pin(self.send_subscriptions(client, sequence, &[inode], true)).await
            }
            None => Ok(()),
        }
    }
}
