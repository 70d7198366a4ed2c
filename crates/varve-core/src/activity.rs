//! Samples clients' requests for `varve top`. An unsampled request costs one decrement.

use std::time::Duration;

use varve_proto::{
    Activity, Change, Credentials, InodeId, MonotonicTime, Node, Query, RequestSample,
};

/// A report covers the current window and the one before it.
const WINDOW: Duration = Duration::from_secs(3);
/// When a window has this many samples, half are dropped and the interval doubles.
const MAX_SAMPLE_COUNT: usize = 2048;

pub(crate) struct ActivitySampler {
    /// Requests to skip before the next sample.
    skip_count: u32,
    /// Mean count of requests per sample.
    interval: u32,
    window_start: MonotonicTime,
    samples: Vec<RequestSample>,
    previous_window: Duration,
    previous_samples: Vec<RequestSample>,
    /// Separate from the shard's, so that sampling changes no other decision.
    random: fastrand::Rng,
}

impl ActivitySampler {
    pub(crate) fn new() -> Self {
        Self {
            skip_count: 0,
            interval: 1,
            window_start: MonotonicTime::NEVER,
            samples: Vec::new(),
            previous_window: Duration::ZERO,
            previous_samples: Vec::new(),
            random: fastrand::Rng::with_seed(0),
        }
    }

    #[inline]
    pub(crate) fn count_change(&mut self, caller: &Credentials, change: &Change) {
        if self.is_sample_due() {
            self.add_sample(caller, get_change_directory(change), true);
        }
    }

    #[inline]
    pub(crate) fn count_query(&mut self, caller: &Credentials, query: &Query) {
        if self.is_sample_due() && !is_monitoring(query) {
            self.add_sample(caller, get_query_directory(query), false);
        }
    }

    #[inline]
    fn is_sample_due(&mut self) -> bool {
        let is_due = self.skip_count == 0;
        self.skip_count = self.skip_count.saturating_sub(1);
        is_due
    }

    #[cold]
    fn add_sample(&mut self, caller: &Credentials, directory: Option<InodeId>, is_change: bool) {
        let Credentials { job_id, uid, .. } = *caller;
        self.samples.push(RequestSample {
            weight: self.interval,
            job_id,
            uid,
            directory,
            is_change,
        });
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.random.shuffle(&mut self.samples);
            self.samples.truncate(MAX_SAMPLE_COUNT / 2);
            self.interval = self.interval.saturating_mul(2);
            self.samples.iter_mut().for_each(|sample| sample.weight = self.interval);
        }
        // Random, because a fixed stride could always hit the same step of a periodic workload.
        self.skip_count = self.random.u32(..=(self.interval - 1).saturating_mul(2));
    }

    /// Starts a new window if the current one has ended.
    pub(crate) fn advance_window(&mut self, now: MonotonicTime) {
        self.window_start = self.window_start.min(now);
        if now - self.window_start >= WINDOW {
            self.previous_window = now - std::mem::replace(&mut self.window_start, now);
            std::mem::swap(&mut self.previous_samples, &mut self.samples);
            self.samples.clear();
            (self.skip_count, self.interval) = (0, 1);
        }
    }

    pub(crate) fn get_activity(&self, now: MonotonicTime) -> Activity {
        Activity {
            milliseconds: (self.previous_window + (now - self.window_start)).as_millis() as u64,
            samples: [&self.previous_samples[..], &self.samples].concat(),
        }
    }
}

fn is_monitoring(query: &Query) -> bool {
    matches!(
        query,
        Query::GetStatus { .. } | Query::GetActivity { .. } | Query::LocateDirectory { .. }
    )
}

fn get_node_directory(node: &Node) -> Option<InodeId> {
    node.is_directory().then(|| node.get_inode())
}

fn get_change_directory(change: &Change) -> Option<InodeId> {
    match change {
        Change::Create { parent, .. }
        | Change::Mkdir { parent, .. }
        | Change::Link { parent, .. }
        | Change::Remove { parent, .. }
        | Change::RemoveFiles { parent, .. }
        | Change::Rename { source_parent: parent, .. } => Some(parent.inode),
        Change::SetAttributes { node, .. }
        | Change::ChangeXattr { node, .. }
        | Change::UpdateInode { node, .. } => get_node_directory(node),
        _ => None,
    }
}

fn get_query_directory(query: &Query) -> Option<InodeId> {
    match query {
        Query::Lookup { parent, .. } | Query::Stat { parent, .. } => Some(parent.inode),
        Query::OpenListing { directory } => Some(directory.inode),
        Query::ReadListing { listing, .. } => Some(listing.directory.inode),
        Query::GetAttributes { node }
        | Query::GetPermissions { node }
        | Query::CheckAccess { node, .. }
        | Query::GetXattr { node, .. }
        | Query::ListXattrs { node } => get_node_directory(node),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::DirectoryHandle;

    use super::*;

    fn sum_weights(activity: &Activity, job_id: u32) -> u32 {
        let samples = activity.samples.iter().filter(|sample| sample.job_id == job_id);
        samples.map(|sample| sample.weight).sum()
    }

    #[test]
    fn estimates_are_exact_at_low_rates_close_for_periodic_load_and_expire() {
        let query = Query::OpenListing { directory: DirectoryHandle::create_root(2) };
        let (mut sampler, mut now) = (ActivitySampler::new(), MonotonicTime(0));
        let count_requests = |sampler: &mut ActivitySampler, request_count| {
            for index in 0..request_count {
                let job_id = if index % 4 == 0 { 1 } else { 2 };
                sampler.count_query(&Credentials { job_id, ..Credentials::default() }, &query);
            }
        };
        sampler.advance_window(now);
        count_requests(&mut sampler, 100);
        assert_eq!(sum_weights(&sampler.get_activity(now), 1), 25);

        count_requests(&mut sampler, 1_000_000);
        let activity = sampler.get_activity(now);
        assert!(activity.samples.len() < MAX_SAMPLE_COUNT);
        assert!(
            sum_weights(&activity, 1).abs_diff(250_000) < 37_500,
            "{}",
            sum_weights(&activity, 1)
        );
        assert!(
            sum_weights(&activity, 2).abs_diff(750_000) < 75_000,
            "{}",
            sum_weights(&activity, 2)
        );

        for is_empty_expected in [false, true] {
            now = now + WINDOW;
            sampler.advance_window(now);
            assert_eq!(sampler.get_activity(now).samples.is_empty(), is_empty_expected);
        }
    }
}
