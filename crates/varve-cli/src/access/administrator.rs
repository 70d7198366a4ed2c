//! An administrator's requests to all metadata and data servers at once.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use varve_net::{
    AccessConnection, ClusterConfig, ConnectError, MAX_UNDETECTED_PAUSE, Role, ServerAddress,
    ServerKind, ServerTable,
};
use varve_proto::{AccessList, Timestamp};

use crate::client::{RetryableError, parse_seconds};
use crate::text::print_diagnostic;

/// How long a command waits for the other servers, once half of the metadata servers have answered.
pub(super) const REPLY_TIMEOUT: Duration =
    MAX_UNDETECTED_PAUSE.saturating_add(Duration::from_millis(500));
/// Replaces it before an eviction, which must not wait for a server that hangs.
pub(super) const URGENT_REPLY_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Below the usual open-file limit.
const MAX_CONNECTION_COUNT: usize = 512;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection options")]
pub(crate) struct AdministratorArgs {
    /// The cluster file. The command needs the server credentials
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    pub(super) config: PathBuf,
    /// How long to wait for half of the metadata servers
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
}

impl AdministratorArgs {
    pub(super) fn run_command(
        &self,
        command: impl AsyncFnOnce(Administrator) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let config = ClusterConfig::load_file(&self.config)?;
        let credentials = config.load_credentials(Role::Server);
        let credentials = credentials.context("only administrators may run this command")?;
        let servers = ServerTable::new(config, credentials);
        crate::growth::create_runtime()?
            .block_on(command(Administrator { servers, timeout: self.timeout }))
    }
}

pub(super) fn read_wall_time() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64)
}

pub(super) struct Answers<T> {
    pub(super) replies: Vec<(ServerAddress, T)>,
    /// The other servers, each with the cause.
    pub(super) failures: BTreeMap<ServerAddress, String>,
}

#[derive(Clone)]
pub(super) struct Administrator {
    pub(super) servers: std::sync::Arc<ServerTable>,
    pub(super) timeout: Duration,
}

impl Administrator {
    /// Learns of the servers that the cluster file lacks, for at most `duration`.
    pub(super) async fn find_added_servers(&self, duration: Duration) {
        let _ = timeout(duration, self.servers.refresh_config(Duration::ZERO)).await;
    }

    /// Runs `send_request` on a connection to each server. Fails unless half of the metadata servers
    /// answer. From then on, it waits for the others for `reply_timeout`.
    pub(super) async fn ask_servers<T>(
        &self,
        reply_timeout: Duration,
        send_request: impl AsyncFn(&mut AccessConnection) -> io::Result<T>,
    ) -> anyhow::Result<Answers<T>> {
        let (config, credentials) = (self.servers.get_config(), self.servers.get_credentials());
        let servers = [ServerKind::Metadata, ServerKind::Data].into_iter().flat_map(|kind| {
            let entries = (0..=u16::MAX).zip(config.get_servers(kind));
            entries
                .filter(|(_, it)| !it.is_removed)
                .map(move |(index, _)| ServerAddress { kind, index })
        });
        let failures = servers.map(|server| (server, "no reply in time".into())).collect();
        let mut answers = Answers { replies: Vec::new(), failures };
        let is_metadata = |server: &ServerAddress| server.kind == ServerKind::Metadata;
        let server_count = answers.failures.keys().copied().filter(is_metadata).count();
        let mut missing_count = server_count.div_ceil(2);
        let ask_server = async |server| {
            let mut connection =
                AccessConnection::connect_server(&config, credentials, server).await?;
            Ok::<_, ConnectError>(send_request(&mut connection).await?)
        };
        let retry_deadline = Instant::now() + self.timeout;
        let mut deadline = retry_deadline.max(Instant::now() + reply_timeout);
        loop {
            let mut refusal_count = 0;
            let mut requests =
                futures::stream::iter(Vec::from_iter(answers.failures.keys().copied()))
                    .map(async |server| (server, ask_server(server).await))
                    .buffer_unordered(MAX_CONNECTION_COUNT);
            while let Ok(Some((server, result))) = timeout_at(deadline, requests.next()).await {
                match result {
                    Ok(reply) => {
                        answers.failures.remove(&server);
                        answers.replies.push((server, reply));
                        if is_metadata(&server) && missing_count > 0 {
                            missing_count -= 1;
                            if missing_count == 0 {
                                deadline = Instant::now() + reply_timeout;
                            }
                        }
                    }
                    Err(error) => {
                        refusal_count +=
                            usize::from(is_metadata(&server) && error.is_misconfiguration());
                        answers.failures.insert(server, error.to_string());
                    }
                }
            }
            let Some((server, cause)) =
                answers.failures.first_key_value().filter(|_| missing_count > 0)
            else {
                answers.replies.sort_unstable_by_key(|(server, _)| *server);
                return Ok(answers);
            };
            let message =
                format!("fewer than half of the metadata servers have answered: {server}: {cause}");
            if 2 * refusal_count > server_count {
                anyhow::bail!(message);
            } else if Instant::now() + RETRY_INTERVAL >= retry_deadline {
                return Err(RetryableError(message).into());
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(super) async fn fetch_list(&self) -> anyhow::Result<AccessList> {
        let answers = self.ask_servers(REPLY_TIMEOUT, async |it| it.fetch_list(None).await).await?;
        let mut list = AccessList::default();
        for (_, reply) in answers.replies {
            list.merge_list(&reply.unwrap_or_default());
        }
        Ok(list)
    }

    /// Returns once the servers enforce `additions`, and prints those that have not confirmed it.
    pub(super) async fn extend_list(&self, additions: &AccessList) -> anyhow::Result<()> {
        let send_list = async |it: &mut AccessConnection| it.extend_list(additions.clone()).await;
        let answers = self.ask_servers(REPLY_TIMEOUT, send_list).await;
        for (server, cause) in answers.context("the change may have been applied")?.failures {
            print_diagnostic(format_args!(
                "varve: {server} has not confirmed the change, and gets it from the other servers: {cause}"
            ));
        }
        Ok(())
    }
}
