//! A list of the work that has been replaced or deleted by an edit which had not seen it.
//!
//! The layout's state keeps nothing of such work, so this is how a copy that was sent a snapshot or a patch in place of
//! the edits hears of it. It takes no solving, and so leaves values that were only moved by way of a constraint to the list of [`Named`] writes.
//! It depends on the order in which edits arrived, and is in no digest.
//!
//! Beside it are the newest identities that have been removed, which show that the edits that made them were saved.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::UNNAMED;
use super::graveyard::{Buried, Doomed, Graveyard, MOST_TIES};
use super::named::Named;
use super::others_edits::tie_in;
use super::seen::Seen;
use super::stakes::Stake;
use super::watch::Stray;
use crate::{Edit, Field, Id, Layout, Op, Priority, Request, Value, Writer, WrittenBy};

/// Beyond this, the oldest work is forgotten.
const MOST_BYTES: usize = 1 << 20;
const MOST_REMOVED: usize = 4_096;
/// What an entry counts for, without its texts.
const ENTRY_BYTES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Casualty {
    /// The write's priority, or the identity of the constraint or check.
    pub id: Priority,
    pub shape: Id,
    pub work: Work,
    /// The write or deletion that it fell to. A deletion is known only if it arrived second, and as an edit.
    pub by: Option<Priority>,
    /// The id that the shape had, if it was deleted after the work had arrived.
    pub name: Option<Box<str>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Work {
    Value(Field, Value),
    /// The text of a constraint or check.
    Tie(String),
}

impl Casualty {
    fn of(Stake { shape, field, priority, value }: Stake, by: Option<Priority>) -> Self {
        Self { id: priority, shape, work: Work::Value(field, value), by, name: None }
    }

    pub fn write(&self) -> Option<Stake> {
        let Work::Value(field, value) = &self.work else { return None };
        Some(Stake { shape: self.shape, field: field.clone(), priority: self.id, value: value.clone() })
    }

    fn place(&self) -> Option<Place> {
        let Work::Value(field, _) = &self.work else { return None };
        Some((self.shape, field.clone(), self.id.writer()))
    }

    fn bytes(&self) -> usize {
        match &self.work {
            Work::Value(_, Value::Text(text)) | Work::Tie(text) => ENTRY_BYTES + text.len(),
            Work::Value(..) => ENTRY_BYTES,
        }
    }
}

/// Only a writer's last word on an attribute can be lost.
type Place = (Id, Field, Writer);

#[derive(Clone, Default)]
pub(crate) struct Casualties {
    /// One for each edit.
    removed: BTreeMap<Priority, Id>,
    entries: BTreeMap<Priority, Casualty>,
    places: FxHashMap<Place, Priority>,
    bytes: usize,
    pub named: Named,
    pub graveyard: Graveyard,
    /// The newest constraints that an edit has removed when they were already gone.
    pub removed_twice: BTreeSet<Id>,
}

/// As snapshots and patches carry them.
#[derive(Default)]
pub(crate) struct StoredCasualties {
    pub lists: (Vec<Casualty>, Vec<Id>, Option<Named>),
    /// The graveyard, and the constraints that were removed twice.
    pub gone: (Vec<(Buried, bool)>, Vec<Id>),
}

impl StoredCasualties {
    pub fn is_empty(&self) -> bool {
        self.lists.2.is_none()
    }
}

impl Casualties {
    /// For a layout that has had all the edits but those that are `is_new`.
    pub fn stored(&self, is_new: impl Fn(Priority) -> bool) -> StoredCasualties {
        let removed = self.removed.values().copied().collect();
        let with_news = BTreeSet::from_iter(self.all().filter(|it| is_new(it.id)).map(|it| it.shape));
        let buried = self.graveyard.all().filter(|(it, _)| {
            is_new(it.deletion) || with_news.contains(&it.shape) || it.has_news_among(&is_new)
        });
        let buried = buried.map(|(it, has_losses)| (it.clone(), has_losses)).collect();
        StoredCasualties {
            lists: (self.all().cloned().collect(), removed, Some(self.named.clone())),
            gone: (buried, self.removed_twice.iter().copied().collect()),
        }
    }

    /// Takes in the lists that came with edits up to some time.
    pub fn merge(&mut self, stored: StoredCasualties, latest_us: u64) {
        let StoredCasualties { lists: (all, removed, named), gone: (buried, removed_twice) } = stored;
        self.named.merge(named.unwrap_or_else(|| Named::after(latest_us)));
        buried.into_iter().for_each(|(it, has_losses)| self.graveyard.add(it, has_losses));
        all.into_iter().for_each(|it| self.add(it));
        removed.into_iter().for_each(|it| self.note_removed(it));
        removed_twice.into_iter().for_each(|it| self.note_removed_twice(it));
    }

    fn note_removed_twice(&mut self, id: Id) {
        self.removed_twice.insert(id);
        if self.removed_twice.len() > MOST_REMOVED {
            self.removed_twice.pop_first();
        }
    }

    pub fn note_removed(&mut self, id: Id) {
        self.removed.insert(id.with_part(0), id);
        if self.removed.len() > MOST_REMOVED {
            self.removed.pop_first();
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Casualty> {
        self.entries.values()
    }

    /// Whether a write was not lost after all, since somebody had knowingly moved its value by way of a constraint.
    pub fn was_given_up(&self, casualty: &Casualty) -> bool {
        matches!(casualty.work, Work::Value(..)) && self.named.was_moved_in_sight(casualty.id) == Some(true)
    }

    pub fn get(&self, id: Priority) -> Option<&Casualty> {
        self.entries.get(&id)
    }

    fn add(&mut self, casualty: Casualty) {
        if self.entries.contains_key(&casualty.id) {
            return;
        }
        self.graveyard.note_loss(casualty.shape);
        if let Some(place) = casualty.place() {
            self.supersede(&place, casualty.id);
            if *self.places.entry(place).or_insert(casualty.id) != casualty.id {
                return;
            }
        }
        self.bytes += casualty.bytes();
        self.entries.insert(casualty.id, casualty);
        while let Some(&oldest) = self.entries.keys().next().filter(|_| self.bytes > MOST_BYTES) {
            self.remove(oldest);
        }
    }

    fn supersede(&mut self, place: &Place, write: Priority) {
        if let Some(&earlier) = self.places.get(place).filter(|&&it| it < write) {
            self.remove(earlier);
        }
    }

    fn remove(&mut self, id: Priority) {
        let Some(casualty) = self.entries.remove(&id) else { return };
        self.bytes -= casualty.bytes();
        casualty.place().and_then(|place| self.places.remove(&place));
    }
}

impl Layout {
    /// Call it before an op of a new edit is applied.
    pub(crate) fn note_casualties(
        &mut self,
        (priority, op): (Priority, &Op),
        seen: &LazyCell<Seen, impl FnOnce() -> Seen>,
        doomed: &mut Doomed,
    ) {
        let edit = priority.with_part(0);
        match op {
            Op::Write { shape, field, value } => {
                self.note_rivals(shape.resolve(edit), field, value, priority, |it| seen.includes(it))
            }
            Op::Delete { shape } => {
                self.bury(shape.resolve(edit), priority, doomed);
                let Some(shape) = self.shapes.find(shape.resolve(edit)) else { return };
                self.note_doomed(shape, Some(priority), |it| seen.includes(it))
            }
            Op::Remove { constraint: id, .. } | Op::Uncheck { check: id } | Op::Heard { constraint: id } => {
                let id = id.resolve(edit);
                let is_rejected = self.rejections.contains_key(&(id.writer(), id));
                if is_rejected || self.find_constraint(id).is_some() || self.checks.find(id).is_some() {
                    self.casualties.note_removed(id);
                } else if matches!(op, Op::Remove { .. }) {
                    self.casualties.note_removed_twice(id);
                }
            }
            _ => {}
        }
    }

    /// An edit that deleted a shape, if that was lately.
    pub fn deletion_of(&self, shape: Id) -> Option<Priority> {
        self.casualties.graveyard.get(shape).map(|it| it.deletion)
    }

    /// Whether something that an edit makes is known to have been here, and removed.
    pub fn has_had(&self, edit: &Edit) -> bool {
        edit.parts().any(|(made, op)| op.makes_something() && self.has_removed(made))
    }

    /// Whether the edit that made something is known to have been applied, by a removal of anything that it made.
    pub(crate) fn has_had_maker_of(&self, id: Id) -> bool {
        self.casualties.removed.contains_key(&id.with_part(0))
    }

    /// Whether something is among the latest removals.
    fn has_removed(&self, id: Id) -> bool {
        self.casualties.removed.get(&id.with_part(0)) == Some(&id)
    }

    /// Call it before a new write is merged. Whatever the layout holds was made without seeing it.
    pub(crate) fn note_rivals(
        &mut self,
        shape: Id,
        field: &Field,
        value: &Value,
        priority: Priority,
        was_seen: impl Fn(Priority) -> bool,
    ) {
        let new = || Stake { shape, field: field.clone(), priority, value: value.clone() };
        let Some(slot) = self.shapes.find(shape) else {
            return self.casualties.add(Casualty::of(new(), None));
        };
        let attr = self.shapes.attr(slot, field);
        let Some(attr) = attr.filter(|&it| self.solver.written(it).1.writer() != priority.writer()) else {
            return;
        };
        self.casualties.supersede(&(shape, field.clone(), priority.writer()), priority);
        let Some(held) = self.latest_write(attr).filter(|it| it.value != *value) else { return };
        if held.priority > priority {
            self.casualties.add(Casualty::of(new(), Some(held.priority)));
        } else if !was_seen(held.priority) {
            self.casualties.add(Casualty::of(held, Some(priority)));
        }
    }

    /// Call it before a shape is deleted.
    pub(crate) fn note_doomed(
        &mut self,
        slot: u32,
        by: Option<Priority>,
        was_seen: impl Fn(Priority) -> bool,
    ) {
        let shape = self.shapes.id(slot);
        self.casualties.note_removed(shape);
        let writes = self.shapes.attrs(slot).filter_map(|(_, attr)| self.latest_write(attr));
        let writes = writes.filter(|it| !was_seen(it.priority)).map(|it| Casualty::of(it, by));
        let ties = self.ties_unseen(slot, &was_seen);
        // A patch's list of deleted shapes was made without these.
        let is_unseen = |(id, _): &(Id, Request)| ties.iter().any(|it| it.0 == *id);
        let view = self.shape_at(slot).filter(|_| by.is_none() && (1..MOST_TIES).contains(&ties.len()));
        let strays = Vec::from_iter(view.iter().flat_map(|it| it.remake_ties()).filter(is_unseen));
        let neighbours = view.map(|it| it.neighbours()).unwrap_or_default();
        let ties =
            ties.into_iter().map(|(id, text)| Casualty { id, shape, work: Work::Tie(text), by, name: None });
        for casualty in Vec::from_iter(writes.chain(ties)) {
            let name = self.shape_at(slot).map(|it| it.name().into());
            self.casualties.add(Casualty { name, ..casualty });
        }
        strays.into_iter().for_each(|(id, request)| self.casualties.graveyard.note_stray(shape, id, request));
        self.casualties.graveyard.note_neighbours(shape, neighbours);
    }

    /// Call it before a new edit is applied.
    pub(crate) fn note_strays(&mut self, edit: &Edit) {
        let strays = self.strays_in(edit);
        if !strays.is_empty() {
            self.note_strays_neighbours(edit);
        }
        for Stray { id, shape, text, request } in strays {
            self.casualties.graveyard.note_stray(shape, id, request);
            self.casualties.add(Casualty { id, shape, work: Work::Tie(text), by: None, name: None });
        }
    }

    /// An edit's definitions and checks that name a shape which is gone. Call it before the edit is applied.
    pub(super) fn strays_in(&self, edit: &Edit) -> Vec<Stray> {
        let (here, mut strays) = (edit.priority(), BTreeMap::new());
        for (id, op) in edit.parts() {
            let (Op::Define { name, shapes, .. } | Op::Check { name, shapes, .. }) = op else { continue };
            let gone = shapes.iter().map(|it| it.resolve(here));
            let gone =
                Vec::from_iter(gone.filter(|&it| it.with_part(0) != here && self.shapes.find(it).is_none()));
            strays.extend((!gone.is_empty()).then_some((&**name, (id, gone))));
        }
        if strays.is_empty() {
            return Vec::new();
        }
        let mut found = Vec::new();
        let name = |shape| self.casualties.graveyard.get(shape).map_or(UNNAMED, |it| &it.name).to_owned();
        let mut names = strays.values().flat_map(|(_, gone)| gone).map(|&it| (it, name(it))).collect();
        for request in self.restate(edit, &mut names).into_iter().flatten() {
            let Some(((id, gone), text)) =
                tie_in(&request).and_then(|(name, text)| Some((strays.get(&**name)?, text)))
            else {
                continue;
            };
            found.extend(gone.iter().map(|&shape| Stray {
                id: *id,
                shape,
                text: text.clone(),
                request: request.clone(),
            }));
        }
        found
    }
}
