//! A lock on one file protects its node's writes to other files through a crash.

use std::rc::Rc;

use varve_client::{Client, File, OpenOptions};
use varve_proto::{Credentials, DataServerId, Errno, LockClass, LockMode, LockRequest};
use varve_sim::{Cluster, Fault, Machine};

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

#[test]
fn unlock_does_not_wait_for_the_writes_of_another_user() {
    let (mut cluster, [writer, _]) = open_shared_file();
    cluster.run_task(0, async move |_| {
        writer.write_at(0, b"l").await.unwrap();
        assert!(writer.try_write_at(0, b"later").unwrap());
    });
    let (source, destination) = (Machine::Client(0), Machine::DataServer(DataServerId(0)));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    let unlock = cluster.spawn_task(0, async move |client| {
        client.create("/lock", 0o644).await.unwrap();
        let client = client.with_credentials(Credentials::new(1001, 1001, Vec::new()));
        let lock_file = client.open("/lock", OpenOptions::READ).await.unwrap();
        for mode in [Some(LockMode::Shared), None] {
            lock_file.set_lock(create_request(mode)).await.unwrap();
        }
    });
    assert!(cluster.run_until(10 * SECOND, |_| unlock.is_finished()));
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

/// Client 0 unlocks as the user `uid`, while its buffered write cannot reach the data server.
fn unlock_during_outage(uid: u32) -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = buffer_write();
    set_data_link_blocked(&mut cluster, true);
    let unlock = cluster.spawn_task(0, async move |client| lock_and_unlock(&client, uid).await);
    assert!(cluster.run_until(10 * SECOND, |_| unlock.is_finished()), "the unlock waits");
    (cluster, files)
}

/// Checks that client 1 can neither read nor write `file` until a sync has reported its loss.
fn check_loss_is_reported(cluster: &mut Cluster, file: Rc<File>) {
    cluster.run_task(1, async move |client| {
        assert_eq!(file.read_at(0, 10).await, Err(Errno::EIO.into()));
        assert_eq!(file.write_at(0, b"F").await, Err(Errno::EIO.into()));
        assert_eq!(client.stat("/file").await.unwrap().size, 5);
        assert_eq!([file.sync().await, file.sync().await], [Err(Errno::EIO.into()), Ok(())]);
        file.write_at(0, b"F").await.unwrap();
        assert_eq!(file.read_at(0, 10).await.unwrap(), "First");
    });
}

#[test]
fn unlock_syncs_the_writes_of_another_user_than_the_opener() {
    let (mut cluster, files) = buffer_write();
    cluster.run_task(0, async |client| lock_and_unlock(&client, 1001).await);
    cluster.apply_fault(Fault::RestartClient(0));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"later");
}

#[test]
fn next_holder_gets_an_error_for_lost_writes_that_an_unlock_could_not_sync() {
    for uid in [0, 1001] {
        let (mut cluster, [_writer, file]) = unlock_during_outage(uid);
        cluster.apply_fault(Fault::RestartClient(0));
        let server = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
        cluster.apply_fault(Fault::CutPower(server));
        cluster.apply_fault(Fault::StartServer(server));
        check_loss_is_reported(&mut cluster, file);
    }
}

#[test]
fn next_holder_gets_an_error_for_such_writes_if_their_client_is_closed() {
    let (mut cluster, [_writer, file]) = unlock_during_outage(0);
    cluster.run_task(0, async |client| client.with_timeout(SECOND).close().await);
    check_loss_is_reported(&mut cluster, file);
}

#[test]
fn next_holder_waits_for_such_writes_and_a_later_crash_fails_no_read() {
    let (mut cluster, files) = unlock_during_outage(0);
    let reader = files[1].clone();
    let read = cluster.spawn_task(1, async move |_| reader.read_at(0, 10).await);
    assert!(!cluster.run_until(2 * OPEN_LEASE_TERM, |_| read.is_finished()));
    set_data_link_blocked(&mut cluster, false);
    assert_eq!(cluster.finish_task(&read).unwrap(), "later");

    let (mut cluster, files) = unlock_during_outage(0);
    set_data_link_blocked(&mut cluster, false);
    let writer = files[0].clone();
    cluster.run_task(0, async move |_| writer.sync().await.unwrap());
    cluster.run_for(SECOND);
    cluster.apply_fault(Fault::RestartClient(0));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"later");
}
