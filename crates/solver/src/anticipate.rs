//! Fetching into the cache what some writes are about to need.
//!
//! One write reads a chain of about twenty places, each found from the last. On a core that copies share, each is a
//! wait for memory. So one step of many chains is taken at a time: it reads what the last has [asked](ask) for, and asks
//! for what that leads to. A step that branched on a place which nobody had asked for would wait for each in turn.
//!
//! Nothing is changed.

use smallvec::SmallVec;

use crate::slab::NONE;
use crate::{Attr, Solver};

/// A passive attribute with more constraints than this has its first few fetched.
const MOST_PORTS: usize = 6;

/// So many chains are followed together.
pub(crate) const FETCHED: usize = 64;

/// Where each of many chains has got to.
type Chains<T> = SmallVec<[T; 2 * FETCHED]>;

/// Asks for the start of an item to be brought into the cache, and does not wait for it.
#[inline(always)]
pub fn ask<T>(item: &T) {
    prefetch_index::prefetch_index(std::slice::from_ref(item), 0);
}

/// One step of many chains.
#[inline(always)]
fn step<T: Copy, U>(from: &[T], mut onward: impl FnMut(T) -> Option<U>) -> Chains<U> {
    let mut next = Chains::new();
    for found in from.iter().filter_map(|&item| onward(item)) {
        next.push(found);
    }
    next
}

fn some(handle: u32) -> Option<u32> {
    (handle != NONE).then_some(handle)
}

impl Solver {
    /// Makes writes to these cells, and the solve after them, quicker if they follow soon.
    pub fn anticipate(&self, cells: &[Attr]) {
        let (graph, attributes) = (&self.graph, &self.graph.attributes);
        cells.iter().for_each(|&cell| attributes.ask_cell(cell));
        let (mut nodes, mut readers) = (Chains::new(), Chains::new());
        for &cell in cells {
            attributes.ask_write(cell);
            match attributes.node(cell) {
                Some(node) => nodes.push(self.ask_node(node)),
                None => readers.extend(self.ask_term(attributes.first_term(cell))),
            }
        }
        let (bodies, mut ports) = (self.ask_beyond_nodes(&nodes), Chains::new());
        for _ in 0..MOST_PORTS {
            readers = step(&readers, |term| {
                let port = graph.constraint_of(term);
                ask(&graph.constraints[port]);
                ports.push(port);
                self.ask_term(graph.terms[term].next)
            });
        }
        cells.iter().for_each(|&cell| attributes.ask_origin(cell));
        bodies.iter().for_each(|&body| self.bodies.lines.slots.ask(self.bodies.slab[body].slot));
        self.fetch_terms(&ports);
    }

    /// Asks for some cells with their wishes, nodes, parts and bodies.
    #[inline]
    pub(crate) fn fetch_cells(&self, cells: impl Iterator<Item = Attr> + Clone) {
        let attributes = &self.graph.attributes;
        cells.clone().for_each(|cell| attributes.ask_cell(cell));
        for cell in cells.clone() {
            attributes.ask_write(cell);
            attributes.node(cell).into_iter().for_each(|node| _ = self.ask_node(node));
        }
        for cell in cells {
            attributes.ask_origin(cell);
            attributes.node(cell).into_iter().for_each(|node| _ = self.ask_beyond_node(node));
        }
    }

    /// The same, given the nodes.
    pub(crate) fn fetch_wishes_of(&self, nodes: impl Iterator<Item = u32>) {
        let nodes = Chains::from_iter(nodes.map(|it| self.ask_node(it)));
        self.fetch_cells(nodes.iter().map(|&node| self.graph.nodes[node].attr()));
    }

    /// Fetches what gives some bodies' entries their values: a wish, or a driver and its inputs.
    pub(crate) fn fetch_entries(&self, bodies: &[u32]) {
        let bodies = step(bodies, |body| Some(&self.bodies.slab[body]).filter(|it| it.dirty));
        bodies.iter().for_each(|body| self.bodies.lines.slots.ask(body.slot));
        let drivers = step(&bodies, |body| some(body.driver).inspect(|&it| ask(&self.graph.constraints[it])));
        self.fetch_wishes_of(bodies.iter().map(|body| body.entry));
        self.fetch_terms(&drivers);
    }

    /// Fetches some constraints' terms, with their nodes and bodies.
    fn fetch_terms(&self, constraints: &[u32]) {
        let graph = &self.graph;
        let mut terms = Chains::new();
        for stored in constraints.iter().map(|&it| &graph.constraints[it]) {
            stored.leading(stored.terms).for_each(|term| terms.push(&graph.terms[term]));
        }
        terms.iter().for_each(|&term| ask(term));
        for term in &terms {
            match term.read() {
                Some(cell) => graph.attributes.ask_cell(cell),
                None => _ = self.ask_node(term.target),
            }
        }
        let nodes = step(&terms, |term| match term.read() {
            Some(cell) => graph.attributes.node(cell).map(|node| self.ask_node(node)),
            None => Some(term.target),
        });
        self.ask_beyond_nodes(&nodes);
    }

    #[inline]
    fn ask_node(&self, node: u32) -> u32 {
        ask(&self.graph.nodes[node]);
        node
    }

    #[inline]
    fn ask_term(&self, term: u32) -> Option<u32> {
        some(term).inspect(|&term| self.graph.terms.ask_with_run(term))
    }

    /// Asks for some nodes' parts and bodies, and returns the bodies.
    fn ask_beyond_nodes(&self, nodes: &[u32]) -> Chains<u32> {
        step(nodes, |node| Some(self.ask_beyond_node(node)))
    }

    #[inline]
    fn ask_beyond_node(&self, node: u32) -> u32 {
        let node = &self.graph.nodes[node];
        ask(&self.groups.parts.slab[node.part]);
        ask(&self.bodies.slab[node.body]);
        node.body
    }
}
