//! Messages between a client and a metadata server.
//!
//! A connection delivers frames in order. Each frame holds whole messages. Tags, leases and
//! revocations belong to one connection; sessions outlast it.

use serde::{Deserialize, Serialize};

use crate::{
    Change, ChangeReply, Credentials, Errno, InodeId, ListingId, Permissions, Query, QueryOutput,
    RequestId, ServerId, SessionId,
};

/// The arguments of a change. Retries must send identical bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeBody {
    pub credentials: Credentials,
    pub change: Change,
}

/// From client to server. A `tag` is any number that the response repeats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage<'a> {
    /// `body` is an encoded [`ChangeBody`]. Answered by `Changed` or `Refused`.
    Change {
        tag: u64,
        id: RequestId,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    /// Answered by `Answered`, or by `Refused` with `Unavailable`.
    Query {
        tag: u64,
        credentials: Credentials,
        query: Query,
    },
    /// Answered by `SessionOpened`.
    OpenSession {
        tag: u64,
    },
    /// Expires the session now. Not for sessions with requests that may be submitted again.
    CloseSession {
        session: SessionId,
    },
    /// Discards the stored reply of `id`; later submissions of it are `Expired`. Answered by
    /// `Acknowledged` once that is durable.
    Acknowledge {
        tag: u64,
        id: RequestId,
    },
    /// Answered by `LeaseRenewed`. Cached entries are usable only while the lease is valid.
    RenewLease {
        tag: u64,
    },
    /// Confirms the oldest unconfirmed `Revoke` on this connection.
    ConfirmRevocation,
    /// States that the client has dropped all cached entries of this connection and will use no
    /// later grant. Without it, a closed connection delays revocations until its lease runs out.
    ReleaseLeases,
    CloseListing {
        listing: ListingId,
    },
    /// A `Change` that also requests a lease on the entry of a new directory. It may be answered by
    /// `ChangedWithLease`.
    ChangeWithLease {
        tag: u64,
        id: RequestId,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
}

/// Why a request has no final result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// No attempt is running and none was applied; retry with the same ID. `server` is the one
    /// that is down, slow or overloaded, or that holds a contended key.
    Unavailable { server: ServerId },
    /// The ID was acknowledged or its session expired. It is never executed again.
    Expired,
    /// The ID was already used with different arguments.
    ArgumentMismatch,
}

/// From server to client. Responses may come in any order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage {
    Changed {
        tag: u64,
        reply: ChangeReply,
    },
    Answered {
        tag: u64,
        result: Result<QueryOutput, Errno>,
    },
    Refused {
        tag: u64,
        refusal: Refusal,
    },
    SessionOpened {
        tag: u64,
        session: SessionId,
    },
    /// The lease is valid for `LEASE_TERM` from the send time of the request. This message never
    /// overtakes a `Revoke`, so a client that receives it has seen all earlier revocations, and
    /// entries that were cached before the lease ran out are usable again. A client drops a
    /// server's entries when the connection ends.
    LeaseRenewed {
        tag: u64,
    },
    /// The client drops the cached entries of `directory` (those with `name_hash`, if set), ignores
    /// grants for them from requests that it has already sent, and sends `ConfirmRevocation`.
    Revoke {
        directory: InodeId,
        name_hash: Option<u64>,
    },
    Acknowledged {
        tag: u64,
    },
    /// `Changed` for a mkdir, with a grant of the new entry as in the reply to a lookup.
    ChangedWithLease {
        tag: u64,
        reply: ChangeReply,
        parent_permissions: Permissions,
    },
}
