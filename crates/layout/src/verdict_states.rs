//! Finding the verdicts that came inside a snapshot or a patch, by comparing a copy's layout with what it was before.

use std::ops::RangeInclusive;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::edit::PARTS_PER_OP;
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
    /// All that it had, in order, as runs of consecutive ops. Those that have no stage were accepted.
    constraints: Vec<RangeInclusive<Id>>,
    stages: FxHashMap<Id, Stage>,
    sight: Sight,
    deleted: Vec<Id>,
}

impl VerdictStates {
    fn stage(&self, id: Id) -> Option<Stage> {
        let run = self.constraints.get(self.constraints.partition_point(|run| *run.end() < id));
        self.stages.get(&id).copied().or(run.filter(|run| run.contains(&id)).map(|_| Stage::Accepted))
    }

    /// Takes an edit that the layout had, and a later one may lack. The constraints that it removed, by name or with
    /// their shape, are no news, though the sight cannot say so once their writer has been retired and has come back.
    pub fn note_removals(&mut self, edit: &Edit) {
        for op in &edit.ops {
            match op {
                Op::Remove { constraint, .. } => {
                    let id = constraint.resolve(edit.priority());
                    self.stages.extend(self.stage(id).is_none().then_some((id, Stage::Ended)));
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
        let mut constraints = Vec::<RangeInclusive<Id>>::new();
        for id in self.constraints_in_order().into_iter().map(|con| self.solver.priority(con)) {
            match constraints.last_mut() {
                Some(run) if run.end().with_part(run.end().part() + PARTS_PER_OP) == id => {
                    *run = *run.start()..=id
                }
                _ => constraints.push(id..=id),
            }
        }
        let unjudged =
            self.unjudged.iter().flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        let rejected = self.rejections.keys().map(|&(_, id)| (id, Stage::Rejected));
        let live = self.freezes.iter().map(|(id, _)| (id, Stage::Accepted));
        let stages = live.chain(unjudged.map(|id| (id, Stage::Pending))).chain(rejected).collect();
        VerdictStates { constraints, stages, sight: self.sight(), deleted: Vec::new() }
    }

    /// The verdicts since then, in the order of their definitions. Nothing is left of a constraint that has been
    /// removed, or of a rejection that its author has had.
    pub fn verdicts_since(&self, earlier: &VerdictStates) -> Vec<Verdict> {
        let deleted = earlier.deleted.iter().filter_map(|&shape| self.shapes.find(shape));
        let gone = deleted.flat_map(|shape| self.constraints_on(shape)).map(|con| self.solver.priority(con));
        let gone = FxHashSet::from_iter(gone);
        let is_news = |id, now| match earlier.stage(id) {
            Some(then) => then < now,
            None => !earlier.sight.includes(self, id) && !gone.contains(&id),
        };
        let mut runs = earlier.constraints.iter().peekable();
        let accepted = self.constraints_in_order().into_iter().filter_map(|con| {
            let id = self.solver.priority(con);
            while runs.next_if(|run| *run.end() < id).is_some() {}
            if runs.peek().is_some_and(|run| run.contains(&id)) && !earlier.stages.contains_key(&id) {
                return None;
            }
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
        verdicts.retain(|it| it.subject != crate::Subject::Loosening);
        verdicts.sort_unstable_by_key(|verdict| verdict.id);
        verdicts
    }
}
