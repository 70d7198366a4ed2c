//! `varve restore`: copies a file or a tree out of a snapshot.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use varve_client::Symlinks;
use varve_proto::{Errno, SnapshotName};

use super::importer::Importer;
use super::source::Source;
use super::target::Target;
use super::{ImportOptions, count_clients, find_target, raise_descriptor_limit};
use crate::client::ClientArgs;
use crate::file::find_node;
use crate::operand::{Access, Operand, OperandResolver};
use crate::snapshot::explain_error;
use crate::text::print_diagnostic;

#[derive(clap::Args)]
#[command(after_help = "Example: varve restore --snapshot daily-2027-01-09 results results")]
pub(crate) struct RestoreArgs {
    /// The snapshot, as `varve snapshot list` names it
    #[arg(long, value_name = "NAME")]
    snapshot: SnapshotName,
    /// The path that the file or tree had in the snapshot
    source: Operand,
    /// The path of its copy, which must not exist
    destination: Operand,
    #[command(flatten)]
    client: ClientArgs,
}

pub(crate) fn run_restore(args: RestoreArgs) -> anyhow::Result<ExitCode> {
    let RestoreArgs { snapshot: name, source, destination, client: client_args } = &args;
    let resolver = OperandResolver::new(&client_args.config, Access::Change)?;
    let descriptor_limit = raise_descriptor_limit();
    client_args.run_with_clients(count_clients(descriptor_limit), async |clients| {
        let client = &clients[0];
        let snapshot = client.open_snapshot(name).await.map_err(explain_error);
        let snapshot = &snapshot.with_context(|| format!("cannot read snapshot \"{name}\""))?;
        let read_source = async {
            let resolver = resolver.create_snapshot_resolver(client).await;
            let path = resolver.resolve_path(snapshot, source, Symlinks::NoFollow).await?;
            let attributes = path.read_attributes(snapshot, Symlinks::NoFollow).await?;
            Source::read_in_snapshot(
                snapshot,
                Path::new(OsStr::from_bytes(&source.0.0)),
                attributes,
            )
            .await
        };
        let source =
            read_source.await.with_context(|| format!("'{source}' in snapshot \"{name}\""))?;
        let find_free_target = async {
            let path = resolver.resolve_entry(client, destination).await?;
            ensure!(find_node(client, &path, Symlinks::NoFollow).await?.is_none(), Errno::EEXIST);
            ensure!(source.is_directory || !path.text.0.ends_with(b"/"), Errno::ENOTDIR);
            // If the name appears meanwhile, the creation fails.
            Ok(Target { old_node: None, ..find_target(client, &path, None).await? })
        };
        let target =
            find_free_target.await.with_context(|| format!("cannot create '{destination}'"))?;
        let importer =
            Importer::new(clients, resolver.clone(), ImportOptions::default(), descriptor_limit);
        importer.check_result(&source.path, importer.copy_entry(&source, target).await)?;
        if importer.failures.get_exit_code() != ExitCode::SUCCESS
            && let count @ 1.. = importer.immutable_flags.discard_deferred_flags()
        {
            print_diagnostic(format_args!(
                "varve: {count} copies lack their immutable flag, so that the incomplete '{destination}' can be removed"
            ));
        }
        importer.finish_copies().await
    })
}
