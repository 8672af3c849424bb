//! Word of belated edits, kept for authors who were away when it was ruled.
//!
//! It is held among the rejections, under the highest reserved writer and the time of its cut. So it travels in
//! snapshots and patches as they do, and is forgotten after as long. Each copy remembers what it has passed on.
//!
//! One more entry for each such cut has the time of its earliest belated edit. Any removal since then may have left another
//! keep in priority order.

use loft_solver::{Attr, Rank};

use super::{Belated, REJECTIONS_KEPT_US, Rejection};
use crate::{Id, Layout, Priority, Reason, Writer};

const KEEPER: Writer = Writer(Priority::MAX_WRITER);
/// It comes before that time, so that the entry names no writer.
const SINCE: &str = "since ";

impl Layout {
    pub(crate) fn keep_word_of(&mut self, belated: &[Belated]) {
        for (part, Belated { writer, edits, cut_us, .. }) in (0..Priority::MAX_PART).zip(belated) {
            let id = Id::new(*cut_us, KEEPER.get(), part);
            let word = Rejection::blameless(id, writer.get().to_string(), Reason::Limit);
            self.rejections.insert((KEEPER, id), Rejection { more: *edits as usize, ..word });
        }
        self.doubt_keeps(belated);
    }

    pub(crate) fn doubt_keeps(&mut self, belated: &[Belated]) {
        for cut in belated.chunk_by(|one, other| one.cut_us == other.cut_us) {
            let id = Id::new(cut[0].cut_us, KEEPER.get(), Priority::MAX_PART);
            let since_us = cut.iter().map(|it| it.first_us).fold(u64::MAX, u64::min);
            self.rejections
                .insert((KEEPER, id), Rejection::blameless(id, format!("{SINCE}{since_us}"), Reason::Limit));
        }
    }

    /// Whether an attribute shows a keep that a belated edit of the last weeks might have changed, had it been settled in order.
    pub(crate) fn rests_in_doubt(&self, attr: Attr) -> bool {
        let stands = |it: &loft_solver::Keep| {
            it.rank > Rank::from(self.solver.written(attr).1) && it.value == self.solver.value(attr)
        };
        let Some(keep) = self.solver.cell(attr).and_then(|it| self.solver.keep(it)).filter(stands) else {
            return false;
        };
        let freed_us = keep.rank.lift.time();
        let from = Id::new(freed_us.max(self.latest_time.saturating_sub(REJECTIONS_KEPT_US)), 0, 0);
        let mut since =
            self.rejections.range((KEEPER, from)..).filter_map(|(_, it)| it.constraint.strip_prefix(SINCE));
        since.any(|time_us| time_us.parse().is_ok_and(|since_us: u64| since_us <= freed_us))
    }

    /// Whether any belated edit is remembered.
    pub(crate) fn has_belated(&self) -> bool {
        self.rejections.last_key_value().is_some_and(|(key, _)| key.0 == KEEPER)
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
