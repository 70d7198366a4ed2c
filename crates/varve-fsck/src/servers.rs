//! Requests to all scanners in parallel.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;
use varve_namespace::ParentLink;
use varve_proto::{DirectoryHandle, InodeId, ServerId};
use varve_scan::{MAX_BATCH_LENGTH, ScanRequest, ScanResponse, StoredEntry, StoredStripe};

/// The connections, by server index.
pub(crate) struct Servers<'a, C>(pub(crate) &'a mut [C]);

impl<C: ScanConnection> Servers<'_, C> {
    /// Sends each server its requests in order, and returns all responses in the order of servers.
    pub(crate) async fn send_requests<R: IntoIterator<Item = ScanRequest>>(
        &mut self,
        create_requests: impl Fn(ServerId) -> R,
    ) -> Result<Vec<(ServerId, ScanResponse)>> {
        let create_requests = &create_requests;
        let calls = self.0.iter_mut().enumerate().map(async |(index, connection)| {
            let (server, mut responses) = (ServerId(index as u8), Vec::new());
            for request in create_requests(server) {
                responses.push((server, connection.send_request(request).await?));
            }
            anyhow::Ok(responses)
        });
        Ok(try_join_all(calls).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn read_stripes(
        &mut self,
        list_directories: impl Fn(ServerId) -> Vec<InodeId>,
    ) -> Result<Vec<StoredStripe>> {
        let create_requests = |server| {
            let directories = list_directories(server);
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
        let select_by_home =
            |server| directories.iter().copied().filter(|it| it.get_home() == server).collect();
        let stripes = self.read_stripes(select_by_home).await?.into_iter();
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

/// A way to reach one server's scanner.
pub(crate) trait ScanConnection {
    async fn send_request(&mut self, request: ScanRequest) -> anyhow::Result<ScanResponse>;
}

pub(crate) fn create_response_error() -> anyhow::Error {
    anyhow::anyhow!("a server's response to fsck does not match the request")
}
