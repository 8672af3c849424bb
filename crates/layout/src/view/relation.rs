//! Finding a relation's check, and the constraints that name it, by its [key](RelationKey).

use loft_solver::Con;

use super::{CheckView, ConstraintView, ShapeView};
use crate::{Layout, RelationKey};

impl ConstraintView<'_> {
    /// The relation that it enforces, if it names one. That may have been removed.
    pub fn relation_key(&self) -> Option<RelationKey> {
        self.layout.relation_key(self.con)
    }
}

impl<'a> ShapeView<'a> {
    /// The active [stray constraints](Layout::stray_constraints) whose follower it has.
    pub fn stray_constraints(&self) -> impl Iterator<Item = ConstraintView<'a>> + use<'a> {
        let (layout, solver) = (self.layout, &self.layout.solver);
        let attrs = (!layout.enforcers.is_empty()).then(|| layout.attrs(self.shape)).into_iter().flatten();
        let led = attrs.flat_map(move |(_, attr)| {
            solver.constraints_at(attr).filter(move |&it| solver.term(it, 0) == attr)
        });
        led.filter(|&con| layout.is_stray(con)).map(|con| layout.constraint_view(con))
    }
}

impl Layout {
    #[inline]
    pub(crate) fn relation_key(&self, con: Con) -> Option<RelationKey> {
        self.forms.relation_key(self.solver.equation(con).0)
    }

    /// The check of a relation. There are several only if one was given twice, in the same words and under the same id.
    pub fn checks_of_relation(&self, key: RelationKey) -> impl Iterator<Item = CheckView<'_>> {
        self.checks.of_relation(key).map(|check| self.check_at(check))
    }

    /// The constraints that name a relation, active or not.
    pub fn constraints_of_relation(&self, key: RelationKey) -> impl Iterator<Item = ConstraintView<'_>> {
        self.enforcers.range((key, 0)..=(key, u32::MAX)).map(|&(_, con)| self.constraint_view(Con(con)))
    }

    fn is_stray(&self, con: Con) -> bool {
        self.relation_key(con).is_some_and(|key| self.checks.of_relation(key).next().is_none())
            && !self.constraints.hidden.contains(con.0)
    }

    /// The constraints whose relations have gone, by an edit that had not seen them.
    pub fn stray_constraints(&self) -> impl Iterator<Item = ConstraintView<'_>> {
        let all = self.enforcers.iter().map(|&(_, con)| Con(con));
        all.filter(|&con| self.is_stray(con)).map(|con| self.constraint_view(con))
    }

    /// Whether an edit that is made here may give a relation a key, which needs level 9.
    pub fn may_key_relations(&self) -> bool {
        !self.is_at_level_8
    }
}
