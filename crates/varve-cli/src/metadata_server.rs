//! `varve mds`, with a thread for each led shard that works through its queue of unlinked and
//! truncated files. That thread is an ordinary client of the metadata and data servers.

use std::process::ExitCode;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::oneshot;
use varve_client::{ClientOptions, Connector, run_reclaim_worker};
use varve_core::{StoreReader, scan_queue};
use varve_fsck::audit_data_servers;
use varve_host::HostError;
use varve_mds::MdsArgs;
use varve_net::{ClusterConfig, Role};

/// `EX_CONFIG`: a restart would not help.
const OLD_DISK_EXIT_CODE: u8 = 78;
/// After this time, a dead data server no longer delays the files that avoid it.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn run_metadata_server(args: MdsArgs) -> Result<ExitCode> {
    match varve_mds::run_server(args, |config, store| {
        Ok(Box::new(ReclaimThread::start(config, store)?))
    }) {
        Err(error) if matches!(error.downcast_ref(), Some(HostError::OldDisk(_))) => {
            crate::client::report_error(&error);
            Ok(OLD_DISK_EXIT_CODE.into())
        }
        result => result.map(|()| ExitCode::SUCCESS),
    }
}

/// Dropping it stops the thread, which releases the store.
struct ReclaimThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl ReclaimThread {
    fn start(config: &ClusterConfig, store: Arc<dyn StoreReader + Send + Sync>) -> Result<Self> {
        let connector = Connector::with_role(config.clone(), Role::Server)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let run_worker = async move {
            let unreachable_timeout = Some(UNREACHABLE_TIMEOUT);
            let client = connector
                .create_client(ClientOptions { unreachable_timeout, ..Default::default() });
            tokio::select! {
                _ = stop_receiver => {}
                never = audit_data_servers(&client, &*store) => match never {},
                Err(error) = run_reclaim_worker(&client, |after, count| scan_queue(&*store, after, count)) => {
                    tracing::error!(%error, "the reclaim worker stopped");
                }
            }
        };
        let thread = std::thread::Builder::new()
            .name("reclaim".into())
            .spawn(move || runtime.block_on(run_worker))?;
        Ok(Self(Some((stop_sender, thread))))
    }
}

impl Drop for ReclaimThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}
