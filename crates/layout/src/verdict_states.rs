//! Finding the verdicts that came inside a snapshot or a patch, by comparing a copy's layout with what it was before.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Edit, Id, Layout, Op, Rejection, Sight, Verdict};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Pending,
    Accepted,
    /// A review after a fork may reject what was accepted.
    Rejected,
    /// Judged, and then removed.
    Ended,
}

/// Where a layout's definitions stood at some moment.
pub struct VerdictStates {
    stages: FxHashMap<Id, Stage>,
    sight: Sight,
    deleted: Vec<Id>,
}

impl VerdictStates {
    /// Takes an edit that the layout had, and a later one may lack. The constraints that it removed, by name or with
    /// their shape, are no news, though the sight cannot say so once their writer has been retired and has come back.
    pub fn note_removals(&mut self, edit: &Edit) {
        for op in &edit.ops {
            match op {
                Op::Remove { constraint, .. } => {
                    self.stages.entry(constraint.resolve(edit.priority())).or_insert(Stage::Ended);
                }
                Op::Delete { shape } => self.deleted.push(shape.resolve(edit.priority())),
                _ => {}
            }
        }
    }
}

impl Rejection {
    /// The verdict that it is.
    pub fn verdict(&self) -> Verdict {
        Verdict {
            id: self.id,
            subject: self.subject,
            constraint: self.constraint.clone(),
            rejection: Some(self.clone()),
        }
    }
}

impl Layout {
    /// Where its definitions stand now.
    pub fn verdict_states(&self) -> VerdictStates {
        let live =
            self.constraints_in_order().into_iter().map(|con| (self.solver.priority(con), Stage::Accepted));
        let unjudged =
            self.unjudged.iter().flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        let rejected = self.rejections.keys().map(|&(_, id)| (id, Stage::Rejected));
        let live = live.chain(self.freezes.iter().map(|(id, _)| (id, Stage::Accepted)));
        let stages = live.chain(unjudged.map(|id| (id, Stage::Pending))).chain(rejected).collect();
        VerdictStates { stages, sight: self.sight(), deleted: Vec::new() }
    }

    /// The verdicts since then, in the order of their definitions. Nothing is left of a constraint that has been
    /// removed, or of a rejection that its author has had.
    pub fn verdicts_since(&self, earlier: &VerdictStates) -> Vec<Verdict> {
        let deleted = earlier.deleted.iter().filter_map(|&shape| self.shapes.find(shape));
        let gone = deleted.flat_map(|shape| self.constraints_on(shape)).map(|con| self.solver.priority(con));
        let gone = FxHashSet::from_iter(gone);
        let is_news = |id, now| match earlier.stages.get(&id) {
            Some(&then) => then < now,
            None => !earlier.sight.includes(self, id) && !gone.contains(&id),
        };
        let accepted = self.constraints_in_order().into_iter().filter_map(|con| {
            let id = self.solver.priority(con);
            let verdict = || Verdict {
                id,
                subject: crate::Subject::Constraint,
                constraint: self.constraints.given_name(con.0).into(),
                rejection: None,
            };
            (is_news(id, Stage::Accepted) && !self.is_unjudged(id)).then(verdict)
        });
        let freezes =
            self.freezes.iter().filter(|&(id, _)| is_news(id, Stage::Accepted) && !self.is_unjudged(id));
        let accepted = accepted.chain(freezes.map(|(id, it)| Verdict {
            id,
            subject: it.subject(),
            constraint: it.sign.name.clone(),
            rejection: None,
        }));
        let rejected = self.rejections.values().filter(|it| is_news(it.id, Stage::Rejected));
        let mut verdicts = Vec::from_iter(accepted.chain(rejected.map(Rejection::verdict)));
        verdicts.sort_unstable_by_key(|verdict| verdict.id);
        verdicts
    }
}
