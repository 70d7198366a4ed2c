//! How long the file is certain to exist, with this client's locks.

use varve_proto::MonotonicTime;

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct OpenLease {
    #[serde(with = "crate::handover::SavedMonotonicTime")]
    expiry: MonotonicTime,
    /// The owner shard has answered a request for the file that was sent at this time.
    #[serde(skip)]
    contact_time: MonotonicTime,
    /// The locks were intact at this `DataState::eviction_count`.
    verified_eviction_count: u64,
    /// The file was reclaimed, or this client lost locks or buffered writes to an eviction.
    is_stale: bool,
}

impl OpenLease {
    pub(super) fn new(expiry: MonotonicTime, eviction_count: u64) -> Self {
        let contact_time = MonotonicTime::default();
        Self { expiry, contact_time, verified_eviction_count: eviction_count, is_stale: false }
    }

    pub(crate) fn get_expiry(&self) -> MonotonicTime {
        self.expiry
    }

    pub(crate) fn get_contact_time(&self) -> MonotonicTime {
        self.contact_time
    }

    pub(crate) fn record_contact(&mut self, send_time: MonotonicTime) {
        self.contact_time = self.contact_time.max(send_time);
    }

    pub(crate) fn lower_expiry(&mut self, expiry: MonotonicTime) {
        self.expiry = self.expiry.min(expiry);
    }

    pub(crate) fn get_verified_eviction_count(&self) -> u64 {
        self.verified_eviction_count
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.is_stale
    }

    pub(super) fn is_valid(&self, now: MonotonicTime, eviction_count: u64) -> bool {
        !self.is_stale && now < self.expiry && self.verified_eviction_count == eviction_count
    }

    /// Records a renewal. A lease that lapsed before `reply_time` is revalidated at its next use.
    pub(crate) fn record_renewal(&mut self, expiry: MonotonicTime, reply_time: MonotonicTime) {
        if reply_time < self.expiry {
            self.expiry = self.expiry.max(expiry);
        }
    }

    /// Records a renewal after which the file existed and had this client's locks.
    pub(crate) fn record_revalidation(&mut self, expiry: MonotonicTime, eviction_count: u64) {
        self.expiry = self.expiry.max(expiry);
        self.verified_eviction_count = self.verified_eviction_count.max(eviction_count);
    }

    pub(super) fn mark_stale(&mut self) {
        self.is_stale = true;
    }
}
