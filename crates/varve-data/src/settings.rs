//! This server's copy of the cluster's [`DataSettings`].

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use varve_log::server_directory::replace_file;
use varve_net::{Role, ServerEntry};
use varve_proto::{
    DataError, DataOutput, DataReply, DataServerId, DataServerStatus, DataSettings,
    hash_failure_domain,
};

const FILE_NAME: &str = "settings.toml";

pub(crate) struct SettingsFile {
    directory: PathBuf,
    server: DataServerId,
    failure_domain: Option<u32>,
    settings: RwLock<DataSettings>,
}

impl SettingsFile {
    pub(crate) fn load_file(directory: &Path, server: DataServerId, entry: &ServerEntry) -> Self {
        let result = match std::fs::read_to_string(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(DataSettings::default()),
            text => {
                text.context(FILE_NAME).and_then(|text| toml::from_str(&text).context(FILE_NAME))
            }
        };
        let settings = result.unwrap_or_else(|error| {
            tracing::warn!("the settings will be copied from other data servers: {error:#}");
            DataSettings::default()
        });
        let failure_domain = entry.failure_domain.as_deref().map(hash_failure_domain);
        Self { directory: directory.into(), server, failure_domain, settings: settings.into() }
    }

    pub(crate) fn complete_status(&self, mut status: DataServerStatus) -> DataServerStatus {
        self.settings.read().update_status(self.server, &mut status);
        DataServerStatus { failure_domain: self.failure_domain, ..status }
    }

    /// Answers `DataRequest::ExchangeSettings` from a sender with `role`.
    pub(crate) fn exchange_settings(&self, offered: &DataSettings, role: Role) -> DataReply {
        // Heartbeats can read the settings during the write.
        let current = self.settings.upgradable_read();
        let merged = current.clone().merge_settings(offered);
        if role != Role::Server || merged == *current {
            return Ok(DataOutput::Settings(current.clone()));
        }
        let write_file = || {
            let text = toml::to_string(&merged)?;
            anyhow::Ok(replace_file(&self.directory, FILE_NAME, text.as_bytes())?)
        };
        write_file().map_err(|error| DataError::Failed(format!("{error:#}")))?;
        tracing::info!(settings = ?merged, "stored new settings");
        RwLockUpgradableReadGuard::upgrade(current).clone_from(&merged);
        Ok(DataOutput::Settings(merged))
    }
}
