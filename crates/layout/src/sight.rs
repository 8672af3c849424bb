//! What an author has seen, where that is less than its layout holds.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::forgotten::Forgotten;
use crate::{Layout, Priority, Writer, WrittenBy, takes_back};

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

    /// Whether it had an edit that `layout` has now, even if its writer was retired then, or is now. A correction is no
    /// writer's edit, and counts as had.
    pub fn includes(&self, layout: &Layout, priority: Priority) -> bool {
        let is_edit =
            || layout.writers.contains_key(&priority.writer()) || layout.forgotten.includes(priority);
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
    /// The time of the last edit of each writer that it knows of, retired or not. If those are too many, it leaves out the ones
    /// that stopped first. It also gives the time by which those had.
    pub fn known_writers(&self) -> (Vec<(Writer, u64)>, u64) {
        let mut all = self.forgotten.clone();
        all.extend(self.writers.iter().map(|(&writer, progress)| (writer, progress.time)));
        all.listed()
    }

    /// The edits that it has applied by now.
    pub fn sight(&self) -> Sight {
        let times = self.writers.iter().map(|(&writer, progress)| (writer, progress.time)).collect();
        Sight { times: Arc::new(times), forgotten: self.forgotten.clone(), ..Sight::default() }
    }
}
