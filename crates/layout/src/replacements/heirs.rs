//! An **heir** is a constraint or a check that an edit makes in another's place on its author's behalf, as a turn does. It must
//! not outlive a removal of its forerunner that had not seen it.
//!
//! Ops name identities, so that removal does nothing, whichever edit comes first. A layout that has applied both knows the heir
//! for an **orphan**, and a server then removes it. What it knows depends on the order of arrival, and is in no digest.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Proviso;
use crate::checks::CheckRecord;
use crate::edit::{op_priority, start_of};
use crate::records::ConstraintRecord;
use crate::{AsTyped, Edit, Id, Kept, Layout, Op, Priority, RelationKey, Template, WrittenBy, limits_in};

/// It knows the forerunners of at least so many of the newest heirs.
const LEAST_KNOWN: usize = 1 << 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Heirs {
    /// Each forerunner with each of its heirs.
    pairs: BTreeSet<(Id, Id)>,
    orphans: BTreeSet<Id>,
}

impl Heirs {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// Its heirs, and theirs.
    fn line_of(&self, first: Id) -> BTreeSet<Id> {
        let (mut line, mut next) = (BTreeSet::new(), vec![first]);
        while let Some(id) = next.pop() {
            let pairs = self.pairs.range((id, Id::default())..).take_while(|it| it.0 == id);
            next.extend(pairs.map(|it| it.1).filter(|&it| line.insert(it)));
        }
        line
    }

    fn trim(&mut self) {
        if self.pairs.len() > 2 * LEAST_KNOWN {
            let mut heirs = Vec::from_iter(self.pairs.iter().map(|it| it.1));
            let (_, &mut oldest, _) = heirs.select_nth_unstable(self.pairs.len() - LEAST_KNOWN);
            self.pairs.retain(|it| it.1 >= oldest);
            self.orphans.retain(|&it| it >= oldest);
        }
    }
}

fn removed_by(op: &Op, edit: Priority) -> Option<Id> {
    let (Op::Remove { constraint: old, .. } | Op::Uncheck { check: old }) = op else { return None };
    Some(old.resolve(edit))
}

fn given_by(op: &Op) -> Option<&str> {
    let (Op::Define { name, .. } | Op::Check { name, .. }) = op else { return None };
    Some(name)
}

/// A constraint or a check, as far as that tells its heir.
pub(super) struct Tie<'a> {
    id: Id,
    name: &'a str,
    template: &'a Template,
    shapes: &'a [Id],
    gap: i64,
    is_check: bool,
}

impl<'a> From<&'a ConstraintRecord> for Tie<'a> {
    fn from(ConstraintRecord { id, name, template, shapes, gap }: &'a ConstraintRecord) -> Self {
        Self { id: *id, name, template, shapes, gap: *gap, is_check: false }
    }
}

impl<'a> From<&'a CheckRecord> for Tie<'a> {
    fn from(CheckRecord { id, name, compiled, shapes, gap }: &'a CheckRecord) -> Self {
        Self { id: *id, name, template: &compiled.template, shapes, gap: *gap, is_check: true }
    }
}

impl Tie<'_> {
    /// Whether it only enforces relations, and so goes when they do.
    fn is_an_enforcer(&self) -> bool {
        let text = &self.template.text;
        !self.is_check && (RelationKey::in_text(text).is_some() || limits_in(text).is_some())
    }

    /// What was typed, with identities for ids.
    fn typed(&self) -> Option<AsTyped> {
        let text = self.template.fill(|slot, _| (format!("{:?}", self.shapes[slot]), None), self.gap);
        if self.is_check { Some(Kept::of(&text)?.typed) } else { AsTyped::parse(&text) }
    }
}

impl Layout {
    /// The index of each removal that has an heir, among some ops that it has just applied, and that of the heir. That has
    /// the same id, and either its edit moves one of the shapes, or it is a relation that says the same.
    pub(super) fn find_heirs<'a>(
        &self,
        (edit, ops): (Priority, &[Op]),
        removed: impl Fn(Id) -> Option<Tie<'a>>,
    ) -> Vec<(usize, usize)> {
        let moved = |op: &Op| match op {
            Op::Write { shape, field, .. } if !field.is_text() => Some(shape.resolve(edit)),
            _ => None,
        };
        let may_have_heirs = |op: &Op| matches!(op, Op::Check { .. }) || moved(op).is_some();
        if !(self.may_key_relations()
            && ops.iter().any(|op| given_by(op).is_some())
            && ops.iter().any(may_have_heirs))
        {
            return Vec::new();
        }
        let moved = std::cell::LazyCell::new(|| BTreeSet::from_iter(ops.iter().filter_map(moved)));
        let index_of = |id: Id| {
            let index = ((id.part() / Priority::PARTS_PER_OP) as usize).checked_sub(start_of(ops))?;
            (index < ops.len() && op_priority(edit, start_of(ops) + index) == id).then_some(index)
        };
        let heir_of = |old: Tie| {
            let names = super::pairing::ids_of(old.name, old.id);
            let is_turned = || old.shapes.iter().any(|it| moved.contains(it));
            let checks = names.iter().flat_map(|it| self.checks.given(it)).map(|it| self.check_record(it));
            let mut checks = checks.filter(|new| index_of(new.id).is_some());
            let says_the_same = |new: Tie| new.typed().is_some_and(|it| Some(it) == old.typed());
            let check = checks.find(|new| old.is_check && is_turned() || says_the_same(new.into()));
            let constraint = || {
                (!old.is_check && is_turned()).then_some(())?;
                let all = names.iter().flat_map(|it| self.raw().constraints_given(it));
                all.map(|con| self.solver.priority(con)).find_map(index_of)
            };
            check.and_then(|it| index_of(it.id)).or_else(constraint)
        };
        let pair = |(index, op)| {
            Some((index, heir_of(removed(removed_by(op, edit)?).filter(|it| !it.is_an_enforcer())?)?))
        };
        ops.iter().enumerate().filter_map(pair).collect()
    }

    /// Takes in an edit that is about to be applied.
    #[inline]
    pub(crate) fn note_heirs(&mut self, edit: &Edit) {
        if !self.heirs.is_empty() {
            self.note_missed_removals(edit);
        }
        for proviso in edit.provisos() {
            if let &Proviso::Heir { removal, heir } = proviso
                && let Some((_, removal)) = edit.part_before_last(removal)
                && let Some((heir, op)) = edit.part_before_last(heir)
                && let Some((old, name)) = removed_by(removal, edit.priority()).zip(given_by(op))
            {
                let is_orphan = self.heirs.orphans.contains(&old) || self.was_removed(old, name);
                self.heirs.orphans.extend(is_orphan.then_some(heir));
                self.heirs.pairs.insert((old, heir));
            }
        }
        self.heirs.trim();
    }

    /// The id that a constraint or a check was given, if it is here.
    pub(super) fn given_to(&self, id: Id) -> Option<&str> {
        let constraint = self.find_constraint(id).map(|con| self.constraints.given_name(con.0));
        constraint.or_else(|| Some(self.checks.given_name(self.checks.find(id)?)))
    }

    /// Whether a constraint or a check with some id has gone, though it was not rejected, and nothing has taken or may take its place.
    fn was_removed(&self, id: Id, name: &str) -> bool {
        let constraints = self.raw().constraints_given(name).map(|con| self.solver.priority(con));
        let is_plain = |id: &Id| {
            self.constraint_with(*id)
                .is_some_and(|it| it.relation_key().is_none() && limits_in(&it.eq()).is_none())
        };
        let checks = self.checks.given(name).map(|it| self.checks.get(it).id);
        self.given_to(id).is_none()
            && !self.reserve.replaced.contains_key(&id)
            && !self.rejections.contains_key(&(id.writer(), id))
            && constraints.filter(is_plain).chain(checks).all(|it| self.heirs.orphans.contains(&it))
    }

    /// An edit that replaces the forerunner, or gives its id again, is a rival of the heir, and the verdicts decide between those.
    fn note_missed_removals(&mut self, edit: &Edit) {
        let given = std::cell::LazyCell::new(|| BTreeSet::from_iter(edit.ops.iter().filter_map(given_by)));
        let replaced = std::cell::LazyCell::new(|| BTreeSet::from_iter(edit.replacements().map(|it| it.0)));
        let removals =
            edit.parts_asked_for().filter(|it| it.2).filter_map(|it| removed_by(it.1, edit.priority()));
        for old in removals {
            let line = self.heirs.line_of(old);
            let is_replaced = || line.iter().filter_map(|&it| self.given_to(it)).any(|it| given.contains(it));
            if !line.is_empty() && self.given_to(old).is_none() && !is_replaced() && !replaced.contains(&old)
            {
                self.heirs.orphans.extend(line);
            }
        }
    }

    /// The constraints and checks that took the place of one which somebody has removed, by an edit that had not seen them.
    pub fn orphans(&self) -> impl Iterator<Item = Id> {
        self.heirs.orphans.iter().copied().filter(|&it| self.is_orphan(it))
    }

    /// Whether something is one of those.
    pub fn is_orphan(&self, id: Id) -> bool {
        self.heirs.orphans.contains(&id) && self.given_to(id).is_some()
    }
}
