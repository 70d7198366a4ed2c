//! An in-memory [`Storage`] with deterministic power loss and I/O errors, for tests and simulation.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Storage;

/// The unit in which unsynced writes survive or not. It is smaller than a fragment header.
const SECTOR_BYTES: usize = 32;

#[derive(Debug, Clone, Default)]
struct SimulatedFile {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_ranges: Vec<Range<usize>>,
    is_name_durable: bool,
    unreadable_offsets: Vec<usize>,
}

impl SimulatedFile {
    /// Writes a random subset of the dirty sectors to the disk, some of them as garbage.
    fn tear_dirty_ranges(&mut self, random: &mut fastrand::Rng) {
        if random.bool() {
            self.durable.resize(self.cached.len(), 0);
        }
        for range in self.dirty_ranges.drain(..) {
            let survival_percent = [0, 50, 90, 100][random.usize(..4)];
            let end = range.end.min(self.durable.len());
            for start in (range.start..end).step_by(SECTOR_BYTES) {
                let sector = start..end.min(start + SECTOR_BYTES);
                if random.u32(..100) < survival_percent {
                    self.durable[sector.clone()].copy_from_slice(&self.cached[sector]);
                } else if survival_percent > 0 && random.u32(..8) == 0 {
                    random.fill(&mut self.durable[sector]);
                }
            }
        }
    }
}

#[derive(Debug, Clone, Default)]
struct Disk {
    files: BTreeMap<String, SimulatedFile>,
    /// Count of changing operations that succeed before all of them fail.
    operation_budget: Option<u64>,
    is_full: bool,
    is_next_sync_lost: bool,
}

impl Disk {
    fn start_operation(&mut self) -> io::Result<()> {
        match &mut self.operation_budget {
            Some(0) => return Err(io::Error::other("simulated I/O error")),
            Some(budget) => *budget -= 1,
            None => {}
        }
        Ok(())
    }

    fn get_file(&mut self, name: &str) -> io::Result<&mut SimulatedFile> {
        self.files.get_mut(name).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

/// A directory with a page cache in front of its disk. Dropping a writer and opening another
/// one models `kill -9`; [`SimulatedStorage::cut_power`] models power loss.
#[derive(Debug, Clone, Default)]
pub struct SimulatedStorage {
    disk: Arc<Mutex<Disk>>,
}

impl SimulatedStorage {
    /// Returns an independent copy, such as a backup.
    pub fn copy_disk(&self) -> Self {
        Self { disk: Arc::new(Mutex::new(self.disk.lock().clone())) }
    }

    /// Lets `operation_count` more creates, removes, writes and syncs succeed, and fails all later
    /// ones without effect. `None` removes the limit. With 1, an append writes but does not sync.
    pub fn set_operation_budget(&self, operation_count: Option<u64>) {
        self.disk.lock().operation_budget = operation_count;
    }

    /// While the disk is full, writes that extend a file fail with ENOSPC.
    pub fn set_full(&self, is_full: bool) {
        self.disk.lock().is_full = is_full;
    }

    /// Fails the next file sync as Linux does: its pages stay cached, clean and unwritten.
    pub fn fail_next_sync(&self) {
        self.disk.lock().is_next_sync_lost = true;
    }

    /// Loses, tears or keeps each unsynced write and file name, and removes the operation budget.
    pub fn cut_power(&self, seed: u64) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut disk = self.disk.lock();
        disk.operation_budget = None;
        disk.files.retain(|_, file| file.is_name_durable || random.bool());
        for file in disk.files.values_mut() {
            file.tear_dirty_ranges(&mut random);
            file.cached.clone_from(&file.durable);
            file.is_name_durable = true;
        }
    }

    /// Fails each read of the byte at `offset` with `EIO`, until it is overwritten.
    pub fn set_unreadable(&self, name: &str, offset: usize) -> io::Result<()> {
        self.disk.lock().get_file(name).map(|file| file.unreadable_offsets.push(offset))
    }

    /// Applies `damage` to the durable contents of the file `name`.
    pub fn damage_file(&self, name: &str, damage: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let file = disk.get_file(name)?;
        damage(&mut file.durable);
        file.cached.clone_from(&file.durable);
        file.dirty_ranges.clear();
        Ok(())
    }
}

impl Storage for SimulatedStorage {
    type File = String;

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.lock().files.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<String> {
        let mut disk = self.disk.lock();
        disk.start_operation()?;
        if disk.files.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        disk.files.insert(name.to_owned(), SimulatedFile::default());
        Ok(name.to_owned())
    }

    fn open_file(&self, name: &str, _is_writable: bool) -> io::Result<String> {
        self.disk.lock().get_file(name).map(|_| name.to_owned())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.start_operation()?;
        disk.files.remove(name).map(drop).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.start_operation()?;
        disk.files.values_mut().for_each(|file| file.is_name_durable = true);
        Ok(())
    }

    fn get_size(&self, file: &String) -> io::Result<u64> {
        Ok(self.disk.lock().get_file(file)?.cached.len() as u64)
    }

    fn read_at(&self, file: &String, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let range = offset as usize..offset as usize + buffer.len();
        let file = disk.get_file(file)?;
        if file.unreadable_offsets.iter().any(|offset| range.contains(offset)) {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = file.cached.get(range);
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, file: &String, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.start_operation()?;
        let is_full = disk.is_full;
        let file = disk.get_file(file)?;
        let range = offset as usize..offset as usize + bytes.len();
        if range.end > file.cached.len() {
            if is_full {
                return Err(io::ErrorKind::StorageFull.into());
            }
            file.cached.resize(range.end, 0);
        }
        file.cached[range.clone()].copy_from_slice(bytes);
        file.unreadable_offsets.retain(|offset| !range.contains(offset));
        file.dirty_ranges.push(range);
        Ok(())
    }

    fn sync_file(&self, file: &String) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.start_operation()?;
        let is_lost = std::mem::take(&mut disk.is_next_sync_lost);
        let file = disk.get_file(file)?;
        if is_lost {
            file.dirty_ranges.clear();
            return Err(io::Error::other("simulated fsync failure"));
        }
        file.durable.resize(file.cached.len(), 0);
        for range in file.dirty_ranges.drain(..) {
            file.durable[range.clone()].copy_from_slice(&file.cached[range]);
        }
        Ok(())
    }

    fn drop_cache(&self, file: &String) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let file = disk.get_file(file)?;
        if file.dirty_ranges.is_empty() {
            file.cached.clone_from(&file.durable);
        }
        Ok(())
    }
}
