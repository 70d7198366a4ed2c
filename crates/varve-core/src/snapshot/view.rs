//! A shard's part of a snapshot, as a store.

use std::io;
use std::sync::Arc;

use varve_namespace::{
    Inode, InodeCounts, Namespace, Overlay, ScanVisitor, SnapshotReader, StoreKey, StoreReader,
    WriteBatch, Writes, create_decode_error, decode_stored_value,
};
use varve_proto::codec::decode_next;
use varve_proto::{InodeId, ShardId, SnapshotEpoch};

use super::{Catalog, SnapshotRecord};
use crate::{LogRecord, Settings, ShardState, StartError, TransactionRecord};

/// Has the entries, inodes and stripes of a snapshot that the store's checkpoint has sealed.
pub struct SnapshotView<'a> {
    pub reader: SnapshotReader<'a>,
    /// The effects of the late records.
    pub late_writes: Arc<Writes>,
}

impl<'a> SnapshotView<'a> {
    pub fn open_view(
        shard: ShardId,
        store: &'a dyn StoreReader,
        snapshot: SnapshotEpoch,
    ) -> io::Result<Self> {
        let reader = SnapshotReader { store, snapshot };
        Ok(Self { reader, late_writes: Self::compute_late_writes(shard, reader)? })
    }

    /// Returns the effects of the late records. They are the same in every later checkpoint.
    fn compute_late_writes(shard: ShardId, reader: SnapshotReader<'_>) -> io::Result<Arc<Writes>> {
        // No snapshot has counts, but removals decrease them.
        let counts = InodeCounts { file_count: u64::MAX / 2, directory_count: u64::MAX / 2 };
        let mut namespace = Namespace::new(shard, counts);
        for record in reader.read_late_records::<TransactionRecord>()? {
            for action in record.iterate_updates(shard) {
                namespace.load_modified_key(action, &reader)?;
                namespace.check_applicable(action).map_err(|error| {
                    create_decode_error(&StoreKey::get_history_range().0, error)
                })?;
                record.apply_update(action, &mut namespace);
            }
        }
        let mut batch = WriteBatch::default();
        namespace.freeze_generation(Settings::default().cache).0.encode_writes(&mut batch);
        Ok(Arc::new(batch.to_map()))
    }

    /// Returns a file as the snapshot shows it. Every read of an inode for a client goes through here.
    pub fn read_inode(&self, id: InodeId) -> io::Result<Option<Inode>> {
        let read_inode = |store: &dyn StoreReader, id| {
            let key = StoreKey::Inode(id).encode();
            let inode = store.get_value(&key)?.map(|bytes| decode_stored_value::<Inode>(&bytes));
            inode.transpose().map_err(|it| create_decode_error(&key, it))
        };
        let mut inode = read_inode(self, id)?.filter(|inode| inode.link_count > 0);
        if let Some(inode) = &mut inode {
            inode.add_late_writes(id, self.reader.snapshot, |id| {
                read_inode(self.reader.store, id)
            })?;
        }
        Ok(inode)
    }

    fn get_overlay(&self) -> Overlay<'_> {
        Overlay { base: &self.reader, writes: &self.late_writes }
    }
}

impl StoreReader for SnapshotView<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.get_overlay().get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        self.get_overlay().scan_range(start, end, visit)
    }
}

/// What a checkpoint says about snapshots.
#[derive(Debug, Default)]
pub struct StoredSnapshots {
    pub catalog: Catalog,
    /// The snapshots of which the store holds this shard's part.
    pub sealed_epochs: Vec<SnapshotEpoch>,
}

impl StoredSnapshots {
    pub fn read_from_store(store: &dyn StoreReader) -> Result<Self, StartError> {
        let (state, mut stored) = (ShardState::read_from_store(store)?, Self::default());
        let mut records = state.records.as_slice();
        while !records.is_empty() {
            match decode_next(&mut records)? {
                LogRecord::Snapshot(SnapshotRecord::Catalog(catalog)) => stored.catalog = catalog,
                LogRecord::Snapshot(SnapshotRecord::Sealed(epoch)) => {
                    stored.sealed_epochs.push(epoch)
                }
                _ => {}
            }
        }
        Ok(stored)
    }
}
