//! Malformed input, and well-formed input with absurd values, causes no panic and no damage.
//! Only a peer's evidence of an old disk stops a server.

mod data_requests;
mod extreme_requests;
mod generator;
mod outcomes;

use serde::Serialize;
use varve_core::{
    ConnectionId, Destination, FatalError, LogRecord, PeerMessage, Replay, ShardStateMachine,
    StartError, TransactionRecord,
};
use varve_proto::codec::{decode_next, decode_value, encode_value};
use varve_proto::limits::MAX_XATTR_VALUE_BYTES;
use varve_proto::{
    Change, ChangeBody, ClientId, ClientMessage, Credentials, InodeId, LayoutProposal, LinkSource,
    MAX_RENEWAL_INODE_COUNT, MetadataServerId, Node, Query, RequestId, SessionId, ShardId,
    ShardMessage, TransactionId, XattrChange,
};
use varve_sim::{Cluster, ClusterConfig, Fault, decode_all};
use varve_txn::{EngineMessage, Outcome};

use self::generator::Generator;
use crate::support::*;

const SERVER_COUNT: u8 = 3;

/// Returns the first `seed_count` seeds, or those that `VARVE_FUZZ_SEEDS=START..END` names. Each is
/// printed when its run starts.
fn list_seeds(seed_count: u64) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("VARVE_FUZZ_SEEDS").map_or(0..seed_count, |text| {
        let (start, end) = text.split_once("..").expect("VARVE_FUZZ_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    seeds.inspect(|seed| println!("seed {seed}"))
}

fn start_populated_cluster(seed: u64, is_auditing: bool) -> (Cluster, Generator) {
    let mut config = ClusterConfig { is_auditing, ..ClusterConfig::new(SERVER_COUNT.into(), seed) };
    config.settings.checkpoint_log_bytes = 10_000;
    config.settings.cache.frozen_bytes = 0;
    populate_cluster(config)
}

/// Returns a cluster with a small tree, and a generator that knows its handles and names.
fn populate_cluster(config: ClusterConfig) -> (Cluster, Generator) {
    let (mut generator, mut cluster) =
        (Generator::new(config.seed), Cluster::start_cluster(config));
    let layouts: [(&str, &[u8]); 4] =
        [("/a", &[0]), ("/b", &[0, 1, 2]), ("/a/a", &[1]), ("/a/a/b", &[0, 2])];
    for (path, servers) in layouts {
        let directory = cluster.create_directory(path, servers);
        let file = cluster.create_file(&format!("{path}/c"));
        cluster
            .run_change(Change::create_link(LinkSource::File(file), directory, create_name("d")))
            .unwrap();
        generator.add_known_value(Node::Directory(directory));
        generator.add_known_value(directory);
        generator.add_known_value(directory.inode);
        generator.add_known_value(directory.shards);
        generator.add_known_value(Node::File(file));
        generator.add_known_value(file);
        generator.add_known_value(file.inode);
    }
    generator.add_known_value(varve_proto::DirectoryHandle::create_root(SERVER_COUNT.into()));
    for name in ["a", "b", "c", "d", "e"] {
        generator.add_known_value(create_name(name));
    }
    for uid in [0, 0, 0, 1000, u32::MAX] {
        generator.add_known_value(Credentials::new(uid, 0, Vec::new()));
    }
    cluster.get_all_shards().iter().for_each(|shard| generator.add_known_value(shard));
    generator.add_known_value(LayoutProposal::default());
    cluster.run_task(0, async |client| client.close().await);
    cluster.apply_fault(Fault::RestartClient(0));
    cluster.wait_until_settled();
    (cluster, generator)
}

fn restart_servers(cluster: &mut Cluster) {
    for id in cluster.get_all_shards().iter() {
        cluster.apply_fault(Fault::KillServer(id.to_unreplicated_server()));
        cluster.apply_fault(Fault::StartServer(id.to_unreplicated_server()));
        assert_eq!(cluster.get_exit_cause(id.to_unreplicated_server()), None);
    }
}

/// Returns a frame and the server that it is meant for.
fn generate_client_frame(generator: &mut Generator, sequence: u64) -> (ShardId, Vec<u8>) {
    let any_server = ShardId(generator.random.u8(..SERVER_COUNT));
    let credentials: Credentials = generator.generate_value();
    let (server, frame) = match generator.random.u32(..10) {
        0 => (None, generator.generate_bytes()),
        1 => (None, encode_value(&generator.generate_value::<ClientMessage>())),
        2..5 => {
            let mut query: Query = generator.generate_value();
            if generator.random.bool() {
                query = generator.mutate_value(&query);
            }
            (
                query.get_shards().get_first(),
                encode_value(&ClientMessage::from_query(0, credentials, query)),
            )
        }
        _ => {
            let mut change: Change = generator.generate_value();
            if generator.random.bool() {
                change = generator.mutate_value(&change);
            }
            let digest =
                varve_proto::saved_change::compute_digest(&credentials, &change, &mut Vec::new());
            let (server, body) =
                (change.get_coordinator(), encode_value(&ChangeBody { credentials, change }));
            let id =
                RequestId { session: FUZZ_SESSION, slot: generator.random.u32(..64), sequence };
            (
                Some(server),
                encode_value(&ClientMessage::Change {
                    tag: 0,
                    id,
                    digest,
                    body: &body,
                    lease: None,
                }),
            )
        }
    };
    (server.filter(|server| server.0 < SERVER_COUNT).unwrap_or(any_server), frame)
}

/// Above the small numbers that the generator favors, so that it is rarely closed.
const FUZZ_SESSION: SessionId = SessionId(20);

fn open_sessions(server: &mut ShardStateMachine) -> ConnectionId {
    let connection = server.connect_client();
    let frame =
        encode_value(&ClientMessage::OpenSession { tag: 0 }).repeat(FUZZ_SESSION.0 as usize);
    server.handle_client_frame(connection, &frame).unwrap();
    connection
}

#[test]
fn client_frames_cause_no_panic_and_no_damage() {
    let (mut rejected_count, mut cross_server_count) = (0, 0);
    for seed in list_seeds(20) {
        let (mut cluster, mut generator) = start_populated_cluster(seed, true);
        let servers = cluster.get_all_shards();
        let connections: Vec<_> = servers
            .iter()
            .map(|id| cluster.update_state_machine(id, open_sessions).unwrap())
            .collect();
        let initial_count = cluster.get_audit().iterate_transactions().count();
        for sequence in 1..2000 {
            let (id, frame) = generate_client_frame(&mut generator, sequence);
            let result = cluster.update_state_machine(id, |server| {
                server.handle_client_frame(connections[id.to_index()], &frame)
            });
            rejected_count += usize::from(result.expect("the server is running").is_err());
            cluster.run_for(MILLISECOND / 2);
        }
        cluster.wait_until_settled();
        cross_server_count += cluster.get_audit().iterate_transactions().count() - initial_count;
        restart_servers(&mut cluster);
        cluster.finish_scenario();
    }
    assert!(
        rejected_count > 100 && cross_server_count > 100,
        "{rejected_count}, {cross_server_count}"
    );
}

/// The server that the peer test impersonates, and the one that receives its frames.
const SENDER: ShardId = ShardId(1);
const RECEIVER: ShardId = ShardId(0);

fn send_peer_frame(cluster: &mut Cluster, message: &impl Serialize) {
    let frame = encode_value(message);
    cluster
        .update_state_machine(RECEIVER, |shard| shard.handle_peer_frame(SENDER, &frame))
        .expect("the server is running")
        .ok();
}

/// Returns one of `records` with mutated steps, as transaction `sequence` of the sender.
fn generate_record(
    generator: &mut Generator,
    records: &[TransactionRecord],
    sequence: u64,
) -> TransactionRecord {
    let mut record = generator.random.choice(records).unwrap().clone();
    for step in &mut record.steps {
        match generator.random.u32(..3) {
            0 => (step.action, step.shards) = (generator.generate_value(), RECEIVER.into()),
            1 => step.action = generator.mutate_value(&step.action),
            _ => step.shards = SENDER.into(),
        }
    }
    if generator.random.u32(..4) == 0 {
        record.steps.extend_from_within(..1);
    }
    record.header.participants = collect_servers(&[0, 1]);
    if generator.random.bool() {
        record = generator.mutate_value(&record);
    }
    record.header.id = TransactionId { coordinator: SENDER, sequence };
    record
}

fn run_forged_transaction(cluster: &mut Cluster, record: TransactionRecord, is_committed: bool) {
    let (id, undecided_count) = (record.header.id, cluster.get_status(RECEIVER).undecided_count);
    send_peer_frame(cluster, &PeerMessage::Prepare(record));
    cluster.run_for(MILLISECOND * 5);
    let is_prepared = cluster.get_status(RECEIVER).undecided_count > undecided_count;
    let outcome = if is_prepared && is_committed { Outcome::Commit } else { Outcome::Abort };
    send_peer_frame(cluster, &PeerMessage::Engine(EngineMessage::Outcome { id, outcome }));
}

/// A peer has a server's credentials, so what it commits is not damage. It must still be unable to
/// crash the receiver, or to write a log that the receiver cannot replay.
#[test]
fn peer_frames_cause_no_panic() {
    let (audited, _) = start_populated_cluster(0, true);
    let records: Vec<_> =
        audited.get_audit().iterate_transactions().map(|it| it.record.clone()).collect();
    let mut prepared_count = 0;
    for seed in list_seeds(20) {
        let (mut cluster, mut generator) = start_populated_cluster(seed, false);
        let initial_count = cluster.get_status(RECEIVER).counters.prepare_count;
        // The sender stays reachable, and never sees the replies.
        cluster.set_blocked(get_machine(RECEIVER.0), get_machine(SENDER.0), true);
        cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
        for sequence in 1000..2000 {
            if generator.random.bool() {
                let record = generate_record(&mut generator, &records, sequence);
                run_forged_transaction(&mut cluster, record, generator.random.bool());
            }
            match generator.generate_value() {
                // Evidence of an old disk stops the receiver on purpose.
                PeerMessage::Handshake(handshake) if handshake.last_seen_version.is_some() => {}
                PeerMessage::Engine(_) => match generator.generate_value() {
                    // So does a second outcome of one transaction.
                    EngineMessage::Outcome { outcome: Outcome::Commit, .. } => {}
                    message => send_peer_frame(&mut cluster, &PeerMessage::Engine(message)),
                },
                message => send_peer_frame(&mut cluster, &message),
            }
            cluster.run_for(MILLISECOND / 2);
        }
        prepared_count += cluster.get_status(RECEIVER).counters.prepare_count - initial_count;
        cluster.apply_fault(Fault::KillServer(SENDER.to_unreplicated_server()));
        cluster.apply_fault(Fault::KillServer(RECEIVER.to_unreplicated_server()));
        cluster.apply_fault(Fault::StartServer(RECEIVER.to_unreplicated_server()));
        cluster.wait_until_connected(RECEIVER.into());
    }
    assert!(prepared_count > 100, "{prepared_count}");
}

#[test]
fn second_outcome_from_a_peer_stops_the_server_and_keeps_the_first() {
    for outcomes in [[Outcome::Abort, Outcome::Commit], [Outcome::Commit, Outcome::Abort]] {
        let (mut cluster, _) = start_populated_cluster(0, false);
        let id = TransactionId { coordinator: SENDER, sequence: 1000 };
        cluster
            .update_state_machine(RECEIVER, |server| {
                let mut log_ends = Vec::new();
                for outcome in outcomes {
                    let message = PeerMessage::Engine(EngineMessage::Outcome { id, outcome });
                    server.handle_peer_frame(SENDER, &encode_value(&message)).unwrap();
                    log_ends.push(server.request_log_flush());
                }
                assert_eq!(log_ends[0], log_ends[1]);
                assert_eq!(
                    server.get_fatal_error(),
                    Some(&FatalError::ConflictingOutcome { peer: SENDER, id })
                );
                assert!(!server.is_serving());
            })
            .unwrap();
    }
}

#[test]
fn replies_to_one_frame_are_bounded_and_the_other_queries_are_refused() {
    const QUERY_COUNT: usize = 20_000;
    let mut cluster = start_cluster(1);
    let node = Node::File(cluster.create_file("/file"));
    let name = b"user.large".to_vec();
    let change = XattrChange::Set(vec![7; MAX_XATTR_VALUE_BYTES]);
    cluster.run_change(Change::ChangeXattr { node, name: name.clone(), change }).unwrap();
    let query = encode_value(&ClientMessage::from_query(
        0,
        Credentials::default(),
        Query::GetXattr { node, name },
    ));
    cluster
        .update_state_machine(ShardId(0), |server| {
            let connection = server.connect_client();
            // Taking the output of the first round makes room for the second.
            for _ in 0..2 {
                server.handle_client_frame(connection, &query.repeat(QUERY_COUNT)).unwrap();
                let mut output = Vec::new();
                while server.take_frame(Destination::Client(connection), &mut output) {}
                let (refusals, replies): (Vec<_>, Vec<_>) = decode_all(&output)
                    .partition(|message| matches!(message, ShardMessage::Refused { .. }));
                assert_eq!((replies.len(), refusals.len()), (256, QUERY_COUNT - 256));
            }
        })
        .unwrap();
}

#[test]
fn renewal_of_too_many_inodes_is_rejected() {
    start_cluster(1)
        .update_state_machine(ShardId(0), |server| {
            let connection = server.connect_client();
            for (inode_count, is_accepted) in
                [(MAX_RENEWAL_INODE_COUNT, true), (MAX_RENEWAL_INODE_COUNT + 1, false)]
            {
                let inodes = vec![InodeId::ROOT; inode_count];
                let query =
                    Query::RenewOpenLeases { shard: ShardId(0), holder: ClientId(1), inodes };
                let frame =
                    encode_value(&ClientMessage::from_query(0, Credentials::default(), query));
                assert_eq!(server.handle_client_frame(connection, &frame).is_ok(), is_accepted);
            }
        })
        .unwrap();
}

#[test]
fn undecodable_peer_frames_are_rejected_and_change_nothing() {
    let (mut cluster, mut generator) = start_populated_cluster(0, true);
    let tree = cluster.read_tree();
    for _ in 0..20_000 {
        let mut frame = generator.generate_bytes();
        frame.truncate(generator.random.usize(1..frame.len()));
        if decode_next::<PeerMessage>(&mut frame.as_slice()).is_err() {
            let result = cluster
                .update_state_machine(RECEIVER, |shard| shard.handle_peer_frame(SENDER, &frame));
            assert!(result.unwrap().is_err());
        }
    }
    cluster.finish_scenario();
    assert_eq!(cluster.read_tree(), tree);
}

#[test]
fn log_records_decode_as_they_were_encoded_or_fail_the_start() {
    let (cluster, mut generator) = start_populated_cluster(0, true);
    let store = &cluster.get_disk(RECEIVER.to_unreplicated_server()).store;
    let config = varve_core::Config {
        shard: RECEIVER,
        shard_count: SERVER_COUNT.into(),
        settings: Default::default(),
    };
    for _ in 0..2000 {
        let record: LogRecord = generator.generate_value();
        let bytes = encode_value(&record);
        assert_eq!(
            decode_all::<LogRecord>(&bytes.repeat(2)).collect::<Vec<_>>(),
            [record.clone(), record]
        );

        let truncated = &bytes[..generator.random.usize(1..bytes.len())];
        assert!(decode_value::<LogRecord>(truncated).is_err());
        let mut replay = Replay::load_checkpoint(config.clone(), store).unwrap();
        assert!(replay.apply_records(truncated, store).is_err());
    }
}

#[test]
fn inapplicable_log_records_fail_the_start_without_a_panic() {
    let (mut cluster, mut generator) = start_populated_cluster(0, true);
    cluster.write_checkpoint(RECEIVER);
    let transactions: Vec<_> =
        cluster.get_audit().iterate_transactions().map(|logged| logged.record.clone()).collect();
    let store = &cluster.get_disk(RECEIVER.to_unreplicated_server()).store;
    let config = varve_core::Config {
        shard: RECEIVER,
        shard_count: SERVER_COUNT.into(),
        settings: Default::default(),
    };
    let mut applied_count = 0;
    let mut rejected_count = 0;
    for _ in list_seeds(20).flat_map(|_| 0..50) {
        let mut replay = Replay::load_checkpoint(config.clone(), store).unwrap();
        for sequence in 1000..1020 {
            let mut transaction = generate_record(&mut generator, &transactions, sequence);
            transaction.header.participants = RECEIVER.into();
            let records = [LogRecord::Transaction(transaction), generator.generate_value()];
            match replay.apply_records(&encode_value(&records), store) {
                Ok(()) => applied_count += 1,
                Err(StartError::UnknownVersion(version)) => {
                    assert_eq!(records[1], LogRecord::ActiveVersion(version.0));
                    break;
                }
                Err(error) => {
                    assert!(matches!(error, StartError::InapplicableRecord { .. }), "{error}");
                    rejected_count += 1;
                    break;
                }
            }
        }
    }
    assert!(applied_count > 100 && rejected_count > 100, "{applied_count}, {rejected_count}");
}

#[test]
fn replay_passes_a_committed_record_that_cannot_be_applied() {
    let (mut cluster, _) = start_populated_cluster(0, true);
    cluster.write_checkpoint(RECEIVER);
    let store = &cluster.get_disk(RECEIVER.to_unreplicated_server()).store;
    let config = varve_core::Config {
        shard: RECEIVER,
        shard_count: SERVER_COUNT.into(),
        settings: Default::default(),
    };
    let mut record = cluster.get_audit().iterate_transactions().next().unwrap().record.clone();
    let file =
        varve_proto::FileHandle { inode: InodeId(1 << 40), kind: varve_proto::FileKind::Regular };
    record.header.id = TransactionId { coordinator: RECEIVER, sequence: 1000 };
    record.header.participants = RECEIVER.into();
    record.steps.truncate(1);
    (record.steps[0].shards, record.steps[0].action) =
        (RECEIVER.into(), varve_core::Action::DropLink { file });
    let mut replay = Replay::load_checkpoint(config, store).unwrap();
    varve_cluster::testing::expect_failure("triage-6", || {
        Ok(replay.apply_records(&encode_value(&LogRecord::Transaction(record)), store)?)
    });
}
