//! The stored form of an entry, an inode or a stripe: its value, followed by the snapshot epoch of
//! its last update unless that is 0. So a value of formats 1 to 4 has epoch 0.

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use varve_proto::SnapshotEpoch;
use varve_proto::codec::{DecodeError, decode_next, decode_value};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Versioned<T> {
    pub value: T,
    pub epoch: SnapshotEpoch,
}

impl<T: Serialize> Serialize for Versioned<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.epoch {
            SnapshotEpoch(0) => self.value.serialize(serializer),
            epoch => (&self.value, epoch).serialize(serializer),
        }
    }
}

impl<T: DeserializeOwned> Versioned<T> {
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let value = decode_next(&mut bytes)?;
        let epoch = if bytes.is_empty() { SnapshotEpoch(0) } else { decode_value(bytes)? };
        Ok(Self { value, epoch })
    }
}

/// Decodes the value of a `StoreKey::Entry`, `Inode` or `Stripe`, without its epoch.
pub fn decode_stored_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(Versioned::decode(bytes)?.value)
}
