//! Damaged, replaced and nearly full disks: errors, placement, and what the tools report.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::Command;

use varve_cluster::testing::{CommandOutput, TestCluster};

use crate::fsck::list_faults;
use crate::loop_disk::Mount;
use crate::support::*;

/// Returns the conditions of data server 0, after checking the exit status of `varve status`.
fn list_conditions(cluster: &TestCluster) -> Vec<String> {
    let output = cluster.run_command(["status", "--json", "--check"]);
    let report: serde_json::Value = serde_json::from_str(&output.stdout).expect(&output.stderr);
    let conditions: Vec<String> =
        serde_json::from_value(report["data_servers"][0]["conditions"].clone()).unwrap();
    assert!(conditions.is_empty() || output.exit_code == Some(1), "{}", output.stdout);
    conditions
}

fn read_metric(cluster: &TestCluster, name: &str) -> u64 {
    let address = cluster.load_config().unwrap().data_servers.remove(0).metrics_address.unwrap();
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    let prefix = format!("varve_data_{name}{{server=\"0\"}} ");
    let response = io::read_to_string(socket).unwrap();
    response.lines().find_map(|line| line.strip_prefix(&prefix)).expect(&response).parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn background_scrub_finds_a_changed_byte_within_its_rate_limit() {
    let cluster = start_cluster(1);
    write_file(&connect_client(&cluster).await, "/file", &vec![1; 64 * MIB]).await.unwrap();
    cluster.kill_server(get_data_server(0)).unwrap();
    let object = fs::File::options().write(true).open(&list_object_paths(&cluster)[0]).unwrap();
    object.write_all_at(&[0], 63 * MIB as u64).unwrap();
    let start_time = std::time::Instant::now();
    cluster.start_all().unwrap();
    wait_until("the scrub ends", async || read_metric(&cluster, "scrub_passes_total") == 1).await;
    assert!(start_time.elapsed().as_secs() >= 2, "64 MiB take 2 s at the default rate");
    assert_eq!(read_metric(&cluster, "scrubbed_bytes_total"), 64 * MIB as u64);
    assert_eq!(read_metric(&cluster, "damaged_objects"), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_and_truncated_objects_fail_and_are_listed_by_every_path() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    let get_status = async || client.get_data_server_statuses().await.remove(0).unwrap();
    wait_until("the first scrub ends", async || get_status().await.scrub_pass_count == 1).await;
    let create_object = async |path| {
        write_file(&client, path, &generate_bytes(1, 2 * MIB)).await.unwrap();
        let name = client.stat(path).await.unwrap().node.get_inode().to_string();
        let path = list_object_paths(&cluster)
            .into_iter()
            .find(|path| *path.file_stem().unwrap() == *name);
        fs::File::options().write(true).open(path.unwrap()).unwrap()
    };
    create_object("/intact").await;
    create_object("/changed").await.write_all_at(&[0], MIB as u64).unwrap();
    create_object("/truncated").await.set_len(2 * MIB as u64 - 1).unwrap();
    client.link("/changed", "/link").await.unwrap();

    assert_eq!(list_faults(&cluster, &[]), ["lost_data /truncated"]);
    let expected_faults = ["lost_data /changed", "lost_data /link", "lost_data /truncated"];
    assert_eq!(list_faults(&cluster, &["--scrub"]), expected_faults);
    cluster.kill_server(get_data_server(0)).unwrap();
    cluster.start_all().unwrap();
    assert_eq!(list_conditions(&cluster), ["damaged"]);
    for path in ["/changed", "/link", "/truncated"] {
        let error = read_file(&create_client(&cluster), path).await.unwrap_err();
        assert!(error.to_string().contains("truncated or has a wrong checksum"), "{error}");
        client.unlink(path).await.unwrap();
    }
    wait_until("the objects are reclaimed", async || list_conditions(&cluster).is_empty()).await;
    assert_eq!(list_faults(&cluster, &["--scrub"]), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_disk_is_reported_and_healthy_files_grow_onto_it() {
    let cluster = start_cluster(2);
    let server = get_data_server(0);
    let client = connect_client(&cluster).await;
    let expected = generate_bytes(1, 2 * MIB);
    write_file(&client, "/lost", &expected).await.unwrap();
    let file = client.create_and_open("/healthy", 0o644).await.unwrap();
    let unit_index = get_stripe_servers(&client, &file).await.iter().position(|own| *own != server);
    file.write_at((unit_index.unwrap() * MIB) as u64, b"small").await.unwrap();
    file.sync().await.unwrap();
    assert_eq!(list_conditions(&cluster), [""; 0]);

    cluster.kill_server(server).unwrap();
    fs::remove_dir_all(cluster.get_server_directory(server)).unwrap();
    cluster.format_server(server).unwrap();
    cluster.start_all().unwrap();
    wait_until("the loss is noticed without a read", async || {
        list_conditions(&cluster) == ["damaged"]
    })
    .await;
    file.write_at(0, &expected).await.unwrap();
    file.close().await.unwrap();
    assert_same_bytes(
        &read_file(&create_client(&cluster), "/healthy").await.unwrap(),
        &expected,
        0,
    );
    assert_eq!(list_faults(&cluster, &["--repair"]), ["lost_data /lost"]);

    client.unlink("/lost").await.unwrap();
    wait_until("the lost file is reclaimed", async || list_conditions(&cluster).is_empty()).await;
    assert_eq!(list_faults(&cluster, &[]), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_files_avoid_a_server_that_lacks_bytes_or_inodes() {
    let cluster = create_cluster(2);
    let directory = cluster.get_server_directory(get_data_server(0));
    let _volume = Mount::format_on_tmpfs(&cluster, 0, 64 * MIB);
    cluster.start_all().unwrap();
    let expected = generate_bytes(1, 12 * MIB);
    write_file(&connect_client(&cluster).await, "/old", &expected).await.unwrap();
    let check_avoidance = async |condition| {
        assert_eq!(list_conditions(&cluster), [condition]);
        assert_eq!(read_metric(&cluster, "nearly_full"), 1);
        assert_eq!(read_metric(&cluster, "full"), u64::from(condition == "full"));
        let client = connect_client(&cluster).await;
        let file = client.create_and_open(format!("/{condition}"), 0o644).await.unwrap();
        file.write_at(0, &expected).await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(get_stripe_servers(&client, &file).await, [get_data_server(1)]);
    };
    fs::write(directory.join("filler"), vec![1; 43 * MIB]).unwrap();
    check_avoidance("nearly full").await;

    fs::write(directory.join("filler"), []).unwrap();
    let usage = rustix::fs::statvfs(&directory).unwrap();
    let options = format!("remount,nr_inodes={}", usage.f_files - usage.f_ffree);
    CommandOutput::capture(Command::new("mount").args(["-o", &options]).arg(&directory))
        .expect_success();
    check_avoidance("full").await;

    // Without any free byte or inode, the server still starts, reads and deletes.
    fs::write(directory.join("filler"), vec![1; 64 * MIB]).unwrap_err();
    cluster.kill_server(get_data_server(0)).unwrap();
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    assert_same_bytes(&read_file(&client, "/old").await.unwrap(), &expected, 0);
    client.unlink("/old").await.unwrap();
    wait_until("the file is reclaimed", async || list_object_paths(&cluster).len() == 2).await;
}
