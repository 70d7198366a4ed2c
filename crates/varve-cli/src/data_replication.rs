//! `varve set-data-replicas`, `drain-data-server`, `remove-data-server` and `rebalance-data`.
//! Each changes the [`DataSettings`], and the shards' repair workers do the work.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use varve_client::{Client, ObjectClient};
use varve_net::ClusterConfig;
use varve_proto::{DataServerId, DataSettings, MAX_DATA_COPY_COUNT};

use crate::client::ClientArgs;
use crate::data_redundancy::{DataRedundancy, POLL_INTERVAL};
use crate::text::print_diagnostic;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// Clients learn new settings from the data servers' heartbeats, which come each second.
const ANNOUNCEMENT_TIME: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub(crate) enum DataReplicationCommand {
    /// Change the copies of new and existing files' contents, in the background
    SetDataReplicas {
        /// The new count. Files and directories with a count of their own keep it
        #[arg(value_name = "R", value_parser = clap::value_parser!(u8).range(1..=MAX_DATA_COPY_COUNT as i64))]
        copy_count: u8,
        /// Return only when all files have their copies
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Move all copies off a data server, which may be down
    DrainDataServer {
        /// The data server's index
        #[arg(value_name = "INDEX")]
        server: u16,
        /// Let a drained or removed server take copies again
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Drain a data server, and stop expecting it to run
    RemoveDataServer {
        /// The data server's index
        #[arg(value_name = "INDEX")]
        server: u16,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Move copies until the data servers are filled in proportion to their capacity
    RebalanceData {
        /// End a rebalancing whose command was interrupted
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
}

pub(crate) fn run_data_replication_command(command: DataReplicationCommand) -> Result<()> {
    use DataReplicationCommand::{
        DrainDataServer, RebalanceData, RemoveDataServer, SetDataReplicas,
    };
    match command {
        SetDataReplicas { copy_count, wait, client } => run_operator(client, async |operator| {
            operator.change_settings(|settings| settings.copy_count = Some(copy_count)).await?;
            if wait { operator.wait_for_all_files().await } else { Ok(()) }
        }),
        DrainDataServer { server, cancel: true, client } => {
            run_operator(client, async |operator| {
                let server = operator.check_server(server)?;
                let restore_server = |settings: &mut DataSettings| {
                    settings.draining_servers.remove(&server);
                    settings.removed_servers.remove(&server);
                };
                operator.change_settings(restore_server).await
            })
        }
        DrainDataServer { server, client, .. } => {
            run_operator(client, async |operator| operator.drain_server(server).await.map(drop))
        }
        RemoveDataServer { server, client } => run_operator(client, async |operator| {
            let server = operator.drain_server(server).await?;
            operator.change_settings(|settings| settings.removed_servers.extend([server])).await?;
            print_diagnostic(format_args!("Removed data server {server}. You can stop it."));
            Ok(())
        }),
        RebalanceData { cancel, client } => run_operator(client, async |operator| {
            if !cancel {
                operator.change_settings(|settings| settings.is_rebalancing = true).await?;
                operator.wait_for_workers().await?;
            }
            operator.change_settings(|settings| settings.is_rebalancing = false).await
        }),
    }
}

struct Operator<'a> {
    args: &'a ClientArgs,
    client: &'a Client,
    /// Includes the servers that the cluster file lacks.
    config: &'a ClusterConfig,
}

fn run_operator(
    mut args: ClientArgs,
    command: impl AsyncFnOnce(&Operator<'_>) -> Result<()>,
) -> Result<()> {
    args.admin = true;
    let connector = args.create_connector()?;
    args.run_with_connector(&connector, async |client| {
        let config = connector.get_server_table().refresh_config(Duration::ZERO).await;
        command(&Operator { args: &args, client, config: &config }).await
    })
}

impl Operator<'_> {
    fn check_server(&self, index: u16) -> Result<DataServerId> {
        let server_count = self.config.data_servers.len();
        ensure!(
            usize::from(index) < server_count,
            "there is no data server {index}: the cluster has {server_count}"
        );
        Ok(DataServerId(index))
    }

    /// Fails unless half of the data servers that are expected to run have `settings`.
    async fn check_quorum(&self, settings: &DataSettings) -> Result<()> {
        let statuses = self.client.get_data_server_statuses().await;
        let expected_count = statuses.len().saturating_sub(settings.removed_servers.len());
        let has_settings =
            |status: &&varve_proto::DataServerStatus| status.settings_version == settings.version;
        let count = statuses.iter().flatten().filter(has_settings).count();
        ensure!(
            count > 0 && 2 * count >= expected_count,
            "{count} of {expected_count} data servers have confirmed the settings; at least half must"
        );
        Ok(())
    }

    async fn change_settings(&self, change: impl FnOnce(&mut DataSettings)) -> Result<()> {
        let objects = ObjectClient::new(self.client);
        let mut settings = objects.exchange_settings(&DataSettings::default()).await?;
        objects.exchange_settings(&settings).await?;
        self.check_quorum(&settings).await?;
        change(&mut settings);
        let copy_count = settings.copy_count.map_or(self.config.data_replica_count, usize::from);
        let server_count =
            self.config.data_servers.len().saturating_sub(settings.draining_servers.len());
        ensure!(
            copy_count <= server_count,
            "{copy_count} copies need {copy_count} data servers, but {server_count} would be in use"
        );
        // The time keeps the versions of two concurrent commands distinct.
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        settings.version = time.max(settings.version + 1);
        objects.exchange_settings(&settings).await?;
        self.check_quorum(&settings).await?;
        crate::replication::update_cluster_file(&self.args.config, |config| {
            config.data_replica_count = copy_count.min(config.data_servers.len().max(1));
            for (server, entry) in (0..).map(DataServerId).zip(&mut config.data_servers) {
                entry.is_removed = settings.removed_servers.contains(&server);
            }
        })
    }

    /// Reports progress. The workers continue if the command is interrupted.
    async fn wait_for_workers(&self) -> Result<()> {
        let mut report_time = Instant::now() + PROGRESS_INTERVAL;
        loop {
            let state = DataRedundancy::fetch_state(self.client, self.config).await;
            if state.is_settled() {
                return Ok(());
            } else if Instant::now() >= report_time {
                report_time = Instant::now() + PROGRESS_INTERVAL;
                print_diagnostic(format_args!("{}", state.format_progress().trim_end()));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// A second scan finds the files that clients created before they learned of the settings.
    async fn wait_for_all_files(&self) -> Result<()> {
        futures::join!(self.wait_for_workers(), tokio::time::sleep(ANNOUNCEMENT_TIME)).0?;
        self.change_settings(|_| ()).await?;
        self.wait_for_workers().await
    }

    async fn drain_server(&self, index: u16) -> Result<DataServerId> {
        let server = self.check_server(index)?;
        self.change_settings(|settings| settings.draining_servers.extend([server])).await?;
        self.wait_for_all_files().await?;
        print_diagnostic(format_args!("Data server {server} holds no copy of any file."));
        Ok(server)
    }
}
