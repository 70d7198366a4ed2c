//! Leases on entries, inodes and stripes.
//!
//! A client uses a grant only while its timer for this shard runs. A renewal of that timer counts
//! only once the client has applied all earlier revocations. A revocation is therefore complete
//! when the client confirms it, or when the timer that the client had at that moment has run out.
//!
//! A client answers a read itself while it holds leases on every key that the read depends on.
//!
//! | Key | Covers | Revoked by |
//! |---|---|---|
//! | Entry | What a name names, or its absence | A change of that name |
//! | Inode | A file's attributes, link target and data state; a directory's owner and mode; ACLs; extended attributes of up to 1 KiB | Any change of the file; chmod, chown, a changed extended attribute or rmdir of the directory |
//! | Stripe | All names and attributes of one stripe | Any change in the stripe |
//!
//! A lookup needs the entry and the directory's inode, or the stripe. A directory's stat or listing
//! needs all its stripes. Any stripe's server grants a directory's inode. A file that has a writer is
//! granted only to the holder of its exclusive lease.
//!
//! **Timers.** A client has one timer per shard, and uses that shard's leases only while it runs: for 1
//! s from the send time of a request, on `CLOCK_BOOTTIME`, and never beyond the shard's own leader
//! lease. Leases survive a lapse of the timer. They end with the client's channel to the shard, and so
//! with the shard's incarnation. On its next channel, the client asks in one request for new grants of
//! the 64 keys that it has used last, within 20 s.
//!
//! | Renewal | Covers |
//! |---|---|
//! | With any reply | All shards of that server, and the participants of a change |
//! | With the reply to a change | Other servers whose leases the client has used in the second half of their term. The replying server fetches these during the commit |
//! | With the answer to a probe | All shards of that server. A hit sends a probe two round trips, and at least 60 ms, before the timer ends, unless a round trip takes over 125 ms. Reads under a lapsed timer share one probe |
//!
//! **Grants.** A read grants the keys that it reads. A change grants the keys that it writes, with
//! their new values, and mkdir grants the new directory. A participant's grant travels with its vote, and
//! the coordinator relays it only on commit. The grant of a stat's remote inode travels with the reply.
//! A server grants no key that another transaction has locked, and only to a client that is connected
//! to it. A reply that is repeated for a duplicate grants nothing.
//!
//! **Revocations.** Before a server locks a key, it revokes its leases. It waits for each holder's
//! confirmation, or until 1.1 s after that holder's last renewal. A participant waits for about 20 ms
//! and then refuses the transaction, so an unresponsive client keeps no key locked. A change names the
//! client's own grants that it affects. The client stops using those, and the servers need not revoke
//! them.
//!
//! A server numbers its grants and revocations from one counter. A grant that arrives after a
//! revocation with a higher number is void. A renewal counts only if the client has applied all
//! revocations before it.
//!
//! Grants are not logged. With replicas, a new leader waits until all earlier leases have ended.
//! Without them, a change that moves or removes a directory, or changes its inode, waits 1.1 s after a
//! restart, and `registry` has the rule for other changes. Reads do not wait.

mod contention;
mod grant;
mod holder;
mod registry;
mod relay;
mod restore;
mod table;
mod timer;

use std::collections::VecDeque;
use std::time::Duration;

use varve_namespace::Action;
use varve_proto::limits::add_drift_margin;
use varve_proto::{
    Attachment, ClientId, ConnectionGeneration, Grant, GrantId, LeaseKey, LeaseUpdate,
    MonotonicTime, Revocation, ShardId, ShardIncarnation, ShardMessage, TimerRenewal,
};
use varve_txn::coverage::record_mark;
use varve_txn::{PrefetchStage, SendPolicy, WaiterId};

use self::contention::{Contention, MIN_BACKOFF, PendingRevocation};
pub(crate) use self::grant::GrantBuilder;
use self::holder::{Holder, HolderIndex, Holders};
use self::registry::HolderRegistry;
pub(crate) use self::relay::EncodedLeaseUpdate;
pub(crate) use self::restore::RestoreTask;
use self::table::GrantTable;
use self::timer::GrantLimit;
pub use self::timer::LeaseTimer;
use crate::outbox::Outbox;
use crate::{ConnectionId, ProtocolError, TransactionRecord};

/// A reply without grants carries a renewal if the last one is this old.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
/// How often a change checks whether the clients of an earlier incarnation have attached.
const ATTACH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Evicted keys are revoked in batches of this fraction of the capacity, so that a client gets
/// few messages.
const EVICTION_BATCH_DIVISOR: usize = 16;

/// When to check a revocation again: at `deadline`, or when `holder` confirms one.
pub(crate) struct RevocationWait {
    pub(crate) deadline: MonotonicTime,
    /// `None` while the shard waits for the leases of an earlier incarnation.
    pub(crate) send_time: Option<MonotonicTime>,
    holder: Option<HolderIndex>,
}

pub(crate) struct Leases {
    shard: ShardId,
    incarnation: ShardIncarnation,
    /// The number of the latest grant or revocation.
    last_sequence: u64,
    holders: Holders,
    /// The timers of new holders, which the host has not taken yet.
    new_timers: Vec<(ConnectionId, LeaseTimer)>,
    table: GrantTable,
    contention: Contention,
    /// Evicted keys that are not revoked yet, counted once for each holder.
    eviction_batch_size: usize,
    pub(crate) registry: HolderRegistry,
    grant_limit: GrantLimit,
    revocation_count: u64,
}

impl Holder {
    /// Returns whether the holder may use a key whose latest grant is `last_sequence`.
    fn may_hold_grant(&self, last_sequence: u64) -> bool {
        !self.has_released && self.first_sequence <= last_sequence
    }

    fn release_all(&mut self, woken: &mut VecDeque<WaiterId>) {
        self.has_released = true;
        woken.extend(self.waiters.drain(..));
    }

    /// Returns until when the holder may use its leases without applying `revocation`, which needs a
    /// confirmation only before that time.
    fn send_revocation(
        &self,
        mut revocation: Revocation,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> MonotonicTime {
        let expiry = self.timer.record_revocation(revocation.sequence);
        revocation.needs_confirmation &= now < expiry;
        outbox.send_to_client(
            self.connection,
            &ShardMessage::Revoke(revocation),
            SendPolicy::Immediate,
        );
        expiry
    }
}

impl Leases {
    /// `capacity` is the count of granted keys above which some are evicted.
    pub(crate) fn new(capacity: usize, term: Duration) -> Self {
        Self {
            shard: ShardId::default(),
            incarnation: ShardIncarnation(0),
            last_sequence: 0,
            holders: Holders::default(),
            new_timers: Vec::new(),
            table: GrantTable::new(capacity),
            contention: Contention::default(),
            eviction_batch_size: 0,
            registry: HolderRegistry::default(),
            grant_limit: GrantLimit::new(term),
            revocation_count: 0,
        }
    }

    pub(crate) fn start_incarnation(&mut self, shard: ShardId, incarnation: ShardIncarnation) {
        assert_eq!(self.last_sequence, 0, "a client has attached in the previous incarnation");
        self.shard = shard;
        self.incarnation = incarnation;
    }

    /// Makes changes wait for the timers that an earlier incarnation may have renewed until `now`.
    pub(crate) fn wait_for_earlier_leases(&mut self, now: MonotonicTime) {
        self.registry.set_earlier_leases_end(now + add_drift_margin(self.grant_limit.term));
    }

    pub(crate) fn set_leader_lease(&mut self, deadline: MonotonicTime) {
        self.grant_limit.set_time(deadline);
    }

    pub(crate) fn get_leader_lease_end(&self) -> MonotonicTime {
        self.grant_limit.get_time()
    }

    pub(crate) fn get_revocation_count(&self) -> u64 {
        self.revocation_count
    }

    #[inline]
    pub(crate) fn prefetch_key(&self, key: LeaseKey, stage: PrefetchStage) {
        self.table.prefetch_key(key, stage);
    }

    pub(crate) fn get_key_count(&self) -> usize {
        self.table.get_key_count()
    }

    pub(crate) fn attach_client(
        &mut self,
        connection: ConnectionId,
        client: ClientId,
        generation: ConnectionGeneration,
        outbox: &mut Outbox,
    ) -> Result<(), ProtocolError> {
        if self.find_holder(connection).is_some() {
            return Err(ProtocolError::Invalid("a connection sent Attach twice"));
        }
        self.registry.mark_attached(client);
        let first_sequence = self.allocate_sequence();
        let attachment = Attachment { incarnation: self.incarnation, connection: connection.0 };
        let timer = LeaseTimer::new(attachment, self.grant_limit.clone());
        self.new_timers.push((connection, timer.clone()));
        self.holders.add_holder(connection, client, generation, first_sequence, timer);
        outbox.send_to_client(
            connection,
            &ShardMessage::Attached(attachment),
            SendPolicy::Immediate,
        );
        Ok(())
    }

    pub(crate) fn pop_new_timer(&mut self) -> Option<(ConnectionId, LeaseTimer)> {
        self.new_timers.pop()
    }

    /// Ends the leases of an attachment that its client has replaced.
    pub(crate) fn release_attachment(
        &mut self,
        attachment: Attachment,
        woken: &mut VecDeque<WaiterId>,
    ) {
        let connection = ConnectionId(attachment.connection);
        if attachment.incarnation == self.incarnation
            && let Some(holder) =
                self.holders.iterate_mut().find(|holder| holder.connection == connection)
        {
            holder.release_all(woken);
        }
    }

    pub(crate) fn mark_disconnected(&mut self, connection: ConnectionId) {
        self.holders.mark_disconnected(connection);
    }

    /// Returns `None` if `connection` has ended or has not attached.
    #[inline]
    fn find_holder(&self, connection: ConnectionId) -> Option<HolderIndex> {
        self.holders.find_by_connection(connection)
    }

    /// Returns the latest connection of `client`, unless it has ended.
    #[inline]
    pub(crate) fn find_connection(&self, client: ClientId) -> Option<ConnectionId> {
        Some(self.holders.get_holder(self.holders.find_by_client(client)?)?.connection)
    }

    /// Returns the open connections of the clients for which `is_selected` holds.
    pub(crate) fn find_connections(
        &mut self,
        is_selected: impl Fn(ClientId) -> bool,
    ) -> Vec<ConnectionId> {
        let holders = self.holders.iterate_mut();
        let holders = holders.filter(|holder| holder.is_connected && is_selected(holder.client));
        holders.map(|holder| holder.connection).collect()
    }

    pub(crate) fn list_clients(&self) -> impl Iterator<Item = ClientId> {
        self.holders.list_clients()
    }

    #[inline]
    pub(crate) fn find_client(&self, connection: ConnectionId) -> Option<ClientId> {
        Some(self.holders.get_holder(self.find_holder(connection)?)?.client)
    }

    /// Like [`Self::find_client`], if the client may have leases on files.
    pub(crate) fn find_file_lease_holder(&self, connection: ConnectionId) -> Option<ClientId> {
        let holder = self.holders.get_holder(self.find_holder(connection)?)?;
        (holder.has_file_leases && !holder.has_released).then_some(holder.client)
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    #[inline]
    fn is_renewal_due(&self, index: HolderIndex, now: MonotonicTime) -> bool {
        self.holders.get_holder(index).is_some_and(|holder| now >= holder.renewal_time)
    }

    /// Records `grants`, and renews the holder's timer for at most `term`. Also returns when the
    /// update may be sent, as far as the registry is concerned.
    fn create_update(
        &mut self,
        index: HolderIndex,
        grants: Vec<Grant>,
        term: Duration,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> (LeaseUpdate, SendPolicy) {
        let sequence = self.allocate_sequence();
        for grant in &grants {
            self.table.add_grant(grant.get_key(), index, sequence);
        }
        let holder = self.holders.get_holder_mut(index).expect("the holder is connected");
        let TimerRenewal { attachment, last_revocation, term_milliseconds } =
            holder.timer.renew_from_shard(now, term);
        if !grants.is_empty() || holder.renewal_time != MonotonicTime::NEVER {
            holder.renewal_time =
                now + RENEWAL_INTERVAL.min(Duration::from_millis(term_milliseconds.into()));
        }
        holder.has_file_leases |= !grants.iter().all(Grant::is_for_path_walks);
        let mut policy = SendPolicy::Immediate;
        if holder.has_file_leases {
            let position = self.registry.register_holder(holder, outbox);
            policy = outbox.get_send_policy(position);
        }
        let update = LeaseUpdate {
            shard: self.shard,
            attachment,
            sequence,
            last_revocation,
            term_milliseconds,
            grants,
        };
        (update, policy)
    }

    /// Forgets those of `grants` that this shard has made in its current incarnation.
    #[inline]
    pub(crate) fn release_grants(&mut self, grants: &[GrantId]) {
        for grant in grants {
            if grant.shard == self.shard && grant.incarnation == self.incarnation {
                self.table.release_grant(grant.key, grant.sequence);
            }
        }
    }

    pub(crate) fn confirm_revocation(
        &mut self,
        connection: ConnectionId,
        sequence: u64,
        woken: &mut VecDeque<WaiterId>,
    ) {
        if let Some(holder) = self.find_holder_mut(connection) {
            holder.confirmed_revocation = sequence.min(holder.timer.get_last_revocation());
            woken.extend(holder.waiters.drain(..));
        }
    }

    pub(crate) fn release_all(&mut self, connection: ConnectionId, woken: &mut VecDeque<WaiterId>) {
        if let Some(holder) = self.find_holder_mut(connection) {
            holder.release_all(woken);
        }
    }

    fn find_holder_mut(&mut self, connection: ConnectionId) -> Option<&mut Holder> {
        self.holders.get_holder_mut(self.find_holder(connection)?)
    }

    pub(crate) fn add_waiter(&mut self, wait: &RevocationWait, waiter: WaiterId) {
        if let Some(holder) = wait.holder.and_then(|index| self.holders.get_holder_mut(index)) {
            holder.waiters.push(waiter);
        }
    }

    /// Revokes the leases that `record` invalidates on this shard. Returns `None` when none is left.
    #[inline]
    pub(crate) fn revoke_for_record(
        &mut self,
        record: &TransactionRecord,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> Option<RevocationWait> {
        let mut wait = None;
        let actions = record.iterate_updates(self.shard);
        let affects_path_walks = record.iterate_updates(self.shard).any(Action::affects_path_walks);
        for key in actions.flat_map(|action| action.get_revoked_leases()).flatten() {
            if let Some(deadline) = self.registry.get_wait_deadline(affects_path_walks, now) {
                record_mark("waited_for_earlier_leases");
                let deadline = deadline.min(now + ATTACH_POLL_INTERVAL);
                return Some(RevocationWait { deadline, send_time: None, holder: None });
            }
            self.revoke_key(key, now, outbox);
            if let Some(pending) = self.contention.record_change(key, &self.holders, now) {
                wait = Some(RevocationWait {
                    // Each attempt prolongs the backoff.
                    deadline: pending.expiry.min(now + MIN_BACKOFF / 2),
                    send_time: Some(pending.send_time),
                    holder: Some(pending.holder),
                });
            }
        }
        wait
    }

    #[inline]
    pub(crate) fn revoke_key(&mut self, key: LeaseKey, now: MonotonicTime, outbox: &mut Outbox) {
        let Some(granted) = self.table.remove_key(key) else { return };
        let sequence = self.allocate_sequence();
        let mut pending = Vec::new();
        for index in granted.holders.iter() {
            let Some(holder) = self.holders.get_holder_mut(index) else { continue };
            if !holder.may_hold_grant(granted.last_sequence) {
                continue;
            }
            // A client whose timer has run out is told too, because it may renew the timer.
            let revocation = Revocation {
                incarnation: self.incarnation,
                sequence,
                keys: vec![key],
                needs_confirmation: true,
            };
            let expiry = holder.send_revocation(revocation, now, outbox);
            self.revocation_count += 1;
            if now < expiry {
                pending.push(PendingRevocation { holder: index, sequence, send_time: now, expiry });
            }
        }
        if !pending.is_empty() {
            self.contention.add_revocations(key, pending, now);
        }
    }

    /// Does a bounded amount of eviction. Each grant calls it.
    #[inline]
    fn evict_keys(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        self.table.remove_evicted_keys(now);
        self.table.select_evicted_keys(|key, granted| {
            for index in granted.holders.iter() {
                self.eviction_batch_size += 1;
                if let Some(holder) = self.holders.get_holder_mut(index)
                    && holder.may_hold_grant(granted.last_sequence)
                {
                    holder.evicted_keys.push(key);
                }
            }
        });
        if self.eviction_batch_size > self.table.get_capacity() / EVICTION_BATCH_DIVISOR {
            self.revoke_evicted_keys(now, outbox);
        }
    }

    fn revoke_evicted_keys(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        record_mark("leases_evicted");
        let sequence = self.allocate_sequence();
        let mut removal_time = now + add_drift_margin(self.grant_limit.term);
        for holder in self.holders.iterate_mut().filter(|holder| !holder.evicted_keys.is_empty()) {
            let keys = std::mem::take(&mut holder.evicted_keys);
            let revocation = Revocation {
                incarnation: self.incarnation,
                sequence,
                keys,
                needs_confirmation: false,
            };
            // The host may have renewed the timer after `now`.
            removal_time = removal_time.max(holder.send_revocation(revocation, now, outbox));
        }
        self.table.mark_batch_revoked(removal_time);
        self.eviction_batch_size = 0;
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        self.registry.remove_expired(&mut self.holders, now, outbox);
        self.holders.remove_expired(now);
        self.contention.remove_expired(&self.holders, now);
    }
}
