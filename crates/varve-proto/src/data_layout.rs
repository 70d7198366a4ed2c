//! Placement of a file's bytes on data servers.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{DataServerId, DataServerStatus};

/// Consecutive bytes of a file that one data server holds. Part of the disk format.
pub const STRIPE_UNIT_BYTES: u64 = 1 << 20;
/// Data servers that one segment of a file is striped over.
pub const MAX_DATA_STRIPE_COUNT: usize = 8;
/// Segments in a layout. All stripe indexes must fit in a `u8`.
pub const MAX_SEGMENT_COUNT: usize = 16;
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
    pub server: DataServerId,
    pub disk: DiskId,
}

/// A file's objects, one per stripe, and which units each holds. A layout is empty until a client
/// finds a data server for the file. It then changes only beyond the end of the file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataLayout {
    pub stripes: Vec<DataStripe>,
    /// In file order, from unit 0. An empty list stands for one segment over all stripes.
    pub segments: Vec<LayoutSegment>,
    /// Counts the calls of [`Self::add_segment`].
    pub revision: u64,
}

/// The file's units from `file_unit` up to the next segment. With `n` stripes, the `i`th of them is
/// unit `object_unit + i / n` of the object on `stripe_indexes[i % n]`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayoutSegment {
    file_unit: u64,
    /// Exceeds the object units of all earlier segments.
    object_unit: u64,
    stripe_indexes: Vec<u8>,
}

impl LayoutSegment {
    fn get_start(&self) -> u64 {
        self.file_unit * STRIPE_UNIT_BYTES
    }

    fn find_position(&self, stripe_index: usize) -> Option<u64> {
        let mut indexes = self.stripe_indexes.iter();
        indexes.position(|&index| usize::from(index) == stripe_index).map(|it| it as u64)
    }
}

impl DataLayout {
    pub fn new(stripes: Vec<DataStripe>) -> Self {
        Self { stripes, ..Self::default() }
    }

    /// Chooses among `servers`, from the one that `random` selects. Servers that are nearly full
    /// are used only if all are, and then those with at least half of the most free space. The
    /// result is empty if all are full.
    pub fn select_stripes(servers: &[(DataServerId, DataServerStatus)], random: u64) -> Self {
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
        Self::new(stripes.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.stripes.is_empty()
    }

    /// Returns whether this is one segment whose stripes are few enough and on distinct servers.
    pub fn is_valid(&self) -> bool {
        let is_repeated = |(index, stripe): (usize, &DataStripe)| {
            self.stripes[..index].iter().any(|earlier| earlier.server == stripe.server)
        };
        self.segments.is_empty()
            && self.revision == 0
            && self.stripes.len() <= MAX_DATA_STRIPE_COUNT
            && !self.stripes.iter().enumerate().any(is_repeated)
    }

    fn get_segments(&self) -> Cow<'_, [LayoutSegment]> {
        if !self.segments.is_empty() {
            return Cow::Borrowed(&self.segments);
        }
        let stripe_indexes = (0..self.stripes.len() as u8).collect();
        Cow::Owned(vec![LayoutSegment { file_unit: 0, object_unit: 0, stripe_indexes }])
    }

    /// Returns the servers of the units that start at `file_offset` or later.
    pub fn list_servers_from(&self, file_offset: u64) -> Vec<DataServerId> {
        let start = file_offset.next_multiple_of(STRIPE_UNIT_BYTES);
        let has_later_unit = |index: &usize| {
            self.get_object_size(*index, start) < self.get_object_size(*index, MAX_FILE_BYTES)
        };
        (0..self.stripes.len()).filter(has_later_unit).map(|it| self.stripes[it].server).collect()
    }

    /// Moves the units that start at `file_size` or later to `stripes`. Uncommitted bytes below
    /// `written_end` that those units have at their old location become unreachable. Returns false,
    /// and changes nothing, if that would exceed `MAX_SEGMENT_COUNT`.
    pub fn add_segment(
        &mut self,
        stripes: &[DataStripe],
        file_size: u64,
        written_end: u64,
    ) -> bool {
        assert!(!self.is_empty() && !stripes.is_empty(), "a segment needs a stripe");
        let file_unit = file_size.div_ceil(STRIPE_UNIT_BYTES);
        let mut segments = self.get_segments().into_owned();
        segments.retain(|segment| segment.file_unit < file_unit);
        if segments.len() >= MAX_SEGMENT_COUNT {
            return false;
        }
        let object_sizes = (0..self.stripes.len())
            .map(|index| self.get_object_size(index, written_end.max(file_size)));
        let object_unit = object_sizes.fold(0, u64::max).div_ceil(STRIPE_UNIT_BYTES);
        let find_or_add_stripe = |stripe: &DataStripe| {
            let index = self.stripes.iter().position(|known| known.server == stripe.server);
            index.unwrap_or_else(|| {
                self.stripes.push(*stripe);
                self.stripes.len() - 1
            }) as u8
        };
        let stripe_indexes = stripes.iter().map(find_or_add_stripe).collect();
        segments.push(LayoutSegment { file_unit, object_unit, stripe_indexes });
        self.segments = segments;
        self.revision += 1;
        true
    }

    /// Returns the stripe index and the object offset of the byte at `file_offset`.
    ///
    /// # Panics
    /// If the layout is empty.
    pub fn locate_offset(&self, file_offset: u64) -> (usize, u64) {
        let segments = self.get_segments();
        let segment = segments.iter().rfind(|segment| segment.get_start() <= file_offset);
        let segment = segment.expect("the first segment starts at offset 0");
        let unit = file_offset / STRIPE_UNIT_BYTES - segment.file_unit;
        let stripe_count = segment.stripe_indexes.len() as u64;
        let object_unit = segment.object_unit + unit / stripe_count;
        let stripe_index = segment.stripe_indexes[(unit % stripe_count) as usize];
        (stripe_index.into(), object_unit * STRIPE_UNIT_BYTES + file_offset % STRIPE_UNIT_BYTES)
    }

    /// Returns the object offset after the last of a file's first `file_size` bytes that belongs to
    /// `stripe_index`, or 0 if none does.
    pub fn get_object_size(&self, stripe_index: usize, file_size: u64) -> u64 {
        let mut end = file_size;
        for segment in self.get_segments().iter().rev() {
            let segment_bytes = end.saturating_sub(segment.get_start());
            end = end.min(segment.get_start());
            let Some(position) = segment.find_position(stripe_index) else { continue };
            let row_bytes = STRIPE_UNIT_BYTES * segment.stripe_indexes.len() as u64;
            let last_row_bytes =
                (segment_bytes % row_bytes).saturating_sub(position * STRIPE_UNIT_BYTES);
            let byte_count = segment_bytes / row_bytes * STRIPE_UNIT_BYTES
                + last_row_bytes.min(STRIPE_UNIT_BYTES);
            if byte_count > 0 {
                return segment.object_unit * STRIPE_UNIT_BYTES + byte_count;
            }
        }
        0
    }

    /// Returns the smallest file size that includes all of the file's bytes that lie below
    /// `object_size` on `stripe_index`.
    pub fn get_file_size(&self, stripe_index: usize, object_size: u64) -> u64 {
        let mut end = MAX_FILE_BYTES;
        for segment in self.get_segments().iter().rev() {
            let reachable_size = object_size.min(self.get_object_size(stripe_index, end));
            end = segment.get_start();
            if let Some(position) = segment.find_position(stripe_index)
                && let Some(offset) =
                    reachable_size.checked_sub(segment.object_unit * STRIPE_UNIT_BYTES + 1)
            {
                let unit =
                    offset / STRIPE_UNIT_BYTES * segment.stripe_indexes.len() as u64 + position;
                return end + unit * STRIPE_UNIT_BYTES + offset % STRIPE_UNIT_BYTES + 1;
            }
        }
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layout(servers: &[u16]) -> DataLayout {
        let create_stripe = |&server| DataStripe { server: DataServerId(server), disk: DiskId(1) };
        DataLayout::new(servers.iter().map(create_stripe).collect())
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
            let layout = DataLayout::select_stripes(
                &Vec::from_iter((0..).map(DataServerId).zip(statuses)),
                1,
            );
            Vec::from_iter(layout.stripes.iter().map(|stripe| stripe.server.0))
        };
        assert_eq!(
            select_servers(&[(20_000, 900), (30_000, 900), (900_000, 19), (900_000, 20)]),
            [3, 1]
        );
        assert_eq!(select_servers(&[(2, 900), (600, 900), (1000, 900)]), [2, 1]);
        assert_eq!(select_servers(&[(0, 900), (900_000, 0)]), [0; 0]);
    }

    #[test]
    fn segments_keep_existing_bytes_and_avoid_uncommitted_ones() {
        const UNIT: u64 = STRIPE_UNIT_BYTES;
        let locate_units = |layout: &DataLayout, count| {
            Vec::from_iter((0..count).map(|unit| layout.locate_offset(unit * UNIT + 7)))
        };
        let mut layout = create_layout(&[4, 0, 2]);
        let changes: [(&[u16], u64); 4] = [(&[0, 5], 4), (&[4], 9), (&[2, 0], 6), (&[5, 4], 0)];
        for (servers, unit_count) in changes {
            let written = locate_units(&layout, unit_count + 5);
            let file_size = (unit_count * UNIT).saturating_sub(1);
            let stripes = create_layout(servers).stripes;
            assert!(layout.add_segment(&stripes, file_size, (unit_count + 5) * UNIT));
            assert_eq!(layout.list_servers_from(file_size).len(), servers.len());
            for (unit, location @ (index, offset)) in (0..).zip(locate_units(&layout, 30)) {
                if unit < unit_count {
                    assert_eq!(location, written[unit as usize]);
                } else {
                    assert!(!written.contains(&location));
                    assert!(servers.contains(&layout.stripes[index].server.0));
                }
                assert_eq!(layout.get_object_size(index, unit * UNIT + 7), offset);
                assert_eq!(layout.get_file_size(index, offset), unit * UNIT + 7);
            }
            for (index, offset) in written {
                assert!(layout.get_file_size(index, offset) <= unit_count * UNIT);
            }
        }
    }

    #[test]
    fn repeated_server_is_invalid() {
        assert!(create_layout(&[4, 0, 2]).is_valid());
        assert!(!create_layout(&[4, 0, 4]).is_valid());
    }
}
