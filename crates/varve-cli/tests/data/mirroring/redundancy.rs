//! Copies that are listed but give no protection, and removed copies that are still needed.

use std::os::fd::AsRawFd;
use std::process::Command;
use std::time::Duration;

use varve_client::{Client, OpenOptions};
use varve_cluster::testing::CommandOutput;
use varve_proto::{Change, DataChange, DataState};

use super::*;
use crate::loop_disk::{LoopDisk, has_loop_devices};

pub(super) async fn read_data_state(client: &Client, path: &str) -> DataState {
    let inode = client.stat(path).await.unwrap().node.get_inode();
    client.get_file_state(inode, 0).await.unwrap().data.unwrap()
}

/// Waits until the servers of each stripe of `path` satisfy `is_expected`.
pub(super) async fn wait_for_servers(
    client: &Client,
    path: &str,
    is_expected: impl Fn(&[u16]) -> bool,
) {
    let has_expected_servers = async || {
        read_data_state(client, path).await.layout.stripes.iter().all(|stripe| {
            let servers = stripe.list_in_sync_copies().map(|copy| copy.server.0);
            is_expected(&Vec::from_iter(servers))
        })
    };
    wait_until(&format!("the copies of {path} have moved"), has_expected_servers).await;
}

/// Servers 0 and 1 are in one rack, and 2 and 3 in another.
pub(super) fn create_two_racks() -> TestCluster {
    let cluster = create_mirrored_cluster(4);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = None;
    for (index, entry) in config.data_servers.iter_mut().enumerate() {
        entry.failure_domain = Some(format!("rack-{}", index / 2));
    }
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster
}

fn start_two_racks() -> TestCluster {
    let cluster = create_two_racks();
    cluster.start_all().unwrap();
    cluster
}

pub(super) fn spans_both_racks(servers: &[u16]) -> bool {
    servers.iter().any(|server| *server < 2) && servers.iter().any(|server| *server >= 2)
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_move_to_a_failure_domain_that_returns() {
    let cluster = start_two_racks();
    cluster.kill_servers(&[2, 3].map(get_data_server)).unwrap();
    let (client, contents) = (create_client(&cluster), generate_bytes(1, 3 * MIB));
    write_file(&client, "/file", &contents).await.unwrap();
    cluster.start_all().unwrap();
    wait_for_servers(&client, "/file", spans_both_racks).await;
    wait_for_repair(&cluster).await;
    cluster.kill_servers(&[0, 1].map(get_data_server)).unwrap();
    assert_same_bytes(&read_file(&client, "/file").await.unwrap(), &contents, "/file");
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_move_to_a_failure_domain_that_only_their_writer_could_not_reach() {
    let cluster = start_two_racks();
    wait_for_repair(&cluster).await;
    let writer = super::failed_moves::create_partitioned_client(&cluster, &[2, 3]);
    write_file(&writer, "/file", &generate_bytes(1, 3 * MIB)).await.unwrap();
    wait_for_servers(&create_client(&cluster), "/file", spans_both_racks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_follow_domains_that_are_set_in_a_running_cluster() {
    let cluster = start_mirrored_cluster(4, 600);
    let client = connect_client(&cluster).await;
    let paths = Vec::from_iter((0..8).map(|index| format!("/file-{index}")));
    for path in &paths {
        write_file(&client, path, b"contents").await.unwrap();
    }
    let unshared_path = cluster.get_config_path().with_extension("copy");
    fs::copy(cluster.get_config_path(), &unshared_path).unwrap();
    let unshared_config = format!("--config={}", unshared_path.display());
    cluster.run_successfully(["set-domain", "rack-0", "--data-servers", "0,1", &unshared_config]);
    let status = cluster.run_command(["status", "--check", &unshared_config]);
    assert!(status.stdout.contains("data server 0 is not in the failure domain"), "{status:?}");
    assert_eq!(status.exit_code, Some(1));

    cluster.run_successfully(["set-domain", "rack-0", "--data-servers", "0,1"]);
    cluster.run_successfully(["set-domain", "rack-1", "--data-servers", "2,3"]);
    for path in &paths {
        wait_for_servers(&client, path, spans_both_racks).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_on_a_hung_disk_are_rebuilt() {
    if !has_loop_devices() {
        return;
    }
    let cluster = create_mirrored_cluster(3);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = None;
    config.data_rebuild_delay_seconds = 1.try_into().ok();
    config.save_file(&cluster.get_config_path()).unwrap();
    let directory = cluster.get_server_directory(get_data_server(0));
    let disk = LoopDisk::replace_directory(&directory, cluster.get_scratch_path("img"), 256 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    for path in ["/idle", "/written"] {
        write_file(&client, path, &generate_bytes(1, 3 * MIB)).await.unwrap();
    }
    let _freeze = disk.freeze_disk();
    let file = client.open("/written", OpenOptions::WRITE).await.unwrap();
    file.write_at(0, &generate_bytes(2, 3 * MIB)).await.unwrap();
    file.close().await.unwrap();
    for path in ["/idle", "/written"] {
        wait_for_servers(&client, path, |servers| servers.len() == 2 && !servers.contains(&0))
            .await;
    }
    cluster.run_successfully(["fsck"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_copy_restores_a_bad_block_of_the_remaining_one() {
    for copy_count in ["2", "1"] {
        let cluster = start_mirrored_cluster(2, 600);
        let client = connect_client(&cluster).await;
        let mut contents = generate_bytes(1, 100_000);
        write_file(&client, "/file", &contents).await.unwrap();
        corrupt_objects(&cluster, 0, 5000);
        cluster.kill_server(get_data_server(1)).unwrap();
        // The append changes the stamp of the damaged unit.
        let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
        file.append(b"end").await.unwrap();
        file.close().await.unwrap();
        contents.extend(b"end");
        cluster.run_successfully(["layout", "/file", "--set-data-replicas", copy_count]);
        cluster.start_all().unwrap();
        let is_repaired =
            async || read_data_state(&client, "/file").await.get_queue_reason().is_none();
        wait_until("the file has left the queue", is_repaired).await;
        assert_same_bytes(&read_file(&client, "/file").await.unwrap(), &contents, copy_count);
        wait_for_repair(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_settings_of_one_server_do_not_spread() {
    let cluster = start_mirrored_cluster(2, 600);
    cluster.run_successfully(["set-data-replicas", "2", "--wait"]);
    let path = cluster.get_server_directory(get_data_server(0)).join("settings.toml");
    for damaged_line in ["value = 6", "value = 3"] {
        cluster.kill_server(get_data_server(0)).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains("value = 2"), "{text}");
        fs::write(&path, text.replace("value = 2", damaged_line)).unwrap();
        cluster.start_all().unwrap();
        assert_eq!(get_status(&cluster)["data_replica_count"], 2);
        let is_restored = async || fs::read_to_string(&path).unwrap().contains("value = 2");
        wait_until("the settings are restored", is_restored).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn server_starts_without_its_incarnations_and_is_repaired() {
    let cluster = start_mirrored_cluster(2, 600);
    let (client, contents) = (connect_client(&cluster).await, generate_bytes(1, 3 * MIB));
    write_file(&client, "/file", &contents).await.unwrap();
    cluster.stop_server(get_data_server(0)).unwrap();
    fs::remove_file(cluster.get_server_directory(get_data_server(0)).join("incarnations")).unwrap();
    fs::remove_file(&list_server_objects(&cluster, 0)[0]).unwrap();
    cluster.start_all().unwrap();
    let is_refilled = async || sum_object_bytes(&cluster, 0) == contents.len() as u64;
    wait_until("the objects are rebuilt", is_refilled).await;
    wait_for_repair(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn added_server_is_rebuilt_after_a_restart_with_an_older_cluster_file() {
    let cluster = start_mirrored_cluster(3, 1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &generate_bytes(1, 3 * MIB)).await.unwrap();
    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    let mut config = cluster.load_config().unwrap();
    config.data_servers.pop();
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    wait_for_servers(&client, "/file", |servers| servers.len() == 2 && !servers.contains(&2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncation_inside_a_bad_block_keeps_it_restorable() {
    let cluster = start_mirrored_cluster(3, 600);
    let client = connect_client(&cluster).await;
    let mut contents = generate_bytes(1, 100_000);
    write_file(&client, "/file", &contents).await.unwrap();
    let copies = read_data_state(&client, "/file").await.layout.stripes[0].copies.clone();
    corrupt_objects(&cluster, copies[0].server.0, 5000);
    cluster.kill_server(get_data_server(copies[1].server.0)).unwrap();
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    file.write_at(0, b"head").await.unwrap();
    file.sync().await.unwrap();
    contents.splice(..4, *b"head");
    let mut truncation = tokio::spawn(async move {
        file.truncate(6000).await.unwrap();
        file.write_at(0, b"head").await.unwrap();
        file.close().await.unwrap();
    });
    let early_result = tokio::time::timeout(2 * SHORT_TIMEOUT, &mut truncation).await;
    cluster.start_all().unwrap();
    if early_result.is_err() {
        truncation.await.unwrap();
    }
    assert_same_bytes(&read_file(&client, "/file").await.unwrap(), &contents[..6000], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_of_a_write_shared_file_ends_while_its_primary_hangs_on_reads() {
    // A server detects the hang after 25 probes of its disk. In memory, these take 5 s whatever
    // other programs write.
    const DETECTION_DURATION: Duration = Duration::from_secs(5);
    let memory_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let cluster = start_mirrored_cluster(2, 600);
    for server in [0, 1].map(get_data_server) {
        cluster.stop_server(server).unwrap();
        let directory = cluster.get_server_directory(server);
        let new_directory = memory_directory.path().join(server.index.to_string());
        CommandOutput::capture(Command::new("mv").args([&directory, &new_directory]))
            .expect_success();
        std::os::unix::fs::symlink(new_directory, directory).unwrap();
    }
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    let contents = generate_bytes(1, 100_000);
    write_file(&client, "/file", &contents).await.unwrap();
    let data = read_data_state(&client, "/file").await;
    let [path] = list_server_objects(&cluster, data.layout.stripes[0].get_primary().server.0)
        .try_into()
        .unwrap();
    // The lease blocks the server's `open` for `fs.lease-break-time`, which is 45 s.
    let object = std::fs::File::open(path).unwrap();
    // The default signal of a lease break would kill this process.
    const F_SETSIG: i32 = 10;
    for (command, argument) in
        [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK), (libc::F_SETOWN, 0)]
    {
        // SAFETY: These commands take an integer, and `object` is open.
        let is_set = async || unsafe { libc::fcntl(object.as_raw_fd(), command, argument) } == 0;
        wait_until("the server has closed the object", is_set).await;
    }
    let inode = client.stat("/file").await.unwrap().node.get_inode();
    let change = DataChange::AcquireLease {
        holder: client.get_client_id(),
        generation: data.lease.generation,
        content_digest: 0,
        is_append: false,
        requires_sharing: true,
    };
    client.change(Change::Data { inode, change }).await.unwrap();
    let client = client.with_timeout(DETECTION_DURATION + Duration::from_secs(5));
    assert_same_bytes(&read_file(&client, "/file").await.unwrap(), &contents, "/file");
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_counts_a_file_whose_copies_share_a_failure_domain() {
    let cluster = start_two_racks();
    let mut config = cluster.load_config().unwrap();
    let fsck_config_path = cluster.get_config_path().with_file_name("fsck.toml");
    std::fs::copy(cluster.get_config_path(), &fsck_config_path).unwrap();
    // Neither the writer nor the repair workers reach the second rack.
    let servers = [0, 1].map(|index| varve_proto::MetadataServerId(index).into());
    cluster.kill_servers(&servers).unwrap();
    for index in [0, 1] {
        config.data_servers[2 + index].address =
            format!("127.0.0.1:{}", cluster.get_spare_port(index));
    }
    config.save_file(&cluster.get_config_path()).unwrap();
    servers.iter().for_each(|server| cluster.start_server(*server).unwrap());
    write_file(&create_client(&cluster), "/file", &generate_bytes(1, MIB)).await.unwrap();
    let output = cluster.run_command(["fsck", "--config", fsck_config_path.to_str().unwrap()]);
    assert!(output.stdout.contains("1 files lack a copy"), "{}{}", output.stdout, output.stderr);
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_lists_a_file_whose_copies_are_all_from_before_its_truncation_to_zero() {
    let cluster = start_cluster(2);
    cluster.run_successfully(["set-data-replicas", "2"]);
    let (client, servers) = (connect_client(&cluster).await, [0, 1].map(get_data_server));
    write_file(&client, "/file", &generate_bytes(1, MIB)).await.unwrap();
    cluster.kill_servers(&servers).unwrap();
    servers.iter().for_each(|server| cluster.save_disk(*server).unwrap());
    cluster.start_all().unwrap();
    wait_for_repair(&cluster).await;
    let client = connect_client(&cluster).await;
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    file.truncate(0).await.unwrap();
    file.truncate(100_000).await.unwrap();
    file.close().await.unwrap();
    let is_confirmed =
        async || read_data_state(&client, "/file").await.get_queue_reason().is_none();
    wait_until("the truncation is confirmed", is_confirmed).await;
    cluster.kill_servers(&servers).unwrap();
    servers.iter().for_each(|server| cluster.restore_disk(*server).unwrap());
    cluster.start_all().unwrap();
    assert_eq!(crate::fsck::list_faults(&cluster, &[]), ["lost_data /file"]);
    let report = cluster.run_command(["fsck"]).stdout;
    assert!(report.contains("lost_data: /file: data servers 0, 1 lack"), "{report}");
}
