//! The shapes that own edits have lately changed, so that their author can be told if a colleague has deleted one.
//!
//! A write to a deleted shape is dropped, and the shape's id is gone with it. So the id is noted as the edit is made.

use std::collections::BTreeMap;

use loft_layout::{Id, Layout};

use super::step::{Step, shape_name};
use crate::Editor;

const MOST_SHAPES: usize = 20_000;

#[derive(Default)]
pub struct Fresh(BTreeMap<String, Id>);

impl Fresh {
    /// Takes in the notes on an edit that has now been made.
    pub(super) fn note(&mut self, edit: &Step, layout: &Layout) {
        for request in &edit.deleted {
            self.0.remove(shape_name(request));
        }
        for (name, change) in &edit.values {
            if self.0.len() < MOST_SHAPES
                && !self.0.contains_key(&change.shape)
                && layout.get(name) != change.before
                && let Some(shape) = layout.shape(&change.shape)
            {
                self.0.insert(change.shape.clone(), shape.id());
            }
        }
    }
}

impl Editor {
    /// The ids of the shapes that this editor has changed since this was last asked, and that a colleague has deleted.
    pub fn take_deleted(&mut self, layout: &Layout) -> Vec<String> {
        let changed = std::mem::take(&mut self.history.fresh.0);
        changed.into_iter().filter(|(_, id)| layout.shape_with(*id).is_none()).map(|(name, _)| name).collect()
    }
}
