//! Undoing, redoing, and taking back a drag that is still going on.

use loft_layout::{Layout, Refusal, Request, WrittenBy};

use super::revert::{Deed, Reversal};
use super::{MOST_RECORDS, Step, Way};
use crate::{Editor, Host, count, items};

impl Editor {
    /// Undoes or redoes a step, and returns what there is to say about it.
    pub(crate) fn travel(&mut self, host: &mut impl Host, way: Way) -> Option<String> {
        self.end_drag();
        self.trouble.problem = None;
        let (verb, opposite) = if way == Way::Undo { ("undo", Way::Redo) } else { ("redo", Way::Undo) };
        for index in (0..self.history.stacks[way as usize].len()).rev() {
            if self.history.stacks[way as usize][index].has_strayed(host.layout(), &self.writers) {
                self.history.follow_ids(host.layout(), &self.writers);
            }
            let step = std::mem::take(&mut self.history.stacks[way as usize][index]);
            let done = self.revert(host, &step);
            self.history.stacks[way as usize][index] = step;
            let Reversal { left, shapes, .. } = match done {
                Ok(done) => done,
                Err(refusal) => return Some(format!("Could not {verb}: {refusal}.")),
            };
            let step = &mut self.history.stacks[way as usize][index];
            let (label, was_rejected) = (step.label.clone(), step.rejected);
            if self.history.close_onto(opposite, &label) {
                let step = self.history.stacks[way as usize].remove(index)?;
                self.note_origins(host.layout(), &step);
                self.select_named(host.layout(), &shapes);
                self.history.revived.note(host.layout(), &shapes);
                return subject(&left)
                    .map(|it| format!("Left {it} alone, to keep a colleague’s later work."));
            }
            let stack = &mut self.history.stacks[way as usize];
            let Some(subject) = subject(&left) else {
                stack.remove(index);
                if was_rejected {
                    continue;
                }
                return Some(format!(
                    "There was nothing left to {verb} of that: a colleague got there first."
                ));
            };
            if !std::mem::replace(&mut stack[index].blocked, true) {
                return Some(format!(
                    "Did not {verb} that: a colleague has {} {subject} since.",
                    deeds(&left)
                ));
            }
        }
        Some(format!("Nothing to {verb}."))
    }

    /// Takes back the open step, and leaves no record of it.
    pub(crate) fn abandon_step(&mut self, host: &mut impl Host) {
        if self.history.open.as_ref().is_some_and(|open| open.has_strayed(host.layout(), &self.writers)) {
            self.history.follow_ids(host.layout(), &self.writers);
        }
        if let Some(step) = self.history.open.take() {
            match self.revert(host, &step) {
                Ok(_) => self.history.open = None,
                Err(_) => self.history.open = Some(step),
            }
        }
    }

    fn note_origins(&mut self, layout: &Layout, step: &Step) {
        let origins = &mut self.history.origins;
        for (name, removed) in &step.removed {
            let origin = origins.remove(&removed.id).unwrap_or(removed.id);
            let again =
                layout.constraint(name).map(|it| it.id()).filter(|id| self.writers.contains(&id.writer()));
            origins.extend(again.map(|id| (id, origin)));
        }
        while origins.len() > MOST_RECORDS {
            origins.pop_first();
        }
    }

    /// Takes a step back, in the open step.
    fn revert(&mut self, host: &mut impl Host, step: &Step) -> Result<Reversal, Refusal> {
        let planned = self.reverse(host, step);
        // A trial may leave a shape in another slot.
        self.layout_changed(host.layout());
        let (request, reversal) = planned?;
        // A new shape's first values are not watched, so those that somebody had set come back in an edit of their own.
        let requests = items(&request);
        let definitions = requests.iter().filter(|it| matches!(it, Request::Define { .. })).count();
        let first = reversal.retyped_at.filter(|_| definitions <= host.room_for_definitions()).unwrap_or(0);
        for part in [&requests[..first], &requests[first..]].into_iter().filter(|it| !it.is_empty()) {
            let sight = host.layout().sight().sparing_followers().bringing_back(step.remade_by(part));
            self.edit_from(host, &Request::Batch(part.to_vec()), Some(sight))?;
        }
        Ok(reversal)
    }
}

/// Such as "V1" or "V1 and 3 other things".
fn subject(left: &[(String, Deed)]) -> Option<String> {
    let (first, _) = left.first()?;
    let names: std::collections::BTreeSet<_> = left.iter().map(|(name, _)| name).collect();
    Some(match names.len() - 1 {
        0 => first.clone(),
        others => format!("{first} and {}", count(others, "other thing")),
    })
}

/// Such as "changed or deleted".
fn deeds(left: &[(String, Deed)]) -> String {
    let all = [
        (Deed::Changed, "changed"),
        (Deed::Locked, "locked"),
        (Deed::Deleted, "deleted"),
        (Deed::Removed, "removed"),
    ];
    let done = all.into_iter().filter(|(deed, _)| left.iter().any(|(_, it)| it == deed));
    done.map(|(_, word)| word).collect::<Vec<_>>().join(" or ")
}
