//! A data server fails under load, and a second one is lost after the repair.

use varve_cluster::Signal;

use super::load::{Load, check_regions};
use super::*;

/// `fail_server` disturbs data server 0 of 3, and may leave it down.
async fn run_scenario(
    rebuild_delay_seconds: u32,
    fail_server: impl AsyncFnOnce(&TestCluster, &Load),
) {
    let cluster = start_mirrored_cluster(3, rebuild_delay_seconds);
    let load = Load::start_tasks(&cluster).await;
    fail_server(&cluster, &load).await;
    load.wait_for_progress().await;
    wait_for_repair(&cluster).await;

    erase_disk(&cluster, 1);
    load.wait_for_progress().await;
    check_regions(&cluster, &load.stop_tasks().await).await;
    assert_eq!(list_faults(&cluster, &["--compare-contents"]), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_server_is_rebuilt_on_the_others() {
    run_scenario(1, async |cluster, _| cluster.kill_server(get_data_server(0)).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_server_rejoins() {
    run_scenario(600, async |cluster, load| {
        cluster.signal_server(get_data_server(0), Signal::STOP).unwrap();
        load.wait_for_progress().await;
        cluster.signal_server(get_data_server(0), Signal::CONT).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn server_returns_with_an_old_disk() {
    run_scenario(600, async |cluster, load| {
        cluster.kill_server(get_data_server(0)).unwrap();
        crate::fsck::save_data_disk(cluster);
        cluster.start_all().unwrap();
        wait_for_degraded_count(cluster, 0).await;
        load.wait_for_progress().await;
        crate::fsck::restore_data_disk(cluster);
        // The old disk may bring back the objects of copies that have moved since.
        assert_eq!(list_faults(cluster, &["--repair"]), [""; 0]);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn server_returns_with_an_empty_disk() {
    run_scenario(600, async |cluster, _| {
        erase_disk(cluster, 0);
        cluster.start_all().unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn server_returns_with_a_damaged_disk() {
    run_scenario(600, async |cluster, load| {
        cluster.kill_server(get_data_server(0)).unwrap();
        corrupt_objects(cluster, 0, 500_000);
        let paths = list_server_objects(cluster, 0);
        fs::remove_file(&paths[0]).unwrap();
        fs::File::options().write(true).open(&paths[1]).unwrap().set_len(9000).unwrap();
        cluster.start_all().unwrap();
        load.wait_for_progress().await;
        assert_eq!(list_faults(cluster, &["--scrub"]), [""; 0]);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scrub_merges_copies_that_are_damaged_in_different_blocks() {
    let cluster = start_mirrored_cluster(2, 600);
    let contents = generate_bytes(1, 2 * MIB);
    write_file(&connect_client(&cluster).await, "/file", &contents).await.unwrap();
    corrupt_objects(&cluster, 0, 100);
    corrupt_objects(&cluster, 1, 9000);
    cluster.kill_servers(&[0, 1].map(get_data_server)).unwrap();
    cluster.start_all().unwrap();
    let is_scrubbed = |server: &Value| server["scrub_pass_count"].as_u64() > Some(0);
    let are_all_scrubbed =
        async || get_status(&cluster)["data_servers"].as_array().unwrap().iter().all(is_scrubbed);
    wait_until("the scrubs have ended", are_all_scrubbed).await;
    wait_for_repair(&cluster).await;
    erase_disk(&cluster, 0);
    assert_same_bytes(&read_file(&create_client(&cluster), "/file").await.unwrap(), &contents, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn reboot_changes_no_closed_inode_and_only_changed_units_are_copied() {
    let cluster = start_mirrored_cluster(2, 600);
    let client = connect_client(&cluster).await;
    let mut contents = generate_bytes(1, 16 * MIB);
    for path in ["/closed", "/changed"] {
        write_file(&client, path, &contents).await.unwrap();
    }
    let inode = client.stat("/closed").await.unwrap().node.get_inode();
    let closed_state = client.get_file_state(inode, 0).await.unwrap();

    cluster.kill_server(get_data_server(0)).unwrap();
    let file = client.open("/changed", varve_client::OpenOptions::WRITE).await.unwrap();
    file.write_at(5 * MIB as u64, b"new").await.unwrap();
    file.close().await.unwrap();
    contents[5 * MIB..][..3].copy_from_slice(b"new");
    wait_for_degraded_count(&cluster, 2).await;
    assert!(cluster.run_successfully(["status"]).contains("2 files lack a copy of their contents"));
    assert_eq!(cluster.run_command(["fsck", "--json"]).expect_json()["degraded_file_count"], 2);

    cluster.start_all().unwrap();
    wait_for_repair(&cluster).await;
    assert_eq!(get_status(&cluster)["repair_copied_bytes"], MIB);
    assert_eq!(client.get_file_state(inode, 0).await.unwrap(), closed_state);
    erase_disk(&cluster, 1);
    assert_same_bytes(&read_file(&client, "/changed").await.unwrap(), &contents, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_file_without_links_is_counted_and_repaired() {
    let cluster = start_mirrored_cluster(2, 600);
    let client = connect_client(&cluster).await;
    let contents = generate_bytes(1, MIB);
    let file = client.create_and_open("/file", 0o666).await.unwrap();
    client.unlink("/file").await.unwrap();
    cluster.signal_server(get_data_server(0), Signal::STOP).unwrap();
    file.write_at(0, &contents).await.unwrap();
    file.sync().await.unwrap();
    wait_for_degraded_count(&cluster, 1).await;

    cluster.signal_server(get_data_server(0), Signal::CONT).unwrap();
    wait_for_degraded_count(&cluster, 0).await;
    assert_eq!(sum_object_bytes(&cluster, 0), MIB as u64);
    erase_disk(&cluster, 1);
    assert_same_bytes(&file.read_at(0, MIB).await.unwrap(), &contents, 0);
}
