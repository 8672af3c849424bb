//! Telling which edits use `hypot`, which a program from before level 8 cannot read.

use super::lexer::{Kind, template_tokens};
use crate::{Edit, ImportStep, Op, Reason, Refusal, Request};

pub(super) const HYPOT: &str = "hypot";

fn takes_a_root(text: &str) -> bool {
    text.contains(HYPOT)
        && template_tokens(text).is_ok_and(|all| all.iter().any(|it| matches!(it.kind, Kind::Word(HYPOT))))
}

impl Request {
    /// Whether one of its formulas or checks uses `hypot`.
    pub fn takes_roots(&self) -> bool {
        match self {
            Self::Define { eq: text, .. } | Self::Check { rule: text, .. } => takes_a_root(text),
            Self::Batch(items) => items.iter().any(Self::takes_roots),
            Self::Import(ImportStep::Load(_, load)) => Edit::takes_roots(&load.rehearsed),
            _ => false,
        }
    }
}

impl Edit {
    /// Whether one of an encoded edit's formulas or checks uses `hypot`.
    pub fn takes_roots(encoded: &[u8]) -> bool {
        let has_one = |op: &Op| match op {
            Op::Template(template) | Op::Check { rule: template, .. } => takes_a_root(&template.text),
            _ => false,
        };
        Self::decode(encoded).is_ok_and(|edit| edit.ops.iter().any(has_one))
    }
}

impl Refusal {
    /// For an edit that uses `hypot` in a cluster that has not been raised to level 8.
    pub fn of_roots() -> Self {
        Self::new(Reason::Limit, "hypot cannot be used until `loft cluster upgrade` has finished")
    }
}
