//! An identity that two edits claim is given to neither. If the first had left the servers' past when the second came, what it
//! made there is ousted. Before level 8 that stayed.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::raw::overlap;
use loft_layout::{Edit, Id, Layout, Op, Priority, model};
use loft_wire::Level;

use super::{Check, Checked, ensure, oracle};
use crate::Tally;
use crate::forker::RECEIPT;
use crate::history::{History, Ruled};

/// The saved edits, as they must have taken effect.
#[derive(Default)]
pub struct Placed {
    /// Each in its place.
    pub edits: Vec<Edit>,
    /// Those that had to move, as they were made.
    pub moved: Vec<Edit>,
    /// The priorities at which the first to come could not move.
    pub fixed: BTreeSet<Priority>,
    /// The later edits there that had to move, as they were made.
    rivals: Vec<Edit>,
    /// The shapes and constraints that the first had made in their claims.
    pub contested: Vec<Id>,
    /// What it had made and others had ended, before the cut that first ousted and after it. The rival came in some step between.
    pub ended: [BTreeSet<Id>; 2],
}

impl Placed {
    /// Whether two edits may have claimed an identity.
    pub fn is_shared(&self, id: Id) -> bool {
        self.rivals.iter().chain(&self.moved).any(|edit| edit.claim().contains(&id))
    }
}

pub fn placed(history: &History, at_rest: &Layout, tally: &mut Tally) -> Checked<Placed> {
    let mut placed = Placed::default();
    let mut makers = BTreeMap::<Priority, Vec<usize>>::new();
    for index in history.saved.ones() {
        match &history.edits[index].edit {
            edit if edit.makes_something() => makers.entry(edit.priority()).or_default().push(index),
            edit => placed.edits.push(edit.clone()),
        }
    }
    for (priority, indexes) in makers {
        let made = Vec::from_iter(indexes.iter().map(|&index| history.edits[index].edit.clone()));
        let mut places = model::places(&made);
        let is_astray = |(id, op): (Id, &Op)| {
            matches!(op, Op::Create { kind, .. } if &**kind == RECEIPT) && at_rest.shape_with(id).is_none()
        };
        if places != made && places.iter().flat_map(Edit::parts).any(is_astray) {
            let has_cause =
                oracle::may_have_dropped_one(history, &indexes) || oracle::is_one_belated(history, &made);
            ensure!(has_cause, Check::Settlement, "the edits {indexes:?} are not in their places");
            tally.path("an identity was claimed again after its edit had left the past");
            placed.fixed.insert(priority);
            let cut_of = |at: usize| history.rulings.iter().position(|it| it.cut.contains(indexes[at]));
            let belated = oracle::belated(history);
            let mut order = Vec::from_iter(0..made.len());
            order.sort_by_key(|&at| (cut_of(at), belated.iter().any(|it| *it.0 == made[at])));
            let first = &made[order[0]];
            places[order[0]] = first.clone();
            let level_of = |at: usize| Some(history.rulings[cut_of(at)?].decision.cut.as_ref()?.level);
            let ousts = |at: usize| level_of(at) >= Some(Level::PLAIN_UNDOS);
            let rival =
                order[1..].iter().find(|&&at| ousts(at) && overlap(&made[at].claim(), &first.claim()));
            let rivals = Vec::from_iter(made.iter().filter(|it| !places.contains(it)).cloned());
            let is_contested = |(id, op): &(Id, &Op)| {
                matches!(op, Op::Create { .. } | Op::Define { .. })
                    && rivals.iter().any(|it| it.claim().contains(id))
            };
            placed.contested.extend(first.parts().filter(is_contested).map(|it| it.0));
            placed.rivals.extend(rivals);
            if let Some(cut) = rival.and_then(|&at| cut_of(at)) {
                for (ended, upto) in placed.ended.iter_mut().zip([cut, cut + 1]) {
                    ended.extend(ended_by(history, &history.rulings[..upto], first));
                }
            }
        } else if places != made {
            tally.check("an identity that two edits claimed went to neither");
            placed.moved.extend(made.into_iter().filter(|it| !places.contains(it)));
        }
        placed.edits.extend(places);
    }
    Ok(placed)
}

/// The shapes and constraints of an edit that the cuts of some rulings have ended.
fn ended_by(history: &History, rulings: &[Ruled], maker: &Edit) -> Vec<Id> {
    let skipped = BTreeSet::from_iter(history.rulings.iter().flat_map(|it| it.ruling.verdicts.skipped()));
    let settled = BTreeSet::from_iter(rulings.iter().flat_map(|it| it.cut.ones()));
    let others = settled.into_iter().map(|it| &history.edits[it].edit);
    let parts = others.filter(|it| it.priority() != maker.priority()).chain([maker]).flat_map(Edit::parts);
    let gone = BTreeSet::from_iter(parts.filter_map(|(at, op)| match op {
        Op::Delete { shape } => Some(shape.resolve(at.with_part(0))),
        Op::Remove { constraint, .. } if !skipped.contains(&at) => Some(constraint.resolve(at.with_part(0))),
        _ => None,
    }));
    let names_gone = |op: &Op| matches!(op, Op::Define { shapes, .. } if shapes.iter().any(|it| gone.contains(&it.resolve(maker.priority()))));
    maker.parts().filter(|(id, op)| gone.contains(id) || names_gone(op)).map(|it| it.0).collect()
}
