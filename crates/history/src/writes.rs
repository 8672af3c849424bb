//! Turning the writes to some shapes into changes.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Gesture, Id, Priority, Role};

use crate::frame::take_in;
use crate::query::{Change, Collector, Event, Override};
use crate::rows::{Fact, Key, Row};
use crate::sightings::{Displacer, Sightings};

/// What some writers have said that their edits were for.
#[derive(Default)]
pub(crate) struct Roles {
    edits: BTreeMap<Priority, Role>,
    /// When each writer's gesture of some number was cancelled.
    cancelled: BTreeMap<(u64, u32), Priority>,
}

impl Roles {
    pub fn of(rows: Vec<Row>) -> Self {
        let mut roles = Self::default();
        for Row { at, fact, .. } in rows {
            let Fact::Role(gesture) = fact else { continue };
            roles.edits.insert(at, gesture.map_or(Role::Do, |it| it.role));
            if let Some(Gesture { number, role: Role::Cancel }) = gesture {
                roles.cancelled.insert((at.writer_number(), number), at);
            }
        }
        roles
    }

    /// That of an op's edit, or `Cancel` if its gesture has been cancelled since.
    pub fn role(&self, at: Priority, gesture: Option<u32>) -> Role {
        let cancel = gesture.and_then(|number| self.cancelled.get(&(at.writer_number(), number)));
        let role = self.edits.get(&at.with_part(0)).copied().unwrap_or_default();
        if cancel.is_some_and(|it| it.time() >= at.time()) { Role::Cancel } else { role }
    }

    pub fn deletion(&self, at: Priority) -> Displacer {
        Displacer { at, has_names: self.edits.contains_key(&at.with_part(0)) }
    }
}

/// The newest `count` writes from before a time, and the first write of each attribute from then on.
#[derive(Default)]
pub(crate) struct Writes {
    pub before_us: u64,
    pub count: usize,
    pub rows: BTreeMap<Priority, BTreeSet<Row>>,
    /// The time of the newest write that there was no room for.
    pub cut_us: Option<u64>,
    /// By shape and attribute's name, since a text overrides a number.
    pub next: BTreeMap<(Key, Box<str>), Displacer>,
}

fn displacer(row: &Row) -> Displacer {
    Displacer { at: row.at, has_names: row.frame().is_some() }
}

impl Collector for Writes {
    fn take(&mut self, rows: Vec<Row>) {
        for row in rows {
            if row.at.time() >= self.before_us {
                for (field, _) in row.values() {
                    let next = self.next.entry((row.key, field.name().into())).or_insert(displacer(&row));
                    *next = displacer(&row).min(*next);
                }
            } else {
                self.rows.entry(row.at).or_default().insert(row);
            }
        }
        let Some(last_us) = self.rows.keys().rev().nth(self.count - 1).map(|at| at.time()) else { return };
        let kept = self.rows.split_off(&Priority::new(last_us, 0, 0));
        let dropped = std::mem::replace(&mut self.rows, kept);
        self.cut_us = self.cut_us.max(dropped.keys().next_back().map(|at| at.time()));
    }

    fn is_past(&self, time_us: u64) -> bool {
        Some(time_us) <= self.cut_us
    }
}

/// What else is known of the shapes and of the edits that wrote them.
pub(crate) struct Context<'a> {
    pub deletions: BTreeMap<Id, Priority>,
    pub sightings: Sightings,
    pub roles: &'a Roles,
}

impl Writes {
    /// The times of their edits.
    pub fn times_us(&self) -> impl Iterator<Item = u64> {
        let aged = |row: &Row| {
            let writes = row.frame().into_iter().flat_map(|it| &it.writes);
            Vec::from_iter(writes.map(|it| it.priority(row.at).time()).chain([row.at.time()]))
        };
        self.rows.values().flatten().flat_map(aged)
    }

    /// The newest first. Folded, a gesture is one change, and what is cancelled or incidental is none.
    pub fn into_changes(mut self, context: &Context, fold: bool) -> Vec<Change> {
        let (mut changes, mut later) = (Vec::<Change>::new(), None::<Row>);
        let mut gestures = BTreeMap::new();
        for row in std::mem::take(&mut self.rows).into_values().flatten().rev() {
            let Key::Writes(shape) = row.key else { continue };
            let (role, event) =
                (context.roles.role(row.at, row.gesture()), self.event(&row, shape, context, fold));
            let Some(event) = event.filter(|_| !fold || role != Role::Cancel) else { continue };
            let folded = match row.gesture() {
                _ if !fold => None,
                Some(number) => {
                    Some(*gestures.entry((shape, row.at.writer_number(), number)).or_insert(changes.len()))
                }
                None if row.frame().is_none() && later.is_some_and(|it| row.leads_to(&it)) => {
                    Some(changes.len() - 1)
                }
                None => None,
            };
            let change = Change { at: row.at, from_us: row.at.time(), shape, origin: shape, role, event };
            match folded.and_then(|at| changes.get_mut(at)) {
                Some(last) => last.take_in(change),
                None => changes.push(change),
            }
            later = Some(row);
        }
        changes
    }

    /// Takes the next row back.
    fn event(&mut self, row: &Row, shape: Id, context: &Context, fold: bool) -> Option<Event> {
        let deletion = context.deletions.get(&shape).map(|&at| context.roles.deletion(at));
        let (mut values, mut overridden, mut standing, mut incidental) = (vec![], vec![], vec![], vec![]);
        // Whoever can name a shape has seen the edit that made it.
        let (is_first, all) = (row.at.with_part(0) == shape.with_part(0), row.values());
        for (index, &(field, value)) in all.iter().enumerate() {
            let next = self.next.insert((row.key, field.name().into()), displacer(row));
            let written = row.frame().map(|it| &it.writes[index]);
            if written.is_some_and(|it| it.is_incidental) {
                if fold {
                    continue;
                }
                incidental.push(field.clone());
            }
            values.push((field.clone(), value.clone()));
            let is_named = |until_us| written.map(|it| context.sightings.has_named(row.at, it, until_us));
            standing.extend((next.is_none() && is_named(u64::MAX) != Some(true)).then(|| field.clone()));
            let Some(by) = deletion.into_iter().chain(next).min() else { continue };
            overridden.extend(match is_named(by.at.time()) {
                _ if is_first || by.at.writer_number() == row.at.writer_number() => None,
                Some(true) => None,
                None if by.at >= row.at => context.sightings.overriding(row.at, field, by, all.len() == 1),
                _ => Some(Override { field: field.clone(), by: by.at, may_be_seen: false }),
            });
        }
        (!values.is_empty()).then_some(Event::Set { values, edits: 1, overridden, standing, incidental })
    }
}

impl Change {
    /// Stands for an earlier frame of its gesture too.
    fn take_in(&mut self, earlier: Self) {
        let Event::Set { values, edits, overridden, standing, .. } = &mut self.event else { return };
        let Event::Set { values: older, overridden: marks, standing: still, .. } = earlier.event else {
            return;
        };
        overridden.extend(marks.into_iter().filter(|it| values.iter().all(|(field, _)| *field != it.field)));
        standing.extend(still);
        take_in(values, older);
        (self.from_us, *edits) = (earlier.from_us, *edits + 1);
    }
}
