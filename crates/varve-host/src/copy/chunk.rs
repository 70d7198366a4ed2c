//! The keys of a copy, as a source reads them and as the receiver writes them.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::{StoreKey, StoreReader};
use varve_proto::codec::{DecodeError, append_encoded, decode_next};

use crate::gaps::{LOST_RANGES_KEY, LostRanges, scan_until_gap};

/// Consecutive keys of a store with their values.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChunk {
    pub(super) pairs: Bytes,
    pub(super) continuation: Continuation,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Continuation {
    NextKey(Bytes),
    /// The source ends the stream at this key, because another may have more of its rate left.
    Pause(Bytes),
    /// The source cannot read `keys`. `damage` is the cause, unless they are a known lost range.
    Gap {
        keys: Range<Bytes>,
        damage: Option<String>,
    },
    End,
}

impl KeyChunk {
    /// Returns the cause, if the chunk ends at a bad block.
    pub(crate) fn get_damage(&self) -> Option<&str> {
        match &self.continuation {
            Continuation::Gap { damage, .. } => damage.as_deref(),
            _ => None,
        }
    }
}

/// The reading of one chunk. See `CopyRequest::ReadKeys` for the fields.
pub struct ChunkRead {
    pub(super) start_key: Bytes,
    pub(super) lost_end: Option<Bytes>,
    pub(super) max_bytes: usize,
}

impl ChunkRead {
    /// `raw_snapshot` must not check its [`LostRanges`].
    pub fn execute(&self, raw_snapshot: &dyn StoreReader) -> KeyChunk {
        let mut pairs = Vec::new();
        let continuation = self.append_pairs(raw_snapshot, &mut pairs);
        KeyChunk { pairs: pairs.into(), continuation }
    }

    /// Returns the result of a read that has not returned.
    pub fn create_failure(&self, cause: String) -> KeyChunk {
        KeyChunk { pairs: Bytes::new(), continuation: create_final_gap(&self.start_key, cause) }
    }

    fn append_pairs(&self, snapshot: &dyn StoreReader, pairs: &mut Vec<u8>) -> Continuation {
        let lost_ranges = match LostRanges::read_from_store(snapshot) {
            Ok(lost_ranges) => lost_ranges,
            Err(error) => return create_final_gap(&self.start_key, error.to_string()),
        };
        let lost_range = lost_ranges.find_next_range(&self.start_key);
        let state_key = Bytes::from(StoreKey::ShardState.encode());
        let end = self.lost_end.as_ref().or(lost_range.map(|it| &it.start)).unwrap_or(&state_key);
        let mut next_key = None;
        let result = scan_until_gap(snapshot, &self.start_key, end, &mut |key, value| {
            if pairs.len() >= self.max_bytes {
                next_key = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            append_pair(key, value, pairs);
            ControlFlow::Continue(())
        });
        if let Some(key) = next_key {
            Continuation::NextKey(key)
        } else if self.lost_end.is_some() {
            Continuation::End
        } else if let Err(gap) = result {
            Continuation::Gap { keys: gap.keys, damage: Some(gap.cause.to_string()) }
        } else if let Some(Range { start, end }) = lost_range {
            Continuation::Gap {
                keys: start.max(&self.start_key).clone()..end.clone(),
                damage: None,
            }
        } else {
            // Unlike a scan, a point read of the last key needs only the newest table.
            match snapshot.get_value(&state_key) {
                Ok(Some(state)) => {
                    append_pair(&state_key, &state, pairs);
                    Continuation::End
                }
                Ok(None) => create_final_gap(&state_key, "the store has no checkpoint".into()),
                Err(error) => create_final_gap(&state_key, error.to_string()),
            }
        }
    }
}

/// No copy accepts the loss of this range, because it includes the checkpoint's state.
fn create_final_gap(start: &Bytes, cause: String) -> Continuation {
    Continuation::Gap { keys: start.clone()..LOST_RANGES_KEY.into(), damage: Some(cause) }
}

fn append_pair(key: &[u8], value: &[u8], pairs: &mut Vec<u8>) {
    append_encoded(&[key, value].map(serde_bytes::Bytes::new), pairs);
}

/// Chunks that are written together. Their keys follow all that the store has.
#[derive(Default)]
pub struct CopyWrites {
    chunks: Vec<Bytes>,
    byte_count: usize,
}

impl CopyWrites {
    pub(super) fn push_pairs(&mut self, pairs: Bytes) {
        self.byte_count += pairs.len();
        self.chunks.push(pairs);
    }

    pub(crate) fn push_pair(&mut self, key: &[u8], value: &[u8]) {
        let mut pairs = Vec::new();
        append_pair(key, value, &mut pairs);
        self.push_pairs(pairs.into());
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the keys in order, with their values.
    pub fn decode_pairs(&self) -> Result<Vec<[&[u8]; 2]>, DecodeError> {
        let mut pairs = Vec::new();
        for chunk in &self.chunks {
            let mut chunk = &chunk[..];
            while !chunk.is_empty() {
                pairs.push(decode_next(&mut chunk)?);
            }
        }
        Ok(pairs)
    }
}
