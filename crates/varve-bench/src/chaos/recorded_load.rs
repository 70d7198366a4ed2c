//! Groups of callers that contend on few names, and whose histories are recorded and checked.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use varve_check::history::{History, Recorder};
use varve_check::model::InitialState;
use varve_check::workload::{GeneratorOptions, Workload};
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::{Name, Node};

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
/// Keeps a caller whose calls fail at once from filling the history.
const RETRY_DELAY: Duration = Duration::from_millis(10);

struct SharedState {
    connector: Connector,
    /// Of the set-up and the final read.
    timeout: Duration,
    group_count: usize,
    thread_count: usize,
    seed: u64,
    run_key: u64,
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
        group_count: usize,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let thread_count = choose_thread_count(None, group_count.div_ceil(4));
        let server_count = connector.get_cluster_config().metadata_servers.len();
        reserve_descriptors(thread_count * CALLER_TIMEOUTS.len() * server_count, thread_count)?;
        let shared = Arc::new(SharedState {
            connector,
            timeout,
            group_count,
            thread_count,
            seed,
            run_key: generate_random_key(),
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

async fn run_groups(shared: Arc<SharedState>, thread_index: usize) -> anyhow::Result<()> {
    let clients = CALLER_TIMEOUTS.map(|timeout| {
        shared
            .connector
            .create_client(ClientOptions { timeout: Some(timeout), ..Default::default() })
    });
    let setup_client = clients[0].with_timeout(shared.timeout);
    let group_indexes = (thread_index..shared.group_count).step_by(shared.thread_count);
    let groups =
        try_join_all(group_indexes.map(|index| create_group(&shared, &setup_client, index)))
            .await?;
    shared.ready_thread_count.fetch_add(1, Relaxed);

    let mut callers = JoinSet::new();
    for (workload, _) in &groups {
        for client in &clients {
            let (shared, workload, client) = (shared.clone(), workload.clone(), client.clone());
            callers.spawn_local(async move {
                while !shared.is_stopping.load(Relaxed) {
                    if workload.run_operation(&client).await {
                        // An answer from the cache involves no I/O.
                        tokio::task::coop::consume_budget().await;
                    } else {
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                }
            });
        }
    }
    callers.join_all().await;

    let deadline = Instant::now() + shared.timeout;
    let finish_group = async |(workload, recorder): &(Rc<Workload<Client>>, Recorder)| {
        while let Err(error) = workload.finish_run(&setup_client).await {
            if Instant::now() > deadline {
                return Err(error).context("cannot read the final state");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        shared.histories.lock().push(recorder.get_history());
        Ok(())
    };
    try_join_all(groups.iter().map(finish_group)).await?;
    futures::future::join_all(clients.iter().map(Client::close)).await;
    Ok(())
}

async fn create_group(
    shared: &SharedState,
    client: &Client,
    group_index: usize,
) -> anyhow::Result<(Rc<Workload<Client>>, Recorder)> {
    let root = client.get_root();
    let root_permissions = client.get_permissions_of(Node::Directory(root)).await?;
    let initial_state =
        InitialState { root, root_permissions, server_count: client.get_server_count() };
    let recorder = Recorder::new(initial_state, || 0);
    let name = Name::new(format!("chaos-{:x}-{group_index}", shared.run_key))?;
    let (options, seed) =
        (GeneratorOptions::default(), derive_key(shared.seed, group_index as u64));
    let workload =
        Workload::create_directories(client, recorder.clone(), Some(name), options, seed);
    Ok((Rc::new(workload.await.context("cannot make the directories of the load")?), recorder))
}
