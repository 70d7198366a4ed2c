//! A shared log has no hole where the caller of an append has ended.

use std::rc::Rc;
use std::time::Duration;

use futures::future::abortable;
use varve_client::{File, OpenOptions};
use varve_proto::{DataChange, DataServerId, MetadataServerId, STRIPE_UNIT_BYTES};
use varve_sim::{Cluster, DataFault, Fault, Machine, Task};

use crate::delayed_writes::set_data_links_blocked;
use crate::file_support::{change_data, read_bytes, read_data_state};
use crate::shared_files::open_write_shared_file;
use crate::support::{MILLISECOND, SECOND};

fn append_bytes(cluster: &mut Cluster, files: &[Rc<File>; 2], client: usize, bytes: &'static [u8]) {
    let file = files[client].clone();
    cluster.run_task(client, async move |_| file.append(bytes).await.unwrap());
}

/// Returns a log with the bytes `first0`, whose data servers receive nothing from client 0.
pub(crate) fn open_log(copy_count: u8) -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files, _) = open_write_shared_file(copy_count);
    append_bytes(&mut cluster, &files, 0, b"0");
    set_data_links_blocked(&mut cluster, true);
    (cluster, files)
}

/// Appends after the range that client 0 has reserved.
pub(crate) fn append_after_reservation(cluster: &mut Cluster, files: &[Rc<File>; 2]) {
    cluster.run_for(50 * MILLISECOND);
    append_bytes(cluster, files, 1, b"1");
}

#[test]
fn cancelled_append_is_completed() {
    let (mut cluster, files) = open_log(2);
    let file = files[0].clone();
    let (append, handle) = abortable(async move { file.append(b"ab").await });
    let append = cluster.spawn_task(0, async move |_| append.await);
    append_after_reservation(&mut cluster, &files);
    handle.abort();
    cluster.spawn_task(0, async |_| ());
    assert!(cluster.finish_task(&append).is_err());
    // An epoch that the cancellation has raised would now reach the data servers.
    cluster.run_for(50 * MILLISECOND);
    append_bytes(&mut cluster, &files, 1, b"2");
    set_data_links_blocked(&mut cluster, false);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first0ab12");
}

#[test]
fn append_is_completed_after_its_timeout() {
    let (mut cluster, files) = open_log(2);
    let append = cluster.spawn_task(0, async move |client| {
        let client = client.with_timeout(Duration::from_millis(300));
        client.open("/file", OpenOptions::WRITE).await.unwrap().append(b"ab").await
    });
    append_after_reservation(&mut cluster, &files);
    assert!(cluster.finish_task(&append).unwrap_err().is_retryable());
    cluster.run_for(50 * MILLISECOND);
    append_bytes(&mut cluster, &files, 1, b"2");
    set_data_links_blocked(&mut cluster, false);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first0ab12");
}

/// Returns `length` bytes from `offset` on client 1, which must take far less than the open lease term.
fn read_soon(cluster: &mut Cluster, files: &[Rc<File>; 2], offset: u64, length: usize) -> Vec<u8> {
    let file = files[1].clone();
    let read = cluster.spawn_task(1, async move |_| file.read_at(offset, length).await.unwrap());
    assert!(cluster.run_until(5 * SECOND, |_| read.is_finished()));
    read.take_output().unwrap().into()
}

/// Client 0 reserves a range for `ab`, client 1 appends `1`, and client 0 then gets `fault`.
fn interrupt_append(cluster: &mut Cluster, files: &[Rc<File>; 2], fault: Fault) -> Task<u64> {
    let file = files[0].clone();
    let append = cluster.spawn_task(0, async move |_| file.append(b"ab").await.unwrap());
    append_after_reservation(cluster, files);
    cluster.apply_fault(fault);
    append
}

#[test]
fn reader_finishes_the_append_of_a_dead_client_on_all_copies() {
    let (mut cluster, files) = open_log(2);
    interrupt_append(&mut cluster, &files, Fault::RestartClient(0));
    assert_eq!(read_soon(&mut cluster, &files, 0, 10), b"first0ab1");
    let server = read_data_state(&mut cluster, &files[1]).layout.stripes[0].get_primary().server;
    let crash = DataFault::Crash { loses_power: true, downtime: 1000 * SECOND };
    cluster.apply_fault(Fault::DataServer(server, crash));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first0ab1");
}

#[test]
fn append_of_an_evicted_client_is_finished_in_both_its_units() {
    let (mut cluster, files) = open_log(2);
    let (file, id) = (files[1].clone(), cluster.get_client_id(0));
    cluster.run_task(1, async move |_| file.write_at(STRIPE_UNIT_BYTES - 2, b"0").await.unwrap());
    interrupt_append(&mut cluster, &files, Fault::RestartClient(0));
    assert!(cluster.evict_client(MetadataServerId(0), id));
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::EvictClient(id)));
    cluster.run_for(5 * SECOND);
    assert_eq!(read_soon(&mut cluster, &files, STRIPE_UNIT_BYTES - 2, 10), b"0ab1");
}

#[test]
fn finished_append_of_a_paused_client_succeeds_and_replaces_no_later_write() {
    for raises_barrier in [false, true] {
        let (mut cluster, files) = open_log(2);
        let append = interrupt_append(&mut cluster, &files, Fault::PauseClient(0));
        assert_eq!(read_soon(&mut cluster, &files, 0, 10), b"first0ab1");
        let file = files[1].clone();
        cluster.run_task(1, async move |_| file.write_at(6, b"A").await.unwrap());
        if raises_barrier {
            change_data(&mut cluster, &files[1], DataChange::RaiseBarrier);
        }
        set_data_links_blocked(&mut cluster, false);
        cluster.apply_fault(Fault::ResumeClient(0));
        assert_eq!(cluster.finish_task(&append), 6);
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first0Ab1");
    }
}

#[test]
fn truncation_applies_to_the_append_that_another_client_finishes() {
    let (mut cluster, files) = open_log(2);
    interrupt_append(&mut cluster, &files, Fault::RestartClient(0));
    let file = files[1].clone();
    cluster.run_task(1, async move |_| {
        file.truncate(7).await.unwrap();
        file.truncate(9).await.unwrap();
    });
    assert_eq!(read_soon(&mut cluster, &files, 0, 10), b"first0a\0\0");
}

#[test]
fn repeated_extending_write_keeps_its_range_pending_before_a_later_append() {
    let (mut cluster, files) = open_log(1);
    let (writer, reader) = (files[0].clone(), files[1].clone());
    let write = cluster.spawn_task(0, async move |_| writer.write_at(5, b"wxy").await.unwrap());
    append_after_reservation(&mut cluster, &files);
    change_data(&mut cluster, &files[1], DataChange::RaiseBarrier);
    let read = cluster.spawn_task(1, async move |_| reader.read_at(6, 10).await.unwrap());
    cluster.run_for(20 * MILLISECOND);
    // The first attempt is refused, and the second is delayed.
    set_data_links_blocked(&mut cluster, false);
    let server = read_data_state(&mut cluster, &files[1]).layout.stripes[0].get_primary().server;
    let (source, destination) = (Machine::Client(0), Machine::DataServer(server));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: SECOND / 2 });
    assert_eq!(cluster.finish_task(&read), &b"xy1"[..]);
    cluster.finish_task(&write);
}
