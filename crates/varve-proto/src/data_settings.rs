//! The cluster's settings for file contents that can change while it runs.

use serde::{Deserialize, Serialize};

use crate::codec::encode_value;
use crate::{DataServerId, DataServerStatus, LayoutProposal};

/// The low bits of a version distinguish concurrent changes that have the same time.
const HASH_RANGE: u64 = 1 << 17;

/// A last-writer-wins register.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting<T> {
    version: u64,
    value: T,
}

impl<T: Copy> Setting<T> {
    pub fn get_value(self) -> T {
        self.value
    }

    /// `time_seconds` orders this change after one that its author has not seen.
    pub fn set_value(&mut self, value: T, time_seconds: u64) {
        *self = Self { version: time_seconds.max(self.version.saturating_add(1)), value };
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DataServerMode {
    #[default]
    Active,
    /// Its copies move to other servers.
    Draining,
    /// Like `Draining`. It is not expected to run, and its objects count as deleted.
    Removed,
}

/// Every data server stores these, and the repair workers spread them. Each setting is merged
/// separately, so that concurrent commands keep each other's changes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSettings {
    /// Overrides the cluster file's `data_replica_count`, also for existing files.
    pub copy_count: Setting<Option<u8>>,
    /// Copies move until the servers hold bytes in proportion to their capacity.
    pub is_rebalancing: Setting<bool>,
    /// Raised only to make the workers scan all files again.
    pub scan_count: u64,
    /// By server index.
    server_modes: Vec<Setting<DataServerMode>>,
}

impl DataSettings {
    /// Returns a number that identifies these settings, and grows with the version of each.
    pub fn get_version(&self) -> u64 {
        let versions = self.server_modes.iter().map(|mode| mode.version);
        let versions = versions.chain([self.copy_count.version, self.is_rebalancing.version]);
        let sum = versions.fold(self.scan_count, u64::saturating_add);
        let hash = xxhash_rust::xxh3::xxh3_64(&encode_value(self));
        if sum == 0 { 0 } else { sum.saturating_mul(HASH_RANGE) | (hash % HASH_RANGE) }
    }

    /// Returns the later value of each setting.
    pub fn merge_settings(mut self, other: &Self) -> Self {
        self.copy_count = self.copy_count.max(other.copy_count);
        self.is_rebalancing = self.is_rebalancing.max(other.is_rebalancing);
        self.scan_count = self.scan_count.max(other.scan_count);
        for (mode, other_mode) in self.server_modes.iter_mut().zip(&other.server_modes) {
            *mode = *other_mode.max(mode);
        }
        self.server_modes.extend(other.server_modes.iter().skip(self.server_modes.len()));
        self
    }

    pub fn set_server_mode(
        &mut self,
        server: DataServerId,
        mode: DataServerMode,
        time_seconds: u64,
    ) {
        let index = server.to_index();
        self.server_modes.resize(self.server_modes.len().max(index + 1), Setting::default());
        self.server_modes[index].set_value(mode, time_seconds);
    }

    fn get_server_mode(&self, server: DataServerId) -> DataServerMode {
        self.server_modes.get(server.to_index()).map(|mode| mode.value).unwrap_or_default()
    }

    /// Also returns true for a removed `server`.
    pub fn is_draining(&self, server: DataServerId) -> bool {
        self.get_server_mode(server) != DataServerMode::Active
    }

    pub fn is_removed(&self, server: DataServerId) -> bool {
        self.get_server_mode(server) == DataServerMode::Removed
    }

    pub fn count_servers(&self, mode: DataServerMode) -> usize {
        self.server_modes.iter().filter(|setting| setting.value == mode).count()
    }

    /// Sets the fields by which clients learn these settings from the heartbeats of `server`.
    pub fn update_status(&self, server: DataServerId, status: &mut DataServerStatus) {
        status.settings_version = self.get_version();
        status.default_copy_count = self.copy_count.value;
        status.is_draining = self.is_draining(server);
        status.is_removed = self.is_removed(server);
    }

    /// Returns whether `proposal` follows these settings, or later ones.
    pub fn allows_layout(&self, proposal: &LayoutProposal) -> bool {
        let servers = || proposal.servers.iter().map(|it| it.server);
        let draining_servers = || proposal.servers.iter().filter(|it| self.is_draining(it.server));
        let draining_count = draining_servers().count();
        let (server_count, copy_count) = (proposal.servers.len(), proposal.default_copy_count);
        // A draining server only adds a copy that the file would otherwise lack.
        let needs_draining_servers = draining_count < server_count
            && server_count <= copy_count.into()
            && draining_servers().all(|it| it.is_draining);
        proposal.is_empty()
            || (self.copy_count.value.is_none_or(|count| count == copy_count)
                && !servers().any(|server| self.is_removed(server))
                && (draining_count == 0 || needs_draining_servers))
            || proposal.settings_version > self.get_version()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_changes_merge_in_any_order_and_have_distinct_versions() {
        let [mut drain, mut count] = [DataSettings::default(), DataSettings::default()];
        drain.set_server_mode(DataServerId(2), DataServerMode::Draining, 100);
        count.copy_count.set_value(Some(3), 100);
        assert_ne!(drain.get_version(), count.get_version());
        let merged = drain.clone().merge_settings(&count);
        assert_eq!(merged, count.clone().merge_settings(&drain));
        assert!(merged.is_draining(DataServerId(2)) && !merged.is_draining(DataServerId(1)));
        assert_eq!(merged.copy_count.get_value(), Some(3));
        assert!(merged.get_version() > drain.get_version().max(count.get_version()));

        // The clock of this command is behind.
        drain.set_server_mode(DataServerId(2), DataServerMode::Active, 50);
        assert!(!merged.merge_settings(&drain).is_draining(DataServerId(2)));
    }
}
