//! Callers' identities and capabilities.

use std::fmt;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Permissions;

/// Linux's limit on the lines of a user namespace's ID map.
pub const MAX_ID_RANGE_COUNT: usize = 340;
/// Set in the encoded job ID if capabilities follow it. Credentials without them, which logs and
/// saved requests of every format hold, then need no further byte.
const HAS_CAPABILITIES: u64 = 1 << u32::BITS;
/// The position of the umask in the encoded job ID.
const UMASK_SHIFT: u32 = u32::BITS + 1;

bitflags::bitflags! {
    /// The capabilities that concern a file system, with Linux's numbers.
    #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
    pub struct CapabilitySet: u32 {
        const CHOWN = 1 << 0;
        const DAC_OVERRIDE = 1 << 1;
        const DAC_READ_SEARCH = 1 << 2;
        const FOWNER = 1 << 3;
        const FSETID = 1 << 4;
        const SYS_ADMIN = 1 << 21;
        const MKNOD = 1 << 27;
        const _ = Self::LINUX_IMMUTABLE.bits();
    }
}

impl CapabilitySet {
    /// It is an unnamed flag, so that its JSON is a number, which programs of format 5 can read.
    pub const LINUX_IMMUTABLE: Self = Self::from_bits_retain(1 << 9);
}

/// Consecutive user or group IDs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdRange {
    pub first: u32,
    pub count: u32,
}

/// The cluster's IDs that a user namespace maps. Each list has at most `MAX_ID_RANGE_COUNT` ranges.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UserNamespace {
    pub users: Vec<IdRange>,
    pub groups: Vec<IdRange>,
}

/// A caller's effective capabilities.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capabilities {
    pub set: CapabilitySet,
    /// If present, `set` applies only to the IDs that it maps.
    pub namespace: Option<UserNamespace>,
}

/// The identity that a client node asserts for a caller. The default is root.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Credentials {
    pub uid: u32,
    pub gid: u32,
    /// Supplementary groups, at most `MAX_GROUP_COUNT`.
    pub groups: Vec<u32>,
    /// The caller's `SLURM_JOB_ID`, or 0. It attributes load in `varve top` and grants nothing.
    pub job_id: u32,
    /// The mode bits that a new inode lacks, unless its directory has a default access control list.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub umask: u16,
    /// With `None`, user 0 has all capabilities, and other users have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capabilities: Option<Box<Capabilities>>,
}

fn is_zero(umask: &u16) -> bool {
    *umask == 0
}

impl Credentials {
    /// The identity of a client's root user under root squash.
    pub const NOBODY: Self = Self::new(65534, 65534, Vec::new());

    pub const fn new(uid: u32, gid: u32, groups: Vec<u32>) -> Self {
        Self { uid, gid, groups, job_id: 0, umask: 0, capabilities: None }
    }

    /// Returns these credentials with exactly `capabilities`.
    #[must_use]
    pub fn with_capabilities(self, capabilities: Capabilities) -> Self {
        let is_implied = match self.is_root() {
            true => capabilities.set.is_all() && capabilities.namespace.is_none(),
            false => capabilities.set.is_empty(),
        };
        Self { capabilities: (!is_implied).then(|| capabilities.into()), ..self }
    }

    /// Returns whether the user is 0. Permission checks use capabilities instead.
    #[inline]
    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    #[inline]
    pub fn is_in_group(&self, gid: u32) -> bool {
        self.gid == gid || self.groups.contains(&gid)
    }

    #[inline]
    fn has_any_capability(
        &self,
        required: CapabilitySet,
        is_mapped: impl FnOnce(&UserNamespace) -> bool,
    ) -> bool {
        let Some(Capabilities { set, namespace }) = self.capabilities.as_deref() else {
            return self.is_root();
        };
        set.intersects(required) && namespace.as_ref().is_none_or(is_mapped)
    }

    /// Returns whether the caller has one of `required` outside any user namespace.
    #[inline]
    pub fn has_global_capability(&self, required: CapabilitySet) -> bool {
        self.has_any_capability(required, |_| false)
    }

    /// Returns whether the caller has one of `required` in a namespace that maps the given IDs.
    #[inline]
    pub fn has_capability_for_ids(
        &self,
        required: CapabilitySet,
        uid: Option<u32>,
        gid: Option<u32>,
    ) -> bool {
        let is_mapped = |id: Option<u32>, ranges: &[IdRange]| {
            id.is_none_or(|id| ranges.iter().any(|it| id >= it.first && id - it.first < it.count))
        };
        self.has_any_capability(required, |namespace| {
            is_mapped(uid, &namespace.users) && is_mapped(gid, &namespace.groups)
        })
    }

    /// Returns whether the caller has one of `required` over an inode with `permissions`.
    #[inline]
    pub fn has_capability_over(&self, required: CapabilitySet, permissions: &Permissions) -> bool {
        self.has_capability_for_ids(required, Some(permissions.uid), Some(permissions.gid))
    }

    /// Returns whether an inode with `permissions` may have the setgid bit after the caller's change.
    pub fn may_set_setgid(&self, permissions: &Permissions) -> bool {
        self.is_in_group(permissions.gid)
            || self.has_capability_over(CapabilitySet::FSETID, permissions)
    }

    /// Returns whether the caller's writes leave the setuid and setgid bits in place.
    #[inline]
    pub fn keeps_privilege_bits(&self) -> bool {
        self.has_global_capability(CapabilitySet::FSETID)
    }

    /// Returns the identity under root squash, if that differs. User 0 becomes `NOBODY`, and any
    /// other user loses capabilities that would apply to the inodes of user 0.
    #[inline]
    pub fn squash_root(&self) -> Option<Self> {
        if self.is_root() {
            return Some(Self { job_id: self.job_id, umask: self.umask, ..Self::NOBODY });
        }
        self.has_capability_for_ids(CapabilitySet::all(), Some(0), None)
            .then(|| Self { capabilities: None, ..self.clone() })
    }
}

impl Serialize for Credentials {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { uid, gid, groups, job_id, umask, capabilities } = self;
        let job_id = u64::from(*job_id) | u64::from(*umask) << UMASK_SHIFT;
        match capabilities {
            // This calls the derived function.
            _ if serializer.is_human_readable() => Self::serialize(self, serializer),
            None => (uid, gid, groups, job_id).serialize(serializer),
            Some(capabilities) => {
                (uid, gid, groups, job_id | HAS_CAPABILITIES, capabilities).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Credentials {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(2, CompactVisitor),
        }
    }
}

struct CompactVisitor;

impl<'de> Visitor<'de> for CompactVisitor {
    type Value = Credentials;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("credentials")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Credentials, A::Error> {
        let (uid, gid, groups, job_id): (_, _, _, u64) =
            parts.next_element()?.ok_or_else(|| A::Error::missing_field("uid"))?;
        let capabilities = match job_id & HAS_CAPABILITIES {
            0 => None,
            _ => Some(parts.next_element()?.ok_or(A::Error::missing_field("capabilities"))?),
        };
        let umask = (job_id >> UMASK_SHIFT).try_into().map_err(A::Error::custom)?;
        Ok(Credentials { uid, gid, groups, job_id: job_id as u32, umask, capabilities })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_value, encode_value};

    fn create_namespace_root(first: u32) -> Credentials {
        let ranges = vec![IdRange { first, count: 10 }];
        let namespace = Some(UserNamespace { users: ranges.clone(), groups: ranges });
        Credentials::new(5, 5, vec![7])
            .with_capabilities(Capabilities { set: CapabilitySet::all(), namespace })
    }

    #[test]
    fn capabilities_and_umask_extend_the_stored_encoding() {
        let user = Credentials { job_id: u32::MAX, ..Credentials::new(5, 6, vec![7]) };
        assert_eq!(encode_value(&user), encode_value(&(5u32, 6u32, vec![7u32], u32::MAX)));
        let values = (Credentials { umask: 0o777, ..create_namespace_root(5) }, user, 9u8);
        assert_eq!(decode_value(&encode_value(&values)).ok(), Some(values));
    }

    #[test]
    fn namespace_limits_capabilities_to_its_ids() {
        let caller = create_namespace_root(5);
        let results = [(5, 14), (4, 5), (5, 15)].map(|(uid, gid)| {
            caller.has_capability_over(CapabilitySet::CHOWN, &Permissions { mode: 0, uid, gid })
        });
        assert_eq!(results, [true, false, false]);
        assert!(!caller.has_global_capability(CapabilitySet::MKNOD));
    }

    #[test]
    fn root_squash_removes_only_capabilities_over_user_0() {
        assert_eq!(create_namespace_root(5).squash_root(), None);
        assert_eq!(create_namespace_root(0).squash_root(), Some(Credentials::new(5, 5, vec![7])));
        assert_eq!(Credentials::default().squash_root(), Some(Credentials::NOBODY));
    }
}
