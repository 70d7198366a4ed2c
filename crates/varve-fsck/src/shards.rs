//! Requests to all scanners in parallel.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;
use varve_namespace::ParentLink;
use varve_proto::{DirectoryHandle, FilePage, InodeId, ShardId};
use varve_scan::{MAX_BATCH_LENGTH, ScanRequest, ScanResponse, StoredEntry, StoredStripe};

/// The connections, by shard index.
pub(crate) struct Shards<'a, C>(pub(crate) &'a mut [C]);

impl<C: ScanConnection> Shards<'_, C> {
    /// Sends each shard its requests in order, and returns all responses in the order of shards.
    pub(crate) async fn send_requests<R: IntoIterator<Item = ScanRequest>>(
        &mut self,
        create_requests: impl Fn(ShardId) -> R,
    ) -> Result<Vec<(ShardId, ScanResponse)>> {
        let create_requests = &create_requests;
        let calls = self.0.iter_mut().enumerate().map(async |(index, connection)| {
            let (shard, mut responses) = (ShardId(index as u8), Vec::new());
            for request in create_requests(shard) {
                responses.push((shard, connection.send_request(request).await?));
            }
            anyhow::Ok(responses)
        });
        Ok(try_join_all(calls).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn read_stripes(
        &mut self,
        list_directories: impl Fn(ShardId) -> Vec<InodeId>,
    ) -> Result<Vec<StoredStripe>> {
        let create_requests = |shard| {
            let directories = list_directories(shard);
            let batches = directories.chunks(MAX_BATCH_LENGTH);
            batches.map(|batch| ScanRequest::ReadStripes(batch.into())).collect::<Vec<_>>()
        };
        let mut all_stripes = Vec::new();
        for (_, response) in self.send_requests(create_requests).await? {
            let ScanResponse::Stripes(stripes) = response else {
                return Err(create_response_error());
            };
            all_stripes.extend(stripes);
        }
        Ok(all_stripes)
    }

    /// Leaves out the directories whose position is lost.
    pub(crate) async fn read_positions(
        &mut self,
        directories: &[InodeId],
    ) -> Result<BTreeMap<InodeId, (DirectoryHandle, ParentLink)>> {
        let select_by_owner_shard = |shard| {
            directories.iter().copied().filter(|it| it.get_owner_shard() == shard).collect()
        };
        let stripes = self.read_stripes(select_by_owner_shard).await?.into_iter();
        let pairs = stripes.filter_map(|stripe| Some((stripe.attributes.handle, stripe.position?)));
        Ok(pairs.map(|pair| (pair.0.inode, pair)).collect())
    }

    /// `pairs` are sorted (parent, child) pairs.
    pub(crate) async fn find_entries(
        &mut self,
        pairs: &[(InodeId, InodeId)],
    ) -> Result<Vec<StoredEntry>> {
        let create_requests =
            |_| pairs.chunks(MAX_BATCH_LENGTH).map(|batch| ScanRequest::FindEntries(batch.into()));
        let mut all_entries = Vec::new();
        for (_, response) in self.send_requests(create_requests).await? {
            let ScanResponse::Entries(entries) = response else {
                return Err(create_response_error());
            };
            all_entries.extend(entries);
        }
        Ok(all_entries)
    }
}

/// A way to reach one shard's scanner.
pub(crate) trait ScanConnection {
    async fn send_request(&mut self, request: ScanRequest) -> anyhow::Result<ScanResponse>;

    /// Returns whether the scanner has had `ScanRequest::SkipGaps`.
    fn is_skipping_gaps(&self) -> bool {
        false
    }
}

/// Reads a page of the inodes that have a data state, from `start` on.
pub(crate) async fn read_files(
    connection: &mut impl ScanConnection,
    start: InodeId,
) -> Result<FilePage> {
    match connection.send_request(ScanRequest::ReadFiles(start)).await? {
        ScanResponse::Files(page) => Ok(page),
        _ => Err(create_response_error()),
    }
}

pub(crate) fn create_response_error() -> anyhow::Error {
    anyhow::anyhow!("a shard's response to fsck does not match the request")
}
