//! Every step after a cursor, in the order of settlement.
//!
//! That order only grows at its end, and is the same on every server. An edit that arrives late joins it late, so a reader
//! misses none, wherever it asks. A step's effect never changes, so neither does an event.
//!
//! A page names every shape whose line differs across one of its steps. So a follower may read those from any later settled
//! layout, and from no other: what a live one shows in passing, no step takes back.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use loft_layout::{Layout, Role};
use loft_record::Changes;
use loft_settlement::lost::Import;
use rustc_hash::FxHashSet;

use crate::id::two_numbers;
use crate::measure::name_of;
use crate::{ChangeId, Error, Past, Summary};

/// A place between two steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The last step before it.
    number: u64,
    /// The bound of that step's cut. A cluster that is restored from an older backup gives its number again, in another cut.
    settled_us: u64,
    /// The mark of the restore that the layout came from, or 0.
    restore: u64,
}

impl Cursor {
    /// The place after all that a record has.
    pub fn at_end(changes: &Changes) -> Self {
        Self { number: changes.count(), settled_us: changes.last_cut_us(), restore: 0 }
    }

    /// The same place in the layout that a restore has made.
    pub fn in_restore(self, restore: u64) -> Self {
        Self { restore, ..self }
    }

    /// A follower reads shapes later than its cursor. So one from before a restore may have what that has lost, wherever it stands.
    pub fn require_restore(self, restore: u64) -> Result<(), Error> {
        if self.restore == restore { Ok(()) } else { Err(Error::Restored(self.in_restore(restore))) }
    }

    /// Whether a record that ends there has something to say to this cursor. If not, it has come no further.
    pub fn is_followed_by(self, end: Self) -> bool {
        self.number < end.number || self.settled_us < end.settled_us
    }

    /// Whether a record that ends there lacks this cursor's step. It is behind, or else the step is of a past that it never had.
    pub fn is_beyond(self, end: Self) -> bool {
        self.number > end.number
            || self.number == end.number && (1..self.settled_us).contains(&end.settled_us)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:x}-{:x}", self.number, self.settled_us)?;
        if self.restore == 0 { Ok(()) } else { write!(formatter, ".{:x}", self.restore) }
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (place, restore) = text.split_once('.').unwrap_or((text, "0"));
        let numbers = two_numbers(place, '-').zip(u64::from_str_radix(restore, 16).ok());
        let ((number, settled_us), restore) = numbers.ok_or("a cursor is written as the feed gives it")?;
        Ok(Self { number, settled_us, restore })
    }
}

/// One step that changed something. A gesture that spans several cuts gives several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The place after it.
    pub cursor: Cursor,
    /// What it is part of.
    pub change: ChangeId,
    /// What that is for, so far.
    pub role: Role,
    /// What it did.
    pub summary: Summary,
}

/// Some events, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// There may be none though it `has_more`.
    pub events: Vec<Event>,
    /// The id of every shape that they created, deleted or altered.
    pub shapes: BTreeSet<String>,
    /// Where the next page begins.
    pub cursor: Cursor,
    /// Whether steps follow that already.
    pub has_more: bool,
}

impl Past<'_> {
    /// The events among the first `limit` steps after a cursor. Ask it of the settled past alone.
    pub fn feed(&mut self, after: Cursor, limit: u64) -> Result<Page, Error> {
        let (mut rewind, mut events, mut shapes) = (self.rewind()?, Vec::new(), BTreeSet::new());
        let (count, mut named) = (rewind.step_count, FxHashSet::default());
        let (mut reached, mut end) = (count, None);
        while let Some(step) = rewind.next_step()? {
            if step.number <= after.number {
                if step.cut_us != after.settled_us {
                    return Err(Error::Gap);
                }
                break;
            }
            reached = step.number - 1;
            if step.number - after.number > limit {
                rewind.pass(step);
                continue;
            }
            let cursor = Cursor { number: step.number, settled_us: step.cut_us, ..after };
            end.get_or_insert(cursor);
            step.row.raised.iter().for_each(|import| shapes.extend(ids_in(rewind.layout(), import)));
            let mut effect = rewind.measure(&step);
            shapes.extend(std::mem::take(&mut effect.renamed));
            if effect.is_empty() {
                continue;
            }
            events.push(Event {
                cursor,
                change: ChangeId::of(&step),
                role: step.row.role,
                summary: effect.summary(),
            });
            let (layout, altered) = (rewind.layout(), effect.altered().map(|shifts| shifts[0].shape));
            shapes.extend(altered.filter(|&it| named.insert(it)).filter_map(|it| name_of(layout, it)));
            shapes.extend(effect.created.into_iter().chain(effect.deleted).map(|it| it.1));
        }
        if reached != after.number {
            return Err(Error::Gap);
        }
        events.reverse();
        let cursor = end.unwrap_or(after);
        Ok(Page { events, shapes, cursor, has_more: cursor.number < count })
    }
}

/// The ids of the shapes that an import has shown, and of their namesakes.
fn ids_in(layout: &Layout, import: &Import) -> impl Iterator<Item = String> {
    let (raw, shapes) = (layout.raw(), layout.shapes().filter(|it| import.covers(it.id())));
    let namesakes = shapes.flat_map(move |it| raw.shapes_given(raw.shape_given_name(it.slot())));
    namesakes.filter_map(move |slot| name_of(layout, raw.shape_id(slot)))
}
