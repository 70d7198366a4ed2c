//! Runs the state machine between models of the kernel and of the cluster, under random schedules.
//!
//! Each thread may be stalled at each step. A run fails if a call sees a state that the file has not had
//! during that call, if a store is lost, if the kernel's size leaves its bounds, or if a call never ends.

mod cluster;
mod kernel;
mod mount;
mod programs;
mod scheduler;

use std::cell::RefCell;

use varve_proto::ContentState;

use self::cluster::Cluster;
use self::kernel::Kernel;
use self::mount::Mount;
use self::scheduler::Scheduler;
use super::{Action, Call, FileStatus, KernelStatus, Outcome, Purpose};

const DEFAULT_SEED_COUNT: u64 = 10_000;

#[derive(Debug, Clone, Copy)]
struct Options {
    /// The file has writable shared mappings.
    is_mapped: bool,
    /// Any timer may expire while a thread is runnable, so calls may fail.
    has_long_stalls: bool,
    /// The mount can call itself.
    is_reachable: bool,
    /// A write that a truncation has overtaken may raise the size while a reader is preempted.
    has_unordered_raises: bool,
    /// A thread may stay runnable for seconds after its write has returned.
    has_busy_writers: bool,
    /// Some of this node's changes are `fallocate` calls.
    has_allocations: bool,
}

struct World {
    /// A write that a truncation had overtaken has raised the size before its lowering had returned.
    has_late_write: bool,
    options: Options,
    scheduler: Scheduler,
    kernel: Kernel,
    cluster: Cluster,
    mount: Mount,
    trace: Vec<String>,
}

thread_local! {
    static WORLD: RefCell<Option<World>> = const { RefCell::new(None) };
}

fn with_world<T>(function: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| function(world.as_mut().expect("a run is in progress")))
}

impl World {
    fn record_event(&mut self, event: std::fmt::Arguments) {
        if self.trace.capacity() > 0 {
            let (time, task) = (self.scheduler.get_milliseconds(), self.scheduler.get_task_id());
            self.trace
                .push(format!("{time:5} ms, task {task:3}, size {}: {event}", self.kernel.size));
        }
    }
}

fn run_seed(seed: u64, options: Options, is_traced: bool) {
    let mut scheduler = Scheduler::new(seed);
    let (kernel, cluster) = (Kernel::new(&mut scheduler.random), Cluster::new());
    let trace = Vec::with_capacity(usize::from(is_traced));
    WORLD.set(Some(World {
        has_late_write: false,
        options,
        scheduler,
        kernel,
        cluster,
        mount: Mount::new(options),
        trace,
    }));
    programs::start_programs();
    scheduler::run_tasks();
    programs::check_final_state();
}

fn run_seeds(options: Options) {
    run_seed_range(options, DEFAULT_SEED_COUNT);
}

/// `VARVE_MODEL_SEEDS` has the first seed and the count of seeds, as in `5000+100000`.
fn run_seed_range(options: Options, default_seed_count: u64) {
    let parse_seeds = |text: String| text.split('+').map(|it| it.parse().unwrap()).collect();
    let seeds: Vec<u64> =
        std::env::var("VARVE_MODEL_SEEDS").map_or(vec![0, default_seed_count], parse_seeds);
    for seed in seeds[0]..seeds[0] + seeds[1] {
        if std::panic::catch_unwind(|| run_seed(seed, options, false)).is_err() {
            _ = std::panic::catch_unwind(|| run_seed(seed, options, true));
            with_world(|world| {
                panic!(
                    "{}\n{:?}\nseed {seed} has failed",
                    world.trace.join("\n"),
                    world.mount.state
                )
            });
        }
    }
}

const DEFAULT_OPTIONS: Options = Options {
    is_mapped: false,
    has_long_stalls: false,
    is_reachable: true,
    has_unordered_raises: false,
    has_busy_writers: false,
    has_allocations: false,
};

#[test]
fn calls_succeed_with_current_bytes_and_sizes() {
    run_seeds(DEFAULT_OPTIONS);
}

#[test]
fn calls_on_mapped_files_succeed_and_lose_no_store() {
    run_seeds(Options { is_mapped: true, ..DEFAULT_OPTIONS });
}

#[test]
fn expired_timers_change_no_byte() {
    run_seeds(Options { has_long_stalls: true, ..DEFAULT_OPTIONS });
}

#[test]
fn expired_timers_lose_no_store() {
    run_seeds(Options { has_long_stalls: true, is_mapped: true, ..DEFAULT_OPTIONS });
}

#[test]
fn allocations_end_beside_other_nodes_changes() {
    let options = Options { has_allocations: true, ..DEFAULT_OPTIONS };
    run_seeds(options);
    run_seeds(Options { is_mapped: true, ..options });
}

#[test]
fn allocations_change_no_byte_after_timeouts() {
    let options = Options { has_allocations: true, ..DEFAULT_OPTIONS };
    run_seeds(Options { has_long_stalls: true, ..options });
    run_seeds(Options { has_long_stalls: true, is_mapped: true, ..options });
    run_seeds(Options { is_reachable: false, ..options });
}

#[test]
fn mount_that_cannot_reach_itself_shows_no_padding() {
    run_seeds(Options { is_reachable: false, ..DEFAULT_OPTIONS });
}

/// A known issue, so this is an expected failure.
#[test]
#[should_panic(expected = "is Some(0)")]
fn preempted_reader_gets_no_padding_beside_an_overtaken_write() {
    (0..100_000).for_each(|seed| {
        run_seed(seed, Options { has_unordered_raises: true, ..DEFAULT_OPTIONS }, false)
    });
}

#[test]
fn read_succeeds_beside_a_busy_writer_and_a_truncation() {
    run_seed_range(Options { has_busy_writers: true, ..DEFAULT_OPTIONS }, 100_000);
}

#[test]
fn change_of_the_owner_waits_although_a_mapped_file_cannot_be_shortened() {
    let mut state = Mount::new(Options { is_mapped: true, ..DEFAULT_OPTIONS }).state;
    let permissions = cluster::create_permissions(1);
    let status = FileStatus { size: 1, permissions, contents: ContentState::Volatile };
    let notice_id =
        state.begin_call(Call::Refresh { purpose: Purpose::Notice, status, sequence: 1 });
    let actions = state.advance().actions;
    // Another node keeps the lease meanwhile.
    state.set_time(10_000_000_000);
    state.advance();
    assert_eq!(state.take_outcome(notice_id), None);
    let [Action::RequestAttributes { id }, Action::AcquireLease] = actions[..] else {
        panic!("{actions:?}")
    };
    let reply = state.answer_statx(id).unwrap();
    assert_eq!((reply.size, reply.permissions), (cluster::INITIAL_BYTES.len() as u64, permissions));
    state.record_statx(id, Ok(Some(KernelStatus { size: reply.size, marker: reply.marker })));
    state.advance();
    assert_eq!(state.take_outcome(notice_id), Some(Outcome::Proceed));
}
