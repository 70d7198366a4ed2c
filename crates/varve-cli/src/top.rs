//! `varve top`: the busiest jobs, users and directories, from the servers' samples.

use std::collections::HashMap;
use std::hash::Hash;
use std::io::IsTerminal;
use std::time::Duration;

use futures::future::join_all;
use indicatif::HumanCount;
use serde::Serialize;
use varve_client::{Client, Error};
use varve_proto::{Activity, Errno, InodeId, MetadataServerId, Node, RequestSample, ShardSet};

use crate::client::ClientArgs;
use crate::text::{VarvePath, align_columns, join_servers, write_json, write_stdout};
use crate::users::format_user;
use crate::watch::IntervalArgs;

/// Bound on the wait for one server, and on the search for one directory's path.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CACHED_PATH_COUNT: usize = 10_000;

#[derive(clap::Args)]
pub(crate) struct TopArgs {
    /// Rows in each table
    #[arg(short = 'n', long = "rows", value_name = "N", default_value_t = 8)]
    row_count: usize,
    /// Print one report and exit, which is the default if stdout is not a terminal
    #[arg(long)]
    once: bool,
    /// Print one JSON object and exit
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    interval: IntervalArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Rates {
    requests_per_second: f64,
    changes_per_second: f64,
}

#[derive(Serialize)]
struct Row<Subject> {
    #[serde(flatten)]
    subject: Subject,
    #[serde(flatten)]
    rates: Rates,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize)]
struct Job {
    /// `None` for requests from outside a job.
    job_id: Option<u32>,
    uid: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize)]
struct User {
    uid: u32,
}

#[derive(Serialize)]
struct Directory {
    inode: InodeId,
    /// `None` if the directory was removed, or an ancestor cannot be listed.
    path: Option<VarvePath>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    total: Rates,
    jobs: Vec<Row<Job>>,
    users: Vec<Row<User>>,
    directories: Vec<Row<Directory>>,
    /// The servers whose requests the report leaves out.
    unreachable_servers: Vec<MetadataServerId>,
}

pub(crate) fn run_top(args: TopArgs) -> anyhow::Result<()> {
    args.client.run_with_client(async |client| {
        let mut paths = HashMap::new();
        let mut create_report = async || collect_report(client, args.row_count, &mut paths).await;
        if args.json {
            write_json(&create_report().await?)
        } else if args.once || !std::io::stdout().is_terminal() {
            write_stdout(format_report(&create_report().await?))
        } else {
            args.interval.watch_report(async || Ok(format_report(&create_report().await?))).await
        }
    })
}

async fn collect_report(
    client: &Client,
    row_count: usize,
    paths: &mut HashMap<InodeId, VarvePath>,
) -> anyhow::Result<Report> {
    let (mut activities, mut unreachable_shards) = (Vec::new(), ShardSet::EMPTY);
    // The statuses reveal added servers, and spare the wait for those that are down.
    let statuses = client.get_cluster_status().await;
    let client = &client.with_timeout(QUERY_TIMEOUT);
    let servers = ShardSet::from_count(statuses.len()).iter();
    let results = join_all(servers.clone().zip(statuses).map(async |(server, status)| {
        status?;
        client.get_server_activity(server).await
    }));
    let mut last_error = None;
    for (server, result) in servers.zip(results.await) {
        match result {
            Ok(activity) => activities.push(activity),
            Err(error) => {
                unreachable_shards.insert(server);
                last_error = Some(error);
            }
        }
    }
    if let Some(error) = last_error.filter(|_| activities.is_empty()) {
        // A mount forwards no such query for a caller who cannot read the credentials.
        anyhow::ensure!(
            error != Errno::EPERM,
            "`varve top` shows the requests of all users, so it needs the cluster's credentials: run \
             it as a user who can read client.pem, such as root (EPERM)"
        );
        return Err(error.into());
    }
    let mut unreachable_servers = Vec::new();
    if !unreachable_shards.is_empty() {
        unreachable_servers = crate::file::list_servers(client, unreachable_shards).await?;
        unreachable_servers.dedup();
    }
    let directories = rank_subjects(&activities, row_count, |sample| sample.directory);
    Ok(Report {
        total: rank_subjects(&activities, 1, |_| Some(()))
            .pop()
            .map_or(Rates::default(), |row| row.rates),
        jobs: rank_subjects(&activities, row_count, |sample| {
            Some(Job { job_id: (sample.job_id != 0).then_some(sample.job_id), uid: sample.uid })
        }),
        users: rank_subjects(&activities, row_count, |sample| Some(User { uid: sample.uid })),
        directories: add_paths(client, directories, paths).await,
        unreachable_servers,
    })
}

/// Returns the `row_count` subjects with the highest request rates.
fn rank_subjects<Subject: Hash + Eq>(
    activities: &[Activity],
    row_count: usize,
    get_subject: impl Fn(&RequestSample) -> Option<Subject>,
) -> Vec<Row<Subject>> {
    let mut rates = HashMap::<Subject, Rates>::new();
    for activity in activities {
        let seconds = activity.milliseconds.max(1) as f64 / 1e3;
        for sample in &activity.samples {
            let Some(subject) = get_subject(sample) else { continue };
            let (sum, rate) =
                (rates.entry(subject).or_default(), f64::from(sample.weight) / seconds);
            sum.requests_per_second += rate;
            sum.changes_per_second += if sample.is_change { rate } else { 0.0 };
        }
    }
    let mut rows: Vec<_> =
        rates.into_iter().map(|(subject, rates)| Row { subject, rates }).collect();
    rows.sort_by(|left, right| {
        right.rates.requests_per_second.total_cmp(&left.rates.requests_per_second)
    });
    rows.truncate(row_count);
    rows
}

/// `paths` holds earlier results, which spare listings.
async fn add_paths(
    client: &Client,
    rows: Vec<Row<InodeId>>,
    paths: &mut HashMap<InodeId, VarvePath>,
) -> Vec<Row<Directory>> {
    let rows = join_all(rows.into_iter().map(async |Row { subject: inode, rates }| {
        let search =
            tokio::time::timeout(QUERY_TIMEOUT, find_path(client, inode, paths.get(&inode)));
        let path = search.await.ok().and_then(|result| result.ok().flatten());
        Row { subject: Directory { inode, path }, rates }
    }))
    .await;
    if paths.len() > MAX_CACHED_PATH_COUNT {
        paths.clear();
    }
    paths
        .extend(rows.iter().filter_map(|row| Some((row.subject.inode, row.subject.path.clone()?))));
    rows
}

/// A directory knows its parent but not its name, so each ancestor is searched for it.
async fn find_path(
    client: &Client,
    inode: InodeId,
    previous_path: Option<&VarvePath>,
) -> Result<Option<VarvePath>, Error> {
    if let Some(path) = previous_path
        && client.resolve_directory(path).await.is_ok_and(|directory| directory.inode == inode)
    {
        return Ok(Some(path.clone()));
    }
    let mut names = Vec::new();
    let (_, mut parent_inode) = client.locate_directory(inode).await?;
    let mut inode = inode;
    while inode != InodeId::ROOT {
        let (parent, grandparent_inode) = client.locate_directory(parent_inode).await?;
        let mut reader = client.read_directory_of(parent).await?.into_resumable();
        loop {
            let Some(entry) = reader.read_entry().await? else { return Ok(None) };
            if matches!(entry.node, Node::Directory(directory) if directory.inode == inode) {
                names.push(entry.name);
                break;
            }
        }
        (inode, parent_inode) = (parent_inode, grandparent_inode);
    }
    let root = VarvePath(b"/".into());
    Ok(Some(names.iter().rev().fold(root, |path, name| path.join_name(name.as_bytes()))))
}

fn format_report(report: &Report) -> String {
    let format_rate = |rate: f64| HumanCount(rate.round() as u64);
    let format_row = |rates: Rates, subject: String| {
        let (requests, changes) = (rates.requests_per_second, rates.changes_per_second);
        format!("{}\t{}\t{subject}\n", format_rate(requests), format_rate(changes))
    };
    let mut table = "REQUESTS/S\tCHANGES/S\tJOB\n".to_owned();
    table.extend(report.jobs.iter().map(|Row { subject, rates }| {
        let job = subject.job_id.map_or("none".into(), |job_id| job_id.to_string());
        format_row(*rates, format!("{job} (user {})", format_user(subject.uid)))
    }));
    table += "\nREQUESTS/S\tCHANGES/S\tUSER\n";
    table
        .extend(report.users.iter().map(|row| format_row(row.rates, format_user(row.subject.uid))));
    table += "\nREQUESTS/S\tCHANGES/S\tDIRECTORY\n";
    table.extend(report.directories.iter().map(|Row { subject, rates }| {
        let unknown_path = format!("(inode {})", subject.inode);
        format_row(*rates, subject.path.as_ref().map_or(unknown_path, VarvePath::to_string))
    }));
    let mut text = format!(
        "{} requests and {} changes per second, estimated from samples\n",
        format_rate(report.total.requests_per_second),
        format_rate(report.total.changes_per_second)
    );
    if !report.unreachable_servers.is_empty() {
        text += &format!("No answer from servers {}\n", join_servers(&report.unreachable_servers));
    }
    text + "\n" + &align_columns(&table)
}
