//! Each change of a directory's entries changes its times.

use varve_proto::{DirectoryHandle, Node};
use varve_sim::{Cluster, Fault};

use crate::support::*;

/// Delays a rename from server 3 into the directory that `get_target` returns, until a create in its
/// last stripe has overtaken it. The rename must then raise the directory's times.
fn check_overtaken_rename(
    get_target: impl FnOnce(&mut Cluster) -> DirectoryHandle,
    [rename_server, create_server]: [u8; 2],
) {
    let mut cluster = start_cluster(4);
    let scratch = cluster.create_directory("/scratch", &[3]);
    let archive = get_target(&mut cluster);
    cluster.create_file("/scratch/run");
    let target_name = find_name(archive, rename_server, "run").to_string();
    for shard in archive.shards.iter() {
        let (source, destination) = (get_machine(3), get_machine(shard.0));
        cluster.apply_fault(Fault::SetAddedLatency {
            source,
            destination,
            latency: MILLISECOND * 200,
        });
    }
    let rename = cluster.spawn_change(build_rename((scratch, "run"), (archive, &target_name)));
    cluster.run_for(MILLISECOND * 50);
    cluster.run_change(build_create(archive, find_name(archive, create_server, "new"))).unwrap();
    let get_attributes = move |cluster: &mut Cluster| {
        let node = Node::Directory(archive);
        cluster.run_task(0, async move |client| client.get_attributes_of(node).await.unwrap())
    };
    let before = get_attributes(&mut cluster);
    cluster.finish_task(&rename).unwrap();
    let after = get_attributes(&mut cluster);
    assert_eq!(after.size, before.size + 1);
    assert!(after.modify_time > before.modify_time && after.change_time > before.change_time);
}

#[test]
fn overtaken_rename_changes_the_times_of_a_single_directory() {
    check_overtaken_rename(|cluster| cluster.create_directory("/archive", &[1]), [1, 1]);
}

#[test]
fn overtaken_rename_changes_the_times_of_a_striped_directory() {
    check_overtaken_rename(|cluster| cluster.create_directory("/archive", &[1, 2]), [1, 2]);
}

#[test]
fn overtaken_rename_changes_the_times_of_the_root() {
    check_overtaken_rename(|cluster| cluster.run_task(0, async |client| client.get_root()), [0, 0]);
}
