//! Edits of **twins**: clients that were cloned from one memory, and so have one writer and use the same numbers.
//!
//! A layout keeps no past edits, so a number cannot say whose edit it has. Its contents often can.
//!
//! Twins may even give their edits the same time. So an edit that makes something [starts](Op::Start) its parts at a
//! place that depends on all that its copy has been asked to do, and the two share no identity.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use crate::edit::{PARTS_PER_OP, op_priority, start_of};
use crate::ruling::BLOCK_OPS;
use crate::{Edit, Id, Layout, MAX_OPS, Op, Priority, Ref, Request, Value, Writer, WrittenBy};

/// Where an edit may start. Those that do not say lie below.
pub const STARTS: Range<u32> = 1 << 10..1 << 22;
/// An edit that has moved so often needs [another writer](Edit::under). That takes edits of one microsecond with millions of ops between them.
pub const MOST_MOVES: usize = 32;
const SHORT_PRINT_OPS: usize = 1 << 10;

/// A hash of all that a copy has been asked to do. Twins' differ once they have been asked different things.
#[derive(Clone, Copy, Default)]
pub struct Lineage(u64);

impl Lineage {
    /// Takes in a request, and says where its edit starts. A plain one is spared the bytes if the clock gives it its
    /// time. If it counts on from its writer's last, a twin's does too.
    pub fn start(&mut self, layout: &Layout, writer: Writer, now_us: u64, request: &Request) -> Option<u32> {
        self.0 = FxBuildHasher.hash_one((self.0, layout.latest_time, request));
        // Later loads name what a load makes by its place.
        if matches!(request, Request::Import(crate::ImportStep::Load(..))) {
            return None;
        }
        (now_us <= layout.last_time(writer) || request.makes_something()).then(|| start_for(self.0))
    }
}

/// Whether two [claims](Edit::claim) share a priority.
pub fn overlap(one: &Range<Priority>, other: &Range<Priority>) -> bool {
    one.start < other.end && other.start < one.end
}

fn start_for(hash: u64) -> u32 {
    STARTS.start + (hash % STARTS.len() as u64) as u32
}

impl Request {
    fn makes_something(&self) -> bool {
        match self {
            Self::Batch(items) => items.iter().any(Self::makes_something),
            _ => matches!(
                self,
                Self::Create { .. }
                    | Self::Define { .. }
                    | Self::Restate { .. }
                    | Self::Check { .. }
                    | Self::Import(_)
                    | Self::Freeze { .. }
                    | Self::Thaw { .. }
                    | Self::Mend { .. }
                    | Self::Loosen
                    | Self::Repair { .. }
                    | Self::Post { .. }
            ),
        }
    }
}

impl Op {
    /// Whether it makes a shape, a constraint, a check, a freeze, a thaw or a post.
    pub fn makes_something(&self) -> bool {
        matches!(
            self,
            Self::Create { .. }
                | Self::Define { .. }
                | Self::Check { .. }
                | Self::Freeze(_)
                | Self::Thaw(_)
                | Self::Post(_)
        )
    }
}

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
        let trace = |(priority, op): (Priority, &Op)| {
            let rejection = || self.rejections.get(&(priority.writer(), priority));
            let name =
                if let Op::Check { name, .. } = op { Some(&**name) } else { op.subject().map(|it| it.1) };
            match (self.trace_op(priority, op), name) {
                (Trace::Outranked | Trace::Gone, Some(name)) if let Some(it) = rejection() => {
                    found_if(it.constraint == name)
                }
                (trace, _) => trace,
            }
        };
        // What a replacement has removed may be back.
        edit.voiding(|_| true).parts().map(trace).max().unwrap_or(Trace::Outranked)
    }

    /// Applies an edit whose number a twin's has taken, if it is lacking. Only a snapshot can then make this layout the servers'.
    pub fn apply_beside_twin(&mut self, edit: &Edit) {
        let is_lacking = matches!(self.trace(edit), Trace::Gone | Trace::Lacking) && !self.has_had(edit);
        if is_lacking && !self.has_identity_of(edit) {
            self.apply_ops(edit);
            self.count_edit(edit);
        }
    }

    /// Whether an edit has nothing left to give: each of its values has been replaced here, or its shape is known to be deleted.
    pub fn has_superseded(&self, edit: &Edit) -> bool {
        let is_known = |shape: &Ref| {
            let id = shape.resolve(edit.priority());
            self.shapes.find(id).is_some() || self.has_had_maker_of(id)
        };
        let names_known = |op: &Op| match op {
            Op::Write { shape, .. } => is_known(shape),
            Op::Define { shapes, .. } | Op::Check { shapes, .. } => shapes.iter().all(is_known),
            _ => true,
        };
        self.trace(edit) == Trace::Outranked && edit.ops.iter().all(names_known)
    }

    /// A [trace](Self::trace), but for rejections. Settlement may be told of one before it is given the edit.
    pub(crate) fn trace_in_contents(&self, edit: &Edit) -> Trace {
        let edit = edit.voiding(|_| true);
        let traces = edit.parts().map(|(priority, op)| self.trace_op(priority, op));
        traces.max().unwrap_or(Trace::Outranked)
    }

    /// Whether something here has an identity that an edit would give. An edit's own trace does not say: a modified
    /// client's edits may agree on what they make, and differ in what they name.
    pub(crate) fn has_identity_of(&self, edit: &Edit) -> bool {
        self.taken_identities(edit).next().is_some()
    }

    /// Those identities.
    pub(crate) fn taken_identities(&self, edit: &Edit) -> impl Iterator<Item = Id> {
        let is_taken =
            |&(id, op): &(Id, &Op)| matches!(self.trace_op(id, op), Trace::Found | Trace::Displaced);
        edit.parts().filter(|(_, op)| op.makes_something()).filter(is_taken).map(|(id, _)| id)
    }

    /// What has its identity in a claim, each with the id or name that it shows.
    pub(crate) fn standing_in(&self, claim: &Range<Priority>) -> Vec<(Id, String)> {
        let name_of = |id: Id| {
            let made = self.shape_with(id).map(|it| it.name());
            let made = made.or_else(|| Some(self.constraint_with(id)?.name()));
            let made = made.or_else(|| Some(self.check_with(id)?.name()));
            let other = || self.freeze_subject(id).map(|it| it.1).or_else(|| Some(&self.posts.get(id)?.name));
            Some((id, made.or_else(|| other().map(Into::into))?.into_owned()))
        };
        let parts = (claim.start.part()..claim.end.part()).step_by(PARTS_PER_OP as usize);
        parts.filter_map(|part| name_of(claim.start.with_part(part))).collect()
    }

    /// An edit of a rival's writer and time that ends all that stands in its claim. Freezes must be dropped apart.
    pub(crate) fn ousting(&self, rival: &Edit) -> Edit {
        let ending = |(id, name): (Id, String)| {
            let own = Ref::new(id, rival.priority());
            let shape = self.shapes.find(id).map(|_| Op::Delete { shape: own });
            shape
                .or_else(|| self.find_constraint(id).map(|_| Op::Remove { constraint: own, keep: None }))
                .or_else(|| self.checks.find(id).map(|_| Op::Uncheck { check: own }))
                .or_else(|| self.posts.get(id).map(|_| Op::Unpost { post: own, name: name.into() }))
        };
        rival.ending(self.standing_in(&rival.claim()).into_iter().filter_map(ending).collect())
    }

    fn trace_op(&self, priority: Priority, op: &Op) -> Trace {
        let edit = priority.with_part(0);
        let lacking_if = |is_there| if is_there { Trace::Lacking } else { Trace::Outranked };
        let gone_from =
            |shapes: &[Ref]| match shapes.iter().all(|it| self.shapes.find(it.resolve(edit)).is_some()) {
                true => Trace::Gone,
                false => Trace::Outranked,
            };
        let (shape, constraint) = (self.shapes.find(priority), self.find_constraint(priority));
        let check = self.checks.find(priority);
        match op {
            Op::Heard { .. } | Op::Start { .. } | crate::note_op!() | Op::Incidental | Op::Given { .. } => {
                Trace::Outranked
            }
            Op::OneValue => lacking_if(self.one_value_us.is_none_or(|it| it > edit.time())),
            &Op::TurnOn(it) => lacking_if(self.reads_since_us(it).is_none_or(|it| it > edit.time())),
            _ if let Some(held) = self.posts.get(priority) => {
                found_if(matches!(op, Op::Post(it) if it == held))
            }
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
                None => self.ended_unjudged(priority).map_or(gone_from(shapes), |it| found_if(it == &**name)),
            },
            _ if constraint.is_some() => Trace::Displaced,
            Op::Freeze(_) | Op::Thaw(_) => match self.freeze_subject(priority) {
                None => Trace::Gone,
                found if let Op::Freeze(it) = op => found_if(found == Some((it.subject(), &it.sign.name))),
                found => found_if(found == op.subject()),
            },
            Op::Write { shape, field, value } => {
                let Some(shape) = self.shapes.find(shape.resolve(edit)) else { return Trace::Outranked };
                let Some(attr) = self.attr(shape, field) else {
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
            Op::Post(_) => Trace::Gone,
            Op::Unpost { post, name } => lacking_if(self.posts.has(post.resolve(edit), name)),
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
            && self.attrs(shape).zip(values).all(may_be)
    }
}

fn found_if(is_same: bool) -> Trace {
    if is_same { Trace::Found } else { Trace::Displaced }
}

/// A value that does not suit its attribute is stored as the error value.
fn is_stored_as(value: &Value, stored: &Value) -> bool {
    value == stored || *stored == Value::Error
}

impl Edit {
    /// Tells edits of one priority apart.
    pub fn print(&self) -> u64 {
        self.print_of_first(self.ops.len())
    }

    /// The [print](Self::print) of level 6, which covers only the beginning. It is the same for a small edit.
    pub fn short_print(&self) -> u64 {
        self.print_of_first(self.ops.len().min(SHORT_PRINT_OPS))
    }

    fn print_of_first(&self, ops: usize) -> u64 {
        let start = (self.seq, self.ops.len(), &self.ops[..ops]);
        let hash = blake3::hash(&postcard::to_stdvec(&start).expect("an edit can always be encoded"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// Whether it makes a shape, a constraint or a check, so that applying it twice could bring back what was removed.
    pub fn makes_something(&self) -> bool {
        self.ops.iter().any(Op::makes_something)
    }

    /// Whether it names anything whose identity passes a test.
    pub fn names_any(&self, is_wanted: impl Fn(Id) -> bool) -> bool {
        let mut is_named = false;
        self.clone().rename(|id| {
            is_named |= is_wanted(id);
            id
        });
        is_named
    }

    /// The priorities that its ops have.
    pub fn span(&self) -> Range<Priority> {
        let start = start_of(&self.ops);
        op_priority(self.priority(), start)..op_priority(self.priority(), start + self.ops.len())
    }

    /// Its span, out to whole blocks of ops, since a ruling's verdicts go by those.
    pub fn claim(&self) -> Range<Priority> {
        let (block, span) = (BLOCK_OPS * PARTS_PER_OP, self.span());
        let end = span.end.part().next_multiple_of(block).min(Priority::MAX_PART);
        span.start.with_part(span.start.part() / block * block)..span.end.with_part(end)
    }

    /// An edit of the same writer and time that ends all that this one makes.
    pub fn vacating(&self) -> Edit {
        let own = |id: Id| Ref::new(id, self.priority());
        let ending = |(id, op): (Id, &Op)| match op {
            Op::Define { .. } => Some(Op::Remove { constraint: own(id), keep: None }),
            Op::Check { .. } => Some(Op::Uncheck { check: own(id) }),
            Op::Post(post) => Some(Op::Unpost { post: own(id), name: post.name.clone() }),
            Op::Create { .. } => Some(Op::Delete { shape: own(id) }),
            _ => None,
        };
        self.ending(self.parts().filter_map(ending).collect())
    }

    /// An edit of the same writer and time with some ops, the last first.
    fn ending(&self, mut ops: Vec<Op>) -> Edit {
        ops.reverse();
        ops.push(Op::Names(Box::default()));
        ops.insert(0, Op::Start { at: MAX_OPS.saturating_sub(ops.len() + 1) as u32 });
        Edit { ops, ..*self }
    }

    /// The same edit, doing nothing but make its shapes.
    pub fn only_shapes(mut self) -> Self {
        let (here, span) = (self.priority(), self.span());
        for op in &mut self.ops {
            match op {
                Op::Start { .. } | Op::Create { .. } => {}
                Op::Write { shape, .. } if span.contains(&shape.resolve(here)) => {}
                _ => *op = Op::Incidental,
            }
        }
        self
    }

    /// The same edit with another start, where its parts are clear of a twin's with the same time.
    pub fn set_aside(self) -> Self {
        let print = self.print();
        self.set_aside_by(print)
    }

    /// The same, at the place that a print gives.
    pub fn set_aside_by(mut self, print: u64) -> Self {
        let (edit, old) = (self.priority(), self.span());
        let had_start = matches!(self.ops.first(), Some(Op::Start { .. }));
        let Some(last) = (MAX_OPS - self.ops.len()).checked_sub(1) else { return self };
        let at = start_for(print).min(last as u32);
        let first = (at + u32::from(!had_start)) * PARTS_PER_OP;
        self.rename(|id| {
            if old.contains(&id) { edit.with_part(first + id.part() - old.start.part()) } else { id }
        });
        self.ops.splice(..usize::from(had_start), [Op::Start { at }]);
        self
    }

    /// The same edit as another writer's first, with no start. `writer` is given its print, wherever it had been set aside to.
    pub fn under(mut self, writer: impl FnOnce(u64) -> Writer) -> Self {
        if let Some(Op::Start { .. }) = self.ops.first() {
            let (edit, old) = (self.priority(), self.span());
            let first = old.start.part() + PARTS_PER_OP;
            self.rename(
                |id| if old.contains(&id) { edit.with_part(id.part().saturating_sub(first)) } else { id },
            );
            self.ops.remove(0);
        }
        Self { writer: writer(self.print()), seq: 1, ..self }
    }

    fn rename(&mut self, mut new: impl FnMut(Id) -> Id) {
        let edit = self.priority();
        let mut rename = |target: &mut Ref| *target = Ref::new(new(target.resolve(edit)), edit);
        for op in &mut self.ops {
            match op {
                Op::Write { shape: one, .. }
                | Op::Uncheck { check: one }
                | Op::Unpost { post: one, .. }
                | Op::Delete { shape: one }
                | Op::Heard { constraint: one } => rename(one),
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => {
                    shapes.iter_mut().for_each(&mut rename)
                }
                Op::Remove { constraint, keep } => {
                    rename(constraint);
                    keep.iter_mut().flat_map(|keep| [&mut keep.shape, &mut keep.above]).for_each(&mut rename);
                }
                Op::Given { shape, by, .. } => [shape, by].into_iter().for_each(&mut rename),
                Op::Freeze(freeze) => {
                    let freeze = Arc::make_mut(freeze);
                    freeze.shapes.iter_mut().chain(freeze.whole.as_mut()).for_each(&mut rename)
                }
                Op::Thaw(thaw) => Arc::make_mut(thaw).ended.iter_mut().for_each(&mut rename),
                // What it names of other edits is nothing that it depends on.
                Op::Names(runs) => {
                    let own = runs.iter_mut().filter(|run| run.first.resolve(edit).with_part(0) == edit);
                    own.for_each(|run| rename(&mut run.first));
                }
                Op::Create { .. }
                | Op::Post(_)
                | Op::Template(_)
                | Op::Saw { .. }
                | Op::Start { .. }
                | Op::Gesture(_)
                | Op::HadRulings(_)
                | Op::Intent(_)
                | Op::Returns { .. }
                | Op::Undoes { .. }
                | Op::Close { .. }
                | Op::Provisos(_)
                | Op::OneValue
                | Op::TurnOn(_)
                | Op::Incidental => {}
            }
        }
    }
}
