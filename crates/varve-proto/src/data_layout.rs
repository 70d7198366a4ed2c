//! Placement of a file's bytes on data servers.

use serde::{Deserialize, Serialize};

use crate::DataServerStatus;

/// Consecutive bytes of a file that one data server holds. Part of the disk format.
pub const STRIPE_UNIT_BYTES: u64 = 1 << 20;
/// Data servers that one file is striped over.
pub const MAX_DATA_STRIPE_COUNT: usize = 8;
/// Bytes in a file. An object can be as large as its file, and ext4 stops short of 16 TiB.
pub const MAX_FILE_BYTES: u64 = 15 << 40;

/// The random identity that formatting gives to a data server's disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskId(#[serde(with = "postcard::fixint::le")] pub u32);

impl std::fmt::Display for DiskId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// A point in the history of a data disk. A copy of the disk from before it does not contain it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskVersion {
    /// In the disk's journal.
    pub position: u64,
    /// Random, and new at each start of the server. A restored copy reuses positions, but not this.
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u32,
}

/// For each written stripe of a file, its index and the disk version of its latest write.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StripeVersions(Vec<(u8, DiskVersion)>);

impl StripeVersions {
    pub fn get_version(&self, stripe_index: usize) -> Option<DiskVersion> {
        self.0.iter().find(|(index, _)| usize::from(*index) == stripe_index).map(|entry| entry.1)
    }

    /// Keeps the later of `version` and the stripe's present version.
    pub fn raise_version(&mut self, stripe_index: usize, version: DiskVersion) {
        match self.0.iter_mut().find(|(index, _)| usize::from(*index) == stripe_index) {
            Some((_, known)) => *known = version.max(*known),
            None => self.0.push((stripe_index as u8, version)),
        }
    }

    pub fn remove_version(&mut self, stripe_index: usize) {
        self.0.retain(|(index, _)| usize::from(*index) != stripe_index);
    }

    pub fn merge_versions(&mut self, other: &Self) {
        other.0.iter().for_each(|&(index, version)| self.raise_version(index.into(), version));
    }
}

/// A data server, and the disk that it had when the layout was chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataStripe {
    pub server: u16,
    pub disk: DiskId,
}

/// Unit `i` of a file is unit `i / n` of its object on stripe `i % n`. A layout is empty until
/// a client finds a data server for the file, and never changes afterwards.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataLayout {
    pub stripes: Vec<DataStripe>,
}

impl DataLayout {
    /// Chooses among `servers`, from the one that `random` selects. Servers that are nearly full
    /// are used only if all are, and then those with at least half of the most free space. The
    /// result is empty if all are full.
    pub fn select_stripes(servers: &[(u16, DataServerStatus)], random: u64) -> Self {
        let mut candidates: Vec<_> =
            servers.iter().filter(|(_, status)| !status.is_full()).collect();
        let Some(max_free_bytes) = candidates.iter().map(|(_, status)| status.free_bytes).max()
        else {
            return Self::default();
        };
        if candidates.iter().all(|(_, status)| status.is_nearly_full()) {
            candidates.retain(|(_, status)| status.free_bytes >= max_free_bytes / 2);
        } else {
            candidates.retain(|(_, status)| !status.is_nearly_full());
        }
        let first_index = (random % candidates.len() as u64) as usize;
        candidates.rotate_left(first_index);
        candidates.truncate(MAX_DATA_STRIPE_COUNT);
        let stripes = candidates
            .iter()
            .map(|(server, status)| DataStripe { server: *server, disk: status.disk });
        Self { stripes: stripes.collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.stripes.is_empty()
    }

    /// Returns whether the stripes are few enough and on distinct servers.
    pub fn is_valid(&self) -> bool {
        let is_repeated = |(index, stripe): (usize, &DataStripe)| {
            self.stripes[..index].iter().any(|earlier| earlier.server == stripe.server)
        };
        self.stripes.len() <= MAX_DATA_STRIPE_COUNT
            && !self.stripes.iter().enumerate().any(is_repeated)
    }

    /// Returns the stripe index and the object offset of the byte at `file_offset`.
    ///
    /// # Panics
    /// If the layout is empty.
    pub fn locate_offset(&self, file_offset: u64) -> (usize, u64) {
        let (unit, stripe_count) = (file_offset / STRIPE_UNIT_BYTES, self.stripes.len() as u64);
        let object_offset =
            unit / stripe_count * STRIPE_UNIT_BYTES + file_offset % STRIPE_UNIT_BYTES;
        ((unit % stripe_count) as usize, object_offset)
    }

    /// Returns how many of a file's first `file_size` bytes belong to `stripe_index`.
    pub fn get_object_size(&self, stripe_index: usize, file_size: u64) -> u64 {
        let row_bytes = STRIPE_UNIT_BYTES * self.stripes.len() as u64;
        let last_row_bytes =
            (file_size % row_bytes).saturating_sub(stripe_index as u64 * STRIPE_UNIT_BYTES);
        file_size / row_bytes * STRIPE_UNIT_BYTES + last_row_bytes.min(STRIPE_UNIT_BYTES)
    }

    /// Returns the smallest file size at which `stripe_index` holds `object_size` bytes.
    pub fn get_file_size(&self, stripe_index: usize, object_size: u64) -> u64 {
        let Some(last_offset) = object_size.checked_sub(1) else { return 0 };
        let unit =
            last_offset / STRIPE_UNIT_BYTES * self.stripes.len() as u64 + stripe_index as u64;
        unit * STRIPE_UNIT_BYTES + last_offset % STRIPE_UNIT_BYTES + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layout(servers: &[u16]) -> DataLayout {
        let create_stripe = |&server| DataStripe { server, disk: DiskId(1) };
        DataLayout { stripes: servers.iter().map(create_stripe).collect() }
    }

    #[test]
    fn object_sizes_agree_with_byte_locations() {
        let layout = create_layout(&[4, 0, 2]);
        for unit in 0..8 {
            for size in [0, 1, 777, STRIPE_UNIT_BYTES - 1].map(|n| unit * STRIPE_UNIT_BYTES + n) {
                let (stripe_index, object_offset) = layout.locate_offset(size);
                assert_eq!(layout.get_object_size(stripe_index, size), object_offset);
                assert_eq!(layout.get_file_size(stripe_index, object_offset + 1), size + 1);
                assert_eq!((0..3).map(|i| layout.get_object_size(i, size)).sum::<u64>(), size);
            }
        }
    }

    #[test]
    fn placement_avoids_servers_that_lack_bytes_or_inodes() {
        let select_servers = |free_space: &[(u64, u64)]| {
            let statuses =
                free_space.iter().map(|&(free_mib, free_inode_count)| DataServerStatus {
                    free_bytes: free_mib << 20,
                    total_bytes: 1 << 40,
                    free_inode_count,
                    total_inode_count: 1000,
                    ..Default::default()
                });
            let layout = DataLayout::select_stripes(&Vec::from_iter((0..).zip(statuses)), 1);
            Vec::from_iter(layout.stripes.iter().map(|stripe| stripe.server))
        };
        assert_eq!(
            select_servers(&[(20_000, 900), (30_000, 900), (900_000, 19), (900_000, 20)]),
            [3, 1]
        );
        assert_eq!(select_servers(&[(2, 900), (600, 900), (1000, 900)]), [2, 1]);
        assert_eq!(select_servers(&[(0, 900), (900_000, 0)]), [0; 0]);
    }

    #[test]
    fn repeated_server_is_invalid() {
        assert!(create_layout(&[4, 0, 2]).is_valid());
        assert!(!create_layout(&[4, 0, 4]).is_valid());
    }
}
