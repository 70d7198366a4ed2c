//! The host's end of each shard that it leads: the queue of its input.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_core::{Reachability, ShardReport, ShardStateMachine};
use varve_proto::{LeaderEpoch, LogPosition, MonotonicTime, ShardId};

use crate::direct_ack::EarlySender;
use crate::shard::{ChannelId, ClientEvent, Input, LeaderLease, MessageBatch, SendMode};
use crate::{Conditions, Leadership};

/// A shorter extension of the lease is not worth an iteration of the shard.
const LEASE_UPDATE_STEP: Duration = Duration::from_millis(20);

pub(crate) struct LedShard {
    pub(crate) epoch: LeaderEpoch,
    /// The replay has ended, so the shard takes its input.
    pub(crate) is_running: bool,
    pub(crate) is_serving: bool,
    pub(crate) input: MessageBatch<Input>,
    /// Bytes of client events that the shard has not handled yet.
    pub(crate) queued_client_bytes: usize,
    /// How long a new change waits for admission.
    pub(crate) queue_delay: Duration,
    /// Requests that the host has answered, and that the shard's counters lack.
    pub(crate) uncounted_request_count: u64,
    /// The shard's latest report, and the count of the server's heartbeats since then.
    pub(crate) report: Option<ShardReport>,
    pub(crate) missed_heartbeat_count: u32,
    pub(crate) early_sender: EarlySender,
    /// The values last sent to the shard.
    pub(crate) reachability: Reachability,
    pub(crate) durable_position: LogPosition,
    pub(crate) lease: LeaderLease,
    send_mode: SendMode,
}

impl LedShard {
    /// `log_end` is the position after the records that the shard replays.
    pub(crate) fn new(epoch: LeaderEpoch, log_end: LogPosition) -> Self {
        Self {
            epoch,
            is_running: false,
            is_serving: false,
            input: MessageBatch::default(),
            queued_client_bytes: 0,
            queue_delay: Duration::ZERO,
            uncounted_request_count: 0,
            report: None,
            missed_heartbeat_count: 0,
            reachability: Reachability::default(),
            durable_position: log_end,
            lease: LeaderLease::default(),
            early_sender: EarlySender::default(),
            send_mode: SendMode::Durable,
        }
    }

    #[inline]
    pub(crate) fn push_client_event(
        &mut self,
        channel: ChannelId,
        event: ClientEvent,
        frame: &[u8],
    ) {
        if self.uncounted_request_count > 0 {
            let count = std::mem::take(&mut self.uncounted_request_count);
            self.input.push_message(Input::CountRequests(count));
        }
        self.queued_client_bytes += event.get_queue_bytes(frame);
        self.input.push_payload(Input::Client(channel, event), frame);
    }

    pub(crate) fn set_send_mode(&mut self, mode: SendMode) {
        if std::mem::replace(&mut self.send_mode, mode) != mode {
            self.input.push_message(Input::SetSendMode(mode));
        }
    }

    /// Tells the shard of the values that have changed.
    pub(crate) fn update_progress(&mut self, durable: LogPosition, lease: LeaderLease) {
        let has_changed = |old: MonotonicTime, new| new < old || new > old + LEASE_UPDATE_STEP;
        if has_changed(self.lease.output_end, lease.output_end)
            || has_changed(self.lease.grant_end, lease.grant_end)
        {
            self.lease = lease;
            self.input.push_message(Input::SetLease(lease));
        }
        if durable > self.durable_position {
            self.durable_position = durable;
            self.input.push_message(Input::LogDurable(durable));
        }
    }
}

#[derive(Default)]
pub(crate) struct LedShards(pub(crate) BTreeMap<ShardId, LedShard>);

impl LedShards {
    #[inline]
    pub(crate) fn find_shard(&mut self, shard: ShardId) -> Option<&mut LedShard> {
        self.0.get_mut(&shard)
    }

    /// This server must lead `shard`.
    #[inline]
    pub(crate) fn get_shard(&mut self, shard: ShardId) -> &mut LedShard {
        self.find_shard(shard).unwrap_or_else(|| panic!("this server does not lead shard {shard}"))
    }

    /// Returns `None` if `leadership` has ended.
    #[inline]
    pub(crate) fn find_leadership(&mut self, leadership: Leadership) -> Option<&mut LedShard> {
        self.find_shard(leadership.shard).filter(|led| led.epoch == leadership.epoch)
    }

    /// Applies `update` to the server's `conditions`, and tells the shards of a change.
    #[inline]
    pub(crate) fn update_conditions(
        &mut self,
        conditions: &mut Conditions,
        update: impl FnOnce(&mut Conditions),
    ) {
        let previous = *conditions;
        update(conditions);
        let conditions = *conditions;
        if conditions != previous {
            self.call_servers(move |server| conditions.apply_changes(previous, server));
        }
    }

    pub(crate) fn call_servers(
        &mut self,
        call: impl FnOnce(&mut ShardStateMachine) + Copy + Send + 'static,
    ) {
        for led in self.0.values_mut() {
            led.input.push_message(Input::Call(Box::new(call)));
        }
    }

    pub(crate) fn iterate_running(&mut self) -> impl Iterator<Item = (ShardId, &mut LedShard)> {
        self.0.iter_mut().filter(|(_, led)| led.is_running).map(|(&shard, led)| (shard, led))
    }
}
