//! POSIX access control lists and Linux's rules for them.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_ACL_ENTRY_COUNT;
use crate::{Credentials, Errno, FileKind, Node, Permissions};

pub const ACCESS_ACL_XATTR: &[u8] = b"system.posix_acl_access";
pub const DEFAULT_ACL_XATTR: &[u8] = b"system.posix_acl_default";

const XATTR_VERSION: [u8; 4] = 2u32.to_le_bytes();
const UNDEFINED_ID: u32 = u32::MAX;

#[inline]
pub fn is_acl_xattr(name: &[u8]) -> bool {
    [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR].contains(&name)
}

/// Whom an entry applies to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AclTag {
    Owner,
    User(u32),
    OwningGroup,
    Group(u32),
    /// Limits all entries other than `Owner` and `Other`.
    Mask,
    Other,
}

impl AclTag {
    /// Returns Linux's tag number and ID. The numbers increase within a valid list.
    fn encode(self) -> (u16, u32) {
        match self {
            Self::Owner => (0x01, UNDEFINED_ID),
            Self::User(uid) => (0x02, uid),
            Self::OwningGroup => (0x04, UNDEFINED_ID),
            Self::Group(gid) => (0x08, gid),
            Self::Mask => (0x10, UNDEFINED_ID),
            Self::Other => (0x20, UNDEFINED_ID),
        }
    }

    fn is_named(self) -> bool {
        matches!(self, Self::User(_) | Self::Group(_))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AclEntry {
    pub tag: AclTag,
    /// `ACCESS_*` bits.
    pub access: u16,
}

impl AclEntry {
    fn decode(bytes: &[u8; 8]) -> Result<Self, Errno> {
        let fields = u64::from_le_bytes(*bytes);
        let (number, access, id) = (fields as u16, (fields >> 16) as u16, (fields >> 32) as u32);
        use AclTag::*;
        let tags = [Owner, User(id), OwningGroup, Group(id), Mask, Other];
        let tag = tags.into_iter().find(|tag| tag.encode().0 == number).ok_or(Errno::EINVAL)?;
        Ok(Self { tag, access })
    }
}

/// A valid list. As in Linux, it may name an ID twice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Acl(Arc<[AclEntry]>);

impl Acl {
    /// Gives `E2BIG` for more than [`MAX_ACL_ENTRY_COUNT`] entries. Gives `EINVAL` unless they are in
    /// the order of [`AclTag`], with one `Owner`, `OwningGroup` and `Other`, and with one `Mask` if
    /// any is named.
    pub fn new(entries: &[AclEntry]) -> Result<Self, Errno> {
        if entries.len() > MAX_ACL_ENTRY_COUNT {
            return Err(Errno::E2BIG);
        }
        let has_tag = |tag| entries.iter().any(|entry| entry.tag == tag);
        let is_ordered = entries.is_sorted_by(|left, right| {
            let [left_number, right_number] = [left, right].map(|entry| entry.tag.encode().0);
            left_number < right_number || (left_number == right_number && left.tag.is_named())
        });
        let has_mask = has_tag(AclTag::Mask);
        let is_valid_entry = |&AclEntry { tag, access }: &AclEntry| {
            access <= 0o7 && (!tag.is_named() || (has_mask && tag.encode().1 != UNDEFINED_ID))
        };
        let is_valid = is_ordered
            && [AclTag::Owner, AclTag::OwningGroup, AclTag::Other].into_iter().all(has_tag)
            && entries.iter().all(is_valid_entry);
        if is_valid { Ok(Self(entries.into())) } else { Err(Errno::EINVAL) }
    }

    /// Decodes the value of an ACL's extended attribute. One without entries stands for no list.
    pub fn from_xattr(value: &[u8]) -> Result<Option<Self>, Errno> {
        let entry_bytes = match value.split_first_chunk() {
            None if value.is_empty() => return Ok(None),
            None => return Err(Errno::EINVAL),
            Some((&XATTR_VERSION, entry_bytes)) => entry_bytes,
            Some(_) => return Err(Errno::EOPNOTSUPP),
        };
        let (chunks, []) = entry_bytes.as_chunks() else { return Err(Errno::EINVAL) };
        let entries = chunks.iter().map(AclEntry::decode).collect::<Result<Vec<_>, _>>()?;
        (!entries.is_empty()).then(|| Self::new(&entries)).transpose()
    }

    pub fn to_xattr(&self) -> Vec<u8> {
        let encode_entry = |entry: &AclEntry| {
            let (number, id) = entry.tag.encode();
            (u64::from(number) | u64::from(entry.access) << 16 | u64::from(id) << 32).to_le_bytes()
        };
        XATTR_VERSION.into_iter().chain(self.0.iter().flat_map(encode_entry)).collect()
    }

    pub fn get_entries(&self) -> &[AclEntry] {
        &self.0
    }

    /// Returns whether the list says more than a mode can.
    pub fn is_extended(&self) -> bool {
        self.0.len() > 3
    }

    /// Returns the position of the three mode bits that equal the entry `tag`, if any do.
    fn find_mode_shift(&self, tag: AclTag) -> Option<u16> {
        match tag {
            AclTag::Owner => Some(6),
            AclTag::OwningGroup if !self.is_extended() => Some(3),
            AclTag::Mask => Some(3),
            AclTag::Other => Some(0),
            _ => None,
        }
    }

    /// Returns the nine permission bits of an inode with this list.
    pub fn get_mode(&self) -> u16 {
        self.0.iter().filter_map(|it| Some(it.access << self.find_mode_shift(it.tag)?)).sum()
    }

    /// Returns the list after a `chmod` to `mode`.
    #[must_use]
    pub fn with_mode(&self, mode: u16) -> Self {
        let change_entry = |&entry: &AclEntry| match self.find_mode_shift(entry.tag) {
            Some(shift) => AclEntry { access: mode >> shift & 0o7, ..entry },
            None => entry,
        };
        Self(self.0.iter().map(change_entry).collect())
    }

    /// Returns whether a `caller` other than the owner has every bit of `access`. The mask and the
    /// entry for others are those of `permissions`.
    pub(crate) fn grants_access(
        &self,
        permissions: &Permissions,
        caller: &Credentials,
        access: u16,
    ) -> bool {
        let includes_access = |bits: u16| bits & access == access;
        let is_unmasked = includes_access(permissions.mode >> 3);
        let mut is_group_member = false;
        for entry in self.0.iter() {
            let gid = match entry.tag {
                AclTag::User(uid) if uid == caller.uid => {
                    return is_unmasked && includes_access(entry.access);
                }
                AclTag::OwningGroup => permissions.gid,
                AclTag::Group(gid) => gid,
                _ => continue,
            };
            if caller.is_in_group(gid) {
                if includes_access(entry.access) {
                    return is_unmasked;
                }
                is_group_member = true;
            }
        }
        !is_group_member && includes_access(permissions.mode)
    }
}

impl Serialize for Acl {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.to_xattr())
    }
}

impl<'de> Deserialize<'de> for Acl {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = serde_bytes::ByteBuf::deserialize(deserializer)?;
        let acl = Self::from_xattr(&value).ok().flatten();
        acl.ok_or_else(|| serde::de::Error::custom("an access control list is malformed"))
    }
}

/// The lists of one inode.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acls {
    /// An extended list with the mode 0. The inode's mode stands for those entries, so no `chmod` has
    /// to change the list.
    pub access: Option<Acl>,
    /// What a directory gives to the inodes that are created in it.
    pub default: Option<Acl>,
}

impl Acls {
    pub const EMPTY: &Self = &Self { access: None, default: None };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.access.is_none() && self.default.is_none()
    }

    pub fn get_byte_count(&self) -> usize {
        [&self.access, &self.default].into_iter().flatten().map(|acl| size_of_val(&*acl.0)).sum()
    }

    /// The caller gives the inode the mode of `acl`.
    pub fn set_access_acl(&mut self, acl: Option<&Acl>) {
        self.access = acl.filter(|acl| acl.is_extended()).map(|acl| acl.with_mode(0));
    }

    /// Returns the attribute `name`, for which [`is_acl_xattr`] holds, of `node` with `mode`. It needs
    /// no permission.
    pub fn get_xattr(&self, node: &Node, mode: u16, name: &[u8]) -> Result<Vec<u8>, Errno> {
        check_acl_support(node)?;
        let value = match name {
            ACCESS_ACL_XATTR => self.access.as_ref().map(|acl| acl.with_mode(mode).to_xattr()),
            _ => self.default.as_ref().map(Acl::to_xattr),
        };
        value.ok_or(Errno::ENODATA)
    }

    pub(crate) fn list_xattr_names(&self) -> impl Iterator<Item = &'static [u8]> {
        let access_name = self.access.as_ref().map(|_| ACCESS_ACL_XATTR);
        access_name.into_iter().chain(self.default.as_ref().map(|_| DEFAULT_ACL_XATTR))
    }
}

/// Gives `EOPNOTSUPP` for a symbolic link.
pub fn check_acl_support(node: &Node) -> Result<(), Errno> {
    match node {
        Node::File(file) if file.kind == FileKind::Symlink => Err(Errno::EOPNOTSUPP),
        _ => Ok(()),
    }
}

/// All that a permission check needs of an inode.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccessControl {
    pub permissions: Permissions,
    /// See [`Acls::access`].
    pub acl: Option<Acl>,
}

impl AccessControl {
    /// See [`Permissions::check_access`].
    #[inline]
    pub fn check_access(&self, caller: &Credentials, access: u16) -> Result<(), Errno> {
        self.permissions.check_access(self.acl.as_ref(), caller, access)
    }
}

#[cfg(test)]
mod tests {
    use super::AclTag::*;
    use super::*;

    fn encode_unchecked(tags: &[AclTag]) -> Vec<u8> {
        Acl(tags.iter().map(|&tag| AclEntry { tag, access: 0o5 }).collect()).to_xattr()
    }

    #[test]
    fn malformed_lists_are_refused() {
        let invalid_lists: [&[AclTag]; 6] = [
            &[Owner, OwningGroup],
            &[Owner, Other, OwningGroup],
            &[Owner, Owner, OwningGroup, Other],
            &[Owner, User(1), OwningGroup, Other],
            &[Owner, OwningGroup, Mask, Mask, Other],
            &[Owner, OwningGroup, Group(UNDEFINED_ID), Mask, Other],
        ];
        for tags in invalid_lists {
            assert_eq!(Acl::from_xattr(&encode_unchecked(tags)), Err(Errno::EINVAL), "{tags:?}");
        }
        let value = encode_unchecked(&[Owner, User(1), OwningGroup, Mask, Other]);
        assert_eq!(Acl::from_xattr(&value).unwrap().unwrap().to_xattr(), value);
        for length in (1..value.len()).filter(|&length| length != 4) {
            assert_eq!(Acl::from_xattr(&value[..length]), Err(Errno::EINVAL), "{length} bytes");
        }
        for (offset, errno) in [(0, Errno::EOPNOTSUPP), (4, Errno::EINVAL), (6, Errno::EINVAL)] {
            let mut value = value.clone();
            value[offset] |= 0x40;
            assert_eq!(Acl::from_xattr(&value), Err(errno), "offset {offset}");
        }
    }

    #[test]
    fn largest_list_fits_one_page() {
        let encode_list = |entry_count: usize| {
            let users = Vec::from_iter((4..entry_count as u32).map(User));
            encode_unchecked(&[&[Owner], &users[..], &[OwningGroup, Mask, Other]].concat())
        };
        assert!(Acl::from_xattr(&encode_list(MAX_ACL_ENTRY_COUNT)).is_ok());
        assert!(encode_list(MAX_ACL_ENTRY_COUNT).len() <= 4096);
        assert_eq!(Acl::from_xattr(&encode_list(MAX_ACL_ENTRY_COUNT + 1)), Err(Errno::E2BIG));
    }
}
