//! A write waits for the subscribers of its file.

use std::rc::Rc;
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::channel::oneshot;
use varve_client::{File, FileSubscription};
use varve_sim::{Cluster, Fault};

use crate::file_support::open_shared_file;
use crate::support::SECOND;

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
        let (mut cluster, [writer, _]) = open_shared_file();
        let (file, inode) = (writer.clone(), writer.get_handle().inode);
        cluster.run_task(0, async move |_| file.append(b"+").await.unwrap());
        let running_calls = Arc::new(Mutex::new(Vec::new()));
        let calls = running_calls.clone();
        let _subscription = cluster.run_task(1, async move |client| {
            let result = client.set_change_listener(Box::new(move |_| {
                let (sender, receiver) = oneshot::channel();
                calls.lock().unwrap().push(sender);
                receiver.map(drop).boxed()
            }));
            result.unwrap();
            let subscription = client.subscribe_to_file(inode).await.unwrap();
            client.stat("/file").await.unwrap();
            subscription
        });
        Self { cluster, writer, _subscription, running_calls }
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
    assert!((SECOND..2 * SECOND).contains(&(file.cluster.get_time() - start_time)));
    file.cluster.apply_fault(Fault::ResumeClient(1));
    file.finish_listeners();
    file.check_that_append_waits();
}
