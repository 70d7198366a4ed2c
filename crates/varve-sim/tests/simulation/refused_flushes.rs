//! Buffered writes whose flush cannot finish, although their node runs.

use std::rc::Rc;

use varve_client::File;
use varve_proto::{DataServerId, Errno, STRIPE_UNIT_BYTES};
use varve_sim::{Cluster, DataFault, Fault, Machine};

use crate::file_support::{OPEN_LEASE_TERM, open_shared_file};
use crate::support::{SECOND, Script};

fn set_full(cluster: &mut Cluster, is_full: bool) {
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetFull(is_full)));
}

/// Client 0 buffers `kept` after the first stripe unit.
fn buffer_write() -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = open_shared_file();
    let writer = files[0].clone();
    cluster.run_task(0, async move |_| writer.write_at(STRIPE_UNIT_BYTES, b"kept").await.unwrap());
    (cluster, files)
}

async fn read_kept_bytes(file: Rc<File>) -> Result<Vec<u8>, varve_client::Error> {
    file.read_at(STRIPE_UNIT_BYTES, 10).await.map(Vec::from)
}

fn is_writer_awaited(cluster: &mut Cluster, file: &File) -> bool {
    let status = cluster.get_status(file.get_handle().inode.get_owner_shard());
    status.awaited_clients.iter().any(|it| it.client == cluster.get_client_id(0))
}

#[test]
fn read_ends_while_another_clients_buffered_write_lacks_space() {
    let (mut cluster, [writer, reader]) = buffer_write();
    set_full(&mut cluster, true);
    let file = reader.clone();
    let read = cluster.spawn_task(1, async move |_| read_kept_bytes(file).await);
    assert!(!cluster.run_until(OPEN_LEASE_TERM - SECOND, |_| read.is_finished()));
    assert!(cluster.run_until(3 * SECOND, |_| read.is_finished()));
    assert_eq!(cluster.finish_task(&read), Err(Errno::ENOSPC.into()));
    assert!(is_writer_awaited(&mut cluster, &writer));

    // The term runs once, and a failed call changes nothing.
    let (file, start_time) = (reader.clone(), cluster.get_time());
    let result =
        cluster.run_task(1, async move |_| file.write_at(STRIPE_UNIT_BYTES, b"lost").await);
    assert_eq!(result.unwrap_err(), Errno::ENOSPC);
    assert!(cluster.get_time() - start_time < SECOND);

    set_full(&mut cluster, false);
    assert_eq!(cluster.run_task(1, async move |_| read_kept_bytes(reader).await).unwrap(), b"kept");
    cluster.run_task(0, async move |_| writer.sync().await.unwrap());
}

#[test]
fn writer_reads_its_file_while_its_recalled_write_lacks_space() {
    // The read starts before or after the first refusal.
    for delay in [SECOND / 100, SECOND] {
        let (mut cluster, [writer, reader]) = buffer_write();
        let latency = DataFault::SetDiskLatency(SECOND / 10);
        cluster.apply_fault(Fault::DataServer(DataServerId(0), latency));
        set_full(&mut cluster, true);
        cluster.spawn_task(1, async move |_| reader.read_at(0, 100).await);
        cluster.run_for(delay);
        let file = writer.clone();
        assert_eq!(
            cluster.run_task(0, async move |_| read_kept_bytes(file).await).unwrap(),
            b"kept"
        );
        let bytes = cluster.run_task(0, async move |_| writer.read_at(0, 6).await.unwrap());
        assert_eq!(bytes, b"first\0"[..]);
    }
}

#[test]
fn status_names_a_writer_that_reaches_no_data_server_after_the_term() {
    let (mut cluster, [writer, reader]) = buffer_write();
    let (source, destination) = (Machine::Client(0), Machine::DataServer(DataServerId(0)));
    cluster.set_blocked(source, destination, true);
    let read = cluster.spawn_task(1, async move |_| read_kept_bytes(reader).await);
    cluster.run_for(OPEN_LEASE_TERM - SECOND);
    assert!(!is_writer_awaited(&mut cluster, &writer));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    assert!(is_writer_awaited(&mut cluster, &writer));
    cluster.set_blocked(source, destination, false);
    assert_eq!(cluster.finish_task(&read).unwrap(), b"kept");
}

#[test]
fn status_names_a_writer_that_only_other_shards_reach_after_the_term() {
    let (mut cluster, [writer, reader]) = buffer_write();
    let owner_shard = writer.get_handle().inode.get_owner_shard();
    let other_shard = varve_proto::ShardId(1 - owner_shard.0);
    cluster.create_directory("/other", &[other_shard.0]);
    cluster.create_file("/other/marker");
    let destination = Machine::Server(owner_shard.to_unreplicated_server());
    cluster.set_blocked(Machine::Client(0), destination, true);
    cluster.spawn_task(1, async move |_| read_kept_bytes(reader).await);
    cluster.run_for(4 * OPEN_LEASE_TERM);
    assert_eq!(cluster.get_status(other_shard).awaited_clients.len(), 1);
}
