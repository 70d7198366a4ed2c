//! Checks that a rename changes the change time of the inode that it moves.
//!
//! The model lacks the times that shards choose. So this compares the reads before and after each
//! rename whose inode is certain in every order: one that expects it, and replaces nothing.

use rustc_hash::FxHashMap;
use varve_proto::{Change, InodeId, QueryOutput, RenameMode, Timestamp};

use super::CheckError;
use crate::history::{History, Outcome};

/// For each change time of an inode, the earliest end and the latest start of its reads.
type ReadTimes = FxHashMap<Timestamp, (u64, u64)>;

fn collect_reads(history: &History) -> FxHashMap<InodeId, ReadTimes> {
    let mut reads = FxHashMap::<InodeId, ReadTimes>::default();
    for query in &history.queries {
        let attributes = match &query.result {
            Ok(QueryOutput::Attributes(attributes)) => attributes,
            Ok(QueryOutput::Listing(listing)) => &listing.attributes,
            _ => continue,
        };
        let times = reads.entry(attributes.node.get_inode()).or_default();
        let (end_time, start_time) = times.entry(attributes.change_time).or_insert((u64::MAX, 0));
        (*end_time, *start_time) =
            (query.end_time.min(*end_time), query.start_time.max(*start_time));
    }
    reads
}

pub(super) fn check_change_times(history: &History) -> Result<(), CheckError> {
    let reads = collect_reads(history);
    for record in &history.changes {
        if let Change::Rename { mode: RenameMode::NoReplace, preconditions: Some(expected), .. } =
            &record.change
            && let Some(inode) = expected.node.map(|node| node.get_inode())
            && let Some(success) =
                record.submissions.iter().find(|it| matches!(it.outcome, Outcome::Replied(Ok(_))))
            && let start_time = record.submissions[0].start_time
            && let Some((time, _)) =
                reads.get(&inode).into_iter().flatten().find(|(_, (first_end, last_start))| {
                    *first_end < start_time && success.end_time < *last_start
                })
        {
            return Err(CheckError::Violation(format!(
                "inode {inode} has the change time {} before and after its rename at {start_time}",
                time.0
            )));
        }
    }
    Ok(())
}
