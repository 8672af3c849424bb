//! Edits of **twins**: clients that were cloned from one memory, and so have one writer and use the same numbers.
//!
//! A layout keeps no past edits, so a number cannot say whose edit it has. Its contents often can.

use std::collections::BTreeMap;

use crate::edit::{PARTS_PER_OP, op_priority};
use crate::{Edit, Id, Layout, MAX_OPS, Op, Priority, Ref, Value, Writer, WrittenBy};

/// An edit that is set aside gets this many empty ops in front, and up to [`ASIDE_PLACES`] more.
const ASIDE_OPS: usize = 1 << 10;
const ASIDE_PLACES: u64 = 1 << 12;
/// A print covers this many ops.
const PRINTED_OPS: usize = 1 << 10;

/// What a layout shows of an edit. A later variant outweighs an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    /// Nothing, and applying it would change nothing.
    Outranked,
    /// Something that it makes is not there. That has been removed since, or it was never applied.
    Gone,
    /// Something that only it can have written or made.
    Found,
    /// It has not been applied.
    Lacking,
    /// It has not been applied, and another edit with its priority has.
    Displaced,
}

impl Layout {
    /// What this layout shows of an edit, which must depend on nothing that the layout lacks.
    pub fn trace(&self, edit: &Edit) -> Trace {
        let traces = edit.parts().map(|(priority, op)| self.trace_op(priority, op));
        traces.max().unwrap_or(Trace::Outranked)
    }

    fn trace_op(&self, priority: Priority, op: &Op) -> Trace {
        let edit = priority.with_part(0);
        let found_if = |is_same| if is_same { Trace::Found } else { Trace::Displaced };
        let lacking_if = |is_there| if is_there { Trace::Lacking } else { Trace::Outranked };
        let gone_from =
            |shapes: &[Ref]| match shapes.iter().all(|it| self.shapes.find(it.resolve(edit)).is_some()) {
                true => Trace::Gone,
                false => Trace::Outranked,
            };
        let (shape, constraint) = (self.shapes.find(priority), self.find_constraint(priority));
        let check = self.checks.find(priority);
        match op {
            Op::Heard { .. } | Op::Saw { .. } => Trace::Outranked,
            Op::Check { name, shapes, .. } if shape.is_none() && constraint.is_none() => match check {
                Some(check) => found_if(self.checks.given_name(check) == &**name),
                None => gone_from(shapes),
            },
            Op::Check { .. } => Trace::Displaced,
            _ if check.is_some() => Trace::Displaced,
            Op::Create { name, kind, values } => match shape {
                Some(shape) => found_if(self.is_made_as(shape, name, kind, values)),
                None if constraint.is_some() => Trace::Displaced,
                None => Trace::Gone,
            },
            _ if shape.is_some() => Trace::Displaced,
            Op::Define { name, shapes, .. } => match constraint {
                Some(con) => {
                    let named = self.shapes_of(con).map(|shape| self.shapes.id(shape));
                    found_if(
                        self.constraints.given_name(con.0) == &**name
                            && named.eq(shapes.iter().map(|it| it.resolve(edit))),
                    )
                }
                None => match self.rejections.get(&(priority.writer(), priority)) {
                    Some(rejection) => found_if(rejection.constraint == **name),
                    None => gone_from(shapes),
                },
            },
            _ if constraint.is_some() => Trace::Displaced,
            Op::Write { shape, field, value } => {
                let Some(shape) = self.shapes.find(shape.resolve(edit)) else { return Trace::Outranked };
                let Some(attr) = self.shapes.attr(shape, field) else {
                    return lacking_if(field.can_be_added());
                };
                match self.solver.written(attr) {
                    (raw, written) if written == priority => {
                        found_if(is_stored_as(value, &self.typed(attr, raw)))
                    }
                    (_, written) => lacking_if(written < priority),
                }
            }
            Op::Remove { constraint, .. } => {
                lacking_if(self.find_constraint(constraint.resolve(edit)).is_some())
            }
            Op::Delete { shape } => lacking_if(self.shapes.find(shape.resolve(edit)).is_some()),
            Op::Uncheck { check } => lacking_if(self.checks.find(check.resolve(edit)).is_some()),
            Op::Template(_) => Trace::Outranked,
        }
    }

    fn is_made_as(&self, shape: u32, name: &str, kind: &str, values: &[Value]) -> bool {
        let edit = self.shapes.id(shape).with_part(0);
        let may_be = |((_, attr), value): ((_, _), &Value)| {
            let (raw, written) = self.solver.written(attr);
            let is_first = written.with_part(0) == edit
                && written.part() / PARTS_PER_OP == self.shapes.id(shape).part() / PARTS_PER_OP;
            !is_first || is_stored_as(value, &self.typed(attr, raw))
        };
        (self.shapes.given_name(shape), self.shapes.kind(shape)) == (name, kind)
            && self.shapes.attrs(shape).zip(values).all(may_be)
    }
}

/// A value that does not suit its attribute is stored as the error value.
fn is_stored_as(value: &Value, stored: &Value) -> bool {
    value == stored || *stored == Value::Error
}

impl Edit {
    /// Tells edits of one priority apart.
    pub fn print(&self) -> u64 {
        let start = (self.seq, self.ops.len(), &self.ops[..self.ops.len().min(PRINTED_OPS)]);
        let hash = blake3::hash(&postcard::to_stdvec(&start).expect("an edit can always be encoded"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// Whether it makes a shape, a constraint or a check, so that applying it twice could bring back what was removed.
    pub(crate) fn makes_something(&self) -> bool {
        self.ops.iter().any(|op| matches!(op, Op::Create { .. } | Op::Define { .. } | Op::Check { .. }))
    }

    /// Whether it names anything of another edit whose priority passes a test.
    pub fn names_any(&self, is_wanted: impl Fn(Priority) -> bool) -> bool {
        let mut is_named = false;
        self.clone().rename(|id| {
            is_named |= is_wanted(id.with_part(0));
            id
        });
        is_named
    }

    /// The same edit under another writer and number. `remade` has the old priority of every edit that has been made
    /// again before it, with the new one of its end, and gains this one's. What was set aside lies past the end.
    pub fn remade(mut self, writer: Writer, seq: u64, remade: &mut BTreeMap<Priority, Priority>) -> Self {
        self.rename(|id| {
            let end = remade.get(&id.with_part(0)).filter(|end| id.part() < end.part());
            end.map_or(id, |end| end.with_part(id.part()))
        });
        let old = self.priority();
        (self.writer, self.seq) = (writer, seq);
        remade.insert(old, op_priority(self.priority(), self.ops.len()));
        self
    }

    /// The same edit behind some ops that do nothing, where its parts are clear of a twin's with the same time.
    pub(crate) fn set_aside(mut self) -> Self {
        let count = (ASIDE_OPS + (self.print() % ASIDE_PLACES) as usize).min(MAX_OPS - self.ops.len());
        let (edit, parts) = (self.priority(), op_priority(Priority::default(), count).part());
        self.rename(|id| match id.with_part(0) == edit {
            true => id.with_part(id.part().saturating_add(parts).min(Priority::MAX_PART)),
            false => id,
        });
        let nothing = Op::Heard { constraint: Ref::new(edit.with_part(Priority::MAX_PART), edit) };
        self.ops.splice(..0, std::iter::repeat_n(nothing, count));
        self
    }

    fn rename(&mut self, mut new: impl FnMut(Id) -> Id) {
        let edit = self.priority();
        let mut rename = |target: &mut Ref| *target = Ref::new(new(target.resolve(edit)), edit);
        for op in &mut self.ops {
            match op {
                Op::Write { shape: one, .. }
                | Op::Uncheck { check: one }
                | Op::Delete { shape: one }
                | Op::Heard { constraint: one } => rename(one),
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => {
                    shapes.iter_mut().for_each(&mut rename)
                }
                Op::Remove { constraint, keep } => {
                    rename(constraint);
                    keep.iter_mut().flat_map(|keep| [&mut keep.shape, &mut keep.above]).for_each(&mut rename);
                }
                Op::Create { .. } | Op::Template(_) | Op::Saw { .. } => {}
            }
        }
    }
}
