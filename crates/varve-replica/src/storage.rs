//! What each server reports about its free space and its stores.
//!
//! The drivers exchange the reports. They select leaders and targets, and never affect the logs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use varve_proto::MetadataServerId;

use crate::{GroupId, GroupUsage};

/// Ordered from the best leader to the worst. A store's condition does not affect its log, so the
/// replica stays a member.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreCondition {
    #[default]
    Intact,
    /// Some of its blocks are unreadable.
    Damaged,
    /// It lacks key ranges that no source could read when it was copied.
    Incomplete,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageReport {
    /// Free and total bytes, once they have been measured.
    pub disk_space: Option<(u64, u64)>,
    /// The free space is below the reserve.
    pub is_full: bool,
    /// The free space may not suffice for a checkpoint.
    pub is_exhausted: bool,
    /// The stores that are not intact.
    pub conditions: BTreeMap<GroupId, StoreCondition>,
    /// These stores lack keys that no member could read at the latest attempt.
    pub irreparable_groups: BTreeSet<GroupId>,
    /// For each store, the latest [`crate::GroupEntry::pending_verification`] that it has passed.
    pub verified_versions: BTreeMap<GroupId, u64>,
    /// These replicas accept no further log until they have written a checkpoint.
    pub stalled_groups: BTreeSet<GroupId>,
    /// The server does not lead these for now, because their state machines have failed on it.
    pub suspended_groups: BTreeSet<GroupId>,
    /// Other groups have seen records that these logs lack. Only a forced recovery restarts them.
    pub outdated_groups: BTreeSet<GroupId>,
    /// For each store, the ID of the latest [`crate::ReplicationRequest::VerifyStore`] that has
    /// ended, and whether all keys were readable.
    pub verification_results: BTreeMap<GroupId, (u64, bool)>,
    /// For each store, once it has been measured.
    pub usages: BTreeMap<GroupId, GroupUsage>,
}

impl StorageReport {
    /// Returns whether the latest requested verification has found keys that the store cannot read.
    pub fn is_store_unreadable(&self, group: GroupId) -> bool {
        matches!(self.verification_results.get(&group), Some((_, false)))
    }
}

/// The latest report of each server, including this one.
#[derive(Default)]
pub struct StorageReports {
    reports: BTreeMap<MetadataServerId, StorageReport>,
    /// The latest that any report has had.
    usages: BTreeMap<GroupId, GroupUsage>,
}

impl StorageReports {
    pub(crate) fn set_report(&mut self, server: MetadataServerId, report: StorageReport) {
        for (&group, &usage) in &report.usages {
            if self.find_usage(group).is_none_or(|known| known.sample_count < usage.sample_count) {
                self.usages.insert(group, usage);
            }
        }
        self.reports.insert(server, report);
    }

    pub fn find_report(&self, server: MetadataServerId) -> Option<&StorageReport> {
        self.reports.get(&server)
    }

    pub fn find_usage(&self, group: GroupId) -> Option<GroupUsage> {
        self.usages.get(&group).copied()
    }

    pub fn is_full(&self, server: MetadataServerId) -> bool {
        self.find_report(server).is_some_and(|report| report.is_full)
    }

    pub fn get_free_bytes(&self, server: MetadataServerId) -> Option<u64> {
        self.find_report(server)?.disk_space.map(|(free_bytes, _)| free_bytes)
    }

    pub fn get_condition(&self, server: MetadataServerId, group: GroupId) -> StoreCondition {
        let condition = self.find_report(server).and_then(|report| report.conditions.get(&group));
        condition.copied().unwrap_or_default()
    }

    pub(crate) fn is_verified(
        &self,
        server: MetadataServerId,
        group: GroupId,
        version: u64,
    ) -> bool {
        self.find_report(server)
            .is_some_and(|it| it.verified_versions.get(&group) == Some(&version))
    }

    pub fn is_stalled(&self, server: MetadataServerId, group: GroupId) -> bool {
        self.find_report(server).is_some_and(|report| report.stalled_groups.contains(&group))
    }

    pub(crate) fn is_suspended(&self, server: MetadataServerId, group: GroupId) -> bool {
        self.find_report(server).is_some_and(|report| {
            report.suspended_groups.contains(&group) || report.outdated_groups.contains(&group)
        })
    }

    /// Returns a value that is lowest for the servers that should lead `group`.
    pub fn get_leader_penalty(&self, server: MetadataServerId, group: GroupId) -> impl Ord + use<> {
        let is_exhausted = self.find_report(server).is_some_and(|report| report.is_exhausted);
        (self.is_suspended(server, group), self.get_condition(server, group), is_exhausted)
    }
}
