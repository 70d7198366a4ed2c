//! The client library against real server processes.

use std::time::Duration;

use futures::future::try_join_all;
use varve_client::proto::{
    Credentials, Errno, LayoutRequest, MetadataServerId, ShardId, XattrChange, codec,
};
use varve_client::{Client, ClientOptions, Connector, Error, PathChange, Request};
use varve_cluster::Signal;
use varve_cluster::testing::TestCluster;

const VARVE: &str = env!("CARGO_BIN_EXE_varve");
const ALL_STRIPES: LayoutRequest = LayoutRequest::StripeCount(-1);

fn create_client(cluster: &TestCluster) -> Client {
    let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
    client.with_credentials(Credentials::default()).with_timeout(Duration::from_secs(120))
}

fn select_server(index: u8) -> LayoutRequest {
    LayoutRequest::Servers(ShardId(index).into())
}

#[tokio::test]
async fn path_calls_work_across_servers() -> Result<(), Error> {
    let cluster = TestCluster::start(VARVE, 3, 0);
    let client = create_client(&cluster);
    let directory = client.mkdir_all("/a//b/c/", 0o755, select_server(2)).await?;
    assert_eq!(client.mkdir_all("/a/b/c", 0o755, ALL_STRIPES).await?, directory);
    client.mkdir("/other", 0o755, select_server(1)).await?;
    client.create("/a/b/c/file", 0o644).await?;
    assert_eq!(
        client.mkdir_all("/a/b/c/file", 0o755, ALL_STRIPES).await.unwrap_err(),
        Errno::EEXIST
    );
    assert_eq!(client.link("/a/b/c/file", "/other/link").await?.participant_count, 2);
    client.symlink("../other/link", "/a/symlink").await?;
    assert_eq!(client.readlink("/a/symlink").await?, b"../other/link");
    assert_eq!(client.stat("/a/symlink").await?.link_count, 2);

    client.change_xattr("/a/symlink", "user.key", XattrChange::Set(b"value".into())).await?;
    assert_eq!(client.get_xattr("/a/b/c/file", "user.key").await?, b"value");
    assert_eq!(client.list_xattrs("/other/link").await?, [b"user.key"]);
    let result = client.rename_no_replace("/a/symlink", "/other/link").await;
    assert_eq!(result.unwrap_err(), Errno::EEXIST);
    assert_eq!(client.rename("/a", "/a/b/c/a").await.unwrap_err(), Errno::EINVAL);
    assert_eq!(client.statfs().await?.file_count, 2);
    Ok(())
}

#[tokio::test]
async fn cached_path_reflects_another_clients_rename_and_chmod() -> Result<(), Error> {
    let cluster = TestCluster::start(VARVE, 3, 0);
    let writer = create_client(&cluster);
    let reader = create_client(&cluster).with_credentials(Credentials::new(5, 5, Vec::new()));
    writer.mkdir_all("/top/0/leaf", 0o755, ALL_STRIPES).await?;
    for index in 0..20 {
        let (source, target) = (format!("/top/{index}"), format!("/top/{}", index + 1));
        reader.stat(format!("{source}/leaf")).await?;
        writer.chmod("/top", 0o700).await?;
        assert_eq!(reader.stat(format!("{source}/leaf")).await.unwrap_err(), Errno::EACCES);
        writer.chmod("/top", 0o755).await?;
        reader.stat(format!("{source}/leaf")).await?;
        writer.rename(&source, &target).await?;
        assert_eq!(reader.stat(format!("{source}/leaf")).await.unwrap_err(), Errno::ENOENT);
    }
    let counters = reader.get_counters();
    assert!(counters.cache_hit_count > 0 && counters.revocation_count > 0, "{counters:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_callers_share_a_client_through_a_crash() -> Result<(), Error> {
    const CALLER_COUNT: usize = 2000;
    let cluster = TestCluster::start(VARVE, 3, 0);
    let client = create_client(&cluster);
    client.mkdir("/shared", 0o755, LayoutRequest::StripeCount(3)).await?;
    // The paused server guarantees that the crash catches requests in flight.
    cluster.signal_server(MetadataServerId(2), Signal::STOP).unwrap();
    let callers = (0..CALLER_COUNT).map(|caller| {
        let client = client.clone();
        tokio::spawn(async move {
            for index in 0..5 {
                let path = format!("/shared/{caller}-{index}");
                client.create(format!("{path}.tmp"), 0o644).await.unwrap();
                client.rename(format!("{path}.tmp"), path).await.unwrap();
            }
        })
    });
    let callers: Vec<_> = callers.collect();
    cluster.kill_servers(&[MetadataServerId(1).into(), MetadataServerId(2).into()]).unwrap();
    cluster.start_all().unwrap();
    try_join_all(callers).await.unwrap();

    let reader = client.read_directory("/shared").await?;
    client.create("/shared/after-the-snapshot", 0o644).await?;
    let entries = reader.collect_entries().await?;
    assert_eq!(entries.len(), 5 * CALLER_COUNT);
    assert!(entries.is_sorted_by(|left, right| left.name < right.name));
    Ok(())
}

#[tokio::test]
async fn request_applies_once_across_clients_and_restarts() -> Result<(), Error> {
    let cluster = TestCluster::start(VARVE, 2, 0);
    let client = create_client(&cluster);
    let mkdir = PathChange::Mkdir { path: b"/once", mode: 0o755, layout: ALL_STRIPES };
    let request = client.prepare_request(client.resolve_change(mkdir).await?).await?;
    let first_result = client.submit_request(&request).await?;
    client.rmdir("/once").await?;
    client.close().await;
    cluster.kill_server(MetadataServerId(0)).unwrap();
    cluster.start_all().unwrap();

    let client = create_client(&cluster);
    let request: Request = codec::decode_value(&codec::encode_value(&request)).unwrap();
    assert_eq!(client.submit_request(&request).await?, first_result);
    client.acknowledge_request(&request).await?;
    assert_eq!(
        client.submit_request(&request).await,
        Err(Error::Expired { server: MetadataServerId(0), shard: ShardId(0) })
    );
    assert_eq!(client.stat("/once").await.unwrap_err(), Errno::ENOENT);
    Ok(())
}

#[tokio::test]
async fn paths_resolve_while_either_root_replica_is_paused() -> Result<(), Error> {
    let cluster = TestCluster::start(VARVE, 3, 0);
    let connector = Connector::from_cluster_file(cluster.get_config_path()).unwrap();
    // The paused replica is never declared dead, so only a hedged lookup can succeed.
    let silence_timeout = std::time::Duration::from_secs(3600);
    let options = ClientOptions { cache_capacity: 0, silence_timeout, ..ClientOptions::default() };
    let client = connector.create_client(options).with_credentials(Credentials::default());
    client.mkdir("/healthy", 0o755, select_server(2)).await?;
    for replica in [ShardId(0), ShardId(1)] {
        cluster.signal_server(replica.to_unreplicated_server(), Signal::STOP).unwrap();
        client.create(format!("/healthy/{replica}"), 0o644).await?;
        cluster.signal_server(replica.to_unreplicated_server(), Signal::CONT).unwrap();
    }
    Ok(())
}

#[tokio::test]
async fn wrong_cluster_file_is_rejected_with_the_cause() {
    let cluster = TestCluster::start(VARVE, 2, 0);
    let mut config = cluster.load_config().unwrap();
    config.metadata_servers.reverse();
    let client = Connector::new(config).unwrap().create_client(ClientOptions::default());
    let error = client.get_server_status(ShardId(0)).await.unwrap_err();
    assert!(error.to_string().contains("belongs to metadata server 1"), "{error}");
    assert!(!error.is_retryable());
}

#[tokio::test]
async fn file_with_a_writer_is_leased_only_to_that_writer() -> Result<(), Error> {
    let cluster = TestCluster::start(VARVE, 1, 1);
    let [writer, reader] = [(); 2].map(|()| create_client(&cluster));
    let file = writer.create_and_open("/file", 0o644).await?;
    for size in [3, 5] {
        file.write_at(0, &b"12345"[..size]).await?;
        assert_eq!(reader.stat("/file").await?.size, size as u64);
        assert_eq!(writer.stat("/file").await?.size, size as u64);
    }
    file.sync().await?;
    let inode = reader.stat("/file").await?.node.get_inode();
    assert_eq!(reader.find_inode_lease(inode), None);
    let wait_for_lease = async {
        while writer.find_inode_lease(inode).is_none() {
            assert_eq!(writer.stat("/file").await.unwrap().size, 5);
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_lease).await.unwrap();
    reader.chmod("/file", 0o600).await?;
    assert_eq!(writer.stat("/file").await?.permissions.mode, 0o600);
    file.close().await
}
