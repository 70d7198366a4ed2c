//! Runs the state machine of one open file, and lets requests wait for its outcomes.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{FileAttr, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use varve_client::{Client, File, PageLease};
use varve_proto::Errno;

use super::MountContext;
use super::inode_state::{
    Action, Call, ClosedState, InodeState, LockedRequest, Milliseconds, Outcome, Sequence,
};

#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct FileState {
    pub(super) inode: InodeState,
    /// The latest that were read. The mount's own requests get them.
    #[serde(skip)]
    pub(super) attributes: Option<FileAttr>,
    /// That of the latest reply.
    #[serde(skip)]
    pub(super) modify_time: Option<std::time::SystemTime>,
    #[serde(skip)]
    pub(super) writable_files: Vec<Weak<File>>,
    /// That of a running truncation, which may have no handle.
    #[serde(skip)]
    pub(super) truncating_client: Option<Client>,
    /// By thread ID, the size of the latest truncation through a handle.
    pub(super) truncation_sizes: FxHashMap<u32, u64>,
    /// With the file that was opened for it. Each running write-back has a clone.
    #[serde(skip)]
    pub(super) lease: Option<(Arc<PageLease>, Option<Arc<File>>)>,
    /// `MountContext::mapping_token`, while the file is mapped.
    #[serde(skip)]
    mapping_token: Option<Arc<()>>,
    /// The count of failed write-backs, and the latest error.
    pub(super) write_back_failures: Option<(u64, Errno)>,
    /// Those of the requests that may wait while the kernel holds the file's lock, oldest first.
    #[serde(skip)]
    change_start_times: Vec<Instant>,
    pub(super) has_had_write: bool,
    /// Those that may change the kernel's state.
    #[serde(skip)]
    pub(super) running_action_count: usize,
    #[serde(skip)]
    pub(super) read_pacing: super::read_pacing::ReadPacing,
    pub(super) reading_threads: super::reading_threads::ReadingThreads,
    #[serde(skip)]
    timer_deadline: Option<Milliseconds>,
}

pub(crate) struct CachedFile {
    pub(super) number: INodeNo,
    pub(super) context: Arc<MountContext>,
    pub(super) state: Mutex<FileState>,
    outcome_signal: Notify,
    pub(super) is_refreshing: AtomicBool,
    /// That of the latest WRITE whose reply has woken its caller.
    pub(super) sent_write_sequence: AtomicU64,
}

/// A call or READ of the state machine, which ends when this is dropped.
pub(crate) struct RunningCall {
    file: Arc<CachedFile>,
    pub(super) id: Sequence,
    /// The state machine has forgotten it.
    is_finished: bool,
}

impl Drop for RunningCall {
    fn drop(&mut self) {
        if !self.is_finished {
            self.file.update(|state| state.inode.drop_call(self.id));
        }
    }
}

impl RunningCall {
    pub(super) fn try_take_outcome(&self) -> Option<Outcome> {
        self.file.state.lock().inode.take_outcome(self.id)
    }

    pub(super) async fn wait_for_outcome(&self) -> Result<Outcome, Errno> {
        let mut signal = None;
        loop {
            match self.try_take_outcome() {
                Some(Outcome::Fail(errno)) => return Err(errno),
                Some(outcome) => return Ok(outcome),
                None => {
                    if let Some(signal) = signal.replace(self.file.outcome_signal.notified()) {
                        signal.await;
                    }
                }
            }
        }
    }

    /// For a call that ends with its outcome.
    pub(super) async fn finish(mut self) -> Result<Outcome, Errno> {
        let result = self.wait_for_outcome().await;
        self.is_finished = true;
        result
    }

    /// The caller must end it in the state machine.
    pub(super) fn into_id(mut self) -> Sequence {
        self.is_finished = true;
        self.id
    }
}

/// A request that may wait while the kernel holds the file's lock. It must be dropped before the reply.
pub(crate) struct RunningChange {
    pub(super) file: Arc<CachedFile>,
    pub(super) start_time: Instant,
    /// False if the kernel may hold no lock.
    is_locked: bool,
}

impl Drop for RunningChange {
    fn drop(&mut self) {
        self.file.update(|state| {
            let times = &mut state.change_start_times;
            times.remove(times.iter().position(|it| *it == self.start_time).expect("it was added"));
            if self.is_locked {
                state.truncating_client = None;
                state.inode.end_locked_request();
            }
        });
    }
}

impl CachedFile {
    pub(super) fn new(number: INodeNo, context: Arc<MountContext>, closed: ClosedState) -> Self {
        let state = FileState {
            inode: InodeState::new(closed),
            attributes: None,
            modify_time: None,
            writable_files: Vec::new(),
            truncating_client: None,
            truncation_sizes: FxHashMap::default(),
            lease: None,
            mapping_token: None,
            write_back_failures: None,
            change_start_times: Vec::new(),
            has_had_write: false,
            running_action_count: 0,
            read_pacing: Default::default(),
            reading_threads: Default::default(),
            timer_deadline: None,
        };
        Self {
            number,
            context,
            state: Mutex::new(state),
            outcome_signal: Notify::new(),
            is_refreshing: false.into(),
            sent_write_sequence: 0.into(),
        }
    }

    /// Applies the events of `change`, and starts the actions that follow from them.
    pub(super) fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut FileState) -> T) -> T {
        let mut state = self.state.lock();
        state.inode.set_time(self.context.convert_time(Instant::now()));
        if state.lease.as_ref().is_some_and(|(lease, _)| !lease.is_valid()) {
            state.inode.record_lost_lease();
        }
        let result = change(&mut state);
        let mut output = state.inode.advance();
        if state.inode.is_mapped() != state.mapping_token.is_some() {
            state.mapping_token =
                state.inode.is_mapped().then(|| self.context.mapping_token.clone());
        }
        // These two must precede the outcomes and all later actions.
        output.actions.retain(|action| {
            match action {
                Action::DiscardReplies => {
                    self.context.notifier.discard_pending_attributes(self.number)
                }
                Action::ReleaseLease => state.lease = None,
                _ => return true,
            }
            false
        });
        state.running_action_count += output.actions.iter().filter(|it| it.uses_kernel()).count();
        let deadline =
            output.deadline.filter(|it| state.timer_deadline.is_none_or(|earlier| *it < earlier));
        state.timer_deadline = deadline.or(state.timer_deadline);
        drop(state);
        if output.has_new_outcome {
            self.outcome_signal.notify_waiters();
        }
        deadline.inspect(|deadline| self.start_timer(*deadline));
        output.actions.into_iter().for_each(|action| self.start_action(action));
        result
    }

    fn start_timer(self: &Arc<Self>, deadline: Milliseconds) {
        let (file, time) =
            (Arc::downgrade(self), self.context.start_time + Duration::from_millis(deadline));
        self.context.runtime.spawn(async move {
            tokio::time::sleep_until(time.into()).await;
            if let Some(file) = file.upgrade() {
                file.update(|state| state.timer_deadline.take_if(|it| *it == deadline));
            }
        });
    }

    pub(super) fn wrap_call(self: &Arc<Self>, id: Sequence) -> RunningCall {
        RunningCall { file: self.clone(), id, is_finished: false }
    }

    pub(super) fn begin_call(self: &Arc<Self>, call: Call) -> RunningCall {
        self.wrap_call(self.update(|state| state.inode.begin_call(call)))
    }

    /// Precedes a request that `begin` reports to the state machine, if it `is_locked`.
    pub(super) fn begin_request<T>(
        self: &Arc<Self>,
        is_locked: bool,
        begin: impl FnOnce(&mut FileState) -> T,
    ) -> (RunningChange, T) {
        let start_time = Instant::now();
        let result = self.update(|state| {
            state.change_start_times.push(start_time);
            begin(state)
        });
        (RunningChange { file: self.clone(), start_time, is_locked }, result)
    }

    /// Precedes a request under the file's lock that is no write or truncation.
    pub(crate) fn begin_change(self: &Arc<Self>) -> RunningChange {
        self.begin_request(true, |state| state.inode.begin_locked_request(LockedRequest::Other)).0
    }

    pub(crate) fn get_change_start_time(&self) -> Option<Instant> {
        self.state.lock().change_start_times.first().copied()
    }

    /// Notes a request of `thread_id` that is no READ, so that it has applied its earlier replies.
    pub(crate) fn record_request(self: &Arc<Self>, thread_id: u32) {
        self.update(|state| state.inode.record_thread_request(thread_id));
    }
}
