//! The server's time, as a copy knows it.
//!
//! A message that is read late (after a reload, say) makes the server's clock look behind by as long as it
//! waited, and edits stamped by that would miss their cut. So of one connection's recent readings, the one
//! that is furthest ahead counts.

use crate::Link;

/// A reading counts for at least this long, and at most about twice that.
const PERIOD_US: u64 = 10_000_000;

/// Offsets are the server's time less the driver's.
#[derive(Default)]
pub(crate) struct Clock {
    link: Option<Link>,
    period_began_us: u64,
    /// The greatest offset of this period, and of the one before.
    offsets_us: [i128; 2],
}

impl Clock {
    pub fn read(&mut self, now_us: u64, link: Link, server_us: u64) {
        let offset_us = i128::from(server_us) - i128::from(now_us);
        if self.link.replace(link) != Some(link) {
            (self.offsets_us, self.period_began_us) = ([offset_us; 2], now_us);
        } else if now_us.saturating_sub(self.period_began_us) >= PERIOD_US {
            (self.offsets_us, self.period_began_us) = ([offset_us, self.offsets_us[0]], now_us);
        }
        self.offsets_us[0] = self.offsets_us[0].max(offset_us);
    }

    pub fn time_us(&self, now_us: u64) -> u64 {
        let time_us = i128::from(now_us) + self.offsets_us[0].max(self.offsets_us[1]);
        time_us.clamp(0, u64::MAX.into()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_reading_is_ignored_and_a_lasting_change_is_followed() {
        let (mut clock, link) = (Clock::default(), Link(1));
        clock.read(0, link, 1_000);
        clock.read(3 * PERIOD_US, link, 1_030);
        assert_eq!(clock.time_us(3 * PERIOD_US), 3 * PERIOD_US + 1_000);
        clock.read(4 * PERIOD_US, link, 4 * PERIOD_US + 10);
        assert_eq!(clock.time_us(4 * PERIOD_US), 4 * PERIOD_US + 10);
        clock.read(4 * PERIOD_US, Link(2), 5);
        assert_eq!(clock.time_us(4 * PERIOD_US), 5);
    }
}
