//! Makes a cut for each pending snapshot, on `CATALOG_SHARD`.
//!
//! An attempt is volatile. It starts only while all shards are reachable, and any failure leads to
//! a new one with a later epoch. So every complete snapshot is of one instant. After a failure, the
//! servers take turns to collect the holds, until one has no slow link.

use std::time::Duration;

use varve_proto::{
    CATALOG_SHARD, MonotonicTime, ShardId, ShardSet, SnapshotCut, SnapshotEpoch, Timestamp,
};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use super::catalog::change_catalog;
use super::{CutState, SnapshotMessage, send_message};
use crate::context::Context;
use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::task::Task;

/// The pause after a failed attempt. It doubles, because each attempt delays changes.
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The period of the checks for reachable shards, and of repeated releases.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Attempt {
    id: u64,
    snapshot_id: u64,
    /// The epoch that the cut ends.
    epoch: SnapshotEpoch,
    time: Timestamp,
    shards: ShardSet,
    /// The shards that have not reported `awaited_state`.
    awaited_shards: ShardSet,
    awaited_state: CutState,
    /// For the states `Holding` and, from a delegate, `Released`, whose reports are not repeated.
    hold_deadline: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Driver {
    attempt: Option<Attempt>,
    /// `None` while there is no work.
    pub(super) deadline: Option<MonotonicTime>,
    failure_count: u32,
    /// The shards of the servers that have had their turn since the last success.
    tried_shards: ShardSet,
    /// The queries that wait for a change of the catalog. Some may have resumed.
    waiters: Vec<WaiterId>,
}

/// Suspends a `CatalogRequest::Await`. At its deadline, it names a shard that the cut waits for.
pub(super) fn wait_for_completion(context: &mut Context, task: QueryTask) {
    let deadline = task.deadline;
    if context.now.monotonic < deadline {
        let waiter = context.tasks.suspend_task(Task::Query(Box::new(task)), deadline);
        let waiters = &mut context.snapshots.driver.waiters;
        waiters.retain(|waiter| context.tasks.get_task(*waiter).is_some());
        return waiters.push(waiter);
    }
    let attempt = context.snapshots.driver.attempt.as_ref();
    let awaited_shard = attempt.and_then(|attempt| attempt.awaited_shards.get_first());
    let shard = list_unreachable_shards(context).get_first().or(awaited_shard);
    let failure = ReadFailure::Unavailable(shard.unwrap_or(context.id));
    task.origin.send_response(context, Err(failure), SendPolicy::Immediate);
}

fn list_unreachable_shards(context: &Context) -> ShardSet {
    context.membership.get_all_shards() - context.membership.get_reachable()
}

pub(super) fn handle_catalog_change(context: &mut Context) {
    let driver = &mut context.snapshots.driver;
    context.tasks.woken.extend(driver.waiters.drain(..));
    driver.deadline.get_or_insert(context.now.monotonic);
}

pub(super) fn advance_driver(context: &mut Context) {
    let (now, driver) = (context.now.monotonic, &mut context.snapshots.driver);
    if context.id != CATALOG_SHARD || driver.deadline.is_some_and(|deadline| now < deadline) {
        return;
    }
    driver.deadline = Some(now + POLL_INTERVAL);
    let pending_id = context.snapshots.catalog.find_pending().map(|snapshot| snapshot.id);
    match context.snapshots.driver.attempt {
        None => start_attempt(context, pending_id),
        Some(Attempt { snapshot_id, .. }) if pending_id != Some(snapshot_id) => {
            fail_attempt(context)
        }
        Some(Attempt { awaited_state: CutState::Sealed, id, awaited_shards, .. }) => {
            let release = SnapshotMessage::Release { attempt: id };
            send_message(context, awaited_shards, release, SendPolicy::Immediate);
        }
        Some(Attempt { hold_deadline, .. }) if now >= hold_deadline => fail_attempt(context),
        Some(_) => {}
    }
}

fn start_attempt(context: &mut Context, snapshot_id: Option<u64>) {
    // The epochs of failed attempts get no snapshot, so the shards can drop their rows.
    let epoch = context.database.namespace.get_snapshot_epoch();
    if context.snapshots.catalog.bound < epoch {
        change_catalog(context, |catalog| catalog.bound = epoch);
    }
    let Some(snapshot_id) = snapshot_id else {
        (context.snapshots.driver.deadline, context.snapshots.driver.failure_count) = (None, 0);
        return;
    };
    if !list_unreachable_shards(context).is_empty() {
        return record_mark("snapshot_waited_for_shard");
    }
    let (id, shards) = (context.tasks.allocate_id().0, context.membership.get_all_shards());
    let collector = choose_collector(context, shards);
    let (awaited_shards, awaited_state) = match collector {
        CATALOG_SHARD => (shards, CutState::Holding),
        _ => (collector.into(), CutState::Released),
    };
    context.snapshots.driver.attempt = Some(Attempt {
        id,
        snapshot_id,
        epoch,
        time: context.now.wall,
        shards,
        awaited_shards,
        awaited_state,
        hold_deadline: context.now.monotonic + context.settings.request_timeout,
    });
    let message = match collector {
        CATALOG_SHARD => SnapshotMessage::Marker { epoch: epoch.get_next(), attempt: Some(id) },
        _ => SnapshotMessage::Delegate { epoch: epoch.get_next(), attempt: id, shards },
    };
    send_message(context, awaited_shards, message, SendPolicy::Immediate);
}

/// Returns the shard that sends the next attempt's markers and release.
fn choose_collector(context: &mut Context, shards: ShardSet) -> ShardId {
    let driver = &mut context.snapshots.driver;
    if driver.failure_count == 0
        || context.active_version < 6
        || driver.tried_shards.contains_all(shards)
    {
        driver.tried_shards = ShardSet::EMPTY;
    }
    let collector = (shards - driver.tried_shards).get_first().unwrap_or(CATALOG_SHARD);
    let colocated_shards = context.database.engine.get_topology().get_colocated(collector);
    driver.tried_shards = driver.tried_shards | colocated_shards | collector.into();
    collector
}

fn fail_attempt(context: &mut Context) {
    record_mark("snapshot_cut_repeated");
    let driver = &mut context.snapshots.driver;
    let Attempt { id, shards, .. } = driver.attempt.take().expect("an attempt is running");
    let backoff = (FIRST_BACKOFF * (1 << driver.failure_count.min(10))).min(MAX_BACKOFF);
    driver.failure_count += 1;
    driver.deadline = Some(context.now.monotonic + backoff);
    send_message(context, shards, SnapshotMessage::Cancel { attempt: id }, SendPolicy::Immediate);
}

pub(super) fn handle_report(
    context: &mut Context,
    shard: ShardId,
    attempt_id: u64,
    state: CutState,
    shard_count: usize,
) {
    let driver = &mut context.snapshots.driver;
    let Some(attempt) = driver.attempt.as_mut().filter(|it| it.id == attempt_id) else { return };
    if !attempt.awaited_shards.contains(shard) {
        return;
    }
    // A shard that the driver does not know of may already hold directories.
    if state == CutState::Failed || shard_count > attempt.shards.len() {
        return fail_attempt(context);
    }
    if state == attempt.awaited_state {
        attempt.awaited_shards.remove(shard);
    }
    if !attempt.awaited_shards.is_empty() {
        return;
    }
    if state == CutState::Sealed {
        return complete_snapshot(context);
    }
    let shards = attempt.shards;
    (attempt.awaited_shards, attempt.awaited_state) = (shards, CutState::Sealed);
    let release = SnapshotMessage::Release { attempt: attempt_id };
    send_message(context, shards, release, SendPolicy::Immediate);
}

fn complete_snapshot(context: &mut Context) {
    let driver = &mut context.snapshots.driver;
    let Attempt { snapshot_id, epoch, time, shards, .. } =
        driver.attempt.take().expect("an attempt is running");
    (driver.failure_count, driver.deadline) = (0, Some(context.now.monotonic));
    change_catalog(context, |catalog| {
        let pending = catalog.snapshots.iter_mut().find(|it| it.cut.is_none());
        // A peer's catalog may have raised the bound, if this shard has lost its own.
        if let Some(snapshot) = pending.filter(|it| it.id == snapshot_id && catalog.bound <= epoch)
        {
            snapshot.time = time;
            snapshot.cut = Some(SnapshotCut { epoch, shard_count: shards.len() });
            catalog.bound = epoch.get_next();
        }
    });
}
