//! The thread that works through the server's queue of unlinked and truncated files. It is an
//! ordinary client of this server and of the data servers.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::oneshot;
use varve_check::fsck::audit_data_servers;
use varve_client::{ClientOptions, Connector};
use varve_core::scan_queue;
use varve_net::{ClusterConfig, Role};

use crate::store::Store;
use crate::system::spawn_thread;

/// After this time, a dead data server no longer delays the files that avoid it.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropping it stops the thread, which releases the store.
pub(crate) struct ReclaimThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl ReclaimThread {
    pub(crate) fn start(config: &ClusterConfig, store: Arc<Store>) -> Result<Self> {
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
                Err(error) = client.run_reclaim_worker(|after, count| scan_queue(&*store, after, count)) => {
                    tracing::error!(%error, "the reclaim worker stopped");
                }
            }
        };
        let thread = spawn_thread("reclaim", move || runtime.block_on(run_worker))?;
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
