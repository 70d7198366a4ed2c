//! The buffered writes for which an unlock has not waited, because their data servers were down or full.
//!
//! Their exclusive lease makes the lock's next holder wait for them. If they are lost, the file keeps a
//! lease, so that each reader and writer still asks the owner shard, and gets `EIO`.

use varve_proto::{ClientId, FileHandle, FileKind, InodeId, Sharing};

use crate::{Inode, Namespace, OpenFileLeases, ReadError};

/// Has the lease of a file whose required writes were discarded. It never connects.
const ABSENT_HOLDER: ClientId = ClientId(u64::MAX);

fn is_holder_lost(holds: &OpenFileLeases, holder: ClientId) -> bool {
    holder == ABSENT_HOLDER || !holds.is_holder_alive(holder)
}

impl Inode {
    /// Returns the holder of the exclusive lease, if that has had `DataChange::RequireWrites`.
    fn find_required_holder(&self) -> Option<ClientId> {
        let lease = &self.get_data()?.lease;
        let Sharing::Exclusive(holder) = lease.sharing else { return None };
        (self.extension.as_ref()?.required_generation == Some(lease.generation)).then_some(holder)
    }

    /// Gives the lease to [`ABSENT_HOLDER`] if `old_inode`, which this one replaces, has required writes
    /// whose holder is now evicted.
    pub(super) fn track_required_writes(&mut self, old_inode: &Inode) {
        let Some(extension) = &mut self.extension else { return };
        let (Some(generation), Some(data), Some(old_data)) =
            (extension.required_generation, &mut extension.data, old_inode.get_data())
        else {
            return;
        };
        if data.lease.aborted_generation == Some(generation)
            && data.lease.eviction_count > old_data.lease.eviction_count
        {
            data.set_sharing(Sharing::Exclusive(ABSENT_HOLDER));
            extension.required_generation = Some(data.lease.generation);
        } else if data.lease.generation != generation {
            extension.required_generation = None;
        }
    }

    /// Makes the file usable without the required writes that it lacks. Returns false if it lacks none.
    pub(super) fn waive_required_writes(&mut self, holds: &OpenFileLeases) -> bool {
        let Some(holder) = self.find_required_holder().filter(|it| is_holder_lost(holds, *it))
        else {
            return false;
        };
        if holder == ABSENT_HOLDER {
            self.get_data_mut().into_iter().for_each(|data| data.set_sharing(Sharing::None));
        }
        self.extension.iter_mut().for_each(|it| it.required_generation = None);
        true
    }
}

impl Namespace {
    /// Returns whether reads and writes of the file `id` must give `EIO`.
    pub fn lacks_required_writes(&mut self, id: InodeId) -> Result<bool, ReadError> {
        let inode = self.get_inode(FileHandle { inode: id, kind: FileKind::Regular })?;
        Ok(inode.find_required_holder().is_some_and(|holder| is_holder_lost(&self.holds, holder)))
    }
}
