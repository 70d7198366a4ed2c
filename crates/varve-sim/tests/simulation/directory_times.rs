//! Each change of a directory's entries changes its times.

use varve_cluster::testing::expect_failure;
use varve_proto::Node;
use varve_sim::Fault;

use crate::support::*;

/// Delays a rename from server 0 into a directory on `servers`, until a create on the last of those
/// has overtaken it. Returns whether the rename then changes the directory's times.
fn commit_overtaken_rename(servers: &[u8]) -> bool {
    let mut cluster = start_cluster(4);
    let scratch = cluster.create_directory("/scratch", &[0]);
    let archive = cluster.create_directory("/archive", servers);
    cluster.create_file("/scratch/run");
    let target_name = find_name(archive, servers[0], "run").to_string();
    let (source, destination) = (get_machine(0), get_machine(servers[0]));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: MILLISECOND * 200 });
    let rename = cluster.spawn_change(build_rename((scratch, "run"), (archive, &target_name)));
    cluster.run_for(MILLISECOND * 50);
    let name = find_name(archive, servers[servers.len() - 1], "new");
    cluster.run_change(build_create(archive, name)).unwrap();
    let get_attributes = move |cluster: &mut varve_sim::Cluster| {
        let node = Node::Directory(archive);
        cluster.run_task(0, async move |client| client.get_attributes_of(node).await.unwrap())
    };
    let before = get_attributes(&mut cluster);
    cluster.finish_task(&rename).unwrap();
    let after = get_attributes(&mut cluster);
    assert_eq!((before.size, after.size), (1, 2));
    after.modify_time > before.modify_time && after.change_time > before.change_time
}

#[test]
fn overtaken_rename_changes_the_times_of_a_single_directory() {
    assert!(commit_overtaken_rename(&[1]));
}

#[test]
fn overtaken_rename_changes_the_times_of_a_striped_directory() {
    expect_failure("shards-14", || {
        anyhow::ensure!(commit_overtaken_rename(&[1, 2]), "the times are unchanged");
        Ok(())
    });
}
