//! The bugs of file contents that the README lists as open.

use std::rc::Rc;
use std::time::Duration;

use anyhow::ensure;
use varve_client::File;
use varve_cluster::testing::expect_failure;
use varve_proto::{
    AttributeChanges, DataServerId, Errno, LayoutRequest, Name, NewFile, STRIPE_UNIT_BYTES,
    ShardId, ShardSet, Space, TimeChange,
};
use varve_sim::{Cluster, DataFault, Fault, Machine};

use crate::file_support::open_shared_file;
use crate::shared_files::open_write_shared_file;
use crate::support::{MILLISECOND, SECOND};

/// Fails unless a read of `file` on client 1 ends within `timeout`.
fn check_read_ends(cluster: &mut Cluster, file: Rc<File>, timeout: Duration) -> anyhow::Result<()> {
    let read = cluster.spawn_task(1, async move |_| file.read_at(0, 100).await);
    ensure!(
        cluster.run_until(timeout, |_| read.is_finished()),
        "the read waits for over {timeout:?}"
    );
    Ok(())
}

#[test]
fn marker_of_a_partitioned_client_follows_its_earlier_write() {
    let (mut cluster, [file, _]) = open_shared_file();
    let home = file.get_handle().inode.get_home();
    let writer = file.clone();
    let directory = cluster.run_task(0, async move |client| {
        let layout = LayoutRequest::Servers(ShardSet::from_iter([ShardId(1 - home.0)]));
        let directory = client.mkdir("/markers", 0o777, layout).await.unwrap().handle;
        writer.append(b"+1").await.unwrap();
        directory
    });
    let (source, destination) =
        (Machine::Client(0), Machine::Server(home.to_unreplicated_server()));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    cluster.run_task(0, async move |client| {
        client
            .create_at(directory, Name::new("done").unwrap(), NewFile::Regular, 0o666)
            .await
            .unwrap();
    });
    let size = cluster.run_task(1, async |client| client.stat("/file").await.unwrap().size);
    expect_failure("files-17", || {
        ensure!(size == 7, "the size is {size}, expected 7");
        Ok(())
    });
}

#[test]
fn read_ends_while_another_clients_buffered_write_lacks_space() {
    let (mut cluster, [file, reader]) = open_shared_file();
    let writer = file.clone();
    cluster.run_task(0, async move |_| writer.write_at(STRIPE_UNIT_BYTES, b"kept").await.unwrap());
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetFull(true)));
    expect_failure("files-26", || check_read_ends(&mut cluster, reader, 20 * SECOND));
}

#[test]
fn read_of_a_write_shared_file_ends_while_its_primary_hangs_on_reads() {
    let (mut cluster, [_, reader], data) = open_write_shared_file(2);
    let server = data.layout.stripes[0].get_primary().server;
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetDiskLatency(1000 * SECOND)));
    expect_failure("files-27", || check_read_ends(&mut cluster, reader, 5 * SECOND));
}

#[test]
fn read_ends_soon_after_the_death_of_an_appender() {
    let (mut cluster, files, _) = open_write_shared_file(1);
    let [writer, reader] = files;
    let file = writer.clone();
    cluster.run_task(0, async move |_| file.append(b"+").await.unwrap());
    for server in [0, 1].map(DataServerId) {
        let (source, destination) = (Machine::Client(0), Machine::DataServer(server));
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    }
    cluster.spawn_task(0, async move |_| writer.append(b"lost").await);
    cluster.run_for(50 * MILLISECOND);
    cluster.apply_fault(Fault::RestartClient(0));
    let file = reader.clone();
    cluster.run_task(1, async move |_| file.append(b"+").await.unwrap());
    expect_failure("files-29", || check_read_ends(&mut cluster, reader, 20 * SECOND));
}

#[test]
fn refused_write_leaves_no_prefix() {
    let (mut cluster, [file, _], data) = open_write_shared_file(1);
    let server = data.layout.stripes[1].get_primary().server;
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFreeSpace(Some(Space::ZERO))));
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
    let write = async move |_| file.write_at(STRIPE_UNIT_BYTES - 100, &[1; 200]).await;
    assert_eq!(cluster.run_task(0, write).unwrap_err(), Errno::ENOSPC);
    let size = cluster.run_task(1, async |client| client.stat("/file").await.unwrap().size);
    expect_failure("files-33", || {
        ensure!(size == 5, "the size is {size}, expected 5");
        Ok(())
    });
}

#[test]
fn write_of_a_distant_client_ends_beside_a_loop_that_sets_the_time() {
    let (mut cluster, [_, file]) = open_shared_file();
    let home = file.get_handle().inode.get_home().to_unreplicated_server();
    let (source, destination) = (Machine::Client(1), Machine::Server(home));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: 100 * MILLISECOND });
    cluster.spawn_task(0, async |client| {
        let changes = AttributeChanges { modify_time: Some(TimeChange::Now), ..Default::default() };
        loop {
            client.set_attributes("/file", changes).await.unwrap();
        }
    });
    cluster.run_for(5 * SECOND);
    let write = cluster.spawn_task(1, async move |_| file.write_at(0, b"later").await);
    varve_cluster::testing::expect_intermittent_failure("data-29", || {
        ensure!(
            cluster.run_until(10 * SECOND, |_| write.is_finished()),
            "the write waits for over 10 s"
        );
        Ok(())
    });
}
