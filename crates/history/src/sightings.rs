//! What later edits say that they had seen of earlier writes.
//!
//! Edits now name each write that they displace. Those of release 0.3.0 gave only its time and a tag, and the history
//! of earlier releases recorded nothing.

use loft_layout::{Field, Priority};

use crate::frame::Written;
use crate::query::{Override, under};
use crate::rows::{Fact, Key, Legacy, Row};

/// The next write of an attribute, or its shape's deletion.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Displacer {
    pub at: Priority,
    /// Whether its edit has a list of names.
    pub has_names: bool,
}

pub(crate) struct Sightings {
    /// In order.
    pub rows: Vec<Row>,
    pub legacy: Legacy,
    pub thinned_us: Option<u64>,
}

impl Sightings {
    /// The runs of ops in a write's edit that were named up to a time, or brought back at any.
    fn runs(&self, write: Priority, until_us: u64) -> impl Iterator<Item = std::ops::RangeInclusive<u32>> {
        under(&self.rows, Key::Seen(write.time())).filter_map(move |row| match row.fact {
            Fact::NamedRun { writer, first, last, restores } if writer == write.writer_number() => {
                (restores || row.at.time() <= until_us).then_some(first..=last)
            }
            _ => None,
        })
    }

    fn tags(&self, write: Priority) -> impl Iterator<Item = (Priority, u8)> {
        let rows = under(&self.rows, Key::Seen(write.time()));
        rows.filter_map(|row| if let Fact::Saw(tag) = row.fact { Some((row.at, tag)) } else { None })
    }

    /// Whether an edit up to a time says that it has displaced a write.
    pub fn includes(&self, write: Priority, until_us: u64) -> bool {
        self.runs(write, until_us).any(|run| run.contains(&write.part()))
            || self.tags(write).any(|it| it.0.time() <= until_us && is_tag_of(it.1, write))
    }

    /// The same for one of a row's writes, which its own edit may have named.
    pub fn has_named(&self, row: Priority, written: &Written, until_us: u64) -> bool {
        written.is_named || self.includes(written.priority(row), until_us)
    }

    /// How a write whose row does not say which op it was has been overridden, if it has.
    pub fn overriding(
        &self,
        write: Priority,
        field: &Field,
        by: Displacer,
        is_alone: bool,
    ) -> Option<Override> {
        // Thinning may have left a later frame in place of the one that says so.
        let is_theirs =
            |at: Priority| at.writer_number() == by.at.writer_number() && at.time() <= by.at.time();
        let part = |op| write.with_part(op * Priority::PARTS_PER_OP);
        let is_seen = self.runs(write, by.at.time()).next().is_some()
            || self.tags(write).any(|(at, tag)| is_theirs(at) && (0..8).any(|op| is_tag_of(tag, part(op))));
        // It may also have moved this value here from the frame that was seen.
        let is_merged = !is_alone && Some(write.time()) <= self.thinned_us;
        // Nobody names a write that is no source, and its own edit did not.
        let may_be_seen = is_merged || by.has_names || by.at.time() <= self.legacy.until_us;
        (!is_seen).then(|| Override { field: field.clone(), by: by.at, may_be_seen })
    }
}

/// Whether the tag of an [`Op::Saw`](loft_layout::Op::Saw) that points to a write's time means that write. It has seven
/// bits of the writer, either as they are or mixed with three of the op's number.
fn is_tag_of(tag: u8, write: Priority) -> bool {
    let of_edit = (write.writer_number() as u8) << 1;
    let of_op = of_edit ^ (0x80 | ((write.part() / Priority::PARTS_PER_OP % 8) as u8) << 4);
    [of_edit, of_op].contains(&(tag & !1))
}
