//! Hands the pages of a scan of the usage to a store thread.

use std::time::Duration;

use varve_proto::{CapabilitySet, Errno, MAX_TIME_BOUND_COUNT, Query};
use varve_txn::SendPolicy;

use crate::context::Context;
use crate::listing::Listings;
use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::store::StoreQuery;
use crate::task::Task;

const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// `task` has a `Query::ScanUsage`.
pub(crate) fn start_page_scan(context: &mut Context, listings: &mut Listings, mut task: QueryTask) {
    let Query::ScanUsage { request, .. } = &mut task.query else {
        unreachable!("the caller has matched the query")
    };
    let errno = if !task.caller.has_global_capability(CapabilitySet::SYS_ADMIN) {
        Errno::EPERM
    } else if request.time_bounds.len() > MAX_TIME_BOUND_COUNT {
        Errno::EINVAL
    } else {
        let position =
            *request.checkpoint_position.get_or_insert(context.outbox.get_end_position());
        if request.start.is_some() || context.snapshots.require_checkpoint(position) {
            return listings.start_query(context, task.origin, StoreQuery::Usage(request.clone()));
        }
        let poll_time = context.now.monotonic + CHECKPOINT_POLL_INTERVAL;
        context.tasks.suspend_task(Task::Query(Box::new(task)), poll_time);
        return;
    };
    task.origin.send_response(context, Err(ReadFailure::Errno(errno)), SendPolicy::Immediate);
}
