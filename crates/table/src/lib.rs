//! A map with many rows, of which few are in use, such as one for every writer that there has been.
//!
//! The rows that were changed lately are in a hash map. All others are in a sorted list with no room to spare, which clones share.

use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The recent rows join the list once they are this many, and a sixteenth as many as it has.
const RECENT_ROWS: usize = 16_384;

/// It is stored as a plain map, in order.
#[derive(Clone, Debug)]
pub struct Table<K, V> {
    list: Arc<Vec<(K, V)>>,
    /// These stand in for the list's.
    recent: FxHashMap<K, V>,
    len: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { list: Arc::default(), recent: FxHashMap::default(), len: 0 }
    }
}

impl<K: Copy + Ord + Hash, V: Copy> Table<K, V> {
    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// A key's value.
    #[inline]
    pub fn get(&self, key: K) -> Option<V> {
        self.recent.get(&key).copied().or_else(|| self.listed(key))
    }

    fn listed(&self, key: K) -> Option<V> {
        self.list.binary_search_by_key(&key, |row| row.0).ok().map(|at| self.list[at].1)
    }

    /// Its rows, in order.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        let mut recent = Vec::from_iter(self.recent.iter().map(|(&key, &value)| (key, value)));
        recent.sort_unstable_by_key(|row| row.0);
        let (mut list, mut recent) = (self.list.iter().copied().peekable(), recent.into_iter().peekable());
        let next = move || {
            let Some(&(key, _)) = recent.peek() else { return list.next() };
            list.next_if(|row| row.0 <= key).filter(|row| row.0 < key).or_else(|| recent.next())
        };
        std::iter::from_fn(next)
    }

    /// Changes a key's value, which is the default if it had none.
    #[inline]
    pub fn update<T>(&mut self, key: K, change: impl FnOnce(&mut V) -> T) -> T
    where
        V: Default + PartialEq,
    {
        if let Some(value) = self.recent.get_mut(&key) {
            return change(value);
        }
        let listed = self.listed(key);
        let mut value = listed.unwrap_or_default();
        let outcome = change(&mut value);
        if listed != Some(value) {
            self.insert(key, value);
        }
        outcome
    }

    /// Gives a key a value.
    pub fn insert(&mut self, key: K, value: V) {
        if self.recent.insert(key, value).is_some() {
            return;
        }
        self.len += usize::from(self.listed(key).is_none());
        if self.recent.len() >= RECENT_ROWS.max(self.list.len() / 16) {
            let mut rows = Vec::with_capacity(self.len);
            rows.extend(self.iter());
            *self = Self::of_sorted(rows);
        }
    }

    /// Takes some rows out, and returns them.
    pub fn extract(&mut self, goes: impl Fn(K, V) -> bool) -> Vec<(K, V)> {
        if !self.list.is_empty() {
            let (gone, kept) = self.iter().partition(|&(key, value)| goes(key, value));
            *self = Self::of_sorted(kept);
            return gone;
        }
        let gone = Vec::from_iter(self.recent.extract_if(|&key, &mut value| goes(key, value)));
        self.len -= gone.len();
        gone
    }

    fn of_sorted(mut rows: Vec<(K, V)>) -> Self {
        let len = rows.len();
        if len < RECENT_ROWS {
            return Self { recent: rows.into_iter().collect(), len, ..Self::default() };
        }
        rows.shrink_to_fit();
        Self { list: Arc::new(rows), len, ..Self::default() }
    }
}

/// Of the rows with one key, the last counts.
impl<K: Copy + Ord + Hash, V: Copy> From<Vec<(K, V)>> for Table<K, V> {
    fn from(mut rows: Vec<(K, V)>) -> Self {
        if !rows.is_sorted_by(|one, next| one.0 < next.0) {
            rows.reverse();
            rows.sort_by_key(|row| row.0);
            rows.dedup_by_key(|row| row.0);
        }
        Self::of_sorted(rows)
    }
}

impl<K: Copy + Ord + Hash, V: Copy> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        Vec::from_iter(rows).into()
    }
}

impl<K: Copy + Ord + Hash, V: Copy + PartialEq> PartialEq for Table<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Copy + Ord + Hash, V: Copy + Eq> Eq for Table<K, V> {}

impl<K: Copy + Ord + Hash + Serialize, V: Copy + Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(&key, &value))?;
        map.end()
    }
}

/// For formats in which a map is a list of pairs.
impl<'de, K: Copy + Ord + Hash + Deserialize<'de>, V: Copy + Deserialize<'de>> Deserialize<'de>
    for Table<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_holds_what_a_plain_map_does_and_is_stored_as_one() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut plain) = (Table::<u32, u8>::default(), BTreeMap::new());
        for round in 0..24 {
            let (clone, before) = (table.clone(), plain.clone());
            for _ in 0..10_000 {
                let (key, value) = (random.random_range(0..60_000), random.random_range(0..4));
                assert_eq!(table.get(key), plain.get(&key).copied());
                let old = plain.insert(key, value).unwrap_or_default();
                match random.random() {
                    true => table.insert(key, value),
                    false => assert_eq!(table.update(key, |it| std::mem::replace(it, value)), old),
                }
            }
            if round % 7 == 0 {
                let goes = |_, value| value <= round / 7;
                let gone = BTreeMap::from_iter(table.extract(goes));
                assert_eq!(gone, plain.extract_if(.., |&key, &mut value| goes(key, value)).collect());
            }
            let stored = postcard::to_stdvec(&plain).unwrap();
            assert!(postcard::to_stdvec(&table).unwrap() == stored && clone.iter().eq(before));
            assert!(postcard::from_bytes::<Table<_, _>>(&stored).unwrap() == table);
        }
        assert_eq!(Vec::from_iter(Table::from(vec![(2, 1), (1, 1), (2, 3)]).iter()), [(1, 1), (2, 3)]);
    }

    #[test]
    fn a_year_of_rows_has_little_room_to_spare_and_a_clone_shares_most() {
        let mut table = Table::default();
        for row in 1..=400_000_u64 {
            table.insert(row.wrapping_mul(0x9e37_79b9_7f4a_7c15), row);
            assert!(row < 200_000 || table.list.capacity() + table.recent.capacity() < table.len() * 23 / 20);
        }
        assert!(Arc::ptr_eq(&table.list, &table.clone().list) && table.list.len() > 375_000);
    }
}
