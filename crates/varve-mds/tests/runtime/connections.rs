//! Clients that are numerous, slow or malformed.

use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use varve_net::{
    ConnectError, Connection, HandshakeError, Hello, Purpose, Role, ServerIdentity,
    StartedHandshake, write_bytes,
};
use varve_proto::codec::{decode_next, encode_value};
use varve_proto::{
    Change, ClientMessage, Credentials, Errno, MetadataServerId, Node, Query, ShardMessage,
    XattrChange,
};

use crate::harness::{Cluster, TIMEOUT, encode_query};

#[tokio::test]
async fn malformed_frames_close_only_their_connection() {
    let cluster = Cluster::start(1).await;
    let mut healthy = cluster.connect_client(0).await;
    for bytes in [&[3, 0, 0, 0, 0xff, 0xff, 0xff][..], &[0xff; 4]] {
        let mut connection = cluster.connect_client(0).await.connection;
        write_bytes(&mut connection.socket.stream, bytes).await.unwrap();
        assert!(timeout(TIMEOUT, connection.read_required_frame()).await.unwrap().is_err());
    }
    assert_eq!(healthy.look_up(cluster.config.get_root(), "name").await, Err(Errno::ENOENT));
}

#[tokio::test]
async fn client_credentials_open_neither_peer_nor_admin_connections() {
    let cluster = Cluster::start(2).await;
    for purpose in
        [Purpose::Peer(MetadataServerId(1), varve_proto::PeerTraffic::Commit), Purpose::Admin]
    {
        let error = cluster.connect(0, Role::Client, purpose).await.unwrap_err();
        assert!(matches!(
            error,
            ConnectError::Refused(HandshakeError::ServerCredentialsRequired(_))
        ));
    }
}

#[tokio::test]
async fn hundreds_of_clients_are_served() {
    let cluster = Cluster::start(1).await;
    let mut clients = Vec::new();
    for _ in 0..300 {
        clients.push(cluster.connect_client(0).await);
    }
    for client in &mut clients {
        assert_eq!(client.look_up(cluster.config.get_root(), "name").await, Err(Errno::ENOENT));
    }
}

#[tokio::test]
async fn client_that_stops_reading_is_throttled_and_loses_no_reply() {
    let cluster = Cluster::start(1).await;
    let mut healthy = cluster.connect_client(0).await;
    let node =
        Node::Directory(healthy.make_directory(cluster.create_mkdir("directory", &[0])).await);
    let (name, change) = (b"user.value".to_vec(), XattrChange::Set(vec![7; 200]));
    healthy.run_change(Change::ChangeXattr { node, name: name.clone(), change }).await.unwrap();

    const QUERIES_PER_FRAME: usize = 100;
    let frame = encode_query(Query::GetXattr { node, name }).repeat(QUERIES_PER_FRAME);
    let mut paused = cluster.connect_client(0).await.connection;
    let mut sent_count = 0;
    while timeout(Duration::from_secs(1), paused.write_frame(&frame)).await.is_ok() {
        sent_count += QUERIES_PER_FRAME;
        assert!(sent_count < 5_000_000, "the server buffers replies without bound");
    }
    assert_eq!(healthy.look_up(cluster.config.get_root(), "directory").await, Ok(node));

    let mut reply_count = 0;
    while reply_count < sent_count {
        let mut frame = timeout(TIMEOUT, paused.read_required_frame()).await.unwrap().unwrap();
        while !frame.is_empty() {
            let reply = decode_next(&mut frame).unwrap();
            assert!(matches!(reply, ShardMessage::Answered { result: Ok(_), .. }), "{reply:?}");
            reply_count += 1;
        }
    }
}

#[tokio::test]
async fn one_frame_of_large_queries_causes_bounded_output() {
    const QUERY_COUNT: usize = 100_000;
    let cluster = Cluster::start(1).await;
    let mut client = cluster.connect_client(0).await;
    let node =
        Node::Directory(client.make_directory(cluster.create_mkdir("directory", &[0])).await);
    let name = b"user.value".to_vec();
    let change = XattrChange::Set(vec![7; 64 << 10]);
    client.run_change(Change::ChangeXattr { node, name: name.clone(), change }).await.unwrap();

    // The values would take 6 GiB.
    let frame = encode_query(Query::GetXattr { node, name }).repeat(QUERY_COUNT);
    client.connection.write_frame(&frame).await.unwrap();
    let mut reply_count = 0;
    let mut byte_count = 0;
    while reply_count < QUERY_COUNT {
        let mut frame =
            timeout(TIMEOUT, client.connection.read_required_frame()).await.unwrap().unwrap();
        byte_count += frame.len();
        assert!(byte_count < 32 << 20, "the server has queued {byte_count} bytes");
        while !frame.is_empty() {
            decode_next::<ShardMessage>(&mut frame).unwrap();
            reply_count += 1;
        }
    }
    assert_eq!(client.look_up(cluster.config.get_root(), "directory").await, Ok(node));
}

/// Many clients have replies at once, so writer threads send them. The replies exceed the sockets'
/// buffers, and every fourth client disconnects without reading.
#[tokio::test]
async fn concurrent_clients_get_each_reply_once_and_in_order() {
    const QUERY_COUNT: u64 = 400;
    let cluster = Cluster::start(1).await;
    let mut owner = cluster.connect_client(0).await;
    let node = Node::Directory(owner.make_directory(cluster.create_mkdir("directory", &[0])).await);
    let (name, change) = (b"user.value".to_vec(), XattrChange::Set(vec![7; 20_000]));
    owner.run_change(Change::ChangeXattr { node, name: name.clone(), change }).await.unwrap();

    let mut connections = Vec::new();
    for _ in 0..64 {
        connections.push(cluster.connect_client(0).await.connection);
    }
    let encode_request = |tag| {
        let query = Query::GetXattr { node, name: name.clone() };
        encode_value(&ClientMessage::from_query(tag, Credentials::default(), query))
    };
    for first_tag in (0..QUERY_COUNT).step_by(40) {
        let frame: Vec<u8> = (first_tag..first_tag + 40).flat_map(encode_request).collect();
        for connection in &mut connections {
            connection.write_frame(&frame).await.unwrap();
        }
    }
    for (_, mut connection) in connections.into_iter().enumerate().filter(|it| it.0 % 4 != 0) {
        let mut expected_tag = 0;
        while expected_tag < QUERY_COUNT {
            let frame = timeout(TIMEOUT, connection.read_required_frame()).await;
            let mut frame = frame.unwrap().unwrap();
            while !frame.is_empty() {
                match decode_next(&mut frame).unwrap() {
                    ShardMessage::Answered { tag, result: Ok(_) } => assert_eq!(tag, expected_tag),
                    reply => panic!("unexpected reply {reply:?}"),
                }
                expected_tag += 1;
            }
        }
    }
    assert_eq!(owner.look_up(cluster.config.get_root(), "directory").await, Ok(node));
}

#[tokio::test]
async fn peer_handshake_is_recognized_from_its_first_packet() {
    let cluster = Cluster::create(2);
    let (config, credentials) =
        (&cluster.config, cluster.config.load_credentials(Role::Server).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (purpose, expected) in [
        (Purpose::Peer(MetadataServerId(1), varve_proto::PeerTraffic::Commit), true),
        (Purpose::Client, false),
    ] {
        let hello = Hello { expected: ServerIdentity::new(config, MetadataServerId(0)), purpose };
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        tokio::select! {
            result = Connection::start_connection(socket, &credentials, hello) => panic!("{result:?}"),
            result = StartedHandshake::read_from(accepted) => assert_eq!(result.unwrap().is_from_peer(), expected),
        }
    }
}
