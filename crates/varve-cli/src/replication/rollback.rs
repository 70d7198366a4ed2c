//! The restart of shards from copies that lack changes, for `varve recover`.
//!
//! Nothing changes before the first shard's entry in the cluster map does. That shard refuses all present
//! copies of the others, so one server restarts them all, even if the command ends. If a server fails during
//! that, the command must be repeated, and then takes the longest log. If that server does not reach all sources,
//! or before format 6, the command restarts the shards itself. Before format 6, the serving shards also first
//! refuse those copies and decide their transactions without them.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::Context;
use varve_core::{Action, Replacement, Rollback, RollbackOutcomes, TransactionRecord};
use varve_fsck::{decide_in_doubt, retire_disk, settle_without_shards};
use varve_net::{
    AdminConnection, AdminRequest, AdminResponse, ClusterId, ShardRestart, prepare_restarts,
};
use varve_proto::ShardSet;
use varve_proto::codec::encode_value;
use varve_replica::ClusterMap;

use super::operator::{MAP_CHANGE_TIMEOUT, Operator};
use super::recovery::{Recovery, wait_for_leaders};
use crate::text::{escape_bytes, write_stdout};

/// Restarts the shards of `recoveries`, and returns once they serve. All shards but `down_shards` serve.
pub(super) async fn roll_back_shards(
    operator: &Operator,
    map: &ClusterMap,
    recoveries: &[&Recovery],
    down_shards: ShardSet,
) -> anyhow::Result<()> {
    if recoveries.is_empty() {
        return Ok(());
    }
    let mut config = operator.config.clone();
    config.raise_shard_count(map.groups.len());
    let mut incarnation = ClusterId::generate_random().0;
    let mut first_sequences = BTreeMap::new();
    let has_survivor = down_shards.len() < map.groups.len();
    if has_survivor && map.active_version >= 6 {
        first_sequences = settle_without_shards(&config, down_shards, MAP_CHANGE_TIMEOUT).await?;
    } else if has_survivor {
        for &&Recovery { shard, .. } in recoveries {
            // Each call fences all of `down_shards` with its own incarnation.
            let (replacement, _) =
                retire_disk(&config, shard, down_shards, MAP_CHANGE_TIMEOUT).await?;
            incarnation = replacement.incarnation;
            first_sequences.insert(shard, replacement.first_sequence);
        }
    }
    let mut decisions = Vec::new();
    if map.active_version >= 6 {
        let copies = recoveries.iter().filter(|it| it.source.is_some());
        let copies = copies.map(|it| (it.shard, it.server)).collect();
        decisions = decide_in_doubt(&config, &copies, down_shards).await?;
    } else {
        write_stdout(
            "Before `varve upgrade finalize`, the copies' transactions in doubt all abort.\n",
        )?;
    }
    let aborted = decisions.iter().filter(|(_, decision)| !decision.is_committed);
    write_stdout(String::from_iter(aborted.filter_map(|(record, _)| describe_abort(record))))?;

    let restarts = Vec::from_iter(recoveries.iter().map(|recovery| {
        let Recovery { shard, server, .. } = **recovery;
        let outcomes = RollbackOutcomes::select_for_shard(shard, &decisions);
        let first_sequence =
            first_sequences.get(&shard).copied().unwrap_or(Replacement::SEQUENCE_GAP);
        let replacement = Replacement { incarnation, first_sequence };
        let rollback = Rollback { replacement, fenced_shards: down_shards, outcomes };
        let request = encode_value(&recovery.create_request()).into();
        ShardRestart { server, shard, rollback: rollback.encode().into(), request }
    }));
    let restart_shards = async {
        if map.active_version < 6 || !delegate_restarts(operator, &restarts).await? {
            prepare_restarts(&config, &operator.credentials, &restarts).await?.await?;
        }
        anyhow::Ok(())
    };
    restart_shards.await.context("the recovery has not finished: run the command again")?;
    wait_for_leaders(operator, recoveries).await
}

/// Has the first source carry out all `restarts`, so that the end of this process cannot separate them.
/// Returns false if that server has started none, for example because it has no link to another source.
async fn delegate_restarts(operator: &Operator, restarts: &[ShardRestart]) -> anyhow::Result<bool> {
    let server = restarts[0].server;
    let send_request = async {
        let mut connection =
            AdminConnection::connect_server(&operator.config, &operator.credentials, server)
                .await?;
        anyhow::Ok(connection.send_request(&AdminRequest::RestartShards(restarts.to_vec())).await?)
    };
    let result = tokio::time::timeout(MAP_CHANGE_TIMEOUT, send_request).await;
    let response =
        result.with_context(|| format!("metadata server {server} has not replied"))??;
    let AdminResponse::RestartsNotStarted(cause) = response else { return Ok(true) };
    write_stdout(format!(
        "Metadata server {server} cannot restart the shards ({cause}). This command restarts them: do not interrupt it.\n"
    ))?;
    Ok(false)
}

/// Returns `None` for a transaction that changes nothing that users see.
fn describe_abort(record: &TransactionRecord) -> Option<String> {
    record.request.as_ref()?.result.ok()?;
    let mut changes = String::new();
    for step in &record.steps {
        _ = match &step.action {
            Action::SetEntry { directory, name, old, new, .. } if old != new => write!(
                changes,
                ", {} \"{}\" in directory {}",
                if new.is_some() { "adds" } else { "removes" },
                escape_bytes(name.as_bytes()),
                directory.inode
            ),
            Action::SetDirectoryAttributes { directory, .. }
            | Action::SetDirectoryFields { directory, .. }
            | Action::SetDirectoryAcls { directory, .. }
            | Action::SetDirectoryXattrs { directory, .. } => {
                write!(changes, ", changes the attributes of directory {directory}")
            }
            _ => Ok(()),
        };
    }
    let (id, changes) = (record.header.id, changes.strip_prefix(", ")?);
    Some(format!("Aborting transaction {id}, which {changes}.\n"))
}
