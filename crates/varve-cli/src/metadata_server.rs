//! `varve mds`, with a thread for each led shard that reclaims and repairs the contents of its files.
//! That thread is an ordinary client of the metadata and data servers.

use std::io;
use std::process::ExitCode;

use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::oneshot;
use varve_client::{ClientOptions, Connector, ShardAccess, run_reclaim_worker, run_repair_worker};
use varve_core::{scan_files, scan_queue};
use varve_proto::{DataRepairStatus, FilePage, InodeId, QueueReason, ShardId};

use varve_host::HostError;
use varve_mds::{MdsArgs, ShardHandle};
use varve_net::{ClusterConfig, Role};

/// `EX_CONFIG`: a restart would not help.
const OLD_DISK_EXIT_CODE: u8 = 78;
/// After this time, a dead data server no longer delays the files that avoid it.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn run_metadata_server(args: MdsArgs) -> Result<ExitCode> {
    match varve_mds::run_server(args, |config, shard| {
        Ok(Box::new(WorkerThread::start(config, LedShard(shard))?))
    }) {
        Err(error) if matches!(error.downcast_ref(), Some(HostError::OldDisk(_))) => {
            crate::client::report_error(&error);
            Ok(OLD_DISK_EXIT_CODE.into())
        }
        result => result.map(|()| ExitCode::SUCCESS),
    }
}

/// Dropping it stops the thread, which releases the store.
struct WorkerThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl WorkerThread {
    fn start(config: &ClusterConfig, shard: LedShard) -> Result<Self> {
        let connector = Connector::with_role(config.clone(), Role::Server)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let rebuild_delay = config.get_data_rebuild_delay();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let run_workers = async move || {
            let unreachable_timeout = Some(UNREACHABLE_TIMEOUT);
            let client = connector
                .create_client(ClientOptions { unreachable_timeout, ..Default::default() });
            tokio::select! {
                _ = stop_receiver => {}
                Err(error) = run_repair_worker(&client, &shard, rebuild_delay) => {
                    tracing::error!(%error, "the repair worker stopped");
                }
                Err(error) = run_reclaim_worker(&client, |after, count| shard.scan_queue(after, count)) => {
                    tracing::error!(%error, "the reclaim worker stopped");
                }
            }
        };
        let thread = std::thread::Builder::new()
            .name("data-worker".into())
            .spawn(move || runtime.block_on(run_workers()))?;
        Ok(Self(Some((stop_sender, thread))))
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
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

    fn publish_status(&self, status: DataRepairStatus) {
        self.0.submit_call(move |shard| shard.set_data_repair_status(status));
    }
}

fn convert_call_error(error: anyhow::Error) -> io::Error {
    io::Error::new(io::ErrorKind::NotConnected, error)
}
