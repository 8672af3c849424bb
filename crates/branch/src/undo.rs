//! Whether an undo has done no more and no less than taking some steps out of the branch would.

use std::collections::BTreeSet;

use loft_difference::{Trial, value_of};
use loft_layout::{Id, Layout};
use rustc_hash::FxHashMap;

use crate::lay::{Notes, lay};
use crate::seen::Stamp;
use crate::step::{Part, Step, Write, find, line_of, print_of};

/// `with` has the steps and their undo, and `without` has neither.
pub(crate) fn cancels(undo: &Step, undone: &[&Step], with: &Trial, without: &Layout) -> bool {
    let named = undone.iter().chain([&undo]).flat_map(|it| &it.parts).flat_map(Part::lines).collect();
    let is_same = |with: &Layout| {
        reach(without, with, &named)
            .into_iter()
            .all(|it| find(without, it).map(print_of) == find(with, it).map(print_of))
    };
    let writes = live_values(undo, undone, without);
    if writes.is_empty() {
        return is_same(&with.layout);
    }
    let mut with = with.clone();
    lay(&mut with, Stamp::default(), &Part::Write(writes), &mut Notes::default());
    is_same(&with.layout)
}

/// Where the undo goes back to a live value that has changed since, beneath the branch, it means today's.
fn live_values(undo: &Step, undone: &[&Step], without: &Layout) -> Vec<Write> {
    let first =
        undone.iter().flat_map(|it| it.writes()).rev().map(|it| ((it.shape.1, &it.field), &it.replaced));
    let first = FxHashMap::from_iter(first);
    let outdated = undo.writes().filter_map(|write| {
        let was = first.get(&(write.shape.1, &write.field))?.as_ref()?;
        let value = value_of(find(without, write.shape.1)?, &write.field);
        (write.value == *was && value != *was).then(|| Write { value, ..write.clone() })
    });
    outdated.collect()
}

/// All the shapes that steps which name some can have changed. A ripple may have passed through a shape that was then deleted.
fn reach(before: &Layout, after: &Layout, named: &BTreeSet<Id>) -> BTreeSet<Id> {
    let gone =
        named.iter().filter_map(|&line| find(before, line)).filter(|it| after.shape_with(it.id()).is_none());
    let neighbours = gone.flat_map(|it| it.constraints()).flat_map(|it| it.shapes()).map(line_of);
    let seeds = named.iter().copied().chain(neighbours).filter_map(|line| find(after, line));
    let reached = after.all_after(seeds.flat_map(|it| it.attributes()));
    reached.into_iter().map(|it| line_of(it.shape())).chain(named.iter().copied()).collect()
}
