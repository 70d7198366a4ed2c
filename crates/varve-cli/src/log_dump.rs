//! `varve log dump`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Serialize;
use varve_core::{LogRecord, TransactionRecord};
use varve_host::LogEntry;
use varve_log::{DirectoryStorage, LogReader};
use varve_proto::{LogPosition, ShardId, TransactionId};
use varve_txn::EngineRecord;

use crate::text::{format_time, join_servers, write_stdout};

#[derive(clap::Subcommand)]
pub(crate) enum LogCommand {
    /// Print the records that the update logs of metadata servers still hold. The servers may be
    /// running
    ///
    /// The tab-separated columns are the shard, the log position, the kind of record, the
    /// transaction, its participants and the record's fields
    Dump(DumpArgs),
}

#[derive(clap::Args)]
pub(crate) struct DumpArgs {
    /// Print only the records of this transaction
    #[arg(long, value_name = "COORDINATOR:SEQUENCE", value_parser = parse_transaction_id)]
    transaction: Option<TransactionId>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The directories of the servers
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
}

fn parse_transaction_id(text: &str) -> Result<TransactionId, &'static str> {
    let id = text.split_once(':').and_then(|(coordinator, sequence)| {
        let coordinator = ShardId(coordinator.parse().ok()?);
        Some(TransactionId { coordinator, sequence: sequence.parse().ok()? })
    });
    id.ok_or("expected two numbers, such as 3:1042")
}

#[derive(Serialize)]
struct Line {
    /// The shard.
    server: ShardId,
    position: u64,
    /// The position of the shard's first record that was written with the same fsync.
    batch_position: u64,
    kind: &'static str,
    transaction: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    participants: Option<Vec<ShardId>>,
    details: String,
}

pub(crate) fn run_log(LogCommand::Dump(args): LogCommand) -> anyhow::Result<()> {
    // Checked first, so that a wrong operand leaves no partial output.
    let servers = args.directories.iter().map(|directory| varve_mds::read_server_id(directory));
    let servers = servers.collect::<anyhow::Result<Vec<_>>>()?;
    let mut line_count = 0;
    write_stdout(if args.json { r#"{"records":["# } else { "" })?;
    for (server, directory) in servers.into_iter().zip(&args.directories) {
        dump_log(&args, server.to_unreplicated_shard(), directory, &mut line_count)
            .with_context(|| format!("cannot read the update log of {directory:?}"))?;
    }
    write_stdout(if args.json { "\n]}\n" } else { "" })
}

fn dump_log(
    args: &DumpArgs,
    server: ShardId,
    directory: &Path,
    line_count: &mut u64,
) -> anyhow::Result<()> {
    let storage = DirectoryStorage::new(varve_mds::get_log_directory(directory));
    let mut reader = LogReader::open_oldest(&storage)?;
    while let Some(batch) = reader.read_batch()? {
        let mut output = String::new();
        let mut batch_positions = BTreeMap::new();
        let records = LogEntry::decode_records(server, batch.position, batch.records)
            .with_context(|| format!("the batch at position {}", batch.position.0))?;
        for (server, LogPosition(position), record) in records {
            let batch_position = *batch_positions.entry(server).or_insert(position);
            let (kind, id) = classify_record(&record);
            if args.transaction.is_some_and(|selected_id| id != Some(selected_id)) {
                continue;
            }
            let transaction = id.map(|id| id.to_string());
            let (participants, details) = describe_record(&record);
            let line =
                Line { server, position, batch_position, kind, transaction, participants, details };
            output += &match args.json {
                true if *line_count == 0 => format!("\n{}", serde_json::to_string(&line)?),
                true => format!(",\n{}", serde_json::to_string(&line)?),
                false => format_line(&line),
            };
            *line_count += 1;
        }
        write_stdout(output)?;
    }
    Ok(())
}

fn classify_record(record: &LogRecord) -> (&'static str, Option<TransactionId>) {
    match record {
        LogRecord::Transaction(transaction) => ("transaction", Some(transaction.header.id)),
        LogRecord::Engine(EngineRecord::Outcome { id, .. }) => ("outcome", Some(*id)),
        LogRecord::Engine(EngineRecord::Promised { id, .. }) => ("promised", Some(*id)),
        LogRecord::Engine(EngineRecord::Accepted { id, .. }) => ("accepted", Some(*id)),
        LogRecord::Engine(EngineRecord::Abstained { id, .. }) => ("abstained", Some(*id)),
        LogRecord::Engine(EngineRecord::Tentative { id } | EngineRecord::Proven { id }) => {
            ("proof", Some(*id))
        }
        LogRecord::Engine(EngineRecord::Settled { .. }) => ("settled", None),
        LogRecord::SessionOpened(_) | LogRecord::SessionExpired(_) | LogRecord::Acknowledged(_) => {
            ("session", None)
        }
        _ => ("server", None),
    }
}

/// Returns the participants of a transaction record, and the record's other fields as text.
fn describe_record(record: &LogRecord) -> (Option<Vec<ShardId>>, String) {
    match record {
        LogRecord::Transaction(TransactionRecord {
            header, time, request, caller, steps, ..
        }) => {
            let (time, witness) = (format_time(*time), header.witness.map(|server| server.0));
            let details = format!("{time} witness={witness:?} {caller:?} {request:?} {steps:?}");
            (Some(header.participants.iter().collect()), details)
        }
        LogRecord::Engine(EngineRecord::Outcome { outcome, .. }) => (None, format!("{outcome:?}")),
        LogRecord::Engine(record) => (None, format!("{record:?}")),
        record => (None, format!("{record:?}")),
    }
}

fn format_line(line: &Line) -> String {
    let Line { server, position, kind, details, .. } = line;
    let transaction = line.transaction.as_deref().unwrap_or("-");
    let participants = line.participants.as_deref().map_or("-".into(), join_servers);
    format!("{server}\t{position}\t{kind}\t{transaction}\t{participants}\t{details}\n")
}
