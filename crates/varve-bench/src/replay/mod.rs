//! `varve replay`: replays a recorded workload through the client library.

mod barrier;
mod interner;
mod parser;
mod player;
mod trace;

use std::fmt;
use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Serialize, Serializer};

use self::player::{Results, Window};
use self::trace::Trace;
use crate::backend::{ClusterArgs, Target};
use crate::clock::to_seconds;
use crate::measurements::Counts;
use crate::report::{Throughput, TimelinePoint, print_report, summarize_timeline, write_figure};
use crate::threads::choose_thread_count;

const TRACE_FORMAT_HELP: &str = "\
A trace has one operation per line, in tab-separated fields: process, expected result, operation,
arguments. A process is any text. The expected result is ok, any or an errno name. Each process runs
its own lines in order, and processes run concurrently. Paths are absolute.

  mkdir PATH STRIPE_COUNT     1 is single, and -1 is striped
  create PATH                 Exclusive
  link OLD NEW
  rename OLD NEW
  symlink TARGET PATH
  unlink PATH
  rmdir PATH
  chmod PATH OCTAL_MODE
  stat PATH [LINK_COUNT]      Does not follow a final symbolic link
  readdir PATH [ENTRY_COUNT]
  barrier ID COUNT            Waits until COUNT processes have reached ID. An ID can be reused
  phase NAME                  Reports this process's following operations under NAME, at first main.
                              The phase setup is not timed

An invalid line, or a barrier that can never complete, is reported with its line number before
anything runs. A wrong answer does not stop the replay, and the first 20 are listed. The report has the
keys of `varve bench` for all timed phases together, and for each under phases.

Limits: 64 KiB per line, 1 billion lines, 1 million processes, 10,000 phases. CRLF, a byte order mark,
UTF-16 and blank lines are accepted.";

/// Arguments of `varve replay`.
#[derive(Debug, clap::Args)]
#[command(after_long_help = TRACE_FORMAT_HELP)]
pub struct ReplayArgs {
    /// One operation per line, tab-separated: process, expected result, operation, arguments
    trace: PathBuf,
    /// Independent clients, each with its own connections, sessions and cache
    #[arg(long, value_name = "C", default_value = "16")]
    clients: NonZeroUsize,
    /// Threads that run the clients [default: a quarter of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Replays a trace and prints the report. Fails on a wrong answer.
pub fn run_replay(args: ReplayArgs) -> anyhow::Result<()> {
    let target = Target::load_cluster(&args.cluster)?;
    let trace = load_trace(&args.trace).with_context(|| format!("trace {:?}", args.trace))?;
    let trace = Arc::new(trace);
    let client_count = args.clients.get().min(trace.programs.len());
    let thread_count = choose_thread_count(args.threads, client_count);
    let results = player::play_trace(trace.clone(), target, client_count, thread_count)?;
    print_report(&ReplayReport::new(&trace, client_count, &results), args.json)?;
    results.0.mismatches.check_empty()
}

fn load_trace(path: &Path) -> anyhow::Result<Trace> {
    let file = File::open(path)?;
    let style = ProgressStyle::with_template("reading   [{bar:30}] {bytes}")?.progress_chars("=> ");
    let bar = ProgressBar::new(file.metadata()?.len()).with_style(style);
    parser::parse_trace(bar.with_finish(ProgressFinish::AndClear).wrap_read(file))
}

#[derive(Serialize)]
struct ReplayReport {
    processes: usize,
    clients: usize,
    /// Untimed operations included.
    operation_count: u64,
    mismatch_count: u64,
    /// All timed phases together.
    #[serde(flatten)]
    throughput: Throughput,
    #[serde(serialize_with = "serialize_as_map")]
    phases: Vec<(String, Throughput)>,
    timeline: Vec<TimelinePoint>,
}

fn serialize_as_map<S: Serializer>(
    phases: &[(String, Throughput)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(phases.iter().map(|(name, throughput)| (name, throughput)))
}

impl ReplayReport {
    fn new(trace: &Trace, client_count: usize, (measurements, phases): &Results) -> Self {
        let mut timed_phases: Vec<(u32, &(Counts, Window))> =
            (0..).zip(phases).filter(|(_, (counts, _))| counts.get_operation_count() > 0).collect();
        timed_phases.sort_by_key(|(_, (_, window))| window.start);
        // Phases may overlap, so the total time is the length of the union of their windows.
        let (mut total_counts, mut total_time, mut covered_end) = (Counts::default(), 0, 0);
        for (_, (counts, window)) in &timed_phases {
            total_counts.merge_from(counts);
            total_time += window.end.saturating_sub(window.start.max(covered_end));
            covered_end = covered_end.max(window.end);
        }
        let summarize_phase = |(index, (counts, window)): (u32, &(Counts, Window))| {
            let name = String::from_utf8_lossy(trace.phase_names.get_string(index)).into_owned();
            (name, Throughput::new(counts, to_seconds(window.end - window.start), false))
        };
        Self {
            processes: trace.programs.len(),
            clients: client_count,
            operation_count: trace.operation_count,
            mismatch_count: measurements.mismatches.count,
            throughput: Throughput::new(&total_counts, to_seconds(total_time), false),
            phases: timed_phases.into_iter().map(summarize_phase).collect(),
            timeline: summarize_timeline(measurements),
        }
    }
}

impl fmt::Display for ReplayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operation_count, processes, clients, .. } = self;
        writeln!(
            formatter,
            "replay: {operation_count} operations of {processes} processes on {clients} clients\n"
        )?;
        for (name, throughput) in &self.phases {
            writeln!(
                formatter,
                "Phase {name:?}, {:.2} s\n{throughput}",
                throughput.duration_seconds
            )?;
        }
        if self.phases.len() > 1 {
            let total = &self.throughput;
            writeln!(formatter, "All timed phases, {:.2} s\n{total}", total.duration_seconds)?;
        }
        write_figure(formatter, "Wrong answers", self.mismatch_count)
    }
}
