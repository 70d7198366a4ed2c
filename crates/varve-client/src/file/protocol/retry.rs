//! The repetition of background work.

use std::time::Duration;

use crate::{Cause, Error};

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns whether background work should try again after `error`.
pub(crate) fn is_transient(error: &Error) -> bool {
    match error {
        Error::NotApplied { cause, .. } | Error::OutcomeUnknown { cause, .. } => {
            !matches!(cause, Cause::Closed | Cause::Evicted)
        }
        // Each of these changes may be repeated under a new request ID.
        Error::Expired { .. } | Error::DataUnavailable { .. } => true,
        Error::Errno(_) | Error::Rejected(_) => false,
    }
}
