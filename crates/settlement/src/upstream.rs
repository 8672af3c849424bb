//! Finding the attributes whose wishes can decide what a constraint computes, or the value of that.
//!
//! They are its own attributes, those of every constraint that could compute one of them, and so on. That is a walk,
//! and a long one is remembered as a *basin*: a set that holds everything upstream of each of its members. A basin
//! may hold too much, as after a removal, which costs only time.

use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;
use loft_layout::{Id, Layout, Tuning};
use loft_solver::{Attr, Con, Solver};
use rustc_hash::FxHashSet;

use crate::notes::Place;

#[derive(Clone, Default)]
pub(crate) struct Basins {
    basins: Vec<FixedBitSet>,
    /// The constraints that may have become active since the basins were last right.
    unchecked: Vec<Id>,
    definitions: usize,
}

/// What is upstream of one constraint.
pub(crate) struct Upstream<'a> {
    pub attrs: FxHashSet<Attr>,
    pub basins: Vec<&'a FixedBitSet>,
}

impl Basins {
    pub fn note_definition(&mut self, id: Id) {
        self.unchecked.push(id);
        self.definitions += 1;
        if self.definitions > Tuning::current().max_definitions {
            *self = Self::default();
        }
    }

    /// Takes out an attribute that no constraint names, and whose handle will be used again.
    pub fn forget(&mut self, attr: Attr) {
        let holding = self.basins.iter_mut().filter(|basin| basin.contains(attr.index()));
        holding.for_each(|basin| basin.remove(attr.index()));
    }

    pub fn upstream(&mut self, layout: &Layout, con: Con) -> Upstream<'_> {
        self.mend(layout);
        let (mut attrs, mut reached) = (FxHashSet::default(), Vec::new());
        walk(layout.raw().solver(), con, |attr| {
            let basin = self.basins.iter().position(|basin| basin.contains(attr.index()));
            reached.extend(basin.filter(|basin| !reached.contains(basin)));
            basin.is_none() && attrs.insert(attr)
        });
        if attrs.len() >= Tuning::current().basin_from_attributes {
            let mut basin: FixedBitSet = attrs.drain().map(Attr::index).collect();
            reached.iter().for_each(|&other| basin.union_with(&self.basins[other]));
            self.basins.drain(..self.basins.len().saturating_sub(Tuning::current().max_basins - 1));
            reached = vec![self.basins.len()];
            self.basins.push(basin);
        }
        Upstream { attrs, basins: reached.into_iter().map(|basin| &self.basins[basin]).collect() }
    }

    fn mend(&mut self, layout: &Layout) {
        let solver = layout.raw().solver();
        let active = self.unchecked.drain(..).filter_map(|id| layout.raw().find_constraint(id));
        for con in active.filter(|&con| solver.is_active(con)) {
            for basin in &mut self.basins {
                if adjustable(solver, con).any(|attr| basin.contains(attr.index())) {
                    walk(solver, con, |attr| {
                        basin.grow(attr.index() + 1);
                        !basin.put(attr.index())
                    });
                }
            }
        }
        self.unchecked.extend(layout.raw().waiting().map(|&con| solver.priority(con)));
    }
}

pub(crate) fn adjustable(solver: &Solver, con: Con) -> impl Iterator<Item = Attr> {
    solver.terms(con).take(solver.adjustable(con))
}

/// What the constraints on an attribute may adjust, waiting ones included.
pub(crate) fn followers(layout: &Layout, attr: Attr) -> impl Iterator<Item = Attr> {
    let solver = layout.raw().solver();
    let waiting = layout
        .raw()
        .waiting_on(solver.owner(attr))
        .filter(move |&con| solver.terms(con).any(|it| it == attr));
    solver.constraints_at(attr).chain(waiting).flat_map(move |con| adjustable(solver, con))
}

/// Goes upstream from a constraint, and on from each attribute that `visit` accepts.
pub(crate) fn walk(solver: &Solver, con: Con, mut visit: impl FnMut(Attr) -> bool) {
    let mut stack: Vec<Attr> = solver.terms(con).filter(|&term| visit(term)).collect();
    while let Some(attr) = stack.pop() {
        for other in solver.constraints_at(attr) {
            if adjustable(solver, other).any(|term| term == attr) {
                stack.extend(solver.terms(other).filter(|&term| visit(term)));
            }
        }
    }
}

/// The attributes that can be reached from some, through each constraint that `passes` from the one before.
fn spread(solver: &Solver, mut stack: Vec<Attr>, passes: impl Fn(Con, Attr) -> bool) -> FxHashSet<Attr> {
    let mut reached: FxHashSet<Attr> = stack.iter().copied().collect();
    while let Some(attr) = stack.pop() {
        for con in solver.constraints_at(attr).filter(|&con| passes(con, attr)) {
            stack.extend(adjustable(solver, con).filter(|&term| reached.insert(term)));
        }
    }
    reached
}

pub(crate) fn group_of(solver: &Solver, attr: Attr) -> FxHashSet<Attr> {
    spread(solver, vec![attr], |con, attr| adjustable(solver, con).any(|term| term == attr))
}

/// Whether writes can have borne on a constraint that has since ended, given the shapes that those named.
///
/// The way to the first of those is through constraints that the layout still has.
pub(crate) fn reaches(layout: &Layout, written: BTreeSet<Place>, mut freed: BTreeSet<Id>) -> bool {
    if freed.is_empty() {
        return false;
    }
    let id = |shape| layout.raw().shape_id(shape);
    freed.extend(layout.raw().waiting().flat_map(|&con| layout.raw().shapes_of(con)).map(id));
    let attrs = written.iter().filter_map(|(shape, field)| layout.raw().attr_of(*shape, field)).collect();
    let downstream = spread(layout.raw().solver(), attrs, |_, _| true).into_iter();
    let shapes = downstream.map(|attr| id(layout.raw().solver().owner(attr)));
    written.iter().map(|&(shape, _)| shape).chain(shapes).any(|shape| freed.contains(&shape))
}
