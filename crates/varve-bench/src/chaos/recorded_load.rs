//! Groups of callers that contend on few names, and whose histories are recorded and checked.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use varve_check::history::{History, Recorder};
use varve_check::workload::{GeneratorOptions, Workload, WorkloadError, read_initial_state};
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::Name;

use crate::names::{derive_key, generate_random_key};
use crate::threads::{ThreadGroup, choose_thread_count, reserve_descriptors};

/// One client per caller of a group. The short timeouts abandon changes in mid-flight, which
/// exercises unknown outcomes; the long ones retry through whole faults.
const CALLER_TIMEOUTS: [Duration; 4] = [
    Duration::from_millis(300),
    Duration::from_secs(1),
    Duration::from_secs(5),
    Duration::from_secs(20),
];
/// A group moves to a new directory after this many operations without a final answer, because
/// each unknown outcome widens the checker's search.
const MAX_UNANSWERED_COUNT: usize = 150;
/// Keeps a caller whose calls fail at once from filling the history.
const RETRY_DELAY: Duration = Duration::from_millis(10);

struct SharedState {
    connector: Connector,
    /// Of the set-up and the final read.
    timeout: Duration,
    /// The faults include full disks, so the set-up of a group may get `ENOSPC`.
    allows_full_disk: bool,
    group_count: usize,
    thread_count: usize,
    seed: u64,
    ready_thread_count: AtomicUsize,
    is_stopping: AtomicBool,
    histories: Mutex<Vec<History>>,
}

pub(super) struct RecordedLoad {
    shared: Arc<SharedState>,
    threads: ThreadGroup,
}

impl RecordedLoad {
    /// Returns when all groups have made their directories and are running.
    pub(super) fn start_load(
        connector: Connector,
        timeout: Duration,
        allows_full_disk: bool,
        group_count: usize,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let thread_count = choose_thread_count(None, group_count.div_ceil(4));
        let server_count = connector.get_cluster_config().metadata_servers.len();
        reserve_descriptors(thread_count * CALLER_TIMEOUTS.len() * server_count, thread_count)?;
        let shared = Arc::new(SharedState {
            connector,
            timeout,
            allows_full_disk,
            group_count,
            thread_count,
            seed,
            ready_thread_count: AtomicUsize::new(0),
            is_stopping: AtomicBool::new(false),
            histories: Mutex::default(),
        });
        let thread_state = shared.clone();
        let run_thread = async move |index| run_groups(thread_state.clone(), index).await;
        let threads = ThreadGroup::spawn_threads(thread_count, &Arc::default(), run_thread)?;
        while shared.ready_thread_count.load(Relaxed) < thread_count {
            threads.check_failure()?;
            std::thread::sleep(RETRY_DELAY);
        }
        Ok(Self { shared, threads })
    }

    /// Stops the callers, waits until the cluster is healthy, and records a read of everything.
    /// Returns the history of each group.
    pub(super) fn collect_histories(mut self) -> anyhow::Result<Vec<History>> {
        self.shared.is_stopping.store(true, Relaxed);
        self.threads.join_threads(|| {})?;
        Ok(std::mem::take(&mut *self.shared.histories.lock()))
    }
}

/// The callers of one base directory, and their record.
struct Group {
    workload: Workload<Client>,
    recorder: Recorder,
}

async fn run_groups(shared: Arc<SharedState>, thread_index: usize) -> anyhow::Result<()> {
    let clients = CALLER_TIMEOUTS.map(|timeout| {
        let options = ClientOptions { timeout: Some(timeout), ..ClientOptions::default() };
        shared.connector.create_client(options)
    });
    let setup_client = clients[0].with_timeout(shared.timeout);
    let keys = (thread_index..shared.group_count).step_by(shared.thread_count);
    let keys: Vec<u64> = keys.map(|index| derive_key(shared.seed, index as u64)).collect();
    let first_groups =
        try_join_all(keys.iter().map(|key| create_group(&setup_client, *key))).await?;
    shared.ready_thread_count.fetch_add(1, Relaxed);

    let run_successive_groups = async |(key, first_group): (&u64, Group)| {
        let mut groups = vec![first_group];
        while let Some(group) = groups.last()
            && run_callers(&shared, group, &clients).await
        {
            let deadline = Instant::now() + shared.timeout;
            let seed = derive_key(*key, groups.len() as u64);
            let group = loop {
                match create_group(&setup_client, seed).await {
                    Err(error)
                        if shared.allows_full_disk
                            && error
                                .downcast_ref()
                                .is_some_and(|it: &WorkloadError| it.is_disk_full)
                            && Instant::now() < deadline =>
                    {
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    result => break result?,
                }
            };
            groups.push(group);
        }
        let deadline = Instant::now() + shared.timeout;
        for group in groups {
            while let Err(error) = group.workload.finish_run(&setup_client).await {
                if Instant::now() > deadline {
                    return Err(error).context("cannot read the final state");
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
            shared.histories.lock().push(group.recorder.get_history());
        }
        Ok(())
    };
    try_join_all(keys.iter().zip(first_groups).map(run_successive_groups)).await?;
    join_all(clients.iter().map(Client::close)).await;
    Ok(())
}

/// Returns true if the group's history is full, and false if the load is stopping.
async fn run_callers(shared: &SharedState, group: &Group, clients: &[Client]) -> bool {
    let unanswered_count = Cell::new(0);
    let run_caller = async |client| {
        while !shared.is_stopping.load(Relaxed) && unanswered_count.get() < MAX_UNANSWERED_COUNT {
            if group.workload.run_operation(client).await {
                // An answer from the cache involves no I/O.
                tokio::task::coop::consume_budget().await;
            } else {
                unanswered_count.update(|count| count + 1);
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    };
    join_all(clients.iter().map(run_caller)).await;
    !shared.is_stopping.load(Relaxed)
}

async fn create_group(client: &Client, seed: u64) -> anyhow::Result<Group> {
    let recorder = Recorder::new(read_initial_state(client).await?, || 0);
    let name = Some(Name::new(format!("chaos-{:x}", generate_random_key()))?);
    let options = GeneratorOptions::default();
    let result = Workload::create_directories(client, recorder.clone(), name, options, seed).await;
    Ok(Group { workload: result.context("cannot make the directories of the load")?, recorder })
}
