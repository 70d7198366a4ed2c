//! The state machine that keeps one data server connected.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use varve_proto::{
    ClientId, DataOutput, DataReply, DataRequest, DataServerId, DataServerStatus, HEARTBEAT_TAG,
    MonotonicTime,
};

use super::space_account::SpaceAccount;
use super::unresponsive_period::{MAX_CHECK_GAP, UnresponsivePeriod};
use super::{DataConnectionId, DataDriver, DataEngineConfig};
use crate::engine::Disconnection;
use crate::{Cause, Error};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Shows the server that an idle client is alive.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(20);
/// Added to the response timeout. Heartbeats come each second, also while the disk is slow.
const HEARTBEAT_MARGIN: Duration = Duration::from_secs(2);

type ReplySender = oneshot::Sender<(DataReply, Bytes)>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Idle,
    Connecting,
    /// `DataRequest::Attach` was sent with this tag.
    Attaching(u64),
    Connected,
    Backoff {
        end_time: MonotonicTime,
    },
}

pub(super) struct Link {
    pub(super) id: DataConnectionId,
    phase: Phase,
    response_timeout: Duration,
    /// Signalled when the result of `get_status` changes between success and an error.
    pub(super) changes: Arc<Notify>,
    /// The start of the first attempt, or the end of the last connection.
    pub(super) disconnect_time: MonotonicTime,
    /// `None` while connected, and during the first attempt.
    failure: Option<Disconnection>,
    reconnect_delay: Duration,
    response_deadline: MonotonicTime,
    keepalive_time: MonotonicTime,

    status: DataServerStatus,

    last_tag: u64,
    reply_senders: BTreeMap<u64, ReplySender>,
    /// Ends with each message from a server whose disk is not stalled.
    pub(super) unresponsive_period: Option<UnresponsivePeriod>,
    /// Since when the server has reported a stall. It outlasts a disconnection, because a new
    /// connection waits for the old one's hung requests.
    pub(super) stall_time: Option<MonotonicTime>,
    /// Until then, each status counts as a report of a stall.
    pub(super) blocked_output_end: MonotonicTime,
    /// When a part of a long reply last arrived.
    pub(super) progress_time: Option<MonotonicTime>,
    /// No payload is staged before this time.
    pub(super) staging_resume_time: MonotonicTime,

    /// Locked after the link.
    pub(super) space_account: Arc<Mutex<SpaceAccount>>,
    /// That of the unanswered `RenewGrant`.
    renewal_tag: Option<u64>,
    /// Signalled when a `RenewGrant` is answered or its connection ends.
    pub(super) renewal_ends: Arc<Notify>,
}

impl Link {
    pub(super) fn new(server: DataServerId, config: &DataEngineConfig) -> Self {
        Self {
            id: DataConnectionId { server, generation: config.options.get_first_sequence() },
            phase: Phase::Idle,
            response_timeout: config.options.silence_timeout + HEARTBEAT_MARGIN,
            changes: Arc::default(),
            disconnect_time: MonotonicTime::default(),
            failure: None,
            reconnect_delay: MIN_RECONNECT_DELAY,
            response_deadline: MonotonicTime::NEVER,
            keepalive_time: MonotonicTime::NEVER,
            status: DataServerStatus::default(),
            last_tag: HEARTBEAT_TAG,
            reply_senders: BTreeMap::new(),
            unresponsive_period: None,
            stall_time: None,
            blocked_output_end: MonotonicTime::default(),
            progress_time: None,
            staging_resume_time: MonotonicTime::default(),
            space_account: Arc::default(),
            renewal_tag: None,
            renewal_ends: Arc::default(),
        }
    }

    pub(super) fn is_current(&self, connection: DataConnectionId) -> bool {
        self.id == connection && !matches!(self.phase, Phase::Idle | Phase::Backoff { .. })
    }

    pub(super) fn is_first_attempt(&self) -> bool {
        self.phase != Phase::Connected && self.failure.is_none()
    }

    /// Returns the latest status that the server has sent, or why it is not connected.
    pub(super) fn get_status(&self) -> Result<DataServerStatus, Error> {
        let server = self.id.server;
        match &self.failure {
            None if self.phase == Phase::Connected => Ok(self.status),
            None => Err(Error::DataUnavailable { server, cause: Cause::Timeout }),
            Some(Disconnection::Failed(reason)) => {
                Err(Error::DataUnavailable { server, cause: Cause::Unreachable(reason.clone()) })
            }
            Some(Disconnection::Rejected(reason)) => {
                Err(Error::Rejected(format!("data server {server}: {reason}").into()))
            }
        }
    }

    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        match self.phase {
            Phase::Idle => MonotonicTime::NEVER,
            Phase::Backoff { end_time } => end_time,
            Phase::Connecting | Phase::Attaching(_) => self.response_deadline,
            Phase::Connected => self.response_deadline.min(self.keepalive_time),
        }
    }

    pub(super) fn start_if_idle(&mut self, driver: &dyn DataDriver) {
        if self.phase == Phase::Idle {
            self.disconnect_time = driver.get_time();
            self.start_connection(driver, self.disconnect_time);
        }
    }

    fn start_connection(&mut self, driver: &dyn DataDriver, now: MonotonicTime) {
        self.id.generation += 1;
        self.phase = Phase::Connecting;
        self.response_deadline = now + self.response_timeout;
        driver.connect(self.id);
    }

    /// Keeps a pause of this client, which shows as an overdue timer, from counting as an outage.
    pub(super) fn discount_pause(&mut self, now: MonotonicTime) {
        if now - self.get_next_deadline() >= MAX_CHECK_GAP {
            self.disconnect_time = now;
        }
    }

    pub(super) fn handle_tick(&mut self, driver: &dyn DataDriver, now: MonotonicTime) {
        self.discount_pause(now);
        if now < self.get_next_deadline() {
            return;
        }
        let unresponsive_period =
            Disconnection::Failed(format!("unresponsive for {:?}", self.response_timeout).into());
        match self.phase {
            Phase::Idle => {}
            Phase::Backoff { .. } => self.start_connection(driver, now),
            // The handshake continues, because a new one would add to the load that delays it.
            Phase::Connecting => {
                self.response_deadline = MonotonicTime::NEVER;
                self.failure = Some(unresponsive_period);
                self.changes.notify_waiters();
            }
            Phase::Connected if now < self.response_deadline => {
                self.keepalive_time = now + KEEPALIVE_PERIOD;
                driver.send_request(self.id, HEARTBEAT_TAG, &DataRequest::GetStatus, Vec::new());
            }
            Phase::Attaching(_) | Phase::Connected => {
                driver.disconnect(self.id);
                self.end_connection(unresponsive_period, now);
            }
        }
    }

    pub(super) fn handle_connected(&mut self, driver: &dyn DataDriver, holder: ClientId) {
        self.last_tag += 1;
        self.phase = Phase::Attaching(self.last_tag);
        self.response_deadline = driver.get_time() + self.response_timeout;
        let request = DataRequest::Attach { holder, generation: self.id.generation };
        driver.send_request(self.id, self.last_tag, &request, Vec::new());
    }

    pub(super) fn handle_progress(&mut self, now: MonotonicTime) {
        self.progress_time = Some(now);
        self.response_deadline = now + self.response_timeout;
        self.unresponsive_period.take_if(|_| !self.status.is_stalled);
    }

    pub(super) fn handle_reply(
        &mut self,
        driver: &dyn DataDriver,
        tag: u64,
        reply: DataReply,
        payload: Bytes,
    ) {
        let now = driver.get_time();
        self.response_deadline = now + self.response_timeout;
        if let Ok(DataOutput::Status(mut status)) = reply {
            status.is_stalled |= now < self.blocked_output_end;
            self.status = status;
            self.stall_time = status.is_stalled.then(|| self.stall_time.unwrap_or(now));
            if self.phase == Phase::Attaching(tag) {
                self.phase = Phase::Connected;
                self.failure = None;
                self.keepalive_time = now + KEEPALIVE_PERIOD;
                self.changes.notify_waiters();
            }
        }
        self.unresponsive_period.take_if(|_| !self.status.is_stalled);
        self.update_space_account(driver, tag, &reply);
        if let Some(sender) = self.reply_senders.remove(&tag) {
            // The caller may have timed out.
            let _ = sender.send((reply, payload));
        }
    }

    /// Fails the connection's requests, and connects again after a delay.
    pub(super) fn end_connection(&mut self, cause: Disconnection, now: MonotonicTime) {
        if self.phase == Phase::Connected {
            self.disconnect_time = now;
            self.reconnect_delay = MIN_RECONNECT_DELAY;
        }
        self.phase = Phase::Backoff { end_time: now + self.reconnect_delay };
        self.reconnect_delay = (2 * self.reconnect_delay).min(MAX_RECONNECT_DELAY);
        self.failure = Some(cause);
        self.reply_senders.clear();
        self.space_account.lock().handle_disconnection();
        self.renewal_tag = None;
        self.renewal_ends.notify_waiters();
        self.changes.notify_waiters();
    }

    pub(super) fn stop_connection(&mut self, driver: &dyn DataDriver, reason: &str) {
        if self.is_current(self.id) {
            driver.disconnect(self.id);
        }
        let cause = Disconnection::Rejected(reason.into());
        self.end_connection(cause, driver.get_time());
        self.phase = Phase::Backoff { end_time: MonotonicTime::NEVER };
    }

    /// Returns the tag for a request on `connection`, unless that has ended.
    pub(super) fn register_request(
        &mut self,
        connection: DataConnectionId,
        sender: ReplySender,
    ) -> Option<u64> {
        self.is_current(connection).then(|| self.register_tag(sender))
    }

    /// Returns a new tag, whose reply goes to `sender` unless a connection ends first.
    pub(super) fn register_tag(&mut self, sender: ReplySender) -> u64 {
        let tag = self.allocate_tag();
        self.reply_senders.insert(tag, sender);
        tag
    }

    pub(super) fn allocate_tag(&mut self) -> u64 {
        self.last_tag += 1;
        self.last_tag
    }

    pub(super) fn unregister_tag(&mut self, tag: u64) {
        self.reply_senders.remove(&tag);
    }

    pub(super) fn send_due_renewal(&mut self, driver: &dyn DataDriver) {
        if self.phase == Phase::Connected
            && let Some(request) =
                self.space_account.lock().start_renewal(self.status.idle_grant, driver.get_time())
        {
            self.last_tag += 1;
            self.renewal_tag = Some(self.last_tag);
            driver.send_request(self.id, self.last_tag, &request, Vec::new());
        }
    }

    fn update_space_account(&mut self, driver: &dyn DataDriver, tag: u64, reply: &DataReply) {
        let mut space_account = self.space_account.lock();
        match *reply {
            Ok(DataOutput::Written { grant, .. }) => return space_account.update_grant(grant),
            Ok(DataOutput::Grant(grant)) => {
                space_account.finish_renewal(grant, driver.get_open_lease_term())
            }
            Ok(DataOutput::Status(status)) => {
                space_account.handle_heartbeat(status.idle_grant, driver.get_time());
            }
            _ if self.renewal_tag == Some(tag) => space_account.abandon_renewal(),
            _ => return,
        }
        drop(space_account);
        if self.renewal_tag.take_if(|renewal_tag| *renewal_tag == tag).is_some() {
            self.renewal_ends.notify_waiters();
        }
        self.send_due_renewal(driver);
        if tag == HEARTBEAT_TAG {
            self.space_account.lock().reset_demand();
        }
    }
}
