//! Reduces a source's access control list to mode bits that grant no more than it does.

use varve_proto::{Acl, AclTag};

const NFS4_XATTR: &[u8] = b"system.nfs4_acl";

const GROUP_AND_OTHER_BITS: u16 = 0o077;

/// Every file system keeps its lists in this namespace. The servers store only POSIX lists.
pub(super) fn is_foreign_acl(xattr_name: &[u8]) -> bool {
    xattr_name.starts_with(b"system.") && !varve_proto::is_acl_xattr(xattr_name)
}

/// Returns the mode bits that a copy without the foreign list must lack, or `None` if the list says
/// no more than the mode.
pub(super) fn find_denied_bits(xattr_name: &[u8], value: &[u8]) -> Option<u16> {
    let is_trivial = xattr_name == NFS4_XATTR && has_only_nfs4_mode_entries(value) == Some(true);
    (!is_trivial).then_some(GROUP_AND_OTHER_BITS)
}

/// Returns the mode bits that a copy must lack until it has the POSIX list `value`. Without their
/// entries, a named user falls in the owning group or among the others, and a named group among the others.
pub(super) fn compute_posix_denied_bits(value: &[u8]) -> u16 {
    let Ok(Some(acl)) = Acl::from_xattr(value) else { return GROUP_AND_OTHER_BITS };
    let mask = acl.get_mode() >> 3;
    let (mut group_bits, mut other_bits) = (0o7, 0o7);
    for entry in acl.get_entries() {
        if matches!(entry.tag, AclTag::User(_) | AclTag::OwningGroup) {
            group_bits &= entry.access & mask;
        }
        if matches!(entry.tag, AclTag::User(_) | AclTag::Group(_)) {
            other_bits &= entry.access & mask;
        }
    }
    GROUP_AND_OTHER_BITS & !(group_bits << 3 | other_bits)
}

/// NFSv4 shows a list on every file. Returns `None` if `value` is malformed.
fn has_only_nfs4_mode_entries(value: &[u8]) -> Option<bool> {
    // XDR: a count, then a type, flags, an access mask and a principal for each entry.
    let mut entries = value.get(4..)?;
    while !entries.is_empty() {
        let (length, remainder) = entries.get(12..)?.split_first_chunk()?;
        let length = u32::from_be_bytes(*length) as usize;
        if !matches!(remainder.get(..length)?, b"OWNER@" | b"GROUP@" | b"EVERYONE@") {
            return Some(false);
        }
        entries = remainder.get(length.next_multiple_of(4)..)?;
    }
    Some(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_nfs4_list(principals: &[&str]) -> Vec<u8> {
        let mut value = (principals.len() as u32).to_be_bytes().to_vec();
        for principal in principals {
            value.extend([0; 12]);
            value.extend((principal.len() as u32).to_be_bytes());
            value.extend(principal.bytes());
            value.resize(value.len().next_multiple_of(4), 0);
        }
        value
    }

    #[test]
    fn nfs4_list_restricts_the_mode_only_if_it_names_a_principal() {
        let trivial_list = encode_nfs4_list(&["OWNER@", "GROUP@", "EVERYONE@"]);
        assert_eq!(find_denied_bits(NFS4_XATTR, &trivial_list), None);
        assert_eq!(find_denied_bits(NFS4_XATTR, &trivial_list[..30]), Some(0o077));
        let named_list = encode_nfs4_list(&["OWNER@", "1234"]);
        assert_eq!(find_denied_bits(NFS4_XATTR, &named_list), Some(0o077));
    }
}
