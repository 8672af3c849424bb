//! Undo and redo of one's own gestures.
//!
//! - A gesture is one step, however many edits it made, and a step holds only first and last values.
//! - Undoing is a new edit, recorded like any other, and that record is the step to redo.
//! - A step whose work a colleague has changed since stays where it is, and can be undone if they take theirs back.
//! - A step knows its shapes by origin, and its constraints and checks by what they say. It never goes by an id.

mod bring_back;
mod frames;
mod joints;
mod known;
mod renewals;
mod revert;
mod room;
mod step;
mod travel;
mod trial;

use std::collections::VecDeque;

use loft_layout::{Gesture, Layout, Request, Role, ShapeView, Sight, Verdict, Writer};

use self::known::KnownTies;
pub use self::step::{Step, definition_of, shape_request};

const MOST_STEPS: usize = 500;
/// How many values, shapes and constraints the steps may hold before a large one needs [room].
const MOST_RECORDS: usize = 1_000_000;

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
    /// How many steps have made an edit.
    serial: u64,
    known: KnownTies,
    /// What had been seen when the user began what the open step enters.
    typed: Option<Sight>,
    /// What had been seen when a file was sent to be imported.
    pub importing: Option<Sight>,
    /// What the user has been told a step would cost, which they accept by trying it again.
    warned: Option<String>,
}

/// The requests that delete some shapes. The newest go first, since a shape's id passes to a newer one that was given it too.
pub fn in_deleting_order(mut shapes: Vec<ShapeView>) -> impl Iterator<Item = Request> {
    shapes.sort_unstable_by_key(|shape| std::cmp::Reverse(shape.id()));
    shapes.into_iter().map(|shape| Request::Delete { shape: shape.name().into() })
}

impl History {
    /// Completes the notes on what an edit is about to change, for [`record`](Self::record).
    pub fn before(&self, layout: &Layout, request: &Request, mut edit: Step, own: &[Writer]) -> Step {
        edit.latest_us = layout.latest_time();
        if let Some(open) = &self.open {
            open.mark_interruptions(&mut edit, layout, own);
            if !matches!(request, Request::Set { .. }) {
                open.carry_values(&mut edit, layout);
            }
        }
        edit
    }

    /// What had been seen when the open step began. Its later edits are worked out from how things were then.
    pub fn sight(&self) -> Option<&Sight> {
        self.typed.as_ref().or(self.open.as_ref().map(|step| &step.sight))
    }

    /// The gesture that the next edit belongs to.
    pub fn gesture(&self, role: Role) -> Gesture {
        let serial = self.open.as_ref().and_then(|it| it.serial).unwrap_or(self.serial + 1);
        Gesture { number: serial as u32, role }
    }

    /// Says what the next step was typed in sight of.
    pub fn enter(&mut self, sight: Option<Sight>) {
        self.typed = sight;
    }

    /// Adds an edit, which has just been made, to the open step.
    pub fn record(&mut self, before: Step, request: &Request, layout: &Layout) {
        let open = self.open.get_or_insert_with(|| Step::at(layout));
        if open.serial.is_none() {
            self.serial += 1;
        }
        let serial = *open.serial.get_or_insert(self.serial);
        self.known.note_removed(&before, serial);
        open.absorb(before, request, layout);
        open.follow_riders(layout);
        open.is_surveyed &= matches!(request, Request::Set { .. });
    }

    /// Notes the constraints around any step that is new. That takes a walk of its group, so no edit waits for it.
    pub fn survey(&mut self, layout: &Layout) {
        let oldest = self.stacks.iter().flatten().chain(&self.open).filter_map(|it| it.serial).min();
        for step in self.stacks.iter_mut().flatten().chain(&mut self.open) {
            if let Some((serial, oldest)) = step.serial.zip(oldest).filter(|_| !step.is_surveyed) {
                self.known.note_around(layout, step, serial, oldest);
                step.is_surveyed = true;
            }
        }
    }

    /// Gives up every step. Later gestures still get new numbers.
    pub fn clear(&mut self) -> Self {
        std::mem::replace(self, Self { serial: self.serial, ..Self::default() })
    }

    /// Goes on with steps that it gave up.
    pub fn resume(&mut self, earlier: Self) {
        *self = Self { serial: self.serial, ..earlier };
    }

    /// Opens a step for a drag.
    pub fn begin(&mut self, layout: &Layout) {
        self.open = Some(Step::at(layout));
    }

    /// Takes a rejected definition out of its step, so that its absence is not taken for a colleague's doing.
    pub fn hear(&mut self, verdict: &Verdict) {
        let Some(rejection) = &verdict.rejection else { return };
        for step in self.stacks.iter_mut().flatten().chain(&mut self.open) {
            step.take_out(rejection);
        }
    }

    /// Ends the open step, and keeps it if it changed anything.
    pub fn close(&mut self, label: &str) {
        self.typed = None;
        if self.close_onto(Way::Undo, label) {
            self.stacks[Way::Redo as usize].clear();
        }
    }

    /// Has the step that was just made taken back only whole.
    pub fn make_rigid(&mut self) {
        let last = self.stacks.iter_mut().filter_map(VecDeque::back_mut);
        last.for_each(|step| step.is_rigid |= step.serial == Some(self.serial));
    }

    /// Opens the last step again, if it has this label and nothing has been done since.
    pub fn reopen(&mut self, label: &str) {
        let is_it = |step: &mut Step| step.label == label && step.serial == Some(self.serial);
        if let Some(last) = self.stacks[Way::Undo as usize].pop_back_if(is_it) {
            self.typed = self.open.replace(last).map(|open| open.sight);
        }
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
        stack.drain(..stack.len().saturating_sub(MOST_STEPS));
        true
    }
}
