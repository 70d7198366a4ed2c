//! The two steps of `varve credentials rotate`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use itertools::Itertools;
use varve_net::{CredentialFile, SERVER_NAME};
use varve_proto::{AccessList, AuthorityId};

use super::add_authority;
use super::directory::{CredentialDirectory, write_file};
use crate::access::administrator::{Administrator, REPLY_TIMEOUT};
use crate::access::inventory::Inventory;
use crate::client::RetryableError;
use crate::text::{escape_bytes, print_diagnostic};

/// Bounds the size of a credential file.
const MAX_AUTHORITY_COUNT: usize = 16;
/// Processes notice a new file within a few seconds.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PRINTED_NAME_COUNT: usize = 20;

fn is_name_revoked(list: &AccessList, file: &CredentialFile) -> bool {
    let identity = file.get_identity();
    list.revoked_names.get(&identity.name) >= Some(&identity.issue_time)
}

pub(super) async fn start_rotation(
    administrator: &Administrator,
    directory: &CredentialDirectory,
) -> anyhow::Result<()> {
    ensure!(
        directory.server_file.list_authorities().count() < MAX_AUTHORITY_COUNT,
        "{:?} has {MAX_AUTHORITY_COUNT} authorities: run `varve credentials rotate --finish` first",
        directory.server_path
    );
    let list = administrator.fetch_list().await?;
    let mut client_files = directory.load_client_files()?;
    client_files.retain(|(_, file)| !is_name_revoked(&list, file));
    let authority = add_authority(administrator, directory).await?;
    let mut issuer = directory.create_issuer(&authority, &list)?;
    let mut server_file = issuer.issue_file(SERVER_NAME)?;
    server_file.append_certificates(CredentialFile::load_file(&directory.server_path)?);
    write_file(&server_file, &directory.server_path)?;
    for (path, file) in client_files {
        issuer.write_client_file(&file.get_identity().name, &path)?;
    }
    print_diagnostic(format_args!(
        "Copy these files to their machines, in any order. Then run `varve credentials rotate --finish`."
    ));
    Ok(())
}

/// Returns the servers and clients that are not known to have credentials from `authority`.
fn list_outdated_processes(inventory: &Inventory, authority: AuthorityId) -> Vec<String> {
    let unreachable = inventory.failures.keys().map(|server| format!("{server} (unreachable)"));
    let servers = inventory.reports.iter().filter(|(_, report)| report.authority != authority);
    // A disconnected client is listed while it has locks, buffered writes or open files.
    let clients = inventory.clients.values();
    let clients = clients.filter(|it| it.certificates.iter().all(|it| it.authority != authority));
    // The clients of one process share a name, and would displace others from the printed names.
    let clients = clients.map(|it| escape_bytes(it.get_name().as_bytes())).sorted().dedup();
    unreachable.chain(servers.map(|(server, _)| server.to_string())).chain(clients).collect()
}

async fn wait_for_adoption(
    administrator: &Administrator,
    authority: AuthorityId,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + ADOPTION_TIMEOUT.min(administrator.timeout);
    loop {
        let names = list_outdated_processes(
            &Inventory::fetch(administrator, REPLY_TIMEOUT).await?,
            authority,
        );
        if names.is_empty() {
            return Ok(());
        } else if Instant::now() >= deadline {
            return Err(RetryableError(format!(
                "{} processes lack the new credentials, and --force cuts them off: {}",
                names.len(),
                names.iter().take(MAX_PRINTED_NAME_COUNT).join(", ")
            ))
            .into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn finish_rotation(
    administrator: &Administrator,
    directory: &CredentialDirectory,
    is_forced: bool,
) -> anyhow::Result<()> {
    let authority = directory.server_file.get_identity().authority;
    ensure!(
        directory.load_authority()?.is_some_and(|it| it.id == authority),
        "{:?} is not from the authority {:?}: run `varve credentials rotate` first",
        directory.server_path,
        directory.authority_path
    );
    administrator.find_added_servers(REPLY_TIMEOUT).await;
    let mut files = directory.load_client_files()?;
    files.insert(
        0,
        (directory.server_path.clone(), CredentialFile::load_file(&directory.server_path)?),
    );
    let list = administrator.fetch_list().await?;
    let mut retired_authorities = BTreeSet::from_iter(list.authorities.keys().copied());
    retired_authorities.extend(directory.server_file.list_authorities());
    retired_authorities.remove(&authority);
    if !is_forced {
        for (path, file) in &files {
            ensure!(
                file.get_identity().authority == authority || is_name_revoked(&list, file),
                "{path:?} is from a previous authority, as after an interrupted rotation: run `varve credentials rotate` again"
            );
        }
        wait_for_adoption(administrator, authority).await?;
    }
    administrator.extend_list(&AccessList { retired_authorities, ..AccessList::default() }).await?;
    for (path, mut file) in files {
        if file.get_identity().authority == authority && file.list_authorities().count() > 1 {
            file.remove_previous_authorities();
            write_file(&file, &path)?;
        }
    }
    print_diagnostic(format_args!(
        "Servers refuse the previous credentials. Copy these files again, so that nodes refuse a server that has them."
    ));
    Ok(())
}
