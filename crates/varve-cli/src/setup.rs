//! `varve init` and `varve format`: setup of a cluster on many machines.

use std::path::PathBuf;

use anyhow::Context;
use varve_net::{ClusterConfig, Role, ServerEntry};
use varve_proto::DataServerId;

use crate::replication::ReplicationOptions;

#[derive(clap::Args)]
pub(crate) struct InitArgs {
    /// The cluster file to create. The credentials are written beside it
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Addresses of the metadata servers, in the order of their indexes. DOMAIN names a failure
    /// domain, such as a rack; copies are spread over the domains
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "HOST:PORT[@DOMAIN]")]
    metadata_servers: Vec<String>,
    /// Addresses of the data servers, in the order of their indexes
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "HOST:PORT[@DOMAIN]")]
    data_servers: Vec<String>,
    #[command(flatten)]
    replication: ReplicationOptions,
    /// Export each server's Prometheus metrics on its host, at its port plus this offset
    #[arg(long, value_name = "OFFSET", value_parser = clap::value_parser!(u16).range(1..))]
    metrics_port_offset: Option<u16>,
    /// Treat the clients' root user as nobody
    #[arg(long)]
    root_squash: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("index").required(true))]
pub(crate) struct FormatArgs {
    /// The cluster file
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Format this metadata server
    #[arg(long, group = "index", value_name = "INDEX")]
    server: Option<u8>,
    /// Format this data server
    #[arg(long, group = "index", value_name = "INDEX")]
    data_server: Option<u16>,
    /// The server's directory, which must be empty or absent
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Place a metadata server's update log here, for example on its own volume
    #[arg(long = "log-dir", value_name = "DIR", conflicts_with = "data_server")]
    log_directory: Option<PathBuf>,
}

pub(crate) fn run_init(args: InitArgs) -> anyhow::Result<()> {
    let create_entries = |addresses: &[String]| -> anyhow::Result<Vec<_>> {
        addresses.iter().map(|address| create_entry(address, args.metrics_port_offset)).collect()
    };
    let mut config = ClusterConfig::new(
        create_entries(&args.metadata_servers)?,
        create_entries(&args.data_servers)?,
    );
    config.root_squash = args.root_squash;
    config.data_replica_count = args
        .replication
        .get_data_replica_count(config.metadata_servers.len(), config.data_servers.len());
    config.replica_count = args.replication.get_replica_count(config.metadata_servers.len());
    config.initial_shard_count = args.replication.get_shard_count(config.metadata_servers.len());
    let config = config.create_files(&args.config)?;
    eprintln!("Created cluster {}.", config.cluster_id);
    eprintln!("  for every machine: {}", args.config.display());
    eprintln!("  for every machine: {}", config.get_credentials_path(Role::Client).display());
    eprintln!("  for servers only:  {}", config.get_credentials_path(Role::Server).display());
    let authority_path = varve_net::Authority::get_path(&config.get_credentials_path(Role::Server));
    eprintln!("  keep here:         {}", authority_path.display());
    Ok(())
}

/// `address` is `HOST:PORT`, optionally followed by `@DOMAIN`.
pub(crate) fn create_entry(
    address: &str,
    metrics_port_offset: Option<u16>,
) -> anyhow::Result<ServerEntry> {
    let mut entry = match address.trim().split_once('@') {
        Some((address, domain)) => {
            ServerEntry { failure_domain: Some(domain.into()), ..ServerEntry::new(address) }
        }
        None => ServerEntry::new(address.trim()),
    };
    if let Some(offset) = metrics_port_offset {
        let metrics_address = entry.address.rsplit_once(':').and_then(|(host, port)| {
            Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(offset)?))
        });
        entry.metrics_address = Some(metrics_address.with_context(|| {
            format!("address {address:?} is not HOST:PORT with a port up to {}", u16::MAX - offset)
        })?);
    }
    Ok(entry)
}

pub(crate) fn run_format(args: FormatArgs) -> anyhow::Result<()> {
    let config = ClusterConfig::load_file(&args.config)?;
    match (args.server, args.data_server) {
        (None, Some(index)) => {
            varve_data::format_data_server(&config, DataServerId(index), &args.directory)
        }
        (Some(index), None) => varve_mds::format_server(
            &config,
            varve_proto::MetadataServerId(index),
            &args.directory,
            args.log_directory.as_deref(),
        ),
        _ => unreachable!("clap requires exactly one index"),
    }
}
