//! What a step's author had seen of the live layout and of the branch. A box that is typed in shows no news, nor does a
//! clipboard, so that can be less than their view holds.

use loft_layout::{Id, Layout, Sight, Writer};

use crate::lay::{AHEAD_US, writer_in_views};
use crate::posts::stamp_in;
use crate::step::Step;

#[derive(Clone, Copy)]
pub(crate) struct Sighted<'a> {
    pub layout: &'a Layout,
    /// Of the author's view. Without it, they have seen all.
    pub sight: Option<&'a Sight>,
}

impl Sighted<'_> {
    pub fn had(self, edit: Id) -> bool {
        self.sight.is_none_or(|it| it.includes(self.layout, edit))
    }

    /// The same for a step, if this is the view. One that has done nothing there hid nothing.
    pub fn had_step(self, step: &Step) -> bool {
        let laid = Id::new(step.time_us + AHEAD_US, writer_in_views(stamp_in(&step.name).writer).get(), 0);
        !self.layout.has_seen(laid) || self.had(laid)
    }

    /// The time up to which they had a writer's edits, given that of its last.
    pub fn last_us(self, (writer, last_us): (Writer, u64)) -> u64 {
        let lacking = self.sight.filter(|_| !self.had(Id::new(last_us, writer.get(), 0)));
        lacking.map_or(last_us, |it| it.last_us(writer))
    }

    /// The time of the latest edit that they had.
    pub fn latest_us(self) -> u64 {
        match self.sight {
            Some(_) => self.layout.known_writers().0.into_iter().map(|it| self.last_us(it)).fold(0, u64::max),
            None => self.layout.latest_time(),
        }
    }
}
