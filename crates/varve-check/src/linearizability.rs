//! Checks that a history has a sequential order that respects real time and the model.

mod change_times;
mod description;
mod frontier;
mod operation;
mod partition;
mod search;

use crate::history::History;

/// Limits and allowances of [`check_history`].
#[derive(Debug, Clone, Copy)]
pub struct CheckOptions {
    /// Search states per partition, beyond one for each operation. A state takes about 400 bytes.
    pub max_state_count: usize,
    /// Whether a disk could be full. If so, any change may fail with `ENOSPC`, without effect.
    pub allows_full_disk: bool,
    /// The same for a limit of a quota, and `EDQUOT`.
    pub allows_full_quota: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self { max_state_count: 2_000_000, allows_full_disk: false, allows_full_quota: false }
    }
}

/// What a successful check covered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CheckReport {
    pub operation_count: usize,
    /// Changes without a final reply, and those of them that the order found had to apply.
    pub unknown_count: usize,
    pub applied_unknown_count: usize,
    pub partition_count: usize,
    pub state_count: usize,
}

/// Why a history did not pass. The text describes the operation that no order could explain.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    #[error("the history is not linearizable: {0}")]
    Violation(String),
    /// The search reached `max_state_count`. The history may or may not be linearizable.
    #[error("the search reached its state limit without finding an order: {0}")]
    Inconclusive(String),
}

/// Succeeds only after finding a valid order of all operations.
pub fn check_history(history: &History, options: &CheckOptions) -> Result<CheckReport, CheckError> {
    let operations = operation::collect_operations(history, options)?;
    change_times::check_change_times(history)?;
    let mut report = CheckReport {
        operation_count: operations.len(),
        unknown_count: operations.iter().filter(|operation| operation.is_unknown()).count(),
        ..CheckReport::default()
    };
    let mut inconclusive = None;
    for partition in partition::split_operations(operations) {
        report.partition_count += 1;
        match search::find_order(&history.initial_state, partition, options.max_state_count) {
            Ok(summary) => {
                report.state_count += summary.state_count;
                report.applied_unknown_count += summary.applied_unknown_count;
            }
            // A later partition may still prove a violation.
            Err(error @ CheckError::Inconclusive(_)) => inconclusive = Some(error),
            Err(violation) => return Err(violation),
        }
    }
    inconclusive.map_or(Ok(report), Err)
}
