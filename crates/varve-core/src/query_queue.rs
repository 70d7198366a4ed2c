//! The queries that exceed their share of an iteration, or that wait for memory.

use std::time::Duration;

use varve_proto::{Credentials, MonotonicTime, Query, ShardMessage};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::fair_queue::{FairQueue, REQUEST_OVERHEAD_BYTES};
use crate::path_walk::WalkPlan;
use crate::query::Origin;

pub(crate) struct ClientQuery {
    pub(crate) origin: Origin,
    pub(crate) caller: Credentials,
    pub(crate) query: Query,
    pub(crate) walk_plan: Option<Box<WalkPlan>>,
}

#[derive(Default)]
pub(crate) struct QueryQueue {
    queue: FairQueue<ClientQuery>,
    /// Queries that this iteration has started.
    started_count: usize,
}

impl QueryQueue {
    pub(crate) fn start_iteration(&mut self) {
        self.started_count = 0;
    }

    pub(crate) fn get_count(&self) -> usize {
        self.queue.len()
    }

    pub(crate) fn get_delay(&self, now: MonotonicTime) -> Duration {
        self.queue.get_delay(now)
    }

    /// Returns `query` if it starts now. Otherwise it is queued or refused.
    #[inline]
    pub(crate) fn admit_query(
        &mut self,
        context: &mut Context,
        query: ClientQuery,
        is_paused: bool,
    ) -> Option<ClientQuery> {
        let Origin::Client { connection, tag, .. } = query.origin else {
            unreachable!("a peer's query is never queued");
        };
        // The query of a client that does not read its replies is refused as soon as it starts.
        if query.query.is_urgent()
            || context.outbox.is_client_backlogged(connection)
            || !is_paused && self.queue.is_empty() && self.try_start(context)
        {
            return Some(query);
        }
        record_mark("query_queued");
        let now = context.now.monotonic;
        match self.queue.check_capacity(connection, context.settings.admission.queue_bytes, now) {
            Ok(()) => {
                let names = query.walk_plan.as_ref().map_or(&[][..], |plan| &plan.hint.names);
                let byte_count = REQUEST_OVERHEAD_BYTES
                    + size_of_val(&query.caller.groups[..])
                    + size_of_val(names);
                self.queue.push_back(connection, query, byte_count, now);
            }
            Err(refusal) => {
                context.counters.queue_refusal_count += 1;
                let message = ShardMessage::Refused { tag, refusal };
                context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
            }
        }
        None
    }

    #[inline]
    fn try_start(&mut self, context: &Context) -> bool {
        self.started_count += 1;
        self.started_count <= context.settings.admission.iteration_request_count
    }

    pub(crate) fn pop_query(&mut self, context: &Context) -> Option<ClientQuery> {
        (!self.queue.is_empty() && self.try_start(context))
            .then(|| self.queue.pop_front(context.now.monotonic))?
    }
}
