//! A server that sends heartbeats or notices, but receives no large packets.

use std::os::fd::AsRawFd;

use tokio::net::{TcpListener, TcpStream};
use varve_client::{ClientOptions, Connector, OpenOptions};

use super::*;

pub(super) const MAX_PACKET_BYTES: u32 = 4000;

/// Makes the kernel drop the packets above `MAX_PACKET_BYTES` that arrive for `socket`.
pub(super) fn drop_large_packets(socket: &TcpStream) {
    let create_instruction =
        |code: u32, jt, k| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let mut instructions = [
        create_instruction(libc::BPF_LD | libc::BPF_LEN, 0, 0),
        create_instruction(libc::BPF_JMP | libc::BPF_JGT, 1, MAX_PACKET_BYTES),
        create_instruction(libc::BPF_RET, 0, u32::MAX),
        create_instruction(libc::BPF_RET, 0, 0),
    ];
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let (value, size) = ((&raw const program).cast(), size_of_val(&program) as u32);
    // SAFETY: `program` and `instructions` outlive the call, which copies them.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, size)
    };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
}

/// Replaces `address` with that of a proxy that loses large packets. Returns its connection events.
async fn start_proxy(address: &mut String) -> std::sync::mpsc::Receiver<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = std::mem::replace(address, listener.local_addr().unwrap().to_string());
    let (connection_sender, connections) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            drop_large_packets(&client);
            let _ = connection_sender.send(());
            let mut server = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    connections
}

#[tokio::test(flavor = "multi_thread")]
async fn write_continues_on_the_other_copy_if_a_server_receives_no_large_packets() {
    let cluster = start_mirrored_cluster(2, 600);
    let mut config = cluster.load_config().unwrap();
    config.file_path = None;
    let connections = start_proxy(&mut config.data_servers[0].address).await;
    let writer = Connector::new(config).unwrap().create_client(ClientOptions::default());
    let contents = generate_bytes(1, 2 * MIB);
    write_file(&writer, "/file", &contents).await.unwrap();
    connections.try_recv().expect("the writer has used the proxy");
    let bytes = read_file(&connect_client(&cluster).await, "/file").await.unwrap();
    assert_same_bytes(&bytes, &contents, "/file");
}

#[tokio::test(flavor = "multi_thread")]
async fn lease_holder_replaces_a_blocked_connection_on_which_notices_arrive() {
    let cluster = start_mirrored_cluster(2, 600);
    let other_client = connect_client(&cluster).await;
    write_file(&other_client, "/file", b"").await.unwrap();
    let mut config = cluster.load_config().unwrap();
    (config.file_path, config.inline_file_bytes) = (None, None);
    let mut proxies = Vec::new();
    for server in &mut config.metadata_servers {
        proxies.push(start_proxy(&mut server.address).await);
    }
    let holder = Connector::new(config).unwrap().create_client(ClientOptions::default());
    let file = holder.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    file.write_at(0, &[1; 3 * MAX_PACKET_BYTES as usize]).await.unwrap();
    let proxy =
        &proxies[file.get_handle().inode.get_owner_shard().to_unreplicated_server().to_index()];
    let mut connection_count = 0;
    let has_reconnected = async || {
        connection_count += proxy.try_iter().count();
        connection_count >= 2
    };
    tokio::select! {
        () = wait_until("the holder has reconnected", has_reconnected) => {}
        result = async { other_client.open("/file", OpenOptions::READ_WRITE).await?.append(b"+").await } => {
            panic!("the holder has lost its lease: {:?}", result.map(drop))
        }
    }
}
