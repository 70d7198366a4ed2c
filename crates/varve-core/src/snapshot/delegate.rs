//! Collects the holds of one attempt in place of the driver, from version 6 on.
//!
//! A shard holds its changes for the round trip between the collecting shard and its farthest peer.
//! One slow link of the driver would therefore fail every cut, while another server has no such link.

use varve_proto::{CATALOG_SHARD, ShardId, ShardSet, SnapshotEpoch};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use super::{CutState, SnapshotMessage, send_message};
use crate::context::Context;

/// It is volatile. The driver times out if it is lost.
pub(super) struct Delegation {
    attempt: u64,
    shards: ShardSet,
    /// The shards that have not reported `CutState::Holding`.
    awaited_shards: ShardSet,
}

pub(super) fn start_delegation(
    context: &mut Context,
    epoch: SnapshotEpoch,
    attempt: u64,
    shards: ShardSet,
) {
    record_mark("snapshot_cut_delegated");
    context.snapshots.delegation = Some(Delegation { attempt, shards, awaited_shards: shards });
    let marker = SnapshotMessage::Marker { epoch, attempt: Some(attempt) };
    send_message(context, shards, marker, SendPolicy::Immediate);
}

/// Reports `Released` to the driver once all shards hold their changes, or `Failed` if one does not.
pub(super) fn handle_report(
    context: &mut Context,
    shard: ShardId,
    attempt: u64,
    state: CutState,
    shard_count: usize,
) {
    let slot = &mut context.snapshots.delegation;
    let Some(delegation) = slot.as_mut().filter(|it| it.attempt == attempt) else { return };
    delegation.awaited_shards.remove(shard);
    let shards = delegation.shards;
    let is_holding = state == CutState::Holding && shard_count <= shards.len();
    if is_holding && !delegation.awaited_shards.is_empty() {
        return;
    }
    *slot = None;
    let state = if is_holding { CutState::Released } else { CutState::Failed };
    let report = SnapshotMessage::Report { attempt, state, shard_count };
    send_message(context, CATALOG_SHARD, report, SendPolicy::Immediate);
    if is_holding {
        send_message(context, shards, SnapshotMessage::Release { attempt }, SendPolicy::Immediate);
    }
}
