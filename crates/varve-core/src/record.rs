//! The records of the update log.

use serde::{Deserialize, Serialize};
use varve_namespace::{Action, Step};
use varve_proto::codec::append_encoded;
use varve_proto::{
    ChangeOutput, ChangeReply, ClientId, Credentials, Errno, RequestId, SessionId, ShardId,
    ShardSet, SnapshotEpoch, Timestamp,
};
use varve_txn::{EngineRecord, Header, LockSet};

use crate::LogVersion;

/// The request that a transaction answers. It commits with the transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub id: RequestId,
    /// Hash of the arguments.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    pub result: Result<ChangeOutput, Errno>,
}

/// One attempt at one operation, with every participant's steps. All of them log it whole.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionRecord {
    pub header: Header,
    /// The time that the updates store.
    pub time: Timestamp,
    /// Nanoseconds from the operation's first attempt to `time`.
    pub age: i64,
    /// `None` for work that no client asked for.
    pub request: Option<RequestRecord>,
    pub caller: Credentials,
    pub steps: Vec<Step>,
}

impl TransactionRecord {
    /// The first byte of `LogRecord::Transaction` and of `PeerMessage::Prepare`.
    pub(crate) const TAG: u8 = 0;
    /// The first byte of `PeerMessage::TentativePrepare`.
    pub(crate) const TENTATIVE_TAG: u8 = 1;

    /// A one-shard transaction is committed by its own record.
    pub fn is_local(&self) -> bool {
        self.header.participants.len() == 1
    }

    /// Returns the snapshot epoch of a transaction that has several participants.
    #[inline]
    pub fn get_epoch(&self) -> SnapshotEpoch {
        match self.steps.last() {
            Some(&Step { action: Action::RequireEpoch(epoch), .. }) => epoch,
            _ => SnapshotEpoch(0),
        }
    }

    /// A coordinator calls it once, before it ships the record.
    #[inline]
    pub(crate) fn set_epoch(&mut self, epoch: SnapshotEpoch) {
        if epoch != SnapshotEpoch(0) {
            let action = Action::RequireEpoch(epoch);
            self.steps.push(Step { shards: ShardSet::EMPTY, action, expected_errno: None });
        }
    }

    /// Returns the wait-die priority.
    pub(crate) fn get_priority(&self) -> Timestamp {
        Timestamp(self.time.0.wrapping_sub(self.age))
    }

    /// Returns the steps that `shard` validates, with their indices.
    pub(crate) fn iterate_steps(&self, shard: ShardId) -> impl Iterator<Item = (usize, &Step)> {
        self.steps.iter().enumerate().filter(move |(_, step)| step.shards.contains(shard))
    }

    /// Returns the actions that `shard` applies at commit. A failed request has none.
    pub fn iterate_updates(&self, shard: ShardId) -> impl Iterator<Item = &Action> {
        let is_success = self.request.as_ref().is_none_or(|request| request.result.is_ok());
        self.iterate_steps(shard).filter(move |_| is_success).map(|(_, step)| &step.action)
    }

    /// Applies `action`, which is one of [`Self::iterate_updates`].
    #[inline]
    pub(crate) fn apply_update(&self, action: &Action, namespace: &mut varve_namespace::Namespace) {
        namespace.apply_action(action, self.header.id, self.time);
        namespace.update_entry_positions(action, &self.steps);
    }

    pub(crate) fn collect_locks(&self, shard: ShardId) -> LockSet {
        let mut locks = LockSet::default();
        self.iterate_steps(shard).for_each(|(_, step)| step.action.add_locks(&mut locks));
        locks
    }

    pub(crate) fn get_reply(&self) -> Option<(&RequestRecord, ChangeReply)> {
        let participant_count = self.header.participants.len() as u8;
        self.request
            .as_ref()
            .map(|request| (request, ChangeReply { result: request.result, participant_count }))
    }

    /// Appends bytes that decode both as `LogRecord::Transaction` and as `PeerMessage::Prepare`,
    /// so that one encoding serves the coordinator's log, the wire and the participants' logs.
    pub(crate) fn append_tagged(&self, output: &mut Vec<u8>) {
        output.push(Self::TAG);
        append_encoded(self, output);
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// Must stay the first variant: see `TransactionRecord::append_tagged`.
    Transaction(TransactionRecord),
    Engine(EngineRecord),
    /// An incarnation of the shard began here.
    Started {
        incarnation: u64,
    },
    /// The latest durable state that `peer` is known to have had.
    PeerSeen {
        peer: ShardId,
        mark: LogVersion,
    },
    SessionOpened(SessionId),
    SessionExpired(SessionId),
    Acknowledged(RequestId),
    /// Whether `client` may hold leases on files, absent names or stripes.
    LeaseHolder {
        client: ClientId,
        is_registered: bool,
    },
    KeysDiscarded(Box<crate::DiscardedKeys>),
    /// The shard refuses layouts that these settings do not allow.
    DataSettings(Box<varve_proto::DataSettings>),
    /// Whether clients may still hold file locks that `KeysDiscarded` has removed.
    LostLocks {
        may_be_held: bool,
    },
    /// The start or the end of the subscriptions of `client` to `inodes`.
    Subscriptions {
        client: ClientId,
        inodes: Vec<varve_proto::InodeId>,
        is_added: bool,
    },
    /// Later records and checkpoints may use this format version. So a program that lacks it stops
    /// here, and takes none of them for damage.
    ActiveVersion(u32),
    Snapshot(crate::SnapshotRecord),
    /// The usage counters. Only a checkpoint has this record.
    Usage(varve_namespace::UsageRecord),
    /// Limits of quotas, each of which replaces an earlier version.
    QuotaLimits(crate::quota::LimitList),
    /// Only in a checkpoint: the files that have writers, each with the first epoch that they delay.
    FileWriters(Vec<(varve_proto::InodeId, SnapshotEpoch)>),
    /// The shard records the uses of files and the renames of directories from this time on.
    RecordingStart(Timestamp),
    /// Since version 6. It replaces the previous one.
    ClockHistory(crate::ClockHistory),
    /// Since version 6. The quota that writers may use without asking.
    QuotaReservations(varve_namespace::ReservationRecord),
    /// Since version 6. The start or the end of the `claim` of `client`, which subscribes to `inode`.
    FileClaim {
        client: ClientId,
        inode: varve_proto::InodeId,
        claim: varve_proto::FileClaim,
        is_added: bool,
    },
}
