//! Snapshots and digests. Both come from one canonical encoding, so copies with equal state give equal bytes.
//!
//! A snapshot is the bookkeeping and the columns, in an envelope that starts with `LOFT`.
//! Solved values are not stored: loading solves. A digest covers the columns and the solved values.

mod load;
#[cfg(test)]
mod oversized;

use serde::{Deserialize, Serialize};

use crate::columns::{Column, Dictionary};
use crate::unwritten::{FIRST_WRITTEN, UNWRITTEN};
use crate::writers::Progress;
use crate::{Field, Id, Layout, Priority, Rejection, Writer};

/// The newest format of snapshots and checkpoints that this release writes.
pub const SNAPSHOT_VERSION: u8 = 5;
const MAGIC: &[u8] = b"LOFT";

/// What differs between copies that show the same layout, or may, and so stays out of the digest.
#[derive(Serialize, Deserialize)]
struct Bookkeeping {
    latest_time: u64,
    writers: Vec<(Writer, Progress)>,
    rejections: Vec<Rejection>,
}

/// The columns, in stored order.
#[derive(Clone, Copy)]
enum Col {
    Counts,
    Ids,
    Names,
    Kinds,
    Fields,
    /// For each attribute, the flags below.
    Flags,
    Priorities,
    Slots,
    Templates,
    Shapes,
    Gaps,
    /// The first of the value columns: one for each place among a shape's attributes, the last taking all the rest.
    Values,
}

const VALUE_COLUMNS: usize = 10;
const COLUMNS: usize = Col::Values as usize + 2 * VALUE_COLUMNS;

/// The attribute has been written since its shape was made.
const REWRITTEN: u8 = 1;
const HAS_SLOT: u8 = 2;

fn value_column(index: usize, text: bool) -> usize {
    Col::Values as usize + 2 * index.min(VALUE_COLUMNS - 1) + usize::from(text)
}

fn created_at(shape: Id, index: usize) -> Priority {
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

    /// A snapshot that also lists the newest identities that have been removed. That list is not canonical.
    pub fn live_snapshot(&self) -> Vec<u8> {
        self.pack(|progress| !progress.retired, &self.removed.listed())
    }

    /// A checkpoint with that list.
    pub fn live_checkpoint(&self) -> Vec<u8> {
        self.pack(|_| true, &self.removed.listed())
    }

    /// A BLAKE3 hash of the shapes, writes, keeps, constraints, pending definitions, checks and solved values.
    pub fn digest(&self) -> [u8; 32] {
        let shapes = self.shapes.in_order();
        let mut solved = Column::default();
        for (field, attr) in shapes.iter().flat_map(|&shape| self.attrs(shape)) {
            let raw = self.solver.value(attr);
            if field.is_text() { self.put_text(&mut solved, raw) } else { solved.put_near(raw) }
        }
        let mut hasher = blake3::Hasher::new();
        // A layout with no checks has the digest that it had in version 1.
        let checks = (self.checks.len() > 0).then(|| self.check_columns(|_| true));
        for column in self.columns(&shapes).iter().chain([&solved]).chain(checks.iter().flatten()) {
            hasher.update(&(column.bytes.len() as u64).to_le_bytes()).update(&column.bytes);
        }
        hasher.finalize().into()
    }

    fn pack(&self, listed: impl Fn(&Progress) -> bool, removed: &[Id]) -> Vec<u8> {
        let mut writers: Vec<_> =
            self.writers.iter().filter(|entry| listed(entry.1)).map(|(&w, &p)| (w, p)).collect();
        writers.sort_unstable();
        let rejections = self.rejections.values().cloned().collect();
        let bookkeeping = Bookkeeping { latest_time: self.latest_time, writers, rejections };
        let columns = self.columns(&self.shapes.in_order()).into_iter().chain(self.check_columns(|_| true));
        crate::envelope::seal(MAGIC, &bookkeeping, columns, removed)
    }

    #[inline]
    fn put_text(&self, column: &mut Column, raw: i64) {
        let text = self.solver.texts.get(raw);
        column.put_unsigned(text.is_some().into());
        text.into_iter().for_each(|text| column.put_str(text));
    }

    fn columns(&self, shapes: &[u32]) -> [Column; COLUMNS] {
        let mut out: [Column; COLUMNS] = std::array::from_fn(|_| Column::default());
        let constraints = self.constraints_in_order();
        let (mut writers, mut kinds, mut fields) = (Dictionary::new(), Dictionary::new(), Dictionary::new());
        out[Col::Counts as usize].put(&(shapes.len(), constraints.len(), &self.unjudged));

        // Texts are looked up afterwards, all together, so that they stay in the cache.
        let mut texts: [Vec<i64>; VALUE_COLUMNS] = Default::default();
        let mut position = vec![0; shapes.iter().max().map_or(0, |&slot| slot as usize + 1)];
        for (place, &shape) in shapes.iter().enumerate() {
            position[shape as usize] = place as i64;
            let (id, kind) = (self.shapes.id(shape), self.shapes.kind(shape));
            out[Col::Ids as usize].put_priority(id, &mut writers);
            out[Col::Names as usize].put_str(self.shapes.given_name(shape));
            kinds.put(&mut out[Col::Kinds as usize], kind, kind);
            let standard = Field::standard(kind).len();
            out[Col::Fields as usize].put_unsigned((self.attrs(shape).count() - standard) as u64);
            for (index, (field, attr)) in self.attrs(shape).enumerate() {
                if index >= standard {
                    fields.put(&mut out[Col::Fields as usize], field, field);
                }
                let ((raw, priority), slot) = (self.solver.written(attr), self.slot(attr));
                if field.is_text() {
                    texts[index.min(VALUE_COLUMNS - 1)].push(raw);
                } else {
                    out[value_column(index, false)].put_near(raw);
                }
                let rewritten = index >= standard || priority != created_at(id, index);
                let flags = u8::from(rewritten) * REWRITTEN + u8::from(slot.is_some()) * HAS_SLOT;
                out[Col::Flags as usize].put_unsigned(flags.into());
                if rewritten {
                    let priority = if priority < FIRST_WRITTEN { UNWRITTEN } else { priority };
                    out[Col::Priorities as usize].put_priority(priority, &mut writers);
                }
                slot.into_iter().for_each(|slot| out[Col::Slots as usize].put(&slot));
            }
        }
        for (index, raws) in texts.into_iter().enumerate() {
            raws.into_iter().for_each(|raw| self.put_text(&mut out[value_column(index, true)], raw));
        }

        let mut templates = Dictionary::new();
        for con in constraints {
            let (relation, gap) = self.solver.equation(con);
            out[Col::Ids as usize].put_priority(self.solver.priority(con), &mut writers);
            out[Col::Names as usize].put_str(self.constraints.given_name(con.0));
            templates.put(&mut out[Col::Templates as usize], relation, &**self.forms.template(relation));
            self.shapes_of(con)
                .for_each(|shape| out[Col::Shapes as usize].put_near(position[shape as usize]));
            out[Col::Gaps as usize].put_signed(gap);
        }
        out
    }
}
