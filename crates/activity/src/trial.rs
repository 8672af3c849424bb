//! Finding whether a step changed a few shapes by taking it back and looking. That costs a solve, however far it reaches.

use loft_layout::raw::{AttrRecord, CheckRecord, ConstraintRecord, ShapeRecord};
use loft_layout::{Field, Id, Layout, Value};
use loft_settlement::lost::Replaced;
use rustc_hash::FxHashSet;

use crate::measure::{moves_curtain, places};

/// Takes a step back if that leaves some shapes and their ties as they are, and the result `may_stay`. Says whether it did.
/// If not, the layout is as it was. It begins and ends solved.
pub(crate) fn pass_unless_it_changed(
    layout: &mut Layout,
    row: &Replaced,
    shapes: &FxHashSet<Id>,
    may_stay: impl FnOnce(&Layout) -> bool,
) -> bool {
    let Some(redo) = Redo::of(layout, row).filter(|redo| !redo.shapes(row).any(|it| shapes.contains(&it)))
    else {
        return false;
    };
    let after = values(layout, shapes);
    row.rewind(layout);
    layout.solve();
    let is_same = values(layout, shapes) == after && may_stay(layout);
    if !is_same {
        redo.apply(layout, row);
    }
    is_same
}

/// Those that a constraint may compute.
fn values(layout: &Layout, shapes: &FxHashSet<Id>) -> Vec<Value> {
    let raw = layout.raw();
    shapes
        .iter()
        .filter_map(|&it| raw.find_shape(it))
        .flat_map(|it| raw.cells(it))
        .map(|it| raw.shown(it))
        .collect()
}

/// What a step left, where taking it back changes the layout.
struct Redo {
    attrs: Vec<(Id, AttrRecord)>,
    shapes: Vec<ShapeRecord>,
    constraints: Vec<ConstraintRecord>,
    checks: Vec<CheckRecord>,
}

impl Redo {
    /// There is none if taking the step back may take an attribute away, or hide anything.
    fn of(layout: &Layout, row: &Replaced) -> Option<Self> {
        let raw = layout.raw();
        let record = |(shape, field): (Id, Field)| {
            let attr = raw.attr_of(shape, &field).filter(|&it| !raw.is_unwritten(it))?;
            Some((shape, raw.attr_record(&field, attr)))
        };
        if moves_curtain(row) || row.writes.iter().any(|(.., old)| old.is_none()) {
            return None;
        }
        Some(Self {
            attrs: places(row)
                .filter(|it| raw.find_shape(it.0).is_some())
                .map(record)
                .collect::<Option<_>>()?,
            shapes: row.made().filter_map(|it| raw.find_shape(it)).map(|it| raw.shape_record(it)).collect(),
            constraints: row
                .made()
                .filter_map(|it| raw.find_constraint(it))
                .map(|it| raw.constraint_record(it))
                .collect(),
            checks: row.made().filter_map(|it| raw.find_check(it)).map(|it| raw.check_record(it)).collect(),
        })
    }

    /// Every shape that the step names.
    fn shapes<'a>(&'a self, row: &'a Replaced) -> impl Iterator<Item = Id> {
        let made = self.shapes.iter().map(|it| &it.id).chain(self.attrs.iter().map(|it| &it.0));
        let tied = self.constraints.iter().flat_map(|it| &it.shapes);
        let checked = self.checks.iter().flat_map(|it| &it.shapes[..]);
        let ended = row.shapes.iter().map(|it| it.id).chain(row.ties().flat_map(|it| it.1));
        made.chain(tied).chain(checked).copied().chain(ended)
    }

    fn apply(self, layout: &mut Layout, row: &Replaced) {
        row.constraints.iter().for_each(|it| layout.raw_mut().remove(it.id, None));
        row.checks().for_each(|(check, _)| layout.raw_mut().remove_check(check));
        row.shapes.iter().for_each(|it| layout.raw_mut().delete(it.id));
        self.shapes.iter().for_each(|it| layout.raw_mut().merge_shape(it));
        self.constraints.iter().for_each(|it| _ = layout.raw_mut().insert_constraint(it));
        self.checks.into_iter().for_each(|it| _ = layout.raw_mut().add_check(it));
        for (shape, AttrRecord { field, written, priority, slot }) in self.attrs {
            let Some(attr) = layout.raw().attr_of(shape, &field) else { continue };
            let raw = layout.raw_mut().raw_value(&field, &written);
            layout.raw_mut().set_write(attr, raw, priority);
            layout.raw_mut().set_slot(attr, slot.as_ref());
        }
        layout.solve();
    }
}
