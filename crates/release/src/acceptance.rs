//! A layout with problems is released only if its maker accepts each of them by name.

use std::collections::BTreeSet;

use loft_piping::{Problem, ProblemKind};
use serde::{Deserialize, Serialize};

/// Records share a small register, so each lists no more than this. Its snapshot gives the whole list.
const MAX_RECORDED_BYTES: usize = 4 << 10;
const MAX_MESSAGE_CHARS: usize = 200;

/// A problem that a release was made with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// Its name.
    pub name: String,
    /// What was wrong, and by how much.
    pub message: String,
}

/// What a release records of some problems, or else those that `names` does not accept. A check's id is a name too.
pub fn accept(mut problems: Vec<Problem>, names: &BTreeSet<String>) -> Result<Vec<Accepted>, Vec<Problem>> {
    let is_accepted = |problem: &Problem| {
        names.contains(&problem.name())
            || problem.kind == ProblemKind::Check && names.contains(&problem.subject)
    };
    if !problems.iter().all(is_accepted) {
        problems.retain(|problem| !is_accepted(problem));
        return Err(problems);
    }
    let mut size_bytes = 0;
    let recorded = problems.iter().map(|problem| Accepted {
        name: problem.name(),
        message: format!("{:.MAX_MESSAGE_CHARS$}", problem.message),
    });
    let fits = |it: &Accepted| {
        size_bytes += it.name.len() + it.message.len();
        size_bytes <= MAX_RECORDED_BYTES
    };
    Ok(recorded.take_while(fits).collect())
}
