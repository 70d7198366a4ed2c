//! Killed, paused and emptied servers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use rustix::process::Signal;
use varve_client::{Client, Error, OpenOptions};
use varve_cluster::testing::TestCluster;
use varve_net::ServerAddress;

use crate::support::*;

/// Writes, overwrites and truncates one new file, and returns what it must contain.
async fn build_file(client: &Client, path: &str, seed: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(seed);
    let max_length = if seed.is_multiple_of(4) { 12 * MIB } else { 16 << 10 };
    let mut expected = generate_bytes(seed, random.usize(1..max_length));
    let file = client.create_and_open(path, 0o644).await.unwrap();
    file.write_at(0, &expected).await.unwrap();
    if random.bool() {
        let size = random.usize(..expected.len());
        file.truncate(size as u64).await.unwrap();
        expected.truncate(size);
    }
    let offset = random.usize(..expected.len() + 5000);
    let patch = generate_bytes(!seed, random.usize(1..max_length / 4));
    file.write_at(offset as u64, &patch).await.unwrap();
    expected.resize(expected.len().max(offset + patch.len()), 0);
    expected[offset..][..patch.len()].copy_from_slice(&patch);
    file.close().await.unwrap();
    expected
}

/// Calls `crash_servers` for each server in turn and then for all, while clients write files. No
/// call may fail, and every closed file must survive a final crash of all servers.
pub(crate) async fn check_writes_across_crashes(
    cluster: &TestCluster,
    crash_servers: impl Fn(&[ServerAddress]),
) {
    const WRITER_COUNT: u64 = 4;
    let (is_done, file_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let start_writer = |writer: u64| {
        let (client, is_done, count) =
            (create_client(cluster), is_done.clone(), file_count.clone());
        tokio::spawn(async move {
            let mut files = Vec::new();
            for seed in (writer << 32..).take_while(|_| !is_done.load(Relaxed)) {
                let path = format!("/file-{seed}");
                files.push((path.clone(), build_file(&client, &path, seed).await));
                count.fetch_add(1, Relaxed);
                // Bounds the test's disk and memory use.
                tokio::time::sleep(std::time::Duration::from_millis(files.len() as u64)).await;
            }
            files
        })
    };
    let writers: Vec<_> = (0..WRITER_COUNT).map(start_writer).collect();
    let servers = cluster.list_servers().unwrap();
    for killed_servers in servers.chunks(1).chain([&servers[..]]) {
        let target_count = file_count.load(Relaxed) + 20;
        wait_until("writers make progress", async || file_count.load(Relaxed) >= target_count)
            .await;
        crash_servers(killed_servers);
        cluster.start_all().unwrap();
    }
    is_done.store(true, Relaxed);
    let files = futures::future::try_join_all(writers).await.unwrap();
    crash_servers(&servers);
    cluster.start_all().unwrap();
    let client = create_client(cluster);
    for (path, expected) in files.iter().flatten() {
        assert_same_bytes(&read_file(&client, path).await.unwrap(), expected, path);
    }
    cluster.run_successfully(["fsck"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_files_survive_sigkill_of_every_server() {
    let cluster = start_cluster(3);
    check_writes_across_crashes(&cluster, |servers| cluster.kill_servers(servers).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_data_server_fails_only_the_calls_that_need_it() {
    let cluster = start_cluster(2);
    let client = connect_client(&cluster).await;
    let expected = generate_bytes(1, 2 * MIB);
    write_file(&client, "/file", &expected).await.unwrap();
    let short_timeout_client = client.with_timeout(SHORT_TIMEOUT);
    let file = client.open("/file", OpenOptions::READ).await.unwrap();
    let failing_file = short_timeout_client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let killed_server = get_stripe_servers(&client, &file).await[1];
    cluster.kill_server(killed_server).unwrap();

    assert_eq!(file.read_at(5, 10).await.unwrap(), expected[5..15]);
    let names_killed_server = |error| matches!(error, Error::DataUnavailable { server, .. } if server.0 == killed_server.index);
    assert!(names_killed_server(failing_file.read_at(MIB as u64, 10).await.unwrap_err()));
    failing_file.write_at(2 * MIB as u64 - 1, b"kept").await.unwrap();
    assert!(failing_file.sync().await.unwrap_err().is_retryable());
    write_file(&client, "/new", &expected).await.unwrap();
    assert_same_bytes(&read_file(&client, "/new").await.unwrap(), &expected, "new file");

    cluster.start_all().unwrap();
    file.sync().await.unwrap();
    let expected = [&expected[..2 * MIB - 1], b"kept"].concat();
    assert_same_bytes(&read_file(&create_client(&cluster), "/file").await.unwrap(), &expected, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_file_waits_for_the_only_data_server() {
    let cluster = start_cluster(1);
    cluster.kill_server(get_data_server(0)).unwrap();
    let client = create_client(&cluster);
    let mut write = std::pin::pin!(write_file(&client, "/file", b"text"));
    assert!(tokio::time::timeout(SHORT_TIMEOUT, &mut write).await.is_err());
    cluster.start_all().unwrap();
    write.await.unwrap();
    assert_same_bytes(&read_file(&create_client(&cluster), "/file").await.unwrap(), b"text", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn truncation_reaches_a_server_that_was_down() {
    let cluster = start_cluster(2);
    let client = connect_client(&cluster).await;
    let mut expected = generate_bytes(1, 4 * MIB);
    write_file(&client, "/file", &expected).await.unwrap();
    cluster.kill_server(get_data_server(0)).unwrap();
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    file.truncate(10).await.unwrap();
    file.truncate(4 * MIB as u64).await.unwrap();
    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    cluster.start_all().unwrap();
    expected[10..].fill(0);
    assert_same_bytes(&read_file(&create_client(&cluster), "/file").await.unwrap(), &expected, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_queued_at_a_paused_server_do_not_overwrite_later_ones() {
    let cluster = create_cluster(1);
    // The second write is buffered only if the space grant outlasts the connection.
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = None;
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    let file = client.create_and_open("/file", 0o644).await.unwrap();
    cluster.signal_server(get_data_server(0), Signal::STOP).unwrap();
    file.write_at(0, &generate_bytes(1, 9 * MIB)).await.unwrap();
    let is_disconnected = async || client.get_data_server_statuses().await[0].is_err();
    wait_until("the client gives up its connection", is_disconnected).await;
    let expected = generate_bytes(2, 9 * MIB);
    file.write_at(0, &expected).await.unwrap();
    cluster.signal_server(get_data_server(0), Signal::CONT).unwrap();
    file.close().await.unwrap();
    assert_same_bytes(&read_file(&create_client(&cluster), "/file").await.unwrap(), &expected, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_data_server_gives_an_error_and_never_zeros() {
    let cluster = start_cluster(1);
    let (client, server) = (connect_client(&cluster).await, get_data_server(0));
    write_file(&client, "/old", b"contents").await.unwrap();
    cluster.kill_server(server).unwrap();
    std::fs::remove_dir_all(cluster.get_server_directory(server)).unwrap();
    assert!(cluster.start_all().is_err(), "an unformatted server must not start");
    cluster.format_server(server).unwrap();
    cluster.start_all().unwrap();

    let error = read_file(&client, "/old").await.unwrap_err();
    assert!(
        !error.is_retryable() && error.to_string().contains("the disk is new or an old copy"),
        "{error}"
    );
    write_file(&client, "/new", b"contents").await.unwrap();
    assert_eq!(read_file(&client, "/new").await.unwrap(), b"contents");

    let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
    let file = client.open("/old", options).await.unwrap();
    file.write_at(0, b"replaced").await.unwrap();
    file.close().await.unwrap();
    assert_eq!(read_file(&create_client(&cluster), "/old").await.unwrap(), b"replaced");
}
