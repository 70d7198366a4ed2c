//! Decides when this server starts, installs and gives up the copies that it receives.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LogPosition, MetadataServerId, MonotonicTime, ShardId, StoreGeneration};
use varve_replica::StoreCondition;
use varve_txn::coverage::record_mark;

use crate::backoff::Backoff;
use crate::context::Context;
use crate::copy::{CopyProgress, CopyPurpose, CopyState, IncomingCopy};
use crate::shard_logs::to_group;
use crate::store::Store;
use crate::{Job, Notice, StoreId};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_COPY_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_UNREADABLE_RETRY_DELAY: Duration = Duration::from_secs(20);
const MAX_REPAIR_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A complete repair waits this long for the replica's log to reach it.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct ShardAttempts {
    /// The source of a copy that the replicator awaits, and that has not started.
    requested_source: Option<MetadataServerId>,
    copies: Backoff,
    /// When a copy first met keys that no source could read.
    unreadable_time: Option<MonotonicTime>,
    /// Also counts successes, because a failure that every copy has would repeat them forever.
    repairs: Backoff,
}

/// The replicator is told exactly once of the end of each copy that it has requested.
pub(crate) struct Rebuilds {
    copies: Vec<IncomingCopy>,
    attempts: BTreeMap<ShardId, ShardAttempts>,
    /// The new stores of interrupted copies, which the next attempts resume.
    partial_copies: BTreeMap<ShardId, (StoreId, CopyProgress)>,
    last_generation: StoreGeneration,
}

impl Rebuilds {
    /// `incarnation` is random, so no generation equals one from before the restart.
    pub(crate) fn new(incarnation: u64) -> Self {
        let last_generation = StoreGeneration(incarnation >> 1);
        Self {
            copies: Vec::new(),
            attempts: BTreeMap::new(),
            partial_copies: BTreeMap::new(),
            last_generation,
        }
    }

    /// Keeps the new store of an interrupted copy, or deletes it if that cannot be resumed.
    pub(crate) fn add_partial_copy(
        &mut self,
        store: StoreId,
        progress: Option<CopyProgress>,
        context: &mut Context,
    ) {
        let unused_store = match progress.filter(CopyProgress::is_resumable) {
            Some(progress) => {
                self.partial_copies.insert(store.shard, (store, progress)).map(|it| it.0)
            }
            None => Some(store),
        };
        context.jobs.extend(unused_store.map(Job::DeleteStore));
    }

    fn delete_unneeded_partial_copies(&mut self, context: &mut Context) {
        let server = context.config.server;
        let is_unneeded = |&shard: &ShardId, _: &mut _| {
            let entry = context.find_entry(shard);
            context.is_disk_full()
                || !entry.is_some_and(|it| it.targets.contains(&server) && !it.has_member(server))
        };
        let copies = Vec::from_iter(self.partial_copies.extract_if(.., is_unneeded));
        context.jobs.extend(copies.into_iter().map(|(_, (store, _))| Job::DeleteStore(store)));
    }

    pub(crate) fn allocate_store_id(&mut self, shard: ShardId) -> StoreId {
        self.last_generation.0 += 1;
        StoreId { shard, generation: self.last_generation }
    }

    pub(crate) fn find_copy(&mut self, target: StoreId) -> Option<&mut IncomingCopy> {
        self.copies.iter_mut().find(|copy| copy.target == target)
    }

    pub(crate) fn find_writing_copy(&mut self, store: StoreId) -> Option<&mut IncomingCopy> {
        self.copies.iter_mut().find(|copy| copy.store == store)
    }

    pub(crate) fn is_copying(&self, shard: ShardId) -> bool {
        self.copies.iter().any(|copy| copy.target.shard == shard)
            || self.is_replacing_replica(shard)
    }

    pub(crate) fn is_replacing_replica(&self, shard: ShardId) -> bool {
        self.copies.iter().any(|it| it.target.shard == shard && it.purpose != CopyPurpose::Repair)
            || self.attempts.get(&shard).is_some_and(|it| it.requested_source.is_some())
    }

    /// Returns whether a repair is about to reach the old store, which must then not advance.
    pub(crate) fn is_repair_finishing(&self, shard: ShardId) -> bool {
        self.copies.iter().any(|copy| {
            copy.target.shard == shard
                && copy.purpose == CopyPurpose::Repair
                && matches!(
                    copy.get_state(),
                    CopyState::ReadingTables | CopyState::DeletingProgress | CopyState::Complete(_)
                )
        })
    }

    /// Carries out `Effect::FetchCopy`.
    pub(crate) fn request_copy(&mut self, shard: ShardId, source: MetadataServerId) {
        self.abort_repair(shard);
        let previous = self.attempts.entry(shard).or_default().requested_source.replace(source);
        assert!(previous.is_none(), "shard {shard} is being copied");
    }

    /// Carries out `Effect::CancelCopy`.
    pub(crate) fn cancel_copy(&mut self, shard: ShardId, context: &mut Context) {
        if self.attempts.remove(&shard).is_some_and(|it| it.requested_source.is_some()) {
            context.logs.replicator.abort_copy(to_group(shard));
        }
        for copy in self.copies.iter_mut().filter(|copy| copy.target.shard == shard) {
            copy.interrupt_copy("the cluster map has changed");
        }
    }

    pub(crate) fn abort_repair(&mut self, shard: ShardId) {
        let copies = self.copies.iter_mut().filter(|copy| copy.target.shard == shard);
        for copy in copies.filter(|copy| copy.purpose == CopyPurpose::Repair) {
            copy.abort_copy("the whole replica is being replaced or removed");
        }
    }

    pub(crate) fn handle_disconnection(&mut self, peer: MetadataServerId, context: &mut Context) {
        for copy in &mut self.copies {
            copy.close_sources(|source| source == peer, context);
        }
        // A server that has returned may have the keys that a repair lacked.
        for attempts in self.attempts.values_mut().filter(|_| context.is_connected(peer)) {
            attempts.repairs = Backoff::default();
        }
    }

    /// Starts to repair `store`, which this server does not lead, if that is due and can succeed.
    pub(crate) fn start_due_repair(&mut self, store: &Store, context: &mut Context) {
        let (shard, server) = (store.get_id().shard, context.config.server);
        let mut sources = context.iterate_members(shard).filter(|&member| member != server);
        let has_source = match store.health.get_condition() {
            StoreCondition::Intact => false,
            StoreCondition::Damaged => sources.any(|source| context.is_connected(source)),
            StoreCondition::Incomplete => sources.any(|source| {
                context.is_connected(source)
                    && context.get_condition(source, shard) == StoreCondition::Intact
            }),
        };
        drop(sources);
        if !has_source || store.health.is_unusable || self.is_copying(shard) {
            return;
        }
        let repairs = self.attempts.entry(shard).or_default().repairs;
        let is_repairing = self.copies.iter().any(|copy| copy.purpose == CopyPurpose::Repair);
        if context.now < repairs.retry_time || is_repairing || context.is_disk_full() {
            return;
        }
        // Followers can reach the leader's checkpoint. If that has failed, they may share another.
        let leader = context.find_leader(shard).map(|hint| hint.server);
        let mut sources =
            Vec::from_iter(context.iterate_members(shard).filter(|&it| context.is_connected(it)));
        sources.sort_by_key(|&source| (source == server, Some(source) != leader));
        let source = sources[repairs.failure_count as usize % sources.len()];
        // The log below the store's checkpoint is trimmed, so an older copy cannot be installed.
        self.start_copy(shard, CopyPurpose::Repair, source, store.get_point().position, context);
    }

    fn start_copy(
        &mut self,
        shard: ShardId,
        purpose: CopyPurpose,
        source: MetadataServerId,
        min_position: LogPosition,
        context: &mut Context,
    ) {
        let target = self.allocate_store_id(shard);
        let is_new_replica = purpose != CopyPurpose::Repair;
        let partial_copy = is_new_replica.then(|| self.partial_copies.remove(&shard)).flatten();
        let mut text = format!("copying shard {shard} from server {source}");
        if partial_copy.is_some() {
            record_mark("copy_resumed");
            text.push_str(", from where the previous attempt was interrupted");
        }
        self.copies.push(IncomingCopy::start_copy(
            target,
            purpose,
            source,
            min_position,
            partial_copy,
            context,
        ));
        context.notices.push_back(Notice::Info(text));
    }

    /// Starts the due requests and writes, and removes the copies that have failed.
    pub(crate) fn advance_copies(
        &mut self,
        stores: &mut BTreeMap<ShardId, Store>,
        context: &mut Context,
    ) {
        while let Some((shard, purpose, source)) = self.take_due_request(context) {
            self.start_copy(shard, purpose, source, LogPosition::default(), context);
        }
        for copy in &mut self.copies {
            copy.advance_copy(context);
            if let CopyState::Complete(time) = *copy.get_state()
                && copy.purpose == CopyPurpose::Repair
            {
                let group = to_group(copy.target.shard);
                context.logs.replicator.record_peer_checkpoint(group, copy.get_point());
                if context.now - time >= INSTALL_TIMEOUT {
                    copy.abort_copy(
                        "this server leads the shard, or its log does not continue the copy",
                    );
                }
            }
        }
        let has_failed = |copy: &mut IncomingCopy| {
            !copy.is_writing()
                && matches!(copy.get_state(), CopyState::Unreadable { .. } | CopyState::Aborted(_))
        };
        for mut copy in Vec::from_iter(self.copies.extract_if(.., has_failed)) {
            let shard = copy.target.shard;
            let attempts = self.attempts.entry(shard).or_default();
            let mut max_delay = MAX_COPY_RETRY_DELAY;
            let cause = match copy.get_state() {
                CopyState::Aborted(cause) => cause,
                state => {
                    attempts.unreadable_time.get_or_insert(context.now);
                    max_delay = MAX_UNREADABLE_RETRY_DELAY;
                    if let Some(store) = stores.get_mut(&shard) {
                        store.health.is_beyond_repair =
                            *state == CopyState::Unreadable { has_all_members: true };
                    }
                    "some keys are damaged on every source"
                }
            };
            let text = format!("the copy of shard {shard} has failed: {cause}");
            context.notices.push_back(Notice::Error(text));
            copy.close_sources(|_| true, context);
            if copy.purpose == CopyPurpose::Repair {
                attempts.repairs.record_failure(
                    context.now,
                    MIN_RETRY_DELAY,
                    MAX_REPAIR_RETRY_DELAY,
                );
            } else {
                attempts.copies.record_failure(context.now, MIN_RETRY_DELAY, max_delay);
                context.logs.replicator.abort_copy(to_group(shard));
            }
            self.add_partial_copy(copy.store, copy.take_progress(), context);
        }
        self.delete_unneeded_partial_copies(context);
    }

    /// A copy must not use the reserve, so it waits for space or for its cancellation.
    fn take_due_request(
        &mut self,
        context: &Context,
    ) -> Option<(ShardId, CopyPurpose, MetadataServerId)> {
        self.attempts.iter_mut().find_map(|(&shard, attempts)| {
            let is_due = context.now >= attempts.copies.retry_time && !context.is_disk_full();
            let source = attempts.requested_source.take_if(|_| is_due)?;
            // A server that reboots may return with the keys, which a new replica would displace.
            let delay = context.config.settings.replication.rebuild_delay;
            let requires_all_replicas =
                attempts.unreadable_time.is_none_or(|it| context.now - it < delay);
            Some((shard, CopyPurpose::NewReplica { requires_all_replicas }, source))
        })
    }

    /// Removes a complete copy, which the caller installs. A repair needs `can_replace_store`.
    pub(crate) fn take_complete_copy(
        &mut self,
        can_replace_store: impl Fn(&IncomingCopy, &Context) -> bool,
        context: &mut Context,
    ) -> Option<IncomingCopy> {
        let index = self.copies.iter().position(|copy| {
            matches!(copy.get_state(), CopyState::Complete(_))
                && (copy.purpose != CopyPurpose::Repair || can_replace_store(copy, context))
        })?;
        let mut copy = self.copies.remove(index);
        assert!(!copy.is_writing(), "{} is complete before its last write", copy.target);
        copy.close_sources(|_| true, context);
        let attempts = self.attempts.entry(copy.target.shard).or_default();
        *attempts = ShardAttempts { repairs: attempts.repairs, ..ShardAttempts::default() };
        if copy.purpose == CopyPurpose::Repair {
            attempts.repairs.record_failure(context.now, MIN_RETRY_DELAY, MAX_REPAIR_RETRY_DELAY);
        }
        Some(copy)
    }
}
