//! `varve cp -a`: makes trees in the cluster equal to local ones, in parallel.
//!
//! A copy gets its modification time last, so `--quick` never takes a partial file for complete.

mod acl;
mod contents;
mod importer;
mod source;
mod target;

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, ensure};
use varve_client::{Client, Error, Symlinks};
use varve_proto::{Errno, Node, XattrChange};

use self::importer::Importer;
use self::source::Source;
use self::target::Target;
use crate::client::ClientArgs;
use crate::file::find_node;
use crate::operand::{Access, Operand, OperandResolver};
use crate::text::{VarvePath, print_diagnostic};
use crate::tree::get_worker_count;

/// Names the source of a target that an unfinished command has made. Without it, the repeated
/// command would find a directory there, and copy into it.
const SOURCE_XATTR: &[u8] = b"user.varve.import_source";

#[derive(clap::Args, Clone, Copy)]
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
    args.run_with_clients(get_worker_count(), async |clients| {
        let client = &clients[0];
        let target_path = resolver.resolve_path(client, target, Symlinks::Follow).await;
        let target_path = target_path.with_context(|| target.to_string())?;
        let target_node = find_node(client, &target_path, Symlinks::Follow).await;
        let is_directory = target_node
            .with_context(|| target.to_string())?
            .is_some_and(|node| node.is_directory());
        let is_parent = is_directory && !options.no_target_directory;
        ensure!(is_parent || sources.len() == 1, "{target}: {}", Errno::ENOTDIR);
        let mut paths = Vec::new();
        for &source in sources {
            let source_text = std::path::absolute(source)?.into_os_string();
            let is_resumed = is_directory
                && match client.get_xattr(&target_path, SOURCE_XATTR).await {
                    Err(Error::Errno(_)) => false,
                    value => value? == source_text.as_bytes(),
                };
            let path = match VarvePath(source.as_os_str().as_bytes().into()).split_last().1 {
                b"" | b"." | b".." => target_path.clone(),
                name if is_parent && !is_resumed => target_path.join_name(name),
                _ => target_path.clone(),
            };
            ensure!(!paths.contains(&path), "{source:?}: an earlier source has the same target");
            ensure!(
                !options.delete || sources.len() == 1 || path != target_path,
                "{source:?}: --delete would remove the copies of the other sources"
            );
            paths.push(path);
        }
        for (&source, own_path) in sources.iter().zip(&paths) {
            let Some(source_path) = resolver.find_mounted_path(client, source).await? else {
                continue;
            };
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
        let importer = Importer::new(clients, options);
        for (&source, path) in sources.iter().zip(paths) {
            let result = copy_operand(&importer, client, source, &path, path == target_path).await;
            importer.check_result(source, result)?;
        }
        if let count @ 1.. = importer.changed_ownership_count.load(Ordering::Relaxed) {
            print_diagnostic(format_args!(
                "varve: {count} copies have another owner or group, which only root can keep"
            ));
        }
        Ok(importer.failures.get_exit_code())
    })
}

/// Returns whether `path` is `ancestor` or below it, whatever symbolic links either leads through.
async fn is_within(client: &Client, path: &VarvePath, ancestor: &VarvePath) -> Result<bool, Error> {
    let Ok(ancestor) = client.resolve_directory(ancestor).await else {
        return Ok(path == ancestor);
    };
    let mut path = match client.resolve_directory(path).await {
        Err(Error::Errno(_)) => path.split_last().0.unwrap_or(VarvePath(b"/".into())),
        _ => path.clone(),
    };
    loop {
        let directory = match client.resolve_directory(&path).await {
            Err(Error::Errno(Errno::ENOENT | Errno::ENOTDIR)) => return Ok(false),
            result => result?,
        };
        if directory == ancestor || directory == client.get_root() {
            return Ok(directory == ancestor);
        }
        path = path.join_name(b"..");
    }
}

async fn copy_operand(
    importer: &Arc<Importer>,
    client: &Client,
    source_path: &Path,
    path: &VarvePath,
    is_target_operand: bool,
) -> anyhow::Result<()> {
    let source = Source::read_attributes(source_path).await?;
    let (is_directory, root) = (source.metadata.is_dir(), client.get_root());
    if is_directory && is_target_operand && client.resolve_directory(path).await == Ok(root) {
        importer.copy_entries(source_path, root, true).await?;
        return importer.finish_directory(&source, root, true).await;
    }
    let path = VarvePath(path.0.strip_suffix(b"/.").unwrap_or(&path.0).into());
    let (parent, name) = client.resolve_parent(&path).await?;
    let old_node = match client.lookup_at(parent, name.clone()).await {
        Err(Error::Errno(Errno::ENOENT)) => None,
        result => Some(result?),
    };
    // A mistyped operand must not replace a directory with a file, or the reverse.
    ensure!(
        old_node.is_none_or(|node| node.is_directory() == is_directory),
        if is_directory { Errno::ENOTDIR } else { Errno::EISDIR }
    );
    let target = Target { parent, name, old_node };
    if !(is_directory && is_target_operand) {
        return importer.copy_entry(&source, target).await;
    }
    let directory = target.ensure_directory(client, source.permissions).await?;
    let node = Node::Directory(directory);
    let source_text = std::path::absolute(source_path)?.as_os_str().as_bytes().into();
    client.change_xattr_of(node, SOURCE_XATTR, XattrChange::Set(source_text)).await?;
    importer.copy_entries(source_path, directory, old_node.is_some()).await?;
    if importer.failures.get_exit_code() == ExitCode::SUCCESS {
        client.change_xattr_of(node, SOURCE_XATTR, XattrChange::Remove).await?;
    }
    importer.finish_directory(&source, directory, old_node.is_some()).await
}
