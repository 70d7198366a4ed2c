//! Remembers the data servers, since one that is down at a restart cannot announce itself again.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use varve_log::server_directory::replace_file;
use varve_net::ServerTable;

const FILE_NAME: &str = "data-servers";

/// Adds the data servers that are stored in `directory` to `table`.
pub(super) fn restore_data_servers(table: &ServerTable, directory: &Path) {
    let bytes = std::fs::read(directory.join(FILE_NAME));
    if let Err(error) = bytes.and_then(|bytes| table.restore_data_servers(&bytes))
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(%error, "ignoring the stored list of data servers");
    }
}

/// Stores the data servers of `table` in `directory`, now and after each change.
pub(super) async fn store_data_servers(table: Arc<ServerTable>, directory: PathBuf) {
    let mut changes = table.watch_config();
    loop {
        let (bytes, directory) = (table.encode_data_servers(), directory.clone());
        let write_file = move || {
            if std::fs::read(directory.join(FILE_NAME)).ok().as_ref() != Some(&bytes)
                && let Err(error) = replace_file(&directory, FILE_NAME, &bytes)
            {
                tracing::warn!(%error, "cannot store the list of data servers");
            }
        };
        if tokio::task::spawn_blocking(write_file).await.is_err()
            || changes.changed().await.is_err()
        {
            return;
        }
    }
}
