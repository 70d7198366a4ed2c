//! Connection attempts to data servers.

use std::process::Command;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use varve_client::{Cause, ClientOptions, Connector, Error};
use varve_cluster::testing::CommandOutput;
use varve_net::Purpose;
use varve_proto::codec::encode_value;
use varve_proto::{ClientId, DataRequest};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn slow_handshake_with_a_live_data_server_is_not_repeated() {
    let cluster = start_cluster(1);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = cluster.load_config().unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let server_address = std::mem::replace(&mut config.data_servers[0].address, proxy_address);
    let client = Connector::new(config).unwrap().create_client(ClientOptions::default());
    let get_status = async || client.get_data_server_statuses().await.remove(0);

    // Until the proxy accepts, only its kernel responds, as on an overloaded server.
    let is_unreachable = async || {
        matches!(
            get_status().await,
            Err(Error::DataUnavailable { cause: Cause::Unreachable(_), .. })
        )
    };
    wait_until("the response timeout has passed", is_unreachable).await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    // Only the first connection reaches the server.
    let (mut client_socket, _) = proxy.accept().await.unwrap();
    let mut server_socket = TcpStream::connect(server_address).await.unwrap();
    tokio::select! {
        () = wait_until("the handshake ends", async || get_status().await.is_ok()) => {}
        result = tokio::io::copy_bidirectional(&mut client_socket, &mut server_socket) => {
            panic!("the client closed its first connection: {result:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn server_stops_reading_from_a_client_that_reads_no_status_replies() {
    let cluster = start_cluster(1);
    let connector = Connector::new(cluster.load_config().unwrap()).unwrap();
    let table = connector.get_server_table();
    let connection = table.connect_server(
        get_data_server(0),
        varve_net::NetworkPath::Direct,
        Purpose::Data,
        varve_proto::ClientId(1),
        30 * SHORT_TIMEOUT,
    );
    let mut stream = connection.await.unwrap().stream;
    let encode_frame = |request: DataRequest| {
        let message = encode_value(&(1u64, request));
        [&(message.len() as u32).to_le_bytes()[..], &message].concat()
    };
    stream
        .write_all(&encode_frame(DataRequest::Attach { holder: ClientId(1), generation: 1 }))
        .await
        .unwrap();
    let frame = encode_frame(DataRequest::GetStatus);
    let frames = frame.repeat((64 << 10) / frame.len());
    let mut sent_bytes = 0;
    while let Ok(result) = tokio::time::timeout(SHORT_TIMEOUT, stream.write_all(&frames)).await {
        result.unwrap();
        sent_bytes += frames.len();
        assert!(sent_bytes < 48 * MIB, "the server accepts more than the socket buffers hold");
    }
    write_file(&create_client(&cluster), "/file", b"other clients are served").await.unwrap();
}

#[test]
fn data_server_has_the_listen_backlog_of_a_metadata_server() {
    let cluster = start_cluster(1);
    let config = cluster.load_config().unwrap();
    let get_backlog = |address: &str| -> u32 {
        let output = CommandOutput::capture(Command::new("ss").args(["-Hltn", "src", address]));
        output.expect_success().split_whitespace().nth(2).unwrap().parse().unwrap()
    };
    let backlog = get_backlog(&config.data_servers[0].address);
    assert!(backlog > 128, "{backlog}");
    assert_eq!(backlog, get_backlog(&config.metadata_servers[0].address));
}

#[tokio::test(flavor = "multi_thread")]
async fn buffered_writes_outlast_another_clusters_server_at_their_address() {
    let [cluster, other_cluster] = [1, 1].map(start_cluster);
    let [address, other_address] = [&cluster, &other_cluster]
        .map(|cluster| cluster.load_config().unwrap().data_servers[0].address.clone());
    let client = connect_client(&cluster).await;
    let file = client.create_and_open("/file", 0o644).await.unwrap();
    file.append(b"first").await.unwrap();
    cluster.kill_server(get_data_server(0)).unwrap();
    file.append(b" second").await.unwrap();
    let listener = TcpListener::bind(address).await.unwrap();
    let relay_connections = async move {
        loop {
            let (mut stream, _) = listener.accept().await.unwrap();
            let mut server = TcpStream::connect(&other_address).await.unwrap();
            let _ = tokio::io::copy_bidirectional(&mut stream, &mut server).await;
        }
    };
    tokio::select! {
        result = file.sync() => assert!(matches!(result, Err(Error::Rejected(_))), "{result:?}"),
        _ = relay_connections => {}
    }
    cluster.start_all().unwrap();
    let is_connected = async || client.get_data_server_statuses().await[0].is_ok();
    wait_until("the right server is connected", is_connected).await;
    file.close().await.unwrap();
    assert_eq!(read_file(&create_client(&cluster), "/file").await.unwrap(), b"first second");
}

/// Is killed when it is dropped.
pub(crate) struct ServerProcess(pub(crate) std::process::Child);

impl Drop for ServerProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_succeed_while_connections_fill_the_open_file_limit() {
    const LIMIT: usize = 200;
    let cluster = create_cluster(1);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = None;
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    cluster.kill_server(get_data_server(0)).unwrap();
    let server = Command::new("prlimit")
        .args([&format!("--nofile={LIMIT}"), env!("CARGO_BIN_EXE_varve"), "data", "--server=0"])
        .arg("--config")
        .arg(cluster.get_config_path())
        .arg("--dir")
        .arg(cluster.get_server_directory(get_data_server(0)))
        .stderr(std::process::Stdio::null())
        .spawn();
    let _server = ServerProcess(server.unwrap());
    let clients = futures::future::join_all((0..8).map(|_| connect_client(&cluster))).await;
    // A client that loses its connection must outlast the idle ones, which end after 120 s.
    let clients = Vec::from_iter(clients.iter().map(|it| it.with_timeout(300 * SHORT_TIMEOUT)));
    let connector = Connector::new(config).unwrap();
    let mut idle_connections = Vec::new();
    let table = connector.get_server_table();
    while let Ok(connection) = table
        .connect_server(
            get_data_server(0),
            varve_net::NetworkPath::Direct,
            Purpose::Data,
            varve_proto::ClientId(1),
            30 * SHORT_TIMEOUT,
        )
        .await
    {
        idle_connections.push(connection);
    }
    let contents = generate_bytes(1, 300_000);
    let paths = Vec::from_iter((0..320).map(|index| format!("/{index}")));
    let writes = paths.iter().zip(clients.iter().cycle());
    try_join_all(writes.map(|(path, client)| write_file(client, path, &contents))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn read_completes_although_its_reply_takes_longer_than_the_response_timeout() {
    let cluster = start_cluster(1);
    let contents = generate_bytes(1, MIB);
    write_file(&create_client(&cluster), "/file", &contents).await.unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = cluster.load_config().unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let server_address = std::mem::replace(&mut config.data_servers[0].address, proxy_address);
    config.file_path = None;
    // The reply takes over 7 s.
    let relay_slowly = async |mut client_socket: TcpStream| {
        let mut server_socket = TcpStream::connect(&server_address).await?;
        let (mut client_reader, mut client_writer) = client_socket.split();
        let (mut server_reader, mut server_writer) = server_socket.split();
        let relay_replies = async {
            while tokio::io::copy(&mut (&mut server_reader).take(14 << 10), &mut client_writer)
                .await?
                > 0
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            std::io::Result::Ok(())
        };
        tokio::select! {
            result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
            result = relay_replies => result,
        }
    };
    let run_proxy = async {
        loop {
            let _ = relay_slowly(proxy.accept().await.unwrap().0).await;
        }
    };
    let options = ClientOptions { timeout: Some(90 * SHORT_TIMEOUT), ..ClientOptions::default() };
    let client = Connector::new(config).unwrap().create_client(options);
    let file = client.open("/file", varve_client::OpenOptions::READ).await.unwrap();
    tokio::select! {
        result = file.read_at(0, MIB) => assert_same_bytes(&result.unwrap(), &contents, 0),
        () = run_proxy => {}
    }
}
