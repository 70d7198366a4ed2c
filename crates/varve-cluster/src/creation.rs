//! Creates a one-machine cluster.
//!
//! The cluster file has a staging name until every server is formatted. A directory with only the
//! staging file has therefore never served, and is the only kind whose servers are removed.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use varve_net::{ClusterConfig, Role, ServerAddress, ServerEntry, ServerKind};

use crate::local_cluster::{
    ignore_not_found, list_configured_servers, run_command, run_for_each_server,
};
use crate::ports::check_port;
use crate::{LocalCluster, PortRange};

pub const DEFAULT_BASE_PORT: u16 = 7400;
/// Linux takes the ports of outgoing connections from here upwards.
pub(crate) const FIRST_EPHEMERAL_PORT: u16 = 32768;
const STAGING_FILE_NAME: &str = "cluster.toml.incomplete";

/// The parameters of a new cluster.
#[derive(Debug, Clone, Copy)]
pub struct ClusterSpecification {
    pub metadata_server_count: usize,
    pub data_server_count: usize,
    /// The first of [`Self::get_port_count`] ports. `None` selects the first free range from
    /// [`DEFAULT_BASE_PORT`].
    pub base_port: Option<u16>,
    pub root_squash: bool,
    /// Copies of each metadata shard.
    pub replica_count: usize,
    /// Copies of file contents.
    pub data_replica_count: usize,
    /// `None` gives each metadata server one shard.
    pub shard_count: Option<usize>,
}

impl Default for ClusterSpecification {
    fn default() -> Self {
        Self {
            metadata_server_count: 0,
            data_server_count: 0,
            base_port: None,
            root_squash: false,
            replica_count: 1,
            data_replica_count: 1,
            shard_count: None,
        }
    }
}

impl ClusterSpecification {
    /// Each server has one port for requests and, after those of all servers, one for metrics.
    pub fn get_port_count(&self) -> usize {
        2 * (self.metadata_server_count + self.data_server_count)
    }

    fn create_config(&self, base_port: u16) -> anyhow::Result<ClusterConfig> {
        let port_count = self.get_port_count();
        let ports = usize::from(base_port)..usize::from(base_port) + port_count;
        ensure!(ports.end <= 1 << 16, "the {port_count} ports from {base_port} exceed 65535");
        for port in ports.clone() {
            check_port(port as u16).with_context(|| {
                format!("cannot use port {port}, one of the {port_count} from {base_port}")
            })?;
        }
        let mut servers = ports.take(port_count / 2).map(|port| ServerEntry {
            metrics_address: Some(format!("127.0.0.1:{}", port + port_count / 2)),
            ..ServerEntry::new(format!("127.0.0.1:{port}"))
        });
        let metadata_servers = servers.by_ref().take(self.metadata_server_count).collect();
        let mut config = ClusterConfig::new(metadata_servers, servers.collect());
        config.root_squash = self.root_squash;
        config.replica_count = self.replica_count;
        config.data_replica_count = self.data_replica_count;
        config.initial_shard_count = self.shard_count;
        Ok(config)
    }
}

impl LocalCluster {
    /// Writes the cluster file and formats all servers, unless the cluster exists. Returns the
    /// ports that it selected, if any; keep them reserved until the servers listen.
    pub fn create_files(
        &self,
        specification: ClusterSpecification,
    ) -> anyhow::Result<Option<PortRange>> {
        let _lock = self.lock_directory()?;
        if self.get_config_path().try_exists()? {
            return Ok(None);
        }
        let staging_path = self.get_directory().join(STAGING_FILE_NAME);
        if staging_path.exists() {
            self.remove_incomplete_cluster(&staging_path)?;
        }
        if let Some(&server) = self.list_servers_with_file(None)?.first() {
            bail!(
                "{} exists, but {} does not; restore it, or use another directory",
                self.get_server_directory(server).display(),
                self.get_config_path().display()
            );
        }
        let (base_port, ports) = match specification.base_port {
            Some(base_port) => (base_port, None),
            None => {
                let candidates = DEFAULT_BASE_PORT..FIRST_EPHEMERAL_PORT;
                let ports = PortRange::reserve(candidates, specification.get_port_count())?;
                (ports.base_port, Some(ports))
            }
        };
        let config = specification.create_config(base_port)?.create_files(&staging_path)?;
        run_for_each_server(&list_configured_servers(&config), "format", |server| {
            self.run_format_command(&staging_path, server)
        })?;
        std::fs::rename(&staging_path, self.get_config_path())?;
        File::open(self.get_directory())?.sync_all()?;
        Ok(ports)
    }

    /// Formats the empty or absent directory of `server`, which is in the cluster file.
    pub fn format_server(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        self.run_format_command(&self.get_config_path(), server.into())
    }

    pub(crate) fn run_format_command(
        &self,
        config_path: &Path,
        server: ServerAddress,
    ) -> anyhow::Result<()> {
        let index_option = match server.kind {
            ServerKind::Metadata => "--server",
            ServerKind::Data => "--data-server",
        };
        let mut command = self.create_command();
        command.args(["format", index_option, &server.index.to_string()]);
        command.arg("--config").arg(config_path);
        run_command(command.arg("--dir").arg(self.get_server_directory(server)))
    }

    fn remove_incomplete_cluster(&self, staging_path: &Path) -> anyhow::Result<()> {
        let config = ClusterConfig::load_file(staging_path)?;
        for server in list_configured_servers(&config) {
            ignore_not_found(std::fs::remove_dir_all(self.get_server_directory(server)))?;
        }
        for role in [Role::Server, Role::Client] {
            ignore_not_found(std::fs::remove_file(config.get_credentials_path(role)))?;
        }
        let authority_path =
            varve_net::Authority::get_path(&config.get_credentials_path(Role::Server));
        ignore_not_found(std::fs::remove_file(authority_path))?;
        Ok(std::fs::remove_file(staging_path)?)
    }
}
