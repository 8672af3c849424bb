//! Which entries are open, and for whom. It turns the rows that may close something into the entries that they do close,
//! so that an ordinary edit leaves nothing in the record.
//!
//! Memory is bounded by [`MAX_OPEN_ENTRIES`]. An older entry stays in its inboxes, and is then closed only by hand.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Field, Handle, Id, Priority, Writer, WrittenBy};
use loft_settlement::lost::{Closing, Entry, Key, Work};
use loft_wire::Author;
use serde::{Deserialize, Serialize};

use crate::Side;
use crate::graves::readings_of;

/// How many open entries a later edit can close by itself.
pub const MAX_OPEN_ENTRIES: usize = 500_000;

/// An entry, and the writer that it is filed under.
pub(crate) type Closed = (Writer, Key, Side);

/// Who a later write must be by, to close an entry.
type Person = u64;

fn person_of(writer: Writer) -> Person {
    *Author::writers_of_person(writer.get()).start()
}

fn have_one_user(a: Writer, b: Writer) -> bool {
    Author::of_writer(a.get()) == Author::of_writer(b.get())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Opening {
    loser: Writer,
    winner: Option<Writer>,
    /// The sides that have yet to close it.
    is_open_for: [bool; 2],
    attribute: Attribute,
    time_us: u64,
}

/// What its loser must write to close an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Attribute {
    None,
    OfShape(Id, Field),
    OfLine(Handle, Field),
    /// It is in no inbox while some edits' [names](loft_settlement::lost::Row::Staked) stand, and is closed for good as any other is.
    Staked(BTreeSet<Priority>, Box<Attribute>),
}

impl Attribute {
    fn bare(&self) -> &Self {
        if let Self::Staked(_, bare) = self { bare } else { self }
    }
}

impl Opening {
    fn is_shown_to(&self, side: Side) -> bool {
        self.is_open_for[side as usize] && !matches!(self.attribute, Attribute::Staked(..))
    }

    /// What takes it out of the inboxes that have it.
    fn closings(&self, key: Key) -> Vec<Closed> {
        self.people().filter(|it| self.is_shown_to(it.1)).map(|(writer, side)| (writer, key, side)).collect()
    }

    fn people(&self) -> impl Iterator<Item = (Writer, Side)> + use<> {
        [(self.loser, Side::Loser)].into_iter().chain(self.winner.map(|winner| (winner, Side::Winner)))
    }
}

/// The writers who are told of an entry. One who has displaced their own work is told once, and one who keeps an id not at all.
pub(crate) fn people_of(entry: &Entry) -> impl Iterator<Item = (Writer, Side)> + use<> {
    Opening::of(entry, false, 0).people()
}

impl Opening {
    fn of(entry: &Entry, is_on_line: bool, time_us: u64) -> Self {
        let winner = entry.shape().and(entry.winner).map(|it| it.writer()).filter(|&it| it != entry.loser());
        let attribute = match &entry.work {
            Work::Write { shape, field, .. } if is_on_line => Attribute::OfLine(shape.handle, field.clone()),
            Work::Write { shape, field, .. } => Attribute::OfShape(shape.identity(), field.clone()),
            _ => Attribute::None,
        };
        Self { loser: entry.loser(), winner, is_open_for: [true, winner.is_some()], attribute, time_us }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stored {
    /// The oldest work first.
    entries: BTreeMap<(Priority, Key), Opening>,
    /// Entries for work up to this one may have been left out for lack of room.
    crowded_out: Option<Priority>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Stored")]
pub(crate) struct Open {
    stored: Stored,
    /// The lost writes.
    writes: BTreeSet<(Id, Field, Person, Priority)>,
}

impl From<Stored> for Open {
    fn from(stored: Stored) -> Self {
        let writes = stored.entries.iter().flat_map(|(&(id, _), opening)| write_of(id, opening)).collect();
        Self { stored, writes }
    }
}

impl Serialize for Open {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.stored.serialize(serializer)
    }
}

fn write_of(id: Priority, opening: &Opening) -> Vec<(Id, Field, Person, Priority)> {
    let under = |shape, field: &Field| (shape, field.clone(), person_of(opening.loser), id);
    match opening.attribute.bare() {
        Attribute::None | Attribute::Staked(..) => Vec::new(),
        Attribute::OfShape(shape, field) => vec![under(*shape, field)],
        Attribute::OfLine(handle, field) => vec![under(handle.shape, field), under(handle.origin, field)],
    }
}

impl Open {
    /// Returns the entries of an earlier entry with its key, which it takes the place of.
    pub fn open(&mut self, entry: &Entry, is_on_line: bool, time_us: u64) -> Vec<Closed> {
        let (replaced, opening) = (self.close(entry.key()), Opening::of(entry, is_on_line, time_us));
        self.writes.extend(write_of(entry.id, &opening));
        self.stored.entries.insert((entry.id, entry.key()), opening);
        replaced
    }

    /// Roughly the size of its stored form.
    pub fn size_bytes(&self) -> usize {
        self.stored.entries.len() * size_of::<Opening>()
    }

    pub fn writes(&self) -> impl Iterator<Item = (Id, Field, Priority)> {
        self.writes.iter().map(|(shape, field, _, write)| (*shape, field.clone(), *write))
    }

    /// Those who have lost a write to a shape.
    pub fn losers_on(&self, shape: Id) -> impl Iterator<Item = Writer> {
        let middle = (shape, Field::X, 0, Priority::default());
        let is_on = move |it: &&(Id, _, _, _)| it.0 == shape;
        let earlier = self.writes.range(..middle.clone()).rev().take_while(is_on);
        earlier.chain(self.writes.range(middle..).take_while(is_on)).map(|it| it.3.writer())
    }

    /// Whether an entry is open for one of its people.
    pub fn is_open(&self, key: Key, side: Side) -> bool {
        self.stored.entries.get(&(key.priority(), key)).is_some_and(|it| it.is_shown_to(side))
    }

    /// The entries for some work.
    fn within(&mut self, first: Priority, last: Priority) -> impl Iterator<Item = (Key, &mut Opening)> {
        let (first, last) = (*readings_of(first).start(), *readings_of(last).end());
        let later = self.stored.entries.range_mut((first, Key::Work(first))..).map(|(at, it)| (at.1, it));
        later.take_while(move |it| it.0.priority() <= last).filter(|it| matches!(it.0, Key::Work(_)))
    }

    pub fn named(&mut self, first: Priority, last: Priority) -> Vec<Closed> {
        let named = Vec::from_iter(self.within(first, last).map(|it| it.0));
        named.into_iter().flat_map(|key| self.close(key)).collect()
    }

    pub fn staked(&mut self, first: Priority, last: Priority, by: Priority) -> Vec<Closed> {
        let mut closed = Vec::new();
        for (key, opening) in self.within(first, last) {
            closed.extend(opening.closings(key));
            match &mut opening.attribute {
                Attribute::Staked(namers, _) => _ = namers.insert(by),
                bare => *bare = Attribute::Staked([by].into(), bare.clone().into()),
            }
        }
        closed
    }

    /// Returns the entries that no name keeps closed any longer.
    pub fn withdrawn(&mut self, first: Priority, last: Priority, by: Priority) -> Vec<Key> {
        let mut freed = Vec::new();
        for (key, opening) in self.within(first, last) {
            if let Attribute::Staked(namers, bare) = &mut opening.attribute
                && namers.remove(&by)
                && namers.is_empty()
            {
                opening.attribute = (**bare).clone();
                freed.push(key);
            }
        }
        freed
    }

    /// Closes a person's entries for earlier writes to a shape or its line, on the shapes that `is_ended` picks. Another of the line
    /// may still be there, as when two people bring one back at once.
    pub fn wrote(
        &mut self,
        shape: Id,
        field: Field,
        write: Priority,
        is_ended: impl Fn(Id) -> bool,
    ) -> Vec<Closed> {
        let at = |priority| (shape, field.clone(), person_of(write.writer()), priority);
        let earlier = self.writes.range(at(Priority::default())..at(write)).map(|&(.., id)| Key::Work(id));
        let on = |key: &Key| match self.stored.entries[&(key.priority(), *key)].attribute.bare() {
            Attribute::OfLine(it, _) => it.shape,
            _ => shape,
        };
        let ended = Vec::from_iter(earlier.filter(|key| is_ended(on(key))));
        ended.into_iter().flat_map(|key| self.close(key)).collect()
    }

    /// Only the user who has a side may close it.
    pub fn closed(&mut self, key: Key, closing: Closing, by: Writer) -> Vec<Closed> {
        let is_theirs = |&(writer, side): &(Writer, Side)| {
            have_one_user(writer, by) && [Closing::Restored, side.dismissal()].contains(&closing)
        };
        let Some(opening) = self.stored.entries.get_mut(&(key.priority(), key)) else {
            let people = [(key.priority().writer(), Side::Loser), (by, Side::Winner)].into_iter();
            let may_be_open = Some(key.priority()) <= self.stored.crowded_out;
            return people
                .filter(|it| may_be_open && is_theirs(it))
                .map(|(it, side)| (it, key, side))
                .collect();
        };
        let Some((writer, side)) = opening.people().find(is_theirs) else { return Vec::new() };
        let is_last =
            opening.people().all(|(_, other)| other == side || !opening.is_open_for[other as usize]);
        if let (Key::Work(id), Closing::Restored) = (key, closing) {
            return self.named(id, id);
        } else if closing == Closing::Restored || is_last {
            return self.close(key);
        }
        let was_shown = opening.is_shown_to(side);
        opening.is_open_for[side as usize] = false;
        Vec::from_iter(was_shown.then_some((writer, key, side)))
    }

    /// Lets go of the entries that have passed the retention, and of the oldest that there is no room for.
    pub fn forget(&mut self, upto_us: u64) {
        while let Some((&(id, key), oldest)) = self.stored.entries.first_key_value() {
            if oldest.time_us > upto_us {
                if self.stored.entries.len() <= MAX_OPEN_ENTRIES {
                    return;
                }
                self.stored.crowded_out = self.stored.crowded_out.max(Some(id));
            }
            self.close(key);
        }
    }

    fn close(&mut self, key: Key) -> Vec<Closed> {
        let Some(opening) = self.stored.entries.remove(&(key.priority(), key)) else { return Vec::new() };
        write_of(key.priority(), &opening).iter().for_each(|write| _ = self.writes.remove(write));
        opening.closings(key)
    }
}
