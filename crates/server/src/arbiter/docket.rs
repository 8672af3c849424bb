//! Keeping the [judge's layout](crate::workers::Lane::Judge) at what is visible.
//!
//! It starts as a clone of the live layout, and is given every item that became visible after that was asked for.
//!
//! While the live layout is in doubt, it may lack one side of a fork. No verdict is then given until an understudy has
//! been [rebuilt](Rebuild) in its place. The understudy is given every edit, whatever its number. Once that has been stuck,
//! rulings go on without verdicts or cuts, so that an administrator can give up a site or order a rebase.

use std::sync::Arc;

use loft_wire::FeedItem;

use super::Tag;
use crate::Notice;
use crate::context::Context;
use crate::fetch::Purpose;
use crate::forks::{Rebuild, Sources};
use crate::item::Item;
use crate::workers::{Case, Cloned, JudgeTask, LiveTask};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Seat {
    #[default]
    Empty,
    Clone,
    /// With the doubts' count of upsets when it was seated.
    Understudy(u64),
}

pub(crate) struct Docket {
    /// Names the last clone that was asked for: the term of office, and how many there have been in it.
    seating: (Tag, u64),
    seat: Seat,
    unheard: Vec<FeedItem>,
    pub rebuild: Option<Rebuild>,
    was_stuck: bool,
}

impl Docket {
    pub fn new(cx: &mut Context, tag: Tag) -> Self {
        let mut docket = Self::empty((tag, 0));
        docket.start_again(cx);
        docket
    }

    pub fn tag(&self) -> Tag {
        self.seating.0
    }

    fn empty(seating: (Tag, u64)) -> Self {
        Self { seating, seat: Seat::Empty, unheard: Vec::new(), rebuild: None, was_stuck: false }
    }

    /// Goes by the live layout as it is now. The old one is dropped first, so that there are never two.
    pub fn start_again(&mut self, cx: &mut Context) {
        *self = Self::empty((self.seating.0, self.seating.1 + 1));
        cx.work(JudgeTask::Seat(None));
        cx.work(LiveTask::Clone { seating: self.seating });
    }

    pub fn cloned(&mut self, cx: &mut Context, seating: (Tag, u64), layout: Cloned) {
        if seating == self.seating && self.seat == Seat::Empty {
            self.seat = Seat::Clone;
            cx.work(JudgeTask::Seat(Some(layout)));
        }
    }

    /// Whether the judge's layout has every side of every fork.
    pub fn is_mended(&self, cx: &Context) -> bool {
        let doubts = &cx.replica.ledger().doubts;
        doubts.is_cleared() || self.seat == Seat::Understudy(doubts.upsets)
    }

    /// Whether verdicts wait for edits that no server in reach has.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        !self.is_mended(cx) && self.rebuild.as_ref().is_some_and(|rebuild| rebuild.is_stuck(cx))
    }

    /// Changes whenever the judge goes over to another layout.
    pub fn sitting(&self) -> (u64, bool) {
        (self.seating.1, self.has_understudy())
    }

    pub fn has_understudy(&self) -> bool {
        matches!(self.seat, Seat::Understudy(_))
    }

    /// Whether a case can be heard. `is_idle` says that every ruling of this term is visible.
    pub fn is_ready(&self, cx: &Context, is_idle: bool) -> bool {
        self.can_take(is_idle) && (self.is_mended(cx) || self.was_stuck || has_rebase_order(cx))
    }

    /// A ruling would take a twin's edit for one that it has judged, if the two have one time. So an understudy is
    /// given each ruling before any edit that came after its case.
    fn can_take(&self, is_idle: bool) -> bool {
        self.seat == Seat::Clone || self.has_understudy() && is_idle
    }

    /// Takes items that have become visible, and the form that live layouts are given them in.
    pub fn show(&mut self, items: &[Arc<Item>], shown: &[FeedItem]) {
        for (item, shown) in items.iter().zip(shown) {
            match (&**item, self.has_understudy()) {
                (Item::Batch(batch), true) => {
                    let edits = batch.edits.iter().map(|edit| edit.bytes.clone()).collect();
                    self.unheard.push(FeedItem::Batch { stream: batch.stream, seq: batch.seq, edits })
                }
                (Item::Ruling(_), true) => {
                    let earlier = self.unheard.iter().take_while(|it| matches!(it, FeedItem::Ruling { .. }));
                    self.unheard.insert(earlier.count(), shown.clone())
                }
                (_, false) => self.unheard.push(shown.clone()),
            }
        }
    }

    /// Call it once the live lane has the patch. An understudy knows a repeated edit by having been given the first,
    /// which a patch does not do, so it is rebuilt.
    pub fn show_patch(&mut self, cx: &mut Context, patch: &FeedItem) {
        if self.has_understudy() { self.start_again(cx) } else { self.unheard.push(patch.clone()) }
    }

    /// Has a case judged against all that is visible.
    pub fn hear(&mut self, cx: &mut Context, case: Case) {
        cx.work(JudgeTask::Hear(std::mem::take(&mut self.unheard), Some(case)));
    }

    /// Keeps the judge up to date between cases, and has it solve.
    pub fn tick(&mut self, cx: &mut Context, sources: &mut Sources, is_idle: bool) {
        if has_rebase_order(cx) && self.has_understudy() {
            // A rebase takes the live layout for the truth.
            self.start_again(cx);
        } else if is_idle && self.seat != Seat::Empty && !self.is_mended(cx) && !has_rebase_order(cx) {
            self.mend(cx, sources);
        }
        if self.can_take(is_idle) && !self.unheard.is_empty() {
            cx.work(JudgeTask::Hear(std::mem::take(&mut self.unheard), None));
        }
    }

    fn mend(&mut self, cx: &mut Context, sources: &mut Sources) {
        let rebuild = self.rebuild.get_or_insert_with(|| Rebuild::new(cx, Purpose::Judge));
        if rebuild.tick(cx, sources).is_some() {
            let seat = Seat::Understudy(cx.replica.ledger().doubts.upsets);
            *self = Self { seat, ..Self::empty(self.seating) };
            return cx.work(JudgeTask::SeatUnderstudy);
        }
        if rebuild.is_stuck(cx) && !std::mem::replace(&mut self.was_stuck, true) {
            cx.notice(Notice::VerdictsWait);
        }
    }
}

fn has_rebase_order(cx: &Context) -> bool {
    cx.replica.ledger().rulings.register.has_rebase_order()
}
