//! The parts of disk formats 1 and 2 whose types have changed since. A value is converted when it
//! is decoded, and stored in the current format at its next change.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use varve_proto::{
    Barrier, ClientId, DataCopy, DataEpoch, DataLayout, DataServerId, DataState, DataStripe,
    DiskId, DiskVersion, Fencing, FileGeneration, LayoutSegment, MAX_FILE_BYTES, PendingAppend,
    Sharing, Timestamp, Truncation, WriteLease,
};

use super::encoding::StripeField;
use crate::{InodeExtension, ParentLink, Xattrs};

#[derive(Deserialize)]
pub(super) struct Format1Extension {
    device: u32,
    symlink_target: ByteBuf,
    xattrs: Xattrs,
    data: Option<Format1DataState>,
}

/// Pending appends and locks are dropped: their holders use wire version 1, and cannot reconnect.
#[derive(Deserialize)]
struct Format1DataState {
    stripes: Vec<(DataServerId, DiskId)>,
    stripe_versions: Vec<(u8, DiskVersion)>,
    epoch: DataEpoch,
    confirmed_epoch: DataEpoch,
    forgotten_epoch: DataEpoch,
    truncations: Vec<Format1Truncation>,
    reserved_size: u64,
    _pending_appends: Vec<([u8; 8], u64, u64)>,
    _locks: Vec<Format1Lock>,
    is_reclaiming: bool,
}

/// The epoch and the size.
type Format1Truncation = (DataEpoch, u64);

/// The holder, class, owner, process ID, start, end and mode.
type Format1Lock = ([u8; 8], u8, u64, u32, u64, u64, u8);

#[derive(Deserialize)]
#[serde(remote = "Sharing")]
enum Format2Sharing {
    None,
    Exclusive(ClientId),
    Shared,
    SharedAppend,
    Ending,
}

#[derive(Default, Deserialize)]
pub(super) struct Format2DataState {
    stripes: Vec<(DataServerId, DiskId)>,
    segments: Vec<LayoutSegment>,
    revision: u64,
    /// With the index of each written stripe.
    stripe_versions: Vec<(u8, DiskVersion)>,
    epoch: DataEpoch,
    confirmed_epoch: DataEpoch,
    forgotten_epoch: DataEpoch,
    truncations: Vec<Format1Truncation>,
    reserved_size: u64,
    /// The holder, the sequence and the start.
    pending_appends: Vec<(ClientId, u64, u64)>,
    is_reclaiming: bool,
    #[serde(with = "Format2Sharing")]
    sharing: Sharing,
    /// Whether the barrier replaces the times of writes.
    barrier: Option<bool>,
    generation: FileGeneration,
    time_floor: Option<Timestamp>,
    _mapping_holder: Option<ClientId>,
    eviction_count: u64,
    aborted_generation: Option<FileGeneration>,
}

impl From<Format1Extension> for InodeExtension {
    fn from(stored: Format1Extension) -> Self {
        Self {
            device: stored.device,
            symlink_target: stored.symlink_target.into_vec(),
            xattrs: stored.xattrs,
            data: stored.data.map(|data| Format2DataState::from(data).into()),
            ..Self::default()
        }
    }
}

impl From<Format1DataState> for Format2DataState {
    fn from(stored: Format1DataState) -> Self {
        Self {
            stripes: stored.stripes,
            stripe_versions: stored.stripe_versions,
            epoch: stored.epoch,
            confirmed_epoch: stored.confirmed_epoch,
            forgotten_epoch: stored.forgotten_epoch,
            truncations: stored.truncations,
            reserved_size: stored.reserved_size,
            is_reclaiming: stored.is_reclaiming,
            ..Self::default()
        }
    }
}

impl From<Format2DataState> for DataState {
    fn from(stored: Format2DataState) -> Self {
        // The first write records each server's real incarnation.
        let create_stripe = |(server, _)| {
            let copy = DataCopy { server, object_index: 0, incarnation: 0, is_joining: false };
            DataStripe { copies: [copy].into_iter().collect() }
        };
        let layout = DataLayout {
            default_copy_count: u8::from(!stored.stripes.is_empty()),
            stripes: stored.stripes.into_iter().map(create_stripe).collect(),
            segments: stored.segments,
            revision: stored.revision,
            ..DataLayout::default()
        };
        let create_append = |(holder, sequence, start)| PendingAppend { holder, sequence, start };
        let create_truncation = |(epoch, size)| Truncation { epoch, size };
        let mut data = Self {
            layout,
            is_reclaiming: stored.is_reclaiming,
            lease: WriteLease {
                committed_time: Timestamp::default(),
                sharing: stored.sharing,
                generation: stored.generation,
                aborted_generation: stored.aborted_generation,
                eviction_count: stored.eviction_count,
                time_floor: stored.time_floor,
                reserved_size: stored.reserved_size,
                pending_appends: stored.pending_appends.into_iter().map(create_append).collect(),
            },
            fencing: Fencing {
                epoch: stored.epoch,
                confirmed_epoch: stored.confirmed_epoch,
                forgotten_epoch: stored.forgotten_epoch,
                truncations: stored.truncations.into_iter().map(create_truncation).collect(),
                barrier: stored.barrier.map(|replaces_times| match replaces_times {
                    false => Barrier::KeepsWriteTimes,
                    true => Barrier::ReplacesWriteTimes,
                }),
                ..Fencing::default()
            },
            ..Self::default()
        };
        for (stripe_index, version) in stored.stripe_versions {
            if let Some(stripe) = data.layout.stripes.get(usize::from(stripe_index)) {
                data.copy_versions.raise_version(stripe.get_primary().get_id(), version);
            }
        }
        // These formats queue every unconfirmed epoch. A truncation that discards nothing keeps
        // the inode consistent with its queue entry.
        if data.fencing.confirmed_epoch < data.fencing.epoch && data.get_queue_reason().is_none() {
            data.fencing.truncations.retain(|truncation| truncation.size < MAX_FILE_BYTES);
            data.fencing
                .truncations
                .push(Truncation { epoch: data.fencing.epoch, size: MAX_FILE_BYTES });
        }
        data
    }
}

/// In format 1, the tag is `Stripe::is_modify_time_explicit`.
#[derive(Serialize, Deserialize)]
pub(super) enum OptionalStripeFields<'a> {
    Format1(Option<ParentLink>, Xattrs),
    Format1WithExplicitTime(Option<ParentLink>, Xattrs),
    Fields(Vec<StripeField<'a>>),
}

impl<'a> OptionalStripeFields<'a> {
    pub(super) fn into_fields(self) -> Vec<StripeField<'a>> {
        let (position, xattrs, explicit_time) = match self {
            Self::Fields(fields) => return fields,
            Self::Format1(position, xattrs) => (position, xattrs, None),
            Self::Format1WithExplicitTime(position, xattrs) => {
                (position, xattrs, Some(StripeField::ExplicitModifyTime))
            }
        };
        let xattrs = Some(StripeField::Xattrs(Cow::Owned(xattrs)));
        [explicit_time, position.map(StripeField::ParentLink), xattrs]
            .into_iter()
            .flatten()
            .collect()
    }
}

/// In format 4 the counts wrapped at 16 bits, so `change` could be the smaller one.
pub(super) fn unwrap_offsets(offsets: varve_proto::TimeOffsets) -> varve_proto::TimeOffsets {
    let wrapped_count = u32::from(offsets.change < offsets.modify) << u16::BITS;
    varve_proto::TimeOffsets { change: offsets.change.saturating_add(wrapped_count), ..offsets }
}
