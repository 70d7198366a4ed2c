//! Snapshots: the calls that manage them, and the client that reads one.

mod backend;
mod diff;
mod file;

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use varve_proto::codec::encode_value;
use varve_proto::{
    CATALOG_SHARD, CatalogRequest, Errno, Query, QueryOutput, ShardSet, Snapshot, SnapshotEpoch,
    SnapshotName,
};

pub(crate) use self::backend::create_snapshot_client;
pub use self::diff::{DiffError, DiffPaths, SnapshotChange, SnapshotChangeKind};
use crate::{Client, Error};

const CONTACT_INTERVAL: Duration = Duration::from_millis(500);

fn extract_snapshots(output: QueryOutput) -> Result<Vec<Snapshot>, Error> {
    match output {
        QueryOutput::Snapshots(snapshots) => Ok(snapshots),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

impl Client {
    /// Takes a snapshot of the whole file system, and returns once it is complete. It holds every
    /// change that returned before this call. Requires root and a credential file, which must be
    /// the server's under root squash. A client of a mount's socket is refused.
    ///
    /// Gives `EEXIST` if the name is in use, `EMLINK` if there are
    /// [`MAX_SNAPSHOT_COUNT`](varve_proto::MAX_SNAPSHOT_COUNT) snapshots, `ENOSPC` while a metadata
    /// server is full, and `ENOENT` if the snapshot is deleted before it is complete. After
    /// [`Error::OutcomeUnknown`] it may be pending, and then completes by itself.
    pub async fn create_snapshot(&self, name: &SnapshotName) -> Result<Snapshot, Error> {
        self.request_snapshot(name, |id, name| CatalogRequest::Create { id, name }).await
    }

    /// Like [`Self::create_snapshot`], for a caller that then deletes another snapshot. From format 6
    /// on, it may exceed the limit of snapshots by one.
    pub async fn create_replacement_snapshot(
        &self,
        name: &SnapshotName,
    ) -> Result<Snapshot, Error> {
        if self.get_active_version() < 6 {
            return self.create_snapshot(name).await;
        }
        self.request_snapshot(name, |id, name| CatalogRequest::CreateReplacement { id, name }).await
    }

    async fn request_snapshot(
        &self,
        name: &SnapshotName,
        build_request: fn(u64, SnapshotName) -> CatalogRequest,
    ) -> Result<Snapshot, Error> {
        let (now, deadline) = (self.get_engine().get_time(), self.compute_deadline());
        let id = xxhash_rust::xxh3::xxh3_64(&encode_value(&(self.get_client_id(), now.0, name)));
        let send_request = |request| self.query_until(Query::Catalog(request), deadline);
        let convert_error = |error| match error {
            Error::Errno(Errno::ENOENT) => error,
            error => self.convert_late_error(CATALOG_SHARD, error),
        };
        send_request(build_request(id, name.clone())).await?;
        let mut snapshots = tokio::select! {
            biased;
            output = send_request(CatalogRequest::Await { id }) => extract_snapshots(output.map_err(convert_error)?)?,
            never = self.contact_shards() => match never {},
        };
        snapshots.pop().ok_or_else(|| Error::from_unexpected_reply(snapshots))
    }

    /// A shard that hears from no client waits ten times as long for a dead writer.
    async fn contact_shards(&self) -> Infallible {
        let Ok(service) = self.get_data_service() else { return std::future::pending().await };
        loop {
            service.engine.sleep(CONTACT_INTERVAL).await;
            let deadline = service.engine.get_time() + CONTACT_INTERVAL;
            let contact_shard = |shard| {
                let holder = service.engine.get_config().holder;
                self.query_until(
                    Query::RenewOpenLeases { shard, holder, inodes: Vec::new() },
                    deadline,
                )
            };
            join_all(ShardSet::from_count(self.get_shard_count()).iter().map(contact_shard)).await;
        }
    }

    /// Returns the complete snapshots, oldest first, and then the pending ones.
    pub async fn list_snapshots(&self) -> Result<Vec<Snapshot>, Error> {
        extract_snapshots(self.query(Query::Catalog(CatalogRequest::List)).await?)
    }

    /// Gives `ENOENT` if no snapshot has `name`.
    pub async fn find_snapshot(&self, name: &SnapshotName) -> Result<Snapshot, Error> {
        let mut snapshots = self.list_snapshots().await?.into_iter();
        Ok(snapshots.find(|snapshot| snapshot.name == *name).ok_or(Errno::ENOENT)?)
    }

    /// Deletes a complete or pending snapshot. Its space is freed in the background.
    pub async fn delete_snapshot(&self, name: &SnapshotName) -> Result<(), Error> {
        let request = CatalogRequest::Delete { id: self.find_snapshot(name).await?.id };
        self.query(Query::Catalog(request)).await.map(drop)
    }

    /// Returns a client that reads the snapshot `name`, with this handle's credentials and the
    /// permissions of that time. Its changes give `EROFS`, and its reads give `ESTALE` once the
    /// snapshot is deleted. A pending snapshot gives `EBUSY`.
    pub async fn open_snapshot(&self, name: &SnapshotName) -> Result<Self, Error> {
        self.at_snapshot(self.find_snapshot(name).await?.cut.ok_or(Errno::EBUSY)?.epoch)
    }

    /// Like [`Self::open_snapshot`], for the epoch of a complete snapshot.
    pub fn at_snapshot(&self, snapshot: SnapshotEpoch) -> Result<Self, Error> {
        let shared = self.shared.backend.open_snapshot(self, snapshot)?.shared;
        Ok(Self { shared, ..self.clone() })
    }
}
