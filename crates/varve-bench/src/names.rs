//! Entry names and paths, computed from 64-bit keys so that nothing needs to store them.

const RANDOM_CHARACTER_COUNT: usize = 12;
const MIN_NAME_BYTES: u64 = 20;
const MAX_NAME_BYTES: u64 = 60;
const STEM: &[u8; 48] = b"tas_Amon_historical_r1i1p1f1_gn_185001-201412_v2";
const DIGITS: &[u8; 36] = b"0123456789abcdefghijklmnopqrstuvwxyz";

/// Returns a pseudorandom key for item `index` of `key` (the SplitMix64 output function).
#[inline]
pub(crate) fn derive_key(key: u64, index: u64) -> u64 {
    let mut value = key.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns a key that differs between calls and between processes.
pub(crate) fn generate_random_key() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(0u8)
}

/// Returns a random seed that a JSON reader with 53-bit numbers keeps exact.
pub(crate) fn generate_seed() -> u64 {
    generate_random_key() >> 16
}

/// An absolute path in a reusable buffer.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct PathBuffer(Vec<u8>);

impl PathBuffer {
    pub(crate) fn new(path: &str) -> Self {
        Self(path.into())
    }

    /// Appends the name of `key`: 20 to 60 bytes that end with 12 random base-36 characters.
    #[inline]
    pub(crate) fn push_name(&mut self, key: u64) -> &mut Self {
        let name_bytes = MIN_NAME_BYTES + (key >> 40) % (MAX_NAME_BYTES - MIN_NAME_BYTES + 1);
        let mut characters = [0; RANDOM_CHARACTER_COUNT];
        let mut remainder = key;
        for character in &mut characters {
            *character = DIGITS[(remainder % 36) as usize];
            remainder /= 36;
        }
        self.0.push(b'/');
        self.0.extend_from_slice(&STEM[..name_bytes as usize - RANDOM_CHARACTER_COUNT]);
        self.0.extend_from_slice(&characters);
        self
    }

    /// Replaces the contents with `parent` and the name of `key`.
    #[inline]
    pub(crate) fn set_child(&mut self, parent: &Self, key: u64) -> &mut Self {
        self.0.clone_from(&parent.0);
        self.push_name(key)
    }

    pub(crate) fn join_name(&self, key: u64) -> Self {
        let mut path = self.clone();
        path.push_name(key);
        path
    }

    /// Returns the last component.
    pub(crate) fn get_name(&self) -> &[u8] {
        self.0.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
    }
}

impl std::ops::Deref for PathBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn names_are_distinct_and_span_20_to_60_bytes() {
        let root = PathBuffer::new("/directory");
        let names: BTreeSet<Vec<u8>> = (0..100_000)
            .map(|index| root.join_name(derive_key(7, index)).get_name().into())
            .collect();
        assert_eq!(names.len(), 100_000);
        let lengths: BTreeSet<usize> = names.iter().map(Vec::len).collect();
        assert_eq!(lengths, (20..=60).collect());
        for offset in 1..=RANDOM_CHARACTER_COUNT {
            let characters: BTreeSet<u8> =
                names.iter().map(|name| name[name.len() - offset]).collect();
            assert_eq!(characters.len(), 36, "offset {offset} from the end");
        }
    }
}
