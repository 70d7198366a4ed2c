//! A store as it was when an epoch ended.

use std::io;
use std::ops::ControlFlow;

use serde::de::DeserializeOwned;
use varve_proto::{Node, SnapshotEpoch};

use super::{
    LATE_RECORD_PREFIX, decode_row_key, encode_late_record_prefix, encode_row_key, scan_fallibly,
};
use crate::key::{ENTRY_PREFIX, HISTORY_PREFIX, INODE_PREFIX, STRIPE_PREFIX};
use crate::{
    Inode, Overlay, ScanVisitor, StoreReader, Stripe, Versioned, Writes, create_decode_error,
    decode_stored_value,
};

/// Rows that a scan reads before it merges them with the live keys. Those of other snapshots count too,
/// so that a page does not read the rest of its directory.
const CHUNK_ROW_COUNT: usize = 256;

/// Shows the entries, inodes and stripes of a snapshot, without the effects of its late records. It
/// has no other keys. `store` must not change, and must hold a checkpoint of a later epoch.
#[derive(Clone, Copy)]
pub struct SnapshotReader<'a> {
    pub store: &'a dyn StoreReader,
    pub snapshot: SnapshotEpoch,
}

fn is_versioned(key: &[u8]) -> bool {
    matches!(key.first(), Some(&(ENTRY_PREFIX | INODE_PREFIX | STRIPE_PREFIX)))
}

impl SnapshotReader<'_> {
    /// Returns whether `value` was written no later than the snapshot's epoch.
    fn is_old_enough(&self, key: &[u8], value: &[u8]) -> io::Result<bool> {
        let epoch = match key.first() {
            Some(&ENTRY_PREFIX) => Versioned::<Node>::decode(value).map(|it| it.epoch),
            Some(&INODE_PREFIX) => Versioned::<Inode>::decode(value).map(|it| it.epoch),
            Some(&STRIPE_PREFIX) => Versioned::<Stripe>::decode(value).map(|it| it.epoch),
            _ => return Ok(key.first() == Some(&LATE_RECORD_PREFIX)),
        };
        Ok(epoch.map_err(|error| create_decode_error(key, error))? <= self.snapshot)
    }

    /// Visits the key of each row among the row keys `start..end`, and its value if the snapshot has it.
    fn scan_rows(
        &self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> io::Result<()> {
        scan_fallibly(self.store, start, end, |row_key, value| {
            let (key, end_epoch) = decode_row_key(row_key)
                .ok_or_else(|| create_decode_error(row_key, "not the key of a history row"))?;
            let is_in_snapshot = end_epoch > self.snapshot && self.is_old_enough(key, value)?;
            Ok(visit(key, is_in_snapshot.then_some(value)))
        })
    }

    /// Returns the transactions of the snapshot that this shard committed after its epoch had ended.
    /// All of them were prepared at that instant, so their order does not matter.
    pub fn read_late_records<T: DeserializeOwned>(&self) -> io::Result<Vec<T>> {
        let [start, end] = [self.snapshot, self.snapshot.get_next()]
            .map(|epoch| [vec![HISTORY_PREFIX], encode_late_record_prefix(epoch)].concat());
        let mut records = Vec::new();
        self.scan_rows(&start, &end, |key, value| {
            let record = value.map(decode_stored_value);
            records.extend(record.map(|it| it.map_err(|error| create_decode_error(key, error))));
            ControlFlow::Continue(())
        })?;
        records.into_iter().collect()
    }
}

impl StoreReader for SnapshotReader<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut result = UnchangedKeys(*self).get_value(key)?;
        if result.is_none() && is_versioned(key) {
            let [start, end] = [self.snapshot.get_next(), SnapshotEpoch(u32::MAX)]
                .map(|end_epoch| encode_row_key(key, end_epoch));
            // Only the first row that ends after the snapshot can have begun before it.
            scan_fallibly(self.store, &start, &end, |_, value| {
                result = self.is_old_enough(key, value)?.then(|| value.to_vec());
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(result)
    }

    /// The range must lie within one kind of key.
    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let mut next_start = is_versioned(start).then(|| start.to_vec());
        while let Some(start) = next_start.take() {
            let (mut rows, mut row_count, mut last_key) = (Writes::new(), 0, Vec::new());
            let [first_row, end_row] = [&start[..], end].map(|it| [&[HISTORY_PREFIX], it].concat());
            self.scan_rows(&first_row, &end_row, |key, value| {
                row_count += 1;
                if row_count == CHUNK_ROW_COUNT {
                    last_key = key.to_vec();
                } else if row_count > CHUNK_ROW_COUNT && key != last_key {
                    next_start = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                rows.extend(value.map(|value| (key.into(), Some(value.into()))));
                ControlFlow::Continue(())
            })?;
            let mut flow = ControlFlow::Continue(());
            let chunk = Overlay { base: &UnchangedKeys(*self), writes: &rows };
            chunk.scan_range(&start, next_start.as_deref().unwrap_or(end), &mut |key, value| {
                flow = visit(key, value);
                flow
            })?;
            next_start.take_if(|_| flow.is_break());
        }
        Ok(())
    }
}

/// The live keys that have had no update since the snapshot.
struct UnchangedKeys<'a>(SnapshotReader<'a>);

impl StoreReader for UnchangedKeys<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let Some(value) = self.0.store.get_value(key)? else { return Ok(None) };
        Ok(self.0.is_old_enough(key, &value)?.then_some(value))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        scan_fallibly(self.0.store, start, end, |key, value| {
            let is_unchanged = self.0.is_old_enough(key, value)?;
            Ok(if is_unchanged { visit(key, value) } else { ControlFlow::Continue(()) })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use varve_proto::codec::encode_value;
    use varve_proto::{FileHandle, FileKind, InodeId};

    use super::*;

    #[derive(Default)]
    struct CountingStore {
        values: BTreeMap<Vec<u8>, Vec<u8>>,
        visit_count: Cell<usize>,
    }

    impl StoreReader for CountingStore {
        fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
            Ok(self.values.get(key).cloned())
        }

        fn scan_range(
            &self,
            start: &[u8],
            end: &[u8],
            visit: &mut ScanVisitor<'_>,
        ) -> io::Result<()> {
            _ = self.values.range(start.to_vec()..end.to_vec()).try_for_each(|(key, value)| {
                self.visit_count.set(self.visit_count.get() + 1);
                visit(key, value)
            });
            Ok(())
        }
    }

    #[test]
    fn page_does_not_read_the_later_rows_of_other_snapshots() {
        let (mut store, node) =
            (CountingStore::default(), FileHandle { inode: InodeId(7), kind: FileKind::Regular });
        let encode_entry = |epoch| {
            encode_value(&Versioned { value: Node::File(node), epoch: SnapshotEpoch(epoch) })
        };
        let keys = Vec::from_iter(
            (0..20_000u32).map(|it| [&[ENTRY_PREFIX][..], &it.to_be_bytes()].concat()),
        );
        for (index, key) in keys.iter().enumerate() {
            for end in 1..=3 {
                store.values.insert(encode_row_key(key, SnapshotEpoch(end)), encode_entry(end - 1));
            }
            if index % 2 == 0 {
                store.values.insert(key.clone(), encode_entry(3));
            }
        }
        for (snapshot, step) in [(2, 1), (3, 2)] {
            let (reader, mut page) =
                (SnapshotReader { store: &store, snapshot: SnapshotEpoch(snapshot) }, Vec::new());
            let mut add_key = |key: &[u8], _: &[u8]| {
                page.push(key.to_vec());
                if page.len() < 500 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            reader.scan_range(&[ENTRY_PREFIX], &[ENTRY_PREFIX + 1], &mut add_key).unwrap();
            assert!(page.iter().eq(keys.iter().step_by(step).take(500)));
            assert!(store.visit_count.take() < 5000);
        }
    }
}
