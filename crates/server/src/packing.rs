//! The log while settlement holds it up: packing its finished segments, and how long the disk's room will last.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::workers::ScrubTask;

/// The rate at which the log grows is that of the last one to two times this, once it has been watched for a part of it.
const TREND_US: u64 = 600_000_000;
const LEAST_TREND_US: u64 = 5_000_000;

#[derive(Default)]
pub(crate) struct Packing {
    /// For each segment that has been packed, or was not worth it, its size as written and on disk.
    sizes: BTreeMap<u64, [u64; 2]>,
    is_at_work: bool,
    /// When so much had been written: an older reading, and a newer.
    trend: Option<[(u64, u64); 2]>,
}

impl Packing {
    /// Takes a segment that has been packed, in this run or an earlier one.
    pub fn packed(&mut self, segment: u64, written_bytes: u64, stored_bytes: u64) {
        self.sizes.insert(segment, [written_bytes, stored_bytes]);
        self.is_at_work = false;
    }

    pub fn trim(&mut self, first_kept: u64) {
        self.sizes = self.sizes.split_off(&first_kept);
    }

    /// How much less than was written the segments from this one on take.
    pub fn spared_bytes(&self, first: u64) -> u64 {
        self.sizes.range(first..).map(|(_, [written, stored])| written - stored).sum()
    }

    /// Has the first of some finished segments packed that has not been.
    pub fn tick(&mut self, cx: &mut Context, mut segments: std::ops::Range<u64>) {
        segments.start = segments.start.max(self.sizes.last_key_value().map_or(0, |(last, _)| last + 1));
        if !self.is_at_work && !segments.is_empty() {
            self.is_at_work = true;
            cx.work(ScrubTask::Pack(segments.start));
        }
    }

    /// Takes how much has been written, or nothing while settlement goes on.
    pub fn watch(&mut self, cx: &Context, written_bytes: Option<u64>) {
        self.trend = written_bytes.map(|it| (cx.now_us(), it)).map(|now| match self.trend {
            Some([_, newer]) if cx.since(newer.0) >= TREND_US => [newer, now],
            trend => trend.unwrap_or([now; 2]),
        });
    }

    /// How long the log will take to grow by so much on disk, unless it does not grow.
    pub fn time_to_grow_us(&self, cx: &Context, written_bytes: u64, by_bytes: u64) -> Option<u64> {
        let [(since_us, before_bytes), _] = self.trend.filter(|[it, _]| cx.since(it.0) >= LEAST_TREND_US)?;
        let sum = |side: usize| self.sizes.values().map(|it| u128::from(it[side])).sum::<u128>().max(1);
        let grown_bytes = u128::from(written_bytes - before_bytes) * sum(1) / sum(0);
        let time_us = (u128::from(by_bytes) * u128::from(cx.since(since_us))).checked_div(grown_bytes)?;
        Some(time_us.try_into().unwrap_or(u64::MAX))
    }
}
