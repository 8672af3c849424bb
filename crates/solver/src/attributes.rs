//! Attributes and their wishes: one write each, and rarely a keep.

use crate::cells::Attributes;
use crate::{Priority, Rank, Solver};

const WRITE_BYTES: usize = 8;

/// The handle of an attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Attr(pub(crate) u32);

impl Attr {
    /// The attribute `index` places after this one, in a run that was added together.
    pub fn nth(self, index: usize) -> Self {
        Self(self.0 + index as u32)
    }

    /// A small number, unique among the attributes that exist now.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The wish left by a removal, that the attribute which it freed stays where it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keep {
    /// Its strength.
    pub rank: Rank,
    /// The raw value to stay at.
    pub value: i64,
}

impl Solver {
    /// Adds a run of attributes, each given as (raw value, whether it is text), and returns the first.
    ///
    /// They are written at consecutive parts from `priority` up. `owner` is the caller's to choose.
    #[inline]
    pub fn add_attributes(&mut self, owner: u32, priority: Priority, values: &[(i64, bool)]) -> Attr {
        self.changed += values.len();
        self.wish_bytes +=
            values.iter().map(|&(raw, text)| WRITE_BYTES + self.text_bytes(text, raw)).sum::<usize>();
        self.bodies.log.owner(owner);
        self.graph.attributes.add(owner, priority, values)
    }

    /// Removes a run of attributes that no constraint names.
    pub fn remove_attributes(&mut self, first: Attr, count: usize) {
        for attr in (0..count).map(|index| first.nth(index)) {
            self.uncount_texts(attr);
            self.wish_bytes -= WRITE_BYTES;
            self.node_of(attr).into_iter().for_each(|node| self.remove_node(node));
        }
        self.bodies.log.owner(self.owner(first));
        self.graph.attributes.remove(first, count);
    }

    /// The owner given when the attribute was added.
    #[inline]
    pub fn owner(&self, attr: Attr) -> u32 {
        self.graph.attributes.owner(attr)
    }

    /// Whether the attribute holds text.
    #[inline]
    pub fn is_text(&self, attr: Attr) -> bool {
        self.graph.attributes.is_text(attr)
    }

    /// The attribute's write: its raw value and priority.
    #[inline]
    pub fn written(&self, attr: Attr) -> (i64, Priority) {
        self.graph.attributes.written(attr)
    }

    /// The attribute's keep.
    pub fn keep(&self, attr: Attr) -> Option<Keep> {
        self.graph.attributes.keep(attr)
    }

    /// Replaces the attribute's write, even with a weaker one.
    pub fn write(&mut self, attr: Attr, value: i64, priority: Priority) {
        self.change_wish(attr, |attributes| attributes.store_write(attr, (value, priority)));
    }

    /// Replaces or clears the attribute's keep.
    pub fn set_keep(&mut self, attr: Attr, keep: Option<Keep>) {
        self.change_wish(attr, |attributes| attributes.store_keep(attr, keep));
    }

    #[inline]
    fn change_wish(&mut self, attr: Attr, change: impl FnOnce(&mut Attributes)) {
        let before = self.graph.attributes.wish(attr);
        self.uncount_texts(attr);
        change(&mut self.graph.attributes);
        let after = self.graph.attributes.wish(attr);
        match self.node_of(attr) {
            None if after.1 != before.1 => self.after_passive_change(attr, before.1),
            Some(node) if after != before => self.plan_wish(node, before.0, after.0),
            _ => {}
        }
        self.count_texts(attr);
    }

    /// The attribute's raw value as of the last solve, in constant time.
    #[inline]
    pub fn value(&self, attr: Attr) -> i64 {
        self.bodies.value_of(&self.graph, attr)
    }

    /// Frees unused strings once enough have been added to pay for looking at every attribute.
    pub(crate) fn sweep_texts(&mut self) {
        let count = self.graph.attributes.slots() as usize;
        if self.texts.added_since_sweep() > count / 32 + 16 {
            let mut texts = std::mem::take(&mut self.texts);
            texts.sweep((0..count as u32).map(Attr).filter(|&attr| self.is_text(attr)).flat_map(|attr| {
                [self.written(attr).0, self.value(attr), self.keep(attr).map_or(0, |keep| keep.value)]
            }));
            self.texts = texts;
        }
    }
}
