//! The durable contents of one server, and the state machine's digest.

use std::collections::BTreeMap;

use bytes::Bytes;
use varve_proto::{LeaderEpoch, LogPosition};
use varve_replica::{Batch, GroupId, LogPoint, Write};

/// Every record is one unique number.
pub(crate) const RECORD_BYTES: usize = 8;

/// The state machine: a digest of all records before `position`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) position: LogPosition,
    digest: u64,
}

impl State {
    pub(crate) fn apply_record(self, record: [u8; RECORD_BYTES]) -> Self {
        let digest = self.digest.rotate_left(23) ^ u64::from_le_bytes(record);
        Self {
            position: LogPosition(self.position.0 + RECORD_BYTES as u64),
            digest: digest.wrapping_mul(0x9e37_79b9_7f4a_7c15),
        }
    }

    /// Returns this state and the state after each record of `batches`, which start here.
    pub(crate) fn replay_batches(self, batches: &[Batch]) -> Vec<Self> {
        let mut states = vec![self];
        for record in batches.iter().flat_map(|batch| batch.bytes.as_chunks().0) {
            states.push(states[states.len() - 1].apply_record(*record));
        }
        states
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Checkpoint {
    pub(crate) base: LogPoint,
    pub(crate) state: State,
}

#[derive(Clone, Default)]
pub(crate) struct Store {
    pub(crate) checkpoint: Checkpoint,
    /// May start below the checkpoint.
    pub(crate) batches: Vec<Batch>,
}

impl Store {
    pub(crate) fn get_end(&self) -> LogPoint {
        self.batches.last().map_or(self.checkpoint.base, Batch::get_end)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub(crate) states: BTreeMap<u32, Bytes>,
    pub(crate) stores: BTreeMap<GroupId, Store>,
    /// The log end of each saved copy, by the epoch of the recovery that rejected it.
    pub(crate) rejected_ends: BTreeMap<(GroupId, LeaderEpoch), LogPoint>,
}

impl Disk {
    pub(crate) fn apply_write(&mut self, write: Write) {
        match write {
            Write::Append { group, batch } => {
                let batches = &mut self.stores.get_mut(&group).expect("a store exists").batches;
                batches.truncate(batches.partition_point(|old| old.position < batch.position));
                if let Some(last) = batches.last_mut() {
                    last.bytes.truncate((batch.position.0 - last.position.0) as usize);
                }
                batches.push(batch);
            }
            // Installing the copy has already emptied the log.
            Write::Reset { .. } => {}
            Write::Drop { group } => {
                self.stores.remove(&group);
            }
            Write::State { key, bytes } => {
                self.states.insert(key, bytes);
            }
        }
    }
}
