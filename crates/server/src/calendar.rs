//! Turning the times of edits into dates.
//!
//! An edit's time orders it, and the cluster's time never falls. So once a wrong clock has pushed that ahead, it
//! keeps its *lead* over the date for good. The arbiter notes each change of the lead in one key of the register.

use serde::{Deserialize, Serialize};

use crate::register::{Register, Write};

/// The lead is noted again once it is wrong by more than this.
pub(crate) const TOLERANCE_US: u64 = 3 * loft_wire::MAX_AHEAD_US;
const MAX_LEADS: usize = 1_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Lead {
    /// The time of the first edit that has it.
    from_us: u64,
    ahead_us: u64,
    /// The date by which it was in force.
    noted_us: u64,
}

/// How far the times of edits have been ahead of their dates, oldest first. It is empty unless a clock was wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar(Vec<Lead>);

impl Calendar {
    /// Where it is in the register.
    pub const KEY: &str = "calendar";

    /// What a register records.
    pub fn of(register: &Register) -> Self {
        register
            .get(Self::KEY)
            .and_then(|stored| postcard::from_bytes(&stored.value).ok())
            .unwrap_or_default()
    }

    /// The date of an edit with this time. One whose lead is not noted yet is dated `now_us`.
    pub fn date_us(&self, time_us: u64, now_us: u64) -> u64 {
        Some(self.noted_date_us(time_us))
            .filter(|&date_us| date_us <= now_us + TOLERANCE_US)
            .unwrap_or(now_us)
    }

    /// The time that edits had reached by a date. Those with an earlier time were made before it.
    pub fn time_us(&self, date_us: u64) -> u64 {
        let next = self.0.partition_point(|lead| lead.noted_us <= date_us);
        let ahead_us = self.0[..next].last().map_or(0, |lead| lead.ahead_us);
        date_us.saturating_add(ahead_us).min(self.0.get(next).map_or(u64::MAX, |lead| lead.from_us))
    }

    pub(crate) fn noted_date_us(&self, time_us: u64) -> u64 {
        let lead = self.0.iter().rfind(|lead| lead.from_us <= time_us);
        time_us.saturating_sub(lead.map_or(0, |lead| lead.ahead_us))
    }

    /// Notes a new lead, if the edits that have just come need one: those after `seen_us`, up to `latest_us`.
    pub(crate) fn note(&mut self, seen_us: u64, latest_us: u64, now_us: u64) -> bool {
        let (last, ahead_us) = (self.0.last().copied().unwrap_or_default(), latest_us.saturating_sub(now_us));
        if latest_us <= seen_us.max(last.from_us) || ahead_us.abs_diff(last.ahead_us) <= TOLERANCE_US {
            return false;
        }
        // Copies that are offline go on with the old lead, so a time counts with whichever lead it is nearer to.
        let between_us =
            if ahead_us > last.ahead_us { latest_us - (ahead_us - last.ahead_us) / 2 } else { 0 };
        let from_us = between_us.max(seen_us.max(last.from_us) + 1);
        let noted_us = now_us.max(self.noted_date_us(seen_us)).max(last.noted_us);
        self.0.push(Lead { from_us, ahead_us, noted_us });
        if self.0.len() > MAX_LEADS {
            let step = |&index: &usize| self.0[index].ahead_us.abs_diff(self.0[index - 1].ahead_us);
            self.0.remove((1..MAX_LEADS).min_by_key(step).expect("there are many"));
        }
        true
    }

    pub(crate) fn write(&self, register: &Register) -> Write {
        register.replacing(Self::KEY, Some(postcard::to_stdvec(self).expect("it is plain data").into()))
    }
}

/// How far the newest edit was ahead of the median clock. A starting server resumes that, and not the lead, which a date
/// that is behind makes too.
pub(crate) struct Push(pub u64);

impl Push {
    /// It is under the calendar's, so a backup has it.
    const KEY: &str = "calendar/push";

    /// Where none is recorded, it is the lead.
    pub fn of(register: &Register, latest_us: u64) -> Self {
        let stored = register.get(Self::KEY).and_then(|stored| postcard::from_bytes(&stored.value).ok());
        Self(stored.unwrap_or_else(|| latest_us - Calendar::of(register).noted_date_us(latest_us)))
    }

    pub fn write(&self, register: &Register) -> Write {
        register.replacing(Self::KEY, Some(postcard::to_stdvec(&self.0).expect("it is a number").into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000_000;
    const YEAR: u64 = 8_760 * HOUR;
    const NOW: u64 = 57 * YEAR;

    #[test]
    fn edits_before_and_after_a_push_keep_their_dates_and_none_ages_early() {
        let mut calendar = Calendar::default();
        assert!(!calendar.note(NOW - HOUR, NOW + 1, NOW) && !calendar.note(NOW - 2 * HOUR, NOW - HOUR, NOW));
        assert_eq!(calendar.date_us(NOW + 2 * YEAR, NOW), NOW);
        assert!(calendar.note(NOW - 1, NOW + 2 * YEAR, NOW));
        assert!(!calendar.note(NOW + 2 * YEAR, NOW + 2 * YEAR + HOUR, NOW + HOUR));
        let times = [NOW - HOUR, NOW + HOUR, NOW + 2 * YEAR - HOUR, NOW + 2 * YEAR + HOUR];
        let dates = times.map(|time_us| calendar.date_us(time_us, NOW + YEAR));
        assert_eq!(dates, [NOW - HOUR, NOW + HOUR, NOW - HOUR, NOW + HOUR]);
        assert_eq!([NOW - 1, NOW + 1].map(|date| calendar.time_us(date)), [NOW - 1, NOW + 2 * YEAR + 1]);
    }

    #[test]
    fn a_lead_that_shrinks_while_the_servers_are_down_is_followed() {
        let mut calendar = Calendar::default();
        calendar.note(0, NOW + YEAR, NOW);
        assert!(calendar.note(NOW + YEAR, NOW + YEAR + 1, NOW + 9 * HOUR));
        let dates = [0, 1].map(|step| calendar.date_us(NOW + YEAR + step, NOW + YEAR));
        assert_eq!(dates, [NOW, NOW + 9 * HOUR]);
        assert_eq!(calendar.time_us(NOW + HOUR), NOW + YEAR + 1);
    }

    #[test]
    fn a_spell_of_clocks_that_are_far_behind_ages_nothing() {
        let mut calendar = Calendar::default();
        assert!(calendar.note(NOW, NOW + 1, HOUR) && calendar.note(NOW + 1, NOW + HOUR, NOW + HOUR));
        assert_eq!((calendar.date_us(NOW, NOW), calendar.time_us(NOW - YEAR)), (NOW, NOW - YEAR));
    }

    #[test]
    fn clocks_that_keep_jumping_do_not_fill_the_register() {
        let mut calendar = Calendar::default();
        (1..3 * MAX_LEADS as u64).for_each(|jump| assert!(calendar.note(0, NOW + jump * HOUR, NOW)));
        assert!(postcard::to_stdvec(&calendar).unwrap().len() < 32 << 10);
    }
}
