//! Open files, locks and appends outlast every outage or unresponsive period that is shorter than the open lease term.

use std::rc::Rc;
use std::time::Duration;

use varve_client::{File, OpenOptions};
use varve_maintenance::{run_reclaim_worker, run_repair_worker};
use varve_proto::limits::{DEFAULT_OPEN_LEASE_TERM, add_drift_margin};
use varve_proto::{
    Change, DataChange, DataServerId, Errno, LockClass, LockMode, LockRequest, MetadataServerId,
    NewFile,
};
use varve_sim::{Cluster, ClusterConfig, DataFault, Fault, Machine, SimulatedShardAccess};

use crate::file_support::{
    OPEN_LEASE_TERM, change_data, create_config, open_on_both_clients, open_shared_file,
    read_bytes, run_with_workers,
};
use crate::support::*;

const EXCLUSIVE_LOCK: LockRequest = LockRequest {
    class: LockClass::Flock,
    owner: 1,
    mode: Some(LockMode::Exclusive),
    start: 0,
    end: u64::MAX,
    pid: 1,
};

/// Returns a cluster with the default term, after its grace period, in which `/file` exists.
pub(crate) fn start_default_cluster() -> Cluster {
    start_with_file(create_config(1, 1, 1))
}

fn start_with_file(mut config: ClusterConfig) -> Cluster {
    config.settings.checkpoint_interval = SECOND;
    let mut cluster = Cluster::start_cluster(config);
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.close().await.unwrap();
    });
    cluster.run_for(2 * DEFAULT_OPEN_LEASE_TERM);
    cluster
}

#[test]
fn unreadable_lock_is_not_granted_to_another_client() {
    let mut cluster = start_default_cluster();
    let open_and_lock = |cluster: &mut Cluster, client_index| {
        cluster.run_task(client_index, async |client| {
            let file = client.open("/file", OpenOptions::READ).await.unwrap();
            file.set_lock(EXCLUSIVE_LOCK).await.map(|()| file)
        })
    };
    let file = open_and_lock(&mut cluster, 0).unwrap();
    let owner_shard = file.get_handle().inode.get_owner_shard();
    let server = owner_shard.to_unreplicated_server();
    let restart_with_bad_block = |cluster: &mut Cluster| {
        cluster.apply_fault(Fault::RequestCheckpoint(server));
        cluster.run_for(5 * SECOND);
        let (start, end) = varve_namespace::StoreKey::get_file_lock_range();
        cluster.add_bad_block(server, owner_shard, start..end);
        cluster.apply_fault(Fault::KillServer(server));
        cluster.apply_fault(Fault::StartServer(server));
    };
    restart_with_bad_block(&mut cluster);
    for duration in [5 * SECOND, 3 * DEFAULT_OPEN_LEASE_TERM] {
        cluster.run_for(duration);
        assert_eq!(open_and_lock(&mut cluster, 1).err(), Some(Errno::EIO.into()));
        restart_with_bad_block(&mut cluster);
    }
    cluster.run_task(0, async move |_| file.close().await.unwrap());
    cluster.run_for(15 * DEFAULT_OPEN_LEASE_TERM);
    restart_with_bad_block(&mut cluster);
    let file = open_and_lock(&mut cluster, 1).unwrap();
    cluster.run_task(1, async move |_| file.close().await.unwrap());
}

/// Client 0 opens and unlinks `/file`. Then a reclaim worker starts on client 1.
fn open_unlinked_file() -> (Cluster, [Rc<File>; 1], Rc<SimulatedShardAccess>) {
    let mut cluster = start_default_cluster();
    let file = cluster.run_task(0, async |client| {
        let file = client.open("/file", OpenOptions::READ).await.unwrap();
        client.unlink("/file").await.unwrap();
        Rc::new(file)
    });
    let shard = start_reclaim_worker(&mut cluster, &file, 1);
    (cluster, [file], shard)
}

/// Starts the worker of the owner shard of `file` on the client with `index`.
pub(crate) fn start_reclaim_worker(
    cluster: &mut Cluster,
    file: &File,
    index: usize,
) -> Rc<SimulatedShardAccess> {
    let owner_shard = file.get_handle().inode.get_owner_shard();
    cluster.apply_fault(Fault::RequestCheckpoint(owner_shard.to_unreplicated_server()));
    cluster.run_for(100 * MILLISECOND);
    let shard = Rc::new(SimulatedShardAccess::new(owner_shard));
    shard.serve_calls(cluster);
    let worker_shard = shard.clone();
    cluster.spawn_task(index, async move |client| {
        // Only the events of its client run the worker, and this starts the heartbeats.
        client.get_data_server_statuses().await;
        run_reclaim_worker(&client, &*worker_shard).await
    });
    shard
}

#[test]
fn outage_of_the_owner_shard_does_not_count_towards_reclaiming_an_open_file() {
    let (mut cluster, files, shard) = open_unlinked_file();
    let owner_shard = files[0].get_handle().inode.get_owner_shard().to_unreplicated_server();
    run_with_workers(&mut cluster, &shard, 1500 * MILLISECOND);
    let (source, destination) = (Machine::Client(0), Machine::Server(owner_shard));
    let block_client = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
    cluster.apply_fault(block_client(true));
    cluster.apply_fault(Fault::PauseServer(owner_shard));
    cluster.run_for(2 * DEFAULT_OPEN_LEASE_TERM);
    // The worker reaches the shard before the client does.
    cluster.apply_fault(Fault::ResumeServer(owner_shard));
    run_with_workers(&mut cluster, &shard, 5 * SECOND);
    cluster.apply_fault(block_client(false));
    assert_eq!(read_bytes(&mut cluster, &files, 0), b"first");

    let inode = files[0].get_handle().inode;
    cluster.run_task(0, async move |_| drop(files));
    run_with_workers(&mut cluster, &shard, 3 * DEFAULT_OPEN_LEASE_TERM);
    assert!(
        cluster.run_task(0, async move |client| client.get_file_state(inode, 0).await.is_err())
    );
}

#[test]
fn open_file_survives_a_pause_of_one_term_that_starts_at_any_time() {
    for delay_seconds in [0, 2, 10, 19] {
        let (mut cluster, files, shard) = open_unlinked_file();
        run_with_workers(&mut cluster, &shard, delay_seconds * SECOND);
        cluster.apply_fault(Fault::PauseClient(0));
        run_with_workers(&mut cluster, &shard, add_drift_margin(DEFAULT_OPEN_LEASE_TERM) - SECOND);
        cluster.apply_fault(Fault::ResumeClient(0));
        assert_eq!(read_bytes(&mut cluster, &files, 0), b"first", "delay of {delay_seconds} s");
    }
}

#[test]
fn lock_survives_a_pause_of_one_term_that_starts_at_any_time() {
    let request = EXCLUSIVE_LOCK;
    for delay_seconds in [0, 2, 10, 19] {
        let mut cluster = start_default_cluster();
        let [holder, waiter] = open_on_both_clients(&mut cluster);
        let file = holder.clone();
        cluster.run_task(0, async move |_| file.set_lock(request).await.unwrap());
        cluster.run_for(delay_seconds * SECOND);
        cluster.apply_fault(Fault::PauseClient(0));
        let wait = cluster.spawn_task(1, async move |_| {
            waiter.wait_for_lock(request, std::future::pending()).await.unwrap();
        });
        cluster.run_for(add_drift_margin(DEFAULT_OPEN_LEASE_TERM) - SECOND);
        assert!(!wait.is_finished(), "delay of {delay_seconds} s");
        assert!(cluster.run_until(7 * SECOND, |_| wait.is_finished()));
    }
}

#[test]
fn shared_append_outlasts_a_long_outage_of_its_only_data_server() {
    let (mut cluster, files) = open_shared_file();
    for index in [0, 1, 0, 1] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.append(b"+").await.unwrap());
    }
    let shard = Rc::new(SimulatedShardAccess::new(files[0].get_handle().inode.get_owner_shard()));
    let worker_shard = shard.clone();
    cluster.spawn_task(1, async move |client| {
        run_repair_worker(&client, &*worker_shard, 600 * SECOND).await
    });
    let crash = DataFault::Crash { loses_power: false, downtime: 5 * OPEN_LEASE_TERM };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
    let file = files[0].clone();
    let append = cluster.spawn_task(0, async move |_| file.append(b"!").await);
    run_with_workers(&mut cluster, &shard, 4 * OPEN_LEASE_TERM);
    // This raises the generation, in which an expired reservation is void.
    let file = files[1].clone();
    let truncation = cluster.spawn_task(1, async move |_| file.truncate(20).await);
    assert_eq!(cluster.finish_task(&append), Ok(9));
    cluster.finish_task(&truncation).unwrap();
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first++++!");
}

#[test]
fn owner_shard_that_no_client_reaches_keeps_open_files() {
    for is_peer_cut_off in [false, true] {
        let (mut cluster, files, shard) = open_unlinked_file();
        let owner_shard = files[0].get_handle().inode.get_owner_shard();
        run_with_workers(&mut cluster, &shard, 5 * SECOND);
        let destination = Machine::Server(owner_shard.to_unreplicated_server());
        let peer = Machine::Server(MetadataServerId(1 - owner_shard.0));
        let block_links = |cluster: &mut Cluster, is_blocked| {
            for source in [Machine::Client(0)].into_iter().chain(is_peer_cut_off.then_some(peer)) {
                cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
            }
        };
        block_links(&mut cluster, true);
        let term_count = if is_peer_cut_off { 16 } else { 5 };
        run_with_workers(&mut cluster, &shard, term_count * DEFAULT_OPEN_LEASE_TERM);
        block_links(&mut cluster, false);
        assert_eq!(read_bytes(&mut cluster, &files, 0), b"first");
    }
}

/// Cuts a lock's holder and a waiter off for three terms. The waiter then reconnects and requests
/// the lock, and the holder reconnects `holder_delay` later. Returns the result of that request, and
/// of the holder's next synced write.
fn request_lock_before_its_holder_reconnects(
    holder_delay: Duration,
) -> [Result<(), varve_client::Error>; 2] {
    let mut cluster = start_default_cluster();
    let [holder, waiter] = open_on_both_clients(&mut cluster);
    let destination =
        Machine::Server(holder.get_handle().inode.get_owner_shard().to_unreplicated_server());
    let block_client = |index, is_blocked| Fault::SetLinkBlocked {
        source: Machine::Client(index),
        destination,
        is_blocked,
    };
    let file = holder.clone();
    cluster.run_task(0, async move |_| file.set_lock(EXCLUSIVE_LOCK).await.unwrap());
    (0..2).for_each(|index| cluster.apply_fault(block_client(index, true)));
    cluster.run_for(3 * DEFAULT_OPEN_LEASE_TERM);
    cluster.apply_fault(block_client(1, false));
    let file = waiter.clone();
    let request = cluster.spawn_task(1, async move |_| file.set_lock(EXCLUSIVE_LOCK).await);
    cluster.run_for(holder_delay);
    cluster.apply_fault(block_client(0, false));
    let request_result = cluster.finish_task(&request);
    let write_result = cluster.run_task(0, async move |_| {
        holder.write_at(0, b"locked").await?;
        holder.sync().await
    });
    [request_result, write_result]
}

/// After a time without any client, a shard gives the holder 12 s to reconnect.
#[test]
fn waiter_that_reconnects_first_does_not_take_a_lock() {
    for delay_seconds in 0..12 {
        let results = request_lock_before_its_holder_reconnects(delay_seconds * SECOND);
        assert_eq!(results, [Err(Errno::EAGAIN.into()), Ok(())], "delay of {delay_seconds} s");
    }
}

#[test]
fn holder_that_stays_cut_off_after_an_outage_never_writes_beside_the_waiter() {
    let results = request_lock_before_its_holder_reconnects(DEFAULT_OPEN_LEASE_TERM);
    assert_eq!(results, [Ok(()), Err(Errno::ESTALE.into())]);
}

#[test]
fn shared_append_outlasts_a_long_hang_of_the_owner_shards_log() {
    let (mut cluster, files) = open_shared_file();
    for index in [0, 1, 0, 1] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.append(b"+").await.unwrap());
    }
    let owner_shard = files[0].get_handle().inode.get_owner_shard().to_unreplicated_server();
    cluster.apply_fault(Fault::SetDiskLatency(owner_shard, 4 * OPEN_LEASE_TERM));
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetDiskLatency(SECOND / 10)));
    let file = files[0].clone();
    let append = cluster.spawn_task(0, async move |_| file.append(b"!").await);
    cluster.run_for(SECOND);
    cluster.apply_fault(Fault::SetDiskLatency(owner_shard, MILLISECOND));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    // This raises the generation, in which an expired reservation is void.
    change_data(&mut cluster, &files[1], DataChange::RaiseEpoch);
    assert_eq!(cluster.finish_task(&append), Ok(9));
}

/// Returns the result of client 1's request for the lock, two terms after its holder has stopped.
fn request_lock_of_dead_holder(is_connected: bool) -> Result<(), varve_client::Error> {
    let mut cluster = start_default_cluster();
    if is_connected {
        cluster.run_task(1, async |client| {
            drop(client.open("/file", OpenOptions::READ).await.unwrap())
        });
    }
    let lock_file = async |client: varve_client::Client| {
        let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
        file.set_lock(EXCLUSIVE_LOCK).await.map(|()| file)
    };
    let _file = cluster.run_task(0, lock_file).unwrap();
    cluster.apply_fault(Fault::PauseClient(0));
    cluster.run_for(2 * DEFAULT_OPEN_LEASE_TERM);
    cluster.run_task(1, async move |client| lock_file(client).await.map(drop))
}

#[test]
fn lock_of_a_dead_holder_expires_on_a_shard_with_an_idle_client() {
    assert_eq!(request_lock_of_dead_holder(true), Ok(()));
}

#[test]
fn lock_of_a_dead_holder_expires_on_a_shard_without_clients() {
    assert_eq!(request_lock_of_dead_holder(false), Ok(()));
}

/// A removed file that clients 0 and 1 have open. Client 1 runs on the machine of the file's `owner_shard`,
/// and client 2 is the reclaim worker.
struct RemovedFile {
    cluster: Cluster,
    files: [Rc<File>; 2],
    shard: Rc<SimulatedShardAccess>,
    owner_shard: MetadataServerId,
}

impl RemovedFile {
    fn new() -> Self {
        let [file, _] = open_on_both_clients(&mut start_default_cluster());
        let owner_shard = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
        let mut config = create_config(1, 1, 1);
        config.colocated_client = Some((1, owner_shard));
        config.client_options.push(config.client_options[0].clone());
        let mut cluster = start_with_file(config);
        let files = open_on_both_clients(&mut cluster);
        assert_eq!(
            files[0].get_handle().inode.get_owner_shard().to_unreplicated_server(),
            owner_shard
        );
        cluster.run_task(0, async |client| client.unlink("/file").await.unwrap());
        let shard = start_reclaim_worker(&mut cluster, &files[0], 2);
        Self { cluster, files, shard, owner_shard }
    }

    fn request_lock(&mut self, index: usize) -> Result<(), varve_client::Error> {
        let file = self.files[index].clone();
        self.cluster.run_task(index, async move |_| file.set_lock(EXCLUSIVE_LOCK).await)
    }

    /// Panics if client 0 loses its lock or the file during a fault of three terms.
    fn check_holds_survive(mut self, set_fault: impl Fn(&mut Self, bool)) {
        self.request_lock(0).unwrap();
        set_fault(&mut self, true);
        run_with_workers(&mut self.cluster, &self.shard, 3 * DEFAULT_OPEN_LEASE_TERM);
        assert_eq!(self.request_lock(1), Err(Errno::EAGAIN.into()));
        set_fault(&mut self, false);
        assert_eq!(self.request_lock(1), Err(Errno::EAGAIN.into()));
        assert_eq!(read_bytes(&mut self.cluster, &self.files, 0), b"first");
    }
}

#[test]
fn client_on_the_machine_of_a_cut_off_owner_shard_ends_no_hold_of_another_node() {
    RemovedFile::new().check_holds_survive(
        |RemovedFile { cluster, owner_shard, .. }, is_blocked| {
            for machine in [
                Machine::Client(0),
                Machine::Client(2),
                Machine::Server(MetadataServerId(1 - owner_shard.0)),
            ] {
                cluster.set_blocked(machine, Machine::Server(*owner_shard), is_blocked);
            }
        },
    );
}

#[test]
fn node_whose_large_request_is_lost_keeps_its_holds() {
    RemovedFile::new().check_holds_survive(
        |RemovedFile { cluster, owner_shard, .. }, is_active| {
            let parent = is_active.then(|| cluster.create_directory("/parent", &[owner_shard.0]));
            let (source, destination) = (Machine::Client(0), Machine::Server(*owner_shard));
            let byte_count = is_active.then_some(1400);
            cluster.apply_fault(Fault::SetMaxFrameBytes { source, destination, byte_count });
            let Some(parent) = parent else { return };
            let file = NewFile::Symlink { target: vec![b'a'; 3000] };
            let change = Change::Create { parent, name: create_name("link"), file, mode: 0 };
            cluster
                .spawn_task(0, async move |client| client.with_timeout(None).change(change).await);
        },
    );
}

#[test]
fn stat_that_outlasts_its_file_returns_no_old_size() {
    let mut stale_count = 0;
    for delay_microseconds in (0..1000).step_by(50) {
        let (mut cluster, [writer, other_file]) = open_shared_file();
        let shard = start_reclaim_worker(&mut cluster, &writer, 0);
        cluster.run_task(1, async move |_| drop(other_file));
        let file = writer.clone();
        cluster.run_task(0, async move |_| file.write_at(5, b"later").await.unwrap());
        // The first write waits for the shard's subscribers, and is flushed meanwhile.
        let file = writer.clone();
        cluster.run_task(0, async move |_| file.write_at(10, b"later").await.unwrap());
        let stat =
            cluster.spawn_task(1, async |client| client.with_timeout(None).stat("/file").await);
        cluster.run_for(std::time::Duration::from_micros(delay_microseconds));
        cluster.apply_fault(Fault::PauseClient(1));
        let owner_shard = writer.get_handle().inode.get_owner_shard().to_unreplicated_server();
        cluster.run_task(0, async move |client| {
            drop(writer);
            client.unlink("/file").await.unwrap();
        });
        cluster.apply_fault(Fault::RequestCheckpoint(owner_shard));
        run_with_workers(&mut cluster, &shard, 20 * OPEN_LEASE_TERM);
        cluster.apply_fault(Fault::ResumeClient(1));
        match cluster.finish_task(&stat) {
            Ok(attributes) => assert_eq!(attributes.size, 15, "delay of {delay_microseconds} us"),
            Err(error) => {
                assert!(error == Errno::ESTALE || error == Errno::ENOENT, "{error}");
                stale_count += 1;
            }
        }
    }
    assert!(stale_count > 0);
}
