//! The part of a check of the snapshots that runs on each shard.

use std::io;
use std::sync::Arc;

use varve_core::{SnapshotView, StoredSnapshots};
use varve_namespace::{SnapshotReader, StoreReader, Writes};
use varve_proto::{ShardId, SnapshotEpoch};

use crate::history_pass::HistoryPass;
use crate::{ScanResponse, SnapshotScanRequest};

#[derive(Default)]
pub(crate) struct SnapshotScanner {
    pass: Option<HistoryPass>,
    /// The snapshot that all other requests read, with its late writes.
    selected: Option<(SnapshotEpoch, Arc<Writes>)>,
}

impl SnapshotScanner {
    pub(crate) fn get_selected_view<'a>(
        &self,
        store: &'a dyn StoreReader,
    ) -> Option<SnapshotView<'a>> {
        let (snapshot, late_writes) = self.selected.clone()?;
        Some(SnapshotView { reader: SnapshotReader { store, snapshot }, late_writes })
    }

    pub(crate) fn handle_request(
        &mut self,
        shard: ShardId,
        store: &dyn StoreReader,
        request: SnapshotScanRequest,
    ) -> io::Result<ScanResponse> {
        match request {
            SnapshotScanRequest::ReadCatalog => {
                let StoredSnapshots { catalog, sealed_epochs } =
                    StoredSnapshots::read_from_store(store).map_err(io::Error::other)?;
                return Ok(ScanResponse::Catalog { snapshots: catalog.snapshots, sealed_epochs });
            }
            SnapshotScanRequest::StartPass { root, snapshots } => {
                self.pass = Some(HistoryPass::new(shard, root, snapshots));
            }
            SnapshotScanRequest::ContinuePass => {
                let create_error =
                    || io::Error::new(io::ErrorKind::InvalidInput, "no pass was started");
                let pass = self.pass.as_mut().ok_or_else(create_error)?;
                return Ok(pass.run_step(store)?.map_or(ScanResponse::Done, ScanResponse::History));
            }
            SnapshotScanRequest::Select(None) => self.selected = None,
            SnapshotScanRequest::Select(Some(snapshot)) => {
                let view = SnapshotView::open_view(shard, store, snapshot)?;
                self.selected = Some((snapshot, view.late_writes));
            }
        }
        Ok(ScanResponse::Done)
    }
}
