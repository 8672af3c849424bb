//! Adding up a change's steps. A ripple's lengths are compared as plain numbers, and become shifts once for a whole drag.

use std::rc::Rc;

use loft_layout::{Id, Layout, Subject, Value};
use loft_record::Step;
use loft_settlement::lost::Replaced;
use loft_solver::in_range;

use crate::ripple::Shared;
use crate::{Effect, Shift};

/// Give it the steps from the newest back.
pub(crate) struct Tally {
    effect: Effect,
    /// What the last few steps did to the lengths of their ripple. The effect lacks that so far.
    sweep: Option<Sweep>,
    /// If there is such a list, the values in the shifts of other shapes mean nothing.
    exact_only: Option<Vec<Id>>,
}

struct Sweep {
    ripple: Shared,
    tracks: Vec<Track>,
    /// The ones that are still being read.
    followed: Vec<usize>,
}

#[derive(Clone, Default)]
struct Track {
    before: i64,
    after: i64,
    distance: i64,
    is_interrupted: bool,
}

impl Tally {
    pub fn new(last: &Step) -> Self {
        let effect = Effect { role: last.row.role, is_provisional: last.is_provisional, ..Effect::default() };
        Self { effect, sweep: None, exact_only: None }
    }

    /// One that finds only whether the attributes of other shapes than these have shifted.
    pub fn counting(last: &Step, shapes: Vec<Id>) -> Self {
        Self { exact_only: Some(shapes), ..Self::new(last) }
    }

    /// Takes in what a step did to freezes, given the layout that it left. One that was rejected did nothing.
    pub fn add_freezes(&mut self, layout: &Layout, row: &Replaced) {
        let made = row.freezes.then(|| layout.raw().freezes()).into_iter().flatten();
        let made = made.filter(|(id, it)| id.with_part(0) == row.edit && !it.loosens());
        let made = made.map(|(id, freeze)| (freeze.subject(), id, freeze.clone()));
        let thawed = row.thawed.iter().filter(|(id, _)| layout.freeze_with(*id).is_none());
        self.effect
            .freezes
            .extend(made.chain(thawed.map(|(id, freeze)| (Subject::Thaw, *id, freeze.clone()))));
    }

    /// Takes in a step, which `cross` takes back. That must measure all of its reach but the ripple's lengths.
    pub fn add(
        &mut self,
        layout: &mut Layout,
        ripple: Option<Shared>,
        cross: impl FnOnce(&mut Layout) -> Effect,
    ) {
        if self.sweep.as_ref().map(|it| Rc::as_ptr(&it.ripple)) != ripple.as_ref().map(Rc::as_ptr) {
            self.end_sweep();
            self.sweep = ripple.map(Sweep::of);
        }
        let after = self.sweep.as_ref().map(|sweep| sweep.read(layout));
        self.effect.precede(cross(layout));
        if let Some((sweep, after)) = self.sweep.as_mut().zip(after) {
            sweep.add(layout, after, |shape| self.exact_only.as_ref().is_none_or(|it| it.contains(&shape)));
        }
    }

    pub fn finish(mut self) -> Effect {
        self.end_sweep();
        self.effect
    }

    fn end_sweep(&mut self) {
        if let Some(sweep) = self.sweep.take() {
            self.effect.precede(Effect { shifts: sweep.into_shifts(), ..Effect::default() });
        }
    }
}

impl Sweep {
    fn of(ripple: Shared) -> Self {
        let count = ripple.borrow().lengths.len();
        Self { ripple, tracks: vec![Track::default(); count], followed: (0..count).collect() }
    }

    fn read(&self, layout: &Layout) -> Vec<i64> {
        let lengths = &self.ripple.borrow().lengths;
        self.followed.iter().map(|&index| lengths[index].map_or(0, |it| it.read(layout))).collect()
    }

    /// Takes in a step that has just been taken back, given what was read before that.
    fn add(&mut self, layout: &Layout, after: Vec<i64>, is_exact: impl Fn(Id) -> bool) {
        let (mut values, places) = (self.read(layout).into_iter().zip(after), &self.ripple.borrow().places);
        self.followed.retain(|&index| {
            let track = &mut self.tracks[index];
            if let Some((before, after)) = values.next().filter(|(before, after)| before != after) {
                match track.is_interrupted || track.before != track.after {
                    true => track.is_interrupted |= track.before != after,
                    false => track.after = after,
                }
                track.before = before;
                track.distance += if in_range(before) && in_range(after) { after - before } else { 0 };
            }
            // Then it has shifted, whatever came before.
            !track.is_interrupted || is_exact(places[index].0)
        });
    }

    fn into_shifts(self) -> Vec<Shift> {
        let mut shifts = Vec::with_capacity(self.tracks.len());
        let shown = |raw| if in_range(raw) { Value::Number(raw) } else { Value::Error };
        for ((shape, field), track) in self.ripple.borrow().places.iter().zip(self.tracks) {
            let Track { before, after, distance, is_interrupted } = track;
            if is_interrupted || before != after {
                let (shape, field, before, after) = (*shape, field.clone(), shown(before), shown(after));
                shifts.push(Shift { shape, field, before, after, distance, is_interrupted });
            }
        }
        shifts
    }
}
