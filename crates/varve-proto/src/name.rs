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
#[derive(Clone, PartialEq, Eq)]
pub struct Name {
    hash: u64,
    bytes: NameBytes,
}

/// Nearly all names are this short, and so need no allocation. It makes a `Name` 72 bytes.
const MAX_INLINE_BYTES: usize = 62;

#[derive(Clone, PartialEq, Eq)]
enum NameBytes {
    /// The bytes after `length` are 0.
    Inline {
        length: u8,
        bytes: [u8; MAX_INLINE_BYTES],
    },
    Shared(Arc<[u8]>),
}

impl NameBytes {
    #[inline]
    fn new(name: &[u8]) -> Self {
        let mut bytes = [0; MAX_INLINE_BYTES];
        let Some(prefix) = bytes.get_mut(..name.len()) else { return Self::Shared(name.into()) };
        prefix.copy_from_slice(name);
        Self::Inline { length: name.len() as u8, bytes }
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.hash.cmp(&other.hash).then_with(|| self.as_bytes().cmp(other.as_bytes()))
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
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
        Ok(Self { hash: hash_name(bytes), bytes: NameBytes::new(bytes) })
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.bytes {
            NameBytes::Inline { length, bytes } => &bytes[..usize::from(*length)],
            NameBytes::Shared(bytes) => bytes,
        }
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
        self.as_bytes().escape_ascii().fmt(formatter)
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
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Name {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: std::borrow::Cow<'de, [u8]> = serde_bytes::deserialize(deserializer)?;
        Self::new(bytes).map_err(serde::de::Error::custom)
    }
}
