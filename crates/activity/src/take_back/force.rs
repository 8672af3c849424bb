//! How much of a change is in force.
//!
//! A move **reverses** earlier ones: those that it takes back or undoes, and those that its author had not seen. Whatever else it
//! moved a value by is its **own** distance. A move is **in force** unless one that is in force has reversed it. So a value is
//! the sum of the own distances that are in force, and what is left of a change is what that sum would lack without it.
//!
//! Lost work that is brought back is the move that it was, and so reverses those that came after that.
//!
//! A take-back or an undo reverses its change only if the value shows that. One that fell short is a further move of that change.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::Role;
use rustc_hash::FxHashMap;

use super::trail::{From, Move, Trail};
use crate::ChangeId;

/// A take-back or an undo is matched with a value from up to so many moves before it.
const MOST_UNSEEN: usize = 64;
/// An undo is matched with one of so many of its writer's latest changes.
const MOST_UNDONE: usize = 8;
/// What rounding may add to a distance.
const SLACK_UM: i128 = 2;

/// What is left of a change in one value.
#[derive(Clone, Copy, Default)]
pub(super) struct Remnant {
    pub distance: i64,
    /// If that is nothing, though nobody is known to have meant to reverse it: the change that has.
    pub overridden_by: Option<ChangeId>,
}

/// The remnant in each of some values, and whether the trail's moves alone explain every take-back and undo.
pub(super) fn remnants(trail: &Trail, change: ChangeId, values: usize) -> (Vec<Remnant>, bool) {
    let mut courses = vec![Vec::new(); values];
    for (index, it) in trail.moves.iter().enumerate().rev() {
        it.distances.iter().for_each(|(&at, &distance)| courses[at].push((index, distance)));
    }
    // The values of a rigid group have all taken one course.
    let (mut known, mut is_plain) = (FxHashMap::default(), true);
    let remnant = |course| {
        *known.entry(course).or_insert_with_key(|course: &Vec<_>| {
            let mut ledger = Ledger { targets: trail.targets.clone(), entries: Vec::new(), is_plain: true };
            course.iter().for_each(|&(index, distance)| ledger.enter(&trail.moves[index], distance));
            is_plain &= ledger.is_plain;
            ledger.remnant(change)
        })
    };
    (courses.into_iter().map(remnant).collect(), is_plain)
}

struct Entry<'a> {
    step: &'a Move,
    distance: i64,
    own: i64,
    /// The places of earlier entries.
    reverses: Vec<usize>,
    /// Whether it is a take-back that fell short.
    amends: bool,
}

/// The moves of one value, the oldest first.
struct Ledger<'a> {
    /// What each change takes back or undoes.
    targets: BTreeMap<ChangeId, ChangeId>,
    entries: Vec<Entry<'a>>,
    is_plain: bool,
}

impl<'a> Ledger<'a> {
    fn enter(&mut self, step: &'a Move, distance: i64) {
        let (end, targets) = (self.entries.len(), self.candidates(step));
        let reversal = self.reversal(&targets, distance);
        let is_unrelated = || targets.iter().all(|&it| self.moves_of(it, end).is_empty());
        self.is_plain &= reversal.map_or_else(is_unrelated, |it| it.1 == end);
        let reverses = match reversal {
            Some((target, seen)) => {
                self.targets.insert(step.change, target);
                self.moves_of(target, seen).into_iter().chain(seen..end).collect()
            }
            None => self.unseen_by(step, distance),
        };
        let own = match reverses.is_empty() {
            true => distance,
            false => distance.saturating_add(self.sum(end, &[]).saturating_sub(self.sum(end, &reverses))),
        };
        let amends = reversal.is_none() && self.targets.contains_key(&step.change);
        self.entries.push(Entry { step, distance, own, reverses, amends });
    }

    /// The changes that a step may be meant to reverse, the likeliest first. An undo does not say.
    fn candidates(&self, step: &Move) -> Vec<ChangeId> {
        let meant = [Some(step.change), step.restores.map(ChangeId)];
        if let Some(&target) = meant.iter().flatten().find_map(|it| self.targets.get(it)) {
            return vec![target];
        } else if !matches!(step.role, Role::Undo | Role::Redo) {
            return Vec::new();
        }
        let is_undoable = |it: &Move| {
            it.change.0.writer_number() == step.change.0.writer_number()
                && (it.role == Role::Undo) == (step.role == Role::Redo)
        };
        let standing = self.entries.iter().zip(self.in_force(self.entries.len(), &[]));
        let changes =
            standing.filter(|(it, holds)| *holds && is_undoable(it.step)).map(|it| it.0.step.change);
        BTreeSet::from_iter(changes).into_iter().rev().take(MOST_UNDONE).collect()
    }

    /// The change that a move has reversed, and how many entries its author had seen: the value is what those give without it.
    fn reversal(&self, targets: &[ChangeId], distance: i64) -> Option<(ChangeId, usize)> {
        let end = self.entries.len();
        let value = targets.first().map(|_| self.sum(end, &[]).saturating_add(distance))?;
        let seen = (end.saturating_sub(MOST_UNSEEN)..=end).rev();
        seen.flat_map(|seen| targets.iter().map(move |&it| (it, seen))).find(|&(target, seen)| {
            let moves = self.moves_of(target, seen);
            !moves.is_empty() && self.sum(seen, &moves) == value
        })
    }

    /// The moves that another has reversed without meaning to.
    fn unseen_by(&self, step: &Move, distance: i64) -> Vec<usize> {
        let (entries, is_frame) = (&self.entries, step.edit != step.change.0);
        if let Some(restored) = step.restores {
            let has_overridden = |it: &Entry| it.step.edit > restored && it.is_undone_by(step, distance);
            return (0..entries.len()).filter(|&at| has_overridden(&entries[at])).collect();
        }
        let seen = match step.from {
            From::Found if !is_frame => return Vec::new(),
            From::Found => entries.len(),
            From::Before(number) => entries.partition_point(|it| it.step.number < number),
            From::Elsewhere => self.nearest(distance),
        };
        // A drag goes on from where it was, whatever has come in between.
        let last_frame = entries.iter().rposition(|it| it.step.change == step.change);
        let is_unseen = |&at: &usize| match last_frame {
            Some(last) => at > last,
            None => at >= seen || is_frame && entries[at].step.edit > step.change.0,
        };
        (0..entries.len()).filter(is_unseen).filter(|&at| entries[at].is_undone_by(step, distance)).collect()
    }

    /// How many entries had left the value nearest to where a move takes it.
    fn nearest(&self, distance: i64) -> usize {
        let gaps = self.entries.iter().rev().scan(distance, |gap, it| {
            *gap = gap.saturating_add(it.distance);
            Some(*gap)
        });
        let gaps = [distance].into_iter().chain(gaps).zip((0..=self.entries.len()).rev());
        gaps.min_by_key(|it| it.0.unsigned_abs()).map_or(0, |it| it.1)
    }

    /// The places of a change's moves among the first entries.
    fn moves_of(&self, change: ChangeId, end: usize) -> Vec<usize> {
        let target = |of: &ChangeId| self.targets.get(of).copied().filter(|it| it < of);
        let is_of = |Entry { step, amends, .. }: &Entry| {
            step.change == change
                || *amends && std::iter::successors(target(&step.change), target).any(|it| it == change)
        };
        (0..end).filter(|&at| is_of(&self.entries[at])).collect()
    }

    /// Which of the first entries would be in force if some were reversed.
    fn in_force(&self, end: usize, reversed: &[usize]) -> Vec<bool> {
        let mut holds = vec![true; end];
        reversed.iter().for_each(|&at| holds[at] = false);
        for at in (0..end).rev() {
            if holds[at] {
                self.entries[at].reverses.iter().for_each(|&earlier| holds[earlier] = false);
            }
        }
        holds
    }

    /// How far those would have moved the value.
    fn sum(&self, end: usize, reversed: &[usize]) -> i64 {
        let standing = self.entries.iter().zip(self.in_force(end, reversed)).filter(|it| it.1);
        standing.fold(0, |sum, it| sum.saturating_add(it.0.own))
    }

    fn remnant(&self, change: ChangeId) -> Remnant {
        let (end, moves) = (self.entries.len(), self.moves_of(change, self.entries.len()));
        let distance = self.sum(end, &[]).saturating_sub(self.sum(end, &moves));
        let holds = self.in_force(end, &[]);
        let standing = || self.entries.iter().zip(&holds).rev().filter(|it| *it.1).map(|it| it.0);
        let meant_to = |it: &Entry| self.targets.get(&it.step.change) == Some(&change);
        // One from elsewhere may have reversed a take-back, whatever it is nearest to.
        let doubtful = standing().take_while(|it| !meant_to(it)).find(|it| {
            it.step.change != change
                && (it.step.from == From::Elsewhere && moves.first().is_some_and(|&at| self.is_after(it, at))
                    || it.reverses.iter().any(|at| moves.contains(at)) && !standing().any(meant_to))
        });
        Remnant { distance, overridden_by: doubtful.filter(|_| distance == 0).map(|it| it.step.change) }
    }

    fn is_after(&self, entry: &Entry, at: usize) -> bool {
        entry.step.number > self.entries[at].step.number
    }
}

impl Entry<'_> {
    /// Whether it moved this value only by way of one that a later step has written, which moved this by a distance.
    fn is_undone_by(&self, later: &Move, distance: i64) -> bool {
        let (own, theirs) = (i128::from(self.distance), i128::from(distance));
        later.written.iter().filter_map(|at| self.step.distances.get(at).zip(later.distances.get(at))).any(
            |(&own_there, &theirs_there)| {
                let (own_there, theirs_there) = (i128::from(own_there), i128::from(theirs_there));
                let slack = SLACK_UM * (own_there.abs() + theirs_there.abs());
                (own * theirs_there - theirs * own_there).abs() <= slack
            },
        )
    }
}
