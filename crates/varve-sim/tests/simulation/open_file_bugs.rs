//! The bugs of file contents that `docs/known-issues.md` lists.

use std::rc::Rc;
use std::time::Duration;

use anyhow::ensure;
use varve_client::File;
use varve_cluster::testing::expect_failure;
use varve_proto::MAX_STORED_APPEND_BYTES;
use varve_sim::{Cluster, Fault};

use crate::dead_appenders::{append_after_reservation, open_log};
use crate::file_support::{OPEN_LEASE_TERM, open_shared_file};
use crate::support::SECOND;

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
fn read_ends_soon_after_the_death_of_an_appender_of_over_16_kib() {
    let (mut cluster, files) = open_log(1);
    let [writer, reader] = files.clone();
    cluster.spawn_task(0, async move |_| writer.append(&[1; MAX_STORED_APPEND_BYTES + 1]).await);
    append_after_reservation(&mut cluster, &files);
    cluster.apply_fault(Fault::RestartClient(0));
    expect_failure("files-29", || check_read_ends(&mut cluster, reader, 20 * SECOND));
}

/// Client 0 writes `later` without a sync, creates `/marker`, and is paused.
pub(crate) fn pause_writer() -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = open_shared_file();
    let writer = files[0].clone();
    cluster.run_for(2 * OPEN_LEASE_TERM);
    cluster.run_task(0, async move |client| {
        writer.write_at(0, b"later").await.unwrap();
        client.create_and_open("/marker", 0o666).await.unwrap().close().await.unwrap();
    });
    cluster.apply_fault(Fault::PauseClient(0));
    (cluster, files)
}

#[test]
fn unsynced_write_survives_a_pause_beyond_the_open_lease_term() {
    let (mut cluster, [writer, appender]) = pause_writer();
    let append = cluster.spawn_task(1, async move |_| appender.append(b"+").await);
    cluster.run_for(3 * OPEN_LEASE_TERM);
    cluster.apply_fault(Fault::ResumeClient(0));
    cluster.finish_task(&append).unwrap();
    let result = cluster.run_task(0, async move |_| writer.sync().await);
    expect_failure("data-38", || Ok(result?));
}

#[test]
fn lease_holder_writes_without_its_owner_shard_while_a_mount_has_the_file_open() {
    let (mut cluster, [writer, _]) = open_shared_file();
    let (file, inode) = (writer.clone(), writer.get_handle().inode);
    let _subscription =
        cluster.run_task(1, async move |client| client.subscribe_to_file(inode).await.unwrap());
    cluster.run_task(0, async move |_| file.write_at(0, b"1").await.unwrap());
    cluster.apply_fault(Fault::PauseServer(inode.get_owner_shard().to_unreplicated_server()));
    let write = cluster.spawn_task(0, async move |_| writer.write_at(0, b"2").await);
    expect_failure("bytes-30", || {
        ensure!(
            cluster.run_until(2 * SECOND, |_| write.is_finished()),
            "the write waits for the owner shard"
        );
        Ok(())
    });
}
