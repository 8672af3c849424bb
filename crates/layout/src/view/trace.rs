//! Following the plan: back from a value to its source, and onwards to all that a write would move.

use loft_solver::{Attr, Con, Flow};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{AttributeView, ConstraintView};
use crate::{Id, Layout};

/// A set of small numbers, and its size.
#[derive(Default)]
struct Bits(Vec<u64>, usize);

impl Bits {
    fn contains(&self, index: usize) -> bool {
        self.0.get(index / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns whether it is new.
    fn insert(&mut self, index: usize) -> bool {
        let new = !self.contains(index);
        self.0.resize(self.0.len().max(index / 64 + 1), 0);
        self.1 += usize::from(new);
        self.0[index / 64] |= 1 << (index % 64);
        new
    }
}

#[derive(Default)]
struct AttrSet {
    cells: Bits,
    others: FxHashSet<Attr>,
}

impl AttrSet {
    fn contains(&self, attr: Attr) -> bool {
        if attr.is_cell() { self.cells.contains(attr.index()) } else { self.others.contains(&attr) }
    }

    fn insert(&mut self, attr: Attr) -> bool {
        if attr.is_cell() { self.cells.insert(attr.index()) } else { self.others.insert(attr) }
    }
}

/// All that would change if some attributes were written.
///
/// It is exact but for two things. Of several attributes that could give way it estimates which is weakest, and
/// it counts a formula's result even where the change would cancel out.
pub struct Reach<'a> {
    layout: &'a Layout,
    flow: Flow<'a>,
    attributes: AttrSet,
    constraints: Bits,
    shapes: Bits,
    slots: Vec<u32>,
}

impl<'a> Reach<'a> {
    /// Adds a write, and all that follows from it. Returns `false` if the attribute was reached already.
    pub fn add(&mut self, attribute: AttributeView) -> bool {
        let new = self.note(attribute.attr);
        self.add_dependants(attribute);
        new
    }

    /// Adds an attribute, and only those that it decides alone and that decide it in turn. Returns `false` if it
    /// was reached already.
    pub fn add_tied(&mut self, attribute: AttributeView) -> bool {
        let new = self.note(attribute.attr);
        self.spread(attribute.attr, |reach, con, attr| reach.partner(con, attr));
        new
    }

    /// Adds all that would follow from a change in an attribute, without the attribute itself.
    pub fn add_dependants(&mut self, attribute: AttributeView) {
        self.spread(attribute.attr, Self::gives_way);
    }

    fn spread(&mut self, start: Attr, across: impl Fn(&mut Self, Con, Attr) -> Option<Attr>) {
        let layout = self.layout;
        let mut stack = vec![start];
        while let Some(attr) = stack.pop() {
            for con in layout.solver.constraints_at(attr) {
                if !self.constraints.contains(con.0 as usize)
                    && let Some(next) = across(self, con, attr)
                {
                    self.constraints.insert(con.0 as usize);
                    if self.note(next) {
                        stack.push(next);
                    }
                }
            }
        }
    }

    /// How many constraints it has crossed.
    pub fn ties(&self) -> usize {
        self.constraints.1
    }

    /// Whether an attribute would change.
    pub fn contains(&self, attribute: AttributeView) -> bool {
        self.attributes.contains(attribute.attr)
    }

    /// The slots of the shapes that would change.
    pub fn slots(&self) -> &[u32] {
        &self.slots
    }

    fn note(&mut self, attr: Attr) -> bool {
        let shape = self.layout.solver.owner(attr);
        if self.shapes.insert(shape as usize) {
            self.slots.push(shape);
        }
        self.attributes.insert(attr)
    }

    /// The other one, if `attr` is one of just two attributes that a constraint may adjust.
    fn partner(&self, con: Con, attr: Attr) -> Option<Attr> {
        let pair = (self.layout.solver.adjustable(con) == 2)
            .then(|| [0, 1].map(|at| self.layout.solver.term(con, at)))?;
        pair.iter().position(|&term| term == attr).map(|at| pair[1 - at])
    }

    /// The attribute that a constraint changes when another of its terms does.
    fn gives_way(&mut self, con: Con, changed: Attr) -> Option<Attr> {
        let (solver, count) = (&self.layout.solver, self.layout.solver.adjustable(con));
        if let Some(other) = self.partner(con, changed) {
            return (!solver.is_locked(other) || self.flow.output(con) == other).then_some(other);
        }
        let output = self.flow.output(con);
        if output != changed {
            return Some(output);
        }
        let others = solver.terms(con).take(count).filter(|&attr| attr != changed && !solver.is_locked(attr));
        others.min_by_key(|&attr| self.flow.strength(attr))
    }
}

impl Layout {
    /// An empty reach, to add writes to.
    pub fn reach(&self) -> Reach<'_> {
        let (attributes, constraints, shapes, slots) = Default::default();
        Reach { layout: self, flow: self.solver.flow(), attributes, constraints, shapes, slots }
    }

    /// The sources of which some give way if these attributes are written or computed.
    pub fn sources_behind<'a>(
        &'a self,
        attributes: impl Iterator<Item = AttributeView<'a>>,
    ) -> Vec<AttributeView<'a>> {
        let mut visited = Default::default();
        let sources = attributes.flat_map(|it| self.solver.sources_behind(it.attr, &mut visited));
        sources.map(|attr| self.attribute_view(attr)).collect()
    }

    /// Those of some attributes that are the first among them to follow a source which is not among them, and has no pin.
    pub fn first_followers<'a>(
        &self,
        attributes: impl Iterator<Item = AttributeView<'a>>,
    ) -> FxHashSet<Attr> {
        let (solver, mut flow) = (&self.solver, self.solver.flow());
        let among = FxHashSet::from_iter(attributes.filter_map(|it| solver.cell(it.attr)));
        let mut followers = FxHashMap::<Attr, Vec<Attr>>::default();
        for con in flow.way_to(among.iter().copied()) {
            let (output, terms) = (flow.output(con), solver.terms(con).take(solver.adjustable(con)));
            for input in terms.filter(|it| *it != output && !among.contains(it)) {
                followers.entry(input).or_default().push(output);
            }
        }
        let leads = |&attr: &Attr| solver.is_source(attr) && solver.pin(attr).is_none();
        let (mut stack, mut first) =
            (Vec::from_iter(followers.keys().copied().filter(leads)), FxHashSet::default());
        while let Some(attr) = stack.pop() {
            first.extend(among.get(&attr));
            stack.extend(followers.remove(&attr).into_iter().flatten());
        }
        first
    }

    /// For each of these attributes, the greatest rating among the constraints and freezes that make it give way, if any has one.
    pub fn greatest_behind<'a>(
        &'a self,
        attributes: impl Iterator<Item = AttributeView<'a>>,
        rate: impl Fn(Id) -> Option<usize>,
    ) -> FxHashMap<Attr, usize> {
        let (solver, mut flow, mut holds) = (&self.solver, self.solver.flow(), self.holds());
        let mut followers = FxHashMap::from_iter(attributes.map(|it| (it.attr, Vec::new())));
        let (mut stack, mut rated) = (Vec::from_iter(followers.keys().copied()), Vec::new());
        while let Some(attr) = stack.pop() {
            let Some(con) = solver.constraints_at(attr).find(|&con| flow.output(con) == attr) else {
                let freeze = self.freeze_holding(holds.on(attr));
                rated.extend(freeze.and_then(|it| rate(it.id())).map(|rating| (rating, attr)));
                continue;
            };
            rated.extend(rate(solver.priority(con)).map(|rating| (rating, attr)));
            for input in solver.terms(con).take(solver.adjustable(con)) {
                stack.extend((!followers.contains_key(&input)).then_some(input));
                followers.entry(input).or_default().push(attr);
            }
        }
        rated.sort_by_key(|it| it.0);
        let mut greatest = FxHashMap::default();
        while let Some((rating, attr)) = rated.pop() {
            if let Some(next) = followers.remove(&attr) {
                greatest.insert(attr, rating);
                rated.extend(next.into_iter().map(|it| (rating, it)));
            }
        }
        greatest
    }

    /// These attributes, and all that could follow from them whichever way the plan went.
    pub fn all_after<'a>(&'a self, from: impl Iterator<Item = AttributeView<'a>>) -> Vec<AttributeView<'a>> {
        self.flood(from, |con, _| self.solver.adjustable(con))
    }

    /// These attributes, and all that they could follow from.
    pub fn all_before<'a>(&'a self, from: impl Iterator<Item = AttributeView<'a>>) -> Vec<AttributeView<'a>> {
        let adjusts =
            |con, attr| self.solver.terms(con).take(self.solver.adjustable(con)).any(|it| it == attr);
        self.flood(from, |con, attr| if adjusts(con, attr) { usize::MAX } else { 0 })
    }

    /// `leads_to` says how many of a constraint's leading terms are reached from one of its terms.
    fn flood<'a>(
        &'a self,
        from: impl Iterator<Item = AttributeView<'a>>,
        leads_to: impl Fn(Con, Attr) -> usize,
    ) -> Vec<AttributeView<'a>> {
        let (mut attributes, mut constraints, mut done) = (AttrSet::default(), Bits::default(), 0);
        let mut found = Vec::from_iter(from.filter(|it| attributes.insert(it.attr)));
        while let Some(&AttributeView { attr, .. }) = found.get(done) {
            for con in self.solver.constraints_at(attr) {
                let count = leads_to(con, attr);
                if count > 0 && constraints.insert(con.0 as usize) {
                    let terms = self.solver.terms(con).take(count).filter(|&it| attributes.insert(it));
                    found.extend(terms.map(|attr| self.attribute_view(attr)));
                }
            }
            done += 1;
        }
        found
    }
}

impl<'a> AttributeView<'a> {
    /// Its [raw](crate::raw) handle.
    pub fn attr(&self) -> Attr {
        self.attr
    }

    /// The identities of the active constraints that may adjust it.
    pub fn ties(&self) -> impl Iterator<Item = Id> + use<'a> {
        let (solver, attr) = (&self.layout.solver, self.attr);
        let adjusts = move |&con: &Con| solver.terms(con).take(solver.adjustable(con)).any(|it| it == attr);
        solver.constraints_at(attr).filter(adjusts).map(|con| solver.priority(con))
    }

    /// The raw value of its [write](Self::written).
    pub(crate) fn written_value(&self) -> i64 {
        self.reinstated().map_or(self.layout.solver.written(self.attr).0, |keep| keep.value)
    }

    /// Whether it has the value of its latest write, as a source or by way of a constraint.
    pub fn shows_its_write(&self) -> bool {
        let solver = &self.layout.solver;
        let written = self.written_value();
        let shown = solver.value(self.attr);
        written == shown
            || solver.is_text(self.attr)
                && shown != loft_solver::ERROR
                && solver.texts.are_equal(written, shown)
    }

    /// The way back to its source: the constraint that computes it and the input followed there, then the one
    /// that computes that input, and so on. It ends at a source, or at a lock, which has no input.
    pub fn derivation(&self) -> impl Iterator<Item = (ConstraintView<'a>, Option<Self>)> + use<'a> {
        let (layout, solver) = (self.layout, &self.layout.solver);
        let (mut flow, mut next) = (solver.flow(), Some(self.attr));
        std::iter::from_fn(move || {
            let attr = next.take().filter(|&attr| !solver.is_source(attr))?;
            let con = solver.constraints_at(attr).find(|&con| flow.output(con) == attr)?;
            let constraint = layout.view_of(con, &mut flow);
            let input = constraint.main_input();
            next = input.map(|it| it.attr);
            Some((constraint, input))
        })
    }
}
