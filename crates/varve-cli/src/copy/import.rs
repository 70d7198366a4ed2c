//! `varve cp -a`: makes trees in the cluster equal to local ones, in parallel.
//!
//! A copy gets its modification time last, so `--quick` never takes a partial file for complete.

mod acl;
pub(crate) mod backup;
mod contents;
mod entry_set;
mod field_table;
mod fields;
mod immutable_flags;
mod importer;
mod listing;
mod marker;
mod remover;
pub(crate) mod restore;
mod source;
mod source_backup;
mod target;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use varve_client::{Client, Error, Symlinks};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno, Node};

use self::importer::Importer;
use self::source::Source;
use self::target::Target;
use crate::client::ClientArgs;
use crate::file::find_node;
use crate::operand::{Access, ClusterPath, NestedMounts, Operand, OperandResolver};
use crate::text::VarvePath;
use crate::tree::{Directory, get_worker_count};

/// A client has a connection to each server. They must fit into the part of the open-file limit
/// that the sources leave.
const DESCRIPTORS_PER_CLIENT: usize = 1024;
const COVERED_COPY_MESSAGE: &str = "another mount covers its copy";

#[derive(clap::Args, Clone, Copy, Default)]
pub(super) struct ImportOptions {
    /// With -a: make TARGET the copy of SOURCE even if it is a directory
    #[arg(short = 'T', long, requires = "archive")]
    no_target_directory: bool,
    /// With -a: remove the names below each copy that its source lacks
    #[arg(long, requires = "archive")]
    delete: bool,
    /// With -a: keep a file that has its source's size and modification time, without reading it
    #[arg(long, requires = "archive")]
    quick: bool,
}

pub(super) fn import_trees(
    args: &ClientArgs,
    sources: &[&Path],
    target: &Operand,
    options: ImportOptions,
) -> anyhow::Result<ExitCode> {
    let resolver = OperandResolver::new(&args.config, Access::Change)?;
    let descriptor_limit = raise_descriptor_limit();
    args.run_with_clients(count_clients(descriptor_limit), async |clients| {
        let client = &clients[0];
        let resolved = resolver.resolve_inode(client, target, Symlinks::Follow).await;
        let resolved = resolved.with_context(|| target.to_string())?;
        let (mount_paths, mut target_path) =
            (resolver.list_inner_mount_points(&resolved), resolved.path.clone());
        let target_node = find_node(client, &target_path, Symlinks::Follow).await;
        let target_node = target_node.with_context(|| target.to_string())?;
        let target_directory = match target_node {
            None if !options.no_target_directory => {
                resolved.check_dangling_link(client).await.map(|()| None)?
            }
            Some(Node::Directory(directory)) => Some(directory),
            _ => None,
        };
        let parent = target_directory.filter(|_| !options.no_target_directory);
        ensure!(parent.is_some() || sources.len() == 1, "{target}: {}", Errno::ENOTDIR);
        // As with cp(1), a link replaces the target's name, and not the file that this leads to.
        if parent.is_none()
            && (target_node.is_none()
                || sources[0].symlink_metadata().is_ok_and(|it| !it.is_file() && !it.is_dir()))
        {
            target_path = resolver.resolve_path(client, target, Symlinks::NoFollow).await?;
        }
        let mut paths = Vec::new();
        for &source in sources {
            let path = match (get_source_name(source), parent) {
                (Some(name), Some(parent))
                    if sources.len() > 1
                        || !marker::is_unfinished_copy(client, parent, source, options.delete)
                            .await? =>
                {
                    target_path.join_name(&name)
                }
                _ => target_path.clone(),
            };
            let copy_path = Path::new(OsStr::from_bytes(&path.text.0));
            if let Some(mount_path) = mount_paths
                .iter()
                .find(|it| Path::new(OsStr::from_bytes(&it.text.0)).starts_with(copy_path))
            {
                bail!("{source:?}: another mount covers '{mount_path}' in its copy");
            }
            ensure!(!paths.contains(&path), "{source:?}: an earlier source has the same target");
            ensure!(
                !options.delete || sources.len() == 1 || path != target_path,
                "{source:?}: --delete would remove the copies of the other sources"
            );
            paths.push(path);
        }
        for (&source, own_path) in
            sources.iter().zip(&paths).filter(|(source, _)| !source.is_symlink())
        {
            for source_path in resolver.list_mounted_paths(client, source).await? {
                ensure!(
                    !is_within(client, own_path, &source_path).await?,
                    "cannot copy {source:?} into itself"
                );
                for path in &paths {
                    ensure!(
                        !is_within(client, &source_path, path).await?,
                        "{source:?} is inside the target '{path}'"
                    );
                }
            }
        }
        for &source in sources.iter().filter(|_| options.delete && target_directory.is_some()) {
            ensure!(
                !resolver.is_overlay_of_cluster(client, source)?,
                "cannot tell whether {source:?} overlaps the target, because an overlay shows this cluster's files there: omit --delete"
            );
        }
        let importer = Importer::new(clients, resolver.clone(), options, descriptor_limit);
        for (&source, path) in sources.iter().zip(paths) {
            let (is_target_operand, mounts) = (path == target_path, resolved.nested_mounts.clone());
            let result =
                copy_operand(&importer, client, source, (&path, mounts), is_target_operand, options).await;
            importer.check_result(source, result)?;
        }
        importer.finish_copies().await
    })
}

fn count_clients(descriptor_limit: usize) -> usize {
    (descriptor_limit / DESCRIPTORS_PER_CLIENT).clamp(1, get_worker_count())
}

/// Raises the soft open-file limit as far as permitted, and returns it.
fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // After a refusal, the import adapts to the old limit.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Returns the name that the copy of `source` has in a target directory, if any.
fn get_source_name(source: &Path) -> Option<Vec<u8>> {
    let name = VarvePath(source.as_os_str().as_bytes().into()).split_last().1.to_vec();
    (!matches!(&name[..], b"" | b"." | b"..")).then_some(name)
}

/// Returns whether `path` is `ancestor` or below it, whatever symbolic links either leads through.
async fn is_within(
    client: &Client,
    path: &ClusterPath,
    ancestor: &ClusterPath,
) -> Result<bool, Error> {
    let ancestor = match ancestor.resolve_directory(client).await {
        Err(Error::Errno(_)) => return Ok(path.text == ancestor.text),
        result => result?,
    };
    let mut path = match path.resolve_directory(client).await {
        Err(Error::Errno(_)) => path.get_parent().unwrap_or(ClusterPath::create_root(client)),
        _ => path.clone(),
    };
    loop {
        let directory = match path.resolve_directory(client).await {
            Err(Error::Errno(Errno::ENOENT | Errno::ENOTDIR)) => return Ok(false),
            result => result?,
        };
        if directory == ancestor || directory == client.get_root() {
            return Ok(directory == ancestor);
        }
        path = path.join_name(b"..");
    }
}

async fn create_top(
    client: &Client,
    path: ClusterPath,
    handle: DirectoryHandle,
    mounts: Option<Arc<NestedMounts>>,
) -> anyhow::Result<Arc<Directory>> {
    Directory::from_operand(client, &Operand(path.text.clone()), handle, &path, mounts).await
}

async fn find_target(
    client: &Client,
    path: &ClusterPath,
    mounts: Option<Arc<NestedMounts>>,
) -> anyhow::Result<Target> {
    let (parent, name) = path.resolve_parent(client).await?;
    let parent_path = path.get_parent().unwrap_or(ClusterPath::create_root(client));
    let parent = create_top(client, parent_path, parent, mounts).await?;
    let mut target =
        Target { parent, name, old_node: None, may_inherit_acl: true, is_parent_private: false };
    target.refresh_old_node(client).await?;
    if let Some(Ok(node @ Node::Directory(_))) = path.get_resolved_node() {
        ensure!(target.old_node == Some(node), Error::from(Errno::ESTALE));
    }
    Ok(target)
}

async fn copy_operand(
    importer: &Arc<Importer>,
    client: &Client,
    source_path: &Path,
    (path, mounts): (&ClusterPath, Option<Arc<NestedMounts>>),
    is_target_operand: bool,
    options: ImportOptions,
) -> anyhow::Result<()> {
    let source = Source::read_operand(source_path).await?;
    let (is_directory, root) = (source.is_directory, client.get_root());
    ensure!(is_directory || !path.text.0.ends_with(b"/"), Errno::ENOTDIR);
    if is_directory && is_target_operand && path.resolve_directory(client).await == Ok(root) {
        importer.immutable_flags.clear_flag(client, &source, Node::Directory(root)).await?;
        importer
            .copy_entries(&source, create_top(client, path.clone(), root, mounts).await?, true)
            .await?;
        return importer.finish_directory(client, &source, root, true, false).await;
    }
    let parent_path = path.get_parent().filter(|_| path.text.0.ends_with(b"/."));
    let target = find_target(client, parent_path.as_ref().unwrap_or(path), mounts).await?;
    if let Some(node) = target.old_node.filter(|_| !is_target_operand) {
        let entries = [DirectoryEntry { name: target.name.clone(), node }];
        ensure!(target.parent.list_covered_names(&entries).await?.is_empty(), COVERED_COPY_MESSAGE);
    }
    // A mistyped operand must not replace a directory with a file, or the reverse.
    ensure!(
        target.old_node.is_none_or(|node| node.is_directory() == is_directory),
        if is_directory { Errno::ENOTDIR } else { Errno::EISDIR }
    );
    if !(is_directory && is_target_operand) {
        return importer.copy_entry(&source, target).await;
    }
    let has_existed = target.old_node.is_some();
    importer.immutable_flags.clear_old_flag(client, &source, &target).await?;
    let directory =
        if has_existed || options.no_target_directory || get_source_name(source_path).is_none() {
            target.ensure_directory(client, &source).await?
        } else {
            marker::create_marked_directory(
                client,
                (target.parent.handle, target.name.clone()),
                source_path,
                options.delete,
                source.get_layout(),
            )
            .await?
        };
    importer
        .copy_entries(&source, target.parent.create_child(target.name, directory), has_existed)
        .await?;
    importer.finish_directory(client, &source, directory, has_existed, true).await?;
    if importer.failures.get_exit_code() == ExitCode::SUCCESS {
        marker::remove_marker(client, directory).await?;
    }
    Ok(())
}
