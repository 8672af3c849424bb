//! Taking back the ops of an edit that is refused part-way.

use loft_layout::raw::{AttrRecord, CheckRecord, ConstraintRecord, ShapeRecord};
use loft_layout::{Field, Id, Op, Post, Priority, Replacements};

use super::Draft;

pub(super) enum Undo {
    DropShape(Id),
    DropConstraint(Id),
    DropFurther(Id, Box<Field>),
    DropUnheld(Id, Box<Field>),
    DropCheck(Id),
    DropFreeze(Id),
    DropOneValue,
    DropReading(loft_layout::Reading),
    DropPost(Id, Box<Post>),
    RestorePost(Id, Box<Post>),
    RestoreCheck(Box<CheckRecord>),
    RestoreAttr(Id, Box<AttrRecord>),
    /// The write that the op with this index replaced.
    RestoreNumber {
        op: u32,
        raw: i64,
        priority: Priority,
    },
    RestoreShape(Box<ShapeRecord>),
    RestoreConstraint(Box<ConstraintRecord>),
}

impl Draft<'_> {
    /// Notes how to take back an op that is about to be applied.
    pub(super) fn prepare_undo(&mut self, priority: Priority, op: &Op) {
        let (layout, edit) = (&*self.layout, self.context.edit);
        let restore = |shape: Id, field: &Field| match layout.raw().attr_of(shape, field) {
            Some(attr) => Undo::RestoreAttr(shape, layout.raw().attr_record(field, attr).into()),
            None => Undo::DropFurther(shape, field.clone().into()),
        };
        let restore_check = |check| Undo::RestoreCheck(layout.raw().check_record(check).into());
        let restore_constraint = |con| Undo::RestoreConstraint(layout.raw().constraint_record(con).into());
        match op {
            Op::Check { .. } => self.undo.push(Undo::DropCheck(priority)),
            Op::Freeze(_) | Op::Thaw(_) => self.undo.push(Undo::DropFreeze(priority)),
            &Op::TurnOn(it) => self.undo.extend((!layout.reads(it)).then_some(Undo::DropReading(it))),
            Op::OneValue => self.undo.push(Undo::DropOneValue),
            Op::Uncheck { check } => {
                self.undo.extend(layout.raw().find_check(check.resolve(edit)).map(restore_check))
            }
            Op::Create { .. } => self.undo.push(Undo::DropShape(priority)),
            Op::Define { .. } => self.undo.push(Undo::DropConstraint(priority)),
            Op::Write { shape, field, .. } => self.undo.push(restore(shape.resolve(edit), field)),
            Op::Remove { constraint, keep } => {
                self.undo.extend(keep.iter().map(|keep| restore(keep.shape.resolve(edit), &keep.field)));
                let con = layout.raw().find_constraint(constraint.resolve(edit));
                self.undo.extend(con.map(restore_constraint));
            }
            Op::Delete { shape } => {
                let shape = layout.raw().find_shape(shape.resolve(edit));
                let unseen = shape.into_iter().flat_map(|shape| layout.raw().constraints_on(shape));
                self.undo.extend(unseen.map(restore_constraint));
                self.undo.extend(
                    shape.into_iter().flat_map(|shape| layout.raw().checks_on(shape)).map(restore_check),
                );
                self.undo
                    .extend(shape.map(|shape| Undo::RestoreShape(layout.raw().shape_record(shape).into())));
            }
            Op::Template(_)
            | Op::Post(_)
            | Op::Unpost { .. }
            | Op::Heard { .. }
            | Op::Start { .. }
            | loft_layout::note_op!()
            | Op::Incidental
            | Op::Given { .. } => {}
        }
    }

    /// Which of its definitions and checks replace which of those that it has removed.
    pub(super) fn replacements(&self) -> Replacements {
        let removed = self.undo.iter().filter_map(|undo| match undo {
            Undo::RestoreConstraint(record) => Some(&**record),
            _ => None,
        });
        let unchecked = self.undo.iter().filter_map(|undo| match undo {
            Undo::RestoreCheck(record) => Some(&**record),
            _ => None,
        });
        self.layout.raw().pair_replacements((self.context.edit, &self.ops), removed, unchecked)
    }

    /// How many ops and notes it has, to [go back](Self::take_back_writes) to.
    pub(super) fn mark(&self) -> (usize, usize) {
        (self.ops.len(), self.undo.len())
    }

    /// Takes back the ops after a mark, which are all writes.
    pub(super) fn take_back_writes(&mut self, (ops, notes): (usize, usize)) {
        self.undo_from(notes);
        self.ops.truncate(ops);
        self.exposed.own.clear();
    }

    pub(super) fn roll_back(&mut self) {
        self.undo_from(0);
        self.layout.raw_mut().abandon(self.context.edit);
    }

    fn undo_from(&mut self, first: usize) {
        let layout = &mut *self.layout;
        let latest_time = layout.latest_time();
        for undo in self.undo.drain(first..).rev() {
            match undo {
                Undo::DropShape(id) => layout.raw_mut().delete(id),
                Undo::DropConstraint(id) => layout.raw_mut().remove(id, None),
                Undo::DropCheck(id) => layout.raw_mut().remove_check(id),
                Undo::DropFreeze(id) => layout.raw_mut().drop_freeze(id),
                Undo::DropReading(reading) => layout.raw_mut().set_reading(reading, false),
                Undo::DropOneValue => layout.raw_mut().forget_one_value(),
                Undo::DropPost(id, post) => layout.raw_mut().remove_post(id, &post.name),
                Undo::RestorePost(id, post) => layout.raw_mut().add_post(id, *post),
                Undo::RestoreCheck(record) => drop(layout.raw_mut().add_check(*record)),
                Undo::DropFurther(id, field) if layout.raw().attr_of(id, &field).is_none() => {}
                Undo::DropFurther(id, field) => {
                    let shape = layout.raw().find_shape(id).expect("restored");
                    layout.raw_mut().drop_further(shape, &field)
                }
                Undo::DropUnheld(id, field) => {
                    let attr = layout.raw().attr_of(id, &field);
                    layout.raw_mut().drop_unheld(attr.as_slice())
                }
                Undo::RestoreShape(record) => layout.raw_mut().merge_shape(&record),
                Undo::RestoreAttr(id, record) => {
                    let attr = layout.raw().attr_of(id, &record.field).expect("restored");
                    let raw = layout.raw_mut().raw_value(&record.field, &record.written);
                    layout.raw_mut().set_write(attr, raw, record.priority);
                    layout.raw_mut().set_slot(attr, record.slot.as_ref());
                }
                Undo::RestoreNumber { op, raw, priority } => {
                    let Op::Write { shape, field, .. } = &self.ops[op as usize] else {
                        unreachable!("it wrote")
                    };
                    let attr = layout.raw().attr_of(shape.resolve(self.context.edit), field);
                    layout.raw_mut().set_write(attr.expect("restored"), raw, priority);
                }
                Undo::RestoreConstraint(record) => {
                    layout.raw_mut().revive_constraint(&record).expect("its shapes are restored");
                }
            }
        }
        layout.raw_mut().restore_latest_time(latest_time);
    }
}
