//! A map from some cells, which never rehashes, and in which neighbours lie together.

use crate::pile::Pile;
use crate::{Attr, places};

const PAGE_CELLS: u32 = u64::BITS;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Page<T> {
    /// A bit for each of its cells that has an item.
    has: u64,
    /// In order of cell.
    items: Vec<T>,
}

impl<T> Page<T> {
    /// The place of a cell's item, or else the one that it would have.
    #[inline]
    fn find(&self, cell: u32) -> Result<usize, usize> {
        let bit = 1 << (cell % PAGE_CELLS);
        let place = (self.has & (bit - 1)).count_ones() as usize;
        if self.has & bit != 0 { Ok(place) } else { Err(place) }
    }
}

/// Items for some attributes, which must be given by the handles of their [cells](Attr::is_cell). Any other has none.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct ByCell<T>(Pile<Page<T>>);

impl<T> Default for ByCell<T> {
    fn default() -> Self {
        Self(Pile::default())
    }
}

impl<T> ByCell<T> {
    /// The page of an attribute's item, and its place there.
    #[inline]
    fn find(&self, attr: Attr) -> Option<(u32, usize)> {
        let page = Some(attr.0 / PAGE_CELLS).filter(|&page| attr.is_cell() && page < self.0.len())?;
        Some((page, self.0[page].find(attr.0).ok()?))
    }

    /// An attribute's item.
    #[inline]
    pub fn get(&self, attr: Attr) -> Option<&T> {
        self.find(attr).map(|(page, place)| &self.0[page].items[place])
    }

    /// Gives a cell an item, in place of any that it had.
    pub fn insert(&mut self, attr: Attr, item: T) {
        let cell = attr.index() as u32;
        while self.0.len() <= cell / PAGE_CELLS {
            self.0.push(Page { has: 0, items: Vec::new() });
        }
        let page = &mut self.0[cell / PAGE_CELLS];
        match page.find(cell) {
            Ok(place) => page.items[place] = item,
            Err(place) => {
                if page.items.len() == page.items.capacity() {
                    page.items.reserve_exact(page.items.len().max(1));
                }
                page.items.insert(place, item);
                page.has |= 1 << (cell % PAGE_CELLS);
            }
        }
    }

    /// Takes away an attribute's item, if it has one.
    #[inline]
    pub fn remove(&mut self, attr: Attr) {
        let Some((page, place)) = self.find(attr) else { return };
        let page = &mut self.0[page];
        page.items.remove(place);
        page.has &= !(1 << (attr.0 % PAGE_CELLS));
        if page.has == 0 {
            page.items = Vec::new();
        }
    }

    /// The cells that have items, in order.
    pub fn cells(&self) -> impl Iterator<Item = Attr> {
        let pages = self.0.iter().zip((0..).step_by(PAGE_CELLS as usize));
        pages.flat_map(|(page, first)| places(page.has).map(move |place| Attr::of_cell(first + place as u32)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_a_map() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut items, mut map) = (ByCell::default(), BTreeMap::new());
        for step in 0..20_000 {
            let attr = Attr::of_cell(random.random_range(0..300) << (random.random_range(0..2) * 5));
            assert_eq!((items.get(attr), items.get(Attr(attr.0, 0))), (map.get(&attr), None));
            if random.random_ratio(step / 2_000 % 2 * 8 + 1, 10) {
                (_, _) = (items.remove(attr), map.remove(&attr));
            } else {
                (_, _) = (items.insert(attr, step), map.insert(attr, step));
            }
        }
        assert!(items.cells().eq(map.into_keys()));
    }
}
