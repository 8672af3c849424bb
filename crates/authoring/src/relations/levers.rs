//! Writes that go through a restated constraint or a bound, to a **lever**: a source that moves what was written, or else
//! the place where a bounded body is wanted.

use loft_layout::{AttributeView, Hold, Holds, Layout};
use loft_solver::{Attr, Fraction};
use rustc_hash::{FxHashMap, FxHashSet};

use super::bounds::wanted_by;
use super::keeper_of;
use super::links::{Links, body_of, kind_of};
use super::sum::{Link, ONE, Sum, ZERO};

#[derive(Clone, Copy)]
pub(crate) struct Lever {
    /// What the rest is computed from.
    pub moved: Attr,
    /// What is written to move that: itself, unless it is an anchor.
    pub written: Attr,
    /// It is the anchor of the very body that is to be moved.
    pub is_own: bool,
}

/// A reader of a solved layout, which walks no body twice.
pub struct Levers<'a> {
    links: Links<'a>,
    holds: Holds<'a>,
    /// For each attribute that has been met, the first that was asked about in its body, and whether that has a lever.
    bodies: FxHashMap<Attr, (Attr, bool)>,
}

impl<'a> Levers<'a> {
    /// One that has read nothing yet.
    pub fn new(layout: &'a Layout) -> Self {
        Self { links: Links::new(layout), holds: layout.holds(), bodies: FxHashMap::default() }
    }

    /// Whether an attribute is locked, and a write to it goes through.
    pub fn goes_through(&mut self, attribute: AttributeView) -> bool {
        self.leader_of(attribute.attr()).is_some()
    }

    /// What such a write would move in order to move it.
    pub fn lever_of(&mut self, attribute: AttributeView) -> Option<AttributeView<'a>> {
        let (raw, attr) = (self.links.layout.raw(), attribute.attr());
        self.leader_of(attr)?;
        let moves = self.solve(&[(attr, raw.solver().value(attr))], &FxHashSet::default())?;
        Some(raw.attribute_view(moves.first()?.0.moved))
    }

    /// If a write to an attribute goes through, the first of its body that was asked about.
    pub(crate) fn leader_of(&mut self, attr: Attr) -> Option<Attr> {
        let (layout, solver) = (self.links.layout, self.links.layout.raw().solver());
        (layout.has_relations() && solver.is_locked(attr) && !solver.is_text(attr)).then_some(())?;
        if !self.bodies.contains_key(&attr) {
            let answer = (attr, !self.of(attr).is_empty());
            self.bodies.extend(body_of(layout, attr).map(|(attr, _)| (attr, answer)));
        }
        Some(self.bodies[&attr]).filter(|it| it.1).map(|it| it.0)
    }

    /// What a write may go on to from a computed attribute.
    fn inputs(&mut self, attr: Attr, con: loft_solver::Con) -> Vec<Attr> {
        let (layout, solver) = (self.links.layout, self.links.layout.raw().solver());
        let is_position = |attr| matches!(kind_of(layout, attr), "x" | "y" | "z");
        let is_alike = |it: &Attr| is_position(*it) == is_position(attr);
        if let Some(link) = self.links.seated_link(attr) {
            return link.terms.iter().map(|it| it.0).filter(is_alike).collect();
        }
        let adjustable = solver.adjustable(con);
        let mut read = Vec::from_iter(solver.terms(con).skip(adjustable).filter(is_alike));
        if !read.is_empty()
            && (layout.raw().form(solver.equation(con).0).relation.coefficients().is_none()
                || keeper_of(&layout.raw().view_of(con, &mut self.links.flow)).is_none())
        {
            read.clear();
        }
        read.extend(solver.terms(con).take(adjustable));
        read
    }

    fn of(&mut self, start: Attr) -> Vec<Lever> {
        let raw = self.links.layout.raw();
        let (mut levers, mut stack, mut seen) = (Vec::new(), vec![start], FxHashSet::from_iter([start]));
        while let Some(moved) = stack.pop() {
            let Some(con) = self.links.computing(moved) else {
                levers.push(Lever { moved, written: moved, is_own: false });
                continue;
            };
            match wanted_by(&raw.view_of(con, &mut self.links.flow)) {
                Some(wanted) => {
                    let is_own = body_of(self.links.layout, moved).any(|it| it.0 == start);
                    levers.push(Lever { moved, written: wanted.attr(), is_own })
                }
                None => stack.extend(self.inputs(moved, con).into_iter().filter(|&it| seen.insert(it))),
            }
        }
        levers.retain(|it| self.holds.on(it.written) == Hold::Free);
        levers
    }

    /// The levers that take some attributes to their aims, each with its new value. An aim that the earlier ones leave no lever
    /// for is passed over.
    ///
    /// An attribute takes its own anchor, or keeps the lever that it was last written through, so that the steps of a drag agree. Otherwise it takes the oldest.
    pub(crate) fn solve(
        &mut self,
        aims: &[(Attr, i64)],
        fixed: &FxHashSet<Attr>,
    ) -> Option<Vec<(Lever, i64)>> {
        let (layout, solver) = (self.links.layout, self.links.layout.raw().solver());
        // Each says that so much of some sources' movements add up to the distance to an aim.
        let mut rows = Vec::<(Lever, Link)>::new();
        for &(attr, aim) in aims {
            let mut row = Sum { terms: FxHashMap::from_iter([(attr, ONE)]), constant: ZERO, slack: ZERO };
            self.links.expand(&mut row, |_, _| true)?;
            row.constant = Fraction::from_micrometres(solver.value(attr).checked_sub(aim)?);
            rows.iter().try_for_each(|(lever, earlier)| row.eliminate(lever.moved, earlier))?;
            let came_with_it =
                |lever| layout.are_of_one_edit(solver.written(lever).1, solver.written(attr).1);
            let mut levers = self.of(attr);
            levers.retain(|it| row.terms.contains_key(&it.moved) && !fixed.contains(&it.written));
            let age =
                |it: &Lever| (!it.is_own, !came_with_it(it.written), self.links.flow.strength(it.written));
            rows.extend(levers.into_iter().min_by_key(age).map(|lever| (lever, row.to_link(layout))));
        }
        let (mut distances, mut values) = (FxHashMap::<Attr, i64>::default(), Vec::new());
        for (lever, row) in rows.iter().rev() {
            let add = |sum: Fraction, (attr, weight): &(Attr, Fraction)| {
                sum.plus(weight.times(Fraction::from_micrometres(*distances.get(attr).unwrap_or(&0)))?)
            };
            let rest = row.terms.iter().try_fold(row.constant, add)?;
            let distance = rest.negated().over(row.weight(lever.moved)?)?.to_micrometres()?;
            distances.insert(lever.moved, distance);
            values.push((*lever, solver.value(lever.moved).checked_add(distance)?));
        }
        values.reverse();
        Some(values)
    }
}
