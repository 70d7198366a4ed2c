//! The bounds on what clients can queue in a host. No shard runs, as during a long replay.

use varve_core::Settings;
use varve_host::{Endpoint, Host, HostConfig, HostSettings, LogRestorer, StoreId};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::*;

const QUEUE_BYTES: usize = 1000;

/// Returns a host that leads shards 0 and 1, and a client of it.
fn start_host() -> (Host, Endpoint) {
    let stores =
        [0, 1].map(|index| StoreId { shard: ShardId(index), generation: StoreGeneration(0) });
    let restorer = LogRestorer::new(MetadataServerId(0), LogPosition(0), 64);
    let restored = restorer.match_stores(stores.into(), |_| Ok(Default::default()));
    let config = HostConfig {
        server: MetadataServerId(0),
        incarnation: 1,
        server_count: 1,
        first_leaders: vec![MetadataServerId(0); 2],
        replica_count: 1,
        settings: HostSettings { client_queue_bytes: QUEUE_BYTES, ..HostSettings::default() },
        shard_settings: Settings::default(),
    };
    let mut host = Host::new(config, restored, MonotonicTime(0)).unwrap();
    let client = Endpoint::Client(host.connect_client(false, true));
    (host, client)
}

fn create_section(kind: SectionKind, shard: u8, body: &[u8]) -> Vec<u8> {
    ChannelHeader { kind, shard: ShardId(shard), channel: 7 }.encode_section(body)
}

fn take_sections(host: &mut Host, client: Endpoint) -> Vec<(SectionKind, u8)> {
    let take_section = || {
        let mut frame = Vec::new();
        host.take_frame(client, &mut frame).then(|| ChannelHeader::split_frame(&frame).unwrap().0)
    };
    std::iter::from_fn(take_section).map(|header| (header.kind, header.shard.0)).collect()
}

fn create_query(tag: u64) -> Vec<u8> {
    let query = Query::GetStatus { shard: ShardId(0) };
    encode_value(&ClientMessage::from_query(tag, Credentials::default(), query))
}

/// Opens channels to both shards, and fills the queue of shard 0.
fn fill_queue(host: &mut Host, client: Endpoint) {
    for shard in [0, 1] {
        host.handle_frame(client, &create_section(SectionKind::Open, shard, &[])).unwrap();
    }
    host.handle_frame(client, &create_section(SectionKind::Data, 0, &[0; QUEUE_BYTES])).unwrap();
}

#[test]
fn full_queue_of_one_shard_refuses_its_requests_and_closes_no_channel() {
    let (mut host, client) = start_host();
    fill_queue(&mut host, client);
    for tag in [1, 2] {
        let confirmation = encode_value(&ClientMessage::ConfirmRevocation { sequence: 1 });
        let body = [confirmation, create_query(tag)].concat();
        for shard in [0, 1] {
            host.handle_frame(client, &create_section(SectionKind::Data, shard, &body)).unwrap();
        }
        let refusal = Refusal::QueueFull { retry_delay_milliseconds: 20 };
        let reply = encode_value(&ShardMessage::Refused { tag, refusal });
        let mut frame = Vec::new();
        while host.take_frame(client, &mut frame) {}
        assert_eq!(frame, create_section(SectionKind::Data, 0, &reply));
    }
}

#[test]
fn probe_is_answered_despite_a_full_queue_and_lists_no_shard_that_is_not_serving() {
    let (mut host, client) = start_host();
    fill_queue(&mut host, client);
    let request = RenewalRequest { send_nanoseconds: 5, is_probe: true, unreachable_server: None };
    host.handle_frame(client, &create_section(SectionKind::Renewal, 0, &encode_value(&request)))
        .unwrap();
    let [summary, renewal] = [(); 2].map(|()| {
        let mut frame = Vec::new();
        host.take_frame(client, &mut frame);
        frame.split_off(ChannelHeader::BYTE_COUNT)
    });
    assert_eq!(
        decode_value(&summary),
        Ok(MapSummary { server_count: 1, leaders: Vec::new(), next_leaders: Vec::new() })
    );
    let renewal: Renewal = decode_value(&renewal).unwrap();
    assert_eq!((renewal.request, renewal.shards), (request, Vec::new()));
}

#[test]
fn messages_that_cannot_be_refused_are_bounded() {
    let (mut host, client) = start_host();
    fill_queue(&mut host, client);
    let body =
        encode_value(&ClientMessage::ConfirmRevocation { sequence: u64::MAX }).repeat(100_000);
    let section = create_section(SectionKind::Data, 0, &body);
    assert_eq!((0..100).take_while(|_| host.handle_frame(client, &section).is_ok()).count(), 16);
}

#[test]
fn client_that_requests_the_cluster_map_without_reading_is_rejected() {
    let (mut host, client) = start_host();
    let request = create_section(SectionKind::ReplicationStatus, 0, &[]);
    let accepted_count =
        (0..1_000_000).take_while(|_| host.handle_frame(client, &request).is_ok()).count();
    assert!((100..1_000_000).contains(&accepted_count), "{accepted_count}");
    assert_eq!(take_sections(&mut host, client).len(), accepted_count);
    host.handle_frame(client, &request).unwrap();
}
