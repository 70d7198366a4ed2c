//! This server's copy of the cluster's [`DataSettings`].

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use varve_log::server_directory::replace_file;
use varve_net::{Role, ServerEntry};
use varve_proto::{
    DataError, DataOutput, DataReply, DataServerId, DataServerStatus, DataSettings,
    MAX_DATA_COPY_COUNT, compute_payload_checksum, hash_failure_domain,
};

const FILE_NAME: &str = "settings.toml";
/// Starts the first line, which covers the others. Files of earlier versions lack it.
const CHECKSUM_PREFIX: &str = "checksum = ";

fn encode_settings(settings: &DataSettings) -> anyhow::Result<String> {
    let text = toml::to_string(settings)?;
    Ok(format!("{CHECKSUM_PREFIX}{}\n{text}", compute_payload_checksum(&[&text])))
}

fn decode_settings(text: &str) -> anyhow::Result<DataSettings> {
    if let Some((line, rest)) =
        text.strip_prefix(CHECKSUM_PREFIX).and_then(|it| it.split_once('\n'))
    {
        let checksum = compute_payload_checksum(&[rest]);
        ensure!(line == checksum.to_string(), "the checksum is {checksum}, expected {line}");
    }
    let mut settings: DataSettings = toml::from_str(text)?;
    // An earlier version may have spread a damaged count to all servers.
    if settings.copy_count.get_value().is_some_and(|it| !(1..=MAX_DATA_COPY_COUNT).contains(&it)) {
        tracing::warn!(count = settings.copy_count.get_value(), "ignoring an invalid copy count");
        settings.copy_count = Default::default();
    }
    Ok(settings)
}

pub(crate) struct SettingsFile {
    directory: PathBuf,
    server: DataServerId,
    failure_domain: RwLock<Option<u32>>,
    settings: RwLock<DataSettings>,
}

impl SettingsFile {
    pub(crate) fn load_file(directory: &Path, server: DataServerId, entry: &ServerEntry) -> Self {
        let result = match std::fs::read_to_string(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(DataSettings::default()),
            text => {
                text.context(FILE_NAME).and_then(|text| decode_settings(&text).context(FILE_NAME))
            }
        };
        let settings = result.unwrap_or_else(|error| {
            tracing::warn!("the settings will be copied from other data servers: {error:#}");
            DataSettings::default()
        });
        // This gives the file of an earlier version its checksum.
        if settings != DataSettings::default()
            && let Ok(text) = encode_settings(&settings)
            && std::fs::read_to_string(directory.join(FILE_NAME)).is_ok_and(|it| it != text)
            && let Err(error) = replace_file(directory, FILE_NAME, text.as_bytes())
        {
            tracing::warn!(%error, "cannot rewrite {FILE_NAME}");
        }
        let (failure_domain, settings) = (RwLock::default(), settings.into());
        let file = Self { directory: directory.into(), server, failure_domain, settings };
        file.set_failure_domain(entry);
        file
    }

    pub(crate) fn set_failure_domain(&self, entry: &ServerEntry) {
        *self.failure_domain.write() = entry.failure_domain.as_deref().map(hash_failure_domain);
    }

    pub(crate) fn complete_status(&self, mut status: DataServerStatus) -> DataServerStatus {
        self.settings.read().update_status(self.server, &mut status);
        DataServerStatus { failure_domain: *self.failure_domain.read(), ..status }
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
            let text = encode_settings(&merged)?;
            anyhow::Ok(replace_file(&self.directory, FILE_NAME, text.as_bytes())?)
        };
        write_file().map_err(|error| DataError::Failed(format!("{error:#}")))?;
        tracing::info!(settings = ?merged, "stored new settings");
        RwLockUpgradableReadGuard::upgrade(current).clone_from(&merged);
        Ok(DataOutput::Settings(merged))
    }
}
