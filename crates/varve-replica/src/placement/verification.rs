//! Decides when a group must verify its targets' stores, and when it has done so.

use varve_proto::MetadataServerId;

use crate::environment::Environment;
use crate::{GroupEntry, GroupId, StoreCondition};

/// Returns whether `entry` has a pending verification that its targets have completed.
pub(super) fn is_verification_complete(
    group: GroupId,
    entry: &GroupEntry,
    environment: &Environment,
) -> bool {
    let Environment { map, health, storage, .. } = environment;
    let Some(version) = entry.pending_verification else { return false };
    let is_intact = |server| storage.get_condition(server, group) == StoreCondition::Intact;
    let is_verified =
        |server| health.is_reachable(server) && storage.is_verified(server, group, version);
    let mut targets = entry.targets.iter().copied().filter(|server| entry.has_member(*server));
    let target_count = targets.clone().count();
    if target_count < map.replica_count {
        false
    } else if entry.members.iter().any(|member| is_intact(member.server)) {
        targets.all(|server| is_verified(server) && is_intact(server))
    } else if target_count < entry.targets.len() {
        // An absent target may have the keys that all members lack.
        false
    } else if target_count > map.replica_count {
        targets.all(is_verified)
    } else {
        // No member can repair the others, but a new copy has every key that any of them can read.
        targets.any(is_verified)
    }
}

/// Returns the `pending_verification` of the successor of `entry` that has `targets`.
pub(super) fn plan_verification(
    group: GroupId,
    entry: &GroupEntry,
    targets: &[MetadataServerId],
    environment: &Environment,
) -> Option<u64> {
    let is_complete = is_verification_complete(group, entry, environment);
    let adds_target = targets.iter().any(|server| !entry.targets.contains(server));
    // An evacuated server has left the set without a verification, and has kept its store.
    let has_copy =
        |server| entry.has_member(server) || environment.evacuations.is_evacuated(server);
    let removes_member =
        entry.targets.iter().any(|server| has_copy(*server) && !targets.contains(server));
    if removes_member && (adds_target || !is_complete) {
        Some(entry.version + 1)
    } else {
        entry.pending_verification.filter(|_| !is_complete)
    }
}
