//! The failure of one operation, from which the Python code builds an `OSError`.

use std::io;

use pyo3::prelude::*;
use varve_client::Error;
use varve_proto::Errno;

#[pyclass(frozen, get_all, module = "varve._native")]
#[derive(Clone)]
pub(crate) struct Failure {
    kind: &'static str,
    errno: i32,
    /// `None` for the text of `errno`.
    message: Option<String>,
}

impl Failure {
    pub(crate) fn new(errno: Errno, message: impl Into<String>) -> Self {
        Self { message: Some(message.into()), ..errno.into() }
    }

    pub(crate) fn is_temporary(&self) -> bool {
        self.kind == "not_applied"
    }

    pub(crate) fn into_outcome_unknown(self) -> Self {
        Self { kind: "outcome_unknown", errno: Errno::EIO.0.into(), ..self }
    }
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self { kind: "refused", errno: errno.0.into(), message: None }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Errno(errno) => return errno.into(),
            Error::NotApplied { .. } | Error::DataUnavailable { .. } => "not_applied",
            Error::OutcomeUnknown { .. } => "outcome_unknown",
            Error::Expired { .. } => "expired",
            Error::Rejected(_) if error.is_mount_disconnection() => {
                return Self { kind: "not_applied", ..Self::new(Errno::EAGAIN, error.to_string()) };
            }
            Error::Rejected(_) => "rejected",
        };
        Self { kind, ..Self::new(error.to_errno(), error.to_string()) }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.raw_os_error() {
            Some(errno) => Self { kind: "refused", errno, message: None },
            None => Self::new(Errno::EIO, error.to_string()),
        }
    }
}
