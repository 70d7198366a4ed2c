//! Calls that set, read and depend on access control lists.

use varve_proto::{ACCESS_ACL_XATTR, Change, DEFAULT_ACL_XATTR, Query, XattrChange};

use super::{Call, Generator};
use crate::model::acl_rules::{GROUP, MASK, OTHER, OWNER, OWNING_GROUP, USER, encode_entries};

impl Generator {
    pub(super) fn choose_umask(&mut self) -> u16 {
        [0, 0, 0, 0o002, 0o022, 0o027][self.random.usize(..6)]
    }

    pub(super) fn generate_acl_call(&mut self) -> Call {
        let node = self.choose_node();
        let default_percent = if node.is_directory() { 45 } else { 5 };
        let is_default = self.is_chosen(default_percent);
        let name = if is_default { DEFAULT_ACL_XATTR } else { ACCESS_ACL_XATTR }.to_vec();
        let change = match self.random.u32(..20) {
            0..3 => return Call::Query(Query::GetXattr { node, name }),
            3..9 => {
                return Call::Query(Query::CheckAccess { node, access: self.random.u16(1..8) });
            }
            9 => XattrChange::Remove,
            10 => XattrChange::Create(self.choose_acl()),
            11 => XattrChange::Replace(self.choose_acl()),
            _ => XattrChange::Set(self.choose_acl()),
        };
        Call::Change(Change::ChangeXattr { node, name, change })
    }

    /// Returns a value that is sometimes malformed.
    fn choose_acl(&mut self) -> Vec<u8> {
        let (user_count, group_count) = (self.random.usize(..3), self.random.usize(..3));
        let has_mask = user_count + group_count > 0 || self.is_chosen(30);
        let counts = [1, user_count, 1, group_count, has_mask.into(), 1];
        let mut entries = Vec::new();
        for (tag, count) in [OWNER, USER, OWNING_GROUP, GROUP, MASK, OTHER].into_iter().zip(counts)
        {
            for _ in 0..count {
                let bits = if self.is_chosen(55) { 0o7 } else { self.random.u16(..8) };
                let user = self.choose_user();
                entries.push((tag, bits, if tag == USER { user.uid } else { user.gid }));
            }
        }
        let index = self.random.usize(..entries.len());
        match self.random.u32(..40) {
            0 => drop(entries.remove(index)),
            1 => entries.swap(0, index),
            2 => entries[index].1 = 0o10,
            3 => entries.clear(),
            _ => {}
        }
        let mut value = encode_entries(&entries);
        value.truncate(value.len() - usize::from(self.is_chosen(2)));
        value
    }
}
