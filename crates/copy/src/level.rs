//! A copy carries on in a cluster that has been raised past its program, for as long as it can read the feed.

use loft_wire::Level;

use crate::branch::Lag;
use crate::connection::Failure;
use crate::{Event, LocalCopy};

impl LocalCopy {
    /// The level that the cluster is known to have reached. No edit may need a higher one.
    pub fn level(&self) -> Level {
        self.level
    }

    pub(crate) fn hear_level(&mut self, level: Level) {
        if level > self.level.max(Level::own()) {
            self.events.push_back(Event::Outdated);
        }
        if level > self.level {
            self.level = level;
            self.outdate_branch(Lag::Great);
        }
    }

    /// What an outdated copy cannot read, no other node will put differently.
    pub(crate) fn blame_level(&self, failure: Failure) -> Failure {
        if failure.is_own || self.level <= Level::own() {
            return failure;
        }
        let cause =
            format!("Loft has been upgraded. Reload the page, or install the new program: {}", failure.cause);
        Failure { cause, permanent: true, is_own: false }
    }
}
