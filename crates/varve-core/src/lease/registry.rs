//! Which clients of an earlier incarnation a change has to wait for.
//!
//! Grants are not logged, so after a restart any key may be leased for one more term. Nearly every
//! change affects a file, an absent name or a stripe. The clients that may hold such *file leases*
//! are therefore logged, and those changes wait only until all of them have attached again.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{ClientId, LogPosition, MonotonicTime};

use crate::LogRecord;
use crate::outbox::Outbox;

/// A client stays registered for this long after its timer has run out, which limits log writes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Registration {
    /// The end of its log record.
    position: LogPosition,
    expiry: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct HolderRegistry {
    registrations: FxHashMap<ClientId, Registration>,
    /// The clients that an earlier incarnation registered, and that have not attached since.
    awaited_clients: FxHashSet<ClientId>,
    earlier_leases_end: MonotonicTime,
}

impl HolderRegistry {
    /// Replays `LogRecord::LeaseHolder`.
    pub(crate) fn apply_record(&mut self, client: ClientId, is_registered: bool) {
        if is_registered {
            self.registrations.insert(client, Registration::default());
        } else {
            self.registrations.remove(&client);
        }
    }

    /// Returns the records that rebuild the registry, for a checkpoint.
    pub(crate) fn export_records(&self) -> impl Iterator<Item = LogRecord> {
        self.registrations
            .keys()
            .map(|&client| LogRecord::LeaseHolder { client, is_registered: true })
    }

    /// Records that leases of earlier incarnations may be in use until `end_time`.
    pub(crate) fn set_earlier_leases_end(&mut self, end_time: MonotonicTime) {
        self.earlier_leases_end = end_time;
        self.awaited_clients = self.registrations.keys().copied().collect();
        self.registrations.values_mut().for_each(|registration| registration.expiry = end_time);
    }

    /// A client attaches only after it has dropped the leases of its previous connection.
    pub(super) fn mark_attached(&mut self, client: ClientId) {
        self.awaited_clients.remove(&client);
    }

    /// Returns until when a change may have to wait, unless it can proceed. Any client may hold the
    /// leases that path walks need.
    #[inline]
    pub(super) fn get_wait_deadline(
        &self,
        affects_path_walks: bool,
        now: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let has_holders = affects_path_walks || !self.awaited_clients.is_empty();
        (has_holders && now < self.earlier_leases_end).then_some(self.earlier_leases_end)
    }

    /// Returns the position through which the log must be durable before `client` may use file
    /// leases until `expiry`.
    #[inline]
    pub(super) fn register_client(
        &mut self,
        client: ClientId,
        expiry: MonotonicTime,
        outbox: &mut Outbox,
    ) -> LogPosition {
        let registration = self.registrations.entry(client).or_insert_with(|| {
            outbox.append_record(&LogRecord::LeaseHolder { client, is_registered: true });
            outbox.request_flush();
            Registration { position: outbox.get_end_position(), expiry }
        });
        registration.expiry = registration.expiry.max(expiry);
        registration.position
    }

    pub(super) fn remove_expired(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        let is_idle = |_: &ClientId, registration: &mut Registration| {
            now >= registration.expiry + IDLE_TIMEOUT
        };
        for (client, _) in self.registrations.extract_if(is_idle) {
            outbox.append_record(&LogRecord::LeaseHolder { client, is_registered: false });
        }
    }
}
