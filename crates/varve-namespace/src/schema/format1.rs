//! The parts of disk format 1 whose types have changed since. These definitions never change.

use serde::Deserialize;
use serde_bytes::ByteBuf;
use varve_proto::{
    DataEpoch, DataLayout, DataServerId, DataState, DataStripe, DiskId, DiskVersion, Truncation,
};

use crate::{InodeExtension, Xattrs};

#[derive(Deserialize)]
pub(crate) struct Format1Extension {
    device: u32,
    symlink_target: ByteBuf,
    xattrs: Xattrs,
    data: Option<Format1DataState>,
}

/// Pending appends and locks are dropped: their holders use wire version 1, and cannot reconnect.
#[derive(Deserialize)]
struct Format1DataState {
    /// Each stripe's data server and disk ID.
    stripes: Vec<(DataServerId, [u8; 4])>,
    /// Each written stripe's index, journal position and incarnation.
    written_stripes: Vec<(u8, u64, [u8; 4])>,
    epoch: DataEpoch,
    confirmed_epoch: DataEpoch,
    forgotten_epoch: DataEpoch,
    /// Each truncation's epoch and size.
    truncations: Vec<(DataEpoch, u64)>,
    reserved_size: u64,
    _pending_appends: Vec<([u8; 8], u64, u64)>,
    _locks: Vec<Format1Lock>,
    is_reclaiming: bool,
}

/// The holder, class, owner, process ID, start, end and mode.
type Format1Lock = ([u8; 8], u8, u64, u32, u64, u64, u8);

impl From<Format1Extension> for InodeExtension {
    fn from(stored: Format1Extension) -> Self {
        Self {
            device: stored.device,
            symlink_target: stored.symlink_target.into_vec(),
            xattrs: stored.xattrs,
            data: stored.data.map(DataState::from),
        }
    }
}

impl From<Format1DataState> for DataState {
    fn from(stored: Format1DataState) -> Self {
        let create_stripe =
            |(server, disk)| DataStripe { server, disk: DiskId(u32::from_le_bytes(disk)) };
        let create_truncation = |(epoch, size)| Truncation { epoch, size };
        let mut data = Self {
            layout: DataLayout::new(stored.stripes.into_iter().map(create_stripe).collect()),
            epoch: stored.epoch,
            confirmed_epoch: stored.confirmed_epoch,
            forgotten_epoch: stored.forgotten_epoch,
            truncations: stored.truncations.into_iter().map(create_truncation).collect(),
            reserved_size: stored.reserved_size,
            is_reclaiming: stored.is_reclaiming,
            ..Self::default()
        };
        for (stripe_index, position, incarnation) in stored.written_stripes {
            let version = DiskVersion { position, incarnation: u32::from_le_bytes(incarnation) };
            data.written_stripes.raise_version(stripe_index.into(), version);
        }
        data
    }
}
