//! `varve chattr`. Under root squash, no mount can change the immutable flag.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{FileKind, Node};

use crate::client::{ClientArgs, Failures};
use crate::operand::{Access, Operand, OperandResolver};
use crate::tree::{Entry, Visitor, walk_paths};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum FlagChange {
    #[value(name = "+i")]
    Set,
    #[value(name = "-i")]
    Clear,
}

#[derive(clap::Args)]
pub(crate) struct ChattrArgs {
    /// Change whole trees, in parallel. Symbolic links and special files in them are skipped
    #[arg(short = 'R', long)]
    recursive: bool,
    #[arg(allow_hyphen_values = true)]
    change: FlagChange,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    client: ClientArgs,
}

impl Visitor for FlagChange {
    const VERB: &str = "change the flag of";
    const REPORTS_MOVES: bool = true;
    type Output = ();

    fn is_changing(&self) -> bool {
        true
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        if matches!(entry.node, Node::File(file) if file.kind != FileKind::Regular) {
            return Ok(());
        }
        let change =
            async |client: &Client| client.set_immutable(entry.node, *self == Self::Set).await;
        entry.update_inode(client, change).await
    }
}

pub(super) fn run_chattr(args: ChattrArgs) -> anyhow::Result<ExitCode> {
    let ChattrArgs { recursive, change, paths, client } = args;
    if recursive {
        return walk_paths(&client, &paths, Symlinks::Follow, Access::Change, Arc::new(change));
    }
    let resolver = OperandResolver::new(&client.config, Access::Change)?;
    client.run_with_client(async |client| {
        let failures = Failures::default();
        for path in &paths {
            let set_flag = async {
                let node = resolver.resolve_node(client, path).await?;
                anyhow::Ok(client.set_immutable(node, change == FlagChange::Set).await?)
            };
            let describe_error = || format!("cannot {} '{path}'", FlagChange::VERB);
            failures.check_result(set_flag.await.with_context(describe_error));
        }
        Ok(failures.get_exit_code())
    })
}
