//! Equations: from text to a [`Template`] that many constraints share, and from that to the solver's relation.

mod as_typed;
mod compile;
mod formula;
mod lengths;
mod lexer;
mod limits;
mod linear;
mod normal;
mod parser;
mod relation_key;
mod roots;
mod rule;
mod shift;
mod skeleton;
mod template;
mod turn;
mod typed;

pub use as_typed::{AsTyped, Kept, Mention, Sense, linear_terms};
pub(crate) use compile::compile;
pub use compile::{Form, check_term_count};
pub use lengths::replacing_lengths;
pub use lexer::{attribute_name, split_attribute};
pub use limits::{Limit, limited, limits_in};
pub use normal::{NormalForm, adds_constant};
pub use relation_key::RelationKey;
pub use roots::with_finer_roots;
pub(crate) use roots::with_roots_as_typed;
pub use rule::Outcome;
pub(crate) use rule::Rule;
pub use shift::shift_equation;
pub use skeleton::{Filling, strip_equation};
pub(crate) use template::slot_of;
pub use template::{Slotted, Statement, Template};
pub use turn::{Successor, turn_equation};
pub use typed::plain_equation;

/// The longest equation.
pub const MAX_EQUATION_BYTES: usize = 65_536;
/// The deepest nesting of brackets and signs in an equation, and of batches in an edit.
pub const MAX_NESTING: usize = 64;
