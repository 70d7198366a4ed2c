//! Reduces a source's access control list to mode bits that grant no more than it does.

const POSIX_ACCESS_XATTR: &[u8] = b"system.posix_acl_access";
const POSIX_DEFAULT_XATTR: &[u8] = b"system.posix_acl_default";
const NFS4_XATTR: &[u8] = b"system.nfs4_acl";

const TAG_NAMED_USER: u8 = 0x02;
const TAG_OWNING_GROUP: u8 = 0x04;
const TAG_NAMED_GROUP: u8 = 0x08;
const TAG_MASK: u8 = 0x10;
const GROUP_AND_OTHER_BITS: u16 = 0o077;

/// Every file system keeps its lists in this namespace, which the servers do not store.
pub(super) fn is_acl(xattr_name: &[u8]) -> bool {
    xattr_name.starts_with(b"system.")
}

/// Returns the mode bits that a copy without the list must lack, or `None` if the list says no
/// more than the mode.
pub(super) fn find_denied_bits(xattr_name: &[u8], value: &[u8]) -> Option<u16> {
    match xattr_name {
        POSIX_ACCESS_XATTR => find_posix_denied_bits(value),
        POSIX_DEFAULT_XATTR => Some(0),
        NFS4_XATTR if has_only_nfs4_mode_entries(value) == Some(true) => None,
        _ => Some(GROUP_AND_OTHER_BITS),
    }
}

/// Without their entries, a named user falls in the owning group or among the others, and a named
/// group among the others.
fn find_posix_denied_bits(value: &[u8]) -> Option<u16> {
    // A version of 4 bytes, then a little-endian tag, permissions and ID for each entry.
    let entries = value.get(4..).unwrap_or_default().as_chunks::<8>().0;
    let mask = entries.iter().find(|entry| entry[0] == TAG_MASK)?[2];
    let intersect_entries = |tags: [u8; 2]| {
        let entries = entries.iter().filter(|entry| tags.contains(&entry[0]));
        u16::from(entries.fold(0o7, |bits, entry| bits & entry[2] & mask))
    };
    let group_bits = intersect_entries([TAG_NAMED_USER, TAG_OWNING_GROUP]);
    let other_bits = intersect_entries([TAG_NAMED_USER, TAG_NAMED_GROUP]);
    Some(GROUP_AND_OTHER_BITS & !(group_bits << 3 | other_bits))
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
