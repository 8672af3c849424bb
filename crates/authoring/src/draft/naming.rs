//! Finding the writes that an edit makes cease to be sources, so that it can [name](loft_layout::Op::Names) them.

use std::collections::BTreeSet;

use loft_layout::raw::ops_naming;
use loft_layout::{Field, Id, Layout, Op, Priority, Refusal, WrittenBy};
use loft_solver::Attr;
use rustc_hash::FxHashSet;

use super::Draft;
use super::standing::{AtRisk, Standing, all_standing, stands};

/// The sources that an edit may have displaced so far.
#[derive(Default)]
pub(super) struct Exposed {
    /// Each with its handle at the time, which is only a hint.
    writes: Vec<(Priority, Id, Field, Attr)>,
    /// What is sure to be named: colleagues' sources that it writes, and the checks of the shapes that it deletes.
    fallen: Vec<Id>,
    /// The indices and attributes of its own writes since the last op that could have changed a handle.
    pub own: Vec<(u32, Attr)>,
    pub at_risk: AtRisk,
    /// All the standing writes, to check that against. It is empty unless assertions are on.
    standing: Vec<Standing>,
    /// The writes of where a shape was wanted, which it takes away. The shape stays there, so even an undo names them.
    pub needless: Vec<Priority>,
    visited: FxHashSet<Attr>,
    has_waiting: bool,
    has_all: bool,
}

/// The write that makes an attribute a source, unless it is one of its shape's first values: whoever can name a shape has seen those.
#[inline]
pub(super) fn nameable(layout: &Layout, attr: Attr) -> Option<Priority> {
    nameable_write(layout, attr, layout.raw().attribute_view(attr).written())?;
    layout.raw().write_in_force(attr)
}

/// The same for any write of it.
#[inline]
pub(super) fn nameable_write(layout: &Layout, attr: Attr, write: Priority) -> Option<Priority> {
    let (raw, shape) = (layout.raw(), layout.raw().solver().owner(attr));
    (write.with_part(0) != raw.shape_id(shape).with_part(0) || follows_origin(layout, shape, write))
        .then_some(write)
}

/// Whether a write came after its shape had been given an origin, as a restored value does.
fn follows_origin(layout: &Layout, shape: u32, write: Priority) -> bool {
    let (raw, id) = (layout.raw(), layout.raw().shape_id(shape));
    raw.origin_of(id) != id
        && raw.attr(shape, &Field::origin()).is_some_and(|it| raw.solver().written(it).1 < write)
}

impl Exposed {
    /// For an edit of a solved layout.
    pub fn in_layout(layout: &Layout) -> Self {
        let standing = if cfg!(debug_assertions) { all_standing(layout) } else { Vec::new() };
        Self { at_risk: AtRisk::in_layout(layout), standing, ..Self::default() }
    }

    pub fn note_own(&mut self, op: usize, attr: Attr) {
        self.own.push((op as u32, attr));
    }

    /// Notes colleagues' sources that are about to be written.
    pub fn note_fallen(&mut self, writes: Vec<Priority>) {
        self.fallen.extend(writes.into_iter().filter(|_| !self.has_all));
    }

    fn add(&mut self, layout: &Layout, attr: Attr) {
        if let Some(write) = nameable(layout, attr) {
            let (shape, field) = layout.raw().place(attr);
            self.writes.push((write, layout.raw().shape_id(shape), field.clone(), attr));
        }
    }
}

impl Draft<'_> {
    /// Whether anything that has not been noted can give way to some attributes.
    pub(super) fn may_expose(&self, mut attrs: impl Iterator<Item = Attr>) -> bool {
        let raw = self.layout.raw();
        !self.exposed.has_all
            && attrs.any(|attr| raw.shape_id(raw.solver().owner(attr)).with_part(0) != self.context.edit)
    }

    /// Notes the sources of which one gives way for each of some attributes that is written or computed.
    /// That takes a solve each time, so in the end it is cheaper to note every source in the layout.
    pub(super) fn expose(&mut self, attrs: &[Attr]) {
        if !self.may_expose(attrs.iter().copied()) {
            return;
        }
        self.solve();
        let notes_all = self.has_solved_for(1);
        let (layout, exposed) = (&*self.layout, &mut self.exposed);
        exposed.has_all = notes_all;
        if exposed.has_all {
            let all = layout.raw().shapes().flat_map(|shape| layout.raw().attrs(shape));
            return all.for_each(|(_, attr)| exposed.add(layout, attr));
        }
        let solver = layout.raw().solver();
        for &attr in solver.fetching(attrs, |&attr| Some(attr)) {
            if !solver.is_source(attr) {
                let mut visited = std::mem::take(&mut exposed.visited);
                solver.visit_sources_behind(attr, &mut visited, |source| exposed.add(layout, source));
                exposed.visited = visited;
            } else {
                exposed.add(layout, attr);
            }
        }
    }

    /// Call it before a constraint is removed, which may let in any that is waiting.
    pub(super) fn expose_to_waiting(&mut self) {
        if !std::mem::replace(&mut self.exposed.has_waiting, true) {
            let (solver, waiting) = (self.layout.raw().solver(), self.layout.raw().waiting());
            let terms = waiting.flat_map(|&con| solver.terms(con).take(solver.adjustable(con)));
            self.expose(&Vec::from_iter(terms));
        }
    }

    /// Notes all that goes with a shape. Solve first.
    pub(super) fn expose_shape(&mut self, shape: u32) {
        let layout = &*self.layout;
        layout.raw().attrs(shape).for_each(|(_, attr)| self.exposed.add(layout, attr));
        let checks = layout.raw().checks_on(shape).into_iter().map(|it| layout.raw().check_id(it));
        self.exposed.fallen.extend(checks.filter(|&check| !layout.is_hidden(check)));
    }

    /// Names what has given way in its author's sight, and its own writes that are no sources and do not [stand](super::standing).
    ///
    /// A write that its writer has replaced needs no name, so a later step of a drag has few or none.
    pub(super) fn name_displaced(&mut self) -> Result<(), Refusal> {
        self.solve();
        let (layout, edit, exposed) = (&*self.layout, self.context.edit, &self.exposed);
        let (raw, start) = (layout.raw(), self.first_op());
        let has_fallen = |write: Priority, attr: Option<Attr>| {
            attr.is_none_or(|attr| {
                let latest = raw.attribute_view(attr).written();
                let is_replaced = latest != write && latest.writer() == write.writer();
                !is_replaced && raw.write_in_force(attr) != Some(write) && !stands(layout, write, attr)
            })
        };
        let find = |shape: Id, field: &Field| {
            raw.attr(raw.find_shape(shape).filter(|it| !self.doomed.shapes.contains(it))?, field)
        };
        let restores = loft_layout::restores_work(&self.ops);
        let mut known = raw.solver().fetching(&exposed.own, |it| Some(it.1)).peekable();
        let own = self.ops.iter().enumerate().filter_map(move |(index, op)| {
            let Op::Write { shape, field, .. } = op else { return None };
            let (write, shape) = (super::op_priority(edit, start + index), shape.resolve(edit));
            let attr = known.next_if(|it| it.0 as usize == index).map(|it| it.1);
            let is_watched = shape.with_part(0) != edit
                || restores && raw.find_shape(shape).is_none_or(|it| follows_origin(layout, it, write));
            (is_watched && has_fallen(write, attr.or_else(|| find(shape, field)))).then_some(write)
        });
        let is_seen = |it: &Priority| {
            it.writer() == edit.writer() || self.sight.is_none_or(|sight| sight.includes(layout, *it))
        };
        // A position keeps its handle for as long as its shape lasts.
        let deletes = self.ops.iter().any(|op| matches!(op, Op::Delete { .. }));
        let others = raw.solver().fetching(&exposed.writes, |it| it.3.is_cell().then_some(it.3)).filter(
            |(write, shape, field, hint)| {
                has_fallen(
                    *write,
                    if deletes || !field.is_position() { find(*shape, field) } else { Some(*hint) },
                )
            },
        );
        let ended = |all: &[Standing]| {
            let ended = all.iter().filter(|(write, shape, field)| has_fallen(*write, find(*shape, field)));
            BTreeSet::from_iter(ended.map(|it| it.0))
        };
        debug_assert_eq!(ended(&exposed.at_risk.writes), ended(&exposed.standing));
        let named = others
            .map(|it| it.0)
            .chain(ended(&exposed.at_risk.writes))
            .chain(exposed.fallen.iter().copied())
            .chain(own);
        ops_naming(edit, named.filter(is_seen).chain(exposed.needless.iter().copied()).collect())
            .into_iter()
            .try_for_each(|op| self.push(op))
    }
}
