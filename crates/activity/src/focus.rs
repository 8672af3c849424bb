//! Leaving out the steps that have no bearing on a question.
//!
//! What a question needs is known only as it goes. A way back is **sound** if no step that it left out has a subject that it
//! came to need. Then all that it looked at was as it had been, whatever became of the rest of the scratch layout.

use std::sync::Arc;

use loft_record::{Sheaf, Step};
use loft_settlement::Library;

use crate::catalogue::{Card, Subject, Subjects};
use crate::cone::Cone;
use crate::{Catalogue, Error};

/// Taking a step back costs as much as cloning so many shapes. None is left out until that has cost as much as a second attempt.
const SHAPES_FOR_A_STEP: usize = 10;

pub(crate) struct Focus<'a> {
    catalogue: &'a Catalogue,
    wants_writer: &'a dyn Fn(u64) -> bool,
    pub needed: Cone,
    /// How many steps it has been shown.
    count: usize,
    /// What it has left out: single steps, and whole volumes.
    skipped: Vec<Subject>,
    unread: Vec<Arc<Card>>,
}

impl<'a> Focus<'a> {
    /// It begins with what an earlier attempt came to need.
    pub fn new(catalogue: &'a Catalogue, wants_writer: &'a dyn Fn(u64) -> bool, subjects: Subjects) -> Self {
        let mut needed = Cone::default();
        needed.subjects = subjects;
        needed.subjects.insert(Subject::of(loft_layout::raw::RAISED));
        Self { catalogue, wants_writer, needed, count: 0, skipped: Vec::new(), unread: Vec::new() }
    }

    /// A sheaf's steps, unless its card shows that none is wanted.
    pub fn read(
        &mut self,
        sheaf: &Sheaf,
        library: &mut dyn Library,
        shapes: usize,
    ) -> Result<Vec<Step>, Error> {
        let is_wanted = |card: &Card| {
            self.needs_any(&card.subjects) || card.writers.iter().any(|&it| (self.wants_writer)(it))
        };
        if let Some(card) = self
            .catalogue
            .card(sheaf)
            .filter(|card| self.count >= shapes / SHAPES_FOR_A_STEP && !is_wanted(card))
        {
            self.unread.push(card);
            return Ok(Vec::new());
        }
        Ok(sheaf.steps(library).inspect(|steps| self.catalogue.add(sheaf, steps))?)
    }

    /// Whether a step is wanted. If not, it counts as left out.
    pub fn admits(&mut self, step: &Step, shapes: usize) -> bool {
        let first_steps = shapes / SHAPES_FOR_A_STEP;
        self.count += 1;
        let is_wanted = self.count <= first_steps
            || self.needed.meets(&step.row)
            || (self.wants_writer)(step.row.change.writer_number());
        if !is_wanted {
            self.skipped.extend(Subject::all_of(&step.row));
        }
        is_wanted
    }

    pub fn is_sound(&self) -> bool {
        !self.needs_any(&self.skipped) && !self.unread.iter().any(|card| self.needs_any(&card.subjects))
    }

    pub fn into_needed(self) -> Subjects {
        self.needed.subjects
    }

    fn needs_any(&self, subjects: &[Subject]) -> bool {
        subjects.iter().any(|it| self.needed.subjects.contains(it))
    }
}
