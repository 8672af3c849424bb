//! An identity that two edits claim is given to neither.
//!
//! An edit that makes something [claims](Edit::claim) the priorities of its ops. If two different ones overlap, both claims are
//! *vacated* for good, and each edit is [set aside](Edit::set_aside) to a place that follows from its own contents. Should that
//! overlap any claim too, it moves on in the same way. So the places are a function of the set of edits, and the judge and every
//! trailing copy agree on them whatever came first.
//!
//! What an edit has made under a vacated claim is deleted, as by an edit of its own writer and time. So work that names it
//! is lost like any other on a shape that was deleted unseen.
//!
//! An edit that has left the annals cannot be made again. What it made in another's claim is *ousted*: deleted, and its author told.
//!
//! A microsecond has only so many identities. An edit that finds no place among them is [owed](Owed) as another writer's.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use loft_layout::raw::{MOST_MOVES, STARTS, op_priority, overlap};
use loft_layout::{Edit, Id, Layout, Priority, Trace, Writer};
use loft_wire::Author;
use serde::{Deserialize, Serialize};

/// What a layout must be given next.
pub(crate) enum Step {
    Apply(Edit),
    /// Take back what this edit has made.
    Vacate(Edit),
    /// Make this edit's shapes and take them back, for their graves. Before level 8 all of it was applied, at priorities that
    /// its rival's writes still had. Which of two equal ones won then depended on how the layout had been built.
    Bury(Edit),
    /// End whatever still stands in this edit's claim.
    Oust(Edit),
    /// This edit has found no place.
    LeaveOut(Edit),
}

/// What may lie in the claim of an edit, besides the holders.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Dropped {
    /// Whatever does keeps its identity, as it did before level 8.
    Stays,
    /// At most what the layout shows.
    Shown,
    /// Something that was deleted, by an edit which the annals no longer have.
    Unseen,
}

/// How much of an edit tells it from its twins. It affects the result, so each cut states it.
#[derive(Clone, Copy, Debug, Default)]
pub enum Printing {
    /// All of it.
    #[default]
    Whole,
    /// Its [beginning](Edit::short_print), in cuts before level 7.
    Short,
}

impl Printing {
    pub(crate) fn of(self, edit: &Edit) -> u64 {
        match self {
            Self::Whole => edit.print(),
            Self::Short => edit.short_print(),
        }
    }

    pub(crate) fn set_aside(self, edit: Edit) -> Edit {
        let print = self.of(&edit);
        edit.set_aside_by(print)
    }
}

/// The edits that have found no place, each encoded under a writer of its own, until servers have saved and settled it so.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Owed(pub BTreeMap<Writer, Arc<[u8]>>);

impl Owed {
    /// The writer is the same user's, and follows from the edit. So it is saved once, however often it is left out.
    pub fn add(&mut self, edit: Edit) {
        let (old, time) = (edit.writer.get(), edit.time);
        let edit = edit.under(|print| {
            let random = loft_wire::print([print, old, time].map(u64::to_le_bytes).as_flattened());
            Writer::from_random(Author::of_writer(old).unwrap_or(Author::SECRET).writer(random))
        });
        self.0.insert(edit.writer, edit.encode().into());
    }
}

/// The vacated claims, each end by its start. None overlaps another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vacated(BTreeMap<Priority, Priority>);

impl Vacated {
    /// Whether any overlaps a claim.
    pub fn meets(&self, claim: &Range<Priority>) -> bool {
        self.0.range(..claim.end).next_back().is_some_and(|(_, &end)| claim.start < end)
    }

    /// Whether no edit of a priority could move to a free place.
    fn has_every_start(&self, edit: Priority) -> bool {
        let [first, end] = [STARTS.start, STARTS.end].map(|op| op_priority(edit, op as usize));
        self.0.range(..=first).next_back().is_some_and(|(_, &vacated_end)| end <= vacated_end)
    }

    fn add(&mut self, mut claim: Range<Priority>) {
        while let Some((&start, &end)) =
            self.0.range(..claim.end).next_back().filter(|it| claim.start < *it.1)
        {
            self.0.remove(&start);
            claim = claim.start.min(start)..claim.end.max(end);
        }
        self.0.insert(claim.start, claim.end);
    }

    /// Finds a place for an edit that makes something. `holders` are the others of its priority, in their places.
    pub fn place(
        &mut self,
        layout: &Layout,
        edit: Edit,
        holders: &mut Vec<Edit>,
        (printing, dropped): (Printing, Dropped),
    ) -> Vec<Step> {
        let ousts = dropped != Dropped::Stays;
        let places = std::iter::successors(Some(edit), |it| {
            self.meets(&it.claim()).then(|| printing.set_aside(it.clone()))
        });
        let mut places = places.take(if holders.is_empty() { 1 } else { MOST_MOVES + 1 });
        let edit = places.next().expect("it has a first place");
        if places.any(|it| holders.contains(&it)) {
            return Vec::new();
        }
        let (mut steps, mut moving) = (Vec::new(), VecDeque::from([(edit, 0)]));
        while let Some((edit, moves)) = moving.pop_front() {
            if holders.contains(&edit) {
                continue;
            } else if moves > MOST_MOVES || ousts && moves > 0 && self.has_every_start(edit.priority()) {
                steps.extend(ousts.then_some(Step::LeaveOut(edit)));
                continue;
            }
            let claim = edit.claim();
            let rivals = Vec::from_iter(holders.extract_if(.., |it| overlap(&it.claim(), &claim)));
            let meets_dropped =
                || ousts && moves == 0 && (dropped == Dropped::Unseen || layout.raw().has_identity_of(&edit));
            if !rivals.is_empty() || self.meets(&claim) || meets_dropped() {
                let is_freed = |id: Id| rivals.iter().any(|rival| rival.claim().contains(&id));
                let may_show = moves == 0 && (ousts || layout.raw().taken_identities(&edit).all(is_freed));
                for rival in rivals {
                    self.add(rival.claim());
                    steps.push(Step::Vacate(rival.clone()));
                    moving.push_back((printing.set_aside(rival), moves + 1));
                }
                self.add(claim);
                if may_show {
                    steps.extend(ousts.then(|| Step::Oust(edit.clone())));
                    // Somebody may have seen it there, and needs the graves of its shapes.
                    steps.push(Step::Bury(edit.clone()));
                }
                moving.push_back((printing.set_aside(edit), moves + 1));
            } else if !layout.raw().has_identity_of(&edit) {
                holders.push(edit.clone());
                steps.push(Step::Apply(edit));
            } else if moves == 0 || ousts && layout.raw().trace_in_contents(&edit) == Trace::Displaced {
                // The holder has left the annals, and stays. At level 8, nobody can have seen this edit here.
                moving.push_back((printing.set_aside(edit), moves + 1));
            }
        }
        steps
    }
}
