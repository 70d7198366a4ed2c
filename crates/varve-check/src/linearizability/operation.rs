//! Reduces the records of a history to operations with one interval and at most one result.

use varve_proto::{Change, ChangeOutput, Credentials, Errno, InodeId, Query, QueryOutput};

use super::description::describe_change;
use super::{CheckError, CheckOptions};
use crate::history::{ChangeRecord, History, Outcome};
use crate::model::{Footprint, Judgement, Model};

pub(super) enum Call<'a> {
    Change {
        change: &'a Change,
        /// `None` if the outcome is unknown.
        result: Option<&'a Result<ChangeOutput, Errno>>,
        /// The key of the inode that the change creates.
        new_inode: InodeId,
    },
    Query {
        query: &'a Query,
        result: &'a Result<QueryOutput, Errno>,
    },
}

pub(super) struct Operation<'a> {
    pub(super) caller: &'a Credentials,
    pub(super) call: Call<'a>,
    pub(super) start_time: u64,
    /// `u64::MAX` if the outcome is unknown.
    pub(super) end_time: u64,
}

impl Operation<'_> {
    pub(super) fn is_unknown(&self) -> bool {
        matches!(self.call, Call::Change { result: None, .. })
    }

    /// Returns whether the operation changes the namespace in no state.
    pub(super) fn is_read_only(&self) -> bool {
        match self.call {
            Call::Query { .. } | Call::Change { result: Some(Err(_)), .. } => true,
            Call::Change {
                change:
                    Change::Rename { source_parent, source_name, target_parent, target_name, .. },
                result: Some(Ok(_)),
                ..
            } => source_parent == target_parent && source_name == target_name,
            Call::Change { .. } => false,
        }
    }

    /// Returns whether both are changes with equal callers, arguments and results.
    pub(super) fn is_interchangeable_with(&self, other: &Self) -> bool {
        match (&self.call, &other.call) {
            (
                Call::Change { change, result, .. },
                Call::Change { change: other_change, result: other_result, .. },
            ) => change == other_change && result == other_result && self.caller == other.caller,
            _ => false,
        }
    }

    /// An operation with an unknown outcome is allowed only where it succeeds.
    pub(super) fn judge_call<'model>(&self, model: &'model Model) -> Judgement<'model> {
        match self.call {
            Call::Query { query, result } => model.judge_query(self.caller, query, result),
            Call::Change { change, result: Some(result), .. } => {
                model.judge_change(self.caller, change, result)
            }
            Call::Change { change, result: None, new_inode } => model
                .plan_change(self.caller, change, new_inode)
                .map_err(|errnos| Box::new(move || errnos.to_string()) as _),
        }
    }

    pub(super) fn get_footprint(&self, model: &Model) -> Footprint {
        match self.call {
            Call::Query { query, .. } => model.get_query_footprint(query),
            Call::Change { change, new_inode, .. } => {
                model.get_change_footprint(change, !self.is_read_only(), new_inode)
            }
        }
    }
}

/// Returns the operations that can have an effect or constrain the order, by start time.
pub(super) fn collect_operations<'a>(
    history: &'a History,
    options: &CheckOptions,
) -> Result<Vec<Operation<'a>>, CheckError> {
    let mut operations = Vec::new();
    for (index, record) in history.changes.iter().enumerate() {
        let placeholder = InodeId(u64::MAX - index as u64);
        operations.extend(merge_submissions(record, placeholder).map_err(|cause| {
            let change = describe_change(&record.change);
            CheckError::Violation(format!("{cause}: {change}: {:?}", record.submissions))
        })?);
    }
    operations.retain(|operation| match operation.call {
        Call::Change { result: Some(Err(Errno::ENOSPC)), .. } => !options.allows_full_disk,
        Call::Change { result: Some(Err(Errno::EDQUOT)), .. } => !options.allows_full_quota,
        _ => true,
    });
    operations.extend(history.queries.iter().map(|record| Operation {
        caller: &record.credentials,
        call: Call::Query { query: &record.query, result: &record.result },
        start_time: record.start_time,
        end_time: record.end_time,
    }));
    operations.sort_by_key(|operation| operation.start_time);
    Ok(operations)
}

/// A request takes effect after the start of each submission that was not applied, after the start
/// of at least one other submission, and before its first reply.
fn merge_submissions(
    record: &ChangeRecord,
    placeholder: InodeId,
) -> Result<Option<Operation<'_>>, &'static str> {
    let (mut first_start_time, mut last_refusal_time, mut end_time) = (None, 0, u64::MAX);
    let mut result = None;
    for submission in &record.submissions {
        if submission.outcome == Outcome::NotApplied {
            last_refusal_time = submission.start_time.max(last_refusal_time);
            continue;
        }
        first_start_time = Some(submission.start_time.min(first_start_time.unwrap_or(u64::MAX)));
        if let Outcome::Replied(reply) = &submission.outcome {
            if result.replace(reply).is_some_and(|earlier_reply| earlier_reply != reply) {
                return Err("one request received different replies");
            }
            end_time = end_time.min(submission.end_time);
        }
    }
    let Some(first_start_time) = first_start_time else { return Ok(None) };
    if last_refusal_time > end_time {
        return Err("a request was reported as not applied after its final reply");
    }
    let new_inode = match result {
        Some(Ok(ChangeOutput::Created { node, .. })) => node.get_inode(),
        _ => placeholder,
    };
    Ok(Some(Operation {
        caller: &record.credentials,
        call: Call::Change { change: &record.change, result, new_inode },
        start_time: first_start_time.max(last_refusal_time),
        end_time,
    }))
}
