//! A client whose new files stay empty creates them without the exclusive lease.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use varve_client::{ChangeOutcome, Client, File, FileSubscription, OpenOptions};
use varve_proto::{LayoutRequest, Sharing};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::file_support::{OPEN_LEASE_TERM, read_data_state, start_with_short_open_lease_term};
use crate::support::SECOND;

/// Renewals of the open lease, and answers to the shard's probes.
const MAX_PERIODIC_REQUEST_COUNT: u64 = 2;

/// Opens a new file as a mount does.
async fn create_file(client: &Client, path: &str, mode: u16) -> (File, FileSubscription) {
    let file = client.create_and_open(path, mode).await.unwrap();
    let subscription = client.subscribe_to_file(file.get_handle().inode).await.unwrap();
    (file, subscription)
}

async fn create_empty_file(client: &Client, path: &str) {
    let (file, subscription) = create_file(client, path, 0o666).await;
    drop(subscription);
    file.close().await.unwrap();
}

/// Makes client 1 a subscriber that has created ten empty files in `/run`. Returns its count of notices.
fn prepare_creator(cluster: &mut Cluster) -> Arc<AtomicUsize> {
    let notice_count = Arc::new(AtomicUsize::new(0));
    let count = notice_count.clone();
    cluster.run_task(1, async move |client| {
        let listener = move |_| {
            count.fetch_add(1, Relaxed);
            async { ChangeOutcome::SizeAndContents }.boxed()
        };
        client.set_change_listener(Box::new(listener)).unwrap();
        client.mkdir("/run", 0o777, LayoutRequest::StripeCount(1)).await.unwrap();
        for index in 0..10 {
            create_empty_file(&client, &format!("/run/{index}")).await;
        }
    });
    cluster.run_for(2 * SECOND);
    notice_count
}

fn start_cluster() -> (Cluster, Arc<AtomicUsize>) {
    let mut cluster = start_with_short_open_lease_term(1, 1);
    let notice_count = prepare_creator(&mut cluster);
    (cluster, notice_count)
}

/// Returns the requests of client 1 for 20 files that it creates and renames, and for the next 2 s.
fn count_requests(
    cluster: &mut Cluster,
    create_file: impl AsyncFn(&Client, &str) + 'static,
) -> u64 {
    let read_count = |cluster: &mut Cluster| {
        cluster.run_task(1, async |client| client.get_counters().sent_request_count)
    };
    let earlier_count = read_count(cluster);
    cluster.run_task(1, async move |client| {
        for index in 0..20 {
            create_file(&client, "/run/temporary").await;
            client.rename("/run/temporary", format!("/run/result-{index}")).await.unwrap();
        }
    });
    cluster.run_for(2 * SECOND);
    read_count(cluster) - earlier_count
}

/// Returns how long client 0 needs to write to `/run/file`.
fn time_write(cluster: &mut Cluster) -> Duration {
    let start_time = cluster.get_time();
    cluster.run_task(0, async |client| {
        let file = client.open("/run/file", OpenOptions::WRITE).await.unwrap();
        file.append(b"+").await.unwrap();
        file.close().await.unwrap();
    });
    cluster.get_time() - start_time
}

#[test]
fn empty_file_needs_no_request_between_its_create_and_its_rename() {
    let request_count = count_requests(&mut start_cluster().0, create_empty_file);
    assert!(request_count <= 2 * 20 + MAX_PERIODIC_REQUEST_COUNT, "{request_count}");
}

#[test]
fn subscriber_takes_the_lease_until_the_upgrade_is_finalized() {
    let config = crate::file_support::create_config(1, 1, 1);
    let mut cluster = Cluster::start_cluster(ClusterConfig { active_version: 5, ..config });
    prepare_creator(&mut cluster);
    assert_eq!(count_requests(&mut cluster, create_empty_file), 3 * 20);
}

#[test]
fn write_waits_for_a_creator_that_is_paused_across_a_restart() {
    for is_restarted in [false, true] {
        let (mut cluster, _) = start_cluster();
        let (file, _subscription) =
            cluster.run_task(1, async |client| create_file(&client, "/run/file", 0o666).await);
        assert_eq!(read_data_state(&mut cluster, &file).lease.sharing, Sharing::None);
        cluster.apply_fault(Fault::PauseClient(1));
        if is_restarted {
            let server = cluster.find_leader(file.get_handle().inode.get_owner_shard()).unwrap();
            cluster.apply_fault(Fault::CutPower(server));
            cluster.apply_fault(Fault::StartServer(server));
        }
        assert!(time_write(&mut cluster) >= OPEN_LEASE_TERM);
    }
}

#[test]
fn creator_gets_notices_while_its_file_is_open_after_a_rename_or_a_reopen() {
    for is_reopened in [false, true] {
        let (mut cluster, notice_count) = start_cluster();
        let _handles = cluster.run_task(1, async move |client| {
            let mut handles = create_file(&client, "/run/temporary", 0o666).await;
            if is_reopened {
                drop(handles);
                let file = client.open("/run/temporary", OpenOptions::READ).await.unwrap();
                let subscription = client.subscribe_to_file(file.get_handle().inode).await;
                handles = (file, subscription.unwrap());
            }
            client.rename("/run/temporary", "/run/file").await.unwrap();
            handles
        });
        cluster.run_for(3 * varve_proto::SUBSCRIPTION_TERM);
        time_write(&mut cluster);
        assert_eq!(notice_count.load(Relaxed), 1);
    }
}

#[test]
fn write_does_not_wait_for_a_paused_creator_after_its_next_change_or_two_seconds() {
    for has_next_change in [false, true] {
        let (mut cluster, _) = start_cluster();
        cluster.run_task(1, async move |client| {
            create_empty_file(&client, "/run/file").await;
            if has_next_change {
                client.unlink("/run/absent").await.unwrap_err();
            }
        });
        cluster.run_for(2 * SECOND * u32::from(!has_next_change));
        cluster.apply_fault(Fault::PauseClient(1));
        assert!(time_write(&mut cluster) < 2 * SECOND);
    }
}

#[test]
fn stat_does_not_wait_for_a_creator_that_is_paused_with_its_file_open() {
    let (mut cluster, _) = start_cluster();
    let _handles =
        cluster.run_task(1, async |client| create_file(&client, "/run/file", 0o666).await);
    cluster.apply_fault(Fault::PauseClient(1));
    let stat = cluster.spawn_task(0, async |client| client.stat("/run/file").await.unwrap());
    assert!(cluster.run_until(SECOND / 10, |_| stat.is_finished()));
}

#[test]
fn file_without_a_lease_takes_writes_and_then_ends_its_subscription_at_once() {
    let (mut cluster, _) = start_cluster();
    cluster.run_task(1, async |client| {
        let user = varve_proto::Credentials::new(1000, 1000, Vec::new());
        let (file, subscription) =
            create_file(&client.with_credentials(user), "/run/file", 0o006).await;
        file.write_at(0, b"contents").await.unwrap();
        drop(subscription);
        file.close().await.unwrap();
    });
    cluster.run_for(SECOND / 20);
    cluster.apply_fault(Fault::PauseClient(1));
    assert!(time_write(&mut cluster) < 2 * SECOND);
    assert_eq!(cluster.run_task(0, async |it| it.stat("/run/file").await.unwrap().size), 9);
}

/// The creator closes the file through another handle while the reply to its create is still on its way.
#[test]
fn close_of_another_handle_does_not_end_the_subscription_of_a_running_create() {
    let (mut cluster, notice_count) = start_cluster();
    let _handles = cluster.run_task(1, async |client| {
        // Renews the leases of the path.
        client.stat("/run/0").await.unwrap();
        let mut create = Box::pin(create_file(&client, "/run/file", 0o666));
        // Sends the create, which this client's next change follows.
        assert!((&mut create).now_or_never().is_none());
        client.unlink("/run/absent").await.unwrap_err();
        let file = client.open("/run/file", OpenOptions::READ).await.unwrap();
        drop(client.subscribe_to_file(file.get_handle().inode).await.unwrap());
        drop(file);
        for _ in 0..200 {
            client.unlink("/run/absent").await.unwrap_err();
        }
        create.await
    });
    time_write(&mut cluster);
    assert_eq!(notice_count.load(Relaxed), 1);
}

/// A mount flushes a file while it is open, so that commit subscribes it.
#[test]
fn rename_of_a_written_file_ends_its_subscription() {
    let (mut cluster, _) = start_cluster();
    let request_count = count_requests(&mut cluster, async |client, path| {
        let (file, _subscription) = create_file(client, path, 0o666).await;
        file.write_at(0, b"contents").await.unwrap();
        file.flush().await.unwrap();
    });
    // The first file has no lease, and needs a request for one.
    assert!(request_count <= 3 * 20 + 1 + MAX_PERIODIC_REQUEST_COUNT, "{request_count}");
}
