//! The command line of the audit.

mod run;

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use varve_audit::checker::check_record;
use varve_audit::recorder::{RecorderOptions, record_histories};

const ISOLATION_TIMEOUT_SECONDS: u64 = 3;

/// Records what clients see under faults, and checks it against Varve's promises
#[derive(Parser)]
enum Command {
    /// Load a running cluster, read everything back, and write the record
    Record(RecorderOptions),
    /// Check a record; exits 1 on a violation
    Check {
        record: PathBuf,
        /// Longest permitted duration of a call that needs only healthy servers
        #[arg(long, value_name = "SECONDS", default_value_t = ISOLATION_TIMEOUT_SECONDS)]
        isolation_timeout: u64,
    },
    /// Record and check on simulated machines under faults; scripts/run-audit starts this
    Run(run::RunOptions),
}

fn check_file(record: &Path, isolation_timeout: u64) -> anyhow::Result<()> {
    let file = File::open(record).with_context(|| format!("cannot open {record:?}"))?;
    let report = check_record(BufReader::new(file), Duration::from_secs(isolation_timeout))?;
    println!("{}", serde_json::to_string_pretty(&report)?);
    ensure!(report.violations.is_empty(), "{} violations", report.violations.len());
    Ok(())
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Record(options) => record_histories(&options),
        Command::Check { record, isolation_timeout } => check_file(&record, isolation_timeout),
        Command::Run(options) => {
            let (machines, is_successful) = run::record_under_faults(&options)?;
            check_file(Path::new("record.jsonl"), ISOLATION_TIMEOUT_SECONDS)?;
            ensure!(is_successful, "a load or fsck failed");
            machines.remove_images()
        }
    }
}
