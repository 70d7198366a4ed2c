//! One library client that runs the set-up of all processes of a generator.
//!
//! Its frames carry many requests each, so it needs a fraction of the packets of many clients, and
//! of the CPU time of mounts.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Context;
use tokio::runtime::{Builder, Runtime};
use varve_client::{Client, ClientOptions};

use crate::backend::ClusterArgs;
use crate::load::{PlanError, Process};
use crate::operation::{Expected, Operation};

pub(crate) struct SetUpClient {
    client: Client,
    /// The processes that have not called [`Self::leave_client`].
    process_count: AtomicUsize,
    _runtime: Runtime,
}

impl SetUpClient {
    pub(crate) fn new(cluster: &ClusterArgs, process_count: usize) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.context("cannot start a runtime")?;
        let options = ClientOptions { timeout: Some(cluster.get_timeout()), ..Default::default() };
        let connector = cluster.load_connector()?;
        let client = runtime.block_on(async { connector.create_client(options) });
        Ok(Self { client, process_count: process_count.into(), _runtime: runtime })
    }

    /// Moves `process` to this client, if both find the same directory at `path`. A `--mount` may be a
    /// subdirectory, or belong to another cluster.
    pub(super) async fn join_client(
        &self,
        process: &mut Process,
        path: &[u8],
    ) -> Result<(), PlanError> {
        let reply =
            process.issue(Operation::Stat(path), Expected::Directory { inode: None }).await?;
        process.select_library_client(self.client.clone());
        let expected = Expected::SuccessOr(varve_proto::Errno::ENOENT);
        if process.issue(Operation::Stat(path), expected).await?.inode != reply.inode {
            process.select_client(0);
        }
        Ok(())
    }

    /// The last process closes the client, so that the load has to revoke none of its leases.
    pub(super) async fn leave_client(&self, process: &mut Process) {
        process.select_client(0);
        if self.process_count.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.client.close().await;
        }
    }
}
