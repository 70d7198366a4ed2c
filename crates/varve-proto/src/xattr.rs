//! Extended attributes and Linux's rules for them.

use crate::limits::{MAX_NAME_BYTES, MAX_XATTR_TOTAL_BYTES, MAX_XATTR_VALUE_BYTES};
use crate::{
    ACCESS_READ, ACCESS_WRITE, AccessControl, Acls, CapabilitySet, Credentials, Errno, FileKind,
    MODE_STICKY, Node, XattrChange,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const USER_PREFIX: &[u8] = b"user.";
const TRUSTED_PREFIX: &[u8] = b"trusted.";
const SECURITY_PREFIX: &[u8] = b"security.";

/// An inode's project ID, which is 0 without a project.
pub const PROJECT_XATTR: &[u8] = b"system.varve.project";
/// 1 while an inode's contents, attributes, entries and names cannot change, and otherwise 0.
pub const IMMUTABLE_XATTR: &[u8] = b"system.varve.immutable";

/// Returns whether `name` stands for a field of the inode. Such an attribute is a decimal number that
/// always exists, is not listed, and that only an administrator sets.
pub fn is_field_xattr(name: &[u8]) -> bool {
    [PROJECT_XATTR, IMMUTABLE_XATTR].contains(&name)
}

/// The extended attributes of one inode, sorted by name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Xattrs(Vec<(ByteBuf, ByteBuf)>);

impl Xattrs {
    pub const EMPTY: &Self = &Self(Vec::new());

    pub fn get_byte_count(&self) -> usize {
        self.0.iter().map(|(name, value)| name.len() + value.len()).sum()
    }

    fn find_index(&self, name: &[u8]) -> Result<usize, usize> {
        self.0.binary_search_by(|(known_name, _)| known_name.as_slice().cmp(name))
    }

    #[inline]
    pub(crate) fn find_value(&self, name: &[u8]) -> Option<&[u8]> {
        Some(&self.0[self.find_index(name).ok()?].1)
    }

    /// Returns the value of `name` on `node`, which has `control`.
    pub fn get_value(
        &self,
        caller: &Credentials,
        node: &Node,
        control: &AccessControl,
        name: &[u8],
    ) -> Result<&[u8], Errno> {
        check_xattr_access(caller, node, control, name, ACCESS_READ)?;
        self.find_value(name).ok_or(Errno::ENODATA)
    }

    /// Returns the names that `caller` may see on an inode with `acls`, sorted, each followed by NUL.
    pub fn list_names(&self, caller: &Credentials, acls: &Acls) -> Vec<u8> {
        let mut names = Vec::from_iter(acls.list_xattr_names());
        names.extend(self.0.iter().map(|(name, _)| name.as_slice()));
        names.retain(|name| is_administrator(caller) || !name.starts_with(TRUSTED_PREFIX));
        names.sort_unstable();
        names.into_iter().flat_map(|name| name.iter().copied().chain([0])).collect()
    }

    pub fn apply_change(&mut self, name: &[u8], change: &XattrChange) -> Result<(), Errno> {
        use XattrChange::{Create, Remove, Replace, Set};
        match (self.find_index(name), change) {
            (_, Set(value) | Create(value) | Replace(value))
                if value.len() > MAX_XATTR_VALUE_BYTES =>
            {
                return Err(Errno::E2BIG);
            }
            (Ok(_), Create(_)) => return Err(Errno::EEXIST),
            (Err(_), Replace(_) | Remove) => return Err(Errno::ENODATA),
            (Ok(index), Remove) => drop(self.0.remove(index)),
            (Ok(index), Set(value) | Replace(value)) => self.0[index].1 = value.clone().into(),
            (Err(index), Set(value) | Create(value)) => {
                self.0.insert(index, (name.to_vec().into(), value.clone().into()))
            }
        }
        if self.get_byte_count() > MAX_XATTR_TOTAL_BYTES { Err(Errno::ENOSPC) } else { Ok(()) }
    }
}

fn is_administrator(caller: &Credentials) -> bool {
    caller.has_global_capability(CapabilitySet::SYS_ADMIN)
}

/// `access` is `ACCESS_READ` or `ACCESS_WRITE`.
pub fn check_xattr_access(
    caller: &Credentials,
    node: &Node,
    control @ AccessControl { permissions, .. }: &AccessControl,
    name: &[u8],
    access: u16,
) -> Result<(), Errno> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(Errno::ERANGE);
    }
    let is_write = access == ACCESS_WRITE;
    let prefixes = [USER_PREFIX, TRUSTED_PREFIX, SECURITY_PREFIX];
    let prefix =
        prefixes.into_iter().find(|prefix| name.starts_with(prefix)).ok_or(Errno::EOPNOTSUPP)?;
    let is_allowed = match (prefix, node) {
        (USER_PREFIX, Node::File(file)) => file.kind == FileKind::Regular,
        (USER_PREFIX, Node::Directory(_)) => {
            !is_write
                || permissions.mode & MODE_STICKY == 0
                || permissions.check_owner(caller).is_ok()
        }
        (SECURITY_PREFIX, _) => !is_write || is_administrator(caller),
        _ => is_administrator(caller),
    };
    if !is_allowed {
        return Err(if is_write { Errno::EPERM } else { Errno::ENODATA });
    }
    if prefix == USER_PREFIX {
        control.check_access(caller, access)?;
    }
    if name == prefix || name.contains(&0) { Err(Errno::EINVAL) } else { Ok(()) }
}
