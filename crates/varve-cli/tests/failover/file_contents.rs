//! File contents after a recovery that has discarded their latest commits.

use varve_client::{Client, ClientOptions, Connector, OpenOptions};
use varve_cluster::ClusterSpecification;
use varve_proto::Errno;

use crate::support::*;

async fn write_bytes(client: &Client, path: &str, truncate: bool, offset: u64, bytes: &[u8]) {
    let file = client.open(path, OpenOptions { truncate, ..OpenOptions::WRITE }).await.unwrap();
    file.write_at(offset, bytes).await.unwrap();
    file.close().await.unwrap();
}

async fn read_file(client: &Client, path: &str) -> Result<Vec<u8>, varve_client::Error> {
    Ok(client.open(path, OpenOptions::READ).await?.read_at(0, 1 << 20).await?.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_writes_appear_neither_in_holes_nor_on_a_client_that_saw_them() {
    let cluster = start_specified_cluster(ClusterSpecification {
        metadata_server_count: 6,
        data_server_count: 2,
        replica_count: 3,
        ..Default::default()
    });
    let connector = Connector::from_cluster_file(cluster.get_config_path()).unwrap();
    let options = ClientOptions { timeout: None, ..ClientOptions::default() };
    let [writer, reader] = [0, 1].map(|_| connector.create_client(options.clone()));
    cluster.run_successfully(["mkdir", "--servers", "0", "/run"]);
    for (path, size) in [("/run/appended", 50_000), ("/run/replaced", 50_000), ("/run/small", 10)] {
        writer.create(path, 0o644).await.unwrap();
        write_bytes(&writer, path, false, 0, &vec![b'A'; size]).await;
    }
    wait_until_healthy(&cluster);
    let [first, second, outdated] = get_first_targets(&cluster);
    cluster.kill_server(outdated).unwrap();
    cluster.run_successfully(["touch", "/run/marker"]);
    write_bytes(&writer, "/run/appended", false, 50_000, &[b'B'; 50_000]).await;
    write_bytes(&writer, "/run/replaced", true, 0, &[b'B'; 100_000]).await;
    for offset in 10..20 {
        write_bytes(&writer, "/run/small", false, offset, b"B").await;
    }
    let old_file = reader.open("/run/small", OpenOptions::READ).await.unwrap();
    cluster.kill_servers(&[first.into(), second.into()]).unwrap();
    cluster.start_server(outdated).unwrap();
    cluster.run_successfully(["recover", "--accept-data-loss"]);
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all have rejoined", varve_cluster::Redundancy::is_settled);
    let output = cluster.run_command(["fsck", "--repair"]);
    assert!(output.stdout.contains("wrong_object_epoch"), "{}{}", output.stdout, output.stderr);

    let writer = connector.create_client(options);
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
