//! An ordered map for what edits make. The thousands of one edit lie in one list, so each takes a push or a search to add or find.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use smallvec::SmallVec;

use crate::{Id, Priority};

/// A value for each of some identities.
#[derive(Clone, Debug)]
pub struct ByEdit<T> {
    edits: BTreeMap<Priority, Parts<T>>,
    len: usize,
}

/// In order, and at most half of them empty.
#[derive(Clone, Debug)]
struct Parts<T> {
    all: SmallVec<[(u32, Option<T>); 1]>,
    held: usize,
}

impl<T> Default for ByEdit<T> {
    fn default() -> Self {
        Self { edits: BTreeMap::new(), len: 0 }
    }
}

impl<T> Parts<T> {
    /// The places of those in a run of identities.
    fn within(&self, edit: Priority, run: &RangeInclusive<Id>) -> std::ops::Range<usize> {
        let first = self.all.partition_point(|it| edit.with_part(it.0) < *run.start());
        let mut ends = (first..self.all.len()).take(2).map(|at| (at, edit.with_part(self.all[at].0)));
        let near = ends.find(|it| it.1 > *run.end()).map(|it| it.0);
        first..near.unwrap_or_else(|| self.all.partition_point(|it| edit.with_part(it.0) <= *run.end()))
    }
}

impl<T> ByEdit<T> {
    /// How many it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds or replaces some of one edit's. That is quickest if they are in order.
    pub fn extend(&mut self, edit: Priority, values: impl Iterator<Item = (Id, T)>) {
        let mut values = values.peekable();
        if values.peek().is_none() {
            return;
        }
        let parts = self.edits.entry(edit).or_insert_with(|| Parts { all: SmallVec::new(), held: 0 });
        self.len -= parts.held;
        for (id, value) in values {
            debug_assert_eq!(id.with_part(0), edit);
            if parts.all.last().is_none_or(|last| last.0 < id.part()) {
                parts.all.push((id.part(), Some(value)));
            } else {
                match parts.all.binary_search_by_key(&id.part(), |it| it.0) {
                    Ok(at) => parts.held -= usize::from(parts.all[at].1.replace(value).is_some()),
                    Err(at) => parts.all.insert(at, (id.part(), Some(value))),
                }
            }
            parts.held += 1;
        }
        self.len += parts.held;
    }

    /// That of an identity.
    pub fn get(&self, id: Id) -> Option<&T> {
        let parts = &self.edits.get(&id.with_part(0))?.all;
        parts[parts.binary_search_by_key(&id.part(), |it| it.0).ok()?].1.as_ref()
    }

    /// Whether an identity has one.
    pub fn contains(&self, id: Id) -> bool {
        self.get(id).is_some()
    }

    /// All, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Id, &T)> {
        let all = self.edits.iter().flat_map(|(edit, parts)| parts.all.iter().map(move |it| (edit, it)));
        all.filter_map(|(edit, (part, value))| Some((edit.with_part(*part), value.as_ref()?)))
    }

    /// The identities below one, from the highest down.
    pub fn below(&self, end: Id) -> impl Iterator<Item = Id> {
        self.edits.range(..end).rev().flat_map(move |(edit, Parts { all, .. })| {
            let held = all[..all.partition_point(|it| edit.with_part(it.0) < end)].iter().rev();
            held.filter(|it| it.1.is_some()).map(|it| edit.with_part(it.0))
        })
    }

    /// Removes that of an identity, and returns whether it had one.
    pub fn remove(&mut self, id: Id) -> bool {
        self.remove_if(id..=id, |_, _| true) > 0
    }

    /// Keeps those that pass a test, which is given them in order.
    pub fn retain(&mut self, mut stays: impl FnMut(Id, &T) -> bool) {
        if let Some((last, _)) = self.edits.last_key_value() {
            self.remove_if(Id::default()..=last.with_part(Priority::MAX_PART), |id, it| !stays(id, it));
        }
    }

    /// Removes those in a run that pass a test, and returns how many.
    pub fn remove_if(&mut self, run: RangeInclusive<Id>, mut goes: impl FnMut(Id, &T) -> bool) -> usize {
        let (before, mut emptied) = (self.len, SmallVec::<[_; 1]>::new());
        for (&edit, parts) in self.edits.range_mut(run.start().with_part(0)..=*run.end()) {
            for at in parts.within(edit, &run) {
                let (part, value) = &mut parts.all[at];
                if value.take_if(|it| goes(edit.with_part(*part), it)).is_some() {
                    (parts.held, self.len) = (parts.held - 1, self.len - 1);
                }
            }
            if parts.held == 0 {
                emptied.push(edit);
            } else if 2 * parts.held < parts.all.len() {
                parts.all.retain(|it| it.1.is_some());
                parts.all.shrink_to_fit();
            }
        }
        emptied.into_iter().for_each(|edit| drop(self.edits.remove(&edit)));
        before - self.len
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_does_as_an_ordered_map_does() {
        let (mut map, mut plain) = (ByEdit::default(), BTreeMap::new());
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for step in 0..20_000u32 {
            let mut ids = [(); 2].map(|()| Id::new(random.random_range(1..5), 1, random.random_range(0..20)));
            ids.sort();
            let ([low, high], edit) = (ids, ids[0].with_part(0));
            match random.random_range(0..8) {
                0..3 => {
                    let new =
                        Vec::from_iter((0..4).map(|_| (edit.with_part(random.random_range(0..20)), step)));
                    map.extend(edit, new.iter().copied());
                    plain.extend(new);
                }
                3..6 => assert_eq!(map.remove(low), plain.remove(&low).is_some()),
                6 => {
                    let count = plain.extract_if(low..=high, |_, it| *it % 2 == step % 2).count();
                    assert_eq!(map.remove_if(low..=high, |_, it| *it % 2 == step % 2), count);
                }
                _ => {
                    map.retain(|id, _| id.part() != step % 20);
                    plain.retain(|id, _| id.part() != step % 20);
                }
            }
            assert!(map.iter().eq(plain.iter().map(|(&id, it)| (id, it))));
            assert!(map.below(high).eq(plain.range(..high).rev().map(|it| *it.0)));
            assert_eq!((map.len(), map.get(high)), (plain.len(), plain.get(&high)));
        }
    }
}
