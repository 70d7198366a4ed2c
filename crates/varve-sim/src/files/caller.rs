//! A process that has at most one file open, and makes one random call at a time.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_check::coherence::FileOperation;
use varve_client::{Cause, Client, Error, File, OpenOptions};
use varve_proto::{
    Errno, LockClass, LockMode, LockRequest, MetadataServerId, Node, STRIPE_UNIT_BYTES, ShardId,
    Timestamp,
};

use super::FINAL_NODE;
use super::history::{Handle, History};
use crate::random::RandomExt;

/// Offsets lie within this distance of the start of a stripe unit, so that calls overlap each other
/// and cross blocks and units. It is also the longest write.
pub(super) const WINDOW_BYTES: u64 = 12 << 10;
/// Two such reads start the read-ahead.
const SEQUENTIAL_READ_BYTES: u64 = 360 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum CallKind {
    Write,
    Append,
    Truncate,
    Punch,
    Read,
    ReadSequentially,
    Stat,
    Sync,
    Lock,
    Close,
    Unlink,
}

/// The parameters that all callers of one run share.
#[derive(Debug)]
pub(super) struct Workload {
    pub paths: Vec<String>,
    unit_count: u64,
    /// At most [`WINDOW_BYTES`]. A smaller window keeps files inline for longer.
    window_bytes: u64,
    /// Each occurs in proportion to its frequency.
    kinds: Vec<CallKind>,
    timeouts: Vec<Option<Duration>>,
    /// Some calls are dropped before they return.
    cancels_calls: bool,
    /// Only node 0 opens files for writing, and no node removes them.
    pub has_sole_writer: bool,
}

impl Workload {
    pub(super) fn draw_workload(random: &mut Rng, inline_file_bytes: u64) -> Self {
        let weights: [(_, &[usize]); _] = [
            (CallKind::Write, &[4, 12]),
            (CallKind::Append, &[0, 2, 12]),
            (CallKind::Truncate, &[0, 1, 4]),
            (CallKind::Read, &[4, 12]),
            (CallKind::ReadSequentially, &[0, 0, 0, 0, 0, 0, 0, 12]),
            (CallKind::Stat, &[1, 6]),
            (CallKind::Sync, &[1, 4]),
            (CallKind::Lock, &[0, 6]),
            (CallKind::Close, &[1, 4]),
            (CallKind::Unlink, &[0, 1]),
        ];
        let kinds = weights
            .into_iter()
            .flat_map(|(kind, weights)| vec![kind; random.draw_from(weights)])
            .collect();
        let short_timeout = random
            .draw_one_in(3)
            .then(|| random.draw_duration(Duration::from_millis(10), Duration::from_secs(2)));
        let mut workload = Self {
            paths: (0..random.draw_from(&[1, 1, 2, 4]))
                .map(|index| format!("/file-{index}"))
                .collect(),
            unit_count: random.u64(1..=4),
            window_bytes: WINDOW_BYTES,
            kinds,
            timeouts: vec![None, short_timeout],
            cancels_calls: random.draw_one_in(4),
            has_sole_writer: random.draw_one_in(8),
        };
        if inline_file_bytes > 0 {
            workload.unit_count = random.draw_from(&[1, 1, 1, 1, 1, 2]);
            workload.window_bytes = WINDOW_BYTES.min(inline_file_bytes >> random.u8(..3));
            workload.has_sole_writer |= random.draw_one_in(8);
            // Many truncations are to 0, after which a file can be inline again.
            workload.kinds.extend([CallKind::Truncate; 2]);
        }
        workload
    }

    /// Makes all nodes write one file, and cancel some calls.
    pub(super) fn add_shared_overwrites(&mut self) {
        self.paths.truncate(1);
        self.kinds.extend([CallKind::Write; 12].into_iter().chain([CallKind::Read; 12]));
        (self.cancels_calls, self.has_sole_writer) = (true, false);
    }

    pub(super) fn add_punches(&mut self, random: &mut Rng) {
        self.kinds.extend(vec![CallKind::Punch; random.draw_from(&[2, 8])]);
    }
}

struct OpenFile {
    file: File,
    handle: Handle,
    is_writable: bool,
    next_read_offset: u64,
}

pub(super) struct Caller {
    node: usize,
    random: Rng,
    workload: Rc<Workload>,
    history: Rc<History>,
    open_file: Option<OpenFile>,
}

impl Caller {
    pub(super) fn new(
        node: usize,
        random: Rng,
        workload: Rc<Workload>,
        history: Rc<History>,
    ) -> Self {
        Self { node, random, workload, history, open_file: None }
    }

    pub(super) async fn make_random_call(&mut self, client: &Client) {
        let Some(open_file) = &mut self.open_file else {
            return self.open_random_file(client).await;
        };
        let operation = match self.random.draw_from(&self.workload.kinds) {
            CallKind::Write if open_file.is_writable => {
                let offset = self.draw_offset();
                let data = (0..self.draw_length()).map(|_| self.random.u8(1..)).collect();
                FileOperation::Write { offset, data }
            }
            CallKind::Append if open_file.is_writable => FileOperation::Append {
                offset: None,
                data: vec![self.random.u8(1..); self.draw_length() as usize],
            },
            CallKind::Truncate if open_file.is_writable => {
                FileOperation::Truncate { size: self.draw_offset() }
            }
            CallKind::Punch if open_file.is_writable => {
                let offsets = [self.draw_offset(), self.draw_offset()];
                FileOperation::Punch {
                    range: offsets[0].min(offsets[1])..offsets[0].max(offsets[1]) + 1,
                }
            }
            CallKind::Lock if open_file.is_writable => {
                let owner = open_file.handle.number;
                FileOperation::SetLock(self.draw_lock_request(owner))
            }
            CallKind::ReadSequentially => {
                let offset = open_file.next_read_offset;
                let end = offset + SEQUENTIAL_READ_BYTES;
                open_file.next_read_offset = if end < open_file.file.get_size() { end } else { 0 };
                FileOperation::Read { offset, length: SEQUENTIAL_READ_BYTES, data: Vec::new() }
            }
            CallKind::Stat => FileOperation::GetSize { size: 0 },
            CallKind::Sync => FileOperation::Sync,
            CallKind::Close => return self.close_file().await,
            CallKind::Unlink if !self.workload.has_sole_writer => {
                let result = client.unlink(self.draw_path()).await;
                return self.check_name_error(client, result.err());
            }
            _ => FileOperation::Read {
                offset: self.draw_offset(),
                length: 2 * self.draw_length(),
                data: Vec::new(),
            },
        };
        self.make_call(client, operation).await;
    }

    fn draw_poll_limit(&mut self) -> u32 {
        let may_cancel = self.workload.cancels_calls && self.node != FINAL_NODE;
        if may_cancel && self.random.draw_one_in(16) { self.random.u32(..6) } else { u32::MAX }
    }

    fn draw_path(&mut self) -> String {
        self.workload.paths[self.random.usize(..self.workload.paths.len())].clone()
    }

    fn draw_offset(&mut self) -> u64 {
        let center = match &self.open_file {
            Some(open_file) if self.random.draw_one_in(4) => open_file.file.get_size(),
            _ => self.random.u64(..self.workload.unit_count) * STRIPE_UNIT_BYTES,
        };
        let window_bytes = self.workload.window_bytes;
        (center + self.random.u64(..window_bytes)).saturating_sub(window_bytes / 2)
    }

    fn draw_length(&mut self) -> u64 {
        if self.random.bool() {
            self.random.u64(1..=self.workload.window_bytes)
        } else {
            self.random.draw_log_uniform(1, self.workload.window_bytes)
        }
    }

    fn draw_lock_request(&mut self, owner: u64) -> LockRequest {
        let mut request =
            create_unlock(self.random.draw_from(&[LockClass::Flock, LockClass::Range]), owner);
        request.mode =
            self.random.draw_from(&[None, Some(LockMode::Shared), Some(LockMode::Exclusive)]);
        if request.class == LockClass::Range && self.random.bool() {
            request.start = self.random.u64(..4);
            request.end = self.random.u64(request.start..4);
        }
        request
    }

    fn check_name_error(&self, client: &Client, error: Option<Error>) {
        let error = error.filter(|it| *it != Errno::ENOSPC || !self.history.has_filled_shard.get());
        if let Some(error) =
            error.filter(|error| *error != Errno::ENOENT && *error != Errno::EEXIST)
        {
            self.history.check_error(self.node, client.get_timeout().is_some(), &error);
        }
    }

    async fn open_random_file(&mut self, client: &Client) {
        let client = client.with_timeout(self.random.draw_from(&self.workload.timeouts));
        let path = self.draw_path();
        let is_writable =
            !self.random.draw_one_in(4) && (self.node == 0 || !self.workload.has_sole_writer);
        let result =
            limit_polls(self.draw_poll_limit(), self.open_path(&client, &path, is_writable)).await;
        self.check_name_error(&client, result.err());
    }

    /// Creates a missing file if `is_writable`.
    pub(super) async fn open_path(
        &mut self,
        client: &Client,
        path: &str,
        is_writable: bool,
    ) -> Result<(), Error> {
        let options = if is_writable { OpenOptions::READ_WRITE } else { OpenOptions::READ };
        let file = match client.open(path, options).await {
            Err(error) if error == Errno::ENOENT && is_writable => {
                self.history.record_create(self.node, client.create_and_open(path, 0o666)).await?
            }
            result => result?,
        };
        let handle = Handle {
            node: self.node,
            number: self.history.advance_time(),
            inode: file.get_handle().inode,
            has_timeout: client.get_timeout().is_some(),
        };
        if is_writable {
            self.history.record_writable_open(handle);
        }
        self.open_file = Some(OpenFile { file, handle, is_writable, next_read_offset: 0 });
        Ok(())
    }

    /// Returns `operation` with its output, if it succeeded.
    pub(super) async fn make_call(
        &mut self,
        client: &Client,
        operation: FileOperation,
    ) -> Option<FileOperation> {
        let poll_limit = self.draw_poll_limit();
        let OpenFile { file, handle, .. } = self.open_file.as_ref().expect("a file is open");
        // A stat uses `client`, and is judged by the timeout of `handle`.
        let client = &client.with_timeout(client.get_timeout().filter(|_| handle.has_timeout));
        let index = self.history.start_call(*handle, operation.clone());
        let record_time = |time| self.history.record_modify_time(handle.inode, index, time);
        let result =
            limit_polls(poll_limit, execute_operation(client, file, operation, record_time)).await;
        self.history.end_call(*handle, index, result.clone());
        result.ok()
    }

    pub(super) async fn close_file(&mut self) {
        let Some(OpenFile { file, handle, .. }) = self.open_file.take() else { return };
        let unlocks = [LockClass::Flock, LockClass::Range]
            .map(|class| FileOperation::SetLock(create_unlock(class, handle.number)));
        let operations = unlocks.into_iter().chain([FileOperation::Sync]);
        let calls: Vec<_> = operations
            .map(|operation| (self.history.start_call(handle, operation.clone()), operation))
            .collect();
        let result = limit_polls(self.draw_poll_limit(), file.close()).await;
        for (index, operation) in calls {
            self.history.end_call(handle, index, result.clone().map(|()| operation));
        }
    }
}

/// Drops `call` once it has been polled `poll_limit` times.
async fn limit_polls<T>(
    mut poll_limit: u32,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let mut call = std::pin::pin!(call);
    std::future::poll_fn(|context| {
        if poll_limit == 0 {
            return Err(Error::OutcomeUnknown {
                server: MetadataServerId(0),
                shard: ShardId(0),
                cause: Cause::Closed,
            })
            .into();
        }
        poll_limit -= 1;
        call.as_mut().poll(context)
    })
    .await
}

fn create_unlock(class: LockClass, owner: u64) -> LockRequest {
    LockRequest { class, owner, pid: 1, start: 0, end: u64::MAX, mode: None }
}

async fn execute_operation(
    client: &Client,
    file: &File,
    mut operation: FileOperation,
    record_modify_time: impl FnOnce(Timestamp),
) -> Result<FileOperation, Error> {
    match &mut operation {
        FileOperation::Write { offset, data } => file.write_at(*offset, data).await?,
        FileOperation::Append { offset, data } => *offset = Some(file.append(data).await?),
        FileOperation::Truncate { size } => file.truncate(*size).await?,
        FileOperation::Punch { range } => file.punch_hole(range.clone()).await?,
        FileOperation::Read { offset, length, data } => {
            *data = file.read_at(*offset, *length as usize).await?.into()
        }
        FileOperation::GetSize { size } => {
            let attributes = client.get_attributes_of(Node::File(file.get_handle())).await?;
            record_modify_time(attributes.modify_time);
            *size = attributes.size;
        }
        FileOperation::Sync => file.sync().await?,
        FileOperation::SetLock(request) => match file.set_lock(*request).await {
            Err(error) if error == Errno::EAGAIN => {
                return Ok(FileOperation::LockConflict(*request));
            }
            result => result?,
        },
        FileOperation::LockConflict(_) | FileOperation::UnresponsivePeriod => {
            unreachable!("{operation:?} is not a call")
        }
    }
    Ok(operation)
}
