//! Attributes and their wishes: one write each, and rarely a keep.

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
        for index in 0..count {
            let attr = first.nth(index);
            self.store_keep(attr, None);
            self.wish_bytes -= WRITE_BYTES + self.text_bytes(self.is_text(attr), self.written(attr).0);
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
        let before = self.graph.attributes.wish(attr);
        if self.is_text(attr) {
            self.count_replaced_text(self.written(attr).0, value);
        }
        self.graph.attributes.store_write(attr, (value, priority));
        self.after_wish(attr, before);
    }

    /// Replaces or clears the attribute's keep.
    pub fn set_keep(&mut self, attr: Attr, keep: Option<Keep>) {
        let before = self.graph.attributes.wish(attr);
        self.store_keep(attr, keep);
        self.after_wish(attr, before);
    }

    pub(crate) fn store_keep(&mut self, attr: Attr, keep: Option<Keep>) {
        if self.is_text(attr) {
            let [old, new] = [self.keep(attr), keep].map(|keep| keep.map_or(0, |keep| keep.value));
            self.count_replaced_text(old, new);
        }
        self.graph.attributes.store_keep(attr, keep);
    }

    /// About what it takes to store every write, with the texts of writes and keeps in full.
    pub fn wish_bytes(&self) -> usize {
        self.wish_bytes
    }

    fn count_replaced_text(&mut self, old: i64, new: i64) {
        self.wish_bytes = self.wish_bytes + self.text_bytes(true, new) - self.text_bytes(true, old);
    }

    #[inline]
    fn text_bytes(&self, is_text: bool, raw: i64) -> usize {
        if is_text { self.texts.get(raw).map_or(0, str::len) } else { 0 }
    }

    fn after_wish(&mut self, attr: Attr, before: (Rank, i64)) {
        let after = self.graph.attributes.wish(attr);
        match self.node_of(attr) {
            None if after.1 != before.1 => self.after_passive_change(attr, before.1),
            Some(node) if after != before => self.plan_wish(node, before.0, after.0),
            _ => {}
        }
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
