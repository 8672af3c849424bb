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

use loft_layout::{AttributeView, Layout, Request, ShapeView, Value, Watch, Writer, WrittenBy};
use rustc_hash::FxHashSet;

use super::Origins;
use super::step::{Change, Removed, Step};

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
    pub requests: Vec<Request>,
    /// The ids of what is left as it is, for a colleague's sake.
    pub left: Vec<(String, Deed)>,
    /// The shapes that it brings back.
    pub shapes: Vec<String>,
    /// Values that should hold afterwards. None, if anything near the step has changed since.
    pub anchors: Vec<(String, Value)>,
}

struct Planner<'a> {
    step: &'a Step,
    layout: &'a Layout,
    watch: &'a Watch,
    own: &'a [Writer],
    origins: &'a Origins,
    reversal: Reversal,
    /// Of the shapes that the step made, those that go and those that must stay.
    doomed: FxHashSet<&'a str>,
    spared: FxHashSet<&'a str>,
    restored: FxHashSet<&'a str>,
    /// The constraints that the step defined and that go.
    undefined: FxHashSet<&'a str>,
}

impl Step {
    pub(super) fn reversal(
        &self,
        layout: &Layout,
        watch: &Watch,
        own: &[Writer],
        origins: &Origins,
    ) -> Reversal {
        let (reversal, doomed, spared, restored, undefined) = Default::default();
        let mut planner = Planner {
            step: self,
            layout,
            watch,
            own,
            origins,
            reversal,
            doomed,
            spared,
            restored,
            undefined,
        };
        planner.sort_shapes();
        planner.remove_ties();
        planner.swap_shapes();
        planner.restore_values();
        planner.restore_constraints();
        planner.restore_checks();
        planner.add_anchors();
        planner.reversal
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
                Some(shape) if self.is_built_on(shape, made) => {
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
            let (now, is_own) = (attribute.value(), self.own.contains(&attribute.written().writer()));
            match values.iter().find(|(field, _)| field == attribute.field().name()) {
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
        for (name, (_, eq)) in &step.defined {
            let replaced = step.removed.get(name);
            match self.layout.constraint(name) {
                Some(it) if self.holds_spared(it.terms().map(|term| term.shape())) => {}
                Some(it) if it.eq() == *eq && replaced.is_none_or(|old| self.still_fits(old)) => {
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
        let doomed = self.step.created.keys().filter(|name| self.doomed.contains(&***name));
        self.reversal.requests.extend(doomed.map(|name| Request::Delete { shape: name.clone() }));
        for (name, request) in self.step.deleted.iter().filter(|(name, _)| self.restored.contains(&***name)) {
            self.reversal.shapes.push(name.clone());
            self.reversal.requests.push(request.clone());
        }
    }

    /// Whether an attribute follows, or is locked by, a constraint that a colleague has made since the step.
    fn is_tied_since(&self, name: &str) -> bool {
        let path = self.layout.attribute(name).into_iter().flat_map(|attribute| attribute.derivation());
        path.map(|(constraint, _)| constraint.id())
            .any(|id| self.step.is_news(self.layout, self.own, *self.origins.get(&id).unwrap_or(&id)))
    }

    fn can_restore(&self, name: &str, change: &Change) -> bool {
        self.layout.get(name) == change.after && (change.before == change.after || !self.is_tied_since(name))
    }

    fn restore_values(&mut self) {
        let mut values = Vec::new();
        for (name, change) in self.step.values.iter().filter(|(_, change)| change.before != change.after) {
            let Some(after) =
                change.after.as_ref().filter(|_| !self.step.created.contains_key(&change.shape))
            else {
                continue;
            };
            if self.can_restore(name, change) {
                values.push((name.clone(), change.before.clone().unwrap_or_else(|| blank_like(after))));
            } else if self.layout.get(name) != change.before {
                let deed = match self.layout.attribute(name) {
                    None => Deed::Deleted,
                    Some(attribute) if attribute.has_lock() => Deed::Locked,
                    Some(_) => Deed::Changed,
                };
                self.leave(&change.shape, deed);
            }
        }
        self.reversal.requests.extend((!values.is_empty()).then_some(Request::Set { values }));
    }

    fn restore_constraints(&mut self) {
        for (name, removed) in &self.step.removed {
            let is_replaced = self.step.defined.contains_key(name);
            if is_replaced && !self.undefined.contains(&**name) {
                continue;
            }
            if is_replaced || self.layout.constraint(name).is_none() {
                if !is_replaced && self.watch.was_removed_by_both(removed.id) {
                    self.leave(name, Deed::Removed);
                } else if self.still_fits(removed) {
                    let spares = !is_replaced && self.is_set_by_colleague(&removed.terms[0]);
                    self.reversal
                        .requests
                        .push(if spares { &removed.as_it_flowed } else { &removed.definition }.clone());
                } else {
                    self.leave(name, Deed::Changed);
                }
            }
        }
    }

    /// Whether an attribute's source is a value that a colleague set, which must not become a follower.
    fn is_set_by_colleague(&self, name: &str) -> bool {
        let Some(attribute) = self.layout.attribute(name) else { return false };
        let source = attribute.derivation().last().map_or(Some(attribute), |(_, input)| input);
        source.is_some_and(|it| {
            !self.own.contains(&it.written().writer())
                && it.written().with_part(0) != it.shape().id().with_part(0)
        })
    }

    /// Whether a removed constraint can come back without moving anything that has been moved since.
    fn still_fits(&self, removed: &Removed) -> bool {
        let change = |term: &String| self.step.values.get(term);
        let is_restored = |term: &String| change(term).is_some_and(|it| self.restored.contains(&*it.shape));
        // With three terms it rounds, so it may move one by a little if it has to flow another way now.
        let is_as_left = |term: &String| {
            change(term).is_some_and(|it| self.can_restore(term, it))
                && !(removed.adjustable > 2 && self.is_tied_since(term))
        };
        removed.terms.iter().all(|term| is_restored(term) || self.layout.get(term).is_some())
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
                |shape: &String| self.restored.contains(&**shape) || self.layout.shape(shape).is_some();
            if now.is_none() && self.watch.was_removed_by_both(removed.id) {
                self.leave(name, Deed::Removed);
            } else if let Some(gone) = removed.shapes.iter().find(|shape| !is_there(shape)) {
                self.leave(gone, Deed::Deleted);
            } else {
                self.reversal.requests.push(removed.request.clone());
            }
        }
    }

    fn add_anchors(&mut self) {
        let Step { values, anchors, created, .. } = self.step;
        let watched = values.iter().filter(|(_, it)| !created.contains_key(&it.shape));
        let watched = watched.filter_map(|(name, it)| Some((name, it.before.as_ref()?, it.after.as_ref()?)));
        let anchors = watched.chain(anchors.iter().map(|(name, [before, after])| (name, before, after)));
        let is_as_left = |(name, _, after): (&String, _, _)| {
            self.layout.get(name).as_ref() == Some(after) && !self.is_tied_since(name)
        };
        if self.reversal.left.is_empty() && anchors.clone().all(is_as_left) {
            self.reversal.anchors = anchors.map(|(name, before, _)| (name.clone(), before.clone())).collect();
        }
    }
}
