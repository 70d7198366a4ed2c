//! The cluster file, frame and hello parsers, on valid, invalid and random input.

use proptest::collection::vec;
use proptest::prelude::*;
use varve_net::*;
use varve_proto::limits::MAX_FRAME_BYTES;
use varve_proto::{MetadataServerId, VersionRange, WIRE_VERSIONS};

const CLUSTER_FILE: &str = r#"cluster_id = "00000000000000ff"
initial_server_count = 2
server_credentials = "server.pem"
client_credentials = "client.pem"
[[metadata_servers]]
address = "mds-0.example:7000"
metrics_address = "127.0.0.1:9000"
[[metadata_servers]]
address = "[::1]:7001"
[[data_servers]]
address = "127.0.0.1:7100"
"#;

fn parse_example() -> ClusterConfig {
    ClusterConfig::parse_bytes(CLUSTER_FILE.as_bytes()).unwrap()
}

#[test]
fn cluster_file_with_bom_crlf_and_blank_lines_reads_the_same() {
    let text = format!("\u{feff}{}", CLUSTER_FILE.replace('\n', "\r\n\r\n"));
    let config = ClusterConfig::parse_bytes(text.as_bytes()).unwrap();
    assert_eq!(config, parse_example());
    assert_eq!((config.cluster_id, config.metadata_servers.len()), (ClusterId(255), 2));
}

#[test]
fn saved_cluster_file_loads_with_paths_relative_to_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(CLUSTER_FILE_NAME);
    let config = parse_example().create_files(&path).unwrap();
    assert_eq!(ClusterConfig::load_file(&path).unwrap(), config);
    assert_eq!(config.get_credentials_path(Role::Client), directory.path().join("client.pem"));
    assert!(parse_example().create_files(&path).is_err());
}

#[test]
fn invalid_cluster_file_names_the_cause() {
    for (original, replacement, expected) in [
        ("00000000000000ff", "xyz", "16 hexadecimal digits"),
        ("count = 2", "count = 3", "initial_server_count is 3"),
        ("count = 2", "count = 0", "initial_server_count is 0"),
        ("example:7000", "example", "is not HOST:PORT"),
        ("example:7000", "example:70000", "is not HOST:PORT"),
        ("127.0.0.1:7100", "[::1]:7001", "two servers have the address"),
        ("metrics_address", "metric_address", "unknown field `metric_address`"),
        ("metrics_address", "failure_domain", "failure domain \"127.0.0.1:9000\" is not"),
        ("server.pem", "client.pem", "name the same file"),
        ("cluster_id", "#", "missing field `cluster_id`"),
    ] {
        let text = CLUSTER_FILE.replace(original, replacement);
        let cause = ClusterConfig::parse_bytes(text.as_bytes()).unwrap_err();
        assert!(cause.contains(expected), "{cause}");
    }
    let oversized = vec![b'\n'; MAX_CLUSTER_FILE_BYTES as usize + 1];
    assert!(ClusterConfig::parse_bytes(&oversized).unwrap_err().contains("larger than"));
}

#[test]
fn oversized_frame_is_refused_from_its_header() {
    let mut decoder = FrameDecoder::default();
    decoder.push_bytes(&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes());
    assert_eq!(decoder.pop_frame(), Err(FrameError { byte_count: MAX_FRAME_BYTES + 1 }));
}

#[test]
fn other_wire_version_is_named_at_both_ends() {
    let identity = ServerIdentity::new(&parse_example(), MetadataServerId(0));
    let later = VersionRange { min: WIRE_VERSIONS.max + 1, max: WIRE_VERSIONS.max + 2 };
    for (other, payload) in [
        (VersionRange::from_version(4), 4u32.to_le_bytes().to_vec()),
        (later, [later.max, later.min].map(u32::to_le_bytes).concat()),
    ] {
        assert_eq!(
            identity.answer_hello(&payload, Role::Client, |_, _| Ok(()), &mut Vec::new()),
            Err(HandshakeError::WireVersion { server: WIRE_VERSIONS, connector: other })
        );
        assert_eq!(
            parse_hello_reply(&payload),
            Err(HandshakeError::WireVersion { server: other, connector: WIRE_VERSIONS })
        );
    }
}

#[test]
fn later_program_that_also_speaks_this_version_is_accepted_at_both_ends() {
    let identity = ServerIdentity::new(&parse_example(), MetadataServerId(0));
    let convert_frame = |frame: &[u8]| {
        let max_version = (WIRE_VERSIONS.max + 1).to_le_bytes();
        [&max_version, &frame[FRAME_HEADER_BYTES + max_version.len()..], b"new field"].concat()
    };
    let (mut hello, mut reply) = (Vec::new(), Vec::new());
    Hello { expected: identity, purpose: Purpose::Client }.append_frame(None, &mut hello);
    assert_eq!(
        identity.answer_hello(&convert_frame(&hello), Role::Client, |_, _| Ok(()), &mut reply),
        Ok((WIRE_VERSIONS.max, Purpose::Client))
    );
    let expected = (WIRE_VERSIONS.max, identity.open_lease_term);
    assert_eq!(parse_hello_reply(&convert_frame(&reply)), Ok(expected));
}

fn mutate_bytes(bytes: &mut [u8], mutations: &[(prop::sample::Index, u8)]) {
    for (index, value) in mutations {
        *index.get_mut(bytes) = *value;
    }
}

proptest! {
    #[test]
    fn frames_survive_any_split(
        payloads in vec(vec(any::<u8>(), 1..5000), 0..8),
        read_limit in 1..9000usize,
    ) {
        let mut stream = Vec::new();
        payloads.iter().for_each(|payload| append_frame(&mut stream, payload));
        let (mut input, mut decoder) = (&stream[..], FrameDecoder::default());
        let mut decoded = Vec::new();
        while !input.is_empty() {
            let buffer = decoder.get_read_buffer();
            let byte_count = buffer.len().min(read_limit).min(input.len());
            buffer[..byte_count].copy_from_slice(input.split_off(..byte_count).unwrap());
            decoder.commit_read(byte_count);
            while let Some(payload) = decoder.pop_frame().unwrap() {
                decoded.push(payload.to_vec());
            }
        }
        prop_assert_eq!(decoded, payloads);
    }

    #[test]
    fn decoder_accounts_for_every_random_byte(bytes in vec(prop_oneof![9 => Just(0u8), 1 => any::<u8>()], 0..600)) {
        let mut decoder = FrameDecoder::default();
        decoder.push_bytes(&bytes);
        let mut consumed_count = 0;
        while let Ok(Some(payload)) = decoder.pop_frame() {
            consumed_count += FRAME_HEADER_BYTES + payload.len();
        }
        prop_assert_eq!(consumed_count + decoder.get_buffered_byte_count(), bytes.len());
    }

    #[test]
    fn mutated_hello_never_admits_a_client_as_a_peer(mutations in vec(any::<(prop::sample::Index, u8)>(), 0..4)) {
        let expected = ServerIdentity::new(&parse_example(), MetadataServerId(0));
        let (mut frame, mut reply) = (Vec::new(), Vec::new());
        Hello { expected, purpose: Purpose::Peer(MetadataServerId(1), varve_proto::PeerTraffic::Commit) }.append_frame(None, &mut frame);
        let payload = &mut frame[FRAME_HEADER_BYTES..];
        mutate_bytes(payload, &mutations);
        let result = expected.answer_hello(payload, Role::Client, |_, _| Ok(()), &mut reply);
        prop_assert!(matches!(result, Ok((_, Purpose::Client | Purpose::ReplicatedClient | Purpose::ServerList)) | Err(_)));
        prop_assert_eq!(parse_hello_reply(&reply[FRAME_HEADER_BYTES..]), result.map(|(version, _)| (version, expected.open_lease_term)));
    }

    #[test]
    fn mutated_cluster_file_is_valid_or_refused(mutations in vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let mut bytes = CLUSTER_FILE.as_bytes().to_vec();
        mutate_bytes(&mut bytes, &mutations);
        match ClusterConfig::parse_bytes(&bytes) {
            Ok(config) => {
                prop_assert!((1..=config.metadata_servers.len()).contains(&config.initial_server_count));
            }
            Err(cause) => prop_assert!(!cause.is_empty()),
        }
    }
}
