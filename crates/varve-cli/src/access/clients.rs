//! `varve clients`.

use std::net::IpAddr;

use itertools::Itertools;
use serde::Serialize;
use varve_proto::{ClientHoldings, FileSample, InodeId, VersionRange};

use super::administrator::{AdministratorArgs, REPLY_TIMEOUT};
use super::inventory::{Inventory, ListedClient};
use crate::text::{align_columns, escape_bytes, print_diagnostic, write_json, write_stdout};

const MAX_PRINTED_WAITER_COUNT: usize = 3;

#[derive(clap::Args)]
pub(crate) struct ClientsArgs {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    administrator: AdministratorArgs,
}

#[derive(Serialize)]
struct Waiter {
    name: String,
    inode: InodeId,
}

/// The optional fields are absent for a client that no server has seen since its own start.
#[derive(Serialize)]
struct ClientRow<'a> {
    name: String,
    /// Text, because it exceeds the precision of a JSON number.
    id: String,
    node: Option<&'a str>,
    process_id: Option<u32>,
    address: Option<IpAddr>,
    credentials: Option<&'a str>,
    version: Option<&'a str>,
    wire_versions: Option<VersionRange>,
    is_connected: bool,
    last_contact_seconds: Option<f64>,
    locks: &'a FileSample,
    leases: &'a FileSample,
    open_files: &'a FileSample,
    waiters: Vec<Waiter>,
}

impl<'a> ClientRow<'a> {
    fn new(client: &'a ListedClient, inventory: &Inventory) -> Self {
        let ClientHoldings { locks, exclusive_leases, subscriptions, waiters } = &client.holdings;
        let connection = client.connection.as_ref();
        let process = connection.map(|connection| &connection.client.process);
        let waiters =
            waiters.iter().filter(|(id, _)| *id != client.id).map(|&(id, inode)| Waiter {
                name: inventory
                    .clients
                    .get(&id)
                    .map_or_else(|| id.0.to_string(), ListedClient::get_name),
                inode,
            });
        Self {
            name: client.get_name(),
            id: client.id.0.to_string(),
            node: client.get_node_name(),
            process_id: process.map(|process| process.process_id),
            address: connection.and_then(|connection| connection.address),
            credentials: connection.map(|connection| &*connection.certificate.name),
            version: process.map(|process| &*process.release),
            wire_versions: process.map(|process| process.wire_versions),
            is_connected: client.is_connected,
            last_contact_seconds: connection.map(|connection| connection.idle_time.as_secs_f64()),
            locks,
            leases: exclusive_leases,
            open_files: subscriptions,
            waiters: waiters.collect(),
        }
    }

    fn format_line(&self) -> String {
        let escape_text = |text: &str| escape_bytes(text.as_bytes());
        let mut contact =
            self.last_contact_seconds.map_or("-".into(), |it| format!("{it:.1} s ago"));
        if !self.is_connected {
            contact += ", disconnected";
        }
        let printed_waiters = self.waiters.iter().take(MAX_PRINTED_WAITER_COUNT);
        let mut waiters = printed_waiters
            .map(|it| format!("{} (inode {})", escape_text(&it.name), it.inode))
            .join(", ");
        if self.waiters.len() > MAX_PRINTED_WAITER_COUNT {
            waiters += " and others";
        }
        format!(
            "{}\t{}\t{contact}\t{}\t{}\t{}\t{}\n",
            escape_text(&self.name),
            escape_text(self.version.unwrap_or("-")),
            self.locks.count,
            self.leases.count,
            self.open_files.count,
            if waiters.is_empty() { "-" } else { &waiters },
        )
    }
}

pub(crate) fn run_clients(args: ClientsArgs) -> anyhow::Result<()> {
    args.administrator.run_command(async |administrator| {
        administrator.find_added_servers(REPLY_TIMEOUT).await;
        let inventory = Inventory::fetch(&administrator, REPLY_TIMEOUT).await?;
        let mut rows = Vec::from_iter(
            inventory.iterate_node_clients().map(|it| ClientRow::new(it, &inventory)),
        );
        rows.sort_by_key(|row| (row.node, row.process_id));
        if args.json {
            let servers = Vec::from_iter(inventory.failures.keys().map(ToString::to_string));
            return write_json(
                &serde_json::json!({ "clients": rows, "unreachable_servers": servers }),
            );
        }
        for (server, cause) in &inventory.failures {
            print_diagnostic(format_args!(
                "varve: the list lacks what only {server} knows: {cause}"
            ));
        }
        let lines = String::from_iter(rows.iter().map(ClientRow::format_line));
        write_stdout(align_columns(&format!(
            "NAME\tVERSION\tLAST CONTACT\tLOCKS\tLEASES\tOPEN FILES\tWAITERS\n{lines}"
        )))
    })
}
