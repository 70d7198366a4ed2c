//! `varve credentials`.

mod directory;
mod rotation;

use std::time::Duration;

use anyhow::ensure;
use varve_net::{Authority, SHARED_CLIENT_NAME, check_node_name};
use varve_proto::AccessList;

use self::directory::CredentialDirectory;
use super::administrator::{Administrator, AdministratorArgs, REPLY_TIMEOUT, read_wall_time};
use super::eviction::evict_clients;
use super::inventory::{Inventory, ListedClient};
use crate::replication::lock_cluster_file;
use crate::text::print_diagnostic;

#[derive(clap::Subcommand)]
pub(crate) enum CredentialsCommand {
    /// Write credentials for nodes, and print their paths. Each node installs its file as client.pem
    Issue {
        #[arg(value_name = "NAME", required = true, value_parser = check_node_name)]
        names: Vec<String>,
        #[command(flatten)]
        administrator: AdministratorArgs,
    },
    /// Refuse all credentials that a node has got so far, and evict the clients that use them
    Revoke {
        /// A name that was given to `issue`, or `client` for the credentials that nodes share
        #[arg(value_name = "NAME", value_parser = check_node_name)]
        name: String,
        /// Also if neither a file nor a connected client has this name
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        administrator: AdministratorArgs,
    },
    /// Replace the authority, and rewrite all credential files. The previous ones stay valid until --finish
    Rotate {
        /// Refuse the previous credentials, once all servers and clients have the new ones
        #[arg(long)]
        finish: bool,
        /// Also if some lack the new credentials, which cuts them off
        #[arg(long, requires = "finish")]
        force: bool,
        #[command(flatten)]
        administrator: AdministratorArgs,
    },
}

pub(crate) fn run_credentials(command: CredentialsCommand) -> anyhow::Result<()> {
    use CredentialsCommand::{Issue, Revoke, Rotate};
    let (Issue { administrator: args, .. }
    | Revoke { administrator: args, .. }
    | Rotate { administrator: args, .. }) = &command;
    let _lock = lock_cluster_file(&args.config)?;
    args.run_command(async |administrator| {
        let directory = CredentialDirectory::new(&administrator);
        match command {
            Issue { ref names, .. } => issue_credentials(&administrator, &directory, names).await,
            Revoke { ref name, force, .. } => {
                revoke_credentials(&administrator, &directory, name, force).await
            }
            Rotate { finish: false, .. } => {
                rotation::start_rotation(&administrator, &directory).await
            }
            Rotate { force, .. } => {
                rotation::finish_rotation(&administrator, &directory, force).await
            }
        }
    })
}

/// Creates an authority, and stores its key once the servers trust it.
async fn add_authority(
    administrator: &Administrator,
    directory: &CredentialDirectory,
) -> anyhow::Result<Authority> {
    let authority = Authority::generate().map_err(anyhow::Error::from_boxed)?;
    administrator.find_added_servers(REPLY_TIMEOUT).await;
    administrator.extend_list(&authority.create_addition()).await?;
    authority.save_file(&directory.authority_path)?;
    Ok(authority)
}

async fn issue_credentials(
    administrator: &Administrator,
    directory: &CredentialDirectory,
    names: &[String],
) -> anyhow::Result<()> {
    // Credentials can be issued before the servers first start.
    let list =
        Administrator { timeout: Duration::ZERO, ..administrator.clone() }.fetch_list().await;
    let list = list.unwrap_or_default();
    let authority = match directory.load_authority()? {
        Some(authority) => authority,
        None => add_authority(administrator, directory).await?,
    };
    ensure!(
        !list.retired_authorities.contains(&authority.id),
        "a rotation on another machine has retired {:?}: run the command there",
        directory.authority_path
    );
    let mut issuer = directory.create_issuer(&authority, &list)?;
    names
        .iter()
        .try_for_each(|name| issuer.write_client_file(name, &directory.get_client_path(name)))
}

async fn revoke_credentials(
    administrator: &Administrator,
    directory: &CredentialDirectory,
    name: &str,
    is_forced: bool,
) -> anyhow::Result<()> {
    let is_selected = |client: &ListedClient| client.uses_only_credentials(name);
    let create_revocation = |inventory: &Inventory| {
        let file = directory.load_client_file(&directory.get_client_path(name))?;
        let certificates = inventory.clients.values().flat_map(|client| &client.certificates);
        let certificates = certificates.chain(file.as_ref().map(|file| file.get_identity()));
        // The clock of the machine that has issued them may be ahead.
        let issue_time = certificates.filter(|it| it.name == name).map(|it| it.issue_time).max();
        ensure!(
            issue_time.is_some() || name == SHARED_CLIENT_NAME || is_forced,
            "neither {:?} nor a connected client has the credentials {name:?}: --force revokes them nevertheless",
            directory.get_client_path(name)
        );
        let time = issue_time.unwrap_or_default().max(read_wall_time());
        Ok(AccessList { revoked_names: [(name.into(), time)].into(), ..AccessList::default() })
    };
    evict_clients(administrator, is_selected, create_revocation).await?;
    print_diagnostic(format_args!("Revoked the credentials {name}."));
    Ok(())
}
