//! Word of belated edits, kept for authors who were away when it was ruled.
//!
//! It is held among the rejections, under the highest reserved writer and the time of its cut. So it travels in
//! snapshots and patches as they do, and is forgotten after as long. Each copy remembers what it has passed on.

use super::{Belated, Rejection};
use crate::{Id, Layout, Priority, Reason, Writer};

const KEEPER: Writer = Writer(Priority::MAX_WRITER);

impl Layout {
    pub(crate) fn keep_word_of(&mut self, belated: &[Belated]) {
        for (part, Belated { writer, edits, cut_us, .. }) in (0..=Priority::MAX_PART).zip(belated) {
            let id = Id::new(*cut_us, KEEPER.get(), part);
            let word = Rejection::blameless(id, writer.get().to_string(), Reason::Limit);
            self.rejections.insert((KEEPER, id), Rejection { more: *edits as usize, ..word });
        }
    }

    /// The rejections of some writers' definitions that are still kept.
    pub fn rejections_of(&self, writers: impl Iterator<Item = Writer>) -> impl Iterator<Item = &Rejection> {
        let of =
            |writer| self.rejections.range((writer, Id::default())..).take_while(move |it| it.0.0 == writer);
        writers.flat_map(of).map(|(_, rejection)| rejection)
    }

    /// For each writer and cut with belated edits: an identity, the writer, and how many there were.
    pub fn belated(&self) -> impl Iterator<Item = (Id, Writer, u64)> {
        let kept = self.rejections.range((KEEPER, Id::default())..).map(|(_, word)| word);
        kept.filter_map(|word| Some((word.id, Writer(word.constraint.parse().ok()?), word.more as u64)))
    }
}
