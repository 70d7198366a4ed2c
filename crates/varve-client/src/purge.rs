//! The queries of a purge, and the scan of the usage by owner and age.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use varve_proto::{
    DirectoryHandle, FileHandle, FileTotals, Node, PastClock, PurgeOutput, PurgeQuery, Query,
    QueryOutput, ShardId, Timestamp, UsageGroup, UsageGrouping, UsageScanRequest,
};

use crate::{Client, Error};

/// What the shards' clocks allow to conclude about ages.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct UseClock {
    /// The earliest of the shards' times. The caller's clock is not involved.
    pub time: Timestamp,
    /// All shards have recorded uses from this time on. It is `i64::MIN` unless one was upgraded.
    pub recording_start: Timestamp,
    past_clocks: Vec<PastClock>,
}

impl UseClock {
    /// Returns a lower bound on each time that a shard has issued within `age`, whatever its wall clock did.
    pub fn subtract_age(&self, age: Duration) -> Timestamp {
        let past_times = self.past_clocks.iter().filter(|it| it.age <= age).map(|it| it.time);
        past_times
            .fold(self.time, Timestamp::min)
            .add_nanoseconds(-i64::try_from(age.as_nanos()).unwrap_or(i64::MAX))
    }
}

impl Client {
    async fn query_purge(&self, shard: ShardId, query: PurgeQuery) -> Result<PurgeOutput, Error> {
        match self.query(Query::Purge { shard, query: query.into() }).await? {
            QueryOutput::Purge(output) => Ok(*output),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Needs all shards.
    pub async fn read_use_clock(&self) -> Result<UseClock, Error> {
        let shards = self.fetch_all_shards().await?;
        let query = match self.get_active_version() {
            6.. => PurgeQuery::GetClockHistory,
            _ => PurgeQuery::GetClock,
        };
        let queries = shards.iter().map(|shard| self.query_purge(shard, query.clone()));
        let (time, recording_start) = (Timestamp(i64::MAX), Timestamp(i64::MIN));
        let mut clock = UseClock { time, recording_start, past_clocks: Vec::new() };
        for output in try_join_all(queries).await? {
            let (past_clocks, recording_start) = match output {
                PurgeOutput::Clock { time, recording_start } => {
                    (vec![PastClock { age: Duration::ZERO, time }], recording_start)
                }
                PurgeOutput::ClockHistory { past_clocks, recording_start } => {
                    (past_clocks, recording_start)
                }
                output => return Err(Error::from_unexpected_reply(output)),
            };
            clock.time = past_clocks.last().map_or(clock.time, |it| it.time.min(clock.time));
            clock.recording_start = clock.recording_start.max(recording_start);
            clock.past_clocks.extend(past_clocks);
        }
        Ok(clock)
    }

    /// Returns whether only purges have changed `directory` from `since` on. Requires version 6.
    pub async fn is_directory_unchanged(
        &self,
        directory: DirectoryHandle,
        since: Timestamp,
    ) -> Result<bool, Error> {
        let query = PurgeQuery::SelectUnchanged { directory, since };
        let queries = directory.shards.iter().map(|shard| self.query_purge(shard, query.clone()));
        let outputs = try_join_all(queries).await?;
        Ok(outputs.iter().all(|it| *it == PurgeOutput::Selection(vec![true])))
    }

    /// See [`PurgeQuery::SelectUnused`]. `shard` is the owner shard of all `nodes`.
    pub async fn select_unused(
        &self,
        shard: ShardId,
        nodes: Vec<Node>,
        since: Timestamp,
    ) -> Result<Vec<bool>, Error> {
        let node_count = nodes.len();
        match self.query_purge(shard, PurgeQuery::SelectUnused { nodes, since }).await? {
            PurgeOutput::Selection(flags) if flags.len() == node_count => Ok(flags),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// See [`PurgeQuery::MarkFiles`]. `shard` is the owner shard of all `files`.
    pub async fn mark_files(
        &self,
        shard: ShardId,
        files: Vec<FileHandle>,
    ) -> Result<Vec<bool>, Error> {
        let file_count = files.len();
        match self.query_purge(shard, PurgeQuery::MarkFiles(files)).await? {
            PurgeOutput::Marks(flags) if flags.len() == file_count => Ok(flags),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns whether the collection `id` is complete on all shards. See [`PurgeQuery::CollectUses`].
    pub async fn poll_use_collection(&self, id: u64) -> Result<bool, Error> {
        let shards = self.fetch_all_shards().await?;
        let queries = shards.iter().map(|it| self.query_purge(it, PurgeQuery::CollectUses { id }));
        let outputs = try_join_all(queries).await?;
        Ok(outputs.iter().all(|it| *it == PurgeOutput::Collection { is_complete: true }))
    }

    /// Sums all files by `grouping` and by the `time_bounds` that follow their last use. All shards scan
    /// their inodes in parallel, and `count_files` receives each page's count. Requires an administrator.
    pub async fn scan_usage(
        &self,
        grouping: UsageGrouping,
        time_bounds: &[Timestamp],
        count_files: impl Fn(u64),
    ) -> Result<BTreeMap<UsageGroup, FileTotals>, Error> {
        let sums = parking_lot::Mutex::new(BTreeMap::<UsageGroup, FileTotals>::new());
        let scan_shard = async |shard| {
            let mut start = None;
            loop {
                let time_bounds = time_bounds.into();
                let request =
                    UsageScanRequest { grouping, time_bounds, start, checkpoint_position: None };
                let page =
                    match self.query(Query::ScanUsage { shard, request: request.into() }).await? {
                        QueryOutput::UsagePage(page) => page,
                        output => return Err(Error::from_unexpected_reply(output)),
                    };
                count_files(page.groups.iter().map(|(_, totals)| totals.file_count).sum());
                let mut sums = sums.lock();
                page.groups.iter().for_each(|(group, it)| *sums.entry(*group).or_default() += *it);
                start = page.next_inode;
                if start.is_none() {
                    return Ok(());
                }
            }
        };
        try_join_all(self.fetch_all_shards().await?.iter().map(scan_shard)).await?;
        Ok(sums.into_inner())
    }
}
