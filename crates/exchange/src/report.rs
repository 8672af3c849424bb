//! What an import did, and what it could not carry over. Its notes do not grow with the file.

use std::fmt::{self, Display};
use std::sync::Arc;

use loft_formats::{FormatError, Lack};
use serde::Serialize;

use crate::CellName;

const MOST_EXAMPLES: usize = 8;
const MOST_EXAMPLE_CHARS: usize = 100;

/// What an import did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// Shapes created.
    pub shapes: usize,
    /// Constraints defined.
    pub constraints: usize,
    /// Checks added.
    pub checks: usize,
    /// Constraints that did not hold when their turn came, and so moved their follower.
    pub moved: usize,
    /// Attributes that the file gave as `null`, the error value.
    pub errors: usize,
    /// How many of its pipes' ends and fittings are joined to nothing, and were not declared open in the file.
    pub free: usize,
    /// The declaration that each of those lacks, such as `P1.end_open`.
    pub free_ends: Vec<String>,
    /// Whether the import declares them open. If not, each is a problem.
    pub declared: bool,
    /// For a part list, how many values it changed.
    pub updated: Option<usize>,
    /// Each of those.
    pub changes: Vec<Change>,
    /// How many of its changes are not made, since the same values have changed since its export or preview.
    pub clashed: usize,
    /// Each of those.
    pub clashes: Vec<Change>,
    /// The other cells that differ from the layout and are not written, unless their user [takes](crate::Choices) them.
    pub offers: Vec<Offer>,
    /// For a specification, how many rows it has, and how many it adds, changes or deletes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<[usize; 2]>,
    /// Two corners of what encloses the new shapes, in whole millimetres.
    pub bounds: Option<[[i64; 2]; 2]>,
    /// The fittings that the file of a part lacks. A note tells of them.
    #[serde(skip)]
    pub lacks: Vec<Lack>,
    /// Whatever else its user should know.
    pub notes: Vec<Note>,
}

/// A value that a part list would change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Change {
    /// Its full name.
    pub attribute: String,
    /// The list's line.
    pub line: usize,
    /// What to take or leave it by.
    pub cell: CellName,
    /// What the layout has.
    pub from: String,
    /// What the list has.
    pub to: String,
}

/// A change that is made only if its user says so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Offer {
    /// The change.
    #[serde(flatten)]
    pub change: Change,
    /// Why it is held back.
    pub doubt: &'static str,
}

impl Change {
    fn hash(&self) -> [u8; 16] {
        let hash = blake3::hash(&serde_json::to_vec(self).expect("it is plain data"));
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }
}

/// The changes that a preview has shown, as sorted hashes.
#[derive(Clone, Debug)]
pub struct Shown(Arc<[[u8; 16]]>);

impl Shown {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn has(&self, change: &Change) -> bool {
        self.0.binary_search(&change.hash()).is_ok()
    }
}

/// One thing that happened, any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Note {
    /// What happened.
    pub text: &'static str,
    /// How often.
    pub count: usize,
    /// The first few places or names.
    pub examples: Vec<String>,
}

impl Report {
    /// How many shapes, constraints and checks it makes, and values it updates.
    pub fn parts(&self) -> usize {
        self.shapes + self.constraints + self.checks + self.updated.or(self.rows.map(|it| it[1])).unwrap_or(0)
    }

    pub(crate) fn note(&mut self, text: &'static str, example: impl Display) {
        let known = self.notes.iter().position(|note| note.text == text);
        if known.is_none() {
            self.notes.push(Note { text, count: 0, examples: Vec::new() });
        }
        let index = known.unwrap_or(self.notes.len() - 1);
        let note = &mut self.notes[index];
        note.count += 1;
        if note.examples.len() < MOST_EXAMPLES {
            let example = shown(&example.to_string());
            if !note.examples.contains(&example) {
                note.examples.push(example);
            }
        }
    }

    /// A hash of a part list's changes. It differs if anyone has changed one of those values.
    pub fn fingerprint(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        serde_json::to_writer(&mut hasher, &self.changes).expect("they are plain data");
        hasher.finalize().to_hex()[..32].into()
    }

    /// A part list's changes, to [hold a later import to](crate::Incoming::within).
    pub fn shown(&self) -> Shown {
        let mut hashes = Vec::from_iter(self.changes.iter().map(Change::hash));
        hashes.sort_unstable();
        Shown(hashes.into())
    }

    /// Refuses changes that are not the ones that their user was shown.
    pub fn expect(&self, fingerprint: Option<&str>) -> Result<(), FormatError> {
        let cause = "someone has changed these values since they were shown. Nothing was imported: look at them again";
        if fingerprint.is_none_or(|it| it == self.fingerprint()) {
            Ok(())
        } else {
            Err(FormatError::new(cause))
        }
    }

    /// The counts, in one line.
    pub fn summary(&self) -> String {
        let Report { shapes, constraints, moved, errors, .. } = self;
        let line = match self.updated {
            _ if let Some([rows, changed]) = self.rows => {
                format!("rows in the specification: {rows}; added, changed or deleted: {changed}")
            }
            Some(1) => "updated 1 value".into(),
            Some(updated) => format!("updated {updated} values"),
            None => format!(
                "imported {shapes} shapes and {constraints} constraints; {moved} moved their follower"
            ),
        };
        let line = match self.checks {
            0 => line,
            1 => format!("{line}; added 1 check"),
            checks => format!("{line}; added {checks} checks"),
        };
        let line = if self.declared { format!("{line}; declared {} open", self.free) } else { line };
        if *errors == 0 {
            line
        } else {
            format!("{line}; {errors} values were null, which stands for an error")
        }
    }
}

impl Display for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let more =
            if self.examples.len() == MOST_EXAMPLES && self.count > MOST_EXAMPLES { ", …" } else { "" };
        write!(formatter, "{} ({}): {}{more}", self.text, self.count, self.examples.join(", "))
    }
}

/// A file's text as part of a message: short, and with nothing that a terminal would act on.
pub(crate) fn shown(text: &str) -> String {
    text.chars().take(MOST_EXAMPLE_CHARS).map(|char| if char.is_control() { ' ' } else { char }).collect()
}
