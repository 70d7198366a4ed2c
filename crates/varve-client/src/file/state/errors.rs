//! Errors of background work, which later calls report.

use std::sync::Arc;

use parking_lot::Mutex;
use varve_proto::Errno;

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
    /// The first error stands for the writes that a crashed process has lost.
    has_crash_loss: bool,
    /// A truncation has removed the bytes that this error concerns.
    is_crash_loss_obsolete: bool,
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

    /// Returns the error for a sync through a `File` that has reported `reported_count` losses.
    pub(crate) fn check_for_sync(&self, reported_count: u64) -> Result<(), Error> {
        self.errors.check_since(reported_count.max(self.is_crash_loss_obsolete.into()))
    }

    /// Returns whether this process has discarded writes since the latest sync.
    pub(crate) fn has_unreported_discard(&self) -> bool {
        self.errors.count > self.reported_count.max(self.has_crash_loss.into())
    }

    /// Precedes the first `File`, so that it fails only syncs.
    pub(crate) fn record_crash_loss(&mut self) {
        self.has_crash_loss = true;
        self.errors.record_error(Errno::EIO.into());
    }

    /// Follows a truncation to size 0.
    pub(crate) fn dismiss_crash_loss(&mut self) {
        self.is_crash_loss_obsolete = self.has_crash_loss;
    }

    pub(super) fn record_loss(&mut self, error: Error) {
        *self.client_loss.lock() = Some(error.clone());
        self.errors.record_error(error);
    }
}
