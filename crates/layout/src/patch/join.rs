//! Joining two copies' layouts, with no server to make a patch.
//!
//! A merge takes what one side lacks for removed if that has seen the edit which made it. A copy's table of writers leaves
//! out the retired, so it is first filled in from what else the copy knows. If nothing says so, an edit counts as not seen.

use rustc_hash::FxHashMap;

use super::Base;
use crate::writers::Progress;
use crate::{DecodeError, Layout, Writer, WrittenBy};

impl Layout {
    /// Takes in all that another copy's layout has, given how many rulings each has had. It does not solve.
    /// After an error, the layout should be replaced.
    pub fn join(&mut self, mut other: Self, [own, others]: [u64; 2]) -> Result<(), DecodeError> {
        let retired = [self.retired_beside(&other, own >= others), other.retired_beside(self, others >= own)];
        for (layout, retired) in [&mut *self, &mut other].into_iter().zip(retired) {
            let progress = |time| Progress { seq: 0, time, retired: true };
            retired.into_iter().for_each(|(writer, time)| layout.writers.insert(writer, progress(time)));
        }
        let outcome = self.merge(&other.patch(Base::default()));
        self.forget_retired_if(|_, progress| progress.seq == 0);
        outcome
    }

    /// The writers that its table lacks, each with a time up to which it has had their edits.
    fn retired_beside(&self, other: &Self, has_its_rulings: bool) -> FxHashMap<Writer, u64> {
        let constraints = other.constraints.slots().map(|slot| other.solver.priority(loft_solver::Con(slot)));
        let definitions = Vec::from_iter(constraints.chain(other.freezes().map(|it| it.id())));
        let things = other.shapes().map(|it| it.id()).chain(other.checks().map(|it| it.id()));
        let things =
            things.chain(other.all_posts_under("").map(|it| it.id)).chain(definitions.iter().copied());
        // A ruling comes after the edits that it judges, and after those of the writers that it retires.
        let judged = definitions.iter().copied().filter(|&it| has_its_rulings && !other.is_unjudged(it));
        let of_retired = things.filter(|it| has_its_rulings && other.writers.get(it.writer()).is_none());
        let had = self.removed.listed().into_iter().chain(judged).chain(of_retired);
        let mut times = FxHashMap::<Writer, u64>::default();
        for (writer, time) in had.map(|it| (it.writer(), it.time())).chain(self.forgotten.listed().0) {
            let known = times.entry(writer).or_default();
            *known = time.min(self.latest_time).max(*known);
        }
        times.retain(|writer, _| self.writers.get(*writer).is_none());
        times
    }
}
