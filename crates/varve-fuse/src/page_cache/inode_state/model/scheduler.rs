//! Runs one step of a random task at a time, and advances the clock.

use std::task::{Context, Poll, Waker};

use futures::future::LocalBoxFuture;

use super::{World, with_world};

const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;
const STEP_NANOSECONDS: u64 = 5000;
const MAX_STEP_COUNT: u64 = 50_000;
const MAX_STALL_STEP_COUNT: u64 = 300;

struct Task {
    id: u32,
    future: LocalBoxFuture<'static, ()>,
    /// It runs before this step only if no other can.
    stall_end: u64,
}

pub(super) struct Scheduler {
    pub(super) random: fastrand::Rng,
    pub(super) nanoseconds: u64,
    new_tasks: Vec<Task>,
    task_count: u32,
    task_id: u32,
    pub(super) has_progress: bool,
    wake_time: Option<u64>,
}

impl Scheduler {
    pub(super) fn new(seed: u64) -> Self {
        let random = fastrand::Rng::with_seed(seed);
        Self {
            random,
            nanoseconds: 1,
            new_tasks: Vec::new(),
            task_count: 0,
            task_id: 0,
            has_progress: false,
            wake_time: None,
        }
    }

    pub(super) fn get_milliseconds(&self) -> u64 {
        self.nanoseconds / NANOSECONDS_PER_MILLISECOND
    }

    /// It also serves as the thread ID.
    pub(super) fn get_task_id(&self) -> u32 {
        self.task_id
    }

    pub(super) fn spawn_task(&mut self, future: impl Future<Output = ()> + 'static) {
        self.task_count += 1;
        let future = Box::pin(async {
            pause().await;
            future.await
        });
        self.new_tasks.push(Task { id: self.task_count, future, stall_end: 0 });
    }

    pub(super) fn has_reached(&mut self, milliseconds: u64) -> bool {
        let time = milliseconds * NANOSECONDS_PER_MILLISECOND;
        if self.nanoseconds < time {
            self.wake_time = Some(self.wake_time.map_or(time, |it| it.min(time)));
        }
        self.nanoseconds >= time
    }
}

/// Lets any other tasks run.
pub(super) async fn pause() {
    let mut has_paused = false;
    std::future::poll_fn(|_| {
        with_world(|world| world.scheduler.has_progress = true);
        if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Runs `function` as one step, after any steps of other tasks.
pub(super) async fn take_step<T>(function: impl FnOnce(&mut World) -> T) -> T {
    pause().await;
    with_world(function)
}

pub(super) async fn wait_for<T>(mut find_result: impl FnMut(&mut World) -> Option<T>) -> T {
    std::future::poll_fn(|_| {
        with_world(|world| {
            let result = find_result(world);
            world.scheduler.has_progress |= result.is_some();
            result.map_or(Poll::Pending, Poll::Ready)
        })
    })
    .await
}

pub(super) async fn wait_until(mut condition: impl FnMut(&mut World) -> bool) {
    wait_for(|world| condition(world).then_some(())).await
}

pub(super) fn choose_number(end: u64) -> u64 {
    with_world(|world| world.scheduler.random.u64(..end))
}

/// Returns false if `task` is blocked.
fn poll_task(tasks: &mut Vec<Task>, index: usize) -> bool {
    with_world(|world| {
        (world.scheduler.task_id, world.scheduler.has_progress) = (tasks[index].id, false)
    });
    if tasks[index].future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
        tasks.swap_remove(index);
        return true;
    }
    with_world(|world| world.scheduler.has_progress)
}

pub(super) fn run_tasks() {
    let mut tasks = Vec::new();
    let stall_period = 10 << choose_number(6);
    for step in 0..MAX_STEP_COUNT {
        let mut indexes = with_world(|world| {
            tasks.append(&mut world.scheduler.new_tasks);
            let mut indexes = Vec::from_iter(0..tasks.len());
            world.scheduler.random.shuffle(&mut indexes);
            indexes
        });
        if let Some(index) = indexes.first().filter(|_| choose_number(stall_period) == 0) {
            tasks[*index].stall_end = step + choose_number(MAX_STALL_STEP_COUNT);
        }
        indexes.sort_by_key(|index| tasks[*index].stall_end > step);
        let has_progress = indexes.into_iter().any(|index| poll_task(&mut tasks, index));
        let is_finished = with_world(|world| {
            let (scheduler, deadline) = (&mut world.scheduler, world.mount.deadline);
            scheduler.nanoseconds += STEP_NANOSECONDS;
            let is_due = deadline.is_some_and(|deadline| scheduler.has_reached(deadline));
            let wake_time = scheduler.wake_time.take().filter(|_| !is_due);
            let max_stall = if world.options.has_long_stalls { 10_000 } else { 10 }
                * NANOSECONDS_PER_MILLISECOND;
            let is_stalled = |time: &u64| *time < scheduler.nanoseconds + max_stall;
            if let Some(time) =
                wake_time.filter(|it| !has_progress || (is_stalled(it) && step % 37 == 0))
            {
                scheduler.nanoseconds = scheduler.nanoseconds.max(time);
            }
            if deadline.is_some_and(|deadline| deadline <= scheduler.get_milliseconds()) {
                world.update_mount(|_| ());
                return false;
            }
            world.check_size_bounds();
            !has_progress && wake_time.is_none()
        });
        if is_finished {
            let ids = Vec::from_iter(tasks.iter().map(|task| task.id));
            return assert!(ids.is_empty(), "the tasks {ids:?} are in a deadlock");
        }
    }
    panic!("the run has not ended after {MAX_STEP_COUNT} steps");
}
