//! The size and the load of each group, and the weights that placement derives from them.
//!
//! While all copies are in sync, the servers move leaders and copies until each has a similar load. A
//! leader counts as three followers. A shard's weight is the mean of two ratios to the median shard:
//! its store's size plus 64 MiB, and its requests per second over the last hour plus 1,000. Weights are
//! rounded to powers of two, so similar shards count as equal, and a burst of some minutes moves
//! nothing. A restart of all servers resets the request rates.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The interval at which a leader calls [`GroupUsage::add_sample`].
pub const USAGE_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// The average rate covers about an hour, because a move may copy a whole store.
const AVERAGED_SAMPLE_COUNT: u64 = 360;
/// A higher rate counts as this one, so that a burst of some minutes moves nothing.
const MAX_REQUEST_RATE: u64 = 10_000;
/// These are added to each group's values, so that small and idle groups count as equal.
const BASE_BYTES: f64 = (64 << 20) as f64;
const BASE_REQUEST_RATE: f64 = 1000.0;
/// A weight is a power of two. This is the exponent of the median group's.
const MEDIAN_EXPONENT: u32 = 3;
const MAX_EXPONENT: u32 = 8;
/// An exponent changes only if the exact one is this far from it.
const EXPONENT_TOLERANCE: f64 = 0.75;

/// Each new leader continues the previous one's. The highest `sample_count` is the latest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupUsage {
    pub sample_count: u64,
    pub store_bytes: u64,
    /// The moving sum of about `AVERAGED_SAMPLE_COUNT` request rates.
    request_rate_sum: u64,
}

impl GroupUsage {
    /// `request_rate` is per second.
    pub fn add_sample(&mut self, request_rate: u64) {
        self.sample_count += 1;
        self.request_rate_sum -= self.request_rate_sum / AVERAGED_SAMPLE_COUNT;
        self.request_rate_sum += request_rate.min(MAX_REQUEST_RATE);
    }

    fn get_request_rate(&self) -> f64 {
        self.request_rate_sum as f64 / AVERAGED_SAMPLE_COUNT as f64
    }
}

/// What each group counts for in placement. The weights are coarse and change rarely, so that groups
/// of a similar usage are placed by their count, and fluctuations move nothing.
#[derive(Default, Clone, PartialEq, Eq)]
pub(crate) struct GroupWeights {
    exponents: Vec<u32>,
}

impl GroupWeights {
    pub(crate) fn get_weight(&self, index: usize) -> usize {
        1 << self.exponents.get(index).unwrap_or(&MEDIAN_EXPONENT)
    }

    /// `usages` has one element per group.
    pub(crate) fn update_weights(&mut self, usages: &[GroupUsage]) {
        let sizes = divide_by_median(usages.iter().map(|it| it.store_bytes as f64 + BASE_BYTES));
        let loads =
            divide_by_median(usages.iter().map(|it| it.get_request_rate() + BASE_REQUEST_RATE));
        self.exponents.resize(usages.len(), MEDIAN_EXPONENT);
        for (exponent, (size, load)) in self.exponents.iter_mut().zip(sizes.zip(loads)) {
            let exact_exponent = size.midpoint(load).log2() + f64::from(MEDIAN_EXPONENT);
            if (exact_exponent - f64::from(*exponent)).abs() > EXPONENT_TOLERANCE {
                *exponent = (exact_exponent.round() as u32).min(MAX_EXPONENT);
            }
        }
    }
}

fn divide_by_median(values: impl Iterator<Item = f64> + Clone) -> impl Iterator<Item = f64> {
    let mut sorted_values = Vec::from_iter(values.clone());
    sorted_values.sort_unstable_by(f64::total_cmp);
    values.map(move |value| value / sorted_values[sorted_values.len() / 2])
}
