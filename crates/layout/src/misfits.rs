//! Constraints that count as accepted and do not fit. A settled layout has them for a while, if a removal that made room is yet to be settled.
//! Otherwise only a fork leaves any, where a rebase was ordered before it was
//! mended, or a claim on an identity came after its rival had left the annals. The arbiter then rejects them, though their edits are judged already.

use crate::{Layout, Rejection, Verdict, Verdicts, WrittenBy};

impl Layout {
    /// Whether an accepted constraint is not enforced, or an accepted freeze would not be accepted here. Solve first.
    pub fn has_misfit(&self) -> bool {
        self.waiting.keys().any(|&con| !self.is_unjudged(self.solver.priority(con)))
            || self.has_unsound_freeze()
    }

    /// Adds their rejections to `verdicts`, but for those in flight. The layout must have every side of every fork.
    pub fn reject_misfits(&self, in_flight: &[&Verdicts], verdicts: &mut Verdicts) {
        let is_due = |it: &Rejection| in_flight.iter().all(|v| v.rejection(it.id).is_none());
        let judged = self.waiting.keys().filter(|&&con| !self.is_unjudged(self.solver.priority(con)));
        verdicts.rejected.extend(judged.filter_map(|&con| self.clash(con)).filter(is_due));
        verdicts.rejected.sort_by_key(|rejection| rejection.id);
    }

    /// Applies rejections of definitions that are not awaiting a verdict here.
    pub(crate) fn drop_rejected<'a>(
        &mut self,
        rejected: impl IntoIterator<Item = &'a Rejection>,
        applied: &mut Vec<Verdict>,
    ) {
        for rejection in rejected {
            // Its writer's next edit names it.
            self.latest_time = self.latest_time.max(rejection.id.time());
            self.find_constraint(rejection.id).into_iter().for_each(|con| self.drop_constraint(con, None));
            self.drop_freeze(rejection.id);
            if rejection.subject == crate::Subject::Check {
                self.remove_check(rejection.id);
            }
            self.rejections.insert((rejection.id.writer(), rejection.id), rejection.clone());
            applied.push(rejection.verdict());
        }
    }
}
