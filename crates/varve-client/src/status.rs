//! The state of the servers.

use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    Activity, DirectoryHandle, InodeId, Query, QueryOutput, ServerId, ServerSet, ServerStatus,
};

use crate::engine::CallRequest;
use crate::{Client, Error};

/// Bound on the wait for one silent server when all are asked.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Sums over the metadata servers that answered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FileSystemStatistics {
    pub file_count: u64,
    pub directory_count: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// The servers that the sums leave out.
    pub unreachable_servers: ServerSet,
}

fn extract_status(output: QueryOutput) -> Result<ServerStatus, Error> {
    match output {
        QueryOutput::Status(status) => Ok(*status),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

impl Client {
    /// Returns the status of `server`, retrying until the timeout.
    pub async fn get_server_status(&self, server: ServerId) -> Result<ServerStatus, Error> {
        extract_status(self.query(Query::GetStatus { server }).await?)
    }

    /// Returns samples of the requests that `server` has received in the last few seconds.
    pub async fn get_server_activity(&self, server: ServerId) -> Result<Activity, Error> {
        match self.query(Query::GetActivity { server }).await? {
            QueryOutput::Activity(activity) => Ok(*activity),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns the handle of the directory `inode`, and the inode of its parent.
    pub async fn locate_directory(
        &self,
        inode: InodeId,
    ) -> Result<(DirectoryHandle, InodeId), Error> {
        if inode == InodeId::ROOT {
            return Ok((self.get_root(), inode));
        }
        match self.query(Query::LocateDirectory { inode }).await? {
            QueryOutput::Location { directory, parent } => Ok((directory, parent)),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Asks all metadata servers at once, and returns their results in index order. A server fails
    /// when one connection attempt does, or after two seconds of silence.
    pub async fn get_cluster_status(&self) -> Vec<Result<ServerStatus, Error>> {
        let probe_server = |server| self.probe_server(server);
        let mut results = Vec::new();
        // The answers may reveal servers that were added after this client started.
        while results.len() < self.get_server_count() {
            let servers = ServerSet::from_count(self.get_server_count()).iter().skip(results.len());
            results.extend(join_all(servers.map(probe_server)).await);
            let counts = results.iter().flatten().map(|status| status.server_count);
            self.get_engine().raise_server_count(counts.max().unwrap_or(0));
        }
        results
    }

    pub(crate) async fn probe_server(&self, server: ServerId) -> Result<ServerStatus, Error> {
        let now = self.get_engine().get_time();
        let deadline = self.compute_deadline_from(now).min(now + PROBE_TIMEOUT);
        self.run_call(CallRequest::Probe(server), deadline, |response| {
            extract_status(response.into_output()?)
        })
        .await
    }

    /// Returns inode counts and metadata space. Fails only if no server answers.
    pub async fn statfs(&self) -> Result<FileSystemStatistics, Error> {
        let results = self.get_cluster_status().await;
        if results.iter().all(Result::is_err)
            && let Some(Err(error)) = results.first()
        {
            return Err(error.clone());
        }
        let mut sums = FileSystemStatistics::default();
        for (index, result) in results.into_iter().enumerate() {
            let Ok(status) = result else {
                sums.unreachable_servers.insert(ServerId(index as u8));
                continue;
            };
            sums.file_count += status.file_count;
            sums.directory_count += status.directory_count;
            sums.free_bytes += status.free_bytes;
            sums.total_bytes += status.total_bytes;
        }
        Ok(sums)
    }
}
