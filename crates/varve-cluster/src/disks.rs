//! Disk faults of a one-machine cluster, for tests. Each function kills the server first.

use std::path::PathBuf;
use std::process::Command;

use varve_net::ServerAddress;

use crate::LocalCluster;
use crate::local_cluster::{ignore_not_found, run_command};

impl LocalCluster {
    fn get_saved_disk_path(&self, server: ServerAddress) -> PathBuf {
        self.get_server_directory(server).with_extension("saved")
    }

    /// Keeps a copy of the server's directory for [`Self::restore_disk`].
    pub fn save_disk(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.kill_server(server)?;
        let path = self.get_saved_disk_path(server);
        ignore_not_found(std::fs::remove_dir_all(&path))?;
        run_command(Command::new("cp").arg("-a").arg(self.get_server_directory(server)).arg(path))
    }

    /// Replaces the server's directory with the saved copy.
    pub fn restore_disk(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.kill_server(server)?;
        let directory = self.get_server_directory(server);
        std::fs::remove_dir_all(&directory)?;
        Ok(std::fs::rename(self.get_saved_disk_path(server), directory)?)
    }

    /// Replaces the server's directory with a newly formatted one.
    pub fn erase_disk(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        let server = server.into();
        self.kill_server(server)?;
        std::fs::remove_dir_all(self.get_server_directory(server))?;
        self.format_server(server)
    }
}
