//! `varve quota` and `varve project`.

use std::fmt::Write;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use futures::future::try_join_all;
use indicatif::BinaryBytes;
use serde::Serialize;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{Errno, Quota, QuotaId};

use crate::client::ClientArgs;
use crate::operand::{Access, Operand, OperandResolver};
use crate::text::{align_columns, write_json, write_stdout};
use crate::tree::{Entry, Visitor, walk_paths};
use crate::users::{format_group, format_user, parse_group, parse_user};

const SIZE_SUFFIXES: [char; 5] = ['K', 'M', 'G', 'T', 'P'];

#[derive(clap::Subcommand)]
pub(crate) enum QuotaCommand {
    /// Set the limits of a user, a group or a project
    #[command(mut_group("Selection", |group| group.required(true)))]
    Set {
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Show usage and limits [default: all for an administrator, otherwise your user and groups]
    Show {
        #[command(flatten)]
        selection: Selection,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub(crate) struct Selection {
    /// A user's name or number
    #[arg(long, value_parser = parse_user)]
    user: Option<u32>,
    /// A group's name or number
    #[arg(long, value_parser = parse_group)]
    group: Option<u32>,
    /// A project's number
    #[arg(long, value_name = "ID")]
    project: Option<u32>,
}

impl Selection {
    fn find_id(&self) -> Option<QuotaId> {
        let id = self.user.map(QuotaId::User).or(self.group.map(QuotaId::Group));
        id.or(self.project.map(QuotaId::Project))
    }
}

#[derive(clap::Args)]
#[group(required = true)]
pub(crate) struct Limits {
    /// The sum of file sizes, with an optional K, M, G, T or P for powers of 1,024. 0 removes the limit
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    bytes: Option<u64>,
    /// The count of files and directories. 0 removes the limit
    #[arg(long, value_name = "COUNT")]
    inodes: Option<u64>,
}

fn parse_size(text: &str) -> Result<u64, String> {
    let digits = text.trim_end_matches(char::is_alphabetic);
    let shift = match *text[digits.len()..].to_ascii_uppercase().as_bytes() {
        [] => Some(0),
        [suffix] => {
            SIZE_SUFFIXES.iter().position(|it| *it == suffix.into()).map(|it| 10 * (it + 1))
        }
        _ => None,
    };
    let size = shift.and_then(|shift| digits.parse::<u64>().ok()?.checked_mul(1 << shift));
    size.ok_or_else(|| "expected an integer with an optional K, M, G, T or P, below 16384P".into())
}

#[derive(Serialize)]
struct QuotaRow {
    kind: &'static str,
    id: u32,
    used_bytes: i128,
    used_inodes: i64,
    byte_limit: u64,
    inode_limit: u64,
}

impl QuotaRow {
    fn new((id, quota): (QuotaId, Quota)) -> Self {
        let (kind, id) = id.get_kind_and_number();
        Self {
            kind,
            id,
            used_bytes: quota.usage.bytes,
            used_inodes: quota.usage.inode_count,
            byte_limit: quota.byte_limit.value,
            inode_limit: quota.inode_limit.value,
        }
    }
}

#[derive(Serialize)]
struct QuotaList {
    quotas: Vec<QuotaRow>,
}

fn format_table(quotas: &[(QuotaId, Quota)]) -> String {
    let mut table = String::from("KIND\tID\tBYTES\tBYTE LIMIT\tINODES\tINODE LIMIT\n");
    for (id, Quota { usage, byte_limit, inode_limit }) in quotas {
        let name = match *id {
            QuotaId::User(uid) => format_user(uid),
            QuotaId::Group(gid) => format_group(gid),
            QuotaId::Project(number) => number.to_string(),
        };
        let format_limit = |value, text| if value == 0 { "-".into() } else { text };
        _ = writeln!(
            table,
            "{}\t{name}\t{}\t{}\t{}\t{}",
            id.get_kind_and_number().0,
            BinaryBytes(usage.bytes.clamp(0, u64::MAX.into()) as u64),
            format_limit(byte_limit.value, BinaryBytes(byte_limit.value).to_string()),
            usage.inode_count,
            format_limit(inode_limit.value, inode_limit.value.to_string()),
        );
    }
    align_columns(&table)
}

/// Returns all quotas to an administrator, and otherwise those of the caller's user and groups.
async fn list_visible_quotas(client: &Client) -> Result<Vec<(QuotaId, Quota)>, Error> {
    match client.list_quotas().await {
        Err(error) if error == Errno::EPERM => {}
        result => return result.map(Vec::from_iter),
    }
    let caller = client.get_effective_credentials();
    let groups = caller.groups.iter().chain([&caller.gid]).map(|gid| QuotaId::Group(*gid));
    let ids = std::collections::BTreeSet::from_iter(groups.chain([QuotaId::User(caller.uid)]));
    try_join_all(ids.into_iter().map(async |id| Ok((id, client.get_quota(id).await?)))).await
}

async fn show_quotas(client: &Client, id: Option<QuotaId>, is_json: bool) -> anyhow::Result<()> {
    let quotas = match id {
        Some(id) => {
            let quota = client.get_quota(id).await;
            vec![(id, quota.with_context(|| format!("cannot read the quota of {id}"))?)]
        }
        None => list_visible_quotas(client).await.context("cannot read the quotas")?,
    };
    match (is_json, id) {
        (false, _) => write_stdout(format_table(&quotas)),
        (true, Some(_)) => write_json(&QuotaRow::new(quotas[0])),
        (true, None) => {
            write_json(&QuotaList { quotas: quotas.into_iter().map(QuotaRow::new).collect() })
        }
    }
}

pub(crate) fn run_quota(command: QuotaCommand) -> anyhow::Result<()> {
    match command {
        QuotaCommand::Set { selection, limits, client } => {
            let id = selection.find_id().expect("the selection is required");
            anyhow::ensure!(
                id != QuotaId::Project(0),
                "project 0 means no project, and has no limits"
            );
            client.run_with_client(async |client| {
                let result = client.set_quota(id, limits.bytes, limits.inodes).await;
                result.with_context(|| format!("cannot set the quota of {id}"))
            })
        }
        QuotaCommand::Show { selection, json, client } => client
            .run_with_client(async |client| show_quotas(client, selection.find_id(), json).await),
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum ProjectCommand {
    /// Give trees a project ID, which new entries inherit. Symbolic links in them are not followed
    Set {
        /// 0 removes the project
        id: u32,
        #[arg(required = true, value_name = "PATH")]
        paths: Vec<Operand>,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Print the project ID of a file or directory, which is 0 without a project
    Show {
        path: Operand,
        #[command(flatten)]
        client: ClientArgs,
    },
}

struct ProjectChange(u32);

impl Visitor for ProjectChange {
    const VERB: &str = "set the project of";
    const REPORTS_MOVES: bool = true;
    type Output = ();

    fn is_changing(&self) -> bool {
        true
    }

    /// A directory changes before it is listed, so an entry that the listing lacks inherits the ID.
    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        entry
            .update_inode(client, async |client| client.set_project_of(entry.node, self.0).await)
            .await
    }
}

pub(crate) fn run_project(command: ProjectCommand) -> anyhow::Result<ExitCode> {
    match command {
        ProjectCommand::Set { id, paths, client } => walk_paths(
            &client,
            &paths,
            Symlinks::Follow,
            Access::Change,
            Arc::new(ProjectChange(id)),
        ),
        ProjectCommand::Show { path, client } => {
            let resolver = OperandResolver::new(&client.config, Access::Read)?;
            let read_project = async |client: &Client| {
                Ok(client.get_project_of(resolver.resolve_node(client, &path).await?).await?)
            };
            let project_id = client.run_with_client(read_project);
            let project_id = project_id.with_context(|| format!("cannot access '{path}'"))?;
            write_stdout(format!("{project_id}\n")).map(|()| ExitCode::SUCCESS)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::parse_size;

    #[test]
    fn sizes_have_binary_suffixes_and_do_not_overflow() {
        for (text, expected) in
            [("0", 0), ("12", 12), ("1k", 1 << 10), ("3G", 3 << 30), ("2P", 2 << 50)]
        {
            assert_eq!(parse_size(text), Ok(expected));
        }
        for text in ["", "G", "-1", "1.5G", "1GB", "1E", "16384P", "1é", "1 G"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
