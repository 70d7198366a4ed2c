//! Group commit of records to the log.

use anyhow::bail;
use parking_lot::{Condvar, Mutex, MutexGuard};
use varve_log::{LogError, LogWriter, Storage, read_log_header};
use varve_proto::LogPosition;
use varve_proto::codec::append_encoded;

use crate::failure::Stopped;
use crate::record::Record;

/// Commits wait for a checkpoint at this multiple of `checkpoint_bytes`. It bounds the restart time.
const MAX_UNRELEASED_FACTOR: u64 = 8;
/// Memory that a record occupies in the index until the next checkpoint.
const RECORD_OVERHEAD_BYTES: u64 = 1024;

pub(crate) enum CommitError {
    CheckpointRequired,
    Stopped,
}

/// The durable prefix of the journal at one moment.
#[derive(Clone, Copy)]
pub(crate) struct DurablePrefix {
    pub position: u64,
    unreleased_bytes: u64,
}

struct State<S: Storage> {
    pending_records: Vec<u8>,
    pending_record_count: u64,
    /// The previous batch's memory.
    spare_buffer: Vec<u8>,
    end_position: u64,
    durable_position: u64,
    checkpoint_position: u64,
    /// Space of the durable records since the checkpoint, with padding and overhead.
    unreleased_bytes: u64,
    /// Absent while a thread is committing a batch.
    writer: Option<LogWriter<S>>,
    /// False while a new segment could take space that clients were granted.
    may_grow: bool,
    is_closed: bool,
    failure: Option<String>,
}

pub(crate) struct Journal<S: Storage> {
    state: Mutex<State<S>>,
    commit_signal: Condvar,
    checkpoint_signal: Condvar,
    /// The journal position of the log's first byte.
    log_offset: u64,
    block_bytes: u64,
    checkpoint_bytes: u64,
}

impl<S: Storage> Journal<S> {
    /// Makes the records from `start` on durable. Returns `None` if some of them are damaged.
    pub(crate) fn open_storage(
        storage: S,
        log_offset: u64,
        start: u64,
        checkpoint_bytes: u64,
    ) -> Result<Option<Self>, LogError> {
        let block_bytes = read_log_header(&storage)?.block_bytes.into();
        let writer = match LogWriter::open(storage, LogPosition(start - log_offset), |_| Ok(())) {
            Err(LogError::Damaged { .. } | LogError::MissingPosition(_)) => return Ok(None),
            result => result?.with_duplicates(),
        };
        let end_position = log_offset + writer.get_position().0;
        let state = State {
            pending_records: Vec::new(),
            pending_record_count: 0,
            spare_buffer: Vec::new(),
            end_position,
            durable_position: end_position,
            checkpoint_position: start,
            unreleased_bytes: end_position - start,
            writer: Some(writer),
            may_grow: true,
            is_closed: false,
            failure: None,
        };
        Ok(Some(Self {
            state: Mutex::new(state),
            commit_signal: Condvar::new(),
            checkpoint_signal: Condvar::new(),
            block_bytes,
            log_offset,
            checkpoint_bytes,
        }))
    }

    pub(crate) fn allow_growth(&self, may_grow: bool) {
        self.state.lock().may_grow = may_grow;
    }

    pub(crate) fn get_end_position(&self) -> u64 {
        self.state.lock().end_position
    }

    pub(crate) fn get_durable_prefix(&self) -> Result<DurablePrefix, Stopped> {
        let state = self.state.lock();
        if state.failure.is_some() {
            return Err(Stopped);
        }
        Ok(DurablePrefix {
            position: state.durable_position,
            unreleased_bytes: state.unreleased_bytes,
        })
    }

    /// Returns the end position of `record`.
    pub(crate) fn append_record(&self, record: &Record) -> u64 {
        let mut state = self.state.lock();
        let start = state.pending_records.len();
        append_encoded(record, &mut state.pending_records);
        state.pending_record_count += 1;
        state.end_position += (state.pending_records.len() - start) as u64;
        state.end_position
    }

    /// Returns once the journal is durable up to `position`. The first waiter writes the records
    /// of all, so an idle server needs no other thread.
    pub(crate) fn commit_records(&self, position: u64) -> Result<(), CommitError> {
        let mut state = self.state.lock();
        while state.failure.is_none() {
            if state.durable_position >= position {
                return Ok(());
            } else if state.unreleased_bytes >= MAX_UNRELEASED_FACTOR * self.checkpoint_bytes {
                return Err(CommitError::CheckpointRequired);
            }
            match state.writer.take() {
                Some(writer) => self.write_batch(&mut state, writer)?,
                None => self.commit_signal.wait(&mut state),
            }
        }
        Err(CommitError::Stopped)
    }

    fn write_batch(
        &self,
        state: &mut MutexGuard<State<S>>,
        mut writer: LogWriter<S>,
    ) -> Result<(), CommitError> {
        let spare_buffer = std::mem::take(&mut state.spare_buffer);
        let mut batch = std::mem::replace(&mut state.pending_records, spare_buffer);
        let record_count = state.pending_record_count;
        writer.release_segments(LogPosition(state.checkpoint_position - self.log_offset));
        let may_grow = state.may_grow || state.checkpoint_position == state.durable_position;
        let result = match may_grow || batch.len() <= writer.get_free_payload_bytes() {
            true => MutexGuard::unlocked(state, || writer.append_batch(&batch)),
            false => Err(LogError::Full),
        };
        state.writer = Some(writer);
        self.commit_signal.notify_all();
        match result {
            Ok(position) => {
                state.durable_position = self.log_offset + position.0;
                state.pending_record_count -= record_count;
                state.unreleased_bytes +=
                    batch.len() as u64 + self.block_bytes + record_count * RECORD_OVERHEAD_BYTES;
                batch.clear();
                state.spare_buffer = batch;
            }
            Err(LogError::Full) => {
                batch.append(&mut state.pending_records);
                state.pending_records = batch;
                return Err(CommitError::CheckpointRequired);
            }
            Err(error) => {
                state.failure.get_or_insert(error.to_string());
            }
        }
        if state.unreleased_bytes >= self.checkpoint_bytes || state.failure.is_some() {
            self.checkpoint_signal.notify_all();
        }
        Ok(())
    }

    /// Permits the reuse of the space of `prefix`, which a checkpoint has stored.
    pub(crate) fn release_prefix(&self, prefix: DurablePrefix) {
        let mut state = self.state.lock();
        state.checkpoint_position = prefix.position;
        state.unreleased_bytes -= prefix.unreleased_bytes;
    }

    pub(crate) fn get_checkpoint_position(&self) -> u64 {
        self.state.lock().checkpoint_position
    }

    /// Fails every later commit: after a failed `fsync`, the page cache may hold bytes that will
    /// never reach the disk.
    pub(crate) fn stop_on_failure(&self, cause: String) -> Stopped {
        self.state.lock().failure.get_or_insert(cause);
        self.commit_signal.notify_all();
        self.checkpoint_signal.notify_all();
        Stopped
    }

    pub(crate) fn close_journal(&self) {
        self.state.lock().is_closed = true;
        self.checkpoint_signal.notify_all();
    }

    /// Returns true once a checkpoint is due, false once the journal is closed, or the cause of a
    /// failure.
    pub(crate) fn wait_until_checkpoint_is_due(&self) -> anyhow::Result<bool> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(cause) = &state.failure {
                bail!("{cause}");
            } else if state.unreleased_bytes >= self.checkpoint_bytes {
                return Ok(true);
            }
            self.checkpoint_signal.wait(&mut state);
        }
        Ok(false)
    }
}
