//! Checks all blocks in the background, and computes the checksums that are unknown.

use std::collections::BTreeSet;

use varve_proto::{InodeId, OBJECT_BUCKET_COUNT};

use crate::checksum::{BLOCK_BYTES, Checksum, PAGE_BLOCK_COUNT};
use crate::database::{Change, Database};
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::range_lock::Access;
use crate::record::Damage;
use crate::store::Store;

const LISTING_INODE_COUNT: usize = 4096;
/// Further changed objects keep their damage until the next pass.
const MAX_RECHECK_COUNT: usize = 1 << 16;

/// What the scrubber shares with requests.
#[derive(Default)]
pub(crate) struct ScrubState {
    pub scrubbed_bytes: u64,
    pub pass_count: u64,
    pub request_count: u64,
    /// The `request_count` at the start of the last complete pass.
    finished_request_count: u64,
    /// Damaged objects that have changed, and so may be intact.
    recheck_inodes: BTreeSet<InodeId>,
}

impl ScrubState {
    pub(crate) fn is_requested(&self) -> bool {
        self.finished_request_count < self.request_count
    }

    pub(crate) fn request_recheck(&mut self, inode: InodeId) {
        if self.recheck_inodes.len() < MAX_RECHECK_COUNT {
            self.recheck_inodes.insert(inode);
        }
    }
}

#[derive(Default)]
struct Pass {
    request_count: u64,
    finished_bucket_count: u16,
    last_inode: Option<InodeId>,
    listed_inodes: BTreeSet<InodeId>,
}

/// The progress of a scrub. Its owner sets the pace.
pub struct Scrubber {
    first_bucket_index: u16,
    pass: Option<Pass>,
    object: Option<ObjectScrub>,
}

impl Scrubber {
    /// `random` selects where passes start, so that a server that restarts often covers all objects.
    pub fn new(random: u16) -> Self {
        Self { first_bucket_index: random % OBJECT_BUCKET_COUNT, pass: None, object: None }
    }

    /// Does nothing if a pass is running.
    pub fn start_pass(&mut self) {
        self.pass.get_or_insert_default();
    }

    /// Checks up to 1 MiB. Returns the bytes that were read, or `None` if there is no work.
    pub fn run_step<D: Disk>(&mut self, store: &Store<D>) -> Option<u64> {
        let Some(object) = &mut self.object else {
            return self.select_object(store).map(|()| 0);
        };
        let database = &store.database;
        let byte_count = object.check_next_page(database).unwrap_or_else(|failure| {
            store.report_failure(failure);
            None
        });
        database.commit_records(database.index.get_object_position(object.inode)).ok()?;
        if byte_count.is_none() {
            self.object = None;
        }
        let byte_count = byte_count.unwrap_or(0);
        store.scrub.lock().scrubbed_bytes += byte_count;
        Some(byte_count)
    }

    /// Takes one step towards the next object. Returns `None` if there is no work.
    fn select_object<D: Disk>(&mut self, store: &Store<D>) -> Option<()> {
        let mut state = store.scrub.lock();
        let request_count = state.request_count;
        if state.is_requested()
            && self.pass.as_ref().is_none_or(|pass| pass.request_count < request_count)
        {
            self.pass = Some(Pass { request_count, ..Pass::default() });
        }
        let next_inode = state
            .recheck_inodes
            .pop_first()
            .or_else(|| self.pass.as_mut()?.listed_inodes.pop_first());
        if let Some(inode) = next_inode {
            self.object = Some(ObjectScrub { inode, next_block: 0, is_intact: true });
            return Some(());
        }
        let pass = self.pass.as_mut()?;
        if pass.finished_bucket_count == OBJECT_BUCKET_COUNT {
            state.pass_count += 1;
            state.finished_request_count = state.finished_request_count.max(pass.request_count);
            self.pass = None;
            return None;
        }
        drop(state);
        let Database { disk, index, .. } = &store.database;
        let bucket_index =
            (self.first_bucket_index + pass.finished_bucket_count) % OBJECT_BUCKET_COUNT;
        pass.listed_inodes =
            match index.list_inodes(disk, bucket_index, pass.last_inode, LISTING_INODE_COUNT) {
                Ok(inodes) => inodes,
                Err(error) => {
                    // The owner pauses before the retry.
                    store.report_failure(error.into());
                    return None;
                }
            };
        pass.last_inode = pass.listed_inodes.last().copied();
        pass.finished_bucket_count += u16::from(pass.last_inode.is_none());
        Some(())
    }
}

struct ObjectScrub {
    inode: InodeId,
    next_block: u64,
    is_intact: bool,
}

impl ObjectScrub {
    /// Returns the bytes that were read, or `None` at the end of the object.
    fn check_next_page<D: Disk>(&mut self, database: &Database<D>) -> Result<Option<u64>, Failure> {
        let mut blocks = self.next_block..self.next_block + PAGE_BLOCK_COUNT;
        self.next_block = blocks.end;
        // A shared lock suffices to add checksums, because it keeps the contents unchanged.
        let mut object =
            LockedObject::lock_blocks(database, self.inode, blocks.clone(), Access::Shared)?;
        blocks.end = blocks.end.min(object.state.get_end_offset().div_ceil(BLOCK_BYTES));
        if blocks.is_empty() {
            if self.is_intact && object.state.damage == Some(Damage::BadBlocks) {
                object.set_damage(None)?;
            }
            return Ok(None);
        }
        let old_checksums = object.read_checksums(blocks.clone())?;
        if old_checksums.iter().all(|checksum| *checksum == Checksum::HOLE) {
            return Ok(Some(0));
        }
        if old_checksums.iter().all(|checksum| *checksum == Checksum::LEGACY)
            && let Some(file) = database.disk.open_object(self.inode)?
            && database.disk.find_data(&file, blocks.start * BLOCK_BYTES)?
                >= blocks.end * BLOCK_BYTES
        {
            return Ok(Some(0));
        }
        let byte_count = (blocks.end - blocks.start) * BLOCK_BYTES;
        let bytes = match object.read_blocks(blocks.clone()) {
            Err(Failure::Refused(_)) => {
                self.is_intact = false;
                return Ok(Some(byte_count));
            }
            result => result?,
        };
        let mut change = Change::default();
        for ((block, contents), checksum) in
            blocks.zip(bytes.chunks(BLOCK_BYTES as usize)).zip(old_checksums)
        {
            if checksum.is_unknown() {
                change.checksums.push((block, Checksum::from_block(contents)));
            }
        }
        if !change.checksums.is_empty() && database.disk.get_space()?.free_bytes > 0 {
            database.append_change(self.inode, change, |state, _| Some(state))?;
        }
        Ok(Some(byte_count))
    }
}
