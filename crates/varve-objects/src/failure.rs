//! Why a request has no output.

use std::io;

use varve_proto::DataError;

/// The server acknowledges no more changes, because a write to its disk may have been lost.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stopped;

#[derive(Debug)]
pub(crate) enum Failure {
    Refused(DataError),
    Io(io::Error),
    Stopped,
}

impl From<Stopped> for Failure {
    fn from(Stopped: Stopped) -> Self {
        Self::Stopped
    }
}

impl From<DataError> for Failure {
    fn from(error: DataError) -> Self {
        Self::Refused(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => DataError::NoSpace.into(),
            _ => Self::Io(error),
        }
    }
}
