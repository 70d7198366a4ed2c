//! Which clients are evicted, which credentials are valid, and which version servers must support.
//!
//! Every server has a copy. Copies merge in any order to the same value, so no server coordinates them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::encode_value;
use crate::{ClientId, MIN_ACTIVE_VERSION, Timestamp};

/// Beyond it, the oldest evictions are dropped. Those clients then count as unresponsive ones.
pub const MAX_EVICTED_CLIENT_COUNT: usize = 1 << 16;

/// A hash of the name of a certificate authority. Those names are unique.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AuthorityId(pub u64);

impl AuthorityId {
    /// `name` is the DER encoding without its outer tag and length.
    pub fn from_name(name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name))
    }
}

/// What a verified certificate states about its holder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateIdentity {
    pub authority: AuthorityId,
    /// That of a node, or of the credentials that all servers or all clients share.
    pub name: String,
    /// 0 for the certificates of format 4.
    pub issue_time: Timestamp,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessList {
    /// That of the latest `varve upgrade finalize`, or 0. It is first, so that every version can read it.
    pub finalized_version: u32,
    /// Each with the time of its eviction.
    pub evicted_clients: BTreeMap<ClientId, Timestamp>,
    /// The certificates of each name that were issued up to this time are revoked.
    pub revoked_names: BTreeMap<String, Timestamp>,
    /// The DER certificates of authorities that servers trust besides those of their credential files.
    pub authorities: BTreeMap<AuthorityId, Bytes>,
    /// All certificates of these authorities are revoked.
    pub retired_authorities: BTreeSet<AuthorityId>,
}

/// Raises each value of `own` to that of `other`. Returns the entries that it has changed.
fn merge_maxima<K: Ord + Clone, V: Ord + Clone>(
    own: &mut BTreeMap<K, V>,
    other: &BTreeMap<K, V>,
) -> BTreeMap<K, V> {
    let additions = other.iter().filter(|(key, value)| own.get(key) < Some(value));
    let additions = BTreeMap::from_iter(additions.map(|(key, value)| (key.clone(), value.clone())));
    own.extend(additions.clone());
    additions
}

impl AccessList {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn get_active_version(&self) -> u32 {
        self.finalized_version.max(MIN_ACTIVE_VERSION)
    }

    pub fn compute_digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&encode_value(self))
    }

    pub fn is_revoked(&self, certificate: &CertificateIdentity) -> bool {
        self.retired_authorities.contains(&certificate.authority)
            || self.revoked_names.get(&certificate.name) >= Some(&certificate.issue_time)
    }

    /// Adds `other`, and returns the part of it that was new.
    pub fn merge_list(&mut self, other: &Self) -> Self {
        let is_version_new = other.finalized_version > self.finalized_version;
        self.finalized_version = self.finalized_version.max(other.finalized_version);
        let mut additions = Self {
            finalized_version: if is_version_new { other.finalized_version } else { 0 },
            evicted_clients: merge_maxima(&mut self.evicted_clients, &other.evicted_clients),
            revoked_names: merge_maxima(&mut self.revoked_names, &other.revoked_names),
            authorities: merge_maxima(&mut self.authorities, &other.authorities),
            retired_authorities: &other.retired_authorities - &self.retired_authorities,
        };
        self.retired_authorities.extend(&additions.retired_authorities);
        if self.evicted_clients.len() > MAX_EVICTED_CLIENT_COUNT {
            let mut evictions =
                Vec::from_iter(self.evicted_clients.iter().map(|(client, time)| (*time, *client)));
            evictions.sort_unstable();
            for (_, client) in &evictions[..evictions.len() - MAX_EVICTED_CLIENT_COUNT] {
                self.evicted_clients.remove(client);
                additions.evicted_clients.remove(client);
            }
        }
        additions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_evictions(indexes: std::ops::Range<usize>) -> AccessList {
        let evictions = indexes.map(|index| (ClientId(!index as u64), Timestamp(index as i64)));
        AccessList { evicted_clients: evictions.collect(), ..AccessList::default() }
    }

    #[test]
    fn full_list_drops_its_oldest_evictions_and_does_not_take_them_back() {
        let oldest = create_evictions(0..10);
        let newest = create_evictions(10..MAX_EVICTED_CLIENT_COUNT + 10);
        let mut list = oldest.clone();
        assert!(list.merge_list(&newest) == newest);
        assert!(list.merge_list(&oldest).is_empty());
        assert!(list == newest);
    }

    #[test]
    fn revocation_covers_only_earlier_certificates_of_its_name() {
        let create_revocation = |time| AccessList {
            revoked_names: [("node1".into(), Timestamp(time))].into(),
            ..AccessList::default()
        };
        let mut list = create_revocation(5);
        assert!(list.merge_list(&create_revocation(4)).is_empty());
        let is_revoked = |name: &str, time| {
            let (authority, issue_time) = (AuthorityId(1), Timestamp(time));
            list.is_revoked(&CertificateIdentity { authority, name: name.into(), issue_time })
        };
        let results = [is_revoked("node1", 5), is_revoked("node1", 6), is_revoked("node2", 0)];
        assert_eq!(results, [true, false, false]);
    }
}
