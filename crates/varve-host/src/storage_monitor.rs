//! Watches this server's stores and free space, and reports them to the replicator, the peers and
//! the shards that it leads.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_core::{ShardStateMachine, StoreResult};
use varve_proto::{LogPosition, MetadataServerId, MonotonicTime};
use varve_replica::{StorageReport, StoreCondition};

use crate::context::Context;
use crate::led_shards::LedShards;
use crate::scrub::{Scrubber, Verification, VerificationCause};
use crate::shard::Input;
use crate::shard_logs::to_group;
use crate::space::{SpaceReclaimer, limit_archived_log, measure_shard_space};
use crate::store::Store;
use crate::store_set::StoreSet;
use crate::suspension::Suspensions;
use crate::usage_meter::UsageMeter;
use crate::{HostSettings, Leadership, TransferMessage};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a leader has found damage, its failed reads wait for an intact successor.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct StorageMonitor {
    pub(crate) scrubber: Scrubber,
    pub(crate) reclaimer: SpaceReclaimer,
    pub(crate) suspensions: Suspensions,
    pub(crate) usage_meter: UsageMeter,
    next_check_time: MonotonicTime,
    /// The log's last batch with records at the latest check.
    unconfirmed_position: Option<LogPosition>,
    /// This server's free and total bytes at the latest check.
    disk_space: Option<(u64, u64)>,
    /// The free and total bytes that each led shard was last told.
    shard_spaces: BTreeMap<Leadership, Option<(u64, u64)>>,
    /// Each result fails the calls that need a damaged key.
    failed_reads: Vec<(Leadership, StoreResult)>,
}

impl StorageMonitor {
    pub(crate) fn new(settings: &HostSettings, now: MonotonicTime) -> Self {
        Self {
            scrubber: Scrubber::new(now + settings.min_scrub_pause),
            reclaimer: SpaceReclaimer::default(),
            suspensions: Suspensions::default(),
            usage_meter: UsageMeter::default(),
            next_check_time: now,
            unconfirmed_position: None,
            disk_space: None,
            shard_spaces: BTreeMap::new(),
            failed_reads: Vec::new(),
        }
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        self.next_check_time
    }

    pub(crate) fn request_check(&mut self) {
        self.next_check_time = MonotonicTime::default();
    }

    pub(crate) fn add_failed_read(&mut self, leadership: Leadership, result: StoreResult) {
        self.failed_reads.push((leadership, result));
        self.request_check();
    }

    pub(crate) fn run_due_check(
        &mut self,
        stores: &mut StoreSet,
        shards: &mut LedShards,
        context: &mut Context,
    ) {
        if context.now < self.next_check_time && context.conditions.disk_space == self.disk_space {
            return;
        }
        self.next_check_time = context.now + CHECK_INTERVAL;
        self.disk_space = context.conditions.disk_space;
        let position = context.logs.physical.get_unconfirmed_position();
        if std::mem::replace(&mut self.unconfirmed_position, position) == position {
            context.logs.physical.confirm_last_batch();
        }
        self.suspensions.stop_failed_leaders(context);
        self.usage_meter
            .start_due_measurements(stores.iterate_stores().map(Store::get_id), context);
        self.publish_report(stores, context);
        self.update_shard_spaces(shards, context);
        limit_archived_log(context);
        self.resolve_failed_reads(stores, shards, context);
        stores.start_due_repairs(|shard| shards.0.contains_key(&shard), context);
        stores.iterate_stores().for_each(|store| store.update_log_extension(context));
        let readable_stores = (stores.iterate_stores())
            .filter(|store| store.health.get_condition() != StoreCondition::Damaged);
        let requested = stores.iterate_stores().filter_map(|it| find_due_request(it, context));
        let verifications = Vec::from_iter(requested.chain(
            readable_stores.clone().filter_map(|store| find_due_verification(store, context)),
        ));
        self.scrubber.start_due_read(
            readable_stores.clone().map(Store::get_id),
            &verifications,
            context,
        );
        self.reclaimer.start_due_compaction(readable_stores.map(Store::get_checkpoint), context);
    }

    fn publish_report(&self, stores: &StoreSet, context: &mut Context) {
        let mut report = StorageReport {
            disk_space: self.disk_space,
            is_full: context.is_disk_full(),
            is_exhausted: context.is_disk_exhausted(),
            suspended_groups: self.suspensions.list_groups(context.now),
            outdated_groups: self.suspensions.list_outdated_groups(context),
            ..StorageReport::default()
        };
        for store in stores.iterate_stores() {
            let (group, condition) = (to_group(store.get_id().shard), store.health.get_condition());
            if condition != StoreCondition::Intact {
                report.conditions.insert(group, condition);
            }
            if store.health.is_beyond_repair || store.health.has_lost_ranges {
                report.irreparable_groups.insert(group);
            }
            if let Some(version) = store.health.verified_version
                && condition != StoreCondition::Damaged
            {
                report.verified_versions.insert(group, version);
            }
            if let Some(id) = context.logs.replicator.find_verification_request(group)
                && find_due_request(store, context).is_none()
            {
                report.verification_results.insert(group, (id, !store.health.lacks_keys()));
            }
            report
                .usages
                .extend(self.usage_meter.find_usage(store.get_id().shard).map(|it| (group, it)));
            if store.is_stalled(context) {
                report.stalled_groups.insert(group);
            }
        }
        let server = context.config.server;
        if context.logs.replicator.get_storage_reports().find_report(server) != Some(&report) {
            let servers = (0..context.config.server_count).map(|it| MetadataServerId(it as u8));
            for peer in servers.filter(|&peer| peer != server) {
                context.send_message(peer, TransferMessage::Storage(report.clone()));
            }
            context.logs.replicator.set_storage_report(server, report);
        }
    }

    fn update_shard_spaces(&mut self, shards: &mut LedShards, context: &Context) {
        let previous_spaces = std::mem::take(&mut self.shard_spaces);
        for (&shard, led) in &mut shards.0 {
            let leadership = Leadership { shard, epoch: led.epoch };
            let space = measure_shard_space(shard, context);
            self.shard_spaces.insert(leadership, space);
            if let Some((free_bytes, total_bytes)) = space
                && previous_spaces.get(&leadership) != Some(&space)
            {
                let call = move |shard: &mut ShardStateMachine| {
                    shard.set_disk_space(free_bytes, total_bytes);
                };
                led.input.push_message(Input::Call(Box::new(call)));
            }
        }
    }

    /// A member with an intact store takes the shard over, and the clients repeat their calls there.
    /// The calls fail only if there is none.
    fn resolve_failed_reads(
        &mut self,
        stores: &mut StoreSet,
        shards: &mut LedShards,
        context: &mut Context,
    ) {
        for (leadership, result) in std::mem::take(&mut self.failed_reads) {
            let Some(led) = shards.find_leadership(leadership) else { continue };
            let shard = leadership.shard;
            let health = &stores.get_store(shard).health;
            let is_recent =
                health.damage_time.is_some_and(|it| context.now - it < SUCCESSOR_TIMEOUT);
            if context.logs.replicator.resign_to_intact_member(to_group(shard)) {
                continue;
            } else if is_recent && context.has_other_member(shard) {
                self.failed_reads.push((leadership, result));
            } else {
                led.input.push_message(Input::StoreResult(result));
            }
        }
    }
}

fn find_due_verification(store: &Store, context: &Context) -> Option<Verification> {
    let entry = context.find_entry(store.get_id().shard)?;
    let version = entry.pending_verification?;
    let is_due = entry.targets.contains(&context.config.server)
        && store.health.verified_version != Some(version);
    is_due
        .then_some(Verification { store: store.get_id(), cause: VerificationCause::Entry(version) })
}

fn find_due_request(store: &Store, context: &Context) -> Option<Verification> {
    let id = context.logs.replicator.find_verification_request(to_group(store.get_id().shard))?;
    let is_due = !store.health.lacks_keys() && store.health.verified_request != Some(id);
    is_due.then_some(Verification { store: store.get_id(), cause: VerificationCause::Request(id) })
}
