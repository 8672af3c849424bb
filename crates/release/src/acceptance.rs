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

/// Whether some names accept a problem. A check's id is a name too.
pub fn is_accepted(problem: &Problem, names: &BTreeSet<String>) -> bool {
    names.contains(&problem.name()) || problem.kind == ProblemKind::Check && names.contains(&problem.subject)
}

/// What a release records of some problems, or else those that `names` does not accept.
pub fn accept(mut problems: Vec<Problem>, names: &BTreeSet<String>) -> Result<Vec<Accepted>, Vec<Problem>> {
    if !problems.iter().all(|it| is_accepted(it, names)) {
        problems.retain(|it| !is_accepted(it, names));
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
