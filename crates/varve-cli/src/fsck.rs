//! `varve fsck` and `varve replace-disk`.

use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};
use varve_client::{Client, Connector};
use varve_fsck::{
    Cluster, DataCheckOptions, DataCounts, Fault, Finding, FsckReport, ObjectAction,
    ObjectActionKind, Progress, RepairSummary, repair_cluster, retire_disk,
};
use varve_maintenance::ObjectClient;
use varve_net::{AdminConnection, ClusterConfig, TlsCredentials};
use varve_proto::{DataServerId, MetadataServerId, ShardId, ShardSet};

use crate::client::{ClientArgs, find_client_error};
use crate::repair_marker::Recoveries;
use crate::replication::{REQUEST_TIMEOUT, is_refusing};
use crate::text::{escape_bytes, print_diagnostic, write_json, write_stdout};

const SCRUB_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct FsckArgs {
    /// Print one JSON object
    ///
    /// Its keys are clean, file_count, directory_count, entry_count, object_count,
    /// deleted_object_count, degraded_file_count, unchecked_file_count, down_data_servers,
    /// snapshot_count, fault_count, faults (each with kind, path and message), half_applied_count,
    /// object_actions (each with action, data_server, object and size), seconds, and repair (with lost_names, incomplete_directories and recovered)
    #[arg(long)]
    json: bool,
    /// Restore a consistent namespace, and move orphans to /lost+found
    #[arg(long)]
    repair: bool,
    /// List what --repair would remove, delete and recover, and change nothing
    #[arg(long, requires = "repair")]
    dry_run: bool,
    /// Make the files that are listed as `discarded_writes` readable, with those writes. Existing
    /// snapshots give EIO for them
    #[arg(long, requires = "repair", conflicts_with = "dry_run")]
    accept_discarded_writes: bool,
    /// Remove the names that are listed as `unreadable_file`, unless a replica can read their inodes
    #[arg(long, requires = "repair")]
    discard_unreadable: bool,
    /// First read all file contents on the data servers, and check their checksums
    #[arg(long)]
    scrub: bool,
    /// Read all copies of all files through this machine, and compare their bytes
    #[arg(long)]
    compare_contents: bool,
    /// Faults to list, and to repair per scan. Each takes about 500 bytes of memory
    #[arg(long, value_name = "COUNT", default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    max_faults: u32,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub(crate) struct ReplaceDiskArgs {
    /// The metadata server whose disk is lost. Its old disk can never be used again
    #[arg(long, value_name = "INDEX")]
    server: u8,
    /// The server's new directory, which must be empty or absent
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Place the update log here, for example on its own volume
    #[arg(long = "log-dir", value_name = "DIR")]
    log_directory: Option<PathBuf>,
    /// Other metadata servers whose disks are lost too and not replaced yet. Their old disks can
    /// never be used again either
    #[arg(long, value_delimiter = ',', value_name = "INDEX", value_parser = clap::value_parser!(u8).range(..128))]
    also_lost: Vec<u8>,
    /// Confirm that these metadata servers, which do not respond, are stopped or powered off
    #[arg(long, value_delimiter = ',', value_name = "INDEX")]
    confirm_stopped: Vec<u8>,
    #[command(flatten)]
    client: ClientArgs,
}

pub(crate) fn run_replace_disk(args: ReplaceDiskArgs) -> Result<()> {
    let (config, server) = (ClusterConfig::load_file(&args.client.config)?, ShardId(args.server));
    let also_lost = args.also_lost.iter().copied().map(ShardId).collect();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let credentials = config.load_credentials(varve_net::Role::Server)?;
    let redundancy =
        runtime.block_on(varve_cluster::Redundancy::fetch_reports(&config, &credentials));
    anyhow::ensure!(
        redundancy.as_ref().is_none_or(|it| it.map.replica_count > 1),
        "the cluster has had replicas, so it cannot use replace-disk. If the disk of metadata server \
         {server} is intact, start the server. Only if it is lost, run `varve format` on an empty one, \
         start the server, and give up its shards with `varve recover`"
    );
    anyhow::ensure!(
        config.replica_count == 1 && redundancy.is_none(),
        "the cluster keeps replicas, so it needs no replace-disk. If the disk of metadata server \
         {server} is intact, start the server. Only if it is lost, run `varve format` on an empty one, \
         and start the server, which then copies its shards from the others"
    );
    runtime.block_on(check_servers_are_stopped(&config, &credentials, &args))?;
    let retire_old_disk = || {
        let result = runtime.block_on(retire_disk(&config, server, also_lost, args.client.timeout));
        result.map_err(|error| match find_client_error(&error) {
            Some(cause) if cause.is_retryable() => error.context(
                "all other metadata servers must run: start them, and name only those whose disks \
                 are lost too with --also-lost",
            ),
            _ => error,
        })
    };
    varve_mds::format_replacement(
        &config,
        server.to_unreplicated_server(),
        &args.directory,
        args.log_directory.as_deref(),
        retire_old_disk,
    )?;
    print_diagnostic(format_args!(
        "Replaced the disk of metadata server {server}. Start the server, then run `varve fsck --repair`."
    ));
    Ok(())
}

/// The survivors cannot tell a stopped server from one that is cut off from them.
async fn check_servers_are_stopped(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    args: &ReplaceDiskArgs,
) -> Result<()> {
    let servers = args.also_lost.iter().chain([&args.server]).map(|&index| MetadataServerId(index));
    for server in servers.filter(|&server| config.get_server(server.into()).is_some()) {
        let connection = AdminConnection::connect_server(config, credentials, server);
        anyhow::ensure!(
            !matches!(tokio::time::timeout(REQUEST_TIMEOUT, connection).await, Ok(Ok(_))),
            "metadata server {server} is running, so its disk is not lost"
        );
        anyhow::ensure!(
            args.confirm_stopped.contains(&server.0) || is_refusing(config, server).await,
            "nothing shows whether metadata server {server} is running, because it does not respond. \
             If its disk is intact, reconnect or restart it. Otherwise stop it or power it off, and \
             then add --confirm-stopped {server}"
        );
    }
    Ok(())
}

/// Prints text at once, and collects JSON until the end.
struct Output {
    is_json: bool,
    progress_bar: ProgressBar,
}

impl Output {
    fn new(is_json: bool) -> Self {
        let template = "{msg} {wide_bar} {percent}%, {human_pos} entries and inodes, {eta} left";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let progress_bar =
            ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { is_json, progress_bar }
    }

    fn show_progress(&self, progress: Progress) {
        if progress.item_count < self.progress_bar.position() {
            self.progress_bar.reset();
        }
        self.progress_bar.set_message(if progress.is_detail_pass {
            "Locating"
        } else {
            "Checking"
        });
        self.progress_bar.set_length(progress.total_item_count);
        self.progress_bar.set_position(progress.item_count);
    }

    fn print_text(&self, create_text: impl FnOnce() -> String) -> Result<()> {
        if self.is_json {
            Ok(())
        } else {
            self.progress_bar.suspend(|| write_stdout(create_text()))
        }
    }
}

fn format_findings(findings: &[Finding]) -> String {
    let format_finding = |Finding { fault, path }: &Finding| {
        let path = path.as_ref().map_or(String::new(), |path| escape_bytes(path) + ": ");
        format!("{}: {path}{fault}\n", fault.get_kind())
    };
    findings.iter().map(format_finding).collect()
}

fn encode_finding(Finding { fault, path }: &Finding) -> Value {
    json!({"kind": fault.get_kind(), "path": path.as_deref().map(escape_bytes), "message": fault.to_string()})
}

fn format_consequences(consequences: &RepairSummary) -> String {
    let mut text = String::new();
    for (label, paths) in [
        ("lost name", &consequences.lost_names),
        ("incomplete directory", &consequences.incomplete_directories),
    ] {
        paths.iter().for_each(|path| _ = writeln!(text, "{label}: {}", escape_bytes(path)));
    }
    for (path, parent) in &consequences.recovered {
        let origin =
            parent.as_ref().map_or(String::new(), |it| format!(", from {}", escape_bytes(it)));
        _ = writeln!(text, "recovered: {}{origin}", escape_bytes(path));
    }
    text
}

fn encode_consequences(consequences: &RepairSummary, repair_count: u64, is_dry_run: bool) -> Value {
    let RepairSummary { lost_names, incomplete_directories, recovered } = consequences;
    let [lost_names, incomplete_directories] = [lost_names, incomplete_directories]
        .map(|paths| Vec::from_iter(paths.iter().map(|path| escape_bytes(path))));
    let recovered = Vec::from_iter(recovered.iter().map(|(path, parent)| {
        json!({"path": escape_bytes(path), "former_parent": parent.as_deref().map(escape_bytes)})
    }));
    json!({
        "dry_run": is_dry_run,
        "update_count": repair_count,
        "lost_names": lost_names,
        "incomplete_directories": incomplete_directories,
        "recovered": recovered,
    })
}

fn format_object_actions(actions: &[ObjectAction]) -> String {
    let format_action = |ObjectAction { kind, server, object }: &ObjectAction| {
        let object = format!("{} of {} bytes on data server {server}", object.id, object.size);
        match kind {
            ObjectActionKind::Delete => format!("deleted object: {object}\n"),
            ObjectActionKind::DeleteIfRedundant => {
                format!("deleted object: {object}, only if its file has other intact copies\n")
            }
            ObjectActionKind::Truncate { size } => {
                format!("truncated object: {object}, to {size} bytes\n")
            }
            ObjectActionKind::Keep => {
                format!("kept object: {object}, which may be the last copy of its file's bytes\n")
            }
        }
    };
    actions.iter().map(format_action).collect()
}

fn encode_object_action(ObjectAction { kind, server, object }: &ObjectAction) -> Value {
    let action = match kind {
        ObjectActionKind::Delete => "delete",
        ObjectActionKind::DeleteIfRedundant => "delete_if_redundant",
        ObjectActionKind::Truncate { .. } => "truncate",
        ObjectActionKind::Keep => "keep",
    };
    json!({"action": action, "data_server": server, "object": object.id.to_string(), "size": object.size})
}

fn format_redundancy(counts: &DataCounts) -> String {
    let mut text = String::new();
    for server in &counts.down_servers {
        _ = writeln!(text, "warning: data server {server} is down, and was not checked");
    }
    if counts.degraded_file_count > 0 {
        _ = writeln!(text, "warning: {} files lack a copy", counts.degraded_file_count);
    }
    text
}

fn format_summary(report: &FsckReport, seconds: f64) -> String {
    let verdict = match (report.fault_count, report.findings.len()) {
        (0, _) => "clean".into(),
        (1, _) => "1 fault".into(),
        (count, listed_count) if count > listed_count as u64 => {
            format!("{count} faults, {listed_count} listed")
        }
        (count, _) => format!("{count} faults"),
    };
    let (file_count, directory_count) = (report.counts.file_count, report.counts.directory_count);
    format!("fsck: {verdict} ({file_count} files, {directory_count} directories, {seconds:.1} s)\n")
}

pub(crate) fn run_fsck(mut args: FsckArgs) -> Result<ExitCode> {
    // The scan needs the server credentials anyway, and root squash must not apply to a repair.
    args.client.admin = true;
    let config = ClusterConfig::load_file(&args.client.config)?;
    let connector = args.client.create_connector()?;
    let check_cluster =
        async |client: &Client| check_and_repair(&args, &config, &connector, client).await;
    args.client.run_with_connector(&connector, check_cluster)
}

/// Returns once each data server that is up has finished a new pass of its scrub.
async fn scrub_data_servers(client: &Client) -> Result<()> {
    let statuses = (0..).map(DataServerId).zip(client.get_data_server_statuses().await);
    let servers = Vec::from_iter(statuses.filter(|(_, status)| status.is_ok()).map(|it| it.0));
    let starts =
        try_join_all(servers.iter().map(|it| ObjectClient::new(client).start_scrub(*it))).await?;
    loop {
        tokio::time::sleep(SCRUB_POLL_INTERVAL).await;
        let mut is_running = false;
        let statuses = client.get_data_server_statuses().await;
        for (server, start) in servers.iter().zip(&starts) {
            let status = statuses[server.to_index()].clone()?;
            anyhow::ensure!(
                status.incarnation == start.incarnation,
                "data server {server} restarted during its scrub"
            );
            is_running |= status.is_scrub_requested;
        }
        if !is_running {
            return Ok(());
        }
    }
}

async fn check_and_repair(
    args: &FsckArgs,
    config: &ClusterConfig,
    connector: &Connector,
    client: &Client,
) -> Result<ExitCode> {
    let (start_time, output, max_fault_count) =
        (Instant::now(), Output::new(args.json), args.max_faults as usize);
    // This also makes `client` use the data servers that the cluster file lacks.
    let count_data_servers = async || {
        connector.get_server_table().refresh_config(Duration::ZERO).await.data_servers.len()
    };
    let data_server_count = count_data_servers().await;
    if args.scrub {
        scrub_data_servers(client).await?;
    }
    let recoveries = match args.repair && !args.dry_run {
        true => Recoveries::fetch_recoveries(connector).await,
        false => None,
    };
    // Unlike the connections of the scan, the client waits for a server that is starting.
    let shards = ShardSet::from_count(config.get_shard_count());
    try_join_all(shards.iter().map(|shard| client.get_server_status(shard))).await?;
    let mut cluster = Cluster::connect_shards(config, ShardSet::EMPTY, args.client.timeout).await?;
    // A reply tells the client the version.
    client.get_cluster_status().await;
    cluster.active_version = client.get_active_version();
    cluster.discards_unreadable = args.discard_unreadable;
    let show_progress = &mut |progress| output.show_progress(progress);
    let mut report = cluster.check_namespace(max_fault_count, show_progress).await?;
    let (mut consequences, mut repair_count) = (RepairSummary::default(), 0);
    let print_plan = &mut |findings: &[Finding]| {
        let mut added = RepairSummary::default();
        added.add_findings(findings, config.get_root());
        consequences.add_findings(findings, config.get_root());
        // No later run can name the entries that this one removes, and it may fail before its report.
        if args.json && added != RepairSummary::default() {
            print_diagnostic(format_args!("{}", format_consequences(&added).trim_end()));
        }
        output.print_text(|| format_findings(findings) + &format_consequences(&added))
    };
    if args.repair && !args.dry_run {
        let repair = repair_cluster(
            &mut cluster,
            client,
            report,
            max_fault_count,
            show_progress,
            print_plan,
        )
        .await?;
        (report, repair_count) = (repair.final_report, repair.applied_count);
        output.print_text(|| format!("repair: {repair_count} updates applied\n"))?;
    }
    if let Some(recoveries) = recoveries.filter(|_| report.fault_count == 0) {
        match recoveries.record_repair(client).await {
            Err(varve_client::Error::Errno(errno)) => print_diagnostic(format_args!(
                "varve: cannot record the repair on the root, so backups compare all names: {errno}"
            )),
            result => result?,
        }
    }
    let deletes_orphans = args.repair && !args.dry_run;
    let options = DataCheckOptions {
        deletes_orphans,
        lists_repairs: args.repair,
        accepts_discarded_writes: args.accept_discarded_writes,
        compares_bytes: args.compare_contents,
        max_fault_count,
    };
    let check_data = async |cluster: &mut Cluster, report: &FsckReport| {
        let attempt_check = async |cluster: &mut Cluster| {
            let mut report = report.clone();
            let counts = cluster.check_data(client, &mut report, options).await?;
            Ok((report, counts))
        };
        cluster.repeat_after_failover(attempt_check).await
    };
    let (mut data_report, mut data_counts) = check_data(&mut cluster, &report).await?;
    let is_repaired = |finding: &Finding| match finding.fault {
        Fault::WrongObjectEpoch { .. } => deletes_orphans,
        Fault::DiscardedWrites { .. } => args.accept_discarded_writes,
        _ => false,
    };
    // Only another check shows which of the fenced files have lost bytes, or have discarded writes.
    // After their acceptance, a third shows what remains.
    for _ in 0..1 + usize::from(args.accept_discarded_writes) {
        if !data_report.findings.iter().any(is_repaired) {
            break;
        }
        data_report.findings.retain(is_repaired);
        output.print_text(|| format_findings(&data_report.findings))?;
        // An acceptance gives the snapshots clones, which only a new scan has.
        if data_report.findings.iter().any(|it| matches!(it.fault, Fault::DiscardedWrites { .. })) {
            report = cluster.check_namespace(max_fault_count, show_progress).await?;
        }
        let DataCounts { deleted_count, mut object_actions, .. } = data_counts;
        object_actions.retain(|action| action.kind != ObjectActionKind::Keep);
        (data_report, data_counts) = check_data(&mut cluster, &report).await?;
        data_counts.deleted_count += deleted_count;
        data_counts.object_actions.splice(..0, object_actions);
    }
    let check_snapshots = async |cluster: &mut Cluster| {
        let mut report = data_report.clone();
        cluster.check_snapshots(&mut report).await.map(|()| report)
    };
    let report = cluster.repeat_after_failover(check_snapshots).await?;
    output.print_text(|| format_object_actions(&data_counts.object_actions))?;
    if deletes_orphans {
        output.print_text(|| {
            format!("repair: {} orphaned objects deleted\n", data_counts.deleted_count)
        })?;
    }
    if args.dry_run {
        consequences.add_findings(&report.findings, config.get_root());
    }
    output.print_text(|| format_findings(&report.findings))?;
    if args.dry_run {
        output.print_text(|| format_consequences(&consequences))?;
    }
    let seconds = start_time.elapsed().as_secs_f64();
    output.progress_bar.finish_and_clear();
    output.print_text(|| format_redundancy(&data_counts))?;
    if let Some(cause) = data_counts.unchecked_cause.filter(|_| report.fault_count == 0) {
        return Err(anyhow::Error::from(cause).context(format!(
            "cannot check the contents of {} files",
            data_counts.unchecked_file_count
        )));
    }
    anyhow::ensure!(
        count_data_servers().await == data_server_count,
        "data servers were added during the check: run it again"
    );
    output.print_text(|| format_summary(&report, seconds))?;
    if args.json {
        write_json(&json!({
            "clean": report.fault_count == 0,
            "file_count": report.counts.file_count,
            "directory_count": report.counts.directory_count,
            "entry_count": report.counts.entry_count,
            "object_count": data_counts.object_count,
            "deleted_object_count": data_counts.deleted_count,
            "object_actions": Vec::from_iter(data_counts.object_actions.iter().map(encode_object_action)),
            "degraded_file_count": data_counts.degraded_file_count,
            "unchecked_file_count": data_counts.unchecked_file_count,
            "down_data_servers": data_counts.down_servers,
            "snapshot_count": report.snapshot_count,
            "half_applied_count": report.half_applied_count,
            "seconds": seconds,
            "fault_count": report.fault_count,
            "faults": Vec::from_iter(report.findings.iter().map(encode_finding)),
            "repair": args.repair.then(|| encode_consequences(&consequences, repair_count, args.dry_run)),
        }))?;
    }
    Ok(if report.fault_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
