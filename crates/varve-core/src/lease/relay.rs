//! A participant's `LeaseUpdate`, which the coordinator passes to the client without decoding it.

use serde::{Deserialize, Serialize};
use varve_proto::LeaseUpdate;
use varve_proto::codec::append_encoded;

/// The variant index of `ShardMessage::Leased`.
const LEASED_VARIANT: u32 = 8;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedLeaseUpdate(#[serde(with = "serde_bytes")] Vec<u8>);

impl EncodedLeaseUpdate {
    #[inline]
    pub(crate) fn new(update: &LeaseUpdate) -> Self {
        let mut bytes = Vec::with_capacity(256);
        append_encoded(update, &mut bytes);
        Self(bytes)
    }

    /// Appends the `ShardMessage::Leased` that precedes the reply to `tag`.
    #[inline]
    pub(crate) fn append_message(&self, tag: u64, output: &mut Vec<u8>) {
        append_encoded(&(LEASED_VARIANT, Some(tag)), output);
        output.extend_from_slice(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::codec::decode_value;
    use varve_proto::{Attachment, ShardId, ShardIncarnation, ShardMessage};

    use super::*;

    #[test]
    fn relayed_bytes_decode_as_a_leased_message() {
        let update = LeaseUpdate {
            shard: ShardId(1),
            attachment: Attachment { incarnation: ShardIncarnation(2), connection: 3 },
            sequence: 4,
            last_revocation: 5,
            term_milliseconds: 6,
            grants: Vec::new(),
        };
        let mut bytes = Vec::new();
        EncodedLeaseUpdate::new(&update).append_message(300, &mut bytes);
        assert_eq!(decode_value(&bytes), Ok(ShardMessage::Leased { tag: Some(300), update }));
    }
}
