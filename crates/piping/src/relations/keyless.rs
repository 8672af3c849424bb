//! Reading the equations that were restated before level 9, until they are given keys. A release and a frozen shape keep theirs.
//!
//! Such a check has the id of its constraint, and its marks are all that this names.

use std::collections::BTreeSet;

use loft_layout::{CheckView, ConstraintView, Kept, Layout, Sense, attributes_in};

/// Whether two ids were one, before either got a suffix to tell it from a namesake.
fn were_one(ids: [&str; 2]) -> bool {
    let [one, other] = ids.map(|id| id.split_once('~').map_or(id, |it| it.0));
    let is_numbered = |id: &str, plain| id.rsplit_once('_').is_some_and(|it| it.0 == plain);
    one == other || is_numbered(one, other) || is_numbered(other, one)
}

pub(super) fn keeper_of<'a>(constraint: &ConstraintView<'a>) -> Option<(CheckView<'a>, Kept)> {
    let name = constraint.name();
    let namesakes = constraint.terms().next()?.shape().checks().filter(|it| were_one([&it.name(), &name]));
    let kept = namesakes.filter_map(|check| Some((check, check.kept()?)));
    let named = || BTreeSet::from_iter(attributes_in(&constraint.eq()).into_iter().flatten());
    kept.filter(|(_, kept)| kept.key.is_none() && kept.typed.sense == Sense::Equal)
        .filter(|(_, kept)| BTreeSet::from_iter(kept.marks.iter().cloned()) == named())
        .min_by_key(|(check, _)| check.name() != name)
}

/// Some constraints, among which is that of such a check if it has one.
pub(super) fn candidates<'a>(layout: &'a Layout, kept: &Kept) -> Vec<ConstraintView<'a>> {
    let first = kept.marks.first().and_then(|it| layout.shape(&it.0));
    first.into_iter().flat_map(|it| it.constraints()).collect()
}
