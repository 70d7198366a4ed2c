//! The choice among data servers, by free space and failure domain.

use fastrand::Rng;
use varve_proto::{
    DataServerId, DataServerStatus, LayoutProposal, MAX_DATA_STRIPE_COUNT, ProposedServer,
};

pub type Candidate = (DataServerId, DataServerStatus);

/// Returns the servers that may take new objects, in a random order that favors free space.
///
/// Servers that are nearly full are included only to reach `min_count`, or if all are. Then those
/// with at least half of the most free space are included too. Draining servers come last, and only
/// to reach `min_count`: the repair worker moves their copies once another server is available.
pub fn rank_servers(
    mut servers: Vec<Candidate>,
    min_count: usize,
    random: &mut Rng,
) -> Vec<Candidate> {
    servers.retain(|(_, status)| !status.is_full() && !status.is_removed);
    if servers.iter().any(|(_, status)| !status.is_stalled) {
        servers.retain(|(_, status)| !status.is_stalled);
    }
    servers.sort_by_key(|(_, it)| (it.is_draining, it.is_nearly_full(), !it.free_bytes));
    let Some(&(_, best)) = servers.first() else { return servers };
    let is_preferred = |(_, status): &Candidate| match best.is_nearly_full() {
        _ if status.is_draining => false,
        true => status.free_bytes >= best.free_bytes / 2,
        false => !status.is_nearly_full(),
    };
    servers.truncate(servers.partition_point(is_preferred).max(min_count));
    // Exponential keys give a weighted sample without replacement. The bits of non-negative
    // floats have the order of their values.
    servers.sort_by_cached_key(|(_, status)| {
        (random.f64().ln().abs() / status.free_bytes as f64).to_bits()
    });
    servers
}

pub(crate) fn propose_layout(
    servers: Vec<Candidate>,
    default_copy_count: u8,
    random: &mut Rng,
) -> LayoutProposal {
    let settings_version = servers.iter().map(|(_, it)| it.settings_version).max().unwrap_or(0);
    let mut servers = rank_servers(servers, default_copy_count.into(), random);
    let server_count = servers.len().min(MAX_DATA_STRIPE_COUNT);
    // A stripe's copies are on consecutive servers if those are in distinct domains.
    let neighbor_count = usize::from(default_copy_count.max(2) - 1);
    for chosen_count in 1..server_count {
        let (chosen, unused) = servers.split_at_mut(chosen_count);
        let has_new_domain = |(_, status): &Candidate, neighbor_count| {
            let mut neighbors = chosen.iter().rev().take(neighbor_count);
            !neighbors.any(|(_, neighbor)| neighbor.shares_failure_domain(status))
        };
        let find_server = |count| unused.iter().position(|server| has_new_domain(server, count));
        let index = (1..=neighbor_count).rev().find_map(find_server).unwrap_or(0);
        unused[..=index].rotate_right(1);
    }
    let propose_server = |index: usize| {
        let (server, status) = &servers[index];
        let first_index = servers.iter().position(|(_, it)| it.shares_failure_domain(status));
        let domain_index = first_index.unwrap_or(index) as u8;
        let DataServerStatus { incarnation, is_draining, .. } = *status;
        ProposedServer { server: *server, incarnation, domain_index, is_draining }
    };
    LayoutProposal {
        servers: (0..server_count).map(propose_server).collect(),
        default_copy_count,
        settings_version,
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::{DataLayout, DataPolicy};

    use super::*;

    fn create_status(free_mib: u64) -> DataServerStatus {
        DataServerStatus { free_bytes: free_mib << 20, total_bytes: 1 << 40, ..Default::default() }
    }

    fn create_layout(statuses: &[DataServerStatus], copy_count: u8, seed: u64) -> DataLayout {
        let servers = (0..).map(DataServerId).zip(statuses.iter().copied()).collect();
        let proposal = propose_layout(servers, copy_count, &mut Rng::with_seed(seed));
        assert!(proposal.is_valid());
        DataLayout::new(&proposal, DataPolicy::default())
    }

    #[test]
    fn placement_avoids_servers_that_lack_bytes_or_inodes() {
        let select_servers = |free_space: &[(u64, u64)], copy_count| {
            let statuses =
                Vec::from_iter(free_space.iter().map(|&(free_mib, free_inode_count)| {
                    let status = create_status(free_mib);
                    DataServerStatus { free_inode_count, total_inode_count: 1000, ..status }
                }));
            let layout = create_layout(&statuses, copy_count, 1);
            let mut servers = Vec::from_iter(layout.list_copies().map(|(_, it)| it.server.0));
            servers.sort();
            servers.dedup();
            servers
        };
        let mixed_space = [(20_000, 900), (30_000, 900), (900_000, 19), (900_000, 20)];
        assert_eq!(select_servers(&mixed_space, 1), [1, 3]);
        assert_eq!(select_servers(&mixed_space, 3), [1, 2, 3]);
        assert_eq!(select_servers(&[(2, 900), (600, 900), (1000, 900)], 1), [1, 2]);
        assert_eq!(select_servers(&[(0, 900), (900_000, 0)], 2), [0; 0]);
    }

    #[test]
    fn draining_servers_are_used_only_to_reach_the_copy_count() {
        let create_draining_status =
            |free_mib| DataServerStatus { is_draining: true, ..create_status(free_mib) };
        let [large, small, full] = [900_000, 800_000, 0].map(create_draining_status);
        let [active, nearly_full] = [500_000, 100].map(create_status);
        for (statuses, expected_servers) in [
            ([large, active, active], &[1, 2][..]),
            ([large, active, nearly_full], &[1, 2]),
            ([large, nearly_full, nearly_full], &[1, 2]),
            ([small, active, large], &[1, 2]),
            ([large, small, large], &[0, 2]),
            ([full, active, full], &[1]),
        ] {
            let layout = create_layout(&statuses, 2, 1);
            assert_eq!(layout.stripes.len(), expected_servers.len(), "{statuses:?}");
            for stripe in layout.stripes {
                let mut servers = Vec::from_iter(stripe.copies.iter().map(|it| it.server.0));
                servers.sort();
                assert_eq!(servers, expected_servers, "{statuses:?}");
            }
        }
    }

    #[test]
    fn first_stripes_are_placed_in_proportion_to_free_space() {
        let statuses = [100_000, 300_000].map(create_status);
        let is_on_larger_server =
            |seed: &u64| create_layout(&statuses, 1, *seed).stripes[0].has_server(DataServerId(1));
        let count = (0..1000).filter(is_on_larger_server).count();
        assert!((700..800).contains(&count), "{count} of 1000 files start on the larger server");
    }

    #[test]
    fn copies_spread_over_all_available_domains() {
        for domain_sizes in [&[2, 2][..], &[3, 1], &[20, 1], &[5, 4], &[9, 9, 1], &[1, 1, 1], &[4]]
        {
            let domains = (0..).zip(domain_sizes).flat_map(|(id, &size)| vec![Some(id); size]);
            let statuses = Vec::from_iter(domains.map(|failure_domain| DataServerStatus {
                failure_domain,
                ..create_status(500_000)
            }));
            for (seed, copy_count) in (0..200).zip([2, 3].into_iter().cycle()) {
                for stripe in create_layout(&statuses, copy_count, seed).stripes {
                    assert_eq!(stripe.copies.len(), usize::from(copy_count));
                    let domains = std::collections::BTreeSet::from_iter(
                        stripe
                            .copies
                            .iter()
                            .map(|it| statuses[it.server.to_index()].failure_domain),
                    );
                    let expected_count = domain_sizes.len().min(copy_count.into());
                    assert_eq!(domains.len(), expected_count, "{domain_sizes:?}: {stripe:?}");
                }
            }
        }
    }
}
