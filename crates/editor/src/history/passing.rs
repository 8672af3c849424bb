//! Ids that pass on. When a shape, a constraint or a check goes, its id passes to any other that was given it too.
//!
//! Steps hold things by id. So every step is rewritten then: the heir gets the id that it now shows, and what has gone
//! gets a free one, under which it can come back.

use std::collections::BTreeMap;

use loft_layout::{Id, Layout, Request, Value, free_id, identity_in, rename_shapes};

use super::step::{Removed, Step, Unchecked};

/// The ids of one sort of thing that have passed.
#[derive(Default)]
struct Passed {
    free: BTreeMap<String, String>,
    heirs: BTreeMap<Id, String>,
}

impl Passed {
    fn among<'a>(
        gone: impl Iterator<Item = &'a String>,
        showing: impl Fn(&str) -> Option<Id>,
        is_remembered: impl Fn(&str) -> bool,
    ) -> Self {
        let (mut passed, mut given) = (Self::default(), rustc_hash::FxHashSet::default());
        for (id, heir) in gone.filter_map(|id| Some((id, showing(id)?))) {
            let free = free_id(id, |id| showing(id).is_some() || is_remembered(id) || given.contains(id));
            given.insert(free.clone());
            passed.free.insert(id.clone(), free);
            passed.heirs.insert(heir, id.clone());
        }
        passed
    }

    fn id(&self, old: &str) -> String {
        let new = self.free.get(old).or_else(|| self.heirs.get(&identity_in(old)?));
        new.map_or(old, |it| it).to_owned()
    }
}

/// Gives each entry another key, and changes its value.
fn rekey<T>(map: &mut BTreeMap<String, T>, key: impl Fn(&str) -> String, change: impl FnMut(&mut T)) {
    *map = std::mem::take(map).into_iter().map(|(old, it)| (key(&old), it)).collect();
    map.values_mut().for_each(change);
}

pub(super) struct Passing {
    shapes: Passed,
    constraints: Passed,
    checks: Passed,
}

impl Passing {
    /// What an edit that has just been made has passed on, if anything. `steps` include the notes on it.
    pub fn by<'a>(
        edit: &Step,
        layout: &Layout,
        steps: impl Iterator<Item = &'a Step> + Clone,
    ) -> Option<Self> {
        let shapes = Passed::among(
            edit.deleted.keys().filter(|id| !edit.created.contains_key(*id)),
            |id| Some(layout.shape(id)?.id()),
            |id| steps.clone().any(|it| it.deleted.contains_key(id)),
        );
        let constraints = Passed::among(
            edit.removed.keys().filter(|id| !edit.defined.contains_key(*id)),
            |id| Some(layout.constraint(id)?.id()),
            |id| steps.clone().any(|it| it.removed.contains_key(id)),
        );
        let checks = Passed::among(
            edit.unchecked.keys().filter(|id| !edit.checked.contains_key(*id)),
            |id| Some(layout.check(id)?.id()),
            |id| steps.clone().any(|it| it.unchecked.contains_key(id)),
        );
        let has_passed = [&shapes, &constraints, &checks].iter().any(|it| !it.free.is_empty());
        has_passed.then_some(Self { shapes, constraints, checks })
    }

    /// An attribute's name or an equation.
    fn text(&self, text: &str) -> String {
        rename_shapes(text, |id| Some(self.shapes.id(id))).unwrap_or_else(|| text.into())
    }

    fn request(&self, request: &mut Request) {
        *request = request.with_shapes(|id| self.shapes.id(id));
        match request {
            Request::Define { constraint, .. } => *constraint = self.constraints.id(constraint),
            Request::Check { check, .. } => *check = self.checks.id(check),
            _ => {}
        }
    }

    pub fn rewrite(&self, step: &mut Step) {
        let (shape, text) = (|id: &str| self.shapes.id(id), |it: &str| self.text(it));
        let (constraint, check) = (|id: &str| self.constraints.id(id), |id: &str| self.checks.id(id));
        let values = |all: &mut Vec<(String, Value)>| all.iter_mut().for_each(|(it, _)| *it = text(it));
        rekey(&mut step.values, text, |it| it.shape = shape(&it.shape));
        rekey(&mut step.fallen, text, |_| {});
        rekey(&mut step.created, shape, |it| self.request(it));
        rekey(&mut step.deleted, shape, |it| self.request(it));
        rekey(&mut step.mounts, shape, values);
        rekey(&mut step.typed, shape, values);
        rekey(&mut step.defined, constraint, |(_, eq)| *eq = text(eq));
        rekey(&mut step.removed, constraint, |Removed { definition, as_it_flowed, terms, .. }| {
            [definition, as_it_flowed].into_iter().for_each(|it| self.request(it));
            terms.iter_mut().for_each(|it| *it = text(it));
        });
        rekey(&mut step.checked, check, |it| self.request(it));
        rekey(&mut step.unchecked, check, |Unchecked { request, shapes, .. }| {
            self.request(request);
            shapes.iter_mut().for_each(|it| *it = shape(it));
        });
    }
}
