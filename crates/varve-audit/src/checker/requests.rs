//! P4: all submissions of a request ID amount to one operation.

use anyhow::{bail, ensure};

use super::search::Event;
use crate::record::{Interval, Operation, Reply};

/// Returns the one event that `operation` stands for, or `None` if it must have had no effect.
pub(super) fn merge_attempts(operation: &Operation) -> anyhow::Result<Option<Event>> {
    let Operation { call, attempts, acknowledgement, .. } = operation;
    for attempt in attempts {
        let Interval { start, end } = attempt.interval;
        match attempt.reply {
            Reply::Rejected(_) => bail!("a valid call was rejected: {operation:?}"),
            Reply::Expired => ensure!(
                acknowledgement.is_some_and(|interval| interval.start < end),
                "P4: a request expired before its acknowledgement: {operation:?}"
            ),
            _ => ensure!(
                !attempt.reply.is_final() || acknowledgement.is_none_or(|it| start < it.end),
                "P4: an acknowledged request was answered again: {operation:?}"
            ),
        }
    }
    let Some(start) = attempts.iter().map(|attempt| attempt.interval.start).min() else {
        bail!("an operation has no attempt: {operation:?}")
    };
    let final_attempts = attempts.iter().filter(|attempt| attempt.reply.is_final());
    let Some(first) = final_attempts.clone().min_by_key(|attempt| attempt.interval.end) else {
        let may_apply = attempts.iter().any(|attempt| attempt.reply != Reply::NotApplied);
        let interval = Interval { start, end: u64::MAX };
        return Ok(may_apply.then_some(Event { interval, call: *call, reply: None }));
    };
    ensure!(
        final_attempts.into_iter().all(|attempt| attempt.reply == first.reply),
        "P4: one request ID got different results: {operation:?}"
    );
    let interval = Interval { start, end: first.interval.end };
    Ok(Some(Event { interval, call: *call, reply: Some(first.reply.clone()) }))
}
