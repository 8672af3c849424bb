//! What an edit would take of each server's memory while it is settled, recorded and shown.
//!
//! Servers cannot refuse it, since it may be made offline. The weights are measured by the `settling` benchmark.

use loft_layout::raw::{Bulk, decoded_bytes};
use loft_layout::{Op, Reason, Refusal, Value};

use super::Draft;
use super::undo::Undo;

/// A server has 2 GB for so many shapes, and for any fewer.
const SHIP_SHAPES: usize = 250_000;
/// What is left of that for one edit, for each of them.
const BYTES_A_SHAPE: usize = 6_000;

/// A write to an earlier edit's shape, which is watched, and may be lost.
const WRITE_BYTES: usize = 1_300;
/// Any constraint or check that comes or goes.
const TIE_BYTES: usize = 400;
/// How many times over servers hold what an edit says, and what it takes away.
const COPIES_OF_NEW: usize = 10;
const COPIES_OF_OLD: usize = 4;

impl Draft<'_> {
    pub(super) fn check_burden(&self) -> Result<(), Refusal> {
        let shapes = self.size_before.shapes.max(self.layout.size().shapes).max(SHIP_SHAPES);
        let (bytes, most_bytes) = (self.burden_bytes(), shapes as u64 * BYTES_A_SHAPE as u64);
        if bytes <= most_bytes {
            return Ok(());
        }
        let parts = bytes.div_ceil(most_bytes);
        let message =
            format!("the edit is too large for the servers' memory: make it in {parts} parts or more");
        Err(Refusal::new(Reason::Limit, message))
    }

    fn burden_bytes(&self) -> u64 {
        let (raw, here) = (self.layout.raw(), self.context.edit);
        let said = self.ops.iter().map(|op| {
            let heap_bytes = decoded_bytes(std::slice::from_ref(op)) - size_of::<Op>();
            match op {
                Op::Write { shape, .. } if shape.resolve(here).with_part(0) != here => {
                    WRITE_BYTES + COPIES_OF_NEW * heap_bytes
                }
                Op::Define { .. } | Op::Check { .. } => TIE_BYTES + COPIES_OF_OLD * heap_bytes,
                Op::Write { .. } | Op::Post(_) => COPIES_OF_NEW * heap_bytes,
                Op::Create { values, .. } => COPIES_OF_NEW * (heap_bytes - size_of_val(&**values)),
                _ => COPIES_OF_OLD * heap_bytes,
            }
        });
        // The grave of each deleted shape has all its ties.
        let deletes = self.ops.iter().any(|op| matches!(op, Op::Delete { .. }));
        let tie = |Bulk { bytes, shapes }| {
            TIE_BYTES + bytes * (COPIES_OF_OLD / 2 + if deletes { shapes } else { 0 })
        };
        let ended = self.undo.iter().map(|undo| match undo {
            Undo::RestoreAttr(_, old) if let Value::Text(text) = &old.written => COPIES_OF_OLD * text.len(),
            Undo::RestoreShape(record) => COPIES_OF_OLD * record.size_bytes(),
            Undo::RestoreConstraint(record) => tie(record.bulk()),
            Undo::RestoreCheck(record) => tie(record.bulk()),
            _ => 0,
        });
        let doomed = self.doomed.shapes.iter().map(|&shape| {
            let checks = raw.checks_on(shape).into_iter().map(|it| raw.check_record(it).bulk());
            COPIES_OF_OLD * raw.shape_bytes(shape) + checks.map(|it| tie(it) / it.shapes).sum::<usize>()
        });
        let doomed = doomed.chain(self.doomed.ties.iter().map(|&it| tie(raw.constraint_bulk(it))));
        said.chain(ended).chain(doomed).map(|it| it as u64).sum()
    }
}
