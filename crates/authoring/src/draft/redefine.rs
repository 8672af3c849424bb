//! Giving many constraints other gaps, without splitting and joining their groups.
//!
//! That is for a constraint that computes its follower. Its keep would make that a source and turn nothing, so the definition
//! finds the same values and sources whether or not the old one has gone.

use loft_layout::{MAX_NEW_OPS, Op, Reading, Ref, Refusal, Request};
use loft_solver::Con;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::relate::Definition;
use super::{Draft, check_name};
use crate::relations::keeper_of;

impl Draft<'_> {
    /// Makes two requests, if they are such a removal and definition. The groups in `gearless` have no gears.
    pub(super) fn redefine(
        &mut self,
        requests: [&Request; 2],
        gearless: &mut FxHashSet<Option<u32>>,
    ) -> Option<Result<(), Refusal>> {
        let (con, ops) = self.bind_redefinition(requests)?;
        self.expose_to_waiting();
        let solver = self.layout.raw().solver();
        self.expose(&SmallVec::<[_; 4]>::from_iter(solver.terms(con).take(solver.adjustable(con))));
        self.exposed.own.clear();
        let first = self.ops.len();
        for op in ops {
            self.exposed.at_risk.note_op(self.layout, &self.context, &op);
            self.prepare_undo(self.next_priority(), &op);
            self.ops.push(op);
        }
        let start = self.first_op() + first;
        self.layout.raw_mut().apply_all(&mut self.context, start, &self.ops[first..]);
        let constraint = requests[1].stated().map(|(name, _)| name);
        let followed = self.follow_definition(con, false, gearless);
        Some(followed.map_err(|refusal| Refusal { constraint: constraint.map(Into::into), ..refusal }))
    }

    /// Whether a constraint may stand for a relation, or lie where a bound pushes.
    fn bears_on_relations(&self, con: Con) -> bool {
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        solver.terms(con).any(|it| solver.is_locked(it))
            || self.layout.constraint_with(raw.constraint_id(con)).is_some_and(|it| keeper_of(&it).is_some())
    }

    /// Their constraint and their ops. The template must be in the edit already.
    fn bind_redefinition(&mut self, requests: [&Request; 2]) -> Option<(Con, [Op; 2])> {
        let Request::Remove { constraint: old } = requests[0] else { return None };
        let definition @ Definition { name, .. } = Definition::of(requests[1])?;
        (self.has_gathered.is_some() && self.doomed.shapes.is_empty()).then_some(())?;
        let raw = self.layout.raw();
        let con = raw.constraint_named(old)?;
        let relation = raw.solver().equation(con).0;
        let is_plain = self.templates.contains_key(&relation)
            && raw.constraints_given(name).all(|it| it == con)
            && (!name.contains('~') || raw.constraint_named(name).is_none_or(|it| it == con))
            && check_name("", name).is_ok()
            && !Reading::ALL.into_iter().any(|it| self.layout.passes_over(it))
            && !(self.minds_relations() && self.bears_on_relations(con))
            && self.ops.len() + 2 <= MAX_NEW_OPS;
        is_plain.then_some(())?;
        let read =
            self.read_ordinary(definition, |draft, _, it| it == draft.layout.raw().template(relation))?;
        let definition = (read.relation == relation).then(|| self.op_for(name, &read))?;
        let constraint = Ref::new(self.layout.raw().constraint_id(con), self.context.edit);
        let removal = |keep| Op::Remove { constraint, keep };
        let found = self.layout.raw_mut().redefined_by(&self.context, [&removal(None), &definition]);
        (found == Some(con)).then(|| self.solve())?;
        let (taken, priority) = (self.layout.raw_mut().taken_by(con), self.next_priority());
        (taken.0 == self.layout.raw().solver().term(con, 0) && self.overflow.is_none()).then_some(())?;
        let keep = self.layout.raw_mut().keep_on(taken, priority);
        Some((con, [removal(Some(keep.into())), definition]))
    }
}
