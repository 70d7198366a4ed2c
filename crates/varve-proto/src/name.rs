//! Names of directory entries, and targets of symbolic links.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Errno;
use crate::limits::{MAX_NAME_BYTES, MAX_PATH_BYTES};

/// A valid entry name: 1 to 255 bytes without `/` or NUL, and neither `.` nor `..`.
///
/// Names are ordered by hash and then by bytes, which is the order of listings.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    hash: u64,
    bytes: Arc<[u8]>,
}

impl Name {
    /// Fails with `ENAMETOOLONG` for more than 255 bytes, and `EINVAL` for other invalid names.
    #[inline]
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, Errno> {
        let bytes = bytes.as_ref();
        if bytes.len() > MAX_NAME_BYTES {
            return Err(Errno::ENAMETOOLONG);
        }
        // No early exit, so that the loop is vectorized.
        let has_separator =
            bytes.iter().fold(false, |found, &byte| found | (byte == b'/') | (byte == 0));
        if has_separator || matches!(bytes, b"" | b"." | b"..") {
            return Err(Errno::EINVAL);
        }
        Ok(Self { hash: hash_name(bytes), bytes: bytes.into() })
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns [`hash_name`] of the bytes.
    #[inline]
    pub fn get_hash(&self) -> u64 {
        self.hash
    }
}

/// Accepts 1 to [`MAX_PATH_BYTES`] bytes without NUL.
pub fn check_symlink_target(target: &[u8]) -> Result<(), Errno> {
    match target.len() {
        0 => Err(Errno::ENOENT),
        1..=MAX_PATH_BYTES if target.contains(&0) => Err(Errno::EINVAL),
        1..=MAX_PATH_BYTES => Ok(()),
        _ => Err(Errno::ENAMETOOLONG),
    }
}

/// Returns the 62-bit hash that selects a name's stripe and its position in a listing. It is part
/// of the disk format. The two spare bits let a hash plus a constant serve as an `off_t`.
#[inline]
pub fn hash_name(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes) >> 2
}

impl Hash for Name {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bytes.escape_ascii().fmt(formatter)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{self}\"")
    }
}

impl Serialize for Name {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Name {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: std::borrow::Cow<'de, [u8]> = serde_bytes::deserialize(deserializer)?;
        Self::new(bytes).map_err(serde::de::Error::custom)
    }
}
