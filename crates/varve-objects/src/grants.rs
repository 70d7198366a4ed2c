//! The space that clients may fill with buffered writes, which no other write can take.
//!
//! A grant bounds the cost of its client's unanswered and unsent writes. Each write consumes it, and
//! it is refilled at once while space is plentiful. Otherwise only its client lowers it, or it
//! expires. Grants grow only while they total under half of the free space.
//!
//! | Grant | Rule |
//! |---|---|
//! | Of an idle writer | At most 32 MiB and 256 inodes, and 1/256 of the free space. Above 64 clients, they share a quarter of it |
//! | Of a busy writer | Three times what it buffers, while all grants total under half of the free space. It returns the excess within 2 s |
//! | Of a client that exits or unmounts | Returns at once |
//! | Of a client that dies or is cut off | Returns after `hold_term_seconds` (60) plus 10% |
//! | After a restart of the server | It withholds the earlier grants, and up to half as much again, for that same time |
//!
//! A write waits up to 2.5 s for the excess. `ENOSPC` can still come while `df` shows other clients'
//! grants as free.
//!
//! A server reserves 1/16 of its file system's bytes and inodes, at most 512 MiB and 1,024, for its own
//! files.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::limits::add_drift_margin;
use varve_proto::{ClientId, DataError, Space, SpaceGrant};

const MAX_IDLE_GRANT: Space = Space { bytes: 32 << 20, object_count: 256 };
/// The grants of idle clients share a quarter of the free space, among at least this many.
const MIN_SHARE_COUNT: u64 = 64;
const EXPIRY_SCAN_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Grant {
    space: Space,
    expiry: Duration,
}

/// All times are uptimes, and each `free` is the disk's current free space.
pub(crate) struct Grants {
    term: Duration,
    grants: FxHashMap<ClientId, Grant>,
    /// The sum of `grants`.
    granted: Space,
    /// What earlier incarnations may have granted, and no client has claimed again.
    inherited: Space,
    /// The cost of the running writes, which `free` may not reflect yet.
    admitted: Space,
    logged_bound: Space,
    last_sequence: u64,
    next_scan_time: Duration,
}

impl Grants {
    pub(crate) fn new(open_lease_term: Duration, logged_bound: Space) -> Self {
        Self {
            term: add_drift_margin(open_lease_term),
            grants: FxHashMap::default(),
            granted: Space::ZERO,
            inherited: logged_bound,
            admitted: Space::ZERO,
            logged_bound,
            last_sequence: 0,
            next_scan_time: Duration::ZERO,
        }
    }

    /// Returns the part of the free space that a write without a grant cannot use.
    pub(crate) fn get_withheld_space(&self) -> Space {
        self.granted + self.inherited + self.admitted
    }

    pub(crate) fn get_idle_grant(&self, free: Space) -> Space {
        free.divide_by(4 * MIN_SHARE_COUNT.max(self.grants.len() as u64)).min(MAX_IDLE_GRANT)
    }

    pub(crate) fn expire_grants(&mut self, now: Duration) {
        if now < self.next_scan_time {
            return;
        }
        self.next_scan_time = now + EXPIRY_SCAN_PERIOD;
        for (_, grant) in self.grants.extract_if(|_, grant| grant.expiry <= now) {
            self.granted -= grant.space;
        }
        if now >= self.term {
            self.inherited = Space::ZERO;
        }
    }

    pub(crate) fn remove_grants(&mut self, holders: &[ClientId]) {
        for grant in holders.iter().filter_map(|holder| self.grants.remove(holder)) {
            self.granted -= grant.space;
        }
    }

    /// See [`varve_proto::DataRequest::RenewGrant`]. The result is valid once the bound from
    /// [`Self::take_new_bound`] is durable.
    pub(crate) fn renew_grant(
        &mut self,
        holder: ClientId,
        retained: Space,
        desired: Option<Space>,
        free: Space,
        now: Duration,
    ) -> SpaceGrant {
        let grant = self.grants.entry(holder).or_insert_with(|| {
            let space = retained.min(self.inherited);
            self.inherited -= space;
            self.granted += space;
            Grant { space, ..Grant::default() }
        });
        grant.expiry = now + self.term;
        self.granted -= grant.space - retained;
        grant.space = grant.space.min(retained);
        let desired = desired.map_or(Space::ZERO, |it| it.max(self.get_idle_grant(free)));
        self.raise_grant(holder, desired, free)
    }

    /// Raises the grant of `holder`, if it has one, as far towards `desired` as is fair.
    fn raise_grant(&mut self, holder: ClientId, desired: Space, free: Space) -> SpaceGrant {
        let withheld = self.get_withheld_space();
        let idle_grant = self.get_idle_grant(free);
        let Some(grant) = self.grants.get_mut(&holder) else { return SpaceGrant::default() };
        let fair_share = (free.divide_by(2) - (withheld - grant.space)).divide_by(2);
        let target = desired.min(fair_share.max(idle_grant));
        let increase = (target - grant.space).min(free - withheld);
        grant.space += increase;
        self.granted += increase;
        self.last_sequence += 1;
        SpaceGrant { sequence: self.last_sequence, space: grant.space }
    }

    /// Returns a bound to log, if the logged one is too low or wastes much space after a restart.
    pub(crate) fn take_new_bound(&mut self) -> Option<Space> {
        let total = self.granted + self.inherited;
        // A margin on top of inherited space would accumulate over restarts.
        let margin = if self.inherited == Space::ZERO { total.divide_by(4) } else { Space::ZERO };
        let is_valid = total.fits_in(self.logged_bound)
            && self.logged_bound.fits_in(total + margin.multiply_by(2));
        (!is_valid).then(|| {
            self.logged_bound = total + margin;
            self.logged_bound
        })
    }

    /// Fails if [`Self::admit_write`] would. Returns the granted space that the write may use.
    pub(crate) fn check_space(
        &self,
        reservation: Option<(ClientId, Space)>,
        cost: Space,
        free: Space,
    ) -> Result<Space, DataError> {
        let (holder, reserved) = reservation.unzip();
        let own_space = holder.and_then(|holder| self.grants.get(&holder)).map(|grant| grant.space);
        // After a restart, a write may overtake the renewal that claims its grant.
        let usable = own_space.unwrap_or(self.inherited).min(reserved.unwrap_or_default());
        let limit = usable + (free - self.get_withheld_space());
        if cost.fits_in(limit) {
            return Ok(usable);
        }
        let idle_total = self.get_idle_grant(free).multiply_by(2 * self.grants.len() as u64);
        let excess = self.granted - own_space.unwrap_or_default() - idle_total;
        let may_fit_soon = cost.fits_in(free.min(limit + excess));
        Err(if may_fit_soon { DataError::SpaceGranted } else { DataError::NoSpace })
    }

    /// Admits a write that allocates `cost`, until [`Self::finish_write`]. `reservation` is a client,
    /// and the part of its grant that the write may use. Returns that client's new grant.
    pub(crate) fn admit_write(
        &mut self,
        reservation: Option<(ClientId, Space)>,
        cost: Space,
        free: Space,
    ) -> Result<SpaceGrant, DataError> {
        let usable = self.check_space(reservation, cost, free)?;
        let available = free - self.get_withheld_space();
        let holder = reservation.map(|(holder, _)| holder);
        let grant = holder.and_then(|holder| self.grants.get_mut(&holder));
        let own_space = grant.as_ref().map_or(Space::ZERO, |grant| grant.space);
        match grant {
            Some(grant) => {
                grant.space -= cost.min(usable);
                self.granted -= cost.min(usable);
            }
            // The claim will include `cost`, so ungranted space goes first.
            None => self.inherited -= cost - available,
        }
        self.admitted += cost;
        Ok(holder.map(|holder| self.raise_grant(holder, own_space, free)).unwrap_or_default())
    }

    pub(crate) fn finish_write(&mut self, cost: Space) {
        assert!(cost.fits_in(self.admitted), "{cost:?} was not admitted");
        self.admitted -= cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN_LEASE_TERM: Duration = Duration::from_secs(60);

    /// Fills the disk with writes of `cost`, and returns their count.
    fn fill_disk(
        grants: &mut Grants,
        holder: Option<ClientId>,
        cost: Space,
        free: &mut Space,
    ) -> u64 {
        let mut write_count = 0;
        while grants.admit_write(holder.map(|holder| (holder, cost)), cost, *free).is_ok() {
            assert!(cost.fits_in(*free), "{cost:?} was admitted with {free:?} free");
            *free -= cost;
            grants.finish_write(cost);
            write_count += 1;
        }
        write_count
    }

    #[test]
    fn grants_of_3000_clients_survive_a_restart_and_a_full_disk() {
        for cost in [Space { bytes: 1 << 20, object_count: 0 }, Space { bytes: 0, object_count: 1 }]
        {
            let capacity = Space { bytes: 100 << 30, object_count: 100_000 };
            let mut free = capacity;
            let mut grants = Grants::new(OPEN_LEASE_TERM, Space::ZERO);
            let mut bounds = Vec::new();
            let mut request_grant = |index| {
                let desired = Some(if index % 100 == 0 { capacity } else { Space::ZERO });
                let grant =
                    grants.renew_grant(ClientId(index), Space::ZERO, desired, free, Duration::ZERO);
                // The client returns the excess at a heartbeat after all have connected.
                let retained = if index % 100 == 0 { grant.space } else { free.divide_by(12_000) };
                let grant =
                    grants.renew_grant(ClientId(index), retained, None, free, Duration::ZERO);
                bounds.extend(grants.take_new_bound());
                grant.space
            };
            let spaces = Vec::from_iter((0..3000).map(&mut request_grant));
            assert!(spaces.iter().all(|space| cost.fits_in(*space)));
            assert!(bounds.len() < 20, "{} bounds were logged", bounds.len());

            let mut grants = Grants::new(OPEN_LEASE_TERM, *bounds.last().unwrap());
            assert!(fill_disk(&mut grants, None, cost, &mut free) > 0);
            for (index, space) in (0..).zip(spaces) {
                let holder = ClientId(index);
                if index % 2 == 0 {
                    let grant = grants.renew_grant(holder, space, None, free, OPEN_LEASE_TERM);
                    assert_eq!(grant.space, space);
                }
                grants.admit_write(Some((holder, space)), space, free).unwrap();
                assert!(space.fits_in(free));
                free -= space;
                grants.finish_write(space);
            }
        }
    }

    #[test]
    fn space_of_unresponsive_clients_returns_after_the_open_lease_term() {
        let cost = Space { bytes: 1 << 20, object_count: 0 };
        let mut free = cost.multiply_by(1000);
        let mut grants = Grants::new(OPEN_LEASE_TERM, cost.multiply_by(100));
        let grant =
            grants.renew_grant(ClientId(1), Space::ZERO, Some(free), free, OPEN_LEASE_TERM / 2);
        assert_eq!(grant.space, cost.multiply_by(200));
        for (seconds, expected_count) in [(65, 700), (66, 100), (95, 0), (96, 200)] {
            grants.expire_grants(Duration::from_secs(seconds));
            assert_eq!(fill_disk(&mut grants, None, cost, &mut free), expected_count);
        }
    }

    #[test]
    fn sole_writer_can_use_all_space() {
        let cost = Space { bytes: 1 << 20, object_count: 1 };
        let mut free = cost.multiply_by(1000);
        let mut grants = Grants::new(OPEN_LEASE_TERM, Space::ZERO);
        grants.renew_grant(ClientId(1), Space::ZERO, Some(free), free, Duration::ZERO);
        assert_eq!(fill_disk(&mut grants, Some(ClientId(1)), cost, &mut free), 1000);
        assert_eq!(grants.get_withheld_space(), Space::ZERO);
    }
}
