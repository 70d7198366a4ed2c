//! Placement of a file's bytes on data servers.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{CopyId, DataCopy, DataPolicy, DataServerId, DataStripe, LayoutProposal};

/// Consecutive bytes of a file that one data server holds. Part of the disk format.
pub const STRIPE_UNIT_BYTES: u64 = 1 << 20;
/// Data servers that one segment of a file is striped over.
pub const MAX_DATA_STRIPE_COUNT: usize = 8;
/// Segments in a layout.
pub const MAX_SEGMENT_COUNT: usize = 16;
/// Stripes in a layout. Each object index must fit in a `u8`.
const MAX_TOTAL_STRIPE_COUNT: usize = u8::MAX as usize;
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

/// A file's stripes, and which units each holds. A layout is empty until a client finds a data server
/// for the file. The units then move between stripes only beyond the end of the file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataLayout {
    pub stripes: Vec<DataStripe>,
    /// In file order, from unit 0. An empty list stands for one segment over all stripes.
    pub segments: Vec<LayoutSegment>,
    /// Counts the changes of a layout that is not empty.
    pub revision: u64,
    pub policy: DataPolicy,
    /// The cluster's copy count when it was last applied to the file. `policy` overrides it.
    pub default_copy_count: u8,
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
    pub fn new(proposal: &LayoutProposal, policy: DataPolicy) -> Self {
        let default_copy_count = proposal.default_copy_count;
        let mut layout = Self { policy, default_copy_count, ..Self::default() };
        let create_stripe = |index| proposal.create_stripe(index, index, layout.get_copy_count());
        layout.stripes = (0..proposal.get_stripe_count(policy)).map(create_stripe).collect();
        layout
    }

    pub fn is_empty(&self) -> bool {
        self.stripes.is_empty()
    }

    /// Returns the count of in-sync copies that each stripe should have.
    pub fn get_copy_count(&self) -> u8 {
        self.policy.get_copy_count(self.default_copy_count)
    }

    /// Returns whether a stripe has or should have several copies.
    pub fn is_mirrored(&self) -> bool {
        self.get_copy_count() > 1 || self.stripes.iter().any(|stripe| stripe.copies.len() > 1)
    }

    /// Returns each copy with the index of its stripe.
    pub fn list_copies(&self) -> impl Iterator<Item = (usize, &DataCopy)> {
        let stripes = self.stripes.iter().enumerate();
        stripes.flat_map(|(index, stripe)| stripe.copies.iter().map(move |copy| (index, copy)))
    }

    pub fn find_copy(&self, id: CopyId) -> Option<(usize, &DataCopy)> {
        self.list_copies().find(|(_, copy)| copy.get_id() == id)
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
        let stripes = (0..self.stripes.len()).filter(has_later_unit).map(|it| &self.stripes[it]);
        stripes.flat_map(|stripe| &stripe.copies).map(|copy| copy.server).collect()
    }

    /// Moves the units that start at `file_size` or later to the servers of `proposal`. Uncommitted
    /// bytes below `written_end` that those units have at their old location become unreachable.
    /// Returns false, and changes nothing, if there would be too many segments or stripes.
    pub fn add_segment(
        &mut self,
        proposal: &LayoutProposal,
        file_size: u64,
        written_end: u64,
    ) -> bool {
        assert!(!self.is_empty() && !proposal.is_empty(), "a segment needs a stripe");
        let file_unit = file_size.div_ceil(STRIPE_UNIT_BYTES);
        let mut segments = self.get_segments().into_owned();
        segments.retain(|segment| segment.file_unit < file_unit);
        let is_proposed =
            |copy: &DataCopy| proposal.servers.iter().any(|it| it.server == copy.server);
        let is_reusable =
            |index: &u8| self.stripes[usize::from(*index)].copies.iter().all(is_proposed);
        let stripe_count = proposal.get_stripe_count(self.policy);
        let mut stripe_indexes: Vec<_> =
            (0..self.stripes.len() as u8).filter(is_reusable).take(stripe_count).collect();
        let new_stripe_count = stripe_count - stripe_indexes.len();
        if segments.len() >= MAX_SEGMENT_COUNT
            || self.stripes.len() + new_stripe_count > MAX_TOTAL_STRIPE_COUNT
        {
            return false;
        }
        let object_sizes = (0..self.stripes.len())
            .map(|index| self.get_object_size(index, written_end.max(file_size)));
        let object_unit = object_sizes.fold(0, u64::max).div_ceil(STRIPE_UNIT_BYTES);
        let is_unused = |index: &usize| {
            let mut stripes = stripe_indexes.iter().map(|it| &self.stripes[usize::from(*it)]);
            stripes.all(|stripe| stripe.get_primary().server != proposal.servers[*index].server)
        };
        let primary_indexes = (0..proposal.servers.len()).filter(is_unused).take(new_stripe_count);
        for primary_index in Vec::from_iter(primary_indexes) {
            let index = self.stripes.len();
            self.stripes.push(proposal.create_stripe(primary_index, index, self.get_copy_count()));
            stripe_indexes.push(index as u8);
        }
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

    /// Returns whether a unit of the object on `stripe_index` holds a unit of the file. A failed write
    /// that a new segment has replaced may have left bytes in others.
    pub fn is_unit_reachable(&self, stripe_index: usize, unit_index: u64) -> bool {
        let offset = unit_index * STRIPE_UNIT_BYTES;
        self.get_file_size(stripe_index, offset + 1) > self.get_file_size(stripe_index, offset)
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

    fn create_proposal(servers: &[u16]) -> LayoutProposal {
        let propose_server = |&index| crate::ProposedServer {
            is_draining: false,
            server: DataServerId(index),
            incarnation: 1,
            domain_index: 0,
        };
        let servers = servers.iter().map(propose_server).collect();
        LayoutProposal { servers, default_copy_count: 1, settings_version: 0 }
    }

    fn create_layout(servers: &[u16]) -> DataLayout {
        DataLayout::new(&create_proposal(servers), DataPolicy::default())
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
            let proposal = create_proposal(servers);
            assert!(layout.add_segment(&proposal, file_size, (unit_count + 5) * UNIT));
            assert_eq!(layout.list_servers_from(file_size).len(), servers.len());
            for (unit, location @ (index, offset)) in (0..).zip(locate_units(&layout, 30)) {
                if unit < unit_count {
                    assert_eq!(location, written[unit as usize]);
                } else {
                    assert!(!written.contains(&location));
                    assert!(servers.contains(&layout.stripes[index].get_primary().server.0));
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
        assert!(create_proposal(&[4, 0, 2]).is_valid());
        assert!(!create_proposal(&[4, 0, 4]).is_valid());
    }
}
