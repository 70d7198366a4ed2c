//! The IDs of shared writes.

use varve_proto::WriteId;

use super::DataEngine;

/// A server keeps one entry for each slot, so there are only as many as concurrent writes.
#[derive(Default)]
pub(super) struct WriteSlots {
    slot_count: u32,
    free_slots: Vec<u32>,
    last_sequence: u64,
}

/// A write to one unit that is applied at most once. Dropping it lets the servers forget the ID.
pub(crate) struct PendingWrite<'a> {
    engine: &'a DataEngine,
    pub(crate) id: WriteId,
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.engine.write_slots.lock().free_slots.push(self.id.slot);
    }
}

impl DataEngine {
    pub(crate) fn start_write(&self) -> PendingWrite<'_> {
        let mut slots = self.write_slots.lock();
        let slot = slots.free_slots.pop().unwrap_or_else(|| {
            slots.slot_count += 1;
            slots.slot_count - 1
        });
        slots.last_sequence += 1;
        let sequence = self.config.options.get_first_sequence() + slots.last_sequence;
        PendingWrite { engine: self, id: WriteId { slot, sequence } }
    }
}
