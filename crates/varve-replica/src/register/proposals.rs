//! The changes that await a ballot.
//!
//! After a failure, many servers propose at once, and their ballots would reject each other. So
//! they forward their changes to one map proposer, and run a ballot only if it makes no progress.

use std::collections::BTreeMap;

use varve_proto::{MetadataServerId, MonotonicTime};

use crate::ClusterMap;
use crate::environment::Environment;
use crate::map::MapChange;
use crate::message::Body;

#[derive(Default)]
pub(crate) struct Proposals {
    own_changes: Vec<MapChange>,
    /// When `own_changes` was last empty, or the map last changed.
    progress_time: MonotonicTime,
    next_forwarding_time: MonotonicTime,
    /// The map proposer that last got `own_changes`.
    last_receiver: Option<MetadataServerId>,
    /// With the time of their arrival.
    forwarded_changes: BTreeMap<MetadataServerId, (MonotonicTime, Vec<MapChange>)>,
}

impl Proposals {
    /// Replaces this server's changes. One that is withdrawn may still succeed.
    pub(crate) fn set_own_changes(
        &mut self,
        changes: Vec<MapChange>,
        environment: &mut Environment,
    ) {
        let now = environment.now;
        if self.own_changes.is_empty() {
            self.progress_time = now;
        }
        let is_repetition_due = !changes.is_empty()
            && (now >= self.next_forwarding_time
                || self.last_receiver != environment.health.get_map_proposer());
        if (is_repetition_due || changes != self.own_changes)
            && let Some(map_proposer) = environment.health.get_map_proposer()
            && map_proposer != environment.server
        {
            environment.send_message(map_proposer, Body::Propose(changes.clone()));
            self.next_forwarding_time = now + environment.settings.forwarding_interval;
            self.last_receiver = Some(map_proposer);
        }
        self.own_changes = changes;
        self.forwarded_changes
            .retain(|_, (time, _)| now - *time < environment.settings.forwarded_lifetime);
    }

    pub(crate) fn set_forwarded_changes(
        &mut self,
        peer: MetadataServerId,
        changes: Vec<MapChange>,
        now: MonotonicTime,
    ) {
        self.forwarded_changes.insert(peer, (now, changes));
    }

    pub(crate) fn record_progress(&mut self, now: MonotonicTime) {
        self.progress_time = now;
    }

    /// The map proposer's own changes come last, so that placement never delays a takeover.
    pub(crate) fn iterate_changes(&self) -> impl Iterator<Item = &MapChange> {
        self.iterate_forwarded_changes().chain(&self.own_changes)
    }

    fn iterate_forwarded_changes(&self) -> impl Iterator<Item = &MapChange> {
        self.forwarded_changes.values().flat_map(|(_, changes)| changes)
    }

    pub(crate) fn needs_ballot(&self, map: &ClusterMap, environment: &Environment) -> bool {
        let map_proposer = environment.health.get_map_proposer();
        let is_forwarding = map_proposer.is_some_and(|server| server != environment.server)
            && environment.now - self.progress_time < environment.settings.map_proposer_timeout;
        let own_changes = self.own_changes.iter().filter(|_| !is_forwarding);
        self.iterate_forwarded_changes().chain(own_changes).any(|change| map.accepts_change(change))
    }
}
