//! File locks across clients.

use std::future::pending;

use futures::future::join_all;
use varve_client::OpenOptions;
use varve_proto::{Errno, LockClass, LockMode, LockRequest};

use crate::support::*;

const LOCK: LockRequest = LockRequest {
    class: LockClass::Range,
    owner: 1,
    pid: 42,
    start: 0,
    end: u64::MAX,
    mode: Some(LockMode::Exclusive),
};

#[tokio::test(flavor = "multi_thread")]
async fn lock_serializes_read_modify_write_across_clients() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/counter", &0u64.to_le_bytes()).await.unwrap();
    let increment_counter = async |_| {
        let file = create_client(&cluster).open("/counter", OpenOptions::READ_WRITE).await.unwrap();
        for _ in 0..40 {
            file.wait_for_lock(LOCK, pending()).await.unwrap();
            let count =
                u64::from_le_bytes(file.read_at(0, 8).await.unwrap()[..].try_into().unwrap());
            file.write_at(0, &(count + 1).to_le_bytes()).await.unwrap();
            file.set_lock(LockRequest { mode: None, ..LOCK }).await.unwrap();
        }
    };
    join_all((0..4).map(increment_counter)).await;
    assert_eq!(read_file(&client, "/counter").await.unwrap(), 160u64.to_le_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn lock_survives_a_server_crash_and_ends_with_its_file() {
    let cluster = start_cluster(1);
    let holder = create_client(&cluster).create_and_open("/file", 0o644).await.unwrap();
    let waiter = create_client(&cluster).open("/file", OpenOptions::READ_WRITE).await.unwrap();
    holder.set_lock(LOCK).await.unwrap();
    cluster.kill_server(holder.get_handle().inode.get_home()).unwrap();
    cluster.start_all().unwrap();

    assert_eq!(waiter.set_lock(LOCK).await.unwrap_err(), Errno::EAGAIN);
    assert_eq!(waiter.find_lock_conflict(LOCK).await.unwrap().unwrap().pid, 42);
    waiter.set_lock(LockRequest { class: LockClass::Flock, ..LOCK }).await.unwrap();
    let two_terms = std::time::Duration::from_secs(2 * u64::from(SHORT_HOLD_TERM_SECONDS));
    let result = waiter.wait_for_lock(LOCK, tokio::time::sleep(two_terms)).await;
    assert_eq!(result.unwrap_err(), Errno::EINTR);

    holder.write_at(0, b"written under the lock").await.unwrap();
    drop(holder);
    waiter.wait_for_lock(LOCK, pending()).await.unwrap();
    assert_eq!(read_contents(&waiter).await.unwrap(), b"written under the lock");
}

/// A runtime that nobody drives is a suspended client.
#[test]
fn suspended_client_loses_its_lock_and_its_buffered_writes() {
    let cluster = start_cluster(1);
    let create_runtime =
        || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (suspended, running) = (create_runtime(), create_runtime());
    let holder = suspended.block_on(async {
        let file = connect_client(&cluster).await.create_and_open("/file", 0o644).await.unwrap();
        file.set_lock(LOCK).await.unwrap();
        file.write_at(0, b"old").await.unwrap();
        file
    });
    running.block_on(async {
        let file = create_client(&cluster).open("/file", OpenOptions::WRITE).await.unwrap();
        file.wait_for_lock(LOCK, pending()).await.unwrap();
        file.write_at(0, b"new").await.unwrap();
        file.close().await.unwrap();
    });
    assert_eq!(suspended.block_on(holder.sync()).unwrap_err(), Errno::ESTALE);
    let contents = running.block_on(async { read_file(&create_client(&cluster), "/file").await });
    assert_eq!(contents.unwrap(), b"new");
}
