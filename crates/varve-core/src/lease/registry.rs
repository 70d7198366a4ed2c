//! Which clients of an earlier incarnation a change has to wait for.
//!
//! Grants are not logged, so after a restart any key may be leased for one more term. Nearly every
//! change affects a file, an absent name or a stripe. The clients that may hold such *file leases*
//! are therefore logged, and those changes wait only until all of them have attached again.
//!
//! A replicated shard logs none: its next leader waits for the end of all earlier leases.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{ClientId, LogPosition, MonotonicTime};

use super::holder::{Holder, Holders};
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
    is_disabled: bool,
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

    /// Records that this incarnation, and each later one, starts after all earlier leases have ended.
    pub(crate) fn disable_registration(&mut self) {
        self.set_earlier_leases_end(MonotonicTime::default());
        self.is_disabled = true;
    }

    #[inline]
    pub(crate) fn is_disabled(&self) -> bool {
        self.is_disabled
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

    /// Returns the position through which the log must be durable before `holder` may use file
    /// leases.
    #[inline]
    pub(super) fn register_holder(&mut self, holder: &Holder, outbox: &mut Outbox) -> LogPosition {
        if self.is_disabled {
            return LogPosition(0);
        }
        let client = holder.client;
        let registration = self.registrations.entry(client).or_insert_with(|| {
            outbox.append_record(&LogRecord::LeaseHolder { client, is_registered: true });
            outbox.request_flush();
            Registration { position: outbox.get_end_position(), ..Registration::default() }
        });
        // New grants wait for the registration themselves, but a renewal would revive earlier ones.
        holder.timer.resume_after(registration.position);
        registration.position
    }

    /// Call it before any of `holders` is removed, because only it reads their timers.
    pub(super) fn remove_expired(
        &mut self,
        holders: &mut Holders,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        let is_idle_since = |expiry| now >= expiry + IDLE_TIMEOUT;
        for holder in holders.iterate_mut().filter(|holder| holder.has_file_leases) {
            if !self.is_disabled
                && let Some(registration) = self.registrations.get_mut(&holder.client)
            {
                registration.expiry =
                    registration.expiry.max(holder.timer.suspend_if(is_idle_since));
            }
        }
        let is_idle =
            |_: &ClientId, registration: &mut Registration| is_idle_since(registration.expiry);
        for (client, _) in self.registrations.extract_if(is_idle) {
            outbox.append_record(&LogRecord::LeaseHolder { client, is_registered: false });
        }
    }
}
