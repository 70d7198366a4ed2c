//! Converts the files of a server's directory from disk formats 1 to 4. The values in the stores
//! are converted as they change, because a shard may have hundreds of millions.

use std::fs;
use std::sync::Arc;

use anyhow::Result;
use varve_core::ShardState;
use varve_host::StoreId;
use varve_log::server_directory::replace_file;
use varve_log::{DirectoryStorage, LogStart};
use varve_proto::{MIN_ACTIVE_VERSION, ShardId, StoreGeneration};

use super::{IDENTITY_FILE_NAME, ServerDirectory};
use crate::store::Database;

/// In format 2, empty files with these extensions mark damaged stores.
const DAMAGE_MARKER_EXTENSIONS: [&str; 2] = ["damaged", "uncompacted"];

impl ServerDirectory {
    /// Converts a directory of an earlier disk version. Until the identity file is replaced, which
    /// is atomic, the directory remains a valid one of that version.
    pub(crate) fn migrate_format(&mut self, database: &Arc<Database>) -> Result<()> {
        if self.identity.disk_version >= MIN_ACTIVE_VERSION {
            return Ok(());
        }
        // The log of version 1 has no start file.
        if self.identity.disk_version == 1 {
            let store =
                StoreId { shard: ShardId(self.identity.server), generation: StoreGeneration(0) };
            let position = ShardState::read_from_store(&database.get_store(store))?.position;
            LogStart::create_file(&DirectoryStorage::new(&self.log_directory), position)?;
        }
        for entry in fs::read_dir(&self.store_directory)? {
            let path = entry?.path();
            if DAMAGE_MARKER_EXTENSIONS.iter().any(|it| path.extension() == Some(it.as_ref())) {
                fs::remove_file(path)?;
            }
        }
        self.identity.disk_version = MIN_ACTIVE_VERSION;
        let contents = toml::to_string(&self.identity)?;
        Ok(replace_file(&self.directory, IDENTITY_FILE_NAME, contents.as_bytes())?)
    }
}
