//! File contents after all metadata disks were restored from snapshots, but not the data disks.

use varve_client::OpenOptions;
use varve_cluster::LocalCluster;
use varve_cluster::testing::TestCluster;
use varve_proto::{Change, DataChange, Errno, MetadataServerId};

use crate::fsck::list_faults;
use crate::support::*;

/// Runs `change_files`, and then restores the metadata disks to their state before it.
async fn discard_changes(cluster: &LocalCluster, change_files: impl Future<Output = ()>) {
    let servers = [0, 1].map(|index| MetadataServerId(index).into());
    cluster.kill_servers(&servers).unwrap();
    servers.iter().for_each(|server| cluster.save_disk(*server).unwrap());
    cluster.start_all().unwrap();
    change_files.await;
    cluster.kill_servers(&servers).unwrap();
    servers.iter().for_each(|server| cluster.restore_volume_snapshot(*server).unwrap());
    cluster.start_all().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn new_file_has_no_discarded_bytes_after_all_metadata_disks_are_restored() {
    let cluster = start_cluster(1);
    let paths = Vec::from_iter((0..8).map(|index| format!("/file-{index}")));
    discard_changes(&cluster, async {
        let client = connect_client(&cluster).await;
        for path in &paths {
            write_file(&client, path, &generate_bytes(1, 100_000)).await.unwrap();
        }
    })
    .await;
    let client = connect_client(&cluster).await;
    for path in &paths {
        let file = client.create_and_open(path, 0o644).await.unwrap();
        file.write_at(50_000, b"x").await.unwrap();
        file.close().await.unwrap();
        let bytes = read_file(&client, path).await.unwrap();
        assert!(bytes == [&[0; 50_000][..], b"x"].concat(), "{path} has another file's bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_files_show_neither_discarded_bytes_nor_zeros_without_a_repair() {
    let cluster = start_cluster(1);
    let old_bytes = generate_bytes(1, 50_000);
    let client = connect_client(&cluster).await;
    for path in ["/extended", "/emptied", "/shortened"] {
        write_file(&client, path, &old_bytes).await.unwrap();
    }
    drop(client);
    discard_changes(&cluster, async {
        let client = connect_client(&cluster).await;
        for (path, size) in [("/extended", None), ("/emptied", Some(0)), ("/shortened", Some(10))] {
            let file = client.open(path, OpenOptions::WRITE).await.unwrap();
            if let Some(size) = size {
                file.truncate(size).await.unwrap();
            }
            file.write_at(50_000, &[b'B'; 50_000]).await.unwrap();
            file.close().await.unwrap();
        }
    })
    .await;

    let client = connect_client(&cluster).await;
    for (path, truncate) in [("/extended", false), ("/emptied", true)] {
        let options = OpenOptions { truncate, ..OpenOptions::READ_WRITE };
        let file = client.open(path, options).await.unwrap();
        file.write_at(150_000, b"x").await.unwrap();
        let prefix = if truncate { &[0; 50_000][..] } else { &old_bytes };
        let expected = [prefix, &[0; 100_000], b"x"].concat();
        assert!(file.read_at(0, MIB).await.unwrap() == expected, "{path} before the flush");
        file.close().await.unwrap();
        assert!(read_file(&client, path).await.unwrap() == expected, "{path} after the flush");
    }
    let file = client.open("/shortened", OpenOptions::READ_WRITE).await.unwrap();
    file.truncate(40_000).await.unwrap();
    assert_eq!(file.read_at(0, MIB).await.map(drop).unwrap_err().to_errno(), Errno::EIO);
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_keeps_a_file_whose_epoch_alone_was_discarded_and_lists_a_changed_one() {
    let cluster = start_cluster(1);
    let (client, contents) = (connect_client(&cluster).await, generate_bytes(1, 50_000));
    for path in ["/unchanged", "/shortened", "/sparse"] {
        write_file(&client, path, &contents).await.unwrap();
    }
    drop(client);
    discard_changes(&cluster, async {
        let client = connect_client(&cluster).await;
        let file = client.open("/sparse", OpenOptions::WRITE).await.unwrap();
        file.write_at(60_000, b"x").await.unwrap();
        file.close().await.unwrap();
        let inode = client.stat("/unchanged").await.unwrap().node.get_inode();
        let epoch = client.get_file_state(inode, 0).await.unwrap().data.unwrap().fencing.epoch;
        let change = DataChange::ChangeCopies { epoch, changes: Vec::new() };
        client.change(Change::Data { inode, change }).await.unwrap();
        client.open("/shortened", OpenOptions::WRITE).await.unwrap().truncate(1).await.unwrap();
        for path in ["/unchanged", "/shortened"] {
            read_file(&client, path).await.unwrap();
        }
    })
    .await;
    assert_eq!(list_faults(&cluster, &["--repair"]), ["lost_data /shortened"]);
    for path in ["/unchanged", "/sparse"] {
        assert!(
            read_file(&connect_client(&cluster).await, path).await.unwrap() == contents,
            "{path}"
        );
    }
}

async fn assert_unreadable(cluster: &TestCluster, path: &str) {
    let result = read_file(&connect_client(cluster).await, path).await;
    assert_eq!(result.map_err(|error| error.to_errno()).map(drop), Err(Errno::EIO), "{path}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_file_has_no_discarded_overwrite() {
    for (data_server_count, copy_count) in [(1, "1"), (3, "2")] {
        let cluster = start_cluster(data_server_count);
        cluster.run_successfully(["set-data-replicas", copy_count]);
        let client = connect_client(&cluster).await;
        for path in ["/file", "/replaced", "/sparse", "/appended"] {
            write_file(&client, path, b"saved").await.unwrap();
        }
        client.open("/sparse", OpenOptions::WRITE).await.unwrap().truncate(20).await.unwrap();
        cluster.run_successfully(["set-data-replicas", copy_count, "--wait"]);
        client.close().await;
        discard_changes(&cluster, async {
            let client = connect_client(&cluster).await;
            for (path, offset) in [("/file", 0), ("/replaced", 0), ("/sparse", 7), ("/appended", 5)]
            {
                let file = client.open(path, OpenOptions::WRITE).await.unwrap();
                file.write_at(offset, b"later write").await.unwrap();
                file.close().await.unwrap();
            }
        })
        .await;
        assert_unreadable(&cluster, "/file").await;
        assert!(!list_faults(&cluster, &[]).is_empty());

        let paths = ["/file", "/replaced", "/sparse"];
        assert_eq!(
            list_faults(&cluster, &["--repair"]),
            paths.map(|it| format!("discarded_writes {it}"))
        );
        cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
        cluster.start_all().unwrap();
        for path in paths {
            assert_unreadable(&cluster, path).await;
        }
        let client = connect_client(&cluster).await;
        let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
        let file = client.open("/replaced", options).await.unwrap();
        file.write_at(0, b"new").await.unwrap();
        file.close().await.unwrap();

        assert_eq!(list_faults(&cluster, &["--repair", "--accept-discarded-writes"]), [""; 0]);
        assert_eq!(list_faults(&cluster, &["--compare-contents"]), [""; 0]);
        for (path, expected) in [
            ("/file", &b"later"[..]),
            ("/replaced", b"new"),
            ("/sparse", b"saved\0\0later write\0\0"),
            ("/appended", b"saved"),
        ] {
            assert_eq!(read_file(&client, path).await.unwrap(), expected, "{path}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_lists_the_discarded_overwrites_of_a_lease_that_the_restored_inode_has() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", b"saved").await.unwrap();
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    let overwrite_file = async |bytes: &[u8]| {
        file.write_at(0, bytes).await.unwrap();
        file.sync().await.unwrap();
    };
    overwrite_file(b"first").await;
    discard_changes(&cluster, async {
        overwrite_file(b"second").await;
        overwrite_file(b"third").await;
        client.close().await;
    })
    .await;
    assert_eq!(list_faults(&cluster, &["--repair"]), ["discarded_writes /file"]);
    assert_unreadable(&cluster, "/file").await;
}

/// Returns the action and the data server of each object that fsck lists, sorted.
fn list_object_actions(cluster: &TestCluster, options: &[&str]) -> Vec<String> {
    let output = cluster.run_command([&["fsck", "--json"], options].concat());
    let report: serde_json::Value = serde_json::from_str(&output.stdout).expect(&output.stderr);
    let actions = report["object_actions"].as_array().unwrap().iter();
    let mut actions = Vec::from_iter(
        actions.map(|it| format!("{} {}", it["action"].as_str().unwrap(), it["data_server"])),
    );
    actions.sort();
    actions
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_keeps_the_only_copy_of_a_file_that_has_moved_since_the_restored_state() {
    let cluster = start_cluster(2);
    cluster.run_successfully(["drain-data-server", "1"]);
    let (client, contents) = (connect_client(&cluster).await, generate_bytes(1, 50_000));
    write_file(&client, "/file", &contents).await.unwrap();
    client.close().await;
    cluster.run_successfully(["drain-data-server", "1", "--cancel"]);
    discard_changes(&cluster, async {
        cluster.run_successfully(["drain-data-server", "0"]);
        wait_until("the old copy is deleted", async || list_object_paths(&cluster).len() == 1)
            .await;
    })
    .await;

    let actions = list_object_actions(&cluster, &["--repair", "--dry-run"]);
    assert!(actions == ["delete_if_redundant 1"] || actions == ["keep 1"], "{actions:?}");
    for _ in 0..2 {
        assert_eq!(list_object_actions(&cluster, &["--repair"]), ["keep 1"]);
        let objects = list_object_paths(&cluster).into_iter().map(|it| std::fs::read(it).unwrap());
        assert_eq!(objects.filter(|bytes| bytes.starts_with(&contents)).count(), 1);
    }
    assert_eq!(list_faults(&cluster, &[]), ["lost_data /file"]);

    let client = connect_client(&cluster).await;
    let inode = client.stat("/file").await.unwrap().node.get_inode();
    client.unlink("/file").await.unwrap();
    wait_until("the file is reclaimed", async || client.get_file_state(inode, 0).await.is_err())
        .await;
    assert_eq!(list_object_actions(&cluster, &["--repair"]), ["delete 1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_lists_the_deletions_and_truncations_of_the_repair() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/appended", b"saved").await.unwrap();
    client.create("/unopened", 0o644).await.unwrap();
    client.close().await;
    discard_changes(&cluster, async {
        let client = connect_client(&cluster).await;
        write_file(&client, "/new", b"later").await.unwrap();
        for path in ["/appended", "/unopened"] {
            let file = client.open(path, OpenOptions::WRITE).await.unwrap();
            file.write_at(5, b"later").await.unwrap();
            file.close().await.unwrap();
        }
    })
    .await;
    for options in [&["--repair", "--dry-run"][..], &["--repair"]] {
        assert_eq!(list_object_actions(&cluster, options), ["delete 0", "delete 0", "truncate 0"]);
    }
    assert_eq!(list_faults(&cluster, &[]), [""; 0]);
    let client = connect_client(&cluster).await;
    let file = client.open("/unopened", OpenOptions::READ_WRITE).await.unwrap();
    file.write_at(8, b"new").await.unwrap();
    file.sync().await.unwrap();
    assert_eq!(read_contents(&file).await.unwrap(), b"\0\0\0\0\0\0\0\0new");
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_writes_appear_in_no_earlier_snapshot() {
    let (cluster, paths) = (start_cluster(1), ["/file", "/removed"]);
    let (client, name) = (connect_client(&cluster).await, "old".parse().unwrap());
    for path in paths {
        write_file(&client, path, b"saved").await.unwrap();
    }
    client.create_snapshot(&name).await.unwrap();
    client.close().await;
    discard_changes(&cluster, async {
        let client = connect_client(&cluster).await;
        for path in paths {
            let file = client.open(path, OpenOptions::WRITE).await.unwrap();
            file.write_at(0, b"later").await.unwrap();
            file.close().await.unwrap();
        }
    })
    .await;
    let faults = list_faults(&cluster, &["--repair"]);
    assert_eq!(faults, paths.map(|path| format!("discarded_writes {path}")));
    let client = connect_client(&cluster).await;
    let inode = client.stat("/removed").await.unwrap().node.get_inode();
    client.unlink("/removed").await.unwrap();
    wait_until("only the snapshot has the file", async || {
        client.get_file_state(inode, 0).await.unwrap().data.unwrap().is_retained()
    })
    .await;

    let faults = list_faults(&cluster, &["--repair", "--accept-discarded-writes"]);
    assert_eq!(read_file(&client, "/file").await.unwrap(), b"later");
    let snapshot = client.open_snapshot(&name).await.unwrap();
    for path in paths {
        assert_eq!(read_file(&snapshot, path).await.map_err(|it| it.to_errno()), Err(Errno::EIO));
        assert!(faults.contains(&format!("damaged_snapshot {path}")), "{faults:?}");
    }
    let new_name = "new".parse().unwrap();
    client.create_snapshot(&new_name).await.unwrap();
    let snapshot = client.open_snapshot(&new_name).await.unwrap();
    assert_eq!(read_file(&snapshot, "/file").await.unwrap(), b"later");
    client.delete_snapshot(&name).await.unwrap();
    wait_until("fsck is clean", async || list_faults(&cluster, &[]).is_empty()).await;
}
