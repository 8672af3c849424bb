//! The `as_exported` cell of a row, which says what its other cells held when the list was exported.
//!
//! It is a short hash of each, so an import needs no history to tell a cell that its user changed from one that a
//! colleague has changed since. Each hash covers the row's id, so a stamp that lands in another row matches nothing.

use std::fmt;

/// The column's heading.
pub const STAMP: &str = "as_exported";
/// What has a mark, in order. The last stands for all the columns that an import cannot change.
pub const MARKED: [&str; 5] = ["system", "label", "part", "bore", "rest"];
/// What a list has in place of a NUL, which is a sign of a wrong encoding.
pub const NUL: &str = "␀";
/// It keeps a spreadsheet from taking the cell for a number.
const PREFIX: char = 'L';

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(u32);

impl Mark {
    /// Spaces at the ends, and the form of line breaks, do not count: spreadsheets change them.
    pub fn of(id: &str, cell: &str) -> Mark {
        let [id, cell] = [id, cell].map(|text| text.trim().replace('\0', NUL));
        let text = [&*id, "\0", &cell].concat().replace("\r\n", "\n").replace('\r', "\n");
        Mark(u32::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes")))
    }
}

#[derive(Clone, Copy)]
pub struct Stamp(pub [Mark; MARKED.len()]);

impl Stamp {
    pub fn parse(cell: &str) -> Option<Stamp> {
        let digits = cell.strip_prefix(PREFIX).filter(|digits| digits.len() == 8 * MARKED.len())?;
        let mut marks = [Mark(0); MARKED.len()];
        for (index, mark) in marks.iter_mut().enumerate() {
            mark.0 = u32::from_str_radix(digits.get(8 * index..8 * index + 8)?, 16).ok()?;
        }
        Some(Stamp(marks))
    }

    pub fn mark(&self, field: &str) -> Mark {
        self.0[MARKED.iter().position(|&marked| marked == field).expect("a list has no other field")]
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}")?;
        self.0.iter().try_for_each(|mark| write!(formatter, "{:08x}", mark.0))
    }
}
