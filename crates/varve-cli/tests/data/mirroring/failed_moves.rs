//! Copies that are on a draining server or in one failure domain, and that cannot move at first.

use std::process::Stdio;

use varve_client::{Client, ClientOptions, Connector, OpenOptions};

use super::redundancy::{create_two_racks, read_data_state, spans_both_racks, wait_for_servers};
use super::*;
use crate::loop_disk::Mount;

/// Formats a data server on a file system of 64 MiB, of which another file takes `filler_bytes`.
fn format_small_disk(cluster: &TestCluster, index: u16, filler_bytes: usize) -> (Mount, PathBuf) {
    let volume = Mount::format_on_tmpfs(cluster, index, 64 * MIB);
    let filler_path = cluster.get_server_directory(get_data_server(index)).join("filler");
    fs::write(&filler_path, vec![1; filler_bytes]).unwrap();
    (volume, filler_path)
}

/// Returns a client that cannot reach the data servers `indexes`.
pub(super) fn create_partitioned_client(cluster: &TestCluster, indexes: &[usize]) -> Client {
    let mut config = cluster.load_config().unwrap();
    for &index in indexes {
        config.data_servers[index].address = format!("127.0.0.1:{}", cluster.get_spare_port(0));
    }
    config.file_path = None;
    Connector::new(config).unwrap().create_client(ClientOptions::default())
}

fn count_failed_transfers(cluster: &TestCluster) -> usize {
    let servers = cluster.list_metadata_servers().unwrap().iter();
    let logs = servers.map(|server| fs::read_to_string(cluster.get_log_path(server)).unwrap());
    logs.map(|log| log.matches("a copy has failed during a repair").count()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_waits_for_a_move_that_lacks_space() {
    if !varve_cluster::testing::require_root() {
        return;
    }
    let cluster = create_cluster(2);
    let (_volume, filler_path) = format_small_disk(&cluster, 1, 40 * MIB);
    cluster.start_all().unwrap();
    let (writer, contents) =
        (create_partitioned_client(&cluster, &[1]), generate_bytes(1, 30 * MIB));
    write_file(&writer, "/file", &contents).await.unwrap();
    writer.close().await;

    let mut command = cluster.create_command();
    let mut removal =
        command.args(["remove-data-server", "0"]).stderr(Stdio::null()).spawn().unwrap();
    let has_failed_repeatedly = async || {
        assert_eq!(removal.try_wait().unwrap(), None, "the removal ended before the move");
        count_failed_transfers(&cluster) >= 4
    };
    wait_until("the move has failed four times", has_failed_repeatedly).await;
    assert!(get_status(&cluster)["moving_file_count"].as_u64() > Some(0));
    fs::remove_file(filler_path).unwrap();
    wait_until("the removal has ended", async || removal.try_wait().unwrap().is_some()).await;
    assert!(removal.wait().unwrap().success());
    cluster.kill_server(get_data_server(0)).unwrap();
    let actual = read_file(&create_client(&cluster), "/file").await.unwrap();
    assert_same_bytes(&actual, &contents, "/file");
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_server_gets_no_only_copy_and_keeps_no_second_one() {
    let cluster = start_mirrored_cluster(3, 600);
    cluster.run_successfully(["mkdir", "varve:/scratch"]);
    cluster.run_successfully(["layout", "varve:/scratch", "--set-data-replicas", "1"]);
    cluster.run_successfully(["drain-data-server", "2"]);
    let writer = create_partitioned_client(&cluster, &[1]);
    let file = writer.create_and_open("/scratch/file", 0o644).await.unwrap();
    let layout = read_data_state(&writer, "/scratch/file").await.layout;
    assert!(layout.list_copies().all(|(_, copy)| copy.server.0 == 0), "{layout:?}");
    file.write_at(0, &generate_bytes(1, 3 * MIB)).await.unwrap();
    file.close().await.unwrap();
    assert_eq!(sum_object_bytes(&cluster, 2), 0);

    // The workers repeat the drain's scan only once.
    for path in ["/first", "/second"] {
        write_file(&writer, path, &generate_bytes(1, 3 * MIB)).await.unwrap();
        let is_moved = |servers: &[u16]| servers.len() == 2 && !servers.contains(&2);
        wait_for_servers(&create_client(&cluster), path, is_moved).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_count_as_degraded_beside_a_full_domain_and_move_once_it_has_space() {
    if !varve_cluster::testing::require_root() {
        return;
    }
    let cluster = create_two_racks();
    let disks = [2, 3].map(|index| format_small_disk(&cluster, index, 0));
    cluster.start_all().unwrap();
    wait_for_repair(&cluster).await;
    for (_, filler_path) in &disks {
        fs::write(filler_path, vec![1; 64 * MIB]).unwrap_err();
    }
    let client = connect_client(&cluster).await;
    let is_rack_full = async || {
        let statuses = client.get_data_server_statuses().await;
        statuses[2..].iter().all(|status| status.as_ref().is_ok_and(|it| it.is_full()))
    };
    wait_until("the second rack is full", is_rack_full).await;
    // The workers' first scan then knows that the rack is full.
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    cluster.start_all().unwrap();
    wait_for_degraded_count(&cluster, 0).await;
    write_file(&client, "/file", &generate_bytes(1, 3 * MIB)).await.unwrap();
    wait_for_degraded_count(&cluster, 1).await;
    disks.iter().for_each(|(_, filler_path)| fs::remove_file(filler_path).unwrap());
    wait_for_servers(&client, "/file", spans_both_racks).await;
    wait_for_repair(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_return_to_a_domain_that_their_appender_could_not_reach() {
    let cluster = create_two_racks();
    cluster.start_all().unwrap();
    cluster.run_successfully(["layout", "varve:/", "--set-data-stripe-count", "1"]);
    let client = connect_client(&cluster).await;
    let paths = Vec::from_iter((0..24).map(|index| format!("/file-{index}")));
    for path in &paths {
        write_file(&client, path, b"first").await.unwrap();
    }
    wait_for_repair(&cluster).await;
    let writer = create_partitioned_client(&cluster, &[2, 3]);
    let append_records = async |path| {
        for _ in 0..100 {
            let file = writer.open(path, OpenOptions::WRITE).await.unwrap();
            file.append(b"record").await.unwrap();
            file.close().await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    futures::future::join_all(paths.iter().map(append_records)).await;
    writer.close().await;
    for path in &paths {
        wait_for_servers(&client, path, spans_both_racks).await;
    }
}
