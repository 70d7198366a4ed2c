//! Checks that the inodes whose objects have a file's contents in snapshots exist.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use varve_core::SnapshotView;
use varve_namespace::{Inode, StoreKey, StoreReader, decode_stored_value};
use varve_proto::{DataState, InodeId, ShardId, SnapshotEpoch};

/// Returns those of `snapshots` in which a read of the file `id` cannot find its contents. `version` is
/// the history row that they have of its inode. A file's clones are on its own shard.
pub(crate) fn find_snapshots_without_contents(
    (shard, store): (ShardId, &dyn StoreReader),
    (id, version): (InodeId, &Inode),
    snapshots: &[SnapshotEpoch],
) -> io::Result<Vec<SnapshotEpoch>> {
    let live_inodes = RefCell::new(BTreeMap::<InodeId, Option<Inode>>::new());
    let read_inode = |id| {
        if !live_inodes.borrow().contains_key(&id) {
            let bytes = store.get_value(&StoreKey::Inode(id).encode())?;
            live_inodes.borrow_mut().insert(id, bytes.and_then(|it| decode_stored_value(&it).ok()));
        }
        io::Result::Ok(live_inodes.borrow()[&id].clone())
    };
    let read_data = |id| -> io::Result<Option<DataState>> {
        Ok(read_inode(id)?.and_then(|it| it.extension?.data).filter(|data| !data.is_reclaiming))
    };
    let has_contents = |snapshot| {
        let mut inode = version.clone();
        if inode.add_late_writes(id, snapshot, read_inode).is_err() {
            return io::Result::Ok(false);
        } else if inode.get_data().is_none_or(|data| !data.uses_objects(inode.size)) {
            return Ok(true);
        }
        let Some(data) = read_data(id)? else { return Ok(false) };
        for offset in data.list_clone_boundaries(snapshot).chain([0]).filter(|it| *it < inode.size)
        {
            let source = data.find_snapshot_objects(id, snapshot, inode.size, offset);
            if source.map(read_data).transpose()?.flatten().is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    };
    let mut damaged_snapshots = Vec::new();
    for &snapshot in snapshots {
        // A late record may have removed the file.
        let key = StoreKey::Inode(id).encode();
        if !has_contents(snapshot)?
            && let Some(bytes) = SnapshotView::open_view(shard, store, snapshot)?.get_value(&key)?
            && decode_stored_value::<Inode>(&bytes).is_ok_and(|inode| inode.link_count > 0)
        {
            damaged_snapshots.push(snapshot);
        }
    }
    Ok(damaged_snapshots)
}
