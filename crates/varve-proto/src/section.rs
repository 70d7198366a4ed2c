//! Channels: the connections between a client and single shards, which share one socket per server.
//!
//! Each frame of a client connection is one *section*: a [`ChannelHeader`] and a body. A channel
//! delivers its bodies in order, and loses some only when it closes.

use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, append_encoded, decode_next, encode_value};
use crate::{ClientId, LeaderEpoch, MetadataServerId, ShardId, TimerRenewal};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectionKind {
    /// From the client. It closes the connection's previous channel to the shard, and is answered
    /// by `Opened` or `Close`. `Data` may follow before that answer.
    Open,
    Opened,
    /// The body holds whole `ClientMessage`s or `ShardMessage`s.
    Data,
    /// From either end. A server's body is an encoded `Option<LeaderHint>`.
    Close,
    /// A request that needs no channel, and its reply. The reply's body is an encoded
    /// `Vec<LeaderHint>`, indexed by shard. It is empty if the cluster is not replicated.
    Leaders,
    /// Likewise. The body is an encoded `varve_replica::ReplicationStatus`.
    ReplicationStatus,
    /// A client's [`RenewalRequest`], or a server's [`Renewal`]. It needs no channel.
    Renewal,
    /// A [`MapSummary`], for a connection that has requested a renewal. It precedes the first
    /// `Renewal` after the map has changed. A server sends it at once when it learns of a new server.
    MapSummary,
    /// A client's [`RelayRequest`], or a server's [`RelayedRenewal`]. It needs no channel.
    Relay,
    /// The first section of a client whose previous connection stalled soon after its handshake, as
    /// on a path that loses large packets. The body is the encoded [`ClientId`].
    StallReport,
    /// From wire version 6 on. A client's has no body. The server answers with its encoded active
    /// version, at once and after each change.
    ActiveVersion,
    /// From wire version 6 on. As `ReplicationStatus`, with an `Option<varve_replica::Slowness>`.
    Slowness,
    /// From wire version 6 on. The first section of a client whose connection passes through another
    /// server. The body is the encoded [`ClientId`].
    Tunnel,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelHeader {
    pub kind: SectionKind,
    pub shard: ShardId,
    /// Chosen by the client. Both ends ignore sections of a channel that is not open.
    #[serde(with = "postcard::fixint::le")]
    pub channel: u32,
}

impl ChannelHeader {
    pub const BYTE_COUNT: usize = 6;

    /// Returns the header of a section that needs no channel.
    #[inline]
    pub fn from_kind(kind: SectionKind) -> Self {
        Self { kind, shard: ShardId(0), channel: 0 }
    }

    #[inline]
    pub fn append_encoded(&self, output: &mut Vec<u8>) {
        append_encoded(self, output);
    }

    /// Returns the frame payload with this header and `body`.
    pub fn encode_section(&self, body: &[u8]) -> Vec<u8> {
        let mut frame = encode_value(self);
        frame.extend_from_slice(body);
        frame
    }

    /// Returns the header and the body of `frame`.
    #[inline]
    pub fn split_frame(mut frame: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        Ok((decode_next(&mut frame)?, frame))
    }
}

/// The leader of a shard, as far as the sender knows. The hint with the higher epoch is newer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub server: MetadataServerId,
    pub epoch: LeaderEpoch,
}

/// What a client needs of the cluster map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapSummary {
    pub server_count: usize,
    /// Indexed by shard. It is empty if the cluster is not replicated.
    pub leaders: Vec<LeaderHint>,
    /// Each shard whose preferred leader is in sync but does not lead it yet, with that server.
    pub next_leaders: Vec<(ShardId, MetadataServerId)>,
}

/// Requests one [`Renewal`] for all channels of the connection. It replaces an unanswered request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalRequest {
    /// The client's clock, which the server only repeats.
    pub send_nanoseconds: u64,
    /// A probe is answered at once. Otherwise the answer accompanies the next `Data` section.
    pub is_probe: bool,
    pub unreachable_server: Option<UnreachableServer>,
}

/// States that `client` has needed `server` for a lease term, and receives nothing from it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreachableServer {
    pub server: MetadataServerId,
    pub client: ClientId,
}

/// A server's statement of which shards it serves, and the renewal of their lease timers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub request: RenewalRequest,
    /// The server's number for this connection.
    pub socket: u64,
    /// From the arrival of `request` to this answer, which is no part of the round trip.
    pub hold_microseconds: u64,
    /// How long a new change waits for admission on this server.
    pub queue_delay_milliseconds: u16,
    /// The queueing delay of the server's link, if its clients' packets congest it. Otherwise 0.
    pub link_delay_milliseconds: u16,
    /// The shards of the connection's channels that the server serves under a valid leader lease.
    pub shards: Vec<(ShardId, Option<TimerRenewal>)>,
}

/// Asks the receiver to fetch renewals from other servers, which spares those a packet from and to
/// the client. Each answer waits for a `Data` section to accompany, and may never come.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRequest {
    pub send_nanoseconds: u64,
    /// Each server, with the [`Renewal::socket`] of the client's connection to it.
    pub sources: Vec<(MetadataServerId, u64)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedRenewal {
    pub send_nanoseconds: u64,
    pub timers: Vec<(ShardId, TimerRenewal)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_has_a_fixed_size_and_precedes_the_body() {
        let header = ChannelHeader { kind: SectionKind::Data, shard: ShardId(127), channel: 1 };
        let mut frame = Vec::new();
        header.append_encoded(&mut frame);
        assert_eq!(frame.len(), ChannelHeader::BYTE_COUNT);
        assert!(ChannelHeader::split_frame(&frame[..5]).is_err());
        frame.extend(b"body");
        assert_eq!(ChannelHeader::split_frame(&frame), Ok((header, &b"body"[..])));
    }
}
