//! Telling which edits use functions that a program from before level 8 cannot read.

use super::lexer::{Kind, Token, template_tokens};
use crate::{Edit, ImportStep, Op, Reason, Refusal, Request};

const NEW_FUNCTIONS: [&str; 4] = ["hypot", "sqrt", "round", "if"];

fn takes_a_root(text: &str) -> bool {
    let is_new = |token: &Token| matches!(token.kind, Kind::Word(it) if NEW_FUNCTIONS.contains(&it));
    NEW_FUNCTIONS.iter().any(|it| text.contains(it))
        && template_tokens(text).is_ok_and(|all| all.iter().any(is_new))
}

impl Request {
    /// Whether one of its formulas or checks uses such a function.
    pub fn takes_roots(&self) -> bool {
        match self {
            Self::Define { eq: text, .. }
            | Self::Restate { eq: text, .. }
            | Self::Check { rule: text, .. } => takes_a_root(text),
            Self::Batch(items) => items.iter().any(Self::takes_roots),
            Self::Import(ImportStep::Load(_, load)) => Edit::takes_roots(&load.rehearsed),
            _ => false,
        }
    }
}

impl Edit {
    /// Whether one of an encoded edit's formulas or checks uses such a function.
    pub fn takes_roots(encoded: &[u8]) -> bool {
        let has_one = |op: &Op| match op {
            Op::Template(template) | Op::Check { rule: template, .. } => takes_a_root(&template.text),
            _ => false,
        };
        Self::decode(encoded).is_ok_and(|edit| edit.ops.iter().any(has_one))
    }
}

impl Refusal {
    /// For an edit that uses one in a cluster that has not been raised to level 8.
    pub fn of_roots() -> Self {
        Self::new(
            Reason::Limit,
            "hypot, sqrt, round and if cannot be used until `loft cluster upgrade` has finished",
        )
    }
}
