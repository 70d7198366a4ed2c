//! Messages between metadata servers. All kinds share one frame per peer.

use serde::{Deserialize, Serialize};
use varve_namespace::{PreconditionFailure, RankRequest, RankResponse};
use varve_proto::{
    Attributes, ClientId, DirectoryHandle, Errno, InodeId, LeaseRequest, LeaseUpdate, ListingId,
    Node, ShardId,
};
use varve_txn::EngineMessage;

use crate::TransactionRecord;
use crate::lease::EncodedLeaseUpdate;
use crate::membership::Handshake;
use crate::stripe_read::{StripeRequest, StripeResponse};

/// Why a participant did not prepare a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortReason {
    PreconditionFailure {
        step_index: usize,
        failure: PreconditionFailure,
    },
    /// A key is locked or the participant is overloaded, because of `shard`.
    Busy {
        shard: ShardId,
    },
    /// Clients hold leases, which the participant has begun to revoke.
    Revoking,
}

/// Why a read has no result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadFailure {
    Errno(Errno),
    Unavailable(ShardId),
}

/// The part of a client's lease request that concerns one participant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedLeaseRequest {
    /// Of the sender's transaction.
    pub sequence: u64,
    pub client: ClientId,
    pub request: LeaseRequest,
}

/// A `tag` names the task that waits for the response.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Must stay the first variant: see `TransactionRecord::append_tagged`.
    Prepare(TransactionRecord),
    /// A record that may not be durable on its coordinator yet. Must stay the second variant.
    TentativePrepare(TransactionRecord),
    Engine(EngineMessage),
    /// The *aborted* vote on a transaction of the receiver.
    Refusal {
        sequence: u64,
        cause: AbortReason,
    },
    /// The first message on a link.
    Handshake(Handshake),
    AttributesRequest {
        tag: u64,
        node: Node,
        /// The client that the receiver grants the inode or the stripes to.
        lease_client: Option<ClientId>,
    },
    AttributesResponse {
        tag: u64,
        result: Result<Attributes, ReadFailure>,
    },
    StripeRequest {
        tag: u64,
        request: StripeRequest,
    },
    StripeResponse {
        tag: u64,
        response: StripeResponse,
    },
    /// Ends a freeze whose reader has given up.
    Thaw {
        directory: InodeId,
    },
    /// Releases snapshots that no client will learn of.
    CloseListing {
        listing: ListingId,
        reader_count: u32,
    },
    RankRequest {
        tag: u64,
        request: RankRequest,
    },
    RankResponse {
        tag: u64,
        response: RankResponse,
    },
    /// The sender has started its checkpoint for the cluster snapshot `id`.
    SnapshotMarker {
        id: u64,
    },
    /// Directly precedes the `Prepare` of its transaction. Unlike that, it is not logged.
    LeaseRequest(ForwardedLeaseRequest),
    /// Precedes the *prepared* vote. The coordinator relays it only if the transaction commits.
    LeaseUpdate {
        sequence: u64,
        update: EncodedLeaseUpdate,
    },
    /// `clients` are reading the directory, and ask for the receiver's stripe.
    GrantStripe {
        directory: DirectoryHandle,
        clients: Vec<ClientId>,
    },
    /// Asks for a grant of the directory's inode to `client`, which the sender relays.
    PermissionRequest {
        tag: u64,
        directory: DirectoryHandle,
        client: ClientId,
    },
    PermissionResponse {
        tag: u64,
        update: Option<LeaseUpdate>,
    },
    /// Directly precedes the `AttributesResponse` to `tag`. The receiver relays it with its reply.
    AttributesGrant {
        tag: u64,
        update: EncodedLeaseUpdate,
    },
    /// The sender is about to stop. The receiver logs its version at once.
    StopNotice(crate::ShardReport),
    /// The sender has durably logged the `version` of a `StopNotice`. The receiver logs `report`.
    StopConfirmation {
        version: crate::LogVersion,
        report: Option<crate::ShardReport>,
    },
    /// From a shard without replicas. The following messages depend on it, so the receiver logs it.
    DurableVersion(crate::LogVersion),
    Snapshot(crate::SnapshotMessage),
    Quota(crate::quota::QuotaMessage),
    /// It needs the active version 6.
    WalkRequest(Box<crate::path_walk::WalkStep>),
    /// The grants of one step, for the walk's origin to relay. Only the last step has `step_count`.
    WalkResponse {
        tag: u64,
        step_count: Option<u8>,
        update: Option<EncodedLeaseUpdate>,
    },
}
