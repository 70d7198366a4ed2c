//! `varve usage`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::BinaryBytes;
use serde::Serialize;
use varve_proto::{FileTotals, MAX_TIME_BOUND_COUNT, Timestamp, UsageGroup, UsageGrouping};

use crate::client::ClientArgs;
use crate::text::{align_columns, format_time, print_diagnostic, write_json, write_stdout};
use crate::tree::create_progress_bar;
use crate::users::{format_group, format_user};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum OwnerKind {
    User,
    Group,
    Project,
}

#[derive(clap::Args)]
pub(crate) struct UsageArgs {
    /// Print one row for each combination of these IDs
    #[arg(long, value_name = "KINDS", value_delimiter = ',', default_value = "user")]
    by: Vec<OwnerKind>,
    /// Also sum the files that were neither opened nor changed for each of these ages
    #[arg(long, value_delimiter = ',', default_value = "30d,90d,365d")]
    #[arg(value_parser = parse_age)]
    ages: Vec<(Duration, String)>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

fn parse_age(text: &str) -> Result<(Duration, String), humantime::DurationError> {
    Ok((humantime::parse_duration(text)?, text.split_whitespace().collect()))
}

#[derive(Serialize)]
struct UnusedFiles {
    age_seconds: f64,
    #[serde(flatten)]
    totals: FileTotals,
}

#[derive(Serialize)]
struct UsageRow {
    #[serde(skip_serializing_if = "Option::is_none")]
    uid: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gid: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    project: Option<u32>,
    #[serde(flatten)]
    totals: FileTotals,
    /// For each age, the files that are unused for at least that long.
    unused: Vec<UnusedFiles>,
}

#[derive(Serialize)]
struct UsageList {
    usage: Vec<UsageRow>,
}

/// `ages` is sorted. Returns the largest row first.
fn build_rows(
    groups: BTreeMap<UsageGroup, FileTotals>,
    ages: &[(Duration, String)],
) -> Vec<UsageRow> {
    let mut rows = BTreeMap::new();
    for (UsageGroup { uid, gid, project_id: project, age_index }, totals) in groups {
        let row = rows.entry((uid, gid, project)).or_insert_with(|| {
            let create_column = |(age, _): &(Duration, _)| UnusedFiles {
                age_seconds: age.as_secs_f64(),
                totals: FileTotals::default(),
            };
            let unused = ages.iter().map(create_column).collect();
            UsageRow { uid, gid, project, totals: FileTotals::default(), unused }
        });
        row.totals += totals;
        row.unused.iter_mut().take(age_index.into()).for_each(|column| column.totals += totals);
    }
    let mut rows = Vec::from_iter(rows.into_values());
    rows.sort_by_key(|row| std::cmp::Reverse(row.totals.bytes));
    rows
}

fn format_table(rows: &[UsageRow], grouping: UsageGrouping, ages: &[(Duration, String)]) -> String {
    let UsageGrouping { by_user, by_group, by_project } = grouping;
    let titles =
        [(by_user, "USER"), (by_group, "GROUP"), (by_project, "PROJECT"), (true, "FILES\tBYTES")];
    let mut header = Vec::from_iter(titles.iter().filter(|it| it.0).map(|it| it.1.to_owned()));
    header.extend(ages.iter().map(|(_, age)| format!("FILES>{age}\tBYTES>{age}")));
    let mut table = header.join("\t") + "\n";
    for row in rows {
        let ids = [
            row.uid.map(format_user),
            row.gid.map(format_group),
            row.project.map(|it| it.to_string()),
        ];
        let totals = [row.totals].into_iter().chain(row.unused.iter().map(|it| it.totals));
        let cells = totals.map(|FileTotals { file_count, bytes }| {
            format!("{file_count}\t{}", BinaryBytes(bytes.try_into().unwrap_or(u64::MAX)))
        });
        table += &(Vec::from_iter(ids.into_iter().flatten().chain(cells)).join("\t") + "\n");
    }
    align_columns(&table)
}

pub(crate) fn run_usage(mut args: UsageArgs) -> anyhow::Result<()> {
    ensure!(
        args.ages.len() <= MAX_TIME_BOUND_COUNT,
        "--ages takes at most {MAX_TIME_BOUND_COUNT} values"
    );
    args.ages.sort();
    let grouping = UsageGrouping {
        by_user: args.by.contains(&OwnerKind::User),
        by_group: args.by.contains(&OwnerKind::Group),
        by_project: args.by.contains(&OwnerKind::Project),
    };
    let groups = args.client.run_with_client(async |client| {
        let clock = client.read_use_clock().await?;
        let time_bounds: Vec<Timestamp> =
            args.ages.iter().map(|it| clock.subtract_age(it.0)).collect();
        let progress = create_progress_bar(false);
        let groups = client.scan_usage(grouping, &time_bounds, |count| progress.inc(count)).await?;
        progress.finish_and_clear();
        if time_bounds.iter().any(|bound| *bound <= clock.recording_start) {
            let start = format_time(clock.recording_start);
            print_diagnostic(format_args!(
                "varve: the ages omit reads before the upgrade at {start}"
            ));
        }
        Ok(groups)
    });
    let rows = build_rows(groups.context("cannot scan the usage")?, &args.ages);
    match args.json {
        true => write_json(&UsageList { usage: rows }),
        false => write_stdout(format_table(&rows, grouping, &args.ages)),
    }
}
