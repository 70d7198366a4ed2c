//! File contents after all metadata disks were restored from snapshots, but not the data disks.

use varve_client::OpenOptions;
use varve_cluster::LocalCluster;
use varve_proto::{Change, DataChange, Errno, MetadataServerId};

use crate::support::*;

/// Runs `change_files`, and then restores the metadata disks to their state before it.
async fn discard_changes(cluster: &LocalCluster, change_files: impl Future<Output = ()>) {
    let servers = [0, 1].map(|index| MetadataServerId(index).into());
    cluster.kill_servers(&servers).unwrap();
    servers.iter().for_each(|server| cluster.save_disk(*server).unwrap());
    cluster.start_all().unwrap();
    change_files.await;
    cluster.kill_servers(&servers).unwrap();
    servers.iter().for_each(|server| cluster.restore_disk(*server).unwrap());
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
        let epoch = client.get_file_state(inode, 0).await.unwrap().data.unwrap().epoch;
        let change = DataChange::ChangeCopies { epoch, changes: Vec::new() };
        client.change(Change::Data { inode, change }).await.unwrap();
        client.open("/shortened", OpenOptions::WRITE).await.unwrap().truncate(1).await.unwrap();
        for path in ["/unchanged", "/shortened"] {
            read_file(&client, path).await.unwrap();
        }
    })
    .await;
    assert_eq!(crate::fsck::list_faults(&cluster, &["--repair"]), ["lost_data /shortened"]);
    for path in ["/unchanged", "/sparse"] {
        assert!(
            read_file(&connect_client(&cluster).await, path).await.unwrap() == contents,
            "{path}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_file_has_no_discarded_overwrite() {
    let cluster = start_cluster(1);
    write_file(&connect_client(&cluster).await, "/file", b"saved").await.unwrap();
    discard_changes(&cluster, async {
        let file = connect_client(&cluster).await.open("/file", OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"later write").await.unwrap();
        file.close().await.unwrap();
    })
    .await;
    let result = read_file(&connect_client(&cluster).await, "/file").await;
    // A retry on a loaded machine can raise the object's epoch, which gives `EIO`.
    varve_cluster::testing::expect_intermittent_failure("data-16", || {
        anyhow::ensure!(!result.is_ok_and(|bytes| bytes != b"saved"), "the file has later bytes");
        Ok(())
    });
}
