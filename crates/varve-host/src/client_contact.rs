//! Detects that this server has lost its clients, but not its peers, so that it hands over its shards.
//!
//! Clients name an unreachable server in their probes to others, which forward the report to it.

use std::time::Duration;

use varve_proto::{ClientId, MonotonicTime, UnreachableServer};

use crate::HostMessage;
use crate::backoff::Backoff;
use crate::context::{Context, Notice};

/// Reports count after this many lease terms without a frame from any client, and for as long.
const UNRESPONSIVE_TERM_COUNT: u32 = 2;
const FORWARDED_REPORTS_PER_TERM: u32 = 20;
/// A server without shards gets no connections, so only their return shows whether the fault lasts.
const MIN_ISOLATION_TIME: Duration = Duration::from_secs(30);
const MAX_ISOLATION_TIME: Duration = Duration::from_secs(600);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct ClientContact {
    /// Of the last frame from a client that is no server or administrator, or of the start.
    receive_time: MonotonicTime,
    last_report: Option<(ClientId, MonotonicTime)>,
    is_isolated: bool,
    backoff: Backoff,
    next_forward_time: MonotonicTime,
    next_stall_warning_time: MonotonicTime,
    next_tunnel_warning_time: MonotonicTime,
    needs_path_test: bool,
}

fn push_due_warning(next_warning_time: &mut MonotonicTime, text: String, context: &mut Context) {
    if context.now >= *next_warning_time {
        *next_warning_time = context.now + WARNING_INTERVAL;
        context.notices.push_back(Notice::Warning(text));
    }
}

impl ClientContact {
    pub(crate) fn new(now: MonotonicTime) -> Self {
        Self {
            receive_time: now,
            last_report: None,
            is_isolated: false,
            backoff: Backoff::default(),
            next_forward_time: now,
            next_stall_warning_time: now,
            next_tunnel_warning_time: now,
            needs_path_test: false,
        }
    }

    #[inline]
    pub(crate) fn record_frame(&mut self, now: MonotonicTime) {
        (self.receive_time, self.is_isolated) = (now, false);
    }

    pub(crate) fn is_isolated(&self, now: MonotonicTime) -> bool {
        self.is_isolated && now < self.backoff.retry_time
    }

    pub(crate) fn forward_report(&mut self, report: UnreachableServer, context: &mut Context) {
        let settings = &context.config.settings.replication;
        if context.now >= self.next_forward_time
            && context.logs.replicator.get_unresponsive_time(report.server)
                < settings.failure_timeout
        {
            self.next_forward_time = context.now + settings.lease_term / FORWARDED_REPORTS_PER_TERM;
            HostMessage::UnreachableFor(report.client).send_to(report.server, &mut context.queues);
        }
    }

    /// Returns whether a client has reported a fault since the last call.
    #[inline]
    pub(crate) fn take_path_test_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_path_test)
    }

    pub(crate) fn handle_stall_report(&mut self, client: ClientId, context: &mut Context) {
        self.needs_path_test = true;
        let text = format!(
            "a new connection of client {:x} has stalled, so no file is reclaimed for one hold term: \
             if this repeats, check the MTU of its path",
            client.0
        );
        push_due_warning(&mut self.next_stall_warning_time, text, context);
    }

    pub(crate) fn handle_tunnel(&mut self, client: ClientId, context: &mut Context) {
        let text = format!(
            "client {:x} reaches this server only through another one: check its path",
            client.0
        );
        push_due_warning(&mut self.next_tunnel_warning_time, text, context);
    }

    pub(crate) fn handle_report(&mut self, client: ClientId, context: &mut Context) {
        // The handshake may have large packets.
        self.needs_path_test = true;
        self.record_missing_path(client, context);
    }

    /// Records that `client` has no direct path. One client alone does not count, because the fault may
    /// be its own.
    pub(crate) fn record_missing_path(&mut self, client: ClientId, context: &mut Context) {
        let (now, timeout) =
            (context.now, context.config.settings.replication.lease_term * UNRESPONSIVE_TERM_COUNT);
        let previous_report = self.last_report.replace((client, now));
        if previous_report.is_some_and(|(other, time)| other != client && now - time < timeout)
            && now - self.receive_time >= timeout
            && !self.is_isolated(now)
        {
            self.is_isolated = true;
            let duration = self.backoff.record_failure(now, MIN_ISOLATION_TIME, MAX_ISOLATION_TIME);
            let text = format!(
                "no client reaches this server: it avoids leading shards for {duration:?}, or until one does"
            );
            context.notices.push_back(Notice::Warning(text));
        }
    }
}
