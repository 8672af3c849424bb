//! Snapshots: a layout's state in one canonical encoding, so that copies with equal state give equal bytes.
//!
//! The envelope starts with `LOFT`, and its header is the bookkeeping. The first columns are the counts, the keep
//! slots and the checks. Then come the shapes, and then the constraints, in order of identity, in **sections** that
//! are each written and read without the others. Solved values are not stored: loading solves.

mod by_row;
mod filling;
pub(crate) mod further;
mod load;
mod loader;
#[cfg(test)]
mod oversized;
#[cfg(test)]
mod tests;
mod unposted;
mod write;

use serde::{Deserialize, Serialize};

pub use self::unposted::without_posts;
use crate::columns::Column;
use crate::writers::Progress;
use crate::{Id, Layout, Priority, Rejection, Writer};

/// The newest format of snapshots and checkpoints that this release writes.
pub const SNAPSHOT_VERSION: u8 = 6;
const MAGIC: &[u8] = b"LOFT";

/// Every section but the last has so many.
pub(crate) const SECTION_SHAPES: usize = 1 << 14;
pub(crate) const SECTION_CONSTRAINTS: usize = 1 << 16;

/// What differs between copies that show the same layout, or may, and so stays out of the digest.
#[derive(Serialize, Deserialize)]
struct Bookkeeping {
    latest_time: u64,
    writers: Vec<(Writer, Progress)>,
    rejections: Vec<Rejection>,
}

/// What to make room for, or to refuse at once. The unjudged definitions, freezes, posts and reserve follow it in its column.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counts {
    shapes: usize,
    further: usize,
    constraints: usize,
    terms: usize,
    /// The terms that are further attributes.
    further_terms: usize,
}

const COUNTS: usize = 0;
const SLOTS: usize = 1;
/// How many columns come before those of the checks.
const FIRST_COLUMNS: usize = 2;

/// The columns of a section of shapes.
#[derive(Clone, Copy)]
enum OfShapes {
    Ids,
    Kinds,
    /// For each shape, the set of its standard attributes that have been written since it was made.
    Rewritten,
    Priorities,
    Labels,
    Parts,
    Texts,
    /// The first of five: one for each place among the standard numbers.
    Numbers,
    /// The first of those of the [further] attributes.
    Further = Self::Numbers as isize + 5,
    Names = Self::Further as isize + further::COLUMNS as isize,
}

/// The columns of a section of constraints.
#[derive(Clone, Copy)]
enum OfConstraints {
    Ids,
    Templates,
    Shapes,
    Gaps,
    Names,
}

const SHAPE_COLUMNS: usize = OfShapes::Names as usize + 1;
const CONSTRAINT_COLUMNS: usize = OfConstraints::Names as usize + 1;

/// The priority that a shape's standard attribute is made with.
#[inline]
pub(crate) fn created_at(shape: Id, index: usize) -> Priority {
    shape.with_part(shape.part() + index as u32)
}

impl Layout {
    /// The whole state, for a copy to [`load`](Layout::load). Retired writers are left out.
    pub fn snapshot(&self) -> Vec<u8> {
        self.pack(|progress| !progress.retired, &[])
    }

    /// The whole state, for a server to load.
    pub fn checkpoint(&self) -> Vec<u8> {
        self.pack(|_| true, &[])
    }

    /// A snapshot that also lists some of the identities that have been removed. That list is not canonical.
    pub fn live_snapshot(&self) -> Vec<u8> {
        self.pack(|progress| !progress.retired, &self.removed.listed())
    }

    /// A checkpoint with that list, and with a last column for the [heirs](crate::replacements) that it knows of, if it does.
    pub fn live_checkpoint(&self) -> Vec<u8> {
        let mut whole = Column::default();
        whole.bytes = self.pack(|_| true, &self.removed.listed());
        if !self.heirs.is_empty() {
            let mut heirs = Column::default();
            heirs.put(&self.heirs);
            whole.put(&crate::envelope::pack(&heirs));
        }
        whole.bytes
    }
}
