//! The commands that behave as their Unix namesakes.

mod attributes;
mod change_runner;
mod create;
mod data_layout;
mod immutable_flag;
mod inspect;
mod layout;
pub(crate) mod mode;
mod names;
pub(crate) mod remove;
mod request_file;

use std::process::ExitCode;

use varve_client::{Client, Error, Symlinks};
use varve_proto::{Errno, Node};

pub(crate) use self::layout::list_servers;
use crate::client::find_client_error;
use crate::operand::{ClusterPath, Operand, OperandResolver, OutsideCluster};

#[derive(clap::Subcommand)]
pub(crate) enum FileCommand {
    /// Make directories
    #[command(after_long_help = crate::help::MKDIR)]
    Mkdir(create::MkdirArgs),
    /// Create files, or set their times to now
    Touch(create::TouchArgs),
    /// List directories, one name per line
    Ls(inspect::LsArgs),
    /// Show the attributes of files
    Stat(inspect::StatArgs),
    /// Print the targets of symbolic links
    Readlink(inspect::ReadlinkArgs),
    /// Rename or move files and directories, atomically
    #[command(after_long_help = crate::help::MV)]
    Mv(names::MvArgs),
    /// Make hard or symbolic links
    #[command(after_long_help = crate::help::LN)]
    Ln(names::LnArgs),
    /// Remove files, or trees in parallel
    #[command(after_long_help = crate::help::RM)]
    Rm(remove::RmArgs),
    /// Remove empty directories
    Rmdir(remove::RmdirArgs),
    /// Change modes
    #[command(after_long_help = crate::help::ATTRIBUTES)]
    Chmod(attributes::ChmodArgs),
    /// Change owners and groups
    #[command(after_long_help = crate::help::ATTRIBUTES)]
    Chown(attributes::ChownArgs),
    /// Set or clear the immutable flag
    Chattr(immutable_flag::ChattrArgs),
    /// Show which servers hold a directory, or set the default for its new subdirectories
    Layout(layout::LayoutArgs),
}

pub(crate) fn run_file_command(command: FileCommand) -> anyhow::Result<ExitCode> {
    match command {
        FileCommand::Mkdir(args) => create::run_mkdir(args),
        FileCommand::Touch(args) => create::run_touch(args),
        FileCommand::Ls(args) => inspect::run_ls(args),
        FileCommand::Stat(args) => inspect::run_stat(args),
        FileCommand::Readlink(args) => inspect::run_readlink(args),
        FileCommand::Mv(args) => names::run_mv(args),
        FileCommand::Ln(args) => names::run_ln(args),
        FileCommand::Rm(args) => remove::run_rm(args),
        FileCommand::Rmdir(args) => remove::run_rmdir(args),
        FileCommand::Chmod(args) => attributes::run_chmod(args),
        FileCommand::Chown(args) => attributes::run_chown(args),
        FileCommand::Chattr(args) => immutable_flag::run_chattr(args),
        FileCommand::Layout(args) => layout::run_layout(args),
    }
}

/// Returns what `path` names, or `None` if it does not exist.
pub(crate) async fn find_node(
    client: &Client,
    path: &ClusterPath,
    symlinks: Symlinks,
) -> Result<Option<Node>, Error> {
    match path.resolve_node(client, symlinks).await {
        Err(Error::Errno(Errno::ENOENT)) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns what `operand` leads to, or `None` if that is no inode of the cluster.
async fn follow_operand(
    client: &Client,
    resolver: &OperandResolver,
    operand: &Operand,
) -> anyhow::Result<Option<Node>> {
    ignore_unresolvable(resolver.with_read_access().resolve_node(client, operand).await)
}

/// Turns an errno, or a path that leaves the cluster, into `None`.
pub(crate) fn ignore_unresolvable<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if error.is::<OutsideCluster>() => Ok(None),
        Err(error) if matches!(find_client_error(&error), Some(Error::Errno(_))) => Ok(None),
        result => result.map(Some),
    }
}

fn has_errno<T>(result: &anyhow::Result<T>, errno: Errno) -> bool {
    result.as_ref().err().and_then(find_client_error).is_some_and(|error| *error == errno)
}

/// Treats `errno` as success if `is_ignored`.
fn ignore_errno(result: anyhow::Result<()>, errno: Errno, is_ignored: bool) -> anyhow::Result<()> {
    if is_ignored && has_errno(&result, errno) { Ok(()) } else { result }
}
