//! The rows for the [shares](crate::shares) that overdue gestures have in keeps.
//!
//! Each follows its gesture's own rows, since a later gesture's write may outrank the keep that an earlier one had.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::raw::Slot;
use loft_layout::{Layout, Priority};

use super::replaced::Gestures;
use super::{Replaced, Row};
use crate::notes::{self, Place};
use crate::shares::Shares;

/// Puts them among a cut's rows, before the layout has the corrected keeps. Returns the places that they account for in full.
pub(super) fn insert(
    rows: &mut Vec<Row>,
    gestures: &Gestures,
    layout: &Layout,
    shares: &Shares,
) -> BTreeSet<Place> {
    if shares.is_empty() {
        return BTreeSet::new();
    }
    let steps = || {
        rows.iter()
            .enumerate()
            .filter_map(|(at, it)| if let Row::Replaced(it) = it { Some((at, it)) } else { None })
    };
    let set_anew = BTreeSet::from_iter(steps().flat_map(|it| it.1.keeps.iter()).map(|it| (it.0, it.1)));
    let (mut new, mut shared) = (BTreeMap::<Priority, Replaced>::new(), BTreeSet::new());
    for (place @ (shape, field), shares) in shares {
        let Some(attr) = layout.raw().attr_of(*shape, field) else { continue };
        let is_whole = shares.first().is_some_and(|it| it.1 == notes::kept(layout, place))
            && shares.iter().all(|it| gestures.row_of_overdue(it.0).is_some());
        if !is_whole || set_anew.contains(place) {
            continue;
        }
        let later =
            shares[1..].iter().map(|it| Some(Slot { version: Priority::default(), keep: it.1.clone() }));
        for ((edit, _), slot) in shares.iter().zip([layout.raw().slot(attr)].into_iter().chain(later)) {
            let row =
                new.entry(*edit).or_insert_with(|| gestures.row_of_overdue(*edit).expect("it is overdue"));
            row.keeps.push(&(*shape, field.clone(), slot));
        }
        shared.insert(place.clone());
    }

    let ends = BTreeMap::from_iter(steps().map(|(at, it)| (it.change, at + 1)));
    let (mut old, mut taken) = (std::mem::take(rows).into_iter().peekable(), 0);
    for row in new.into_values() {
        let end = ends.get(&row.change).copied().unwrap_or(0);
        let is_later = |it: &Row| matches!(it, Row::Replaced(it) if it.edit > row.edit);
        while let Some(earlier) = old.next_if(|it| taken < end || !is_later(it)) {
            rows.push(earlier);
            taken += 1;
        }
        rows.push(Row::Replaced(row.into()));
    }
    rows.extend(old);
    shared
}
