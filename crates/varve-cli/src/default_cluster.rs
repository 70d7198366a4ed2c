//! The default of `--config`: the cluster that the operands are mounted from.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clap::builder::{OsStr, Resettable};
use varve_cluster::{MountTableEntry, read_visible_mounts};

use crate::mount_identity::{has_foreign_config, read_configured_id};
use crate::text::print_diagnostic;

static OPERAND_MOUNTS: OnceLock<Vec<MountTableEntry>> = OnceLock::new();

/// Finds the mounts of the operands among `arguments`. Commands that are built later have the default.
pub(crate) fn record_operand_mounts(command: clap::Command, arguments: &[OsString]) {
    let mut mounts = read_visible_mounts().unwrap_or_default();
    if mounts.iter().all(|mount| mount.config_path.is_none() && !mount.is_automount) {
        return;
    }
    let top_matches =
        command.ignore_errors(true).try_get_matches_from(arguments).unwrap_or_default();
    let subcommands = std::iter::successors(top_matches.subcommand(), |(_, it)| it.subcommand());
    let (name, matches) = subcommands.last().unwrap_or(("", &top_matches));
    let operands = list_operands(matches);
    for operand in &operands {
        if find_containing_mount(&mounts, operand).is_some_and(|mount| mount.is_automount) {
            // Until it is mounted, the operand would be taken for a path from the cluster's root.
            _ = operand.join(".").metadata();
            mounts = read_visible_mounts().unwrap_or_default();
        }
    }
    let find_mount =
        |path: &Path| find_containing_mount(&mounts, path).filter(|it| it.config_path.is_some());
    let mut found_mounts: Vec<_> = operands.iter().filter_map(|path| find_mount(path)).collect();
    if operands.is_empty() || found_mounts.len() < operands.len() {
        found_mounts.extend(std::env::current_dir().ok().and_then(|path| find_mount(&path)));
    }
    // `status` changes nothing, and must not wait for a stuck mount.
    if matches!(matches.try_get_raw("config"), Ok(None))
        && name != "status"
        && let Some(mount) = found_mounts.iter().find(|mount| has_foreign_config(mount))
    {
        let path = &mount.mount_point;
        print_diagnostic(format_args!(
            "varve: the file from which {path:?} was mounted is now another cluster's"
        ));
        return;
    }
    OPERAND_MOUNTS.get_or_init(|| found_mounts.into_iter().cloned().collect());
}

pub(crate) fn find_containing_mount<'a>(
    mounts: &'a [MountTableEntry],
    path: &Path,
) -> Option<&'a MountTableEntry> {
    let containing_mounts = mounts.iter().filter(|mount| path.starts_with(&mount.mount_point));
    containing_mounts.max_by_key(|mount| mount.mount_point.as_os_str().len())
}

/// Returns the positional arguments that are paths.
fn list_operands(matches: &clap::ArgMatches) -> Vec<PathBuf> {
    // The sources of `ln -s` are the contents of the links.
    let is_symbolic = matches!(matches.try_get_one("symbolic"), Ok(Some(&true)));
    let ids = ["path", "paths", "source", "sources", "target", "destination"].into_iter();
    let ids = ids.filter(|&id| id != "sources" || !is_symbolic);
    ids.filter_map(|id| matches.try_get_raw(id).ok()?).flatten().map(PathBuf::from).collect()
}

/// Returns the Varve mounts that contain an operand, and then that of the working directory unless
/// every operand has one.
pub(crate) fn list_operand_mounts() -> &'static [MountTableEntry] {
    OPERAND_MOUNTS.get().map_or(&[], Vec::as_slice)
}

/// Has no value if the mounts belong to several clusters.
pub(crate) fn find_mounted_config() -> Resettable<OsStr> {
    let mut paths = list_operand_mounts().iter().filter_map(|mount| mount.config_path.as_deref());
    let first_path = paths.next();
    let path =
        first_path.filter(|first| paths.all(|path| is_same_cluster(first, path) == Some(true)));
    path.map(|path| path.as_os_str().into()).into()
}

/// Returns `None` if a cluster file is needed but unreadable, as it may be in a container.
pub(crate) fn is_same_cluster(config_path: &Path, other_path: &Path) -> Option<bool> {
    Some(
        config_path == other_path
            || read_configured_id(config_path)? == read_configured_id(other_path)?,
    )
}
