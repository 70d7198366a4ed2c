//! The locks that a close ends, and the requests that wait for it.

use std::future::pending;
use std::time::Duration;

use varve_client::OpenOptions;
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::TestCluster;
use varve_proto::{Errno, LOCK_HINT_TERM, LockClass, LockMode, LockRequest};

use crate::support::*;

fn create_lock(start: u64, end: u64) -> LockRequest {
    let mode = Some(LockMode::Exclusive);
    LockRequest { class: LockClass::Range, owner: 1, pid: 42, start, end, mode }
}

/// A kernel gives a new open file description the owner of a closed one, whose release is in flight.
#[tokio::test(flavor = "multi_thread")]
async fn late_close_ends_exactly_the_ranges_that_were_last_locked_through_its_file() {
    let cluster = start_inline_cluster(1);
    let client = connect_client(&cluster).await;
    let first = client.create_and_open("/file", 0o644).await.unwrap();
    let second = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let third = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let other = create_client(&cluster).open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let list_locked_offsets = async || {
        let mut offsets = Vec::new();
        for offset in 0..8 {
            let conflict = other.find_lock_conflict(create_lock(offset, offset)).await.unwrap();
            offsets.extend(conflict.map(|_| offset));
        }
        offsets
    };
    first.set_lock(create_lock(0, 4)).await.unwrap();
    second.set_lock(create_lock(2, 3)).await.unwrap();
    third.set_lock(create_lock(3, 3)).await.unwrap();
    third.set_lock(create_lock(6, 6)).await.unwrap();
    first.close().await.unwrap();
    assert_eq!(list_locked_offsets().await, [2, 3, 6]);
    second.close().await.unwrap();
    assert_eq!(list_locked_offsets().await, [3, 6]);
    third.close().await.unwrap();
    assert_eq!(list_locked_offsets().await, [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_waits_for_a_close_that_began_before_a_restart_of_the_owner_shard() {
    let cluster = start_inline_cluster(1);
    let lock = LockRequest { class: LockClass::Flock, ..create_lock(0, u64::MAX) };
    let holder = create_client(&cluster).create_and_open("/file", 0o644).await.unwrap();
    let other = create_client(&cluster).open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let restart_server = || {
        let shard = other.get_handle().inode.get_owner_shard();
        cluster.kill_server(shard.to_unreplicated_server()).unwrap();
        cluster.start_all().unwrap();
    };
    holder.set_lock(lock).await.unwrap();
    restart_server();
    assert_eq!(other.set_lock(lock).await, Err(Errno::EAGAIN.into()));

    holder.release_descriptor_locks(2, pending()).await.unwrap();
    restart_server();
    let close_later = async {
        tokio::time::sleep(LOCK_HINT_TERM + Duration::from_secs(2)).await;
        holder.close().await
    };
    assert_eq!(tokio::join!(other.set_lock(lock), close_later), (Ok(()), Ok(())));
}

/// The holder's runtime runs only within `block_on`, so the holder is paused between two of those.
#[test]
fn request_waits_for_a_close_whose_holder_is_paused() {
    let cluster = start_inline_cluster(1);
    let lock = LockRequest { class: LockClass::Flock, ..create_lock(0, u64::MAX) };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let holder_runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for (path, restarts_server) in [("/first", false), ("/second", true)] {
        let holder = holder_runtime.block_on(async {
            let holder = create_client(&cluster).create_and_open(path, 0o644).await.unwrap();
            holder.set_lock(lock).await.unwrap();
            holder.release_descriptor_locks(2, pending()).await.unwrap();
            holder
        });
        let open = async { create_client(&cluster).open(path, OpenOptions::READ).await };
        let other = runtime.block_on(open).unwrap();
        if restarts_server {
            let shard = other.get_handle().inode.get_owner_shard();
            cluster.kill_server(shard.to_unreplicated_server()).unwrap();
            cluster.start_all().unwrap();
        }
        let request = runtime.spawn(async move { other.set_lock(lock).await });
        std::thread::sleep(2 * LOCK_HINT_TERM + Duration::from_secs(1));
        holder_runtime.block_on(holder.close()).unwrap();
        assert_eq!(runtime.block_on(request).unwrap(), Ok(()), "{path}");
    }
}

/// The holder's runtime runs only within `block_on`.
#[test]
fn request_waits_for_a_close_whose_holder_is_paused_for_long() {
    // It has the default open lease term.
    let specification = ClusterSpecification {
        metadata_server_count: 1,
        data_server_count: 1,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    let lock = LockRequest { class: LockClass::Flock, ..create_lock(0, u64::MAX) };
    let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let holder_runtime = create_runtime().unwrap();
    let _holder = holder_runtime.block_on(async {
        let holder = create_client(&cluster).create_and_open("/file", 0o644).await.unwrap();
        holder.set_lock(lock).await.unwrap();
        holder.release_descriptor_locks(2, pending()).await.unwrap();
        holder
    });
    create_runtime().unwrap().block_on(async {
        let other = create_client(&cluster).open("/file", OpenOptions::READ).await.unwrap();
        // This exceeds `MAX_SILENT_HINT_TERM`.
        let result = tokio::time::timeout(Duration::from_secs(17), other.set_lock(lock)).await;
        assert!(result.is_err(), "the request has ended with {result:?}");
    });
}
