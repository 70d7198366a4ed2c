//! The bugs of file contents that the README lists as open.

use std::rc::Rc;
use std::time::Duration;

use anyhow::ensure;
use varve_client::File;
use varve_cluster::testing::expect_failure;
use varve_proto::{DataServerId, STRIPE_UNIT_BYTES};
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
fn read_ends_while_another_clients_buffered_write_lacks_space() {
    let (mut cluster, [file, reader]) = open_shared_file();
    let writer = file.clone();
    cluster.run_task(0, async move |_| writer.write_at(STRIPE_UNIT_BYTES, b"kept").await.unwrap());
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetFull(true)));
    expect_failure("files-26", || check_read_ends(&mut cluster, reader, 20 * SECOND));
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
