//! Decides when a server may delete a replica that the group's entry no longer lists.

use varve_proto::{LeaderEpoch, MetadataServerSet, MonotonicTime};

use crate::environment::Environment;
use crate::message::Body;
use crate::{GroupEntry, GroupId, Member, StoreCondition};

/// Applies to one version of the entry.
pub(crate) struct SurplusCheck {
    entry_time: MonotonicTime,
    /// The servers that have reported since then that they run the listed incarnation.
    running_members: MetadataServerSet,
}

impl SurplusCheck {
    pub(crate) fn new(now: MonotonicTime) -> Self {
        Self { entry_time: now, running_members: MetadataServerSet::EMPTY }
    }

    pub(crate) fn record_response(&mut self, entry: &GroupEntry, version: u64, sender: Member) {
        if version == entry.version && entry.members.contains(&sender) {
            self.running_members.insert(sender.server);
        }
    }

    /// Returns whether all targets have been members for some time, and have confirmed their copies.
    /// Asks those that have not, because the entry does not show that they have kept their disks.
    pub(crate) fn confirm_replacement(
        &self,
        group: GroupId,
        entry: &GroupEntry,
        environment: &mut Environment,
    ) -> bool {
        let Environment { health, storage, settings, .. } = &*environment;
        let targets = || entry.targets.iter().copied();
        let is_replaced = entry.epoch > LeaderEpoch(0)
            && entry.pending_verification.is_none()
            && targets().all(|server| entry.has_member(server) && health.is_reachable(server))
            && targets()
                .any(|server| storage.get_condition(server, group) == StoreCondition::Intact)
            && environment.measure_wait(self.entry_time) >= settings.stabilization_delay;
        if !is_replaced {
            return false;
        }
        let members = MetadataServerSet::from_iter(entry.members.iter().map(|it| it.server));
        for server in (members - self.running_members).iter() {
            environment
                .send_message(server, Body::CompareRequest { group, version: entry.version });
        }
        members == self.running_members
    }
}
