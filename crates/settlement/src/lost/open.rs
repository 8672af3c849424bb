//! The writes that may yet be lost: each writer's last of each attribute, until an edit names it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use loft_layout::raw::FETCHED_OPS;
use loft_layout::{Edit, Field, Id, Op, Priority, Value, WrittenBy};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An attribute: its shape's identity and its field.
pub(super) type Place = (Id, Field);

pub(super) const HIGHEST: Priority =
    Priority::new(Priority::MAX_TIME, Priority::MAX_WRITER, Priority::MAX_PART);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Write {
    pub place: Place,
    pub value: Value,
    pub sure: bool,
    /// One later write of the attribute by each other writer that has made one. Any may be the same user's.
    pub later: Vec<Priority>,
}

#[derive(Clone, Default)]
pub(crate) struct Open {
    shapes: FxHashMap<Id, SmallVec<[(Priority, Write); 1]>>,
    edits: BTreeMap<Priority, Listing>,
    /// The edits whose listings are to be shortened, unless the edit in hand goes on to empty them.
    sparse: Vec<Priority>,
    len: usize,
}

/// Where to find one edit's.
#[derive(Clone, Default)]
struct Listing {
    /// Each one's part and shape, in order, among some that are no longer open.
    parts: SmallVec<[(u32, Id); 1]>,
    open: usize,
}

impl Listing {
    /// Lists a write if it comes after all the others, and returns whether it did.
    fn append(&mut self, write: Priority, shape: Id) -> bool {
        let is_last = self.parts.last().is_none_or(|last| last.0 < write.part());
        if is_last {
            self.parts.push((write.part(), shape));
            self.open += 1;
        }
        is_last
    }
}

/// A listing is shortened once it is this many times as long as it need be.
const MOST_SLACK: usize = 16;

/// An edit's writes, but for the first values of the shapes that it makes.
pub(crate) fn writes_in(edit: &Edit) -> impl Iterator<Item = (Priority, Id, &Field, &Value)> {
    watched_in(edit, false)
}

/// The same, and if it `restores` lost work, what it writes to a shape after giving that its origin.
pub(super) fn watched_in(
    edit: &Edit,
    restores: bool,
) -> impl Iterator<Item = (Priority, Id, &Field, &Value)> {
    let (here, mut returned) = (edit.priority(), FxHashSet::default());
    edit.parts().filter_map(move |(priority, op)| {
        let Op::Write { shape, field, value } = op else { return None };
        let shape = shape.resolve(here);
        let is_watched = shape.with_part(0) != here || returned.contains(&shape);
        returned.extend((restores && field.is_origin()).then_some(shape));
        is_watched.then_some((priority, shape, field, value))
    })
}

impl Open {
    /// Takes in an edit's writes. Those that it names itself only replace their writer's earlier ones.
    /// Before level 7, an emptying is held as the empty value, and no restored value is watched.
    pub fn take_writes(&mut self, edit: &Edit, is_at_level_7: bool, sure: bool) {
        let restores = is_at_level_7 && loft_layout::restores_work(&edit.ops);
        let (here, is_watched) = (edit.priority(), edit.has_names());
        let mut own = edit.named().filter(|run| run.start().with_part(0) == here).peekable();
        let mut ahead = watched_in(edit, restores).map(|(_, shape, ..)| shape);
        for (nth, (priority, shape, field, value)) in watched_in(edit, restores).enumerate() {
            if edit.ops.len() > FETCHED_OPS && nth % FETCHED_OPS == 0 {
                self.fetch(&SmallVec::<[_; FETCHED_OPS]>::from_iter(ahead.by_ref().take(FETCHED_OPS)));
            }
            while own.next_if(|run| *run.end() < priority).is_some() {}
            let is_open = is_watched && own.peek().is_none_or(|run| !run.contains(&priority));
            let write = is_open.then(|| Write {
                place: (shape, field.clone()),
                value: if is_at_level_7 { value.clone() } else { value.or_empty(field) }.shown(),
                sure,
                later: Vec::new(),
            });
            self.replace(shape, field, priority, write);
        }
        self.shorten_listings();
    }

    /// Brings some shapes' writes into the cache, one step for all at a time.
    fn fetch(&self, shapes: &[Id]) {
        let lists =
            SmallVec::<[_; FETCHED_OPS]>::from_iter(shapes.iter().filter_map(|it| self.shapes.get(it)));
        let writes = lists.into_iter().flatten();
        std::hint::black_box(writes.fold(0, |sum, (at, write)| sum ^ at.part() as usize ^ write.later.len()));
    }

    /// Takes in a write that is not to be watched.
    pub fn supersede(&mut self, (shape, field): &Place, new: Priority) {
        self.replace(*shape, field, new, None);
    }

    /// Ends the writer's earlier write of an attribute, and tells other writers' of the new one. That takes its place, unless the
    /// writer has a later write there already, as the other side of a fork can.
    fn replace(&mut self, shape: Id, field: &Field, new: Priority, mut write: Option<Write>) {
        let (mut earlier, mut there) = (SmallVec::<[_; 1]>::new(), self.shapes.get_mut(&shape));
        let all = there.iter_mut().flat_map(|it| it.iter_mut()).enumerate();
        for (index, (other, Write { later, .. })) in all.filter(|(_, it)| it.1.place.1 == *field) {
            if other.writer() != new.writer() {
                later.extend(
                    (*other < new && later.iter().all(|it| it.writer() != new.writer())).then_some(new),
                );
            } else if *other < new {
                earlier.push((index, *other));
            } else if *other > new {
                write = None;
            }
        }
        if let Some(write) = write {
            let listing = self.edits.entry(new.with_part(0)).or_default();
            // A step of a drag takes the last one's room.
            if let (Some(there), &[(index, old)]) = (there, &earlier[..])
                && listing.append(new, shape)
            {
                there[index] = (new, write);
                return self.unlist(old);
            }
            self.insert(new, write);
        }
        earlier.into_iter().for_each(|(_, earlier)| drop(self.remove_from(shape, earlier)));
    }

    pub fn insert(&mut self, priority: Priority, write: Write) {
        let (edit, shape) = (priority.with_part(0), write.place.0);
        if !self.edits.entry(edit).or_default().append(priority, shape) {
            self.remove(priority);
            let Listing { parts, open } = self.edits.entry(edit).or_default();
            match parts.binary_search_by_key(&priority.part(), |it| it.0) {
                Ok(index) => parts[index].1 = shape,
                Err(index) => parts.insert(index, (priority.part(), shape)),
            }
            *open += 1;
        }
        self.len += 1;
        self.shapes.entry(shape).or_default().push((priority, write));
    }

    pub fn remove(&mut self, priority: Priority) -> Option<Write> {
        self.remove_from(self.get(priority)?.place.0, priority)
    }

    fn remove_from(&mut self, shape: Id, priority: Priority) -> Option<Write> {
        let there = self.shapes.get_mut(&shape)?;
        let (_, write) = there.remove(there.iter().position(|it| it.0 == priority)?);
        if there.is_empty() {
            self.shapes.remove(&shape);
        }
        self.len -= 1;
        self.unlist(priority);
        Some(write)
    }

    fn unlist(&mut self, priority: Priority) {
        let edit = priority.with_part(0);
        let listing = self.edits.get_mut(&edit).expect("an open write is listed");
        listing.open -= 1;
        if listing.open == 0 {
            self.edits.remove(&edit);
        } else if listing.open == listing.parts.len() / MOST_SLACK {
            self.sparse.push(edit);
        }
    }

    fn shorten_listings(&mut self) {
        while let Some(edit) = self.sparse.pop() {
            let Some(listing) = self.edits.get_mut(&edit) else { continue };
            let on = |shape: &Id| self.shapes.get(shape).into_iter().flatten();
            let is_open = |&(part, shape): &(u32, Id)| on(&shape).any(|it| it.0 == edit.with_part(part));
            listing.parts = listing.parts.iter().copied().filter(is_open).collect();
        }
    }

    /// Drops the writes in a run, and returns where they were.
    pub fn take_name(&mut self, run: RangeInclusive<Priority>) -> SmallVec<[(Priority, Place); 4]> {
        let named = SmallVec::<[_; 4]>::from_iter(self.listed(run));
        named.into_iter().filter_map(|(at, shape)| Some((at, self.remove_from(shape, at)?.place))).collect()
    }

    /// Drops the oldest, until the rest take about so much memory.
    pub fn keep_newest(&mut self, most_bytes: usize) {
        let mut bytes = 0;
        let first_over = self.within(Priority::default()..=HIGHEST).rev().find(|(_, write)| {
            bytes += size_of::<Write>() + if let Value::Text(text) = &write.value { text.len() } else { 0 };
            bytes > most_bytes
        });
        if let Some((last, _)) = first_over {
            self.take_name(Priority::default()..=last);
        }
        self.shorten_listings();
    }

    /// The shapes that have any.
    pub fn shapes(&self) -> impl Iterator<Item = Id> {
        self.shapes.keys().copied()
    }

    /// Those of one shape.
    pub fn on(&self, shape: Id) -> impl Iterator<Item = (Priority, &Write)> {
        self.shapes.get(&shape).into_iter().flatten().map(|(priority, write)| (*priority, write))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, priority: Priority) -> Option<&Write> {
        self.within(priority..=priority).next().map(|(_, write)| write)
    }

    /// All of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Priority, &Write)> {
        self.within(Priority::default()..=HIGHEST)
    }

    /// Those with some priorities, in order.
    pub fn within(
        &self,
        run: RangeInclusive<Priority>,
    ) -> impl DoubleEndedIterator<Item = (Priority, &Write)> {
        self.listed(run).filter_map(|(priority, shape)| self.on(shape).find(|it| it.0 == priority))
    }

    /// The priorities and shapes of those, and of some that are no longer open.
    pub fn listed(&self, run: RangeInclusive<Priority>) -> impl DoubleEndedIterator<Item = (Priority, Id)> {
        let (first, last) = run.into_inner();
        self.edits.range(first.with_part(0)..=last).flat_map(move |(edit, Listing { parts, .. })| {
            let parts = &parts[parts.partition_point(|it| edit.with_part(it.0) < first)..];
            let parts = &parts[..parts.partition_point(|it| edit.with_part(it.0) <= last)];
            parts.iter().map(|&(part, shape)| (edit.with_part(part), shape))
        })
    }
}

impl Serialize for Open {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(priority, write)| map.serialize_entry(&priority, write))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Open {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut open = Self::default();
        BTreeMap::deserialize(deserializer)?.into_iter().for_each(|(at, write)| open.insert(at, write));
        Ok(open)
    }
}
