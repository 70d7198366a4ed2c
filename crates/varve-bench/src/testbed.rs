//! A one-machine cluster that a command starts for itself, in order to inject faults into it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::signal::unix::{SignalKind, signal};
use varve_client::Connector;
use varve_cluster::{ClusterSpecification, LocalCluster};
use varve_proto::{MetadataServerId, MetadataServerSet, ShardStatus};

use crate::threads::block_on_future;

const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Where the cluster is.
#[derive(Debug, clap::Args)]
pub(crate) struct TestbedArgs {
    /// Use and keep the stopped or new cluster in DIR [default: a new directory in the current
    /// one, removed after a correct run]
    #[arg(long, value_name = "DIR", global = true)]
    dir: Option<PathBuf>,
    /// First port of a new cluster [default: the first free range]
    #[arg(long, value_name = "PORT", global = true)]
    base_port: Option<u16>,
}

/// Dropping it kills the servers.
pub(crate) struct Testbed {
    pub(crate) cluster: LocalCluster,
    pub(crate) connector: Connector,
    is_temporary: bool,
}

impl Testbed {
    /// `specification` applies only to a new cluster.
    pub(crate) fn start_cluster(
        args: &TestbedArgs,
        specification: ClusterSpecification,
        environment: &[(&str, &str)],
    ) -> anyhow::Result<Self> {
        // Not the system's temporary directory: on tmpfs, fsync would cost nothing.
        let directory = match &args.dir {
            Some(directory) => directory.clone(),
            None => format!("varve-testbed-{}", std::process::id()).into(),
        };
        let creation = match args.dir {
            Some(_) => std::fs::create_dir_all(&directory),
            None => std::fs::create_dir(&directory),
        };
        creation.with_context(|| format!("cannot create {directory:?}"))?;
        let mut cluster = LocalCluster::open(std::env::current_exe()?, &directory)?;
        cluster.metadata_server_arguments.push("--enable-fault-injection".into());
        cluster
            .environment
            .extend(environment.iter().map(|(name, value)| (name.into(), value.into())));
        let _ports = cluster
            .create_files(ClusterSpecification { base_port: args.base_port, ..specification })?;
        ensure!(
            cluster.list_servers()?.into_iter().all(|server| cluster.get_pid(server).is_none()),
            "the cluster in {directory:?} is running, and this command kills servers: stop it first"
        );
        let config = cluster.load_config()?;
        let connector = Connector::new(config)?;
        let testbed = Self { cluster, connector, is_temporary: args.dir.is_none() };
        kill_servers_on_signal(testbed.cluster.clone());
        testbed.cluster.start_all()?;
        Ok(testbed)
    }

    /// Mounts the cluster in its own directory, with a timeout that most faults exceed.
    pub(crate) fn create_mounts(&self, mount_count: usize) -> anyhow::Result<Vec<PathBuf>> {
        let create_mount = |index| {
            let path = self.cluster.get_directory().join(format!("mount-{index}"));
            std::fs::create_dir_all(&path)?;
            let mut command = self.cluster.create_command();
            command.args(["mount", "--timeout", "0.5", "--log-file"]);
            let status = command.arg(path.with_extension("log")).arg(&path).status()?;
            ensure!(status.success(), "cannot mount {path:?}");
            Ok(path)
        };
        (0..mount_count).map(create_mount).collect()
    }

    pub(crate) fn get_servers(&self) -> MetadataServerSet {
        MetadataServerSet::from_count(self.connector.get_cluster_config().metadata_servers.len())
    }

    pub(crate) fn get_log_directory(&self, server: MetadataServerId) -> PathBuf {
        self.cluster.get_server_directory(server).join("log")
    }

    /// Returns the sum of `get_count` over the statuses of `servers`.
    pub(crate) fn sum_statuses(
        &self,
        servers: MetadataServerSet,
        get_count: impl Fn(&ShardStatus) -> u64,
    ) -> anyhow::Result<u64> {
        Ok(self.cluster.fetch_statuses(servers)?.iter().map(get_count).sum())
    }

    /// Waits until the sum of `get_count` over all servers is zero.
    pub(crate) fn wait_until_zero(
        &self,
        description: &str,
        get_count: impl Fn(&ShardStatus) -> u64,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        while let count @ 1.. =
            self.sum_statuses(self.cluster.list_metadata_servers()?, &get_count)?
        {
            ensure!(
                Instant::now() < deadline,
                "{count} {description} remain {SETTLE_TIMEOUT:?} after the last fault"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn wait_until_settled(&self) -> anyhow::Result<()> {
        self.wait_until_zero("locked keys and unsettled transactions", |status| {
            status.locked_key_count + status.unsettled_count
        })
    }

    /// After the load and the faults: waits until all is settled, and runs `varve fsck`.
    pub(crate) fn verify_cluster(&self) -> anyhow::Result<()> {
        self.cluster.check_running(self.cluster.list_metadata_servers()?)?;
        self.wait_until_settled()?;
        let output = self.cluster.create_command().args(["fsck", "--compare-contents"]).output()?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        ensure!(output.status.success(), "fsck failed:\n{stdout}{}", stderr.trim_end());
        Ok(())
    }

    /// Stops the cluster. A temporary one is removed, unless `result` is an error to investigate.
    pub(crate) fn finish_run<T>(self, result: anyhow::Result<T>) -> anyhow::Result<T> {
        let (directory, is_temporary) =
            (self.cluster.get_directory().to_owned(), self.is_temporary);
        drop(self);
        if result.is_err() {
            eprintln!("varve: the cluster's disks and logs are in {}", directory.display());
        } else if is_temporary {
            std::fs::remove_dir_all(directory)?;
        }
        result
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        kill_all_servers(&self.cluster);
    }
}

fn kill_all_servers(cluster: &LocalCluster) {
    let unmount_result = cluster.unmount_all();
    let kill_result = cluster.list_servers().and_then(|servers| cluster.kill_servers(&servers));
    if let Err(error) = kill_result.and(unmount_result) {
        eprintln!("varve: cannot stop the cluster: {error:#}");
    }
}

/// The servers have their own sessions, so a signal to this process would leave them running.
fn kill_servers_on_signal(cluster: LocalCluster) {
    std::thread::spawn(move || {
        block_on_future::<()>(async {
            let [mut interrupt, mut terminate] =
                [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            kill_all_servers(&cluster);
            eprintln!(
                "varve: interrupted; the cluster is in {}",
                cluster.get_directory().display()
            );
            std::process::exit(1)
        })
    });
}
