//! The command line of the simulator.

mod seeded_bugs;

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use varve_sim::{CampaignReport, LoadShape, Scenario, Window, run_campaign, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Varve's metadata servers and clients under simulated faults, and checks their promises.
#[derive(Parser)]
enum Command {
    /// Run a range of seeds. Exits 1 if any fails.
    Run {
        /// The first seed. Its range selects the kind of run: see docs/testing.md.
        #[arg(long, default_value_t = 0)]
        start: u64,
        /// The count of seeds.
        #[arg(long, default_value_t = 10_000)]
        count: u64,
        /// The count of threads [default: one for each core].
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Stop after this many seeds have failed.
        #[arg(long, default_value = "1")]
        max_failures: NonZeroUsize,
    },
    /// Run scenarios of overload on limited links and CPUs. Exits 1 if an expectation is not met.
    Overload {
        /// The scenarios to run [default: all].
        scenarios: Vec<Scenario>,
        #[command(flatten)]
        shape: LoadShape,
    },
    /// Run one seed, and print every message, log record and fault.
    Replay { seed: u64 },
    /// Build the simulator with each bug of seeded-bugs.toml. Exits 1 if one is not caught.
    SeededBugs {
        /// The bugs to check [default: all].
        names: Vec<String>,
        /// The count of seeds to try before the scripted scenarios.
        #[arg(long, default_value_t = 20_000)]
        count: u64,
        /// The count of threads [default: one for each core].
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
}

fn print_report(report: &CampaignReport, start_time: Instant) {
    println!("coverage marks, and the count of seeds that reached each:");
    for (name, count) in &report.marks {
        println!("{count:>10} {name}");
    }
    for (seed, cause) in &report.failures {
        println!("seed {seed} failed: {cause}");
    }
    println!(
        "{} seeds passed and {} failed in {:.1?}: {} operations, {} multi-server transactions, {} simulated seconds",
        report.passed_count,
        report.failures.len(),
        start_time.elapsed(),
        report.operation_count,
        report.transaction_count,
        report.simulated_time.as_secs(),
    );
}

/// Returns whether all expectations were met.
fn run_scenarios(scenarios: &[Scenario], shape: LoadShape) -> bool {
    let mut has_passed = true;
    for scenario in if scenarios.is_empty() { Scenario::value_variants() } else { scenarios } {
        println!("\n{scenario:?}\n\n{}", Window::TABLE_HEADER);
        for violation in scenario.run_scenario(shape, |window| println!("{window}")) {
            println!("{scenario:?} failed: {violation}");
            has_passed = false;
        }
    }
    has_passed
}

fn choose_thread_count(requested: Option<NonZeroUsize>) -> usize {
    requested.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
}

fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Run { start, count, threads, max_failures } => {
            let (seeds, start_time) = (start..start.saturating_add(count), Instant::now());
            let report = run_campaign(seeds, choose_thread_count(threads), max_failures.get());
            print_report(&report, start_time);
            report.failures.is_empty()
        }
        Command::Overload { scenarios, shape } => run_scenarios(&scenarios, shape),
        Command::Replay { seed } => {
            println!("seed {seed} passed: {:?}", run_seed(seed, true));
            true
        }
        Command::SeededBugs { names, count, threads } => {
            seeded_bugs::check_seeded_bugs(&names, count, choose_thread_count(threads))?
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
