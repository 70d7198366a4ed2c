//! Predicts whether a new file stays empty, and so needs no exclusive lease.
//!
//! The release of an unused lease is a commit. A file that is written although its create took no
//! lease needs a commit and a query before its first write, so each such file delays the next attempt.
//! See `journal/requests-per-operation.md`.

use parking_lot::Mutex;
use varve_proto::FileGeneration;

use super::{FileSubscription, OpenFile};

/// Creates take no lease once this many new files in a row have stayed empty.
const INITIAL_THRESHOLD: u32 = 8;
const THRESHOLD_FACTOR: u32 = 4;
const MAX_THRESHOLD: u32 = 512;

struct Streak {
    empty_count: u32,
    threshold: u32,
}

pub(super) struct EmptyFilePredictor(Mutex<Streak>);

impl EmptyFilePredictor {
    pub(super) fn new() -> Self {
        Self(Mutex::new(Streak { empty_count: 0, threshold: INITIAL_THRESHOLD }))
    }

    pub(super) fn expects_empty_file(&self) -> bool {
        let streak = self.0.lock();
        streak.empty_count >= streak.threshold
    }

    fn record_close(&self, is_empty: bool) {
        let streak = &mut *self.0.lock();
        if !is_empty && streak.empty_count >= streak.threshold {
            streak.threshold = MAX_THRESHOLD.min(streak.threshold * THRESHOLD_FACTOR);
        }
        streak.empty_count = if is_empty { streak.empty_count.saturating_add(1) } else { 0 };
    }
}

/// The part of a `File` that has created its file for writing.
pub(super) struct Creation {
    /// Present if the create has added it.
    pub(super) subscription: Option<FileSubscription>,
}

impl Creation {
    /// Precedes the release of the create's lease.
    pub(super) fn record_close(self, file: &OpenFile) {
        let is_empty = {
            let state = file.state.lock();
            state.get_size() == 0 && state.get_data().lease.generation == FileGeneration(0)
        };
        file.service.empty_files.record_close(is_empty);
        self.subscription.filter(|_| is_empty).inspect(FileSubscription::defer_removal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wrong_prediction_requires_a_longer_streak() {
        let predictor = EmptyFilePredictor::new();
        let streak_lengths = [(); 5].map(|()| {
            let mut empty_count = 0;
            while !predictor.expects_empty_file() {
                predictor.record_close(true);
                empty_count += 1;
            }
            // Only the first of several concurrent files counts.
            (0..3).for_each(|_| predictor.record_close(false));
            empty_count
        });
        assert_eq!(streak_lengths, [8, 32, 128, 512, 512]);
    }
}
