//! Which constraints each step was made among.
//!
//! A constraint that is removed and made again, as by anybody's undo, has a new identity and a new author. So the
//! constraints around each step are noted by what they say. One table serves all steps, and the layout bounds it.

use loft_layout::{Id, Layout, Sight};
use rustc_hash::FxHashMap;

use super::Step;

#[derive(Default)]
pub struct KnownTies {
    /// For each identity, its [print](Layout::constraint_print) and the last step that it was there after.
    ties: FxHashMap<Id, (u64, u64)>,
    /// The size at which those that no step needs are dropped.
    most: usize,
}

impl KnownTies {
    /// Notes the constraints that an edit has removed. Undo may bring a colleague's back.
    pub fn note_removed(&mut self, edit: &Step, serial: u64) {
        for (&id, removed) in &edit.removed {
            self.ties.insert(id, (removed.print, serial - 1));
        }
    }

    /// Notes those that tie what a step has touched, or whatever follows that.
    pub fn note_around(&mut self, layout: &Layout, step: &Step, serial: u64, oldest_serial: u64) {
        let touched = step.values.keys().chain(step.fallen.keys()).filter_map(|it| it.attribute(layout));
        for id in layout.all_after(touched).iter().flat_map(|it| it.ties()) {
            let print = || layout.constraint_print(id).unwrap_or_default();
            let (_, last) = self.ties.entry(id).or_insert_with(|| (print(), serial));
            *last = serial.max(*last);
        }
        if self.ties.len() > self.most {
            self.ties.retain(|_, &mut (_, last)| last >= oldest_serial);
            self.most = 2 * self.ties.len() + 1_000;
        }
    }

    /// The constraints that have gone since a step.
    pub fn gone_since(&self, layout: &Layout, step: &Step) -> Forerunners {
        let mut gone = Forerunners::default();
        for (&id, &(print, last)) in &self.ties {
            if Some(last) >= step.serial && !layout.has_constraint(id) {
                gone.0.entry(print).or_default().push(id);
            }
        }
        gone
    }
}

/// The identities of constraints that are gone, by their prints.
#[derive(Default)]
pub struct Forerunners(FxHashMap<u64, Vec<Id>>);

impl Forerunners {
    /// The earliest of a constraint and those that said the same, or one that was in sight if any was.
    pub fn first_of(&self, layout: &Layout, sight: &Sight, tie: Id) -> Id {
        let earlier = layout.constraint_print(tie).and_then(|print| self.0.get(&print));
        let all = earlier.into_iter().flatten().copied().chain([tie]);
        all.min_by_key(|&id| (!sight.includes(layout, id), id)).unwrap_or(tie)
    }
}
