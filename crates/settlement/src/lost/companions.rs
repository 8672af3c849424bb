//! Two writes that brought one group to the same place by different shapes. Only one is a source, and the other is its **companion**.
//!
//! No copy names a companion. It goes with the source, if the edit that displaces that had both writes and the ties between them.
//! That is worked out only for a write that would otherwise be lost.

use std::collections::BTreeMap;

use loft_layout::{Edit, Layout, Priority, Value};
use loft_solver::Attr;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::lines::halve;
use super::open::{Open, Place};
use crate::upstream::{adjustable, spread};

/// A settled write that an edit has named, or that its own user has replaced.
#[derive(Clone)]
pub(crate) struct Displaced {
    pub at: Priority,
    pub place: Place,
    pub value: i64,
    /// How many rulings that edit's author had.
    pub had: u64,
}

/// The definitions that were cut after later edits. Whoever had the ruling of an edit had every other earlier one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LateTies {
    /// The ruling that has cut each of their edits.
    rulings: BTreeMap<Priority, u64>,
    /// The last ruling of any that is forgotten.
    forgotten: u64,
}

impl LateTies {
    /// Takes in an edit that may be settled after later ones.
    pub(super) fn note(&mut self, edit: &Edit, ruling: u64) {
        self.rulings.extend(edit.definitions().next().map(|_| (edit.priority(), ruling)));
        self.forgotten = halve(&mut self.rulings, |&it| it).unwrap_or(self.forgotten);
    }

    /// Whether some rulings, which have cut an edit of this time, have cut a definition.
    fn is_among(&self, had: u64, time_us: u64, definition: Priority) -> bool {
        definition.time() <= time_us
            && *self.rulings.get(&definition.with_part(0)).unwrap_or(&self.forgotten) <= had
    }
}

/// An attribute, and its group with how far it is from a value. Those that have moved as one, or as mirror images, share that.
fn motion(layout: &Layout, (shape, field): &Place, value: i64) -> Option<(Attr, (u32, u64))> {
    let (attr, solver) = (layout.raw().attr_of(*shape, field)?, layout.raw().solver());
    Some((attr, (solver.group_of(attr)?, solver.value(attr).abs_diff(value))))
}

/// Stops watching the companions of the writes that a cut has displaced, among those that have `fallen` in a solved layout.
pub(super) fn give_up(open: &mut Open, fallen: &[Priority], late: &LateTies, layout: &Layout) {
    let mut displaced = std::mem::take(&mut open.displaced);
    // One that is watched again was named in vain. It takes none along, and goes with none.
    let is_spared = |it: &mut Displaced| open.get(it.at).is_some();
    let spared = FxHashSet::from_iter(displaced.extract_if(.., is_spared).map(|it| it.at));
    let mut suspects = FxHashMap::<_, Vec<_>>::default();
    for &at in fallen.iter().filter(|&&at| open.ruling_of(at) < open.ruling && !spared.contains(&at)) {
        let write = open.get(at).expect("it is open");
        if let Value::Number(value) = write.value
            && let Some((attr, motion)) = motion(layout, &write.place, value)
        {
            suspects.entry(motion).or_default().push((at, attr));
        }
    }
    if suspects.is_empty() {
        return;
    }
    let solver = layout.raw().solver();
    for source in displaced {
        let Some((start, motion)) = motion(layout, &source.place, source.value) else { continue };
        let Some(suspects) = suspects.get_mut(&motion) else { continue };
        let had =
            Vec::from_iter(suspects.iter().map(|it| it.0).filter(|&at| open.ruling_of(at) <= source.had));
        let Some(time_us) = had.iter().map(|it| it.time().max(source.at.time())).max() else { continue };
        let tied = spread(solver, vec![start], |con, attr| {
            solver.is_active(con)
                && solver.adjustable(con) == 2
                && adjustable(solver, con).any(|it| it == attr)
                && late.is_among(source.had, time_us, solver.priority(con))
        });
        let goes = |it: &mut (Priority, Attr)| had.binary_search(&it.0).is_ok() && tied.contains(&it.1);
        suspects.extract_if(.., goes).for_each(|(at, _)| drop(open.remove(at)));
    }
}
