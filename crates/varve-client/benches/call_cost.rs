//! CPU time of the client's own code per call on a cached path, without sockets or TLS.
//!
//! Run it with `cargo bench -p varve-client`. The time of the mock shards is left out.

use std::task::{Context, Waker};
use std::time::{Duration, Instant};
use varve_proto::{ShardId, ShardIncarnation, ShardSet};

use varve_client::engine::{ConnectionId, DriverEvent, Engine, EngineConfig};
use varve_client::proto::codec::{append_encoded, decode_next};
use varve_client::proto::*;
use varve_client::{BootClock, Client};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: usize = 16;
const CALLER_COUNT: usize = 256;
const CALLS_PER_CALLER: usize = 1000;
const RUN_COUNT: usize = 9;
const PERMISSIONS: Permissions = Permissions { mode: 0o755, uid: 0, gid: 0 };

fn answer_query(query: &Query) -> QueryOutput {
    let time = Timestamp(1 << 60);
    match query {
        Query::Lookup { name, .. } => {
            let (inode, shards) =
                (InodeId(name.get_hash() >> 20), ShardSet::from_count(SHARD_COUNT));
            let node = Node::Directory(DirectoryHandle { inode, shards, initial_rank: time.0 });
            QueryOutput::Entry { node, lease: None }
        }
        _ => QueryOutput::Attributes(Attributes {
            node: Node::File(FileHandle { inode: InodeId(1 << 40), kind: FileKind::Regular }),
            permissions: PERMISSIONS,
            link_count: 1,
            size: 0,
            device: 0,
            default_stripe_count: 0,
            hole_bytes: 0,
            has_acl: false,
            access_time: time,
            modify_time: time,
            change_time: time,
            contents: Default::default(),
        }),
    }
}

/// Appends one section to `output`.
fn answer_frame(shard: ShardId, sequence: u64, frame: &[u8], output: &mut Vec<u8>) {
    let attachment = Attachment { incarnation: ShardIncarnation(1), connection: 1 };
    let (header, mut frame) = ChannelHeader::split_frame(frame).unwrap();
    let kind = if header.kind == SectionKind::Open { SectionKind::Opened } else { header.kind };
    ChannelHeader { kind, ..header }.append_encoded(output);
    if kind == SectionKind::Relay {
        return append_encoded(&RelayedRenewal { send_nanoseconds: 0, timers: Vec::new() }, output);
    }
    if kind == SectionKind::Renewal {
        let timer = TimerRenewal { attachment, last_revocation: 0, term_milliseconds: 1000 };
        let renewal = Renewal {
            request: decode_next(&mut frame).unwrap(),
            socket: 0,
            hold_microseconds: 0,
            queue_delay_milliseconds: 0,
            link_delay_milliseconds: 0,
            shards: vec![(shard, Some(timer))],
        };
        append_encoded(&renewal, output);
    }
    let create_update = |tag, grants| ShardMessage::Leased {
        tag: Some(tag),
        update: LeaseUpdate {
            shard,
            attachment,
            sequence,
            last_revocation: 0,
            term_milliseconds: 1000,
            grants,
        },
    };
    while !frame.is_empty() {
        let reply = match decode_next(&mut frame).unwrap() {
            ClientMessage::Change { tag, .. } => {
                let reply = ChangeReply { result: Ok(ChangeOutput::Done), participant_count: 2 };
                ShardMessage::Changed { tag, reply }
            }
            ClientMessage::Query { tag, query, .. } => {
                let result = answer_query(&query);
                if let (Query::Lookup { parent, name, .. }, QueryOutput::Entry { node, .. }) =
                    (&*query, &result)
                {
                    let grants = vec![
                        Grant::Entry {
                            directory: parent.inode,
                            name: name.clone(),
                            node: Some(*node),
                        },
                        Grant::Directory {
                            inode: parent.inode,
                            permissions: PERMISSIONS,
                            xattrs: None,
                            acls: None,
                        },
                    ];
                    append_encoded(&create_update(tag, grants), output);
                }
                ShardMessage::Answered { tag, result: Ok(result) }
            }
            ClientMessage::OpenSession { tag } => {
                ShardMessage::SessionOpened { tag, session: SessionId(1) }
            }
            ClientMessage::Attach { .. } => ShardMessage::Attached(attachment),
            _ => continue,
        };
        append_encoded(&reply, output);
    }
}

/// Returns the time per call.
fn measure_calls(call: &impl AsyncFn(&Client, &str, &str)) -> Duration {
    let engine = Engine::new(EngineConfig::new(SHARD_COUNT, 1), BootClock);
    let client = Client::from_engine(engine.clone());
    let run_caller = async |caller| {
        let directory = format!("/scratch/project-{}/run-{caller:028}", caller % 50);
        let paths: Vec<_> = (0..8).map(|index| format!("{directory}/result-{index:033}")).collect();
        for index in 0..CALLS_PER_CALLER {
            call(&client, &paths[index % 8], &paths[(index + 1) % 8]).await;
        }
    };
    let mut callers: Vec<_> =
        (0..CALLER_COUNT).map(|caller| Box::pin(run_caller(caller))).collect();
    let mut connections = Vec::<ConnectionId>::new();
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    let (start, mut shard_time) = (Instant::now(), Duration::ZERO);
    let mut frame_count = 0;
    while !callers.is_empty() {
        let mut context = Context::from_waker(Waker::noop());
        callers.retain_mut(|caller| caller.as_mut().poll(&mut context).is_pending());
        while let Some(DriverEvent::Connect(connection)) = engine.pop_event() {
            engine.handle_connected(connection, Waker::noop().clone());
            connections.push(connection);
        }
        for &connection in &connections {
            while engine.take_frame(connection, &mut request) {
                let shard_start = Instant::now();
                frame_count += 1;
                answer_frame(
                    connection.server.to_unreplicated_shard(),
                    frame_count,
                    &request,
                    &mut reply,
                );
                shard_time += shard_start.elapsed();
                engine.handle_frame(connection, &reply).unwrap();
                request.clear();
                reply.clear();
            }
        }
    }
    (start.elapsed() - shard_time) / (CALLER_COUNT * CALLS_PER_CALLER) as u32
}

fn report_calls(name: &str, call: impl AsyncFn(&Client, &str, &str)) {
    let mut times: Vec<_> = (0..RUN_COUNT).map(|_| measure_calls(&call)).collect();
    times.sort();
    let [best, median, worst] = [0, RUN_COUNT / 2, RUN_COUNT - 1].map(|index| times[index]);
    println!("{name:8}best {best:?}, median {median:?}, worst {worst:?}");
}

fn main() {
    report_calls("stat", async |client, path, _| _ = client.stat(path).await.unwrap());
    report_calls("unlink", async |client, path, _| _ = client.unlink(path).await.unwrap());
    report_calls("rename", async |client, source, target| {
        client.rename(source, target).await.unwrap();
    });
}
