//! Counting the uses and the bytes of texts, whether they are written or computed.
//!
//! An attribute counts for its write, keep and pin, or for the text that it shows if that is longer. So a layout that is
//! made by writing every value that another shows is no larger than that one.

use crate::strings::as_caption;
use crate::{Attr, Solver};

/// The raw values that an attribute of text has.
#[derive(Clone, Copy)]
pub(crate) struct Uses {
    wishes: [i64; 3],
    /// What it shows, unless that is its wish.
    computed: Option<i64>,
}

impl Solver {
    /// About what it takes to store every attribute, with its texts in full. Solve first.
    pub fn size_bytes(&self) -> usize {
        self.wish_bytes + self.computed_bytes
    }

    /// The part of that which computed texts add.
    pub fn computed_bytes(&self) -> usize {
        self.computed_bytes
    }

    /// Counts one more write of a raw value, or one fewer, by an attribute that shows it.
    #[inline]
    pub(crate) fn count_write(&mut self, is_text: bool, raw: i64, more: i32) {
        if is_text {
            add(&mut self.wish_bytes, self.texts.count(raw, more), more);
        }
    }

    #[inline]
    pub(crate) fn uses(&self, attr: Attr) -> Option<Uses> {
        self.is_text(attr).then(|| self.uses_showing(attr, self.value(attr)))
    }

    fn uses_showing(&self, attr: Attr, shown: i64) -> Uses {
        let wishes = [
            self.written(attr).0,
            self.keep(attr).map_or(0, |keep| keep.value),
            self.pin(attr).map_or(0, |pin| pin.value),
        ];
        Uses { wishes, computed: (shown != self.wished(attr)).then_some(shown) }
    }

    /// Adds an attribute's texts to the counts, or takes them out. Add the new before taking out the old.
    #[inline]
    pub(crate) fn count_uses(&mut self, uses: Option<Uses>, more: i32) {
        if let Some(uses) = uses {
            uses.wishes.into_iter().for_each(|raw| self.count_write(true, raw, more));
            self.count_computed(uses, more);
        }
    }

    fn count_computed(&mut self, Uses { wishes, computed }: Uses, more: i32) {
        let Some(raw) = computed else { return };
        let wished_bytes = wishes.into_iter().map(|raw| self.texts.bytes(raw)).sum();
        add(&mut self.computed_bytes, self.texts.bytes(raw).saturating_sub(wished_bytes), more);
        match as_caption(raw) {
            Some(caption) if more > 0 => self.texts.captions.hold(caption, wished_bytes),
            Some(caption) => self.texts.captions.release(caption, wished_bytes),
            None => _ = self.texts.count(raw, more),
        }
    }

    /// Notes that a node has another raw value, and returns whether what it shows has changed.
    #[inline]
    pub(crate) fn count_shown(&mut self, node: u32, before: i64, after: i64) -> bool {
        let attr = self.graph.nodes[node].attr();
        if before == after || !self.is_text(attr) {
            return before != after;
        }
        let has_changed = !self.texts.are_equal(before, after);
        self.count_computed(self.uses_showing(attr, after), 1);
        self.count_computed(self.uses_showing(attr, before), -1);
        has_changed
    }
}

#[inline]
fn add(total: &mut usize, bytes: usize, times: i32) {
    *total = total.wrapping_add_signed(bytes as isize * times as isize);
}
