//! Ids that pass on. When a shape, a constraint or a check goes, its id passes to any other that was given it too.
//!
//! Steps hold things by id. So every step is rewritten then: the heir gets the id that it now shows, and what has gone
//! gets a free one, under which it can come back. A step that had not seen what has gone meant the heir by that id.

use std::collections::BTreeMap;

use loft_layout::{Id, Layout, Request, Value, free_id, identity_in, rename_shapes};

use super::meaning::Sort;
use super::step::{Removed, Step, Unchecked};

/// Whether a step had seen something.
type Knew<'a> = &'a dyn Fn(Id) -> bool;

/// The ids of one sort of thing that have passed.
#[derive(Default)]
struct Passed {
    /// By its id, the identity of each that has gone, and its free id.
    free: BTreeMap<String, (Id, String)>,
    heirs: BTreeMap<Id, String>,
}

impl Passed {
    fn among<'a>(
        gone: impl Iterator<Item = (&'a String, Id)>,
        showing: impl Fn(&str) -> Option<Id>,
        is_remembered: impl Fn(&str) -> bool,
    ) -> Self {
        let (mut passed, mut given) = (Self::default(), rustc_hash::FxHashSet::default());
        for (id, gone, heir) in gone.filter_map(|(id, gone)| Some((id, gone, showing(id)?))) {
            let free = free_id(id, |id| showing(id).is_some() || is_remembered(id) || given.contains(id));
            given.insert(free.clone());
            passed.free.insert(id.clone(), (gone, free));
            passed.heirs.insert(heir, id.clone());
        }
        passed
    }

    fn id(&self, old: &str, knew: Knew) -> String {
        let free = self.free.get(old).filter(|(gone, _)| knew(*gone)).map(|(_, free)| free);
        let new = free.or_else(|| self.heirs.get(&identity_in(old)?));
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
            edit.deleting
                .iter()
                .map(|(id, gone)| (id, *gone))
                .filter(|(id, _)| !edit.created.contains_key(*id)),
            |id| Some(layout.shape(id)?.id()),
            |id| steps.clone().any(|it| it.deleted.contains_key(id)),
        );
        let constraints = Passed::among(
            edit.removed.iter().map(|(id, it)| (id, it.id)).filter(|(id, _)| !edit.defined.contains_key(*id)),
            |id| Some(layout.constraint(id)?.id()),
            |id| steps.clone().any(|it| it.removed.contains_key(id)),
        );
        let checks = Passed::among(
            edit.unchecked
                .iter()
                .map(|(id, it)| (id, it.id))
                .filter(|(id, _)| !edit.checked.contains_key(*id)),
            |id| Some(layout.check(id)?.id()),
            |id| steps.clone().any(|it| it.unchecked.contains_key(id)),
        );
        let has_passed = [&shapes, &constraints, &checks].iter().any(|it| !it.free.is_empty());
        has_passed.then_some(Self { shapes, constraints, checks })
    }

    pub fn rewrite(&self, step: &mut Step, knew: Knew) {
        step.rename(|sort, id| [&self.shapes, &self.constraints, &self.checks][sort as usize].id(id, knew));
    }
}

impl Step {
    /// Gives all that it names other ids.
    pub(super) fn rename(&mut self, new: impl Fn(Sort, &str) -> String) {
        let new = &new;
        let [shape, constraint, check] = Sort::ALL.map(|sort| move |id: &str| new(sort, id));
        let text = |text: &str| rename_shapes(text, |id| Some(shape(id))).unwrap_or_else(|| text.into());
        let restate = |request: &mut Request| {
            *request = request.with_shapes(shape);
            match request {
                Request::Define { constraint: id, .. } => *id = constraint(id),
                Request::Check { check: id, .. } => *id = check(id),
                _ => {}
            }
        };
        let values = |all: &mut Vec<(String, Value)>| all.iter_mut().for_each(|(it, _)| *it = text(it));
        rekey(&mut self.values, text, |it| it.shape = shape(&it.shape));
        rekey(&mut self.fallen, text, |_| {});
        rekey(&mut self.created, shape, restate);
        rekey(&mut self.deleted, shape, restate);
        rekey(&mut self.typed, shape, values);
        rekey(&mut self.defined, constraint, |(_, eq)| *eq = text(eq));
        rekey(&mut self.removed, constraint, |Removed { definition, as_it_flowed, terms, .. }| {
            [definition, as_it_flowed].into_iter().for_each(restate);
            terms.iter_mut().for_each(|it| *it = text(it));
        });
        rekey(&mut self.checked, check, restate);
        rekey(&mut self.unchecked, check, |Unchecked { request, shapes, .. }| {
            restate(request);
            shapes.iter_mut().for_each(|it| *it = shape(it));
        });
        for sort in Sort::ALL {
            rekey(&mut self.meant[sort as usize], |id| new(sort, id), |_| {});
        }
    }
}
