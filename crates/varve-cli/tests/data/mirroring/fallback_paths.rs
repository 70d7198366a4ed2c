//! Clients whose direct path to a running server fails.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use varve_client::{Client, ClientOptions, Connector, File, OpenOptions};
use varve_net::{ClusterConfig, read_tcp_info};
use varve_proto::MetadataServerId;

use super::packet_loss::{MAX_PACKET_BYTES, drop_large_packets};
use super::*;
use crate::connections::ServerProcess;

/// A proxy in front of one server.
#[derive(Default)]
struct Link {
    is_blocked: watch::Sender<bool>,
    loses_large_packets: bool,
    /// The most that one connection has carried in one direction.
    max_byte_count: AtomicUsize,
}

impl Link {
    /// Replaces `address` with that of the proxy.
    async fn start_proxy(self, address: &mut String) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        let link = Arc::new(self);
        let proxy = link.clone();
        tokio::spawn(async move {
            loop {
                let (client, _) = listener.accept().await.unwrap();
                tokio::spawn(proxy.clone().forward_connection(client, address.clone()));
            }
        });
        link
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        address: String,
    ) -> io::Result<()> {
        // The loopback device merges small segments, so the filter alone would drop those too.
        if self.loses_large_packets
            && read_tcp_info(client.as_raw_fd()).tcpi_snd_mss > MAX_PACKET_BYTES
        {
            drop_large_packets(&client);
        }
        let mut server = TcpStream::connect(address).await?;
        let ((client_input, client_output), (server_input, server_output)) =
            (client.split(), server.split());
        tokio::select! {
            result = self.copy_bytes(client_input, server_output) => result,
            result = self.copy_bytes(server_input, client_output) => result,
        }
    }

    async fn copy_bytes(
        &self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut buffer, mut total_byte_count) = (vec![0; 1 << 16], 0);
        while let byte_count @ 1.. = input.read(&mut buffer).await? {
            drop(self.is_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await);
            output.write_all(&buffer[..byte_count]).await?;
            total_byte_count += byte_count;
            self.max_byte_count.fetch_max(total_byte_count, Relaxed);
        }
        Ok(())
    }
}

fn create_proxied_client(mut config: ClusterConfig) -> Client {
    config.file_path = None;
    let options = ClientOptions { timeout: Some(TIMEOUT), ..ClientOptions::default() };
    Connector::new(config).unwrap().create_client(options)
}

/// Gives `server` a cluster file of its own.
fn restart_with_config(
    cluster: &TestCluster,
    server: MetadataServerId,
    config: ClusterConfig,
) -> ServerProcess {
    let config_path = cluster.get_directory().join("proxied.toml");
    config.save_file(&config_path).unwrap();
    cluster.stop_server(server).unwrap();
    let mut command = cluster.create_command();
    command.args(["mds", "--server", &server.to_string(), "--config"]).arg(config_path);
    command.arg("--dir").arg(cluster.get_server_directory(server));
    ServerProcess(command.spawn().unwrap())
}

/// Creates `/file`, and returns it with the server of its shard.
async fn create_file(client: &Client) -> (File, MetadataServerId) {
    write_file(client, "/file", b"first").await.unwrap();
    let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let server = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
    (file, server)
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_gets_the_buffered_write_of_a_node_that_is_cut_off_from_the_files_shard() {
    let cluster = start_mirrored_cluster(2, 600);
    let (reader, server) = create_file(&connect_client(&cluster).await).await;
    let mut config = cluster.load_config().unwrap();
    let address = &mut config.metadata_servers[server.to_index()].address;
    let link = Link::default().start_proxy(address).await;
    let writer = create_proxied_client(config);
    let file = writer.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    file.write_at(5, b" later").await.unwrap();

    link.is_blocked.send_replace(true);
    assert_eq!(read_contents(&reader).await.unwrap(), b"first later");
    file.close().await.unwrap();
    let log = fs::read_to_string(cluster.get_log_path(server)).unwrap();
    assert!(log.contains("reaches this server only through another one"), "{log}");

    link.is_blocked.send_replace(false);
    let has_direct_traffic = async || {
        for _ in 0..100 {
            writer.chmod("/file", 0o644).await.unwrap();
        }
        // A test of the path carries less.
        link.max_byte_count.load(Relaxed) > 30_000
    };
    wait_until("the writer uses its direct path again", has_direct_traffic).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_can_send_no_large_packet_to_any_server_finishes_its_calls() {
    let cluster = start_mirrored_cluster(2, 600);
    let (reader, _) = create_file(&connect_client(&cluster).await).await;
    let mut config = cluster.load_config().unwrap();
    for server in config.metadata_servers.iter_mut().chain(&mut config.data_servers) {
        let link = Link { loses_large_packets: true, ..Link::default() };
        link.start_proxy(&mut server.address).await;
    }
    let writer = create_proxied_client(config);
    let file = writer.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let contents = generate_bytes(1, MIB);
    file.write_at(0, &contents).await.unwrap();
    let (link_result, read_result) =
        tokio::join!(writer.symlink([b'a'; 4095], "/link"), read_contents(&reader));
    link_result.unwrap();
    assert_same_bytes(&read_result.unwrap(), &contents, "/file");
    file.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_completes_while_a_metadata_server_reaches_no_data_server() {
    let cluster = start_mirrored_cluster(2, 600);
    let clients = [connect_client(&cluster).await, connect_client(&cluster).await];
    let (file, server) = create_file(&clients[0]).await;
    let mut config = cluster.load_config().unwrap();
    for data_server in &mut config.data_servers {
        let link = Link { is_blocked: watch::Sender::new(true), ..Link::default() };
        link.start_proxy(&mut data_server.address).await;
    }
    let _process = restart_with_config(&cluster, server, config);

    let files = [file, clients[1].open("/file", OpenOptions::READ_WRITE).await.unwrap()];
    let is_shared = async || {
        for file in &files {
            file.write_at(0, b"FIRST").await.unwrap();
        }
        let state = clients[0].get_file_state(files[0].get_handle().inode, 0).await.unwrap();
        state.data.unwrap().lease.sharing.is_shared()
    };
    wait_until("the file is write-shared", is_shared).await;
    cluster.run_successfully(["snapshot", "create", "old"]);
    files[0].write_at(0, b"later").await.unwrap();
    let snapshot = clients[1].open_snapshot(&"old".parse().unwrap()).await.unwrap();
    assert_eq!(read_file(&snapshot, "/file").await.unwrap(), b"FIRST");
}

#[tokio::test(flavor = "multi_thread")]
async fn three_of_four_metadata_servers_serve_although_two_of_them_have_no_link() {
    let specification = varve_cluster::ClusterSpecification {
        metadata_server_count: 4,
        replica_count: 3,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    let is_settled = async || {
        tokio::task::block_in_place(|| cluster.fetch_redundancy().unwrap())
            .is_some_and(|it| it.is_settled())
    };
    wait_until("all copies exist", is_settled).await;
    let mut config = cluster.load_config().unwrap();
    let link = Link::default().start_proxy(&mut config.metadata_servers[2].address).await;
    let _process = restart_with_config(&cluster, MetadataServerId(3), config);
    wait_until("the server has rejoined", is_settled).await;

    cluster.kill_server(MetadataServerId(1)).unwrap();
    link.is_blocked.send_replace(true);
    let client = create_proxied_client(cluster.load_config().unwrap());
    let change_all_shards = async || {
        client.mkdir("/all", 0o755, varve_proto::LayoutRequest::StripeCount(4)).await.unwrap();
        client.rmdir("/all").await.unwrap();
    };
    change_all_shards().await;

    let byte_count = link.max_byte_count.load(Relaxed);
    link.is_blocked.send_replace(false);
    let has_direct_traffic = async || {
        change_all_shards().await;
        link.max_byte_count.load(Relaxed) > byte_count + 30_000
    };
    wait_until("the servers use their direct link again", has_direct_traffic).await;
}
