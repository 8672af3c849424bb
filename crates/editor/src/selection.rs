//! The selected shapes, in the order that they were picked.

use loft_layout::{Id, Layout, ShapeView, Sight};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::figure::{SYSTEM, text};

/// A query goes in an address, where each byte may take three.
const MOST_QUERY_BYTES: usize = 4_000;

/// What picking shapes does to the selection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    #[default]
    Replace,
    Add,
    Toggle,
}

/// What stands for the selection as it once was, and how many shapes that had.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Marked {
    pub mark: u32,
    shapes: usize,
}

#[derive(Default)]
pub struct Selection {
    /// Each shape's slot as of the last [`revalidate`](Self::revalidate), and its identity.
    shapes: Vec<(u32, Id)>,
    slots: FxHashSet<u32>,
    /// Counts changes.
    pub version: u64,
    /// The last mark, and the shapes that it had then.
    marked: (u32, Vec<Id>),
    /// What had been seen at the last mark.
    pub seen_at_mark: Option<Sight>,
}

impl Selection {
    /// A short query for just these shapes, if they are few or are a whole system.
    pub fn query(&self, layout: &Layout) -> Option<String> {
        let shapes = self.shapes(layout);
        let ids = Vec::from_iter(shapes.iter().map(|it| loft_query::quoted(&it.name()).to_string()));
        let system = format!("{SYSTEM} = {}", loft_query::quoted(text(*shapes.first()?, SYSTEM)));
        let is_exact = |query: loft_query::Query| {
            FxHashSet::from_iter(query.shapes(layout).map(|it| it.slot())) == self.slots
        };
        let mut queries = [format!("id in ({})", ids.join(",")), system].into_iter();
        queries.find(|it| it.len() <= MOST_QUERY_BYTES && it.parse().is_ok_and(is_exact))
    }

    pub fn pick<'a>(&mut self, mode: Mode, shapes: impl IntoIterator<Item = ShapeView<'a>>) {
        self.version += 1;
        if mode == Mode::Replace {
            self.shapes.clear();
            self.slots.clear();
        }
        for shape in shapes.into_iter().filter(|it| it.kind() != loft_piping::spec::ROW_KIND) {
            if mode == Mode::Toggle && self.slots.remove(&shape.slot()) {
                self.shapes.retain(|&(slot, _)| slot != shape.slot());
            } else if self.slots.insert(shape.slot()) {
                self.shapes.push((shape.slot(), shape.id()));
            }
        }
    }

    /// Drops the shapes that are gone, and finds those that have changed slots.
    pub fn revalidate(&mut self, layout: &Layout) {
        let in_place = |&(slot, id): &(u32, Id)| layout.shape_at(slot).is_some_and(|shape| shape.id() == id);
        if !self.shapes.iter().all(in_place) {
            let shapes = std::mem::take(&mut self.shapes);
            self.pick(Mode::Replace, shapes.into_iter().filter_map(|(_, id)| layout.shape_with(id)));
        }
    }

    /// Notes its shapes for a command that comes later, when others may be selected. It replaces the last mark.
    pub fn mark(&mut self, layout: &Layout) -> Marked {
        self.seen_at_mark = Some(layout.sight());
        self.marked = (self.marked.0 + 1, self.shapes.iter().map(|&(_, id)| id).collect());
        Marked { mark: self.marked.0, shapes: self.len() }
    }

    pub fn marked<'a>(&self, layout: &'a Layout, mark: u32) -> Vec<ShapeView<'a>> {
        let (last, shapes) = &self.marked;
        shapes.iter().filter(|_| *last == mark).filter_map(|&id| layout.shape_with(id)).collect()
    }

    pub fn len(&self) -> usize {
        self.shapes.len()
    }

    pub fn contains(&self, slot: u32) -> bool {
        self.slots.contains(&slot)
    }

    pub fn slots(&self) -> impl Iterator<Item = u32> + '_ {
        self.shapes.iter().map(|&(slot, _)| slot)
    }

    pub fn shapes<'a>(&self, layout: &'a Layout) -> Vec<ShapeView<'a>> {
        self.slots().filter_map(|slot| layout.shape_at(slot)).collect()
    }

    /// The selected shape, if there is just one.
    pub fn only<'a>(&self, layout: &'a Layout) -> Option<ShapeView<'a>> {
        self.slots().next().filter(|_| self.len() == 1).and_then(|slot| layout.shape_at(slot))
    }
}
