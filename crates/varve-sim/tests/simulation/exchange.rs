//! Exchanges of two entries.

use varve_proto::Errno;
use varve_sim::Cluster;

use crate::support::*;

/// Each directory is newer than those before it, so moving `/a/old` below `/b/c` needs a rank update.
fn create_tree() -> Cluster {
    let mut cluster = start_cluster(5);
    for (path, server) in [("/a", 0), ("/a/old", 1), ("/b", 2), ("/b/c", 3), ("/b/c/new", 4)] {
        cluster.create_directory(path, &[server]);
    }
    for path in ["/a/old/x", "/b/c/new/y"] {
        cluster.create_file(path);
    }
    cluster
}

#[test]
fn exchange_swaps_directories_and_files_across_servers_in_either_direction() {
    for (paths, expected_paths) in [
        (["/a/old", "/b/c/new"], "/a /a/old /a/old/y /b /b/c /b/c/new /b/c/new/x"),
        (["/a/old", "/b/c/new/y"], "/a /a/old /b /b/c /b/c/new /b/c/new/y /b/c/new/y/x"),
    ] {
        for [source, target] in [paths, [paths[1], paths[0]]] {
            let mut cluster = create_tree();
            cluster.run_task(0, async move |client| client.exchange(source, target).await).unwrap();
            assert_eq!(Vec::from_iter(cluster.read_tree().into_keys()).join(" "), expected_paths);
            cluster.finish_scenario();
        }
    }
}

#[test]
fn exchange_gives_the_errors_of_linux_and_changes_nothing() {
    let mut cluster = create_tree();
    let tree = cluster.read_tree();
    for (paths, expected) in [
        (["/a/old", "/b/missing"], Errno::ENOENT),
        (["/b/c", "/b/c/new"], Errno::EINVAL),
        (["/b", "/b/c/new/y"], Errno::EINVAL),
        (["/a/old/x/", "/b/c"], Errno::ENOTDIR),
        (["/a/old/..", "/b/c"], Errno::EBUSY),
    ] {
        for [source, target] in [paths, [paths[1], paths[0]]] {
            let result =
                cluster.run_task(0, async move |client| client.exchange(source, target).await);
            assert_eq!(result, Err(expected.into()), "{source} {target}");
        }
    }
    assert_eq!(cluster.read_tree(), tree);
    cluster.finish_scenario();
}
