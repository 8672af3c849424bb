//! Multi-way dataflow constraints whose solution is a function of priorities alone.
//!
//! Attributes carry writes, keeps and pins, and constraints carry the priority of their definition. Each is a
//! *wish*. [`reference`] states in plain form which wishes are granted and what every value then is.
//! [`Solver`] gives the same answer incrementally, whatever order the wishes arrive in.
//!
//! ```
//! use loft_solver::{Priority, Relation, Solver};
//!
//! let at = |time| Priority::new(time, 1, 0);
//! let mut solver = Solver::default();
//! let a = solver.add_attributes(0, at(1), &[(100, false)]);
//! let b = solver.add_attributes(1, at(2), &[(0, false)]);
//!
//! // b = a + 50, and either may be computed.
//! let offset = solver.add_relation(Relation::linear(vec![1, -1], 2, 0, 1));
//! let link = solver.add_constraint(at(3), offset, 50, &[b, a]);
//! solver.activate(link).unwrap();
//! solver.solve();
//! assert_eq!(solver.value(b), 150);
//!
//! // A newer write turns the constraint round.
//! solver.write(b, 1_000, at(4));
//! solver.solve();
//! assert_eq!(solver.value(a), 950);
//! ```
//!
//! The incremental solver has three layers, each unaware of the next:
//!
//! | layer | modules | answers |
//! |---|---|---|
//! | structure | `graph`, `walk`, `groups`, `parts`, `blame` | does this constraint fit, and why not? |
//! | plan | `claim`, `tree`, `plan`, `risen`, `upstream`, `wide`, `turn`, `bodies`, `reshape` | which attribute does each constraint compute? |
//! | values | `propagate`, `roles`, `prepare`, `strain`, `evaluate`, `lines`, `typing`, `captions` | what is each attribute's value? |
//!
//! Under them, `pile`, `slab`, `runs`, `sparse`, `stamps`, `cells`, `columns` and `lists` keep all this small. `together` builds all
//! three at once, `abandon` gives up whole groups at once, and `recovery` builds them again after a panic.

mod abandon;
mod anticipate;
#[cfg(test)]
mod arithmetic_tests;
mod attributes;
mod batches;
mod blame;
mod bodies;
mod captions;
mod cells;
mod claim;
mod columns;
mod constraints;
#[cfg(test)]
mod effort_tests;
mod evaluate;
mod flow;
mod fraction;
mod graph;
mod groups;
pub mod image;
mod index;
mod lines;
mod lists;
mod log;
mod number;
mod parts;
mod pile;
mod pins;
mod plan;
mod prepare;
mod priority;
mod propagate;
mod recovery;
pub mod reference;
mod relation;
mod reorder;
mod reshape;
mod risen;
mod roles;
mod runs;
mod self_check;
mod slab;
mod sparse;
mod stamps;
mod strain;
mod strings;
mod text_bytes;
mod together;
mod tree;
mod tuning;
mod turn;
mod typing;
mod upstream;
mod walk;
#[cfg(test)]
mod walk_tests;
mod wide;

pub use abandon::Ties;
pub use anticipate::ask;
pub use attributes::{Attr, Keep};
pub use batches::{in_batches, try_in_batches};
pub use blame::{Bond, Clash, ClashKind, Naming};
pub use columns::{BLOCK_SLOTS, Column, Columns, Entry, places};
pub use constraints::{Con, Misfit, RelationId};
pub use flow::Flow;
pub use fraction::Fraction;
pub use index::Index;
pub use log::{Changes, Mover};
pub use number::{ABSENT, ERROR, MAX_LENGTH, MAX_RAW, MAX_TEXT_BYTES, format_mm, in_range};
pub use pile::MAX_HANDLES;
pub use pins::{Hold, Holds, Pin, Tier};
pub use priority::{Priority, Rank};
pub use recovery::recovers_from_panic;
pub use relation::{Relation, Step, run_exactly};
pub use slab::{NONE, Slab};
pub use sparse::ByCell;
pub use stamps::{MAX_STAMPS, Stamp, Stamps};
pub use strings::{Arena, Texts, neighbourly_hash};
pub use together::Island;
pub use tuning::Tuning;
pub use wide::CellWrite;

/// Attributes, constraints and their solution.
///
/// Change anything in any order, call [`Solver::solve`] once, and then read.
#[derive(Clone, Default)]
pub struct Solver {
    relations: Slab<Option<Relation>>,
    graph: graph::Graph,
    groups: groups::Groups,
    newest: risen::Newest,
    bodies: bodies::Bodies,
    agenda: propagate::Agenda,
    /// Attributes that have changed since the last solve.
    changed: usize,
    effort: u64,
    wish_bytes: usize,
    /// What computed texts add to that.
    computed_bytes: usize,
    /// How often it has gone on after a panic.
    recoveries: usize,
    /// The strings that text values stand for.
    pub texts: Texts,
}

crate::in_pieces! {
    Solver: graph; relations, groups, newest, bodies, agenda, changed, effort, wish_bytes, computed_bytes,
    recoveries, texts
}
