//! The safety properties, checked against a history that no server can see.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use varve_proto::{LeaderEpoch, LogPosition};
use varve_replica::{ClusterMap, GroupId};

use crate::disk::{RECORD_BYTES, State};

struct History {
    /// The state after each record that some leader has counted as durable.
    states: Vec<State>,
    has_diverged: bool,
    /// The next epoch that serves may lack acknowledged records.
    accepts_loss: bool,
    served_position: LogPosition,
    /// The highest epoch that has served, and the end of the leases that it has granted.
    serving_epoch: LeaderEpoch,
    grant_end: Duration,
    commit_time: Duration,
    longest_pause: Duration,
}

#[derive(Default)]
pub(crate) struct Oracle {
    histories: BTreeMap<GroupId, History>,
    maps: BTreeMap<u64, Arc<ClusterMap>>,
}

impl Oracle {
    fn get_history(&mut self, group: GroupId) -> &mut History {
        self.histories.entry(group).or_insert_with(|| History {
            states: vec![State::default()],
            has_diverged: false,
            accepts_loss: false,
            served_position: LogPosition::default(),
            serving_epoch: LeaderEpoch(0),
            grant_end: Duration::ZERO,
            commit_time: Duration::ZERO,
            longest_pause: Duration::ZERO,
        })
    }

    pub(crate) fn get_durable_state(&mut self, group: GroupId) -> State {
        *self.get_history(group).states.last().expect("the initial state stays")
    }

    /// Records that a replica counts `state` as durable.
    pub(crate) fn record_durable_state(&mut self, group: GroupId, state: State) {
        let History { states, has_diverged: false, .. } = self.get_history(group) else { return };
        let index = state.position.0 as usize / RECORD_BYTES;
        if states.len() == index {
            states.push(state);
        }
        assert_eq!(Some(&state), states.get(index), "group {group}: durable records differ");
    }

    /// Records that the leader of `epoch`, in `state`, answers reads and grants leases at `now`.
    pub(crate) fn record_service(
        &mut self,
        group: GroupId,
        epoch: LeaderEpoch,
        state: State,
        grant_end: Duration,
        now: Duration,
    ) {
        self.record_durable_state(group, state);
        let history = self.get_history(group);
        if epoch > history.serving_epoch && std::mem::take(&mut history.accepts_loss) {
            history.served_position = LogPosition::default();
        }
        assert!(state.position >= history.served_position, "group {group}: a read is stale");
        history.served_position = state.position;
        assert!(epoch >= history.serving_epoch, "group {group}: deposed epoch {epoch} serves");
        assert!(
            epoch == history.serving_epoch || now >= history.grant_end,
            "group {group}: epoch {epoch} serves during a lease of an earlier epoch"
        );
        history.serving_epoch = epoch;
        history.grant_end = history.grant_end.max(grant_end);
    }

    /// Records that a client's change has been acknowledged.
    pub(crate) fn record_commit(&mut self, group: GroupId, now: Duration) {
        let history = self.get_history(group);
        history.longest_pause = history.longest_pause.max(now - history.commit_time);
        history.commit_time = now;
    }

    /// Returns the longest time that a group has gone without a commit since the previous call.
    pub(crate) fn take_longest_pause(&mut self, now: Duration) -> Duration {
        let pauses = self.histories.values_mut().map(|history| {
            let current_pause = now - std::mem::replace(&mut history.commit_time, now);
            std::mem::take(&mut history.longest_pause).max(current_pause)
        });
        pauses.max().unwrap_or_default()
    }

    /// Stops comparing the group's replicas, after a fault outside the fault model.
    pub(crate) fn accept_divergence(&mut self, group: GroupId) {
        let history = self.get_history(group);
        history.has_diverged = true;
        history.states.truncate(1);
    }

    /// Also accepts the loss of acknowledged records, as an operator does in a forced recovery.
    pub(crate) fn accept_loss(&mut self, group: GroupId) {
        self.accept_divergence(group);
        self.get_history(group).accepts_loss = true;
    }

    /// Accepts that no disk has a later map than `map`.
    pub(crate) fn forget_maps_after(&mut self, map: &ClusterMap) {
        self.maps.retain(|sequence, _| *sequence <= map.sequence);
    }

    pub(crate) fn get_latest_map(&self) -> Option<&Arc<ClusterMap>> {
        self.maps.values().next_back()
    }

    /// Checks that all maps that servers have adopted form one chain.
    pub(crate) fn record_map(&mut self, map: &Arc<ClusterMap>) {
        if map.sequence == 0 {
            return;
        }
        let known = self.maps.entry(map.sequence).or_insert_with(|| map.clone());
        assert_eq!(known, map, "two maps were chosen with one sequence number");
        if let Some((_, previous)) = self.maps.range(..map.sequence).next_back() {
            for (old, new) in previous.groups.iter().zip(&map.groups) {
                assert!(old == new || old.version < new.version, "a map lacks a chosen change");
            }
        }
    }
}
