//! A shared log has no hole where the caller of an append has ended.

use std::rc::Rc;
use std::time::Duration;

use futures::future::abortable;
use varve_client::{File, OpenOptions};
use varve_sim::Cluster;

use crate::delayed_writes::set_data_links_blocked;
use crate::file_support::read_bytes;
use crate::shared_files::open_write_shared_file;
use crate::support::MILLISECOND;

fn append_bytes(cluster: &mut Cluster, files: &[Rc<File>; 2], client: usize, bytes: &'static [u8]) {
    let file = files[client].clone();
    cluster.run_task(client, async move |_| file.append(bytes).await.unwrap());
}

/// Returns a log with the bytes `first0`, whose data servers receive nothing from client 0.
fn open_log(copy_count: u8) -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files, _) = open_write_shared_file(copy_count);
    append_bytes(&mut cluster, &files, 0, b"0");
    set_data_links_blocked(&mut cluster, true);
    (cluster, files)
}

/// Appends after the range that client 0 has reserved.
fn append_after_reservation(cluster: &mut Cluster, files: &[Rc<File>; 2]) {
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
