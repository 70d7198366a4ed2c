//! The Prometheus endpoint.

use std::path::Path;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use varve_net::Faults;

use crate::harness::Cluster;

pub(crate) async fn fetch_page(cluster: &Cluster, path: &str) -> String {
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
        "varve_mds_operation_seconds_count{server=\"0\",operation=\"mkdir\",participants=\"3\"} 1\n",
        "varve_mds_log_sync_seconds_count{server=\"0\"}",
    ] {
        assert!(page.contains(expected), "{expected} is missing from {page}");
    }
    assert!(fetch_page(&cluster, "/").await.starts_with("HTTP/1.1 404"));
}

#[tokio::test]
async fn latency_of_a_local_change_includes_its_fsync() {
    let cluster = Cluster::start(1).await;
    let fsync_delay = Duration::from_millis(100);
    cluster.set_faults(0, Faults { fsync_delay, ..Faults::default() }).await;
    cluster.connect_client(0).await.make_directory(cluster.create_mkdir("name", &[0])).await;
    let page = fetch_page(&cluster, "/metrics").await;
    let line = page.lines().find(|line| line.starts_with("varve_mds_operation_seconds_sum"));
    let seconds: f64 = line.unwrap().rsplit_once(' ').unwrap().1.parse().unwrap();
    assert!(seconds >= fsync_delay.as_secs_f64(), "{page}");
}

#[tokio::test]
async fn alert_rules_and_documentation_name_only_exported_metrics() {
    let cluster = Cluster::start(1).await;
    cluster.connect_client(0).await.make_directory(cluster.create_mkdir("name", &[0])).await;
    let page = fetch_page(&cluster, "/metrics").await;
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for path in ["packaging/prometheus-alerts.yml", "docs/monitoring.md"] {
        let text = std::fs::read_to_string(root.join(path)).unwrap();
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        let names: Vec<_> = words.filter(|word| word.starts_with("varve_mds_")).collect();
        assert!(!names.is_empty(), "{path}");
        // A family without members is not exported.
        for name in names.into_iter().filter(|&name| name != "varve_mds_unreachable_peer") {
            assert!(page.contains(name), "{path} names {name}");
        }
    }
}
