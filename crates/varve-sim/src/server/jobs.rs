//! Executes a host's jobs on the simulated disk.

use std::collections::BTreeMap;

use varve_core::{SnapshotId, StartError, StoreReader, StoreRequest};
use varve_host::{CheckpointSource, CopyId, Job, JobResult, Leadership, LogReplay, Shard, StoreId};
use varve_proto::codec::{decode_value, encode_value};

use super::Host;
use crate::disk::{DiskSpace, MemoryStore};
use crate::environment::Environment;
use crate::scheduler::trace;

/// A job that takes time, with the snapshot that it reads.
pub(crate) struct PendingJob {
    job: Job,
    snapshot: Option<MemoryStore>,
}

pub(crate) enum Completion {
    Started(Leadership, StoreId, Box<Shard>),
    Other(JobResult),
}

#[derive(Default)]
pub(super) struct JobRunner {
    snapshots: BTreeMap<(Leadership, SnapshotId), MemoryStore>,
    copy_snapshots: BTreeMap<CopyId, MemoryStore>,
}

impl JobRunner {
    /// Does the part of `job` that must precede the next job, and returns the rest.
    pub(super) fn prepare_job(&mut self, job: Job, host: &mut Host) -> Option<PendingJob> {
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
            Job::ReadCopy { copy, store, .. } => {
                let open_snapshot =
                    || host.disk.find_store(store).expect("the store is current").clone();
                snapshot =
                    Some(self.copy_snapshots.entry(copy).or_insert_with(open_snapshot).clone());
            }
            Job::CloseCopy(copy) => {
                self.copy_snapshots.remove(&copy).expect("only an open copy is closed");
                return None;
            }
            Job::DeleteStore(store) => {
                host.disk.delete_store(store);
                return None;
            }
            Job::QuarantineStore(_) | Job::StopCompaction(_) => return None,
            _ => {}
        }
        Some(PendingJob { job, snapshot })
    }
}

impl PendingJob {
    pub(super) fn execute(self, host: &mut Host, environment: &mut Environment) -> Completion {
        let (Job::StartShard { store, .. }
        | Job::Request { store, .. }
        | Job::WriteCheckpoint { store, .. }
        | Job::ReadCopy { store, .. }
        | Job::WriteCopy { store, .. }) = self.job
        else {
            unreachable!("prepare_job has done it");
        };
        if let Job::WriteCopy { .. } = self.job {
            host.disk.other_stores.entry(store).or_default();
        }
        self.execute_on_store(store, host, environment).unwrap_or_else(|error| {
            Completion::Other(JobResult::Failed {
                store,
                is_damage: true,
                cause: error.to_string(),
            })
        })
    }

    fn execute_on_store(
        self,
        id: StoreId,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<Completion, StartError> {
        let now = host.read_clocks(environment);
        let is_full = host.disk_space == DiskSpace::Exhausted;
        let store = host.disk.find_store_mut(id).ok_or(StartError::MissingCheckpoint)?;
        let result = match self.job {
            Job::StartShard { leadership, replay, .. } => {
                environment.observe_replay(leadership, store, &replay);
                let incarnation = environment.scheduler.random.u64(..);
                let shard =
                    LogReplay::start_shard(replay.apply_batches(store)?, now, incarnation, store)?;
                return Ok(Completion::Started(leadership, id, shard.into()));
            }
            Job::Request { leadership, request: StoreRequest::Read(read), .. } => {
                let value = store.get_value(read.get_key())?;
                JobResult::Read(leadership, read.complete(value.as_deref())?)
            }
            Job::Request { leadership, request: StoreRequest::ReadPage(page), .. } => {
                JobResult::Read(leadership, page.execute(&self.snapshot.expect("it has one"))?)
            }
            Job::WriteCheckpoint {
                source: CheckpointSource::Leader { checkpoint, is_shipped },
                ..
            } => {
                let position = checkpoint.get_position().0;
                trace!(environment.scheduler, "server {} writes {id} at {position}", host.id);
                let writes = checkpoint.encode_writes();
                store.apply_writes(&writes);
                let table = is_shipped.then(|| encode_value(&Vec::from_iter(writes.iter())).into());
                JobResult::CheckpointWritten {
                    store: id,
                    result: Some(checkpoint.complete()),
                    table,
                }
            }
            Job::WriteCheckpoint { .. } | Job::WriteCopy { .. } if is_full => {
                JobResult::DiskFull(id)
            }
            Job::WriteCheckpoint { source: CheckpointSource::Table(table), .. } => {
                store.apply_pairs(decode_value::<Vec<_>>(&table)?);
                JobResult::CheckpointWritten { store: id, result: None, table: None }
            }
            Job::WriteCheckpoint { source: CheckpointSource::Replay(replay), .. } => {
                let checkpoint = replay.apply_batches(store)?.into_checkpoint(store)?;
                store.apply_writes(&checkpoint.encode_writes());
                JobResult::CheckpointWritten { store: id, result: None, table: None }
            }
            Job::ReadCopy { copy, read, .. } => JobResult::CopyRead {
                copy,
                chunk: read.execute(&self.snapshot.expect("it has one"))?,
            },
            Job::WriteCopy { writes, .. } => {
                store.apply_pairs(
                    writes.decode_pairs()?.into_iter().map(|[key, value]| (key, Some(value))),
                );
                JobResult::CopyWritten(id)
            }
            _ => unreachable!("prepare_job has done it"),
        };
        if let JobResult::CheckpointWritten { .. } = result {
            environment.observe_checkpoint(id.shard, store);
        }
        Ok(Completion::Other(result))
    }
}
