//! Each change of a directory's entries changes its times.

use varve_proto::{DirectoryHandle, Node};
use varve_sim::{Cluster, ClusterConfig, Fault};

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

/// Returns the modification and change times of `directory`, in nanoseconds.
fn get_times(cluster: &mut Cluster, directory: DirectoryHandle) -> [i64; 2] {
    let node = Node::Directory(directory);
    let attributes =
        cluster.run_task(0, async move |client| client.get_attributes_of(node).await.unwrap());
    [attributes.modify_time.0, attributes.change_time.0]
}

#[test]
fn times_rise_by_one_nanosecond_with_each_of_70000_overtaken_changes() {
    const BATCH_CHANGE_COUNT: i64 = 1000;
    let mut cluster = start_cluster(3);
    let archive = cluster.create_directory("/archive", &[1, 2]);
    // Each later change has an earlier time than this one.
    let server = varve_proto::MetadataServerId(2);
    cluster.apply_fault(Fault::ShiftWallClock { server, nanoseconds: 3600 << 30 });
    cluster.run_change(build_create(archive, find_name(archive, 2, "future"))).unwrap();
    let name = find_name(archive, 1, "present");
    for _ in 0..70 {
        let before = get_times(&mut cluster, archive);
        let name = name.clone();
        cluster.run_task(0, async move |client| {
            for _ in 0..BATCH_CHANGE_COUNT / 2 {
                client.change(build_create(archive, name.clone())).await.unwrap();
                client.unlink_at(archive, name.clone()).await.unwrap();
            }
        });
        assert_eq!(get_times(&mut cluster, archive), before.map(|it| it + BATCH_CHANGE_COUNT));
    }
}

#[test]
fn times_rise_with_each_change_and_stay_near_the_clock() {
    const FOLD_CHANGE_COUNT: u32 = 8;
    let mut config = ClusterConfig::new(3, 1);
    config.settings.time_fold_change_count = FOLD_CHANGE_COUNT;
    let mut cluster = Cluster::start_cluster(config);
    let root = cluster.run_task(0, async |client| client.get_root());
    for directory in [cluster.create_directory("/archive", &[0, 1, 2]), root] {
        for index in 0..200 {
            let before = get_times(&mut cluster, directory);
            let name = varve_proto::Name::new(format!("file-{index}").as_bytes()).unwrap();
            let created = cluster.run_task(0, async move |client| {
                client.create_at(directory, name, varve_proto::NewFile::Regular, 0o644).await
            });
            let after = get_times(&mut cluster, directory);
            assert!(after[0] > before[0] && after[1] > before[1], "{after:?} after {before:?}");
            let lead_nanoseconds = after[1] - created.unwrap().time.0;
            assert!(lead_nanoseconds <= 4 * i64::from(FOLD_CHANGE_COUNT), "{lead_nanoseconds}");
            cluster.run_for(MILLISECOND * 100);
            assert_eq!(get_times(&mut cluster, directory), after, "a fold changed the times");
        }
    }
}
