//! An undo gives way to a colleague's write that it had not seen, if that is later than the values which it brings back.
//!
//! Every copy merges an undo as it does any edit. Settlement then solves its group with each value ranked where it was
//! chosen, and with the hidden writes that nobody has given up. Those that are sources there are *reinstated*, by keeps
//! just above the undo.

use std::collections::BTreeMap;

use loft_layout::raw::Slot;
use loft_layout::{Edit, Layout, Priority, Value, WrittenBy};
use loft_solver::{Attr, Rank};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::open::{Open, Place};
use crate::notes::{Reinstatement, place_of};
use crate::upstream::group_of;

/// The oldest are forgotten beyond this many, and then count as new values.
const MOST_RUNS: usize = 1 << 17;

/// When the values were chosen that undos have brought back. Each run of ops has its last part, and is filed by its first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Undos(BTreeMap<Priority, (u32, Priority)>);

/// An attribute of a group, as it was found.
struct Member {
    attr: Attr,
    write: (Value, Priority),
    slot: Option<Slot>,
    /// That of the stronger of those, and the write or removal that it stands for.
    rank: Rank,
    author: Priority,
    /// Its value, if it is a source.
    source: Option<Value>,
    /// When its value was chosen, if it ranks higher than that.
    chosen: Option<Priority>,
    /// The hidden write that was chosen last, if that was no earlier.
    rival: Option<(Priority, Value)>,
    /// Whether it has a keep for a write which, as it turns out, had been given up before the undo.
    is_stale: bool,
}

impl Undos {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes in an edit, and returns whether it brings anything back.
    pub fn note(&mut self, edit: &Edit) -> bool {
        let returns = Vec::from_iter(edit.returns());
        for run in returns.chunk_by(|a, b| a.1 == b.1) {
            self.0.insert(run[0].0, (run[run.len() - 1].0.part() + Priority::PARTS_PER_OP - 1, run[0].1));
            if self.0.len() > MOST_RUNS {
                self.0.pop_first();
            }
        }
        !returns.is_empty()
    }

    /// Whether any is later than a write.
    pub fn may_hide(&self, write: Priority) -> bool {
        self.0.last_key_value().is_some_and(|(&first, _)| first > write)
    }

    /// When a write's value was chosen, through any number of undos.
    fn chosen(&self, write: Priority) -> Priority {
        let earlier = |write: &Priority| {
            let (first, &(last, chosen)) = self.0.range(..=write).next_back()?;
            (*write <= first.with_part(last)).then_some(chosen)
        };
        std::iter::successors(Some(write), earlier).last().unwrap_or(write)
    }

    /// Whether a write only brings back a value that its own writer had not chosen.
    pub fn is_borrowed(&self, write: Priority) -> bool {
        self.chosen(write).writer() != write.writer()
    }

    /// Looks at the groups of some attributes in a solved layout, which it leaves as it was. `unnamed` has all writes that
    /// nobody has given up, and `overdue` some that may have given one up.
    pub fn give_way(
        &self,
        layout: &mut Layout,
        places: Vec<Place>,
        overdue: &BTreeMap<Place, Vec<Priority>>,
        unnamed: [&Open; 2],
    ) -> Vec<Reinstatement> {
        let (mut keeps, mut seen) = (Vec::new(), FxHashSet::<Attr>::default());
        for (shape, field) in places.into_iter().chain(overdue.keys().cloned()) {
            let Some(attr) = layout.raw().attr_of(shape, &field).filter(|it| !seen.contains(it)) else {
                continue;
            };
            let group = group_of(layout.raw().solver(), attr);
            seen.extend(&group);
            let mut hidden = Vec::from_iter(
                group.iter().flat_map(|&attr| hidden_at(layout, attr, unnamed)).map(|it| it.0),
            );
            let late = group.iter().take_while(|_| !overdue.is_empty());
            hidden.extend(late.filter_map(|&attr| overdue.get(&place_of(layout, attr))).flatten());
            let members = group.into_iter().take_while(|_| !hidden.is_empty());
            let mut members = Vec::from_iter(members.map(|it| self.member(layout, it, unnamed, &hidden)));
            if members.iter().any(|it| it.is_stale || it.rival.is_some()) {
                members.sort_unstable_by_key(|it| it.rank);
                self.settle_group(layout, &members, &mut keeps);
            }
        }
        keeps
    }

    fn member(&self, layout: &Layout, attr: Attr, unnamed: [&Open; 2], hidden: &[Priority]) -> Member {
        let (raw, view) = (layout.raw(), layout.raw().attribute_view(attr));
        let (write, slot) = (raw.solver().written(attr), raw.slot(attr));
        let rank = raw.solver().keep(attr).map(|it| it.rank).unwrap_or_default().max(write.1.into());
        let is_reinstated = view.reinstated().is_some();
        let is_given_up = is_reinstated && unnamed.iter().all(|it| it.get(rank.lift).is_none());
        let is_stale =
            is_given_up && view.is_source() && hidden.iter().any(|it| (rank.lift..rank.wish).contains(it));
        let wish = if is_stale || is_given_up && !view.is_source() {
            write.1
        } else if is_reinstated {
            rank.lift
        } else {
            rank.wish
        };
        let chosen = self.chosen(wish);
        let rivals = hidden_at(layout, attr, unnamed).filter(|it| it.0 == wish || self.chosen(it.0) > chosen);
        Member {
            attr,
            write: (raw.typed(attr, write.0), write.1),
            slot,
            rank,
            author: view.kept().unwrap_or(view.written()),
            source: view.is_source().then(|| raw.typed(attr, raw.solver().value(attr))),
            chosen: (chosen < rank.wish || is_stale).then_some(chosen),
            rival: rivals.max_by_key(|it| (self.chosen(it.0), it.0)).map(|(at, value)| (at, value.clone())),
            is_stale,
        }
    }

    /// `members` are in order of rank.
    fn settle_group(&self, layout: &mut Layout, members: &[Member], keeps: &mut Vec<Reinstatement>) {
        let Some(top) = members.iter().rfind(|it| it.chosen.is_some()).map(|it| it.rank) else { return };
        let above_top = |lift: Priority| {
            let step = u32::from(lift <= top.lift && top.wish.part() < Priority::MAX_PART);
            Rank { wish: top.wish.with_part(top.wish.part() + step), lift }
        };
        let rightful = self.rightful_sources(layout, members);
        let stale = members.iter().filter(|it| it.is_stale).map(|it| (it, it.rank, None));
        let won = rightful
            .iter()
            .filter_map(|&it| it.rival.clone().map(|(at, value)| (it, above_top(at), Some(value))));
        let (mut due, mut kept) = (Vec::from_iter(stale.chain(won)), FxHashSet::default());
        while !due.is_empty() {
            for (member, rank, value) in due {
                let keep = value.clone().map(|value| (rank, value));
                if member.attr.is_cell() {
                    layout
                        .raw_mut()
                        .set_slot(member.attr, Some(&Slot { version: Priority::default(), keep }));
                }
                kept.extend(value.is_some().then_some(member.attr));
                keeps.push(Reinstatement { place: place_of(layout, member.attr), rank, value });
            }
            layout.solve();
            // In a sum, a keep above the undo would make a bystander give way in its place.
            let fallen = rightful.iter().filter(|it| {
                !it.is_stale && !kept.contains(&it.attr) && !layout.raw().solver().is_source(it.attr)
            });
            due =
                fallen.filter_map(|&it| Some((it, above_top(it.author), Some(it.source.clone()?)))).collect();
        }
        put_back(layout, members.iter().filter(|it| it.is_stale || kept.contains(&it.attr)));
    }

    /// Those that are sources if each has its rival, and all rank where they were chosen.
    fn rightful_sources<'a>(&self, layout: &mut Layout, members: &'a [Member]) -> Vec<&'a Member> {
        let moved = || members.iter().filter(|it| it.chosen.is_some() || it.rival.is_some());
        for (member, nth) in moved().filter(|it| it.attr.is_cell()).zip(0..) {
            let chosen =
                member.rival.as_ref().map(|it| self.chosen(it.0)).or(member.chosen).unwrap_or_default();
            let made = layout.raw().shape_id(layout.raw().solver().owner(member.attr));
            let rank = Priority::new(chosen.max(made).time(), Priority::MAX_WRITER, nth);
            layout.raw_mut().set_slot(member.attr, None);
            member.rank_at(layout, rank);
        }
        layout.solve();
        let is_free = |it: &&Member| {
            layout.raw().solver().is_source(it.attr) && layout.raw().solver().pin(it.attr).is_none()
        };
        let sources = members.iter().filter(is_free).collect();
        put_back(layout, moved());
        sources
    }
}

/// The writes of an attribute that do not make it a source.
fn hidden_at<'a>(
    layout: &'a Layout,
    attr: Attr,
    writes: [&'a Open; 2],
) -> impl Iterator<Item = (Priority, &'a Value)> {
    let (shape, field) = layout.raw().place(attr);
    let shape = layout.raw().shape_id(shape);
    let there =
        writes.into_iter().flat_map(move |it| it.on(shape)).filter(move |(_, it)| it.place.1 == *field);
    there.map(|(at, it)| (at, &it.value)).filter(move |it| layout.raw().write_in_force(attr) != Some(it.0))
}

fn put_back<'a>(layout: &mut Layout, members: impl Iterator<Item = &'a Member>) {
    for member in members.filter(|it| it.attr.is_cell()) {
        member.rank_at(layout, member.write.1);
        layout.raw_mut().set_slot(member.attr, member.slot.as_ref());
    }
    layout.solve();
}

impl Member {
    fn rank_at(&self, layout: &mut Layout, priority: Priority) {
        let field = layout.raw().place(self.attr).1.clone();
        let raw = layout.raw_mut().raw_value(&field, &self.write.0);
        layout.raw_mut().set_write(self.attr, raw, priority);
    }
}
