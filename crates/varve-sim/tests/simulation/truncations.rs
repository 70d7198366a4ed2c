//! Truncations that are dropped, delayed, or repeated without a pause.

use std::cell::Cell;
use std::rc::Rc;

use varve_client::{File, OpenOptions};
use varve_maintenance::run_repair_worker;
use varve_proto::{AttributeChanges, CopyChange, DataChange, STRIPE_UNIT_BYTES, TimeChange};
use varve_sim::{Cluster, Fault, Machine, SimulatedShardAccess};

use crate::file_support::{
    change_data, create_config, open_shared_file, read_bytes, read_data_state, run_with_workers,
};
use crate::support::{MILLISECOND, SECOND};

fn write_bytes(cluster: &mut Cluster, files: &[Rc<File>], index: usize, bytes: &'static [u8]) {
    let file = files[index].clone();
    cluster.run_task(index, async move |_| {
        file.write_at(0, bytes).await.unwrap();
        file.sync().await.unwrap();
    });
}

fn start_sharing(cluster: &mut Cluster, files: &[Rc<File>]) {
    [0, 1, 0, 1, 0].into_iter().for_each(|index| write_bytes(cluster, files, index, b"first"));
    assert!(read_data_state(cluster, &files[0]).lease.sharing.is_shared());
}

fn get_owner_shard(file: &File) -> Machine {
    Machine::Server(file.get_handle().inode.get_owner_shard().to_unreplicated_server())
}

/// Client 0 extends the file in a loop, from `start_size` on.
fn start_truncations(cluster: &mut Cluster, file: Rc<File>, start_size: u64) {
    cluster.spawn_task(0, async move |_| {
        for size in start_size.. {
            file.truncate(size).await.unwrap();
        }
    });
}

#[test]
fn dropped_truncation_does_not_erase_a_later_write() {
    for delay_microseconds in (0..12_000).step_by(200) {
        let (mut cluster, files) = open_shared_file();
        start_sharing(&mut cluster, &files);
        let file = files[0].clone();
        let (truncation, handle) =
            futures::future::abortable(async move { file.truncate(0).await });
        cluster.spawn_task(0, async move |_| truncation.await);
        cluster.run_for(MILLISECOND * delay_microseconds / 1000);
        cluster.run_task(0, async move |_| handle.abort());
        cluster.run_for(50 * MILLISECOND);
        write_bytes(&mut cluster, &files, 0, b"later");
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"later", "{delay_microseconds} µs");
    }
}

#[test]
fn delayed_truncation_of_a_dead_client_does_not_erase_a_later_write() {
    for is_shared in [false, true] {
        let (mut cluster, files) = open_shared_file();
        if is_shared {
            start_sharing(&mut cluster, &files);
        } else {
            write_bytes(&mut cluster, &files, 0, b"first");
            read_bytes(&mut cluster, &files, 1);
            cluster.run_for(2 * SECOND);
            read_bytes(&mut cluster, &files, 0);
        }
        let (source, destination) = (Machine::Client(0), get_owner_shard(&files[0]));
        cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: 2 * SECOND });
        let file = files[0].clone();
        cluster.spawn_task(0, async move |_| file.truncate(0).await);
        cluster.run_for(10 * MILLISECOND);
        cluster.apply_fault(Fault::PauseClient(0));
        let file = files[1].clone();
        cluster.run_task(1, async move |_| {
            file.write_at(0, b"later").await.unwrap();
            file.flush().await.unwrap();
        });
        cluster.run_for(3 * SECOND);
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"later", "is_shared: {is_shared}");
    }
}

#[test]
fn calls_of_a_distant_client_end_beside_a_loop_of_truncations() {
    let (mut cluster, files) = open_shared_file();
    start_sharing(&mut cluster, &files);
    let (source, destination) = (Machine::Client(1), get_owner_shard(&files[0]));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: 20 * MILLISECOND });
    start_truncations(&mut cluster, files[0].clone(), 1000);
    for call_index in 0..12 {
        cluster.run_for(100 * MILLISECOND);
        let file = files[1].clone();
        let call = cluster.spawn_task(1, async move |client| match call_index % 4 {
            0 => file.read_at(0, 5).await.map(|bytes| assert_eq!(bytes, b"first"[..])),
            1 => file.write_at(0, b"first").await,
            2 => client.stat("/file").await.map(drop),
            _ => file.truncate(100).await,
        });
        assert!(cluster.run_until(3 * SECOND, |_| call.is_finished()), "call {call_index}");
        cluster.finish_task(&call).unwrap();
    }
}

#[test]
fn append_succeeds_after_any_number_of_extending_truncations() {
    for start_size in [9, 1000] {
        let (mut cluster, files) = open_shared_file();
        for index in [0, 1, 0, 1] {
            let file = files[index].clone();
            cluster.run_task(index, async move |_| file.append(b"+").await.unwrap());
        }
        let source = Machine::Client(1);
        let destination = Machine::DataServer(varve_proto::DataServerId(0));
        let block_writes = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
        cluster.apply_fault(block_writes(true));
        let file = files[1].clone();
        let append = cluster.spawn_task(1, async move |_| file.append(b"!").await);
        cluster.run_for(30 * MILLISECOND);
        start_truncations(&mut cluster, files[0].clone(), start_size);
        cluster.run_for(SECOND);
        cluster.apply_fault(block_writes(false));
        assert_eq!(cluster.finish_task(&append), Ok(9));
        let expected = if start_size == 9 { b"first++++\0" } else { b"first++++!" };
        assert_eq!(read_bytes(&mut cluster, &files, 1), expected);
    }
}

const FILE_BYTES: u64 = 24 * STRIPE_UNIT_BYTES;

/// Checks that `/file` regains its second copy while the task of `start_load` runs.
fn repair_file_under_load(start_load: impl FnOnce(&mut Cluster, Rc<File>)) -> Cluster {
    let mut cluster = Cluster::start_cluster(create_config(1, 2, 2));
    let file = cluster
        .run_task(0, async |client| Rc::new(client.create_and_open("/file", 0o666).await.unwrap()));
    let data = read_data_state(&mut cluster, &file);
    let copies = data.layout.stripes.iter().map(|stripe| stripe.copies[1].get_id());
    let changes = copies.map(CopyChange::Remove).collect();
    change_data(
        &mut cluster,
        &file,
        DataChange::ChangeCopies { epoch: data.fencing.epoch, changes },
    );
    let writer = file.clone();
    cluster.run_task(0, async move |_| {
        writer.write_at(0, &vec![1; FILE_BYTES as usize]).await.unwrap();
        writer.sync().await.unwrap();
    });
    start_load(&mut cluster, file);
    let file =
        cluster.run_task(1, async |client| client.open("/file", OpenOptions::READ).await.unwrap());
    let shard = Rc::new(SimulatedShardAccess::new(file.get_handle().inode.get_owner_shard()));
    let worker_shard = shard.clone();
    cluster.spawn_task(1, async move |client| {
        run_repair_worker(&client, &*worker_shard, 600 * SECOND).await
    });
    run_with_workers(&mut cluster, &shard, 10 * SECOND);
    let data = read_data_state(&mut cluster, &file);
    assert!(data.layout.stripes.iter().all(|stripe| stripe.list_in_sync_copies().count() == 2));
    cluster
}

#[test]
fn file_regains_its_copy_beside_a_loop_of_leases_that_overwrite() {
    let write_count = Rc::new(Cell::new(0));
    repair_file_under_load(|cluster, file| {
        // Each step of the worker takes longer than a lease.
        let (source, destination) = (Machine::Client(1), get_owner_shard(&file));
        cluster.apply_fault(Fault::SetAddedLatency {
            source,
            destination,
            latency: 20 * MILLISECOND,
        });
        let counter = write_count.clone();
        cluster.spawn_task(0, async move |client| {
            Rc::into_inner(file).unwrap().close().await.unwrap();
            loop {
                let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
                file.write_at(0, b"later").await.unwrap();
                file.close().await.unwrap();
                counter.set(counter.get() + 1);
            }
        });
        // The first writes after a shard's start wait for subscribers.
        cluster.run_for(2 * SECOND);
        write_count.set(0);
    });
    assert!(write_count.get() > 100, "the writes have stopped after {}", write_count.get());
}

#[test]
fn file_regains_its_copy_beside_a_loop_of_truncations() {
    let mut cluster =
        repair_file_under_load(|cluster, file| start_truncations(cluster, file, FILE_BYTES));
    let size = cluster.run_task(1, async |client| client.stat("/file").await.unwrap().size);
    assert!(size > FILE_BYTES + 100, "the truncations have stopped at {size}");
}

#[test]
fn truncation_of_a_distant_client_ends_beside_a_loop_that_sets_the_time() {
    let (mut cluster, files) = open_shared_file();
    let (source, destination) = (Machine::Client(1), get_owner_shard(&files[0]));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: 100 * MILLISECOND });
    cluster.spawn_task(0, async |client| {
        let changes = AttributeChanges { modify_time: Some(TimeChange::Now), ..Default::default() };
        loop {
            client.set_attributes("/file", changes).await.unwrap();
        }
    });
    cluster.run_for(5 * SECOND);
    let file = files[1].clone();
    let truncation = cluster.spawn_task(1, async move |_| file.truncate(2).await.unwrap());
    assert!(cluster.run_until(3 * SECOND, |_| truncation.is_finished()));
}

#[test]
fn append_leaves_no_hole_for_a_write_that_a_truncation_has_erased() {
    let (mut cluster, files) = open_shared_file();
    for index in [0, 1, 0, 1] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.append(b"+").await.unwrap());
    }
    let (source, destination) =
        (Machine::DataServer(varve_proto::DataServerId(0)), Machine::Client(0));
    let block_replies = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
    cluster.apply_fault(block_replies(true));
    let [writer, appender] = files;
    let write =
        cluster.spawn_task(0, async move |_| writer.write_at(100, b"erased").await.unwrap());
    cluster.run_for(50 * MILLISECOND);
    let file = appender.clone();
    cluster.run_task(1, async move |_| file.truncate(0).await.unwrap());
    cluster.apply_fault(block_replies(false));
    cluster.finish_task(&write);
    assert_eq!(cluster.run_task(1, async move |_| appender.append(b"+").await), Ok(0));
}
