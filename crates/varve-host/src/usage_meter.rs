//! Measures the size of each store and the load of each led shard, by which shards are placed.

use std::collections::BTreeMap;

use varve_proto::{MonotonicTime, ShardId};
use varve_replica::{GroupUsage, USAGE_SAMPLE_INTERVAL};

use crate::context::Context;
use crate::led_shards::LedShards;
use crate::shard_logs::to_group;
use crate::{Job, StoreId};

#[derive(Default)]
pub(crate) struct UsageMeter {
    next_times: BTreeMap<ShardId, MonotonicTime>,
    usages: BTreeMap<ShardId, GroupUsage>,
}

impl UsageMeter {
    pub(crate) fn start_due_measurements(
        &mut self,
        stores: impl Iterator<Item = StoreId>,
        context: &mut Context,
    ) {
        for store in stores.filter(|_| context.logs.replicator.is_active()) {
            let next_time = self.next_times.entry(store.shard).or_default();
            if context.now >= *next_time {
                *next_time = context.now + USAGE_SAMPLE_INTERVAL;
                context.jobs.push_back(Job::MeasureStore(store));
            }
        }
    }

    /// A follower repeats the leader's sample, for the servers that have restarted since.
    pub(crate) fn finish_measurement(
        &mut self,
        shard: ShardId,
        store_bytes: u64,
        shards: &LedShards,
        context: &Context,
    ) {
        let reports = context.logs.replicator.get_storage_reports();
        let mut usage = reports.find_usage(to_group(shard)).unwrap_or_default();
        if let Some(report) = shards.0.get(&shard).and_then(|led| led.report) {
            usage.add_sample(report.get_request_rate());
            usage.store_bytes = store_bytes;
        } else if usage.sample_count == 0 {
            usage.store_bytes = store_bytes;
        }
        self.usages.insert(shard, usage);
    }

    pub(crate) fn find_usage(&self, shard: ShardId) -> Option<GroupUsage> {
        self.usages.get(&shard).copied()
    }
}
