//! The end of the log, kept in memory so that most gaps are filled without a disk read.
//!
//! It has every accepted item after `base`. Only items that are on disk are dropped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use loft_wire::Vector;

use crate::item::{BySource, Item, Source};

#[derive(Default)]
pub(crate) struct Recent {
    base: Vector,
    items: VecDeque<Arc<Item>>,
    /// Each item's number, and its place in the log's order, counting those dropped.
    places: BTreeMap<Source, VecDeque<(u64, usize)>>,
    dropped: usize,
    size_bytes: usize,
}

impl Recent {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn push(&mut self, item: Arc<Item>) {
        self.places
            .entry(item.source())
            .or_default()
            .push_back((item.seq(), self.dropped + self.items.len()));
        self.size_bytes += item.size_bytes();
        self.items.push_back(item);
    }

    pub fn find(&self, source: Source, seq: u64) -> Option<&Arc<Item>> {
        let places = self.places.get(&source)?;
        self.items.get(places[places.binary_search_by_key(&seq, |it| it.0).ok()?].1 - self.dropped)
    }

    /// Notes that the items up to `vector` may never have passed through.
    pub fn skip(&mut self, vector: &Vector) {
        self.base.join(vector);
    }

    pub fn shrink(&mut self, limit_bytes: usize, held: &Vector) {
        while self.size_bytes > limit_bytes
            && let Some(item) = self.items.pop_front_if(|item| item.is_in(held))
        {
            let places = self.places.get_mut(&item.source()).expect("every item has a place");
            places.pop_front();
            if places.is_empty() {
                self.places.remove(&item.source());
            }
            self.base.raise(item.source(), item.seq());
            self.size_bytes -= item.size_bytes();
            self.dropped += 1;
        }
    }

    /// The first wanted items in `upto` and not in `after`, in log order. `None` if some have been dropped.
    pub fn read(
        &self,
        after: &Vector,
        upto: &Vector,
        window_bytes: usize,
        is_wanted: impl Fn(&Item) -> bool,
    ) -> Option<Vec<Arc<Item>>> {
        if !after.covers_both(upto, &self.base) {
            return None;
        }
        let mut places = Vec::new();
        for (source, last) in upto.beyond(after).entries() {
            let Some(all) = self.places.get(&source) else { continue };
            let [start, end] =
                [after.at(source), last].map(|bound| all.partition_point(|&(seq, _)| seq <= bound));
            places.extend(all.range(start..end).map(|(_, place)| place - self.dropped));
        }
        places.sort_unstable();
        let mut size_bytes = 0;
        let items =
            places.into_iter().map(|place| &self.items[place]).filter(|item| is_wanted(item)).take_while(
                |item| {
                    let has_room = size_bytes <= window_bytes;
                    size_bytes += item.size_bytes();
                    has_room
                },
            );
        Some(items.cloned().collect())
    }
}
