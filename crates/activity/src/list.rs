//! Listing changes, the newest first. A change is as recent as its last edit, of those that bear on the shapes that are asked about.
//! An edit that was made offline stands at the time that it was made.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Id, Priority, Role};
use loft_query::Query;
use rustc_hash::FxHashSet;

use crate::rewind::is_first;
use crate::sought::Sought;
use crate::tally::Tally;
use crate::{ChangeId, Effect, Error, Past, Place, Rewind, Shift, Summary};

/// Which changes to list. A change must meet every condition. One that left the layout as it was is never listed.
pub struct Question {
    /// Only those that created, deleted or altered the shape with this id, or another of its line. It may be deleted.
    pub shape: Option<String>,
    /// Only those that did so to a shape that matches now, or did when it was deleted, or that tied, untied, froze or thawed one.
    pub place: Option<Query>,
    /// Only those of the writers with these numbers.
    pub is_by: Option<Box<dyn Fn(u64) -> bool + Send>>,
    /// Only those whose last edit is from this time or later.
    pub since_us: u64,
    /// Only those that are listed after this.
    pub before: Option<Place>,
    /// The most to list.
    pub limit: usize,
}

impl Question {
    /// The newest changes of any kind.
    pub fn newest(limit: usize) -> Self {
        Self { shape: None, place: None, is_by: None, since_us: 0, before: None, limit }
    }
}

/// One gesture.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// It says when it began, and whose it is.
    pub id: ChangeId,
    /// Its last edit, which gives it its place in the list.
    pub last_edit: Priority,
    /// What it was for.
    pub role: Role,
    /// What it did.
    pub summary: Summary,
    /// What it did to the shape that was asked about.
    pub shifts: Vec<Shift>,
}

/// An answer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// The newest first.
    pub changes: Vec<Change>,
    /// What to give as [`before`](Question::before), if there may be more.
    pub next: Option<Place>,
    /// If it came to the end of the steps that are kept: changes up to this time may be missing, or count too little.
    pub forgotten_us: Option<u64>,
}

impl Past<'_> {
    /// Answers a question.
    pub fn list(&mut self, question: &Question) -> Result<Listing, Error> {
        let attempt = |rewind: &mut Rewind| list(rewind, question).map(Some);
        let FirstListing { mut listing, partial, line } = match question {
            // Whether a deleted shape matched takes all that was upstream of it, wherever it was.
            Question { place: Some(_), .. } | Question { shape: None, is_by: None, .. } => {
                self.attempt(None, attempt)
            }
            Question { shape: Some(_), .. } => self.attempt(Some(&|_| false), attempt),
            Question { is_by: Some(is_by), .. } => self.attempt(Some(is_by), attempt),
        }?;
        if !partial.is_empty() {
            let effects =
                self.attempt(Some(&|_| false), |rewind| rewind.effects_of(partial.clone()).map(Some))?;
            for change in &mut listing.changes {
                effects
                    .get(&change.id)
                    .into_iter()
                    .for_each(|effect| *change = Change::of(change.id, change.last_edit, effect, &line));
            }
        }
        Ok(listing)
    }
}

impl Change {
    fn of(id: ChangeId, last_edit: Priority, effect: &Effect, line: &[Id]) -> Self {
        let shifts = effect.shifts.iter().filter(|it| line.contains(&it.shape)).cloned().collect();
        Self { id, last_edit, role: effect.role, summary: effect.summary(), shifts }
    }
}

/// A change whose first step is still to come.
struct Open {
    last_edit: Priority,
    tally: Tally,
}

struct FirstListing {
    listing: Listing,
    /// The changes that count too little, since a later step had been passed before an earlier one showed that they are listed.
    partial: BTreeSet<ChangeId>,
    /// The shape that was asked about, and the others of its line.
    line: Vec<Id>,
}

fn list(rewind: &mut Rewind, question: &Question) -> Result<FirstListing, Error> {
    let end = match question.before {
        Some(Place { change, last_us: None }) => Some(rewind.last_edit_of(change)?.unwrap_or(change.0)),
        before => before.and_then(Place::last_edit),
    };
    let is_too_new = |edit: Priority| end.is_some_and(|end| edit >= end);
    let (mut passed, mut too_new) =
        (FxHashSet::default(), FxHashSet::from_iter(question.before.map(|it| it.change)));
    let mut sought = Sought::new(rewind, question);
    let (mut open, mut found) = (BTreeMap::<ChangeId, Open>::new(), BTreeMap::new());
    let (mut lowest, mut forgotten_us) = (ChangeId::first_at(question.since_us).0, None);
    while !(sought.is_unborn() && open.is_empty()) {
        let Some(step) = rewind.next_step()? else {
            forgotten_us = rewind.forgotten_us()?;
            break;
        };
        let (id, mut ended) = (ChangeId::of(&step), open.split_off(&ChangeId::first_at(step.cut_us + 1)));
        if step.cut_us < lowest.time() && sought.is_known() && open.values().all(|it| it.last_edit < lowest) {
            open.extend(ended);
            break;
        }
        let (edit, is_later_step) = (step.row.edit, !is_first(&step));
        let may_be_listed = !is_too_new(id.0)
            && !too_new.contains(&id)
            && question.is_by.as_ref().is_none_or(|is_by| is_by(id.0.writer_number()));
        let to_measure = if open.contains_key(&id) {
            Some(step)
        } else if may_be_listed && edit >= lowest {
            sought.sift(rewind, step)
        } else {
            sought.pass(rewind, step);
            None
        };
        match to_measure {
            Some(step) if is_too_new(edit) => {
                too_new.insert(id);
                open.remove(&id);
                sought.pass(rewind, step);
            }
            Some(step) => {
                let new = || Open { last_edit: edit, tally: Tally::counting(&step, sought.line()) };
                let Open { last_edit, tally } = open.entry(id).or_insert_with(new);
                *last_edit = edit.max(*last_edit);
                let step = rewind.measure_drag(step, tally)?;
                sought.follow(rewind, &step.row);
                ended.extend(is_first(&step).then(|| open.remove_entry(&id)).flatten());
            }
            None => passed.extend((may_be_listed && is_later_step).then_some(id)),
        }
        found.extend(ended.into_iter().filter_map(|it| judge(&sought, it)));
        while found.len() > question.limit {
            found.pop_first();
        }
        lowest = found.keys().next().filter(|_| found.len() == question.limit).map_or(lowest, |&it| it);
    }
    if !sought.is_known() {
        return Err(Error::UnknownShape(question.shape.clone().unwrap_or_default()));
    }
    found.extend(open.into_iter().filter(|it| it.1.last_edit >= lowest).filter_map(|it| judge(&sought, it)));
    let changes = Vec::from_iter(found.into_values().rev().take(question.limit));
    let next = changes.last().filter(|_| changes.len() == question.limit);
    let next = next.map(|it| Place { change: it.id, last_us: Some(it.last_edit.time()) });
    let partial = changes.iter().map(|it| it.id).filter(|it| passed.contains(it)).collect();
    Ok(FirstListing { listing: Listing { changes, next, forgotten_us }, partial, line: sought.line() })
}

fn judge(sought: &Sought, (id, Open { last_edit, tally }): (ChangeId, Open)) -> Option<(Priority, Change)> {
    let effect = tally.finish();
    sought.is_changed_by(&effect).then(|| (last_edit, Change::of(id, last_edit, &effect, &sought.line())))
}
