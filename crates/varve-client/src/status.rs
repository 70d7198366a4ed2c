//! The state of the shards.

use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    Activity, DirectoryHandle, InodeId, MetadataServerId, Query, QueryOutput, ShardId, ShardSet,
    ShardStatus,
};

use crate::engine::CallRequest;
use crate::{Client, Error};

/// Bound on the wait for one unresponsive shard when all are asked.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Sums over the metadata servers that answered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FileSystemStatistics {
    pub file_count: u64,
    pub directory_count: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// The shards that the sums leave out.
    pub unreachable_shards: ShardSet,
}

fn extract_status(output: QueryOutput) -> Result<ShardStatus, Error> {
    match output {
        QueryOutput::Status(status) => Ok(*status),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

impl Client {
    /// Returns, for each shard, the metadata server that leads it while all servers are up.
    pub async fn get_preferred_leaders(&self) -> Result<Vec<MetadataServerId>, Error> {
        let shards = ShardSet::from_count(self.get_shard_count());
        match self.query(Query::GetPreferredLeaders { shards }).await? {
            QueryOutput::Bytes(indexes) => Ok(indexes.into_iter().map(MetadataServerId).collect()),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns the status of `shard`, retrying until the timeout.
    pub async fn get_server_status(&self, shard: ShardId) -> Result<ShardStatus, Error> {
        extract_status(self.query(Query::GetStatus { shard }).await?)
    }

    /// Returns samples of the requests that `shard` has received in the last few seconds.
    pub async fn get_server_activity(&self, shard: ShardId) -> Result<Activity, Error> {
        match self.query(Query::GetActivity { shard }).await? {
            QueryOutput::Activity(activity) => Ok(*activity),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns the handle of the directory `inode`, and the inode of its parent.
    pub async fn locate_directory(
        &self,
        inode: InodeId,
    ) -> Result<(DirectoryHandle, InodeId), Error> {
        if inode == InodeId::ROOT {
            return Ok((self.get_root(), inode));
        }
        match self.query(Query::LocateDirectory { inode }).await? {
            QueryOutput::Location { directory, parent } => Ok((directory, parent)),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Asks all metadata servers at once, and returns their results in index order. A shard fails
    /// when one connection attempt does, or after two seconds without a response.
    pub async fn get_cluster_status(&self) -> Vec<Result<ShardStatus, Error>> {
        let probe_shard = |shard| self.probe_shard(shard);
        let mut results = Vec::new();
        // The answers may reveal shards that were added after this client started.
        while results.len() < self.get_shard_count() {
            let shards = ShardSet::from_count(self.get_shard_count()).iter().skip(results.len());
            results.extend(join_all(shards.map(probe_shard)).await);
            let counts = results.iter().flatten().map(|status| status.shard_count);
            self.get_engine().raise_shard_count(counts.max().unwrap_or(0));
        }
        results
    }

    /// Returns one result of [`Self::get_cluster_status`].
    pub async fn probe_shard(&self, shard: ShardId) -> Result<ShardStatus, Error> {
        let now = self.get_engine().get_time();
        let deadline = self.compute_deadline_from(now).min(now + PROBE_TIMEOUT);
        self.run_call(CallRequest::Probe(shard), deadline, |response| {
            extract_status(response.into_output()?)
        })
        .await
    }

    /// Returns inode counts and metadata space. Fails only if no shard answers.
    pub async fn statfs(&self) -> Result<FileSystemStatistics, Error> {
        let results = self.get_cluster_status().await;
        if results.iter().all(Result::is_err)
            && let Some(Err(error)) = results.first()
        {
            return Err(error.clone());
        }
        let mut sums = FileSystemStatistics::default();
        for (index, result) in results.into_iter().enumerate() {
            let Ok(status) = result else {
                sums.unreachable_shards.insert(ShardId(index as u8));
                continue;
            };
            sums.file_count += status.file_count;
            sums.directory_count += status.directory_count;
            sums.free_bytes += status.free_bytes;
            sums.total_bytes += status.total_bytes;
        }
        Ok(sums)
    }
}
