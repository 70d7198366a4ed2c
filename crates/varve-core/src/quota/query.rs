//! The answers to [`QuotaQuery`].

use varve_namespace::{Action, ReadError, get_inode_lock};
use varve_proto::{
    CapabilitySet, Errno, FileGeneration, InodeId, MAX_FILE_BYTES, MonotonicTime,
    QUOTA_PAGE_LENGTH, QueryOutput, Quota, QuotaId, QuotaQuery, QuotaResource,
};
use varve_txn::{LockMode, SendPolicy};

use super::limits::set_limits;
use super::{QuotaVerdict, log_reservations, wait_for_round};
use crate::context::Context;
use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::task::Task;

/// The allowance of an exclusive lease exceeds the requested size by this multiple of it, within the
/// bounds below, if the budget permits. Each request waits for a log write.
const SPARE_FACTOR: u64 = 7;
const MIN_SPARE_BYTES: u64 = 64 << 10;
const MAX_SPARE_BYTES: u64 = 64 << 20;

/// Why a query has no answer yet, or fails.
enum Obstacle {
    Read(ReadError),
    Round,
    /// A prepared transaction changes the charge of this inode.
    Transaction(InodeId),
    Recount,
}

impl<T: Into<ReadError>> From<T> for Obstacle {
    fn from(error: T) -> Self {
        Self::Read(error.into())
    }
}

pub(crate) fn run_quota_query(context: &mut Context, task: QueryTask, query: &QuotaQuery) {
    let (deadline, now) = (task.deadline, context.now.monotonic);
    let result = match evaluate_query(context, &task, query) {
        Ok(output) => Ok(output),
        Err(Obstacle::Read(ReadError::Errno(errno))) => Err(ReadFailure::Errno(errno)),
        Err(Obstacle::Read(ReadError::Miss(key))) => {
            return context.wait_for_load(Task::Query(task.into()), key);
        }
        Err(Obstacle::Round) if now < deadline => {
            return wait_for_round(context, Task::Query(task.into()), deadline);
        }
        Err(Obstacle::Transaction(inode)) => {
            let locks = [(get_inode_lock(inode), LockMode::Read)].into();
            let conflict = context.database.locks.find_conflict(&locks, now);
            let conflict = conflict.expect("a prepared transaction has locked its inodes");
            match context.find_blocking_shard(&conflict, deadline) {
                Some(shard) => Err(ReadFailure::Unavailable(shard)),
                None => {
                    return context.wait_for_lock(Task::Query(task.into()), &conflict, deadline);
                }
            }
        }
        Err(Obstacle::Round | Obstacle::Recount) => Err(ReadFailure::Unavailable(context.id)),
    };
    let policy = match query {
        QuotaQuery::ReserveSize { .. } if context.active_version < 6 => SendPolicy::Immediate,
        _ => SendPolicy::AfterSync,
    };
    task.origin.send_response(context, result, policy);
}

fn evaluate_query(
    context: &mut Context,
    task: &QueryTask,
    query: &QuotaQuery,
) -> Result<QueryOutput, Obstacle> {
    let arrival_time = context.compute_arrival_time(task.deadline);
    let is_administrator = task.caller.has_global_capability(CapabilitySet::SYS_ADMIN);
    let is_permitted = match *query {
        QuotaQuery::Get(QuotaId::User(uid)) => uid == task.caller.uid,
        QuotaQuery::Get(QuotaId::Group(gid)) => task.caller.is_in_group(gid),
        QuotaQuery::Get(QuotaId::Project(_)) | QuotaQuery::ReserveSize { .. } => true,
        QuotaQuery::List { .. } | QuotaQuery::SetLimits { .. } => false,
    };
    if !is_permitted && !is_administrator {
        return Err(Errno::EPERM.into());
    }
    let ids = match *query {
        QuotaQuery::Get(id) => vec![id],
        QuotaQuery::List { after } => list_ids(context, after),
        QuotaQuery::SetLimits { id: QuotaId::Project(0), .. } => return Err(Errno::EINVAL.into()),
        QuotaQuery::SetLimits { id, byte_limit, inode_limit } => {
            let keys = QuotaResource::ALL.map(|resource| (id, resource));
            set_limits(context, keys.into_iter().zip([byte_limit, inode_limit]).collect())?;
            return Ok(QueryOutput::Quotas(vec![(id, context.quotas.limits.create_quota(id))]));
        }
        QuotaQuery::ReserveSize { inode, generation, size } => {
            let allowed_size = reserve_size(context, (inode, generation), size, arrival_time)?;
            log_reservations(context, &[inode]);
            return Ok(QueryOutput::AllowedSize(allowed_size));
        }
    };
    if !context.database.namespace.usage.is_complete() {
        return Err(Obstacle::Recount);
    } else if let Some(inode) = find_undecided_charge(context, arrival_time) {
        return Err(Obstacle::Transaction(inode));
    }
    Ok(QueryOutput::Quotas(ids.into_iter().map(|id| (id, read_quota(context, id))).collect()))
}

fn read_quota(context: &Context, id: QuotaId) -> Quota {
    let usage = context.database.namespace.usage.get_counters().get_usage(id);
    Quota { usage, ..context.quotas.limits.create_quota(id) }
}

/// Returns the quota of each ID that has a limit, in order.
pub(crate) fn list_limited_quotas(context: &Context) -> Vec<(QuotaId, Quota)> {
    let mut ids = Vec::from_iter(context.quotas.limits.iterate_limited_ids());
    ids.dedup();
    ids.into_iter().map(|id| (id, read_quota(context, id))).collect()
}

fn list_ids(context: &Context, after: Option<QuotaId>) -> Vec<QuotaId> {
    let used_ids = context.database.namespace.usage.get_counters().iterate_entries().map(|it| it.0);
    let ids = used_ids.chain(context.quotas.limits.iterate_limited_ids());
    let mut ids = Vec::from_iter(ids.filter(|id| Some(*id) > after));
    ids.sort_unstable();
    ids.dedup();
    ids.truncate(QUOTA_PAGE_LENGTH);
    ids
}

/// Returns an inode whose charge may change by a transaction that was prepared before `arrival_time`.
/// Its coordinator may have answered already.
fn find_undecided_charge(context: &Context, arrival_time: MonotonicTime) -> Option<InodeId> {
    let prepared = context.database.engine.iterate_prepared().filter(|it| it.since <= arrival_time);
    let actions = prepared.flat_map(|prepared| prepared.record.iterate_updates(context.id));
    let is_owned = |inode: &InodeId| inode.get_owner_shard() == context.id;
    actions.filter_map(Action::get_charged_inode).filter(is_owned).min()
}

fn reserve_size(
    context: &mut Context,
    (inode, generation): (InodeId, FileGeneration),
    size: u64,
    arrival_time: MonotonicTime,
) -> Result<u64, Obstacle> {
    if size > MAX_FILE_BYTES {
        return Err(Errno::EFBIG.into());
    }
    let Context { quotas, database, .. } = context;
    let namespace = &mut database.namespace;
    let growth = namespace.plan_reservation(inode, generation, size)?;
    for (key, _) in growth.iterate_amounts() {
        quotas.accounts.entry(key).and_modify(|account| account.record_writer(inode));
    }
    match quotas.admit_growth(&namespace.usage, &growth, true, arrival_time) {
        QuotaVerdict::Admit => {}
        QuotaVerdict::Refuse => return Err(Errno::EDQUOT.into()),
        QuotaVerdict::Wait => return Err(Obstacle::Round),
    }
    namespace.reserve_size(inode, size);
    if !namespace.usage.has_exclusive_reservation(inode) {
        // No `close` would return spare bytes, and no timeout proves that a write has not used them.
        return Ok(size);
    }
    let spare_size =
        size + size.saturating_mul(SPARE_FACTOR).clamp(MIN_SPARE_BYTES, MAX_SPARE_BYTES);
    let growth = namespace.plan_reservation(inode, generation, spare_size)?;
    let allowed_size = spare_size - quotas.compute_shortfall(&namespace.usage, &growth);
    namespace.reserve_size(inode, allowed_size);
    Ok(allowed_size)
}
