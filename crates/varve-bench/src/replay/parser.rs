//! Reads a trace, and refuses it as a whole if a line is invalid or a barrier cannot complete.

use std::io::{BufRead, BufReader, Read};
use std::str::FromStr;

use anyhow::{Context, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use varve_proto::{Errno, MODE_MASK};

use super::barrier::{Arrival, BlockedProcess, find_blocked_process};
use super::interner::Interner;
use super::trace::{PathReference, Program, Step, Trace};
use crate::measurements::get_or_extend;
use crate::operation::{Expected, Layout, Operation};

const MAX_LINE_BYTES: usize = 64 << 10;
const MAX_LINE_COUNT: u32 = 1_000_000_000;
const MAX_PROCESS_COUNT: usize = 1_000_000;
const MAX_PHASE_COUNT: usize = 10_000;
/// Bytes of a field that an error message shows.
const MAX_QUOTED_BYTES: usize = 80;
const DEFAULT_PHASE_NAME: &[u8] = b"main";
const SIGNATURES: [(&str, &str); 12] = [
    ("mkdir", "PATH STRIPE_COUNT"),
    ("create", "PATH"),
    ("link", "OLD NEW"),
    ("rename", "OLD NEW"),
    ("symlink", "TARGET PATH"),
    ("unlink", "PATH"),
    ("rmdir", "PATH"),
    ("chmod", "PATH OCTAL_MODE"),
    ("stat", "PATH [LINK_COUNT]"),
    ("readdir", "PATH [ENTRY_COUNT]"),
    ("barrier", "ID COUNT"),
    ("phase", "NAME"),
];

#[derive(Default)]
struct Parser {
    processes: Interner,
    directories: Interner,
    names: Interner,
    phases: Interner,
    barrier_ids: Interner,
    /// By (process, ID). A process's second arrival at an ID belongs to a second barrier.
    arrival_counts: FxHashMap<(u32, u32), u32>,
    /// By (ID, earlier arrivals of the process).
    barrier_indexes: FxHashMap<(u32, u32), u32>,
    programs: Vec<Program>,
    arrivals: Vec<Vec<(u32, Arrival)>>,
    operation_count: u64,
}

pub(super) fn parse_trace(input: impl Read) -> anyhow::Result<Trace> {
    let input = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut reader = BufReader::with_capacity(1 << 20, input);
    let mut parser = Parser::default();
    parser.phases.intern_string(DEFAULT_PHASE_NAME);
    let mut line = Vec::new();
    for line_number in 1.. {
        line.clear();
        if reader.by_ref().take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        parser.parse_line(line_number, &line).with_context(|| format!("line {line_number}"))?;
    }
    parser.finish_trace()
}

impl Parser {
    fn parse_line(&mut self, line_number: u32, line: &[u8]) -> anyhow::Result<()> {
        ensure!(line.len() <= MAX_LINE_BYTES, "the line is longer than {MAX_LINE_BYTES} bytes");
        ensure!(line_number <= MAX_LINE_COUNT, "the trace has more than {MAX_LINE_COUNT} lines");
        if line.trim_ascii().is_empty() {
            return Ok(());
        }
        // Spreadsheets pad short rows with empty fields. Spaces are kept: names may end in them.
        let length = line.iter().rposition(|byte| !b"\r\n\t".contains(byte)).unwrap_or(0) + 1;
        let fields: SmallVec<[&[u8]; 5]> = line[..length].split(|&byte| byte == b'\t').collect();
        let [process, expected, operation, arguments @ ..] = &fields[..] else {
            bail!(
                "expected process, result, operation and arguments, separated by tabs, but found {}",
                quote_field(line.trim_ascii_end())
            );
        };
        ensure!(!process.trim_ascii().is_empty(), "the process field is empty");
        let process_index = self.processes.intern_string(process.trim_ascii());
        ensure!(
            (process_index as usize) < MAX_PROCESS_COUNT,
            "the trace has more than {MAX_PROCESS_COUNT} processes"
        );
        let step = match (operation.trim_ascii(), arguments) {
            (b"barrier", [id, count]) => {
                let arrival = self.parse_arrival(process_index, id, count)?;
                get_or_extend(&mut self.arrivals, process_index as usize)
                    .push((line_number, arrival));
                Step::Wait(arrival)
            }
            (b"phase", [name]) => {
                let index = self.phases.intern_string(name.trim_ascii());
                ensure!((index as usize) < MAX_PHASE_COUNT, "more than {MAX_PHASE_COUNT} phases");
                Step::EnterPhase(index)
            }
            (name, _) => self.parse_operation(name, arguments, parse_expected(expected)?)?,
        };
        get_or_extend(&mut self.programs, process_index as usize).push_step(line_number, step);
        Ok(())
    }

    fn parse_operation(
        &mut self,
        name: &[u8],
        arguments: &[&[u8]],
        mut expected: Expected,
    ) -> anyhow::Result<Step> {
        let mut refine_success = |refined| {
            if expected == Expected::Success {
                expected = refined;
            }
        };
        let operation = match (name, arguments) {
            (b"mkdir", [path, count]) => Operation::Mkdir(
                self.parse_path(path)?,
                Layout::StripeCount(parse_number(count, "stripe count")?),
            ),
            (b"create", [path]) => Operation::Create(self.parse_path(path)?),
            (b"link", [old, new]) => Operation::Link(self.parse_path(old)?, self.parse_path(new)?),
            (b"rename", [old, new]) => {
                Operation::Rename(self.parse_path(old)?, self.parse_path(new)?)
            }
            (b"symlink", [target, path]) => {
                Operation::Symlink(self.intern_path(target), self.parse_path(path)?)
            }
            (b"unlink", [path]) => Operation::Unlink(self.parse_path(path)?),
            (b"rmdir", [path]) => Operation::Rmdir(self.parse_path(path)?),
            (b"chmod", [path, mode]) => Operation::Chmod(self.parse_path(path)?, parse_mode(mode)?),
            (b"stat", [path]) => Operation::Stat(self.parse_path(path)?),
            (b"stat", [path, count]) => {
                refine_success(Expected::LinkCount(parse_number(count, "link count")?));
                Operation::Stat(self.parse_path(path)?)
            }
            (b"readdir", [path]) => Operation::Readdir(self.parse_path(path)?),
            (b"readdir", [path, count]) => {
                refine_success(Expected::EntryCount(parse_number(count, "entry count")?));
                Operation::Readdir(self.parse_path(path)?)
            }
            _ => return Err(describe_invalid_operation(name, arguments.len())),
        };
        self.operation_count += 1;
        Ok(Step::Execute(operation, expected))
    }

    fn parse_path(&mut self, path: &[u8]) -> anyhow::Result<PathReference> {
        ensure!(path.starts_with(b"/"), "the path {} is not absolute", quote_field(path));
        Ok(self.intern_path(path))
    }

    fn intern_path(&mut self, path: &[u8]) -> PathReference {
        let name_offset = path.iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1);
        let (directory, name) = path.split_at(name_offset);
        PathReference(self.directories.intern_string(directory), self.names.intern_string(name))
    }

    fn parse_arrival(&mut self, process: u32, id: &[u8], count: &[u8]) -> anyhow::Result<Arrival> {
        let id_index = self.barrier_ids.intern_string(id.trim_ascii());
        let arrival_count = self.arrival_counts.entry((process, id_index)).or_default();
        let new_index = self.barrier_indexes.len() as u32;
        let barrier_index =
            *self.barrier_indexes.entry((id_index, *arrival_count)).or_insert(new_index);
        *arrival_count += 1;
        Ok(Arrival { barrier_index, required_count: parse_number(count, "process count")? })
    }

    fn finish_trace(self) -> anyhow::Result<Trace> {
        ensure!(!self.programs.is_empty(), "the trace is empty");
        let barrier_count = self.barrier_indexes.len();
        if let Some(blocked) = find_blocked_process(&self.arrivals, barrier_count) {
            return Err(self.describe_blocked_process(blocked));
        }
        Ok(Trace {
            programs: self.programs,
            directories: self.directories.strings,
            names: self.names.strings,
            phase_names: self.phases.strings,
            barrier_count,
            operation_count: self.operation_count,
        })
    }

    fn describe_blocked_process(&self, blocked: BlockedProcess) -> anyhow::Error {
        let BlockedProcess { process_index, line_number, arrival, arrived_count } = blocked;
        let key = self.barrier_indexes.iter().find(|(_, index)| **index == arrival.barrier_index);
        let id = key.map_or(&[][..], |((id, _), _)| self.barrier_ids.strings.get_string(*id));
        anyhow!(
            "line {line_number}: barrier {} can never complete: process {} waits for {} \
             processes, but only {arrived_count} can reach it",
            quote_field(id),
            quote_field(self.processes.strings.get_string(process_index as u32)),
            arrival.required_count,
        )
    }
}

fn parse_expected(field: &[u8]) -> anyhow::Result<Expected> {
    match field.trim_ascii() {
        b"ok" => Ok(Expected::Success),
        b"any" => Ok(Expected::Any),
        name => {
            str::from_utf8(name).ok().and_then(Errno::from_name).map(Expected::Error).ok_or_else(
                || {
                    let field = quote_field(field);
                    anyhow!(
                        "the expected result {field} is not ok, any or an errno name such as ENOENT"
                    )
                },
            )
        }
    }
}

fn parse_number<T: FromStr>(field: &[u8], description: &str) -> anyhow::Result<T> {
    let number = str::from_utf8(field.trim_ascii()).ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| anyhow!("{} is not a valid {description}", quote_field(field)))
}

fn parse_mode(field: &[u8]) -> anyhow::Result<u16> {
    let text = str::from_utf8(field.trim_ascii()).unwrap_or_default();
    let mode = u16::from_str_radix(text, 8).ok().filter(|mode| *mode <= MODE_MASK);
    mode.ok_or_else(|| anyhow!("{} is not an octal mode from 0 to 7777", quote_field(field)))
}

fn describe_invalid_operation(name: &[u8], argument_count: usize) -> anyhow::Error {
    match SIGNATURES.iter().find(|(known_name, _)| known_name.as_bytes() == name) {
        Some((name, parameters)) => anyhow!(
            "{name} takes {parameters}, separated by tabs, but the argument count is {argument_count}"
        ),
        None => anyhow!(
            "unknown operation {}; the operations are {}",
            quote_field(name),
            SIGNATURES.map(|(name, _)| name).join(", ")
        ),
    }
}

fn quote_field(field: &[u8]) -> String {
    let ellipsis = if field.len() > MAX_QUOTED_BYTES { "..." } else { "" };
    format!("\"{}{ellipsis}\"", field[..field.len().min(MAX_QUOTED_BYTES)].escape_ascii())
}

#[cfg(test)]
mod tests;
