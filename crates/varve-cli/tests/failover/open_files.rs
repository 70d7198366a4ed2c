//! Exclusive leases across a change of the inode's leader.

use rustix::process::Signal;
use varve_client::{Client, OpenOptions};
use varve_cluster::ClusterSpecification;

use crate::support::{fetch_redundancy, start_specified_cluster};

/// A paused leader resets no connection, so the idle holder has to find its successor by itself.
#[test]
fn idle_lease_holder_is_recalled_by_the_successor_of_a_paused_leader() {
    let cluster = start_specified_cluster(ClusterSpecification {
        metadata_server_count: 4,
        data_server_count: 1,
        replica_count: 3,
        ..Default::default()
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let create_client = || Client::from_cluster_file(cluster.get_config_path()).unwrap();
    let writer = runtime.block_on(async {
        let writer = create_client().create_and_open("/file", 0o644).await.unwrap();
        writer.append(b"before").await.unwrap();
        writer.sync().await.unwrap();
        writer
    });
    let shard_index = writer.get_handle().inode.get_owner_shard().to_index();
    let leader = fetch_redundancy(&cluster).map.groups[shard_index].targets[0];
    cluster.signal_server(leader, Signal::STOP).unwrap();
    runtime.block_on(async {
        let reader = create_client().open("/file", OpenOptions::READ).await.unwrap();
        assert_eq!(reader.read_at(0, 100).await.unwrap(), "before");
        writer.append(b" after").await.unwrap();
        assert_eq!(reader.read_at(0, 100).await.unwrap(), "before after");
    });
}
