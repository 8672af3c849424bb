//! What a step's ids stand for. A colleague's edit can give an id to a namesake at any time, so steps note identities
//! too, and are rewritten when one of them is about to be used and has strayed.
//!
//! What is gone is still held by its id, since it may be brought back. It gets a free one if something else has that.
//! A newer shape with the id leaves the step as it is, and gets its ties only if it is the same shape brought back.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Id, Layout, Request, Writer, WrittenBy, free_id, identity_in, split_attribute};

use super::{History, Step};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sort {
    Shape,
    Constraint,
    Check,
}

impl Sort {
    pub const ALL: [Self; 3] = [Self::Shape, Self::Constraint, Self::Check];

    fn showing(self, layout: &Layout, name: &str) -> Option<Id> {
        match self {
            Self::Shape => layout.shape(name).map(|it| it.id()),
            Self::Constraint => layout.constraint(name).map(|it| it.id()),
            Self::Check => layout.check(name).map(|it| it.id()),
        }
    }

    fn name(self, layout: &Layout, id: Id) -> Option<Cow<'_, str>> {
        match self {
            Self::Shape => layout.shape_with(id).map(|it| it.name()),
            Self::Constraint => layout.constraint_with(id).map(|it| it.name()),
            Self::Check => layout.check_with(id).map(|it| it.name()),
        }
    }
}

/// An identity, and the one that it had before own edits made it again.
#[derive(Clone, Copy)]
pub(super) struct Meant {
    now: Id,
    first: Id,
}

/// How something has parted from its id.
enum Stray {
    Shows(String),
    /// It is gone, and what has its id is not itself brought back.
    Ousted(Id),
}

impl Step {
    fn note_meant(&mut self, layout: &Layout, sort: Sort, names: BTreeSet<String>) {
        let found = names.into_iter().filter_map(|name| Some((sort.showing(layout, &name)?, name)));
        self.meant[sort as usize].extend(found.map(|(id, name)| (name, Meant { now: id, first: id })));
    }

    /// In the notes on an edit that is about to be made.
    pub(super) fn note_meant_before(&mut self, layout: &Layout) {
        let fallen = self.fallen.keys().filter_map(|name| Some(split_attribute(name).ok()?.0.into()));
        let unchecked = self.unchecked.values().flat_map(|it| &it.shapes);
        let shapes = self.values.values().map(|it| &it.shape).chain(self.deleted.keys()).chain(unchecked);
        self.note_meant(layout, Sort::Shape, shapes.cloned().chain(fallen).collect());
        self.note_meant(layout, Sort::Constraint, self.removed.keys().cloned().collect());
        self.note_meant(layout, Sort::Check, self.unchecked.keys().cloned().collect());
    }

    /// Whether the edit that these notes are on takes away something which an earlier step may know by another id.
    pub(super) fn takes_away_a_namesake(&self) -> bool {
        let mut names = self.deleted.keys().chain(self.removed.keys()).chain(self.unchecked.keys());
        names.any(|name| identity_in(name).is_some())
    }

    /// The shapes that it deleted, and that some requests make again.
    pub(super) fn remade_by(&self, requests: &[Request]) -> Vec<Id> {
        let meant = |request: &Request| match request {
            Request::Create { shape, .. } => self.meant[Sort::Shape as usize].get(shape),
            _ => None,
        };
        requests.iter().filter_map(meant).map(|it| it.first).collect()
    }

    /// Whether the shape that shows an id is the one that it meant by that, or that one brought back.
    pub(super) fn finds(&self, layout: &Layout, name: &str) -> bool {
        let Some(shown) = layout.shape(name).map(|it| it.id()) else { return false };
        self.meant[Sort::Shape as usize].get(name).is_none_or(|meant| {
            [meant.now, meant.first]
                .into_iter()
                .any(|id| layout.shape_for(id).is_some_and(|it| it.id() == shown))
        })
    }

    fn strays<'a>(
        &'a self,
        layout: &'a Layout,
        own: &'a [Writer],
    ) -> impl Iterator<Item = (Sort, &'a String, Stray)> {
        let all =
            Sort::ALL.into_iter().flat_map(|sort| self.meant[sort as usize].iter().map(move |it| (sort, it)));
        all.filter_map(move |(sort, (name, meant))| {
            let stray = match sort.name(layout, meant.now) {
                Some(shown) => (shown != **name).then(|| Stray::Shows(shown.into()))?,
                None => {
                    let other = sort.showing(layout, name)?;
                    // A colleague may have deleted it and brought it back before an own deletion that had not seen that.
                    let deletion = layout.deletion_of(meant.first).filter(|it| !own.contains(&it.writer()));
                    // Or before another colleague's.
                    let is_back = sort == Sort::Shape
                        && layout.shape_for(meant.first).is_some_and(|it| it.id() == other);
                    let is_older = !is_back && other < deletion.unwrap_or(meant.first);
                    (is_older || self.sight.includes(layout, other)).then_some(Stray::Ousted(meant.now))?
                }
            };
            Some((sort, name, stray))
        })
    }

    pub(super) fn has_strayed(&self, layout: &Layout, own: &[Writer]) -> bool {
        self.strays(layout, own).next().is_some()
    }
}

impl History {
    /// Gives every step the ids that its things show now.
    pub(super) fn follow_ids(&mut self, layout: &Layout, own: &[Writer]) {
        let steps = || self.stacks.iter().flatten().chain(&self.open);
        let (mut free, mut given) = (BTreeMap::new(), BTreeSet::new());
        let mut new_id = |sort: Sort, old: &str, stray| match stray {
            Stray::Shows(name) => name,
            Stray::Ousted(gone) => String::clone(free.entry(gone).or_insert_with(|| {
                let is_remembered = |id: &str| steps().any(|it| it.meant[sort as usize].contains_key(id));
                let id = free_id(old, |id| {
                    sort.showing(layout, id).is_some() || given.contains(id) || is_remembered(id)
                });
                given.insert(id.clone());
                id
            })),
        };
        let changes = Vec::from_iter(steps().map(|step| {
            let mut changes: [BTreeMap<String, String>; 3] = Default::default();
            for (sort, old, stray) in step.strays(layout, own) {
                changes[sort as usize].insert(old.clone(), new_id(sort, old, stray));
            }
            changes
        }));
        for (step, changes) in self.stacks.iter_mut().flatten().chain(&mut self.open).zip(changes) {
            if changes.iter().any(|it| !it.is_empty()) {
                step.rename(|sort, old| changes[sort as usize].get(old).map_or(old, |it| it).into());
            }
        }
    }

    /// Notes what an edit has just made. To earlier steps, that stands for what had its id and is gone.
    pub(super) fn note_made(&mut self, edit: &mut Step, layout: &Layout) {
        let checks = edit.checked.keys().filter_map(|name| layout.check(name));
        let checked = checks.flat_map(|it| Vec::from_iter(it.shapes().map(|shape| shape.name().into())));
        edit.note_meant(layout, Sort::Shape, checked.collect());
        let made: [BTreeSet<String>; 3] = [
            edit.created.keys().cloned().collect(),
            edit.defined.keys().cloned().collect(),
            edit.checked.keys().cloned().collect(),
        ];
        for (sort, names) in Sort::ALL.into_iter().zip(made) {
            for step in self.stacks.iter_mut().flatten().chain(&mut self.open) {
                for name in &names {
                    let meant = step.meant[sort as usize].get_mut(name);
                    if let Some(meant) = meant.filter(|it| sort.name(layout, it.now).is_none()) {
                        meant.now = sort.showing(layout, name).unwrap_or(meant.now);
                    }
                }
            }
            edit.note_meant(layout, sort, names);
        }
    }
}
