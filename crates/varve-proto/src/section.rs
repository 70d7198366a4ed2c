//! Channels: the connections between a client and single shards, which share one socket per server.
//!
//! Each frame of a client connection is one *section*: a [`ChannelHeader`] and a body. A channel
//! delivers its bodies in order, and loses some only when it closes.

use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, append_encoded, decode_next, encode_value};
use crate::{LeaderEpoch, MetadataServerId, ShardId};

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
