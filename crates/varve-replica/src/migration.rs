//! Converts the stored states of disk formats 2 to 4. The map of format 2 has no failure domains,
//! and that of formats 3 and 4 has no active version.
//!
//! Each new form of the map and the vote has new keys, so the old values stay valid until each is
//! first written again.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_proto::codec::{DecodeError, decode_next, decode_value, encode_value};
use varve_proto::{LeaderEpoch, MetadataServerId, UnknownVersion, check_active_version};

use crate::effect::StateKey;
use crate::register::Ballot;
use crate::{ClusterMap, GroupEntry, Member, ServerState};

const FORMAT_2_ACCEPTOR_KEY: u32 = 0;
const FORMAT_2_MAP_KEY: u32 = 1;
const FORMAT_3_ACCEPTOR_KEY: u32 = 3;
const FORMAT_3_MAP_KEY: u32 = 4;

#[derive(Deserialize)]
struct Format2Map {
    sequence: u64,
    voters: Vec<MetadataServerId>,
    next_voters: Option<Vec<MetadataServerId>>,
    voter_version: u64,
    replica_count: usize,
    servers: Vec<ServerState>,
    policy_version: u64,
    groups: Vec<Format2Entry>,
}

#[derive(Deserialize)]
struct Format2Entry {
    version: u64,
    epoch: LeaderEpoch,
    leader: MetadataServerId,
    members: Vec<Member>,
    targets: Vec<MetadataServerId>,
    is_established: bool,
    recovery_epoch: LeaderEpoch,
}

#[derive(Deserialize)]
struct Format3Map {
    sequence: u64,
    voters: Vec<MetadataServerId>,
    next_voters: Option<Vec<MetadataServerId>>,
    voter_version: u64,
    replica_count: usize,
    servers: Vec<ServerState>,
    failure_domains: Vec<Option<String>>,
    policy_version: u64,
    /// With the pending verification.
    groups: Vec<(Format2Entry, Option<u64>)>,
}

/// The promise and the last vote.
type Acceptor<Map> = (Ballot, Option<(Ballot, Map)>);

fn convert_entry((entry, pending_verification): (Format2Entry, Option<u64>)) -> GroupEntry {
    GroupEntry {
        version: entry.version,
        epoch: entry.epoch,
        leader: entry.leader,
        members: entry.members,
        targets: entry.targets,
        is_established: entry.is_established,
        recovery_epoch: entry.recovery_epoch,
        pending_verification,
    }
}

fn convert_format2_map(map: Format2Map) -> ClusterMap {
    // In format 2, a group served as soon as it had a leader.
    let establish_group = |entry: Format2Entry| {
        (Format2Entry { is_established: entry.is_established || entry.epoch.0 > 0, ..entry }, None)
    };
    convert_format3_map(Format3Map {
        sequence: map.sequence,
        voters: map.voters,
        next_voters: map.next_voters,
        voter_version: map.voter_version,
        replica_count: map.replica_count,
        failure_domains: vec![None; map.servers.len()],
        servers: map.servers,
        policy_version: map.policy_version,
        groups: map.groups.into_iter().map(establish_group).collect(),
    })
}

fn convert_format3_map(map: Format3Map) -> ClusterMap {
    ClusterMap {
        active_version: varve_proto::MIN_ACTIVE_VERSION,
        sequence: map.sequence,
        voters: map.voters,
        next_voters: map.next_voters,
        voter_version: map.voter_version,
        replica_count: map.replica_count,
        servers: map.servers,
        failure_domains: map.failure_domains,
        policy_version: map.policy_version,
        groups: map.groups.into_iter().map(convert_entry).collect(),
    }
}

/// Fails if the map in `states` has an active version that this program does not support.
pub fn check_stored_version(states: &BTreeMap<u32, Bytes>) -> Result<(), UnknownVersion> {
    let bytes = states.get(&StateKey::Map.to_number());
    let version = bytes.and_then(|bytes| decode_next(&mut &bytes[..]).ok());
    version.map_or(Ok(()), |version| check_active_version(version).map(drop))
}

/// A later format takes precedence.
pub(crate) fn convert_states(states: &mut BTreeMap<u32, Bytes>) -> Result<(), DecodeError> {
    convert_format(states, FORMAT_3_MAP_KEY, FORMAT_3_ACCEPTOR_KEY, convert_format3_map)?;
    convert_format(states, FORMAT_2_MAP_KEY, FORMAT_2_ACCEPTOR_KEY, convert_format2_map)
}

fn convert_format<Map: DeserializeOwned>(
    states: &mut BTreeMap<u32, Bytes>,
    map_key: u32,
    acceptor_key: u32,
    convert_map: fn(Map) -> ClusterMap,
) -> Result<(), DecodeError> {
    convert_state(states, map_key, StateKey::Map, convert_map)?;
    convert_state(
        states,
        acceptor_key,
        StateKey::Acceptor,
        |(promised, last_vote): Acceptor<Map>| {
            (promised, last_vote.map(|(ballot, map)| (ballot, convert_map(map))))
        },
    )
}

fn convert_state<Old: DeserializeOwned, New: Serialize>(
    states: &mut BTreeMap<u32, Bytes>,
    old_key: u32,
    key: StateKey,
    convert: impl FnOnce(Old) -> New,
) -> Result<(), DecodeError> {
    if let Some(bytes) = states.remove(&old_key).filter(|_| !states.contains_key(&key.to_number()))
    {
        states.insert(key.to_number(), encode_value(&convert(decode_value(&bytes)?)).into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use varve_proto::DISK_VERSION;

    use super::*;

    #[test]
    fn map_of_a_later_version_is_refused_by_its_version() {
        let bytes = encode_value(&(DISK_VERSION + 1, "unknown fields"));
        let states = [(StateKey::Map.to_number(), bytes.into())].into();
        assert_eq!(check_stored_version(&states), Err(UnknownVersion(DISK_VERSION + 1)));
    }
}
