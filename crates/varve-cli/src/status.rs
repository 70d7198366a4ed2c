//! `varve status`.

mod awaited_clients;
mod domains;
mod redundancy;

use std::time::Duration;

use indicatif::{BinaryBytes, HumanCount};
use serde::Serialize;
use varve_client::{Cause, Client, Connector, Error};
use varve_cluster::{Redundancy, ShardRedundancy};
use varve_net::{
    AccessConnection, ClusterConfig, Role, ServerAddress, ServerEntry, ServerKind, TlsCredentials,
};
use varve_proto::{AwaitedClient, DataServerId, DataServerStatus, ShardStatus};

use crate::client::ClientArgs;
use crate::data_redundancy::DataRedundancy;
use crate::text::{align_columns, join_servers, write_stdout};
use crate::watch::IntervalArgs;

/// A write of the update log that takes this long makes a server slow. A healthy one takes 1 ms.
const SLOW_LOG_MICROSECONDS: u64 = 100_000;
/// A wait of this length for admission makes a server overloaded.
const OVERLOAD_MICROSECONDS: u64 = 100_000;
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct StatusArgs {
    /// Print one JSON object
    ///
    /// Its keys include healthy, problems, domain_warnings, servers and data_servers (each with
    /// state, conditions and all counters), shards (each with its leader), and unresponsive_nodes
    /// (each with name, client, wait_milliseconds and inodes). For file contents, it has
    /// data_replica_count, degraded_file_count, moving_file_count, repaired_file_count,
    /// repair_copied_bytes and unscanned_shard_count. While the last is above 0, the counts of files
    /// may be too low
    #[arg(long)]
    json: bool,
    /// Refresh until interrupted
    #[arg(long, conflicts_with = "json")]
    watch: bool,
    /// Exit with status 1 if there is any problem
    #[arg(long, conflicts_with = "watch")]
    check: bool,
    #[command(flatten)]
    interval: IntervalArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Serialize)]
struct Report {
    healthy: bool,
    /// One sentence each.
    problems: Vec<String>,
    /// Where copies or voters share a failure domain. The cluster still counts as healthy.
    domain_warnings: Vec<String>,
    /// The nodes that calls on other nodes wait for.
    unresponsive_nodes: Vec<AwaitedClient>,
    servers: Vec<Row<ShardStatus>>,
    data_servers: Vec<Row<DataServerStatus>>,
    /// Copies that the cluster should have of each metadata shard.
    replica_count: usize,
    /// Empty in a cluster that has never been replicated.
    shards: Vec<ShardRedundancy>,
    #[serde(flatten)]
    data: DataRedundancy,
}

#[derive(Serialize)]
struct Row<Status> {
    index: u16,
    address: String,
    /// `up`, `down` or `removed`.
    state: &'static str,
    /// For a server that is up: any of `slow`, `full`, `in doubt`, `cut off`, `closed`,
    /// `draining`, `flapping`, `nearly full`, `damaged` and `failing`.
    conditions: Vec<&'static str>,
    #[serde(serialize_with = "serialize_error", skip_serializing_if = "Option::is_none")]
    error: Option<Error>,
    #[serde(flatten)]
    status: Option<Status>,
}

fn serialize_error<S: serde::Serializer>(
    error: &Option<Error>,
    output: S,
) -> Result<S::Ok, S::Error> {
    error.as_ref().map(describe_cause).serialize(output)
}

fn describe_cause(error: &Error) -> String {
    match error {
        Error::NotApplied { cause, .. } | Error::DataUnavailable { cause, .. } => match cause {
            Cause::Unreachable(reason) => reason.to_string(),
            cause => format!("it {cause}"),
        },
        error => error.to_string(),
    }
}

pub(crate) fn run_status(args: StatusArgs) -> anyhow::Result<()> {
    let connector = args.client.create_connector()?;
    args.client.run_with_connector(&connector, async |client| {
        if args.watch {
            let create_text = async || Ok(format_report(&collect_report(&connector, client).await));
            return args.interval.watch_report(create_text).await;
        }
        let report = collect_report(&connector, client).await;
        write_stdout(match args.json {
            true => serde_json::to_string(&report)? + "\n",
            false => format_report(&report),
        })?;
        let mut errors = report.servers.iter().filter_map(|row| row.error.as_ref());
        if let Some(error) = errors.find(|error| !error.is_retryable()) {
            return Err(error.clone().into());
        }
        anyhow::ensure!(report.healthy || !args.check, "the cluster is not healthy");
        Ok(())
    })
}

async fn collect_report(connector: &Connector, client: &Client) -> Report {
    let table = connector.get_server_table();
    let (statuses, (known_version, (mut data_statuses, redundancy))) =
        futures::join!(client.get_cluster_status(), async {
            // The refresh reveals data servers that the cluster file lacks.
            let _ =
                tokio::time::timeout(REFRESH_TIMEOUT, table.refresh_config(Duration::ZERO)).await;
            let config = table.get_config();
            let redundancy = Redundancy::fetch_reports(&config, table.get_credentials());
            (
                client.get_active_version(),
                futures::join!(client.get_data_server_statuses(), redundancy),
            )
        });
    if client.get_active_version() > known_version {
        // A data server that lacks this version counts as down.
        data_statuses = client.get_data_server_statuses().await;
    }
    let config = table.get_config();
    let data = DataRedundancy::wait_for_scans(client, &config, &statuses, &data_statuses).await;
    let unresponsive_nodes = awaited_clients::merge_clients(statuses.iter().flatten());
    let mut servers = create_rows(&config.metadata_servers, statuses);
    match &redundancy {
        Some(redundancy) => servers = redundancy::merge_rows(&config, redundancy, &servers),
        // With all servers down, nothing tells which rows are further shards of the same server.
        None if config.replica_count > 1 => servers.truncate(config.metadata_servers.len()),
        None => {}
    }
    let mut report = Report {
        healthy: false,
        problems: Vec::new(),
        domain_warnings: redundancy
            .iter()
            .flat_map(|it| domains::list_warnings(&it.map, &config))
            .collect(),
        unresponsive_nodes,
        servers,
        replica_count: redundancy.as_ref().map_or(config.replica_count, |it| it.map.replica_count),
        shards: redundancy.iter().flat_map(Redundancy::list_shards).collect(),
        data_servers: create_rows(&config.data_servers, data_statuses),
        data,
    };
    report.find_problems();
    if let Some(redundancy) = &redundancy {
        let slow_servers = redundancy.fetch_slow_servers(&config, table.get_credentials()).await;
        redundancy::find_problems(&mut report, redundancy, &slow_servers);
    }
    if client.get_active_version() >= 6 {
        find_waiting_data_servers(&mut report, &config, table.get_credentials()).await;
    }
    report.healthy = report.problems.is_empty();
    report
}

/// A data server that reaches no metadata server answers server credentials, but no node.
async fn find_waiting_data_servers(
    report: &mut Report,
    config: &ClusterConfig,
    credentials: &TlsCredentials,
) {
    if Role::from_certificate(credentials.get_file().get_identity()) != Role::Server {
        return;
    }
    let find_waiting_row = async |row: &Row<DataServerStatus>| {
        let request = async {
            let server = ServerAddress { kind: ServerKind::Data, index: row.index };
            let connection = AccessConnection::connect_server(config, credentials, server).await;
            connection.ok()?.check_list_is_current().await.ok()
        };
        let is_current = tokio::time::timeout(2 * REFRESH_TIMEOUT, request).await.ok()??;
        (!is_current).then_some(row.index)
    };
    let rows = report.data_servers.iter().filter(|row| row.state == "up");
    for index in futures::future::join_all(rows.map(find_waiting_row)).await.into_iter().flatten() {
        let details = "it serves no node, because it reaches no metadata server: check its network, \
                       or restart it with the current cluster file";
        let row = &mut report.data_servers[usize::from(index)];
        row.record_conditions(
            ServerKind::Data,
            vec![("cut off", details.into())],
            &mut report.problems,
        );
    }
}

fn create_rows<Status>(
    entries: &[ServerEntry],
    results: Vec<Result<Status, Error>>,
) -> Vec<Row<Status>> {
    let create_row = |(index, result): (usize, Result<Status, Error>)| Row {
        index: index as u16,
        address: entries.get(index).map_or("unknown".into(), |entry| entry.address.clone()),
        state: if result.is_ok() { "up" } else { "down" },
        conditions: Vec::new(),
        error: result.as_ref().err().cloned(),
        status: result.ok(),
    };
    results.into_iter().enumerate().map(create_row).collect()
}

impl Report {
    fn find_problems(&mut self) {
        let is_up: Vec<_> = self.servers.iter().map(|row| row.status.is_some()).collect();
        for row in &mut self.servers {
            let conditions = row.status.iter().flat_map(|status| list_conditions(status, &is_up));
            let conditions = conditions.collect();
            row.record_conditions(ServerKind::Metadata, conditions, &mut self.problems);
            // An administrator's choice, and so not a problem.
            row.conditions
                .extend(row.status.iter().filter(|status| status.is_closed).map(|_| "closed"));
        }
        for row in &mut self.data_servers {
            let server = DataServerId(row.index);
            if self.data.settings.is_removed(server) {
                (row.state, row.error) = ("removed", None);
                continue;
            } else if self.data.settings.is_draining(server) {
                row.conditions.push("draining");
            }
            let conditions = row.status.iter().flat_map(list_data_conditions).collect();
            row.record_conditions(ServerKind::Data, conditions, &mut self.problems);
        }
        self.problems.extend(self.data.find_problem());
        self.problems.extend(self.unresponsive_nodes.iter().map(awaited_clients::describe_client));
    }
}

/// Returns each condition of a metadata server with its details.
fn list_conditions(status: &ShardStatus, is_up: &[bool]) -> Vec<(&'static str, String)> {
    let mut conditions = Vec::new();
    if status.log_latency_microseconds >= SLOW_LOG_MICROSECONDS {
        let milliseconds = status.log_latency_microseconds / 1000;
        conditions.push(("slow", format!("a write of its update log takes {milliseconds} ms")));
    }
    if status.queue_delay_microseconds >= OVERLOAD_MICROSECONDS {
        let count = HumanCount(status.queued_request_count);
        let milliseconds = status.queue_delay_microseconds / 1000;
        conditions.push(("overloaded", format!("{count} requests wait, for {milliseconds} ms")));
    }
    if status.is_full {
        let free_space = BinaryBytes(status.free_bytes);
        conditions.push(("full", format!("it refuses new files, with {free_space} free")));
    }
    if status.counters.damaged_read_count > 0 {
        let count = HumanCount(status.counters.damaged_read_count);
        conditions.push(("damaged", format!("{count} reads of its store failed since its start")));
    }
    if status.in_doubt_count > 0 {
        let (count, peers) = (status.in_doubt_count, join_servers(&status.awaited_peers));
        let details = match status.awaited_peers.is_empty() {
            true => format!("{count} transactions are in recovery"),
            false => format!("{count} transactions wait for servers {peers}"),
        };
        conditions.push(("in doubt", details));
    }
    let mut peers = status.unreachable_peers.clone();
    peers.retain(|peer| is_up.get(peer.to_index()) == Some(&true));
    if !peers.is_empty() {
        conditions.push(("cut off", format!("it cannot reach servers {}", join_servers(&peers))));
    }
    conditions
}

/// Returns each condition of a data server with its details.
fn list_data_conditions(status: &DataServerStatus) -> Vec<(&'static str, String)> {
    let mut conditions = Vec::new();
    let mut free_space = BinaryBytes(status.free_bytes).to_string();
    if status.total_inode_count > 0 {
        free_space += &format!(" and {} inodes", HumanCount(status.free_inode_count));
    }
    if status.is_full() {
        conditions.push(("full", format!("it refuses writes, with {free_space} free")));
    } else if status.is_nearly_full() {
        conditions.push(("nearly full", format!("new files avoid it, with {free_space} free")));
    }
    if status.damaged_object_count > 0 {
        let count = HumanCount(status.damaged_object_count);
        let details = format!(
            "its copies of {count} or more files await a repair; `varve fsck` lists only the files \
             that have no intact copy to repair them from"
        );
        conditions.push(("damaged", details));
    }
    if status.is_stalled {
        conditions.push(("stalled", "its disk has stopped completing writes".into()));
    }
    if status.disk_error_count > 0 {
        let count = HumanCount(status.disk_error_count);
        conditions.push(("failing", format!("{count} disk operations failed since its start")));
    }
    conditions
}

impl<Status> Row<Status> {
    fn record_conditions(
        &mut self,
        kind: ServerKind,
        conditions: Vec<(&'static str, String)>,
        problems: &mut Vec<String>,
    ) {
        let server = ServerAddress { kind, index: self.index };
        self.conditions.extend(conditions.iter().map(|(name, _)| name));
        let failure = self.error.as_ref().map(|error| ("down", describe_cause(error)));
        for (name, details) in failure.into_iter().chain(conditions) {
            problems.push(format!("{server} is {name}: {details}"));
        }
    }

    fn format_line(
        &self,
        column_count: usize,
        format_status: impl Fn(&Status) -> String,
    ) -> String {
        let state = [&[self.state], &self.conditions[..]].concat().join(", ");
        let details =
            self.status.as_ref().map_or(vec!["-"; column_count].join("\t"), format_status);
        format!("{}\t{}\t{state}\t{details}\n", self.index, self.address)
    }
}

fn format_space(free_bytes: u64, total_bytes: u64) -> String {
    let percent = u128::from(free_bytes) * 100 / u128::from(total_bytes.max(1));
    format!("{} ({percent}%)", BinaryBytes(free_bytes))
}

fn format_report(report: &Report) -> String {
    let mut table = String::from(
        "METADATA\tADDRESS\tSTATE\tFREE\tFILES\tDIRECTORIES\tREQUESTS/S\tQUEUED\tLOG WRITE\tIN DOUBT\n",
    );
    table.extend(report.servers.iter().map(|row| row.format_line(7, format_metadata_status)));
    if !report.data_servers.is_empty() {
        table += "\nDATA\tADDRESS\tSTATE\tFREE\tREAD\tWRITTEN\n";
        table.extend(report.data_servers.iter().map(|row| row.format_line(3, format_data_status)));
    }
    let mut text = align_columns(&table) + "\n";
    text += &redundancy::format_summary(report);
    text += &report.data.format_summary();
    let statuses = report.servers.iter().filter_map(|row| row.status.as_ref());
    let history_bytes: u64 = statuses.map(|status| status.snapshot_history.byte_count).sum();
    if history_bytes > 0 {
        text += &format!("Snapshots hold {} of metadata.\n", BinaryBytes(history_bytes));
    }
    text.extend(report.domain_warnings.iter().map(|warning| format!("warning: {warning}\n")));
    if report.healthy {
        text += "All servers are healthy.\n";
    }
    text.extend(report.problems.iter().map(|problem| format!("{problem}\n")));
    text
}

fn format_metadata_status(status: &ShardStatus) -> String {
    let in_doubt = match status.in_doubt_count {
        count if count == 0 || status.awaited_peers.is_empty() => count.to_string(),
        count => format!("{count} (for {})", join_servers(&status.awaited_peers)),
    };
    format!(
        "{}\t{}\t{}\t{}\t{}\t{:.1} ms\t{in_doubt}",
        format_space(status.free_bytes, status.total_bytes),
        HumanCount(status.file_count),
        HumanCount(status.directory_count),
        HumanCount(status.request_rate),
        HumanCount(status.queued_request_count),
        status.log_latency_microseconds as f64 / 1e3,
    )
}

fn format_data_status(status: &DataServerStatus) -> String {
    let space = format_space(status.free_bytes, status.total_bytes);
    format!("{space}\t{}\t{}", BinaryBytes(status.read_bytes), BinaryBytes(status.written_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_doubt_count_without_awaited_peers_has_no_server_list() {
        let status = ShardStatus { in_doubt_count: 2, ..ShardStatus::default() };
        let expected = [("in doubt", "2 transactions are in recovery".to_owned())];
        assert_eq!(list_conditions(&status, &[]), expected);
        assert!(format_metadata_status(&status).ends_with(" ms\t2"));
    }
}
