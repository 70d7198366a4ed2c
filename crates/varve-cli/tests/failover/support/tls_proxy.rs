//! Lets a test read and change the plaintext between a command and the servers of its cluster.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use varve_cluster::testing::TestCluster;
use varve_net::{AccessControl, Role, ServerKind, get_tls_server_name, write_bytes};

/// The result of one read. In an exchange of small frames, that is one frame with its header.
pub(crate) struct Chunk<'a> {
    pub(crate) is_reply: bool,
    pub(crate) bytes: &'a mut [u8],
}

type ChunkFilter = dyn Fn(Chunk<'_>) -> bool + Send + Sync;

pub(crate) struct TlsProxy {
    _runtime: Runtime,
    config_path: PathBuf,
}

impl TlsProxy {
    /// Forwards to the servers of `kind` each chunk for which `filter_chunk` returns true. Any other one
    /// ends its connection.
    pub(crate) fn start(
        cluster: &TestCluster,
        kind: ServerKind,
        filter_chunk: impl Fn(Chunk<'_>) -> bool + Send + Sync + 'static,
    ) -> Self {
        let (runtime, mut config) = (Runtime::new().unwrap(), cluster.load_config().unwrap());
        let credentials = config.load_credentials(Role::Server).unwrap();
        let connector = TlsConnector::from(credentials.get_client_config());
        let access = AccessControl::load_list(credentials, cluster.get_directory()).unwrap();
        let acceptor = TlsAcceptor::from(access.get_server_config().unwrap());
        let filter_chunk: Arc<ChunkFilter> = Arc::new(filter_chunk);
        let entries = match kind {
            ServerKind::Metadata => &mut config.metadata_servers,
            ServerKind::Data => &mut config.data_servers,
        };
        // A stopped server must still refuse connections.
        for entry in
            entries.iter_mut().filter(|it| std::net::TcpStream::connect(&it.address).is_ok())
        {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            let proxy_address = listener.local_addr().unwrap().to_string();
            let address = std::mem::replace(&mut entry.address, proxy_address);
            let route = (acceptor.clone(), connector.clone(), address, filter_chunk.clone());
            runtime.spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(forward_connection(socket, route.clone()));
                }
            });
        }
        let config_path = cluster.get_directory().join("proxied.toml");
        config.save_file(&config_path).unwrap();
        Self { _runtime: runtime, config_path }
    }

    /// Returns the path of a cluster file whose addresses are those of the proxy.
    pub(crate) fn get_config_path(&self) -> &str {
        self.config_path.to_str().unwrap()
    }
}

async fn forward_connection(
    socket: TcpStream,
    (acceptor, connector, address, filter_chunk): (
        TlsAcceptor,
        TlsConnector,
        String,
        Arc<ChunkFilter>,
    ),
) -> io::Result<()> {
    let server_socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true).and(server_socket.set_nodelay(true))?;
    let (client_reader, client_writer) = tokio::io::split(acceptor.accept(socket).await?);
    let (server_reader, server_writer) =
        tokio::io::split(connector.connect(get_tls_server_name(), server_socket).await?);
    tokio::select! {
        result = forward_chunks(client_reader, server_writer, false, &*filter_chunk) => result,
        result = forward_chunks(server_reader, client_writer, true, &*filter_chunk) => result,
    }
}

async fn forward_chunks(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    is_reply: bool,
    filter_chunk: &ChunkFilter,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let byte_count = reader.read(&mut buffer).await?;
        let bytes = &mut buffer[..byte_count];
        if byte_count == 0 || !filter_chunk(Chunk { is_reply, bytes }) {
            return Ok(());
        }
        write_bytes(&mut writer, bytes).await?;
    }
}
