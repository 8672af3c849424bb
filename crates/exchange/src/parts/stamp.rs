//! The `as_exported` cell of a row, which says what its other cells held when the list was exported.
//!
//! It is a short hash of each, so an import needs no history to tell a cell that its user changed from one that a
//! colleague has changed since. Each hash covers the row's id, so a stamp that lands in another row matches nothing.
//! Further attributes follow, each with a hash of its name, unless they are empty. Last comes the shape's origin,
//! since an id can pass to another shape.

use std::fmt;

use loft_layout::{Id, Layout, parse_identity};

/// The column's heading.
pub const STAMP: &str = "as_exported";
/// What has a mark, in order. The last stands for all the columns that an import cannot change.
pub const MARKED: [&str; 5] = ["system", "label", "part", "bore", REST];
/// The first of those columns. No attribute has this name.
pub const REST: &str = "kind";
/// What a list has in place of a NUL, which is a sign of a wrong encoding.
pub const NUL: &str = "␀";
/// It keeps a spreadsheet from taking the cell for a number.
const PREFIX: char = 'L';
/// It comes before each further attribute.
const FURTHER: char = 'x';
const ARRIVAL: char = '~';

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

/// Six digits that stand for an attribute's name.
fn key(name: &str) -> u32 {
    u32::from_le_bytes(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("32 bytes")) >> 8
}

#[derive(Clone)]
pub struct Stamp {
    marks: [Mark; MARKED.len()],
    further: Vec<(u32, Mark)>,
    /// With its own mark. A layout file's shapes have none that lasts.
    origin: Option<(Id, Mark)>,
    /// The shape's own identity, if its origin is an edit of another layout.
    arrival: Option<Id>,
}

impl Stamp {
    pub fn new(id: &str, marks: [Mark; MARKED.len()], origin: Option<Id>, arrival: Option<Id>) -> Stamp {
        Stamp {
            marks,
            further: Vec::new(),
            arrival: origin.and(arrival),
            origin: origin.map(|origin| (origin, Mark::of(id, &format!("{origin:?}")))),
        }
    }

    pub fn add(&mut self, id: &str, name: &str, cell: &str) {
        self.further.extend((!cell.is_empty()).then(|| (key(name), Mark::of(id, cell))));
    }

    pub fn parse(cell: &str) -> Option<Stamp> {
        let (cell, arrival) = match cell.split_once(ARRIVAL) {
            Some((cell, arrival)) => (cell, Some(parse_identity(arrival)?)),
            None => (cell, None),
        };
        let (digits, mut origin) = cell.strip_prefix(PREFIX)?.split_at_checked(8 * MARKED.len())?;
        let mark = |digits: Option<&str>| u32::from_str_radix(digits?, 16).ok().map(Mark);
        let mut marks = [Mark(0); MARKED.len()];
        for (index, it) in marks.iter_mut().enumerate() {
            *it = mark(digits.get(8 * index..8 * index + 8))?;
        }
        let mut further = Vec::new();
        while let Some(rest) = origin.strip_prefix(FURTHER) {
            further.push((mark(rest.get(..6))?.0, mark(rest.get(6..14))?));
            origin = &rest[14..];
        }
        let origin = match origin {
            "" => None,
            _ => Some((parse_identity(origin.get(8..)?.strip_prefix('_')?)?, mark(origin.get(..8))?)),
        };
        Some(Stamp { marks, further, origin, arrival })
    }

    /// The origin of the shape that was exported under this id, if a layout has ever had that.
    pub fn origin_in(&self, layout: &Layout, id: &str) -> Option<Id> {
        let (origin, mark) = self
            .origin
            .filter(|it| layout.has_seen(it.0) || self.arrival.is_some_and(|it| layout.has_seen(it)))?;
        (mark == Mark::of(id, &format!("{origin:?}"))).then_some(origin)
    }

    /// What an attribute of the shape that was exported under this id held.
    pub fn mark(&self, id: &str, field: &str) -> Mark {
        if let Some(index) = MARKED.iter().position(|&marked| marked == field) {
            return self.marks[index];
        }
        let key = key(field);
        self.further.iter().find(|it| it.0 == key).map_or_else(|| Mark::of(id, ""), |it| it.1)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}")?;
        self.marks.iter().try_for_each(|mark| write!(formatter, "{:08x}", mark.0))?;
        self.further
            .iter()
            .try_for_each(|(key, mark)| write!(formatter, "{FURTHER}{key:06x}{:08x}", mark.0))?;
        self.origin.iter().try_for_each(|(origin, mark)| write!(formatter, "{:08x}_{origin:?}", mark.0))?;
        self.arrival.iter().try_for_each(|arrival| write!(formatter, "{ARRIVAL}{arrival:?}"))
    }
}

/// A line of an exported list, less any origin. The rest is the same from every layout with the same shapes and values.
pub fn without_origin(line: &[u8]) -> &[u8] {
    let start = line.iter().rposition(|&byte| byte == b',').map_or(0, |at| at + 1);
    let stamp = str::from_utf8(&line[start..]).ok().and_then(Stamp::parse);
    stamp.map_or(line, |stamp| {
        &line[..start + Stamp { origin: None, arrival: None, ..stamp }.to_string().len()]
    })
}
