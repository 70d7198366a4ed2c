//! The files that have buffered writes, in a table that outlasts the mount's process.
//!
//! The mount that replaces a crashed one takes its table, and fails the next `fsync` of those files.
//! Each table is named after the device number of its mount, so a later mount overwrites it.

use std::fs::{DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_client::crash_record::{CrashRecord, UnsyncedMark};
use varve_proto::{ClientId, InodeId};

const DIRECTORY: &str = "/run/varve-unsynced";
/// An inode number and a `SlotState`. No slot crosses a page, so a kill cannot divide its write.
const SLOT_BYTES: usize = 16;

#[derive(Clone, Copy)]
enum SlotState {
    Free = 0,
    Unsynced = 1,
    Lost = 2,
    /// The slot has a client ID in place of an inode number.
    Holder = 3,
}

/// What has used a mount's table before this process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Predecessor {
    /// At most an unrelated mount with the same device number.
    None,
    Crashed,
    /// It has flushed its writes.
    Restarted,
}

#[derive(Default)]
struct Slots {
    count: usize,
    free_indexes: Vec<usize>,
    lost_indexes: FxHashMap<InodeId, usize>,
    /// The clients of the predecessors.
    holders: Vec<ClientId>,
}

impl Slots {
    fn allocate_index(&mut self) -> usize {
        self.free_indexes.pop().unwrap_or_else(|| {
            self.count += 1;
            self.count - 1
        })
    }
}

pub(crate) struct CrashTable {
    /// Without it, no write is buffered.
    file: Option<File>,
    slots: Mutex<Slots>,
    has_writable_mappings: bool,
}

struct UnsyncedSlot {
    table: &'static CrashTable,
    index: usize,
}

impl Drop for UnsyncedSlot {
    fn drop(&mut self) {
        self.table.free_slot(self.index);
    }
}

fn get_path((major, minor): (u32, u32)) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{major}:{minor}"))
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Gives the table of `crashed_device` to `device`, whose mount is about to replace that one.
pub(crate) fn inherit_table(crashed_device: (u32, u32), device: (u32, u32)) -> io::Result<()> {
    let (crashed_path, path) = (get_path(crashed_device), get_path(device));
    ignore_absence(std::fs::remove_file(&path))?;
    match std::fs::copy(&crashed_path, &path) {
        // A hard link needs no block. It is safe only if no running process writes to the table.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            ignore_absence(std::fs::remove_file(&path))?;
            File::open(&crashed_path)?.try_lock().map_err(|_| error)?;
            std::fs::hard_link(crashed_path, path)
        }
        result => ignore_absence(result.map(drop)),
    }
}

fn write_slot(file: &File, index: usize, inode: InodeId, state: SlotState) -> io::Result<()> {
    let words = [inode.0.to_le_bytes(), (state as u64).to_le_bytes()];
    file.write_all_at(words.as_flattened(), (index * SLOT_BYTES) as u64)
}

fn load_table(device: (u32, u32), predecessor: Predecessor) -> io::Result<(File, Slots)> {
    DirBuilder::new().recursive(true).mode(0o700).create(DIRECTORY)?;
    let path = get_path(device);
    if predecessor == Predecessor::None {
        // The process of an unmounted file system may still write to it.
        ignore_absence(std::fs::remove_file(&path))?;
    }
    let mut options = File::options();
    let mut file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
    // `inherit_table` tests this lock.
    file.lock_shared()?;
    let (mut bytes, mut slots) = (Vec::new(), Slots::default());
    slots.count = file.read_to_end(&mut bytes)? / SLOT_BYTES;
    for (index, words) in bytes.as_chunks::<8>().0.as_chunks::<2>().0.iter().enumerate() {
        let [inode, state] = words.map(u64::from_le_bytes);
        let is_lost = state == SlotState::Lost as u64
            || (state == SlotState::Unsynced as u64 && predecessor == Predecessor::Crashed);
        if state == SlotState::Holder as u64 {
            slots.holders.push(ClientId(inode));
        } else if is_lost && *slots.lost_indexes.entry(InodeId(inode)).or_insert(index) == index {
            write_slot(&file, index, InodeId(inode), SlotState::Lost)?;
        } else {
            write_slot(&file, index, InodeId(0), SlotState::Free)?;
            slots.free_indexes.push(index);
        }
    }
    Ok((file, slots))
}

impl CrashTable {
    /// Opens the table of the mount that has the number `device`.
    pub(crate) fn open_table(
        device: (u32, u32),
        predecessor: Predecessor,
        has_writable_mappings: bool,
    ) -> io::Result<Self> {
        let (file, slots) = match load_table(device, predecessor) {
            Ok((file, slots)) => (Some(file), slots),
            // Stores cannot be made durable at once, and a predecessor's losses must be reported.
            Err(error) if has_writable_mappings || get_path(device).exists() => {
                return Err(io::Error::other(format!("cannot write to {DIRECTORY}: {error}")));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot write to {DIRECTORY}, so each write waits for its disks");
                (None, Slots::default())
            }
        };
        for inode in slots.lost_indexes.keys().filter(|_| predecessor == Predecessor::Crashed) {
            tracing::warn!(inode = inode.0, "a crash has lost buffered writes to this file");
        }
        Ok(Self { file, slots: slots.into(), has_writable_mappings })
    }

    /// After a failure, the slot's file gives one needless error if the process crashes.
    fn free_slot(&self, index: usize) {
        _ = self.file.as_ref().map(|file| write_slot(file, index, InodeId(0), SlotState::Free));
        self.slots.lock().free_indexes.push(index);
    }
}

impl CrashRecord for CrashTable {
    fn mark_unsynced(&'static self, inode: InodeId) -> Option<UnsyncedMark> {
        let file = self.file.as_ref()?;
        let index = self.slots.lock().allocate_index();
        let slot = UnsyncedSlot { table: self, index };
        write_slot(file, index, inode, SlotState::Unsynced).ok()?;
        Some(Box::new(slot))
    }

    fn has_writable_mappings(&self) -> bool {
        self.has_writable_mappings
    }

    fn has_loss(&self, inode: InodeId) -> bool {
        self.slots.lock().lost_indexes.contains_key(&inode)
    }

    fn forget_loss(&self, inode: InodeId) {
        let index = self.slots.lock().lost_indexes.remove(&inode);
        index.inspect(|index| self.free_slot(*index));
    }

    /// After a failure, a successor reports each lease that this process leaves as a loss.
    fn add_holder(&self, holder: ClientId) {
        if let Some(file) = self.file.as_ref().filter(|_| !self.has_holder(holder)) {
            let index = self.slots.lock().allocate_index();
            _ = write_slot(file, index, InodeId(holder.0), SlotState::Holder);
        }
    }

    fn has_holder(&self, holder: ClientId) -> bool {
        self.slots.lock().holders.contains(&holder)
    }
}
