//! The two ways to reach a file system: the client library, and system calls on a mount.

mod library;
mod mount;

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use varve_client::{Client, ClientOptions, Connector, MountConnector};
use varve_net::ClusterConfig;
use varve_proto::{Errno, ShardId, ShardSet};

use self::mount::Mount;
use crate::arguments::parse_seconds;
use crate::operation::{Answer, Request};

/// Outlasts a restart of the whole cluster by an operator.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

const SPACE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// How to reach a cluster.
#[derive(Debug, clap::Args)]
pub(crate) struct ClusterArgs {
    /// The cluster file
    #[arg(long, global = true, env = "VARVE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// How long an operation retries before the run fails [default: 120]
    #[arg(long, global = true, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

/// The file system under load. It creates one [`Backend`] per client.
#[derive(Debug, Clone)]
pub(crate) enum Target {
    Cluster {
        connector: Connector,
        timeout: Duration,
        /// Whether `ENOSPC` is retried, because the run fills disks.
        waits_for_space: bool,
    },
    Mounts(Vec<Mount>),
    /// The library, through a mount's process.
    MountSocket {
        connector: MountConnector,
        timeout: Duration,
    },
}

/// One client.
pub(crate) enum Backend {
    /// With the time for which it retries `ENOSPC`.
    Library(Client, Duration),
    Mount(Mount),
}

impl ClusterArgs {
    pub(crate) fn load_connector(&self) -> anyhow::Result<Connector> {
        let path = self.config.as_ref().context("pass --config FILE, or set VARVE_CONFIG")?;
        Ok(Connector::new(ClusterConfig::load_file(path)?)?)
    }

    pub(crate) fn has_cluster_file(&self) -> bool {
        self.config.is_some()
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT)
    }
}

impl Target {
    pub(crate) fn load_cluster(args: &ClusterArgs) -> anyhow::Result<Self> {
        Ok(Self::Cluster {
            connector: args.load_connector()?,
            timeout: args.get_timeout(),
            waits_for_space: false,
        })
    }

    pub(crate) fn open_mounts(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let open_mount = |path: &Path| {
            ensure!(path.is_dir(), "--mount {path:?} is not a directory");
            Ok(Mount { root: path.to_owned(), device: path.metadata()?.dev() })
        };
        paths.iter().map(|path| open_mount(path)).collect::<Result<_, _>>().map(Self::Mounts)
    }

    pub(crate) fn is_mounted(&self) -> bool {
        matches!(self, Self::Mounts(_))
    }

    /// Returns whether the target is mounts that count their cross-server operations.
    pub(crate) fn has_mount_counters(&self) -> bool {
        self.is_mounted() && self.read_cross_server_count().is_ok()
    }

    /// Returns the sum of the mounts' counters.
    pub(crate) fn read_cross_server_count(&self) -> anyhow::Result<u64> {
        let Self::Mounts(mounts) = self else { return Ok(0) };
        // Several paths may be on one mount.
        let distinct_mounts = BTreeMap::from_iter(mounts.iter().map(|mount| (mount.device, mount)));
        distinct_mounts.into_values().map(Mount::read_cross_server_count).sum()
    }

    /// Returns 0 for mounts.
    pub(crate) fn get_server_count(&self) -> usize {
        match self {
            Self::Cluster { connector, .. } => {
                connector.get_cluster_config().metadata_servers.len()
            }
            Self::Mounts(_) | Self::MountSocket { .. } => 0,
        }
    }

    pub(crate) fn select_servers(&self, indexes: &[u8]) -> anyhow::Result<ShardSet> {
        let server_count = self.get_server_count();
        let select_server = |&index| {
            ensure!(
                usize::from(index) < server_count,
                "there is no metadata server {index}: the cluster has {server_count}, counted from 0"
            );
            Ok(ShardId(index))
        };
        indexes.iter().map(select_server).collect()
    }

    /// The client's tasks run on the current runtime.
    pub(crate) fn create_backend(&self, client_index: usize) -> anyhow::Result<Backend> {
        Ok(match self {
            Self::Cluster { connector, timeout, waits_for_space } => {
                let options = ClientOptions { timeout: Some(*timeout), ..ClientOptions::default() };
                Backend::Library(
                    connector.create_client(options),
                    if *waits_for_space { *timeout } else { Duration::ZERO },
                )
            }
            Self::MountSocket { connector, timeout } => {
                let options = ClientOptions { timeout: Some(*timeout), ..ClientOptions::default() };
                Backend::Library(connector.create_client(options)?, Duration::ZERO)
            }
            Self::Mounts(mounts) => Backend::Mount(mounts[client_index % mounts.len()].clone()),
        })
    }
}

impl Backend {
    /// Fails only if there is no final answer before the timeout.
    #[inline]
    pub(crate) async fn execute_request(&self, request: Request<'_>) -> anyhow::Result<Answer> {
        match self {
            Self::Library(client, space_timeout) => {
                let mut remaining_time = *space_timeout;
                loop {
                    match separate_errno(library::execute_request(client, request).await) {
                        Ok(Err(Errno::ENOSPC)) if !remaining_time.is_zero() => {}
                        result => return result.with_context(|| request.to_string()),
                    }
                    remaining_time = remaining_time.saturating_sub(SPACE_RETRY_DELAY);
                    Box::pin(tokio::time::sleep(SPACE_RETRY_DELAY)).await;
                }
            }
            Self::Mount(mount) => Ok(mount.execute_request(request)),
        }
    }

    pub(crate) async fn list_names(
        &self,
        path: &[u8],
    ) -> anyhow::Result<Result<Vec<Vec<u8>>, Errno>> {
        match self {
            Self::Library(client, _) => {
                Ok(separate_errno(library::list_names(client, path).await)?)
            }
            Self::Mount(mount) => Ok(mount.list_names(path)),
        }
    }

    /// Prepares `path` for `Layout::ParentDefault(count)`. The library passes the count instead.
    pub(crate) fn set_default_stripe_count(&self, path: &[u8], count: i16) -> anyhow::Result<()> {
        let Self::Mount(mount) = self else { return Ok(()) };
        mount.set_default_stripe_count(path, count).with_context(|| {
            format!("cannot set the default stripe count of \"{}\"", path.escape_ascii())
        })
    }

    pub(crate) async fn close_sessions(&self) {
        if let Self::Library(client, _) = self {
            client.close().await;
        }
    }
}

/// Separates a refusal, which is a final answer, from the lack of an answer.
#[inline]
pub(crate) fn separate_errno<T>(
    result: Result<T, varve_client::Error>,
) -> Result<Result<T, Errno>, varve_client::Error> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(varve_client::Error::Errno(errno)) => Ok(Err(errno)),
        Err(error) => Err(error),
    }
}
