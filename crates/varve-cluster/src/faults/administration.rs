//! An administrator's commands during a fault run, and the checks that the cluster makes progress.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use varve_proto::{MetadataServerId, MetadataServerSet};

use super::FaultKind;
use crate::LocalCluster;
use crate::local_cluster::run_command;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
pub(super) enum Administration {
    SetReplicas(usize),
    Drain(MetadataServerId),
    CancelDrain(MetadataServerId),
}

impl Administration {
    pub(super) fn get_kind(self) -> FaultKind {
        match self {
            Self::SetReplicas(_) => FaultKind::SetReplicas,
            Self::Drain(_) | Self::CancelDrain(_) => FaultKind::Drain,
        }
    }

    fn format_arguments(self) -> String {
        match self {
            Self::SetReplicas(count) => format!("set-replicas {count}"),
            Self::Drain(server) => format!("drain-server {server}"),
            Self::CancelDrain(server) => format!("drain-server {server} --cancel"),
        }
    }

    pub(super) fn start_command(self, cluster: &LocalCluster) -> std::io::Result<Child> {
        start_line(cluster, &self.format_arguments())
    }

    pub(super) fn run_command(self, cluster: &LocalCluster) -> anyhow::Result<()> {
        cluster.start_all()?;
        run_line(cluster, &self.format_arguments())
    }
}

pub(super) fn start_line(cluster: &LocalCluster, arguments: &str) -> std::io::Result<Child> {
    let mut command = cluster.create_command();
    command.args(arguments.split(' ')).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
}

pub(super) fn create_bounded_command(cluster: &LocalCluster, arguments: &str) -> Command {
    let mut command = Command::new("timeout");
    command.arg(PROGRESS_TIMEOUT.as_secs().to_string()).arg(&cluster.program);
    command.args(arguments.split(' ')).env("VARVE_CONFIG", cluster.get_config_path());
    command
}

pub(super) fn run_line(cluster: &LocalCluster, arguments: &str) -> anyhow::Result<()> {
    run_command(&mut create_bounded_command(cluster, arguments))
        .with_context(|| format!("`varve {arguments}` failed"))
}

/// Kills all servers, and restarts them with only one member of some shard. That member was in sync,
/// so `varve recover` must lose nothing, or refuse if a table is damaged. Then the others return.
pub(super) fn recover_after_power_loss(
    cluster: &LocalCluster,
    random: &mut fastrand::Rng,
) -> anyhow::Result<()> {
    let servers = cluster.list_metadata_servers()?;
    let redundancy = cluster.fetch_redundancy()?.context("no server replicates")?;
    let voters: MetadataServerSet = redundancy.map.voters.iter().copied().collect();
    let mut candidates = Vec::new();
    for shard in redundancy.list_shards() {
        let members: MetadataServerSet = shard.in_sync.into_iter().collect();
        candidates.extend(members.iter().map(|survivor| servers - (members - survivor.into())));
    }
    // Recovery changes the map, which takes a majority of the voters.
    candidates.retain(|&started_servers| 2 * (started_servers & voters).len() > voters.len());
    let started_servers =
        random.choice(candidates).context("the voters tolerate too few failures")?;
    cluster.kill_running_servers(servers)?;
    let has_damage = started_servers.iter().any(|server| cluster.has_damaged_table(server));
    cluster.start_metadata_servers(started_servers)?;
    match run_line(cluster, "recover --accept-data-loss") {
        Err(error) if has_damage && format!("{error:#}").contains("--accept-damage") => {
            cluster.start_metadata_servers(servers)?;
            wait_for_intact_stores(cluster)
        }
        result => {
            result.and_then(|()| check_progress(cluster))?;
            cluster.start_metadata_servers(servers)
        }
    }
}

/// Makes and removes a striped directory.
pub(super) fn check_progress(cluster: &LocalCluster) -> anyhow::Result<()> {
    // The servers notice only after a moment that a disk is no longer full.
    let mut result = Ok(());
    let _ = wait_until(|| {
        result = run_line(cluster, "mkdir --stripe-count=-1 varve:/progress-check");
        Ok(!result.as_ref().is_err_and(|error| format!("{error:#}").contains("ENOSPC")))
    })?;
    result.and_then(|()| run_line(cluster, "rmdir varve:/progress-check"))
}

/// Also requires that `replaced_server` may vote, which a new disk may not at first.
pub(super) fn has_all_copies(
    cluster: &LocalCluster,
    replaced_server: Option<MetadataServerId>,
) -> anyhow::Result<bool> {
    Ok(cluster.fetch_redundancy()?.is_some_and(|redundancy| {
        redundancy.has_all_copies()
            && replaced_server.is_none_or(|server| {
                redundancy.statuses[server.to_index()].as_ref().is_ok_and(|it| it.is_voter_repaired)
            })
    }))
}

/// With `has_slow_servers`, the copies may still be moving.
pub(super) fn wait_for_copies(
    cluster: &LocalCluster,
    has_slow_servers: bool,
    replaced_server: Option<MetadataServerId>,
) -> anyhow::Result<()> {
    if cluster.load_config()?.replica_count == 1 {
        return Ok(());
    }
    let servers = cluster.list_metadata_servers()?;
    let is_repaired = wait_until(|| {
        cluster.check_running(servers)?;
        let redundancy =
            cluster.fetch_redundancy()?.filter(|it| has_slow_servers || it.is_settled());
        redundancy.map_or(Ok(false), |_| has_all_copies(cluster, replaced_server))
    })?;
    ensure!(
        is_repaired,
        "copies are missing or misplaced {PROGRESS_TIMEOUT:?} after the last fault: {:?}",
        cluster.fetch_redundancy()?.map(|redundancy| redundancy.list_shards())
    );
    Ok(())
}

/// Waits until the servers have repaired all damage that they have found.
fn wait_for_intact_stores(cluster: &LocalCluster) -> anyhow::Result<()> {
    let is_repaired = wait_until(|| {
        Ok(cluster.fetch_redundancy()?.is_none_or(|redundancy| {
            redundancy.is_settled()
                && redundancy.statuses.iter().flatten().all(|it| it.storage.conditions.is_empty())
        }))
    })?;
    ensure!(is_repaired, "a damaged store was not repaired within {PROGRESS_TIMEOUT:?}");
    Ok(())
}

/// Returns whether `condition` held within the timeout.
fn wait_until(mut condition: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<bool> {
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    while !condition()? {
        if Instant::now() > deadline {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}
