//! Errors of background work, which later calls report.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::Error;

/// An error, and how many have occurred, so that each caller can tell a new one.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ErrorSequence {
    count: u64,
    latest: Option<Error>,
}

impl ErrorSequence {
    pub(crate) fn get_count(&self) -> u64 {
        self.count
    }

    pub(crate) fn record_error(&mut self, error: Error) {
        self.count += 1;
        self.latest = Some(error);
    }

    /// Returns the latest error, if there have been more than `count`.
    pub(crate) fn check_since(&self, count: u64) -> Result<(), Error> {
        match &self.latest {
            Some(error) if self.count > count => Err(error.clone()),
            _ => Ok(()),
        }
    }
}

/// The errors that discarded buffered writes, and how many of them a sync has reported.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct LossLog {
    errors: ErrorSequence,
    reported_count: u64,
    /// The latest loss of any of the client's files, until it is reported.
    #[serde(skip)]
    pub(crate) client_loss: Arc<Mutex<Option<Error>>>,
}

impl LossLog {
    pub(crate) fn get_errors(&self) -> &ErrorSequence {
        &self.errors
    }

    pub(crate) fn get_reported_count(&self) -> u64 {
        self.reported_count
    }

    /// Marks all losses as reported, and returns their count.
    pub(crate) fn mark_reported(&mut self) -> u64 {
        self.reported_count = self.errors.count;
        self.reported_count
    }

    pub(super) fn record_loss(&mut self, error: Error) {
        *self.client_loss.lock() = Some(error.clone());
        self.errors.record_error(error);
    }
}
