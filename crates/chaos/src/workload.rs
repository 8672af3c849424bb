//! The edits that the test makes, built so that one read shows exactly which edits a copy holds.
//!
//! Edit `n` of run `r` is one batch. It creates the **mark** `m<r>_<n>`, sets the **counter** `c<r>.x` to `n`, and
//! does one [`Action`]. So the counters in a read are a version vector, and everything else in that read can be
//! worked out from it: a lost edit lacks its mark, and one applied twice has two.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::duel::Duel;
use crate::history::Run;

/// The number of **chains**: rigid rows of shapes that all clients drag, each from any end.
pub const CHAINS: usize = 3;
/// Shapes in a chain.
pub const CHAIN_LENGTH: usize = 3;
/// The distance between neighbours in a chain, and in a duel.
pub const GAP: i64 = 10;

/// How many of a run's latest marks a read looks at.
const RECENT_MARKS: usize = 2;

/// One edit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Edit {
    /// Its place among the edits that its run applied, from 1.
    pub number: usize,
    /// What it does besides leaving its mark.
    pub action: Action,
}

/// The run and number of an edit.
pub type EditId = (Run, usize);

/// What an edit does besides leaving its mark.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum Action {
    /// Creates the chains, and the shapes for this many duels.
    SetUp { duels: usize },
    /// Nothing.
    Mark,
    /// Drags one member of a chain so that the first has `x = token`, and sets `y = token` on the first. No two
    /// edits have one token, so a read shows which drag won and whether two were mixed.
    Drag { chain: usize, member: usize, token: i64 },
    /// Deletes another edit's mark.
    Delete { mark: EditId },
    /// Writes to another edit's mark, which must not bring it back if someone has deleted it.
    Touch { mark: EditId },
    /// Makes a shape and locks it with a constraint of the same id, which nothing clashes with.
    Lock,
    /// Plays one role in a duel.
    Duel { duel: Duel, role: usize },
}

/// The ids of one test's shapes and constraints.
#[derive(Clone, Default)]
pub struct Names {
    /// What they all start with.
    pub prefix: String,
}

#[expect(missing_docs, reason = "the module's text names each of these")]
impl Names {
    pub fn counter(&self, run: Run) -> String {
        format!("{}c{run}", self.prefix)
    }

    pub fn mark(&self, (run, number): EditId) -> String {
        format!("{}m{run}_{number}", self.prefix)
    }

    pub fn lock(&self, (run, number): EditId) -> String {
        format!("{}l{run}_{number}", self.prefix)
    }

    pub fn chain(&self, chain: usize, member: usize) -> String {
        format!("{}k{chain}_{member}", self.prefix)
    }

    /// The id of both a duel's shape and the constraint that the same role defines.
    pub fn duel(&self, duel: Duel, role: usize) -> String {
        format!("{}d{}_{role}", self.prefix, duel.0)
    }

    /// The two numbers in a mark's id (for `letter` 'm') or a duel's (for 'd').
    pub fn numbers(&self, letter: char, id: &str) -> Option<(usize, usize)> {
        let (first, second) = id.strip_prefix(&self.prefix)?.strip_prefix(letter)?.split_once('_')?;
        Some((first.parse().ok()?, second.parse().ok()?))
    }

    /// The attributes that every read asks for, when `runs` runs have started.
    pub fn always_read(&self, runs: usize) -> Vec<String> {
        let mut attrs: Vec<_> = (0..runs).map(|run| self.counter(run) + ".x").collect();
        for chain in 0..CHAINS {
            attrs.push(self.chain(chain, 0) + ".y");
            attrs.extend((0..CHAIN_LENGTH).map(|member| self.chain(chain, member) + ".x"));
        }
        attrs
    }

    /// The request that makes `edit`.
    pub fn request(&self, run: Run, Edit { number, action }: Edit) -> Value {
        let mut edits = vec![create(&self.mark((run, number)), number as i64)];
        edits.push(match number {
            1 => create(&self.counter(run), 1),
            _ => set(&self.counter(run), "x", number as i64),
        });
        match action {
            Action::SetUp { duels } => {
                (0..CHAINS).for_each(|chain| self.set_up_chain(chain, &mut edits));
                edits.extend((0..duels).flat_map(|duel| Duel(duel).set_up(self)));
            }
            Action::Mark => {}
            Action::Drag { chain, member, token } => {
                edits.push(set(&self.chain(chain, member), "x", token + GAP * member as i64));
                edits.push(set(&self.chain(chain, 0), "y", token));
            }
            Action::Delete { mark } => edits.push(json!({"op": "delete", "shape": self.mark(mark)})),
            Action::Touch { mark } => edits.push(set(&self.mark(mark), "y", number as i64)),
            Action::Lock => {
                let id = self.lock((run, number));
                edits.extend([create(&id, 0), define(&id, format!("{id}.x := {GAP}"))]);
            }
            Action::Duel { duel, role } => edits.extend(duel.play(role, self)),
        }
        json!({"op": "batch", "edits": edits})
    }

    fn set_up_chain(&self, chain: usize, edits: &mut Vec<Value>) {
        edits.push(create(&self.chain(chain, 0), 0));
        for member in 1..CHAIN_LENGTH {
            let id = self.chain(chain, member);
            edits.extend([create(&id, 0), follow(&id, &id, &self.chain(chain, member - 1))]);
        }
    }
}

/// The marks that show whether a copy holds exactly the edits up to this one.
pub(crate) fn marks_around((run, latest): EditId) -> impl Iterator<Item = EditId> {
    (latest.saturating_sub(RECENT_MARKS) + 1..=latest + RECENT_MARKS).map(move |number| (run, number))
}

pub(crate) fn create(shape: &str, x: i64) -> Value {
    json!({"op": "create", "shape": shape, "kind": "box", "x": x})
}

pub(crate) fn set(shape: &str, attr: &str, value: i64) -> Value {
    json!({"op": "set", "values": {format!("{shape}.{attr}"): value}})
}

pub(crate) fn define(constraint: &str, eq: String) -> Value {
    json!({"op": "define", "constraint": constraint, "eq": eq})
}

pub(crate) fn follow(constraint: &str, follower: &str, leader: &str) -> Value {
    define(constraint, format!("{follower}.x = {leader}.x + {GAP}"))
}
