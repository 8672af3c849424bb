//! Fetching into the cache what some writes are about to need.
//!
//! One write reads a chain of about ten places, each found from the last. On a core that copies share, each is a
//! wait for memory. Taking one step of many writes' chains at a time lets those waits overlap. Nothing is changed.

use std::hint::black_box;

use crate::slab::NONE;
use crate::{Attr, Solver};

/// A passive attribute with more constraints than this has its first few fetched.
const MOST_PORTS: usize = 6;

/// So many chains are followed together.
pub(crate) const FETCHED: usize = 64;

/// One step of many chains.
#[inline(always)]
fn step<T: Copy, U, I: IntoIterator<Item = U>>(from: &[T], onward: impl Fn(T) -> I) -> Vec<U> {
    let mut next = Vec::with_capacity(2 * from.len());
    from.iter().for_each(|&item| onward(item).into_iter().for_each(|found| next.push(found)));
    next
}

/// The last step of many chains.
#[inline(always)]
fn fetch<T: Copy>(from: &[T], read: impl Fn(T) -> u32) {
    black_box(from.iter().fold(0, |sum, &item| sum ^ read(item)));
}

fn some(handle: u32) -> Option<u32> {
    (handle != NONE).then_some(handle)
}

impl Solver {
    /// Makes writes to these attributes, and the solve after them, quicker if they follow soon.
    pub fn anticipate(&self, attrs: &[Attr]) {
        let (graph, bodies) = (&self.graph, &self.bodies);
        let nodes = step(attrs, |attr| self.node_of(attr));
        fetch(attrs, |attr| self.written(attr).1.part());
        let moved = self.fetch_nodes(&nodes);
        fetch(&moved, |body| bodies.origin(body) as u32);
        let mut ports = Vec::new();

        let mut readers = step(attrs, |attr| {
            self.node_of(attr).is_none().then(|| graph.attributes.first_term(attr)).and_then(some)
        });
        for _ in 0..MOST_PORTS {
            ports.extend(readers.iter().map(|&term| graph.constraint_of(term)));
            readers = step(&readers, |term| some(graph.terms[term].next));
        }

        let runs = step(&ports, |port| [(graph.constraints[port].first_term, graph.constraints[port].terms)]);
        self.fetch_terms(&runs);
    }

    /// Fetches some nodes, with their wishes.
    pub(crate) fn fetch_wishes_of(&self, nodes: impl Iterator<Item = u32>) {
        let attrs =
            smallvec::SmallVec::<[_; 2 * FETCHED]>::from_iter(nodes.map(|it| self.graph.nodes[it].attr()));
        fetch(&attrs, |attr| self.is_text(attr).into());
        fetch(&attrs, |attr| self.written(attr).1.part());
    }

    /// Fetches what gives some bodies' entries their values: a wish, or a driver and its inputs.
    pub(crate) fn fetch_entries(&self, bodies: &[u32]) {
        let (graph, bodies) =
            (&self.graph, step(bodies, |body| Some(&self.bodies.slab[body]).filter(|it| it.dirty)));
        self.fetch_wishes_of(bodies.iter().map(|body| body.entry));
        let drivers = step(&bodies, |body| some(body.driver).map(|it| &graph.constraints[it]));
        let runs = step(&drivers, |driver| [(driver.first_term, driver.terms)]);
        fetch(&runs, |(first, _)| graph.terms[first].target);
        self.fetch_terms(&runs);
    }

    /// Fetches some runs of terms, with their nodes.
    fn fetch_terms(&self, runs: &[(u32, u8)]) {
        let terms =
            step(runs, |(first, count)| (first..first + u32::from(count)).map(|it| &self.graph.terms[it]));
        let nodes = step(&terms, |term| term.read().map_or(Some(term.target), |attr| self.node_of(attr)));
        self.fetch_nodes(&nodes);
    }

    /// Fetches some nodes, with their parts and bodies, and returns the bodies.
    fn fetch_nodes(&self, nodes: &[u32]) -> Vec<u32> {
        let bodies = step(nodes, |node| [self.graph.nodes[node].body]);
        fetch(nodes, |node| self.group(node));
        fetch(&bodies, |body| self.bodies.slab[body].base as u32 ^ u32::from(self.bodies.slab[body].dirty));
        bodies
    }
}
