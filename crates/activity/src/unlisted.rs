//! Who has made edits that are saved and in no list: they came after the question, or no server in reach has them in its log.

use std::collections::BTreeMap;

use loft_layout::{Layout, Priority, Writer, WrittenBy};
use rustc_hash::FxHashMap;

use crate::cone::Cone;

/// The time of each writer's last edit, of those that a question went by.
#[derive(Default)]
pub struct Listed(FxHashMap<Writer, u64>);

impl Listed {
    /// Those of the layout that it went back from.
    pub fn of(layout: &Layout) -> Self {
        Self(layout.last_edits().map(|(writer, ..)| (writer, layout.last_time(writer))).collect())
    }

    /// Whether an edit is among them.
    pub fn has(&self, edit: Priority) -> bool {
        self.0.get(&edit.writer()).is_some_and(|&time_us| edit.time() <= time_us)
    }

    /// Each writer's last edit of those in a live layout that are not among them, the newest first. For a shape, only the writes
    /// count that its values now come from.
    pub fn lacks(&self, live: &Layout, shape: Option<&str>) -> Vec<Priority> {
        let raw = live.raw();
        let mut edits = match shape.and_then(|name| raw.shape_named(name)) {
            None => Vec::from_iter(
                live.last_edits().map(|(it, ..)| Priority::new(live.last_time(it), it.get(), 0)),
            ),
            Some(shape) => {
                let mut cone = Cone::default();
                cone.add_shape(live, shape);
                cone.attrs(live)
                    .chain(raw.attrs(shape).map(|it| it.1))
                    .filter_map(|it| raw.write_in_force(it))
                    .collect()
            }
        };
        edits.retain(|&edit| !self.has(edit));
        edits.sort_unstable();
        let mut last =
            Vec::from_iter(BTreeMap::from_iter(edits.into_iter().map(|it| (it.writer(), it))).into_values());
        last.sort_unstable_by(|a, b| b.cmp(a));
        last
    }
}
