//! The edit that takes a step back, leaving out whatever would wipe a colleague's later work.
//!
//! | the step | is taken back unless |
//! |---|---|
//! | changed a value | the value is no longer the one that it left, or a colleague has since tied or locked it |
//! | made a shape | the shape is no longer as it was made, or something else names it |
//! | defined a constraint or a check | it is gone, says something else, or ties a shape that has to stay |
//! | deleted a shape | its id is in use |
//! | removed a constraint or a check | a colleague removed it too, one of its shapes is gone, or it would pull back something that has moved since |
//!
//! Later steps of one's own have been taken back by then, so what differs is a colleague's doing, whoever wrote it last.
//! This only proposes. A [trial](super::trial) finds what the edit would really move, and has it proposed again without that.

use loft_layout::{
    AttributeView, Id, Layout, Request, ShapeView, Value, Watch, Writer, WrittenBy, shown_values,
};
use rustc_hash::FxHashSet;

use super::step::{Change, Removed, Step, is_typed};
use super::{Origins, in_deleting_order};

/// What a colleague has done to something.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    Changed,
    Locked,
    Deleted,
    Removed,
}

#[derive(Default)]
pub struct Reversal {
    /// All but the writes.
    pub requests: Vec<Request>,
    /// The place among those of the request that writes again what had been set on the shapes that come back.
    pub retyped_at: Option<usize>,
    /// The values that it brings back, each with whether it was a source.
    pub values: Vec<(String, Value, bool)>,
    /// The ids of what is left as it is, for a colleague's sake.
    pub left: Vec<(String, Deed)>,
    /// The shapes that it brings back.
    pub shapes: Vec<String>,
    /// Those that it deletes, and does not.
    pub gone: FxHashSet<String>,
}

/// What trials have shown must be left as it is.
#[derive(Default)]
pub struct Held {
    pub attributes: FxHashSet<String>,
    /// The constraints and checks that are refused.
    pub ties: FxHashSet<String>,
}

/// A step, and the layout in which it is to be taken back.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub step: &'a Step,
    pub layout: &'a Layout,
    pub watch: &'a Watch,
    pub own: &'a [Writer],
    pub origins: &'a Origins,
}

struct Planner<'a> {
    case: Case<'a>,
    step: &'a Step,
    layout: &'a Layout,
    held: &'a Held,
    reversal: Reversal,
    /// Of the shapes that the step made, those that go and those that must stay.
    doomed: FxHashSet<&'a str>,
    spared: FxHashSet<&'a str>,
    restored: FxHashSet<&'a str>,
    /// The constraints that the step defined and that go.
    undefined: FxHashSet<&'a str>,
}

impl Case<'_> {
    pub fn reversal(self, held: &Held) -> Reversal {
        let (Self { step, layout, .. }, case) = (self, self);
        let (reversal, doomed, spared, restored, undefined) = Default::default();
        let mut planner = Planner { case, step, layout, held, reversal, doomed, spared, restored, undefined };
        planner.sort_shapes();
        planner.remove_ties();
        planner.swap_shapes();
        planner.restore_constraints();
        planner.restore_checks();
        planner.restore_values();
        planner.reversal
    }

    /// Whether a constraint is one that a colleague has made since the step.
    pub fn is_new_tie(&self, id: Id) -> bool {
        self.step.is_news(self.layout, self.own, *self.origins.get(&id).unwrap_or(&id))
    }

    /// Whether a colleague has made a shape since the step. Nothing says whether it stands for an earlier one with its id.
    fn is_new_shape(&self, shape: ShapeView) -> bool {
        self.step.is_news(self.layout, self.own, shape.id())
    }

    /// Whether a colleague has since chosen the value that an attribute has, or tied it.
    pub fn is_colleagues(&self, attribute: AttributeView, own_write: Option<Id>) -> bool {
        let is_chosen = match own_write {
            // A colleague who changed it and then took that back has not chosen it.
            Some(write) => self.watch.is_shared(attribute, write) || self.is_new_shape(attribute.shape()),
            None => {
                attribute.shows_its_write() && self.step.is_news(self.layout, self.own, attribute.written())
            }
        };
        let keep =
            self.watch.meant_keep(attribute).filter(|&it| self.step.is_news(self.layout, self.own, it));
        is_chosen || keep.is_some() || attribute.ties().any(|id| self.is_new_tie(id))
    }
}

fn blank_like(value: &Value) -> Value {
    if let Value::Text(_) = value { Value::Text(String::new()) } else { Value::Number(0) }
}

impl Planner<'_> {
    fn leave(&mut self, name: &str, deed: Deed) {
        self.reversal.left.push((name.into(), deed));
    }

    fn sort_shapes(&mut self) {
        for (name, made) in &self.step.created {
            match self.layout.shape(name) {
                Some(shape) if self.case.is_new_shape(shape) || self.is_built_on(shape, made) => {
                    self.spared.insert(name);
                    self.leave(name, Deed::Changed);
                }
                Some(_) => _ = self.doomed.insert(name),
                None => {}
            }
        }
        for name in self.step.deleted.keys() {
            if self.layout.shape(name).is_none() || self.doomed.contains(&**name) {
                self.restored.insert(name);
            }
        }
    }

    fn is_built_on(&self, shape: ShapeView, made: &Request) -> bool {
        let Request::Create { values, .. } = made else { return false };
        let is_changed = |attribute: AttributeView| {
            let (now, is_own) = (attribute.value(), self.case.own.contains(&attribute.written().writer()));
            match shown_values(values).find(|(field, _)| field == attribute.field().name()) {
                Some((_, then)) => *then != now && (attribute.is_source() || !is_own),
                None => now != blank_like(&now),
            }
        };
        shape.attributes().any(is_changed)
            || shape
                .constraints()
                .any(|it| self.step.defined.get(&*it.name()).is_none_or(|(_, eq)| *eq != it.eq()))
            || shape.checks().any(|it| self.step.checked.get(&*it.name()) != Some(&it.request()))
    }

    /// Whether a constraint or check on these shapes stays, since it holds one that does.
    fn holds_spared<'a>(&self, shapes: impl Iterator<Item = ShapeView<'a>>) -> bool {
        let names: Vec<_> = shapes.map(|shape| shape.name()).collect();
        names.iter().any(|name| self.spared.contains(&**name))
            && !names.iter().any(|name| self.doomed.contains(&**name))
    }

    fn remove_ties(&mut self) {
        let step = self.step;
        for (name, (id, eq)) in &step.defined {
            let replaced = step.removed.get(name);
            match self.layout.constraint(name) {
                Some(it) if self.holds_spared(it.terms().map(|term| term.shape())) => {}
                // Its equation reads otherwise once one of its shapes shows another id.
                Some(it)
                    if (it.id() == *id || it.eq() == *eq)
                        && replaced.is_none_or(|old| self.still_fits(name, old)) =>
                {
                    self.undefined.insert(name);
                    self.reversal.requests.push(Request::Remove { constraint: name.clone() });
                }
                Some(_) => self.leave(name, Deed::Changed),
                None if replaced.is_some() => self.leave(name, Deed::Removed),
                None => {}
            }
        }
        for (name, request) in &step.checked {
            match self.layout.check(name) {
                Some(it) if self.holds_spared(it.shapes()) => {}
                Some(it) if it.request() == *request => {
                    self.reversal.requests.push(Request::Uncheck { check: name.clone() });
                }
                Some(_) => self.leave(name, Deed::Changed),
                None if step.unchecked.contains_key(name) => self.leave(name, Deed::Removed),
                None => {}
            }
        }
    }

    fn swap_shapes(&mut self) {
        let doomed = self.doomed.iter().filter_map(|name| self.layout.shape(name));
        self.reversal.gone.extend(self.doomed.difference(&self.restored).map(|&name| name.into()));
        self.reversal.requests.extend(in_deleting_order(doomed.collect()));
        for (name, request) in self.step.deleted.iter().filter(|(name, _)| self.restored.contains(&***name)) {
            self.reversal.shapes.push(name.clone());
            self.reversal.requests.push(request.clone());
        }
        let typed = self.reversal.shapes.iter().filter_map(|shape| self.step.typed.get(shape));
        let values = Vec::from_iter(typed.flatten().cloned());
        if !values.is_empty() {
            self.reversal.retyped_at = Some(self.reversal.requests.len());
            self.reversal.requests.push(Request::Set { values });
        }
    }

    fn can_restore(&self, name: &str, change: &Change) -> bool {
        let is_colleagues = || {
            self.layout.attribute(name).is_some_and(|it| {
                self.case.is_colleagues(it, change.write)
                    || it.derivation().any(|(tie, _)| self.case.is_new_tie(tie.id()))
            })
        };
        self.layout.get(name) == change.after
            && !self.held.attributes.contains(name)
            && (change.before == change.after || !is_colleagues())
    }

    fn restore_values(&mut self) {
        for (name, change) in self.step.values.iter().filter(|(_, change)| change.before != change.after) {
            let Some(after) =
                change.after.as_ref().filter(|_| !self.step.created.contains_key(&change.shape))
            else {
                continue;
            };
            let before = change.before.clone().unwrap_or_else(|| blank_like(after));
            if self.can_restore(name, change) {
                self.reversal.values.push((name.clone(), before, change.was_source));
            } else if self.layout.get(name) != change.before {
                let deed = match self.layout.attribute(name) {
                    None => Deed::Deleted,
                    Some(attribute) if attribute.has_lock() => Deed::Locked,
                    Some(_) => Deed::Changed,
                };
                self.leave(&change.shape, deed);
            }
        }
    }

    fn restore_constraints(&mut self) {
        for (name, removed) in &self.step.removed {
            let is_replaced = self.step.defined.contains_key(name);
            if if is_replaced {
                !self.undefined.contains(&**name)
            } else {
                self.layout.constraint(name).is_some()
            } {
                continue;
            }
            if !is_replaced && self.case.watch.was_removed_by_both(removed.id) {
                self.leave(name, Deed::Removed);
            } else if self.still_fits(name, removed) {
                let spares = !is_replaced && self.is_set_by_colleague(&removed.terms[0]);
                self.reversal
                    .requests
                    .push(if spares { &removed.as_it_flowed } else { &removed.definition }.clone());
            } else {
                self.leave(name, Deed::Changed);
            }
        }
    }

    /// Whether an attribute's source is a value that a colleague set, which must not become a follower.
    fn is_set_by_colleague(&self, name: &str) -> bool {
        let Some(attribute) = self.layout.attribute(name) else { return false };
        let source = attribute.derivation().last().map_or(Some(attribute), |(_, input)| input);
        source.is_some_and(|it| !self.case.own.contains(&it.written().writer()) && is_typed(it))
    }

    /// Whether a removed constraint can come back without moving anything that has been moved since.
    fn still_fits(&self, name: &str, removed: &Removed) -> bool {
        let change = |term: &String| self.step.values.get(term);
        let is_restored = |term: &String| change(term).is_some_and(|it| self.restored.contains(&*it.shape));
        let is_as_left = |term: &String| change(term).is_some_and(|it| self.can_restore(term, it));
        let is_there = |term: &String| {
            self.layout.get(term).is_some()
                && change(term).is_none_or(|it| self.step.finds(self.layout, &it.shape))
        };
        !self.held.ties.contains(name)
            && removed.terms.iter().all(|term| is_restored(term) || is_there(term))
            && (removed.terms[..removed.adjustable].iter().all(is_restored)
                || removed.terms.iter().all(|term| is_restored(term) || is_as_left(term)))
    }

    fn restore_checks(&mut self) {
        for (name, removed) in &self.step.unchecked {
            let now = self.layout.check(name).map(|check| check.request());
            if now.as_ref() != self.step.checked.get(name) {
                continue;
            }
            let is_there =
                |shape: &String| self.restored.contains(&**shape) || self.step.finds(self.layout, shape);
            if now.is_none() && self.case.watch.was_removed_by_both(removed.id) {
                self.leave(name, Deed::Removed);
            } else if let Some(gone) = removed.shapes.iter().find(|shape| !is_there(shape)) {
                self.leave(gone, Deed::Deleted);
            } else if self.held.ties.contains(name) {
                self.leave(name, Deed::Changed);
            } else {
                self.reversal.requests.push(removed.request.clone());
            }
        }
    }
}
