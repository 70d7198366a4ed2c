//! A write waits for the subscribers of its file.

use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use varve_client::{ChangeOutcome, File, FileSubscription, OpenOptions};
use varve_sim::{Cluster, Fault};

use crate::file_support::{
    OPEN_LEASE_TERM, create_config, open_shared_file, start_with_short_open_lease_term,
};
use crate::support::SECOND;

/// The open lease term with its margins, and one repetition of the writer's query.
const ONE_TERM: Range<Duration> =
    OPEN_LEASE_TERM..OPEN_LEASE_TERM.saturating_add(Duration::from_secs(2));

/// Client 0 writes, and client 1 subscribes.
struct SubscribedFile {
    writer: Rc<File>,
    _subscription: FileSubscription,
    /// Each call of the listener runs until its sender is dropped.
    running_calls: Arc<Mutex<Vec<oneshot::Sender<()>>>>,
    cluster: Cluster,
}

impl SubscribedFile {
    /// The writer has buffered writes without subscribers before.
    fn open_file() -> Self {
        let (cluster, [writer, _]) = open_shared_file();
        Self::subscribe_to_file(cluster, writer)
    }

    fn subscribe_to_file(mut cluster: Cluster, writer: Rc<File>) -> Self {
        let (file, inode) = (writer.clone(), writer.get_handle().inode);
        cluster.run_task(0, async move |_| file.append(b"+").await.unwrap());
        let running_calls = Arc::new(Mutex::new(Vec::new()));
        let calls = running_calls.clone();
        let _subscription = cluster.run_task(1, async move |client| {
            let result = client.set_change_listener(Box::new(move |_| {
                let (sender, receiver) = oneshot::channel();
                calls.lock().unwrap().push(sender);
                receiver.map(|_| ChangeOutcome::SizeAndContents).boxed()
            }));
            result.unwrap();
            let subscription = client.subscribe_to_file(inode).await.unwrap();
            client.stat("/file").await.unwrap();
            subscription
        });
        Self { cluster, writer, _subscription, running_calls }
    }

    fn time_append(&mut self) -> Duration {
        let (writer, start_time) = (self.writer.clone(), self.cluster.get_time());
        self.cluster.run_task(0, async move |_| writer.append(b"+").await.unwrap());
        self.cluster.get_time() - start_time
    }

    fn check_that_append_waits(&mut self) {
        let writer = self.writer.clone();
        let append = self.cluster.spawn_task(0, async move |_| writer.append(b"+").await.unwrap());
        assert!(!self.cluster.run_until(4 * SECOND, |_| append.is_finished()));
        assert!(!self.running_calls.lock().unwrap().is_empty());
        self.finish_listeners();
        assert!(append.is_finished());
    }

    fn finish_listeners(&mut self) {
        for _ in 0..10 {
            self.running_calls.lock().unwrap().clear();
            self.cluster.run_for(SECOND / 20);
        }
    }
}

#[test]
fn write_waits_for_a_slow_subscriber_also_after_renewals_and_a_restart() {
    let mut file = SubscribedFile::open_file();
    file.check_that_append_waits();
    file.cluster.run_for(2 * varve_proto::SUBSCRIPTION_TERM);
    file.check_that_append_waits();
    let owner_shard =
        file.cluster.find_leader(file.writer.get_handle().inode.get_owner_shard()).unwrap();
    file.cluster.apply_fault(Fault::CutPower(owner_shard));
    file.cluster.apply_fault(Fault::StartServer(owner_shard));
    file.check_that_append_waits();
}

#[test]
fn unresponsive_subscriber_delays_one_write_and_is_awaited_again_after_its_return() {
    let mut file = SubscribedFile::open_file();
    file.cluster.apply_fault(Fault::PauseClient(1));
    let (writer, start_time) = (file.writer.clone(), file.cluster.get_time());
    file.cluster.run_task(0, async move |_| {
        for _ in 0..10 {
            writer.append(b"+").await.unwrap();
        }
    });
    assert!(ONE_TERM.contains(&(file.cluster.get_time() - start_time)));
    file.cluster.apply_fault(Fault::ResumeClient(1));
    file.finish_listeners();
    file.check_that_append_waits();
}

#[test]
fn subscriber_that_runs_but_confirms_nothing_delays_one_write() {
    let mut file = SubscribedFile::open_file();
    assert!(ONE_TERM.contains(&file.time_append()));
    assert!(file.time_append() < SECOND / 10);
    file.finish_listeners();
    file.check_that_append_waits();
}

#[test]
fn write_waits_for_a_subscriber_that_is_paused_across_a_restart() {
    for has_checkpoint in [false, true] {
        let mut file = SubscribedFile::open_file();
        file.cluster.apply_fault(Fault::PauseClient(1));
        let shard = file.writer.get_handle().inode.get_owner_shard();
        let owner_shard = file.cluster.find_leader(shard).unwrap();
        if has_checkpoint {
            file.cluster.apply_fault(Fault::RequestCheckpoint(owner_shard));
            file.cluster.run_for(SECOND);
        }
        file.cluster.apply_fault(Fault::CutPower(owner_shard));
        file.cluster.apply_fault(Fault::StartServer(owner_shard));
        assert!(file.time_append() >= OPEN_LEASE_TERM);
        assert!(file.time_append() < SECOND / 10);
    }
}

#[test]
fn write_does_not_wait_for_a_paused_client_that_has_closed_the_file() {
    let SubscribedFile { mut cluster, writer, _subscription, .. } = SubscribedFile::open_file();
    cluster.run_task(1, async move |_| drop(_subscription));
    cluster.run_for(SECOND / 20);
    cluster.apply_fault(Fault::PauseClient(1));
    let append = cluster.spawn_task(0, async move |_| writer.append(b"+").await.unwrap());
    assert!(cluster.run_until(2 * SECOND, |_| append.is_finished()));
}

/// The client repeats a query that has had no answer for 15 s.
#[test]
fn write_needs_one_refresh_however_long_that_takes() {
    let mut cluster = Cluster::start_cluster(create_config(1, 1, 1));
    let writer = cluster.run_task(0, async |client| {
        Rc::new(client.with_timeout(None).create_and_open("/file", 0o666).await.unwrap())
    });
    let mut file = SubscribedFile::subscribe_to_file(cluster, writer.clone());
    let append = file.cluster.spawn_task(0, async move |_| writer.append(b"+").await.unwrap());
    assert!(!file.cluster.run_until(50 * SECOND, |_| append.is_finished()));
    assert_eq!(std::mem::take(&mut *file.running_calls.lock().unwrap()).len(), 1);
    assert!(file.cluster.run_until(SECOND / 10, |_| append.is_finished()));
}

fn open_and_close_file(cluster: &mut Cluster) -> varve_sim::Task<()> {
    cluster.spawn_task(1, async |client| {
        let file = client.open("/file", OpenOptions::READ).await.unwrap();
        client.subscribe_to_file(file.get_handle().inode).await.unwrap();
    })
}

#[test]
fn subscription_of_an_unchanged_file_outlasts_its_close_until_a_write_or_a_timeout() {
    let mut cluster = start_with_short_open_lease_term(1, 1);
    let file = cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
    let server = cluster.find_leader(file.handle.inode.get_owner_shard()).unwrap();
    let time_write = |cluster: &mut Cluster| {
        let start_time = cluster.get_time();
        cluster.run_task(0, async |client| {
            let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
            file.append(b"+").await.unwrap();
            file.close().await.unwrap();
        });
        cluster.get_time() - start_time
    };
    for is_written in [false, true] {
        time_write(&mut cluster);
        cluster.run_for(OPEN_LEASE_TERM);
        let open = open_and_close_file(&mut cluster);
        cluster.finish_task(&open);
        cluster.run_for(SECOND / 10);
        cluster.apply_fault(Fault::PauseServer(server));
        let open = open_and_close_file(&mut cluster);
        assert!(cluster.run_until(SECOND / 10, |_| open.is_finished()));
        cluster.apply_fault(Fault::ResumeServer(server));
        if is_written {
            time_write(&mut cluster);
        }
        cluster.run_for(if is_written { SECOND / 10 } else { OPEN_LEASE_TERM });
        cluster.apply_fault(Fault::PauseClient(1));
        assert!(time_write(&mut cluster) < OPEN_LEASE_TERM / 2);
        cluster.apply_fault(Fault::ResumeClient(1));
    }
}

#[test]
fn creator_subscribes_without_a_request_and_is_awaited_for_a_chown_and_after_its_lease() {
    for is_chown in [false, true] {
        let mut cluster = start_with_short_open_lease_term(1, 1);
        let file = cluster
            .run_task(1, async |client| client.create_and_open("/file", 0o666).await.unwrap());
        let inode = file.get_handle().inode;
        let _subscription = cluster.run_task(1, async move |client| {
            client.subscribe_to_file(inode).now_or_never().unwrap().unwrap()
        });
        let _file = cluster.run_task(1, async move |_| {
            if !is_chown {
                file.append(b"+").await.unwrap();
                file.flush().await.unwrap();
            }
            file
        });
        cluster.apply_fault(Fault::PauseClient(1));
        let change = cluster.spawn_task(0, async move |client| {
            if is_chown {
                client
                    .set_attributes(
                        "/file",
                        varve_proto::AttributeChanges { uid: Some(1), ..Default::default() },
                    )
                    .await
                    .unwrap();
            } else {
                client.open("/file", OpenOptions::WRITE).await.unwrap().append(b"+").await.unwrap();
            }
        });
        assert!(!cluster.run_until(OPEN_LEASE_TERM * 2 / 3, |_| change.is_finished()));
        cluster.apply_fault(Fault::ResumeClient(1));
        assert!(cluster.run_until(SECOND, |_| change.is_finished()));
    }
}
