//! `varve set-data-replicas`, `drain-data-server`, `remove-data-server` and `rebalance-data`.
//! Each changes the [`DataSettings`], and the shards' repair workers do the work.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use varve_client::Client;
use varve_maintenance::ObjectClient;
use varve_net::ClusterConfig;
use varve_proto::{DataServerId, DataServerMode, DataSettings, MAX_DATA_COPY_COUNT};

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
            operator
                .change_settings(|settings, time| {
                    settings.copy_count.set_value(Some(copy_count), time)
                })
                .await?;
            if wait { operator.wait_for_all_files().await.map(drop) } else { Ok(()) }
        }),
        DrainDataServer { server, cancel: true, client } => {
            run_operator(client, async |operator| {
                operator
                    .set_server_mode(operator.check_server(server)?, DataServerMode::Active)
                    .await
            })
        }
        DrainDataServer { server, client, .. } => {
            run_operator(client, async |operator| operator.drain_server(server).await.map(drop))
        }
        RemoveDataServer { server, client } => run_operator(client, async |operator| {
            let server = operator.drain_server(server).await?;
            operator.set_server_mode(server, DataServerMode::Removed).await?;
            // Until now, a file that lacked another server could get a copy there.
            operator.wait_for_workers().await?;
            print_diagnostic(format_args!("Removed data server {server}. You can stop it."));
            Ok(())
        }),
        RebalanceData { cancel, client } => run_operator(client, async |operator| {
            if !cancel {
                operator
                    .change_settings(|it, time| it.is_rebalancing.set_value(true, time))
                    .await?;
                operator.wait_for_workers().await?;
            }
            operator.change_settings(|it, time| it.is_rebalancing.set_value(false, time)).await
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

    /// Returns the merge of `settings` with those of the servers, once half of the data servers that
    /// are expected to run have it. Connections also end on a healthy cluster, as in a rotation.
    async fn publish_settings(&self, mut settings: DataSettings) -> Result<DataSettings> {
        let objects = ObjectClient::new(self.client);
        settings = objects.exchange_settings(&settings).await?;
        let start_time = Instant::now();
        let mut notice_time = Some(start_time + ANNOUNCEMENT_TIME);
        loop {
            objects.exchange_settings(&settings).await?;
            let result = self.check_quorum(&settings).await;
            let latest_settings = objects.exchange_settings(&settings).await?;
            if latest_settings != settings {
                // Another command has made a change meanwhile.
                settings = latest_settings;
                continue;
            }
            let Err(error) = result else { return Ok(settings) };
            if start_time.elapsed() >= self.args.timeout || self.config.data_servers.is_empty() {
                return Err(error);
            } else if notice_time.take_if(|time| Instant::now() >= *time).is_some() {
                print_diagnostic(format_args!("varve: waiting, because {error}"));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn check_quorum(&self, settings: &DataSettings) -> Result<()> {
        let statuses = self.client.get_data_server_statuses().await;
        let expected_count =
            statuses.len().saturating_sub(settings.count_servers(DataServerMode::Removed));
        let has_settings = |status: &&varve_proto::DataServerStatus| {
            status.settings_version == settings.get_version()
        };
        let count = statuses.iter().flatten().filter(has_settings).count();
        ensure!(
            count > 0 && 2 * count >= expected_count,
            "{count} of {expected_count} data servers have confirmed the settings; at least half must"
        );
        Ok(())
    }

    /// Returns the counts of copies and of active servers.
    fn count_copies_and_servers(&self, settings: &DataSettings) -> (usize, usize) {
        let copy_count =
            settings.copy_count.get_value().map_or(self.config.data_replica_count, usize::from);
        let servers = (0..self.config.data_servers.len() as u16).map(DataServerId);
        (copy_count, servers.filter(|server| !settings.is_draining(*server)).count())
    }

    /// Fails if `settings` have over `max_deficit` more copies than active servers.
    fn check_copy_count(&self, settings: &DataSettings, max_deficit: usize) -> Result<()> {
        let (copy_count, server_count) = self.count_copies_and_servers(settings);
        ensure!(
            copy_count <= server_count + max_deficit,
            "{copy_count} copies need {copy_count} data servers, but {server_count} would be in use"
        );
        Ok(())
    }

    /// `change` gets the time in seconds.
    async fn change_settings(&self, change: impl FnOnce(&mut DataSettings, u64)) -> Result<()> {
        let mut settings = self.publish_settings(DataSettings::default()).await?;
        // After conflicting commands, more than one change may be needed to have enough servers.
        let (copy_count, server_count) = self.count_copies_and_servers(&settings);
        change(&mut settings, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        self.check_copy_count(&settings, copy_count.saturating_sub(server_count))?;
        // A concurrent command may overwrite the cluster file, and then repeats this too.
        let mut saved_settings = None;
        loop {
            settings = self.publish_settings(settings).await?;
            if saved_settings.replace(settings.clone()).as_ref() == Some(&settings) {
                return Ok(());
            }
            self.update_cluster_file(&settings)?;
        }
    }

    fn update_cluster_file(&self, settings: &DataSettings) -> Result<()> {
        crate::replication::update_cluster_file(&self.args.config, |config| {
            if let Some(copy_count) = settings.copy_count.get_value() {
                config.data_replica_count =
                    usize::from(copy_count).min(config.data_servers.len().max(1));
            }
            for (server, entry) in (0..).map(DataServerId).zip(&mut config.data_servers) {
                entry.is_removed = settings.is_removed(server);
            }
        })
    }

    async fn set_server_mode(&self, server: DataServerId, mode: DataServerMode) -> Result<()> {
        self.change_settings(|settings, time| settings.set_server_mode(server, mode, time)).await
    }

    /// Reports progress. The workers continue if the command is interrupted. Returns the
    /// settings that they have carried out.
    async fn wait_for_workers(&self) -> Result<DataSettings> {
        let mut report_time = Instant::now() + PROGRESS_INTERVAL;
        loop {
            let state = DataRedundancy::fetch_state(self.client, self.config).await;
            self.check_copy_count(&state.settings, 0)
                .context("the settings conflict; cancel a drain or lower the count of copies")?;
            let (_, server_count) = self.count_copies_and_servers(&state.settings);
            if let Some((copy_count, inode)) = state.max_copy_count {
                ensure!(
                    usize::from(copy_count) <= server_count || state.is_settled(),
                    "inode {inode} requires {copy_count} copies, but {server_count} data servers \
                     would be in use; find it with `find MOUNT -inum {inode}`, and lower its count \
                     with `varve layout`"
                );
            }
            if state.is_settled() {
                return Ok(state.settings);
            } else if Instant::now() >= report_time {
                report_time = Instant::now() + PROGRESS_INTERVAL;
                print_diagnostic(format_args!("{}", state.format_progress().trim_end()));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// A second scan finds the files that clients created before they learned of the settings.
    async fn wait_for_all_files(&self) -> Result<DataSettings> {
        futures::join!(self.wait_for_workers(), tokio::time::sleep(ANNOUNCEMENT_TIME)).0?;
        self.change_settings(|settings, _| settings.scan_count += 1).await?;
        self.wait_for_workers().await
    }

    async fn drain_server(&self, index: u16) -> Result<DataServerId> {
        let server = self.check_server(index)?;
        let start_drain = |settings: &mut DataSettings, time| {
            if !settings.is_removed(server) {
                settings.set_server_mode(server, DataServerMode::Draining, time);
            }
        };
        self.change_settings(start_drain).await?;
        ensure!(
            self.wait_for_all_files().await?.is_draining(server),
            "another command has cancelled the drain of data server {server}"
        );
        print_diagnostic(format_args!("Data server {server} holds no copy of any file."));
        Ok(server)
    }
}
