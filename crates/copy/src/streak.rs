//! Runs of edits that each replace the writes of the one before, as the steps of a drag do.
//!
//! Such an edit need not say [which rulings its author had](loft_layout::Op::HadRulings), since the first has. With that count in
//! each, a line of 1 Mbit/s would not keep up with the peak.

use std::hash::{DefaultHasher, Hash, Hasher};

use loft_layout::{Edit, Op};

/// Far less than it takes for a colleague's write to arrive and be settled, unless a `sync` hurries that.
const LONGEST_PAUSE_US: u64 = 100_000;

/// What a copy remembers of its last edit that was a step of a gesture, or wrote something.
#[derive(Clone, Default)]
pub(crate) struct Streak {
    gesture: Option<u32>,
    time_us: u64,
    /// A hash of the attributes that it wrote, and of the last `sync` before it.
    places: u64,
}

impl Streak {
    /// Notes the next edit, and says whether that is of the same gesture, or writes the same attributes a moment later.
    pub fn goes_on_with(&mut self, edit: &Edit, last_sync: u64) -> bool {
        let gesture = edit.gesture().map(|it| it.number);
        if gesture.is_none() && !edit.ops.iter().any(|op| matches!(op, Op::Write { .. })) {
            return false;
        }
        let mut hasher = DefaultHasher::new();
        last_sync.hash(&mut hasher);
        for op in edit.ops.iter().take_while(|_| gesture.is_none()) {
            if let Op::Write { shape, field, .. } = op {
                (shape.resolve(edit.priority()), field).hash(&mut hasher);
            }
        }
        let last = std::mem::replace(self, Self { gesture, time_us: edit.time, places: hasher.finish() });
        let repeats =
            last.places == self.places && edit.time <= last.time_us.saturating_add(LONGEST_PAUSE_US);
        last.gesture == gesture && (gesture.is_some() || repeats)
    }
}
