//! `varve grow`, `varve close-server` and `varve open-server`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use varve_client::{ClientOptions, Connector};
use varve_net::{
    AdminConnection, AdminRequest, ClusterConfig, Role, ServerAddress, ServerKind, ServerTable,
};
use varve_proto::MetadataServerId;

use crate::setup::create_entry;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("servers").required(true).multiple(true))]
pub(crate) struct GrowArgs {
    /// The cluster file to extend. The command needs the server credentials
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Addresses of the new metadata servers. DOMAIN names a failure domain, such as a rack
    #[arg(long, group = "servers", num_args = 1.., value_delimiter = ',', value_name = "HOST:PORT[@DOMAIN]")]
    metadata_servers: Vec<String>,
    /// Addresses of the new data servers
    #[arg(long, group = "servers", num_args = 1.., value_delimiter = ',', value_name = "HOST:PORT[@DOMAIN]")]
    data_servers: Vec<String>,
    /// Export each new server's Prometheus metrics on its host, at its port plus this offset
    #[arg(long, value_name = "OFFSET", value_parser = clap::value_parser!(u16).range(1..))]
    metrics_port_offset: Option<u16>,
}

#[derive(clap::Args)]
pub(crate) struct ClosureArgs {
    /// The cluster file. The command needs the server credentials
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// The metadata server's index
    #[arg(value_name = "INDEX")]
    server: u8,
}

pub(crate) fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// An outdated cluster file would give a new server the index of an existing one.
async fn check_file_is_current(path: &Path, config: &ClusterConfig) -> anyhow::Result<()> {
    // The shared client credentials may be revoked.
    let connector = Connector::with_role(config.clone(), Role::Server)?;
    let running = connector.get_server_table().refresh_config(Duration::ZERO).await;
    // Addresses come from one server's memory. All servers report a count, and it is durable.
    let statuses = connector.create_client(ClientOptions::default()).get_cluster_status().await;
    let status_count = statuses.len();
    ensure!(
        statuses.iter().any(Result::is_ok),
        "cannot check that {} is current, because no shard responds: start the cluster first",
        path.display()
    );
    ensure!(
        config.replica_count == 1
            || *running != *config
            || status_count <= config.get_shard_count(),
        "{} is outdated: the running cluster has {status_count} shards",
        path.display()
    );
    let metadata_server_count =
        running.metadata_servers.len() + status_count.saturating_sub(running.get_shard_count());
    ensure!(
        *running == *config && metadata_server_count == config.metadata_servers.len(),
        "{} is outdated: the running cluster has {metadata_server_count} metadata servers and {} \
         data servers",
        path.display(),
        running.data_servers.len()
    );
    Ok(())
}

pub(crate) fn run_grow(args: GrowArgs) -> anyhow::Result<()> {
    let _lock = crate::replication::lock_cluster_file(&args.config)?;
    let mut config = ClusterConfig::load_file(&args.config)?;
    create_runtime()?.block_on(check_file_is_current(&args.config, &config))?;
    let mut report = String::new();
    for (kind, entries, addresses) in [
        (ServerKind::Metadata, &mut config.metadata_servers, &args.metadata_servers),
        (ServerKind::Data, &mut config.data_servers, &args.data_servers),
    ] {
        for address in addresses {
            let server = ServerAddress { kind, index: entries.len() as u16 };
            entries.push(create_entry(address, args.metrics_port_offset)?);
            report += &format!("Added {server} at {}.\n", address.trim());
        }
    }
    config.save_file(&args.config)?;
    eprintln!(
        "{report}Copy {} to each new server, then format and start it.",
        args.config.display()
    );
    Ok(())
}

pub(crate) fn run_set_closed(args: ClosureArgs, is_closed: bool) -> anyhow::Result<()> {
    let (config, server) = (ClusterConfig::load_file(&args.config)?, MetadataServerId(args.server));
    let credentials = config.load_credentials(Role::Server)?;
    let table = ServerTable::new(config, credentials.clone());
    let send_request = async {
        table.find_address(server.into()).await?;
        let config = table.get_config();
        let mut connection = AdminConnection::connect_server(&config, &credentials, server).await?;
        anyhow::Ok(connection.send_request(&AdminRequest::SetClosed(is_closed)).await?)
    };
    create_runtime()?
        .block_on(async { tokio::time::timeout(REQUEST_TIMEOUT, send_request).await? })
        .with_context(|| format!("cannot configure metadata server {server}"))?;
    let state = if is_closed { "closed" } else { "open" };
    eprintln!("Metadata server {server} is {state} to new directories.");
    Ok(())
}
