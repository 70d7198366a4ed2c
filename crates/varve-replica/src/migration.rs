//! Converts the stored states of disk format 2, whose map has no failure domains.
//!
//! Format 3 stores the map and the vote under new keys, so the old values stay valid until each is
//! first written again.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_proto::codec::{DecodeError, decode_value, encode_value};
use varve_proto::{LeaderEpoch, MetadataServerId};

use crate::effect::StateKey;
use crate::register::Ballot;
use crate::{ClusterMap, GroupEntry, Member, ServerState};

const FORMAT_2_ACCEPTOR_KEY: u32 = 0;
const FORMAT_2_MAP_KEY: u32 = 1;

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

/// The promise and the last vote.
type Format2Acceptor = (Ballot, Option<(Ballot, Format2Map)>);

fn convert_entry(entry: Format2Entry) -> GroupEntry {
    GroupEntry {
        version: entry.version,
        epoch: entry.epoch,
        leader: entry.leader,
        members: entry.members,
        targets: entry.targets,
        // In format 2, a group served as soon as it had a leader.
        is_established: entry.is_established || entry.epoch.0 > 0,
        recovery_epoch: entry.recovery_epoch,
        pending_verification: None,
    }
}

fn convert_map(map: Format2Map) -> ClusterMap {
    ClusterMap {
        sequence: map.sequence,
        voters: map.voters,
        next_voters: map.next_voters,
        voter_version: map.voter_version,
        replica_count: map.replica_count,
        failure_domains: vec![None; map.servers.len()],
        servers: map.servers,
        policy_version: map.policy_version,
        groups: map.groups.into_iter().map(convert_entry).collect(),
    }
}

pub(crate) fn convert_states(states: &mut BTreeMap<u32, Bytes>) -> Result<(), DecodeError> {
    convert_state(states, FORMAT_2_MAP_KEY, StateKey::Map, convert_map)?;
    convert_state(states, FORMAT_2_ACCEPTOR_KEY, StateKey::Acceptor, |acceptor: Format2Acceptor| {
        let (promised, last_vote) = acceptor;
        (promised, last_vote.map(|(ballot, map)| (ballot, convert_map(map))))
    })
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
