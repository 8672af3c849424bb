//! Bodies: the parts of a group that rigid constraints hold together.
//!
//! - A node's value is its own offset plus its body's base and anchor, in wrapping arithmetic. So dragging a body
//!   from any node changes one number.
//! - Flow enters a body at one node, its *entry*, and every rigid constraint computes its end further from
//!   there. The `up` links form a tree whose root may lag behind the entry until [`reroot`] is called.
//! - Unless a body is `wild`, its base and offsets are within [`TAME`], so their sums are exact.
//! - A text's value is an index, of which a sum means nothing. So a body of texts is always `wild`: it is never shifted,
//!   and is in no convoy and on no page. Each of its nodes holds a real text at every moment.
//! - A rigid constraint with [`large_body`](crate::Tuning) nodes on each side is left *loose*: it links two bodies as any other
//!   constraint does. A drag then costs one step for each of them, and a cut only the body that it falls in.

use std::collections::VecDeque;

use crate::convoys::{Convoy, Hauls};
use crate::graph::{Constraint, Graph, Node, PASSIVE};
use crate::log::Log;
use crate::pages::Pages;
use crate::slab::NONE;
use crate::{Attr, Slab, Solver};

/// Three numbers of this magnitude add up to less than [`crate::MAX_RAW`].
const TAME: u64 = 1 << 60;

pub(crate) fn is_tame(number: i64) -> bool {
    number.unsigned_abs() < TAME
}

#[derive(Clone)]
#[repr(Rust, packed(4))]
pub(crate) struct Body {
    pub base: i64,
    pub entry: u32,
    /// The constraint that computes the entry, or `NONE` if the entry is a source.
    pub driver: u32,
    pub size: u32,
    /// What its base is relative to: the body whose convoy it rides in, its slot on a page, or `NONE`.
    pub anchor: u32,
    /// The convoy that it carries, or `NONE`.
    pub convoy: u32,
    pub hauls: Hauls,
    /// It must be evaluated at the next solve.
    pub dirty: bool,
    /// It must be evaluated node by node: it is new, or it holds texts, an error or a huge value.
    pub wild: bool,
    /// The solve in progress has it on its agenda.
    pub scheduled: bool,
}

/// Marks an anchor that is a slot.
const SLOT: u32 = 1 << 31;

impl Body {
    #[inline]
    pub fn carrier(&self) -> Option<u32> {
        (self.anchor < SLOT).then_some(self.anchor)
    }

    #[inline]
    pub fn slot(&self) -> Option<u32> {
        (SLOT..NONE).contains(&self.anchor).then_some(self.anchor & !SLOT)
    }

    pub fn set_slot(&mut self, slot: u32) {
        self.anchor = SLOT | slot;
    }
}

#[derive(Clone)]
pub(crate) struct Bodies {
    pub slab: Slab<Body>,
    /// Every dirty body, and perhaps some slots that no longer are.
    pub dirty: Vec<u32>,
    /// Constraints that the values may not satisfy yet.
    pub upset: Vec<u32>,
    pub convoys: Slab<Convoy>,
    /// New bodies that a large ripple could go through, and perhaps some slots that no longer are.
    pub rebuilt: Vec<u32>,
    /// A node of each large body that has doubled since the last solve.
    pub overgrown: Vec<u32>,
    pub pages: Pages,
    /// The bodies that haul for now, and some that did, in the order that they began.
    pub dragged: VecDeque<u32>,
    pub log: Log,
}

impl Default for Bodies {
    fn default() -> Self {
        let (slab, dirty, upset, convoys, rebuilt, overgrown, pages, dragged) = Default::default();
        let mut bodies =
            Self { slab, dirty, upset, convoys, rebuilt, overgrown, pages, dragged, log: Log::default() };
        let passive = bodies.add_empty(NONE);
        debug_assert_eq!(passive, PASSIVE);
        bodies
    }
}

impl Bodies {
    #[inline]
    pub fn value(&self, node: &Node) -> i64 {
        let body = &self.slab[node.body];
        self.carried(body).wrapping_add(body.base).wrapping_add(node.offset)
    }

    #[inline(always)]
    pub fn value_of(&self, graph: &Graph, attr: Attr) -> i64 {
        match graph.attributes.node(attr) {
            Some(node) => self.value(&graph.nodes[node]),
            None => graph.attributes.wished(attr),
        }
    }

    /// The value in a constraint's term number `index`.
    #[inline]
    pub fn value_in(&self, graph: &Graph, constraint: &Constraint, index: usize) -> i64 {
        let term = &graph.terms[constraint.first_term + index as u32];
        match term.read() {
            Some(attr) => self.value_of(graph, attr),
            None => self.value(&graph.nodes[term.target]),
        }
    }

    /// What a body's anchor adds to its values.
    #[inline]
    pub fn carried(&self, body: &Body) -> i64 {
        body.carrier().map_or_else(|| self.in_slot(body), |carrier| self.origin(carrier))
    }

    /// What the offsets of a body that is not a rider count from, and its riders' bases.
    #[inline]
    pub fn origin(&self, body: u32) -> i64 {
        self.slab[body].base.wrapping_add(self.in_slot(&self.slab[body]))
    }

    #[inline]
    fn in_slot(&self, body: &Body) -> i64 {
        body.slot().map_or(0, |slot| self.pages.slots[slot as usize])
    }

    /// A body with no nodes yet, whose offsets are whole values.
    pub fn add_empty(&mut self, entry: u32) -> u32 {
        self.slab.insert(Body {
            base: 0,
            entry,
            driver: NONE,
            size: 0,
            anchor: NONE,
            convoy: NONE,
            hauls: Hauls::No,
            dirty: false,
            wild: true,
            scheduled: false,
        })
    }

    pub fn mark_dirty(&mut self, body: u32) {
        if !std::mem::replace(&mut self.slab[body].dirty, true) {
            self.dirty.push(body);
        }
    }

    /// Counts one node out of a body, which is freed with its last.
    pub fn release(&mut self, body: u32) {
        if body == PASSIVE {
            return;
        }
        self.slab[body].size -= 1;
        if self.slab[body].size == 0 {
            self.disband(body);
            self.vacate(body);
            self.slab[body].dirty = false;
            self.slab.remove(body);
        }
    }

    /// Moves a node to another body, which is not a rider, without changing its value.
    pub fn transfer(&mut self, node: &mut Node, body: u32) {
        node.offset = self.value(node).wrapping_sub(self.origin(body));
        self.log.changed(node.attr());
        self.slab[body].size += 1;
        self.slab[body].wild |= !is_tame(node.offset);
        self.release(std::mem::replace(&mut node.body, body));
    }
}

/// Makes `node` the root of its body's `up` links.
pub(crate) fn reroot(graph: &mut Graph, mut node: u32) {
    let mut link = std::mem::replace(&mut graph.nodes[node].up, NONE);
    while link != NONE {
        node = graph.across(link, node);
        link = std::mem::replace(&mut graph.nodes[node].up, link);
    }
}

/// The nodes from `node` towards the root of its body, each with its `up` link. The root is left out.
pub(crate) fn towards_root(graph: &Graph, node: u32) -> impl Iterator<Item = (u32, u32)> + '_ {
    let linked = |node| Some((node, graph.nodes[node].up)).filter(|&(_, up)| up != NONE);
    std::iter::successors(linked(node), move |&(node, up)| linked(graph.across(up, node)))
}

impl Solver {
    #[inline]
    pub(crate) fn holds_text(&self, node: u32) -> bool {
        self.is_text(self.graph.nodes[node].attr())
    }

    /// Lists a body's nodes outwards from its entry, each with the rigid constraint that computes it.
    #[inline]
    pub(crate) fn list_members(&self, body: u32, members: &mut Vec<(u32, u32)>) {
        let (graph, body) = (&self.graph, &self.bodies.slab[body]);
        members.clear();
        members.push((body.entry, NONE));
        let mut done = 0;
        while members.len() < body.size as usize {
            let (node, via) = members[done];
            let onward = graph.adjusters(node).filter(|&c| c != via && graph.constraints[c].is_rigid());
            onward.for_each(|c| members.push((graph.across(c, node), c)));
            done += 1;
        }
    }
}
