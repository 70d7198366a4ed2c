//! `varve recover`.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use varve_cluster::Redundancy;
use varve_fsck::list_seen_shards;
use varve_net::{ClusterConfig, ClusterId};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{LeaderEpoch, MetadataServerId, MetadataServerSet, ShardId, ShardSet};
use varve_replica::{
    GroupEntry, GroupId, RecoverySource, ReplicaRole, ReplicaStatus, ReplicationRequest,
};

use super::operator::{MAP_CHANGE_TIMEOUT, Operator, POLL_INTERVAL, REQUEST_TIMEOUT};
use super::rollback::roll_back_shards;
use crate::text::{join_servers, write_stdout};

/// A shard counts as lost only if it has no leader for this long, which no failover takes.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(crate) struct RecoveryOptions {
    /// Carry out the recovery. Without this, the command changes nothing
    #[arg(long)]
    accept_data_loss: bool,
    /// Confirm that these metadata servers, which do not respond, are stopped or powered off
    #[arg(long, value_delimiter = ',', value_name = "INDEX")]
    #[arg(value_parser = clap::value_parser!(u8).range(..MAX_SHARD_COUNT as i64))]
    confirm_stopped: Vec<u8>,
    /// Restart these shards empty if no running server has a copy of them
    #[arg(long, value_delimiter = ',', value_name = "SHARD")]
    #[arg(value_parser = clap::value_parser!(u8).range(..MAX_SHARD_COUNT as i64))]
    restart_empty: Vec<u8>,
    /// Restart these shards even from a copy that cannot read some of its keys
    #[arg(long, value_delimiter = ',', value_name = "SHARD")]
    #[arg(value_parser = clap::value_parser!(u8).range(..MAX_SHARD_COUNT as i64))]
    accept_damage: Vec<u8>,
}

/// The recovery of one shard.
pub(super) struct Recovery {
    pub(super) shard: ShardId,
    pub(super) server: MetadataServerId,
    /// Of the shard's entry in the map.
    version: u64,
    /// `None` if the shard restarts empty.
    pub(super) source: Option<RecoverySource>,
}

impl Recovery {
    pub(super) fn create_request(&self) -> ReplicationRequest {
        let (group, starts_empty) = (GroupId(self.shard.0.into()), self.source.is_none());
        ReplicationRequest::ForceRecovery { group, version: self.version, starts_empty }
    }
}

pub(super) async fn recover_shards(
    operator: &Operator,
    options: &RecoveryOptions,
) -> anyhow::Result<()> {
    let (redundancy, lost_shards) = loop {
        let (redundancy, lost_shards) = find_lost_shards(operator).await?;
        if let Some(cause) = redundancy.describe_missing_quorum() {
            let down_servers =
                redundancy.filter_down_servers(redundancy.map.iterate_used_servers());
            ensure!(
                !down_servers.is_empty(),
                "nothing was changed: {cause}. All of them run, so check the network between them"
            );
            bail!(
                "nothing was changed: {cause}. {}. Format only a server whose disk is lost",
                describe_restart(&down_servers)
            );
        }
        if lost_shards.is_empty() {
            return write_stdout("Every shard has a leader, so there is nothing to recover.\n");
        }
        if let Some(redundancy) = verify_copies(operator, redundancy, lost_shards).await? {
            break (redundancy, lost_shards);
        }
    };
    let mut recoveries = Vec::new();
    let (mut unplanned_shards, mut damaged_shards) = (Vec::new(), Vec::new());
    for shard in lost_shards.iter() {
        let (group, entry) = (GroupId(shard.0.into()), &redundancy.map.groups[shard.to_index()]);
        let source = entry.choose_recovery_source(group, redundancy.statuses.iter().flatten());
        write_stdout(describe_copies(&redundancy, group, entry, source))?;
        let server = match source {
            Some(RecoverySource { server, .. }) => {
                if is_unreadable(&redundancy, server, group)
                    && !options.accept_damage.contains(&shard.0)
                {
                    damaged_shards.push(shard);
                }
                server
            }
            None if options.restart_empty.contains(&shard.0) => {
                choose_empty_server(&redundancy, group)?
            }
            None => {
                unplanned_shards.push(shard);
                continue;
            }
        };
        recoveries.push(Recovery { shard, server, version: entry.version, source });
    }
    check_members_are_stopped(&operator.config, &redundancy, &recoveries, options).await?;
    ensure!(
        damaged_shards.is_empty(),
        "nothing was changed: the best copies of some shards are damaged. Start their other servers, \
         which loses nothing. To recover without them, use --accept-data-loss --accept-damage {}",
        format_option_value(
            options.accept_damage.iter().chain(damaged_shards.iter().map(|it| &it.0))
        )
    );
    if !options.accept_data_loss {
        let entries = lost_shards.iter().map(|shard| &redundancy.map.groups[shard.to_index()]);
        let members = entries.flat_map(|entry| &entry.members).map(|member| member.server);
        let down_servers = redundancy.filter_down_servers(members);
        ensure!(
            !down_servers.is_empty(),
            "nothing was changed; to recover, add --accept-data-loss"
        );
        bail!(
            "nothing was changed. {}. To recover without them, add --accept-data-loss",
            describe_restart(&down_servers)
        );
    }

    // The complete copies come first, because they help to decide the others' transactions.
    let (complete, mut incomplete): (Vec<_>, Vec<_>) =
        recoveries.iter().partition(|it| it.source.is_some_and(|source| source.is_complete));
    force_recoveries(operator, &complete).await?;
    // A rollback fences every shard that is down, whose intact copies would then be refused.
    ensure!(
        unplanned_shards.is_empty(),
        "recovered {} shards, and none whose copy lacks changes, because some shards have no copy \
         to recover from: start their servers, or give up their contents with --restart-empty {}",
        complete.len(),
        format_option_value(
            options.restart_empty.iter().chain(unplanned_shards.iter().map(|it| &it.0))
        )
    );
    let mut down_shards = lost_shards - complete.iter().map(|recovery| recovery.shard).collect();
    if down_shards.len() == redundancy.map.groups.len() {
        // No shard is left to decide transactions. Those with a copy do so for the empty ones.
        let copies = Vec::from_iter(incomplete.extract_if(.., |it| it.source.is_some()));
        roll_back_shards(operator, &redundancy.map, &copies, down_shards).await?;
        down_shards = down_shards - copies.iter().map(|recovery| recovery.shard).collect();
    }
    ensure!(
        down_shards.len() < redundancy.map.groups.len(),
        "no shard has a copy, so there is nothing to recover: create a new cluster"
    );
    roll_back_shards(operator, &redundancy.map, &incomplete, down_shards).await?;
    eprintln!(
        "Recovered {} shards. Run `varve fsck --repair`. Each server saves its rejected copies in \
         the subdirectory `rejected` of its directory.",
        recoveries.len()
    );
    Ok(())
}

/// Starts elsewhere, empty, the shards that `server` was to lead first, if it is down and they have never
/// served. Nothing else would replace it as their only member.
pub(super) async fn move_unstarted_shards(
    operator: &Operator,
    server: MetadataServerId,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + MAP_CHANGE_TIMEOUT;
    loop {
        let recoveries = plan_unstarted_shards(operator, server).await?;
        // A server refuses while the shard's entry is new, or after the drain has changed that.
        match force_recoveries(operator, &Vec::from_iter(&recoveries)).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

async fn plan_unstarted_shards(
    operator: &Operator,
    server: MetadataServerId,
) -> anyhow::Result<Vec<Recovery>> {
    let redundancy = operator.fetch_redundancy().await?;
    let map = &redundancy.map;
    let unstarted_groups = map.iterate_groups().filter(|(_, it)| it.epoch == LeaderEpoch(0));
    let unstarted_shards = ShardSet::from_iter(unstarted_groups.map(|(it, _)| ShardId(it.0 as u8)));
    let is_led = |shard: &ShardId| map.groups[shard.to_index()].leader == server;
    let shards = ShardSet::from_iter(unstarted_shards.iter().filter(is_led));
    if shards.is_empty() || redundancy.find_status(server).is_some() {
        return Ok(Vec::new());
    }
    // The map does not show whether a shard has served without replicas.
    let mut config = operator.config.clone();
    config.raise_shard_count(map.groups.len());
    let used_shards = match map.active_version {
        6.. => list_seen_shards(&config, unstarted_shards).await? | config.get_root().shards,
        _ => shards,
    };
    let mut recoveries = Vec::new();
    for shard in shards.iter() {
        ensure!(
            !used_shards.contains(shard),
            "only metadata server {server} may have shard {shard}: start it, or see `varve recover`"
        );
        let server = choose_empty_server(&redundancy, GroupId(shard.0.into()))?;
        let version = map.groups[shard.to_index()].version;
        recoveries.push(Recovery { shard, server, version, source: None });
    }
    Ok(recoveries)
}

/// A server that is down may have an intact disk, so this advice precedes any that discards data.
fn describe_restart(down_servers: &[MetadataServerId]) -> String {
    format!(
        "Metadata servers {} are down: start or reconnect those whose disks are intact, which loses \
         nothing",
        join_servers(down_servers)
    )
}

fn format_option_value(indexes: impl IntoIterator<Item = impl ToString>) -> String {
    join_servers(&Vec::from_iter(indexes))
}

fn is_outdated(redundancy: &Redundancy, group: GroupId) -> bool {
    redundancy.statuses.iter().flatten().any(|it| it.storage.outdated_groups.contains(&group))
}

fn is_unreadable(redundancy: &Redundancy, server: MetadataServerId, group: GroupId) -> bool {
    redundancy.find_status(server).is_some_and(|it| it.storage.is_store_unreadable(group))
}

/// Has the running servers read their whole stores of `shards`, and returns their reports after that.
/// Returns `None` if one of the shards gets a new leader meanwhile.
async fn verify_copies(
    operator: &Operator,
    mut redundancy: Redundancy,
    shards: ShardSet,
) -> anyhow::Result<Option<Redundancy>> {
    let id = ClusterId::generate_random().0;
    let list_epochs = |redundancy: &Redundancy| {
        Vec::from_iter(
            shards
                .iter()
                .map(|shard| redundancy.map.groups.get(shard.to_index()).map(|it| it.epoch)),
        )
    };
    let epochs = list_epochs(&redundancy);
    eprintln!("Verifying the copies of {} shards.", shards.len());
    loop {
        let mut is_complete = true;
        for group in shards.iter().map(|shard| GroupId(shard.0.into())) {
            for status in redundancy.statuses.iter().flatten() {
                let has_store =
                    status.replicas.iter().any(|it| it.group == group && it.log_end.is_some());
                let result = status.storage.verification_results.get(&group);
                if has_store && result.is_none_or(|(result_id, _)| *result_id != id) {
                    is_complete = false;
                    // It is repeated, so a failure or a restart only delays the result.
                    let request = ReplicationRequest::VerifyStore { group, id };
                    let _ = operator.send_request(status.server, &request).await?;
                }
            }
        }
        if is_complete {
            return Ok(Some(redundancy));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        redundancy = operator.fetch_redundancy().await?;
        if list_epochs(&redundancy) != epochs {
            return Ok(None);
        }
    }
}

fn is_leading(replica: &ReplicaStatus) -> bool {
    matches!(replica.role, ReplicaRole::Leader | ReplicaRole::WaitingLeader)
}

/// Returns the reports, and the shards that had no leader throughout `FAILOVER_TIMEOUT`. A leader
/// without a lease counts only if it can change the map, and thus obtain one.
async fn find_lost_shards(operator: &Operator) -> anyhow::Result<(Redundancy, ShardSet)> {
    let deadline = Instant::now() + FAILOVER_TIMEOUT;
    let mut redundancy = operator.fetch_redundancy().await?;
    let mut shards = ShardSet::from_count(redundancy.map.groups.len());
    loop {
        for status in redundancy.statuses.iter().flatten() {
            for replica in &status.replicas {
                let may_serve = status.has_quorum && !is_outdated(&redundancy, replica.group);
                if replica.role == ReplicaRole::Leader || (is_leading(replica) && may_serve) {
                    shards.remove(ShardId(replica.group.0 as u8));
                }
            }
        }
        let is_settled = shards.is_empty() && redundancy.describe_missing_quorum().is_none();
        if is_settled || Instant::now() >= deadline {
            return Ok((redundancy, shards));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        redundancy = operator.fetch_redundancy().await?;
    }
}

fn describe_copies(
    redundancy: &Redundancy,
    group: GroupId,
    entry: &GroupEntry,
    source: Option<RecoverySource>,
) -> String {
    let members = MetadataServerSet::from_iter(entry.members.iter().map(|member| member.server));
    let members = join_servers(&Vec::from_iter(members.iter()));
    let verdict = match source {
        None => "No server that is up has a copy, so all of its contents would be lost.".into(),
        Some(RecoverySource { server, .. }) if is_unreadable(redundancy, server, group) => format!(
            "The latest log is on server {server}, whose store is damaged. Any changes that it lacks \
             are lost. Until a server with an intact copy returns, the keys that it cannot read give \
             EIO, and `varve fsck` cannot run."
        ),
        Some(RecoverySource { server, is_complete: true, .. }) => format!(
            "Of the latest intact copies, the longest log is on server {server}. Nothing is lost, \
             unless its disk was replaced with an older copy."
        ),
        Some(RecoverySource { server, .. }) if entry.is_unconfirmed() => format!(
            "Most voters have lost their disks, so it may have changed since. The latest log is on \
             server {server}. Any changes that it lacks are lost."
        ),
        Some(RecoverySource { server, is_complete: false, .. }) => format!(
            "The latest log is on server {server}, which is not an intact member. The changes that \
             it lacks are lost."
        ),
    };
    let mut text = format!("Shard {group} was last in sync on servers {members}. {verdict}\n");
    for (server, replica) in redundancy.iterate_replicas(group) {
        let kind = match replica.role {
            ReplicaRole::Damaged => "unusable",
            _ if is_unreadable(redundancy, server, group) => "damaged",
            _ if is_outdated(redundancy, group) => "old copy",
            _ if entry.is_unconfirmed() => "possibly outdated",
            _ if replica.is_listed && entry.has_member(server) => "intact member",
            _ => "not in sync",
        };
        text += &match replica.log_end.filter(|end| end.position.0 > 0) {
            Some(end) => {
                format!(
                    "  server {server}: {kind}, epoch {}, position {}\n",
                    end.epoch, end.position.0
                )
            }
            None => format!("  server {server}: {kind}, no log\n"),
        };
    }
    text
}

/// Returns a running server on which an empty store replaces no unusable one.
fn choose_empty_server(
    redundancy: &Redundancy,
    group: GroupId,
) -> anyhow::Result<MetadataServerId> {
    let mut servers = redundancy.map.iterate_active_servers().filter(|&server| {
        redundancy.find_status(server).is_some_and(|status| {
            let mut replicas = status.replicas.iter().filter(|replica| replica.group == group);
            status.has_quorum && replicas.all(|replica| replica.role == ReplicaRole::OutOfSync)
        })
    });
    servers.next().with_context(|| format!("no running metadata server can take shard {group}"))
}

/// A member that runs unseen could serve beside the recovered leader. A machine that refuses the
/// connection shows that its server is stopped; for an unresponsive one, only the operator can tell.
async fn check_members_are_stopped(
    config: &ClusterConfig,
    redundancy: &Redundancy,
    recoveries: &[Recovery],
    options: &RecoveryOptions,
) -> anyhow::Result<()> {
    let entries = recoveries.iter().map(|it| &redundancy.map.groups[it.shard.to_index()]);
    let members = entries.flat_map(|entry| &entry.members).map(|member| member.server);
    let mut unresponsive_servers = Vec::new();
    for server in MetadataServerSet::from_iter(members).iter() {
        if let Some(status) = redundancy.find_status(server) {
            ensure!(
                status.has_quorum,
                "nothing was changed: metadata server {server} is a member and runs, but is cut off \
                 from the others. Reconnect it, or stop it"
            );
        } else if !options.confirm_stopped.contains(&server.0) && !is_refusing(config, server).await
        {
            unresponsive_servers.push(server);
        }
    }
    ensure!(
        unresponsive_servers.is_empty(),
        "nothing was changed: metadata servers {} do not respond, and may still be running. \
         Reconnect or restart them, which loses nothing. To recover without them, stop them or power \
         them off, and then use --accept-data-loss --confirm-stopped {}",
        join_servers(&unresponsive_servers),
        format_option_value(
            options.confirm_stopped.iter().chain(unresponsive_servers.iter().map(|it| &it.0))
        )
    );
    Ok(())
}

/// Returns whether the machine of `server` refuses connections to it, which shows that it is stopped.
pub(crate) async fn is_refusing(config: &ClusterConfig, server: MetadataServerId) -> bool {
    let Some(entry) = config.get_server(server.into()) else { return false };
    let connection = tokio::net::TcpStream::connect(&entry.address);
    let result = tokio::time::timeout(REQUEST_TIMEOUT, connection).await;
    matches!(result, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}

/// Returns once the shards serve.
async fn force_recoveries(operator: &Operator, recoveries: &[&Recovery]) -> anyhow::Result<()> {
    for recovery in recoveries {
        operator.send_request(recovery.server, &recovery.create_request()).await??;
    }
    wait_for_leaders(operator, recoveries).await
}

pub(super) async fn wait_for_leaders(
    operator: &Operator,
    recoveries: &[&Recovery],
) -> anyhow::Result<()> {
    let is_recovered = |redundancy: &Redundancy| {
        let shards = redundancy.list_shards();
        recoveries.iter().all(|recovery| shards[recovery.shard.to_index()].leader.is_some())
    };
    tokio::time::timeout(MAP_CHANGE_TIMEOUT, operator.wait_until(is_recovered)).await.context(
        "a recovered shard does not serve. If its copy has proved to be old, run the command again",
    )?
}
