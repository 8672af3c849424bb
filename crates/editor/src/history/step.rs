//! What one gesture changed. Things are held by id, so a shape that is deleted and brought back is still found.

use std::collections::BTreeMap;

use loft_layout::{
    AttributeView, CheckView, ConstraintView, Id, Layout, Request, ShapeView, Sight, Value, Writer,
    WrittenBy, attribute_name, attributes_in,
};

use super::meaning::Meant;
use crate::figure::axis_of;
use crate::items;

/// An attribute that a step wrote, or that one of its constraints names.
pub(super) struct Change {
    pub shape: String,
    /// `None` if the step added the attribute.
    pub before: Option<Value>,
    pub after: Option<Value>,
    /// Whether it was a source before the step, and after it.
    pub was_source: bool,
    pub is_source: bool,
    /// The step's last write of it. In the notes on one edit, that is not known yet.
    pub write: Option<Id>,
    /// In the notes on one edit: a colleague has changed it since the step's last edit.
    interrupted: bool,
}

pub(super) struct Removed {
    pub id: Id,
    pub definition: Request,
    /// The same, with the attribute that it computed as its follower.
    pub as_it_flowed: Request,
    /// Its attributes' names, with the adjustable ones first.
    pub terms: Vec<String>,
    pub adjustable: usize,
}

pub(super) struct Unchecked {
    pub id: Id,
    pub request: Request,
    pub shapes: Vec<String>,
}

#[derive(Default)]
pub struct Step {
    pub(super) label: String,
    /// What its author had seen when it began.
    pub(super) sight: Sight,
    /// One of its definitions was rejected.
    pub(super) rejected: bool,
    /// Its author has been told that a colleague's work is in its way.
    pub(super) blocked: bool,
    pub(super) values: BTreeMap<String, Change>,
    /// The other sources that gave way to it, with their values before and after. In the notes on one edit, all that may.
    pub(super) fallen: BTreeMap<String, [Value; 2]>,
    /// The shapes that it made, as the requests that would make them as it left them.
    pub(super) created: BTreeMap<String, Request>,
    pub(super) deleted: BTreeMap<String, Request>,
    /// In the notes on one edit, the identities of those.
    pub(super) deleting: Vec<(String, Id)>,
    /// For each of those, the attributes that somebody had set, with the values that they showed.
    pub(super) typed: BTreeMap<String, Vec<(String, Value)>>,
    /// The constraints that it defined, with their identities and equations.
    pub(super) defined: BTreeMap<String, (Id, String)>,
    pub(super) removed: BTreeMap<String, Removed>,
    /// The checks that it added, and those that it removed.
    pub(super) checked: BTreeMap<String, Request>,
    pub(super) unchecked: BTreeMap<String, Unchecked>,
    /// For each [sort](super::meaning::Sort), what its ids stand for.
    pub(super) meant: [BTreeMap<String, Meant>; 3],
}

/// The request that would make a shape as it is now.
pub fn shape_request(shape: ShapeView) -> Request {
    shape.request()
}

/// The request that would define a constraint as it is, with the same follower.
pub fn definition_of(constraint: &ConstraintView) -> Request {
    constraint.request_for(None)
}

/// Whether an attribute has been written since its shape was made.
pub(super) fn is_typed(attribute: AttributeView) -> bool {
    attribute.written().with_part(0) != attribute.shape().id().with_part(0)
}

impl Step {
    /// Notes all that a request is about to change.
    pub(super) fn before(layout: &Layout, request: &Request) -> Self {
        let mut step = Self::default();
        for item in items(request) {
            match item {
                Request::Create { shape, .. } => _ = step.created.insert(shape.clone(), item.clone()),
                Request::Set { values } => {
                    for (name, _) in values {
                        step.watch(layout, name).into_iter().for_each(|it| it.write = Some(Id::default()));
                    }
                }
                Request::Define { constraint, eq, .. } => {
                    step.defined.insert(constraint.clone(), Default::default());
                    for (shape, field) in attributes_in(eq).unwrap_or_default() {
                        let attribute = layout.shape(&shape).and_then(|shape| shape.attribute(&field));
                        step.watch(layout, &attribute.map_or(attribute_name(&shape, &field), |it| it.name()));
                        // A shorthand such as `right` names a size too.
                        let position = attribute.map(|it| it.field().name()).filter(|name| *name != field);
                        if let Some(axis) = position.and_then(axis_of) {
                            step.watch(layout, &attribute_name(&shape, axis.pick("w", "h")));
                        }
                    }
                }
                Request::Remove { constraint } => {
                    layout.constraint(constraint).into_iter().for_each(|it| step.note_removal(layout, it));
                }
                Request::Delete { shape } => {
                    let Some(shape) = layout.shape(shape) else { continue };
                    step.deleted.insert(shape.name().into(), shape.request());
                    step.deleting.push((shape.name().into(), shape.id()));
                    let typed = shape.attributes().filter(|it| is_typed(*it));
                    let typed = Some(Vec::from_iter(
                        typed.filter(|it| it.value() != Value::Error).map(|it| (it.name(), it.value())),
                    ))
                    .filter(|it| !it.is_empty());
                    step.typed.extend(typed.map(|typed| (shape.name().into(), typed)));
                    shape.checks().for_each(|check| step.note_unchecking(check));
                    shape.constraints().for_each(|constraint| step.note_removal(layout, constraint));
                }
                Request::Check { check, .. } => _ = step.checked.insert(check.clone(), item.clone()),
                Request::Uncheck { check } => {
                    layout.check(check).into_iter().for_each(|it| step.note_unchecking(it))
                }
                Request::Origin { .. } | Request::Gesture(_) | Request::Close { .. } => {}
                Request::Move { .. } | Request::Batch(_) => {
                    unreachable!("the editor makes flat batches of sets")
                }
            }
        }
        if items(request).iter().any(|item| matches!(item, Request::Set { .. } | Request::Define { .. })) {
            let followers = step.values.iter().filter(|(_, change)| !change.was_source);
            let sources = layout.sources_behind(followers.filter_map(|(name, _)| layout.attribute(name)));
            let sources = sources.into_iter().map(|it| (it.name(), [it.value(), it.value()]));
            step.fallen = sources.filter(|(name, _)| !step.values.contains_key(name)).collect();
        }
        step.note_meant_before(layout);
        step
    }

    /// A step that begins now.
    pub(super) fn at(layout: &Layout) -> Self {
        Self { sight: layout.sight(), ..Self::default() }
    }

    fn watch(&mut self, layout: &Layout, name: &str) -> Option<&mut Change> {
        let (shape, _) =
            attributes_in(name).ok()?.pop().filter(|(shape, _)| layout.shape(shape).is_some())?;
        let (before, was_source) = (layout.get(name), layout.attribute(name).is_none_or(|it| it.is_source()));
        let change = Change {
            shape,
            before,
            after: None,
            was_source,
            is_source: false,
            write: None,
            interrupted: false,
        };
        Some(self.values.entry(name.into()).or_insert(change))
    }

    fn note_removal(&mut self, layout: &Layout, constraint: ConstraintView) {
        if !self.removed.contains_key(&*constraint.name()) {
            let terms: Vec<String> = constraint.terms().map(|term| term.name()).collect();
            terms.iter().for_each(|term| _ = self.watch(layout, term));
            let as_it_flowed = constraint.request_for(constraint.output());
            let (definition, adjustable) = (definition_of(&constraint), constraint.adjustable());
            self.removed.insert(
                constraint.name().into(),
                Removed { id: constraint.id(), definition, as_it_flowed, terms, adjustable },
            );
        }
    }

    fn note_unchecking(&mut self, check: CheckView) {
        let shapes = check.shapes().map(|shape| shape.name().into()).collect();
        self.unchecked
            .insert(check.name().into(), Unchecked { id: check.id(), request: check.request(), shapes });
    }

    /// Whether a write or a constraint is a colleague's that its author had not seen when it began.
    pub(super) fn is_news(&self, layout: &Layout, own: &[Writer], priority: Id) -> bool {
        !own.contains(&priority.writer()) && !self.sight.includes(layout, priority)
    }

    /// Marks what colleagues have changed since this step's last edit, in the notes on its next. Taking the step back
    /// then returns to what they left.
    pub(super) fn mark_interruptions(&self, edit: &mut Self, layout: &Layout, own: &[Writer]) {
        for (name, change) in &mut edit.values {
            if self.values.get(name).is_some_and(|last| last.after != change.before)
                && let Some(attribute) = layout.attribute(name)
            {
                let path = attribute
                    .derivation()
                    .flat_map(|(tie, input)| [Some(tie.id()), input.map(|it| it.written())]);
                change.interrupted =
                    path.flatten().chain([attribute.written()]).any(|it| self.is_news(layout, own, it));
            }
        }
    }

    /// Takes in the notes on an edit that has now been made.
    pub(super) fn absorb(&mut self, edit: Self, layout: &Layout) {
        self.meant.iter_mut().zip(edit.meant).for_each(|(all, more)| all.extend(more));
        if edit.values.values().any(|change| change.interrupted) {
            self.fallen.clear();
        }
        self.typed.extend(edit.typed);
        self.absorb_removals(edit.deleted, edit.removed, edit.unchecked);
        for (name, mut change) in edit.values {
            let attribute = layout.attribute(&name);
            let (after, write) =
                (attribute.map(|it| it.value()), change.write.and(attribute).map(|it| it.written()));
            if change.interrupted {
                self.values.remove(&name);
            }
            if let Some((made, shape)) = self.created.get_mut(&change.shape).zip(layout.shape(&change.shape))
            {
                *made = shape.request();
            }
            if let Some([before, _]) = self.fallen.remove(&name) {
                (change.before, change.was_source) = (Some(before), true);
            }
            let change = self.values.entry(name).or_insert(change);
            (change.after, change.write) = (after, write.or(change.write));
            change.is_source = attribute.is_some_and(|it| it.is_source());
        }
        for (name, values) in edit.fallen {
            if !self.values.contains_key(&name) && layout.attribute(&name).is_some_and(|it| !it.is_source()) {
                self.fallen.entry(name).or_insert(values);
            }
        }
        self.fallen.retain(|name, [_, after]| layout.get(name).map(|now| *after = now).is_some());
        let created =
            edit.created.into_keys().filter_map(|name| Some((layout.shape(&name)?.request(), name)));
        self.created.extend(created.map(|(request, name)| (name, request)));
        let defined = edit.defined.into_keys().filter_map(|name| Some((layout.constraint(&name)?, name)));
        self.defined.extend(defined.map(|(it, name)| (name, (it.id(), it.eq()))));
        let checked =
            edit.checked.into_keys().filter_map(|name| Some((layout.check(&name)?.request(), name)));
        self.checked.extend(checked.map(|(request, name)| (name, request)));
    }

    /// What the step both made and took away is no part of it.
    fn absorb_removals(
        &mut self,
        deleted: BTreeMap<String, Request>,
        removed: BTreeMap<String, Removed>,
        unchecked: BTreeMap<String, Unchecked>,
    ) {
        self.deleted.extend(deleted.into_iter().filter(|(name, _)| self.created.remove(name).is_none()));
        self.removed.extend(removed.into_iter().filter(|(name, _)| self.defined.remove(name).is_none()));
        self.unchecked.extend(unchecked.into_iter().filter(|(name, _)| self.checked.remove(name).is_none()));
    }

    pub(super) fn is_empty(&self) -> bool {
        let is_same = |it: &&Change| it.before == it.after && it.was_source == it.is_source;
        self.records() == self.values.values().filter(is_same).count()
    }

    pub(super) fn records(&self) -> usize {
        let (shapes, constraints) =
            (self.created.len() + self.deleted.len(), self.defined.len() + self.removed.len());
        self.values.len()
            + self.fallen.len()
            + shapes
            + constraints
            + self.checked.len()
            + self.unchecked.len()
    }
}
