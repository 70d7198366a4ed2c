//! Several copies of file contents: the quick seeded set, and the time that a failover takes.

use std::rc::Rc;
use std::time::Duration;

use varve_client::File;
use varve_maintenance::run_repair_worker;
use varve_proto::{CopyChange, DataChange, DataServerId, DataState, STRIPE_UNIT_BYTES};
use varve_sim::{Cluster, DataFault, FIRST_MIRROR_SEED, Fault, Machine, SimulatedShardAccess};

use crate::file_support::{
    change_data, check_seeds, create_config, open_on_both_clients, read_data_state,
    run_with_workers,
};
use crate::support::SECOND;

const SEED_COUNT: u64 = 500;
const MAX_CALL_TIME: Duration = Duration::from_secs(3);
const SERVER_COUNT: u16 = 3;
const FAULTY_SERVER: DataServerId = DataServerId(0);

const EXPECTED_MARKS: &[&str] = &[
    "block_corrupted",
    "copies_may_differ_without_a_writer",
    "copy_joining_under_writes",
    "copy_removed",
    "data_server_crashed_after_a_repair_request",
    "data_server_returned_with_an_old_disk",
    "second_copy_added_to_existing_files",
    "staged_payload_missing",
    "staged_payload_used",
];

#[test]
fn quick_mirror_seeds_pass() {
    check_seeds(FIRST_MIRROR_SEED, SEED_COUNT, EXPECTED_MARKS);
}

/// Returns a cluster without repair workers, and an empty file that both clients have open.
fn open_mirrored_file() -> (Cluster, [Rc<File>; 2]) {
    let mut cluster = Cluster::start_cluster(create_config(1, SERVER_COUNT, 2));
    cluster.run_task(0, async |client| {
        client.create_and_open("/file", 0o666).await.unwrap().close().await.unwrap()
    });
    let files = open_on_both_clients(&mut cluster);
    (cluster, files)
}

/// Writes and syncs one unit of `value` on each stripe.
async fn write_stripes(file: &File, value: u8) {
    let length = usize::from(SERVER_COUNT) * STRIPE_UNIT_BYTES as usize;
    file.write_at(0, &vec![value; length]).await.unwrap();
    file.sync().await.unwrap();
}

async fn check_stripes(file: &File, value: u8) {
    for unit_index in 0..u64::from(SERVER_COUNT) {
        assert_eq!(file.read_at(unit_index * STRIPE_UNIT_BYTES, 2).await.unwrap()[..], [value; 2]);
    }
}

fn create_crash(loses_power: bool) -> Fault {
    Fault::DataServer(FAULTY_SERVER, DataFault::Crash { loses_power, downtime: 3600 * SECOND })
}

#[test]
fn no_call_waits_over_three_seconds_for_a_failed_server() {
    let block_link =
        |source, destination| Fault::SetLinkBlocked { source, destination, is_blocked: true };
    let (server, clients) = (Machine::DataServer(FAULTY_SERVER), [0, 1].map(Machine::Client));
    let fault_lists = [
        vec![create_crash(false)],
        vec![create_crash(true)],
        vec![Fault::DataServer(FAULTY_SERVER, DataFault::FormatDisk { downtime: SECOND })],
        clients.map(|client| block_link(server, client)).into(),
        clients.map(|client| [block_link(server, client), block_link(client, server)]).concat(),
    ];
    // Each list has the clients that write before the fault, and then after it.
    let writer_lists: [[&[usize]; 2]; 3] = [[&[0], &[0]], [&[0, 1, 0, 1], &[0, 1]], [&[0], &[]]];
    for faults in fault_lists {
        for [earlier_writers, later_writers] in writer_lists {
            let (mut cluster, files) = open_mirrored_file();
            for &index in earlier_writers {
                let file = files[index].clone();
                cluster.run_task(index, async move |_| write_stripes(&file, 1).await);
            }
            faults.iter().for_each(|fault| cluster.apply_fault(*fault));
            let start_time = cluster.get_time();
            let writes = Vec::from_iter(later_writers.iter().map(|&index| {
                let file = files[index].clone();
                cluster.spawn_task(index, async move |_| write_stripes(&file, 2).await)
            }));
            writes.iter().for_each(|write| cluster.finish_task(write));
            let write_time = cluster.get_time() - start_time;
            let (file, value) = (files[1].clone(), if later_writers.is_empty() { 1 } else { 2 });
            cluster.run_task(1, async move |_| check_stripes(&file, value).await);
            let read_time = cluster.get_time() - start_time - write_time;
            assert!(
                write_time.max(read_time) <= MAX_CALL_TIME,
                "{faults:?}, writers {later_writers:?}: wrote for {write_time:?}, read for {read_time:?}"
            );
        }
    }
}

#[test]
fn lease_holder_fails_over_to_a_copy_that_it_knows_as_joining() {
    let (mut cluster, [file, _]) = open_mirrored_file();
    let data = read_data_state(&mut cluster, &file);
    let is_partner = |(index, copy): &(usize, &varve_proto::DataCopy)| {
        copy.server != FAULTY_SERVER && data.layout.stripes[*index].has_server(FAULTY_SERVER)
    };
    let changes = data.layout.list_copies().filter(is_partner).flat_map(|(index, copy)| {
        let (stripe_index, server, incarnation) = (index as u8, copy.server, copy.incarnation);
        [CopyChange::Remove(copy.get_id()), CopyChange::Add { stripe_index, server, incarnation }]
    });
    change_data(
        &mut cluster,
        &file,
        DataChange::ChangeCopies { epoch: data.fencing.epoch, changes: changes.collect() },
    );
    let writer = file.clone();
    cluster.run_task(0, async move |_| write_stripes(&writer, 1).await);
    let DataState { fencing: varve_proto::Fencing { epoch, .. }, copy_versions: versions, .. } =
        read_data_state(&mut cluster, &file);
    change_data(&mut cluster, &file, DataChange::FinishRepair { epoch, versions });

    cluster.apply_fault(create_crash(false));
    let task = cluster.spawn_task(0, async move |_| {
        check_stripes(&file, 1).await;
        write_stripes(&file, 2).await;
    });
    assert!(cluster.run_until(MAX_CALL_TIME, |_| task.is_finished()));
}

/// The worker learns of the failure only after it has asked that server for its objects.
#[test]
fn repair_does_not_wait_for_a_server_that_has_just_failed() {
    let (mut cluster, [file, _]) = open_mirrored_file();
    let writer = file.clone();
    cluster.run_task(0, async move |_| write_stripes(&writer, 1).await);
    let shard = Rc::new(SimulatedShardAccess::new(file.get_handle().inode.get_owner_shard()));
    let worker_shard = shard.clone();
    cluster.spawn_task(1, async move |client| {
        run_repair_worker(&client.with_timeout(None), &*worker_shard, 600 * SECOND).await
    });
    run_with_workers(&mut cluster, &shard, 2 * SECOND);
    let data = read_data_state(&mut cluster, &file);
    let faulty_copies = data.layout.list_copies().filter(|(_, it)| it.server == FAULTY_SERVER);
    let changes = faulty_copies.map(|(_, copy)| CopyChange::Remove(copy.get_id())).collect();
    for destination in [0, 1].map(Machine::Client) {
        let source = Machine::DataServer(FAULTY_SERVER);
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    }
    change_data(
        &mut cluster,
        &file,
        DataChange::ChangeCopies { epoch: data.fencing.epoch, changes },
    );
    run_with_workers(&mut cluster, &shard, 15 * SECOND);
    let stripes = read_data_state(&mut cluster, &file).layout.stripes;
    assert!(stripes.iter().all(|it| it.list_in_sync_copies().count() == 2), "{stripes:?}");
}

#[test]
fn paused_client_removes_no_copy() {
    let (mut cluster, [file, _]) = open_mirrored_file();
    for delay_microseconds in (0..4000).step_by(250) {
        let writer = file.clone();
        let write = cluster.spawn_task(0, async move |_| write_stripes(&writer, 1).await);
        cluster.run_for(Duration::from_micros(delay_microseconds));
        cluster.apply_fault(Fault::PauseClient(0));
        cluster.run_for(10 * SECOND);
        cluster.apply_fault(Fault::ResumeClient(0));
        cluster.finish_task(&write);
        assert_eq!(read_data_state(&mut cluster, &file).removed_copies, []);
    }
}

#[test]
fn client_that_is_paused_while_it_reconnects_removes_no_copy() {
    for delay_microseconds in (0..20_000).step_by(1000) {
        let (mut cluster, [file, _]) = open_mirrored_file();
        let crash = DataFault::Crash { loses_power: false, downtime: SECOND / 20 };
        cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
        let writer = file.clone();
        let write = cluster.spawn_task(0, async move |_| write_stripes(&writer, 1).await);
        cluster.run_for(Duration::from_micros(delay_microseconds));
        pause_first_client(&mut cluster);
        cluster.finish_task(&write);
        assert_eq!(read_data_state(&mut cluster, &file).removed_copies, []);
    }
}

fn pause_first_client(cluster: &mut Cluster) {
    cluster.apply_fault(Fault::PauseClient(0));
    cluster.run_for(10 * SECOND);
    cluster.apply_fault(Fault::ResumeClient(0));
}

#[test]
fn client_that_is_paused_during_placement_gives_a_new_file_two_copies() {
    for delay_microseconds in (0..20_000).step_by(1000) {
        let mut cluster =
            Cluster::start_cluster(crate::file_support::create_config(delay_microseconds, 2, 2));
        cluster.run_task(0, async |client| client.get_data_server_statuses().await);
        let crash = DataFault::Crash { loses_power: false, downtime: SECOND / 20 };
        cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
        cluster.run_for(SECOND / 100);
        let create = cluster
            .spawn_task(0, async |client| client.create_and_open("/new", 0o666).await.unwrap());
        cluster.run_for(Duration::from_micros(delay_microseconds));
        pause_first_client(&mut cluster);
        let file = cluster.finish_task(&create);
        let layout = read_data_state(&mut cluster, &file).layout;
        assert_eq!(
            layout.stripes[0].list_in_sync_copies().count(),
            2,
            "delay of {delay_microseconds} us"
        );
    }
}
