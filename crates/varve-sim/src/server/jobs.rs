//! Executes a host's jobs on the simulated disk.

use std::collections::BTreeMap;

use varve_core::{SnapshotId, StartError, StoreReader, StoreRequest, WriteBatch};
use varve_host::{
    ArchiveJob, COPY_PROGRESS_KEY, CheckpointSource, CopyId, Job, JobResult, Leadership, LogReplay,
    RetainedTable, Shard, StoreId, WriteFailure,
};
use varve_proto::codec::{decode_value, encode_value};
use varve_replica::{Batch, SegmentId};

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
    archived_segments: BTreeMap<SegmentId, Vec<Batch>>,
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
            Job::OpenCopy { copy, store } => {
                let store = host.disk.find_store(store).expect("the store is current");
                self.copy_snapshots.insert(copy, store.clone());
                return None;
            }
            Job::ReadCopy { copy, .. } => snapshot = Some(self.copy_snapshots[&copy].clone()),
            Job::DeleteTable(table) => {
                host.disk.retained_tables.remove(&table).expect("only a retained table is deleted");
                return None;
            }
            Job::CloseCopy(copy) => {
                self.copy_snapshots.remove(&copy).expect("only an open copy is closed");
                return None;
            }
            Job::DeleteStore(store) => {
                host.disk.delete_store(store);
                return None;
            }
            Job::Archive(id, ArchiveJob::Write(batches)) => {
                if host.disk_space != DiskSpace::Exhausted {
                    self.archived_segments.insert(id, batches);
                }
                return None;
            }
            Job::Archive(id, ArchiveJob::Delete) => {
                self.archived_segments.remove(&id);
                return None;
            }
            Job::StopCompaction(_) | Job::TableFile(..) => return None,
            _ => {}
        }
        Some(PendingJob { job, snapshot })
    }

    pub(super) fn execute_job(
        &mut self,
        PendingJob { job, snapshot }: PendingJob,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Completion {
        // Every read of a deleted store fails.
        let read_store = |id| {
            host.disk.find_store(id).cloned().unwrap_or_else(|| {
                let mut store = MemoryStore::default();
                store.add_bad_block(Vec::new()..vec![u8::MAX]);
                store
            })
        };
        Completion::Other(match job {
            Job::StartShard { leadership, store: id, replay } => {
                let store = &read_store(id);
                environment.observe_replay(leadership, store, &replay);
                let (now, incarnation) =
                    (host.read_clocks(environment), environment.scheduler.random.u64(..));
                let result = replay
                    .apply_batches(store)
                    .and_then(|replay| LogReplay::start_shard(replay, now, incarnation, store));
                match result.inspect_err(|error| check_replay_error(error, environment)) {
                    Ok(mut shard) => {
                        if environment.config.forces_late_votes {
                            shard.get_state_machine_mut().skip_restart_wait();
                            shard.get_state_machine_mut().set_shipping_tentative(true);
                        }
                        return Completion::Started(leadership, id, shard.into());
                    }
                    Err(error) => JobResult::from_start_error(leadership, id, &error),
                }
            }
            Job::Request { leadership, store, request } => {
                let (failure, result) = match request {
                    StoreRequest::Read(read) => {
                        let value = read_store(store).get_value(read.get_key());
                        (read.create_failure(), value.and_then(|it| read.complete(it.as_deref())))
                    }
                    StoreRequest::ReadPage(page) => {
                        (page.create_failure(), page.execute(&snapshot.expect("it has one")))
                    }
                    _ => unreachable!("prepare_job has done it"),
                };
                match result {
                    Ok(result) => JobResult::Read(leadership, result),
                    Err(error) => JobResult::from_read_error(leadership, store, failure, &error),
                }
            }
            Job::WriteCheckpoint { store, source, retained } => self
                .write_checkpoint(store, source, retained, host, environment)
                .unwrap_or_else(|failure| JobResult::WriteFailed { store, failure }),
            Job::WriteCopy { store, .. } | Job::WriteCopyProgress { store, .. }
                if host.disk_space == DiskSpace::Exhausted =>
            {
                JobResult::WriteFailed { store, failure: WriteFailure::DiskFull }
            }
            Job::WriteCopy { store, writes } => {
                let pairs = writes.decode_pairs().expect("a source has encoded them");
                let writes = pairs.into_iter().map(|[key, value]| (key, Some(value)));
                write_to_new_store(store, writes, host, environment)
            }
            Job::WriteCopyProgress { store, value } => write_to_new_store(
                store,
                [(COPY_PROGRESS_KEY, value.as_deref())],
                host,
                environment,
            ),
            Job::ReadCopy { copy, store, read } => {
                let chunk = read.execute(&snapshot.expect("it has one").get_raw_reader());
                JobResult::CopyRead { copy, store, chunk }
            }
            Job::SaveRejectedCopy(copy) => {
                JobResult::RejectedCopySaved(copy.store.shard, Ok("no simulated location".into()))
            }
            Job::ReadTable { copy, table } => JobResult::TableRead {
                copy,
                table,
                contents: host.disk.retained_tables.get(&table).cloned().map(Into::into),
            },
            Job::Scrub { store, read } => {
                let result = read.execute(&read_store(store).get_raw_reader());
                JobResult::Scrubbed { store, result: result.map_err(|error| error.to_string()) }
            }
            Job::Archive(id, ArchiveJob::Read) => {
                JobResult::SegmentRead(id, self.archived_segments.get(&id).cloned())
            }
            Job::MeasureStore(store) => {
                JobResult::StoreMeasured(store, read_store(store).count_bytes() as u64)
            }
            Job::CompactStore(_) => JobResult::Compacted,
            _ => unreachable!("prepare_job has done it"),
        })
    }

    fn write_checkpoint(
        &mut self,
        id: StoreId,
        source: CheckpointSource,
        retained: Option<RetainedTable>,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<JobResult, WriteFailure> {
        let store = host
            .disk
            .find_store_mut(id)
            .ok_or_else(|| WriteFailure::Fatal(format!("{id} does not exist")))?;
        let encode_table = |writes: WriteBatch| encode_value(&Vec::from_iter(writes.iter()));
        let is_shipped = matches!(source, CheckpointSource::Leader { is_shipped: true, .. });
        let (table, result) = match source {
            CheckpointSource::Leader { checkpoint, .. } => {
                let position = checkpoint.get_position().0;
                trace!(environment.scheduler, "server {} writes {id} at {position}", host.id);
                (encode_table(checkpoint.encode_writes()), Some(checkpoint.complete()))
            }
            _ if host.disk_space == DiskSpace::Exhausted => return Err(WriteFailure::DiskFull),
            CheckpointSource::Table(table) => (table.into(), None),
            CheckpointSource::PartialReplay(replay) => {
                let result = replay.create_partial_checkpoint(store);
                (
                    encode_table(result.map_err(|error| WriteFailure::Replay(error.to_string()))?),
                    None,
                )
            }
            CheckpointSource::Replay(replay) => {
                let checkpoint =
                    (replay.apply_batches(store).and_then(|it| it.into_checkpoint(store)))
                        .inspect_err(|error| check_replay_error(error, environment))
                        .map_err(|error| WriteFailure::Replay(error.to_string()))?;
                (encode_table(checkpoint.encode_writes()), None)
            }
        };
        store.apply_pairs(decode_value::<Vec<_>>(&table).expect("the table is valid"));
        environment.observe_checkpoint(id.shard, store);
        host.disk.retained_tables.extend(retained.map(|retained| (retained, table.clone())));
        Ok(JobResult::Written { store: id, result, table: is_shipped.then(|| table.into()) })
    }
}

fn write_to_new_store<'a>(
    id: StoreId,
    writes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    host: &mut Host,
    environment: &mut Environment,
) -> JobResult {
    let store = host.disk.other_stores.entry(id).or_default();
    store.apply_pairs(writes);
    environment.observe_checkpoint(id.shard, store);
    JobResult::Written { store: id, result: None, table: None }
}

/// With replicas, a server survives an inapplicable record, which would hide the bug that wrote it.
fn check_replay_error(error: &StartError, environment: &Environment) {
    let is_hidden =
        environment.config.may_have_replicas() && !matches!(error, StartError::Store(_));
    assert!(!is_hidden, "replay failed on a readable store: {error}");
}
