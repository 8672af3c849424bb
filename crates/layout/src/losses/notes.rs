//! Notes by which a later copy can name, and bring back, a shape that is deleted before it delivers the edits to it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Loss, Watch, with_name};
use crate::{Id, Layout, Request, ShapeView};

/// A shape that an unsaved edit has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    /// Its identity.
    pub identity: Id,
    /// Its id.
    pub shape: String,
    /// What would make it again, and then tie it as it was.
    pub remake: Vec<Request>,
}

impl Note {
    pub(super) fn of(shape: ShapeView) -> Self {
        Self { identity: shape.id(), shape: shape.name().into(), remake: shape.remake() }
    }
}

/// Which shapes have been noted.
#[derive(Default)]
pub struct Noted {
    /// The last edit that is saved, and the last whose shapes are noted.
    saved: u64,
    noted: u64,
    shapes: BTreeSet<Id>,
}

impl Noted {
    /// Says that the edits up to a ticket need no notes.
    pub fn saved(&mut self, ticket: u64) {
        self.saved = self.saved.max(ticket);
    }

    /// Says that the notes so far are gone, or no longer needed.
    pub fn forget(&mut self) {
        *self = Self { saved: self.saved, ..Self::default() };
    }

    /// The shapes that unsaved edits have newly changed, up to `most` for one stretch of such edits.
    pub fn news(&mut self, watch: &Watch, layout: &Layout, most: usize) -> Vec<Note> {
        let after = self.saved.max(self.noted);
        let is_new = |&(ticket, _): &(u64, Id)| ticket > after;
        let tied = watch.named.iter().rev().copied().take_while(is_new);
        // One that has a new constraint or check is noted again.
        tied.clone().for_each(|(_, identity)| _ = self.shapes.remove(&identity));
        let mut notes = Vec::new();
        for (ticket, identity) in watch.latest_claims().take_while(is_new).chain(tied) {
            self.noted = self.noted.max(ticket);
            if let Some(shape) = layout.shape_with(identity)
                && self.shapes.len() < most
                && self.shapes.insert(identity)
            {
                notes.push(Note::of(shape));
            }
        }
        notes
    }
}

impl Loss {
    /// Fills in a shape that was deleted before this copy opened.
    pub fn recognise(&mut self, note: &Note) {
        for text in &mut self.constraints {
            *text = with_name(text, &note.shape);
        }
        (self.shape, self.remake) = (Some(note.shape.clone()), note.remake.clone());
    }
}
