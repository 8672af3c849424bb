//! What the checker found. Every problem is counted, and the first few of each kind are listed.

use std::fmt;

use serde::Serialize;

const LISTED_PER_KIND: usize = 20;

/// A kind of problem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A constraint does not hold, or a value is an error.
    Violated,
    /// A check does not hold.
    Broken,
    /// A constraint or a check names a shape that the file lacks.
    Dangling,
    /// Two shapes, two constraints or two checks have one id.
    Duplicate,
    /// Two constraints compute one attribute.
    Conflict,
    /// A group is not a tree, or depends on itself.
    Cycle,
    /// A line, value or equation does not follow the format.
    Malformed,
}

impl Kind {
    pub(crate) fn because(self, message: impl Into<String>) -> Flaw {
        Flaw { kind: self, message: message.into() }
    }
}

/// A problem that does not know its place in the file yet.
pub(crate) struct Flaw {
    kind: Kind,
    message: String,
}

/// One problem and its place.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// Its kind.
    pub kind: Kind,
    /// The line of the file, from 1.
    pub line: usize,
    /// The shape, constraint, check or attribute, where known.
    pub id: String,
    /// The cause, in words.
    pub message: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.id.as_str() {
            "" => write!(f, "{}", self.message),
            id => write!(f, "{id}: {}", self.message),
        }
    }
}

/// The result of a check.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether there is no problem at all.
    pub ok: bool,
    /// Shapes in the file.
    pub shapes: usize,
    /// Constraints in the file.
    pub constraints: usize,
    /// Constraints with no `computes`, which cannot be checked for conflicts. An export has none.
    pub without_computes: usize,
    /// The count of [`Kind::Violated`].
    pub violated: usize,
    /// Checks in the file.
    pub checks: usize,
    /// The count of [`Kind::Broken`].
    pub broken: usize,
    /// The count of [`Kind::Dangling`].
    pub dangling: usize,
    /// The count of [`Kind::Duplicate`].
    pub duplicates: usize,
    /// The count of [`Kind::Conflict`].
    pub conflicts: usize,
    /// The count of [`Kind::Cycle`].
    pub cycles: usize,
    /// The count of [`Kind::Malformed`].
    pub malformed: usize,
    /// The first problems of each kind.
    pub problems: Vec<Problem>,
}

impl Report {
    pub(crate) fn new() -> Self {
        Self { ok: true, ..Self::default() }
    }

    pub(crate) fn add(&mut self, line: usize, id: &str, Flaw { kind, message }: Flaw) {
        self.ok = false;
        let count = match kind {
            Kind::Violated => &mut self.violated,
            Kind::Broken => &mut self.broken,
            Kind::Dangling => &mut self.dangling,
            Kind::Duplicate => &mut self.duplicates,
            Kind::Conflict => &mut self.conflicts,
            Kind::Cycle => &mut self.cycles,
            Kind::Malformed => &mut self.malformed,
        };
        *count += 1;
        if *count <= LISTED_PER_KIND {
            self.problems.push(Problem { kind, line, id: id.to_owned(), message });
        }
    }
}
