//! Executes a host's jobs on the simulated disk.

use std::collections::BTreeMap;

use varve_core::{SnapshotId, StartError, StoreReader, StoreRequest};
use varve_host::{CheckpointSource, Job, JobResult, Leadership, LogReplay, Shard};

use super::Host;
use crate::disk::MemoryStore;
use crate::environment::Environment;
use crate::scheduler::trace;

/// A job that takes time, with the snapshot that it reads.
pub(crate) struct PendingJob {
    job: Job,
    snapshot: Option<MemoryStore>,
}

pub(crate) enum Completion {
    Started(Leadership, Box<Shard>),
    Other(JobResult),
}

#[derive(Default)]
pub(super) struct JobRunner {
    snapshots: BTreeMap<(Leadership, SnapshotId), MemoryStore>,
}

impl JobRunner {
    /// Does the part of `job` that must precede the next job, and returns the rest.
    pub(super) fn prepare_job(&mut self, job: Job, host: &Host) -> Option<PendingJob> {
        let mut snapshot = None;
        match job {
            Job::StopShard(leadership) => {
                self.snapshots.retain(|&(owner, _), _| owner != leadership);
                return None;
            }
            Job::Request { leadership, store, request: StoreRequest::OpenSnapshot(id) } => {
                let store = host.disk.find_store(store).expect("a leader has a store");
                self.snapshots.insert((leadership, id), store.clone());
                return None;
            }
            Job::Request { leadership, request: StoreRequest::CloseSnapshot(id), .. } => {
                self.snapshots.remove(&(leadership, id)).expect("only an open snapshot is closed");
                return None;
            }
            Job::Request { request: StoreRequest::Release(_), .. } => return None,
            Job::Request { leadership, request: StoreRequest::ReadPage(ref page), .. } => {
                snapshot = Some(self.snapshots[&(leadership, page.get_snapshot())].clone());
            }
            _ => {}
        }
        Some(PendingJob { job, snapshot })
    }
}

impl PendingJob {
    pub(super) fn execute(
        self,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<Completion, StartError> {
        let result = match self.job {
            Job::StartShard { leadership, store, replay } => {
                let store = host.disk.find_store(store).expect("a leader has a store");
                for records in &replay.batches {
                    environment.observe_durable_records(leadership.shard, records);
                }
                environment.audit.observe_start(leadership.shard);
                let incarnation = environment.scheduler.random.u64(..);
                let now = host.read_clocks(environment);
                let shard =
                    LogReplay::start_shard(replay.apply_batches(store)?, now, incarnation, store)?;
                return Ok(Completion::Started(leadership, shard.into()));
            }
            Job::Request { leadership, store, request: StoreRequest::Read(read) } => {
                let store = host.disk.find_store(store).expect("a leader has a store");
                let value = store.get_value(read.get_key())?;
                JobResult::Read(leadership, read.complete(value.as_deref())?)
            }
            Job::Request { leadership, request: StoreRequest::ReadPage(page), .. } => {
                let snapshot = self.snapshot.expect("prepare_job found the snapshot");
                JobResult::Read(leadership, page.execute(&snapshot)?)
            }
            Job::WriteCheckpoint { store, source: CheckpointSource::Leader { checkpoint } } => {
                let position = checkpoint.get_position().0;
                trace!(environment.scheduler, "server {} writes {store} at {position}", host.id);
                let contents = host.disk.find_store_mut(store).expect("a leader has a store");
                contents.apply_writes(&checkpoint.encode_writes());
                JobResult::CheckpointWritten { store, result: Some(checkpoint.complete()) }
            }
            Job::StopShard(_) | Job::Request { .. } => unreachable!("prepare_job has done it"),
        };
        Ok(Completion::Other(result))
    }
}
