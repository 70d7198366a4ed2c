//! `Change::RemoveFiles`, which removes all its names or none.

use varve_proto::limits::MAX_REMOVED_FILE_COUNT;
use varve_proto::{Change, DirectoryHandle, Errno, MetadataServerId, Name, ShardId};
use varve_sim::Fault;

use crate::support::*;

#[test]
fn batch_removes_all_its_names_or_none() {
    let mut cluster = start_cluster(4);
    let root = cluster.run_task(0, async |client| client.get_root());
    let parent = cluster.create_directory("/run", &[1, 2]);
    let other = cluster.create_directory("/other", &[3]);
    let names = Vec::from_iter(
        (0..=MAX_REMOVED_FILE_COUNT).map(|index| find_name(parent, 1, &format!("{index}-"))),
    );
    for name in &names {
        cluster.create_file(&format!("/other/{name}"));
        let name = name.to_string();
        cluster.run_change(build_rename((other, &name), (parent, &name))).unwrap();
    }
    let [link, directory, missing] =
        ["link", "directory", "missing"].map(|it| find_name(parent, 1, it));
    let (source, target) = (format!("/run/{}", names[0]), format!("/run/{link}"));
    cluster.run_task(0, async move |client| client.link(source, target).await).unwrap();
    cluster.create_directory(&format!("/run/{directory}"), &[1]);
    let create_batch = |parent: DirectoryHandle, names: &[Name], path_name| Change::RemoveFiles {
        parent,
        names: names.into(),
        path: vec![(root, create_name(path_name))],
        unused_since: None,
    };

    let tree = cluster.read_tree();
    let add_first = |name: &Name| vec![names[0].clone(), name.clone()];
    for (names, path_name, expected) in [
        (Vec::new(), "run", Errno::EINVAL),
        (names.clone(), "run", Errno::EINVAL),
        (add_first(&names[0]), "run", Errno::EINVAL),
        (add_first(&link), "run", Errno::EINVAL),
        (add_first(&find_name(parent, 2, "remote")), "run", Errno::EINVAL),
        (add_first(&missing), "run", Errno::ENOENT),
        (add_first(&directory), "run", Errno::EISDIR),
        (add_first(&names[1]), "other", Errno::ENOENT),
    ] {
        let result = cluster.run_change(create_batch(parent, &names, path_name));
        assert_eq!(result, Err(expected.into()), "{names:?}");
        assert_eq!(cluster.read_tree(), tree);
    }

    cluster.run_change(create_batch(parent, &names[1..], "run")).unwrap();
    assert_eq!(cluster.read_tree().len(), tree.len() - MAX_REMOVED_FILE_COUNT);
    cluster.finish_scenario();
}

#[test]
fn batch_reads_its_uncached_keys_together() {
    for owner_shard in [1, 2] {
        let mut cluster = start_cluster(4);
        let root = cluster.run_task(0, async |client| client.get_root());
        let parent = cluster.create_directory("/run", &[1]);
        let source = cluster.create_directory("/source", &[owner_shard]);
        let names = Vec::from_iter((0..MAX_REMOVED_FILE_COUNT).map(|index| index.to_string()));
        for name in &names {
            cluster.create_file(&format!("/source/{name}"));
            cluster.run_change(build_rename((source, name), (parent, name))).unwrap();
        }
        for index in [1, 2] {
            cluster.write_checkpoint(ShardId(index));
            cluster.apply_fault(Fault::KillServer(MetadataServerId(index)));
            cluster.apply_fault(Fault::StartServer(MetadataServerId(index)));
            cluster.run_for(3 * SECOND);
        }
        cluster.create_file("/run/reconnection");

        let count_reads = |cluster: &varve_sim::Cluster| {
            cluster.get_status(ShardId(owner_shard)).counters.store_read_count
        };
        let read_count = count_reads(&cluster);
        let names = names.iter().map(|name| create_name(name)).collect();
        let path = vec![(root, create_name("run"))];
        let duration =
            cluster.time_change(Change::RemoveFiles { parent, names, path, unused_since: None });
        assert!(count_reads(&cluster) - read_count >= MAX_REMOVED_FILE_COUNT as u64);
        assert!(duration < 30 * cluster.get_config().disk_latency, "{owner_shard}: {duration:?}");
        cluster.finish_scenario();
    }
}
