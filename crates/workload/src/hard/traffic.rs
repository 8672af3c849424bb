//! Ways of working on a knot, a second at a time. Whatever a second removes or adds, it puts back or takes away.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Knot;

const FRAME_MS: usize = 17;
const MOVED_SHAPES: usize = 2_000;
const PASTED_SHAPES: usize = 5_000;

/// One way of working.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// One person drags the first node.
    Drag,
    /// Three people at different sites drag the first node, the last, and one between.
    Fight,
    /// Anyone sets any node, which leaves writes of every age.
    Scatter,
    /// Someone drags what many links only read.
    Datum,
    /// Links are removed and defined again, during a drag.
    Cuts,
    /// Nodes are locked and unlocked.
    Locks,
    /// Long loops are tried, and two people close one at once.
    Clashes,
    /// A large selection is moved, and a large paste is made and deleted.
    Bulk,
}

/// Who does the work: clients from 0, of which client `c` is at site `c mod sites`.
#[derive(Clone, Copy, Debug)]
pub struct Crew {
    /// How many stay online throughout.
    pub clients: u32,
}

/// One line of a script.
#[derive(Clone, Debug)]
pub struct Step {
    /// When it is made.
    pub at_ms: u64,
    pub(crate) client: u32,
    pub(crate) edit: Value,
}

impl std::fmt::Display for Step {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{{\"at\":{},\"client\":{},{}",
            self.at_ms,
            self.client,
            &self.edit.to_string()[1..]
        )
    }
}

impl Traffic {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::Drag,
        Self::Fight,
        Self::Scatter,
        Self::Datum,
        Self::Cuts,
        Self::Locks,
        Self::Clashes,
        Self::Bulk,
    ];

    /// Its steps in one second of a script, in time order.
    pub fn second(self, knot: &Knot, crew: Crew, second: u64, seed: u64) -> Vec<Step> {
        let mut random = ChaCha8Rng::seed_from_u64(seed ^ second << 16 ^ (knot.index as u64) << 48);
        let first = random.random_range(0..crew.clients);
        let mut work = Work { knot, crew, random, first, second, steps: Vec::new() };
        match self {
            Self::Drag => work.drag(0, 0),
            Self::Fight => {
                let nodes = [0, knot.size() - 1, work.any_node()];
                (0..).zip(nodes).for_each(|(person, node)| work.drag(person, node));
            }
            Self::Scatter => (0..1_000).step_by(FRAME_MS).for_each(|ms| {
                let (person, node) = (work.random.random_range(0..3), work.any_node());
                work.nudge(ms, person, node)
            }),
            Self::Datum => (0..1_000).step_by(FRAME_MS).for_each(|ms| {
                work.add(ms, 0, json!({"op": "set", "values": {knot.datum() + ".w": 120 + ms % 7}}))
            }),
            Self::Cuts => {
                work.drag(0, 0);
                (0..900).step_by(100).for_each(|ms| work.cut(ms));
            }
            Self::Locks => (0..1_000).step_by(200).for_each(|ms| work.lock(ms)),
            Self::Clashes => work.clash(),
            Self::Bulk => work.bulk(),
        }
        work.steps.sort_by_key(|step| step.at_ms);
        work.steps
    }
}

struct Work<'a> {
    knot: &'a Knot,
    crew: Crew,
    random: ChaCha8Rng,
    /// People 0, 1 and 2 are the clients from this one on.
    first: u32,
    second: u64,
    steps: Vec<Step>,
}

pub(crate) fn define(mut line: Value) -> Value {
    line["op"] = "define".into();
    line
}

pub(crate) fn remove(id: &str) -> Value {
    json!({"op": "remove", "constraint": id})
}

impl Work<'_> {
    fn add(&mut self, ms: usize, person: u32, edit: Value) {
        let client = (self.first + person) % self.crew.clients;
        self.steps.push(Step { at_ms: self.second * 1_000 + ms as u64, client, edit });
    }

    /// Any but the first.
    fn any_node(&mut self) -> usize {
        self.random.random_range(1..self.knot.size())
    }

    fn new_id(&self, ms: usize) -> String {
        format!("k{}_{}_{ms}", self.knot.index, self.second)
    }

    fn nudge(&mut self, ms: usize, person: u32, node: usize) {
        let node = self.knot.handle(node);
        let to_mm = self.knot.place_mm(node) + self.random.random_range(-500..500);
        self.add(ms, person, json!({"op": "set", "values": {self.knot.attribute(node): to_mm}}));
    }

    fn drag(&mut self, person: u32, node: usize) {
        let (start_ms, node) = (self.random.random_range(0..FRAME_MS), self.knot.handle(node));
        (start_ms..1_000).step_by(FRAME_MS).for_each(|ms| self.nudge(ms, person, node));
    }

    fn cut(&mut self, ms: usize) {
        let node = self.any_node();
        self.add(ms, 1, remove(&self.knot.constraint_id(node)));
        self.add(ms + 60, 1, define(self.knot.constraint(node)));
    }

    fn lock(&mut self, ms: usize) {
        let (node, id) = (self.any_node(), self.new_id(ms));
        let node = self.knot.handle(node);
        let eq = format!("{} := {}", self.knot.attribute(node), self.knot.place_mm(node));
        self.add(ms, 0, define(json!({"constraint": id, "eq": eq})));
        self.add(ms + 100, 0, remove(&id));
    }

    /// A link from the last node back to the first, which closes a loop while the knot is whole.
    fn loop_back(&self, id: &str) -> Value {
        let (knot, last) = (self.knot, self.knot.size() - 1);
        let gap_mm = knot.place_mm(0) - knot.place_mm(last);
        define(
            json!({"constraint": id, "eq": format!("{} = {} + {gap_mm}", knot.attribute(0), knot.attribute(last))}),
        )
    }

    fn clash(&mut self) {
        let (last, id) = (self.knot.size() - 1, self.new_id(0));
        (0..5).for_each(|turn| self.add(turn * 10, 2, self.loop_back(&id)));
        self.add(100, 0, remove(&self.knot.constraint_id(last)));
        self.add(250, 0, define(self.knot.constraint(last)));
        self.add(260, 1, self.loop_back(&id));
        // Whichever was rejected, the knot ends as it began.
        self.add(750, 1, remove(&id));
        self.add(950, 0, define(self.knot.constraint(last)));
    }

    fn bulk(&mut self) {
        let knot = self.knot;
        let count = MOVED_SHAPES.min(knot.size() / 2);
        let from = self.random.random_range(0..=knot.size() / 2 - count);
        let shapes: Vec<String> = (from..from + count).map(|shape| knot.shape(2 * shape)).collect();
        for (turn, ms) in (0..400).step_by(40).enumerate() {
            self.add(
                ms,
                0,
                json!({"op": "move", "shapes": shapes, "dx": if turn % 2 == 0 { 6 } else { -6 }, "dy": 0}),
            );
        }
        let pasted: Vec<String> =
            (0..PASTED_SHAPES.min(knot.size() / 2)).map(|index| self.new_id(index)).collect();
        let create = |id: &String| json!({"op": "create", "shape": id, "kind": "box", "y": -100_000_000, "w": 100, "h": 100});
        let link = |pair: &[String]| {
            define(
                json!({"constraint": format!("{}_c", pair[1]), "eq": format!("{}.x = {}.right + 20", pair[1], pair[0])}),
            )
        };
        let paste: Vec<Value> = pasted.iter().map(create).chain(pasted.windows(2).map(link)).collect();
        let delete: Vec<Value> = pasted.iter().map(|id| json!({"op": "delete", "shape": id})).collect();
        self.add(450, 1, json!({"op": "batch", "edits": paste}));
        self.add(950, 1, json!({"op": "batch", "edits": delete}));
    }
}
