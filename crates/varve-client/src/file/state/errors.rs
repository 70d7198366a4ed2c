//! Errors of background work, which later calls report.

use std::sync::Arc;

use parking_lot::Mutex;
use varve_proto::{Errno, FileGeneration, LostLease};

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

/// The losses of other clients' buffered writes. They fail one sync of each `File`, and no other call.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ForeignLosses {
    /// The file had this generation at its first open.
    pub(crate) first_generation: FileGeneration,
    /// The owner shard was asked about the aborted leases up to this one.
    pub(crate) checked_generation: Option<FileGeneration>,
    latest_lease: Option<LostLease>,
    /// The latest loss concerns the `File`s below this number.
    end_number: u64,
    reported_numbers: Vec<u64>,
}

impl ForeignLosses {
    /// `end_number` exceeds the number of each `File` that is open.
    pub(crate) fn record_loss(&mut self, lease: LostLease, end_number: u64) {
        let is_known = |known: LostLease| {
            known.generation > lease.generation
                || (known.generation, known.content_digest)
                    == (lease.generation, lease.content_digest)
        };
        if !self.latest_lease.is_some_and(is_known) {
            (self.latest_lease, self.end_number) = (Some(lease), end_number);
            self.reported_numbers.clear();
        }
    }

    /// Gives `EIO` if the `File` with `file_number` has not reported the latest loss.
    pub(crate) fn check_for_sync(&mut self, file_number: u64) -> Result<(), Error> {
        if file_number >= self.end_number || self.reported_numbers.contains(&file_number) {
            return Ok(());
        }
        self.reported_numbers.push(file_number);
        Err(Errno::EIO.into())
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
    #[serde(default)]
    pub(crate) foreign: ForeignLosses,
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
