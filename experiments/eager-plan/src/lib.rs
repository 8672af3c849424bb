//! Eager propagation along a cached plan: the alternative to storing a rigid group as a base plus offsets.
//!
//! Every value is stored outright. A write runs a flat tape that recomputes everything joined to the written
//! attribute. The tapes of the last few sources are kept, so that people who pull at one group by turns do not
//! replan. Any change of structure drops them all.
//!
//! This is the design at its best: the newest write always leads, a third term is only read, and nothing checks for
//! overflow or cycles. The links must form a forest.
//!
//! ```
//! use eager_plan::{Forest, Link};
//!
//! let mut forest = Forest::new(vec![0, 0, 0]);
//! forest.define(0, Link { ends: [(1, 1), (0, -1)], added: None, gap: 50 });
//! forest.define(1, Link { ends: [(2, 2), (1, -1)], added: None, gap: 0 });
//! forest.write(2, 100);
//! assert_eq!(forest.values(), [150, 200, 100]);
//!
//! forest.remove(1);
//! forest.write(2, 0);
//! assert_eq!(forest.values(), [150, 200, 0]);
//! ```

use std::collections::VecDeque;

/// How many sources keep their tapes: enough for a person at each of three sites, and one more.
const CACHED_TAPES: usize = 4;

/// `Σ coefficient × end = added + gap`.
#[derive(Clone, Copy)]
pub struct Link {
    /// Two (attribute, coefficient), the follower first.
    pub ends: [(u32, i32); 2],
    /// An attribute that is only read.
    pub added: Option<u32>,
    /// A constant.
    pub gap: i64,
}

/// `own × output = scale × input + constant`, with what the link only reads folded into the constant.
struct Step {
    output: u32,
    input: u32,
    own: i32,
    scale: i32,
    constant: i64,
}

/// Attributes, the links between them, and the cached tapes.
pub struct Forest {
    values: Vec<i64>,
    links: Vec<Option<Link>>,
    links_at: Vec<Vec<u32>>,
    /// Each with its source, the most recently used first.
    tapes: VecDeque<(u32, Vec<Step>)>,
}

impl Forest {
    /// Attributes with these values, and no links.
    pub fn new(values: Vec<i64>) -> Self {
        Self { links_at: vec![Vec::new(); values.len()], values, links: Vec::new(), tapes: VecDeque::new() }
    }

    /// Every attribute's value.
    pub fn values(&self) -> &[i64] {
        &self.values
    }

    /// Writes an attribute that no link only reads, and moves all that is joined to it.
    pub fn write(&mut self, source: u32, value: i64) {
        self.values[source as usize] = value;
        let cached = self.tapes.iter().position(|tape| tape.0 == source);
        let tape = cached.and_then(|index| self.tapes.remove(index));
        let tape = tape.unwrap_or_else(|| (source, self.extend(self.steps_from(source, source).collect())));
        run(&tape.1, &mut self.values);
        self.tapes.push_front(tape);
        self.tapes.truncate(CACHED_TAPES);
    }

    /// Adds a link under a number that is not in use, and moves its follower's side.
    pub fn define(&mut self, number: u32, link: Link) {
        self.links.resize(self.links.len().max(number as usize + 1), None);
        self.links[number as usize] = Some(link);
        link.ends.iter().for_each(|end| self.links_at[end.0 as usize].push(number));
        self.tapes.clear();
        run(&self.extend(vec![self.step(&link, link.ends[1].0)]), &mut self.values);
    }

    /// Removes a link. Nothing moves.
    pub fn remove(&mut self, number: u32) {
        for (attribute, _) in self.links[number as usize].take().expect("a defined link").ends {
            self.links_at[attribute as usize].retain(|&other| other != number);
        }
        self.tapes.clear();
    }

    fn step(&self, link: &Link, input: u32) -> Step {
        let from = usize::from(link.ends[1].0 == input);
        let (output, own) = link.ends[1 - from];
        let constant = link.gap + link.added.map_or(0, |added| self.values[added as usize]);
        Step { output, input, own, scale: -link.ends[from].1, constant }
    }

    /// The steps that lead away from an attribute, except back to `previous`.
    fn steps_from(&self, attribute: u32, previous: u32) -> impl Iterator<Item = Step> {
        let links = self.links_at[attribute as usize].iter().flat_map(|&number| &self.links[number as usize]);
        links.map(move |link| self.step(link, attribute)).filter(move |step| step.output != previous)
    }

    /// Appends every step that follows from those on a tape, breadth first.
    fn extend(&self, mut tape: Vec<Step>) -> Vec<Step> {
        let mut done = 0;
        while let Some(&Step { output, input, .. }) = tape.get(done) {
            tape.extend(self.steps_from(output, input));
            done += 1;
        }
        tape
    }
}

/// Rounds as Loft does: to the nearest, with a tie making the left side the greater.
fn run(tape: &[Step], values: &mut [i64]) {
    for step in tape {
        let rest = i64::from(step.scale) * values[step.input as usize] + step.constant;
        values[step.output as usize] = match i64::from(step.own) {
            1 => rest,
            -1 => -rest,
            own => (2 * rest + own.abs()).div_euclid(2 * own.abs()) * own.signum(),
        };
    }
}
