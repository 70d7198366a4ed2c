//! The exchange by which a shard raises its ceilings: it asks all peers for their levels and budgets.
//!
//! Of two concurrent rounds, at least one counts the other's claim. A shard runs one round at a time,
//! for all the keys that requests wait for.

use serde::{Deserialize, Serialize};
use varve_proto::{MonotonicTime, QuotaKey, QuotaResource, ShardId, ShardSet};
use varve_txn::coverage::record_mark;

use super::account::Claim;
use super::{QuotaMessage, send_message};
use crate::context::Context;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelRequest {
    key: QuotaKey,
    /// The sender's own, which counts while it is unreachable.
    level: u64,
    /// The receiver gives up its budget.
    revokes_budget: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelReport {
    level: u64,
    /// What the sender may add to `level` before it asks again.
    claim: u64,
}

pub(super) struct Round {
    id: u64,
    start_time: MonotonicTime,
    /// Sorted by key.
    requests: Vec<LevelRequest>,
    /// In the order of `requests`.
    claims: Vec<Claim>,
    answered_shards: ShardSet,
    /// Until then, the round waits for reachable peers.
    response_deadline: MonotonicTime,
    /// When it stops waiting for the last peer.
    pub(super) deadline: MonotonicTime,
}

fn clamp_amount(amount: i128) -> u64 {
    amount.clamp(0, u64::MAX.into()) as u64
}

/// Starts a round that is due, and finishes one that waits for no peer.
pub(super) fn advance_round(context: &mut Context) {
    if context.quotas.round.is_none() && context.quotas.get_next_deadline() <= context.now.monotonic
    {
        start_round(context);
    }
    let Context { quotas, membership, now, .. } = context;
    let Some(round) = &mut quotas.round else { return };
    let get_deadline = |peer: ShardId| match membership.is_reachable(peer) {
        true if quotas.late_peers.contains(peer) => MonotonicTime::default(),
        true => round.response_deadline,
        // Its last known level may be too high to justify a refusal, and too low to justify a budget.
        false => membership.get_failover_deadline(peer),
    };
    let missing_peers = membership.get_all_shards() - round.answered_shards;
    round.deadline = missing_peers.iter().map(get_deadline).max().unwrap_or_default();
    if now.monotonic >= round.deadline {
        quotas.late_peers = missing_peers & membership.get_reachable();
        finish_round(context);
    }
}

fn start_round(context: &mut Context) {
    let Context { quotas, database, membership, tasks, now, settings, .. } = context;
    let shard_count = membership.get_all_shards().len();
    let (mut requests, mut claims) = (Vec::new(), Vec::new());
    let is_due = |key: &&QuotaKey| quotas.get_round_time(key) <= now.monotonic;
    for key in Vec::from_iter(quotas.due_keys.iter().filter(is_due).copied()) {
        quotas.due_keys.remove(&key);
        let Some(limit) = quotas.limits.find_value(key) else { continue };
        let account = quotas.accounts.entry(key).or_default();
        let level = database.namespace.usage.get_level(key);
        let shard_count = match key.1 {
            QuotaResource::Bytes => account.count_growing_shards(shard_count),
            QuotaResource::Inodes => shard_count,
        };
        claims.push(account.start_round(level, limit, shard_count));
        let (level, revokes_budget) = (clamp_amount(level), account.revokes_budgets);
        requests.push(LevelRequest { key, level, revokes_budget });
    }
    let round_id = tasks.allocate_id().0;
    let response_deadline = now.monotonic + settings.request_timeout / 2;
    quotas.round = Some(Round {
        id: round_id,
        start_time: now.monotonic,
        requests: requests.clone(),
        claims,
        answered_shards: context.id.into(),
        response_deadline,
        deadline: response_deadline,
    });
    record_mark("quota_round_started");
    let peers = membership.get_reachable();
    send_message(context, peers, QuotaMessage::LevelRequest { round_id, keys: requests });
}

fn finish_round(context: &mut Context) {
    let quotas = &mut context.quotas;
    let Round { requests, claims, start_time, .. } =
        quotas.round.take().expect("a round is running");
    for (LevelRequest { key, .. }, claim) in requests.into_iter().zip(claims) {
        if let Some(limit) = quotas.limits.find_value(key) {
            quotas.accounts.entry(key).or_default().finish_round(claim, limit, start_time);
        }
    }
    for key in std::mem::take(&mut quotas.due_keys) {
        quotas.accounts.entry(key).and_modify(|account| account.clear_demand());
    }
    context.tasks.woken.extend(quotas.waiters.drain(..));
}

/// Sends the running round's request to `peer`, which has just become reachable.
pub(super) fn repeat_request(context: &mut Context, peer: ShardId) {
    context.quotas.late_peers.remove(peer);
    let Some(round) = &mut context.quotas.round else { return };
    if !round.answered_shards.contains(peer) {
        round.response_deadline = context.now.monotonic + context.settings.request_timeout / 2;
        let message =
            QuotaMessage::LevelRequest { round_id: round.id, keys: round.requests.clone() };
        send_message(context, peer.into(), message);
    }
}

pub(super) fn answer_request(
    context: &mut Context,
    peer: ShardId,
    round_id: u64,
    requests: &[LevelRequest],
) {
    let Context { id, quotas, database, .. } = context;
    // If the two requests have crossed, the round of the lower shard precedes the other.
    let earlier_round =
        quotas.round.as_ref().filter(|round| *id < peer || round.answered_shards.contains(peer));
    let create_report = |request: &LevelRequest| {
        let (level, mut ceiling) = (database.namespace.usage.get_level(request.key), 0);
        if quotas.limits.find_value(request.key).is_some() {
            let account = quotas.accounts.entry(request.key).or_default();
            account.set_peer_level(peer, request.level);
            if request.revokes_budget {
                record_mark("quota_budget_revoked");
                account.ceiling = 0;
            }
            ceiling = account.ceiling;
        }
        if let Some(round) = earlier_round
            && let Ok(index) = round.requests.binary_search_by_key(&request.key, |it| it.key)
        {
            ceiling = round.claims[index].ceiling;
        }
        LevelReport { level: clamp_amount(level), claim: clamp_amount(ceiling - level) }
    };
    let reports = requests.iter().map(create_report).collect();
    send_message(context, peer.into(), QuotaMessage::LevelResponse { round_id, reports });
}

pub(super) fn handle_response(
    context: &mut Context,
    peer: ShardId,
    round_id: u64,
    reports: &[LevelReport],
) {
    let quotas = &mut context.quotas;
    quotas.late_peers.remove(peer);
    let is_awaited =
        |round: &&mut Round| round.id == round_id && !round.answered_shards.contains(peer);
    let Some(round) = quotas.round.as_mut().filter(is_awaited) else { return };
    round.answered_shards.insert(peer);
    for ((request, claim), report) in round.requests.iter().zip(&mut round.claims).zip(reports) {
        quotas.accounts.entry(request.key).and_modify(|it| it.set_peer_level(peer, report.level));
        claim.peer_claim_sum += i128::from(report.claim);
    }
    advance_round(context);
}
