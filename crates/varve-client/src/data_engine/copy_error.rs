//! Why an operation on a stripe has failed, and on which copy.

use varve_proto::{CopyId, DataError, Errno};

use super::convert_data_error;
use crate::{Cause, Error};

/// In the order in which a caller should handle them, if several copies fail.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CopyFailure {
    /// The inode has a later epoch.
    StaleEpoch,
    /// The server has this incarnation, which the inode lacks.
    Restarted(u32),
    /// The copy lacks committed bytes that cannot be rewritten.
    Lost(Error),
    /// The server has been unresponsive for 2 s, and the stripe has another in-sync copy.
    Unresponsive(Error),
    NoSpace,
    /// The deadline has passed, or the server reports another error.
    Failed(Error),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CopyError {
    pub copy: CopyId,
    pub failure: CopyFailure,
}

impl CopyError {
    pub(super) fn from_refusal(copy: CopyId, error: DataError) -> Self {
        let failure = match error {
            DataError::StaleEpoch { .. } => CopyFailure::StaleEpoch,
            DataError::WrongIncarnation { current } => CopyFailure::Restarted(current),
            DataError::NoSpace => CopyFailure::NoSpace,
            // The write takes no ticket. That is no fault of the copy.
            DataError::Overtaken { .. } => CopyFailure::Failed(Error::DataUnavailable {
                server: copy.server,
                cause: Cause::Timeout,
            }),
            error if error.is_data_loss() => {
                CopyFailure::Lost(convert_data_error(copy.server, error))
            }
            error => CopyFailure::Failed(convert_data_error(copy.server, error)),
        };
        Self { copy, failure }
    }

    /// Returns the error among `results` that should be handled first.
    pub(super) fn merge_results(results: Vec<Result<(), Self>>) -> Result<(), Self> {
        let get_rank = |error: &Self| match error.failure {
            CopyFailure::StaleEpoch => 0,
            CopyFailure::Restarted(_) => 1,
            CopyFailure::Lost(_) => 2,
            CopyFailure::Unresponsive(_) => 3,
            CopyFailure::NoSpace => 4,
            CopyFailure::Failed(_) => 5,
        };
        results.into_iter().filter_map(Result::err).min_by_key(get_rank).map_or(Ok(()), Err)
    }

    pub fn into_error(self) -> Error {
        match self.failure {
            CopyFailure::Lost(error)
            | CopyFailure::Unresponsive(error)
            | CopyFailure::Failed(error) => error,
            CopyFailure::NoSpace => Errno::ENOSPC.into(),
            CopyFailure::StaleEpoch | CopyFailure::Restarted(_) => {
                Error::DataUnavailable { server: self.copy.server, cause: Cause::Timeout }
            }
        }
    }
}
