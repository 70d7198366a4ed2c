//! Each multi-server operation, with each subset of its servers crashed after each event.

use varve_proto::{AttributeChanges, Change, LinkSource, Node, ShardId, ShardSet};
use varve_sim::{Cluster, Fault};

use crate::support::*;

const SERVER_COUNT: usize = 4;
/// Events after the reply, which cover the outcome's delivery and logging.
const TAIL_EVENT_COUNT: usize = 24;

/// Builds the initial tree and returns the operation.
type Setup = fn(&mut Cluster) -> Change;

/// Returns whether the crash came after the reply.
fn run_with_crash(
    setup: Setup,
    event_count: usize,
    crashed: ShardSet,
    [old, new]: &[Tree; 2],
) -> bool {
    let context = format!("servers {crashed:?} crashed after {event_count} events");
    let mut cluster = start_cluster(SERVER_COUNT);
    let change = setup(&mut cluster);
    let request =
        cluster.run_task(1, async move |client| client.prepare_request(change).await).unwrap();
    let first_request = request.clone();
    let task =
        cluster.spawn_task(1, async move |client| client.submit_request(&first_request).await);
    cluster.run_events(event_count, || false);
    let first_result = task.take_output();

    // The client dies too, so the servers alone must finish or undo the operation.
    cluster.apply_fault(Fault::RestartClient(1));
    for id in crashed.iter() {
        let is_power_lost = (event_count + id.to_index()).is_multiple_of(2);
        cluster.apply_fault(if is_power_lost {
            Fault::CutPower(id.to_unreplicated_server())
        } else {
            Fault::KillServer(id.to_unreplicated_server())
        });
    }
    let undecidable_count =
        cluster.wait_until_unlocked(cluster.get_all_shards() - crashed, SECOND * 2);
    assert!(crashed.len() > 1 || undecidable_count == 0, "{context}");
    cluster.finish_scenario();
    let tree = cluster.read_tree();
    assert!(tree == *new || tree == *old && first_result.is_none(), "{context}: {tree:?}");

    let result = cluster.run_task(1, async move |client| client.submit_request(&request).await);
    assert!(
        result.is_ok() && first_result.as_ref().is_none_or(|first| *first == result),
        "{context}: {result:?}"
    );
    assert_eq!(cluster.read_tree(), *new, "{context}");
    first_result.is_some()
}

fn select_servers(bits: u8) -> ShardSet {
    (0..SERVER_COUNT as u8).filter(|index| bits >> index & 1 == 1).map(ShardId).collect()
}

fn check_all_crash_points(setup: Setup, expected_participant_count: u8) {
    let mut cluster = start_cluster(SERVER_COUNT);
    let change = setup(&mut cluster);
    let old = cluster.read_tree();
    let changed = cluster.run_task(1, async move |client| client.change(change).await).unwrap();
    assert_eq!(changed.participant_count, expected_participant_count);
    let trees = [old, cluster.read_tree()];
    assert_ne!(trees[0], trees[1]);

    for bits in 1..1 << SERVER_COUNT {
        let crashed = select_servers(bits);
        let late_crashes =
            (0..).filter(|&event_count| run_with_crash(setup, event_count, crashed, &trees));
        late_crashes.take(TAIL_EVENT_COUNT).for_each(drop);
    }
}

#[test]
fn directory_rename_over_four_servers_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        let source = cluster.create_directory("/source", &[0]);
        let target = cluster.create_directory("/target", &[1]);
        cluster.create_directory("/source/moved", &[2]);
        cluster.create_directory("/target/replaced", &[3]);
        cluster.create_file("/source/moved/file");
        build_rename((source, "moved"), (target, "replaced"))
    };
    check_all_crash_points(setup, 4);
}

#[test]
fn file_rename_over_a_linked_file_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        let source = cluster.create_directory("/source", &[3]);
        let target = cluster.create_directory("/target", &[1]);
        cluster.create_directory("/other", &[2]);
        cluster.create_file("/source/moved");
        let file = cluster.create_file("/other/file");
        cluster
            .run_change(Change::create_link(LinkSource::File(file), target, create_name("link")))
            .unwrap();
        build_rename((source, "moved"), (target, "link"))
    };
    check_all_crash_points(setup, 3);
}

#[test]
fn striped_mkdir_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        build_mkdir(cluster.create_directory("/parent", &[2]), "new", &[0, 1, 2, 3])
    };
    check_all_crash_points(setup, 4);
}

#[test]
fn striped_rmdir_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        let parent = cluster.create_directory("/parent", &[2]);
        cluster.create_directory("/parent/old", &[0, 1, 3]);
        Change::create_rmdir(parent, create_name("old"))
    };
    check_all_crash_points(setup, 4);
}

#[test]
fn striped_chmod_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        let node = Node::Directory(cluster.create_directory("/directory", &[1, 2, 3]));
        Change::SetAttributes {
            node,
            changes: AttributeChanges { mode: Some(0o700), ..Default::default() },
        }
    };
    check_all_crash_points(setup, 3);
}

#[test]
fn link_with_a_witness_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        cluster.create_directory("/source", &[2]);
        let parent = cluster.create_directory("/target", &[3]);
        Change::create_link(
            LinkSource::File(cluster.create_file("/source/file")),
            parent,
            create_name("link"),
        )
    };
    check_all_crash_points(setup, 2);
}

#[test]
fn link_by_entry_is_atomic() {
    let setup = |cluster: &mut Cluster| {
        let source = cluster.create_directory("/source", &[2]);
        let target = cluster.create_directory("/target", &[3]);
        cluster.create_file("/source/file");
        build_entry_link((source, "file"), (target, "link"))
    };
    check_all_crash_points(setup, 2);
}

#[test]
fn create_in_the_replicated_root_is_atomic() {
    let setup = |_: &mut Cluster| {
        build_create(varve_proto::DirectoryHandle::create_root(SERVER_COUNT), create_name("file"))
    };
    check_all_crash_points(setup, 2);
}

/// Each step depends on the last, whose outcome may not be durable yet, and has another coordinator.
#[test]
fn chain_of_acknowledged_operations_survives_power_loss_on_every_subset() {
    for (bits, step_count) in (1..1 << SERVER_COUNT).flat_map(|bits| [2, 3, 4].map(|n| (bits, n))) {
        let mut cluster = start_cluster(SERVER_COUNT);
        let directories =
            [0, 1, 2, 3].map(|index| cluster.create_directory(&format!("/{index}"), &[index]));
        cluster.run_change(build_mkdir(directories[0], "moved", &[1, 2])).unwrap();
        for pair in directories[..step_count].windows(2) {
            cluster.run_change(build_rename((pair[0], "moved"), (pair[1], "moved"))).unwrap();
        }
        cluster.run_change(build_create(directories[step_count - 1], create_name("last"))).unwrap();
        for id in select_servers(bits).iter() {
            cluster.apply_fault(Fault::CutPower(id.to_unreplicated_server()));
        }
        cluster.finish_scenario();
        let paths: Vec<_> = cluster.read_tree().into_keys().filter(|path| path.len() > 2).collect();
        let expected = ["last", "moved"].map(|name| format!("/{}/{name}", step_count - 1));
        assert_eq!(paths, expected, "power loss on {:?}", select_servers(bits));
    }
}
