//! Which shape stands for a deleted one. Its id does not say, since a namesake can arrive at any time.
//!
//! An edit that brings shapes back says so, and the [graveyard](super::graveyard) notes what each has come back as.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::graveyard::Buried;
use crate::{Edit, Field, Id, Layout, Op, Request, ShapeView, Value, identity_in, shown_values};

/// The other shapes that a shape is tied to, each with the id that its author gave it.
pub(super) type Neighbours = BTreeMap<Id, String>;

/// An id without the suffix that tells it from a namesake's.
fn plain(name: &str) -> &str {
    name.rsplit_once('~').filter(|_| identity_in(name).is_some()).map_or(name, |(plain, _)| plain)
}

/// The op by which an edit says that it brings back a shape which some edit had made. It points as far before time 0
/// as that edit is after it.
fn mark(edit: &Edit, gone: Id) -> Op {
    Op::Saw { age_us: edit.time + gone.time(), tag: gone.writer_number() as u8 }
}

/// The shapes that an edit makes, by their plain ids and kinds.
fn made_by(edit: &Edit) -> BTreeMap<(&str, &str), (Id, &[Value])> {
    let made = edit.parts().filter_map(|(id, op)| match op {
        Op::Create { name, kind, values } => Some(((plain(name), &**kind), (id, &**values))),
        _ => None,
    });
    made.collect()
}

impl Buried {
    fn key(&self) -> (&str, &str) {
        (plain(&self.name), &self.kind)
    }

    /// Whether it showed these values of its kind's standard fields.
    fn showed(&self, values: &[Value]) -> bool {
        let shown =
            |field: &Field| shown_values(&self.values).find(|it| it.0 == field.name()).map(|it| &it.1);
        Field::standard(&self.kind)
            .iter()
            .zip(values)
            .all(|(field, it)| shown(field) == Some(&it.clone().shown()))
    }

    /// The neighbour that an id in one of its ties stood for.
    pub(super) fn neighbour(&self, name: &str) -> Option<Id> {
        let given = self.neighbours.iter().find(|(_, given)| *given == name).map(|(&id, _)| id);
        given.or_else(|| identity_in(name).filter(|id| self.neighbours.contains_key(id)))
    }
}

impl ShapeView<'_> {
    pub(super) fn neighbours(&self) -> Neighbours {
        let tied = self.constraints().flat_map(|it| Vec::from_iter(it.terms().map(|term| term.shape())));
        let all = tied.chain(self.checks().flat_map(|it| it.shapes()));
        all.filter(|it| it.id() != self.id()).map(|it| (it.id(), it.given_name().into())).collect()
    }
}

impl Layout {
    /// The marks for the shapes that an own edit brings back: those that its author `means`, or if there are none, the
    /// last to be deleted of those that it makes just as they were.
    pub(super) fn marks_for_remakes(&self, edit: &Edit, means: &[Id]) -> Vec<Op> {
        let graveyard = &self.casualties.graveyard;
        let made = if graveyard.all().next().is_some() { made_by(edit) } else { BTreeMap::new() };
        if made.is_empty() {
            return Vec::new();
        }
        let mut alike = BTreeMap::new();
        for (buried, _) in graveyard.all().filter(|_| means.is_empty()) {
            if made.get(&buried.key()).is_some_and(|(_, values)| buried.showed(values)) {
                let last = alike.entry(buried.key()).or_insert((buried.deletion, buried.shape));
                *last = (buried.deletion, buried.shape).max(*last);
            }
        }
        let gone = means.iter().copied().chain(alike.into_values().map(|(_, shape)| shape));
        let mut makers = FxHashSet::default();
        gone.filter(|it| makers.insert(it.with_part(0))).map(|it| mark(edit, it)).collect()
    }

    /// Notes what the shapes that a new edit brings back have come back as.
    pub(crate) fn note_remakes(&mut self, edit: &Edit) {
        let name = |op: &Op| if let Op::Saw { age_us, tag } = *op { Some((age_us, tag)) } else { None };
        let marks = FxHashSet::from_iter(edit.ops.iter().rev().map_while(name).filter(|it| it.0 > edit.time));
        if marks.is_empty() {
            return;
        }
        let (made, graveyard) = (made_by(edit), &mut self.casualties.graveyard);
        let is_marked = |it: &&Buried| name(&mark(edit, it.shape)).is_some_and(|it| marks.contains(&it));
        let back = graveyard.all().map(|(it, _)| it).filter(is_marked);
        for (gone, again) in Vec::from_iter(back.filter_map(|it| Some((it.shape, made.get(&it.key())?.0)))) {
            graveyard.note_remake(gone, again);
        }
    }

    /// Notes the other shapes in a new edit's definitions and checks that name a deleted one.
    pub(super) fn note_strays_neighbours(&mut self, edit: &Edit) {
        let made = BTreeMap::from_iter(made_by(edit).into_iter().map(|((name, _), (id, _))| (id, name)));
        for op in &edit.ops {
            let (Op::Define { shapes, .. } | Op::Check { shapes, .. }) = op else { continue };
            let shapes = Vec::from_iter(shapes.iter().map(|it| it.resolve(edit.priority())));
            for &gone in &shapes {
                let graveyard = &self.casualties.graveyard;
                let given = |id: Id| {
                    let name = self.shape_with(id).map(|it| it.given_name()).or(made.get(&id).copied());
                    Some((id, name.or_else(|| Some(plain(&graveyard.get(id)?.name)))?.to_owned()))
                };
                if graveyard.get(gone).is_some() {
                    let others = shapes.iter().copied().filter(|&it| it != gone).filter_map(given).collect();
                    self.casualties.graveyard.note_neighbours(gone, others);
                }
            }
        }
    }

    /// A shape, or what it is known to have been brought back as.
    pub fn shape_for(&self, shape: Id) -> Option<ShapeView<'_>> {
        let mut next = std::collections::BTreeSet::from([shape]);
        // Each is newer than what it stands for, and the earliest of two is the one that stays.
        while let Some(id) = next.pop_first() {
            if let Some(shape) = self.shape_with(id) {
                return Some(shape);
            }
            let remakes = self.casualties.graveyard.get(id).into_iter().flat_map(|it| &it.remakes);
            next.extend(remakes.filter(|&&it| it > id));
        }
        None
    }

    /// The shape that an id in the ties of a deleted one stood for, if that is known.
    pub fn neighbour_of_deleted(&self, shape: Id, name: &str) -> Option<Id> {
        self.casualties.graveyard.get(shape)?.neighbour(name)
    }

    /// Some requests with the ids that the shapes which they `meant` show now. One that is gone gets an id that no shape shows.
    pub fn following(&self, requests: &[Request], meant: impl Fn(&str) -> Option<Id>) -> Vec<Request> {
        let made = FxHashSet::from_iter(requests.iter().filter_map(|it| match it {
            Request::Create { shape, .. } => Some(&**shape),
            _ => None,
        }));
        let is_made = |name: &str| made.contains(name);
        let follow =
            |name: &str| match meant(name).filter(|_| !is_made(name)).map(|id| (id, self.shape_for(id))) {
                Some((_, Some(shape))) if !is_made(&shape.name()) => shape.name().into(),
                Some((id, None)) if self.shape(name).is_some() => {
                    crate::registry::derived(name, &format!("{id:?}"))
                }
                _ => name.to_owned(),
            };
        requests.iter().map(|it| it.with_shapes(follow)).collect()
    }
}
