//! What `varve cp -a` knows about a source that is in the directory of a backup.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::backup::{STATE_NAME, has_readable_fields};
use super::field_table::FieldTable;

/// The entries of the index that are checked for a second link.
const SAMPLED_COPY_COUNT: usize = 64;

pub(super) struct SourceBackup {
    pub field_table: FieldTable,
    /// One link of each file is in the index, and so is not copied.
    pub has_index_links: bool,
    /// 1, or more if the backed-up tree has a backup that contains the source.
    pub nesting_depth: usize,
    /// An inode without fields had the defaults. Otherwise they may be unrecorded or unreadable.
    pub has_all_fields: bool,
}

/// Returns whether `path` is the directory of a backup on `device`. No ordinary user can forge one.
/// It blocks.
pub(super) fn is_backup_directory(path: &Path, device: u64) -> bool {
    let is_private = |it: fs::Metadata| (it.uid(), it.mode() & 0o022, it.dev()) == (0, 0, device);
    path.join(STATE_NAME).is_file() && path.symlink_metadata().is_ok_and(is_private)
}

/// The index may have been deleted, or copied without its hard links.
fn is_index_linked(index_path: &Path) -> bool {
    let list_paths = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    let copies = list_paths(index_path).flat_map(|directory| list_paths(&directory.path()));
    copies.take(SAMPLED_COPY_COUNT).any(|copy| copy.metadata().is_ok_and(|it| it.nlink() > 1))
}

impl SourceBackup {
    /// Returns the backup that contains the inode at `path`, on `device`. It blocks.
    pub(super) fn find_backup(path: &Path, device: u64) -> io::Result<Option<Self>> {
        let real_path = match (path.is_symlink(), path.parent()) {
            (true, Some(parent)) => {
                Path::new(".").join(parent).canonicalize().map(|it| it.join("link"))
            }
            _ => path.canonicalize(),
        };
        let Ok(real_path) = real_path else { return Ok(None) };
        let is_backup = |directory: &&Path| {
            ["current", "removed"].iter().any(|name| real_path.starts_with(directory.join(name)))
                && is_backup_directory(directory, device)
        };
        let backup_paths = Vec::from_iter(real_path.ancestors().skip(1).filter(is_backup));
        let Some(backup_path) = backup_paths.last() else { return Ok(None) };
        let field_table = FieldTable::open(backup_path)?;
        let is_recorded =
            |path: &&Path| real_path.starts_with(path.join("current")) && has_readable_fields(path);
        Ok(Some(Self {
            has_all_fields: backup_paths.iter().all(is_recorded)
                && field_table.list_foreign_tables()?.is_empty(),
            nesting_depth: backup_paths.len(),
            field_table,
            has_index_links: real_path.starts_with(backup_path.join("current"))
                && is_index_linked(&backup_path.join("index")),
        }))
    }
}

#[cfg(test)]
mod tests {
    use varve_cluster::testing::require_root;

    use super::super::source::Source;
    use super::*;

    /// An import keeps each file with several links in memory.
    #[tokio::test]
    async fn link_in_the_index_of_a_backup_is_not_counted() {
        if !require_root() {
            return;
        }
        let backup = tempfile::tempdir().unwrap();
        let get_path = |name| backup.path().join(name);
        for name in ["current", "index/00"] {
            fs::create_dir_all(get_path(name)).unwrap();
        }
        fs::write(get_path("current/file"), "").unwrap();
        fs::hard_link(get_path("current/file"), get_path("index/00/1")).unwrap();
        let count_links =
            async || Source::read_operand(&get_path("current/file")).await.unwrap().link_count;
        assert_eq!(count_links().await, 2);
        fs::write(get_path(STATE_NAME), "").unwrap();
        assert_eq!(count_links().await, 1);
    }
}
