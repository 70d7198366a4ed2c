//! File contents after a recovery that has discarded their latest commits.

use varve_client::{Client, ClientOptions, Connector, OpenOptions};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::TestCluster;
use varve_proto::{Errno, MetadataServerId};

use crate::support::*;

async fn write_bytes(client: &Client, path: &str, truncate: bool, offset: u64, bytes: &[u8]) {
    let file = client.open(path, OpenOptions { truncate, ..OpenOptions::WRITE }).await.unwrap();
    file.write_at(offset, bytes).await.unwrap();
    file.close().await.unwrap();
}

async fn read_file(client: &Client, path: &str) -> Result<Vec<u8>, varve_client::Error> {
    Ok(client.open(path, OpenOptions::READ).await?.read_at(0, 1 << 20).await?.into())
}

/// `/run` is on shard 0.
fn start_data_cluster() -> (TestCluster, impl Fn() -> Client) {
    let cluster = start_specified_cluster(ClusterSpecification {
        metadata_server_count: 6,
        data_server_count: 2,
        replica_count: 3,
        ..Default::default()
    });
    let connector = Connector::from_cluster_file(cluster.get_config_path()).unwrap();
    let options = ClientOptions { timeout: None, ..ClientOptions::default() };
    cluster.run_successfully(["mkdir", "--servers", "0", "/run"]);
    (cluster, move || connector.create_client(options.clone()))
}

/// Returns the members of shard 0. The last is stopped, and lacks all later changes.
fn stop_last_member(cluster: &TestCluster) -> [MetadataServerId; 3] {
    wait_until_healthy(cluster);
    let members = get_first_targets(cluster);
    cluster.kill_server(members[2]).unwrap();
    cluster.run_successfully(["touch", "/run/marker"]);
    members
}

fn recover_from_last_member(
    cluster: &TestCluster,
    [first, second, outdated]: [MetadataServerId; 3],
) {
    cluster.kill_servers(&[first.into(), second.into()]).unwrap();
    cluster.start_server(outdated).unwrap();
    cluster.run_successfully(["recover", "--accept-data-loss"]);
    cluster.start_all().unwrap();
    wait_for_redundancy(cluster, "all have rejoined", varve_cluster::Redundancy::is_settled);
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_writes_appear_neither_in_holes_nor_on_a_client_that_saw_them() {
    let (cluster, create_client) = start_data_cluster();
    let [writer, reader] = [0, 1].map(|_| create_client());
    for (path, size) in [("/run/appended", 50_000), ("/run/replaced", 50_000), ("/run/small", 10)] {
        writer.create(path, 0o644).await.unwrap();
        write_bytes(&writer, path, false, 0, &vec![b'A'; size]).await;
    }
    let members = stop_last_member(&cluster);
    write_bytes(&writer, "/run/appended", false, 50_000, &[b'B'; 50_000]).await;
    write_bytes(&writer, "/run/replaced", true, 0, &[b'B'; 100_000]).await;
    for offset in 10..20 {
        write_bytes(&writer, "/run/small", false, offset, b"B").await;
    }
    let old_file = reader.open("/run/small", OpenOptions::READ).await.unwrap();
    recover_from_last_member(&cluster, members);
    let output = cluster.run_command(["fsck", "--repair"]);
    assert!(output.stdout.contains("wrong_object_epoch"), "{}{}", output.stdout, output.stderr);

    let writer = create_client();
    write_bytes(&writer, "/run/small", false, 0, &[b'C'; 15]).await;
    assert_eq!(read_file(&reader, "/run/small").await.unwrap(), [b'C'; 15]);
    assert_eq!(old_file.read_at(0, 20).await.unwrap_err(), Errno::ESTALE);

    assert_eq!(read_file(&writer, "/run/replaced").await.unwrap_err().to_errno(), Errno::EIO);
    write_bytes(&writer, "/run/replaced", true, 0, &[b'A'; 50_000]).await;
    for path in ["/run/appended", "/run/replaced"] {
        write_bytes(&writer, path, false, 150_000, b"D").await;
        let expected = [&[b'A'; 50_000][..], &[0; 100_000], b"D"].concat();
        assert!(read_file(&writer, path).await.unwrap() == expected, "{path}");
    }
    cluster.run_successfully(["fsck", "--compare-contents"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_reports_only_the_loss_of_a_file_that_was_truncated_and_overwritten() {
    let (cluster, create_client) = start_data_cluster();
    let (writer, path) = (create_client(), "/run/file");
    writer.create(path, 0o644).await.unwrap();
    write_bytes(&writer, path, false, 0, &[b'A'; 50_000]).await;
    let members = stop_last_member(&cluster);
    write_bytes(&writer, path, true, 0, &[b'B'; 100_000]).await;
    write_bytes(&writer, path, false, 0, b"C").await;
    recover_from_last_member(&cluster, members);
    cluster.run_command(["fsck", "--repair"]);
    let report = cluster.run_command(["fsck", "--repair"]).stdout;
    assert!(report.contains("lost_data: /run/file"), "{report}");
    assert!(!report.contains("wrong_object_epoch") && !report.contains("truncated"), "{report}");
}
