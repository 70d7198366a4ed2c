//! Messages between a client and a metadata server.
//!
//! A connection delivers frames in order. Each frame holds whole messages. Tags, leases and
//! revocations belong to one connection; sessions outlast it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{
    Attachment, Change, ChangeReply, ClientId, ConnectionGeneration, Credentials, Errno,
    LeaseRequest, LeaseTarget, LeaseUpdate, ListingId, Notice, PathHint, Query, QueryOutput,
    RequestId, Revocation, SessionId, ShardId, ShardSet,
};

/// The arguments of a change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeBody {
    pub credentials: Credentials,
    pub change: Change,
}

/// From client to shard. A `tag` is any number that the response repeats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage<'a> {
    /// `body` is an encoded [`ChangeBody`]. Answered by `Changed` or `Refused`.
    Change {
        tag: u64,
        id: RequestId,
        /// From [`crate::saved_change::compute_digest`]. The client computes it, so that a retry
        /// has the same one in every wire version.
        #[serde(with = "postcard::fixint::le")]
        digest: u64,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
        lease: Option<LeaseRequest>,
    },
    /// Answered by `Answered`, or by `Refused` with `Unavailable`.
    Query {
        tag: u64,
        credentials: Cow<'a, Credentials>,
        query: Cow<'a, Query>,
        lease: Option<LeaseRequest>,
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
    /// Confirms this connection's revocations up to `sequence`.
    ConfirmRevocation {
        sequence: u64,
    },
    /// States that the client has closed, and so uses no grant, exclusive lease or lock any more.
    /// Without it, other clients wait until these expire. Answered by `LeasesReleased`.
    ReleaseLeases,
    CloseListing {
        listing: ListingId,
    },
    /// The first message of a client that takes leases. Answered by `Attached`.
    Attach {
        client: ClientId,
        /// Rises with each connection of `client` to this shard.
        generation: ConnectionGeneration,
        /// The client's last attachment, whose leases it has dropped.
        previous: Option<Attachment>,
        /// Identifies the client's machine and process in `ShardStatus::awaited_clients`.
        name: &'a str,
    },
    /// Asks for new grants of keys that the client has lost with its previous attachment. It may be
    /// answered by a `Leased` without a tag.
    RestoreLeases {
        targets: Vec<LeaseTarget>,
    },
    /// Like `Query`. If that is a `Query::Lookup` and finds a directory, the reply also has grants for
    /// `hint`, from those of `attached_shards` that respond in time. It needs the active version 6.
    HintedQuery {
        tag: u64,
        credentials: Cow<'a, Credentials>,
        query: Cow<'a, Query>,
        lease: LeaseRequest,
        hint: Cow<'a, PathHint>,
        attached_shards: ShardSet,
    },
}

impl ClientMessage<'_> {
    /// Returns a query that asks for no lease.
    pub fn from_query(tag: u64, credentials: Credentials, query: Query) -> Self {
        Self::Query {
            tag,
            credentials: Cow::Owned(credentials),
            query: Cow::Owned(query),
            lease: None,
        }
    }
}

/// Why a request has no final result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// No attempt is running and none was applied; retry with the same ID. `shard` is the one
    /// that is down, slow or overloaded, or that holds a contended key.
    Unavailable { shard: ShardId },
    /// The ID was acknowledged or its session expired. It is never executed again.
    Expired,
    /// The ID was already used with different arguments.
    ArgumentMismatch,
    /// This transmission was not executed, which says nothing of earlier ones. Retry with the same
    /// ID after the delay.
    QueueFull { retry_delay_milliseconds: u16 },
}

/// From shard to client. Responses may come in any order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardMessage {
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
    LeasesReleased,
    Revoke(Revocation),
    Acknowledged {
        tag: u64,
    },
    Attached(Attachment),
    /// With a `tag`, it precedes the reply to that request. Without one, it renews nothing.
    Leased {
        tag: Option<u64>,
        update: LeaseUpdate,
    },
    Notice(Notice),
    /// Precedes `Attached` if root squash applies to the connection, so that the client's cache
    /// applies it too.
    RootSquashed,
}
