//! Adding up a change's steps. A ripple's lengths are compared as plain numbers, and become shifts once for a whole drag.

use std::rc::Rc;

use loft_layout::{Id, Layout, Value};
use loft_settlement::lost::Replaced;
use loft_solver::in_range;

use crate::ripple::{Length, Shared};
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

struct Track {
    before: i64,
    after: i64,
    distance: i64,
    is_interrupted: bool,
}

impl Tally {
    pub fn new(last: &Replaced) -> Self {
        Self { effect: Effect { role: last.role, ..Effect::default() }, sweep: None, exact_only: None }
    }

    /// One that finds only whether the attributes of other shapes than these have shifted.
    pub fn counting(last: &Replaced, shapes: Vec<Id>) -> Self {
        Self { exact_only: Some(shapes), ..Self::new(last) }
    }

    /// Takes in a step, which `cross` takes back. That must measure all of its reach but the ripple's lengths.
    pub fn add(
        &mut self,
        layout: &mut Layout,
        ripple: Option<Shared>,
        cross: impl FnOnce(&mut Layout) -> Effect,
    ) {
        match (&mut self.sweep, ripple) {
            (Some(sweep), Some(ripple)) if Rc::ptr_eq(&sweep.ripple, &ripple) => {
                sweep.resume(layout, |shape| self.exact_only.as_ref().is_none_or(|it| it.contains(&shape)))
            }
            (_, ripple) => {
                self.end_sweep();
                self.sweep = ripple.map(|ripple| Sweep::begin(layout, ripple));
            }
        }
        self.effect.precede(cross(layout));
        self.sweep.iter_mut().for_each(|sweep| sweep.end_step(layout));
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
    fn begin(layout: &Layout, ripple: Shared) -> Self {
        let track = |length: &Option<Length>| {
            let after = length.map_or(0, |length| length.read(layout));
            Track { before: after, after, distance: 0, is_interrupted: false }
        };
        let tracks = Vec::from_iter(ripple.borrow().lengths.iter().map(track));
        Self { ripple, followed: (0..tracks.len()).collect(), tracks }
    }

    /// Notes what others did since the last step. A length that they changed has shifted, whatever comes before.
    fn resume(&mut self, layout: &Layout, is_exact: impl Fn(Id) -> bool) {
        let ripple = self.ripple.borrow();
        self.followed.retain(|&index| {
            let Some(length) = ripple.lengths[index] else { return false };
            let (track, value) = (&mut self.tracks[index], length.read(layout));
            track.is_interrupted |= std::mem::replace(&mut track.before, value) != value;
            !track.is_interrupted || is_exact(ripple.places[index].0)
        });
    }

    fn end_step(&mut self, layout: &Layout) {
        let ripple = self.ripple.borrow();
        for &index in &self.followed {
            let Some(length) = ripple.lengths[index] else { continue };
            let (track, before) = (&mut self.tracks[index], length.read(layout));
            let after = std::mem::replace(&mut track.before, before);
            track.distance += if in_range(before) && in_range(after) { after - before } else { 0 };
        }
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
