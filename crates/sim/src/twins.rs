//! Clones of a running copy's whole memory, as when a virtual machine is duplicated.
//!
//! From then on both **twins** add a mark to each edit: a receipt, or a further attribute on one of their own. Nobody
//! else touches those, so the layout at rest shows which edits took effect.

use loft_layout::{Layout, Request, Value, attribute_name};

use crate::checks::Checked;
use crate::dice::Topic;
use crate::forker::RECEIPT;
use crate::people::MAX_COPIES;
use crate::world::{World, note};

pub const FAULT: &str = "copy's memory cloned";

/// The name of the shape or attribute that marks an edit.
pub fn mark_for(edit: usize) -> String {
    format!("T{edit}")
}

/// How many shapes or attributes of a layout are that mark.
pub fn count_marks(layout: &Layout, mark: &str) -> usize {
    let receipts = layout.shapes().filter(|shape| shape.kind() == RECEIPT);
    let is_named =
        |name: &str| name.strip_prefix(mark).is_some_and(|rest| !rest.starts_with(char::is_numeric));
    receipts
        .filter(|it| is_named(&it.name()) || layout.get(&attribute_name(&it.name(), mark)).is_some())
        .count()
}

impl World<'_> {
    /// The twin finds its connection dead, and may be offline for a while. Both may then edit at once.
    pub fn clone_memory(&mut self, original: usize) -> Checked {
        if self.running_copies().len() >= MAX_COPIES {
            return Ok(());
        }
        self.tally.fault(FAULT);
        let twin = self.desks.len();
        note!(self, Story, "FAULT c{twin} is a clone of c{original}'s memory");
        let desk = &mut self.desks[original];
        desk.is_twin = true;
        self.history.forkers.insert(desk.copy().writer());
        let clone = desk.duplicate();
        self.desks.push(clone);
        self.desks[twin].copy().set_online(false);
        // What it does about its old connection must not touch the original's.
        while self.desks[twin].copy().poll_action().is_some() {}
        if self.desks[twin].storing.is_some() {
            self.copy_stored(twin)?;
        }
        for copy in [twin, original] {
            let delay_us = self.dice.of(Topic::Forker).pick(&[0, 0, 1, 1_000, 100_000, 3_000_000]);
            if delay_us > 0 {
                self.set_online(copy, false)?;
            }
            self.queue.after(delay_us, crate::world::Event::Online { copy });
            self.desks[copy].clock_ahead_us += self.dice.of(Topic::Forker).pick(&[0, 1, 50]);
            (0..self.dice.of(Topic::Forker).pick(&[0, 1, 2, 5]))
                .try_for_each(|_| self.edit_at_random(copy))?;
        }
        Ok(())
    }

    /// Whether a copy has edits of a writer that was cloned.
    pub fn is_twin(&self, copy: usize) -> bool {
        self.desks[copy].is_twin || self.desks[copy].own.iter().any(|&edit| self.history.is_forged(edit))
    }

    /// Whether such a copy has been fed another's edit under one of its writers, or has handed an edit back.
    pub fn has_met_twin(&self, copy: usize) -> bool {
        let (desk, writer) = (&self.desks[copy], |edit: usize| self.history.edits[edit].edit.writer);
        let is_twins = |edit: usize| {
            !desk.own.contains(&edit) && desk.own.iter().any(|&own| writer(own) == writer(edit))
        };
        self.is_twin(copy)
            && (!desk.handed_back.is_empty()
                || self.history.contents(&desk.vector).edits.ones().any(is_twins))
    }

    /// A twin's request, with the mark of the next edit in front.
    pub fn marked(&mut self, copy: usize, request: Request) -> Request {
        let (mark, desk) = (mark_for(self.history.edits.len()), &mut self.desks[copy]);
        let own = desk.own.iter().filter_map(|edit| self.history.marks.get(edit)).rev();
        let layout = desk.copy.as_ref().expect("the copy is running").layout();
        let receipt = own
            .into_iter()
            .find(|name| layout.shape(name).is_some())
            .filter(|_| self.dice.of(Topic::Person(copy)).percent(60));
        let mark = match receipt {
            Some(receipt) => {
                Request::Set { values: vec![(attribute_name(receipt, &mark), Value::Number(1))] }
            }
            None => Request::Create { shape: mark, kind: RECEIPT.into(), values: Vec::new() },
        };
        Request::Batch(vec![mark, request])
    }
}
