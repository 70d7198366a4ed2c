//! Handshakes over loopback sockets: who is accepted, and what each end says about a refusal.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use varve_net::*;
use varve_proto::MetadataServerId;

fn create_cluster() -> (TempDir, ClusterConfig) {
    let directory = tempfile::tempdir().unwrap();
    let config = ClusterConfig::new(vec![ServerEntry::new("127.0.0.1:1")], Vec::new())
        .create_files(&directory.path().join(CLUSTER_FILE_NAME))
        .unwrap();
    (directory, config)
}

fn create_hello(config: &ClusterConfig, purpose: Purpose) -> Hello {
    Hello { expected: ServerIdentity::new(config, MetadataServerId(0)), purpose }
}

type HandshakeResults =
    (Result<Connection, ConnectError>, Result<(Connection, Purpose), ConnectError>);

/// Runs a handshake with metadata server 0 of `config`, which holds the credentials of `role`.
async fn run_handshake(
    (config, role): (&ClusterConfig, Role),
    connector: &TlsCredentials,
    hello: Hello,
) -> HandshakeResults {
    let access =
        AccessControl::load_list(config.load_credentials(role).unwrap(), &config.base_directory)
            .unwrap();
    run_handshake_with(config, &access, connector, hello).await
}

async fn run_handshake_with(
    config: &ClusterConfig,
    access: &Arc<AccessControl>,
    connector: &TlsCredentials,
    hello: Hello,
) -> HandshakeResults {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::join!(Connection::connect_server(&address, connector, hello), async {
        let (socket, _) = listener.accept().await.unwrap();
        let identity = ServerIdentity::new(config, MetadataServerId(0));
        Connection::accept_connection(socket, access, &identity).await
    })
}

fn assert_refused_at_both_ends(results: HandshakeResults, expected: HandshakeError) {
    for error in [results.0.unwrap_err(), results.1.unwrap_err()] {
        assert!(matches!(error, ConnectError::Refused(refusal) if refusal == expected), "{error}");
    }
}

#[tokio::test]
async fn client_exchanges_frames_without_the_server_key() {
    let (_directory, config) = create_cluster();
    let client_directory = tempfile::tempdir().unwrap();
    for name in [CLUSTER_FILE_NAME, "client.pem"] {
        let path = client_directory.path().join(name);
        std::fs::copy(config.base_directory.join(name), path).unwrap();
    }
    let copy = ClusterConfig::load_file(&client_directory.path().join(CLUSTER_FILE_NAME)).unwrap();
    let credentials = copy.load_credentials(Role::Client).unwrap();
    let hello = create_hello(&copy, Purpose::Client);
    let (client, server) = run_handshake((&config, Role::Server), &credentials, hello).await;
    let (mut client, (mut server, purpose)) = (client.unwrap(), server.unwrap());
    assert_eq!(purpose, Purpose::Client);

    let payload = vec![7; 5 << 20];
    let (written, read) = tokio::join!(client.write_frame(&payload), server.read_frame());
    written.unwrap();
    assert!(read.unwrap() == Some(&payload[..]));
    drop(client);
    assert_eq!(server.read_frame().await.unwrap(), None);
}

#[tokio::test]
async fn peer_and_admin_purposes_require_server_credentials() {
    let (_directory, config) = create_cluster();
    for purpose in [
        Purpose::Peer(MetadataServerId(1), varve_proto::PeerTraffic::Commit),
        Purpose::Admin,
        Purpose::Access,
    ] {
        let hello = create_hello(&config, purpose);
        let credentials = config.load_credentials(Role::Client).unwrap();
        let results = run_handshake((&config, Role::Server), &credentials, hello).await;
        assert_refused_at_both_ends(results, HandshakeError::ServerCredentialsRequired(purpose));

        let credentials = config.load_credentials(Role::Server).unwrap();
        let results = run_handshake((&config, Role::Server), &credentials, hello).await;
        assert_eq!(results.1.unwrap().1, purpose);
    }
}

#[tokio::test]
async fn only_peers_must_have_the_same_lease_term() {
    let (_directory, config) = create_cluster();
    let other = ClusterConfig { lease_term_milliseconds: Some(2000), ..config.clone() };
    let credentials = config.load_credentials(Role::Server).unwrap();
    let hello =
        create_hello(&other, Purpose::Peer(MetadataServerId(1), varve_proto::PeerTraffic::Control));
    let results = run_handshake((&config, Role::Server), &credentials, hello).await;
    let (actual, expected) = (config.get_lease_term(), other.get_lease_term());
    assert_refused_at_both_ends(results, HandshakeError::LeaseTerm { actual, expected });
    let hello = create_hello(&other, Purpose::Client);
    let results = run_handshake((&config, Role::Server), &credentials, hello).await;
    assert_eq!(results.1.unwrap().1, Purpose::Client);
}

#[tokio::test]
async fn wrong_identity_is_named_at_both_ends() {
    let (_directory, config) = create_cluster();
    let credentials = config.load_credentials(Role::Client).unwrap();
    let actual = ServerIdentity::new(&config, MetadataServerId(0));
    let data_server = ServerAddress::from_data_index(0);
    for (expected, refusal) in [
        (
            ServerIdentity { cluster_id: ClusterId(5), ..actual },
            HandshakeError::ClusterId { actual: actual.cluster_id, expected: ClusterId(5) },
        ),
        (
            ServerIdentity { initial_server_count: 2, ..actual },
            HandshakeError::InitialServerCount { actual: 1, expected: 2 },
        ),
        (
            ServerIdentity { server: MetadataServerId(3).into(), ..actual },
            HandshakeError::WrongServer {
                actual: actual.server,
                expected: MetadataServerId(3).into(),
            },
        ),
        (
            ServerIdentity { server: data_server, ..actual },
            HandshakeError::WrongServer { actual: actual.server, expected: data_server },
        ),
    ] {
        let hello = Hello { expected, purpose: Purpose::Client };
        let results = run_handshake((&config, Role::Server), &credentials, hello).await;
        assert_refused_at_both_ends(results, refusal);
    }
}

#[tokio::test]
async fn credentials_of_another_cluster_are_refused_by_the_server() {
    let (_directory, config) = create_cluster();
    let (_other_directory, other) = create_cluster();
    // The other cluster's certificate and key, with this cluster's authority to trust the server.
    let split_blocks = |config: &ClusterConfig| {
        let text = std::fs::read_to_string(config.get_credentials_path(Role::Server)).unwrap();
        text.split_inclusive("END CERTIFICATE-----\n").map(str::to_owned).collect::<Vec<_>>()
    };
    let mut blocks = split_blocks(&other);
    blocks[1] = split_blocks(&config).remove(1);
    std::fs::write(other.get_credentials_path(Role::Server), blocks.concat()).unwrap();

    let credentials = other.load_credentials(Role::Server).unwrap();
    let hello =
        create_hello(&config, Purpose::Peer(MetadataServerId(1), varve_proto::PeerTraffic::Commit));
    let (client, server) = run_handshake((&config, Role::Server), &credentials, hello).await;
    assert!(client.is_err());
    assert!(server.unwrap_err().to_string().contains("not valid in this cluster"));
}

#[tokio::test]
async fn server_with_foreign_or_client_credentials_is_refused() {
    let (_directory, config) = create_cluster();
    let (_other_directory, other) = create_cluster();
    let credentials = config.load_credentials(Role::Client).unwrap();
    for server in [(&other, Role::Server), (&config, Role::Client)] {
        let hello = create_hello(&config, Purpose::Client);
        let (client, server) = run_handshake(server, &credentials, hello).await;
        assert!(client.unwrap_err().to_string().contains("not valid in this cluster"));
        assert!(server.unwrap_err().is_misconfiguration());
    }
}

#[tokio::test]
async fn connection_without_credentials_is_refused() {
    let (_directory, config) = create_cluster();
    let mut roots = rustls::RootCertStore::empty();
    let path = config.get_credentials_path(Role::Client);
    roots.add(CertificateDer::pem_file_iter(path).unwrap().nth(1).unwrap().unwrap()).unwrap();
    let credentials = config.load_credentials(Role::Server).unwrap();
    let provider = credentials.get_client_config().crypto_provider().clone();
    let anonymous = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client_socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (socket, _) = listener.accept().await.unwrap();
    let identity = ServerIdentity::new(&config, MetadataServerId(0));
    let connector = tokio_rustls::TlsConnector::from(Arc::new(anonymous));
    let access = AccessControl::load_list(credentials, &config.base_directory).unwrap();
    let (_client, server) = tokio::join!(
        connector.connect(get_tls_server_name(), client_socket),
        Connection::accept_connection(socket, &access, &identity)
    );
    assert!(server.unwrap_err().to_string().contains("presented no credentials"));
}

#[test]
fn credential_files_are_private_and_never_replaced() {
    let (_directory, config) = create_cluster();
    let paths = [Role::Server, Role::Client].map(|role| config.get_credentials_path(role));
    for path in &paths {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let contents = std::fs::read_to_string(&paths[1]).unwrap();
    assert!(generate_credentials(&paths[0], &paths[1]).is_err());
    assert_eq!(std::fs::read_to_string(&paths[1]).unwrap(), contents);

    let error = TlsCredentials::load_file(&paths[1], Role::Server).unwrap_err();
    assert!(error.to_string().contains("server credentials are required"));
    std::fs::write(&paths[1], format!("\u{feff}{}", contents.replace('\n', "\r\n"))).unwrap();
    config.load_credentials(Role::Client).unwrap();
}

#[tokio::test]
async fn handshake_uses_the_cheap_curves() {
    let (_directory, config) = create_cluster();
    let credentials = config.load_credentials(Role::Client).unwrap();
    let hello = create_hello(&config, Purpose::Client);
    let client = run_handshake((&config, Role::Server), &credentials, hello).await.0.unwrap();
    let state = client.stream.get_ref().1;
    assert_eq!(state.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
    const P256_OBJECT_IDENTIFIER: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07];
    let certificate = &state.peer_certificates().unwrap()[0];
    assert!(certificate.windows(8).any(|bytes| bytes == P256_OBJECT_IDENTIFIER));
}

/// Writes `server.pem` and `client.pem` as release 0.2.0 does.
fn write_format_4_credentials(config: &ClusterConfig) {
    use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    let generate_key = || rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let mut parameters = rcgen::CertificateParams::default();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    let authority = rcgen::CertifiedIssuer::self_signed(parameters, generate_key()).unwrap();
    for (role, name, usages) in [
        (Role::Server, "server.varve.invalid", vec![ClientAuth, ServerAuth]),
        (Role::Client, "client.varve.invalid", vec![ClientAuth]),
    ] {
        let (mut parameters, key) =
            (rcgen::CertificateParams::new([name.into()]).unwrap(), generate_key());
        parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
        parameters.extended_key_usages = usages;
        let text = parameters.signed_by(&key, &authority).unwrap().pem() + &authority.pem();
        std::fs::write(config.get_credentials_path(role), text + &key.serialize_pem()).unwrap();
    }
}

#[tokio::test]
async fn credentials_of_format_4_work_until_they_are_revoked_and_keep_their_request_key() {
    let (_directory, config) = create_cluster();
    write_format_4_credentials(&config);
    let credentials = config.load_credentials(Role::Client).unwrap();
    let sign_text =
        |key: &[u8]| ring::hmac::sign(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, key), b"text");
    let file_bytes = std::fs::read(config.get_credentials_path(Role::Client)).unwrap();
    assert_eq!(
        sign_text(&credentials.get_file().request_key).as_ref(),
        sign_text(&file_bytes).as_ref()
    );

    let access = AccessControl::load_list(
        config.load_credentials(Role::Server).unwrap(),
        &config.base_directory,
    )
    .unwrap();
    let hello = create_hello(&config, Purpose::Client);
    let (client, server) = run_handshake_with(&config, &access, &credentials, hello).await;
    let (mut client, _server) = (client.unwrap(), server.unwrap());
    let revoked_names = [(SHARED_CLIENT_NAME.into(), varve_proto::Timestamp(0))].into();
    access.merge_list(&varve_proto::AccessList { revoked_names, ..Default::default() });
    assert_eq!(client.read_frame().await.unwrap(), None);
    let results = run_handshake_with(&config, &access, &credentials, hello).await;
    assert_refused_at_both_ends(results, HandshakeError::Revoked);
}
