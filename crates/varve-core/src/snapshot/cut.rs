//! One shard's part in a cut: it enters the next epoch, holds new changes until all shards have
//! entered it, and seals the previous epoch.
//!
//! Without the hold, a snapshot could have a change on a shard that enters late, and lack an
//! earlier change on a shard that enters early.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{CATALOG_SHARD, MonotonicTime, ShardId, SnapshotEpoch};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use super::seal::is_ready_to_seal;
use super::{SnapshotMessage, SnapshotRecord, log_record, send_message};
use crate::TransactionRecord;
use crate::context::Context;
use crate::task::Task;

/// The longest wait of a change for the release. The cut then fails, and is repeated.
const HOLD_TIMEOUT: Duration = Duration::from_millis(80);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutState {
    /// The shard has started no change since it entered the epoch.
    Holding,
    /// It has held its changes until the release, and waits to seal.
    Released,
    Sealed,
    Failed,
}

#[derive(Default)]
struct Hold {
    /// Set by the first change that waits.
    deadline: Option<MonotonicTime>,
    waiters: Vec<WaiterId>,
}

/// All of it is volatile, so a restart fails the cut.
#[derive(Default)]
pub(super) struct Cut {
    hold: Option<Hold>,
    /// The attempt that has found this shard holding in the current epoch.
    attempt: Option<(u64, CutState)>,
    /// The next check of `is_ready_to_seal`.
    pub(super) seal_time: Option<MonotonicTime>,
}

fn get_state(context: &Context, attempt: u64) -> CutState {
    let current = context.snapshots.cut.attempt.filter(|(id, _)| *id == attempt);
    current.map_or(CutState::Failed, |(_, state)| state)
}

fn send_report(context: &mut Context, receiver: ShardId, attempt: u64) {
    let (state, shard_count) =
        (get_state(context, attempt), context.membership.get_all_shards().len());
    let policy =
        if state == CutState::Sealed { SendPolicy::AfterSync } else { SendPolicy::Immediate };
    send_message(
        context,
        receiver,
        SnapshotMessage::Report { attempt, state, shard_count },
        policy,
    );
}

fn enter_epoch(context: &mut Context, epoch: SnapshotEpoch) {
    if epoch > context.database.namespace.get_snapshot_epoch() {
        log_record(context, SnapshotRecord::Epoch(epoch));
        let cut = &mut context.snapshots.cut;
        // Changes that are already waiting keep their deadline.
        *cut = Cut { hold: Some(cut.hold.take().unwrap_or_default()), ..Cut::default() };
    }
}

fn end_hold(context: &mut Context) {
    let hold = context.snapshots.cut.hold.take();
    context.tasks.woken.extend(hold.into_iter().flat_map(|hold| hold.waiters));
}

/// Returns until when a change that is about to start must wait, if it must.
#[inline]
pub(crate) fn find_hold_deadline(context: &mut Context) -> Option<MonotonicTime> {
    let now = context.now.monotonic;
    let deadline = *context.snapshots.cut.hold.as_mut()?.deadline.get_or_insert(now + HOLD_TIMEOUT);
    if now < deadline {
        return Some(deadline);
    }
    record_mark("snapshot_hold_expired");
    context.snapshots.cut.attempt = None;
    end_hold(context);
    None
}

/// `deadline` is the result of [`find_hold_deadline`].
pub(crate) fn wait_for_release(context: &mut Context, task: Task, deadline: MonotonicTime) {
    let waiter = context.tasks.suspend_task(task, deadline);
    context.snapshots.cut.hold.as_mut().expect("the shard holds its changes").waiters.push(waiter);
}

/// Returns whether this participant may prepare `record`. The shard that is behind catches up.
#[inline]
pub(crate) fn accept_record_epoch(context: &mut Context, record: &TransactionRecord) -> bool {
    let epoch = context.database.namespace.get_snapshot_epoch();
    if record.get_epoch() < epoch {
        record_mark("refused_for_ended_epoch");
        let marker = SnapshotMessage::Marker { epoch, attempt: None };
        send_message(context, record.header.id.coordinator, marker, SendPolicy::Immediate);
        return false;
    }
    enter_epoch(context, record.get_epoch());
    true
}

pub(super) fn handle_marker(
    context: &mut Context,
    sender: ShardId,
    epoch: SnapshotEpoch,
    attempt: Option<u64>,
) {
    enter_epoch(context, epoch);
    let Some(attempt) = attempt else { return };
    let own_epoch = context.database.namespace.get_snapshot_epoch();
    if own_epoch > epoch {
        let marker = SnapshotMessage::Marker { epoch: own_epoch, attempt: None };
        send_message(context, CATALOG_SHARD, marker, SendPolicy::Immediate);
    } else if context.snapshots.cut.hold.is_some() {
        context.snapshots.cut.attempt = Some((attempt, CutState::Holding));
    }
    send_report(context, sender, attempt);
}

pub(super) fn handle_release(context: &mut Context, attempt: u64) {
    if get_state(context, attempt) != CutState::Holding {
        return send_report(context, CATALOG_SHARD, attempt);
    }
    end_hold(context);
    context.snapshots.cut.attempt = Some((attempt, CutState::Released));
    context.snapshots.cut.seal_time = Some(context.now.monotonic);
    try_seal(context);
}

pub(super) fn handle_cancellation(context: &mut Context, attempt: u64) {
    if get_state(context, attempt) != CutState::Failed {
        end_hold(context);
        context.snapshots.cut = Cut::default();
    }
}

pub(super) fn try_seal(context: &mut Context) {
    let now = context.now.monotonic;
    let is_due = context.snapshots.cut.seal_time.take_if(|time| *time <= now).is_some();
    let (true, Some((attempt, _))) = (is_due, context.snapshots.cut.attempt) else { return };
    let epoch = context.database.namespace.get_snapshot_epoch().get_previous();
    if !context.database.namespace.get_retention().includes_epoch(epoch) {
        context.snapshots.cut.attempt = None;
    } else if is_ready_to_seal(context, epoch) {
        log_record(context, SnapshotRecord::Sealed(epoch));
        context.snapshots.cut.attempt = Some((attempt, CutState::Sealed));
    } else {
        context.snapshots.cut.seal_time = Some(now + SEAL_POLL_INTERVAL);
        return;
    }
    send_report(context, CATALOG_SHARD, attempt);
}
