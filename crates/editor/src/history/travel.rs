//! Undoing, redoing, and taking back a drag that is still going on.

use loft_layout::{Layout, Request, Value, WrittenBy, split_attribute};

use super::revert::{Deed, Reversal};
use super::{MOST_RECORDS, Step, Way};
use crate::{Editor, Host, count};

/// Undoing gives up when this many of its parts have been refused.
const MOST_REFUSALS: usize = 32;
/// Writing all the anchors can leave the rounding on another term than it was. Writing that again passes it on.
const ANCHOR_ROUNDS: usize = 4;

impl Editor {
    /// Undoes or redoes a step, and returns what there is to say about it.
    pub(crate) fn travel(&mut self, host: &mut impl Host, way: Way) -> Option<String> {
        self.end_drag();
        self.trouble.problem = None;
        let (verb, opposite) = if way == Way::Undo { ("undo", Way::Redo) } else { ("redo", Way::Undo) };
        for index in (0..self.history.stacks[way as usize].len()).rev() {
            let reversal = self.reversal_of(host, &self.history.stacks[way as usize][index]);
            let Reversal { left, shapes, .. } = match self.revert(host, reversal) {
                Ok(done) => done,
                Err(refusal) => return Some(format!("Could not {verb}: {refusal}.")),
            };
            let step = &mut self.history.stacks[way as usize][index];
            let (label, was_rejected) = (step.label.clone(), step.rejected);
            if self.history.close_onto(opposite, &label) {
                let step = self.history.stacks[way as usize].remove(index)?;
                self.note_origins(host.layout(), &step);
                self.select_named(host.layout(), &shapes);
                self.history
                    .revived
                    .add(shapes.iter().filter_map(|name| Some(host.layout().shape(name)?.id())));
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
        if let Some(step) = self.history.open.take() {
            match self.revert(host, self.reversal_of(host, &step)) {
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

    fn reversal_of(&self, host: &impl Host, step: &Step) -> Reversal {
        step.reversal(host.layout(), host.watch(), &self.writers, &self.history.origins)
    }

    /// Makes a reversal's edit in the open step, without the parts that are refused. They are added to what is left.
    fn revert(
        &mut self,
        host: &mut impl Host,
        mut reversal: Reversal,
    ) -> Result<Reversal, loft_layout::Refusal> {
        let Reversal { requests, left, anchors, .. } = &mut reversal;
        let is_still = hold_still(host.layout(), requests, anchors);
        let now = |name: &String| Some((name.clone(), host.layout().get(name)?));
        let anchors_now: Vec<_> = anchors.iter().filter_map(|(name, _)| now(name)).collect();
        let mut refusals = 0;
        while !requests.is_empty() {
            let Err(refusal) = self.edit(host, &Request::Batch(requests.clone())) else { break };
            refusals += 1;
            let Some(item) = refusal.item.filter(|_| refusals <= MOST_REFUSALS) else { return Err(refusal) };
            match requests.remove(item) {
                Request::Define { constraint: name, .. } | Request::Check { check: name, .. } => {
                    left.push((name, Deed::Changed));
                }
                Request::Set { values } => left.extend(locked_shapes(values.iter())),
                _ => return Err(refusal),
            }
        }
        for request in requests.iter() {
            // A write to a locked attribute is not refused if it comes with others.
            let Request::Set { values } = request else { continue };
            let is_held = |(name, value): &&(String, Value)| {
                let attribute = host.layout().attribute(name);
                let path =
                    attribute.filter(|it| it.is_locked() && it.value() != *value).map(|it| it.derivation());
                path.and_then(Iterator::last).is_some_and(|(_, input)| input.is_none())
            };
            left.extend(locked_shapes(values.iter().filter(is_held)));
        }
        if (is_still || left.is_empty()) && !requests.is_empty() {
            // The way back may be through choices that this state does not show, so it keeps the same anchors.
            self.history.open.iter_mut().for_each(|step| step.add_anchors(host.layout(), &anchors_now));
            self.restore_anchors(host, std::mem::take(anchors));
        }
        Ok(reversal)
    }

    fn restore_anchors(&mut self, host: &mut impl Host, mut values: Vec<(String, Value)>) {
        let layout = host.layout();
        values.retain(|(name, _)| layout.attribute(name).is_some_and(|attribute| !attribute.is_locked()));
        for round in 0..ANCHOR_ROUNDS {
            let astray =
                values.iter().filter(|(name, value)| host.layout().get(name).as_ref() != Some(value));
            let astray: Vec<_> = astray.cloned().collect();
            if astray.is_empty() {
                return;
            }
            self.attempt(host, &Request::Set { values: if round == 0 { values.clone() } else { astray } });
        }
    }
}

/// A constraint that comes back may turn a nearby equation round, which then rounds another term. So if a reversal is
/// meant to move nothing, what its constraints could move is added to its anchors. Returns whether that is so.
fn hold_still(layout: &Layout, requests: &[Request], anchors: &mut Vec<(String, Value)>) -> bool {
    let is_still = !requests.iter().any(|it| matches!(it, Request::Set { .. }))
        && anchors.iter().all(|(name, value)| layout.get(name).as_ref() == Some(value));
    if is_still {
        let mut near = Step::before(layout, &Request::Batch(requests.to_vec()), true).anchors;
        anchors.iter().for_each(|(name, _)| _ = near.remove(name));
        anchors.extend(near.into_iter().map(|(name, [now, _])| (name, now)));
    }
    is_still
}

fn locked_shapes<'a>(values: impl Iterator<Item = &'a (String, Value)>) -> Vec<(String, Deed)> {
    values.filter_map(|(name, _)| Some((split_attribute(name).ok()?.0.into(), Deed::Locked))).collect()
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
