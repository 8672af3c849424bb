//! A wrong clock costs fairness at most: no copy's clock, and no one server's, drags the cluster's time far ahead.

use super::{Check, Checked, ensure};
use crate::queue::SECOND;
use crate::servers::EPOCH_US;
use crate::world::World;

/// A copy may be ahead by what servers allow, twice over, since they follow the newest edit.
const SLACK_US: u64 = 2 * loft_wire::MAX_AHEAD_US + SECOND;

impl World<'_> {
    /// Call it as these edits are saved.
    pub fn check_not_ahead(&mut self, edits: &[usize]) -> Checked {
        if self.time_was_sound() {
            self.tally.check("the cluster's time was not dragged ahead");
            let limit_us = EPOCH_US + self.now_us() + SLACK_US;
            let ahead = edits.iter().find(|&&edit| self.history.edits[edit].edit.time > limit_us);
            ensure!(ahead.is_none(), Check::Time, "edit {ahead:?} was saved far ahead of the true time");
        }
        Ok(())
    }

    /// Whether the wrong clocks, if any, have so far been outvoted, even at a site that was cut off.
    fn time_was_sound(&self) -> bool {
        (0..self.scenario.sites()).all(|site| {
            let jumped =
                self.scenario.servers_at(site).into_iter().filter(|&it| self.machines[it].clock_jumped);
            jumped.count() <= self.minority_at(site)
        })
    }
}
