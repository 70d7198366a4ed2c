//! The IDs of the shared writes that each unit contains, as far as clients may send them again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use varve_proto::{ClientId, ObjectId, WriteId};

/// The server remembers at least this many most recently used slots.
const MIN_SLOT_COUNT: usize = 1 << 16;

/// An object and a unit index.
pub(crate) type UnitId = (ObjectId, u64);
type SlotId = (ClientId, u32);

/// Part of the disk format.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct WriteIdUpdate {
    pub unit_index: u64,
    /// The unit loses its other IDs.
    pub is_replacement: bool,
    pub ids: Vec<(ClientId, WriteId)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Slot {
    sequence: u64,
    /// `None` if a replacement has undone the write.
    unit: Option<UnitId>,
    last_position: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<SlotId, Slot>")]
pub(crate) struct WriteIds {
    slots: BTreeMap<SlotId, Slot>,
    #[serde(skip)]
    slots_by_unit: BTreeSet<(UnitId, SlotId)>,
}

impl From<BTreeMap<SlotId, Slot>> for WriteIds {
    fn from(slots: BTreeMap<SlotId, Slot>) -> Self {
        let slots_by_unit = slots.iter().filter_map(|(id, slot)| Some((slot.unit?, *id))).collect();
        Self { slots, slots_by_unit }
    }
}

impl WriteIds {
    /// Returns whether `unit` contains the write `id`, or `holder` no longer waits for it.
    pub(crate) fn is_duplicate(&self, unit: UnitId, holder: ClientId, id: WriteId) -> bool {
        self.slots.get(&(holder, id.slot)).is_some_and(|slot| {
            slot.sequence > id.sequence || (slot.sequence, slot.unit) == (id.sequence, Some(unit))
        })
    }

    pub(crate) fn list_ids(&self, unit: UnitId) -> Vec<(ClientId, WriteId)> {
        let range = (unit, (ClientId(0), 0))..=(unit, (ClientId(u64::MAX), u32::MAX));
        let get_id = |&(_, (holder, slot)): &(UnitId, SlotId)| {
            (holder, WriteId { slot, sequence: self.slots[&(holder, slot)].sequence })
        };
        self.slots_by_unit.range(range).map(get_id).collect()
    }

    pub(crate) fn apply_update(&mut self, object: ObjectId, update: &WriteIdUpdate, position: u64) {
        let unit = (object, update.unit_index);
        if update.is_replacement {
            for (holder, id) in self.list_ids(unit) {
                self.set_slot(holder, id, None, position);
            }
        }
        for &(holder, id) in &update.ids {
            self.set_slot(holder, id, Some(unit), position);
        }
        if self.slots.len() >= 2 * MIN_SLOT_COUNT {
            let mut positions = Vec::from_iter(self.slots.values().map(|slot| slot.last_position));
            let median = *positions.select_nth_unstable(MIN_SLOT_COUNT).1;
            self.slots.retain(|_, slot| slot.last_position >= median);
            *self = std::mem::take(&mut self.slots).into();
        }
    }

    /// Does nothing if the slot has a later write.
    fn set_slot(&mut self, holder: ClientId, id: WriteId, unit: Option<UnitId>, position: u64) {
        let slot_id = (holder, id.slot);
        if self.slots.get(&slot_id).is_some_and(|slot| slot.sequence > id.sequence) {
            return;
        }
        let slot = Slot { sequence: id.sequence, unit, last_position: position };
        if let Some(Slot { unit: Some(old_unit), .. }) = self.slots.insert(slot_id, slot) {
            self.slots_by_unit.remove(&(old_unit, slot_id));
        }
        self.slots_by_unit.extend(unit.map(|unit| (unit, slot_id)));
    }
}
