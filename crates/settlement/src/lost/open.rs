//! The writes that may yet be lost: each person's last of each attribute, until an edit names it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use loft_layout::raw::FETCHED_OPS;
use loft_layout::{Edit, Field, Id, Op, Priority, Value, Writer, WrittenBy};
use loft_wire::Author;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::shelf::Shelf;

/// An attribute: its shape's identity and its field.
pub(super) type Place = (Id, Field);

pub(super) const HIGHEST: Priority =
    Priority::new(Priority::MAX_TIME, Priority::MAX_WRITER, Priority::MAX_PART);

/// The level whose rules a cut goes by.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    /// An emptying is held as the empty value, and no restored value is watched.
    Level6,
    /// Only its own writer's next write ends one. The record works out which [later](Write::later) ones are its person's.
    Level7,
    #[default]
    Level8,
}

/// The numbers of all writers of a writer's person.
pub(super) fn writers_like(writer: Writer) -> RangeInclusive<u64> {
    Author::writers_of_person(writer.get())
}

/// A number that is the same for all of those.
pub(super) fn person_of(writer: Writer) -> u64 {
    *writers_like(writer).start()
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Write {
    pub place: Place,
    pub value: Value,
    pub sure: bool,
    /// Before level 8, one later write of the attribute by each other writer that has made one.
    pub later: Vec<Priority>,
}

impl Write {
    /// About the memory that it takes. It decides what is forgotten, so it is the same on every machine.
    pub(super) fn size_bytes(&self) -> usize {
        96 + if let Value::Text(text) = &self.value { text.len() } else { 0 }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Open {
    shapes: FxHashMap<Id, Shelf>,
    edits: BTreeMap<Priority, Listing>,
    /// The edits whose listings are to be shortened, unless the edit in hand goes on to empty them.
    sparse: Vec<Priority>,
    len: usize,
    size_bytes: usize,
    /// Whether any may have [later writes](Write::later).
    has_later: bool,
    /// The shapes where two may give an attribute the same value.
    echoed: FxHashSet<Id>,
    /// The ruling that has the cut in hand. It is 0 before level 8.
    pub ruling: u64,
    /// The writers that the step in hand has found to have forked. A copy takes one side and skips the other until it is
    /// mended, so no ruling shows that it has had their writes.
    pub forkers: FxHashSet<Writer>,
}

/// Where to find one edit's.
#[derive(Clone, Default)]
struct Listing {
    /// Each one's part and shape, in order, among some that are no longer open.
    parts: SmallVec<[(u32, Id); 1]>,
    open: usize,
    /// The ruling that has cut it.
    ruling: u64,
}

impl Listing {
    fn of(edits: &mut BTreeMap<Priority, Self>, write: Priority, ruling: u64) -> &mut Self {
        edits.entry(write.with_part(0)).or_insert_with(|| Self { ruling, ..Self::default() })
    }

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
        (is_watched && !field.is_recorded_rank()).then_some((priority, shape, field, value))
    })
}

impl Open {
    /// Takes in an edit's writes. Those that it names itself only replace their person's earlier ones. Returns whether
    /// nobody else has an open write of any of those attributes.
    pub fn take_writes(&mut self, edit: &Edit, rules: Rules, sure: bool) -> bool {
        let restores = rules > Rules::Level6 && loft_layout::restores_work(&edit.ops);
        let (here, is_watched) = (edit.priority(), edit.has_names());
        let mut own = edit.named().filter(|run| run.start().with_part(0) == here).peekable();
        let (mut ahead, mut is_alone) = (watched_in(edit, restores).map(|(_, shape, ..)| shape), true);
        for (nth, (priority, shape, field, value)) in watched_in(edit, restores).enumerate() {
            if edit.ops.len() > FETCHED_OPS && nth % FETCHED_OPS == 0 {
                self.fetch(&SmallVec::<[_; FETCHED_OPS]>::from_iter(ahead.by_ref().take(FETCHED_OPS)));
            }
            while own.next_if(|run| *run.end() < priority).is_some() {}
            let is_open = is_watched && own.peek().is_none_or(|run| !run.contains(&priority));
            let write = is_open.then(|| Write {
                place: (shape, field.clone()),
                value: if rules > Rules::Level6 { value.clone() } else { value.or_empty(field) }.shown(),
                sure,
                later: Vec::new(),
            });
            is_alone &= self.replace(shape, field, priority, write, rules);
        }
        self.shorten_listings();
        is_alone
    }

    /// Brings some shapes' writes into the cache, one step for all at a time.
    fn fetch(&self, shapes: &[Id]) {
        let shelves =
            SmallVec::<[_; FETCHED_OPS]>::from_iter(shapes.iter().filter_map(|it| self.shapes.get(it)));
        std::hint::black_box(shelves.into_iter().fold(0, |sum, shelf| sum ^ shelf.touch()));
    }

    /// Takes in a write that is not to be watched.
    pub fn supersede(&mut self, shape: Id, field: &Field, new: Priority, rules: Rules) {
        self.replace(shape, field, new, None, rules);
    }

    /// Ends its person's earlier write of an attribute. The new one takes that place, unless they have a later one there already.
    /// Returns whether it is sure that nobody else has one.
    fn replace(
        &mut self,
        shape: Id,
        field: &Field,
        new: Priority,
        mut write: Option<Write>,
        rules: Rules,
    ) -> bool {
        let (mut earlier, mut there) = (SmallVec::<[_; 1]>::new(), self.shapes.get_mut(&shape));
        let mut is_alone = true;
        if let Some(shelf) = &mut there {
            let own = new.writer_number();
            let writers = if rules < Rules::Level8 { own..=own } else { writers_like(new.writer()) };
            for (other, _) in shelf.by(writers).filter(|it| it.1.place.1 == *field) {
                earlier.extend((other < new).then_some(other));
                write.take_if(|_| other > new);
            }
            is_alone = shelf.count_of(field) == Some(earlier.len());
            if rules < Rules::Level8 {
                shelf.note_later(field, new);
                self.has_later = true;
            }
        }
        if let Some(write) = write {
            let listing = Listing::of(&mut self.edits, new, self.ruling);
            // A step of a drag takes the last one's room.
            if let (Some(shelf), &[old]) = (there, &earlier[..])
                && listing.append(new, shape)
            {
                self.echoed.extend(shelf.alike(&write).any(|it| it != old).then_some(shape));
                self.size_bytes += write.size_bytes();
                let replaced = shelf.swap(old, new, write).expect("it was just found");
                self.unlist(old, &replaced);
                return is_alone;
            }
            self.insert(new, write);
        }
        earlier.into_iter().for_each(|earlier| drop(self.remove_from(shape, earlier)));
        is_alone
    }

    pub fn insert(&mut self, priority: Priority, write: Write) {
        let shape = write.place.0;
        if !Listing::of(&mut self.edits, priority, self.ruling).append(priority, shape) {
            self.remove(priority);
            let Listing { parts, open, .. } = Listing::of(&mut self.edits, priority, self.ruling);
            match parts.binary_search_by_key(&priority.part(), |it| it.0) {
                Ok(index) => parts[index].1 = shape,
                Err(index) => parts.insert(index, (priority.part(), shape)),
            }
            *open += 1;
        }
        self.len += 1;
        self.has_later |= !write.later.is_empty();
        self.size_bytes += write.size_bytes();
        let shelf = self.shapes.entry(shape).or_default();
        self.echoed.extend(shelf.alike(&write).next().map(|_| shape));
        shelf.insert(priority, write);
    }

    pub fn remove(&mut self, priority: Priority) -> Option<Write> {
        self.remove_from(self.get(priority)?.place.0, priority)
    }

    fn remove_from(&mut self, shape: Id, priority: Priority) -> Option<Write> {
        let there = self.shapes.get_mut(&shape)?;
        let write = there.remove(priority)?;
        if there.is_empty() {
            self.shapes.remove(&shape);
            self.echoed.remove(&shape);
        }
        self.len -= 1;
        self.unlist(priority, &write);
        Some(write)
    }

    fn unlist(&mut self, at: Priority, write: &Write) {
        let edit = at.with_part(0);
        let listing = self.edits.get_mut(&edit).expect("an open write is listed");
        self.size_bytes -= write.size_bytes();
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
            let is_open = |&(part, shape): &(u32, Id)| {
                self.shapes.get(&shape).is_some_and(|it| it.get(edit.with_part(part)).is_some())
            };
            listing.parts = listing.parts.iter().copied().filter(is_open).collect();
        }
    }

    /// Drops the *echoes* that an edit displaces: the earlier writes with the attribute and value of one that it names, or that is its
    /// own writer's and it replaces. Only those count whose cuts its author `had`.
    pub fn take_echoes(&mut self, edit: &Edit, had: u64, counts: impl Fn(&RangeInclusive<Priority>) -> bool) {
        if self.echoed.is_empty() {
            return;
        }
        let (writer, here) = (edit.writer.get(), edit.priority());
        let named = edit.named().filter(counts).flat_map(|run| self.listed(run));
        let named =
            named.filter(|it| self.echoed.contains(&it.1)).filter_map(|(at, _)| Some((at, self.get(at)?)));
        let own =
            writes_in(edit).filter(|it| self.echoed.contains(&it.1)).flat_map(|(_, shape, field, _)| {
                self.by(shape, writer..=writer).filter(move |(at, it)| *at < here && it.place.1 == *field)
            });
        let beneath = named
            .chain(own)
            .flat_map(|(at, write)| self.shapes[&write.place.0].alike(write).filter(move |&it| it < at));
        let echoes = Vec::from_iter(beneath.filter(|&it| self.ruling_of(it) <= had));
        echoes.into_iter().for_each(|echo| drop(self.remove(echo)));
    }

    /// The first ruling with which a copy must have had one of them. As a rule, that has cut it.
    fn ruling_of(&self, write: Priority) -> u64 {
        if self.forkers.contains(&write.writer()) { u64::MAX } else { self.edits[&write.with_part(0)].ruling }
    }

    /// Notes for good that no ruling vouches for those that the forkers have now.
    pub fn end_step(&mut self) {
        let forkers = std::mem::take(&mut self.forkers);
        let listings = self.edits.iter_mut().take_while(|_| !forkers.is_empty());
        listings.filter(|it| forkers.contains(&it.0.writer())).for_each(|it| it.1.ruling = u64::MAX);
    }

    /// Call it for the first cut of level 8. Nothing says which of the earlier rulings have cut those that are there.
    pub fn begin_rulings(&mut self) {
        self.edits.values_mut().for_each(|it| it.ruling = self.ruling.saturating_sub(1));
    }

    /// The ruling that has cut each edit, in their order.
    pub fn rulings(&self) -> impl Iterator<Item = u64> {
        self.edits.values().map(|it| it.ruling)
    }

    pub fn take_rulings(&mut self, rulings: Vec<u64>) {
        self.edits.values_mut().zip(rulings).for_each(|(listing, ruling)| listing.ruling = ruling);
    }

    /// Drops the writes in a run, and returns where they were.
    pub fn take_name(&mut self, run: RangeInclusive<Priority>) -> SmallVec<[(Priority, Place); 4]> {
        let named = SmallVec::<[_; 4]>::from_iter(self.listed(run));
        named.into_iter().filter_map(|(at, shape)| Some((at, self.remove_from(shape, at)?.place))).collect()
    }

    /// Drops the oldest, until the rest take about so much memory.
    pub fn keep_newest(&mut self, most_bytes: usize) {
        let mut bytes = self.size_bytes;
        let over = self.iter().take_while(|(_, write)| {
            let is_over = bytes > most_bytes;
            bytes -= write.size_bytes();
            is_over
        });
        if let Some((last, _)) = over.last() {
            self.take_name(Priority::default()..=last);
        }
        self.shorten_listings();
    }

    /// Frees what only cuts before level 8 need.
    pub fn forget_later_writes(&mut self) {
        if std::mem::take(&mut self.has_later) {
            self.shapes.values_mut().flat_map(Shelf::writes_mut).for_each(|it| it.1.later = Vec::new());
        }
    }

    /// The shapes that have any.
    pub fn shapes(&self) -> impl Iterator<Item = Id> {
        self.shapes.keys().copied()
    }

    /// Those of one shape.
    pub fn on(&self, shape: Id) -> impl Iterator<Item = (Priority, &Write)> {
        self.by(shape, 0..=u64::MAX)
    }

    /// Those of them that are by some writers.
    pub fn by(&self, shape: Id, writers: RangeInclusive<u64>) -> impl Iterator<Item = (Priority, &Write)> {
        self.shapes.get(&shape).map(|it| it.by(writers)).into_iter().flatten()
    }

    /// Adds those of a shape that [have fallen](Shelf::pick).
    pub fn pick(&self, shape: Id, has_fallen: impl FnMut(&Write) -> bool, picked: &mut Vec<Priority>) {
        if let Some(shelf) = self.shapes.get(&shape) {
            shelf.pick(has_fallen, picked);
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, priority: Priority) -> Option<&Write> {
        self.within(priority..=priority).next().map(|(_, write)| write)
    }

    /// All of them, in no order.
    pub fn unlisted(&self) -> impl Iterator<Item = &Write> {
        self.shapes.values().flat_map(Shelf::writes)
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
        self.listed(run)
            .filter_map(|(priority, shape)| Some((priority, self.shapes.get(&shape)?.get(priority)?)))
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
