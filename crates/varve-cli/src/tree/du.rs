//! `varve du`.

use std::process::ExitCode;
use std::sync::Arc;

use indicatif::BinaryBytes;
use parking_lot::Mutex;
use serde::Serialize;
use varve_client::{Client, Error, Symlinks};
use varve_proto::InodeId;

use super::{Entry, TreeWalker, Visitor, get_worker_count};
use crate::client::{ClientArgs, Failures};
use crate::operand::{Access, Operand, OperandResolver, apply_default_operand};
use crate::spool::SortedSpool;
use crate::text::{write_json, write_stdout};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub(crate) struct DuArgs {
    /// Print sizes with units
    #[arg(short, long)]
    human_readable: bool,
    /// Print the count of inodes instead of bytes
    #[arg(long)]
    inodes: bool,
    /// Print one total per PATH, which is the default
    #[arg(short, long)]
    summarize: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Print help
    #[arg(long, action = clap::ArgAction::Help)]
    help: Option<bool>,
    /// [default: the working directory in a mount, otherwise /]
    #[arg(value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Default, Serialize)]
struct Usage {
    /// The sum of the sizes of all inodes other than directories.
    bytes: u64,
    file_count: u64,
    directory_count: u64,
}

impl Usage {
    fn add_file(&mut self, size: u64) {
        self.file_count += 1;
        self.bytes = self.bytes.saturating_add(size);
    }
}

#[derive(Serialize)]
struct PathUsage<'a> {
    path: &'a Operand,
    #[serde(flatten)]
    usage: Usage,
}

#[derive(Default)]
struct Totals {
    usage: Usage,
    /// The inode and the size of each link of a file that has several. `usage` lacks them.
    links: SortedSpool<(InodeId, u64)>,
}

impl Totals {
    fn compute_usage(mut self) -> anyhow::Result<Usage> {
        let mut previous_inode = None;
        for link in self.links.into_items() {
            let (inode, size) = link?;
            if previous_inode.replace(inode) != Some(inode) {
                self.usage.add_file(size);
            }
        }
        Ok(self.usage)
    }
}

struct UsageCounter(Mutex<Totals>);

struct FileUsage {
    inode: InodeId,
    size: u64,
    link_count: u32,
}

impl Visitor for UsageCounter {
    const VERB: &str = "access";
    /// `None` for a directory.
    type Output = Option<FileUsage>;

    fn is_changing(&self) -> bool {
        false
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<Self::Output, Error> {
        if entry.node.is_directory() {
            return Ok(None);
        }
        let attributes = entry.read_attributes(client).await?;
        Ok(Some(FileUsage {
            inode: attributes.node.get_inode(),
            size: attributes.size,
            link_count: attributes.link_count,
        }))
    }

    fn finish_batch(&self, outputs: Vec<(Entry<'_>, Self::Output)>) -> anyhow::Result<()> {
        let Totals { usage, links } = &mut *self.0.lock();
        for (_, output) in outputs {
            let Some(FileUsage { inode, size, link_count }) = output else {
                usage.directory_count += 1;
                continue;
            };
            if link_count < 2 {
                usage.add_file(size);
            } else {
                links.push_items([(inode, size)])?;
            }
        }
        Ok(())
    }
}

pub(crate) fn run_du(mut args: DuArgs) -> anyhow::Result<ExitCode> {
    apply_default_operand(&mut args.paths)?;
    let resolver = OperandResolver::new(&args.client.config, Access::Read)?;
    args.client.run_with_workers(get_worker_count(), async |workers| {
        let failures = Arc::new(Failures::default());
        let mut results = Vec::new();
        for path in &args.paths {
            let counter = Arc::new(UsageCounter(Mutex::default()));
            let walker = TreeWalker::new(workers, counter.clone(), failures.clone());
            if walker.walk_path(&resolver, path, Symlinks::NoFollow).await? {
                let totals = std::mem::take(&mut *counter.0.lock());
                results.push(PathUsage { path, usage: totals.compute_usage()? });
            }
            walker.progress.finish_and_clear();
        }
        if args.json {
            write_json(&serde_json::json!({ "paths": results }))?;
        } else {
            write_stdout(
                results.iter().map(|result| format_usage(&args, result)).collect::<String>(),
            )?;
        }
        Ok(failures.get_exit_code())
    })
}

fn format_usage(args: &DuArgs, PathUsage { path, usage }: &PathUsage<'_>) -> String {
    if args.inodes {
        format!("{}\t{path}\n", usage.file_count + usage.directory_count)
    } else if args.human_readable {
        format!("{}\t{path}\n", BinaryBytes(usage.bytes))
    } else {
        format!("{}\t{path}\n", usage.bytes)
    }
}
