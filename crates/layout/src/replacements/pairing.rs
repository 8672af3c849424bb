//! Telling which of a new edit's definitions replace the constraints that it removes.
//!
//! A definition replaces the constraint whose id it takes. Failing that, it replaces one with its follower, or one that
//! adjusts just the same attributes.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::Con;
use rustc_hash::FxHashMap;

use super::{Replacement, Reserve, Reserved};
use crate::edit::{op_priority, start_of};
use crate::equation::compile;
use crate::records::ConstraintRecord;
use crate::{Edit, Field, Id, Layout, MAX_NEW_OPS, Op};

/// The replacements in an edit that does not state them yet.
#[derive(Clone, Debug, Default)]
pub struct Replacements(Vec<(Replacement, ConstraintRecord)>);

impl Replacements {
    /// Ends their edit with them. A layout that has applied it without them must [keep](Layout::keep_in_reserve) the result.
    pub fn state_in(self, edit: &mut Edit) -> Reserve {
        let mut reserve = Reserve::default();
        if !self.0.is_empty() && edit.ops.len() < MAX_NEW_OPS {
            edit.ops.push(Op::Replaces(self.0.iter().map(|it| it.0).collect()));
            for ((_, removal, definition), (_, record)) in edit.replacements().zip(self.0) {
                reserve.add(Reserved { record, removals: BTreeMap::from([(removal, definition)]) });
            }
        }
        reserve
    }
}

/// A constraint's follower alone, and all that it adjusts.
fn roles(adjustable: impl Iterator<Item = (Id, Field)>) -> [BTreeSet<(Id, Field)>; 2] {
    let all = Vec::from_iter(adjustable);
    [all.iter().take(1).cloned().collect(), all.into_iter().collect()]
}

impl Layout {
    /// The replacements among some ops, which it has just applied, given the constraints that they have removed.
    pub(crate) fn pair_replacements<'a>(
        &self,
        (edit, ops): (crate::Priority, &[Op]),
        removed: impl Iterator<Item = &'a ConstraintRecord>,
    ) -> Replacements {
        let mut removed = removed.filter(|it| it.id.with_part(0) != edit).peekable();
        if !self.unjudged.contains_key(&edit) || removed.peek().is_none() {
            return Replacements::default();
        }
        let removed = FxHashMap::from_iter(removed.map(|it| (it.id, it)));
        let (mut old, mut new) = (Vec::new(), BTreeMap::<&str, (u32, Con)>::new());
        for (index, op) in ops.iter().enumerate() {
            let (id, distance) = (op_priority(edit, start_of(ops) + index), (ops.len() - index) as u32);
            match op {
                Op::Remove { constraint, .. } => {
                    old.extend(removed.get(&constraint.resolve(edit)).map(|&record| (distance, record)))
                }
                Op::Define { name, .. } => {
                    new.extend(self.find_constraint(id).map(|con| (&**name, (distance, con))))
                }
                _ => {}
            }
        }
        let namesakes =
            Vec::from_iter(old.iter().map(|(_, record)| new.remove(&*record.name).map(|it| it.0)));
        let by_role = std::cell::LazyCell::new(|| {
            BTreeMap::from_iter(new.values().flat_map(|&(at, con)| self.roles_of(con).map(|role| (role, at))))
        });
        let successor = |record: &ConstraintRecord| {
            let form = compile(&record.template).ok()?;
            let terms = form.terms.iter().take(form.relation.adjustable());
            let roles = roles(terms.map(|(slot, field)| (record.shapes[*slot], field.clone())));
            roles.iter().find_map(|role| by_role.get(role).copied())
        };
        let pairs = old.into_iter().zip(namesakes).filter_map(|((removal, record), namesake)| {
            Some((
                Replacement { removal, definition: namesake.or_else(|| successor(record))? },
                record.clone(),
            ))
        });
        Replacements(pairs.collect())
    }

    fn roles_of(&self, con: Con) -> [BTreeSet<(Id, Field)>; 2] {
        let places = self.solver.terms(con).take(self.solver.adjustable(con)).map(|attr| self.place(attr));
        roles(places.map(|(shape, field)| (self.shapes.id(shape), field.clone())))
    }
}
