//! Ties that went with a deleted shape, and that somebody else had removed. They do not come back with that shape, whether
//! the removal is settled before the deletion or long after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loft_layout::{Id, Request};
use loft_settlement::lost::{BuriedTie, Grave, Thing};

/// Each one's shape, kind and id.
#[derive(Default)]
pub(crate) struct Untied(BTreeMap<Id, BTreeSet<(Thing, String)>>);

impl Untied {
    pub fn of<'a>(ties: impl IntoIterator<Item = &'a BuriedTie>) -> Self {
        let mut untied = Self::default();
        for tie in ties {
            untied.0.entry(tie.shape).or_default().insert((tie.thing, tie.name.clone()));
        }
        untied
    }

    /// Takes them out of a grave, and says whether it had any.
    pub fn take_from(&self, grave: &mut Arc<Grave>) -> bool {
        let Some(ties) = self.0.get(&grave.shape.identity()) else { return false };
        let is_untied = |request: &Request| {
            let thing =
                if matches!(request, Request::Check { .. }) { Thing::Check } else { Thing::Constraint };
            request.stated().is_some_and(|(name, _)| ties.contains(&(thing, name.into())))
        };
        let left = grave.pieces.iter().filter(|piece| !is_untied(piece.request())).collect();
        std::mem::replace(&mut Arc::make_mut(grave).pieces, left).len() > grave.pieces.len()
    }
}
