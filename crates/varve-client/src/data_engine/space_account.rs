//! A client's grant on one data server, and the part of it that writes have reserved.

use std::time::Duration;

use varve_proto::{DataRequest, MonotonicTime, Space, SpaceGrant};

/// A `RenewGrant` without a reply. The server may have lowered the grant to `retained`.
struct Renewal {
    send_time: MonotonicTime,
    retained: Space,
}

#[derive(Default)]
pub(super) struct SpaceAccount {
    /// False for a client that has not written, and so should hold no space.
    is_active: bool,
    grant: SpaceGrant,
    expiry: MonotonicTime,
    reserved: Space,
    /// The most that was reserved or asked for since the last heartbeat.
    peak_demand: Space,
    renewal: Option<Renewal>,
    periodic_renewal_time: MonotonicTime,
    is_renewal_due: bool,
    /// Since the last heartbeat, a renewal has not raised the grant as far as was needed.
    is_growth_refused: bool,
}

impl SpaceAccount {
    fn get_usable_space(&self, now: MonotonicTime) -> Space {
        match &self.renewal {
            _ if now >= self.expiry => Space::ZERO,
            Some(renewal) => self.grant.space.min(renewal.retained),
            None => self.grant.space,
        }
    }

    pub(super) fn get_unreserved_space(&self, now: MonotonicTime) -> Space {
        self.get_usable_space(now) - self.reserved
    }

    pub(super) fn has_space(&self, cost: Space, now: MonotonicTime) -> bool {
        cost.fits_in(self.get_unreserved_space(now)) && now < self.expiry
    }

    pub(super) fn try_reserve(&mut self, cost: Space, now: MonotonicTime) -> bool {
        if !self.has_space(cost, now) {
            return false;
        }
        self.reserved += cost;
        self.peak_demand = self.peak_demand.max(self.reserved);
        // The grant grows before it is used up, so that a fast writer never waits for it.
        self.is_renewal_due |=
            self.needs_growth() && self.renewal.is_none() && !self.is_growth_refused;
        true
    }

    /// The replies to the writes of `cost` must have been passed to [`Self::update_grant`].
    pub(super) fn release_space(&mut self, cost: Space) {
        assert!(cost.fits_in(self.reserved), "{cost:?} was not reserved");
        self.reserved -= cost;
    }

    fn needs_growth(&self) -> bool {
        !(self.peak_demand + self.peak_demand.divide_by(2)).fits_in(self.grant.space)
    }

    fn get_desired_space(&self) -> Space {
        self.peak_demand.multiply_by(3)
    }

    /// Makes the next renewal ask for at least `cost` beyond the reservations.
    pub(super) fn request_space(&mut self, cost: Space) {
        self.peak_demand = self.peak_demand.max(self.reserved + cost);
        self.is_active = true;
        self.is_renewal_due = true;
    }

    /// An inactive account returns all space that is not reserved.
    pub(super) fn set_active(&mut self, is_active: bool) {
        self.is_renewal_due |= is_active != self.is_active;
        self.is_active = is_active;
    }

    pub(super) fn is_renewal_due(&self) -> bool {
        self.is_renewal_due && self.renewal.is_none()
    }

    pub(super) fn is_renewal_pending(&self) -> bool {
        self.is_renewal_due || self.renewal.is_some()
    }

    pub(super) fn handle_heartbeat(&mut self, idle_grant: Space, now: MonotonicTime) {
        let target = self.get_desired_space().max(idle_grant);
        let is_near_target = self.grant.space.fits_in(target.multiply_by(2))
            && target.fits_in(self.grant.space.multiply_by(2));
        self.is_renewal_due |=
            self.is_active && (!is_near_target || now >= self.periodic_renewal_time);
    }

    /// Starts the period that the next heartbeat ends.
    pub(super) fn reset_demand(&mut self) {
        self.peak_demand = self.reserved;
        self.is_growth_refused = false;
    }

    /// Returns the request to send, if one is due.
    pub(super) fn start_renewal(
        &mut self,
        idle_grant: Space,
        now: MonotonicTime,
    ) -> Option<DataRequest> {
        if !self.is_renewal_due() {
            return None;
        }
        let desired = self.is_active.then(|| self.get_desired_space());
        let target = desired.map_or(self.reserved, |desired| desired.max(idle_grant));
        // A server that was down past the expiry still withholds the space of buffered writes.
        let retained =
            self.get_usable_space(now).min(target).max(self.reserved.min(self.grant.space));
        self.renewal = Some(Renewal { send_time: now, retained });
        self.is_renewal_due = false;
        Some(DataRequest::RenewGrant { retained, desired })
    }

    pub(super) fn finish_renewal(&mut self, grant: SpaceGrant, open_lease_term: Duration) {
        let Some(Renewal { send_time, .. }) = self.renewal.take() else { return };
        self.update_grant(grant);
        self.expiry = send_time + open_lease_term;
        self.periodic_renewal_time = send_time + open_lease_term / 6;
        self.is_growth_refused |= self.needs_growth();
    }

    /// Gives up on the reply to the running renewal, if there is one.
    pub(super) fn abandon_renewal(&mut self) {
        if let Some(Renewal { retained, .. }) = self.renewal.take() {
            self.grant.space = self.grant.space.min(retained);
        }
    }

    pub(super) fn update_grant(&mut self, grant: SpaceGrant) {
        if grant.sequence > self.grant.sequence {
            self.grant = grant;
        }
    }

    /// The grant stays valid, also if the server restarts. The next connection claims it again.
    pub(super) fn handle_disconnection(&mut self) {
        self.abandon_renewal();
        self.grant.sequence = 0;
        self.is_renewal_due = self.is_active;
    }
}
