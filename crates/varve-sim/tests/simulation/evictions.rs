//! An administrator evicts client 0. The open lease term is the default, so no test can wait for it.

use std::rc::Rc;
use std::time::Duration;

use varve_client::{Error, File};
use varve_cluster::testing::expect_failure;
use varve_proto::{
    DataServerId, Errno, LockClass, LockMode, LockRequest, MetadataServerId, ShardId,
};
use varve_sim::{
    Cluster, ClusterConfig, DataFault, EVICTION_SEED_OFFSETS, FIRST_FILE_SEED, FIRST_INLINE_SEED,
    FIRST_MIRROR_SEED, FIRST_SNAPSHOT_SEED, Fault, Machine,
};

use crate::file_support::{check_seeds, create_config, open_on_both_clients, read_bytes};
use crate::support::{MILLISECOND, SECOND, build_create, build_mkdir, create_name, get_machine};

const EVICTION_TIME: Duration = Duration::from_secs(2);
const LOCK: LockRequest = LockRequest {
    class: LockClass::Flock,
    owner: 1,
    pid: 1,
    start: 0,
    end: u64::MAX,
    mode: Some(LockMode::Exclusive),
};

/// Returns a file with the committed bytes `first`, which client 0 has locked, read and overwritten in its buffer.
fn lock_and_buffer(replica_count: usize) -> (Cluster, [Rc<File>; 2]) {
    let config = ClusterConfig { server_count: 4, replica_count, ..create_config(1, 1, 1) };
    let mut cluster = Cluster::start_cluster(config);
    cluster.run_for(20 * SECOND);
    cluster
        .run_task(0, async |client| client.create_and_open("/file", 0o666).await?.close().await)
        .unwrap();
    let files = open_on_both_clients(&mut cluster);
    let file = files[0].clone();
    cluster.run_task(0, async move |_| {
        file.set_lock(LOCK).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(file.read_at(0, 5).await.unwrap(), "first");
        file.write_at(5, b"+late").await.unwrap();
    });
    (cluster, files)
}

fn get_shard(files: &[Rc<File>]) -> ShardId {
    files[0].get_handle().inode.get_owner_shard()
}

/// Evicts client 0 through one server that does not lead the file's shard.
fn evict_client(cluster: &mut Cluster, files: &[Rc<File>]) {
    let leader = cluster.find_leader(get_shard(files)).unwrap();
    assert!(cluster.evict_client(MetadataServerId((leader.0 + 1) % 4), cluster.get_client_id(0)));
}

fn set_metadata_links_blocked(cluster: &mut Cluster, is_blocked: bool) {
    for server in (0..4).map(get_machine) {
        for (source, destination) in [(Machine::Client(0), server), (server, Machine::Client(0))] {
            cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
        }
    }
}

/// Returns how long client 1 takes to lock the file without blocking, and to replace its contents.
fn take_over_file(cluster: &mut Cluster, files: &[Rc<File>]) -> Duration {
    let (file, start_time) = (files[1].clone(), cluster.get_time());
    cluster.run_task(1, async move |_| {
        file.set_lock(LOCK).await.unwrap();
        file.write_at(0, b"other").await.unwrap();
        assert_eq!(file.sync().await, Err(Errno::EIO.into()));
        file.sync().await.unwrap();
    });
    cluster.get_time() - start_time
}

fn check_calls_fail(cluster: &mut Cluster, files: &[Rc<File>]) {
    let file = files[0].clone();
    cluster.run_task(0, async move |client| {
        let error = client
            .mkdir("/late", 0o755, varve_proto::LayoutRequest::Servers(ShardId(0).into()))
            .await
            .unwrap_err();
        assert!(error.is_eviction() && !error.is_retryable(), "{error}");
        assert_eq!(error.to_errno(), Errno::EIO);
        assert!(client.stat("/file").await.unwrap_err().is_eviction());
        assert_eq!(file.sync().await, Err(Errno::ESTALE.into()));
        assert_eq!(file.read_at(0, 10).await, Err(Errno::ESTALE.into()));
        assert_eq!(file.write_at(0, b"x").await, Err(Errno::ESTALE.into()));
    });
    cluster.run_for(5 * SECOND);
    assert_eq!(
        cluster.run_task(1, async |client| client.stat("/late").await.err()),
        Some(Errno::ENOENT.into())
    );
}

#[test]
fn seeds_with_evictions_pass() {
    for first_seed in [FIRST_FILE_SEED, FIRST_MIRROR_SEED, FIRST_INLINE_SEED, FIRST_SNAPSHOT_SEED] {
        check_seeds(first_seed + EVICTION_SEED_OFFSETS.start, 50, &["evicted_node_got_error"]);
    }
}

#[test]
fn waiting_calls_continue_within_two_seconds_and_the_holder_is_listed_until_then() {
    for (replica_count, delay) in
        [1, 3].into_iter().flat_map(|it| [(it, 1200), (it, 1700), (it, 2150)])
    {
        let (mut cluster, files) = lock_and_buffer(replica_count);
        cluster.apply_fault(Fault::PauseClient(0));
        let (reader, locker) = (files[1].clone(), files[1].clone());
        let read = cluster.spawn_task(1, async move |_| reader.read_at(0, 10).await.unwrap());
        let stat = cluster.spawn_task(1, async |client| client.stat("/file").await.unwrap().size);
        let lock = cluster
            .spawn_task(1, async move |_| locker.wait_for_lock(LOCK, std::future::pending()).await);
        cluster.run_for(10 * SECOND + delay * MILLISECOND);
        let list_holdings = |cluster: &mut Cluster| {
            cluster
                .update_state_machine(get_shard(&files), |shard| shard.list_holdings())
                .unwrap()
                .0
                .0
        };
        let holder = cluster.get_client_id(0);
        let holdings = list_holdings(&mut cluster).remove(&holder).unwrap();
        assert_eq!((holdings.locks.count, holdings.exclusive_leases.count), (1, 1));
        assert_eq!(
            holdings.waiters,
            [(cluster.get_client_id(1), files[0].get_handle().inode)].into()
        );

        evict_client(&mut cluster, &files);
        assert!(cluster.run_until(EVICTION_TIME, |_| read.is_finished()
            && stat.is_finished()
            && lock.is_finished()));
        assert_eq!((cluster.finish_task(&read), cluster.finish_task(&stat)), ("first".into(), 5));
        assert_eq!(cluster.finish_task(&lock), Ok(()));
        assert!(!list_holdings(&mut cluster).contains_key(&holder));
        cluster.apply_fault(Fault::ResumeClient(0));
        check_calls_fail(&mut cluster, &files);
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    }
}

#[test]
fn client_that_is_cut_off_reads_no_stale_bytes_and_its_flush_changes_nothing() {
    let (mut cluster, files) = lock_and_buffer(3);
    set_metadata_links_blocked(&mut cluster, true);
    evict_client(&mut cluster, &files);
    cluster.run_for(10 * MILLISECOND);
    assert!(take_over_file(&mut cluster, &files) < EVICTION_TIME);
    // The data server has not learned of the eviction.
    let (reader, writer) = (files[0].clone(), files[0].clone());
    let read = cluster.spawn_task(0, async move |_| reader.read_at(0, 5).await);
    let write = cluster.spawn_task(0, async move |_| {
        writer.write_at(0, b"stale").await?;
        writer.sync().await
    });
    cluster.run_for(10 * SECOND);
    set_metadata_links_blocked(&mut cluster, false);
    assert!(cluster.finish_task(&read).is_err() && cluster.finish_task(&write).is_err());
    cluster.run_for(5 * SECOND);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"other");
}

#[test]
fn data_server_refuses_the_overwrite_of_a_file_that_nobody_has_used_since() {
    let (mut cluster, files) = lock_and_buffer(1);
    let file = files[0].clone();
    cluster.run_task(0, async move |_| {
        file.sync().await.unwrap();
        file.write_at(0, b"stale").await.unwrap();
    });
    set_metadata_links_blocked(&mut cluster, true);
    evict_client(&mut cluster, &files);
    let eviction = DataFault::EvictClient(cluster.get_client_id(0));
    cluster.apply_fault(Fault::DataServer(DataServerId(0), eviction));
    cluster.run_for(10 * SECOND);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+late");
}

#[test]
fn write_after_an_eviction_is_refused_by_a_data_server_that_has_missed_it() {
    let (mut cluster, files) = lock_and_buffer(1);
    let (file, writer) = (files[0].clone(), files[0].clone());
    cluster.run_task(0, async move |_| {
        // Only the first overwrite under a lease needs the shard.
        file.write_at(0, b"first").await.unwrap();
        file.sync().await.unwrap();
    });
    set_metadata_links_blocked(&mut cluster, true);
    evict_client(&mut cluster, &files);
    cluster.run_for(EVICTION_TIME);
    let write = cluster.spawn_task(0, async move |_| {
        writer.write_at(0, b"stale").await?;
        writer.sync().await
    });
    cluster.run_for(10 * SECOND);
    let bytes = read_bytes(&mut cluster, &files, 1);
    set_metadata_links_blocked(&mut cluster, false);
    assert!(cluster.finish_task(&write).is_err());
    expect_failure("evicted-write", || {
        anyhow::ensure!(bytes == b"first+late", "the file has {}", bytes.escape_ascii());
        Ok(())
    });
}

#[test]
fn eviction_outlasts_a_failover_and_a_power_loss() {
    for is_power_lost in [false, true] {
        let (mut cluster, files) = lock_and_buffer(3);
        cluster.apply_fault(Fault::PauseClient(0));
        evict_client(&mut cluster, &files);
        cluster.run_for(10 * MILLISECOND);
        if is_power_lost {
            let servers = cluster.get_all_servers();
            servers.iter().for_each(|server| cluster.apply_fault(Fault::CutPower(server)));
            servers.iter().for_each(|server| cluster.apply_fault(Fault::StartServer(server)));
        } else {
            cluster.apply_fault(Fault::KillServer(cluster.find_leader(get_shard(&files)).unwrap()));
        }
        assert!(take_over_file(&mut cluster, &files) < 10 * SECOND);
        cluster.apply_fault(Fault::ResumeClient(0));
        check_calls_fail(&mut cluster, &files);
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"other");
    }
}

#[test]
fn server_that_was_down_during_an_eviction_refuses_the_clients_first_request() {
    let (mut cluster, files) = lock_and_buffer(1);
    let server = get_shard(&files).to_unreplicated_server();
    cluster.apply_fault(Fault::PauseClient(0));
    cluster.apply_fault(Fault::KillServer(server));
    evict_client(&mut cluster, &files);
    // No other server can tell the client.
    set_metadata_links_blocked(&mut cluster, true);
    for (source, destination) in [
        (Machine::Client(0), Machine::Server(server)),
        (Machine::Server(server), Machine::Client(0)),
    ] {
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: false });
    }
    cluster.apply_fault(Fault::ResumeClient(0));
    let file = files[0].clone();
    let sync = cluster.spawn_task(0, async move |_| file.sync().await);
    cluster.run_for(3 * SECOND);
    cluster.apply_fault(Fault::StartServer(server));
    assert!(cluster.finish_task(&sync).is_err());
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
}

#[test]
fn change_that_waits_in_a_shard_is_not_applied_after_the_eviction() {
    let mut cluster = Cluster::start_cluster(ClusterConfig::new(2, 1));
    let directory = cluster.run_task(1, async |client| {
        client.change(build_mkdir(client.get_root(), "directory", &[0])).await.unwrap();
        client.resolve_directory("/directory").await.unwrap()
    });
    cluster.run_for(5 * SECOND);
    let look_up =
        async move |client: varve_client::Client| client.stat("/directory/file").await.err();
    assert_eq!(cluster.run_task(1, look_up), Some(Errno::ENOENT.into()));
    // The create waits for the lease of client 1 on the absent name.
    cluster.apply_fault(Fault::PauseClient(1));
    let create = build_create(directory, create_name("file"));
    let create = cluster.spawn_task(0, async move |client| client.change(create).await);
    assert!(!cluster.run_until(100 * MILLISECOND, |_| create.is_finished()));
    assert!(cluster.evict_client(MetadataServerId(0), cluster.get_client_id(0)));
    assert!(matches!(cluster.finish_task(&create), Err(Error::OutcomeUnknown { .. })));
    cluster.apply_fault(Fault::ResumeClient(1));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.run_task(1, look_up), Some(Errno::ENOENT.into()));
}

#[test]
fn write_that_waits_for_a_layout_blames_the_eviction() {
    let config = ClusterConfig { server_count: 4, ..create_config(1, 1, 1) };
    let mut cluster = Cluster::start_cluster(config);
    let (source, destination) = (Machine::DataServer(DataServerId(0)), Machine::Client(0));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    let files = cluster.run_task(0, async |client| {
        client.create("/file", 0o666).await.unwrap();
        let file =
            client.with_timeout(None).open("/file", varve_client::OpenOptions::READ_WRITE).await;
        [Rc::new(file.unwrap())]
    });
    let file = files[0].clone();
    let write = cluster.spawn_task(0, async move |_| file.write_at(0, &[1; 1 << 16]).await);
    cluster.run_for(5 * SECOND);
    evict_client(&mut cluster, &files);
    let error = cluster.finish_task(&write).unwrap_err();
    assert!(!error.is_retryable() && error.to_string().contains("evicted"), "{error}");
}
