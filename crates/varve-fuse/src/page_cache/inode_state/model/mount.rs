//! Connects the state machine to the models, as `CachedFile` connects it to the kernel and the client.

use std::ops::Range;

use varve_proto::{ContentState, Errno};

use super::super::{
    ALL_PAGES, Action, Call, ClosedState, Continuation, FileStatus, HandleKind, InodeState,
    KernelStatus, LockedRequest, Milliseconds, NewAttributes, Outcome, Purpose, Sequence,
};
use super::cluster::{Change, FileVersion, INITIAL_BYTES, create_permissions, publish_change};
use super::kernel::{self, Attributes, PAGE_BYTES};
use super::scheduler::{choose_number, pause, take_step, wait_for, wait_until};
use super::{Options, World, with_world};

const SERIALIZATION_PERIOD: u64 = 16;

pub(super) struct Mount {
    pub(super) state: InodeState,
    pub(super) deadline: Option<Milliseconds>,
    /// That of the latest WRITE whose reply has been sent.
    sent_write_sequence: Sequence,
}

impl Mount {
    pub(super) fn new(options: Options) -> Self {
        let size = INITIAL_BYTES.len() as u64;
        let attributes = Some((size, create_permissions(0)));
        let mut state = InodeState::new(ClosedState {
            attributes,
            max_size: Some(size),
            ..ClosedState::default()
        });
        let (is_cached, dirties_pages) = (!options.is_mapped, options.is_mapped);
        state.count_handle(
            HandleKind { is_readable: true, is_writable: true, is_cached, dirties_pages },
            1,
        );
        state.record_writable_open();
        // A first READ that arrives while the size is lowered may fail.
        state.lease.is_mapped = options.is_mapped && !options.has_long_stalls;
        state.pages.has_had_read = state.lease.is_mapped;
        Self { state, deadline: None, sent_write_sequence: 0 }
    }
}

impl World {
    pub(super) fn update_mount<T>(&mut self, change: impl FnOnce(&mut InodeState) -> T) -> T {
        let state = &mut self.mount.state;
        if self.scheduler.random.u64(..SERIALIZATION_PERIOD) == 0 {
            *state = postcard::from_bytes(&postcard::to_stdvec(state).unwrap()).unwrap();
        }
        state.set_time(self.scheduler.nanoseconds);
        let result = change(state);
        let output = state.advance();
        (self.mount.deadline, self.scheduler.has_progress) = (output.deadline, true);
        for action in output.actions {
            self.record_event(format_args!("{action:?}"));
            match action {
                Action::DiscardReplies => self.kernel.version += 1,
                Action::ReleaseLease => self.cluster.own_lease = None,
                action => self.scheduler.spawn_task(perform_action(action)),
            }
        }
        result
    }

    pub(super) fn check_size_bounds(&self) {
        let (size, bounds) = (self.kernel.size, &self.mount.state.size);
        assert!(
            (bounds.min..=bounds.get_upper_bound()).contains(&size),
            "the size {size} is outside {bounds:?}"
        );
    }
}

async fn update<T>(change: impl FnOnce(&mut InodeState) -> T) -> T {
    take_step(|world| world.update_mount(change)).await
}

async fn wait_for_outcome(id: Sequence) -> Result<Outcome, Errno> {
    let outcome = wait_for(|world| world.mount.state.take_outcome(id)).await;
    with_world(|world| world.record_event(format_args!("{outcome:?}")));
    if let Outcome::Fail(errno) = outcome { Err(errno) } else { Ok(outcome) }
}

async fn run_call(call: Call) -> Result<Outcome, Errno> {
    let id = take_step(|world| {
        world.record_event(format_args!("{call:?}"));
        world.update_mount(|state| state.begin_call(call))
    });
    wait_for_outcome(id.await).await
}

fn convert_attributes(new: NewAttributes) -> Attributes {
    Attributes { size: new.size, uid: new.permissions.uid, marker: new.marker }
}

async fn read_kernel_status() -> Option<KernelStatus> {
    let size = take_step(|world| world.kernel.size).await;
    let status = take_step(|world| KernelStatus { size, marker: world.kernel.marker }).await;
    with_world(|world| {
        world.record_event(format_args!("{status:?}"));
        world.options.is_reachable.then_some(status)
    })
}

async fn perform_action(action: Action) {
    let is_reachable = with_world(|world| world.options.is_reachable);
    match action {
        Action::DiscardReplies | Action::ReleaseLease => {
            unreachable!("`update_mount` performs {action:?}")
        }
        Action::FetchAttributes => {
            let status = fetch_status().await.0;
            update(|state| state.record_attributes(Ok(status))).await
        }
        Action::InvalidatePages { id, ranges, is_verified } => {
            for range in ranges.clone() {
                take_step(|world| world.kernel.version += 1).await;
                // The kernel does not report a failure.
                if !is_verified || choose_number(8) > 0 {
                    kernel::invalidate_pages(range).await;
                }
            }
            let has_pages =
                take_step(|world| ranges.iter().any(|it| world.kernel.has_pages(it))).await;
            update(|state| state.record_invalidation(id, !(is_verified && has_pages))).await
        }
        Action::WaitForReaders => {
            for (thread_id, index) in take_step(|world| world.kernel.found_pages.clone()).await {
                wait_until(|world| world.kernel.found_pages.get(&thread_id) != Some(&index)).await;
            }
            update(InodeState::record_reader_wait).await
        }
        Action::RaiseSize { id, size } => {
            kernel::store_last_byte(size).await;
            update(|state| state.record_raise(id, Ok(()))).await
        }
        Action::RequestAttributes { id } => {
            let answer = async {
                let attributes = update(|state| state.answer_statx(id)).await;
                attributes.map(convert_attributes)
            };
            if is_reachable {
                kernel::request_attributes(answer).await;
            }
            let status = read_kernel_status().await;
            update(|state| state.record_statx(id, Ok(status))).await
        }
        Action::ReadStatus { id, writer } => {
            let writer =
                take_step(|world| writer.filter(|(_, it)| world.mount.sent_write_sequence >= *it))
                    .await;
            if let Some((thread_id, sequence)) = writer {
                // A thread that has returned or has sent a request sleeps or uses CPU time.
                wait_until(|World { kernel, mount, .. }| {
                    kernel.is_asleep(thread_id)
                        || mount.state.lock.request_sequence > sequence
                        || kernel.lock_holder_id != Some(thread_id)
                })
                .await;
            }
            let status = read_kernel_status().await;
            update(|state| state.record_status(id, Ok(status), writer.is_some())).await
        }
        Action::WaitForLock { id } => {
            kernel::lock_inode().await;
            kernel::unlock_inode().await;
            update(|state| state.record_lock_wait(id)).await
        }
        Action::HoldLock => {
            if is_reachable {
                update(InodeState::record_queued_hold).await;
                kernel::lock_inode().await;
                update(|state| state.begin_locked_request(LockedRequest::Other)).await;
                while with_world(|world| world.mount.state.has_excess_size())
                    && refresh_state(Purpose::Use).await.is_ok()
                {}
                update(InodeState::end_locked_request).await;
                kernel::unlock_inode().await;
            }
            update(|state| state.record_lock_hold(is_reachable)).await
        }
        Action::AcquireLease => {
            wait_until(World::try_access_file).await;
            with_world(|world| {
                // `record_lease` may release it at once.
                world.cluster.own_lease = Some(0);
                let id = world.update_mount(|state| state.record_lease(Ok(())));
                world.cluster.own_lease.iter_mut().for_each(|lease| *lease = id);
            })
        }
        Action::PublishLease { id } => update(|state| state.record_publication(id, Ok(()))).await,
    }
}

async fn fetch_status() -> (FileStatus, Sequence) {
    let sequence = take_step(|world| world.scheduler.nanoseconds).await;
    (take_step(|world| world.cluster.get_status()).await, sequence)
}

pub(super) async fn refresh_state(purpose: Purpose) -> Result<(FileStatus, Sequence), Errno> {
    let (status, sequence) = fetch_status().await;
    run_call(Call::Refresh { purpose, status, sequence }).await.map(|_| (status, sequence))
}

/// Returns false if the write that gave the version `index` needs a refresh.
pub(super) async fn try_apply_extension(index: usize) -> bool {
    let id = take_step(|world| {
        let size = world.cluster.find_min_size(index)?;
        world.record_event(format_args!("extension to {size}"));
        world.update_mount(|state| state.begin_extension(size))
    });
    let Some(id) = id.await else { return false };
    wait_for_outcome(id).await == Ok(Outcome::Proceed)
}

/// Without a `purpose`, it is a LOOKUP.
pub(super) async fn get_attributes(purpose: Option<Purpose>) -> Option<Attributes> {
    take_step(|world| {
        let thread_id = world.scheduler.get_task_id();
        world.update_mount(|state| state.record_thread_request(thread_id))
    })
    .await;
    let (FileStatus { size, permissions, .. }, sequence) = match purpose {
        Some(purpose) => refresh_state(purpose).await.ok()?,
        None => fetch_status().await,
    };
    let outcome =
        run_call(Call::Attributes { size, is_shown: purpose.is_some(), permissions, sequence })
            .await;
    let Ok(Outcome::Attributes { size, .. }) = outcome else { panic!("{outcome:?}") };
    Some(Attributes { size, uid: permissions.uid, marker: 0 })
}

pub(super) async fn read_pages(range: Range<u64>) -> Option<Vec<u8>> {
    let id =
        update(|state| state.begin_read(range.clone(), range.end - range.start > PAGE_BYTES)).await;
    let (mut outcome, mut bytes) = (wait_for_outcome(id).await.ok()?, Vec::new());
    while outcome == Outcome::Fetch {
        let contents = take_step(|world| world.cluster.get_status().contents).await;
        update(|state| state.begin_fetch(id, contents)).await;
        pause().await;
        let is_repeated = |world: &World| world.mount.state.outcomes.iter().any(|it| it.0 == id);
        wait_until(|world| is_repeated(world) || world.try_access_file()).await;
        if with_world(|world| !is_repeated(world)) {
            let read_bytes = |world: &mut World| {
                Vec::from_iter(
                    range
                        .clone()
                        .map_while(|it| world.cluster.stored.bytes.get(it as usize).copied()),
                )
            };
            bytes = with_world(read_bytes);
            take_step(|world| {
                let size = world
                    .cluster
                    .own_lease
                    .filter(|_| world.options.is_mapped)
                    .map(|_| world.cluster.get_status().size);
                world.update_mount(|state| {
                    state.end_fetch(id, range.start + bytes.len() as u64, size)
                })
            })
            .await;
        }
        outcome = wait_for_outcome(id).await.ok()?;
    }
    Some(bytes)
}

/// Returns the index of the change, unless the request fails. With `may_continue`, an append keeps the lease.
pub(super) async fn write_bytes(
    range: Range<u64>,
    is_append: bool,
    may_continue: bool,
) -> Option<usize> {
    let thread_id = take_step(|world| world.scheduler.get_task_id()).await;
    let (sequence, exclusion_id) = update(|state| {
        let (sequence, continuation) =
            state.begin_locked_request(LockedRequest::Write { thread_id, offset: range.start });
        let may_append = continuation.is_some() || state.may_be_kernel_size(range.start);
        assert!(may_append || !is_append, "an append at {} is not recognized", range.start);
        let end = if may_append { u64::MAX } else { range.end.next_multiple_of(PAGE_BYTES) };
        let range = range.start / PAGE_BYTES * PAGE_BYTES..end;
        (sequence, state.begin_call(Call::Exclusion { range, is_outside_kernel: false }))
    })
    .await;
    wait_for_outcome(exclusion_id).await.expect("an exclusion cannot fail");
    let keeps_lease = is_append && may_continue;
    if keeps_lease {
        run_call(Call::Lease).await.expect("no acquisition fails");
    }
    wait_until(World::try_access_file).await;
    let change = Change::Write {
        offset: (!is_append).then_some(range.start),
        length: range.end - range.start,
    };
    let (index, size) =
        with_world(|world| (world.apply_change(change), world.cluster.get_status().size));
    let continuation =
        Continuation { thread_id, offset: range.end, start_offset: 0, file_size: None };
    update(|state| {
        state.drop_call(exclusion_id);
        state.set_continuation(keeps_lease.then_some(continuation), keeps_lease);
    })
    .await;
    let finish_write = async {
        if is_append && size != range.end {
            refresh_state(Purpose::Use).await?;
        }
        publish_change().await;
        run_call(Call::Write { end: range.end, thread_id, may_continue }).await
    };
    let result = finish_write.await;
    update(InodeState::end_locked_request).await;
    take_step(|world| world.mount.sent_write_sequence = sequence).await;
    result.ok().map(|_| index)
}

/// Returns the index of the change, unless it is refused.
pub(super) async fn allocate_range(end: u64) -> Option<usize> {
    let thread_id = take_step(|world| world.scheduler.get_task_id()).await;
    let (sequence, exclusion_id) = update(|state| {
        let (sequence, _) = state.begin_locked_request(LockedRequest::Allocation);
        (sequence, state.begin_call(Call::Exclusion { range: ALL_PAGES, is_outside_kernel: false }))
    })
    .await;
    if run_call(Call::Truncation).await.is_err() {
        let is_shortened = |files: &[FileVersion]| files[1].bytes.len() < files[0].bytes.len();
        let has_truncation = with_world(|world| world.cluster.history.windows(2).any(is_shortened));
        assert!(has_truncation, "an allocation was refused");
        update(|state| state.drop_call(exclusion_id)).await;
        update(InodeState::end_locked_request).await;
        return None;
    }
    wait_for_outcome(exclusion_id).await.expect("an exclusion cannot fail");
    wait_until(World::try_access_file).await;
    let index = with_world(|world| world.apply_change(Change::Allocate(end)));
    update(|state| state.drop_call(exclusion_id)).await;
    publish_change().await;
    let result = run_call(Call::Write { end, thread_id, may_continue: false }).await;
    update(InodeState::end_locked_request).await;
    take_step(|world| world.mount.sent_write_sequence = sequence).await;
    result.expect("the reply to a write cannot fail");
    Some(index)
}

/// Returns the reply to the SETATTR that makes `change`, and the index of that unless it is refused.
pub(super) async fn set_attributes(change: Change) -> (Option<Attributes>, Option<usize>) {
    let is_truncation = matches!(change, Change::Truncate(_));
    let request = if is_truncation { LockedRequest::Truncation } else { LockedRequest::Other };
    update(|state| state.begin_locked_request(request)).await;
    if is_truncation {
        if run_call(Call::Truncation).await.is_err() {
            update(InodeState::end_locked_request).await;
            return (None, None);
        }
        let id = update(|state| {
            state.begin_call(Call::Exclusion { range: 0..0, is_outside_kernel: false })
        })
        .await;
        wait_for_outcome(id).await.expect("an exclusion cannot fail");
        update(|state| state.drop_call(id)).await;
    }
    pause().await;
    wait_until(|world| !is_truncation || world.try_access_file()).await;
    let (index, thread_id) =
        with_world(|world| (world.apply_change(change), world.scheduler.get_task_id()));
    if is_truncation {
        publish_change().await;
    }
    let mut outcome = Ok(Outcome::Fetch);
    while outcome == Ok(Outcome::Fetch) {
        let (status, sequence) = fetch_status().await;
        let status = FileStatus { contents: ContentState::Volatile, ..status };
        let FileStatus { size, permissions, .. } = status;
        let call = match is_truncation {
            true => Call::Refresh { purpose: Purpose::Truncation(thread_id), status, sequence },
            false => Call::Change { size, permissions, sequence, thread_id, may_repeat: true },
        };
        outcome = run_call(call).await;
    }
    update(InodeState::end_locked_request).await;
    (
        if let Ok(Outcome::Change(new)) = outcome { Some(convert_attributes(new)) } else { None },
        Some(index),
    )
}
