//! Keeping the [judge's layout](crate::workers::Lane::Judge) at what is visible.
//!
//! It starts as a clone of the live layout, and is given every item that became visible after that was asked for.

use loft_wire::FeedItem;

use super::Tag;
use crate::context::Context;
use crate::workers::{Case, Cloned, JudgeTask, LiveTask};

pub(crate) struct Docket {
    /// Names the last clone that was asked for: the term of office, and how many there have been in it.
    seating: (Tag, u64),
    is_seated: bool,
    unheard: Vec<FeedItem>,
}

impl Docket {
    pub fn new(cx: &mut Context, tag: Tag) -> Self {
        let mut docket = Self { seating: (tag, 0), is_seated: false, unheard: Vec::new() };
        docket.start_again(cx);
        docket
    }

    /// Goes by the live layout as it is now. The old one is dropped first, so that there are never two.
    pub fn start_again(&mut self, cx: &mut Context) {
        *self = Self { seating: (self.seating.0, self.seating.1 + 1), is_seated: false, unheard: Vec::new() };
        cx.work(JudgeTask::Seat(None));
        cx.work(LiveTask::Clone { seating: self.seating });
    }

    pub fn cloned(&mut self, cx: &mut Context, seating: (Tag, u64), layout: Cloned) {
        if seating == self.seating {
            self.is_seated = true;
            cx.work(JudgeTask::Seat(Some(layout)));
        }
    }

    pub fn is_seated(&self) -> bool {
        self.is_seated
    }

    pub fn show(&mut self, items: &[FeedItem]) {
        self.unheard.extend_from_slice(items);
    }

    /// Has a case judged against all that is visible.
    pub fn hear(&mut self, cx: &mut Context, case: Case) {
        cx.work(JudgeTask::Hear(std::mem::take(&mut self.unheard), Some(case)));
    }

    /// Keeps the judge up to date between cases, and has it solve.
    pub fn tick(&mut self, cx: &mut Context) {
        if self.is_seated && !self.unheard.is_empty() {
            cx.work(JudgeTask::Hear(std::mem::take(&mut self.unheard), None));
        }
    }
}
