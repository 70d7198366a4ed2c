//! The entries of the physical log.
//!
//! Each entry is the byte 255 and a `LogEntry` in `postcard` encoding. A shard's *logical position*
//! counts its own record bytes, and is equal on all its replicas. A batch of disk version 1 holds the
//! bare records of one shard.
//!
//! | Entry | Contents |
//! |---|---|
//! | `Records` | A shard, an epoch, a logical position and `LogRecord` values. They replace that shard's log from the position on |
//! | `Base` | A shard's store and the position of its checkpoint, or that the server has no replica of it |
//! | `State` | A value of the replication protocol: the cluster map, a vote, a watermark, or a replica's state |

use serde::{Deserialize, Serialize};
use varve_core::LogRecord;
use varve_proto::codec::{DecodeError, append_encoded, decode_next};
use varve_proto::{LeaderEpoch, LogPosition, ShardId, StoreGeneration};
use varve_replica::LogPoint;

/// Precedes each entry. No `LogRecord` starts with it, so a batch of disk version 1, which holds
/// bare records, is recognized by its absence.
const ENTRY_MARKER: u8 = 0xff;

/// Where the log of a replica begins: its store holds at least the records before `point`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaBase {
    /// Names the store. It is 0 after the format, and each full copy has a new one.
    pub generation: StoreGeneration,
    pub point: LogPoint,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry<'a> {
    /// Encoded `LogRecord`s. They replace everything that the shard's log held from `position` on.
    Records {
        shard: ShardId,
        epoch: LeaderEpoch,
        position: LogPosition,
        #[serde(with = "serde_bytes")]
        records: &'a [u8],
    },
    /// `None` states that this server has no replica of the shard.
    Base { shard: ShardId, base: Option<ReplicaBase> },
    /// State of the replication protocol. The latest value of each key counts.
    State {
        key: u32,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
}

impl<'a> LogEntry<'a> {
    pub(crate) fn append_encoded(&self, output: &mut Vec<u8>) {
        output.push(ENTRY_MARKER);
        append_encoded(self, output);
    }

    /// Decodes `batch`, which starts at the physical `position` of the log of the server whose
    /// index is `default_shard`.
    pub fn decode_batch(
        default_shard: ShardId,
        position: LogPosition,
        mut batch: &'a [u8],
    ) -> Result<Vec<Self>, DecodeError> {
        if batch.first().is_some_and(|&byte| byte != ENTRY_MARKER) {
            return Ok(vec![Self::Records {
                shard: default_shard,
                epoch: LeaderEpoch(0),
                position,
                records: batch,
            }]);
        }
        let mut entries = Vec::new();
        while !batch.is_empty() {
            let (_marker, entry): (u8, Self) = decode_next(&mut batch)?;
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Like [`Self::decode_batch`], but returns each record with its shard and logical position.
    pub fn decode_records(
        default_shard: ShardId,
        position: LogPosition,
        batch: &'a [u8],
    ) -> Result<Vec<(ShardId, LogPosition, LogRecord)>, DecodeError> {
        let mut decoded = Vec::new();
        for entry in Self::decode_batch(default_shard, position, batch)? {
            let Self::Records { shard, position, mut records, .. } = entry else { continue };
            let end = position.0 + records.len() as u64;
            while !records.is_empty() {
                let position = LogPosition(end - records.len() as u64);
                decoded.push((shard, position, decode_next(&mut records)?));
            }
        }
        Ok(decoded)
    }
}
