//! Which steps can have changed some attributes: those that touch their groups, or anything upstream of those.
//!
//! A cone only grows on the way back, as steps put constraints back. One that holds too much costs only time.

use loft_layout::raw::RAISED;
use loft_layout::{Attr, Field, Id, Layout};
use loft_settlement::lost::Replaced;
use loft_solver::Con;
use rustc_hash::FxHashSet;

use crate::catalogue::{Subject, Subjects};
use crate::measure::adjustable;

#[derive(Default)]
pub(crate) struct Cone {
    /// The attributes that it has gone upstream from. Their handles would not last.
    places: FxHashSet<(Id, Field)>,
    /// The shapes of which it holds every attribute, also one that they do not have yet.
    whole: FxHashSet<Id>,
    /// The shapes of all those, and the edits that made their constraints.
    pub subjects: Subjects,
}

impl Cone {
    /// Takes in a whole shape, with the edits that made it, showed it, and made each constraint or check that names it.
    pub fn add_shape(&mut self, layout: &Layout, slot: u32) {
        let (raw, shape) = (layout.raw(), layout.raw().shape_id(slot));
        let constraints = raw.constraints_on(slot).into_iter().map(|con| raw.constraint_id(con));
        let checks = raw.checks_on(slot).into_iter().map(|check| raw.check_id(check));
        constraints.chain(checks).chain([shape]).for_each(|made| self.add_maker(made));
        self.whole.insert(shape);
        self.subjects.insert(Subject::of(RAISED));
        self.add(layout, raw.cells(slot).collect());
    }

    /// Takes in some attributes, and all that is upstream of them.
    pub fn add(&mut self, layout: &Layout, mut attrs: Vec<Attr>) {
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        while let Some(attr) = attrs.pop() {
            let (slot, field) = raw.place(attr);
            let shape = raw.shape_id(slot);
            if !self.places.insert((shape, field.clone())) {
                continue;
            }
            self.subjects.insert(Subject::of(shape));
            let may_compute = |&con: &Con| adjustable(solver, con).any(|term| term == attr);
            for con in solver.constraints_at(attr).chain(raw.waiting_on(slot)).filter(may_compute) {
                self.add_maker(solver.priority(con));
                attrs.extend(solver.terms(con).filter(|&term| term != attr));
            }
        }
    }

    /// Takes in what a step had taken away from it, once the layout has been taken back past that.
    pub fn widen(&mut self, layout: &Layout, row: &Replaced) {
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        let returned = FxHashSet::from_iter(row.shapes.iter().map(|it| it.id));
        for (tie, shapes) in row.ties() {
            // A tie does not come back while a step that deleted one of its shapes is left out.
            let absent = shapes.iter().copied().filter(|&shape| raw.find_shape(shape).is_none());
            self.subjects.extend(absent.map(Subject::end_of));
            if shapes.iter().any(|shape| self.subjects.contains(&Subject::of(shape))) {
                // Nothing about what has just come back has been left out yet, so wanting it now may save an attempt.
                self.subjects.extend(shapes.iter().filter(|shape| returned.contains(shape)).map(Subject::of));
                self.add_maker(tie);
            }
            let is_held = |attr| {
                let (slot, field) = raw.place(attr);
                self.has(raw.shape_id(slot), field)
            };
            if let Some(con) = raw.find_constraint(tie).filter(|&con| adjustable(solver, con).any(is_held)) {
                self.add(layout, solver.terms(con).collect());
            }
        }
    }

    pub fn attrs(&self, layout: &Layout) -> impl Iterator<Item = Attr> {
        self.places.iter().filter_map(|(shape, field)| layout.raw().attr_of(*shape, field))
    }

    pub fn has(&self, shape: Id, field: &Field) -> bool {
        self.whole.contains(&shape) || self.places.contains(&(shape, field.clone()))
    }

    pub fn meets(&self, row: &Replaced) -> bool {
        Subject::all_of(row).any(|it| self.subjects.contains(&it))
    }

    fn add_maker(&mut self, made: Id) {
        self.subjects.insert(Subject::edit(made.with_part(0)));
    }
}
