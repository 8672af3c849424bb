//! One shape's writes. It may have one from each of thousands of runs, and then no edit or cut looks at them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use loft_layout::{Field, Priority, Value, WrittenBy};
use smallvec::SmallVec;

use super::open::{HIGHEST, Write};

/// So many are searched one by one.
const MOST_FEW: usize = 8;

#[derive(Clone, Default)]
pub(super) struct Shelf {
    few: SmallVec<[(Priority, Write); 1]>,
    crowd: Option<Box<Crowd>>,
}

/// Those that there was no room for among the few.
#[derive(Clone, Default)]
struct Crowd {
    by_writer: BTreeMap<(u64, Priority), Write>,
    by_value: BTreeMap<(Field, Value), BTreeSet<Priority>>,
}

fn value_of(write: &Write) -> (Field, Value) {
    (write.place.1.clone(), write.value.clone())
}

/// Tests count the writes that are looked at.
fn looked_at<T>(write: T) -> T {
    #[cfg(test)]
    LOOKS.set(LOOKS.get() + 1);
    write
}

#[cfg(test)]
thread_local!(pub(super) static LOOKS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

impl Shelf {
    pub fn is_empty(&self) -> bool {
        self.few.is_empty() && self.crowd.is_none()
    }

    fn among_few(&self, at: Priority) -> Option<usize> {
        self.few.iter().position(|it| looked_at(it).0 == at)
    }

    pub fn get(&self, at: Priority) -> Option<&Write> {
        let crowded = || self.crowd.as_ref()?.by_writer.get(&(at.writer_number(), at));
        self.among_few(at).map(|index| &self.few[index].1).or_else(crowded)
    }

    pub fn insert(&mut self, at: Priority, write: Write) {
        if self.few.len() < MOST_FEW {
            return self.few.push((at, write));
        }
        let crowd = self.crowd.get_or_insert_default();
        crowd.by_value.entry(value_of(&write)).or_default().insert(at);
        crowd.by_writer.insert((at.writer_number(), at), write);
    }

    pub fn remove(&mut self, at: Priority) -> Option<Write> {
        if let Some(index) = self.among_few(at) {
            return Some(self.few.remove(index).1);
        }
        let crowd = self.crowd.as_mut()?;
        let write = crowd.by_writer.remove(&(at.writer_number(), at))?;
        let value = value_of(&write);
        let emptied = |_: &_, alike: &mut BTreeSet<_>| alike.remove(&at) && alike.is_empty();
        crowd.by_value.extract_if(&value..=&value, emptied).for_each(drop);
        self.crowd.take_if(|it| it.by_writer.is_empty());
        Some(write)
    }

    /// Those of some writers, by their numbers.
    pub fn by(&self, writers: RangeInclusive<u64>) -> impl Iterator<Item = (Priority, &Write)> {
        let keys = (*writers.start(), Priority::default())..=(*writers.end(), HIGHEST);
        let crowded = self.crowd.iter().flat_map(move |it| it.by_writer.range(keys.clone()));
        let few = self.few.iter().filter(move |it| writers.contains(&it.0.writer_number()));
        few.map(|it| (it.0, &it.1)).chain(crowded.map(|(key, write)| (key.1, write))).map(looked_at)
    }

    /// How many are of an attribute, unless that would take a look through a crowd.
    pub fn count_of(&self, field: &Field) -> Option<usize> {
        self.crowd.is_none().then(|| self.few.iter().filter(|it| it.1.place.1 == *field).count())
    }

    /// Those with a write's attribute and value.
    pub fn alike(&self, write: &Write) -> impl Iterator<Item = Priority> {
        let few = self.few.iter().filter(|(_, it)| it.place.1 == write.place.1 && it.value == write.value);
        let crowded = self.crowd.iter().filter_map(|it| it.by_value.get(&value_of(write))).flatten();
        few.map(|it| it.0).chain(crowded.copied()).map(looked_at)
    }

    /// Puts one in the place of another, which it returns.
    pub fn swap(&mut self, old: Priority, new: Priority, write: Write) -> Option<Write> {
        let Some(index) = self.among_few(old) else {
            self.insert(new, write);
            return self.remove(old);
        };
        Some(std::mem::replace(&mut self.few[index], (new, write)).1)
    }

    /// Reads the few, to bring them into the cache.
    pub fn touch(&self) -> usize {
        self.few.iter().fold(0, |sum, (at, write)| sum ^ at.part() as usize ^ write.later.len())
    }

    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        self.few.iter().map(|it| &it.1).chain(self.crowd.iter().flat_map(|it| it.by_writer.values()))
    }

    /// The same, with their priorities. Their attributes and values must stay.
    pub fn writes_mut(&mut self) -> impl Iterator<Item = (Priority, &mut Write)> {
        let crowded = self.crowd.iter_mut().flat_map(|it| &mut it.by_writer).map(|(key, it)| (key.1, it));
        self.few.iter_mut().map(|it| (it.0, &mut it.1)).chain(crowded).map(looked_at)
    }

    /// Tells other writers' earlier writes of an attribute of a [later](Write::later) one.
    pub fn note_later(&mut self, field: &Field, new: Priority) {
        for (at, Write { place, later, .. }) in self.writes_mut().filter(|it| it.0 < new) {
            let is_first = || later.iter().chain([&at]).all(|it| it.writer() != new.writer());
            later.extend((place.1 == *field && is_first()).then_some(new));
        }
    }

    /// Those that `has_fallen` picks. It may be asked just once for several that give an attribute the same value.
    pub fn pick(&self, mut has_fallen: impl FnMut(&Write) -> bool, picked: &mut Vec<Priority>) {
        picked.extend(self.few.iter().filter(|it| has_fallen(looked_at(&it.1))).map(|it| it.0));
        for alike in self.crowd.iter().flat_map(|it| it.by_value.values()) {
            if alike.first().and_then(|&at| self.get(at)).is_some_and(&mut has_fallen) {
                picked.extend(alike);
            }
        }
    }
}
