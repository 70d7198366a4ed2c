//! Restarts from the log and from checkpoints.

use std::process::Command;

use varve_net::AdminRequest;
use varve_proto::{Change, Errno};

use crate::harness::{Cluster, create_file_change, create_name};

#[tokio::test]
async fn changes_before_and_after_a_checkpoint_survive_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let mut client = cluster.connect_client(0).await;
    let parent = client.make_directory(cluster.create_mkdir("directory", &[0])).await;
    for index in 0..100 {
        client.run_change(create_file_change(parent, &format!("file-{index}"))).await.unwrap();
    }
    cluster.connect_admin(0).await.send_request(&AdminRequest::WriteCheckpoint).await.unwrap();
    client.run_change(Change::create_unlink(parent, create_name("file-0"))).await.unwrap();
    client.run_change(create_file_change(parent, "file-100")).await.unwrap();

    cluster.take_server(0).stop().unwrap();
    cluster.start_server(0);
    let mut client = cluster.connect_client(0).await;
    assert_eq!(client.look_up(parent, "file-0").await, Err(Errno::ENOENT));
    for index in 1..=100 {
        client.look_up(parent, &format!("file-{index}")).await.unwrap();
    }
}

#[tokio::test]
async fn each_restarted_server_reconnects_to_lower_and_higher_indexes() {
    let mut cluster = Cluster::start(3).await;
    for index in 0..3 {
        cluster.take_server(index).stop().unwrap();
        cluster.start_server(index);
        let mkdir = cluster.create_mkdir(&format!("after-{index}"), &[0, 1, 2]);
        let directory = cluster.connect_client(0).await.make_directory(mkdir).await;
        assert_eq!(directory.shards.len(), 3);
    }
}

#[tokio::test]
async fn server_on_an_old_copy_of_its_disk_stops() {
    let mut cluster = Cluster::start(2).await;
    let (directory, backup) = (cluster.get_directory(1), cluster.directory.path().join("backup"));
    cluster.take_server(1).stop().unwrap();
    assert!(Command::new("cp").arg("-a").args([&directory, &backup]).status().unwrap().success());
    cluster.start_server(1);
    cluster.connect_client(0).await.make_directory(cluster.create_mkdir("new", &[1])).await;
    cluster.take_server(1).stop().unwrap();

    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(&backup, &directory).unwrap();
    cluster.start_server(1);
    let error = format!("{:#}", cluster.take_server(1).wait_until_stopped().unwrap_err());
    assert!(error.contains("disk"), "{error}");
}
