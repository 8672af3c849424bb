//! Counting the bytes of texts, whether they are written or computed.
//!
//! An attribute counts for its write and its keep, or for the text that it shows if that is longer. So a layout that is
//! made by writing every value that another shows is no larger than that one.

use crate::{Attr, Solver};

impl Solver {
    /// About what it takes to store every attribute, with its texts in full. Solve first.
    pub fn size_bytes(&self) -> usize {
        self.wish_bytes + self.computed_bytes
    }

    /// The part of that which computed texts add.
    pub fn computed_bytes(&self) -> usize {
        self.computed_bytes
    }

    #[inline]
    pub(crate) fn text_bytes(&self, is_text: bool, raw: i64) -> usize {
        if is_text { self.texts.get(raw).map_or(0, str::len) } else { 0 }
    }

    fn wished_bytes(&self, attr: Attr) -> usize {
        let raws = [self.written(attr).0, self.keep(attr).map_or(0, |keep| keep.value)];
        raws.into_iter().map(|raw| self.text_bytes(true, raw)).sum()
    }

    /// By how much a text is longer than an attribute's wishes.
    fn excess_bytes(&self, attr: Attr, shown: i64) -> usize {
        self.text_bytes(true, shown).saturating_sub(self.wished_bytes(attr))
    }

    /// Takes an attribute out of the count, before its wishes change or it is removed.
    #[inline]
    pub(crate) fn uncount_texts(&mut self, attr: Attr) {
        if self.is_text(attr) {
            self.wish_bytes -= self.wished_bytes(attr);
            self.computed_bytes -= self.excess_bytes(attr, self.value(attr));
        }
    }

    #[inline]
    pub(crate) fn count_texts(&mut self, attr: Attr) {
        if self.is_text(attr) {
            self.wish_bytes += self.wished_bytes(attr);
            self.computed_bytes += self.excess_bytes(attr, self.value(attr));
        }
    }

    /// Notes that a node has been evaluated.
    #[inline]
    pub(crate) fn count_shown(&mut self, node: u32, before: i64, after: i64) {
        let attr = self.graph.nodes[node].attr();
        if self.is_text(attr) {
            self.computed_bytes += self.excess_bytes(attr, after);
            self.computed_bytes -= self.excess_bytes(attr, before);
        }
    }
}
