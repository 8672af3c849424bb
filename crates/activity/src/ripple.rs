//! The reach of a wide drag. Steps that write to the same groups have the same one, so it is walked once, and then kept up.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use fixedbitset::FixedBitSet;
use loft_layout::{Attr, Field, Id, Layout, Mover};
use loft_settlement::lost::Replaced;
use loft_solver::{Con, ERROR, in_range};
use rustc_hash::FxHashMap;

use crate::effect::is_length;
use crate::measure::{adjustable, moves_curtain, only_writes};

/// A smaller reach is as quickly walked again.
const LEAST_ATTRIBUTES: usize = 4;
const MOST_RIPPLES: usize = 8;

pub(crate) type Shared = Rc<RefCell<Ripple>>;

/// All that writes to some positions and sizes can change, and perhaps more.
pub(crate) struct Ripple {
    written: Vec<Attr>,
    /// Its positions and sizes when it was walked, in order, and how to read those whose shapes are still there.
    pub places: Vec<(Id, Field)>,
    pub lengths: Vec<Option<Length>>,
    /// Where those of the shape in each slot are.
    by_slot: FxHashMap<u32, Range<usize>>,
    cells: FixedBitSet,
    rest: BTreeSet<(Id, Field)>,
}

/// An attribute as a distance from its mover. Reading many so touches a tenth of the memory that asking the solver would.
#[derive(Clone, Copy)]
pub(crate) struct Length {
    attr: Attr,
    mover: Option<Mover>,
    distance: i64,
}

impl Length {
    fn of(layout: &Layout, attr: Attr) -> Self {
        let (value, mover) = (layout.raw().solver().value(attr), layout.raw().solver().mover(attr));
        Self { attr, mover, distance: value.wrapping_sub(mover.map_or(0, |it| layout.origin(it))) }
    }

    /// [Refresh](Ripples::refresh) first. All values that show as an error are the same.
    pub fn read(self, layout: &Layout) -> i64 {
        let value = self.distance.wrapping_add(self.mover.map_or(0, |it| layout.origin(it)));
        if in_range(value) { value } else { ERROR }
    }
}

/// The widest that have been met.
#[derive(Default)]
pub(crate) struct Ripples(Vec<Shared>);

/// The attributes of a step that only wrote positions and sizes.
fn dragged(layout: &Layout, row: &Replaced) -> Option<Vec<Attr>> {
    let attr =
        |(shape, field, _): &(Id, Field, _)| layout.raw().attr_of(*shape, field).filter(|_| is_length(field));
    only_writes(row).then(|| row.writes.iter().map(attr).collect())?
}

impl Ripples {
    pub fn find(&self, layout: &Layout, row: &Replaced) -> Option<Shared> {
        let (solver, written) = (layout.raw().solver(), dragged(layout, row)?);
        let are_joined = |(&a, &b): (&Attr, &Attr)| {
            a == b || solver.group_of(a).is_some_and(|it| Some(it) == solver.group_of(b))
        };
        let fits = |held: &[Attr]| held.len() == written.len() && held.iter().zip(&written).all(are_joined);
        self.0.iter().find(|it| fits(&it.borrow().written)).cloned()
    }

    /// Keeps a step's reach, if that is worth it.
    pub fn add(&mut self, layout: &Layout, row: &Replaced, reach: &[Attr]) -> Option<Shared> {
        let (raw, written) =
            (layout.raw(), dragged(layout, row).filter(|_| reach.len() >= LEAST_ATTRIBUTES)?);
        let mut all = Vec::from_iter(reach.iter().map(|&attr| (place(layout, attr), attr)));
        all.sort();
        let is_other =
            |((shape, field), _): &mut ((Id, Field), _)| !is_length(field) || layout.is_hidden(*shape);
        let rest = all.extract_if(.., is_other).map(|it| it.0).collect();
        let mut cells = FixedBitSet::with_capacity(all.iter().map(|it| it.1.index() + 1).max()?);
        cells.extend(all.iter().map(|it| it.1.index()));
        let mut by_slot = FxHashMap::default();
        for (index, (_, attr)) in all.iter().enumerate() {
            by_slot.entry(raw.solver().owner(*attr)).or_insert(index..index).end = index + 1;
        }
        let (places, lengths) =
            all.into_iter().map(|(place, attr)| (place, Some(Length::of(layout, attr)))).unzip();
        let mut ripple = Ripple { written, places, lengths, by_slot, cells, rest };
        // Any step may let in a constraint that is waiting.
        raw.waiting().for_each(|&con| ripple.reach_through(layout, con));
        self.0.sort_by_key(|it| std::cmp::Reverse(it.borrow().lengths.len()));
        self.0.truncate(MOST_RIPPLES - 1);
        self.0.push(Rc::new(ripple.into()));
        self.0.last().cloned()
    }

    /// Makes their lengths read as a solved layout has them.
    pub fn refresh(&self, layout: &Layout) {
        let changed = layout.take_changes().map(|it| it.owners);
        for ripple in &self.0 {
            let Ripple { lengths, by_slot, .. } = &mut *ripple.borrow_mut();
            let some = changed.iter().flatten().filter_map(|slot| by_slot.get(slot).cloned());
            for stale in some.chain(changed.is_none().then_some(0..lengths.len())) {
                lengths[stale].iter_mut().flatten().for_each(|it| *it = Length::of(layout, it.attr));
            }
        }
    }

    /// Lets go of the handles of the shapes that a step made.
    pub fn release(&mut self, row: &Replaced) {
        self.0.retain(|ripple| {
            let Ripple { written, places, lengths, cells, .. } = &mut *ripple.borrow_mut();
            for shape in row.made() {
                let first = places.partition_point(|it| it.0 < shape);
                for (_, length) in
                    places[first..].iter().zip(&mut lengths[first..]).take_while(|it| it.0.0 == shape)
                {
                    length.take().into_iter().for_each(|it| cells.remove(it.attr.index()));
                }
            }
            written.iter().all(|attr| cells.contains(attr.index()))
        });
    }

    /// Keeps them up, once the layout has been taken back past a step.
    pub fn follow(&mut self, layout: &Layout, row: &Replaced) {
        self.0.retain(|_| !moves_curtain(row));
        self.release(row);
        for con in row.constraints.iter().filter_map(|it| layout.raw().find_constraint(it.id)) {
            self.0.iter().for_each(|ripple| ripple.borrow_mut().reach_through(layout, con));
        }
    }
}

fn place(layout: &Layout, attr: Attr) -> (Id, Field) {
    let (shape, field) = layout.raw().place(attr);
    (layout.raw().shape_id(shape), field.clone())
}

impl Ripple {
    /// All of it that is not among its `lengths`.
    pub fn rest(&self, layout: &Layout) -> Vec<Attr> {
        self.rest.iter().filter_map(|(shape, field)| layout.raw().attr_of(*shape, field)).collect()
    }

    fn reach_through(&mut self, layout: &Layout, con: Con) {
        let (Self { cells, rest, .. }, solver) = (self, layout.raw().solver());
        let is_reached =
            solver.terms(con).any(|it| cells.contains(it.index()) || rest.contains(&place(layout, it)));
        let mut stack = Vec::from_iter(is_reached.then_some(con));
        while let Some(con) = stack.pop() {
            for attr in adjustable(solver, con)
                .filter(|&it| !cells.contains(it.index()) && rest.insert(place(layout, it)))
            {
                let waiting = layout.raw().waiting_on(solver.owner(attr));
                stack.extend(
                    solver
                        .constraints_at(attr)
                        .chain(waiting.filter(|&it| solver.terms(it).any(|it| it == attr))),
                );
            }
        }
    }
}
