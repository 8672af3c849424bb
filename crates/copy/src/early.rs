//! Edits from the future, which a wrong clock has stamped. No node saves one before its time.
//!
//! The copy waits a while for that time, or for the edits of the site that told it. Then it hands the edit back, with all
//! that count on from it. It is not made again with another time, since a node that has the wrong one may have saved it.

use crate::LocalCopy;
use crate::connection::Failure;
use crate::state::Staleness;

pub(crate) const CAUSE: &str = "an edit is dated ahead of the cluster's time, so a clock is wrong";

impl LocalCopy {
    /// Takes the node's word that an edit of this time is early. An error ends the connection, and with it the node's hold.
    pub(crate) fn wait_for_time(&mut self, now_us: u64, time_us: u64, waited_us: u64) -> Result<(), Failure> {
        self.connection().progress_us = now_us;
        self.holdup.note(CAUSE, true);
        if waited_us < self.config.early_wait_us {
            return Ok(());
        }
        self.check_not_deposited(time_us, CAUSE)?;
        Err(self.state.become_stale(Staleness::Early { time_us }))
    }

    /// Call it on a freshly loaded layout. Until there is one, every new edit counts on from the early one.
    pub(crate) fn give_up_early(&mut self, now_us: u64, time_us: u64) {
        let due_us = self.server_time(now_us).saturating_add(loft_wire::MAX_AHEAD_US);
        if time_us > due_us.max(self.layout.latest_time() + 1) {
            self.give_up(now_us, |copy, edit, _| edit.time >= time_us && !copy.is_deposited(edit.time));
        }
    }
}
