//! Load generation for Varve: benchmarks, trace replay, and runs under injected faults.

mod arguments;
mod backend;
mod bench;
mod chaos;
mod clock;
mod contents;
mod fault_run;
mod latency;
mod load;
mod measurements;
mod names;
mod operation;
mod progress;
mod recorder;
mod replay;
mod report;
mod server_counts;
mod testbed;
mod threads;
mod workloads;

pub use bench::{BenchArgs, run_bench};
pub use chaos::{ChaosArgs, run_chaos};
pub use fault_run::{FaultRunArgs, run_fault_scenario};
pub use replay::{ReplayArgs, run_replay};
