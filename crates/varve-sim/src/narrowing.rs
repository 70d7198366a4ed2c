//! Narrows a history with what the logs show.
//!
//! Each change with an unknown outcome or a late reply multiplies the orders that the checker must
//! search. Narrowing only removes orders, so a history that passes afterwards is linearizable.

use std::collections::BTreeMap;

use varve_check::history::{ChangeRecord, History, Outcome, Submission};
use varve_proto::ChangeOutput;
use varve_proto::saved_change::compute_digest;

/// A successful change in the logs.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Success {
    pub(crate) digest: u64,
    pub(crate) output: ChangeOutput,
    /// When its record was durable on every participant, on the history's clock. That precedes the reply.
    pub(crate) prepare_time: u64,
    /// When no later operation can miss the change. That is usually `prepare_time`, but can follow the reply.
    pub(crate) time: u64,
}

/// The changes with one set of arguments. The logs do not tell them apart.
#[derive(Default)]
struct Group {
    /// The outputs of the successes that no client has seen.
    unseen_outputs: Vec<ChangeOutput>,
    successes: Vec<Success>,
    unanswered: Vec<ChangeRecord>,
}

fn has_outcome(record: &ChangeRecord, outcome: Outcome) -> bool {
    record.submissions.iter().any(|submission| submission.outcome == outcome)
}

impl Group {
    /// Returns the unanswered changes that may have been applied.
    fn resolve_changes(mut self) -> Vec<ChangeRecord> {
        let Some(&output) = self.unseen_outputs.first() else { return Vec::new() };
        let commits = self.successes.iter().filter(|it| it.output == output);
        let end_time = commits.map(|it| it.time).max().expect("each output has a commit");
        self.unanswered.retain(|record| has_outcome(record, Outcome::Unknown));
        let are_interchangeable = self.unseen_outputs.iter().all(|other| *other == output)
            && !self.unanswered.iter().any(|record| has_outcome(record, Outcome::NotApplied));
        if are_interchangeable {
            // The earliest starts and the latest end allow every order that any other choice would.
            self.unanswered.sort_by_key(|record| record.submissions[0].start_time);
            self.unanswered.truncate(self.unseen_outputs.len());
            for record in &mut self.unanswered {
                let (start_time, outcome) =
                    (record.submissions[0].start_time, Outcome::Replied(Ok(output)));
                record.submissions = vec![Submission { start_time, end_time, outcome }];
            }
        }
        self.unanswered
    }
}

pub(crate) fn narrow_history(history: &mut History, successes: impl Iterator<Item = Success>) {
    let mut groups = BTreeMap::<u64, Group>::new();
    for success in successes {
        let group = groups.entry(success.digest).or_default();
        group.unseen_outputs.push(success.output);
        group.successes.push(success);
    }
    for mut record in std::mem::take(&mut history.changes) {
        let digest = compute_digest(&record.credentials, &record.change, &mut Vec::new());
        let group = groups.entry(digest).or_default();
        if !record
            .submissions
            .iter()
            .any(|submission| matches!(submission.outcome, Outcome::Replied(_)))
        {
            group.unanswered.push(record);
            continue;
        }
        let is_seen = |output: &ChangeOutput| has_outcome(&record, Outcome::Replied(Ok(*output)));
        if let Some(index) = group.unseen_outputs.iter().position(is_seen) {
            group.unseen_outputs.swap_remove(index);
        }
        // The commit may precede the submission that got the reply, but not the first one.
        for submission in &mut record.submissions {
            if let Outcome::Replied(Ok(output)) = submission.outcome
                && let commits = group.successes.iter().filter(|it| it.output == output)
                && let Some(time) = commits
                    .filter(|it| it.prepare_time < submission.end_time)
                    .map(|it| it.time)
                    .max()
            {
                submission.end_time = time.min(submission.end_time);
            }
        }
        history.changes.push(record);
    }
    history.changes.extend(groups.into_values().flat_map(Group::resolve_changes));
}
