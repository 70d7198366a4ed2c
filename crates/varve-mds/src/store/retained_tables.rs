//! Further links to the tables of checkpoints, which copies need. They outlast a restart.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use varve_host::{RetainedTable, StoreId};
use varve_log::compute_checksum;
use varve_proto::{LeaderEpoch, LogPosition, ShardId, StoreGeneration};
use varve_replica::LogPoint;

use super::remove_file_if_present;

const EXTENSION: &str = "retained";

/// Each file's name holds its [`RetainedTable`] and the checksum of what was written to it.
pub(crate) struct RetainedTables {
    directory: PathBuf,
    checksums: Mutex<BTreeMap<RetainedTable, u64>>,
}

impl RetainedTables {
    /// Deletes the files of earlier versions, whose names lack those values.
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let mut checksums = BTreeMap::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                match parse_path(&path).filter(|(table, _)| !checksums.contains_key(table)) {
                    Some((table, checksum)) => drop(checksums.insert(table, checksum)),
                    None => fs::remove_file(path)?,
                }
            }
        }
        Ok(Self { directory: directory.into(), checksums: Mutex::new(checksums) })
    }

    pub(crate) fn list_tables(&self) -> Vec<RetainedTable> {
        self.checksums.lock().keys().copied().collect()
    }

    pub(super) fn get_path(&self, table: RetainedTable, checksum: u64) -> PathBuf {
        let RetainedTable { store: StoreId { shard, generation }, base, end } = table;
        let [base, end] = [base, end].map(|it| format!("{}-{}", it.epoch, it.position.0));
        self.directory
            .join(format!("shard-{shard}-{generation}-{base}-{end}-{checksum}.{EXTENSION}"))
    }

    /// Keeps a link to `path`, to which `contents` were written.
    pub(super) fn link_table(
        &self,
        table: RetainedTable,
        path: &Path,
        contents: &[u8],
    ) -> io::Result<()> {
        self.delete_table(table);
        let checksum = compute_checksum(contents);
        self.checksums.lock().insert(table, checksum);
        fs::hard_link(path, self.get_path(table, checksum))
    }

    /// Fails unless the file has the contents that were written to it.
    pub(super) fn read_table(&self, table: RetainedTable) -> io::Result<Bytes> {
        let checksum = *self.checksums.lock().get(&table).ok_or(ErrorKind::NotFound)?;
        let contents = fs::read(self.get_path(table, checksum))?;
        if compute_checksum(&contents) != checksum {
            return Err(io::Error::new(ErrorKind::InvalidData, "its checksum is wrong"));
        }
        Ok(contents.into())
    }

    pub(super) fn delete_table(&self, table: RetainedTable) {
        let Some(checksum) = self.checksums.lock().remove(&table) else { return };
        let path = self.get_path(table, checksum);
        if let Err(error) = remove_file_if_present(&path) {
            tracing::error!(%error, "cannot delete {path:?}; the next start tries again");
        }
    }
}

fn parse_path(path: &Path) -> Option<(RetainedTable, u64)> {
    let fields = path.file_stem()?.to_str()?.strip_prefix("shard-")?.split('-');
    let numbers: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let [shard, generation, base_epoch, base_position, end_epoch, end_position, checksum] =
        numbers.try_into().ok()?;
    let store =
        StoreId { shard: ShardId(shard.try_into().ok()?), generation: StoreGeneration(generation) };
    let base = LogPoint { epoch: LeaderEpoch(base_epoch), position: LogPosition(base_position) };
    let end = LogPoint { epoch: LeaderEpoch(end_epoch), position: LogPosition(end_position) };
    Some((RetainedTable { store, base, end }, checksum))
}
