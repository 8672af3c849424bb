//! Bringing work back. It is kept as [pieces](Piece), which know their shapes by origin. When it is wanted, those are
//! [restated](Refitter) with the ids of the day, and what no longer fits is left out. The result is an ordinary edit.

mod refit;

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::raw::PIPE_KIND;
use loft_layout::{
    Closing, Field, Handle, Id, Key, Layout, Piece, Reason, Refusal, Request, ShapeView, Value, Writer,
    attribute_name, attributes_in,
};
use loft_piping::ShapePiping;

pub use self::refit::{Fit, Refitter, free_id, numbered_id};
use crate::Levers;
use crate::draft::{Authoring, refused_ties};

/// What can be made now of some pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restoration {
    /// The shapes, the ties and then the values that can come back, without those that are there already. Last come
    /// the closings of the entries whose work is then back.
    pub requests: Vec<Request>,
    /// The definitions and checks that wait for another shape to come back. They name it by its origin.
    pub later: Vec<Request>,
    /// Why each other part cannot come back.
    pub left_out: Vec<String>,
    /// The old and the new id of each shape whose own has been taken.
    pub renamed: Vec<[String; 2]>,
}

/// Working out the edits that bring work back.
pub trait Restoring {
    /// Works out the edit that brings some pieces back, in whatever order they are given. It changes nothing.
    fn restore(&mut self, writer: Writer, pieces: &[Piece]) -> Restoration;

    /// Works out the edit that deletes some doubles. What was tied to them or written on them since they came back goes
    /// to the shapes that stand for their lines, unless those have been written later. It changes nothing.
    fn merge_doubles(&mut self, writer: Writer, doubles: &[Handle]) -> Restoration;
}

impl Restoring for Layout {
    fn restore(&mut self, writer: Writer, pieces: &[Piece]) -> Restoration {
        self.solve();
        let mut replacing = Vec::from_iter(pieces.iter().filter(|it| !it.replaces().is_empty()));
        // A constraint goes only if the one in its place does come back.
        loop {
            let (count, old) =
                (replacing.len(), BTreeSet::from_iter(replacing.iter().flat_map(|it| it.replaces())));
            let back = restore_without(self, writer, &Vec::from_iter(old.into_iter().copied()), pieces);
            let closed = back
                .requests
                .iter()
                .map(|it| if let Request::Close { key, .. } = it { Some(*key) } else { None });
            let closed = BTreeSet::from_iter(closed.flatten());
            replacing.retain(|it| it.entry().is_some_and(|key| closed.contains(&key)));
            if replacing.len() == count {
                return back;
            }
        }
    }

    fn merge_doubles(&mut self, writer: Writer, doubles: &[Handle]) -> Restoration {
        self.solve();
        let (mut gone, mut pieces) = (Vec::new(), Vec::new());
        for double in doubles.iter().filter_map(|it| self.shape_with(it.shape)) {
            let Some(first) = double.double_of() else { continue };
            gone.push(double.id());
            pieces.extend(double.pieces().into_iter().skip(1));
            for attribute in double.attributes().filter(|it| !it.has_first_value() && it.shows_its_write()) {
                let (field, rival) = (attribute.field_name(), first.attribute(&attribute.field_name()));
                if rival.is_none_or(|it| it.has_first_value() || it.written() < attribute.written()) {
                    pieces.push(Piece::write(&first.name(), first.handle(), &field, attribute.value()));
                }
            }
        }
        gone.sort_unstable_by(|a, b| b.cmp(a));
        restore_without(self, writer, &gone, &pieces)
    }
}

/// The edit that takes away some constraints, checks and shapes, in their order, and then brings some pieces back.
fn restore_without(layout: &mut Layout, writer: Writer, gone: &[Id], pieces: &[Piece]) -> Restoration {
    let (mut fitter, mut back) = (Refitter::new(layout), Restoration::default());
    for tie in gone.iter().rev().filter_map(|&id| layout.constraint_with(id)) {
        fitter.drop(tie.id());
        back.requests.push(Request::Remove { constraint: tie.name().into() });
    }
    for check in gone.iter().rev().filter_map(|&id| layout.check_with(id)) {
        fitter.drop(check.id());
        back.requests.push(Request::Uncheck { check: check.name().into() });
    }
    for shape in gone.iter().filter_map(|&id| layout.shape_with(id)) {
        let ties = shape.constraints().map(|it| it.id()).chain(shape.checks().map(|it| it.id()));
        ties.chain([shape.id()]).for_each(|id| fitter.drop(id));
        back.requests.push(Request::Delete { shape: shape.name().into() });
    }
    let (mut ties, mut values, mut in_force) = (Vec::new(), Vec::new(), BTreeSet::new());
    let shapes = pieces.iter().filter(|it| matches!(it.request(), Request::Create { .. }));
    for piece in shapes.clone() {
        if piece.shapes().iter().all(|it| fitter.name(it.1).is_none()) {
            back.requests.extend(fitter.remake(piece));
        }
    }
    // Several pieces may state one tie, of which only the first is fitted.
    let (mut fitted, mut tie_entries) = (BTreeMap::new(), Vec::new());
    for piece in pieces.iter().filter(|it| it.request().stated().is_some()) {
        let statement = statement_of(&fitter.restate(piece));
        tie_entries.extend(piece.entry().map(|key| (key, statement.clone())));
        match fitter.tie(piece) {
            Fit::There => {}
            Fit::Later(tie) => {
                fitted.insert(statement, statement_of(&tie));
                back.later.push(tie);
            }
            Fit::Now(tie) => {
                fitted.insert(statement, statement_of(&tie));
                in_force.extend(tie.stated().filter(|_| piece.was_in_force()).map(|it| it.0.to_owned()));
                ties.push(tie);
            }
        }
    }
    for piece in pieces.iter().filter(|it| matches!(it.request(), Request::Set { .. })) {
        match (piece.shapes().iter().find(|it| fitter.name(it.1).is_none()), fitter.restate(piece)) {
            (Some((name, _)), _) => back.left_out.push(format!("{name} has been deleted")),
            (None, Request::Set { values: more }) => {
                values.extend(more.into_iter().map(|(name, value)| (name, value, piece.entry())))
            }
            (None, _) => {}
        }
    }
    back.renamed = fitter.renamed().to_vec();
    back.left_out.extend(sift(layout, writer, &back.requests, &mut ties, |_| true));
    back.left_out.extend(sift_pulling(layout, writer, &back.requests, &mut ties, &in_force));
    let made = BTreeSet::from_iter(ties.iter().map(statement_of));
    tie_entries.retain(|(_, statement)| fitted.get(statement).is_none_or(|it| made.contains(it)));
    back.requests.extend(ties);
    let before = [back.requests.clone(), stand_ins(layout, &back)].concat();
    // Any other refusal may be a stand-in's fault.
    let is_clash = |it: &Refusal| matches!(it.reason, Reason::Cycle | Reason::Conflict);
    back.left_out.extend(sift(layout, writer, &before, &mut back.later, is_clash));
    let mut entries = add_values(layout, writer, &mut back, values);
    if back.requests.iter().any(|it| matches!(it, Request::Create { .. })) {
        let mut turning = None;
        _ = layout.foresee(writer, &Request::Batch(back.requests.clone()), &mut |after| {
            turning = turning_with_their_pipes(after, &back.requests, pieces)
        });
        back.requests.extend(turning);
    }
    entries.extend(shapes.filter_map(Piece::entry));
    entries.extend(tie_entries.into_iter().map(|it| it.0));
    back.requests.extend(entries.into_iter().map(|key| Request::Close { key, closing: Closing::Restored }));
    back
}

/// The write that mirrors the old fittings which some requests have brought back, where their pipes have been mirrored since.
/// One that may have missed a reversal which no count shows stays as it was, and is listed.
fn turning_with_their_pipes(after: &Layout, requests: &[Request], pieces: &[Piece]) -> Option<Request> {
    let made = |it: &Request| if let Request::Create { shape, .. } = it { after.shape(shape) } else { None };
    // Of several pieces for one line, the first has made the shape.
    let creations = pieces.iter().rev().filter(|it| matches!(it.request(), Request::Create { .. }));
    let creations = BTreeMap::from_iter(creations.filter_map(|it| Some((it.shapes().first()?.1.origin, it))));
    let writes = |it: ShapeView| creations.get(&it.origin()).map(|piece| it.writes_on_return(piece));
    let values = Vec::from_iter(requests.iter().filter_map(made).filter_map(writes).flatten());
    (!values.is_empty()).then_some(Request::Set { values })
}

fn statement_of(tie: &Request) -> Option<(String, String)> {
    tie.stated().map(|(id, text)| (id.into(), text.into()))
}

/// Takes out the definitions and checks that would be refused after some other requests, and says why.
fn sift(
    layout: &mut Layout,
    writer: Writer,
    before: &[Request],
    ties: &mut Vec<Request>,
    counts: impl Fn(&Refusal) -> bool,
) -> Vec<String> {
    let mut reasons = Vec::new();
    // A refused formula may have added an attribute that another needs, so what is left is tried again.
    while !ties.is_empty() {
        #[cfg(test)]
        tests::REHEARSALS.set(tests::REHEARSALS.get() + 1);
        let refusals = refused_ties(layout, writer, &Request::Batch([before, ties].concat()));
        let placed = |it: Refusal| Some((it.item?.checked_sub(before.len())?, it.message));
        let refused = BTreeMap::from_iter(refusals.into_iter().filter(&counts).filter_map(placed));
        if refused.is_empty() {
            break;
        }
        take_out(ties, refused, &mut reasons);
    }
    reasons
}

/// Takes out those of the constraints that were `in_force` which would move a shape that is here, and says why.
fn sift_pulling(
    layout: &mut Layout,
    writer: Writer,
    before: &[Request],
    ties: &mut Vec<Request>,
    in_force: &BTreeSet<String>,
) -> Vec<String> {
    let is_tried =
        |tie: &Request| matches!(tie, Request::Define { constraint, .. } if in_force.contains(constraint));
    let mut reasons = Vec::new();
    while ties.iter().any(is_tried) {
        let tried = || ties.iter().enumerate().filter(|(_, tie)| is_tried(tie));
        let terms = Vec::from_iter(tried().map(|(at, tie)| (at, terms_in(layout, tie))));
        let batch = Request::Batch(before.iter().chain(tried().map(|it| it.1)).cloned().collect());
        let mut pulling = BTreeMap::new();
        // What is refused for another reason is refused again, and explained, when the edit is made.
        _ = layout.foresee(writer, &batch, &mut |after| {
            for (at, terms) in &terms {
                let moved = terms.iter().find(|(name, value)| after.get(name).as_ref() != Some(value));
                let why = |name| format!("a constraint would move {name}, which has changed since");
                pulling.extend(moved.map(|(name, _)| (*at, why(name))));
            }
        });
        if pulling.is_empty() {
            break;
        }
        take_out(ties, pulling, &mut reasons);
    }
    reasons
}

/// The attributes here that a tie names, with their values.
fn terms_in(layout: &Layout, tie: &Request) -> Vec<(String, Value)> {
    let named = tie.stated().and_then(|(_, text)| attributes_in(text).ok()).unwrap_or_default();
    let names = named.into_iter().map(|(shape, field)| attribute_name(&shape, &field));
    names.filter_map(|name| layout.get(&name).map(|value| (name, value))).collect()
}

/// Adds the write of those values that would not show without it, and says which cannot. Returns the others' entries.
fn add_values(
    layout: &mut Layout,
    writer: Writer,
    back: &mut Restoration,
    values: Vec<(String, Value, Option<Key>)>,
) -> BTreeSet<Key> {
    if values.is_empty() {
        return BTreeSet::new();
    }
    let mut aims = Vec::new();
    // On a shape that comes back they are written in any case, so that a merge can tell them from its first values.
    let (mut wanted, mut is_astray) =
        (Vec::new(), back.requests.iter().any(|it| matches!(it, Request::Create { .. })));
    _ = layout.foresee(writer, &Request::Batch(back.requests.clone()), &mut |after| {
        let mut levers = Levers::new(after);
        for (name, value, entry) in &values {
            let shows = shows(after, name, value);
            let locked = after.attribute(name).filter(|&it| it.is_locked() && !levers.goes_through(it));
            if !shows && let Some(locked) = locked {
                let holder = locked.held_by().map_or("a constraint".into(), |it| it.sign().to_string());
                back.left_out.push(format!("{name} is held by {holder}"));
                continue;
            }
            aims.push((name.clone(), value, *entry));
            if locked.is_none() {
                is_astray |= !shows;
                wanted.push((name.clone(), value.clone()));
            }
        }
    });
    back.requests.extend((is_astray && !wanted.is_empty()).then_some(Request::Set { values: wanted }));
    _ = layout.foresee(writer, &Request::Batch(back.requests.clone()), &mut |after| {
        let missed = aims
            .extract_if(.., |(name, value, _)| !shows(after, name, value) && !is_rounded(after, name, value));
        back.left_out.extend(missed.map(|(name, ..)| {
            match after.attribute(&name).is_some_and(|it| it.is_locked()) {
                true => format!("{name} is kept from there by a bound or a relation"),
                false => format!("{name} is now tied to another of these values"),
            }
        }));
    });
    aims.into_iter().filter_map(|(.., entry)| entry).collect()
}

/// Whether a write that has gone through has come as near as its lever's whole micrometres let it.
fn is_rounded(layout: &Layout, name: &str, value: &Value) -> bool {
    let shown = layout.attribute(name).filter(|it| it.is_locked()).map(|it| it.value());
    matches!((shown, value), (Some(Value::Number(shown)), Value::Number(aim)) if shown.abs_diff(*aim) <= 50)
}

/// An attribute that has been taken away is still there while an equation names it.
fn shows(layout: &Layout, name: &str, value: &Value) -> bool {
    layout.attribute(name).map_or(*value == Value::Absent, |it| {
        it.value() == value.or_empty(it.field())
            && (*value != Value::Absent || layout.raw().is_emptied(it.attr()))
    })
}

/// Requests for free shapes in the place of those that the `later` ties wait for, with the attributes that they name.
fn stand_ins(layout: &Layout, back: &Restoration) -> Vec<Request> {
    let mut gone = BTreeMap::<String, BTreeSet<String>>::new();
    for (_, text) in back.later.iter().filter_map(Request::stated) {
        for (shape, field) in attributes_in(text).unwrap_or_default() {
            gone.entry(shape).or_default().insert(field);
        }
    }
    for item in &back.requests {
        if let Request::Create { shape, .. } = item {
            gone.remove(shape);
        }
    }
    gone.retain(|shape, _| layout.shape(shape).is_none());
    let stand_in = |(shape, names): (String, BTreeSet<String>)| {
        let fields = Vec::from_iter(names.iter().map(|name| Field::named(name, false)));
        let is_pipe =
            fields.iter().any(|it| it.standard_index(true).is_some() && it.standard_index(false).is_none());
        let further = fields.iter().filter(|it| it.can_be_added());
        let values = further.map(|it| (it.name().into(), Value::empty(it))).collect();
        Request::Create { shape, kind: if is_pipe { PIPE_KIND } else { "box" }.into(), values }
    };
    gone.into_iter().map(stand_in).collect()
}

/// Removes the ties at some places, and notes why.
fn take_out(ties: &mut Vec<Request>, faults: BTreeMap<usize, String>, reasons: &mut Vec<String>) {
    let mut places = 0..;
    ties.retain(|_| places.next().is_some_and(|at| !faults.contains_key(&at)));
    reasons.extend(faults.into_values());
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(pub static REHEARSALS: Cell<usize> = const { Cell::new(0) });

    #[test]
    fn any_number_of_refused_ties_take_two_rehearsals() {
        let lock = |at: usize| Request::Define {
            constraint: format!("c{at}"),
            eq: format!("A.x = {at}"),
            adjust: None,
            computes: None,
        };
        let shape = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        let mut ties = Vec::from_iter((0..100).map(lock));
        let reasons = sift(&mut Layout::new(), Writer::from_random(1), &[shape], &mut ties, |_| true);
        assert_eq!((ties, reasons.len(), REHEARSALS.get()), (vec![lock(0)], 99, 2));
    }
}
