//! The stored form of a [`DataState`]: a list of the fields that differ from their defaults.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use varve_proto::{
    Barrier, ClientId, CopyId, CopyVersions, DataCopy, DataEpoch, DataPolicy, DataServerId,
    DataState, DataStripe, FileGeneration, FrozenContents, InlineContents, LayoutSegment,
    PendingAppend, RemovedCopy, Sharing, SnapshotEpoch, Timestamp, Truncation,
};

/// Stripes as they are created: all copies are in sync, and on servers that hold a primary.
#[derive(Serialize, Deserialize)]
pub(super) struct RegularStripes {
    /// The server and the incarnation of each stripe's primary.
    primaries: Vec<(DataServerId, [u8; 4])>,
    /// Indexes into `primaries` for the other copies, of which each stripe has the same count.
    secondaries: Vec<u8>,
}

impl RegularStripes {
    fn from_stripes(stripes: &[DataStripe]) -> Option<Self> {
        let copy_count = stripes.first()?.copies.len();
        let mut secondaries = Vec::with_capacity(stripes.len() * copy_count.checked_sub(1)?);
        if stripes.iter().any(|stripe| stripe.copies.len() != copy_count) {
            return None;
        }
        let primaries = stripes.iter().map(DataStripe::get_primary);
        for (stripe_index, stripe) in stripes.iter().enumerate() {
            for (copy_index, copy) in stripe.copies.iter().enumerate() {
                let index = primaries.clone().position(|primary| {
                    *copy == DataCopy::new(stripe_index, primary.server, primary.incarnation)
                })?;
                secondaries.extend((copy_index > 0).then_some(u8::try_from(index).ok()?));
            }
        }
        let primaries = primaries.map(|copy| (copy.server, copy.incarnation.to_le_bytes()));
        Some(Self { primaries: primaries.collect(), secondaries })
    }

    fn into_stripes(self) -> Option<Vec<DataStripe>> {
        let secondary_count = self.secondaries.len().checked_div(self.primaries.len())?;
        let create_stripe = |stripe_index: usize| {
            let create_copy = |index: usize| {
                let (server, incarnation) = *self.primaries.get(index)?;
                Some(DataCopy::new(stripe_index, server, u32::from_le_bytes(incarnation)))
            };
            let secondaries =
                &self.secondaries[stripe_index * secondary_count..][..secondary_count];
            let indexes = [stripe_index].into_iter().chain(secondaries.iter().map(|&it| it.into()));
            Some(DataStripe { copies: indexes.map(create_copy).collect::<Option<_>>()? })
        };
        (0..self.primaries.len()).map(create_stripe).collect()
    }
}

/// The order of the variants is part of the disk format. One without a field is from formats 3
/// and 4, and is dropped.
macro_rules! define_fields {
    ($($variant:ident($type:ty) $(= $($field:ident).+)?,)*) => {
        #[derive(Serialize, Deserialize)]
        pub(super) enum DataField<'a> {
            RegularStripes(RegularStripes),
            Stripes(Cow<'a, [DataStripe]>),
            $($variant(Cow<'a, $type>),)*
        }

        pub(super) fn list_data_fields(data: &DataState) -> Vec<DataField<'_>> {
            let mut fields = Vec::with_capacity(6);
            let stripes = &data.layout.stripes;
            match RegularStripes::from_stripes(stripes) {
                Some(stripes) => fields.push(DataField::RegularStripes(stripes)),
                None if stripes.is_empty() => {}
                None => fields.push(DataField::Stripes(stripes.into())),
            }
            $($(if data.$($field).+ != <$type>::default() {
                fields.push(DataField::$variant(Cow::Borrowed(&data.$($field).+)));
            })?)*
            fields.retain(|it| !matches!(it, DataField::Epoch(_)) || data.fencing.epoch > data.fencing.first_epoch);
            fields
        }

        /// Returns `None` if a stripe has no primary.
        pub(super) fn build_data_state(fields: Vec<DataField<'_>>) -> Option<DataState> {
            let mut data = DataState::default();
            for field in fields {
                match field {
                    DataField::RegularStripes(stripes) => {
                        data.layout.stripes = stripes.into_stripes()?
                    }
                    DataField::Stripes(stripes) => data.layout.stripes = stripes.into_owned(),
                    $(DataField::$variant(_value) => { $(data.$($field).+ = _value.into_owned())? })*
                }
            }
            data.fencing.epoch = data.fencing.epoch.max(data.fencing.first_epoch);
            data.layout.stripes.iter().all(|stripe| !stripe.copies.is_empty()).then_some(data)
        }
    };
}

define_fields! {
    Policy(DataPolicy) = layout.policy,
    DefaultCopyCount(u8) = layout.default_copy_count,
    Segments(Vec<LayoutSegment>) = layout.segments,
    Revision(u64) = layout.revision,
    CopyVersions(CopyVersions) = copy_versions,
    RemovedCopies(Vec<RemovedCopy>) = removed_copies,
    MayDiffer(bool) = may_differ,
    Epoch(DataEpoch) = fencing.epoch,
    ConfirmedEpoch(DataEpoch) = fencing.confirmed_epoch,
    ForgottenEpoch(DataEpoch) = fencing.forgotten_epoch,
    Truncations(Vec<Truncation>) = fencing.truncations,
    ReservedSize(u64) = lease.reserved_size,
    PendingAppends(Vec<PendingAppend>) = lease.pending_appends,
    IsReclaiming(bool) = is_reclaiming,
    Sharing(Sharing) = lease.sharing,
    Barrier(Option<Barrier>) = fencing.barrier,
    Generation(FileGeneration) = lease.generation,
    TimeFloor(Option<Timestamp>) = lease.time_floor,
    MappingHolder(Option<ClientId>),
    EvictionCount(u64) = lease.eviction_count,
    AbortedGeneration(Option<FileGeneration>) = lease.aborted_generation,
    PromotedCopies(Vec<CopyId>),
    Contents(InlineContents) = contents,
    FirstEpoch(DataEpoch) = fencing.first_epoch,
    SkippedEpochs(Vec<std::ops::Range<DataEpoch>>) = fencing.skipped_epochs,
    CommittedTime(Timestamp) = lease.committed_time,
    SnapshotEpoch(SnapshotEpoch) = snapshots.epoch,
    UnlinkEpoch(SnapshotEpoch) = snapshots.unlink_epoch,
    Frozen(Option<Box<FrozenContents>>) = snapshots.frozen,
    HoleBytes(u64) = hole_bytes,
}
