//! The files of a one-machine cluster, and control of its running processes.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::process::Signal;
use varve_net::{CLUSTER_FILE_NAME, ClusterConfig, ServerAddress, ServerKind};
use varve_proto::{MetadataServerId, MetadataServerSet};

use crate::process::{EXIT_TIMEOUT, ServerProcess};

/// Time between SIGTERM and SIGKILL. Either is safe; a graceful stop only spares a recovery.
const GRACEFUL_STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// A cluster in one directory. Dropping the value leaves the servers running.
#[derive(Debug, Clone)]
pub struct LocalCluster {
    /// The `varve` binary.
    pub program: PathBuf,
    /// Appended to `varve mds` for the servers that this value starts.
    pub metadata_server_arguments: Vec<OsString>,
    /// Added to the environment of the processes that this value starts.
    pub environment: Vec<(OsString, OsString)>,
    /// The servers that run in another network namespace, with its path.
    pub(crate) network_namespaces: HashMap<ServerAddress, String>,
    /// Canonical, because the arguments that identify a server's process contain it.
    directory: PathBuf,
}

/// Unlocks explicitly, because a child between fork and exec shares the descriptor.
pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl LocalCluster {
    /// Refers to the cluster in `directory`, which must exist. Changes nothing.
    pub fn open(program: impl Into<PathBuf>, directory: &Path) -> anyhow::Result<Self> {
        let directory = (directory.canonicalize())
            .with_context(|| format!("cluster directory {}", directory.display()))?;
        let (metadata_server_arguments, environment, network_namespaces) = Default::default();
        Ok(Self {
            program: program.into(),
            metadata_server_arguments,
            environment,
            network_namespaces,
            directory,
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CLUSTER_FILE_NAME)
    }

    pub fn load_config(&self) -> anyhow::Result<ClusterConfig> {
        Ok(ClusterConfig::load_file(&self.get_config_path())?)
    }

    /// Returns the directory that is the disk of `server`: `mds-I` or `data-I`.
    pub fn get_server_directory(&self, server: impl Into<ServerAddress>) -> PathBuf {
        let server = server.into();
        self.directory.join(format!("{}-{}", get_subcommand(server.kind), server.index))
    }

    pub fn get_pid_path(&self, server: impl Into<ServerAddress>) -> PathBuf {
        self.get_server_directory(server).with_extension("pid")
    }

    pub fn get_log_path(&self, server: impl Into<ServerAddress>) -> PathBuf {
        self.get_server_directory(server).with_extension("log")
    }

    /// Returns the servers of the cluster file that are not removed, metadata servers first.
    pub fn list_servers(&self) -> anyhow::Result<Vec<ServerAddress>> {
        Ok(list_configured_servers(&self.load_config()?))
    }

    pub fn list_metadata_servers(&self) -> anyhow::Result<MetadataServerSet> {
        let servers = self.list_servers()?.into_iter().filter(|it| it.kind == ServerKind::Metadata);
        Ok(servers.map(|server| MetadataServerId(server.index as u8)).collect())
    }

    /// Fails if one of `servers` has exited by itself, which a restart would otherwise hide.
    pub fn check_running(&self, servers: MetadataServerSet) -> anyhow::Result<()> {
        let Some(server) = servers.iter().find(|&it| self.get_pid(it).is_none()) else {
            return Ok(());
        };
        bail!(
            "metadata server {server} exited by itself; see {}",
            self.get_log_path(server).display()
        )
    }

    /// Like [`Self::kill_servers`], after [`Self::check_running`].
    pub fn kill_running_servers(&self, servers: MetadataServerSet) -> anyhow::Result<()> {
        self.check_running(servers)?;
        self.kill_servers(&Vec::from_iter(servers.iter().map(Into::into)))
    }

    /// Returns the process ID of `server`, if it is running.
    pub fn get_pid(&self, server: impl Into<ServerAddress>) -> Option<u32> {
        Some(self.find_process(server.into())?.pid.as_raw_pid() as u32)
    }

    /// Sends `signal` to `server`, which must be running. `STOP` pauses it, `CONT` resumes it.
    pub fn signal_server(
        &self,
        server: impl Into<ServerAddress>,
        signal: Signal,
    ) -> anyhow::Result<()> {
        let server = server.into();
        let process =
            self.find_process(server).with_context(|| format!("{server} is not running"))?;
        process.send_signal(signal).with_context(|| format!("cannot signal {server}"))
    }

    /// Sends SIGKILL to `server` if it is running, and waits until it has exited.
    pub fn kill_server(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        self.kill_servers(&[server.into()])
    }

    /// Sends SIGKILL to all of `servers` before it waits for any. Leaves the pid files.
    pub fn kill_servers(&self, servers: &[ServerAddress]) -> anyhow::Result<()> {
        let processes: Vec<_> =
            servers.iter().filter_map(|&server| self.find_process(server)).collect();
        processes.iter().try_for_each(|process| process.send_signal(Signal::KILL))?;
        processes.iter().try_for_each(kill_process)
    }

    /// Stops `server` gracefully if it is running, and waits until it has exited.
    pub fn stop_server(&self, server: impl Into<ServerAddress>) -> anyhow::Result<()> {
        self.stop_servers(&[server.into()])
    }

    /// Unmounts the cluster's mounts and stops all servers. Needs no readable cluster file.
    pub fn stop_all(&self) -> anyhow::Result<()> {
        let unmount_result = self.unmount_all();
        self.stop_servers(&self.list_servers_with_file(Some("pid"))?).and(unmount_result)
    }

    fn stop_servers(&self, servers: &[ServerAddress]) -> anyhow::Result<()> {
        let _lock = self.lock_directory()?;
        run_for_each_server(servers, "stop", |server| {
            if let Some(process) = self.find_process(server) {
                process.send_signal(Signal::TERM)?;
                process.send_signal(Signal::CONT)?;
                if !process.wait_for_exit(GRACEFUL_STOP_TIMEOUT) {
                    kill_process(&process)?;
                }
            }
            ignore_not_found(std::fs::remove_file(self.get_pid_path(server)))
                .context("cannot remove its pid file")
        })
    }

    /// Returns the servers that have a file with `extension`, or a directory if it is `None`.
    pub(crate) fn list_servers_with_file(
        &self,
        extension: Option<&str>,
    ) -> anyhow::Result<Vec<ServerAddress>> {
        let mut servers = Vec::new();
        for entry in self.directory.read_dir()? {
            let path = entry?.path();
            if path.extension() == extension.map(AsRef::as_ref) {
                servers.extend(path.file_stem().and_then(|stem| parse_server_name(stem.to_str()?)));
            }
        }
        Ok(servers)
    }

    pub(crate) fn find_process(&self, server: ServerAddress) -> Option<ServerProcess> {
        ServerProcess::find(&self.get_pid_path(server), &self.create_identifying_arguments(server))
    }

    fn create_identifying_arguments(&self, server: ServerAddress) -> Vec<OsString> {
        let subcommand = get_subcommand(server.kind);
        vec![subcommand.into(), "--dir".into(), self.get_server_directory(server).into()]
    }

    pub(crate) fn create_server_arguments(
        &self,
        server: ServerAddress,
    ) -> anyhow::Result<Vec<OsString>> {
        let mut arguments = self.create_identifying_arguments(server);
        arguments.extend(["--server".into(), server.index.to_string().into()]);
        arguments.extend(["--config".into(), self.get_config_path().into()]);
        if server.kind == ServerKind::Metadata {
            let server_count = self.load_config()?.metadata_servers.len();
            let core_count = (std::thread::available_parallelism()?.get() / server_count).max(1);
            arguments.extend(["--pin-event-loop".into(), format!("--cores={core_count}").into()]);
            arguments.extend_from_slice(&self.metadata_server_arguments);
        }
        Ok(arguments)
    }

    /// Returns a command that runs the `varve` binary with this cluster as its default.
    pub fn create_command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.env("VARVE_CONFIG", self.get_config_path()).envs(self.environment.clone());
        command
    }

    /// Excludes concurrent creations, starts and stops of this cluster.
    pub(crate) fn lock_directory(&self) -> anyhow::Result<DirectoryLock> {
        File::open(&self.directory)
            .and_then(|file| file.lock().map(|()| DirectoryLock(file)))
            .with_context(|| format!("cannot lock {}", self.directory.display()))
    }
}

fn get_subcommand(kind: ServerKind) -> &'static str {
    match kind {
        ServerKind::Metadata => "mds",
        ServerKind::Data => "data",
    }
}

fn parse_server_name(name: &str) -> Option<ServerAddress> {
    let (prefix, index) = name.split_once('-')?;
    let kinds = [ServerKind::Metadata, ServerKind::Data];
    let kind = kinds.into_iter().find(|&kind| get_subcommand(kind) == prefix)?;
    Some(ServerAddress { kind, index: index.parse().ok()? })
}

pub(crate) fn list_configured_servers(config: &ClusterConfig) -> Vec<ServerAddress> {
    let list_kind = |kind| {
        let entries = (0..).zip(config.get_servers(kind)).filter(|(_, entry)| !entry.is_removed);
        entries.map(move |(index, _)| ServerAddress { kind, index })
    };
    list_kind(ServerKind::Metadata).chain(list_kind(ServerKind::Data)).collect()
}

fn kill_process(process: &ServerProcess) -> anyhow::Result<()> {
    process.send_signal(Signal::KILL)?;
    let pid = process.pid.as_raw_pid();
    ensure!(process.wait_for_exit(EXIT_TIMEOUT), "process {pid} still runs after SIGKILL");
    Ok(())
}

pub(crate) fn ignore_not_found(result: std::io::Result<()>) -> std::io::Result<()> {
    result.or_else(|error| match error.kind() {
        std::io::ErrorKind::NotFound => Ok(()),
        _ => Err(error),
    })
}

/// Runs `command` to its end. If it fails, the error is its message.
pub(crate) fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let program = PathBuf::from(command.get_program());
    let output = (command.stdin(Stdio::null()).output())
        .with_context(|| format!("cannot run {}", program.display()))?;
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        bail!("{} ({})", message.trim().trim_start_matches("varve: "), output.status);
    }
    Ok(())
}

/// Calls `operation` on one thread per server. The error has one line per failed server.
pub(crate) fn run_for_each_server(
    servers: &[ServerAddress],
    verb: &str,
    operation: impl Fn(ServerAddress) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let operation = &operation;
    let failures: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = servers
            .iter()
            .map(|&server| (server, scope.spawn(move || operation(server))))
            .collect();
        (threads.into_iter())
            .filter_map(|(server, thread)| {
                let error = thread.join().expect("the operation does not panic").err()?;
                Some(format!("cannot {verb} {server}: {error:#}"))
            })
            .collect()
    });
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}
