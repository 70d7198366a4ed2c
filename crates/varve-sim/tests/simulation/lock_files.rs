//! A lock on one file protects its user's writes to other files through a crash.

use varve_client::OpenOptions;
use varve_proto::{Credentials, DataServerId, LockClass, LockMode, LockRequest};
use varve_sim::{Fault, Machine};

use crate::file_support::{open_shared_file, read_bytes};
use crate::support::SECOND;

fn create_request(mode: Option<LockMode>) -> LockRequest {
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
