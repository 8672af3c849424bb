//! A value that an undo brings back ranks where it was chosen, and nowhere if its author has taken that choice back.
//!
//! Every copy merges an undo as it does any edit. Settlement then solves its group with each value ranked so, and with the
//! wishes that it hides and had not heard of: writes, keeps and definitions. The sources that it finds are *reinstated*, by
//! keeps just above the undo.

use std::collections::BTreeSet;

use loft_layout::raw::{Slot, stands_for_write};
use loft_layout::{Layout, Priority, Value, WrittenBy, takes_back};
use loft_solver::{Attr, Con, Rank};
use rustc_hash::FxHashSet;

use super::undos::{Undo, Undos};
use crate::lost::Open;
use crate::notes::{Kept, Place, Reinstatement, place_of};
use crate::severed::Endings;
use crate::upstream::group_of;

/// When a value was chosen, unless that has been taken back.
type Age = Option<Priority>;

/// A write or a keep.
#[derive(Clone)]
struct Wish {
    /// The op that its value is from.
    at: Priority,
    age: Age,
    /// The write or removal that a keep for it would stand for.
    author: Priority,
    value: Value,
}

/// An attribute of a group, as it was found.
struct Member {
    attr: Attr,
    write: (Value, Priority),
    slot: Option<Slot>,
    /// The stronger of those.
    rank: Rank,
    own: Wish,
    is_source: bool,
    /// The hidden wish that was chosen last, if that comes before its own.
    rival: Option<Wish>,
    /// Whether it has a keep for a write which, as it turns out, had been taken back or replaced.
    is_stale: bool,
    /// Whether an undo has moved it by a tie that was newer than its values, and has since been removed.
    was_dragged: bool,
}

/// The undos that have had a hand in a group.
struct Case<'a> {
    undos: &'a Undos,
    involved: BTreeSet<Undo>,
    unnamed: [&'a Open; 2],
    severed: &'a Endings,
}

/// Looks at the groups of some attributes in a solved layout, which it leaves as it was. `unnamed` has all writes that
/// nobody has given up.
pub(super) fn give_way(
    layout: &mut Layout,
    undos: &Undos,
    places: Vec<Place>,
    severed: &Endings,
    unnamed: [&Open; 2],
) -> Vec<Reinstatement> {
    let (mut keeps, mut seen) = (Vec::new(), FxHashSet::<Attr>::default());
    let freed = severed.iter().filter(|it| undos.may_hide(it.1.wish.with_part(0))).map(|it| it.0.clone());
    for (shape, field) in places.into_iter().chain(freed) {
        let Some(attr) = layout.raw().attr_of(shape, &field).filter(|it| !seen.contains(it)) else {
            continue;
        };
        let solver = layout.raw().solver();
        let group = group_of(solver, attr);
        seen.extend(&group);
        let wishes = group.iter().flat_map(|&attr| {
            let kept = solver.keep(attr).into_iter().flat_map(|it| [it.rank.wish, it.rank.lift]);
            hidden_at(layout, attr, unnamed).map(|it| it.0).chain(kept).chain([solver.written(attr).1])
        });
        let involved = wishes.flat_map(|it| undos.descent(it)).map(|(undo, _)| undo).collect();
        let case = Case { undos, involved, unnamed, severed };
        if !case.involved.is_empty() {
            let mut members = Vec::from_iter(group.into_iter().map(|it| case.member(layout, it)));
            members.sort_unstable_by_key(|it| it.rank);
            let turned = case.turned_ties(layout, &members);
            if !turned.is_empty() || members.iter().any(|it| it.is_stale || it.rival.is_some()) {
                settle_group(layout, &members, &turned, &mut keeps);
            }
        }
    }
    keeps
}

impl Case<'_> {
    fn age(&self, wish: Priority) -> Age {
        Some(self.undos.chosen(wish)).filter(|&it| !self.involved.iter().any(|undo| undo.takes_back(it)))
    }

    /// Whether a wish had lost to a step that was then undone in the knowledge of it, or its author has let it go.
    fn is_passed_over(&self, wish: Priority) -> bool {
        let chosen = self.undos.chosen(wish);
        self.undos.is_dismissed(wish) || self.involved.iter().any(|undo| self.undos.had_heard(undo, chosen))
    }

    fn member(&self, layout: &Layout, attr: Attr) -> Member {
        let (raw, view) = (layout.raw(), layout.raw().attribute_view(attr));
        let ((value, written), slot) = (raw.solver().written(attr), raw.slot(attr));
        let (write, is_source) = (self.written(written, &raw.typed(attr, value)), view.is_source());
        let keep = slot.clone().and_then(|it| it.keep);
        let stronger = |keep: &Kept| {
            keep.as_ref().filter(|it| it.0 > written.into()).map_or_else(|| write.clone(), |it| self.kept(it))
        };
        let rank = keep.as_ref().map(|it| it.0).unwrap_or_default().max(written.into());
        let own = stronger(&keep);
        let undragged =
            view.kept().and_then(|_| self.before_drag(&place_of(layout, attr), own.at)).map(stronger);
        let (was_dragged, age) = (undragged.is_some(), undragged.as_ref().unwrap_or(&own).age);

        let is_given_up = self.unnamed.iter().all(|it| it.get(own.at).is_none());
        // An undo writes followers too, and names those writes itself. One is a source only if its tie has gone.
        let only_followed = is_given_up && is_source && own.author == written && takes_back(written);
        let counts = |it: &Wish| {
            let is_write = it.at == it.author;
            let comes_first = it.age > age
                || is_write && (it.age == age && is_given_up || only_followed && takes_back(it.at));
            let is_passed_over = || self.is_passed_over(it.at) || self.is_passed_over(it.author);
            it.age.is_some() && (it.at == own.at || comes_first && (age.is_none() || !is_passed_over()))
        };
        let is_undoers = |op: Priority| {
            self.undos.descent(written).any(|it| it.0.edit.writer() == op.writer()) || self.undos.includes(op)
        };
        let keep = keep.filter(|it| it.0 < rank && !stands_for_write(it.0) && !is_undoers(it.0.lift));
        let writes = hidden_at(layout, attr, self.unnamed).map(|(at, value)| self.written(at, value));
        let rivals = writes.chain(keep.map(|it| self.kept(&it))).filter(counts).chain(undragged);
        let rival = rivals.max_by_key(|it| (it.age, it.author));
        let is_stale = view.reinstated().is_some() && (own.age.is_none() || is_given_up && rival.is_some());
        Member {
            attr,
            write: (write.value, written),
            slot,
            rank,
            own,
            is_source,
            rival,
            is_stale,
            was_dragged,
        }
    }

    fn written(&self, at: Priority, value: &Value) -> Wish {
        Wish { at, age: self.age(at), author: at, value: value.clone() }
    }

    fn kept(&self, (rank, value): &(Rank, Value)) -> Wish {
        Wish {
            author: rank.lift,
            ..self.written(if stands_for_write(*rank) { rank.lift } else { rank.wish }, value)
        }
    }

    /// The keep that an attribute had, if it [was dragged](Member::was_dragged) by a wish.
    fn before_drag(&self, place: &Place, wish: Priority) -> Option<&Kept> {
        let ended = self.severed.get(place).filter(|it| it.wish == wish && it.constraint < wish)?;
        ended
            .turned
            .as_deref()
            .filter(|_| self.undos.chosen(wish).max(place.0).time() < ended.constraint.time())
    }

    /// The constraints that do not compute their followers, and that were defined between a source's choice and its return.
    fn turned_ties(&self, layout: &Layout, members: &[Member]) -> Vec<Con> {
        let solver = layout.raw().solver();
        let returned = || members.iter().filter(|it| it.is_source && it.is_overrated());
        let from = returned().map(|it| it.own.age.unwrap_or_default().max(it.made(layout)).time()).min();
        let Some((from_us, last)) = from.zip(returned().next_back()) else { return Vec::new() };
        let mut flow = solver.flow();
        let ties = members.iter().flat_map(|it| solver.constraints_at(it.attr).map(|con| (it.attr, con)));
        let turned = ties.filter(|&(attr, con)| {
            let id = solver.priority(con);
            (from_us < id.time() && id < last.rank.wish && solver.terms(con).next() == Some(attr))
                && flow.output(con) != attr
        });
        turned.map(|(_, con)| con).collect()
    }
}

/// `members` are in order of rank.
fn settle_group(layout: &mut Layout, members: &[Member], turned: &[Con], keeps: &mut Vec<Reinstatement>) {
    let Some(top) = members.iter().rfind(|it| it.is_overrated()).map(|it| it.rank) else { return };
    let above_top = |wish: &Wish| {
        let step = u32::from(wish.author <= top.lift && top.wish.part() < Priority::MAX_PART);
        (
            Rank { wish: top.wish.with_part(top.wish.part() + step), lift: wish.author },
            Some(wish.value.clone()),
        )
    };
    let (rightful, turns_a_tie) = rightful_sources(layout, members, turned);
    let turns_a_tie = turns_a_tie || members.iter().any(|it| it.was_dragged);
    let stale = members.iter().filter(|it| it.is_stale).map(|it| (it, (it.rank, None)));
    let won = rightful.iter().filter_map(|&it| {
        let leader = (turns_a_tie && !it.is_source && !it.is_stale).then_some(&it.own);
        Some((it, above_top(it.rival.as_ref().or(leader)?)))
    });
    let (mut due, mut kept) = (Vec::from_iter(stale.chain(won)), FxHashSet::default());
    while !due.is_empty() {
        for (member, (rank, value)) in due {
            let keep = value.clone().map(|value| (rank, value));
            if member.attr.is_cell() {
                layout.raw_mut().set_slot(member.attr, Some(&Slot { version: Priority::default(), keep }));
            }
            kept.extend(value.is_some().then_some(member.attr));
            keeps.push(Reinstatement { place: place_of(layout, member.attr), rank, value });
        }
        layout.solve();
        // In a sum, a keep above the undo would make a bystander give way in its place.
        let fallen = rightful.iter().filter(|it| {
            it.is_source
                && !it.is_stale
                && !kept.contains(&it.attr)
                && !layout.raw().solver().is_source(it.attr)
        });
        due = fallen.map(|&it| (it, above_top(&it.own))).collect();
    }
    put_back(layout, members.iter().filter(|it| it.is_stale || kept.contains(&it.attr)));
}

/// Those that are sources if each has its rival, and all rank where they were chosen. It also says whether any of some
/// constraints then computes its follower.
fn rightful_sources<'a>(layout: &mut Layout, members: &'a [Member], ties: &[Con]) -> (Vec<&'a Member>, bool) {
    let moved =
        || members.iter().filter(|it| it.is_overrated() || it.own.age.is_none() || it.rival.is_some());
    for (member, nth) in moved().filter(|it| it.attr.is_cell()).zip(0..) {
        let age = member.rival.as_ref().unwrap_or(&member.own).age;
        let time_us = age.map_or(1, |it| it.max(member.made(layout)).time());
        layout.raw_mut().set_slot(member.attr, None);
        member.rank_at(layout, Priority::new(time_us, Priority::MAX_WRITER, nth));
    }
    layout.solve();
    let (solver, mut flow) = (layout.raw().solver(), layout.raw().solver().flow());
    let sources =
        members.iter().filter(|it| solver.is_source(it.attr) && solver.pin(it.attr).is_none()).collect();
    let turns_a_tie = ties.iter().any(|&con| solver.terms(con).next() == Some(flow.output(con)));
    put_back(layout, moved());
    (sources, turns_a_tie)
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
    /// Whether an undo has it rank higher than where its value was chosen.
    fn is_overrated(&self) -> bool {
        takes_back(self.rank.wish) && self.own.age < Some(self.rank.wish)
    }

    fn made(&self, layout: &Layout) -> Priority {
        layout.raw().shape_id(layout.raw().solver().owner(self.attr))
    }

    fn rank_at(&self, layout: &mut Layout, priority: Priority) {
        let field = layout.raw().place(self.attr).1.clone();
        let raw = layout.raw_mut().raw_value(&field, &self.write.0);
        layout.raw_mut().set_write(self.attr, raw, priority);
    }
}
