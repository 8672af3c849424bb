//! Telling, from an edit that the trailing copy drops, that its writer has forked.
//!
//! It names the writer where live layouts met only by patches. It is no part of the copy's state.

use std::collections::BTreeMap;

use crate::{Edit, Layout, Writer};

const MAX_WRITERS: usize = 64;

/// Writers, each with the highest number under which it is known to have forked.
#[derive(Clone, Debug, Default)]
pub(super) struct Forked(pub BTreeMap<Writer, u64>);

impl Forked {
    /// Whether an edit is new to a layout. One that is not must fit in with its writer's last, as times rise with
    /// numbers.
    pub fn is_new(&mut self, layout: &Layout, edit: &Edit) -> bool {
        let is_new = layout.is_new(edit);
        if !is_new
            && let Some(last) = layout.writers.get(&edit.writer)
            && edit.seq.cmp(&last.seq) != edit.time.cmp(&last.time)
        {
            self.note(edit);
        }
        is_new
    }

    /// Whether two edits have one priority. They must then be the same.
    pub fn is_repeat(&mut self, edit: &Edit, before: &Edit) -> bool {
        let is_repeat = edit.priority() == before.priority();
        if is_repeat && edit != before {
            self.note(edit);
        }
        is_repeat
    }

    fn note(&mut self, edit: &Edit) {
        if self.0.len() < MAX_WRITERS || self.0.contains_key(&edit.writer) {
            let seq = self.0.entry(edit.writer).or_default();
            *seq = edit.seq.max(*seq);
        }
    }
}
