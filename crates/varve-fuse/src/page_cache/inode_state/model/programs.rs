//! The system calls of this node's threads, and the checks of their results.

use super::super::Purpose;
use super::cluster::{Change, FileVersion, make_foreign_change};
use super::kernel::{self, MAX_FILE_BYTES, PAGE_BYTES};
use super::scheduler::{choose_number, pause, take_step, wait_until};
use super::{World, mount, with_world};

const MAX_CALL_COUNT: u64 = 5;
const BUSY_MILLISECONDS: u64 = 10_000;

impl World {
    /// Asserts that the file has `matched` an observation at some time since the change `start_index`.
    fn check_observation(
        &mut self,
        start_index: usize,
        what: std::fmt::Arguments,
        matches: impl Fn(&FileVersion) -> bool,
    ) {
        self.record_event(what);
        let versions = &self.cluster.history[start_index..];
        assert!(versions.iter().any(matches), "{what}, but the file was {versions:?}");
    }

    /// Returns whether the file has been shorter than `end` since the change `index`.
    fn is_overtaken(&self, index: usize, end: u64) -> bool {
        self.cluster.history[index..].iter().any(|file| (file.bytes.len() as u64) < end)
    }

    fn check_failure(&self) {
        assert!(self.options.has_long_stalls || !self.options.is_reachable, "a call has failed");
    }
}

/// Without `sends_request`, the call may miss a running change that precedes a returned one.
async fn begin_call(sends_request: bool) -> usize {
    take_step(|world| {
        let running_indexes = world.cluster.running_indexes.iter().filter(|_| !sends_request);
        running_indexes.map(|index| index - 1).fold(world.cluster.returned_index, usize::min)
    })
    .await
}

/// Without `sends_request`, it is a `sendfile` or a load from a mapping.
async fn read_byte(sends_request: bool) {
    let start_index = begin_call(sends_request).await;
    let offset = with_world(|world| world.kernel.size + 1).saturating_sub(choose_number(5));
    if sends_request
        && kernel::request_attributes(mount::get_attributes(Some(Purpose::Use))).await.is_none()
    {
        return with_world(|world| world.check_failure());
    }
    let (mut page_index, is_mapped) = (None, with_world(|world| world.options.is_mapped));
    if take_step(|world| offset < world.kernel.size).await {
        let Some(index) = kernel::get_page(offset / PAGE_BYTES).await else {
            return with_world(|world| world.check_failure());
        };
        if !is_mapped {
            with_world(|world| {
                world.kernel.found_pages.insert(world.scheduler.get_task_id(), index)
            });
            take_step(|world| world.kernel.found_pages.remove(&world.scheduler.get_task_id()))
                .await;
        }
        page_index = with_world(|world| (offset < world.kernel.size).then_some(index));
    }
    if !is_mapped {
        pause().await;
    }
    with_world(|world| {
        let byte =
            page_index.map(|index| world.kernel.pages[index].bytes[(offset % PAGE_BYTES) as usize]);
        world.check_observation(start_index, format_args!("byte {offset} is {byte:?}"), |file| {
            file.bytes.get(offset as usize).copied() == byte
        })
    });
}

async fn store_byte() {
    let offset = choose_number(4);
    if take_step(|world| offset >= world.kernel.size).await {
        return;
    }
    let Some(index) = kernel::get_page(offset / PAGE_BYTES).await else {
        return with_world(|world| world.check_failure());
    };
    with_world(|world| {
        if offset < world.kernel.size.min(world.cluster.get_status().size) {
            let change_index =
                world.cluster.record_change(Change::Write { offset: Some(offset), length: 1 });
            let page = &mut world.kernel.pages[index];
            (page.bytes[(offset % PAGE_BYTES) as usize], page.is_dirty) =
                (change_index as u8 + 1, true);
            world.record_event(format_args!("store {change_index} to byte {offset}"));
        }
    });
    take_step(|world| {
        if !world.kernel.blocks_write_back
            && world.scheduler.random.bool()
            && world.kernel.find_page(offset / PAGE_BYTES) == Some(index)
        {
            world.write_page_back(offset / PAGE_BYTES, index);
        }
    })
    .await;
}

async fn seek_to_end() {
    let start_index = begin_call(true).await;
    kernel::lock_inode().await;
    let reply = kernel::request_attributes(mount::get_attributes(Some(Purpose::Use))).await;
    take_step(|world| match (reply, world.kernel.size as usize) {
        (None, _) => world.check_failure(),
        _ if !world.options.is_reachable => {}
        (_, size) => {
            world.check_observation(start_index, format_args!("the end is {size}"), |it| {
                it.bytes.len() == size
            })
        }
    })
    .await;
    kernel::unlock_inode().await;
}

/// `fchmod` checks the kernel's owner without a request.
async fn check_owner() {
    let start_index = begin_call(false).await;
    with_world(|world| {
        let uid = world.kernel.uid;
        // A change holds the lock under which the check is made.
        if world.options.is_reachable
            && world.mount.state.size.pending.is_none()
            && !world.mount.state.lock.has_request()
            && !(world.options.has_allocations && world.mount.state.lock.is_hold_queued())
        {
            world.check_observation(start_index, format_args!("the owner is {uid}"), |it| {
                it.uid == uid
            });
        }
    })
}

/// Applies the reply to the change `index`, which has extended the file to at least `end`.
async fn raise_size(index: usize, end: u64) {
    pause().await;
    wait_until(|world| {
        world.options.has_unordered_raises
            || !world.is_overtaken(index, end)
            || world.kernel.found_pages.is_empty()
    })
    .await;
    with_world(|world| {
        world.has_late_write |= end > world.mount.state.size.get_zeroing_start();
        world.kernel.raise_size(end)
    });
}

async fn allocate_range(end: u64) {
    kernel::lock_inode().await;
    take_step(|world| world.kernel.is_truncating = true).await;
    let index = mount::allocate_range(end).await;
    if let Some(index) = index {
        raise_size(index, end).await;
    }
    take_step(|world| world.kernel.is_truncating = false).await;
    kernel::unlock_inode().await;
    index.inspect(|index| with_world(|world| world.cluster.record_return(*index)));
}

async fn write_bytes(offset: Option<u64>, length: u64) {
    kernel::lock_inode().await;
    let start = take_step(|world| offset.unwrap_or(world.kernel.size)).await;
    let request_count = 1 + choose_number(2);
    kernel::invalidate_pages(start..start + request_count * length).await;
    let (mut end, mut last_index) = (start, 0);
    for number in 1..=request_count {
        let may_continue = number < request_count || choose_number(2) == 0;
        let Some(index) =
            mount::write_bytes(end..end + length, offset.is_none(), may_continue).await
        else {
            with_world(|world| world.check_failure());
            break;
        };
        (end, last_index) = (end + length, index);
    }
    if end > start {
        if with_world(|world| world.kernel.invalidates_after_write) {
            kernel::invalidate_pages(start..end).await;
        }
        raise_size(last_index, end).await;
    }
    kernel::unlock_inode().await;
    with_world(|world| {
        let sizes = world.cluster.history[last_index..].iter().map(|file| file.bytes.len() as u64);
        assert!(
            offset.is_some() || end == start || Some(world.kernel.size) >= sizes.min(),
            "an append is beyond the size"
        );
        world.cluster.record_return(last_index)
    });
}

async fn change_attributes(change: Change) {
    kernel::lock_inode().await;
    let is_truncation = matches!(change, Change::Truncate(_));
    take_step(|world| {
        (world.kernel.is_truncating, world.kernel.blocks_write_back) =
            (is_truncation, is_truncation)
    })
    .await;
    let (reply, index) = mount::set_attributes(change).await;
    let new_size = take_step(|world| {
        world.kernel.blocks_write_back = false;
        reply.filter(|attributes| world.kernel.set_attributes(*attributes)).map(|it| it.size)
    });
    if let Some(size) = new_size.await {
        kernel::truncate_pages(size).await;
        kernel::invalidate_pages(0..MAX_FILE_BYTES).await;
    }
    take_step(|world| world.kernel.is_truncating = false).await;
    kernel::unlock_inode().await;
    with_world(|world| match (reply, index) {
        (Some(_), Some(index)) if is_truncation => world.cluster.record_return(index),
        (Some(_), _) => {}
        (None, None) => assert!(world.has_late_write, "a truncation was refused"),
        (None, Some(_)) => world.check_failure(),
    });
}

async fn run_reader() {
    for _ in 0..=choose_number(3 * MAX_CALL_COUNT) {
        match (choose_number(10), with_world(|world| world.options.is_mapped)) {
            (0..3, true) => store_byte().await,
            (0..3, false) => read_byte(true).await,
            (3..6, _) => read_byte(false).await,
            (6, _) => seek_to_end().await,
            (7, _) => check_owner().await,
            (kind, _) => {
                let purpose = (kind == 8).then_some(Purpose::Status);
                kernel::request_attributes(mount::get_attributes(purpose)).await;
            }
        }
    }
    kernel::exit_thread();
}

async fn run_writer() {
    for _ in 0..=choose_number(MAX_CALL_COUNT) {
        if with_world(|world| world.options.has_allocations) && choose_number(2) == 0 {
            allocate_range(1 + choose_number(6)).await;
        }
        match Change::choose_randomly() {
            Change::Write { offset, length } => {
                write_bytes(offset, length).await;
                if with_world(|world| world.options.has_busy_writers) && choose_number(2) == 0 {
                    let start_time = with_world(|world| world.scheduler.get_milliseconds());
                    wait_until(|world| world.scheduler.has_reached(start_time + BUSY_MILLISECONDS))
                        .await;
                }
            }
            change => change_attributes(change).await,
        }
    }
    kernel::exit_thread();
}

async fn run_foreign_writer() {
    for _ in 0..=choose_number(MAX_CALL_COUNT) {
        make_foreign_change(Change::choose_randomly()).await;
    }
}

pub(super) fn start_programs() {
    let [reader_count, writer_count, foreign_count] =
        [1 + choose_number(3), choose_number(3), choose_number(3)];
    with_world(|world| {
        (0..reader_count).for_each(|_| world.scheduler.spawn_task(run_reader()));
        (0..writer_count).for_each(|_| world.scheduler.spawn_task(run_writer()));
        (0..foreign_count).for_each(|_| world.scheduler.spawn_task(run_foreign_writer()));
    })
}

/// The kernel must have the file's state without a further refresh.
pub(super) fn check_final_state() {
    with_world(|world| {
        for number in 0..MAX_FILE_BYTES / PAGE_BYTES {
            world.kernel.find_page(number).inspect(|index| world.write_page_back(number, *index));
        }
        let file = &world.cluster.stored;
        assert_eq!(world.cluster.history.last(), Some(file), "a store is lost");
        if world.options.is_reachable && !world.options.has_long_stalls {
            assert_eq!((world.kernel.size, world.kernel.uid), (file.bytes.len() as u64, file.uid));
        }
    })
}
