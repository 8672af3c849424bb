//! Edits that count as one where an author asks what was written together. A branch's view makes an edit in several parts, each
//! an edit of its own. This is no part of the replicated state.

use crate::{Layout, Priority};

impl Layout {
    /// Has the edits from a time up to the latest count as one. They must have one writer.
    pub fn join_edits_since(&mut self, since_us: u64) {
        if since_us < self.latest_time {
            self.joined_us.insert(since_us, self.latest_time);
        }
    }

    /// Whether two ops are of one edit, or of edits that count as one.
    pub fn are_of_one_edit(&self, one: Priority, other: Priority) -> bool {
        let (first, last) = (one.min(other), one.max(other));
        first.with_part(0) == last.with_part(0)
            || self.joined_us.range(..=first.time()).next_back().is_some_and(|it| last.time() <= *it.1)
    }
}
