//! The generated contents of files.

use serde::{Deserialize, Serialize};
use varve_proto::hash_name;

/// `size` pseudorandom bytes that depend on `key`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub(crate) key: u64,
    pub(crate) size: u32,
}

impl Contents {
    pub(crate) fn generate_bytes(self) -> Vec<u8> {
        let mut bytes = vec![0; self.size as usize];
        fastrand::Rng::with_seed(self.key).fill(&mut bytes);
        bytes
    }
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> u64 {
    hash_name(bytes)
}
