//! The writes that a colleague's edit has named, and has not displaced in the settled order. They are watched again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use loft_layout::{Closing, Edit, Id, Key, Layout, Op, Priority, Value, WrittenBy};
use rustc_hash::FxHashSet;

use super::Row;
use super::open::{Open, Place, Rules, Write, watched_in, writes_in};
use crate::deferred::Deferred;
use crate::notes::place_of;

/// Whether an edit could displace something only by definitions, and all of those are rejected.
pub(super) fn is_void(edit: &Edit, rejected: &BTreeSet<Id>) -> bool {
    only_defines(edit) && edit.definitions().all(|id| rejected.contains(&id))
}

/// Whether it could displace something only by definitions.
pub(super) fn only_defines(edit: &Edit) -> bool {
    let displaces = |op: &Op| match op {
        Op::Write { field, .. } => !field.is_recorded_rank(),
        _ => matches!(op, Op::Delete { .. }),
    };
    !edit.ops.iter().any(displaces) && edit.definitions().next().is_some()
}

/// Whether a name is its edit's own writer's word. A rejected freeze names what its owner had meant to keep.
pub(super) fn always_counts(edit: &Edit, run: &RangeInclusive<Priority>, rejected: &BTreeSet<Id>) -> bool {
    let op =
        |id: &Id| edit.ops.get(((id.part() - edit.span().start.part()) / Priority::PARTS_PER_OP) as usize);
    let is_unfrozen = matches!(rejected.range(edit.span()).next().and_then(op), Some(Op::Freeze(_)));
    run.start().writer() == edit.writer && !(is_unfrozen && is_void(edit, rejected))
}

/// Whether an edit overwrites or deletes all of some writes, and so displaces them in any order.
pub(super) fn covers_all(edit: &Edit, writes: &[(Priority, Place)]) -> bool {
    writes.is_empty() || {
        let written = FxHashSet::from_iter(writes_in(edit).map(|(_, shape, field, _)| (shape, field)));
        let deleted = FxHashSet::from_iter(edit.deletions().map(|(_, shape)| shape));
        writes.iter().all(|(_, (shape, field))| written.contains(&(*shape, field)) || deleted.contains(shape))
    }
}

/// The row for a name. One that may be withdrawn says whose it is.
pub(super) fn naming(first: Priority, last: Priority, by: Option<Priority>) -> Row {
    by.map_or(Row::Named { first, last }, |by| Row::Staked { first, last, by })
}

/// A cut's rows, with some writes left out of all that they name. A row closes an entry of its cut whichever comes first.
pub(super) fn unnaming(rows: Vec<Row>, spared: &BTreeSet<Priority>) -> Vec<Row> {
    let mut kept = Vec::with_capacity(rows.len());
    for row in rows {
        let (first, last, by) = match row {
            Row::Named { first, last } => (first, last, None),
            Row::Staked { first, last, by } => (first, last, Some(by)),
            _ => {
                kept.push(row);
                continue;
            }
        };
        let (mut from, step) = (first.part(), Priority::PARTS_PER_OP);
        for end in spared.range(first..=last).map(|it| it.part()).chain([last.part() + step]) {
            let run = || naming(first.with_part(from), first.with_part(end - step), by);
            kept.extend((from + step <= end).then(run));
            from = end + step;
        }
    }
    kept
}

/// Those of some writes that are sources just after an edit.
pub(super) fn still_sources(
    layout: &mut Layout,
    deferred: &mut Deferred,
    edit: Priority,
    mut named: Vec<(Priority, Place)>,
    rules: Rules,
) -> Vec<(Priority, Write)> {
    let mut cells = Vec::new();
    named.retain(|(write, (shape, field))| {
        let is_uncovered = |&attr: &_| {
            deferred.written(layout, attr).1 == *write
                || layout.raw().attribute_view(attr).reinstated().is_some_and(|it| it.rank.wish < edit)
        };
        let attr = layout.raw().attr_of(*shape, field).filter(is_uncovered);
        cells.extend(attr.filter(|it| it.is_cell()));
        attr.is_some()
    });
    if !cells.is_empty() {
        deferred.make_for_attrs(layout, &cells);
        layout.solve();
    }
    let raw = layout.raw();
    let watched = |(write, place): (Priority, Place)| {
        let attr = raw.attr_of(place.0, &place.1).filter(|&attr| raw.write_in_force(attr) == Some(write))?;
        // One that a constraint names shows as empty.
        let is_emptied = rules == Rules::Level8 && raw.is_emptied(attr);
        let value = if is_emptied || raw.is_absent(attr) { Value::Absent } else { raw.shown(attr) };
        Some((write, Write { place, value, sure: true, later: Vec::new() }))
    };
    named.into_iter().filter_map(watched).collect()
}

/// Finds them during a replay, since an overdue edit may have taken away the constraint that a name rested on.
#[derive(Clone, Default)]
pub(crate) struct Spared {
    rules: Rules,
    /// The edits of which colleagues name something, and where those have written.
    named_edits: FxHashSet<Priority>,
    places: BTreeMap<Priority, Place>,
    pub(super) writes: Open,
    /// Those that a name has displaced.
    pub(super) displaced: BTreeSet<Priority>,
    /// The replayed edits that name colleagues' work, or whose own is named.
    pub(super) replayed: BTreeSet<Priority>,
}

impl Spared {
    pub fn under(rules: Rules) -> Self {
        Self { rules, ..Self::default() }
    }

    /// Takes each edit that will be replayed, before the first is.
    pub fn expect(&mut self, edit: &Edit) {
        self.named_edits.extend(edit.named_of_others().map(|run| run.start().with_part(0)));
    }

    /// Takes the layout that the replay starts from.
    pub fn start(&mut self, layout: &Layout) {
        let raw = layout.raw();
        for (_, attr) in
            raw.shapes().take_while(|_| !self.named_edits.is_empty()).flat_map(|it| raw.attrs(it))
        {
            let write = raw.attribute_view(attr).written();
            if self.named_edits.contains(&write.with_part(0)) && !loft_layout::is_thawed(write) {
                self.places.insert(write, place_of(layout, attr));
            }
        }
    }

    /// Takes an edit that has just been replayed.
    pub fn follow(
        &mut self,
        layout: &mut Layout,
        deferred: &mut Deferred,
        edit: &Edit,
        rejected: &BTreeSet<Id>,
    ) {
        let is_named = self.named_edits.contains(&edit.priority());
        self.replayed.extend((is_named || edit.named_of_others().next().is_some()).then(|| edit.priority()));
        if is_named {
            let writes = watched_in(edit, loft_layout::restores_work(&edit.ops));
            self.places.extend(writes.map(|(write, shape, field, _)| (write, (shape, field.clone()))));
        }
        for (write, shape, field, _) in writes_in(edit) {
            self.writes.supersede(shape, field, write, self.rules);
        }
        let is_own = |run: &RangeInclusive<_>| always_counts(edit, run, rejected);
        let restored = edit.ops.iter().filter_map(|op| match *op {
            Op::Close { key: Key::Work(write), closing: Closing::Restored } => Some(write..=write),
            _ => None,
        });
        for run in edit.named().filter(|run| is_own(run)).chain(restored) {
            self.writes.take_name(run.clone());
            self.places.extract_if(run, |_, _| true).for_each(drop);
        }
        let (mut named, is_void) = (Vec::new(), is_void(edit, rejected));
        for run in edit.named_of_others() {
            if !is_void {
                self.writes.take_name(run.clone());
            }
            named.extend(self.places.extract_if(run, |_, _| true));
        }
        // Such an edit gives nothing up, so the next may name the same writes.
        if is_void && self.rules == Rules::Level8 {
            self.places.extend(named.iter().cloned());
        }
        self.displaced.extend(named.iter().filter(|_| !is_void).map(|it| it.0));
        for (priority, write) in still_sources(layout, deferred, edit.priority(), named, self.rules) {
            self.displaced.remove(&priority);
            self.places.insert(priority, write.place.clone());
            self.writes.insert(priority, write);
        }
    }
}
