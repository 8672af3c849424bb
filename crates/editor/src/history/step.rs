//! What one gesture changed. Things are held by id, so a shape that is deleted and brought back is still found.

use std::collections::BTreeMap;

use loft_layout::{
    ConstraintView, Id, Layout, Reach, Request, ShapeView, Value, attribute_name, attributes_in,
};

use crate::items;

const MOST_ANCHORS: usize = 128;

/// An attribute that a step wrote, or that one of its constraints names.
pub(super) struct Change {
    pub shape: String,
    /// `None` if the step added the attribute.
    pub before: Option<Value>,
    pub after: Option<Value>,
}

pub(super) struct Removed {
    pub definition: Request,
    /// Its attributes' names, with the adjustable ones first.
    pub terms: Vec<String>,
    pub adjustable: usize,
}

#[derive(Default)]
pub struct Step {
    pub(super) label: String,
    /// Its author has been told that a colleague's work is in its way.
    pub(super) blocked: bool,
    pub(super) values: BTreeMap<String, Change>,
    /// The values, before and after, of attributes that it did not write, where its ripple had a choice of what to
    /// move. Writing the old values back may make another choice, and these put that right.
    pub(super) anchors: BTreeMap<String, [Value; 2]>,
    /// The shapes that it made, as the requests that would make them as it left them.
    pub(super) created: Vec<Request>,
    pub(super) deleted: Vec<Request>,
    /// The constraints that it defined, with their equations.
    pub(super) defined: BTreeMap<String, String>,
    pub(super) removed: BTreeMap<Id, Removed>,
}

/// The request that would make a shape as it is now.
pub fn shape_request(shape: ShapeView) -> Request {
    let values = shape.values().into_iter().map(|(field, value)| (field.into(), value)).collect();
    Request::Create { shape: shape.name().into(), kind: shape.kind().into(), values }
}

/// The request that would define a constraint as it is, with the same follower.
pub fn definition_of(constraint: &ConstraintView) -> Request {
    let follower = constraint.terms().next().filter(|_| constraint.adjustable() > 1);
    Request::Define {
        constraint: constraint.name().into(),
        eq: constraint.eq(),
        adjust: constraint.adjust(),
        computes: follower.map(|follower| follower.name()),
    }
}

impl Step {
    /// Notes all that a request is about to change, and for the `first` edit of a step its anchors too.
    pub(super) fn before(layout: &Layout, request: &Request, first: bool) -> Self {
        let mut step = Self::default();
        for item in items(request) {
            match item {
                Request::Create { .. } => step.created.push(item.clone()),
                Request::Set { values } => values.iter().for_each(|(name, _)| step.watch(layout, name)),
                Request::Define { constraint, eq, .. } => {
                    step.defined.insert(constraint.clone(), String::new());
                    for (shape, field) in attributes_in(eq).unwrap_or_default() {
                        let attribute = layout.shape(&shape).and_then(|shape| shape.attribute(&field));
                        step.watch(layout, &attribute.map_or(attribute_name(&shape, &field), |it| it.name()));
                    }
                }
                Request::Remove { constraint } => {
                    layout.constraint(constraint).into_iter().for_each(|it| step.note_removal(layout, it));
                }
                Request::Delete { shape } => {
                    let Some(shape) = layout.shape(shape) else { continue };
                    step.deleted.push(shape_request(shape));
                    shape.constraints().for_each(|constraint| step.note_removal(layout, constraint));
                }
                Request::Check { .. } | Request::Uncheck { .. } => {}
                Request::Move { .. } | Request::Batch(_) => {
                    unreachable!("the editor makes flat batches of sets")
                }
            }
        }
        let moves = |item: &Request| matches!(item, Request::Set { .. } | Request::Define { .. });
        if first && items(request).iter().any(moves) {
            let mut reach = layout.reach();
            step.values.keys().filter_map(|name| layout.attribute(name)).for_each(|it| _ = reach.add(it));
            step.anchors = Self::anchored(&reach).anchors;
        }
        step
    }

    /// A step that has changed nothing yet, and will have this reach.
    pub(super) fn anchored(reach: &Reach) -> Self {
        let anchors = reach.choices().take(MOST_ANCHORS).map(|it| (it.name(), [it.value(), it.value()]));
        Self { anchors: anchors.collect(), ..Self::default() }
    }

    fn watch(&mut self, layout: &Layout, name: &str) {
        let Some((shape, _)) = attributes_in(name).ok().and_then(|mut named| named.pop()) else { return };
        if layout.shape(&shape).is_some() {
            self.values.entry(name.into()).or_insert(Change { shape, before: layout.get(name), after: None });
        }
    }

    fn note_removal(&mut self, layout: &Layout, constraint: ConstraintView) {
        if !self.removed.contains_key(&constraint.id()) {
            let terms: Vec<String> = constraint.terms().map(|term| term.name()).collect();
            terms.iter().for_each(|term| self.watch(layout, term));
            let (definition, adjustable) = (definition_of(&constraint), constraint.adjustable());
            self.removed.insert(constraint.id(), Removed { definition, terms, adjustable });
        }
    }

    /// Takes in the notes on an edit that has now been made.
    pub(super) fn absorb(&mut self, edit: Self, layout: &Layout) {
        for (name, mut change) in edit.values {
            let after = layout.get(&name);
            if let Some([before, _]) = self.anchors.remove(&name) {
                change.before = Some(before);
            }
            self.values.entry(name).or_insert(change).after = after;
        }
        for (name, values) in edit.anchors {
            if !self.values.contains_key(&name) {
                self.anchors.entry(name).or_insert(values);
            }
        }
        self.anchors.retain(|name, [_, after]| layout.get(name).map(|now| *after = now).is_some());
        let created = edit.created.iter().filter_map(|request| layout.shape(shape_name(request)));
        self.created.extend(created.map(shape_request));
        let defined =
            edit.defined.into_keys().filter_map(|name| Some((layout.constraint(&name)?.eq(), name)));
        self.defined.extend(defined.map(|(eq, name)| (name, eq)));
        self.deleted.extend(edit.deleted);
        self.removed.extend(edit.removed);
    }

    /// Adds anchors, given their values from before the step.
    pub(super) fn add_anchors(&mut self, layout: &Layout, anchors: &[(String, Value)]) {
        for (name, before) in anchors.iter().filter(|(name, _)| !self.values.contains_key(name)) {
            self.anchors.extend(layout.get(name).map(|after| (name.clone(), [before.clone(), after])));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.records() == self.values.values().filter(|change| change.before == change.after).count()
    }

    pub(super) fn records(&self) -> usize {
        self.values.len() + self.created.len() + self.deleted.len() + self.defined.len() + self.removed.len()
    }
}

/// The id in a request that makes a shape.
pub(super) fn shape_name(request: &Request) -> &str {
    match request {
        Request::Create { shape, .. } => shape,
        _ => unreachable!("only creations are recorded as shapes"),
    }
}
