//! The limits. Every shard logs all of them, and of two for one key, the later version wins.
//!
//! The shard that gets a limit from a client sends it to its peers. Digests reveal what a shard has
//! missed: peers exchange them when their link opens, and once after each series of changes.

use std::collections::BTreeMap;

use varve_proto::codec::{append_encoded, encode_value};
use varve_proto::{
    Errno, MAX_QUOTA_LIMIT_COUNT, Notice, Quota, QuotaId, QuotaKey, QuotaLimit, QuotaResource,
    ShardId, ShardMessage, ShardSet,
};
use varve_txn::SendPolicy;

use super::{QuotaMessage, send_message};
use crate::context::Context;
use crate::{ConnectionId, LogRecord};

pub(crate) type LimitList = Vec<(QuotaKey, QuotaLimit)>;

/// The sweeps from a change until the digests are compared. A further change starts them again.
const COMPARISON_SWEEP_COUNT: u8 = 2;

#[derive(Default)]
pub(crate) struct Limits {
    /// A removed limit stays with the value 0, so that no peer restores it.
    table: BTreeMap<QuotaKey, QuotaLimit>,
    /// The sum of the hashes of all entries.
    digest: u64,
    /// The limits above 0, by resource.
    active_counts: [usize; 2],
    /// The table as a `LogRecord`, or empty after a change.
    encoded_record: Vec<u8>,
    remaining_sweep_count: u8,
}

fn compute_hash(key: QuotaKey, limit: QuotaLimit) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode_value(&(key, limit)))
}

impl Limits {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.active_counts == [0, 0]
    }

    pub(super) fn has_byte_limits(&self) -> bool {
        self.active_counts[QuotaResource::Bytes as usize] > 0
    }

    fn get_limit(&self, key: QuotaKey) -> QuotaLimit {
        self.table.get(&key).copied().unwrap_or_default()
    }

    #[inline]
    pub(super) fn find_value(&self, key: QuotaKey) -> Option<u64> {
        Some(self.get_limit(key).value).filter(|value| *value > 0)
    }

    /// Returns the limits of `id`, without usage.
    pub(super) fn create_quota(&self, id: QuotaId) -> Quota {
        let [byte_limit, inode_limit] = QuotaResource::ALL.map(|it| self.get_limit((id, it)));
        Quota { byte_limit, inode_limit, ..Quota::default() }
    }

    /// An ID with two limits is repeated.
    pub(super) fn iterate_limited_ids(&self) -> impl Iterator<Item = QuotaId> {
        self.table.iter().filter(|(_, limit)| limit.value > 0).map(|((id, _), _)| *id)
    }

    fn list_entries(&self) -> LimitList {
        self.table.iter().map(|(key, limit)| (*key, *limit)).collect()
    }

    /// Stores those of `limits` that are later than the known ones, and returns them.
    pub(crate) fn merge_entries(&mut self, mut limits: LimitList) -> LimitList {
        limits.retain(|&(key, limit)| {
            if limit <= self.get_limit(key) {
                return false;
            }
            let active_count = &mut self.active_counts[key.1 as usize];
            if let Some(old_limit) = self.table.insert(key, limit) {
                self.digest = self.digest.wrapping_sub(compute_hash(key, old_limit));
                *active_count -= usize::from(old_limit.value > 0);
            }
            self.digest = self.digest.wrapping_add(compute_hash(key, limit));
            *active_count += usize::from(limit.value > 0);
            self.encoded_record.clear();
            true
        });
        limits
    }

    /// Appends the record that restores all limits.
    pub(crate) fn export_record(&mut self, records: &mut Vec<u8>) {
        if self.encoded_record.is_empty() && !self.table.is_empty() {
            append_encoded(&LogRecord::QuotaLimits(self.list_entries()), &mut self.encoded_record);
        }
        records.extend_from_slice(&self.encoded_record);
    }
}

/// Makes the client of `connection` ask before it extends a file, if any byte limit exists.
pub(crate) fn announce_byte_limits(context: &mut Context, connection: ConnectionId) {
    if context.quotas.limits.has_byte_limits() {
        let message = ShardMessage::Notice(Notice::ByteLimits);
        context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
    }
}

/// Logs and applies those of `limits` that are new, and returns them.
fn store_limits(context: &mut Context, limits: LimitList) -> LimitList {
    let quotas = &mut context.quotas;
    let had_byte_limits = quotas.limits.has_byte_limits();
    let new_limits = quotas.limits.merge_entries(limits);
    if new_limits.is_empty() {
        return new_limits;
    }
    for (key, limit) in &new_limits {
        if limit.value == 0 {
            quotas.accounts.remove(key);
        }
        quotas.accounts.entry(*key).and_modify(|account| account.handle_new_limit());
    }
    quotas.limits.remaining_sweep_count = COMPARISON_SWEEP_COUNT;
    context.outbox.append_record(&LogRecord::QuotaLimits(new_limits.clone()));
    if !had_byte_limits {
        for connection in context.outbox.list_client_connections() {
            announce_byte_limits(context, connection);
        }
    }
    new_limits
}

/// Answers `QuotaQuery::SetLimits`, without its permission check.
pub(super) fn set_limits(context: &mut Context, limits: LimitList) -> Result<(), Errno> {
    let table = &context.quotas.limits.table;
    let is_added =
        |(key, limit): &(QuotaKey, QuotaLimit)| limit.value > 0 && !table.contains_key(key);
    if table.len() >= MAX_QUOTA_LIMIT_COUNT && limits.iter().any(is_added) {
        return Err(Errno::ENOSPC);
    }
    let limits = store_limits(context, limits);
    if !limits.is_empty() {
        let peers = context.membership.get_reachable();
        send_message(context, peers, QuotaMessage::Limits { limits, digest: None });
    }
    Ok(())
}

pub(super) fn send_digest(context: &mut Context, peers: ShardSet) {
    if !context.quotas.limits.table.is_empty() {
        send_message(context, peers, QuotaMessage::LimitDigest(context.quotas.limits.digest));
    }
}

/// The sender of a change may have failed before all shards had it.
pub(super) fn compare_changed_limits(context: &mut Context) {
    let sweep_count = &mut context.quotas.limits.remaining_sweep_count;
    if std::mem::replace(sweep_count, sweep_count.saturating_sub(1)) == 1 {
        send_digest(context, context.membership.get_reachable());
    }
}

fn send_differing_limits(context: &mut Context, peer: ShardId, digest: u64, requests_answer: bool) {
    let limits = &context.quotas.limits;
    if limits.digest != digest {
        let digest = requests_answer.then_some(limits.digest);
        let message = QuotaMessage::Limits { limits: limits.list_entries(), digest };
        send_message(context, peer.into(), message);
    }
}

pub(super) fn handle_digest(context: &mut Context, peer: ShardId, digest: u64) {
    send_differing_limits(context, peer, digest, true);
}

pub(super) fn handle_limits(
    context: &mut Context,
    peer: ShardId,
    limits: LimitList,
    digest: Option<u64>,
) {
    store_limits(context, limits);
    digest.into_iter().for_each(|digest| send_differing_limits(context, peer, digest, false));
}
