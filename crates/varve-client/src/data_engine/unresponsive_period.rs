//! Decides that a data server is unresponsive, so that a stripe continues without its copy.

use std::time::Duration;

use varve_proto::{DataCopy, DataServerId, MonotonicTime};

use super::DataEngine;

/// A live server sends a heartbeat each second, however slow its disk is.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A server reports a stall only after its own timeout. This lets it answer from its caches, and lets
/// the other servers report a stall with the same cause.
const STALLED_RESPONSE_TIMEOUT: Duration = Duration::from_millis(300);
/// A read also goes to the next copy once this client has received no bytes of any file for this time.
const SLOW_READ_TIMEOUT: Duration = Duration::from_millis(750);
/// The same while it receives such bytes. A second read would add to the load that delays the first.
const BUSY_READ_TIMEOUT: Duration = Duration::from_secs(30);
/// A new connection does not end this, because its handshake may pass where large requests do not.
const BLOCKED_OUTPUT_DURATION: Duration = Duration::from_secs(10);
const CHECK_PERIOD: Duration = Duration::from_millis(250);
/// A longer gap between checks may be a pause of this client, whose replies are then unread.
pub(super) const MAX_CHECK_GAP: Duration = Duration::from_secs(1);

/// The time for which requests have waited for a server without any message from it.
#[derive(Clone, Copy)]
pub(super) struct UnresponsivePeriod {
    start_time: MonotonicTime,
    check_time: MonotonicTime,
}

impl DataEngine {
    /// Reports that the requests on `connection` do not arrive. Its server then counts as stalled.
    pub(crate) fn handle_blocked_output(&self, connection: super::DataConnectionId) {
        let end_time = self.get_time() + BLOCKED_OUTPUT_DURATION;
        self.update_connection(connection, |link| link.blocked_output_end = end_time);
    }

    /// Like [`Self::wait_until_unresponsive`], but waits on while `server` and all in-sync `copies` report
    /// a stall. Their disks then most likely share the cause, and removing a copy would not help.
    pub(super) async fn wait_for_failover(&self, server: DataServerId, copies: &[DataCopy]) {
        let reports_stall = |server| self.get_status(server).is_ok_and(|it| it.is_stalled);
        loop {
            self.wait_until_unresponsive(server).await;
            if !(reports_stall(server)
                && copies.iter().all(|it| it.is_joining || reports_stall(it.server)))
            {
                return;
            }
            self.sleep(MAX_CHECK_GAP).await;
        }
    }

    /// Returns once a read that was just sent may have met a disk that hangs on reads.
    pub(super) async fn wait_for_slow_read(&self) {
        let deadline = self.get_time() + BUSY_READ_TIMEOUT;
        loop {
            let start_time = self.get_time();
            self.sleep(SLOW_READ_TIMEOUT).await;
            if self.links.lock().iter().all(|link| link.progress_time < Some(start_time))
                || self.get_time() >= deadline
            {
                return;
            }
        }
    }

    /// Returns once `server` has been unresponsive or disconnected for [`RESPONSE_TIMEOUT`], or its disk is
    /// stalled. All callers share that time, so an outage delays only the first.
    pub(crate) async fn wait_until_unresponsive(&self, server: DataServerId) {
        loop {
            let now = self.get_time();
            let deadline = self.update_link(server, |link| {
                link.discount_pause(now);
                let is_disconnected = link.get_status().is_err();
                let unresponsive_period =
                    link.unresponsive_period.filter(|it| now - it.check_time < MAX_CHECK_GAP);
                let mut start_time = unresponsive_period
                    .map_or(now, |unresponsive_period| unresponsive_period.start_time);
                if is_disconnected {
                    start_time = start_time.min(link.disconnect_time);
                }
                link.unresponsive_period = Some(UnresponsivePeriod { start_time, check_time: now });
                match link.stall_time {
                    Some(stall_time) => start_time.max(stall_time) + STALLED_RESPONSE_TIMEOUT,
                    None => start_time + RESPONSE_TIMEOUT,
                }
            });
            if now >= deadline {
                return;
            }
            self.sleep_until(deadline.min(now + CHECK_PERIOD)).await;
        }
    }
}
