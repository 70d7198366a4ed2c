//! The enforcement of quotas. The namespace counts the usage.
//!
//! Each shard counts the inodes that it owns, and stores the counters in its checkpoints. All shards
//! log all limits, so `varve quota set` works while some are down.
//!
//! A shard has a *budget* for each limit, within which it admits growth without a message. When that is
//! used up, it asks all shards for their usage and budgets, and takes what it needs plus the remaining
//! quota divided by four times the count of shards, which for bytes falls to one while only one file
//! grows. Before it refuses a call, it takes back the others' budgets and asks again. An idle cluster
//! sends nothing, and neither does an ID without a limit.
//!
//! Once any byte limit exists, a client asks the file's shard for an *allowance* before it extends a
//! file: a size up to which it may write, which counts as used. The create gives the first 64 KiB,
//! unless the budget is low or the file is in `/`. More takes a round trip for each eightfold
//! size and each 64 MiB, or for each write while it is write-shared. Such a write therefore needs that
//! shard. From format 6, an allowance is durable before its reply, so a successor counts it too.

mod account;
mod limits;
mod query;
mod recount;
mod round;

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_namespace::{Growth, UsageTable};
use varve_proto::{
    Change, ChangeOutput, DataPolicy, Errno, INITIAL_ALLOWANCE_BYTES, InodeId, MonotonicTime,
    NewFile, Node, QuotaKey, ShardId, ShardSet,
};
use varve_txn::WaiterId;

use self::account::Account;
pub(crate) use self::account::QuotaVerdict;
pub(crate) use self::limits::{LimitList, Limits, announce_byte_limits};
pub(crate) use self::query::{list_limited_quotas, run_quota_query};
use self::recount::RecountState;
pub(crate) use self::recount::{UsageScan, handle_scan_step};
use self::round::{LevelReport, LevelRequest, Round};
use crate::LogRecord;
use crate::context::Context;
use crate::task::Task;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaMessage {
    /// A receiver whose limits have another digest answers with `Limits`.
    LimitDigest(u64),
    /// With the `digest` of all the sender's limits, the receiver answers if it has later ones.
    Limits {
        limits: LimitList,
        digest: Option<u64>,
    },
    LevelRequest {
        round_id: u64,
        keys: Vec<LevelRequest>,
    },
    /// In the order of the request's keys.
    LevelResponse {
        round_id: u64,
        reports: Vec<LevelReport>,
    },
}

#[derive(Default)]
pub(crate) struct Quotas {
    pub(crate) limits: Limits,
    /// For the limits that a change or a peer has needed.
    accounts: FxHashMap<QuotaKey, Account>,
    /// The keys of the next round.
    due_keys: BTreeSet<QuotaKey>,
    round: Option<Round>,
    /// They run again at the end of a round.
    waiters: Vec<WaiterId>,
    /// Peers that have left a round unanswered. No round waits for them until they answer one.
    late_peers: ShardSet,
    recount: RecountState,
}

impl Quotas {
    /// Decides on the `growth` of a request that arrived at `arrival_time`. Unless `is_counted`,
    /// the shard's usage will not include it before the next decision.
    fn admit_growth(
        &mut self,
        usage: &UsageTable,
        growth: &Growth,
        is_counted: bool,
        arrival_time: MonotonicTime,
    ) -> QuotaVerdict {
        let mut verdict = QuotaVerdict::Admit;
        for (key, amount) in growth.iterate_amounts() {
            let Some(limit) = self.limits.find_value(key) else { continue };
            let account = self.accounts.entry(key).or_default();
            let level = usage.get_level(key);
            match account.judge_growth(level, amount, limit, arrival_time) {
                QuotaVerdict::Admit => {}
                QuotaVerdict::Refuse => return QuotaVerdict::Refuse,
                QuotaVerdict::Wait => {
                    self.due_keys.insert(key);
                    verdict = QuotaVerdict::Wait;
                }
            }
        }
        if verdict == QuotaVerdict::Admit && !is_counted {
            for (key, amount) in growth.iterate_amounts() {
                self.accounts.entry(key).and_modify(|it| it.ceiling -= i128::from(amount));
            }
        }
        verdict
    }

    /// Returns by how much `growth`, which no call needs yet, exceeds half of a budget. The other half
    /// stays for the shard's other writers.
    fn compute_shortfall(&self, usage: &UsageTable, growth: &Growth) -> u64 {
        let compute_shortfall = |(key, amount): (_, u64)| {
            self.limits.find_value(key)?;
            let ceiling = self.accounts.get(&key).map_or(0, |account| account.ceiling);
            let budget = (ceiling - usage.get_level(key)).max(0);
            u64::try_from(i128::from(amount) - budget / 2).ok()
        };
        growth.iterate_amounts().filter_map(compute_shortfall).max().unwrap_or(0)
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        match &self.round {
            Some(round) => round.deadline,
            None => {
                let times = self.due_keys.iter().map(|key| self.get_round_time(key));
                times.min().unwrap_or(MonotonicTime::NEVER)
            }
        }
    }

    /// Returns the earliest start of a round for `key`.
    fn get_round_time(&self, key: &QuotaKey) -> MonotonicTime {
        self.accounts.get(key).map(Account::get_round_time).unwrap_or_default()
    }
}

/// Decides on the `growth` of a change that times out at `deadline`, and that commits or is shipped
/// directly after an `Admit`.
#[inline]
pub(crate) fn admit_change(
    context: &mut Context,
    growth: &Growth,
    is_local: bool,
    deadline: MonotonicTime,
) -> QuotaVerdict {
    if context.quotas.limits.is_empty() {
        return QuotaVerdict::Admit;
    }
    let arrival_time = context.compute_arrival_time(deadline);
    let namespace = &mut context.database.namespace;
    let verdict = context.quotas.admit_growth(&namespace.usage, growth, is_local, arrival_time);
    if let (QuotaVerdict::Admit, Some((inode, size))) = (verdict, growth.reservation) {
        namespace.reserve_size(inode, size);
        log_reservations(context, &[inode]);
    }
    verdict
}

/// Returns the record of the reservations of `files`, unless there is no file or `active_version` has no such record.
pub(crate) fn create_reservation_record(
    usage: &UsageTable,
    active_version: u32,
    files: &[InodeId],
) -> Option<LogRecord> {
    (active_version >= 6 && !files.is_empty())
        .then(|| LogRecord::QuotaReservations(usage.export_reservations(files)))
}

fn log_reservations(context: &mut Context, files: &[InodeId]) {
    let usage = &context.database.namespace.usage;
    if let Some(record) = create_reservation_record(usage, context.active_version, files) {
        context.outbox.append_record(&record);
    }
}

/// Replays the allowance that a create with `result` has granted. It has no record of its own.
#[inline]
pub(crate) fn restore_initial_allowance(
    context: &mut Context,
    result: &Result<ChangeOutput, Errno>,
) {
    if let Ok(ChangeOutput::CreatedWithAllowance { file, .. }) = result
        && context.active_version >= 6
    {
        context.database.namespace.reserve_size(file.inode, INITIAL_ALLOWANCE_BYTES);
    }
}

/// Adds an allowance to the `output` of a one-shard `change` with `growth`, if that creates a leased
/// file and the budgets suffice. Returns the file, whose size the caller reserves after the commit.
#[inline]
pub(crate) fn add_initial_allowance(
    context: &Context,
    change: &Change,
    growth: Option<Growth>,
    output: &mut ChangeOutput,
) -> Option<InodeId> {
    let (quotas, usage) = (&context.quotas, &context.database.namespace.usage);
    if !matches!(change, Change::Create { file: NewFile::LeasedRegular { .. }, .. })
        || !quotas.limits.has_byte_limits()
        || quotas.compute_shortfall(usage, &growth?.with_bytes(INITIAL_ALLOWANCE_BYTES)) > 0
    {
        return None;
    }
    let (file, permissions, time, policy) = match *output {
        ChangeOutput::Created { node: Node::File(file), permissions, time } => {
            (file, permissions, time, DataPolicy::default())
        }
        ChangeOutput::CreatedWithPolicy { file, permissions, time, policy } => {
            (file, permissions, time, policy)
        }
        _ => return None,
    };
    *output = ChangeOutput::CreatedWithAllowance { file, permissions, time, policy };
    Some(file.inode)
}

/// Suspends `task`, which got [`QuotaVerdict::Wait`], until a round ends or until `deadline`.
pub(crate) fn wait_for_round(context: &mut Context, task: Task, deadline: MonotonicTime) {
    let waiter = context.tasks.suspend_task(task, deadline);
    context.quotas.waiters.push(waiter);
}

pub(crate) fn handle_tick(context: &mut Context) {
    round::advance_round(context);
    recount::advance_recount(context);
}

/// Called every few seconds.
pub(crate) fn run_sweep(context: &mut Context) {
    let files = context.database.namespace.remove_expired_reservations();
    log_reservations(context, &files);
    context.quotas.recount.allow_retry();
    limits::compare_changed_limits(context);
}

/// Called when `peer` has become reachable or unreachable.
pub(crate) fn handle_reachability(context: &mut Context, peer: ShardId) {
    if context.membership.is_reachable(peer) {
        limits::send_digest(context, peer.into());
        round::repeat_request(context, peer);
    }
    round::advance_round(context);
}

pub(crate) fn handle_message(context: &mut Context, peer: ShardId, message: QuotaMessage) {
    match message {
        QuotaMessage::LimitDigest(digest) => limits::handle_digest(context, peer, digest),
        QuotaMessage::Limits { limits, digest } => {
            limits::handle_limits(context, peer, limits, digest)
        }
        QuotaMessage::LevelRequest { round_id, keys } => {
            round::answer_request(context, peer, round_id, &keys)
        }
        QuotaMessage::LevelResponse { round_id, reports } => {
            round::handle_response(context, peer, round_id, &reports)
        }
    }
}

fn send_message(context: &mut Context, peers: ShardSet, message: QuotaMessage) {
    let (peers, message) = (peers - context.id.into(), crate::PeerMessage::Quota(message));
    context.counters.quota_message_count += peers.len() as u64;
    context.outbox.send_to_peers(peers, &message, varve_txn::SendPolicy::Immediate);
}
