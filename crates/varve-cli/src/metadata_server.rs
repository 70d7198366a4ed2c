//! `varve mds`, with a worker for each led shard that reclaims and repairs the contents of its files.

use std::io;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::task::LocalPoolHandle;
use varve_client::{Client, ClientOptions, Connector};
use varve_core::{scan_files, scan_queue};
use varve_maintenance::{ShardAccess, run_reclaim_worker, run_repair_worker, run_seal_worker};
use varve_proto::{
    ClientId, DISK_VERSION, DataRepairStatus, DataServerId, DataSettings, EpochFilter, FilePage,
    HoldClock, InodeId, QueueReason, ReclaimBatch, ReclaimStep, ShardId,
};

use varve_host::HostError;
use varve_mds::{MdsArgs, ShardHandle, restart_after_panics};
use varve_net::{ClusterConfig, Role};

/// `EX_CONFIG`: a restart would not help.
const OLD_DISK_EXIT_CODE: u8 = 78;
/// After this time, a dead data server no longer delays the files that avoid it.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after the panic of a worker.
const RESTART_DELAY: Duration = Duration::from_secs(10);
const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn run_metadata_server(args: MdsArgs) -> Result<ExitCode> {
    match varve_mds::run_server(args, |config| {
        let workers = Workers::new(config)?;
        Ok(Arc::new(move |shard| Box::new(workers.start_worker(LedShard(shard)))))
    }) {
        Err(error) if matches!(error.downcast_ref(), Some(HostError::OldDisk(_))) => {
            crate::client::report_error(&error);
            Ok(OLD_DISK_EXIT_CODE.into())
        }
        result => result.map(|()| ExitCode::SUCCESS),
    }
}

/// What the workers of all shards share.
struct Workers {
    /// Scans of the stores block its thread, so the client has another.
    pool: LocalPoolHandle,
    client: Client,
    _client_runtime: Runtime,
    rebuild_delay: Duration,
}

impl Workers {
    fn new(config: &ClusterConfig) -> Result<Self> {
        let connector = Connector::with_role(config.clone(), Role::Server)?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(1).thread_name("worker-client").enable_all().build()?;
        let options =
            ClientOptions { unreachable_timeout: Some(UNREACHABLE_TIMEOUT), ..Default::default() };
        let client = runtime.block_on(async { connector.create_client(options) });
        Ok(Self {
            pool: LocalPoolHandle::new(1),
            client,
            _client_runtime: runtime,
            rebuild_delay: config.get_data_rebuild_delay(),
        })
    }

    fn start_worker(&self, shard: LedShard) -> WorkerTask {
        let (client, rebuild_delay) = (self.client.clone(), self.rebuild_delay);
        let (stop_sender, stop_receiver) = oneshot::channel::<()>();
        WorkerTask(
            Some(stop_sender),
            self.pool.spawn_pinned(move || async move {
                let run_repair = || run_repair_worker(&client, &shard, rebuild_delay);
                let run_reclaim = || run_reclaim_worker(&client, &shard);
                let run_seal = || run_seal_worker(&client, &shard);
                tokio::select! {
                    _ = stop_receiver => {}
                    () = follow_active_version(&client, &shard) => {}
                    Err(error) = restart_after_panics("repair", RESTART_DELAY, run_repair) => {
                        tracing::error!(%error, "the repair worker stopped");
                    }
                    Err(error) = restart_after_panics("reclaim", RESTART_DELAY, run_reclaim) => {
                        tracing::error!(%error, "the reclaim worker stopped");
                    }
                    Err(error) = restart_after_panics("seal", RESTART_DELAY, run_seal) => {
                        tracing::error!(%error, "the seal worker stopped");
                    }
                }
            }),
        )
    }
}

/// Never returns. An idle `client` would not learn of `varve upgrade finalize`, and so would take a data
/// server of the previous release for up.
async fn follow_active_version(client: &Client, shard: &LedShard) {
    while client.get_active_version() < DISK_VERSION {
        if let Ok(version) = shard.0.call_server(|shard| shard.get_active_version()).await {
            client.raise_active_version(version);
        }
        tokio::time::sleep(VERSION_POLL_INTERVAL).await;
    }
    std::future::pending().await
}

/// Dropping it waits until the task has released the store.
struct WorkerTask(Option<oneshot::Sender<()>>, JoinHandle<()>);

impl Drop for WorkerTask {
    fn drop(&mut self) {
        self.0 = None;
        let _ = futures::executor::block_on(&mut self.1);
    }
}

struct LedShard(ShardHandle);

impl ShardAccess for LedShard {
    fn get_id(&self) -> ShardId {
        self.0.get_id()
    }

    async fn write_checkpoint(&self) -> io::Result<()> {
        self.0.write_checkpoint().await.map_err(convert_call_error)
    }

    fn publish_down_servers(&self, servers: Vec<DataServerId>) {
        self.0.submit_call(move |shard| shard.set_down_data_servers(servers));
    }

    async fn read_hold_clock(&self, worker: ClientId) -> io::Result<HoldClock> {
        self.0
            .call_server(move |shard| shard.read_hold_clock(worker))
            .await
            .map_err(convert_call_error)
    }

    async fn take_min_domain_count(&self) -> io::Result<Option<usize>> {
        self.0.call_server(|shard| shard.take_min_domain_count()).await.map_err(convert_call_error)
    }

    fn scan_files(&self, start: InodeId, max_count: usize) -> io::Result<FilePage> {
        scan_files(self.0.get_store(), start, max_count)
    }

    fn scan_queue(
        &self,
        after: Option<InodeId>,
        max_count: usize,
    ) -> io::Result<Vec<(InodeId, QueueReason)>> {
        scan_queue(self.0.get_store(), after, max_count)
    }

    async fn list_queue_changes(&self) -> io::Result<Vec<(InodeId, Option<QueueReason>)>> {
        self.0.call_server(|shard| shard.list_queue_changes()).await.map_err(convert_call_error)
    }

    async fn list_unsealed_files(&self) -> io::Result<Vec<InodeId>> {
        self.0.call_server(|shard| shard.list_unsealed_files()).await.map_err(convert_call_error)
    }

    async fn read_retention(&self) -> io::Result<EpochFilter> {
        self.0.call_server(|shard| shard.read_retention()).await.map_err(convert_call_error)
    }

    async fn reclaim_files(
        &self,
        step: ReclaimStep,
        inodes: Vec<InodeId>,
    ) -> io::Result<ReclaimBatch> {
        let call = self.0.call_server(move |shard| shard.reclaim_files(step, &inodes));
        let batch = call.await.map_err(convert_call_error)?;
        if !batch.closed_files.is_empty() {
            self.0.flush_log().await.map_err(convert_call_error)?;
        }
        Ok(batch)
    }

    fn publish_status(&self, status: DataRepairStatus) {
        self.0.submit_call(move |shard| shard.set_data_repair_status(status));
    }

    async fn read_settings(&self) -> io::Result<DataSettings> {
        self.0.call_server(|shard| shard.get_data_settings()).await.map_err(convert_call_error)
    }

    fn publish_settings(&self, settings: DataSettings) {
        self.0.submit_call(move |shard| shard.set_data_settings(settings));
    }
}

fn convert_call_error(error: anyhow::Error) -> io::Error {
    io::Error::new(io::ErrorKind::NotConnected, error)
}
