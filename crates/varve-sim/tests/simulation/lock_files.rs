//! A lock on one file protects its node's writes to other files through a crash.

use std::rc::Rc;

use varve_client::{Client, File, OpenOptions};
use varve_proto::{
    Credentials, DataServerId, Errno, LockClass, LockMode, LockRequest, STRIPE_UNIT_BYTES,
};
use varve_sim::{Cluster, DataFault, Fault, Machine, Task};

use crate::file_support::{OPEN_LEASE_TERM, open_shared_file, read_bytes};
use crate::support::SECOND;

pub(crate) fn create_request(mode: Option<LockMode>) -> LockRequest {
    LockRequest { class: LockClass::Range, owner: 1, pid: 1, start: 0, end: u64::MAX, mode }
}

#[test]
fn unlock_downgrade_and_close_sync_the_writes_to_another_file() {
    for last_mode in [Some(None), Some(Some(LockMode::Shared)), None] {
        let (mut cluster, files) = open_shared_file();
        let writer = files[0].clone();
        cluster.run_task(0, async move |client| {
            let lock_file = client.create_and_open("/lock", 0o666).await.unwrap();
            lock_file.set_lock(create_request(Some(LockMode::Exclusive))).await.unwrap();
            writer.write_at(0, b"l").await.unwrap();
            assert!(writer.try_write_at(0, b"later").unwrap());
            match last_mode {
                Some(mode) => lock_file.set_lock(create_request(mode)).await.unwrap(),
                None => lock_file.close().await.unwrap(),
            }
        });
        cluster.apply_fault(Fault::RestartClient(0));
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"later", "{last_mode:?}");
    }
}

/// Returns a file to which client 0 has a buffered write.
fn buffer_write() -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = open_shared_file();
    let writer = files[0].clone();
    cluster.run_task(0, async move |client| {
        client.create("/lock", 0o644).await.unwrap();
        writer.write_at(0, b"l").await.unwrap();
        assert!(writer.try_write_at(0, b"later").unwrap());
    });
    (cluster, files)
}

async fn lock_and_unlock(client: &Client, uid: u32) {
    let client = client.with_credentials(Credentials::new(uid, uid, Vec::new()));
    let lock_file = client.open("/lock", OpenOptions::READ).await.unwrap();
    for mode in [Some(LockMode::Shared), None] {
        lock_file.set_lock(create_request(mode)).await.unwrap();
    }
}

fn set_data_link_blocked(cluster: &mut Cluster, is_blocked: bool) {
    let (client, server) = (Machine::Client(0), Machine::DataServer(DataServerId(0)));
    for (source, destination) in [(client, server), (server, client)] {
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
    }
}

#[test]
fn unlock_syncs_the_writes_of_another_user_than_the_opener() {
    let (mut cluster, files) = buffer_write();
    cluster.run_task(0, async |client| lock_and_unlock(&client, 1001).await);
    cluster.apply_fault(Fault::RestartClient(0));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"later");
}

/// Starts an unlock by the user `uid`, and checks that it waits for a write that cannot reach the data server.
fn unlock_during_outage(cluster: &mut Cluster, uid: u32) -> Task<()> {
    set_data_link_blocked(cluster, true);
    let unlock = cluster
        .spawn_task(0, async move |client| lock_and_unlock(&client.with_timeout(None), uid).await);
    assert!(!cluster.run_until(2 * OPEN_LEASE_TERM, |_| unlock.is_finished()), "uid {uid}");
    unlock
}

#[test]
fn unlock_waits_through_an_outage_and_then_has_synced_the_writes_of_all_users() {
    for uid in [0, 1001] {
        let (mut cluster, files) = buffer_write();
        let unlock = unlock_during_outage(&mut cluster, uid);
        set_data_link_blocked(&mut cluster, false);
        cluster.finish_task(&unlock);
        cluster.apply_fault(Fault::RestartClient(0));
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"later");
    }
}

#[test]
fn synced_bytes_stay_readable_after_a_crash_during_an_unlock() {
    let (mut cluster, files) = buffer_write();
    let _unlock = unlock_during_outage(&mut cluster, 1001);
    cluster.apply_fault(Fault::RestartClient(0));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
}

#[test]
fn write_that_a_full_disk_refuses_does_not_hold_the_lock() {
    let (mut cluster, [writer, _]) = buffer_write();
    let file = writer.clone();
    cluster.run_task(0, async move |_| file.write_at(STRIPE_UNIT_BYTES, b"kept").await.unwrap());
    cluster.apply_fault(Fault::DataServer(DataServerId(0), DataFault::SetFull(true)));
    let unlock = cluster.spawn_task(0, async |client| lock_and_unlock(&client, 0).await);
    assert!(cluster.run_until(10 * SECOND, |_| unlock.is_finished()));
    assert_eq!(cluster.run_task(0, async move |_| writer.sync().await), Err(Errno::ENOSPC.into()));
}
