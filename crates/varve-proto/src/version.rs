//! The versions of the wire format and of the disk format.
//!
//! | Part | Rule |
//! |---|---|
//! | Connections | The hello, and a mount's socket attribute, carry a range of wire versions. Both ends use the highest that they share, and otherwise name both ranges |
//! | Active version | The cluster map, each checkpoint and each shard's log hold the format that servers write. A new cluster starts with the latest, which its server credentials state. In any other it is at least 5, and only `varve upgrade finalize` raises it, through the `access-list` of every server. Metadata servers then refuse peers that lack it. Clients learn it before the first reply of a server, and a mount's socket offers no later version |
//! | An unknown version | The server refuses to start, or that shard stops. It is never treated as damage |
//! | Saved requests | Their form is independent of the wire format, and so is the digest that identifies a retry |
//! | Inodes and stripes | They end in a list of optional fields, such as the project ID. They and entries are followed by their snapshot epoch, unless it is 0 |
//! | Stored types | They only gain enum variants at the end, which a test of their structure enforces. That includes transaction records and replies, whose one encoding serves messages too |
//! | Earlier formats | The `migration` modules convert them. RocksDB's table format is pinned to 7 |
//!
//! A released format never changes, not even by an appended variant. A change raises the versions in
//! `varve-proto`, and adds golden encodings (`varve-core/tests/formats.rs`) and images
//! (`varve-cli/tests/fixtures`). New records, stored values and messages between servers wait for the
//! active version. So do new requests of clients, and a client gets a new reply only for such a request.
//! New keys in the cluster file wait until all nodes are upgraded. `scripts/test-upgrade.sh` runs against
//! the previous release.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The versions of messages that this program speaks.
pub const WIRE_VERSIONS: VersionRange = VersionRange { min: 5, max: DISK_VERSION };

/// The latest version of a metadata server's directory, and the highest active version.
pub const DISK_VERSION: u32 = 6;

/// The version that this program writes in an upgraded cluster until `varve upgrade finalize`. A cluster
/// of an earlier one gets it at its start.
pub const MIN_ACTIVE_VERSION: u32 = 5;

/// The versions from `min` to `max`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u32,
    pub max: u32,
}

impl VersionRange {
    pub const fn from_version(version: u32) -> Self {
        Self { min: version, max: version }
    }

    /// Returns the highest version in both ranges.
    pub fn negotiate_version(self, other: Self) -> Option<u32> {
        let version = self.max.min(other.max);
        (version >= self.min.max(other.min)).then_some(version)
    }

    /// The inverse of `to_string`.
    pub fn parse_text(text: &str) -> Option<Self> {
        let (min, max) = text.split_once(" to ").unwrap_or((text, text));
        Some(Self { min: min.parse().ok()?, max: max.parse().ok()? })
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "{}", self.max),
            false => write!(formatter, "{} to {}", self.min, self.max),
        }
    }
}

/// Stored data that a later program wrote. It is not damaged, so nothing may repair or replace it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("it has format version {0}, but this program supports versions 1 to {DISK_VERSION}")]
pub struct UnknownVersion(pub u32);

/// Returns `version` if this program can read data of it.
pub fn check_active_version(version: u32) -> Result<u32, UnknownVersion> {
    (1..=DISK_VERSION).contains(&version).then_some(version).ok_or(UnknownVersion(version))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_common_version_is_chosen() {
        let own = VersionRange { min: 5, max: 6 };
        for (text, expected) in [
            ("4", None),
            ("4 to 5", Some(5)),
            ("5 to 7", Some(6)),
            ("6", Some(6)),
            ("7 to 8", None),
        ] {
            let other = VersionRange::parse_text(text).unwrap();
            assert_eq!(other.to_string(), text);
            assert_eq!([own.negotiate_version(other), other.negotiate_version(own)], [expected; 2]);
        }
    }
}
