//! Runs the shards that this server leads.
//!
//! A shard moves to its thread together with its input, and returns with its output, so it has one
//! owner at any time. It runs on the event loop itself when that is cheaper than two wake-ups.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use flume::{Receiver, Sender, unbounded};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use varve_host::{Host, Leadership, Shard, ShardInput, ShardOutput};
use varve_proto::MonotonicTime;

use crate::inbox::{Event, Inbox, LedShard};
use crate::panics::contain_panic;
use crate::report::Report;
use crate::store::{Store, complete_cached_reads};
use crate::system::{CpuMeter, ThreadGroup, read_clocks, read_monotonic_time};

/// Less input takes less time than the wake-up of a thread.
const MIN_THREAD_INPUT_BYTES: usize = 1024;
/// A divided period has more iterations, and their wake-ups would add a tenth to the CPU time.
const MIN_DIVIDED_THREAD_INPUT_BYTES: usize = 4096;
/// With fewer cores, the event loop, the log and the store use them all.
const MIN_THREAD_CORE_COUNT: usize = 3;

struct ShardWork {
    leadership: Leadership,
    shard: Box<Shard>,
    store: Arc<Store>,
    input: ShardInput,
    output: ShardOutput,
    inbox: Arc<Inbox>,
    /// The shard is in an undefined state, and waits to be stopped.
    has_panicked: bool,
    /// When it was sent to its thread, and for how long that thread then did not run.
    send_time: MonotonicTime,
    thread_delay: Duration,
}

impl ShardWork {
    fn run_iteration(&mut self) {
        if self.has_panicked {
            self.input = ShardInput::default();
            return;
        }
        let Self { shard, store, input, output, .. } = self;
        let result = contain_panic(|| {
            shard.run_iteration(read_clocks(), input, output, |reads| {
                complete_cached_reads(store, reads)
            });
        });
        if let Err(cause) = result {
            (self.input, self.output, self.has_panicked) =
                (Default::default(), Default::default(), true);
            let request_digest =
                self.shard.get_state_machine().get_quarantine().get_running_digest();
            let leadership = self.leadership;
            self.inbox.push_event(Event::ShardPanicked { leadership, cause, request_digest });
        }
    }

    fn add_to_totals(&self, stopped_totals: &mut Report) {
        if !self.has_panicked {
            stopped_totals.add_stopped_shard(self.shard.get_state_machine());
        }
    }
}

/// Dropping it takes long: it joins threads and frees the shard's cache.
pub(super) struct ShardRunner {
    /// `None` while the shard is on its thread.
    work: Option<Box<ShardWork>>,
    store: Arc<Store>,
    sender: Sender<Box<ShardWork>>,
    _thread: ThreadGroup,
    _task: Option<Box<dyn Send>>,
}

pub(crate) struct ShardRunners {
    runners: BTreeMap<Leadership, ShardRunner>,
    has_spare_cores: bool,
    /// The CPUs of the event loop before it was pinned, which the shards' threads use.
    cpus: CpuSet,
    stopped_totals: Report,
    inbox: Arc<Inbox>,
    return_sender: Sender<Box<ShardWork>>,
    returns: Receiver<Box<ShardWork>>,
}

impl ShardRunners {
    pub(crate) fn new(core_count: usize, inbox: Arc<Inbox>) -> io::Result<Self> {
        let (return_sender, returns) = unbounded();
        Ok(Self {
            runners: BTreeMap::new(),
            has_spare_cores: core_count >= MIN_THREAD_CORE_COUNT,
            cpus: sched_getaffinity(None)?,
            stopped_totals: Report::default(),
            inbox,
            return_sender,
            returns,
        })
    }

    pub(super) fn add_shard(
        &mut self,
        LedShard { leadership, store }: LedShard,
        shard: Box<Shard>,
        task: Option<Box<dyn Send>>,
    ) -> io::Result<()> {
        let (sender, receiver) = unbounded::<Box<ShardWork>>();
        let returns = self.return_sender.clone();
        let inbox = self.inbox.clone();
        let cpus = self.cpus;
        let mut thread = ThreadGroup::default();
        thread.spawn_thread(&format!("shard-{}", leadership.shard), move || {
            // A failure costs only speed.
            let _ = sched_setaffinity(None, &cpus);
            let mut cpu_meter = CpuMeter::default();
            for mut work in receiver {
                work.run_iteration();
                let now = read_monotonic_time();
                let cpu_time = cpu_meter.finish_step(now).unwrap_or(Duration::MAX);
                work.thread_delay = (now - work.send_time).saturating_sub(cpu_time);
                let _ = returns.send(work);
                inbox.push_event(Event::ShardReturned);
            }
        })?;
        let work = ShardWork {
            leadership,
            shard,
            store: store.clone(),
            input: ShardInput::default(),
            output: ShardOutput::default(),
            has_panicked: false,
            send_time: MonotonicTime::default(),
            thread_delay: Duration::ZERO,
            inbox: self.inbox.clone(),
        };
        let work = Some(Box::new(work));
        let runner = ShardRunner { work, store, sender, _thread: thread, _task: task };
        self.runners.insert(leadership, runner);
        Ok(())
    }

    pub(super) fn remove_shard(&mut self, leadership: Leadership) -> ShardRunner {
        let runner = self.runners.remove(&leadership).expect("only a running shard is stopped");
        if let Some(work) = &runner.work {
            work.add_to_totals(&mut self.stopped_totals);
        }
        runner
    }

    pub(super) fn get_stopped_totals(&self) -> &Report {
        &self.stopped_totals
    }

    pub(super) fn get_count(&self) -> usize {
        self.runners.len()
    }

    pub(super) fn list_shards(&self) -> Vec<LedShard> {
        let runners = self.runners.iter();
        runners.map(|(&leadership, it)| LedShard { leadership, store: it.store.clone() }).collect()
    }

    /// Returns whether no shard is running, and `condition` holds for each.
    pub(super) fn check_all(&self, condition: fn(&varve_core::ShardStateMachine) -> bool) -> bool {
        self.runners.values().all(|runner| {
            let work = runner.work.as_ref().filter(|work| !work.has_panicked);
            work.is_some_and(|work| condition(work.shard.get_state_machine()))
        })
    }

    /// Returns when [`Self::start_iterations`] has work without a further event.
    pub(super) fn get_next_deadline(&self, host: &Host) -> MonotonicTime {
        let idle = self.runners.values().filter_map(|runner| runner.work.as_ref());
        let deadlines = idle.map(|work| match host.count_input_bytes(work.leadership) {
            0 => work.shard.get_next_deadline(),
            _ => MonotonicTime(0),
        });
        deadlines.min().unwrap_or(MonotonicTime::NEVER)
    }

    /// Starts an iteration of each idle shard that has input or a due deadline.
    pub(super) fn start_iterations(
        &mut self,
        host: &mut Host,
        now: MonotonicTime,
        is_period_divided: bool,
    ) {
        let min_input_bytes =
            if is_period_divided { MIN_DIVIDED_THREAD_INPUT_BYTES } else { MIN_THREAD_INPUT_BYTES };
        let uses_threads = self.has_spare_cores && self.runners.len() > 1;
        for (&leadership, runner) in self.runners.iter_mut().filter(|_| uses_threads) {
            let is_large = host.count_input_bytes(leadership) >= min_input_bytes;
            if let Some(mut work) = runner.work.take_if(|_| is_large) {
                host.take_shard_input(leadership, &mut work.input);
                work.send_time = read_monotonic_time();
                runner.sender.send(work).expect("the thread outlives the sender");
            }
        }
        for work in self.runners.values_mut().filter_map(|runner| runner.work.as_mut()) {
            if host.take_shard_input(work.leadership, &mut work.input)
                || work.shard.get_next_deadline() <= now
            {
                work.run_iteration();
                host.handle_shard_output(work.leadership, &mut work.output);
            }
        }
    }

    /// Takes the output of the shards that return by `deadline`. Returns the time spent waiting.
    pub(super) fn collect_output(&mut self, host: &mut Host, deadline: MonotonicTime) -> Duration {
        let mut wait_time = Duration::ZERO;
        while self.runners.values().any(|it| it.work.is_none()) || !self.returns.is_empty() {
            let start_time = read_monotonic_time();
            let result = self.returns.recv_timeout(deadline - start_time);
            wait_time += read_monotonic_time() - start_time;
            let Ok(mut work) = result else { break };
            host.record_thread_delay(work.thread_delay);
            host.handle_shard_output(work.leadership, &mut work.output);
            match self.runners.get_mut(&work.leadership) {
                Some(runner) => runner.work = Some(work),
                None => work.add_to_totals(&mut self.stopped_totals),
            }
        }
        wait_time
    }
}
