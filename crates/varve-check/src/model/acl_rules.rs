//! POSIX access control lists, as acl(5) states them. An inode holds each whole list as its attribute.

use std::sync::Arc;

use varve_proto::limits::MAX_ACL_ENTRY_COUNT;
use varve_proto::{ACCESS_ACL_XATTR, Credentials, DEFAULT_ACL_XATTR, Errno, Node};

use super::entry_rules::Plan;
use super::state::{Inode, is_member_or_root};
use super::{ErrnoSet, Model, Update};

const VERSION: [u8; 4] = [2, 0, 0, 0];
const NO_ID: u32 = u32::MAX;
pub(crate) const OWNER: u16 = 0x01;
pub(crate) const USER: u16 = 0x02;
pub(crate) const OWNING_GROUP: u16 = 0x04;
pub(crate) const GROUP: u16 = 0x08;
pub(crate) const MASK: u16 = 0x10;
pub(crate) const OTHER: u16 = 0x20;

/// A tag, permission bits and an ID.
pub(crate) type Entry = (u16, u16, u32);

pub(crate) fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut value = VERSION.to_vec();
    for &(tag, bits, id) in entries {
        value.extend([tag.to_le_bytes(), bits.to_le_bytes()].concat());
        value.extend(if [USER, GROUP].contains(&tag) { id } else { NO_ID }.to_le_bytes());
    }
    value
}

fn decode_entries(value: &[u8]) -> Vec<Entry> {
    let decode_entry = |&[tag_0, tag_1, bits_0, bits_1, id @ ..]: &[u8; 8]| {
        let [tag, bits] = [[tag_0, tag_1], [bits_0, bits_1]].map(u16::from_le_bytes);
        (tag, bits, u32::from_le_bytes(id))
    };
    value.get(4..).unwrap_or_default().as_chunks().0.iter().map(decode_entry).collect()
}

fn check_value(value: &[u8], errnos: &mut ErrnoSet) {
    let entries = decode_entries(value);
    errnos.insert_if(value.len() >= 4 && value[..4] != VERSION, Errno::EOPNOTSUPP);
    errnos.insert_if(!value.is_empty() && value.len() % 8 != 4, Errno::EINVAL);
    errnos.insert_if(entries.len() > MAX_ACL_ENTRY_COUNT, Errno::E2BIG);
    let counts = [OWNER, OWNING_GROUP, OTHER, MASK, USER, GROUP]
        .map(|tag| entries.iter().filter(|entry| entry.0 == tag).count());
    let is_valid = matches!(counts, [1, 1, 1, 1, _, _] | [1, 1, 1, 0, 0, 0])
        && counts.iter().sum::<usize>() == entries.len()
        && entries.is_sorted_by_key(|entry| entry.0)
        && entries.iter().all(|it| it.1 < 8 && (it.2 != NO_ID || ![USER, GROUP].contains(&it.0)));
    errnos.insert_if(!entries.is_empty() && !is_valid, Errno::EINVAL);
}

/// Returns the entries that a mode mirrors, each with the position of its bits.
fn list_mode_entries(entries: &mut [Entry]) -> impl Iterator<Item = (&mut u16, u16)> {
    let group_tag = if entries.iter().any(|entry| entry.0 == MASK) { MASK } else { OWNING_GROUP };
    entries.iter_mut().filter_map(move |(tag, bits, _)| {
        Some((bits, 3 * [OTHER, group_tag, OWNER].iter().position(|it| it == tag)? as u16))
    })
}

impl Inode {
    fn find_acl(&self, name: &[u8]) -> Option<Vec<Entry>> {
        self.xattrs.get(name).map(|value| decode_entries(value))
    }

    fn store_acl(&mut self, name: &[u8], entries: &[Entry]) {
        let xattrs = Arc::make_mut(&mut self.xattrs);
        match entries {
            [] => xattrs.remove(name),
            [_, _, _] if name == ACCESS_ACL_XATTR => xattrs.remove(name),
            _ => xattrs.insert(name.to_vec(), encode_entries(entries)),
        };
    }

    fn set_access_acl(&mut self, mut entries: Vec<Entry>) {
        for (bits, shift) in list_mode_entries(&mut entries) {
            self.permissions.mode = self.permissions.mode & !(0o7 << shift) | *bits << shift;
        }
        self.store_acl(ACCESS_ACL_XATTR, &entries);
    }

    /// Follows each `chmod`.
    pub(super) fn copy_mode_to_acl(&mut self) {
        let Some(mut entries) = self.find_acl(ACCESS_ACL_XATTR) else { return };
        for (bits, shift) in list_mode_entries(&mut entries) {
            *bits = self.permissions.mode >> shift & 0o7;
        }
        self.store_acl(ACCESS_ACL_XATTR, &entries);
    }

    /// Restricts a new inode of `directory`, which has the requested mode.
    pub(super) fn inherit_acl(&mut self, directory: &Inode, umask: u16) {
        let Some(mut entries) = directory.find_acl(DEFAULT_ACL_XATTR) else {
            return self.permissions.mode &= !(umask & 0o777);
        };
        if self.is_directory() {
            self.store_acl(DEFAULT_ACL_XATTR, &entries);
        }
        for (bits, shift) in list_mode_entries(&mut entries) {
            *bits &= self.permissions.mode >> shift;
        }
        self.set_access_acl(entries);
    }

    /// Returns `None` if the mode decides. On Linux, it also does if the mask is empty.
    pub(super) fn find_acl_verdict(&self, caller: &Credentials, access: u16) -> Option<bool> {
        let entries = self.find_acl(ACCESS_ACL_XATTR)?;
        let find_bits = |tag| entries.iter().find(|entry| entry.0 == tag).map(|entry| entry.1);
        let mask = find_bits(MASK).filter(|&mask| mask != 0)?;
        let is_group_match = |&&(tag, _, id): &&Entry| match tag {
            OWNING_GROUP => is_member_or_root(caller, self.permissions.gid),
            _ => tag == GROUP && is_member_or_root(caller, id),
        };
        let user_entry = entries.iter().find(|entry| (entry.0, entry.2) == (USER, caller.uid));
        let group_entries = Vec::from_iter(entries.iter().filter(is_group_match));
        let candidates = match (user_entry, &group_entries[..]) {
            _ if caller.uid == self.permissions.uid => vec![find_bits(OWNER)?],
            (Some(entry), _) => vec![entry.1 & mask],
            (None, []) => vec![find_bits(OTHER)?],
            (None, entries) => entries.iter().map(|entry| entry.1 & mask).collect(),
        };
        Some(candidates.into_iter().any(|bits| bits & access == access))
    }
}

impl Model {
    /// `value` is empty for a removal.
    pub(super) fn plan_acl(
        &self,
        caller: &Credentials,
        node: &Node,
        name: &[u8],
        value: &[u8],
    ) -> Plan {
        let mut errnos = ErrnoSet::default();
        check_value(value, &mut errnos);
        let entries = decode_entries(value);
        let (key, inode) =
            errnos.require_present(self.find_inode(node.get_inode())).ok_or(errnos)?;
        let is_default_of_file = name == DEFAULT_ACL_XATTR && !inode.is_directory();
        errnos.insert_if(inode.is_symlink(), Errno::EOPNOTSUPP);
        errnos.insert_if(is_default_of_file && !entries.is_empty(), Errno::EACCES);
        let lacks_control = !is_default_of_file && !inode.is_controlled_by(caller);
        errnos.insert_if(inode.is_immutable || lacks_control, Errno::EPERM);
        errnos.into_result()?;
        let mut inode = inode.clone();
        if name == DEFAULT_ACL_XATTR || entries.is_empty() {
            inode.store_acl(name, &entries);
        } else {
            inode.set_access_acl(entries);
            if !is_member_or_root(caller, inode.permissions.gid) {
                inode.permissions.mode &= !0o2000;
            }
        }
        Ok(vec![Update::set_inode(key, inode)])
    }
}
