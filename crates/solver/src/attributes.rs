//! Attributes and their wishes: one write each, and rarely a keep.

use crate::cells::Attributes;
use crate::{Column, Columns, NONE, Priority, Rank, Solver};

const WRITE_BYTES: usize = 8;

/// The handle of an attribute: its cell and `NONE`, or else its owner and its [column](crate::Columns).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Attr(pub(crate) u32, pub(crate) u32);

impl Attr {
    /// The handle with an [index](Self::index).
    #[inline]
    pub fn of_cell(cell: u32) -> Self {
        Self(cell, NONE)
    }

    /// Whether it is the handle of a cell. If not, no constraint or keep had named the attribute when it was taken.
    #[inline]
    pub fn is_cell(self) -> bool {
        self.1 == NONE
    }

    /// The attribute `index` places after this one, in a run that was added together.
    #[inline]
    pub fn nth(self, index: usize) -> Self {
        Self::of_cell(self.0 + index as u32)
    }

    /// For the handle of a [cell](Self::is_cell), a small number that is unique among those that exist now.
    #[inline]
    pub fn index(self) -> usize {
        assert!(self.is_cell(), "only a cell has an index");
        self.0 as usize
    }
}

/// The wish left by a removal, that the attribute which it freed stays where it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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
        values.iter().for_each(|&(raw, is_text)| self.count_write(is_text, raw, 1));
        self.bodies.log.owner(owner);
        self.store_attributes(owner, priority, values)
    }

    /// The same in a solver that is being opened, without looking at its texts, which the caller
    /// [counts](Self::count_stored_texts).
    #[inline]
    pub fn store_attributes(&mut self, owner: u32, priority: Priority, values: &[(i64, bool)]) -> Attr {
        self.count_added(values.len());
        self.graph.attributes.add(owner, priority, values)
    }

    /// Gives the write of such an attribute another priority. The value must be the one that it has.
    pub fn store_write(&mut self, attr: Attr, value: i64, priority: Priority) {
        self.graph.attributes.store_write(attr, (value, priority));
    }

    #[inline]
    fn count_added(&mut self, attributes: usize) {
        self.changed += attributes;
        self.wish_bytes += attributes * WRITE_BYTES;
    }

    /// Removes a run of attributes that no constraint names.
    pub fn remove_attributes(&mut self, first: Attr, count: usize) {
        for attr in (0..count).map(|index| first.nth(index)) {
            self.count_uses(self.uses(attr), -1);
            self.wish_bytes -= WRITE_BYTES;
            self.node_of(attr).into_iter().for_each(|node| self.remove_node(node));
        }
        self.bodies.log.owner(self.owner(first));
        self.graph.attributes.remove(first, count);
    }

    /// Gives an owner an attribute in a column that it lacks. `key` puts columns in order.
    pub fn add_in_column<K: Ord>(
        &mut self,
        owner: u32,
        column: Column,
        write: (i64, Priority),
        key: impl Fn(Column) -> K,
    ) -> Attr {
        self.bodies.log.owner(owner);
        self.count_write(column.is_text(), write.0, 1);
        self.count_added(1);
        self.graph.attributes.columns.add(
            (owner / u64::BITS, 1 << (owner % u64::BITS)),
            column,
            &[write],
            key,
        );
        Attr(owner, column.0)
    }

    /// Counts the length of stored texts. They must be from [`Texts::intern_all`](crate::Texts::intern_all).
    pub fn count_stored_texts(&mut self, bytes: usize) {
        self.wish_bytes += bytes;
    }

    /// Stores columns that were built apart, with the length of their texts. Their owner 0 becomes `first`, which starts a
    /// block after all that have columns.
    pub fn append_columns(&mut self, first: u32, columns: Columns, text_bytes: usize) {
        self.count_added(columns.count());
        self.count_stored_texts(text_bytes);
        self.graph.attributes.columns.append(first / u64::BITS, columns);
    }

    /// Whether there are handles for all the terms of one more constraint to move to cells.
    #[inline]
    pub fn has_room_for_cells(&self) -> bool {
        self.graph.attributes.has_room_for(crate::Relation::MAX_TERMS)
    }

    /// Removes such an attribute, which no constraint names.
    pub fn remove_from_column(&mut self, owner: u32, column: Column) {
        let attr = self.columns().handle(owner, column);
        if attr.is_cell() {
            self.remove_attributes(attr, 1);
        } else {
            self.wish_bytes -= WRITE_BYTES;
            self.count_write(column.is_text(), self.columns().value(owner, column), -1);
            self.bodies.log.owner(owner);
        }
        self.graph.attributes.columns.remove(owner, column);
    }

    /// The attributes that were added by column.
    #[inline]
    pub fn columns(&self) -> &Columns {
        &self.graph.attributes.columns
    }

    /// The column that an attribute was added in, unless it was added in a run.
    #[inline]
    pub fn column(&self, attr: Attr) -> Option<Column> {
        self.graph.attributes.column(attr)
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

    /// The raw value of its pin, or else of the stronger of its write and its keep.
    #[inline]
    pub fn wished(&self, attr: Attr) -> i64 {
        self.graph.attributes.wished(attr)
    }

    /// The attribute's keep.
    pub fn keep(&self, attr: Attr) -> Option<Keep> {
        self.graph.attributes.keep(attr)
    }

    /// Replaces the attribute's write, even with a weaker one.
    #[inline]
    pub fn write(&mut self, attr: Attr, value: i64, priority: Priority) {
        let attributes = &mut self.graph.attributes;
        if !(attr.is_cell() && attributes.is_plain(attr)) {
            return self.write_anyhow(attr, value, priority);
        }
        let Some(node) = attributes.node(attr) else {
            let before = attributes.wished(attr);
            attributes.store_write(attr, (value, priority));
            if attributes.wished(attr) != before {
                self.after_passive_change(attr, before);
            }
            return;
        };
        let before = attributes.written(attr);
        attributes.store_write(attr, (value, priority));
        if before != (value, priority) {
            self.plan_wish(node, priority < before.1);
        }
    }

    fn write_anyhow(&mut self, attr: Attr, value: i64, priority: Priority) {
        if let Some(attr) = self.graph.attributes.cell(attr) {
            return self.change_wish(attr, |attributes| attributes.store_write(attr, (value, priority)));
        }
        let (owner, column) = (attr.0, Column(attr.1));
        let before = self.graph.attributes.columns.write(owner, column, (value, priority));
        if before != value {
            self.changed += 1;
            self.count_write(column.is_text(), value, 1);
            self.count_write(column.is_text(), before, -1);
            self.bodies.log.owner(owner);
        }
    }

    /// The handle of an attribute's cell, if it has one.
    #[inline]
    pub fn cell(&self, attr: Attr) -> Option<Attr> {
        self.graph.attributes.cell(attr)
    }

    /// Moves an attribute to a cell, unless it has one, and returns the handle that it has from then on.
    pub fn give_cell(&mut self, attr: Attr) -> Attr {
        self.graph.attributes.give_cell(attr)
    }

    /// Replaces or clears the attribute's keep.
    pub fn set_keep(&mut self, attr: Attr, keep: Option<Keep>) {
        let attr = self.give_cell(attr);
        self.change_wish(attr, |attributes| attributes.store_keep(attr, keep));
    }

    #[inline]
    pub(crate) fn change_wish(&mut self, attr: Attr, change: impl FnOnce(&mut Attributes)) {
        let before = self.graph.attributes.wish(attr);
        let used = self.uses(attr);
        change(&mut self.graph.attributes);
        let after = self.graph.attributes.wish(attr);
        match self.node_of(attr) {
            None if after.1 != before.1 => self.after_passive_change(attr, before.1),
            Some(node) if after != before => self.plan_wish(node, after.0 < before.0),
            _ => {}
        }
        self.count_uses(self.uses(attr), 1);
        self.count_uses(used, -1);
    }

    /// The attribute's raw value as of the last solve, in constant time.
    #[inline]
    pub fn value(&self, attr: Attr) -> i64 {
        self.bodies.value_of(&self.graph, attr)
    }
}
