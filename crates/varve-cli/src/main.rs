//! The `varve` binary: parses the command line and dispatches.

mod manual;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A parallel file system with atomic cross-server operations
#[derive(Parser)]
#[command(name = "varve", version)]
#[command(after_help = "Exit status: 0 success, 1 failure, 2 usage error, 75 retryable failure.")]
enum Command {
    /// Print a shell's completion script
    Completions(manual::CompletionsArgs),
    /// Write the man pages to a directory
    Manual(manual::ManualArgs),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Completions(args) => manual::run_completions(args, Command::command()),
        Command::Manual(args) => manual::run_manual(args, Command::command()),
    }
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("varve: {error:#}");
            ExitCode::FAILURE
        }
    }
}
