//! `varve fsck` succeeds, and deletes objects, only with proof.

use varve_client::OpenOptions;
use varve_proto::InodeId;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn repair_keeps_the_objects_of_a_shard_that_it_does_not_know() {
    let cluster = start_cluster(1);
    write_file(&connect_client(&cluster).await, "/file", b"contents").await.unwrap();
    let object_path = list_object_paths(&cluster).remove(0);
    // To fsck, a shard that was added after its start has an index beyond the shard count.
    let inode = InodeId((1 << 40) + 2).to_string();
    for bucket in fs::read_dir(object_path.ancestors().nth(2).unwrap()).unwrap() {
        fs::write(bucket.unwrap().path().join(&inode), b"only copy").unwrap();
    }
    assert_eq!(list_faults(&cluster, &["--scrub"]), ["orphan_object -"]);
    let object_count = list_object_paths(&cluster).len();
    assert_eq!(list_faults(&cluster, &["--repair"]), ["orphan_object -"]);
    assert_eq!(list_object_paths(&cluster).len(), object_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn comparison_reports_a_unit_that_no_copy_can_read() {
    for copy_count in [1, 2] {
        let cluster =
            if copy_count == 1 { start_cluster(1) } else { start_mirrored_cluster(2, 600) };
        let client = connect_client(&cluster).await;
        write_file(&client, "/file", &generate_bytes(1, MIB)).await.unwrap();
        (0..copy_count).for_each(|index| corrupt_objects(&cluster, index, 5000));
        let faults = list_faults(&cluster, &["--compare-contents"]);
        assert_eq!(faults, ["lost_data /file"]);
        let servers = if copy_count == 1 { "server 0 lacks" } else { "servers 0, 1 lack" };
        let report = cluster.run_command(["fsck", "--compare-contents"]).stdout;
        assert!(
            report.contains(&format!("lost_data: /file: data {servers} the bytes")),
            "{report}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn comparison_accepts_copies_with_different_bad_blocks_in_one_unit() {
    let cluster = start_mirrored_cluster(2, 600);
    write_file(&connect_client(&cluster).await, "/file", &generate_bytes(1, MIB)).await.unwrap();
    corrupt_objects(&cluster, 0, 5000);
    corrupt_objects(&cluster, 1, 500_000);
    assert_eq!(list_faults(&cluster, &["--compare-contents"]), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn scrub_covers_data_servers_that_the_cluster_file_lacks() {
    let cluster = start_cluster(1);
    let old_config = fs::read(cluster.get_config_path()).unwrap();
    cluster.grow_cluster(2, 2).unwrap();
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &generate_bytes(1, 2 * MIB)).await.unwrap();
    corrupt_objects(&cluster, 1, 5000);
    let old_path = cluster.get_directory().join("old.toml");
    fs::write(&old_path, old_config).unwrap();
    let options = ["--scrub", "--config", old_path.to_str().unwrap()];
    assert_eq!(list_faults(&cluster, &options), ["lost_data /file"]);
    let output = cluster.run_command([&["fsck", "--json"], &options[1..]].concat());
    assert_eq!(serde_json::from_str::<Value>(&output.stdout).unwrap()["object_count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn reclaim_of_a_degraded_file_causes_no_fault() {
    let cluster = create_mirrored_cluster(2);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &generate_bytes(1, MIB)).await.unwrap();
    cluster.kill_server(get_data_server(1)).unwrap();
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    file.write_at(0, &generate_bytes(2, MIB)).await.unwrap();
    file.close().await.unwrap();
    client.unlink("/file").await.unwrap();
    client.close().await;
    wait_until("the reclaim has begun", async || list_server_objects(&cluster, 0).is_empty()).await;
    assert_eq!(list_faults(&cluster, &[]), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_server_is_not_reported_as_down_or_as_serving() {
    let cluster = start_mirrored_cluster(4, 600);
    cluster.run_successfully(["remove-data-server", "0"]);
    let list_down_servers =
        || cluster.run_command(["fsck", "--json"]).expect_json()["down_data_servers"].to_string();
    assert_eq!(list_down_servers(), "[]");
    cluster.kill_servers(&[0, 1].map(get_data_server)).unwrap();
    assert_eq!(list_down_servers(), "[1]");
    let directory = cluster.get_directory().to_str().unwrap();
    let output = cluster.run_command(["cluster", "start", "--dir", directory]);
    assert!(output.stderr.contains(" 3 data servers are serving"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_does_not_report_a_copy_that_awaits_its_repair_as_a_loss() {
    let cluster = start_mirrored_cluster(2, 600);
    write_file(&connect_client(&cluster).await, "/file", &generate_bytes(1, MIB)).await.unwrap();
    // The repair cannot end while the intact copy is down.
    cluster.kill_server(get_data_server(1)).unwrap();
    corrupt_objects(&cluster, 0, 5000);
    cluster.run_command(["fsck", "--scrub"]);
    let report = cluster.run_successfully(["status"]);
    assert!(
        report.contains("0 is damaged: its copies of 1 or more files await a repair"),
        "{report}"
    );
    cluster.start_all().unwrap();
    wait_for_repair(&cluster).await;
}
