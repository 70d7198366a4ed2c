//! The part of `varve status` that applies to a replicated cluster.

use indicatif::BinaryBytes;
use varve_client::{Cause, Error};
use varve_cluster::{Redundancy, ShardRedundancy};
use varve_net::ClusterConfig;
use varve_proto::MetadataServerId;
use varve_proto::{ShardId, ShardStatus};
use varve_replica::{ReplicaRole, ReplicationStatus, ServerState, Slowness, StoreCondition};

use super::{Report, Row};
use crate::text::join_servers;

/// Returns one row per server, with the sums over the `shard_rows` of the shards that it leads.
pub(super) fn merge_rows(
    config: &ClusterConfig,
    redundancy: &Redundancy,
    shard_rows: &[Row<ShardStatus>],
) -> Vec<Row<ShardStatus>> {
    let mut rows = Vec::<Row<ShardStatus>>::new();
    for ((index, entry), result) in (0..).zip(&config.metadata_servers).zip(&redundancy.statuses) {
        let address = entry.address.clone();
        let mut row =
            Row { index, address, state: "up", conditions: Vec::new(), error: None, status: None };
        if redundancy.map.servers.get(usize::from(index)) == Some(&ServerState::Removed) {
            row.state = "removed";
        } else if let Err(error) = result {
            let cause = Cause::Unreachable(format!("{}: {error}", entry.address).into());
            row.state = "down";
            row.error = Some(Error::NotApplied {
                server: varve_proto::MetadataServerId(index as u8),
                shard: ShardId(index as u8),
                cause,
            });
        }
        rows.push(row);
    }
    let get_leader = |shard: ShardId| {
        let entry = redundancy.map.groups.get(shard.to_index());
        ShardId(entry.map_or(config.get_first_leader(shard), |entry| entry.leader).0)
    };
    // No shard reaches one that does not serve on a running server, whatever the network does.
    let is_leaderless = |shard: ShardId| {
        shard_rows.get(shard.to_index()).is_some_and(|row| row.status.is_none())
            && redundancy.find_status(MetadataServerId(get_leader(shard).0)).is_some()
    };
    for mut status in shard_rows.iter().filter_map(|row| row.status.clone()) {
        status.shard = get_leader(status.shard);
        let server = status.shard;
        status.unreachable_peers.retain(|&peer| !is_leaderless(peer) && get_leader(peer) != server);
        for peers in [&mut status.awaited_peers, &mut status.unreachable_peers] {
            let leaders: varve_proto::ShardSet = peers.iter().copied().map(get_leader).collect();
            *peers = leaders.iter().collect();
        }
        match rows.get_mut(status.shard.to_index()) {
            Some(Row { status: Some(sum), .. }) => sum.add_shard(&status),
            Some(row) => row.status = Some(status),
            None => {}
        }
    }
    // A shard reports the space of its fullest member, which need not be its leader.
    for ReplicationStatus { server, storage, .. } in redundancy.statuses.iter().flatten() {
        if let Some((free_bytes, total_bytes)) = storage.disk_space {
            let row = &mut rows[server.to_index()];
            let sum = row.status.take().unwrap_or_else(|| ShardStatus {
                shard: ShardId(server.0),
                ..ShardStatus::default()
            });
            row.status =
                Some(ShardStatus { free_bytes, total_bytes, is_full: storage.is_full, ..sum });
        }
    }
    // Without a map, each server has one shard, so its own count is one of servers.
    if redundancy.map.sequence > 0 {
        for status in rows.iter_mut().filter_map(|row| row.status.as_mut()) {
            status.shard_count = redundancy.map.servers.len();
        }
    }
    rows
}

pub(super) fn find_problems(
    report: &mut Report,
    redundancy: &Redundancy,
    slow_servers: &[(MetadataServerId, Option<Slowness>)],
) {
    for status in redundancy.statuses.iter().flatten() {
        let row = &mut report.servers[status.server.to_index()];
        let causes = slow_servers.iter().filter(|(server, _)| *server == status.server);
        let causes = causes.map(|(_, cause)| {
            ("slow", cause.map_or("its shards move away".into(), |it| it.to_string()))
        });
        for (name, details) in causes.chain(list_conditions(status)) {
            if !row.conditions.contains(&name) {
                row.conditions.push(name);
            }
            report.problems.push(format!("metadata server {} is {name}: {details}", status.server));
        }
        if is_flapping(status.server, redundancy) {
            row.conditions.push("flapping");
        }
        // An administrator's choice, and so not a problem.
        if redundancy.map.servers.get(status.server.to_index()) == Some(&ServerState::Draining) {
            row.conditions.push("draining");
        }
    }
    let unlisted_servers = redundancy.map.iterate_servers().skip(redundancy.statuses.len());
    for (server, _) in unlisted_servers.filter(|(_, state)| *state != ServerState::Removed) {
        report.problems.push(format!(
            "metadata server {server} is down: neither the cluster file nor a running server has its address"
        ));
    }
    report.problems.extend(redundancy.describe_missing_quorum());
    let shards = report.shards.iter().filter(|_| redundancy.map.sequence > 0);
    report.problems.extend(shards.filter_map(|shard| describe_problem(shard, redundancy)));
}

/// Returns whether a leader keeps `server` out of a shard, which is then reported as a problem.
fn is_flapping(server: MetadataServerId, redundancy: &Redundancy) -> bool {
    redundancy.map.groups.iter().any(|entry| {
        entry.targets.contains(&server)
            && !entry.has_member(server)
            && redundancy
                .find_status(entry.leader)
                .is_some_and(|it| it.flapping_servers.contains(server))
    })
}

fn list_conditions(status: &ReplicationStatus) -> Vec<(&'static str, String)> {
    let mut conditions = Vec::new();
    if !status.has_quorum {
        let voters = join_servers(&status.map.voters);
        let details = format!("it reaches no majority of servers {voters}, which failover needs");
        conditions.push(("cut off", details));
    } else if status.is_yielding {
        let details = "its shards move away, because it has no link to another running server";
        conditions.push(("cut off", details.into()));
    } else if status.is_isolated_from_clients {
        conditions.push(("cut off", "its shards move away, because no client reaches it".into()));
    }
    for replica in status.replicas.iter().filter(|replica| replica.role == ReplicaRole::Damaged) {
        conditions.push(("damaged", format!("its copy of shard {} is unusable", replica.group)));
    }
    for (group, condition) in &status.storage.conditions {
        let details = match condition {
            StoreCondition::Incomplete => "lacks keys that were damaged on every copy",
            _ => "has unreadable blocks",
        };
        conditions.push(("damaged", format!("its copy of shard {group} {details}")));
    }
    for group in &status.storage.suspended_groups {
        conditions.push(("failing", format!("shard {group} has failed on it; see its log")));
    }
    conditions
}

fn describe_problem(summary: &ShardRedundancy, redundancy: &Redundancy) -> Option<String> {
    let ShardRedundancy { shard, in_sync, catching_up, .. } = summary;
    if summary.leader.is_none() {
        let members = redundancy.map.get_entry(*shard)?.members.iter();
        let down_servers = redundancy.filter_down_servers(members.map(|member| member.server));
        let advice = match join_servers(&down_servers).as_str() {
            "" => "its servers are up, so if this lasts, see `varve recover`".into(),
            servers => format!("start servers {servers}, or see `varve recover`"),
        };
        return Some(format!("shard {shard} has no leader: {advice}"));
    }
    let replica_count = redundancy.map.replica_count;
    if in_sync.len() >= replica_count {
        return None;
    }
    let mut text = format!("shard {shard} has {} of {replica_count} copies", in_sync.len());
    if !catching_up.is_empty() {
        text += &format!("; servers {} are catching up", join_servers(catching_up));
        if summary.lag_bytes > 0 {
            text += &format!(", with {} of log to go", BinaryBytes(summary.lag_bytes));
        }
    }
    Some(text)
}

pub(super) fn format_summary(report: &Report) -> String {
    let Report { shards, replica_count, .. } = report;
    if shards.is_empty() {
        return String::new();
    }
    let complete_count = shards.iter().filter(|it| it.in_sync.len() >= *replica_count).count();
    format!(
        "{complete_count} of {} metadata shards have all {replica_count} copies.\n",
        shards.len()
    )
}
