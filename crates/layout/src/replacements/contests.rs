//! Two edits that each move a check's shapes and replace it, as two turns of one block do. The check that is judged first stands.
//!
//! That is how their constraints fare too, so the block is left with the ties of one turn.

use std::collections::{BTreeMap, BTreeSet};

use super::{Premise, Reserved};
use crate::{Id, Layout, Reason, Rejection, Subject, Verdicts};

/// The checks in reserve.
#[derive(Default)]
struct Index<'a> {
    by_name: BTreeMap<&'a str, Vec<&'a Reserved>>,
    by_successor: BTreeMap<Id, Vec<&'a Reserved>>,
}

impl<'a> Index<'a> {
    fn of(layout: &'a Layout) -> Self {
        let mut index = Self::default();
        for old in layout.reserve.replaced.values().filter(|it| it.is_check) {
            index.by_name.entry(&old.record.name).or_default().push(old);
            old.removals.values().for_each(|&it| index.by_successor.entry(it).or_default().push(old));
        }
        index
    }

    /// Those that a pending check replaces, also by way of others.
    fn forerunners(&self, check: Id) -> BTreeMap<Id, &'a Reserved> {
        let (mut found, mut next) = (BTreeMap::new(), vec![check]);
        while let Some(id) = next.pop() {
            for &old in self.by_successor.get(&id).into_iter().flatten() {
                next.extend(found.insert(old.record.id, old).is_none().then_some(old.record.id));
            }
        }
        found
    }
}

impl Layout {
    /// Adds to the verdicts on all that is not in flight the rejection of each check whose place another has taken.
    pub fn reject_second_checks(&self, in_flight: &[&Verdicts], verdicts: &mut Verdicts) {
        let index = std::cell::LazyCell::new(|| Index::of(self));
        let mut rejected = BTreeMap::new();
        for (&id, premises) in &self.reserve.premises {
            let is_due = verdicts.judges(id) && verdicts.rejection(id).is_none();
            if !is_due || premises.all.iter().all(|it| it.1 != Premise::Moves) {
                continue;
            }
            let stands = |other: Id| {
                let is_rejected =
                    in_flight.iter().chain([&&*verdicts]).any(|it| it.rejection(other).is_some());
                !is_rejected
                    && !rejected.contains_key(&other)
                    && (other < id || !verdicts.judges(other) || !self.is_unjudged(other))
            };
            if self.rivals_of(id, &premises.name, &index).any(stands) {
                let rejection = Rejection::blameless(id, premises.name.clone(), Reason::Duplicate);
                rejected.insert(id, Rejection { subject: Subject::Check, ..rejection });
            }
        }
        verdicts.rejected.extend(rejected.into_values());
        verdicts.rejected.sort_by_key(|it| it.id);
    }

    /// The other checks with its id and its shapes, if what it replaces has gone without its doing, or is replaced by them too.
    fn rivals_of(&self, id: Id, name: &str, index: &Index) -> impl Iterator<Item = Id> {
        let live = self.checks.given(name).map(|it| self.check_record(it)).map(|it| (it.id, it.shapes));
        let reserved = index.by_name.get(name).into_iter().flatten();
        let namesakes = live.chain(reserved.map(|it| (it.record.id, it.record.shapes.clone())));
        let mut namesakes =
            BTreeMap::from_iter(namesakes.map(|(id, shapes)| (id, BTreeSet::from_iter(shapes))));
        let (own, forerunners) = (namesakes.remove(&id), index.forerunners(id));
        let accepted = Vec::from_iter(forerunners.values().filter(|it| !self.is_unjudged(it.record.id)));
        namesakes.retain(|other, shapes| {
            own.as_ref() == Some(shapes)
                && !forerunners.contains_key(other)
                && accepted.iter().all(|old| old.removals.values().any(|it| it == other))
        });
        namesakes.into_keys()
    }
}
