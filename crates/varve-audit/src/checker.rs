//! Judges a record. Nothing here depends on Varve's crates.

mod data;
mod listing;
mod model;
mod requests;
mod search;

use std::collections::{BTreeMap, HashSet};
use std::io::BufRead;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::record::{Call, History, IsolatedCall, NamespaceHistory, Reply};

#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How much evidence of each kind the record holds.
    pub counts: BTreeMap<String, usize>,
    pub longest_isolated_call_ms: u64,
    pub violations: Vec<String>,
}

struct Checker {
    report: Report,
    created_inodes: HashSet<u64>,
    isolation_timeout: Duration,
}

/// Fails if `record` is malformed or incomplete. Violations are in the report.
pub fn check_record(record: impl BufRead, isolation_timeout: Duration) -> anyhow::Result<Report> {
    let mut checker =
        Checker { report: Report::default(), created_inodes: HashSet::new(), isolation_timeout };
    let mut is_complete = false;
    for (line_number, line) in (1..).zip(record.lines()) {
        let history =
            serde_json::from_str(&line?).with_context(|| format!("line {line_number}"))?;
        is_complete = matches!(history, History::End);
        if let Err(error) = checker.check_history(&history) {
            checker.report.violations.push(format!("line {line_number}: {error:#}"));
        }
    }
    ensure!(is_complete, "the record is incomplete: the recorder did not finish");
    Ok(checker.report)
}

/// Returns the variant's name in `value`'s debug output.
fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

impl Checker {
    fn add_count(&mut self, name: &str, count: usize) {
        *self.report.counts.entry(name.into()).or_default() += count;
    }

    fn check_history(&mut self, history: &History) -> anyhow::Result<()> {
        match history {
            History::Namespace(history) => self.check_namespace(history),
            History::Listing(history) => {
                self.add_count("large listings", history.listings.len());
                listing::check_listings(history)
            }
            History::Regions(history) => {
                self.add_count("region writes", history.writes.len());
                self.add_count("region reads", history.reads.len());
                data::check_region(history)
            }
            History::Appends(history) => {
                self.add_count("appends", history.writes.len());
                self.add_count("append reads", history.reads.len());
                data::check_appends(history)
            }
            History::Edits(history) => {
                self.add_count("edits", history.edits.len());
                self.add_count("edit reads", history.reads.len());
                data::check_edits(history)
            }
            History::Locks(sections) => {
                self.add_count("critical sections", sections.len());
                data::check_locks(sections)
            }
            History::Isolation(calls) => self.check_isolation(calls),
            History::Quota(history) => {
                self.add_count("quota refusals", history.refusal_count);
                ensure!(
                    history.reported_usage == history.walked_usage,
                    "quota: the counters differ from the files: {history:?}"
                );
                Ok(())
            }
            History::CachedReadCount(count) => {
                self.add_count("cached reads", *count);
                Ok(())
            }
            History::FailedCalls(calls) => {
                ensure!(
                    calls.is_empty(),
                    "P7: {} calls failed, the first with {}",
                    calls.len(),
                    calls[0]
                );
                Ok(())
            }
            History::End => Ok(()),
        }
    }

    fn check_namespace(&mut self, history: &NamespaceHistory) -> anyhow::Result<()> {
        self.add_count("stats of a sole name", history.sole_names.len());
        for (first, second) in history.sole_names.iter().zip(history.sole_names.iter().skip(1)) {
            ensure!(
                (first.inode, first.change_time) != (second.inode, second.change_time),
                "P3: an inode has moved and kept its change time: {first:?} and {second:?}"
            );
        }
        let (mut events, mut stale_events) = (Vec::new(), Vec::new());
        for operation in &history.operations {
            let source = if operation.is_system_call { "mount" } else { "library" };
            self.add_count(&format!("{source} {}", get_variant_name(&operation.call)), 1);
            self.add_count("resubmissions", operation.attempts.len().saturating_sub(1));
            let has_succeeded = operation.attempts.iter().any(|it| it.reply == Reply::Done);
            if matches!(operation.call, Call::LinkEntry { .. }) && has_succeeded {
                self.add_count("links made from an entry", 1);
            }
            for attempt in &operation.attempts {
                match &attempt.reply {
                    Reply::Errno(libc::EINVAL) => self.add_count("refused cycles", 1),
                    reply if reply.is_final() => {}
                    reply => self.add_count(&format!("{source} {reply:?}"), 1),
                }
            }
            match requests::merge_attempts(operation)? {
                Some(event) if operation.is_system_call && event.is_empty_listing() => {
                    events.push(search::Event { reply: Some(Reply::EmptyOrRemoved), ..event })
                }
                Some(event) if operation.is_system_call && event.is_stale() => {
                    stale_events.push(event)
                }
                event => events.extend(event),
            }
        }
        self.add_count("mount ESTALE", stale_events.len());
        for event in stale_events {
            ensure!(event.may_be_stale(&events), "P3: no concurrent change explains {event:?}");
        }
        let mut claimed_inodes = HashSet::new();
        for inode in events.iter().filter_map(search::Event::get_created_inode) {
            ensure!(self.created_inodes.insert(inode), "inode {inode} was created twice");
            claimed_inodes.insert(inode);
        }
        search::find_linearization(&model::Model::new(&history.root_inodes, claimed_inodes), events)
    }

    fn check_isolation(&mut self, calls: &[IsolatedCall]) -> anyhow::Result<()> {
        self.add_count("isolated calls", calls.len());
        for call in calls {
            let duration = Duration::from_nanos(call.interval.end - call.interval.start);
            let longest_ms = &mut self.report.longest_isolated_call_ms;
            *longest_ms = (duration.as_millis() as u64).max(*longest_ms);
            ensure!(
                call.error.is_none() && duration <= self.isolation_timeout,
                "P5: a call on healthy servers failed or took too long ({duration:?}): {call:?}"
            );
        }
        Ok(())
    }
}
