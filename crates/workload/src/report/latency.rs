//! Histograms of latencies. A percentile is never below the true one, and above it by at most the precision.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies in microseconds, to 0.1%. It is stored as (value, count) pairs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(Histogram<u64>);

/// Longer latencies, which only a damaged file can hold, count as this long: 12 days.
const MAX_US: u64 = 1 << 40;

/// A distribution in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    /// How many were measured.
    pub n: u64,
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The longest.
    pub max: f64,
}

impl Default for Latencies {
    fn default() -> Self {
        Latencies::with_digits(3)
    }
}

impl Latencies {
    /// To 1%, in an eighth of the memory.
    pub fn coarse() -> Self {
        Latencies::with_digits(2)
    }

    fn with_digits(digits: u8) -> Self {
        Latencies(Histogram::new(digits).expect("up to 5 digits are supported"))
    }

    pub fn record(&mut self, latency_us: u64) {
        self.record_many(latency_us, 1);
    }

    fn record_many(&mut self, latency_us: u64, count: u64) {
        self.0.record_n(latency_us.min(MAX_US), count).expect("the histogram grows to fit");
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn summary(&self) -> Summary {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| ms(self.0.value_at_quantile(share)));
        Summary { n: self.0.len(), p50, p99, p999, max }
    }
}

pub(crate) fn ms(time_us: u64) -> f64 {
    time_us as f64 / 1000.0
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Latencies::default();
        buckets.into_iter().for_each(|(latency_us, count)| latencies.record_many(latency_us, count));
        latencies
    }
}
