//! Undoing, redoing, and taking back a drag that is still going on.

use std::collections::BTreeSet;

use loft_layout::{Refusal, Request, Role};
use loft_piping::ShapePiping;
use loft_settlement::lost::{Closing, Key};

use super::revert::{Deed, Reversal};
use super::step::{Change, Place};
use super::{Step, Way};
use crate::{Editor, Host, count};

impl Editor {
    /// How many steps there are to undo.
    pub fn steps_to_undo(&self) -> usize {
        self.history.stacks[Way::Undo as usize].len()
    }

    /// Undoes or redoes a step, and returns what there is to say about it.
    pub(crate) fn travel(&mut self, host: &mut impl Host, way: Way) -> Option<String> {
        self.end_drag();
        self.trouble.problem = None;
        let (role, opposite) =
            if way == Way::Undo { (Role::Undo, Way::Redo) } else { (Role::Redo, Way::Undo) };
        let verb = role.as_str();
        for index in (0..self.history.stacks[way as usize].len()).rev() {
            let step = std::mem::take(&mut self.history.stacks[way as usize][index]);
            let done = self.revert(host, &step, role);
            let (label, was_rejected) = (step.label.clone(), step.rejected);
            self.history.stacks[way as usize][index] = step;
            let Reversal { left, shapes, renamed, .. } = match done {
                Ok(done) => done,
                Err(refusal) => return Some(format!("Could not {verb}: {refusal}.")),
            };
            if self.history.close_onto(opposite, &label) {
                if self.history.stacks[way as usize].remove(index).is_some_and(|it| it.is_rigid) {
                    self.history.make_rigid();
                }
                self.select_named(host.layout(), &Vec::from_iter(shapes.into_values()));
                let left =
                    subject(&left).map(|it| format!("Left {it} alone, to keep a colleague’s later work."));
                return left
                    .into_iter()
                    .chain(renaming(&renamed))
                    .reduce(|one, other| format!("{one} {other}"));
            }
            let stack = &mut self.history.stacks[way as usize];
            let Some(subject) = subject(&left) else {
                stack.remove(index);
                let why =
                    if was_rejected { "its constraint was rejected" } else { "a colleague got there first" };
                return Some(format!("There was nothing left to {verb} of that: {why}."));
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
        if let Some(step) = self.history.open.take().filter(|it| it.serial.is_some()) {
            self.history.open = Some(Step { serial: step.serial, ..Step::default() });
            self.history.open = self.revert(host, &step, Role::Cancel).is_err().then_some(step);
        }
    }

    /// Takes a step back, in the open step.
    fn revert(&mut self, host: &mut impl Host, step: &Step, role: Role) -> Result<Reversal, Refusal> {
        let mut planned = self.reverse(host, step);
        if planned.as_ref().is_ok_and(|it| crate::items(&it.0).is_empty())
            && let Some(rest) = step.after_renewals()
        {
            planned = self.reverse(host, &rest);
        }
        if let Ok((Request::Batch(edit), reversal)) = &mut planned {
            let doubts = doubting(host, step, reversal, edit);
            edit.extend(doubts.into_iter().flat_map(|it| [Request::Incidental, it]));
        }
        // A trial may leave a shape in another slot.
        self.layout_changed(host.layout());
        let (request, reversal) = planned?;
        let Request::Batch(mut edit) = request else { unreachable!("a reversal is a batch") };
        // Nobody has lost what shows again, or what they have given up.
        let mut found =
            BTreeSet::from_iter(reversal.still_shown.iter().copied().filter(|_| !edit.is_empty()));
        let mut role = role;
        if role == Role::Cancel {
            let restored = BTreeSet::from_iter(reversal.values.iter().map(|(name, ..)| name));
            let stays = |(place, change): (&Place, &Change)| {
                let as_left = place.attribute(host.layout()).filter(|it| Some(it.value()) == change.after);
                change.before != change.after
                    && as_left.is_some_and(|it| edit.is_empty() || !restored.contains(&it.name()))
            };
            // A drag that a colleague's work holds in place has come to something.
            if step.values.iter().any(stays) {
                role = Role::Do;
            }
            let fallen = step
                .values
                .iter()
                .filter(|(place, it)| place.attribute(host.layout()).map(|it| it.value()) != it.after);
            found.extend(fallen.filter_map(|(_, it)| it.write));
        } else if edit.is_empty() {
            return Ok(reversal);
        }
        let writes = found.into_iter().filter(|&it| !host.layout().has_constraint(it));
        edit.extend(writes.map(|it| Request::Close { key: Key::Work(it), closing: Closing::Restored }));
        let request = Request::Batch(edit);
        let request = crate::facing::with_facings(host.layout(), &request).unwrap_or(request);
        let request = crate::relations::spelled_out(host, &request)?;
        let notes = Step::before(host.layout(), &request);
        let sight = step.sight.clone().widened(&self.writers);
        self.edit_as(host, &request, role, Some(sight), Some(notes))?;
        Ok(reversal)
    }
}

/// The write that lists the old fittings which an edit brings back, if they may be at the wrong ends of their pipes.
fn doubting(host: &mut impl Host, step: &Step, reversal: &Reversal, edit: &[Request]) -> Option<Request> {
    let old = step.deleted.iter().filter(|(_, piece)| piece.way_of_its_pipe().is_some());
    let old = Vec::from_iter(old.filter_map(|(handle, piece)| Some((reversal.shapes.get(handle)?, piece))));
    let mut values = Vec::new();
    if !old.is_empty() {
        // What is refused is refused again, and explained, when the edit is made.
        _ = host.foresee(&Request::Batch(edit.to_vec()), &mut |after| {
            let doubted =
                old.iter().filter_map(|(name, piece)| after.shape(name).filter(|it| it.is_in_doubt(piece)));
            values = doubted.filter_map(|it| it.renewed_doubt()).collect();
        });
    }
    (!values.is_empty()).then_some(Request::Set { values })
}

/// What to say of shapes that have come back under other ids.
pub(super) fn renaming(renamed: &[[String; 2]]) -> Option<String> {
    let ([old, new], others) = renamed.split_first()?;
    let more = match others.len() {
        0 => String::new(),
        others => format!(" So it is with {}.", count(others, "other shape")),
    };
    Some(format!("Another shape is called {old} now, so it is back as {new}.{more}"))
}

/// Such as "V1" or "V1 and 3 other things".
fn subject(left: &[(String, Deed)]) -> Option<String> {
    let (first, _) = left.first()?;
    let names: BTreeSet<_> = left.iter().map(|(name, _)| name).collect();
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
        (Deed::Discussed, "commented on"),
    ];
    let done = all.into_iter().filter(|(deed, _)| left.iter().any(|(_, it)| it == deed));
    done.map(|(_, word)| word).collect::<Vec<_>>().join(" or ")
}
