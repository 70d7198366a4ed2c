//! A client's reads, writes and barriers when a write has reached only some copies. Unless a test starts
//! a repair worker, the copies stay as the clients leave them.

use std::io;
use std::rc::Rc;

use varve_client::{File, OpenOptions};
use varve_maintenance::{ShardAccess, run_repair_worker};
use varve_proto::{
    AttributeChanges, ClientId, CopyChange, DataChange, DataRepairStatus, DataServerId,
    DataSettings, DataState, Errno, FilePage, HoldClock, InodeId, QueueReason, ReclaimBatch,
    ReclaimStep, STRIPE_UNIT_BYTES, ShardId, Sharing, TimeChange,
};
use varve_sim::{Cluster, DataFault, Fault, Machine, Task};

use crate::file_support::{
    OPEN_LEASE_TERM, change_data, create_config, open_on_both_clients, read_bytes, read_data_state,
    start_with_short_open_lease_term, try_change_data,
};
use crate::support::{MILLISECOND, SECOND};

/// A block of the first stripe that has no space until a test writes it.
const HOLE_OFFSET: u64 = 8192;

/// A file of five bytes with two copies, which clients 0 and 1 have open.
struct Scenario {
    cluster: Cluster,
    files: [Rc<File>; 2],
    primary: DataServerId,
    secondary: DataServerId,
}

impl Scenario {
    /// The file is write-shared if `writers` alternate.
    fn new(writers: &[usize]) -> Self {
        Self::from_cluster(start_with_short_open_lease_term(3, 2), writers)
    }

    fn from_cluster(mut cluster: Cluster, writers: &[usize]) -> Self {
        cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
        let files = open_on_both_clients(&mut cluster);
        let copies = read_data_state(&mut cluster, &files[0]).layout.stripes[0].copies.clone();
        let mut scenario =
            Self { cluster, files, primary: copies[0].server, secondary: copies[1].server };
        writers.iter().for_each(|&client| scenario.write_bytes(client, b"first"));
        scenario
    }

    fn start_write(&mut self, client: usize, offset: u64, bytes: &'static [u8]) -> Task<()> {
        let file = self.files[client].clone();
        let task = self.cluster.spawn_task(client, async move |_| {
            file.write_at(offset, bytes).await.unwrap();
            file.sync().await.unwrap();
        });
        self.cluster.run_for(30 * MILLISECOND);
        task
    }

    fn write_bytes(&mut self, client: usize, bytes: &'static [u8]) {
        let task = self.start_write(client, 0, bytes);
        self.cluster.finish_task(&task);
    }

    fn read_bytes(&mut self) -> Vec<u8> {
        read_bytes(&mut self.cluster, &self.files, 1)
    }

    fn block_writer(&mut self, destination: Machine, is_blocked: bool) {
        let source = Machine::Client(0);
        self.cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
    }

    fn get_owner_shard(&self) -> Machine {
        let shard = self.files[0].get_handle().inode.get_owner_shard();
        Machine::Server(self.cluster.find_leader(shard).unwrap())
    }

    /// Client 0 dies when only the primary has its write.
    fn leave_write_on_primary(&mut self, bytes: &'static [u8]) {
        self.block_writer(Machine::DataServer(self.secondary), true);
        assert!(!self.start_write(0, 0, bytes).is_finished());
        self.cluster.apply_fault(Fault::RestartClient(0));
    }

    fn stop_server(&mut self, server: DataServerId) {
        let crash = DataFault::Crash { loses_power: true, downtime: 1000 * SECOND };
        self.cluster.apply_fault(Fault::DataServer(server, crash));
    }

    /// Does what a client or the repair worker would do in the current epoch.
    fn change_data(&mut self, create_change: impl FnOnce(DataState) -> DataChange) {
        let change = create_change(read_data_state(&mut self.cluster, &self.files[0]));
        change_data(&mut self.cluster, &self.files[0], change);
    }

    /// Another program takes the free and the granted space of `server`, or returns it.
    fn set_disk_full(&mut self, server: DataServerId, is_full: bool) {
        self.cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(is_full)));
    }

    fn list_in_sync_servers(&mut self) -> Vec<DataServerId> {
        let data = read_data_state(&mut self.cluster, &self.files[1]);
        data.layout.stripes[0].list_in_sync_copies().map(|copy| copy.server).collect()
    }

    fn read_hole(&mut self) -> Vec<u8> {
        let file = self.files[1].clone();
        self.cluster.run_task(1, async move |_| file.read_at(HOLE_OFFSET, 4).await.unwrap().into())
    }

    /// The worker runs on client 0.
    fn start_repair_worker(&mut self) {
        let shard = SingleFileShard(self.files[0].get_handle().inode);
        self.cluster.spawn_task(0, async move |client| {
            run_repair_worker(&client, &shard, 600 * SECOND).await.unwrap();
        });
    }

    fn get_third_server(&self) -> DataServerId {
        DataServerId(3 - self.primary.0 - self.secondary.0)
    }

    fn add_joining_copy(&mut self, server: DataServerId) {
        let changes = vec![CopyChange::Add { stripe_index: 0, server, incarnation: 0 }];
        self.change_data(|data| DataChange::ChangeCopies { epoch: data.fencing.epoch, changes });
    }

    /// Leaves the first stripe with only its primary.
    fn remove_other_copies(&mut self) {
        self.change_data(create_copy_removal);
    }

    /// Gives the first stripe an in-sync copy, and sends it no bytes.
    fn add_empty_copy(&mut self, server: DataServerId) {
        self.add_joining_copy(server);
        let versions = Default::default();
        self.change_data(|data| DataChange::FinishRepair { epoch: data.fencing.epoch, versions });
    }
}

fn create_copy_removal(data: DataState) -> DataChange {
    let copies = &data.layout.stripes[0].copies[1..];
    let changes = copies.iter().map(|copy| CopyChange::Remove(copy.get_id())).collect();
    DataChange::ChangeCopies { epoch: data.fencing.epoch, changes }
}

/// A shard whose queue always has this inode.
struct SingleFileShard(InodeId);

impl ShardAccess for SingleFileShard {
    fn get_id(&self) -> ShardId {
        self.0.get_owner_shard()
    }

    async fn write_checkpoint(&self) -> io::Result<()> {
        Ok(())
    }

    fn publish_down_servers(&self, _: Vec<DataServerId>) {}

    async fn read_hold_clock(&self, _: ClientId) -> io::Result<HoldClock> {
        Ok(HoldClock::default())
    }

    async fn take_min_domain_count(&self) -> io::Result<Option<usize>> {
        Ok(None)
    }

    async fn list_unsealed_files(&self) -> io::Result<Vec<InodeId>> {
        Ok(Vec::new())
    }

    async fn read_retention(&self) -> io::Result<varve_proto::EpochFilter> {
        Ok(Box::new(|_| false))
    }

    fn scan_files(&self, _: InodeId, _: usize) -> io::Result<FilePage> {
        Ok(FilePage::default())
    }

    fn scan_queue(&self, _: Option<InodeId>, _: usize) -> io::Result<Vec<(InodeId, QueueReason)>> {
        Ok(vec![(self.0, QueueReason::MissingCopy)])
    }

    async fn list_queue_changes(&self) -> io::Result<Vec<(InodeId, Option<QueueReason>)>> {
        Ok(Vec::new())
    }

    fn publish_status(&self, _: DataRepairStatus) {}

    async fn read_settings(&self) -> io::Result<varve_proto::DataSettings> {
        Ok(Default::default())
    }

    fn publish_settings(&self, _: DataSettings) {}

    async fn reclaim_files(&self, _: ReclaimStep, _: Vec<InodeId>) -> io::Result<ReclaimBatch> {
        Ok(ReclaimBatch::default())
    }
}

#[test]
fn bytes_that_were_read_survive_the_loss_of_their_writer_and_the_primary() {
    for ends_sharing in [false, true] {
        let mut scenario = Scenario::new(&[0, 1, 0]);
        // The barrier makes only the last unit of each stripe equal.
        assert!(scenario.start_write(0, 3 * STRIPE_UNIT_BYTES, b"last").is_finished());
        scenario.leave_write_on_primary(b"later");
        if ends_sharing {
            scenario.cluster.run_for(2 * SECOND);
        }
        assert_eq!(scenario.read_bytes()[..5], *b"later");
        let sharing = read_data_state(&mut scenario.cluster, &scenario.files[1]).lease.sharing;
        assert_eq!(sharing == Sharing::None, ends_sharing);
        scenario.stop_server(scenario.primary);
        assert_eq!(scenario.read_bytes()[..5], *b"later");
    }
}

#[test]
fn read_returns_an_extending_write_whole_and_commits_its_size() {
    let mut scenario = Scenario::new(&[0, 1, 0]);
    scenario.leave_write_on_primary(b"extended");
    assert_eq!(scenario.read_bytes(), b"extended");
    let attributes = scenario.cluster.run_task(1, async |client| client.stat("/file").await);
    assert_eq!(attributes.unwrap().size, 8);
}

#[test]
fn barrier_commits_only_a_size_whose_bytes_all_copies_have() {
    let mut scenario = Scenario::new(&[0, 1, 0]);
    scenario.leave_write_on_primary(b"extended");
    scenario.cluster.run_task(1, async |client| {
        let changes = AttributeChanges { modify_time: Some(TimeChange::Now), ..Default::default() };
        client.set_attributes("/file", changes).await.unwrap();
    });
    scenario.stop_server(scenario.primary);
    assert_eq!(scenario.read_bytes(), b"extended");
}

#[test]
fn shared_write_that_is_repeated_after_the_end_of_sharing_is_applied_once() {
    let mut scenario = Scenario::new(&[0, 1, 0]);
    scenario.block_writer(scenario.get_owner_shard(), true);
    let write = scenario.start_write(0, 0, b"older");
    assert_eq!(scenario.read_bytes(), b"older");
    scenario.cluster.run_for(2 * SECOND);
    scenario.write_bytes(1, b"newer");
    let sharing = read_data_state(&mut scenario.cluster, &scenario.files[1]).lease.sharing;
    assert!(matches!(sharing, Sharing::Exclusive(_)) && !write.is_finished());
    scenario.cluster.run_for(2 * SECOND);
    scenario.block_writer(scenario.get_owner_shard(), false);
    scenario.cluster.finish_task(&write);
    assert_eq!(scenario.read_bytes(), b"newer");
}

#[test]
fn flush_is_repeated_for_a_copy_that_is_added_before_its_commit() {
    let mut scenario = Scenario::new(&[]);
    let write = scenario.start_write(0, STRIPE_UNIT_BYTES, b"lease");
    scenario.cluster.finish_task(&write);
    scenario.block_writer(scenario.get_owner_shard(), true);
    let write = scenario.start_write(0, 0, b"0123456789");
    scenario.add_empty_copy(scenario.get_third_server());
    scenario.block_writer(scenario.get_owner_shard(), false);
    scenario.cluster.finish_task(&write);
    scenario.stop_server(scenario.primary);
    scenario.stop_server(scenario.secondary);
    assert_eq!(scenario.read_bytes(), b"0123456789");
}

#[test]
fn calls_continue_within_three_seconds_without_an_unresponsive_copy() {
    for writers in [&[0][..], &[0, 1, 0]] {
        for stops_primary in [false, true] {
            let mut scenario = Scenario::new(writers);
            scenario.stop_server(if stops_primary { scenario.primary } else { scenario.secondary });
            let start_time = scenario.cluster.get_time();
            scenario.write_bytes(0, b"later");
            assert_eq!(scenario.read_bytes(), b"later");
            let duration = scenario.cluster.get_time() - start_time;
            assert!(duration < 3 * SECOND, "{writers:?}, {stops_primary}: {duration:?}");
        }
    }
}

#[test]
fn old_disk_does_not_return_truncated_bytes() {
    let mut scenario = Scenario::new(&[0]);
    let primary = scenario.primary;
    scenario.cluster.apply_fault(Fault::DataServer(primary, DataFault::SaveDisk));
    // The client itself confirms a truncation that removes a unit or more.
    for size in [2 * STRIPE_UNIT_BYTES, 2] {
        let file = scenario.files[0].clone();
        scenario.cluster.run_task(0, async move |_| file.truncate(size).await.unwrap());
        scenario.cluster.run_for(100 * MILLISECOND);
    }
    let write = scenario.start_write(0, STRIPE_UNIT_BYTES, b"last");
    scenario.cluster.finish_task(&write);
    let restore = DataFault::RestoreDisk { downtime: MILLISECOND };
    scenario.cluster.apply_fault(Fault::DataServer(primary, restore));
    scenario.cluster.run_for(SECOND);
    assert_eq!(scenario.read_bytes()[..5], *b"fi\0\0\0");
}

#[test]
fn delayed_unit_does_not_replace_a_later_write() {
    for delay_microseconds in (0..6000).step_by(100) {
        let mut scenario = Scenario::new(&[0, 1, 0]);
        // The new copy lacks the unit, so each writer sends all of it.
        scenario.add_empty_copy(scenario.get_third_server());
        for client in [0, 1] {
            let write = scenario.start_write(client, 3 * STRIPE_UNIT_BYTES, b"last");
            scenario.cluster.finish_task(&write);
        }
        let file = scenario.files[0].clone();
        let write =
            scenario.cluster.spawn_task(0, async move |_| file.write_at(0, b"F").await.unwrap());
        scenario.cluster.run_for(MILLISECOND * delay_microseconds / 1000);
        scenario.cluster.apply_fault(Fault::PauseClient(0));
        assert!(scenario.start_write(1, 4, b"T").is_finished());
        scenario.cluster.apply_fault(Fault::ResumeClient(0));
        scenario.cluster.finish_task(&write);
        scenario.stop_server(scenario.primary);
        scenario.stop_server(scenario.secondary);
        assert_eq!(scenario.read_bytes()[..5], *b"FirsT", "paused after {delay_microseconds} µs");
    }
}

#[test]
fn reader_waits_rather_than_use_a_joining_copy() {
    let mut scenario = Scenario::new(&[0]);
    scenario.add_joining_copy(scenario.get_third_server());
    for server in [scenario.primary, scenario.secondary] {
        let crash = DataFault::Crash { loses_power: false, downtime: 5 * SECOND };
        scenario.cluster.apply_fault(Fault::DataServer(server, crash));
    }
    assert_eq!(scenario.read_bytes(), b"first");
}

#[test]
fn unresponsive_copy_is_kept_if_the_other_has_lost_its_disk() {
    let mut scenario = Scenario::new(&[0]);
    let crash = DataFault::Crash { loses_power: false, downtime: 5 * SECOND };
    let format = DataFault::FormatDisk { downtime: MILLISECOND };
    scenario.cluster.apply_fault(Fault::DataServer(scenario.primary, crash));
    scenario.cluster.apply_fault(Fault::DataServer(scenario.secondary, format));
    scenario.write_bytes(0, b"F");
    assert_eq!(scenario.read_bytes(), b"First");
}

/// The worker moves a copy from the secondary to the third server, and is paused at each step.
#[test]
fn outdated_worker_neither_commits_a_repair_nor_deletes_a_copy() {
    for returns_to_secondary in [false, true] {
        let mut removed_counts = Vec::new();
        for delay_microseconds in (0..30_000).step_by(100) {
            let mut scenario = Scenario::new(&[1]);
            scenario.remove_other_copies();
            scenario.add_joining_copy(scenario.get_third_server());
            scenario.start_repair_worker();
            scenario.cluster.run_for(MILLISECOND * delay_microseconds / 1000);
            scenario.cluster.apply_fault(Fault::PauseClient(0));
            let data = read_data_state(&mut scenario.cluster, &scenario.files[0]);
            removed_counts.push(data.removed_copies.len());

            let (epoch, change) = (data.fencing.epoch, create_copy_removal(data));
            if let Err(error) = try_change_data(&mut scenario.cluster, &scenario.files[0], change) {
                // The worker's last request has arrived first.
                scenario.change_data(|data| {
                    assert!(data.fencing.epoch > epoch, "{delay_microseconds} µs: {error}");
                    create_copy_removal(data)
                });
            }
            if returns_to_secondary {
                scenario.add_empty_copy(scenario.secondary);
                scenario.write_bytes(1, b"later");
                // The worker would otherwise rebuild a copy that it has deleted.
                scenario.stop_server(scenario.primary);
            } else {
                scenario.write_bytes(1, b"later");
                scenario.add_joining_copy(scenario.get_third_server());
            }
            scenario.cluster.apply_fault(Fault::ResumeClient(0));
            scenario.cluster.run_for(3 * SECOND);
            scenario.stop_server(scenario.primary);
            scenario.write_bytes(1, b"L");
            assert_eq!(read_bytes(&mut scenario.cluster, &scenario.files, 0), b"Later");
        }
        removed_counts.dedup();
        assert_eq!(removed_counts, [1, 0], "the delays must span the whole move");
    }
}

#[test]
fn bytes_that_were_read_under_a_dead_clients_lease_survive_the_loss_of_the_primary() {
    let mut scenario = Scenario::new(&[0]);
    scenario.leave_write_on_primary(b"later");
    assert_eq!(scenario.read_bytes(), b"later");
    let sharing = read_data_state(&mut scenario.cluster, &scenario.files[1]).lease.sharing;
    assert!(matches!(sharing, Sharing::Exclusive(_)), "{sharing:?}");
    scenario.stop_server(scenario.primary);
    assert_eq!(scenario.read_bytes(), b"later");
}

#[test]
fn copy_that_rejoins_with_equal_stamps_has_its_bad_blocks_rewritten() {
    let mut scenario = Scenario::new(&[1]);
    scenario.remove_other_copies();
    scenario.cluster.apply_fault(Fault::DataServer(scenario.secondary, DataFault::CorruptBlock));
    scenario.start_repair_worker();
    // No scrub runs in the first second.
    scenario.cluster.run_for(200 * MILLISECOND);
    assert_eq!(scenario.list_in_sync_servers(), [scenario.primary, scenario.secondary]);
    scenario.stop_server(scenario.primary);
    assert_eq!(scenario.read_bytes(), b"first");
}

#[test]
fn shared_write_fails_rather_than_remove_a_copy_whose_grant_was_taken() {
    for full_copy_index in [0, 1] {
        let mut scenario = Scenario::new(&[0, 1, 0]);
        assert!(scenario.start_write(0, 2 * HOLE_OFFSET, b"last").is_finished());
        let mut servers = [scenario.primary, scenario.secondary];
        servers.swap(0, full_copy_index);
        let [full_server, _] = servers;
        scenario.set_disk_full(full_server, true);
        let file = scenario.files[0].clone();
        let result =
            scenario.cluster.run_task(0, async move |_| file.write_at(HOLE_OFFSET, b"full").await);
        assert_eq!(result, Err(Errno::ENOSPC.into()));
        assert_eq!(scenario.read_hole(), [0; 4]);
        assert_eq!(scenario.list_in_sync_servers(), servers);
        scenario.stop_server(full_server);
        assert_eq!(scenario.read_hole(), [0; 4]);
        assert_eq!(scenario.read_bytes()[..5], *b"first");
    }
}

#[test]
fn copy_that_is_full_repeatedly_stays_and_no_refused_write_appears() {
    const ROUND_COUNT: u64 = 6;
    for (seed, stopped_copy_index) in (1..=8).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut config = create_config(seed, 3, 2);
        config.settings.open_lease_term = OPEN_LEASE_TERM;
        // A simulated server exits if it cannot write a checkpoint, and then loses its copies.
        config.data_checkpoint_bytes = Some(32 << 20);
        let mut scenario = Scenario::from_cluster(Cluster::start_cluster(config), &[0, 1, 0]);
        let end_offset = (ROUND_COUNT + 1) * HOLE_OFFSET;
        assert!(scenario.start_write(0, end_offset, b"last").is_finished());
        for offset in (1..=ROUND_COUNT).map(|index| index * HOLE_OFFSET) {
            // Two writers keep the file write-shared.
            [1, 0].into_iter().for_each(|client| scenario.write_bytes(client, b"first"));
            let full_server = scenario.list_in_sync_servers()[1];
            scenario.set_disk_full(full_server, true);
            let file = scenario.files[0].clone();
            let result =
                scenario.cluster.run_task(0, async move |_| file.write_at(offset, b"full").await);
            assert_eq!(result, Err(Errno::ENOSPC.into()), "offset {offset}");
            assert_eq!(scenario.list_in_sync_servers().len(), 2, "offset {offset}");
            scenario.set_disk_full(full_server, false);
        }
        let stopped_server = scenario.list_in_sync_servers()[stopped_copy_index];
        scenario.stop_server(stopped_server);
        let file = scenario.files[1].clone();
        let read = async move |_| file.read_at(5, end_offset as usize - 5).await.unwrap();
        assert!(scenario.cluster.run_task(1, read).iter().all(|byte| *byte == 0));
    }
}

#[test]
fn buffered_write_waits_for_a_full_copy_that_was_added_after_it() {
    let mut scenario = Scenario::new(&[0]);
    let file = scenario.files[0].clone();
    scenario.cluster.run_task(0, async move |_| file.write_at(HOLE_OFFSET, b"kept").await.unwrap());
    let third_server = scenario.get_third_server();
    scenario.add_empty_copy(third_server);
    scenario.set_disk_full(third_server, true);
    let file = scenario.files[0].clone();
    let result = scenario.cluster.run_task(0, async move |_| file.sync().await);
    assert_eq!(result, Err(Errno::ENOSPC.into()));
    assert!(scenario.list_in_sync_servers().contains(&third_server));
    scenario.set_disk_full(third_server, false);
    assert_eq!(scenario.read_hole(), b"kept");
}

#[test]
fn full_copies_that_each_lack_an_unfinished_write_both_stay() {
    let mut scenario = Scenario::new(&[0, 1, 0]);
    assert!(scenario.start_write(0, 2 * HOLE_OFFSET, b"last").is_finished());
    let servers = [scenario.primary, scenario.secondary];
    for (index, offset) in [HOLE_OFFSET, 3 * HOLE_OFFSET].into_iter().enumerate() {
        let other_server = Machine::DataServer(servers[1 - index]);
        scenario.change_data(|data| {
            let copies = &data.layout.stripes[0].copies;
            let id = copies.iter().find(|copy| copy.server == servers[index]).unwrap().get_id();
            DataChange::ChangeCopies {
                epoch: data.fencing.epoch,
                changes: vec![CopyChange::Promote(id)],
            }
        });
        // The client learns the epoch and obtains grants, so that the next write reaches the primary.
        assert!(scenario.start_write(0, 3 * STRIPE_UNIT_BYTES, b"grant").is_finished());
        scenario.block_writer(other_server, true);
        assert!(!scenario.start_write(0, offset, b"half").is_finished());
        scenario.cluster.apply_fault(Fault::RestartClient(0));
        // The dead client's request still arrives, and must fail.
        scenario.set_disk_full(servers[1 - index], true);
        scenario.block_writer(other_server, false);
        scenario.cluster.run_for(SECOND / 2);
        scenario.set_disk_full(servers[1 - index], false);
        scenario.files[0] = scenario.cluster.run_task(0, async |client| {
            client.open("/file", OpenOptions::READ_WRITE).await.unwrap().into()
        });
    }
    servers.into_iter().for_each(|server| scenario.set_disk_full(server, true));
    let file = scenario.files[1].clone();
    let result = scenario.cluster.run_task(1, async move |_| file.read_at(0, 5).await);
    assert_eq!(result, Err(Errno::ENOSPC.into()));
    scenario.start_repair_worker();
    scenario.cluster.run_for(3 * OPEN_LEASE_TERM);
    assert_eq!(scenario.list_in_sync_servers().len(), 2);
    servers.into_iter().for_each(|server| scenario.set_disk_full(server, false));
    assert_eq!(scenario.read_bytes()[..5], *b"first");
}

#[test]
fn unfinished_write_is_reverted_if_a_copy_has_no_space_for_it() {
    for uses_worker in [false, true] {
        let mut scenario = Scenario::new(&[0]);
        assert!(scenario.start_write(0, 2 * HOLE_OFFSET, b"last").is_finished());
        scenario.block_writer(Machine::DataServer(scenario.secondary), true);
        assert!(!scenario.start_write(0, HOLE_OFFSET, b"full").is_finished());
        scenario.cluster.apply_fault(Fault::RestartClient(0));
        scenario.set_disk_full(scenario.secondary, true);
        scenario.block_writer(Machine::DataServer(scenario.secondary), false);
        if uses_worker {
            scenario.cluster.run_for(2 * OPEN_LEASE_TERM);
            scenario
                .change_data(|data| DataChange::EndWriting { generation: data.lease.generation });
            scenario.start_repair_worker();
            scenario.cluster.run_for(SECOND);
            assert!(!read_data_state(&mut scenario.cluster, &scenario.files[1]).may_differ);
        }
        assert_eq!(scenario.read_hole(), [0; 4]);
        assert_eq!(scenario.list_in_sync_servers(), [scenario.secondary, scenario.primary]);
        scenario.stop_server(scenario.secondary);
        assert_eq!(scenario.read_hole(), [0; 4]);
    }
}

#[test]
fn shared_write_resends_a_staged_payload_that_a_restart_has_dropped() {
    let mut scenario = Scenario::new(&[0, 1, 0]);
    let (primary, secondary) = (scenario.primary, scenario.secondary);
    scenario.block_writer(Machine::DataServer(primary), true);
    let task = scenario.start_write(0, 0, b"later");
    let crash = DataFault::Crash { loses_power: false, downtime: 10 * MILLISECOND };
    scenario.cluster.apply_fault(Fault::DataServer(secondary, crash));
    scenario.cluster.run_for(200 * MILLISECOND);
    assert!(!task.is_finished());

    scenario.block_writer(Machine::DataServer(primary), false);
    scenario.cluster.finish_task(&task);
    scenario.stop_server(primary);
    assert_eq!(scenario.read_bytes(), b"later");
}

#[test]
fn concurrent_shared_writes_use_their_own_staged_payloads() {
    let mut scenario = Scenario::new(&[0, 1, 0]);
    let file = scenario.files[0].clone();
    scenario.cluster.run_task(0, async move |_| {
        futures::try_join!(file.write_at(0, b"abc"), file.write_at(3, b"def")).unwrap();
    });
    scenario.stop_server(scenario.primary);
    assert_eq!(scenario.read_bytes(), b"abcdef");
}

#[test]
fn lower_copy_count_rewrites_the_bad_blocks_of_the_remaining_copy() {
    for intact_copy_downtime in [None, Some(5 * SECOND)] {
        let mut scenario = Scenario::new(&[1]);
        let (primary, secondary) = (scenario.primary, scenario.secondary);
        scenario.cluster.apply_fault(Fault::DataServer(primary, DataFault::CorruptBlock));
        if let Some(downtime) = intact_copy_downtime {
            let crash = DataFault::Crash { loses_power: false, downtime };
            scenario.cluster.apply_fault(Fault::DataServer(secondary, crash));
        }
        scenario.change_data(|_| DataChange::SetCopyCount { copy_count: 1, is_default: false });
        scenario.start_repair_worker();
        scenario.cluster.run_for(20 * SECOND);
        assert_eq!(scenario.list_in_sync_servers(), [primary]);
        assert_eq!(read_bytes(&mut scenario.cluster, &scenario.files, 0), b"first");
    }
}

/// A drain or a rebalancing is in this state once its new copy is in sync.
#[test]
fn move_rewrites_the_bad_blocks_of_the_remaining_copies() {
    for intact_index in 0..3 {
        let mut scenario = Scenario::new(&[]);
        scenario.add_empty_copy(scenario.get_third_server());
        scenario.write_bytes(1, b"first");
        for server in (0..3).filter(|index| *index != intact_index).map(DataServerId) {
            scenario.cluster.apply_fault(Fault::DataServer(server, DataFault::CorruptBlock));
        }
        scenario.start_repair_worker();
        // No scrub runs in the first second.
        scenario.cluster.run_for(200 * MILLISECOND);
        let servers = scenario.list_in_sync_servers();
        assert_eq!(servers.len(), 2);
        scenario.stop_server(servers[0]);
        assert_eq!(read_bytes(&mut scenario.cluster, &scenario.files, 0), b"first");
    }
}

#[test]
fn truncation_aborts_a_lease_that_only_the_owner_shard_lists() {
    let mut cluster = start_with_short_open_lease_term(3, 2);
    let sharing = cluster.run_task(1, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.sync().await.unwrap();
        let state = client.get_file_state(file.get_handle().inode, 0).await.unwrap();
        file.close().await.unwrap();
        state.data.unwrap().lease.sharing
    });
    let Sharing::Exclusive(holder) = sharing else { panic!("the file has {sharing:?}") };
    let files = open_on_both_clients(&mut cluster);
    // A refused abort leaves the same state: the owner shard lists a lease that its holder lacks.
    let generation = read_data_state(&mut cluster, &files[1]).lease.generation;
    let change = DataChange::AcquireLease {
        content_digest: 0,
        holder,
        generation,
        is_append: false,
        requires_sharing: false,
    };
    change_data(&mut cluster, &files[1], change);
    let leased = read_data_state(&mut cluster, &files[1]);
    assert_eq!((leased.lease.sharing, leased.may_differ), (sharing, false));
    let file = files[1].clone();
    cluster.run_task(1, async move |_| file.truncate(3).await.unwrap());
    let data = read_data_state(&mut cluster, &files[1]);
    assert_eq!(
        (data.lease.aborted_generation, data.may_differ),
        (Some(leased.lease.generation), true)
    );
    assert_eq!(read_bytes(&mut cluster, &files, 0), b"fir");
}

#[test]
fn read_uses_another_copy_while_one_does_not_complete_it() {
    let mut scenario = Scenario::new(&[0]);
    scenario.read_bytes();
    let fault = DataFault::SetDiskLatency(1000 * SECOND);
    scenario.cluster.apply_fault(Fault::DataServer(scenario.primary, fault));
    let start_time = scenario.cluster.get_time();
    assert_eq!(scenario.read_bytes(), b"first");
    assert!(scenario.cluster.get_time() - start_time < 3 * SECOND);
    assert_eq!(scenario.list_in_sync_servers().len(), 2);
}

#[test]
fn slow_writer_that_alone_is_cut_off_from_a_server_completes_its_sync() {
    let mut scenario = Scenario::new(&[0]);
    let shard = SingleFileShard(scenario.files[0].get_handle().inode);
    scenario.cluster.spawn_task(1, async move |client| {
        run_repair_worker(&client, &shard, 600 * SECOND).await.unwrap();
    });
    scenario.block_writer(Machine::DataServer(scenario.secondary), true);
    let (source, destination) = (Machine::DataServer(scenario.secondary), Machine::Client(0));
    scenario.cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    // Each attempt takes longer than the worker's reaction to the removal of a copy.
    let fault = DataFault::SetDiskLatency(400 * MILLISECOND);
    scenario.cluster.apply_fault(Fault::DataServer(scenario.primary, fault));
    let file = scenario.files[0].clone();
    let write = scenario.cluster.spawn_task(0, async move |_| {
        file.write_at(0, &[b'l'; 6 << 20]).await.unwrap();
        for _ in 0..5 {
            file.write_at(0, b"later").await.unwrap();
            file.sync().await.unwrap();
        }
    });
    scenario.cluster.finish_task(&write);
    scenario.cluster.run_for(10 * SECOND);
    let data = read_data_state(&mut scenario.cluster, &scenario.files[0]);
    // One epoch is that of the lease's first overwrite.
    let change_count =
        (data.fencing.epoch.0 - data.fencing.first_epoch.0) / varve_proto::DataEpoch::STEP - 1;
    assert!(change_count <= 6, "the copies were changed {change_count} times");
    assert_eq!(scenario.list_in_sync_servers(), [scenario.primary, scenario.get_third_server()]);
}
