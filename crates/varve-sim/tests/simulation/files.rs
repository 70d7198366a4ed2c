//! File contents: the quick seeded set, and a scenario for each bug that the seeds have found.

use std::rc::Rc;
use std::time::Duration;

use varve_client::{Error, File, OpenOptions};
use varve_proto::{
    DataServerId, Errno, LockClass, LockMode, LockRequest, STRIPE_UNIT_BYTES, Space,
};
use varve_sim::{Cluster, ClusterConfig, DataFault, FIRST_FILE_SEED, Fault, Machine, Task};

use crate::file_support::{OPEN_LEASE_TERM, check_seeds, open_shared_file, read_bytes};
use crate::support::{MILLISECOND, SECOND};

/// About 350 of these seeds have no fault that may leave orphans, and so check reclamation.
const SEED_COUNT: u64 = 1450;

const EXPECTED_MARKS: &[&str] = &[
    "data_server_crashed_inside_an_operation",
    "lease_holder_unresponsive",
    "lock_taken_from_unresponsive_node",
    "sync_reported_foreign_loss",
    "unresponsive_node_got_estale",
    "write_got_enospc",
];

#[test]
fn quick_file_seeds_pass() {
    check_seeds(FIRST_FILE_SEED, SEED_COUNT, EXPECTED_MARKS);
}

fn block_data_link(cluster: &mut Cluster, client: usize, is_blocked: bool) {
    let source = Machine::Client(client);
    cluster.apply_fault(Fault::SetLinkBlocked {
        source,
        destination: Machine::DataServer(DataServerId(0)),
        is_blocked,
    });
}

/// Makes the file write-shared with appends.
fn append_alternately(cluster: &mut Cluster, files: &[Rc<File>], bytes: &'static [u8]) {
    for client in [0, 1, 0, 1] {
        let file = files[client].clone();
        cluster.run_task(client, async move |_| file.append(bytes).await.unwrap());
    }
}

/// Returns an append of client 0 whose bytes are delayed until its reservation has expired.
fn start_expired_append(cluster: &mut Cluster, files: &[Rc<File>]) -> Task<Result<u64, Error>> {
    append_alternately(cluster, files, b"line");
    block_data_link(cluster, 0, true);
    let file = files[0].clone();
    // Other clients would finish a shorter one.
    let bytes = [1; varve_proto::MAX_STORED_APPEND_BYTES + 1];
    let append = cluster.spawn_task(0, async move |_| file.append(&bytes).await);
    cluster.run_for(OPEN_LEASE_TERM + SECOND);
    append
}

fn check_append_is_retryable(cluster: &mut Cluster, append: &Task<Result<u64, Error>>) {
    block_data_link(cluster, 0, false);
    let error = cluster.finish_task(append).unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[test]
fn expired_append_does_not_take_an_aborted_lease_for_a_truncation() {
    let (mut cluster, files) = open_shared_file();
    let set_free_space = |free| Fault::DataServer(DataServerId(0), DataFault::SetFreeSpace(free));
    // Without a grant, the append would take the exclusive lease instead of a range.
    let append = start_expired_append(&mut cluster, &files);
    for _ in 0..4 {
        cluster.apply_fault(set_free_space(Some(Space::ZERO)));
        cluster.run_for(SECOND);
    }
    let [_, other_file] = files;
    cluster.run_task(1, async move |client| {
        let error = other_file.write_at(STRIPE_UNIT_BYTES, b"refused").await.unwrap_err();
        assert_eq!(error, Errno::ENOSPC);
        other_file.sync().await.unwrap();
        other_file.read_at(0, 1).await.unwrap();
        let state = client.get_file_state(other_file.get_handle().inode, 0).await.unwrap();
        assert!(
            state.data.unwrap().lease.aborted_generation.is_some(),
            "the lease was not aborted"
        );
    });
    cluster.apply_fault(set_free_space(None));
    cluster.run_for(100 * MILLISECOND);
    check_append_is_retryable(&mut cluster, &append);
}

#[test]
fn expired_append_does_not_take_a_failed_write_through_for_a_truncation() {
    let (mut cluster, files) = open_shared_file();
    let append = start_expired_append(&mut cluster, &files);
    let [_, other_file] = files;
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetFull(true)));
    // This write exceeds its grant, so its failure aborts the lease.
    cluster.run_task(1, async move |_| {
        let result = other_file.append(&vec![1; 33 << 20]).await;
        assert_eq!(result.unwrap_err(), Errno::ENOSPC);
    });
    cluster.run_for(100 * MILLISECOND);
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetFull(false)));
    check_append_is_retryable(&mut cluster, &append);
}

#[test]
fn appends_of_two_clients_outlast_a_long_outage_of_their_data_server() {
    let (mut cluster, files) = open_shared_file();
    append_alternately(&mut cluster, &files, b"-");
    let crash = DataFault::Crash { loses_power: true, downtime: 4 * OPEN_LEASE_TERM };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
    let appends = [0, 1].map(|client| {
        let file = files[client].clone();
        cluster.spawn_task(client, async move |_| {
            for _ in 0..2 {
                file.append(b"+").await.unwrap();
            }
        })
    });
    appends.iter().for_each(|append| cluster.finish_task(append));
    let [file, _] = files;
    let bytes = cluster.run_task(0, async move |_| file.read_at(0, 100).await.unwrap());
    assert_eq!(bytes, b"first----++++"[..]);
}

/// Starts to overwrite and sync the five bytes.
fn start_write(
    cluster: &mut Cluster,
    files: &[Rc<File>],
    client: usize,
    data: [u8; 5],
) -> Task<()> {
    let file = files[client].clone();
    cluster.spawn_task(client, async move |_| {
        file.write_at(0, &data).await.unwrap();
        file.sync().await.unwrap();
    })
}

fn write_bytes(cluster: &mut Cluster, files: &[Rc<File>], client: usize, data: [u8; 5]) {
    let task = start_write(cluster, files, client, data);
    cluster.finish_task(&task);
}

#[test]
fn shared_write_that_is_resent_after_a_restart_is_applied_once() {
    let (mut cluster, files) = open_shared_file();
    // Client 0 knows the latest write, so the primary applies its next one at the first attempt.
    for client in [0, 1, 0, 1, 0] {
        write_bytes(&mut cluster, &files, client, *b"share");
    }
    let block_replies = |is_blocked| Fault::SetLinkBlocked {
        source: Machine::DataServer(DataServerId(0)),
        destination: Machine::Client(0),
        is_blocked,
    };
    cluster.apply_fault(block_replies(true));
    let older_write = start_write(&mut cluster, &files, 0, *b"older");
    cluster.run_for(20 * MILLISECOND);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"older");
    write_bytes(&mut cluster, &files, 1, *b"newer");
    assert!(!older_write.is_finished());
    let crash = DataFault::Crash { loses_power: true, downtime: Duration::ZERO };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
    // The client gives up its connection, and with it the reply.
    cluster.run_for(10 * SECOND);
    cluster.apply_fault(block_replies(false));
    cluster.finish_task(&older_write);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"newer");
}

#[test]
fn slow_write_from_a_broken_connection_does_not_replace_a_later_one() {
    let (mut cluster, files) = open_shared_file();
    write_bytes(&mut cluster, &files, 0, *b"lease");
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetDiskLatency(2 * SECOND)));
    let older_write = start_write(&mut cluster, &files, 0, *b"older");
    cluster.run_for(20 * MILLISECOND);
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetDiskLatency(MILLISECOND)));
    cluster.apply_fault(Fault::BreakConnections(
        Machine::Client(0),
        Machine::DataServer(DataServerId(0)),
    ));
    cluster.finish_task(&older_write);
    write_bytes(&mut cluster, &files, 0, *b"newer");
    cluster.run_for(5 * SECOND);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"newer");
}

#[test]
fn pause_of_the_owner_shard_does_not_evict_a_writer() {
    let (mut cluster, files) = open_shared_file();
    let file = files[0].clone();
    let owner_shard = file.get_handle().inode.get_owner_shard();
    cluster.run_task(0, async move |_| file.write_at(0, b"extended").await.unwrap());
    let block_writer = |is_blocked| Fault::SetLinkBlocked {
        source: Machine::Client(0),
        destination: Machine::Server(owner_shard.to_unreplicated_server()),
        is_blocked,
    };
    cluster.apply_fault(Fault::PauseServer(owner_shard.to_unreplicated_server()));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    // The reader reaches the owner shard before the writer's renewal does.
    cluster.apply_fault(block_writer(true));
    cluster.apply_fault(Fault::ResumeServer(owner_shard.to_unreplicated_server()));
    let file = files[1].clone();
    let read = cluster.spawn_task(1, async move |_| file.read_at(0, 10).await.unwrap());
    cluster.run_for(SECOND);
    cluster.apply_fault(block_writer(false));
    assert_eq!(cluster.finish_task(&read), b"extended"[..]);
}

#[test]
fn unlock_does_not_hide_that_the_lock_was_taken() {
    let (mut cluster, [unresponsive_file, other_file]) = open_shared_file();
    let mode = Some(LockMode::Exclusive);
    let request =
        LockRequest { class: LockClass::Flock, owner: 1, pid: 1, start: 0, end: u64::MAX, mode };
    let file = unresponsive_file.clone();
    cluster.run_task(0, async move |_| file.set_lock(request).await.unwrap());
    cluster.apply_fault(Fault::PauseClient(0));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    cluster.run_task(1, async move |_| other_file.set_lock(request).await.unwrap());
    cluster.apply_fault(Fault::ResumeClient(0));
    cluster.run_task(0, async move |_| {
        unresponsive_file.set_lock(LockRequest { mode: None, ..request }).await.unwrap();
        assert_eq!(unresponsive_file.write_at(0, b"late").await, Err(Errno::ESTALE.into()));
    });
}

#[test]
fn files_of_a_dead_data_server_fill_only_their_share_of_the_buffers() {
    const MIB: usize = 1 << 20;
    let config = ClusterConfig { data_server_count: 2, ..ClusterConfig::new(1, 1) };
    let mut cluster = Cluster::start_cluster(config);
    let files = cluster.run_task(0, async |client| {
        let mut files = Vec::new();
        for index in 0..200 {
            files.push(client.create_and_open(format!("/{index}"), 0o644).await.unwrap());
        }
        // The grants grow to a multiple of this, so that memory is the only limit.
        files.pop().unwrap().append(&vec![1; 200 * MIB]).await.unwrap();
        files
    });
    let crash = DataFault::Crash { loses_power: false, downtime: 1000 * SECOND };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
    cluster.run_for(SECOND / 2);
    cluster.run_task(0, async move |client| {
        let contents = vec![2; 2 * MIB];
        let buffered_files = files.iter().take_while(|it| it.try_write_at(0, &contents).unwrap());
        assert_eq!(buffered_files.count(), 156, "512 MiB, with each buffer's overhead");
        let file = client.create_and_open("/new", 0o644).await.unwrap();
        file.write_at(0, &contents).await.unwrap();
        file.sync().await.unwrap();
        assert!(file.read_at(0, 3 * MIB).await.unwrap() == contents);
    });
}

#[test]
fn buffered_write_outlasts_a_close_while_another_program_has_its_space() {
    let (mut cluster, _) = open_shared_file();
    cluster.run_for(2 * SECOND);
    let file = cluster.run_task(0, async |client| {
        let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
        file.write_at(STRIPE_UNIT_BYTES, b"kept").await.unwrap();
        file
    });
    let set_full = |is_full| Fault::DataServer(DataServerId(0), DataFault::SetFull(is_full));
    cluster.apply_fault(set_full(true));
    cluster.run_task(0, async move |_| {
        assert_eq!(file.sync().await.unwrap_err(), Errno::ENOSPC);
        assert_eq!(file.append(b"refused").await.unwrap_err(), Errno::ENOSPC);
        assert_eq!(file.truncate(2).await.unwrap_err(), Errno::ENOSPC);
        assert_eq!(file.close().await.unwrap_err(), Errno::ENOSPC);
    });
    cluster.run_for(2 * OPEN_LEASE_TERM);
    cluster.apply_fault(set_full(false));
    let bytes = cluster.run_task(1, async |client| {
        let file = client.open("/file", OpenOptions::READ).await.unwrap();
        file.read_at(STRIPE_UNIT_BYTES, 100).await.unwrap()
    });
    assert_eq!(bytes, b"kept"[..]);
}

#[test]
fn read_beside_appends_returns_an_extending_write_whole() {
    let (mut cluster, files) = open_shared_file();
    append_alternately(&mut cluster, &files, b"a");
    // The write is reserved and reaches the data server, but its size is not committed.
    block_data_link(&mut cluster, 0, true);
    let [writer, reader] = files;
    let _write = cluster.spawn_task(0, async move |_| writer.write_at(8, b"PPPP").await);
    cluster.run_for(20 * MILLISECOND);
    for destination in cluster.get_all_servers().iter().map(Machine::Server) {
        let source = Machine::Client(0);
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    }
    block_data_link(&mut cluster, 0, false);
    cluster.run_for(20 * MILLISECOND);
    let bytes = cluster.run_task(1, async move |_| reader.read_at(8, 100).await.unwrap());
    assert_eq!(bytes, b"PPPP"[..]);
}

#[test]
fn delayed_append_does_not_replace_a_write_at_the_end_of_the_file() {
    let (mut cluster, files) = open_shared_file();
    for index in [0, 1, 0, 1] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.append(b".").await.unwrap());
    }
    let (source, destination) = (Machine::Client(0), Machine::DataServer(DataServerId(0)));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: MILLISECOND * 200 });
    let [appender, writer] = files.clone();
    let append = cluster.spawn_task(0, async move |_| appender.append(b"A").await.unwrap());
    cluster.run_for(MILLISECOND * 50);
    cluster.run_task(1, async move |_| writer.write_at(9, b"B").await.unwrap());
    assert_eq!(cluster.finish_task(&append), 9);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first....B");
}
