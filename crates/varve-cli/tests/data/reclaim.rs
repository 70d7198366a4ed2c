//! Open files without links, and the return of their space.

use std::time::Duration;

use futures::future::try_join_all;
use varve_client::{Client, ClientOptions, Connector, OpenOptions};
use varve_proto::{Errno, InodeId, Node};

use crate::loop_disk::{LoopDisk, has_loop_devices};
use crate::support::*;

async fn is_reclaimed(client: &Client, inode: InodeId) -> bool {
    client.get_file_state(inode, 0).await.is_err_and(|error| error == Errno::ENOENT)
}

#[tokio::test(flavor = "multi_thread")]
async fn open_file_outlives_its_last_link_and_is_reclaimed_after_close() {
    let cluster = start_cluster(2);
    let (client, other) = (connect_client(&cluster).await, create_client(&cluster));
    let contents = generate_bytes(1, 3 * MIB);
    write_file(&client, "/open", &contents).await.unwrap();
    let file = client.open("/open", OpenOptions::READ_WRITE).await.unwrap();
    let handle = file.get_handle();
    other.unlink("/open").await.unwrap();
    assert_eq!(other.open_file(handle, OpenOptions::READ).await.unwrap_err(), Errno::ENOENT);
    let name = varve_proto::Name::new("again").unwrap();
    assert_eq!(client.link_at(handle, client.get_root(), name).await.unwrap_err(), Errno::ENOENT);

    // Once files that were unlinked later are gone, the worker has passed over the open one.
    for _ in 0..2 {
        let inode = client.create_and_open("/later", 0o644).await.unwrap().get_handle().inode;
        client.unlink("/later").await.unwrap();
        wait_until("the later file is reclaimed", async || is_reclaimed(&client, inode).await)
            .await;
    }
    assert_eq!(client.get_attributes_of(Node::File(handle)).await.unwrap().link_count, 0);
    file.append(b"end").await.unwrap();
    file.sync().await.unwrap();
    assert_same_bytes(&read_contents(&file).await.unwrap(), &[&contents, &b"end"[..]].concat(), 0);

    file.close().await.unwrap();
    wait_until("the file is reclaimed", async || is_reclaimed(&client, handle.inode).await).await;
    assert_eq!(list_object_paths(&cluster).len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn reclaim_waits_for_a_dead_data_server_and_survives_crashes() {
    let cluster = start_cluster(2);
    let client = connect_client(&cluster).await;
    let mut inodes = Vec::new();
    for index in 0..20 {
        let path = format!("/file-{index}");
        write_file(&client, &path, &generate_bytes(index, 2 * MIB)).await.unwrap();
        inodes.push(client.stat(&path).await.unwrap().node.get_inode());
    }
    write_file(&client, "/kept", b"kept").await.unwrap();
    cluster.kill_server(get_data_server(1)).unwrap();
    for index in 1..20 {
        client.unlink(format!("/file-{index}")).await.unwrap();
    }
    client.rename("/kept", "/file-0").await.unwrap();
    wait_until("one server has deleted", async || list_object_paths(&cluster).len() <= 21).await;
    assert!(!is_reclaimed(&client, inodes[0]).await);

    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    cluster.start_all().unwrap();
    for inode in inodes {
        wait_until("the file is reclaimed", async || is_reclaimed(&client, inode).await).await;
    }
    assert_eq!(list_object_paths(&cluster).len(), 1);
    assert_eq!(read_file(&client, "/file-0").await.unwrap(), b"kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_applies_a_cut_that_no_client_has() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &generate_bytes(1, 5000)).await.unwrap();
    client.open("/file", OpenOptions::WRITE).await.unwrap().truncate(7).await.unwrap();
    let path = &list_object_paths(&cluster)[0];
    wait_until("the object is cut", async || path.metadata().unwrap().len() == 7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn file_that_was_never_opened_is_removed_with_its_last_link() {
    let cluster = start_cluster(1);
    let client = create_client(&cluster);
    let inode = client.create("/file", 0o644).await.unwrap().handle.inode;
    assert_eq!(client.get_file_state(inode, 0).await.unwrap().data, None);
    client.unlink("/file").await.unwrap();
    assert!(is_reclaimed(&client, inode).await);
}

/// A runtime that nobody drives is a suspended client.
#[test]
fn suspended_client_gets_estale_only_for_the_file_that_was_reclaimed() {
    let cluster = start_cluster(1);
    let create_runtime =
        || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let suspended = create_runtime();
    let (linked, unlinked) = suspended.block_on(async {
        let client = connect_client(&cluster).await;
        let create_file = async |path| {
            write_file(&client, path, b"contents").await.unwrap();
            client.open(path, OpenOptions::READ_WRITE).await.unwrap()
        };
        (create_file("/linked").await, create_file("/unlinked").await)
    });
    create_runtime().block_on(async {
        let (client, inode) = (create_client(&cluster), unlinked.get_handle().inode);
        client.unlink("/unlinked").await.unwrap();
        wait_until("the file is reclaimed", async || is_reclaimed(&client, inode).await).await;
    });
    suspended.block_on(async {
        assert_eq!(unlinked.read_at(0, 4).await.unwrap_err(), Errno::ESTALE);
        assert_eq!(unlinked.write_at(0, b"x").await.unwrap_err(), Errno::ESTALE);
        assert_eq!(read_contents(&linked).await.unwrap(), b"contents");
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn unlinked_open_file_survives_a_metadata_outage_longer_than_the_term() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", b"contents").await.unwrap();
    let file = client.open("/file", OpenOptions::READ).await.unwrap();
    client.unlink("/file").await.unwrap();
    cluster
        .kill_server(file.get_handle().inode.get_owner_shard().to_unreplicated_server())
        .unwrap();
    tokio::time::sleep(2 * Duration::from_secs(SHORT_OPEN_LEASE_TERM_SECONDS.into())).await;
    cluster.start_all().unwrap();
    assert_eq!(read_contents(&file).await.unwrap(), b"contents");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_with_a_longer_term_in_its_cluster_file_keeps_its_open_file() {
    let cluster = create_cluster(1);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = 6.try_into().ok();
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    config.hold_term_seconds = 3600.try_into().ok();
    let client = Connector::new(config).unwrap().create_client(ClientOptions::default());
    write_file(&client, "/file", b"contents").await.unwrap();
    let file = client.open("/file", OpenOptions::READ).await.unwrap();
    client.unlink("/file").await.unwrap();
    // Its name puts this file on the same shard.
    let inode = client.create_and_open("/file", 0o644).await.unwrap().get_handle().inode;
    client.unlink("/file").await.unwrap();
    wait_until("the later file is reclaimed", async || is_reclaimed(&client, inode).await).await;
    assert_eq!(read_contents(&file).await.unwrap(), b"contents");
}

#[tokio::test(flavor = "multi_thread")]
async fn hung_disk_does_not_delay_the_deletion_of_objects_on_other_servers() {
    const FILE_COUNT: usize = 3200;
    if !has_loop_devices() {
        return;
    }
    let cluster = create_cluster(2);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = 8.try_into().ok();
    config.save_file(&cluster.get_config_path()).unwrap();
    let directory = cluster.get_server_directory(get_data_server(0));
    let disk = LoopDisk::replace_directory(&directory, cluster.get_scratch_path("img"), 256 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("/{index}")));
    for paths in paths.chunks(64) {
        try_join_all(paths.iter().map(|path| write_file(&client, path, b"x"))).await.unwrap();
    }
    let _freeze = disk.freeze_disk();
    try_join_all(paths.iter().map(|path| client.unlink(path))).await.unwrap();
    let is_deleted =
        async || list_object_paths(&cluster).iter().all(|path| path.starts_with(&directory));
    wait_until("the other server has no objects", is_deleted).await;
}
