//! Changes that an administrator makes: repairs, and the replacement of a peer's lost disk.

use serde::{Deserialize, Serialize};
use varve_namespace::{Action, Step, Stripe, ValidationContext};
use varve_proto::{Credentials, LogPosition, Name, Node, ServerId};
use varve_txn::{EngineRecord, SettledRange};

use crate::{LogRecord, LogVersion, Server, TransactionRecord};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RepairStatus {
    Applied,
    /// The precondition does not hold.
    Refused,
    /// A lock, a lease or a store read is in the way. Try again shortly.
    Pending,
}

/// The identity of a disk that takes the place of a lost one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// A random number that the new disk records as its first incarnation.
    pub incarnation: u64,
    /// Above every sequence number and session number of the lost disk.
    pub first_sequence: u64,
}

impl Replacement {
    pub(crate) fn get_mark(&self) -> LogVersion {
        LogVersion { incarnation: self.incarnation, position: LogPosition::default() }
    }

    /// Returns the record that makes a server forget the lost disk's transactions.
    pub(crate) fn create_settled_record(&self, server: ServerId) -> LogRecord {
        let announcement =
            SettledRange { start: 0, end: self.first_sequence, exceptions: Vec::new() };
        LogRecord::Engine(EngineRecord::Settled { coordinator: server, announcement })
    }
}

/// The surviving replica of the root. With it, a replaced server answers root lookups correctly.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootCopy {
    pub stripe: Stripe,
    /// The entries that are not inline, in `Name` order.
    pub entries: Vec<(Name, Node)>,
}

/// What a surviving server knows of a lost one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostPeerStatus {
    pub is_connected: bool,
    /// Transactions without an outcome for which the lost server is an acceptor.
    pub undecided_count: u64,
    /// Above every sequence number of the lost server that this one has seen.
    pub sequence_bound: u64,
}

impl Server {
    /// Makes the log due for a flush, and returns the position that [`Self::is_log_durable`] awaits.
    pub fn request_log_flush(&mut self) -> LogPosition {
        self.outbox.request_flush();
        self.outbox.get_end_position()
    }

    pub fn is_log_durable(&self, position: LogPosition) -> bool {
        self.outbox.get_durable_position() >= position
    }

    /// Commits `action` on this server alone, as root. The caller waits for the log afterwards.
    pub fn attempt_repair(&mut self, action: &Action) -> RepairStatus {
        let step = Step { servers: self.id.into(), action: action.clone(), expected_errno: None };
        let record = TransactionRecord {
            header: self.create_local_header(),
            time: self.now.wall,
            age: 0,
            request: None,
            caller: Credentials::default(),
            steps: vec![step],
        };
        let (locks, now) = (record.collect_locks(self.id), self.now.monotonic);
        if !self.is_accepting_client_frames() || self.locks.find_conflict(&locks, now).is_some() {
            return RepairStatus::Pending;
        }
        let context = ValidationContext { caller: &record.caller, is_full: false };
        match self.namespace.validate_step(&record.steps[0], context) {
            Ok(None) => {}
            Ok(Some(_)) => return RepairStatus::Refused,
            Err(key) => {
                self.start_load(key);
                return RepairStatus::Pending;
            }
        }
        if self.leases.revoke_for_record(&record, self.id, now, &mut self.outbox).is_some() {
            return RepairStatus::Pending;
        }
        self.commit_local(&record, &locks);
        self.run_ready_work();
        RepairStatus::Applied
    }

    pub fn get_lost_peer_status(&self, peer: ServerId) -> LostPeerStatus {
        let has_acceptor =
            |record: &&TransactionRecord| record.header.get_queried_servers().contains(peer);
        let records = self.engine.iterate_prepared().map(|prepared| &prepared.record);
        LostPeerStatus {
            is_connected: self.membership.is_connected(peer),
            undecided_count: records.filter(has_acceptor).count() as u64,
            sequence_bound: self.engine.get_sequence_bound(peer),
        }
    }

    /// Step 1: from now on, only a disk that records `replacement` can be `peer`. Returns false,
    /// and changes nothing, if `peer` is connected.
    pub fn fence_peer(&mut self, peer: ServerId, replacement: Replacement) -> bool {
        let is_absent = peer != self.id && !self.membership.is_connected(peer);
        if is_absent {
            self.membership.forget_mark(peer);
            self.log_record(LogRecord::PeerSeen { peer, mark: replacement.get_mark() });
        }
        is_absent
    }

    /// Step 2, once all survivors have durably fenced `peer`: recovery no longer waits for it.
    pub fn settle_without_peer(&mut self, peer: ServerId) {
        self.engine.mark_disk_lost(peer);
    }

    /// Step 3, once no survivor has an undecided transaction with `peer`.
    pub fn forget_peer_transactions(&mut self, peer: ServerId, replacement: Replacement) {
        self.log_record(replacement.create_settled_record(peer));
    }
}
