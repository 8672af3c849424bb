//! Own removals that a colleague's new gap may undo, since that removes the constraint too, and defines it again.

use super::Watch;
use crate::{Id, Layout, Request};

const MOST_REMOVALS: usize = 100;

impl Layout {
    /// The constraints that a request removes by name, unless it defines any.
    pub(super) fn removals_in(&self, request: &Request) -> Vec<(Id, String)> {
        let items = if let Request::Batch(items) = request { items } else { std::slice::from_ref(request) };
        let removed = items.iter().filter_map(|item| match item {
            Request::Remove { constraint } => Some((self.constraint(constraint)?.id(), constraint.clone())),
            _ => None,
        });
        let defines = items.iter().any(|it| matches!(it, Request::Define { .. }));
        removed.take(if defines { 0 } else { MOST_REMOVALS }).collect()
    }
}

impl Watch {
    pub(super) fn note_removals(&mut self, removals: Vec<(Id, String)>) {
        for removal in removals {
            if !self.removed.entries.contains_key(&removal.0) {
                self.removed.insert(removal.0, false);
            }
            if !self.removals.contains(&removal) {
                self.removals.push_back(removal);
            }
        }
        self.removals.drain(..self.removals.len().saturating_sub(MOST_REMOVALS));
    }

    /// The latest constraints that its user removed while a colleague did too, each with its id.
    pub fn crossed_removals<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = &'a (Id, String)> {
        self.removals.iter().filter(|(id, _)| self.was_crossed(layout, *id))
    }

    /// The others. Of those, a later copy has yet to hear.
    pub(super) fn removals_to_hand_on(&self, layout: &Layout) -> Vec<(Id, String)> {
        self.removals.iter().filter(|(id, _)| !self.was_crossed(layout, *id)).cloned().collect()
    }

    fn was_crossed(&self, layout: &Layout, constraint: Id) -> bool {
        self.was_removed_by_both(constraint) || layout.casualties.removed_twice.contains(&constraint)
    }
}
