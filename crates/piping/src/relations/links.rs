//! Reading constraints as linear equations, and substituting along them.

use loft_layout::{Field, Layout, linear_terms};
use loft_solver::{Attr, Con, Flow, Fraction, RelationId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::sum::{Link, Sum, ZERO};
use super::{attribute, keeper_of};

/// The attribute from which a fitting's formulas place it along its pipe.
const SEAT: &str = "sits_at";

/// Each term's place among a constraint's with its weight, and the constant apart from the gap.
type Weights = (Vec<(usize, Fraction)>, Fraction);

/// A reader of a solved layout.
pub struct Links<'a> {
    /// What it reads.
    pub layout: &'a Layout,
    /// Which way its constraints compute.
    pub flow: Flow<'a>,
    weights: FxHashMap<RelationId, Option<Weights>>,
}

/// The other attribute that a constraint adjusts, if it adjusts this and one more.
fn partner(layout: &Layout, con: Con, attr: Attr) -> Option<Attr> {
    let solver = layout.raw().solver();
    let pair = (solver.adjustable(con) == 2).then(|| [0, 1].map(|at| solver.term(con, at)))?;
    pair.iter().position(|&it| it == attr).map(|at| pair[1 - at])
}

/// An attribute's **body**: itself, and all that it decides alone and that decide it in turn. The nearest come first, each with
/// the constraint by which it is reached.
pub fn body_of(layout: &Layout, start: Attr) -> impl Iterator<Item = (Attr, Option<Con>)> {
    let mut queue = std::collections::VecDeque::from([(start, None)]);
    std::iter::from_fn(move || {
        let (attr, via) = queue.pop_front()?;
        let onward = layout.raw().solver().constraints_at(attr).filter(|&con| Some(con) != via);
        queue.extend(onward.filter_map(|con| Some((partner(layout, con, attr)?, Some(con)))));
        Some((attr, via))
    })
}

/// Which way a position is measured. Anything else is its own kind.
pub fn kind_of(layout: &Layout, attr: Attr) -> &str {
    match layout.raw().place(attr).1.name() {
        position @ ("x1" | "x2" | "y1" | "y2" | "z1" | "z2") => &position[..1],
        other => other,
    }
}

impl<'a> Links<'a> {
    /// One that has read nothing yet.
    pub fn new(layout: &'a Layout) -> Self {
        Self { layout, flow: layout.raw().solver().flow(), weights: FxHashMap::default() }
    }

    /// The constraint that computes an attribute.
    pub fn computing(&mut self, attr: Attr) -> Option<Con> {
        let solver = Some(self.layout.raw().solver()).filter(|it| !it.is_source(attr))?;
        solver.constraints_at(attr).find(|&con| self.flow.output(con) == attr)
    }

    /// What a constraint says, if that is linear.
    pub fn link(&mut self, con: Con) -> Option<Link> {
        let (layout, solver) = (self.layout, self.layout.raw().solver());
        let (relation, gap) = solver.equation(con);
        let weights = self.weights.entry(relation).or_insert_with(|| {
            let (terms, constant) = linear_terms(&layout.raw().view_of(con, &mut self.flow).eq_with_gap(0))?;
            let place = |(named, weight)| {
                let attr = attribute(layout, &named)?.attr();
                Some((solver.terms(con).position(|it| it == attr)?, weight))
            };
            Some((terms.into_iter().map(place).collect::<Option<_>>()?, constant))
        });
        let (terms, constant) = weights.as_ref()?;
        let terms = terms.iter().map(|&(at, weight)| (solver.term(con, at), weight)).collect();
        let link = Link { terms, constant: constant.plus(Fraction::from_micrometres(-gap))?, slack: ZERO };
        let slack = link.rounding(solver.terms(con).take(solver.adjustable(con)))?;
        Some(Link { slack, ..link })
    }

    /// If a position is a fitting's, the formula that places it and the seat which that reads.
    pub fn seat_of(&mut self, position: Attr) -> Option<(Con, Attr)> {
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        let (shape, field) = raw.place(position);
        let (_, seat) = raw.attr_named(shape, SEAT).filter(|_| matches!(field, Field::X | Field::Y))?;
        let con = self.computing(position).filter(|&con| solver.adjustable(con) == 1)?;
        solver.terms(con).any(|it| it == seat).then_some((con, seat))
    }

    /// The relation that has been restated as the seat which decides a position. It is linear, though the seat is not.
    pub fn seated_link(&mut self, position: Attr) -> Option<Link> {
        let (_, seat) = self.seat_of(position)?;
        let con = self.computing(seat)?;
        let (_, kept) = keeper_of(&self.layout.raw().view_of(con, &mut self.flow))?;
        let link = Link::of(self.layout, &kept.typed.to_string())?;
        let is_read = |attr| self.layout.raw().solver().terms(con).any(|it| it == attr);
        let mut unread = link.terms.iter().map(|it| it.0).filter(|&it| !is_read(it));
        let decides = unread.any(|it| it == position);
        decides.then(|| Link { slack: Fraction::from_micrometres(kept.slack), ..link })
    }

    /// The linear equation by which an attribute is computed.
    pub fn link_to(&mut self, attr: Attr) -> Option<Link> {
        let con = self.computing(attr)?;
        self.link(con).or_else(|| self.seated_link(attr))
    }

    /// Puts the terms of a sum in terms of what they are computed from, as far back as a test lets it.
    pub fn expand(&mut self, sum: &mut Sum, passes: impl Fn(Attr, &Link) -> bool) -> Option<()> {
        let (mut seen, mut inputs_first) = (FxHashSet::default(), Vec::new());
        let mut stack = Vec::from_iter(sum.terms.keys().map(|&attr| (attr, None)));
        while let Some((attr, finished)) = stack.pop() {
            if let Some(link) = finished {
                inputs_first.push((attr, link));
            } else if seen.insert(attr)
                && let Some(link) = self.link_to(attr).filter(|link| passes(attr, link))
            {
                let inputs = link.terms.clone();
                stack.push((attr, Some(link)));
                stack.extend(inputs.into_iter().map(|(input, _)| (input, None)));
            }
        }
        inputs_first.iter().rev().try_for_each(|(attr, link)| sum.eliminate(*attr, link))
    }

    /// Puts those terms of a sum that are in an attribute's body in terms of that.
    pub fn gather(&mut self, sum: &mut Sum, onto: Attr) -> Option<()> {
        let solver = self.layout.raw().solver();
        let group = solver.group_of(onto);
        let is_near = |&&attr: &&Attr| attr != onto && group.is_some() && solver.group_of(attr) == group;
        let mut left = sum.terms.keys().filter(is_near).count();
        let reached = body_of(self.layout, onto).take_while(|&(attr, _)| {
            let was_left = left;
            left -= usize::from(attr != onto && sum.terms.contains_key(&attr));
            was_left > 0
        });
        for (attr, via) in Vec::from_iter(reached).into_iter().rev() {
            if let Some(con) = via.filter(|_| sum.terms.contains_key(&attr)) {
                sum.eliminate(attr, &self.link(con)?)?;
            }
        }
        Some(())
    }
}
