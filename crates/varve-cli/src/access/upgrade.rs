//! `varve upgrade`.

use std::time::{Duration, Instant};

use anyhow::ensure;
use itertools::Itertools;
use serde::Serialize;
use varve_net::ProcessDescription;
use varve_proto::AccessList;

use super::administrator::{Administrator, AdministratorArgs, REPLY_TIMEOUT};
use super::inventory::Inventory;
use crate::client::RetryableError;
use crate::text::{align_columns, escape_bytes, print_diagnostic, write_json, write_stdout};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub(crate) enum UpgradeCommand {
    /// Show the version of each server and client, and the format that servers write
    Status {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        administrator: AdministratorArgs,
    },
    /// Make servers write the latest format that they support. The previous release then cannot run them
    Finalize(AdministratorArgs),
}

#[derive(Serialize)]
struct ProcessRow<'a> {
    name: String,
    version: &'a str,
    /// The latest that it supports.
    format: u32,
}

impl<'a> ProcessRow<'a> {
    fn new(name: String, process: &'a ProcessDescription) -> Self {
        Self { name, version: &process.release, format: process.wire_versions.max }
    }
}

#[derive(Serialize)]
struct UpgradeStatus<'a> {
    /// The lowest that any server writes.
    active_format: u32,
    /// The highest that any server supports.
    latest_format: u32,
    servers: Vec<ProcessRow<'a>>,
    clients: Vec<ProcessRow<'a>>,
    unreachable_servers: Vec<String>,
}

impl<'a> UpgradeStatus<'a> {
    fn new(inventory: &'a Inventory) -> Self {
        let reports = inventory.reports.iter();
        let servers = Vec::from_iter(
            reports.clone().map(|(server, it)| ProcessRow::new(server.to_string(), &it.process)),
        );
        let clients = inventory.iterate_node_clients().filter(|client| client.is_connected);
        let clients = clients.filter_map(|it| {
            Some(ProcessRow::new(it.get_name(), &it.connection.as_ref()?.client.process))
        });
        Self {
            active_format: reports.map(|(_, it)| it.active_version).min().unwrap_or_default(),
            latest_format: servers.iter().map(|server| server.format).max().unwrap_or_default(),
            servers,
            clients: clients.sorted_by(|left, right| left.name.cmp(&right.name)).collect(),
            unreachable_servers: inventory.failures.keys().map(ToString::to_string).collect(),
        }
    }

    /// Fails unless all servers are known to support the latest format.
    fn check_servers(&self) -> anyhow::Result<()> {
        let Self { latest_format, unreachable_servers, .. } = self;
        let outdated_servers = self.servers.iter().filter(|server| server.format < *latest_format);
        let names = outdated_servers.map(|server| &server.name).join(", ");
        ensure!(
            names.is_empty(),
            "these servers do not support format {latest_format} yet: {names}"
        );
        let names = unreachable_servers.join(", ");
        ensure!(
            names.is_empty(),
            RetryableError(format!("these servers are unreachable: {names}"))
        );
        Ok(())
    }

    fn format_text(&self) -> String {
        let format_row = |row: &ProcessRow<'_>| {
            let [name, version] =
                [&*row.name, row.version].map(|text| escape_bytes(text.as_bytes()));
            format!("{name}\t{version}\t{}\n", row.format)
        };
        let lines = String::from_iter(self.servers.iter().chain(&self.clients).map(format_row));
        let Self { active_format, latest_format, .. } = *self;
        let next_step = match self.check_servers() {
            Err(error) => format!(", and {error}"),
            Ok(()) if active_format == latest_format => ", the latest that they support".into(),
            Ok(()) => format!(". `varve upgrade finalize` activates format {latest_format}"),
        };
        align_columns(&format!("PROCESS\tVERSION\tFORMAT\n{lines}"))
            + &format!("\nServers write format {active_format}{next_step}.\n")
    }
}

async fn finalize_upgrade(administrator: &Administrator) -> anyhow::Result<()> {
    let deadline = Instant::now() + administrator.timeout;
    let mut has_sent_version = false;
    loop {
        let inventory = Inventory::fetch(administrator, REPLY_TIMEOUT).await?;
        let status = UpgradeStatus::new(&inventory);
        let finalized_version = status.latest_format;
        if !has_sent_version {
            status.check_servers()?;
        }
        if status.active_format == finalized_version {
            print_diagnostic(format_args!("Format {finalized_version} is active."));
            return Ok(());
        } else if !std::mem::replace(&mut has_sent_version, true) {
            administrator
                .extend_list(&AccessList { finalized_version, ..AccessList::default() })
                .await?;
        }
        ensure!(
            Instant::now() < deadline,
            RetryableError(format!(
                "some servers have not activated format {finalized_version} yet, and continue by themselves"
            ))
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub(crate) fn run_upgrade(command: UpgradeCommand) -> anyhow::Result<()> {
    let (UpgradeCommand::Status { administrator: args, .. } | UpgradeCommand::Finalize(args)) =
        &command;
    args.run_command(async |administrator| {
        administrator.find_added_servers(REPLY_TIMEOUT).await;
        let UpgradeCommand::Status { json, .. } = command else {
            return finalize_upgrade(&administrator).await;
        };
        let inventory = Inventory::fetch(&administrator, REPLY_TIMEOUT).await?;
        let status = UpgradeStatus::new(&inventory);
        if json { write_json(&status) } else { write_stdout(status.format_text()) }
    })
}
