//! Chooses the voters of the map's register.

use varve_proto::{MIN_REPLICATED_SERVER_COUNT, MetadataServerId};

use crate::ClusterMap;
use crate::environment::Environment;
use crate::map::{MapChange, get_voter_count};

/// The least count of voters that keeps a majority after two failures.
const TWO_FAILURE_VOTER_COUNT: usize = 6;

pub(super) fn plan_voters(map: &ClusterMap, environment: &Environment) -> Option<MapChange> {
    let Environment { health, settings, .. } = environment;
    let version = map.voter_version + 1;
    if map.next_voters.is_some() {
        // `map` is a chosen value, so the joint configuration has been chosen.
        return Some(MapChange::Voters { version, next_voters: None });
    }
    let is_eligible = |server: &MetadataServerId| {
        let unresponsive_time = environment.measure_wait(health.get_receive_time(*server));
        health.is_stable(*server, environment.now)
            || (map.voters.contains(server) && unresponsive_time < settings.voter_replacement_delay)
    };
    let voters = choose_voters(map, map.iterate_active_servers().filter(is_eligible).collect());
    let is_improvement = voters != map.voters
        && voters.len() >= MIN_REPLICATED_SERVER_COUNT
        && voters.iter().all(|voter| health.is_reachable(*voter));
    is_improvement.then_some(MapChange::Voters { version, next_voters: Some(voters) })
}

/// Takes one of `candidates` from each failure domain in turn, and prefers the current voters.
fn choose_voters(map: &ClusterMap, mut candidates: Vec<MetadataServerId>) -> Vec<MetadataServerId> {
    candidates.sort_by_key(|server| !map.voters.contains(server));
    let mut domain_sizes = vec![0; map.servers.len()];
    let mut ranked_candidates = Vec::from_iter(candidates.into_iter().map(|server| {
        let rank = &mut domain_sizes[map.get_domain_index(server)];
        *rank += 1;
        (*rank, server)
    }));
    ranked_candidates.sort_by_key(|(rank, _)| *rank);
    // The last voter's rank is the count of voters in the largest domain.
    let survives_domain_loss = |count: &usize| 2 * ranked_candidates[count - 1].0 < *count;
    let max_count = get_voter_count(ranked_candidates.len());
    let mut counts = (TWO_FAILURE_VOTER_COUNT..=max_count).rev().step_by(2);
    ranked_candidates.truncate(counts.find(survives_domain_loss).unwrap_or(max_count));
    let mut voters = Vec::from_iter(ranked_candidates.into_iter().map(|(_, server)| server));
    voters.sort_unstable();
    voters
}
