//! Lost, old and damaged disks. Each function kills the server first, and keeps its directory,
//! which may be a mount point.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use varve_net::ServerAddress;
use varve_proto::MetadataServerId;

use crate::LocalCluster;
use crate::local_cluster::{ignore_not_found, run_command};

const MAX_DAMAGED_TABLE_COUNT: usize = 4;

fn remove_contents(directory: &Path) -> anyhow::Result<()> {
    run_command(Command::new("find").arg(directory).args(["-mindepth", "1", "-delete"]))
}

/// The copy is durable, so that a later power loss is a separate fault.
fn copy_contents(source: &Path, target: &Path) -> anyhow::Result<()> {
    run_command(Command::new("cp").arg("-aT").args([source, target]))?;
    run_command(Command::new("find").arg(target).args(["-exec", "sync", "{}", "+"]))
}

impl LocalCluster {
    fn get_saved_disk_path(&self, server: ServerAddress) -> PathBuf {
        self.get_server_directory(server).with_extension("saved")
    }

    /// Keeps a copy of the server's directory for [`Self::restore_disk`].
    pub fn save_disk(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.kill_server(server)?;
        let path = self.get_saved_disk_path(server);
        ignore_not_found(fs::remove_dir_all(&path))?;
        copy_contents(&self.get_server_directory(server), &path)
    }

    /// Replaces the contents of the server's directory with the saved copy.
    pub fn restore_disk(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.kill_server(server)?;
        let (directory, path) =
            (self.get_server_directory(server), self.get_saved_disk_path(server));
        remove_contents(&directory)?;
        copy_contents(&path, &directory)?;
        Ok(fs::remove_dir_all(path)?)
    }

    /// Like [`Self::restore_disk`] for a metadata server. Without the fingerprint, the copied files
    /// count as the original ones, as those of a snapshot do.
    pub fn restore_volume_snapshot(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.restore_disk(server)?;
        Ok(fs::remove_file(self.get_server_directory(server).join("log-fingerprint"))?)
    }

    /// Empties and formats the server's directory.
    pub fn erase_disk(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.kill_server(server)?;
        remove_contents(&self.get_server_directory(server))?;
        self.format_server(server)
    }

    /// Holds a copy of each table that [`Self::damage_tables`] has changed.
    fn get_damaged_tables_path(&self, server: MetadataServerId) -> PathBuf {
        self.get_server_directory(server).with_extension("damaged")
    }

    /// Returns whether the stopped `server` still has a table that [`Self::damage_tables`] has changed.
    pub(super) fn has_damaged_table(&self, server: MetadataServerId) -> bool {
        let store_directory = self.get_server_directory(server).join("store");
        let entries = self.get_damaged_tables_path(server).read_dir().into_iter().flatten();
        entries.flatten().any(|entry| {
            let table = fs::read(store_directory.join(entry.file_name()).with_extension("sst"));
            table.is_ok() && table.ok() == fs::read(entry.path()).ok()
        })
    }

    /// Inverts one bit in each of some tables, which may belong to any of the server's shards.
    pub(super) fn damage_tables(&self, server: MetadataServerId, seed: u64) -> anyhow::Result<()> {
        self.kill_server(server)?;
        let entries = self.get_server_directory(server).join("store").read_dir()?;
        let mut paths =
            entries.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "sst"));
        let mut random = fastrand::Rng::with_seed(seed);
        for path in random.choose_multiple(paths, MAX_DAMAGED_TABLE_COUNT) {
            let table = File::options().read(true).write(true).open(&path)?;
            if let size @ 1.. = table.metadata()?.len() {
                let (offset, mut byte) = (random.u64(..size), [0]);
                table.read_exact_at(&mut byte, offset)?;
                table.write_all_at(&[byte[0] ^ 1 << random.u8(..8)], offset)?;
                let directory = self.get_damaged_tables_path(server);
                let name = path.file_name().expect("it is a directory entry");
                fs::create_dir_all(&directory)?;
                fs::copy(&path, directory.join(name).with_extension(seed.to_string()))?;
            }
        }
        Ok(())
    }
}
