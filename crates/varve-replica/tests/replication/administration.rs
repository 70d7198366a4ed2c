//! Random lives of a cluster: growth from as few as one server, administration amid faults, and a
//! power loss after which any disks are empty.

use std::time::Duration;

use fastrand::Rng;
use varve_replica::{GroupId, ReplicationRequest, ServerState};

use crate::cluster::Cluster;
use crate::seeds::{Run, TEMPORARY_FAULT_KIND_COUNT, run_seeds};

const SECOND: Duration = Duration::from_secs(1);
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(100);

fn draw_interval(random: &mut Rng) -> Duration {
    (3 * SECOND).mul_f32(random.f32().powi(3))
}

fn repair_some_servers(run: &mut Run, random: &mut Rng) {
    for server in run.cluster.list_servers().into_iter().filter(|_| random.u8(..5) < 2) {
        run.repair_server(server);
    }
}

/// Returns a cluster that has served without replicas, has grown, and has just got its first map.
fn grow_cluster(random: &mut Rng) -> Run {
    let mut cluster = Cluster::new(random.usize(1..=4), 1, random.u64(..));
    cluster.list_servers().into_iter().for_each(|server| cluster.write_unreplicated_log(server));
    let mut run = Run::start_cluster(cluster, random);
    let server_count = random.usize(4..=7);
    let request = ReplicationRequest::SetReplicaCount(random.usize(2..=3));
    for step in 0.. {
        if run.cluster.servers.len() < server_count {
            run.cluster.add_server();
        }
        let servers = run.cluster.list_servers();
        run.submit_request(servers[random.usize(..servers.len())], request.clone());
        if step < 12 {
            run.inject_fault(random.usize(..TEMPORARY_FAULT_KIND_COUNT));
            run.cluster.run_for(draw_interval(random));
            repair_some_servers(&mut run, random);
        } else {
            servers.into_iter().for_each(|server| run.repair_server(server));
            run.cluster.run_for(SECOND);
        }
        if run.cluster.world.oracle.get_latest_map().is_some() {
            break;
        }
        assert!(step < 70, "no map without faults:\n{}", run.cluster.format_state());
    }
    // The servers' cluster files may or may not get the new count.
    run.cluster.replica_count = [1, 3][random.usize(..2)];
    run
}

fn administer_cluster(run: &mut Run, random: &mut Rng) {
    let (servers, map) = (run.cluster.list_servers(), run.cluster.get_map());
    let [server, subject] = [(); 2].map(|()| servers[random.usize(..servers.len())]);
    let request = match random.u8(..6) {
        0 => ReplicationRequest::SetReplicaCount(random.usize(2..=4)),
        1 => ReplicationRequest::SetGroupCount((map.groups.len() + random.usize(1..4)).min(14)),
        2 => ReplicationRequest::SetFailureDomain(subject.into(), random.u8(..3).to_string()),
        3 if servers.len() < 9 => return run.cluster.add_server(),
        _ => match map.iterate_servers().find(|(_, state)| *state == ServerState::Draining) {
            Some((drained, _)) => ReplicationRequest::SetServerState(drained, ServerState::Removed),
            None => ReplicationRequest::SetServerState(subject, ServerState::Draining),
        },
    };
    run.submit_request(server, request);
}

/// Empties the disks of any servers but one, and starts those first. A group may lose records only
/// if all its members are among them. If most voters are, each group with such a member must wait
/// for a recovery.
fn lose_disks(cluster: &mut Cluster, random: &mut Rng) {
    let map = cluster.get_map();
    cluster.crash_all();
    let mut servers = Vec::from_iter(map.iterate_active_servers());
    random.shuffle(&mut servers);
    let empty_servers = &servers[..random.usize(1..servers.len())];
    empty_servers.iter().for_each(|server| cluster.format_server(*server));
    for &server in &servers {
        cluster.start_server(server);
        cluster.run_for(5 * draw_interval(random));
    }
    cluster.run_for(10 * SECOND - HANDOVER_TIMEOUT);
    let served_flags =
        Vec::from_iter(map.iterate_groups().map(|(group, _)| cluster.is_served(group)));
    cluster.run_for(HANDOVER_TIMEOUT);
    let are_votes_lost = map.has_quorum(|voter| empty_servers.contains(&voter));
    for ((group, entry), was_served) in map.iterate_groups().zip(served_flags) {
        let is_lost = entry.members.iter().all(|member| empty_servers.contains(&member.server));
        let needs_recovery =
            is_lost || (are_votes_lost && empty_servers.iter().any(|it| entry.has_member(*it)));
        assert!(!(needs_recovery && was_served), "group {group} served without a recovery");
        // A group that has recovered in time may now be returning to its preferred leader.
        if was_served && !cluster.is_served(group) {
            cluster.run_for(HANDOVER_TIMEOUT);
        }
        assert_eq!(
            cluster.is_served(group),
            !needs_recovery,
            "group {group}:\n{}",
            cluster.format_state()
        );
        if is_lost {
            cluster.world.oracle.accept_loss(group);
        }
        if needs_recovery {
            cluster.recover_group(group);
        }
    }
}

/// All members of one group lose power, and only one returns. Its recovery must lose nothing.
fn recover_from_one_member(cluster: &mut Cluster, random: &mut Rng) {
    let map = cluster.get_map();
    let group = GroupId(random.u16(..map.groups.len() as u16));
    let mut members = map.get_entry(group).unwrap().targets.clone();
    random.shuffle(&mut members);
    if members.len() == 1 || !map.has_quorum(|voter| !members[1..].contains(&voter)) {
        return;
    }
    members.iter().for_each(|server| cluster.crash_server(*server));
    cluster.start_server(members[0]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.recover_group(group).is_some_and(|source| source.is_complete));
    members.iter().for_each(|server| cluster.start_server(*server));
}

fn run_seed(seed: u64) -> bool {
    let mut random = Rng::with_seed(seed);
    let mut run = grow_cluster(&mut random);
    for _ in 0..40 {
        // The kind after the temporary ones replaces a disk.
        match random.bool() {
            true => administer_cluster(&mut run, &mut random),
            false => run.inject_fault(random.usize(..TEMPORARY_FAULT_KIND_COUNT + 1)),
        }
        if !run.run_within_fault_model(draw_interval(&mut random)) {
            return false;
        }
        repair_some_servers(&mut run, &mut random);
    }
    if !run.run_until_converged() {
        return false;
    }
    // A graceful stop may end only now. The losses below need every active server to be current.
    run.cluster.run_for(5 * SECOND);
    run.cluster.start_all();
    for inject_loss in [recover_from_one_member, lose_disks] {
        run.cluster.run_until_stable();
        inject_loss(&mut run.cluster, &mut random);
    }
    run.cluster.run_until_stable();
    let map = run.cluster.get_map();
    for (server, state) in map.iterate_servers() {
        assert_eq!(map.involves_server(server), state == ServerState::Active, "{map:?}");
    }
    true
}

#[test]
fn random_administration_loses_nothing_and_ends_in_full_redundancy() {
    run_seeds("0..150", run_seed);
}
