//! Reservations of the space that data servers have granted. A write may be buffered only with one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use smallvec::SmallVec;
use varve_proto::{CopyId, DATA_BLOCK_BYTES, DataServerId, DataState, Space};

use super::DataEngine;
use super::object_write::split_into_units;
use super::space_account::SpaceAccount;

/// After this time without a grant, a write goes to its servers, which finds an unresponsive one.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(500);

struct CopyReservation {
    copy: CopyId,
    space_account: Arc<Mutex<SpaceAccount>>,
    space: Space,
}

impl Drop for CopyReservation {
    fn drop(&mut self) {
        self.space_account.lock().release_space(self.space);
    }
}

/// The space of some writes to one file. It must be kept until their servers have replied.
#[derive(Default)]
pub(crate) struct SpaceReservation {
    copies: Vec<CopyReservation>,
    /// The layout's revision, and the end of the latest write's last block. Small sequential writes
    /// share that block.
    last_block: Option<(u64, u64)>,
}

impl std::fmt::Debug for SpaceReservation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_map().entries(self.copies.iter().map(|it| (it.copy, it.space))).finish()
    }
}

impl SpaceReservation {
    /// Adds the space of a write to the file offsets `range` on all copies, or on none. Only the
    /// servers know the holes, so an overwrite needs space too.
    pub(crate) fn try_extend(
        &mut self,
        engine: &DataEngine,
        data: &DataState,
        range: Range<u64>,
    ) -> bool {
        if data.layout.is_empty() {
            return false;
        }
        let first_block =
            (data.layout.revision, (range.start + 1).next_multiple_of(DATA_BLOCK_BYTES));
        let costs = self.compute_costs(data, range.clone(), self.last_block == Some(first_block));
        let reserve_cost =
            |(copy, cost): &&(CopyId, Space)| self.try_add_copy(engine, *copy, *cost);
        let reserved_count = costs.iter().take_while(reserve_cost).count();
        if reserved_count == costs.len() {
            self.last_block = Some((first_block.0, range.end.next_multiple_of(DATA_BLOCK_BYTES)));
            return true;
        }
        for (copy, cost) in &costs[..reserved_count] {
            let entry = self.copies.iter_mut().find(|it| it.copy == *copy).expect("it was added");
            entry.space -= *cost;
            entry.space_account.lock().release_space(*cost);
        }
        false
    }

    /// Returns the part of the grant that a request of `bytes` to `copy` may use. If `self` does not
    /// cover the copy, that is what the returned reservation could get: no other write can use it.
    pub(super) fn reserve_for_request(
        &self,
        engine: &DataEngine,
        data: &DataState,
        copy: CopyId,
        bytes: u64,
    ) -> (Space, Self) {
        let mut reservation = Self::default();
        let mut cost = compute_first_cost(data, copy, bytes);
        if !self.covers_copy(copy) {
            let now = engine.get_time();
            cost =
                cost.min(engine.update_link(copy.server, |it| {
                    it.space_account.lock().get_unreserved_space(now)
                }));
            if !reservation.try_add_copy(engine, copy, cost) {
                cost = Space::ZERO;
            }
        }
        (cost, reservation)
    }

    fn try_add_copy(&mut self, engine: &DataEngine, copy: CopyId, cost: Space) -> bool {
        let index = self.copies.iter().position(|it| it.copy == copy).unwrap_or_else(|| {
            let space_account = engine.update_link(copy.server, |link| link.space_account.clone());
            self.copies.push(CopyReservation { copy, space_account, space: Space::ZERO });
            self.copies.len() - 1
        });
        let entry = &mut self.copies[index];
        let mut space_account = entry.space_account.lock();
        if !space_account.try_reserve(cost, engine.get_time()) {
            return false;
        }
        entry.space += cost;
        if space_account.is_renewal_due() {
            drop(space_account);
            engine.update_space_account(copy.server, |_| ());
        }
        true
    }

    /// Returns false for a copy that was added after the writes.
    pub(crate) fn covers_copy(&self, copy: CopyId) -> bool {
        self.copies.iter().any(|it| it.copy == copy && it.space != Space::ZERO)
    }

    /// Returns what a write to `range` adds for each copy that it touches.
    fn compute_costs(
        &self,
        data: &DataState,
        range: Range<u64>,
        has_first_block: bool,
    ) -> SmallVec<[(CopyId, Space); 4]> {
        let mut costs = SmallVec::<[(CopyId, Space); 4]>::new();
        let start = range.start - range.start % DATA_BLOCK_BYTES;
        for (offset, length) in
            split_into_units(start, range.end.next_multiple_of(DATA_BLOCK_BYTES))
        {
            let reserved_bytes = u64::from(has_first_block && offset == start) * DATA_BLOCK_BYTES;
            let bytes = length as u64 - reserved_bytes;
            for copy in &data.layout.stripes[data.layout.locate_offset(offset).0].copies {
                let copy = copy.get_id();
                match costs.iter_mut().find(|(listed, _)| *listed == copy) {
                    Some((_, cost)) => cost.bytes += bytes,
                    None if self.covers_copy(copy) => {
                        costs.push((copy, Space { bytes, object_count: 0 }))
                    }
                    None => costs.push((copy, compute_first_cost(data, copy, bytes))),
                }
            }
        }
        costs
    }
}

/// Returns the cost of `bytes`, and of the object of `copy` if that may not exist.
pub(super) fn compute_first_cost(data: &DataState, copy: CopyId, bytes: u64) -> Space {
    Space { bytes, object_count: data.copy_versions.get_version(copy).is_none().into() }
}

impl DataEngine {
    /// Also sends the renewal that is due afterwards.
    fn update_space_account(&self, server: DataServerId, update: impl FnOnce(&mut SpaceAccount)) {
        self.update_link(server, |link| {
            update(&mut link.space_account.lock());
            link.send_due_renewal(&*self.driver);
        });
    }

    /// Asks `servers` for grants without waiting, so that the first write finds them.
    pub(crate) fn request_initial_grants(&self, servers: impl Iterator<Item = DataServerId>) {
        for server in servers {
            self.update_space_account(server, |space_account| space_account.set_active(true));
        }
    }

    /// Asks for the space of a write to the file offsets `range`. Returns whether it is available.
    pub(crate) async fn wait_for_grants(&self, data: &DataState, range: Range<u64>) -> bool {
        if data.layout.is_empty() {
            return false;
        }
        let mut costs = std::collections::BTreeMap::<DataServerId, Space>::new();
        for (copy, cost) in SpaceReservation::default().compute_costs(data, range, false) {
            *costs.entry(copy.server).or_default() += cost;
        }
        let wait_for_grant = async |(server, cost): (DataServerId, Space)| {
            let space_account = self.update_link(server, |link| link.space_account.clone());
            let has_space = || space_account.lock().has_space(cost, self.get_time());
            if !has_space() {
                self.update_space_account(server, |space_account| {
                    space_account.request_space(cost)
                });
                self.wait_for_renewals(server).await;
            }
            has_space()
        };
        join_all(Vec::from_iter(costs.into_iter().map(wait_for_grant))).await.iter().all(|it| *it)
    }

    /// Returns the space that is not reserved, which would otherwise be withheld for an open lease term.
    pub(crate) async fn release_grants(&self) {
        let mut servers = Vec::new();
        for link in self.links.lock().iter_mut().filter(|link| link.get_status().is_ok()) {
            link.space_account.lock().set_active(false);
            link.send_due_renewal(&*self.driver);
            servers.push(self.wait_for_renewals(link.id.server));
        }
        join_all(servers).await;
    }

    /// Waits for the running renewal and the next, unless `server` is unreachable.
    async fn wait_for_renewals(&self, server: DataServerId) {
        let deadline = self.get_time() + RENEWAL_TIMEOUT;
        self.wait_for_first_attempt(server, RENEWAL_TIMEOUT).await;
        for _ in 0..2 {
            let reply = self.update_link(server, |link| {
                let is_pending =
                    link.get_status().is_ok() && link.space_account.lock().is_renewal_pending();
                is_pending.then(|| link.renewal_ends.clone().notified_owned())
            });
            let Some(reply) = reply else { return };
            self.run_until(deadline, reply).await;
        }
    }
}
