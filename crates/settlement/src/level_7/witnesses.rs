//! Who had seen whose edits, as far as names show. That tells whether a [stand-in](super::undos) which fell is a loss.

use std::collections::BTreeSet;

use loft_layout::{AttributeView, Edit, Priority, Writer, WrittenBy, takes_back};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::undos::Undos;

/// The oldest are forgotten beyond this many, so that more is told.
const MOST_PAIRS: usize = 1 << 13;

/// Each edit, with the last of each writer's earlier edits that it names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Witnesses(BTreeSet<(Priority, Priority)>);

/// For some edits, the time up to which their authors had seen each writer's named.
pub(super) struct Hearing<'a>(&'a Witnesses, FxHashMap<Priority, FxHashMap<Writer, u64>>);

impl Witnesses {
    pub fn note(&mut self, edit: &Edit) {
        let named = edit.named().map(|it| it.start().with_part(0)).filter(|&it| it < edit.priority());
        let lasts = FxHashMap::from_iter(named.map(|it| (it.writer(), it)));
        self.0.extend(lasts.into_values().map(|named| (edit.priority(), named)));
        while self.0.len() > MOST_PAIRS {
            self.0.pop_first();
        }
    }

    pub fn hearing(&self) -> Hearing<'_> {
        Hearing(self, FxHashMap::default())
    }
}

impl Hearing<'_> {
    fn seen_us(&mut self, by: Priority, of: Writer) -> u64 {
        if by.writer() == of { by.time() } else { self.named_us(by, of) }
    }

    fn named_us(&mut self, by: Priority, of: Writer) -> u64 {
        let seen = self.1.entry(by.with_part(0)).or_insert_with(|| {
            let mut seen = FxHashMap::<Writer, u64>::default();
            for (edit, named) in self.0.0.iter().rev() {
                let is_own = edit.writer() == by.writer();
                if Some(&edit.time()) <= is_own.then_some(&by.time()).or(seen.get(&edit.writer())) {
                    let us = seen.entry(named.writer()).or_default();
                    *us = named.time().max(*us);
                }
            }
            seen
        });
        seen.get(&of).copied().unwrap_or(0)
    }

    /// Whether a write that does not show only stood in for a first value, or for one that has been knowingly replaced.
    /// An undo is lost all the same to a later edit that builds on what it took back.
    pub fn is_no_loss(
        &mut self,
        undos: &Undos,
        write: Priority,
        attribute: AttributeView,
        last_lost: Option<Priority>,
    ) -> bool {
        let Some((undo, _)) = undos.descent(write).next() else { return false };
        let (chosen, grounds) = (undos.chosen(write), grounds_of(attribute));
        let last = grounds.iter().copied().max().unwrap_or_default();
        // What counts of a return to a newer value is what its author knew.
        let grounds = Vec::from_iter(
            grounds.into_iter().map(|it| Some(undos.chosen(it)).filter(|&at| at > chosen).unwrap_or(it)),
        );
        let winner = grounds.iter().copied().max().unwrap_or_default();
        let knew = if attribute.is_source() && attribute.kept().is_none() {
            chosen.time() <= self.seen_us(winner, chosen.writer())
        } else {
            // Whoever has not seen a tie displaces nothing knowingly by way of it.
            winner.with_part(0) != undo.edit
                && chosen.time() <= self.named_us(winner, chosen.writer())
                && grounds.iter().all(|&it| it < chosen || it.time() <= self.seen_us(winner, it.writer()))
        };
        let is_replaced = chosen.time() == 0 || knew && last_lost.is_none_or(|it| it.with_part(0) != chosen);
        is_replaced && (last.with_part(0) < write || self.seen_us(last, write.writer()) <= undo.since_us)
    }
}

/// The wish of an attribute's source, and the constraints on the way from there.
fn grounds_of(attribute: AttributeView) -> Vec<Priority> {
    let (mut source, mut grounds) = (Some(attribute), Vec::new());
    for (tie, input) in attribute.derivation() {
        source = input;
        grounds.push(tie.id());
    }
    grounds.extend(source.map(|it| kept_at(it).unwrap_or(it.written())));
    grounds
}

/// The edit at which an attribute's keep ranks. An undo's op stands for itself, since each of its values has an age of its own.
fn kept_at(attribute: AttributeView) -> Option<Priority> {
    let keep =
        attribute.kept().and_then(|_| attribute.shape().layout().raw().solver().keep(attribute.attr()));
    keep.map(|it| it.rank.wish).map(|op| if takes_back(op) { op } else { op.with_part(0) })
}
