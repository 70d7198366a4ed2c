//! What a leader knows about one follower that it waits for, and whether it should keep waiting.

use std::fmt;
use std::time::Duration;

use varve_proto::{LogPosition, MonotonicTime};

use crate::environment::Environment;
use crate::{GroupId, Member};

/// A follower is removed for lag only at this multiple of another's lag. Under overload all lag.
const LAG_OUTLIER_FACTOR: u32 = 4;

/// A position of the leader's log, and a time at which the log had reached it.
#[derive(Clone, Copy)]
pub(super) struct TimedPosition {
    pub(super) position: LogPosition,
    pub(super) time: MonotonicTime,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// The follower must acknowledge this position, and a message sent at this time or later.
    Joining(TimedPosition),
    /// It has done so. The leader can still stop waiting for it.
    Ready,
    /// It is in a proposal, so the leader waits for it until the entry's version changes.
    Proposed,
    Listed,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Condition {
    Healthy,
    /// With what its server reports about itself.
    Impaired(&'static str),
    Lagging,
    Restarted,
    Unresponsive,
    /// With the cause. Only this condition can leave the leader as the sole member.
    Failed(&'static str),
}

/// The cause of a removal in this condition.
impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Healthy => "it is no longer a target",
            Self::Lagging => "it lags",
            Self::Restarted => "it has restarted",
            Self::Unresponsive => UNRESPONSIVE_CAUSE,
            Self::Impaired(cause) | Self::Failed(cause) => cause,
        })
    }
}

const UNRESPONSIVE_CAUSE: &str = "it sends no heartbeats";

pub(super) struct AwaitedFollower {
    pub(super) member: Member,
    pub(super) stage: Stage,
    pub(super) acknowledged_position: LogPosition,
    pub(super) lease_deadline: MonotonicTime,
    pub(super) wait_start_time: MonotonicTime,
    /// Another incarnation has responded from the follower's server.
    pub(super) is_restarted: bool,
    /// That incarnation cannot catch up from the log.
    pub(super) needs_copy: bool,
    /// Its condition when the leader last proposed its removal.
    pub(super) removal_condition: Condition,
    response_time: MonotonicTime,
    /// When it last acknowledged a higher position, or responded without lag.
    progress_time: MonotonicTime,
    /// A position that the leader has synced and the follower has not.
    lag: Option<TimedPosition>,
    /// How long it took to reach the previous such position.
    previous_lag_time: Duration,
}

impl AwaitedFollower {
    pub(super) fn new(member: Member, stage: Stage, now: MonotonicTime) -> Self {
        Self {
            member,
            stage,
            acknowledged_position: LogPosition::default(),
            lease_deadline: MonotonicTime::default(),
            wait_start_time: now,
            is_restarted: false,
            needs_copy: false,
            removal_condition: Condition::Restarted,
            response_time: now,
            progress_time: now,
            lag: None,
            previous_lag_time: Duration::ZERO,
        }
    }

    pub(super) fn is_listed(&self) -> bool {
        matches!(self.stage, Stage::Listed)
    }

    /// A follower has nothing to acknowledge before the leader's start record.
    pub(super) fn restart_timeouts(&mut self, now: MonotonicTime) {
        self.response_time = now;
        self.progress_time = now;
    }

    pub(super) fn record_synced_position(&mut self, synced: TimedPosition) {
        if self.acknowledged_position < synced.position {
            self.lag.get_or_insert(synced);
        }
    }

    pub(super) fn record_acknowledgement(&mut self, position: LogPosition, now: MonotonicTime) {
        if position > self.acknowledged_position || self.lag.is_none() {
            self.progress_time = now;
        }
        self.acknowledged_position = self.acknowledged_position.max(position);
        self.response_time = now;
        if let Some(lag) = self.lag.take_if(|lag| position >= lag.position) {
            self.previous_lag_time = now - lag.time;
        }
    }

    fn get_lag_time(&self, environment: &Environment) -> Duration {
        let lag_start = self.lag.map_or(MonotonicTime::NEVER, |lag| lag.time);
        environment.measure_wait(lag_start.min(self.response_time))
    }

    /// Returns whether it lags although it responds, so that it would lag again after a rejoin.
    pub(super) fn is_slow(&self, environment: &Environment) -> bool {
        let timeout = environment.settings.failure_timeout;
        environment.now - self.response_time < timeout / 2
            && self.get_lag_time(environment) >= timeout
    }

    /// Returns whether its server's heartbeats arrive, but its responses do not. That holds early
    /// enough for a test of the links to precede its removal.
    pub(super) fn has_stalled_connection(&self, environment: &Environment) -> bool {
        let receive_time = environment.health.get_receive_time(self.member.server);
        let silent_time =
            environment.measure_wait(self.response_time).min(receive_time - self.response_time);
        !self.is_restarted && silent_time >= environment.settings.failure_timeout / 2
    }

    pub(super) fn get_condition(&self, group: GroupId, environment: &Environment) -> Condition {
        let Environment { health, settings, storage, .. } = environment;
        let server = self.member.server;
        let unresponsive_time = environment.measure_wait(health.get_receive_time(server));
        let stall_time = environment.measure_wait(self.progress_time);
        let impairment = health.describe_impairment(server);
        // The followers that a yielding leader has lost are about to take over.
        if unresponsive_time >= settings.last_follower_timeout && !health.is_yielding() {
            Condition::Failed(UNRESPONSIVE_CAUSE)
        } else if unresponsive_time >= settings.failure_timeout && health.is_server_stopping(server)
        {
            Condition::Failed("it has stopped")
        } else if self.needs_copy {
            Condition::Failed("its copy is damaged, empty or too old")
        } else if storage.is_stalled(server, group) {
            Condition::Failed("it cannot write a checkpoint")
        } else if let Some(cause) =
            impairment.filter(|_| stall_time >= settings.last_follower_timeout)
        {
            Condition::Failed(cause)
        } else if stall_time >= settings.stalled_follower_timeout {
            Condition::Failed("it acknowledges nothing")
        } else if unresponsive_time >= settings.failure_timeout {
            Condition::Unresponsive
        } else if self.is_restarted {
            Condition::Restarted
        } else if let Some(cause) = impairment {
            Condition::Impaired(cause)
        } else if self.get_lag_time(environment) >= settings.lag_timeout {
            Condition::Lagging
        } else {
            Condition::Healthy
        }
    }

    /// Returns whether the group would be better off with `other` as its only follower.
    pub(super) fn is_dispensable_beside(
        &self,
        other: &Self,
        group: GroupId,
        environment: &Environment,
    ) -> bool {
        let other_condition = other.get_condition(group, environment);
        let other_lag_time = other.get_lag_time(environment).max(other.previous_lag_time);
        // Two servers that fail together are not found unresponsive at the same tick.
        let other_unresponsive_time =
            environment.now - environment.health.get_receive_time(other.member.server);
        other_unresponsive_time < environment.settings.failure_timeout / 2
            && match self.get_condition(group, environment) {
                Condition::Lagging => {
                    other_condition == Condition::Healthy
                        && self.get_lag_time(environment) >= other_lag_time * LAG_OUTLIER_FACTOR
                }
                _ => other_condition <= Condition::Lagging,
            }
    }
}
