//! Starts server processes and waits until they serve.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::future::try_join_all;
use varve_net::{
    AdminConnection, AdminRequest, AdminResponse, ClusterConfig, Role, ServerAddress, ServerKind,
    TlsCredentials,
};
use varve_proto::{MetadataServerId, MetadataServerSet};

use crate::local_cluster::run_for_each_server;
use crate::probe::probe_server;
use crate::redundancy::fetch_replication_status;
use crate::{LocalCluster, Redundancy};

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// Servers that cannot connect within this time still serve, so the start succeeds.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A large copy takes longer, and continues in the background.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const REDUNDANCY_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(5);

/// A process that this call started, and the size of its log file before that.
struct StartedServer {
    child: Child,
    log_offset: u64,
}

impl LocalCluster {
    /// Starts each server that is not running, and returns when all serve and are connected with
    /// each other, so that a directory made next is striped over all of them. It also gives the
    /// replicas of a replicated cluster some time to catch up.
    pub fn start_all(&self) -> anyhow::Result<()> {
        let servers = self.list_servers()?;
        self.start_servers(&servers)?;
        if self.fetch_redundancy()?.is_some() {
            return self.wait_for_replicas(&servers);
        }
        let config = self.load_config()?;
        let credentials = config.load_credentials(Role::Server)?;
        let deadline = Instant::now() + CONNECTION_TIMEOUT;
        run_for_each_server(&servers, "start", |server| {
            let runtime = create_runtime()?;
            while Instant::now() < deadline {
                match runtime.block_on(probe_server(&config, &credentials, server)) {
                    Ok(unreachable_peers) if unreachable_peers.is_empty() => break,
                    // A late peer may have shown that the server's disk is outdated.
                    Err(_) if self.find_process(server).is_none() => {
                        bail!("{}", self.read_exit_cause(server, 0)?)
                    }
                    _ => std::thread::sleep(PROBE_INTERVAL),
                }
            }
            Ok(())
        })
    }

    /// Returns `None` unless a running server replicates.
    pub fn fetch_redundancy(&self) -> anyhow::Result<Option<Redundancy>> {
        let config = self.load_config()?;
        let credentials = config.load_credentials(Role::Server)?;
        block_on_thread(|| Redundancy::fetch_reports(&config, &credentials))
    }

    fn wait_for_replicas(&self, servers: &[ServerAddress]) -> anyhow::Result<()> {
        let start_time = Instant::now();
        loop {
            if let Some(&server) = servers.iter().find(|it| self.find_process(**it).is_none()) {
                bail!("cannot start {server}: {}", self.read_exit_cause(server, 0)?);
            }
            if let Some(redundancy) = self.fetch_redundancy()?
                && redundancy.is_serving()
                && (start_time.elapsed() >= CATCH_UP_TIMEOUT
                    || (redundancy.has_all_copies() && self.are_shards_connected(servers)?))
            {
                return Ok(());
            }
            if start_time.elapsed() >= START_TIMEOUT {
                bail!("some shards have no leader after {START_TIMEOUT:?}; run `varve status`");
            }
            std::thread::sleep(REDUNDANCY_PROBE_INTERVAL);
        }
    }

    fn are_shards_connected(&self, servers: &[ServerAddress]) -> anyhow::Result<bool> {
        let config = self.load_config()?;
        let credentials = config.load_credentials(Role::Server)?;
        let fetch_status = async |server: &ServerAddress| {
            let mut admin = AdminConnection::connect_server(&config, &credentials, *server).await?;
            anyhow::Ok(admin.send_request(&AdminRequest::GetStatus).await?)
        };
        let responses = block_on_thread(async || {
            let servers = servers.iter().filter(|server| server.kind == ServerKind::Metadata);
            tokio::time::timeout(CONNECTION_TIMEOUT, try_join_all(servers.map(fetch_status)))
                .await?
        })?;
        Ok(responses.is_ok_and(|responses| {
            responses.iter().all(|response| match response {
                AdminResponse::Status { status, .. } => status.unreachable_peers.is_empty(),
                _ => false,
            })
        }))
    }

    /// Starts `server` if it is not running, and returns when it serves.
    pub fn start_server(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        self.start_servers(&[server.into()])
    }

    /// Starts those of `servers` that are not running, in parallel, and returns when all serve.
    /// If one cannot start, the others stay running.
    pub fn start_servers(&self, servers: &[ServerAddress]) -> anyhow::Result<()> {
        let _lock = self.lock_directory()?;
        let config = self.load_config()?;
        let credentials = config.load_credentials(Role::Server)?;
        run_for_each_server(servers, "start", |server| {
            config.get_server(server).context("it is not in the cluster file")?;
            self.wait_until_serving(&config, &credentials, server)
        })
    }

    pub fn start_metadata_servers(&self, servers: MetadataServerSet) -> anyhow::Result<()> {
        self.start_servers(&Vec::from_iter(servers.iter().map(Into::into)))
    }

    /// Starts the stopped `server`, and returns as soon as its process can be found.
    pub fn launch_server(&self, server: ServerAddress) -> anyhow::Result<()> {
        let StartedServer { mut child, log_offset } = self.spawn_server(server)?;
        while self.find_process(server).is_none() {
            if child.try_wait()?.is_some() {
                bail!("cannot start {server}: {}", self.read_exit_cause(server, log_offset)?);
            }
            std::thread::sleep(PROBE_INTERVAL);
        }
        Ok(())
    }

    fn wait_until_serving(
        &self,
        config: &ClusterConfig,
        credentials: &TlsCredentials,
        server: ServerAddress,
    ) -> anyhow::Result<()> {
        let runtime = create_runtime()?;
        let deadline = Instant::now() + START_TIMEOUT;
        let mut started: Option<StartedServer> = None;
        loop {
            let Err(probe_error) = runtime.block_on(probe_process(config, credentials, server))
            else {
                return Ok(());
            };
            if let Some(StartedServer { child, log_offset }) = &mut started {
                if let Some(status) = child.try_wait()? {
                    let cause = self.read_exit_cause(server, *log_offset)?;
                    let log_path = self.get_log_path(server);
                    bail!("{cause} ({status}; log in {})", log_path.display());
                }
            } else if self.find_process(server).is_none() {
                // Checked in each round: a process that was just killed looks alive at first.
                started = Some(self.spawn_server(server)?);
            }
            if Instant::now() > deadline {
                bail!("its process does not serve after {START_TIMEOUT:?}: {probe_error:#}");
            }
            std::thread::sleep(PROBE_INTERVAL);
        }
    }

    fn spawn_server(&self, server: ServerAddress) -> anyhow::Result<StartedServer> {
        let (log_path, pid_path) = (self.get_log_path(server), self.get_pid_path(server));
        let log_file = (File::options().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_offset = log_file.metadata()?.len();

        let mut command = self.create_command();
        if let Some(namespace_path) = self.network_namespaces.get(&server) {
            command = Command::new("nsenter");
            command.arg(format!("--net={namespace_path}")).arg(&self.program);
            command.envs(self.environment.clone());
        }
        command.args(self.create_server_arguments(server)?).current_dir("/");
        command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        detach_command(&mut command);
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", self.program.display()))?;
        if let Err(error) = std::fs::write(&pid_path, format!("{}\n", child.id())) {
            // Without a pid file, nothing could stop the process later.
            child.kill().and_then(|()| child.wait())?;
            bail!("cannot write {}: {error}", pid_path.display());
        }
        Ok(StartedServer { child, log_offset })
    }

    /// Returns the server's error message, or else the last lines of its log after `log_offset`.
    fn read_exit_cause(&self, server: ServerAddress, log_offset: u64) -> anyhow::Result<String> {
        let mut bytes = Vec::new();
        let mut log_file = File::open(self.get_log_path(server))?;
        log_file.seek(SeekFrom::Start(log_offset))?;
        log_file.read_to_end(&mut bytes)?;
        let output = format!("\n{}", String::from_utf8_lossy(&bytes).trim_end());
        let cause = match output.rsplit_once("\nvarve: ") {
            Some((_, message)) => message,
            None => &output[output.rmatch_indices('\n').nth(4).map_or(0, |(index, _)| index)..],
        };
        // The caller names the server.
        let cause = cause.strip_prefix(&format!("{server}: ")).unwrap_or(cause);
        Ok(if cause.trim().is_empty() { "it exited" } else { cause.trim() }.to_owned())
    }
}

/// Succeeds if `server` serves. A replicating server need not lead any shard.
async fn probe_process(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    server: ServerAddress,
) -> anyhow::Result<()> {
    let host = MetadataServerId(server.index as u8);
    if server.kind == ServerKind::Data
        || fetch_replication_status(config, credentials, host).await?.is_none()
    {
        probe_server(config, credentials, server).await?;
    }
    Ok(())
}

/// Uses a thread of its own, because the caller may be within an async runtime.
pub(crate) fn block_on_thread<F: Future<Output: Send>>(
    create_future: impl FnOnce() -> F + Send,
) -> anyhow::Result<F::Output> {
    let run_future = || Ok(create_runtime()?.block_on(create_future()));
    std::thread::scope(|scope| scope.spawn(run_future).join().expect("the future does not panic"))
}

fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// Gives the process its own session, and none of the caller's descriptors above stderr: an
/// inherited pipe or lock would stay open for as long as the server runs.
fn detach_command(command: &mut Command) {
    // SAFETY: the closure makes two system calls, which are safe between fork and exec.
    unsafe {
        command.pre_exec(|| {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            rustix::process::setsid()?;
            Ok(())
        });
    }
}
