//! Pins: wishes that rank below locks, and above every write, keep and definition.
//!
//! An attribute that is taken by the time the last pin has had its turn is **held**. Planning treats a pin as any other wish.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::slab::NONE;
use crate::{Attr, Con, Flow, Priority, Rank, Solver};

/// A class of pins. A lower one outranks a higher.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Tier(pub u32);

/// The wish that an attribute has a value, whatever is written to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Pin {
    /// Its class.
    pub tier: Tier,
    /// Its turn in that, up to [`Priority::MAX_PART`].
    pub place: u32,
    /// The raw value.
    pub value: i64,
}

impl Pin {
    /// Its strength, at a time that no edit can have.
    #[inline]
    pub fn rank(&self) -> Rank {
        let tier = Priority::MAX_WRITER - 1 - u64::from(self.tier.0);
        Priority::new(Priority::MAX_TIME, tier, Priority::MAX_PART - self.place).into()
    }
}

impl Rank {
    /// The tier of the pin that has this rank, if one does.
    pub fn tier(&self) -> Option<Tier> {
        let tier = (Priority::MAX_WRITER - 1).checked_sub(self.wish.writer_number())?;
        (self.wish.time() == Priority::MAX_TIME).then_some(Tier(tier as u32))
    }
}

/// What keeps a write from showing. An attribute has the greatest of those of the inputs that could give way for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    /// Constraints alone.
    Locked,
    /// Pins, of which the weakest has this tier.
    Pinned(Tier),
    /// Nothing.
    Free,
}

/// Gives the [`Hold`] on many attributes as of the last solve, and passes each body or part once.
pub struct Holds<'a> {
    solver: &'a Solver,
    known: FxHashMap<u32, Hold>,
}

impl Solver {
    /// The attribute's pin.
    #[inline]
    pub fn pin(&self, attr: Attr) -> Option<Pin> {
        self.graph.attributes.pin(attr)
    }

    /// Replaces or clears the attribute's pin.
    pub fn set_pin(&mut self, attr: Attr, pin: Option<Pin>) {
        let attr = self.give_cell(attr);
        self.bodies.log.owner(self.owner(attr));
        self.change_wish(attr, |attributes| attributes.store_pin(attr, pin));
    }

    /// The hold on an attribute, whatever the state of the plan.
    pub fn hold_on(&mut self, attr: Attr) -> Hold {
        match self.rank_of(attr) {
            Rank::LOCKED => Hold::Locked,
            rank => rank.tier().map_or(Hold::Free, Hold::Pinned),
        }
    }

    /// A reader of holds. Solve first.
    pub fn hold_reader(&self) -> Holds<'_> {
        Holds { solver: self, known: FxHashMap::default() }
    }

    /// Whether a constraint gives the values of the last solve whichever term it computes. One that rounds may not.
    pub fn is_reversible(&self, con: Con) -> bool {
        let count = self.adjustable(con);
        count == 1 || self.terms(con).take(count).all(|term| self.holds(con, term))
    }
}

impl Holds<'_> {
    /// The hold on an attribute. One that has a pin counts as held by that.
    #[inline]
    pub fn on(&mut self, attr: Attr) -> Hold {
        let solver = self.solver;
        match (solver.pin(attr), solver.node_of(attr)) {
            (Some(pin), _) => Hold::Pinned(pin.tier),
            (None, Some(node)) if solver.is_locked_node(node) => Hold::Locked,
            (None, Some(node)) if solver.graph.attributes.has_pins() && !solver.is_source_node(node) => {
                self.search(node)
            }
            (None, _) => Hold::Free,
        }
    }

    fn search(&mut self, start: u32) -> Hold {
        // Each step on the path, with its inputs that are yet to be seen, and the greatest hold on the others.
        let mut path = vec![(NONE, SmallVec::<[u32; 2]>::from_slice(&[start]), Hold::Locked)];
        loop {
            let (step, inputs, hold) = path.last_mut().expect("the first stays");
            let found = match inputs.pop().filter(|_| *hold != Hold::Free) {
                None if *step == NONE => return *hold,
                None => {
                    self.known.insert(*step, *hold);
                    path.pop().expect("it is the last").2
                }
                Some(node) if self.solver.is_locked_node(node) => Hold::Locked,
                Some(node) => {
                    let (step, inputs, own) = self.step_from(node);
                    let known = self.known.get(&step).copied();
                    if known.is_none() {
                        self.known.insert(step, own);
                        path.push((step, inputs, own));
                    }
                    known.unwrap_or(own)
                }
            };
            let (.., hold) = path.last_mut().expect("the first stays");
            *hold = found.max(*hold);
        }
    }

    /// A node that shares this one's hold, the next ones upstream, and its own hold if it is a source.
    fn step_from(&self, node: u32) -> (u32, SmallVec<[u32; 2]>, Hold) {
        let Solver { graph, bodies, groups, .. } = self.solver;
        let body = &bodies.slab[graph.nodes[node].body];
        let is_small = body.size < graph.tuning.part_edges.into();
        if body.driver == NONE {
            let pin = self.solver.pin(graph.nodes[body.entry].attr());
            (body.entry, SmallVec::new(), pin.map_or(Hold::Free, |pin| Hold::Pinned(pin.tier)))
        } else if let Some(junction) = is_small.then(|| groups.parts.inflow(graph, node)).flatten() {
            (node, SmallVec::from_slice(&[junction]), Hold::Locked)
        } else {
            (body.entry, graph.adjustable(body.driver).filter(|&it| it != body.entry).collect(), Hold::Locked)
        }
    }
}

impl Flow<'_> {
    /// The constraint that computes an attribute.
    pub fn computing(&mut self, attr: Attr) -> Option<Con> {
        let solver = self.solver;
        let attr = solver.cell(attr).filter(|&attr| !solver.is_source(attr))?;
        solver.constraints_at(attr).find(|&con| self.output(con) == attr)
    }

    /// The **way** to some attributes: the constraints that compute them, or an adjustable term of one on the way.
    pub fn way_to(&mut self, attrs: impl IntoIterator<Item = Attr>) -> Vec<Con> {
        let (solver, mut stack) = (self.solver, Vec::from_iter(attrs));
        let (mut way, mut seen) = (Vec::new(), FxHashSet::default());
        while let Some(attr) = stack.pop() {
            if !solver.is_source(attr) && seen.insert(solver.cell(attr)) {
                let con = self.computing(attr).expect("it is no source");
                stack.extend(solver.terms(con).take(solver.adjustable(con)));
                way.push(con);
            }
        }
        way
    }
}
