//! The journal: group commit for small writes, truncations and deletions, and its replay.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;

use anyhow::{Context, anyhow};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_log::{DirectoryStorage, LogError, LogReader, LogWriter};
use varve_proto::codec::{append_encoded, decode_next};
use varve_proto::{InodeId, LogPosition};

use crate::disk::{Disk, JOURNAL_BLOCK_BYTES};
use crate::objects::{Objects, apply_truncation};

/// Journal space after which a checkpoint starts.
const CHECKPOINT_BYTES: u64 = 32 << 20;
/// Journal space after which commits wait for a checkpoint. It bounds the restart time.
const MAX_UNRELEASED_BYTES: u64 = 256 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    Write {
        inode: InodeId,
        offset: u64,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
    Truncation {
        inode: InodeId,
        epoch: u64,
        size: u64,
    },
    Delete {
        inode: InodeId,
    },
    /// The object's file is durable with all records up to `position`. Replaying those would
    /// overwrite later writes that bypassed the journal.
    Synced {
        inode: InodeId,
        position: u64,
    },
}

type Callback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    pending_records: Vec<u8>,
    /// The previous batch's memory.
    spare_buffer: Vec<u8>,
    /// To call once `pending_records` are durable.
    callbacks: Vec<Callback>,
    is_running_callbacks: bool,
    end_position: u64,
    durable_position: u64,
    checkpoint_position: u64,
    /// Start positions of records that are not applied yet. No checkpoint may pass them.
    pinned_positions: BTreeSet<u64>,
    /// Journal space since the checkpoint, with padding.
    unreleased_bytes: u64,
    /// Absent while a thread is committing a batch.
    writer: Option<LogWriter<DirectoryStorage>>,
    is_full: bool,
    is_closed: bool,
    failure: Option<String>,
}

/// The server has stopped acknowledging requests, because a write to its disk may have been lost.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stopped;

pub(crate) struct Journal {
    state: Mutex<State>,
    commit_signal: Condvar,
    checkpoint_signal: Condvar,
}

impl Journal {
    /// Replays the records after the checkpoint into `objects`.
    pub(crate) fn recover_objects(disk: &Disk, objects: &Objects) -> anyhow::Result<Self> {
        let start = disk.read_checkpoint()?;
        let storage = disk.get_journal_storage();
        let writer = LogWriter::open(storage.clone(), start, |_| Ok::<_, LogError>(()))?;
        let mut obsolete_positions = FxHashMap::default();
        visit_records(&storage, start, |record, end_position| {
            let (inode, position) = match record {
                Record::Synced { inode, position } => (inode, position),
                Record::Delete { inode } => (inode, end_position),
                _ => return Ok(()),
            };
            let obsolete_position: &mut u64 = obsolete_positions.entry(inode).or_default();
            *obsolete_position = position.max(*obsolete_position);
            Ok(())
        })?;
        visit_records(&storage, start, |record, end_position| {
            let is_current = |inode| obsolete_positions.get(&inode) < Some(&end_position);
            match record {
                Record::Write { inode, offset, data } if is_current(inode) => {
                    objects.open_or_create_object(inode)?.write_all_at(data, offset)
                }
                Record::Truncation { inode, epoch, size } if is_current(inode) => {
                    apply_truncation(&objects.open_or_create_object(inode)?, epoch, size)
                }
                Record::Delete { inode } => objects.remove_object(inode),
                _ => Ok(()),
            }
        })?;
        let end_position = writer.get_position().0;
        let state = State {
            end_position,
            durable_position: end_position,
            checkpoint_position: start.0,
            unreleased_bytes: end_position - start.0,
            writer: Some(writer),
            ..State::default()
        };
        let (commit_signal, checkpoint_signal) = Default::default();
        Ok(Self { state: Mutex::new(state), commit_signal, checkpoint_signal })
    }

    pub(crate) fn get_end_position(&self) -> u64 {
        self.state.lock().end_position
    }

    /// Appends a record that is already applied.
    pub(crate) fn append_record(&self, record: &Record) {
        self.state.lock().append_record(record);
    }

    /// Makes `record` durable, and only then calls `apply_record`.
    pub(crate) fn commit_then_apply(
        &self,
        record: &Record,
        apply_record: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<(), Stopped> {
        let mut state = self.state.lock();
        let start_position = state.end_position;
        state.pinned_positions.insert(start_position);
        let end_position = state.append_record(record);
        drop(state);
        self.commit_records(end_position)?;
        apply_record().map_err(|error| self.stop_on_failure(format!("{record:?}: {error}")))?;
        self.state.lock().pinned_positions.remove(&start_position);
        Ok(())
    }

    /// Calls `callback` once all records so far are durable, and never after a failure. One thread
    /// commits for all callers; the others return at once.
    pub(crate) fn call_when_durable(&self, callback: Callback) {
        let mut state = self.state.lock();
        state.callbacks.push(callback);
        if std::mem::replace(&mut state.is_running_callbacks, true) {
            return;
        }
        while !state.callbacks.is_empty() {
            let (callbacks, position) = (std::mem::take(&mut state.callbacks), state.end_position);
            MutexGuard::unlocked(&mut state, || {
                if self.commit_records(position).is_ok() {
                    callbacks.into_iter().for_each(|callback| callback());
                }
            });
        }
        state.is_running_callbacks = false;
    }

    /// Returns once the journal is durable up to `position`. The first waiter writes the records
    /// of all, so an idle server needs no other thread.
    fn commit_records(&self, position: u64) -> Result<(), Stopped> {
        let mut state = self.state.lock();
        while state.failure.is_none() {
            if state.durable_position >= position {
                return Ok(());
            }
            let has_space = !state.is_full && state.unreleased_bytes < MAX_UNRELEASED_BYTES;
            match state.writer.take_if(|_| has_space) {
                Some(writer) => self.write_batch(&mut state, writer),
                None => self.commit_signal.wait(&mut state),
            }
        }
        Err(Stopped)
    }

    fn write_batch(&self, state: &mut MutexGuard<State>, mut writer: LogWriter<DirectoryStorage>) {
        let spare_buffer = std::mem::take(&mut state.spare_buffer);
        let mut batch = std::mem::replace(&mut state.pending_records, spare_buffer);
        writer.release_segments(LogPosition(state.checkpoint_position));
        match MutexGuard::unlocked(state, || writer.append_batch(&batch)) {
            Ok(position) => {
                state.durable_position = position.0;
                state.unreleased_bytes += batch.len() as u64 + u64::from(JOURNAL_BLOCK_BYTES);
                batch.clear();
                state.spare_buffer = batch;
            }
            Err(LogError::Full) => {
                batch.append(&mut state.pending_records);
                (state.pending_records, state.is_full) = (batch, true);
            }
            Err(error) => drop(state.failure.get_or_insert(error.to_string())),
        }
        state.writer = Some(writer);
        self.commit_signal.notify_all();
        if state.is_checkpoint_due() || state.failure.is_some() {
            self.checkpoint_signal.notify_all();
        }
    }

    /// Fails this and every later commit: after a failed `fsync`, the page cache may hold bytes
    /// that will never reach the disk.
    pub(crate) fn stop_on_failure(&self, cause: String) -> Stopped {
        self.state.lock().failure.get_or_insert(cause);
        self.commit_signal.notify_all();
        self.checkpoint_signal.notify_all();
        Stopped
    }

    /// Ends [`Self::run_checkpoints`].
    pub(crate) fn close_journal(&self) {
        self.state.lock().is_closed = true;
        self.checkpoint_signal.notify_all();
    }

    /// Takes checkpoints until the journal is closed, or returns the cause of a failure.
    pub(crate) fn run_checkpoints(&self, disk: &Disk) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(cause) = &state.failure {
                return Err(anyhow!("{cause}"));
            }
            if !state.is_checkpoint_due() {
                self.checkpoint_signal.wait(&mut state);
                continue;
            }
            let first_pinned = state.pinned_positions.first().copied().unwrap_or(u64::MAX);
            let position = state.durable_position.min(first_pinned);
            let released_bytes = state.unreleased_bytes;
            MutexGuard::unlocked(&mut state, || {
                if let Err(error) = disk.write_checkpoint(LogPosition(position)) {
                    self.stop_on_failure(format!("cannot write a checkpoint: {error}"));
                }
            });
            if state.failure.is_none() {
                (state.checkpoint_position, state.is_full) = (position, false);
                state.unreleased_bytes -= released_bytes;
                self.commit_signal.notify_all();
            }
        }
        Ok(())
    }
}

impl State {
    fn append_record(&mut self, record: &Record) -> u64 {
        let start = self.pending_records.len();
        append_encoded(record, &mut self.pending_records);
        self.end_position += (self.pending_records.len() - start) as u64;
        self.end_position
    }

    fn is_checkpoint_due(&self) -> bool {
        self.is_full || self.unreleased_bytes >= CHECKPOINT_BYTES
    }
}

/// Calls `visit_record` with each record from `start` on, and its end position.
fn visit_records(
    storage: &DirectoryStorage,
    start: LogPosition,
    mut visit_record: impl FnMut(Record, u64) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let mut reader = LogReader::open(storage, start)?;
    while let Some(batch) = reader.read_batch()? {
        let mut records = batch.records;
        while !records.is_empty() {
            let record = decode_next(&mut records)?;
            let end_position = batch.position.0 + (batch.records.len() - records.len()) as u64;
            visit_record(record, end_position)
                .with_context(|| format!("cannot replay journal position {end_position}"))?;
        }
    }
    Ok(())
}
