//! Turning requests, which name things by their ids, into the parts of a step.

use loft_authoring::{Authoring, Levers};
use loft_difference::{Trial, attribute_of, frozen_with, value_of};
use loft_layout::{
    Field, Handle, Hold, Id, Layout, Op, Piece, Reason, Refusal, Request, ShapeView, Value, attributes_in,
};
use rustc_hash::FxHashSet;

use crate::lay::AHEAD_US;
use crate::sighted::Sighted;
use crate::step::{Locked, Part, Shape, Write, find, line_of, print_as_seen};

/// The kind of part that a request becomes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Create,
    Tie,
    Untie,
    Delete,
    Write,
}

/// What a request asks of a branch.
#[derive(Default)]
pub(crate) struct Asked<'a> {
    pub runs: Vec<(Kind, Vec<&'a Request>)>,
    /// The origins that it gives, by id.
    pub origins: rustc_hash::FxHashMap<&'a str, Id>,
    pub gesture: Option<loft_layout::Gesture>,
}

impl<'a> Asked<'a> {
    pub fn add(&mut self, request: &'a Request) -> Result<(), Refusal> {
        match request {
            Request::Batch(items) => items.iter().try_for_each(|it| self.add(it))?,
            Request::Create { .. } => self.push(Kind::Create, request),
            Request::Define { .. } | Request::Restate { .. } | Request::Check { .. } => {
                self.push(Kind::Tie, request)
            }
            Request::Remove { .. } | Request::Uncheck { .. } => self.push(Kind::Untie, request),
            Request::Delete { .. } => self.push(Kind::Delete, request),
            Request::Set { .. } | Request::Move { .. } | Request::Place { .. } => {
                self.push(Kind::Write, request)
            }
            Request::Origin { shape, origin } => _ = self.origins.insert(shape, *origin),
            Request::Gesture(gesture) => self.gesture = Some(*gesture),
            Request::Shift
            | Request::Loosen
            | Request::KeepCuts
            | Request::Verbatim
            | Request::RecordOrder { .. }
            | Request::Rank { .. }
            | Request::Incidental
            | Request::Close { .. } => {}
            _ => {
                let message = "a branch takes only changes to shapes, constraints and checks: do this in the live layout";
                return Err(Refusal::new(Reason::Forbidden, message));
            }
        }
        Ok(())
    }

    fn push(&mut self, kind: Kind, request: &'a Request) {
        match self.runs.last_mut().filter(|it| it.0 == kind && kind != Kind::Write) {
            Some((_, run)) => run.push(request),
            None => self.runs.push((kind, vec![request])),
        }
    }
}

/// The part for a run of requests that `shown` would take. `origin` gives one to each new shape.
pub(crate) fn part_for(
    (shown, live): (&mut Layout, Sighted),
    (kind, run): (Kind, &[&Request]),
    mut origin: impl FnMut(&str) -> Id,
) -> Part {
    let run = run.iter().copied();
    match kind {
        Kind::Create => Part::Create(Vec::from_iter(run.filter_map(|request| {
            let Request::Create { shape, .. } = request else { return None };
            let handle = Handle::first(origin(shape));
            Piece::new(request.clone(), |_| Some(handle))
        }))),
        Kind::Tie => Part::Tie(run.filter_map(|it| piece_of(shown, it.clone())).collect()),
        Kind::Untie => Part::Untie(run.filter_map(|it| removed_by(shown, it)).collect()),
        Kind::Delete => Part::Delete(Vec::from_iter(run.filter_map(|request| {
            let Request::Delete { shape } = request else { return None };
            let shape = Shape::of(shown.shape(shape)?);
            let print = find(live.layout, shape.1).map(|it| print_as_seen(it, |edit| live.had(edit)));
            Some((shape, print))
        }))),
        Kind::Write => Part::Write(run.flat_map(|request| writes_of(shown, live, request)).collect()),
    }
}

/// What a request writes to some effect, the strongest first.
fn writes_of(shown: &mut Layout, live: Sighted, request: &Request) -> Vec<Write> {
    let Ok(authored) = shown.rehearse(Trial::writer(), 0, request) else { return Vec::new() };
    let (edit, mut holds, mut seen) = (authored.edit.priority(), shown.holds(), FxHashSet::default());
    let (mut levers, mut locked) = (Levers::new(shown), Vec::new());
    let write = |op| {
        let Op::Write { shape, field, value } = op else { return None };
        let found = shown.shape_with(shape.resolve(edit))?;
        // Its name goes over to the other type.
        let value = if field.is_ousted_by(&value) { Value::Absent } else { value };
        let attr = shown.raw().attr(found.slot(), &field);
        let is_free = attr.map_or_else(|| !found.is_frozen(), |attr| holds.on(attr) == Hold::Free);
        let is_locked = !field.is_text() && attr.is_some_and(|attr| holds.on(attr) == Hold::Locked);
        ((is_free || is_locked) && seen.insert((found.slot(), field.clone()))).then_some(())?;
        if is_locked {
            let goes_through = attribute_of(found, &field).is_some_and(|it| levers.goes_through(it));
            locked.push(Locked { line: line_of(found), field, value: goes_through.then_some(value) });
            return None;
        }
        let replaced = replaced(found, live, &field);
        Some(Write::new(Shape::of(found), field, value, replaced))
    };
    let mut writes = Vec::from_iter(authored.edit.ops.into_iter().rev().filter_map(write));
    if let Some(first) = writes.first_mut() {
        first.locked = locked;
    }
    writes
}

/// What the author sees there, unless the branch hides another value that the shape's live twin has, or that
/// has been written since they looked.
fn replaced(shown: ShapeView, live: Sighted, field: &Field) -> Option<Value> {
    let seen = value_of(shown, field);
    let is_seen = |twin| {
        value_of(twin, field) == seen && attribute_of(twin, field).is_none_or(|it| live.had(it.written()))
    };
    find(live.layout, line_of(shown)).is_none_or(is_seen).then_some(seen)
}

/// Live, a frozen block's ties can be removed. A branch leaves them, since it cannot tell whether it had seen the freeze.
pub(crate) fn check_unfrozen(shown: &Layout, request: &Request) -> Result<(), Refusal> {
    let question = removed_by(shown, request).and_then(|tie| frozen_with(shown, &tie, |_| false));
    question.map_or(Ok(()), |it| Err(Refusal::new(Reason::Frozen, it.message)))
}

fn piece_of(shown: &Layout, request: Request) -> Option<Piece> {
    Piece::new(request, |name| Some(Handle::first(line_of(shown.shape(name)?))))
}

fn removed_by(shown: &Layout, request: &Request) -> Option<Piece> {
    match request {
        Request::Remove { constraint } => piece_of(shown, shown.constraint(constraint)?.request_for(None)),
        Request::Uncheck { check } => piece_of(shown, shown.check(check)?.request()),
        _ => None,
    }
}

/// The attributes of the live shapes that some definitions name, each with the value that it shows.
pub(crate) fn terms_of(shown: &Layout, live: Sighted, run: &[&Request]) -> Vec<Write> {
    let named = run
        .iter()
        .filter_map(|it| if let Request::Define { eq, .. } = it { attributes_in(eq).ok() } else { None });
    let names = std::collections::BTreeSet::from_iter(named.flatten().map(|(shape, _)| shape));
    let shapes = names.iter().filter_map(|name| shown.shape(name));
    let terms = shapes.filter(|&it| find(live.layout, line_of(it)).is_some()).flat_map(|shape| {
        shape.attributes().map(move |it| {
            Write::new(Shape::of(shape), it.field().clone(), it.value(), replaced(shape, live, it.field()))
        })
    });
    terms.collect()
}

/// The part for those of the terms that have changed since, or that a constraint of the branch may change.
pub(crate) fn pulled(shown: &Layout, mut terms: Vec<Write>) -> Option<Part> {
    terms.retain(|term| {
        let attribute = find(shown, term.shape.1).and_then(|it| attribute_of(it, &term.field));
        attribute.is_some_and(|it| it.value() != term.value || it.ties().any(|tie| tie.time() >= AHEAD_US))
    });
    (!terms.is_empty()).then_some(Part::Pulled(terms))
}
