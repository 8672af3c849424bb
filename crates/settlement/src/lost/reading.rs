//! All that the rule asks of a solved layout.

use std::borrow::Cow;

use loft_layout::{Field, Id, Layout, Op, Piece, Priority, Template, Value, WrittenBy};
use loft_solver::{Attr, Flow, Mover};
use smallvec::SmallVec;

use super::open::{Place, Write};
use super::{Entry, Shape, Thing, Work};

pub(super) fn shows(layout: &Layout, shape: Id, field: &Field, value: &Value) -> bool {
    let (raw, attr) = (layout.raw(), layout.raw().attr_of(shape, field));
    attr.is_some_and(|attr| match raw.outranking(attr).filter(|_| raw.solver().pin(attr).is_none()) {
        Some(rival) => raw.is_emptied(rival) && value.or_empty(field) == Value::empty(field),
        None => raw.shown(attr) == value.or_empty(field),
    })
}

/// The attribute that decides what a place's name shows: its own, or one of the other type.
pub(super) fn decider(layout: &Layout, shape: Id, field: &Field) -> Option<Attr> {
    layout.raw().attr_of(shape, field).map(|attr| layout.raw().outranking(attr).unwrap_or(attr))
}

/// What an attribute's value moves with.
pub(super) fn mover(layout: &Layout, (shape, field): &Place) -> Option<Mover> {
    layout.raw().solver().mover(layout.raw().attr_of(*shape, field)?)
}

/// The id that something was given, and the one that it shows.
pub(super) fn ids_of(layout: &Layout, thing: Thing, id: Id) -> Option<(&str, Cow<'_, str>)> {
    match thing {
        Thing::Shape => layout.shape_with(id).map(|shape| (shape.given_name(), shape.name())),
        Thing::Constraint => {
            let con = layout.raw().find_constraint(id)?;
            Some((layout.raw().constraint_given_name(con), layout.raw().constraint_name(con)))
        }
        Thing::Check => layout
            .raw()
            .find_check(id)
            .map(|it| (layout.raw().check_given_name(it), layout.raw().check_name(it))),
    }
}

/// The one that shows an id.
pub fn holder(layout: &Layout, thing: Thing, name: &str) -> Option<Id> {
    match thing {
        Thing::Shape => layout.shape(name).map(|it| it.id()),
        Thing::Constraint => layout.constraint(name).map(|it| it.id()),
        Thing::Check => layout.check(name).map(|it| it.id()),
    }
}

/// Those that were given an id and show another, since an earlier one has it too. Each comes with the one that it shows.
pub fn namesakes(layout: &Layout, thing: Thing, name: &str) -> Vec<(Id, String)> {
    let all = Some(given(layout, thing, name)).filter(|all| all.len() > 1).into_iter().flatten();
    let shown = all.filter_map(|id| Some((id, ids_of(layout, thing, id)?.1)));
    shown.filter(|(_, shown)| shown != name).map(|(id, shown)| (id, shown.into())).collect()
}

fn given(layout: &Layout, thing: Thing, name: &str) -> SmallVec<[Id; 2]> {
    match thing {
        Thing::Shape => SmallVec::<[Id; 2]>::from_iter(
            layout.raw().shapes_given(name).map(|it| layout.raw().shape_id(it)),
        ),
        Thing::Constraint => {
            layout.raw().constraints_given(name).map(|it| layout.raw().constraint_id(it)).collect()
        }
        Thing::Check => layout.raw().checks_given(name).map(|it| layout.raw().check_id(it)).collect(),
    }
}

/// Whether an entry is for a curtain's lock, or for something that never showed.
pub(super) fn is_nobodys(layout: &Layout, entry: &Entry) -> bool {
    let is_lock =
        |piece: &Piece| piece.request().stated().is_some_and(|(id, _)| loft_layout::is_reserved(id));
    // A freeze's verdict comes ahead of its cut, when an earlier curtain of its writer's may still be down.
    layout.is_hidden(entry.id) && !matches!(entry.work, Work::Unfrozen(_))
        || matches!(&entry.work, Work::Tie { piece, .. } | Work::Rejected { piece, .. } if is_lock(piece))
}

/// What may lose its id when a writer's curtain is raised.
pub(super) fn contenders(layout: &Layout, writer: loft_layout::Writer) -> impl Iterator<Item = (Id, Thing)> {
    let contested =
        [Thing::Shape, Thing::Constraint, Thing::Check].into_iter().zip(layout.raw().contested_ids(writer));
    contested.flat_map(move |(thing, names)| {
        names.into_iter().flat_map(move |name| given(layout, thing, name)).map(move |id| (id, thing))
    })
}

/// The one that shows an id.
pub(super) fn holder_of(layout: &Layout, thing: Thing, name: &str) -> Option<Id> {
    match thing {
        Thing::Shape => layout.shape(name).map(|shape| shape.id()),
        Thing::Constraint => layout.raw().constraint_named(name).map(|con| layout.raw().constraint_id(con)),
        Thing::Check => layout.raw().check_named(name).map(|check| layout.raw().check_id(check)),
    }
}

/// What an op makes, and the id that it gives that.
pub(super) fn made_by(op: &Op) -> Option<(Thing, &str)> {
    match op {
        Op::Create { name, .. } => Some((Thing::Shape, name)),
        Op::Define { name, .. } => Some((Thing::Constraint, name)),
        Op::Check { name, .. } => Some((Thing::Check, name)),
        _ => None,
    }
}

/// The entry for something that shows another id than it was given.
pub(super) fn renaming(layout: &Layout, thing: Thing, id: Id) -> Option<Entry> {
    let (from, to) = ids_of(layout, thing, id).filter(|(given, shown)| given != shown)?;
    let work = Work::Renamed { thing, from: from.into(), to: to.into() };
    Some(Entry { id, work, winner: holder_of(layout, thing, from), sure: true })
}

pub(super) fn shape(layout: &Layout, identity: Id) -> Shape {
    layout.shape_with(identity).map_or_else(|| Shape::gone(identity), Shape::of)
}

/// A definition or a check as its op states it, given its edit's templates.
pub(super) fn stated(layout: &Layout, edit: Priority, op: &Op, templates: &[&Template]) -> Option<Piece> {
    let (Op::Define { shapes, .. } | Op::Check { shapes, .. }) = op else { return None };
    let shapes = Vec::from_iter(shapes.iter().map(|it| shape(layout, it.resolve(edit))));
    let names = Vec::from_iter(shapes.iter().map(|shape| Some(shape.name.clone())));
    let request = op.tie_request(templates, &names)?.ok()?;
    Piece::new(request, |name| shapes.iter().find(|shape| shape.name == name).map(|shape| shape.handle))
}

/// The pieces of shapes' constraints and checks, each with its identity. It pays for a rigid group's depth once.
pub(super) struct Ties<'a>(&'a Layout, Flow<'a>);

impl<'a> Ties<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        Self(layout, layout.raw().solver().flow())
    }

    /// Where a constraint may move the shape, that is the follower, so that its return moves little else.
    pub fn on(&mut self, slot: u32) -> Vec<(Id, Thing, Piece)> {
        let Self(layout, flow) = self;
        let constraints =
            layout.raw().constraints_on(slot).into_iter().map(|con| layout.raw().view_of(con, flow));
        let constraints = constraints.map(|constraint| {
            let mut adjustable = constraint.terms().take(constraint.adjustable());
            let follower = adjustable.find(|term| term.shape().slot() == slot);
            (constraint.id(), Thing::Constraint, constraint.piece(follower))
        });
        let checks = layout.shape_at(slot).into_iter().flat_map(|shape| shape.checks());
        constraints.chain(checks.map(|check| (check.id(), Thing::Check, check.piece()))).collect()
    }
}

/// The entry for a write that does not show.
pub(super) fn entry(layout: &mut Layout, id: Priority, write: &Write) -> Entry {
    let ((identity, field), value, winner) =
        (write.place.clone(), write.value.clone(), winner(layout, id, write));
    Entry { id, work: Work::Write { shape: shape(layout, identity), field, value }, winner, sure: write.sure }
}

/// The colleague's wish that holds the attribute of such a write now, if one does.
pub(super) fn winner(layout: &mut Layout, id: Priority, write: &Write) -> Option<Priority> {
    let (identity, ref field) = write.place;
    let wish = decider(layout, identity, field).and_then(|attr| layout.raw_mut().taken_at(attr));
    let reinstated = || {
        let attribute = layout.raw().attribute_view(layout.raw().attr_of(identity, field)?);
        let source = attribute.derivation().last().map_or(Some(attribute), |(_, input)| input)?;
        Some(source.reinstated()?.rank.lift)
    };
    let wish = wish.filter(|&it| loft_layout::takes_back(it)).and_then(|_| reinstated()).or(wish);
    wish.filter(|wish| wish.time() > 0 && wish.writer() != id.writer())
}

#[cfg(test)]
mod tests {
    use loft_authoring::Authoring;
    use loft_layout::{ImportStep, Priority, Rejection, Request, Writer};

    use super::*;

    #[test]
    fn a_rejected_freeze_is_told_though_its_owners_import_is_not_settled_yet() {
        let (mut layout, writer) = (Layout::new(), Writer::from_random(1));
        layout.author(writer, 1, &Request::Import(ImportStep::Lower)).unwrap();
        let id = Priority::new(9, writer.get(), 0);
        let work = Work::Unfrozen(Box::new(Rejection::forgotten(id, "aft".into())));
        assert!(layout.is_hidden(id) && !is_nobodys(&layout, &Entry { id, work, winner: None, sure: true }));
    }
}
