//! Injected disk and network faults.

use std::time::{Duration, Instant};

use varve_mds::ServerHandle;
use varve_net::{AdminRequest, Faults, LinkDelay};
use varve_proto::{Change, Errno, ShardId};

use crate::harness::{Cluster, create_file_change, create_name, create_server_set};

const DELAY: Duration = Duration::from_millis(60);

#[tokio::test]
async fn faults_require_the_server_flag() {
    let cluster = Cluster::create(1);
    cluster.format_server(0);
    let _server = ServerHandle::start(cluster.get_options(0)).unwrap();
    let request = AdminRequest::SetFaults(Faults::default());
    let error = cluster.connect_admin(0).await.send_request(&request).await.unwrap_err();
    assert!(error.to_string().contains("--enable-fault-injection"), "{error}");
}

#[tokio::test]
async fn failed_fsync_stops_the_server_and_acknowledges_nothing() {
    let mut cluster = Cluster::start(1).await;
    let (mut client, root) = (cluster.connect_client(0).await, cluster.config.get_root());
    client.run_change(create_file_change(root, "durable")).await.unwrap();
    cluster.set_faults(0, Faults { is_fsync_failing: true, ..Faults::default() }).await;
    assert_eq!(client.submit_change(create_file_change(root, "lost")).await, None);
    let error = format!("{:#}", cluster.take_server(0).wait_until_stopped().unwrap_err());
    assert!(error.contains("fsync failed"), "{error}");

    cluster.start_server(0);
    cluster.connect_client(0).await.look_up(root, "durable").await.unwrap();
}

#[tokio::test]
async fn full_disk_refuses_growth_permits_removal_and_recovers() {
    let cluster = Cluster::start(1).await;
    let (mut client, parent) = (cluster.connect_client(0).await, cluster.config.get_root());
    client.run_change(create_file_change(parent, "old")).await.unwrap();
    cluster.set_faults(0, Faults { free_bytes: Some(0), ..Faults::default() }).await;
    assert_eq!(client.run_change(create_file_change(parent, "new")).await, Err(Errno::ENOSPC));
    client.run_change(Change::create_unlink(parent, create_name("old"))).await.unwrap();
    cluster.set_faults(0, Faults::default()).await;
    client.run_change(create_file_change(parent, "new")).await.unwrap();
}

#[tokio::test]
async fn reply_waits_for_the_participants_fsync_and_for_both_link_directions() {
    let cluster = Cluster::start(2).await;
    let mut client = cluster.connect_client(0).await;
    let link = LinkDelay { peers: create_server_set(&[0]), delay: DELAY };
    for (name, faults) in [
        ("fsync", Faults { fsync_delay: DELAY, ..Faults::default() }),
        ("incoming", Faults { incoming_delay: link, ..Faults::default() }),
        ("outgoing", Faults { outgoing_delay: link, ..Faults::default() }),
    ] {
        cluster.set_faults(1, faults).await;
        let start_time = Instant::now();
        client.make_directory(cluster.create_mkdir(name, &[1])).await;
        assert!(start_time.elapsed() >= DELAY, "{name}");
    }
}

#[tokio::test]
async fn cut_off_server_is_unreachable_blocks_no_other_and_returns() {
    let cluster = Cluster::start(3).await;
    let mut client = cluster.connect_client(0).await;
    let peers = create_server_set(&[0, 1]);
    let outgoing_delay = LinkDelay { peers, delay: Duration::MAX };
    for (name, faults) in [
        ("closed", Faults { disconnected_peers: peers, ..Faults::default() }),
        ("unresponsive", Faults { outgoing_delay, ..Faults::default() }),
    ] {
        cluster.set_faults(2, faults).await;
        cluster.wait_for_status(0, |status| status.unreachable_peers == [ShardId(2)]).await;
        client.make_directory(cluster.create_mkdir(&format!("while-{name}"), &[0, 1])).await;
        cluster.set_faults(2, Faults::default()).await;
        client.make_directory(cluster.create_mkdir(&format!("after-{name}"), &[2])).await;
    }
}
