//! `varve evict`.

use std::collections::BTreeMap;

use varve_proto::{AccessList, ClientId};

use super::administrator::{
    Administrator, AdministratorArgs, REPLY_TIMEOUT, URGENT_REPLY_TIMEOUT, read_wall_time,
};
use super::inventory::{Inventory, ListedClient};
use crate::text::{escape_bytes, print_diagnostic};

#[derive(clap::Args)]
pub(crate) struct EvictArgs {
    /// A node, for all its clients; or one client's name or ID from `varve clients`
    #[arg(value_name = "NAME")]
    name: String,
    #[command(flatten)]
    administrator: AdministratorArgs,
}

/// Evicts the clients that `is_selected` chooses, and returns their count. `create_additions` returns
/// what else the servers get, from the first list of clients.
pub(super) async fn evict_clients(
    administrator: &Administrator,
    is_selected: impl Fn(&ListedClient) -> bool,
    create_additions: impl FnOnce(&Inventory) -> anyhow::Result<AccessList>,
) -> anyhow::Result<usize> {
    let mut evicted_names = BTreeMap::<ClientId, String>::new();
    let mut add_evictions = |inventory: &Inventory, mut additions: AccessList| {
        for client in inventory.iterate_node_clients().filter(|client| is_selected(client)) {
            if evicted_names.insert(client.id, client.get_name()).is_none() {
                additions.evicted_clients.insert(client.id, read_wall_time());
            }
        }
        additions
    };
    let extend_list = async |additions: AccessList| match additions.is_empty() {
        true => Ok(()),
        false => administrator.extend_list(&additions).await,
    };
    administrator.find_added_servers(URGENT_REPLY_TIMEOUT).await;
    let inventory = Inventory::fetch(administrator, URGENT_REPLY_TIMEOUT).await?;
    let additions = add_evictions(&inventory, create_additions(&inventory)?);
    if inventory.failures.is_empty() {
        extend_list(additions).await?;
    } else {
        // A slow server may know of further clients.
        let fetch_inventory = Inventory::fetch(administrator, REPLY_TIMEOUT);
        let ((), inventory) = futures::try_join!(extend_list(additions), fetch_inventory)?;
        extend_list(add_evictions(&inventory, AccessList::default())).await?;
    }
    for name in evicted_names.values() {
        print_diagnostic(format_args!("Evicted {}.", escape_bytes(name.as_bytes())));
    }
    Ok(evicted_names.len())
}

pub(crate) fn run_evict(EvictArgs { name, administrator }: EvictArgs) -> anyhow::Result<()> {
    administrator.run_command(async |administrator| {
        let is_selected = |client: &ListedClient| client.matches_name(&name);
        let client_count =
            evict_clients(&administrator, is_selected, |_| Ok(AccessList::default())).await?;
        anyhow::ensure!(
            client_count > 0,
            "no client has the name {name:?}: `varve clients` lists those that are not evicted"
        );
        Ok(())
    })
}
