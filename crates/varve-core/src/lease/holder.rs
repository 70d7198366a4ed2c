//! The clients that are attached to this shard, and sets of them.

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use varve_proto::{ClientId, ConnectionGeneration, LeaseKey, MonotonicTime};
use varve_txn::WaiterId;

use super::LeaseTimer;
use crate::ConnectionId;

/// A small number for a holder, so that a set of holders is a bitmap. It is reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct HolderIndex(pub(super) u32);

/// One connection of one client.
pub(super) struct Holder {
    pub(super) connection: ConnectionId,
    pub(super) client: ClientId,
    /// Orders the connections of `client`.
    generation: ConnectionGeneration,
    /// Grants with a lower number went to an earlier holder with the same index.
    pub(super) first_sequence: u64,
    pub(super) is_connected: bool,
    /// The client uses no grant of this connection any more.
    pub(super) has_released: bool,
    /// It has received a grant that path walks do not need, so each renewal registers it.
    pub(super) has_file_leases: bool,
    pub(super) timer: LeaseTimer,
    /// From when on a reply carries a renewal. `NEVER` until the first grant.
    pub(super) renewal_time: MonotonicTime,
    pub(super) confirmed_revocation: u64,
    /// Tasks that wait for the next confirmation.
    pub(super) waiters: Vec<WaiterId>,
    /// The keys for the next revocation of evicted keys.
    pub(super) evicted_keys: Vec<LeaseKey>,
}

#[derive(Default)]
pub(super) struct Holders {
    holders: Slab<Holder>,
    by_connection: FxHashMap<ConnectionId, HolderIndex>,
    /// The latest connection of each client.
    by_client: FxHashMap<ClientId, HolderIndex>,
}

impl Holders {
    pub(super) fn list_clients(&self) -> impl Iterator<Item = ClientId> {
        self.by_client.keys().copied()
    }

    pub(super) fn add_holder(
        &mut self,
        connection: ConnectionId,
        client: ClientId,
        generation: ConnectionGeneration,
        first_sequence: u64,
        timer: LeaseTimer,
    ) {
        let index = self.holders.insert(Holder {
            connection,
            client,
            generation,
            first_sequence,
            is_connected: true,
            has_released: false,
            has_file_leases: false,
            timer,
            renewal_time: MonotonicTime::NEVER,
            confirmed_revocation: first_sequence,
            waiters: Vec::new(),
            evicted_keys: Vec::new(),
        });
        let index = HolderIndex(index as u32);
        self.by_connection.insert(connection, index);
        let known = self.find_by_client(client).and_then(|known| self.get_holder(known));
        if known.is_none_or(|known| known.generation <= generation) {
            self.by_client.insert(client, index);
        }
    }

    /// The client may not know that the connection has ended, so the holder stays until its expiry.
    pub(super) fn mark_disconnected(&mut self, connection: ConnectionId) {
        let Some(index) = self.by_connection.remove(&connection) else { return };
        let holder = &mut self.holders[index.0 as usize];
        holder.is_connected = false;
        holder.timer.suspend_if(|_| true);
        if self.by_client.get(&holder.client) == Some(&index) {
            self.by_client.remove(&holder.client);
        }
    }

    pub(super) fn remove_expired(&mut self, now: MonotonicTime) {
        self.holders.retain(|_, holder| holder.is_connected || now < holder.timer.get_expiry());
    }

    #[inline]
    pub(super) fn find_by_connection(&self, connection: ConnectionId) -> Option<HolderIndex> {
        self.by_connection.get(&connection).copied()
    }

    #[inline]
    pub(super) fn find_by_client(&self, client: ClientId) -> Option<HolderIndex> {
        self.by_client.get(&client).copied()
    }

    #[inline]
    pub(super) fn get_holder(&self, index: HolderIndex) -> Option<&Holder> {
        self.holders.get(index.0 as usize)
    }

    #[inline]
    pub(super) fn get_holder_mut(&mut self, index: HolderIndex) -> Option<&mut Holder> {
        self.holders.get_mut(index.0 as usize)
    }

    pub(super) fn iterate_mut(&mut self) -> impl Iterator<Item = &mut Holder> {
        self.holders.iter_mut().map(|(_, holder)| holder)
    }
}

const MAX_LISTED_COUNT: usize = 4;

/// The holders of one key: a short list without allocation, or else one bit for each.
pub(super) enum HolderSet {
    List(SmallVec<[HolderIndex; MAX_LISTED_COUNT]>),
    Bitmap(fixedbitset::FixedBitSet),
}

impl Default for HolderSet {
    fn default() -> Self {
        Self::List(SmallVec::new())
    }
}

impl HolderSet {
    #[inline]
    pub(super) fn insert(&mut self, holder: HolderIndex) {
        match self {
            Self::List(list) if list.contains(&holder) => {}
            Self::List(list) if list.len() < MAX_LISTED_COUNT => list.push(holder),
            Self::List(list) => {
                let indexes = list.iter().chain([&holder]).map(|holder| holder.0 as usize);
                *self = Self::Bitmap(indexes.collect());
            }
            Self::Bitmap(bitmap) => bitmap.grow_and_insert(holder.0 as usize),
        }
    }

    #[inline]
    pub(super) fn remove(&mut self, holder: HolderIndex) {
        match self {
            Self::List(list) => list.retain(|known| *known != holder),
            Self::Bitmap(bitmap) if bitmap.contains(holder.0 as usize) => {
                bitmap.remove(holder.0 as usize)
            }
            Self::Bitmap(_) => {}
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = HolderIndex> {
        let (list, bitmap) = match self {
            Self::List(list) => (&list[..], None),
            Self::Bitmap(bitmap) => (&[][..], Some(bitmap.ones())),
        };
        let bits = bitmap.into_iter().flatten().map(|index| HolderIndex(index as u32));
        list.iter().copied().chain(bits)
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::Attachment;

    use super::*;
    use crate::lease::timer::GrantLimit;

    #[test]
    fn set_of_3000_holders_takes_one_bit_for_each() {
        let mut set = HolderSet::default();
        (0..3000).chain(0..10).for_each(|index| set.insert(HolderIndex(index)));
        set.remove(HolderIndex(2));
        set.remove(HolderIndex(9000));
        assert!(set.iter().map(|holder| holder.0).eq((0..3000).filter(|&index| index != 2)));
        let HolderSet::Bitmap(bitmap) = set else { panic!("the set is still a list") };
        assert_eq!(size_of_val(bitmap.as_slice()), 376);
    }

    #[test]
    fn late_attach_of_an_older_connection_does_not_replace_the_newer() {
        let mut holders = Holders::default();
        let timer = LeaseTimer::new(
            Attachment { incarnation: Default::default(), connection: 1 },
            GrantLimit::new(varve_proto::limits::LEASE_TERM),
        );
        holders.add_holder(ConnectionId(1), ClientId(7), ConnectionGeneration(2), 0, timer.clone());
        holders.add_holder(ConnectionId(2), ClientId(7), ConnectionGeneration(1), 0, timer);
        holders.mark_disconnected(ConnectionId(2));
        assert_eq!(holders.find_by_client(ClientId(7)), Some(HolderIndex(0)));
    }
}
