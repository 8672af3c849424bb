//! What an author has seen, where that is less than its layout holds.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::forgotten::Forgotten;
use crate::{Layout, Priority, Writer, WrittenBy, takes_back};

/// Listing so many costs less than reading the layout to see which matter.
const FEW_WRITERS: usize = 256;

/// The edits that a layout had applied at some moment.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    times: Arc<FxHashMap<Writer, u64>>,
    forgotten: Forgotten,
    /// If it is [widened](Self::widened), its user's writers.
    own: Option<Vec<Writer>>,
}

impl Sight {
    /// For an undo, which has also seen all that its user has done, and the undos by which colleagues have made way.
    pub fn widened(self, own: &[Writer]) -> Self {
        Self { own: Some(own.into()), ..self }
    }

    /// The time of a writer's last edit, or 0 if it had none or that writer was retired.
    pub fn last_us(&self, writer: Writer) -> u64 {
        self.times.get(&writer).copied().unwrap_or(0)
    }

    /// Whether it had an edit that `layout` has now, even if its writer was retired then, or is now. A correction is no
    /// writer's edit, and counts as had.
    pub fn includes(&self, layout: &Layout, priority: Priority) -> bool {
        let is_edit =
            || layout.writers.get(priority.writer()).is_some() || layout.forgotten.includes(priority);
        match self.times.get(&priority.writer()) {
            _ if self
                .own
                .as_ref()
                .is_some_and(|own| own.contains(&priority.writer()) || takes_back(priority)) =>
            {
                true
            }
            Some(&time) => priority.time() <= time,
            None => self.forgotten.includes(priority) || !is_edit(),
        }
    }
}

impl Layout {
    /// The time of the last edit of each writer that it knows of, retired or not. A copy may have let go of the ones
    /// that stopped first. It also gives the time by which those had.
    pub fn known_writers(&self) -> (Vec<(Writer, u64)>, u64) {
        let (forgotten, dropped_us) = self.forgotten.listed();
        let mut lasts = FxHashMap::from_iter(forgotten);
        lasts.extend(self.writers.iter().map(|(writer, progress)| (writer, progress.time)));
        (lasts.into_iter().filter(|(writer, _)| !writer.is_reserved()).collect(), dropped_us)
    }

    /// For each writer of whom a value, a constraint or a check is left, a time that those are not after, and that any
    /// edit which it lacks is. Those with the most work come first. Others may be listed too.
    pub fn working_writers(&self) -> Vec<(Writer, u64)> {
        let (lasts, dropped_us) = self.known_writers();
        if lasts.len() <= FEW_WRITERS && dropped_us == 0 {
            return lasts;
        }
        let attrs = self.shapes.slots().flat_map(|shape| self.attrs(shape));
        let writes = attrs.map(|(_, attr)| self.solver.written(attr).1).filter(|it| it.time() > 0);
        let constraints = self.constraints.slots().map(|slot| self.solver.priority(loft_solver::Con(slot)));
        let (lasts, mut work) = (FxHashMap::from_iter(lasts), FxHashMap::<Writer, (usize, u64)>::default());
        for it in writes.chain(constraints).chain(self.checks().map(|it| it.id())) {
            let known = |writer: &Writer| (0, lasts.get(writer).copied().unwrap_or(0));
            let (count, time_us) = work.entry(it.writer()).or_insert_with_key(known);
            (*count, *time_us) = (*count + 1, it.time().max(*time_us));
        }
        let mut work = Vec::from_iter(work);
        work.sort_unstable_by_key(|&(writer, amount)| std::cmp::Reverse((amount, writer)));
        work.into_iter().map(|(writer, (_, time_us))| (writer, time_us)).collect()
    }

    /// The edits that it has applied by now.
    pub fn sight(&self) -> Sight {
        let times = self.writers.iter().map(|(writer, progress)| (writer, progress.time)).collect();
        Sight { times: Arc::new(times), forgotten: self.forgotten.clone(), ..Sight::default() }
    }
}
