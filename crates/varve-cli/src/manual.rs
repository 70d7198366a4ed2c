//! Man pages and shell completions, generated from the definition of the command line.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;

#[derive(clap::Args)]
pub(crate) struct CompletionsArgs {
    shell: clap_complete::Shell,
}

#[derive(clap::Args)]
pub(crate) struct ManualArgs {
    output_directory: PathBuf,
}

pub(crate) fn run_completions(
    args: CompletionsArgs,
    mut command: clap::Command,
) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "varve", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

pub(crate) fn run_manual(args: ManualArgs, command: clap::Command) -> anyhow::Result<()> {
    let directory = &args.output_directory;
    std::fs::create_dir_all(directory)
        .and_then(|()| clap_mangen::generate_to(command, directory))
        .with_context(|| format!("cannot write man pages to {}", directory.display()))
}
