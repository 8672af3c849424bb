//! An identity that two edits claim is given to neither.
//!
//! An edit that makes something [claims](Edit::claim) the priorities of its ops. If two different ones overlap, both claims are
//! *vacated* for good, and each edit is [set aside](Edit::set_aside) to a place that follows from its own contents. Should that
//! overlap any claim too, it moves on in the same way. So the places are a function of the set of edits, and the judge and every
//! trailing copy agree on them whatever came first.
//!
//! What an edit has made under a vacated claim is deleted, as by an edit of its own writer and time. So work that names it
//! is lost like any other on a shape that was deleted unseen.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use loft_layout::raw::{MOST_MOVES, overlap};
use loft_layout::{Edit, Id, Layout, Priority};
use serde::{Deserialize, Serialize};

/// What a layout must be given next.
pub(crate) enum Step {
    Apply(Edit),
    /// Take back what this edit has made.
    Vacate(Edit),
    /// Make this edit's shapes and take them back, for their graves. Before level 8 all of it was applied, at priorities that
    /// its rival's writes still had. Which of two equal ones won then depended on how the layout had been built.
    Bury(Edit),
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

/// The vacated claims, each end by its start. None overlaps another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vacated(BTreeMap<Priority, Priority>);

impl Vacated {
    /// Whether any overlaps a claim.
    pub fn meets(&self, claim: &Range<Priority>) -> bool {
        self.0.range(..claim.end).next_back().is_some_and(|(_, &end)| claim.start < end)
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
        printing: Printing,
    ) -> Vec<Step> {
        let places = std::iter::successors(Some(edit), |it| {
            self.meets(&it.claim()).then(|| printing.set_aside(it.clone()))
        });
        let mut places = places.take(MOST_MOVES + 1);
        let edit = places.next().expect("it has a first place");
        if places.any(|it| holders.contains(&it)) {
            return Vec::new();
        }
        let (mut steps, mut moving) = (Vec::new(), VecDeque::from([(edit, 0)]));
        while let Some((edit, moves)) = moving.pop_front() {
            if moves > MOST_MOVES || holders.contains(&edit) {
                continue;
            }
            let claim = edit.claim();
            let rivals = Vec::from_iter(holders.extract_if(.., |it| overlap(&it.claim(), &claim)));
            if !rivals.is_empty() || self.meets(&claim) {
                let is_freed = |id: Id| rivals.iter().any(|rival| rival.claim().contains(&id));
                let may_show = moves == 0 && layout.raw().taken_identities(&edit).all(is_freed);
                for rival in rivals {
                    self.add(rival.claim());
                    steps.push(Step::Vacate(rival.clone()));
                    moving.push_back((printing.set_aside(rival), moves + 1));
                }
                self.add(claim);
                if may_show {
                    // Somebody may have seen it there, and needs the graves of its shapes.
                    steps.push(Step::Bury(edit.clone()));
                }
                moving.push_back((printing.set_aside(edit), moves + 1));
            } else if !layout.raw().has_identity_of(&edit) {
                holders.push(edit.clone());
                steps.push(Step::Apply(edit));
            } else if moves == 0 {
                // The holder has left the annals, and so cannot be made again.
                moving.push_back((printing.set_aside(edit), 1));
            }
        }
        steps
    }
}
