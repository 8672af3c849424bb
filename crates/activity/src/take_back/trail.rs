//! The steps that have moved some watched values, each with what its author had not seen.
//!
//! An edit writes values, and not distances. So one that was worked out from an earlier layout reverses all the moves since.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Field, Id, Intent, Layout, Outset, Priority, Role};
use loft_record::Step;
use loft_settlement::lost::Replaced;

use super::values::goes_by_distance;
use super::watched::Watched;
use crate::ChangeId;
use crate::rewind::is_first;

/// A shift's outset is looked for among so many earlier states of what it wrote.
const MOST_OUTSETS: usize = 64;

/// One step.
pub(super) struct Move {
    pub number: u64,
    pub change: ChangeId,
    pub edit: Priority,
    pub role: Role,
    pub distances: BTreeMap<usize, i64>,
    /// The watched positions and sizes that it wrote.
    pub written: Vec<usize>,
    pub from: From,
    /// The edit whose lost work it brought back, if it did.
    pub restores: Option<Priority>,
}

/// The layout that a step was worked out from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum From {
    /// It does not say, or it is the one that it found.
    Found,
    /// The one before the step with this number.
    Before(u64),
    /// Another, which may have had edits of its author's that never showed.
    Elsewhere,
}

/// A shift whose outset has not been reached.
struct Stray {
    at: usize,
    shift: Intent,
    places: Vec<(Id, Field)>,
    last: Outset,
    tries: usize,
    /// Whether the way back must go on until then.
    is_awaited: bool,
}

/// Show it the steps from the newest back.
#[derive(Default)]
pub(super) struct Trail {
    /// The newest first.
    pub moves: Vec<Move>,
    /// What each take-back among the steps takes back.
    pub targets: BTreeMap<ChangeId, ChangeId>,
    /// The changes that the moves take back, and whose first steps are still to come.
    awaited: BTreeSet<ChangeId>,
    /// Whether a move may have reversed one of another change, unseen.
    pub is_contested: bool,
    /// Whether some plain shifts are not among the moves.
    pub lacks_shifts: bool,
    strays: Vec<Stray>,
    /// The gestures that go on to write watched values.
    gestures: BTreeSet<ChangeId>,
    /// The writers that go on to undo something.
    undoers: BTreeSet<u64>,
}

impl Trail {
    /// Whether a later step may have undone a change, or taken it back.
    pub fn may_be_reversed(&self, change: ChangeId) -> bool {
        self.awaits(change) || self.undoers.contains(&change.0.writer_number())
    }

    /// Takes in a step, given the layout that it found, and how far it moved the values unless it is a plain shift.
    pub fn note(
        &mut self,
        step: &Step,
        before: &Layout,
        watched: &Watched,
        distances: Option<&[(usize, i64)]>,
    ) {
        let (change, row) = (ChangeId::of(step), &step.row);
        self.seek_outsets(step.number, before);
        if let Some(Intent::TakeBack(target)) = row.intent {
            self.targets.insert(change, ChangeId(target));
        }
        self.undoers.extend(matches!(row.role, Role::Undo | Role::Redo).then(|| change.0.writer_number()));
        let lengths = row.writes.iter().filter(|it| goes_by_distance(&it.1));
        let written = Vec::from_iter(lengths.filter_map(|it| watched.find(before, it.0, &it.1)));
        if is_first(step) {
            self.gestures.remove(&change);
            self.awaited.remove(&change);
        } else if !written.is_empty() {
            self.gestures.insert(change);
        }
        let stray = shift_of(row).filter(|_| !written.is_empty() && !is_from(before, row));
        self.is_contested |= stray.is_some();
        self.lacks_shifts |= distances.is_none();
        let distances = BTreeMap::from_iter(distances.into_iter().flatten().copied().filter(|it| it.1 != 0));
        if distances.is_empty() {
            return;
        }
        self.is_contested |= self.gestures.iter().any(|&it| it != change && it.0 < row.edit);
        self.strays.extend(stray.map(|shift| {
            let places = row.writes.iter().map(|it| (it.0, it.1.clone())).collect();
            Stray {
                at: self.moves.len(),
                shift,
                places,
                last: Outset::default(),
                tries: 0,
                is_awaited: false,
            }
        }));
        let (number, from) = (step.number, stray.map_or(From::Found, |_| From::Elsewhere));
        let (edit, role, restores) = (row.edit, row.role, row.restores().map(|it| it.with_part(0)));
        self.is_contested |= restores.is_some();
        self.moves.push(Move { number, change, edit, role, distances, written, from, restores });
    }

    /// Awaits all that tells what the step just noted has reversed: its outset, and the change that it takes back. Returns that.
    pub fn await_grounds(&mut self, step: &Step) -> Option<ChangeId> {
        let moved = self.moves.last().filter(|it| it.number == step.number)?;
        let stray = self.strays.last_mut().filter(|it| it.at + 1 == self.moves.len());
        stray.into_iter().for_each(|it| it.is_awaited = true);
        self.targets.get(&moved.change).copied().inspect(|&it| _ = self.awaited.insert(it))
    }

    pub fn awaits(&self, change: ChangeId) -> bool {
        self.awaited.contains(&change)
    }

    /// How far back what it awaits may be.
    pub fn awaited_us(&self) -> Option<u64> {
        if self.strays.iter().any(|it| it.is_awaited) {
            Some(0)
        } else {
            self.awaited.first().map(|it| it.0.time())
        }
    }

    fn seek_outsets(&mut self, number: u64, before: &Layout) {
        self.strays.retain_mut(|Stray { at, shift, places, last, tries, .. }| {
            let here = outset(before, places.iter().map(|it| (it.0, &it.1)));
            *tries += usize::from(std::mem::replace(last, here) != here);
            if states(*shift, here) {
                self.moves[*at].from = From::Before(number);
            }
            let are_there = places.iter().all(|it| before.raw().find_shape(it.0).is_some());
            !states(*shift, here) && are_there && *tries < MOST_OUTSETS
        });
    }
}

/// What a step states if it only moves things by a distance.
pub(super) fn shift_of(row: &Replaced) -> Option<Intent> {
    row.intent.filter(|it| it.is_shift() && row.made().next().is_none())
}

/// Whether a step is a shift from where a layout has things.
pub(super) fn is_from(layout: &Layout, row: &Replaced) -> bool {
    shift_of(row).is_some_and(|it| states(it, outset(layout, row.writes.iter().map(|it| (it.0, &it.1)))))
}

fn states(shift: Intent, outset: Outset) -> bool {
    [outset.shift(), outset.rough_shift()].contains(&shift)
}

fn outset<'a>(layout: &Layout, places: impl Iterator<Item = (Id, &'a Field)>) -> Outset {
    places.fold(Outset::default(), |sum, (shape, field)| {
        let attr = layout.raw().attr_of(shape, field);
        attr.map_or(sum, |attr| sum.with(shape, field, layout.raw().solver().value(attr)))
    })
}
