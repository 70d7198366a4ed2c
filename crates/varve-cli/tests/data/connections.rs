//! Connection attempts to data servers.

use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use varve_client::{Cause, ClientOptions, Connector, Error};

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
    wait_until("the silence timeout has passed", is_unreachable).await;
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
