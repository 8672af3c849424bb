//! Where questions begin.

use loft_layout::Layout;
use loft_record::Changes;
use loft_settlement::Library;

use crate::catalogue::Subjects;
use crate::focus::Focus;
use crate::{Catalogue, ChangeId, Effect, Error, Rewind};

/// After so many attempts that left out something which they needed, nothing is left out.
const NARROW_ATTEMPTS: usize = 6;

/// One server's past. Every call blocks.
pub struct Past<'a> {
    /// Gives a clone of the settled layout or a forecast of it, and the changes as of the same cut. A question may call it more than once.
    pub settled: &'a mut dyn FnMut() -> Result<(Layout, Changes), Error>,
    /// The record's volumes.
    pub library: &'a mut dyn Library,
    /// What is known of those.
    pub catalogue: &'a Catalogue,
}

impl Past<'_> {
    /// A way back through every step.
    pub fn rewind(&mut self) -> Result<Rewind<'_>, Error> {
        let (layout, changes) = (self.settled)()?;
        Ok(Rewind::new(layout, &changes, self.library))
    }

    /// All that one change did.
    pub fn effect_of(&mut self, change: ChangeId) -> Result<Effect, Error> {
        self.attempt(Some(&|_| false), |rewind| rewind.effect_of(change).map(Some))
    }

    /// Does work until it gives an answer that rests on no step that was left out. If it is told which writers' steps the work
    /// wants, it leaves out those of others that seem to have no bearing on it.
    pub(crate) fn attempt<T>(
        &mut self,
        wants_writer: Option<&dyn Fn(u64) -> bool>,
        mut work: impl FnMut(&mut Rewind) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        let (catalogue, mut needed) = (self.catalogue, Subjects::default());
        let mut narrow = wants_writer.into_iter().cycle().take(NARROW_ATTEMPTS);
        loop {
            let focus = narrow.next().map(|it| Focus::new(catalogue, it, std::mem::take(&mut needed)));
            let mut rewind = self.rewind()?.with_focus(focus);
            match (work(&mut rewind)?, rewind.into_focus()) {
                (Some(answer), focus) if focus.as_ref().is_none_or(Focus::is_sound) => return Ok(answer),
                (_, focus) => needed = focus.map(Focus::into_needed).unwrap_or_default(),
            }
        }
    }
}
