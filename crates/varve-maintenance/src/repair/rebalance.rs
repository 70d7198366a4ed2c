//! Moves copies until the data servers hold this shard's bytes in proportion to their capacity.
//! Since every shard does so, the whole cluster is balanced without any coordination.

use std::collections::BTreeMap;
use std::io;

use futures::StreamExt;
use varve_proto::{CopyChange, CopyId, DataCopy, DataServerId, DataState, FileState, InodeId};

use super::file_repair::{FileRepair, Scope};
use super::scan::visit_files;
use super::servers::{Condition, ServerView};
use super::{ShardAccess, Worker};

const CONCURRENT_FILE_COUNT: usize = 32;
/// Two servers are balanced if their excesses differ by less than this part of a mean share.
const TOLERANCE: f64 = 0.05;

/// By how many bytes each server that is up exceeds its share.
struct Balance<'a> {
    servers: &'a ServerView,
    excesses: BTreeMap<DataServerId, f64>,
    tolerance_bytes: f64,
}

fn list_linked_files(
    files: Vec<(InodeId, FileState)>,
) -> impl Iterator<Item = (InodeId, u64, DataState)> {
    let files = files.into_iter().filter(|(_, state)| !state.is_temporary());
    files.filter_map(|(inode, state)| Some((inode, state.size, state.data?)))
}

pub(super) async fn rebalance_files(
    worker: &Worker<'_>,
    shard: &impl ShardAccess,
) -> io::Result<()> {
    let mut stored_bytes = BTreeMap::<DataServerId, u64>::new();
    let add_sizes = async |files| {
        for (_, size, data) in list_linked_files(files) {
            for (index, copy) in data.layout.list_copies() {
                *stored_bytes.entry(copy.server).or_default() +=
                    get_copy_bytes(&data, size, (index, copy));
            }
        }
    };
    visit_files(worker, shard, add_sizes).await?;
    let servers = worker.get_servers();
    let mut balance = Balance::new(&servers, &stored_bytes);
    let move_copies =
        async |(inode, data, moves): (InodeId, DataState, Vec<(CopyId, CopyChange)>)| {
            let mut repair = FileRepair::new(worker, inode, Scope::Synchronize);
            let additions;
            (repair.moved_copies, additions) = moves.into_iter().unzip();
            if worker.get_servers().settings.is_rebalancing.get_value()
                && repair.change_copies(&data, additions).await.is_ok()
            {
                repair.run_steps().await;
            }
        };
    let move_files = async |files| {
        let plans = list_linked_files(files).filter_map(|(inode, size, data)| {
            let moves = balance.plan_moves(&data, size);
            (!moves.is_empty()).then_some((inode, data, moves))
        });
        futures::stream::iter(plans).for_each_concurrent(CONCURRENT_FILE_COUNT, move_copies).await;
    };
    visit_files(worker, shard, move_files).await
}

/// Holes count as bytes, except in a stripe that was never written.
fn get_copy_bytes(data: &DataState, file_size: u64, (index, copy): (usize, &DataCopy)) -> u64 {
    let version = data.copy_versions.get_version(copy.get_id());
    version.map_or(0, |_| data.layout.get_object_size(index, file_size))
}

impl<'a> Balance<'a> {
    fn new(servers: &'a ServerView, stored_bytes: &BTreeMap<DataServerId, u64>) -> Self {
        let is_up = |(server, _): &_| servers.get_condition(*server) == Condition::Up;
        let statuses = Vec::from_iter(servers.list_statuses().filter(is_up));
        let get_bytes = |server| stored_bytes.get(server).copied().unwrap_or(0) as f64;
        let total_bytes: f64 = statuses.iter().map(|(server, _)| get_bytes(server)).sum();
        let capacity: f64 = statuses.iter().map(|(_, status)| status.total_bytes as f64).sum();
        let excesses = statuses.iter().map(|(server, status)| {
            (*server, get_bytes(server) - total_bytes * status.total_bytes as f64 / capacity)
        });
        let tolerance_bytes = TOLERANCE * total_bytes / statuses.len() as f64;
        Self { servers, excesses: excesses.collect(), tolerance_bytes }
    }

    /// Returns each copy to move, with the addition of its replacement, and counts it as moved.
    fn plan_moves(&mut self, data: &DataState, file_size: u64) -> Vec<(CopyId, CopyChange)> {
        let plan_stripe = |stripe_index: usize| {
            let copies = &data.layout.stripes[stripe_index].copies;
            let sources =
                copies.iter().filter_map(|it| Some((it, *self.excesses.get(&it.server)?)));
            let rate_source = |&(copy, excess): &(&DataCopy, f64)| {
                (self.count_neighbors(copies, copy, copy.server), excess as i64)
            };
            let (source, source_excess) = sources.max_by_key(rate_source)?;
            let count_neighbors = |server| self.count_neighbors(copies, source, server);
            let is_eligible = |server| {
                copies.iter().all(|copy| copy.server != server)
                    && self
                        .servers
                        .get_status(server)
                        .is_some_and(|status| !status.is_nearly_full())
            };
            let targets = self.excesses.iter().filter(|(server, _)| is_eligible(**server));
            let (&server, target_excess) = targets
                .min_by_key(|(server, excess)| (count_neighbors(**server), **excess as i64))?;
            let byte_count = get_copy_bytes(data, file_size, (stripe_index, source)) as f64;
            let improves_balance = byte_count > 0.0
                && source_excess - target_excess > self.tolerance_bytes + byte_count;
            // Distinct failure domains take precedence over balance.
            if (count_neighbors(server), !improves_balance)
                > (count_neighbors(source.server), false)
            {
                return None;
            }
            *self.excesses.get_mut(&source.server)? -= byte_count;
            *self.excesses.get_mut(&server)? += byte_count;
            let incarnation = self.servers.get_status(server)?.incarnation;
            let addition =
                CopyChange::Add { stripe_index: stripe_index as u8, server, incarnation };
            Some((source.get_id(), addition))
        };
        (0..data.layout.stripes.len()).filter_map(plan_stripe).collect()
    }

    /// Counts the `copies` besides `source` that are in the failure domain of `server`.
    fn count_neighbors(
        &self,
        copies: &[DataCopy],
        source: &DataCopy,
        server: DataServerId,
    ) -> usize {
        let Some(status) = self.servers.get_status(server) else { return 0 };
        let others = copies.iter().filter(|copy| *copy != source);
        let others = others.filter_map(|copy| self.servers.get_status(copy.server));
        others.filter(|other| other.shares_failure_domain(status)).count()
    }
}
