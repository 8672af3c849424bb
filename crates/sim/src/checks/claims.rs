//! An identity that two edits claim is given to neither. If the first had left the servers' past when the second came, what it
//! made there is ousted. Before level 8 that stayed.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Id, Layout, Op, Priority, model};

use super::{Check, Checked, ensure, oracle};
use crate::Tally;
use crate::forker::RECEIPT;
use crate::history::History;

/// The saved edits, as they must have taken effect.
pub struct Placed {
    /// Each in its place.
    pub edits: Vec<Edit>,
    /// Those that had to move, as they were made.
    pub moved: Vec<Edit>,
    /// The priorities at which the first to come could not move.
    pub fixed: BTreeSet<Priority>,
}

impl Placed {
    /// Whether two edits may have claimed an identity.
    pub fn is_shared(&self, id: Id) -> bool {
        self.fixed.contains(&id.with_part(0)) || self.moved.iter().any(|edit| edit.claim().contains(&id))
    }
}

pub fn placed(history: &History, at_rest: &Layout, tally: &mut Tally) -> Checked<Placed> {
    let mut placed = Placed { edits: Vec::new(), moved: Vec::new(), fixed: BTreeSet::new() };
    let mut makers = BTreeMap::<Priority, Vec<usize>>::new();
    for index in history.saved.ones() {
        match &history.edits[index].edit {
            edit if edit.makes_something() => makers.entry(edit.priority()).or_default().push(index),
            edit => placed.edits.push(edit.clone()),
        }
    }
    for (priority, indexes) in makers {
        let made = Vec::from_iter(indexes.iter().map(|&index| history.edits[index].edit.clone()));
        let places = model::places(&made);
        let is_astray = |(id, op): (Id, &Op)| {
            matches!(op, Op::Create { kind, .. } if &**kind == RECEIPT) && at_rest.shape_with(id).is_none()
        };
        if places != made && places.iter().flat_map(Edit::parts).any(is_astray) {
            let has_cause =
                oracle::may_have_dropped_one(history, &indexes) || oracle::is_one_belated(history, &made);
            ensure!(has_cause, Check::Settlement, "the edits {indexes:?} are not in their places");
            tally.path("an identity was claimed again after its edit had left the past");
            placed.fixed.insert(priority);
        } else if places != made {
            tally.check("an identity that two edits claimed went to neither");
            placed.moved.extend(made.into_iter().filter(|it| !places.contains(it)));
        }
        placed.edits.extend(places);
    }
    Ok(placed)
}
