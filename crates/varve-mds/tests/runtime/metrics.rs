//! The Prometheus endpoint.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::Cluster;

async fn fetch_page(cluster: &Cluster, path: &str) -> String {
    let address = cluster.config.metadata_servers[0].metrics_address.as_ref().unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn metrics_count_changes_and_name_the_unreachable_peer() {
    let mut cluster = Cluster::start(3).await;
    cluster.connect_client(0).await.make_directory(cluster.create_mkdir("name", &[0, 1, 2])).await;
    cluster.take_server(2).stop().unwrap();
    cluster.wait_for_status(0, |status| !status.unreachable_peers.is_empty()).await;

    let page = fetch_page(&cluster, "/metrics").await;
    assert!(page.starts_with("HTTP/1.1 200 OK") && page.ends_with("# EOF\n"), "{page}");
    for expected in [
        "varve_mds_cross_server_changes_total{server=\"0\"} 1\n",
        "varve_mds_unreachable_peer{server=\"0\",peer=\"2\"} 1\n",
        "varve_mds_log_sync_seconds_count{server=\"0\"}",
    ] {
        assert!(page.contains(expected), "{expected} is missing from {page}");
    }
    assert!(fetch_page(&cluster, "/").await.starts_with("HTTP/1.1 404"));
}
