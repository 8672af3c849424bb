//! Fitting the edit that brings lost work back to a layout that has moved on since.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::Loss;
use crate::field::PIPE_KIND;
use crate::{
    Field, Layout, Reason, Refusal, Request, ShapeView, Value, Writer, attributes_in, free_id, shown_values,
    split_attribute,
};

/// What can be made now of a [loss's edit](super::Loss::request).
#[derive(Default)]
pub struct Refit {
    /// The parts that can, without those that are there already.
    pub requests: Vec<Request>,
    /// The definitions and checks that name another shape which is gone.
    pub later: Vec<Request>,
    /// Why each definition or check that was [left out](Layout::restoring) would be refused.
    pub left_out: Vec<String>,
    /// The shape's old id and its new one, if another shape has taken the old.
    pub renamed: Option<[String; 2]>,
    /// A shape of its kind has its id, and may be itself, brought back and changed since. The edit is left as it was.
    pub is_in_doubt: bool,
}

/// The id and the text of a definition or a check.
fn stated(request: &Request) -> Option<(&String, &String)> {
    match request {
        Request::Define { constraint: id, eq: text, .. } | Request::Check { check: id, rule: text } => {
            Some((id, text))
        }
        _ => None,
    }
}

/// Whether a shape has only the values that a deleted one had, or that were lost with it.
fn is_back(shape: ShapeView, made: &[(String, Value)], lost: &[(String, Value)]) -> bool {
    shown_values(made).all(|(field, then)| {
        let lost = lost.iter().find(|(name, _)| split_attribute(name).is_ok_and(|it| it.1 == *field));
        shape.value(field).is_none_or(|now| now == *then || lost.is_some_and(|(_, lost)| now == *lost))
    })
}

impl Layout {
    /// A loss's edit, fitted, without the definitions and checks that would have it all refused. It changes nothing.
    pub fn restoring(&mut self, writer: Writer, loss: &Loss) -> Option<Refit> {
        let mut refit = self.refit(&loss.request()?, None);
        refit.left_out = self.sift(writer, &[], &mut refit.requests, |_| true);
        let before = [refit.requests.clone(), self.old_stand_ins(&refit)].concat();
        // Any other refusal may be a stand-in's fault.
        let is_clash = |it: &Refusal| matches!(it.reason, Reason::Cycle | Reason::Conflict);
        refit.left_out.extend(self.sift(writer, &before, &mut refit.later, is_clash));
        Some(refit)
    }

    /// Requests for free shapes in the place of those that the `later` ties wait for, with the attributes that they name.
    fn old_stand_ins(&self, refit: &Refit) -> Vec<Request> {
        let mut gone = BTreeMap::<String, BTreeSet<String>>::new();
        for (_, text) in refit.later.iter().filter_map(stated) {
            for (shape, field) in attributes_in(text).unwrap_or_default() {
                gone.entry(shape).or_default().insert(field);
            }
        }
        for item in &refit.requests {
            if let Request::Create { shape, .. } = item {
                gone.remove(shape);
            }
        }
        gone.retain(|shape, _| self.shape(shape).is_none());
        let stand_in = |(shape, names): (String, BTreeSet<String>)| {
            let fields = Vec::from_iter(names.iter().map(|name| Field::named(name, false)));
            let is_pipe = fields
                .iter()
                .any(|it| it.standard_index(true).is_some() && it.standard_index(false).is_none());
            let further = fields.iter().filter(|it| it.can_be_added());
            let values = further.map(|it| (it.name().into(), Value::empty(it))).collect();
            Request::Create { shape, kind: if is_pipe { PIPE_KIND } else { "box" }.into(), values }
        };
        gone.into_iter().map(stand_in).collect()
    }

    /// Fits a loss's edit to this layout. The layout does not say whether a shape with a deleted one's id is that shape
    /// again, so `is_same` gives a person's word on it.
    pub fn refit(&self, edit: &Request, is_same: Option<bool>) -> Refit {
        let items = if let Request::Batch(items) = edit { &items[..] } else { std::slice::from_ref(edit) };
        let lost = items
            .iter()
            .find_map(|it| if let Request::Set { values } = it { Some(&values[..]) } else { None });
        let (mut refit, mut made) = (Refit::default(), None);
        let mut own_ids = BTreeSet::from_iter(items.iter().filter_map(stated).map(|(id, _)| id.clone()));
        // Another loss may bring these back.
        let buried_ids = LazyCell::new(|| {
            BTreeSet::from_iter(self.casualties.graveyard.all().flat_map(|(it, _)| it.tie_names()))
        });
        for item in items {
            if let Request::Create { shape, kind, values } = item {
                let alike = |id: &str| self.shape(id).filter(|it| it.kind() == kind);
                let is_there =
                    |id: &str| alike(id).is_some_and(|it| is_back(it, values, lost.unwrap_or_default()));
                let id = match (self.shape(shape), alike(shape)) {
                    (None, _) => shape.clone(),
                    (_, Some(_)) if is_there(shape) || is_same == Some(true) => shape.clone(),
                    (_, Some(_)) if is_same.is_none() => {
                        return Refit { requests: items.to_vec(), is_in_doubt: true, ..refit };
                    }
                    _ => free_id(shape, |id| self.shape(id).is_some() && !is_there(id)),
                };
                refit.renamed = (id != *shape).then(|| [shape.clone(), id.clone()]);
                if self.shape(&id).is_some() {
                    continue;
                }
                made = Some(id);
            }
            let new_id = |id: &str| {
                refit.renamed.as_ref().filter(|[old, _]| old == id).map_or(id, |[_, new]| new).to_owned()
            };
            let mut item = item.with_shapes(new_id);
            let is_check = matches!(item, Request::Check { .. });
            let is_taken =
                |id: &str| if is_check { self.check(id).is_some() } else { self.constraint(id).is_some() };
            if let Request::Define { constraint: id, eq: text, .. }
            | Request::Check { check: id, rule: text } = &mut item
            {
                if is_taken(id) && made.is_none() {
                    continue;
                } else if is_taken(id) {
                    *id = free_id(id, |id| is_taken(id) || own_ids.contains(id) || buried_ids.contains(id));
                    own_ids.insert(id.clone());
                }
                let named = attributes_in(text).unwrap_or_default();
                if named.iter().any(|(shape, _)| Some(shape) != made.as_ref() && self.shape(shape).is_none())
                {
                    refit.later.push(item);
                    continue;
                }
            }
            refit.requests.push(item);
        }
        refit
    }
}
