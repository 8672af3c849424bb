//! Undo and redo of one's own gestures.
//!
//! - A gesture is one step, however many edits it made, and a step holds only first and last values.
//! - Undoing is a new edit, recorded like any other, and that record is the step to redo.
//! - A step whose work a colleague has changed since stays where it is, and can be undone if they take theirs back.

mod fresh;
mod revert;
mod step;

use std::collections::VecDeque;

use loft_layout::{Layout, Reach, Request, Value};

pub use self::step::{Step, definition_of, shape_request};
use crate::{Editor, Host, count};

const MOST_STEPS: usize = 500;
/// Older steps are forgotten while the steps hold more values, shapes and constraints than this.
const MOST_RECORDS: usize = 300_000;
/// Undoing gives up when this many of its parts have been refused.
const MOST_REFUSALS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Undo,
    Redo,
}

#[derive(Default)]
pub struct History {
    /// The steps to undo, and those to redo, the next one last.
    stacks: [VecDeque<Step>; 2],
    open: Option<Step>,
    fresh: fresh::Fresh,
}

impl History {
    /// Notes what an edit is about to change, for [`record`](Self::record).
    pub fn before(&self, layout: &Layout, request: &Request) -> Step {
        Step::before(layout, request, self.open.is_none())
    }

    /// Adds an edit, which has just been made, to the open step.
    pub fn record(&mut self, before: Step, layout: &Layout) {
        self.fresh.note(&before, layout);
        self.open.get_or_insert_default().absorb(before, layout);
    }

    /// Opens a step for a drag, whose reach is known, so that its edits need not work that out again.
    pub fn expect(&mut self, reach: &Reach) {
        self.open = Some(Step::anchored(reach));
    }

    /// Ends the open step, and keeps it if it changed anything.
    pub fn close(&mut self, label: &str) {
        if self.close_onto(Way::Undo, label) {
            self.stacks[Way::Redo as usize].clear();
        }
    }

    /// Opens the last step again, if it has this label.
    pub fn reopen(&mut self, label: &str) {
        let last = self.stacks[Way::Undo as usize].pop_back_if(|step| step.label == label);
        self.open = last.or(self.open.take());
    }

    /// The label of the step that is next in line.
    pub fn next(&self, way: Way) -> Option<&str> {
        self.stacks[way as usize].back().map(|step| step.label.as_str())
    }

    fn close_onto(&mut self, way: Way, label: &str) -> bool {
        let Some(mut step) = self.open.take().filter(|step| !step.is_empty()) else { return false };
        step.label = label.into();
        let stack = &mut self.stacks[way as usize];
        stack.push_back(step);
        let too_heavy =
            |stack: &VecDeque<Step>| stack.iter().map(Step::records).sum::<usize>() > MOST_RECORDS;
        while stack.len() > MOST_STEPS || (stack.len() > 1 && too_heavy(stack)) {
            stack.pop_front();
        }
        true
    }
}

impl Editor {
    /// Undoes or redoes a step, and returns what there is to say about it.
    pub(crate) fn travel(&mut self, host: &mut impl Host, way: Way) -> Option<String> {
        self.end_drag();
        self.trouble.problem = None;
        let (verb, opposite) = if way == Way::Undo { ("undo", Way::Redo) } else { ("redo", Way::Undo) };
        for index in (0..self.history.stacks[way as usize].len()).rev() {
            let step = &self.history.stacks[way as usize][index];
            let revert::Reversal { mut requests, mut left, gone, shapes, anchors } =
                step.reversal(host.layout(), &self.writers);
            let now = |name: &String| Some((name.clone(), host.layout().get(name)?));
            let anchors_now: Vec<_> = anchors.iter().filter_map(|(name, _)| now(name)).collect();
            while !requests.is_empty() {
                let Err(refusal) = self.edit(host, &Request::Batch(requests.clone())) else { break };
                let Some(item) = refusal.item.filter(|_| left.len() < MOST_REFUSALS) else {
                    return Some(format!("Could not {verb}: {refusal}."));
                };
                if let Request::Define { constraint, .. } = requests.remove(item) {
                    left.push(constraint);
                }
            }
            if left.is_empty() && !requests.is_empty() {
                // The way back may be through choices that this state does not show, so it keeps the same anchors.
                self.history.open.iter_mut().for_each(|step| step.add_anchors(host.layout(), &anchors_now));
                self.restore_anchors(host, anchors);
            }
            let stack = &mut self.history.stacks[way as usize];
            let Some(subject) = subject(&left).filter(|_| requests.is_empty()) else {
                let label = stack.remove(index)?.label;
                if !self.history.close_onto(opposite, &label) {
                    // All that it made is gone already, as when its definition was rejected.
                    continue;
                }
                if !shapes.is_empty() {
                    self.select_named(host.layout(), &shapes);
                }
                return subject(&left)
                    .map(|it| format!("Left {it} alone, to keep a colleague’s later work."));
            };
            if !std::mem::replace(&mut stack[index].blocked, true) {
                let deed = match gone {
                    0 => "changed",
                    _ if gone == left.len() => "deleted",
                    _ => "changed or deleted",
                };
                return Some(format!("Did not {verb} that: a colleague has {deed} {subject} since."));
            }
        }
        Some(format!("Nothing to {verb}."))
    }

    fn restore_anchors(&mut self, host: &mut impl Host, mut values: Vec<(String, Value)>) {
        let layout = host.layout();
        values.retain(|(name, _)| layout.attribute(name).is_some_and(|attribute| !attribute.is_locked()));
        if values.iter().any(|(name, value)| layout.get(name).as_ref() != Some(value)) {
            self.attempt(host, &Request::Set { values });
        }
    }
}

/// Such as "V1" or "V1 and 3 other things".
fn subject(names: &[String]) -> Option<String> {
    let first = names.first()?;
    let others = names.iter().filter(|name| *name != first).count();
    Some(if others == 0 { first.clone() } else { format!("{first} and {}", count(others, "other thing")) })
}
