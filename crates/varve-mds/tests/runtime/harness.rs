//! A cluster inside the test process, and a minimal client.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use varve_cluster::PortRange;
use varve_cluster::testing::TEST_PORTS;
use varve_mds::{ServerHandle, ServerOptions, format_server};
use varve_net::{
    AdminConnection, AdminRequest, AdminResponse, ClusterConfig, ConnectError, Connection, Faults,
    Hello, Purpose, Role, ServerEntry, ServerIdentity,
};
use varve_proto::codec::{decode_next, encode_value};
use varve_proto::*;

pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Cluster {
    servers: Vec<Option<ServerHandle>>,
    pub config: ClusterConfig,
    pub directory: TempDir,
    /// Runs before each start of a server.
    pub adjust_options: Box<dyn Fn(&mut ServerOptions) + Send + Sync>,
    _ports: PortRange,
}

impl Cluster {
    /// Writes the cluster file, and formats no server.
    pub(crate) fn create(server_count: u8) -> Self {
        let ports = PortRange::reserve(TEST_PORTS, 2 * usize::from(server_count)).unwrap();
        let entries = (ports.base_port..).step_by(2).take(server_count.into()).map(|port| {
            let metrics_address = Some(format!("127.0.0.1:{}", port + 1));
            ServerEntry { metrics_address, ..ServerEntry::new(format!("127.0.0.1:{port}")) }
        });
        let directory = tempfile::tempdir().unwrap();
        let config = ClusterConfig::new(entries.collect(), Vec::new());
        let config = config.create_files(&directory.path().join("cluster.toml")).unwrap();
        Self {
            servers: (0..server_count).map(|_| None).collect(),
            config,
            directory,
            adjust_options: Box::new(|_| ()),
            _ports: ports,
        }
    }

    /// Returns once all servers serve and are connected to each other.
    pub(crate) async fn start(server_count: u8) -> Self {
        let mut cluster = Self::create(server_count);
        for index in 0..server_count {
            cluster.format_server(index);
            cluster.start_server(index);
        }
        cluster.wait_until_connected().await;
        cluster
    }

    pub(crate) fn get_directory(&self, index: u8) -> PathBuf {
        self.directory.path().join(format!("mds-{index}"))
    }

    pub(crate) fn get_options(&self, index: u8) -> ServerOptions {
        ServerOptions::new(self.config.clone(), MetadataServerId(index), self.get_directory(index))
    }

    pub(crate) fn format_server(&self, index: u8) {
        format_server(&self.config, MetadataServerId(index), &self.get_directory(index), None)
            .unwrap();
    }

    pub(crate) fn start_server(&mut self, index: u8) {
        let mut options = ServerOptions {
            is_fault_injection_enabled: true,
            core_count: 8,
            ..self.get_options(index)
        };
        // The tests choose which read finds their damage.
        options.host_settings.min_scrub_pause = TIMEOUT * 10;
        (self.adjust_options)(&mut options);
        self.servers[usize::from(index)] = Some(ServerHandle::start(options).unwrap());
    }

    pub(crate) fn take_server(&mut self, index: u8) -> ServerHandle {
        self.servers[usize::from(index)].take().unwrap()
    }

    pub(crate) async fn connect(
        &self,
        index: u8,
        role: Role,
        purpose: Purpose,
    ) -> Result<Connection, ConnectError> {
        let hello =
            Hello { expected: ServerIdentity::new(&self.config, MetadataServerId(index)), purpose };
        let address = &self.config.metadata_servers[usize::from(index)].address;
        Connection::connect_server(address, &self.config.load_credentials(role).unwrap(), hello)
            .await
    }

    pub(crate) async fn connect_client(&self, index: u8) -> Client {
        self.open_channel(index, index).await.unwrap()
    }

    /// Returns `None` unless server `index` serves `shard`.
    pub(crate) async fn open_channel(&self, index: u8, shard: u8) -> Option<Client> {
        let socket = self.connect(index, Role::Client, Purpose::Client).await.ok()?;
        let mut connection = Channel { socket, shard: ShardId(shard) };
        connection.write_section(SectionKind::Open, &[]).await.ok()?;
        let is_open = connection.read_section().await.ok()?.0 == SectionKind::Opened;
        is_open.then_some(Client { connection, credentials: Credentials::default(), last_id: None })
    }

    pub(crate) async fn connect_admin(&self, index: u8) -> AdminConnection {
        let credentials = self.config.load_credentials(Role::Server).unwrap();
        AdminConnection::connect_server(&self.config, &credentials, MetadataServerId(index))
            .await
            .unwrap()
    }

    pub(crate) async fn set_faults(&self, index: u8, faults: Faults) {
        let request = AdminRequest::SetFaults(faults);
        self.connect_admin(index).await.send_request(&request).await.unwrap();
    }

    /// Waits until the server serves and `condition` holds for its status.
    pub(crate) async fn wait_for_status(
        &self,
        index: u8,
        condition: impl Fn(&ShardStatus) -> bool,
    ) {
        let deadline = Instant::now() + TIMEOUT;
        let mut admin = self.connect_admin(index).await;
        loop {
            match admin.send_request(&AdminRequest::GetStatus).await.unwrap() {
                AdminResponse::Status { status, is_serving: true } if condition(&status) => return,
                response => assert!(Instant::now() < deadline, "timeout at {response:?}"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn wait_until_connected(&self) {
        for index in 0..self.servers.len() as u8 {
            self.wait_for_status(index, |status| status.unreachable_peers.is_empty()).await;
        }
    }

    /// Returns a mkdir in the root, which involves servers 0 and 1 and those of `indexes`.
    pub(crate) fn create_mkdir(&self, name: &str, indexes: &[u8]) -> Change {
        let layout = LayoutRequest::Servers(create_server_set(indexes).to_unreplicated_shards());
        Change::Mkdir {
            parent: self.config.get_root(),
            name: create_name(name),
            mode: 0o777,
            layout,
        }
    }
}

pub(crate) fn create_server_set(indexes: &[u8]) -> MetadataServerSet {
    indexes.iter().map(|&index| MetadataServerId(index)).collect()
}

pub(crate) fn create_name(name: &str) -> Name {
    Name::new(name.as_bytes()).unwrap()
}

pub(crate) fn create_file_change(parent: DirectoryHandle, name: &str) -> Change {
    Change::Create { parent, name: create_name(name), file: NewFile::Regular, mode: 0o644 }
}

pub(crate) fn encode_query(query: Query) -> Vec<u8> {
    encode_value(&ClientMessage::from_query(0, Credentials::default(), query))
}

/// A connection with one channel.
pub(crate) struct Channel {
    pub socket: Connection,
    shard: ShardId,
}

impl Channel {
    async fn write_section(&mut self, kind: SectionKind, body: &[u8]) -> io::Result<()> {
        let header = ChannelHeader { kind, shard: self.shard, channel: 0 };
        self.socket.write_frame(&header.encode_section(body)).await
    }

    async fn read_section(&mut self) -> io::Result<(SectionKind, &[u8])> {
        let frame = self.socket.read_required_frame().await?;
        let (header, body) = ChannelHeader::split_frame(frame).unwrap();
        Ok((header.kind, body))
    }

    pub(crate) async fn write_frame(&mut self, body: &[u8]) -> io::Result<()> {
        self.write_section(SectionKind::Data, body).await
    }

    pub(crate) async fn read_required_frame(&mut self) -> io::Result<&[u8]> {
        let (kind, body) = self.read_section().await?;
        if kind == SectionKind::Data {
            Ok(body)
        } else {
            Err(io::ErrorKind::ConnectionReset.into())
        }
    }
}

/// Sends one request at a time to one server.
pub(crate) struct Client {
    pub connection: Channel,
    pub credentials: Credentials,
    last_id: Option<RequestId>,
}

impl Client {
    /// Returns `None` if the connection ends.
    async fn exchange_frames(&mut self, request: &[u8]) -> Option<ShardMessage> {
        self.connection.write_frame(request).await.ok()?;
        let frame = tokio::time::timeout(TIMEOUT, self.connection.read_required_frame()).await;
        Some(decode_next(&mut frame.unwrap().ok()?).unwrap())
    }

    pub(crate) async fn look_up(
        &mut self,
        parent: DirectoryHandle,
        name: &str,
    ) -> Result<Node, Errno> {
        self.try_look_up(parent, name).await.expect("the channel is open")
    }

    /// Returns `None` if the channel ends.
    pub(crate) async fn try_look_up(
        &mut self,
        parent: DirectoryHandle,
        name: &str,
    ) -> Option<Result<Node, Errno>> {
        let query = Query::Lookup {
            parent,
            name: create_name(name),
            requests_lease: false,
            stats_file: false,
        };
        let message = ClientMessage::from_query(0, self.credentials.clone(), query);
        match self.exchange_frames(&encode_value(&message)).await? {
            ShardMessage::Answered { result: Ok(QueryOutput::Entry { node, .. }), .. } => {
                Some(Ok(node))
            }
            ShardMessage::Answered { result: Err(errno), .. } => Some(Err(errno)),
            response => panic!("unexpected response {response:?}"),
        }
    }

    /// Submits `change` once, under a new request ID.
    pub(crate) async fn submit_change(&mut self, change: Change) -> Option<ShardMessage> {
        let id = match self.last_id {
            Some(id) => RequestId { sequence: id.sequence + 1, ..id },
            None => match self
                .exchange_frames(&encode_value(&ClientMessage::OpenSession { tag: 0 }))
                .await?
            {
                ShardMessage::SessionOpened { session, .. } => {
                    RequestId { session, slot: 0, sequence: 1 }
                }
                response => panic!("unexpected response {response:?}"),
            },
        };
        self.last_id = Some(id);
        let credentials = self.credentials.clone();
        let digest = saved_change::compute_digest(&credentials, &change, &mut Vec::new());
        let body = encode_value(&ChangeBody { credentials, change });
        self.exchange_frames(&encode_value(&ClientMessage::Change {
            digest,
            tag: 0,
            id,
            body: &body,
            lease: None,
        }))
        .await
    }

    /// Submits `change` until it is no longer refused as unavailable.
    pub(crate) async fn run_change(&mut self, change: Change) -> Result<ChangeOutput, Errno> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.submit_change(change.clone()).await {
                Some(ShardMessage::Changed { reply, .. }) => return reply.result,
                Some(ShardMessage::Refused { refusal: Refusal::Unavailable { .. }, .. })
                    if Instant::now() < deadline =>
                {
                    tokio::time::sleep(POLL_INTERVAL).await
                }
                response => panic!("unexpected response {response:?}"),
            }
        }
    }

    pub(crate) async fn make_directory(&mut self, mkdir: Change) -> DirectoryHandle {
        match self.run_change(mkdir).await {
            Ok(ChangeOutput::Created { node: Node::Directory(directory), .. }) => directory,
            result => panic!("unexpected result {result:?}"),
        }
    }
}
