//! Each person's last write of each attribute of a *line*: the shapes that stand for one another.
//!
//! A write to a deleted shape is not its person's last if they have a later one to any shape of its line. These facts merge by
//! maximum, so it does not matter in which order the two writes, the deletion and the return are settled.

use std::collections::BTreeMap;

use loft_layout::{Field, Handle, Id, Layout, Priority, WrittenBy};
use serde::{Deserialize, Serialize};

use super::open::person_of;

/// Beyond this many of one kind of fact, the older half is forgotten. That can only leave a needless notice.
const MOST_FACTS: usize = 1 << 16;

/// It has only lines of more than one shape.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lines {
    /// Each shape's origin, even once it is deleted, and the last op that made or deleted a shape of its line.
    origins: BTreeMap<Id, (Id, Priority)>,
    /// By origin, field and person.
    lasts: BTreeMap<(Id, Field, u64), Priority>,
}

impl Lines {
    /// Takes in a shape that an op makes or deletes. Returns whether that shows its line to have a second.
    pub(super) fn note_shape(&mut self, Handle { origin, shape }: Handle, op: Priority) -> bool {
        origin != shape && {
            self.origins.insert(shape, (origin, op));
            self.origins.insert(origin, (origin, op)).is_none()
        }
    }

    /// A shape's origin, unless it is the only one that its line has had.
    pub(super) fn origin_of(&self, layout: &Layout, shape: Id) -> Option<Id> {
        let live = || {
            Some(layout.raw().origin_of(shape))
                .filter(|&it| it != shape && layout.shape_with(shape).is_some())
        };
        self.origins.get(&shape).map(|it| it.0).or_else(live)
    }

    /// Returns its person's last.
    pub(super) fn note_write(&mut self, origin: Id, field: &Field, write: Priority) -> Priority {
        let last = self.lasts.entry((origin, field.clone(), person_of(write.writer()))).or_insert(write);
        *last = write.max(*last);
        *last
    }

    /// The last write on its line by the person who made one, if that is a later one.
    pub(super) fn successor(&self, origin: Id, field: &Field, write: Priority) -> Option<Priority> {
        self.lasts.get(&(origin, field.clone(), person_of(write.writer()))).copied().filter(|&it| it > write)
    }

    pub(super) fn trim(&mut self) {
        halve(&mut self.origins, |it| it.1);
        halve(&mut self.lasts, |it| *it);
    }
}

/// Forgets the older half of some facts if they are too many, and then returns the date up to which it has.
pub(super) fn halve<K: Ord, V>(
    facts: &mut BTreeMap<K, V>,
    date: impl Fn(&V) -> Priority,
) -> Option<Priority> {
    (facts.len() > MOST_FACTS).then(|| {
        let mut dates = Vec::from_iter(facts.values().map(&date));
        let (_, &mut middle, _) = dates.select_nth_unstable(facts.len() - MOST_FACTS / 2);
        facts.retain(|_, it| date(it) > middle);
        middle
    })
}
