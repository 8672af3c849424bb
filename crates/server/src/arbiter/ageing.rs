//! The arbiter's part in keeping dates: it notes the lead of the cluster's time, and says what has grown old.

use crate::Calendar;
use crate::calendar::{Push, TOLERANCE_US};
use crate::clock::{agreed_date_us, nearest_date_us, sure_median_us};
use crate::context::Context;
use crate::ledger::Rulings;
use crate::register::Change;

/// Idle writers are looked for this many times in each retirement period.
const RETIREMENT_CHECKS: u64 = 4;

/// Times of edits, before which writers are retired and rejections forgotten.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Aged {
    pub writers_us: u64,
    pub rejections_us: u64,
}

pub(super) struct Ageing {
    /// The time of the newest edit whose lead has been looked at.
    seen_us: u64,
    checked_us: u64,
}

impl Ageing {
    /// An earlier arbiter has looked at all that it cut.
    pub fn new(cx: &Context, rulings: &Rulings) -> Self {
        Self { seen_us: rulings.last_cut().time_us, checked_us: cx.now_us() }
    }

    /// The change to the calendar that the newest edits call for.
    pub fn note_lead(&mut self, cx: &Context, rulings: &Rulings) -> Option<Change> {
        let latest_us = Some(cx.replica.ledger().latest_us).filter(|&latest_us| latest_us > self.seen_us)?;
        let mut calendar = Calendar::of(&rulings.register);
        let now_us = nearest_date_us(cx, calendar.noted_date_us(latest_us))?;
        let is_new = calendar.note(std::mem::replace(&mut self.seen_us, latest_us), latest_us, now_us);
        let Push(noted_us) = Push::of(&rulings.register, latest_us);
        let push = Push(sure_median_us(cx).map_or(noted_us, |median_us| latest_us.saturating_sub(median_us)));
        (is_new || push.0.abs_diff(noted_us) > TOLERANCE_US).then(|| Change {
            id: cx.stream.run ^ latest_us,
            writes: vec![calendar.write(&rulings.register), push.write(&rulings.register)],
        })
    }

    /// What is old both by the date and by the newest edit, if it is time to look.
    pub fn check(&mut self, cx: &Context, rulings: &Rulings) -> Option<Aged> {
        if cx.since(self.checked_us) < cx.config.retire_after_us / RETIREMENT_CHECKS {
            return None;
        }
        self.checked_us = cx.now_us();
        Some(Aged {
            writers_us: older_than(cx, rulings, cx.config.retire_after_us)?,
            rejections_us: older_than(cx, rulings, cx.config.keep_rejections_us)?,
        })
    }
}

/// The time of edits that have an age both by the date and by the newest edit, if the date is agreed.
pub(super) fn older_than(cx: &Context, rulings: &Rulings, age_us: u64) -> Option<u64> {
    let by_date_us = Calendar::of(&rulings.register).time_us(agreed_date_us(cx)?.saturating_sub(age_us));
    Some(by_date_us.min(cx.replica.ledger().latest_us.saturating_sub(age_us)))
}
