//! What a run with snapshots adds: the seal workers, and a task that takes, reads and deletes snapshots.
//!
//! The first read of a snapshot enters the byte-level model as calls that lasted from its request to its
//! completion, however late it is made. Each further read must be equal.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_check::coherence::FileOperation;
use varve_client::{Client, Error, OpenOptions};
use varve_maintenance::run_seal_worker;
use varve_proto::{Errno, InodeId, SnapshotName};
use varve_txn::coverage::record_mark;

use super::caller::Workload;
use super::history::History;
use super::repair_worker::SimulatedShardAccess;
use super::{OPEN_LEASE_TERM, list_final_reads};
use crate::cluster::{Cluster, Task};
use crate::random::RandomExt;

/// Seeds from this one on take snapshots. Half of them keep small files inline, and half several copies.
pub const FIRST_SNAPSHOT_SEED: u64 = 5_000_000_000_000;

const MAX_SNAPSHOT_COUNT: usize = 4;

/// Each file's size and bytes.
type Contents = Vec<(InodeId, Vec<FileOperation>)>;

struct Snapshot {
    name: SnapshotName,
    /// In the time of the history.
    creation_period: Range<u64>,
    contents: Option<Contents>,
}

pub(super) struct Snapshots {
    /// The one before the workers'. It has no fault.
    client: usize,
    workload: Rc<Workload>,
    history: Rc<History>,
    snapshots: RefCell<Vec<Snapshot>>,
    is_stopping: Cell<bool>,
}

impl Snapshots {
    /// The task ends after [`Self::stop_task`].
    pub(super) fn start_task(
        random: Rng,
        shards: &[Rc<SimulatedShardAccess>],
        cluster: &mut Cluster,
        (workload, history): (Rc<Workload>, Rc<History>),
    ) -> (Rc<Self>, Task<()>) {
        let worker_client = cluster.get_config().get_client_count() - 1;
        for shard in shards.iter().cloned() {
            cluster.spawn_task(worker_client, async move |client| {
                let Err(error) = run_seal_worker(&client, &*shard).await;
                panic!("the seal worker stopped: {error}");
            });
        }
        let (client, (snapshots, is_stopping)) = (worker_client - 1, Default::default());
        let shared = Rc::new(Self { client, workload, history, snapshots, is_stopping });
        let task =
            shared.spawn_task(cluster, async |it, client| it.run_calls(client, random).await);
        (shared, task)
    }

    pub(super) fn stop_task(&self) {
        self.is_stopping.set(true);
    }

    fn spawn_task(
        self: &Rc<Self>,
        cluster: &mut Cluster,
        run_task: impl AsyncFnOnce(&Self, &Client) + 'static,
    ) -> Task<()> {
        let shared = self.clone();
        cluster.spawn_task(self.client, async move |client| {
            run_task(&shared, &client.with_timeout(None)).await
        })
    }

    async fn run_calls(&self, client: &Client, mut random: Rng) {
        let engine = &client.get_data_service().expect("the cluster has data servers").engine;
        let max_delay = random.draw_from(&[OPEN_LEASE_TERM / 30, OPEN_LEASE_TERM]);
        for number in 0.. {
            engine.sleep(random.draw_duration(Duration::from_millis(1), max_delay)).await;
            let count = self.snapshots.borrow().len();
            if self.is_stopping.get() {
                return;
            } else if count == 0 || (count < MAX_SNAPSHOT_COUNT && random.bool()) {
                self.create_snapshot(client, number).await;
                continue;
            }
            let index = random.usize(..count);
            self.check_snapshot(client, index).await;
            if random.draw_one_in(4) {
                self.delete_snapshot(client, index).await;
            }
        }
    }

    async fn create_snapshot(&self, client: &Client, number: u32) {
        let name = number.to_string().parse().expect("a number is a valid name");
        let start_time = self.history.advance_time();
        match client.create_snapshot(&name).await {
            Err(error) if error == Errno::ENOSPC && self.history.has_filled_shard.get() => return,
            result => result.expect("a snapshot waits for all faults"),
        };
        let creation_period = start_time..self.history.advance_time();
        self.snapshots.borrow_mut().push(Snapshot { name, creation_period, contents: None });
    }

    async fn delete_snapshot(&self, client: &Client, index: usize) {
        let name = self.snapshots.borrow_mut().remove(index).name;
        client.delete_snapshot(&name).await.expect("a deletion waits for all faults");
    }

    async fn check_snapshot(&self, client: &Client, index: usize) {
        let name = self.snapshots.borrow()[index].name.clone();
        let contents = match self.read_snapshot(client, &name).await {
            // A copy lacks the space for an epoch, or for an unfinished write that another has.
            Err(error) if error == Errno::ENOSPC && !self.is_stopping.get() => {
                return assert!(self.history.has_filled_disk.get(), "snapshot {name}: {error}");
            }
            result => result.unwrap_or_else(|error| panic!("snapshot {name}: {error}")),
        };
        let snapshot = &mut self.snapshots.borrow_mut()[index];
        if let Some(earlier_contents) = &snapshot.contents {
            record_mark("snapshot_read_again");
            return assert!(contents == *earlier_contents, "snapshot {name} has changed");
        }
        for (inode, results) in snapshot.contents.insert(contents) {
            self.history.add_snapshot_reads(*inode, snapshot.creation_period.clone(), results);
        }
    }

    async fn read_snapshot(&self, client: &Client, name: &SnapshotName) -> Result<Contents, Error> {
        let (client, mut contents) = (client.open_snapshot(name).await?, Contents::new());
        for path in &self.workload.paths {
            let file = match client.open(path, OpenOptions::READ).await {
                Err(error) if error == Errno::ENOENT => continue,
                result => result?,
            };
            let size = client.stat(path).await?.size;
            let mut results = vec![FileOperation::GetSize { size }];
            for (offset, length) in list_final_reads(size) {
                let data = file.read_at(offset, length as usize).await?.into();
                results.push(FileOperation::Read { offset, length, data });
            }
            contents.push((file.get_handle().inode, results));
        }
        Ok(contents)
    }

    /// Reads all snapshots, and with `deletes_snapshots` deletes each afterwards.
    pub(super) fn start_check(
        self: &Rc<Self>,
        cluster: &mut Cluster,
        deletes_snapshots: bool,
    ) -> Task<()> {
        self.spawn_task(cluster, async move |shared, client| {
            let count = shared.snapshots.borrow().len();
            for index in (0..count).rev() {
                shared.check_snapshot(client, index).await;
                if deletes_snapshots {
                    shared.delete_snapshot(client, index).await;
                }
            }
        })
    }
}
