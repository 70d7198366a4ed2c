//! Latency histograms that survive a round trip through JSON, so that reports merge exactly.

use hdrhistogram::Histogram;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::clock::Nanoseconds;

/// Latencies in microseconds, with `DIGITS` significant decimal digits.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Latencies<const DIGITS: u8 = 2>(Histogram<u64>);

impl<const DIGITS: u8> Default for Latencies<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("DIGITS is at most 5"))
    }
}

impl<const DIGITS: u8> Latencies<DIGITS> {
    #[inline]
    pub(crate) fn record_latency(&mut self, latency: Nanoseconds) {
        self.0.record(latency / 1000).expect("the histogram resizes itself");
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns an upper bound on the quantile, or 0 without samples.
    pub(crate) fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

/// The format is a list of [microseconds, count].
impl<const DIGITS: u8> Serialize for Latencies<DIGITS> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets = self.0.iter_recorded();
        serializer.collect_seq(buckets.map(|it| (it.value_iterated_to(), it.count_at_value())))
    }
}

impl<'de, const DIGITS: u8> Deserialize<'de> for Latencies<DIGITS> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut latencies = Self::default();
        for (microseconds, count) in Vec::<(u64, u64)>::deserialize(deserializer)? {
            latencies.0.record_n(microseconds, count).map_err(serde::de::Error::custom)?;
        }
        Ok(latencies)
    }
}
