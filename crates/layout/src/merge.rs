//! Merging two states, for a server that can no longer get the edits between them.
//!
//! The result is the state of a copy that has applied every edit and ruling that either has. Something that only
//! one side holds is new if the other has not seen the edit that made it, and otherwise has been removed.

use crate::verdicts::Fate;
use crate::{DecodeError, Layout};

impl Layout {
    /// Merges another server's [`checkpoint`](Layout::checkpoint), and solves.
    pub fn merge(&mut self, checkpoint: &[u8]) -> Result<(), DecodeError> {
        let other = Self::load(checkpoint)?;
        self.merge_verdicts(&other);
        self.merge_removals(&other);
        self.merge_additions(&other);
        for (&writer, &progress) in &other.writers {
            let held = self.writers.entry(writer).or_default();
            *held = progress.max(*held);
        }
        self.latest_time = self.latest_time.max(other.latest_time);
        self.solve();
        Ok(())
    }

    fn merge_verdicts(&mut self, other: &Self) {
        let judged_by = |layout: &Self, id| layout.has_seen(id) && !layout.is_unjudged(id);
        self.rejections.retain(|key, _| other.rejections.contains_key(key) || !judged_by(other, key.1));
        let unheard: Vec<_> = other.rejections.iter().filter(|(key, _)| !judged_by(self, key.1)).collect();
        self.rejections.extend(unheard.into_iter().map(|(&key, rejection)| (key, rejection.clone())));

        self.unjudged.retain(|&edit, _| !judged_by(other, edit));
        self.retry_accepted();
        for (&edit, definitions) in &other.unjudged {
            if !self.has_seen(edit) {
                self.unjudged.insert(edit, definitions.clone());
                continue;
            }
            for definition in definitions {
                if let Some(ended) = &definition.ended {
                    self.note_fate(edit.with_part(definition.part), ended.0);
                }
            }
        }
    }

    fn merge_removals(&mut self, other: &Self) {
        for con in self.constraints_in_order() {
            let id = self.solver.priority(con);
            if other.has_seen(id) && other.find_constraint(id).is_none() {
                self.drop_constraint(con, None);
            }
        }
        for shape in self.shapes.in_order() {
            let id = self.shapes.id(shape);
            if other.has_seen(id) && other.shapes.find(id).is_none() {
                self.delete(id);
            }
        }
    }

    fn merge_additions(&mut self, other: &Self) {
        for shape in other.shapes.in_order() {
            let id = other.shapes.id(shape);
            if !self.has_seen(id) || self.shapes.find(id).is_some() {
                self.merge_shape(&other.shape_record(shape));
            }
        }
        for con in other.constraints_in_order() {
            let id = other.solver.priority(con);
            if self.has_seen(id) || self.find_constraint(id).is_some() {
                continue;
            }
            let record = other.constraint_record(con);
            if self.insert_constraint(&record).is_none()
                && let Some(definition) = self.unjudged_definition(id)
            {
                definition.ended = Some(Box::new((Fate::Missing, record.name)));
            }
        }
    }
}
