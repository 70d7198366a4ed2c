//! The bytes and inodes that this shard's inodes charge to each user, group and project.
//!
//! An inode is charged at its owner shard, from its creation until its last link is removed. A linkable
//! file is charged from its creation too, so that no limit has to admit its first link.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_proto::{
    ClientId, DataEpoch, DataState, Errno, FileGeneration, InodeId, Permissions, QuotaId, QuotaKey,
    QuotaResource, QuotaUsage, ShardId, Sharing,
};

use crate::cache::InodeKey;
use crate::{Inode, Namespace, ReadError, StoreKey, Stripe, decode_stored_value};

/// The IDs that an inode is charged to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owners {
    uid: u32,
    gid: u32,
    project_id: u32,
}

impl Owners {
    #[inline]
    pub(crate) fn new(permissions: &Permissions, project_id: u32) -> Self {
        Self { uid: permissions.uid, gid: permissions.gid, project_id }
    }

    #[inline]
    fn list_ids(self) -> [QuotaId; 3] {
        [QuotaId::User(self.uid), QuotaId::Group(self.gid), QuotaId::Project(self.project_id)]
    }
}

/// One inode and its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Charge {
    pub(crate) owners: Owners,
    pub(crate) bytes: u64,
}

impl Charge {
    pub(crate) fn from_directory(permissions: &Permissions, project_id: u32) -> Option<Self> {
        Some(Self { owners: Owners::new(permissions, project_id), bytes: 0 })
    }
}

impl Inode {
    #[inline]
    pub fn get_project_id(&self) -> u32 {
        self.extension.as_ref().and_then(|it| it.reserved.as_ref()).map_or(0, |it| it.project_id)
    }

    #[inline]
    pub(crate) fn get_owners(&self) -> Owners {
        Owners::new(&self.permissions, self.get_project_id())
    }

    #[inline]
    pub(crate) fn get_charge(&self) -> Option<Charge> {
        (self.link_count > 0 || self.is_linkable())
            .then(|| Charge { owners: self.get_owners(), bytes: self.size })
    }

    fn get_charged_bytes(&self) -> u64 {
        self.get_charge().map_or(0, |charge| charge.bytes)
    }
}

impl Stripe {
    #[inline]
    pub fn get_project_id(&self) -> u32 {
        self.reserved.as_ref().map_or(0, |fields| fields.project_id)
    }

    /// Returns what the stripe charges if `shard` holds it.
    #[inline]
    pub(crate) fn get_charge(&self, shard: ShardId) -> Option<Charge> {
        let charge = Charge::from_directory(&self.permissions, self.get_project_id());
        charge.filter(|_| self.handle.inode.get_owner_shard() == shard)
    }
}

/// Usage, or differences of it, by ID.
#[derive(Debug, Clone, Default)]
pub struct UsageSums(FxHashMap<QuotaId, QuotaUsage>);

impl UsageSums {
    #[inline]
    pub fn get_usage(&self, id: QuotaId) -> QuotaUsage {
        self.0.get(&id).copied().unwrap_or_default()
    }

    /// Omits the IDs without usage. The order is arbitrary.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (QuotaId, QuotaUsage)> {
        let entries = self.0.iter().map(|(id, usage)| (*id, *usage));
        entries.filter(|(_, usage)| *usage != QuotaUsage::default())
    }

    pub fn list_sorted_entries(&self) -> Vec<(QuotaId, QuotaUsage)> {
        let mut entries = Vec::from_iter(self.iterate_entries());
        entries.sort_unstable_by_key(|(id, _)| *id);
        entries
    }

    pub fn add_entries(&mut self, entries: impl IntoIterator<Item = (QuotaId, QuotaUsage)>) {
        entries.into_iter().for_each(|(id, usage)| *self.0.entry(id).or_default() += usage);
    }

    #[inline]
    fn add_usage(&mut self, owners: Owners, usage: QuotaUsage) {
        self.add_entries(owners.list_ids().map(|id| (id, usage)));
    }

    #[inline]
    pub(crate) fn replace_charge(&mut self, old: Option<Charge>, new: Option<Charge>) {
        let convert_charge = |it: Charge| QuotaUsage { bytes: it.bytes.into(), inode_count: 1 };
        if old != new {
            old.into_iter().for_each(|it| self.add_usage(it.owners, -convert_charge(it)));
            new.into_iter().for_each(|it| self.add_usage(it.owners, convert_charge(it)));
        }
    }

    pub fn add_inode(&mut self, inode: &Inode) {
        self.replace_charge(None, inode.get_charge());
    }

    pub fn add_stripe(&mut self, stripe: &Stripe, shard: ShardId) {
        self.replace_charge(None, stripe.get_charge(shard));
    }

    /// Accounts for a change of `key` in the store of `shard` from the value `old` to `new`. A value
    /// that cannot be decoded charges nothing.
    pub fn replace_value(
        &mut self,
        shard: ShardId,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<&[u8]>,
    ) {
        let decode_charge = |value: &[u8]| match StoreKey::decode(key)? {
            StoreKey::Inode(_) => decode_stored_value::<Inode>(value).ok()?.get_charge(),
            StoreKey::Stripe(_) => decode_stored_value::<Stripe>(value).ok()?.get_charge(shard),
            _ => None,
        };
        self.replace_charge(old.and_then(decode_charge), new.and_then(decode_charge));
    }
}

/// A shard's counters in its checkpoint, or the differences that correct them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageRecord {
    /// Counts the corrections. It is 0 while the counters lack the inodes from before format 5.
    pub revision: u64,
    pub entries: Vec<(QuotaId, QuotaUsage)>,
}

impl UsageRecord {
    /// Returns the counters of a new store, whose only stripe may be `root`.
    pub fn from_root(shard: ShardId, root: Option<&Stripe>) -> Self {
        let mut sums = UsageSums::default();
        root.into_iter().for_each(|stripe| sums.add_stripe(stripe, shard));
        Self { revision: 1, entries: sums.list_sorted_entries() }
    }

    /// Returns sums that become the correction of these counters once all inodes are added.
    pub fn start_recount(&self) -> UsageSums {
        let mut sums = UsageSums::default();
        sums.add_entries(self.entries.iter().map(|(id, usage)| (*id, -*usage)));
        sums
    }
}

/// What a change or a write adds to the usage, which the limits must admit.
#[derive(Debug, Clone, Copy)]
pub struct Growth {
    owners: Owners,
    /// The IDs in it already have this charge.
    previous_owners: Option<Owners>,
    bytes: u64,
    is_inode_added: bool,
    /// A file, and the size that its writers may then reach.
    pub reservation: Option<(InodeId, u64)>,
}

impl Growth {
    #[inline]
    pub(crate) fn from_charges(old: Option<Charge>, new: Option<Charge>) -> Option<Self> {
        new.map(|new| Self {
            owners: new.owners,
            previous_owners: old.map(|charge| charge.owners),
            bytes: new.bytes,
            is_inode_added: true,
            reservation: None,
        })
    }

    pub fn with_bytes(self, bytes: u64) -> Self {
        Self { bytes, is_inode_added: false, ..self }
    }

    /// Returns each key whose usage grows, with the amount.
    pub fn iterate_amounts(&self) -> impl Iterator<Item = (QuotaKey, u64)> + use<> {
        let previous_ids = self.previous_owners.map(Owners::list_ids);
        let is_added = move |id: &QuotaId| previous_ids.is_none_or(|ids| !ids.contains(id));
        let amounts = [
            (QuotaResource::Bytes, self.bytes),
            (QuotaResource::Inodes, self.is_inode_added.into()),
        ];
        let list_amounts = move |id| amounts.map(|(resource, amount)| ((id, resource), amount));
        let ids = self.owners.list_ids().into_iter().filter(is_added);
        ids.flat_map(list_amounts).filter(|(_, amount)| *amount > 0)
    }
}

/// Bytes that a file's writers may add without asking.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Reservation {
    generation: FileGeneration,
    /// `None` for a write-shared file.
    holder: Option<ClientId>,
    size: u64,
    owners: Owners,
    /// The part of `size` that the inode does not charge.
    bytes: u64,
    /// A writer has asked for it since the last sweep.
    is_renewed: bool,
    /// The inode counts in the usage, so a commit of these bytes would.
    is_charged: bool,
    /// The file's latest one.
    epoch: DataEpoch,
    /// No shared write that this covers can arrive once this epoch is confirmed.
    fence_epoch: Option<DataEpoch>,
}

impl Reservation {
    /// Returns the size that writers may still reach in `data`, and the new `fence_epoch`.
    ///
    /// The end of an exclusive lease commits or discards its writes. A shared write may be on the data
    /// servers without its commit, which a later barrier then makes.
    fn follow_change(&self, data: &DataState) -> Option<(u64, Option<DataEpoch>)> {
        let DataState { lease, fencing, .. } = data;
        let is_replaced = lease.generation != self.generation;
        if is_replaced && (self.holder.is_some() || !lease.sharing.is_shared()) {
            return None;
        }
        let fence_epoch = self.fence_epoch.or(is_replaced.then_some(fencing.epoch));
        let is_truncated = fencing.truncations.last().is_some_and(|it| it.epoch > self.epoch);
        Some(match fence_epoch {
            // A pending append continues in later epochs.
            Some(epoch) if is_truncated || epoch <= fencing.confirmed_epoch => {
                (self.size.min(lease.reserved_size), None)
            }
            _ => (self.size, fence_epoch),
        })
    }
}

/// Replaces or removes the reservations of files. Later changes of a file update its reservation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationRecord(Vec<(InodeId, Option<Reservation>)>);

#[derive(Default)]
pub struct UsageTable {
    /// See [`UsageRecord::revision`].
    pub(crate) revision: u64,
    pub(crate) counters: UsageSums,
    /// Read by planning only. Before format 6, they are lost at a restart.
    reservations: FxHashMap<InodeId, Reservation>,
    reserved_sums: UsageSums,
}

impl UsageTable {
    /// Returns whether the counters include all inodes.
    pub fn is_complete(&self) -> bool {
        self.revision > 0
    }

    pub fn get_counters(&self) -> &UsageSums {
        &self.counters
    }

    /// Returns the usage of `key` with its reservations.
    #[inline]
    pub fn get_level(&self, (id, resource): QuotaKey) -> i128 {
        let mut usage = self.counters.get_usage(id);
        usage += self.reserved_sums.get_usage(id);
        usage.get_amount(resource).max(0)
    }

    pub fn load_record(&mut self, record: UsageRecord) {
        self.revision = record.revision;
        self.counters = UsageSums(record.entries.into_iter().collect());
    }

    /// Also frees the entries without usage.
    pub fn export_record(&mut self) -> UsageRecord {
        for sums in [&mut self.counters, &mut self.reserved_sums] {
            sums.0.retain(|_, usage| *usage != QuotaUsage::default());
        }
        UsageRecord { revision: self.revision, entries: self.counters.iterate_entries().collect() }
    }

    pub(crate) fn apply_correction(&mut self, correction: &UsageRecord) {
        self.revision = correction.revision.saturating_add(1);
        self.counters.add_entries(correction.entries.iter().copied());
    }

    /// Accounts for a change of file `id`, which charged `old`, to `new`.
    #[inline]
    pub(crate) fn replace_file(&mut self, id: InodeId, old: Option<Charge>, new: Option<&Inode>) {
        self.counters.replace_charge(old, new.and_then(Inode::get_charge));
        if !self.reservations.is_empty()
            && let Some(reservation) = self.remove_reservation(id)
            && let Some(inode) = new
            && let Some((size, fence_epoch)) =
                inode.get_data().and_then(|data| reservation.follow_change(data))
            // No `close` reports the end of shared writes, and a removal must make room.
            && (reservation.holder.is_some() || old.is_none() || inode.link_count > 0)
        {
            self.insert_reservation(id, inode, size, reservation.is_renewed, fence_epoch);
        }
    }

    fn remove_reservation(&mut self, id: InodeId) -> Option<Reservation> {
        let reservation = self.reservations.remove(&id)?;
        let usage = QuotaUsage { bytes: reservation.bytes.into(), inode_count: 0 };
        self.reserved_sums.add_usage(reservation.owners, -usage);
        Some(reservation)
    }

    fn insert_reservation(
        &mut self,
        id: InodeId,
        inode: &Inode,
        size: u64,
        is_renewed: bool,
        fence_epoch: Option<DataEpoch>,
    ) {
        let Some(DataState { lease, fencing, .. }) = inode.get_data() else { return };
        let size = self.remove_reservation(id).map_or(size, |old| old.size.max(size));
        let (owners, bytes) = (inode.get_owners(), size.saturating_sub(inode.get_charged_bytes()));
        let holder =
            if let Sharing::Exclusive(holder) = lease.sharing { Some(holder) } else { None };
        let reservation = Reservation {
            generation: lease.generation,
            holder,
            size,
            owners,
            bytes,
            is_renewed,
            is_charged: inode.get_charge().is_some(),
            epoch: fencing.epoch,
            fence_epoch,
        };
        self.add_reservation(id, reservation);
    }

    /// File `id` must have none.
    fn add_reservation(&mut self, id: InodeId, reservation: Reservation) {
        self.reservations.insert(id, reservation);
        let usage = QuotaUsage { bytes: reservation.bytes.into(), inode_count: 0 };
        self.reserved_sums.add_usage(reservation.owners, usage);
    }

    /// Returns the files that have a reservation.
    pub fn list_reserved_files(&self) -> Vec<InodeId> {
        self.reservations.keys().copied().collect()
    }

    /// Returns the record that restores the present reservation, or its absence, for each of `files`.
    pub fn export_reservations(&self, files: &[InodeId]) -> ReservationRecord {
        ReservationRecord(
            files.iter().map(|id| (*id, self.reservations.get(id).copied())).collect(),
        )
    }

    pub fn load_reservations(&mut self, record: ReservationRecord) {
        for (id, reservation) in record.0 {
            self.remove_reservation(id);
            reservation.into_iter().for_each(|it| self.add_reservation(id, it));
        }
    }

    /// Returns whether the reservation of file `id` is that of an exclusive lease.
    pub fn has_exclusive_reservation(&self, id: InodeId) -> bool {
        self.reservations.get(&id).is_some_and(|it| it.holder.is_some())
    }

    /// Returns what the replacement of file `id`, which is `old`, by `new` adds to any ID's usage.
    fn compute_growth(&self, id: InodeId, old: &Inode, new: &Inode) -> Option<Growth> {
        let get_reserved_size = |it: &Inode| it.get_data().map_or(0, |it| it.lease.reserved_size);
        let reserved_size = get_reserved_size(new);
        if new.get_owners() != old.get_owners() {
            // The writers keep their allowance, and their commits are never refused.
            let allowed_size = self.reservations.get(&id).map_or(0, |it| it.size);
            Some(Growth {
                owners: new.get_owners(),
                previous_owners: Some(old.get_owners()),
                bytes: new.get_charged_bytes().max(allowed_size),
                is_inode_added: new.get_charge().is_some(),
                reservation: None,
            })
        } else if new.size > old.size {
            Some(self.compute_file_growth(id, old, new.size))
        } else if reserved_size > old.size.max(get_reserved_size(old)) {
            let reservation = Some((id, reserved_size));
            Some(Growth { reservation, ..self.compute_file_growth(id, old, reserved_size) })
        } else {
            None
        }
    }

    /// Returns the growth from file `id`, which is `inode`, to one of `size` bytes.
    fn compute_file_growth(&self, id: InodeId, inode: &Inode, size: u64) -> Growth {
        let reserved_size = self.reservations.get(&id).map_or(0, |it| it.size);
        Growth {
            owners: inode.get_owners(),
            previous_owners: None,
            bytes: size.saturating_sub(reserved_size.max(inode.get_charged_bytes())),
            is_inode_added: false,
            reservation: None,
        }
    }
}

impl Namespace {
    /// Returns the growth of a change that replaces file `id` by `new`.
    pub(crate) fn plan_growth(
        &mut self,
        id: InodeId,
        new: &Inode,
    ) -> Result<Option<Growth>, ReadError> {
        let old = self.cache.get_value(InodeKey(id))?;
        Ok(old.and_then(|old| self.usage.compute_growth(id, old, new)))
    }

    /// Returns the growth of a `QuotaQuery::ReserveSize`.
    pub fn plan_reservation(
        &mut self,
        id: InodeId,
        generation: FileGeneration,
        size: u64,
    ) -> Result<Growth, ReadError> {
        let inode = self.cache.get_value(InodeKey(id))?;
        let inode = inode.ok_or(Errno::ENOENT)?;
        let lease = inode.get_data().map(|data| &data.lease);
        if !lease.is_some_and(|it| it.generation == generation && it.sharing != Sharing::None) {
            return Err(Errno::ESTALE.into());
        }
        Ok(self.usage.compute_file_growth(id, inode, size))
    }

    /// Counts `size` bytes for the cached file `id`, until its writers can no longer reach that size.
    pub fn reserve_size(&mut self, id: InodeId, size: u64) {
        if let Ok(Some(inode)) = self.cache.get_value(InodeKey(id)) {
            self.usage.insert_reservation(id, inode, size, true, None);
        }
    }

    /// Drops the reservations of lease holders whose open lease has expired, and those of
    /// write-shared files that add nothing to the counters and were not renewed since the previous call.
    /// Returns their files.
    pub fn remove_expired_reservations(&mut self) -> Vec<InodeId> {
        let is_expired = |reservation: &mut Reservation| match reservation.holder {
            Some(holder) => !self.holds.is_holder_alive(holder),
            None if reservation.is_charged && reservation.bytes > 0 => false,
            None => !std::mem::take(&mut reservation.is_renewed),
        };
        let reservations = self.usage.reservations.iter_mut();
        let expired = reservations.filter_map(|(id, it)| is_expired(it).then_some(*id));
        let files = Vec::from_iter(expired);
        files.iter().for_each(|id| _ = self.usage.remove_reservation(*id));
        files
    }
}
