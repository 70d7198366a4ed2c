//! File locks across clients.

use std::future::pending;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use varve_client::{Client, File, OpenOptions};
use varve_proto::{
    Errno, LockClass, LockMode, LockQuery, LockRequest, LockWait, LockWaitId, Query, QueryOutput,
    Timestamp,
};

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
    let cluster = start_inline_cluster(1);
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
    let cluster = start_inline_cluster(1);
    let holder = create_client(&cluster).create_and_open("/file", 0o644).await.unwrap();
    let waiter = create_client(&cluster).open("/file", OpenOptions::READ_WRITE).await.unwrap();
    holder.set_lock(LOCK).await.unwrap();
    cluster
        .kill_server(holder.get_handle().inode.get_owner_shard().to_unreplicated_server())
        .unwrap();
    cluster.start_all().unwrap();

    assert_eq!(waiter.set_lock(LOCK).await.unwrap_err(), Errno::EAGAIN);
    assert_eq!(waiter.find_lock_conflict(LOCK).await.unwrap().unwrap().pid, 42);
    waiter.set_lock(LockRequest { class: LockClass::Flock, ..LOCK }).await.unwrap();
    let two_terms = Duration::from_secs(2 * u64::from(SHORT_OPEN_LEASE_TERM_SECONDS));
    let result = waiter.wait_for_lock(LOCK, tokio::time::sleep(two_terms)).await;
    assert_eq!(result.unwrap_err(), Errno::EINTR);

    holder.write_at(0, b"written under the lock").await.unwrap();
    drop(holder);
    waiter.wait_for_lock(LOCK, pending()).await.unwrap();
    assert_eq!(read_contents(&waiter).await.unwrap(), b"written under the lock");
}

#[tokio::test(flavor = "multi_thread")]
async fn forty_thousand_shared_locks_cost_linear_writes_and_survive_a_restart() {
    const OWNER_COUNT: u64 = 40_000;
    let cluster = start_inline_cluster(1);
    let file = create_client(&cluster).create_and_open("/file", 0o644).await.unwrap();
    let owner_shard = file.get_handle().inode.get_owner_shard();
    let create_request = |owner, mode| LockRequest { owner, mode, ..LOCK };
    let set_locks = async |owners: std::ops::Range<u64>, mode| {
        let file = &file;
        let set_lock =
            |owner| async move { file.set_lock(create_request(owner, mode)).await.unwrap() };
        futures::stream::iter(owners).for_each_concurrent(1024, set_lock).await;
    };
    let read_written_bytes = || -> u64 {
        let path =
            format!("/proc/{}/io", cluster.get_pid(owner_shard.to_unreplicated_server()).unwrap());
        let counters = std::fs::read_to_string(path).unwrap();
        counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    };
    let initial_bytes = read_written_bytes();
    set_locks(0..OWNER_COUNT, Some(LockMode::Shared)).await;
    let bytes_per_lock = (read_written_bytes() - initial_bytes) / OWNER_COUNT;
    println!("{bytes_per_lock} bytes written per lock");
    // Without any group commit, each lock takes one 4 KiB log block, which is first zeroed.
    assert!(bytes_per_lock < 10_000);

    cluster.stop_server(owner_shard.to_unreplicated_server()).unwrap();
    cluster.start_all().unwrap();
    set_locks(1..OWNER_COUNT, None).await;
    let writer = create_client(&cluster).open("/file", OpenOptions::WRITE).await.unwrap();
    assert_eq!(writer.find_lock_conflict(LOCK).await.unwrap().unwrap().owner, 0);
    file.close().await.unwrap();
    writer.set_lock(LOCK).await.unwrap();
}

/// Returns whether the holder of a lock on `file` has published a wait for another lock.
async fn has_waiting_holder(client: &Client, file: &File) -> bool {
    let inode = file.get_handle().inode;
    let id =
        LockWaitId { start_time: Timestamp(i64::MAX), holder: client.get_client_id(), sequence: 0 };
    let query =
        LockQuery::ListBlockingWaits { wait: LockWait { id, inode, request: LOCK }, max_id: id };
    let output = client.query(Query::FileLocks { inode, query: Box::new(query) }).await.unwrap();
    matches!(output, QueryOutput::LockWaits(waits) if !waits.is_empty())
}

#[tokio::test(flavor = "multi_thread")]
async fn cycle_over_three_clients_and_two_owner_shards_fails_only_its_last_wait() {
    let cluster = start_inline_cluster(1);
    let paths = ["/0/a", "/1/b", "/0/c"];
    for server in ["0", "1"] {
        cluster.run_successfully(["mkdir", "--servers", server, &format!("/{server}")]);
    }
    cluster.run_successfully(["touch"].into_iter().chain(paths));
    let mut locked_files = Vec::new();
    let mut next_files = Vec::new();
    for index in 0..3 {
        let client = create_client(&cluster);
        locked_files.push(client.open(paths[index], OpenOptions::WRITE).await.unwrap());
        locked_files[index].set_lock(LOCK).await.unwrap();
        next_files.push(client.open(paths[(index + 1) % 3], OpenOptions::WRITE).await.unwrap());
    }
    let observer = create_client(&cluster);
    let wait_and_unlock = async |index: usize| {
        // Until the last wait starts, the others form a chain, which is no deadlock.
        if let Some(previous_index) = index.checked_sub(1) {
            let is_waiting =
                async || has_waiting_holder(&observer, &locked_files[previous_index]).await;
            wait_until("the previous client waits", is_waiting).await;
        }
        let result = next_files[index]
            .wait_for_lock(LOCK, tokio::time::sleep(Duration::from_secs(60)))
            .await;
        locked_files[index].release_locks(LOCK.class, LOCK.owner).await.unwrap();
        result
    };
    assert_eq!(
        join_all((0..3).map(wait_and_unlock)).await,
        [Ok(()), Ok(()), Err(Errno::EDEADLK.into())]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn lock_and_unlock_that_time_out_leave_no_lock() {
    let cluster = start_inline_cluster(1);
    let client = create_client(&cluster);
    write_file(&client, "/file", b"").await.unwrap();
    let file = client.open("/file", OpenOptions::READ).await.unwrap();
    let timed_file =
        client.with_timeout(SHORT_TIMEOUT).open("/file", OpenOptions::READ).await.unwrap();
    let other_file = create_client(&cluster).open("/file", OpenOptions::READ).await.unwrap();
    let flock = LockRequest { class: LockClass::Flock, ..LOCK };
    file.set_lock(LOCK).await.unwrap();
    cluster
        .kill_server(file.get_handle().inode.get_owner_shard().to_unreplicated_server())
        .unwrap();
    assert!(timed_file.release_locks(LOCK.class, LOCK.owner).await.unwrap_err().is_retryable());
    assert!(timed_file.set_lock(flock).await.unwrap_err().is_retryable());
    cluster.start_all().unwrap();
    for request in [LOCK, flock] {
        wait_until("the lock is free", async || other_file.set_lock(request).await.is_ok()).await;
    }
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

/// The runtime has one thread, so the close comes before the lock's task has started.
#[tokio::test]
async fn close_ends_no_lock_that_its_owner_has_requested_through_another_file() {
    let cluster = start_inline_cluster(1);
    let client = connect_client(&cluster).await;
    let earlier = client.create_and_open("/file", 0o644).await.unwrap();
    let later = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let other = create_client(&cluster).open("/file", OpenOptions::READ_WRITE).await.unwrap();
    earlier.set_lock(LOCK).await.unwrap();
    let (lock_result, close_result) = futures::join!(later.set_lock(LOCK), earlier.close());
    assert_eq!((lock_result, close_result), (Ok(()), Ok(())));
    assert_eq!(other.set_lock(LOCK).await, Err(Errno::EAGAIN.into()));
}
