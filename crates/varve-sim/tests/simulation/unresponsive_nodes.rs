//! What other clients may do with an unresponsive client's file, and what that client may do afterwards.

use std::rc::Rc;

use varve_client::{Client, File, OpenOptions};
use varve_core::Settings;
use varve_host::HostSettings;
use varve_proto::{
    ContentState, DataServerId, DirectoryHandle, Errno, LayoutRequest, Name, NewFile, ShardId,
    ShardSet,
};
use varve_sim::{Cluster, DataFault, Fault, Machine};

use crate::file_support::{OPEN_LEASE_TERM, create_config, open_shared_file, read_bytes};
use crate::support::{MILLISECOND, SECOND};

/// Returns a file with the committed bytes `first`, and client 0's buffered append `+1`.
fn buffer_append() -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = open_shared_file();
    cluster.run_for(2 * OPEN_LEASE_TERM);
    let file = files[0].clone();
    cluster.run_task(0, async move |_| {
        file.append(b"+1").await.unwrap();
    });
    (cluster, files)
}

fn get_size(cluster: &mut Cluster) -> u64 {
    cluster.run_task(1, async |client| client.stat("/file").await.unwrap().size)
}

#[test]
fn reads_wait_for_a_writer_that_is_paused_for_less_than_the_term() {
    let (mut cluster, files) = buffer_append();
    let inode = files[0].get_handle().inode;
    cluster.apply_fault(Fault::PauseClient(0));
    let file = files[1].clone();
    let read = cluster.spawn_task(1, async move |_| file.read_at(0, 10).await.unwrap());
    let stat = cluster.spawn_task(1, async |client| client.stat("/file").await.unwrap().size);
    assert!(!cluster.run_until(OPEN_LEASE_TERM, |_| read.is_finished() || stat.is_finished()));
    let [awaited_client] = &cluster.get_status(inode.get_owner_shard()).awaited_clients[..] else {
        panic!("the status must list one client")
    };
    assert_eq!(awaited_client.inodes, [inode]);
    let start_time = cluster.get_time();
    cluster.run_task(1, async |client| {
        let lookup =
            client.lookup_with_attributes_at(client.get_root(), Name::new("file").unwrap());
        assert_eq!(lookup.await.unwrap().1.unwrap().contents, ContentState::Provisional);
    });
    assert!(cluster.get_time() - start_time < 50 * MILLISECOND);
    cluster.apply_fault(Fault::ResumeClient(0));
    assert_eq!((cluster.finish_task(&read), cluster.finish_task(&stat)), ("first+1".into(), 7));
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_status(inode.get_owner_shard()).awaited_clients, []);
}

#[test]
fn reads_do_not_wait_for_a_writer_that_was_idle_before_its_death() {
    let (mut cluster, files) = buffer_append();
    cluster.run_for(7 * SECOND);
    cluster.apply_fault(Fault::RestartClient(0));
    let start_time = cluster.get_time();
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
    assert!(cluster.get_time() - start_time < 50 * MILLISECOND);
}

#[test]
fn reads_of_a_paused_writers_file_wait_for_one_term_and_do_not_evict_it() {
    let (mut cluster, files) = buffer_append();
    cluster.apply_fault(Fault::PauseClient(0));
    let start_time = cluster.get_time();
    assert_eq!(get_size(&mut cluster), 5);
    let duration = cluster.get_time() - start_time;
    assert!((OPEN_LEASE_TERM..OPEN_LEASE_TERM + 2 * SECOND).contains(&duration), "{duration:?}");
    for _ in 0..4 {
        let start_time = cluster.get_time();
        for _ in 0..10 {
            assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
            assert_eq!(get_size(&mut cluster), 5);
        }
        assert!(cluster.get_time() - start_time < 1500 * MILLISECOND);
        cluster.run_for(OPEN_LEASE_TERM);
    }
    cluster.apply_fault(Fault::ResumeClient(0));
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.append(b"+2").await.unwrap());
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1+2");
}

#[test]
fn first_write_after_a_pause_is_visible_when_it_returns() {
    let (mut cluster, files) = buffer_append();
    let owner_shard = cluster.find_leader(files[0].get_handle().inode.get_owner_shard()).unwrap();
    cluster.apply_fault(Fault::PauseClient(0));
    assert_eq!(get_size(&mut cluster), 5);
    let (source, destination) = (Machine::Client(0), Machine::Server(owner_shard));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: SECOND / 5 });
    cluster.apply_fault(Fault::ResumeClient(0));
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.append(b"+2").await.unwrap());
    assert_eq!(get_size(&mut cluster), 9);
}

#[test]
fn first_write_after_a_pause_is_visible_with_a_short_lease_term() {
    let mut config = create_config(1, 1, 1);
    config.settings = Settings::from_lease_term(SECOND / 2);
    config.settings.open_lease_term = OPEN_LEASE_TERM;
    config.host_settings = HostSettings::from_lease_term(SECOND / 2);
    let mut cluster = Cluster::start_cluster(config);
    let file = cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.append(b"first").await.unwrap();
        file.sync().await.unwrap();
        Rc::new(file)
    });
    let owner_shard = cluster.find_leader(file.get_handle().inode.get_owner_shard()).unwrap();
    cluster.apply_fault(Fault::PauseClient(0));
    assert_eq!(get_size(&mut cluster), 5);
    let (source, destination) = (Machine::Client(0), Machine::Server(owner_shard));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: SECOND / 5 });
    cluster.apply_fault(Fault::ResumeClient(0));
    let writer = file.clone();
    cluster.run_task(0, async move |_| writer.append(b"+1").await.unwrap());
    assert_eq!(get_size(&mut cluster), 7);
}

#[test]
fn read_includes_a_commit_that_arrives_during_the_recall_timeout() {
    let (mut cluster, files) = buffer_append();
    let owner_shard = cluster.find_leader(files[0].get_handle().inode.get_owner_shard()).unwrap();
    let (source, destination) = (Machine::Server(owner_shard), Machine::Client(0));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    let [writer, reader] = files.clone();
    let read = cluster.spawn_task(1, async move |_| reader.read_at(0, 10).await.unwrap());
    cluster.run_for(50 * MILLISECOND);
    let _sync = cluster.spawn_task(0, async move |_| writer.sync().await);
    assert!(!cluster.run_until(SECOND / 2, |_| read.is_finished()));
    assert_eq!(cluster.finish_task(&read), b"first+1"[..]);
}

#[test]
fn holder_with_a_slow_flush_is_not_unresponsive() {
    let (mut cluster, files) = buffer_append();
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetDiskLatency(4 * SECOND)));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
}

#[test]
fn pause_of_the_owner_shard_does_not_make_a_holder_unresponsive() {
    let (mut cluster, files) = buffer_append();
    let owner_shard = cluster.find_leader(files[0].get_handle().inode.get_owner_shard()).unwrap();
    let (source, destination) = (Machine::Client(0), Machine::Server(owner_shard));
    let block_reports = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
    cluster.apply_fault(block_reports(true));
    let stat = cluster.spawn_task(1, async |client| client.stat("/file").await.unwrap().size);
    cluster.run_for(50 * MILLISECOND);
    // The owner shard reads the report just after it has run its timers.
    cluster.apply_fault(Fault::PauseServer(owner_shard));
    cluster.run_for(1900 * MILLISECOND);
    cluster.apply_fault(Fault::ResumeServer(owner_shard));
    cluster.run_for(50 * MILLISECOND);
    cluster.apply_fault(block_reports(false));
    assert_eq!(cluster.finish_task(&stat), 7);
}

#[test]
fn backlog_of_the_owner_shard_does_not_make_a_holder_unresponsive() {
    let (mut cluster, files) = buffer_append();
    let owner_shard = cluster.find_leader(files[0].get_handle().inode.get_owner_shard()).unwrap();
    cluster.apply_fault(Fault::SetDiskLatency(owner_shard, 3 * SECOND));
    cluster.apply_fault(Fault::RequestCheckpoint(owner_shard));
    // The recall cannot be sent until this commit is durable.
    let file = files[0].clone();
    let _sync = cluster.spawn_task(0, async move |_| file.sync().await.unwrap());
    cluster.run_for(50 * MILLISECOND);
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.append(b"+2").await.unwrap());
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1+2");
}

#[test]
fn writer_waits_in_open_and_the_evicted_client_fails_only_if_it_lost_writes() {
    for is_synced in [true, false] {
        let (mut cluster, files) = buffer_append();
        if is_synced {
            let file = files[0].clone();
            cluster.run_task(0, async move |_| file.sync().await.unwrap());
        }
        cluster.apply_fault(Fault::PauseClient(0));
        let file = cluster
            .run_task(1, async |client| client.open("/file", OpenOptions::WRITE).await.unwrap());
        let start_time = cluster.get_time();
        cluster.run_task(1, async move |_| {
            file.append(b"!").await.unwrap();
            file.close().await.unwrap();
        });
        assert!(cluster.get_time() - start_time < SECOND / 5);
        cluster.apply_fault(Fault::ResumeClient(0));
        let file = files[0].clone();
        let result = cluster.run_task(0, async move |_| file.append(b"+2").await);
        let expected = match is_synced {
            true => (Ok(8), b"first+1!+2".to_vec()),
            false => (Err(Errno::ESTALE.into()), b"first!".to_vec()),
        };
        assert_eq!((result, read_bytes(&mut cluster, &files, 1)), expected);
    }
}

#[test]
fn client_without_a_timeout_writes_through_an_outage_of_all_servers() {
    let (mut cluster, _files) = open_shared_file();
    let file = cluster.run_task(0, async |client| {
        let file = client.with_timeout(None).create_and_open("/log", 0o666).await.unwrap();
        file.append(b"before").await.unwrap();
        file
    });
    let servers = cluster.get_all_servers();
    servers.iter().for_each(|server| cluster.apply_fault(Fault::CutPower(server)));
    let crash = DataFault::Crash { loses_power: true, downtime: 100 * SECOND };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    let job = cluster.spawn_task(0, async move |_| {
        file.append(b" after").await.unwrap();
        file.close().await.unwrap();
    });
    cluster.run_for(50 * SECOND);
    servers.iter().for_each(|server| cluster.apply_fault(Fault::StartServer(server)));
    let read = cluster.spawn_task(1, async |client| {
        let file = client.with_timeout(None).open("/log", OpenOptions::READ).await.unwrap();
        file.read_at(0, 6).await.unwrap()
    });
    cluster.run_for(50 * SECOND);
    cluster.finish_task(&job);
    assert_eq!(cluster.finish_task(&read), b"before"[..]);
    assert_eq!(cluster.run_task(1, async |client| client.stat("/log").await.unwrap().size), 12);
}

/// Returns a new directory on `shard`. Client 0 has a session there.
fn create_directory(cluster: &mut Cluster, shard: ShardId) -> DirectoryHandle {
    cluster.run_task(0, async move |client| {
        let layout = LayoutRequest::Servers(ShardSet::from_iter([shard]));
        let directory = client.mkdir("/markers", 0o777, layout).await.unwrap().handle;
        client.create("/markers/started", 0o666).await.unwrap();
        directory
    })
}

#[test]
fn change_on_any_shard_after_a_pause_follows_the_earlier_writes() {
    for is_owner_shard_reachable in [true, false] {
        let (mut cluster, files) = buffer_append();
        let owner_shard = files[0].get_handle().inode.get_owner_shard();
        let directory = create_directory(&mut cluster, ShardId(1 - owner_shard.0));
        cluster.apply_fault(Fault::PauseClient(0));
        assert_eq!(get_size(&mut cluster), 5);
        let source = Machine::Client(0);
        let destination = Machine::Server(cluster.find_leader(owner_shard).unwrap());
        cluster.apply_fault(match is_owner_shard_reachable {
            true => Fault::SetAddedLatency { source, destination, latency: SECOND / 5 },
            false => Fault::SetLinkBlocked { source, destination, is_blocked: true },
        });
        cluster.apply_fault(Fault::ResumeClient(0));
        let start_time = cluster.get_time();
        for name in ["first", "second"] {
            cluster.run_task(0, async move |client| {
                client
                    .create_at(directory, Name::new(name).unwrap(), NewFile::Regular, 0o666)
                    .await
                    .unwrap();
            });
            assert!(!is_owner_shard_reachable || get_size(&mut cluster) == 7);
        }
        assert!(cluster.get_time() - start_time < 1200 * MILLISECOND);
        if !is_owner_shard_reachable {
            check_reads_wait_for_link(&mut cluster, &files, destination);
        }
    }
}

/// Checks that client 1 sees the append of client 0, whose link to `destination` is blocked.
fn check_reads_wait_for_link(cluster: &mut Cluster, files: &[Rc<File>], destination: Machine) {
    let file = files[1].clone();
    let read = cluster.spawn_task(1, async move |_| file.read_at(0, 10).await.unwrap());
    let stat = cluster.spawn_task(1, async |client| client.stat("/file").await.unwrap().size);
    cluster.run_for(3 * OPEN_LEASE_TERM);
    let source = Machine::Client(0);
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: false });
    assert_eq!(cluster.finish_task(&stat), 7);
    assert_eq!(cluster.finish_task(&read), b"first+1"[..]);
}

#[test]
fn marker_of_a_partitioned_client_follows_its_earlier_write() {
    let (mut cluster, files) = buffer_append();
    let owner_shard = files[0].get_handle().inode.get_owner_shard();
    let directory = create_directory(&mut cluster, ShardId(1 - owner_shard.0));
    let (source, destination) =
        (Machine::Client(0), Machine::Server(owner_shard.to_unreplicated_server()));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    cluster.run_task(0, async move |client| {
        let name = Name::new("done").unwrap();
        client.create_at(directory, name, NewFile::Regular, 0o666).await.unwrap();
    });
    check_reads_wait_for_link(&mut cluster, &files, destination);
}

#[test]
fn stat_waits_for_a_holder_that_sends_changes_but_gets_no_notices() {
    // The change arrives before or after the first query times out.
    for delay in [SECOND / 2, 1200 * MILLISECOND] {
        let (mut cluster, files) = buffer_append();
        let owner_shard = files[0].get_handle().inode.get_owner_shard();
        let directory = create_directory(&mut cluster, owner_shard);
        let fault = DataFault::SetDiskLatency(4 * SECOND);
        cluster.apply_fault(Fault::DataServer(DataServerId(0), fault));
        let source = Machine::Server(cluster.find_leader(owner_shard).unwrap());
        let destination = Machine::Client(0);
        let block_notices = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
        cluster.apply_fault(block_notices(true));
        let get_stat = async |client: Client| client.stat("/file").await.unwrap().size;
        let stat = cluster.spawn_task(1, get_stat);
        cluster.run_for(delay);
        let _change = cluster.spawn_task(0, async move |client| {
            client
                .create_at(directory, Name::new("done").unwrap(), NewFile::Regular, 0o666)
                .await
                .unwrap();
        });
        let later_stat = cluster.spawn_task(1, get_stat);
        cluster.run_for(1500 * MILLISECOND);
        cluster.apply_fault(block_notices(false));
        assert_eq!(
            [stat, later_stat].map(|it| cluster.finish_task(&it)),
            [7, 7],
            "delay {delay:?}"
        );
    }
}

#[test]
fn read_does_not_wait_for_a_partitioned_client_without_buffered_writes() {
    let (mut cluster, files) = buffer_append();
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.sync().await.unwrap());
    let owner_shard = files[0].get_handle().inode.get_owner_shard();
    create_directory(&mut cluster, ShardId(1 - owner_shard.0));
    let (source, destination) =
        (Machine::Client(0), Machine::Server(owner_shard.to_unreplicated_server()));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    let start_time = cluster.get_time();
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
    assert!(cluster.get_time() - start_time < 1500 * MILLISECOND);
}

#[test]
fn holder_learns_of_a_subscription_that_began_during_its_unresponsive_period() {
    let (mut cluster, [writer, _]) = crate::file_support::open_shared_file();
    let (file, inode) = (writer.clone(), writer.get_handle().inode);
    cluster.run_task(0, async move |_| file.write_at(0, b"1").await.unwrap());
    cluster.run_task(1, async |client| client.stat("/file").await.unwrap());
    assert!(!writer.needs_publication());
    cluster.apply_fault(Fault::PauseClient(0));
    let _subscription = cluster.run_task(1, async move |client| {
        client.stat("/file").await.unwrap();
        let subscription = client.subscribe_to_file(inode).await.unwrap();
        client.stat("/file").await.unwrap();
        subscription
    });
    cluster.apply_fault(Fault::ResumeClient(0));
    cluster.run_for(SECOND / 100);
    assert!(writer.needs_publication());
}

#[test]
fn marker_of_a_paused_client_follows_its_earlier_write() {
    let (mut cluster, [_writer, reader]) = crate::open_file_bugs::pause_writer();
    cluster.run_task(1, async |client| client.stat("/marker").await.unwrap());
    let read = cluster.spawn_task(1, async move |_| reader.read_at(0, 10).await.unwrap());
    cluster.run_for(OPEN_LEASE_TERM - SECOND);
    cluster.apply_fault(Fault::ResumeClient(0));
    assert_eq!(cluster.finish_task(&read), b"later"[..]);
}
