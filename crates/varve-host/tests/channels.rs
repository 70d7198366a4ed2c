//! The bounds on what clients can queue in a host. No shard runs, as during a long replay.

use varve_core::Settings;
use varve_host::{Endpoint, Host, HostConfig, HostSettings, LogRestorer, StoreId};
use varve_proto::{
    ChannelHeader, LogPosition, MetadataServerId, MonotonicTime, SectionKind, ShardId,
    StoreGeneration,
};

const QUEUE_BYTES: usize = 1000;

/// Returns a host that leads shards 0 and 1, and a client of it.
fn start_host() -> (Host, Endpoint) {
    let stores =
        [0, 1].map(|index| StoreId { shard: ShardId(index), generation: StoreGeneration(0) });
    let restorer = LogRestorer::new(MetadataServerId(0), LogPosition(0), 64);
    let restored = restorer.match_stores(stores.into(), |_| Ok(LogPosition(0)));
    let config = HostConfig {
        server: MetadataServerId(0),
        incarnation: 1,
        server_count: 1,
        initial_server_count: 1,
        first_leaders: vec![MetadataServerId(0); 2],
        replica_count: 1,
        settings: HostSettings { client_queue_bytes: QUEUE_BYTES, ..HostSettings::default() },
        shard_settings: Settings::default(),
    };
    let mut host = Host::new(config, restored, MonotonicTime(0)).unwrap();
    let client = Endpoint::Client(host.connect_client(false));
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

#[test]
fn full_queue_of_one_shard_closes_its_channel_and_stalls_no_other() {
    let (mut host, client) = start_host();
    for shard in [0, 1] {
        host.handle_frame(client, &create_section(SectionKind::Open, shard, &[])).unwrap();
    }
    for _ in 0..2 {
        host.handle_frame(client, &create_section(SectionKind::Data, 0, &[0; QUEUE_BYTES]))
            .unwrap();
        assert!(host.is_accepting_client_frames());
    }
    host.handle_frame(client, &create_section(SectionKind::Data, 1, &[0; QUEUE_BYTES])).unwrap();
    assert_eq!(take_sections(&mut host, client), [(SectionKind::Close, 0)]);
    assert!(!host.is_accepting_client_frames());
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
