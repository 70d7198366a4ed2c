//! `varve chmod` and `varve chown`.

use std::process::ExitCode;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::Context;
use serde::Serialize;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{AttributeChanges, Change, FileKind, Node};

use super::change_runner::{ChangeArgs, StepRunner};
use super::mode::{ModeChange, read_umask};
use crate::operand::{Access, Operand};
use crate::tree::{Entry, Visitor, walk_paths};
use crate::users::{parse_group, parse_user};

#[derive(clap::Args, Serialize)]
pub(crate) struct ChmodArgs {
    /// An octal mode, or clauses such as u+x,go=rX
    #[arg(allow_hyphen_values = true)]
    mode: ModeChange,
    #[command(flatten)]
    targets: Targets,
}

#[derive(clap::Args, Serialize)]
pub(crate) struct ChownArgs {
    /// Names or numbers
    #[arg(value_name = "[USER][:GROUP]")]
    owner: Owner,
    #[command(flatten)]
    targets: Targets,
}

#[derive(clap::Args, Serialize)]
struct Targets {
    /// Change whole trees, in parallel. Symbolic links in them are not followed
    #[arg(short = 'R', long, conflicts_with = "request_file")]
    recursive: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

#[derive(Clone, Copy, Serialize)]
struct Owner {
    uid: Option<u32>,
    gid: Option<u32>,
}

impl FromStr for Owner {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (user, group) =
            text.split_once(':').map_or((text, None), |(user, group)| (user, Some(group)));
        let uid = (!user.is_empty() || group.is_none()).then(|| parse_user(user)).transpose()?;
        Ok(Self { uid, gid: group.map(parse_group).transpose()? })
    }
}

enum Update {
    Mode { change: ModeChange, umask: u16 },
    Owner(Owner),
}

pub(super) fn run_chmod(args: ChmodArgs) -> anyhow::Result<ExitCode> {
    let update = Update::Mode { change: args.mode.clone(), umask: read_umask() };
    run_update("chmod", &args, &args.targets, update)
}

pub(super) fn run_chown(args: ChownArgs) -> anyhow::Result<ExitCode> {
    run_update("chown", &args, &args.targets, Update::Owner(args.owner))
}

fn run_update(
    name: &str,
    arguments: &impl Serialize,
    targets: &Targets,
    update: Update,
) -> anyhow::Result<ExitCode> {
    if targets.recursive {
        let client_args = &targets.change.client;
        // As with the namesakes, only chmod follows an operand that is a symbolic link.
        let symlinks =
            if matches!(update, Update::Owner(_)) { Symlinks::NoFollow } else { Symlinks::Follow };
        return walk_paths(client_args, &targets.paths, symlinks, Access::Change, Arc::new(update));
    }
    targets.change.run_operands(name, arguments, &targets.paths, async |step, path| {
        let StepRunner { client, resolver, .. } = *step;
        let plan = async || {
            let node = resolver.resolve_node(client, path).await?;
            Ok(update.plan_change(client, node).await?)
        };
        step.apply_change(plan).await.with_context(|| format!("cannot {name} '{path}'"))
    })
}

impl Update {
    async fn plan_change(&self, client: &Client, node: Node) -> Result<Option<Change>, Error> {
        let mut changes = AttributeChanges::default();
        match self {
            Self::Owner(owner) => (changes.uid, changes.gid) = (owner.uid, owner.gid),
            Self::Mode { .. } if matches!(node, Node::File(file) if file.kind == FileKind::Symlink) =>
            {
                return Ok(None);
            }
            Self::Mode { change: ModeChange::Octal(mode), .. } => changes.mode = Some(*mode),
            Self::Mode { change, umask } => {
                let current_mode = client.get_permissions_of(node).await?.mode;
                changes.mode = Some(change.compute_mode(current_mode, node.is_directory(), *umask));
            }
        }
        Ok(Some(Change::SetAttributes { node, changes }))
    }
}

impl Visitor for Update {
    const VERB: &str = "change";
    const REPORTS_MOVES: bool = true;
    type Output = ();

    fn is_changing(&self) -> bool {
        true
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        if let Some(change) = self.plan_change(client, entry.node).await? {
            entry.update_inode(client, async |client| client.change(change).await).await?;
        }
        Ok(())
    }
}
