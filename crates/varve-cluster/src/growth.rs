//! Adds servers to a one-machine cluster.
//!
//! The extended cluster file has a staging name until the new servers are formatted, so a server
//! that only the staging file lists has never served.

use std::fs::File;

use anyhow::ensure;
use varve_net::{ClusterConfig, ServerAddress, ServerEntry};

use crate::creation::FIRST_EPHEMERAL_PORT;
use crate::local_cluster::{ignore_not_found, list_configured_servers, run_for_each_server};
use crate::ports::BLOCK_PORT_COUNT;
use crate::{DEFAULT_BASE_PORT, LocalCluster, PortRange};

const STAGING_FILE_NAME: &str = "cluster.toml.growing";

impl LocalCluster {
    /// Raises the counts of servers to these totals, and starts each server that is not running.
    pub fn grow_cluster(
        &self,
        metadata_server_count: usize,
        data_server_count: usize,
    ) -> anyhow::Result<()> {
        let _ports = self.add_servers(metadata_server_count, data_server_count)?;
        self.start_all()
    }

    fn add_servers(
        &self,
        metadata_server_count: usize,
        data_server_count: usize,
    ) -> anyhow::Result<Option<PortRange>> {
        let _lock = self.lock_directory()?;
        let current = self.load_config()?;
        let mut added_count = 0;
        for (kind, count, entries) in [
            ("metadata", metadata_server_count, &current.metadata_servers),
            ("data", data_server_count, &current.data_servers),
        ] {
            let actual = entries.len();
            ensure!(count >= actual, "cannot reduce the {actual} {kind} servers to {count}");
            added_count += count - actual;
        }
        let staging_path = self.get_directory().join(STAGING_FILE_NAME);
        if staging_path.exists() {
            for server in list_added_servers(&current, &ClusterConfig::load_file(&staging_path)?) {
                ignore_not_found(std::fs::remove_dir_all(self.get_server_directory(server)))?;
            }
            std::fs::remove_file(&staging_path)?;
        }
        if added_count == 0 {
            return Ok(None);
        }

        let ports = reserve_ports(&current, 2 * added_count)?;
        let mut entries = (ports.base_port..).step_by(2).map(|port| ServerEntry {
            metrics_address: Some(format!("127.0.0.1:{}", port + 1)),
            ..ServerEntry::new(format!("127.0.0.1:{port}"))
        });
        let mut config = current.clone();
        config.metadata_servers.resize_with(metadata_server_count, || entries.next().unwrap());
        config.data_servers.resize_with(data_server_count, || entries.next().unwrap());
        let added_servers = list_added_servers(&current, &config);
        for &server in &added_servers {
            let path = self.get_server_directory(server);
            ensure!(
                !path.exists(),
                "{} exists, but the cluster file lacks {server}",
                path.display()
            );
        }
        config.save_file(&staging_path)?;
        run_for_each_server(&added_servers, "format", |server| {
            self.run_format_command(&staging_path, server)
        })?;
        std::fs::rename(&staging_path, self.get_config_path())?;
        File::open(self.get_directory())?.sync_all()?;
        Ok(Some(ports))
    }
}

fn list_added_servers(current: &ClusterConfig, extended: &ClusterConfig) -> Vec<ServerAddress> {
    let mut servers = list_configured_servers(extended);
    servers.retain(|&server| current.get_server(server).is_none());
    servers
}

/// Reserves ports above all of the cluster's, whose servers may be stopped.
fn reserve_ports(config: &ClusterConfig, port_count: usize) -> anyhow::Result<PortRange> {
    let highest_port = (config.metadata_servers.iter().chain(&config.data_servers))
        .flat_map(|entry| [Some(&entry.address), entry.metrics_address.as_ref()])
        .filter_map(|address| address?.rsplit(':').next()?.parse::<u16>().ok())
        .fold(DEFAULT_BASE_PORT, u16::max);
    // Another cluster could take a further block while the added servers are stopped.
    if let Some(ports) = PortRange::extend_block(highest_port, port_count) {
        return Ok(ports);
    }
    let first_port = (highest_port / BLOCK_PORT_COUNT + 1).saturating_mul(BLOCK_PORT_COUNT);
    let end_port = if first_port < FIRST_EPHEMERAL_PORT { FIRST_EPHEMERAL_PORT } else { u16::MAX };
    PortRange::reserve(first_port..end_port, port_count)
}
