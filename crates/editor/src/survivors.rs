//! Own removals that a colleague's new gap has undone, since that removes the constraint too, and defines it again.

use std::collections::VecDeque;

use loft_layout::{Id, Layout, Request, WrittenBy};

use crate::{Editor, Host, items};

const MOST_REMOVALS: usize = 100;

/// The latest constraints that were removed by hand, each with its id.
#[derive(Default)]
pub struct Removals(VecDeque<(Id, String)>);

impl Removals {
    /// Takes in a request that is about to be made.
    pub fn note(&mut self, layout: &Layout, request: &Request) {
        if items(request).iter().any(|it| matches!(it, Request::Define { .. })) {
            return;
        }
        let removed = items(request).iter().filter_map(|item| match item {
            Request::Remove { constraint } => Some((layout.constraint(constraint)?.id(), constraint.clone())),
            _ => None,
        });
        self.0.extend(removed.take(MOST_REMOVALS));
        self.0.drain(..self.0.len().saturating_sub(MOST_REMOVALS));
    }
}

impl Editor {
    /// What to say if a colleague changed a constraint's gap while it was being removed here. Call it after merging.
    pub fn survivor(&mut self, host: &impl Host) -> Option<String> {
        let place = self.removals.0.iter().position(|&(id, _)| host.overheard().has_removed(id))?;
        let (_, name) = self.removals.0.remove(place)?;
        let eq = host.layout().constraint(&name).filter(|it| !self.writers.contains(&it.id().writer()))?.eq();
        Some(format!("A colleague changed {name} while you removed it, so it is still there: {eq}"))
    }
}
