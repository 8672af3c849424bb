//! The connections that follow an inbox. Servers and relays both run this, and only a server reads the record.
//!
//! - Each has at most one page being read for it, or on its way to it.
//! - Rows for other writers move it on without a reading.
//! - The answer to its `Sync` is held until it has been sent the record as far as that had come.

use std::collections::{BTreeMap, BTreeSet};

use loft_wire::{Bookmark, Growth, Page, Reading, ToCopy, Whose};

use super::host::Host;
use crate::CopyId;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    /// It would take a page.
    Waiting,
    Reading {
        ticket: u64,
    },
    /// The reading is for an inbox that it no longer follows.
    Superseded {
        ticket: u64,
    },
    /// It has yet to take its last page.
    Sent,
}

impl Turn {
    fn ticket(self) -> Option<u64> {
        match self {
            Self::Reading { ticket } | Self::Superseded { ticket } => Some(ticket),
            Self::Waiting | Self::Sent => None,
        }
    }
}

struct Follower {
    id: u64,
    whose: Whose,
    definers: Vec<u64>,
    /// It has been sent all that concerns it up to here.
    upto: Option<Bookmark>,
    /// It has seen the record this far, at whichever node.
    least: Bookmark,
    /// Whether it has been sent a page that was not cut short.
    is_answered: bool,
    turn: Turn,
}

impl Follower {
    fn has_reached(&self, bookmark: Bookmark) -> bool {
        self.is_answered && self.upto >= Some(bookmark)
    }
}

/// `T` is the answer to a `Sync`.
pub(super) struct Followers<T> {
    all: BTreeMap<CopyId, Follower>,
    /// Those that may need a reading, so that an idle poll costs nothing.
    due: BTreeSet<CopyId>,
    /// The oldest and the newest held answer. If a later one replaced the oldest, that could be put off for ever.
    held: BTreeMap<CopyId, Vec<(Bookmark, T)>>,
    /// How far the record is known to have come.
    end: Bookmark,
    tickets: u64,
}

impl<T> Default for Followers<T> {
    fn default() -> Self {
        let (all, due, held, end) = Default::default();
        Self { all, due, held, end, tickets: 0 }
    }
}

impl<T> Followers<T> {
    pub fn has(&self, copy: CopyId) -> bool {
        self.all.contains_key(&copy)
    }

    /// Whether the page of this reading is still wanted.
    pub fn awaits(&self, copy: CopyId, ticket: u64) -> bool {
        self.all.get(&copy).is_some_and(|it| it.turn.ticket() == Some(ticket))
    }

    pub fn follow(
        &mut self,
        copy: CopyId,
        id: u64,
        (whose, definers): (Whose, Vec<u64>),
        after: Option<Bookmark>,
        least: Bookmark,
    ) {
        let ticket = self.all.get(&copy).and_then(|it| it.turn.ticket());
        let turn = ticket.map_or(Turn::Waiting, |ticket| Turn::Superseded { ticket });
        let least = least.max(after.unwrap_or_default());
        self.all.insert(copy, Follower { id, whose, definers, upto: after, least, is_answered: false, turn });
        self.due.insert(copy);
    }

    pub fn more(&mut self, copy: CopyId) {
        if let Some(follower) = self.all.get_mut(&copy).filter(|it| it.turn == Turn::Sent) {
            follower.turn = Turn::Waiting;
            self.due.insert(copy);
        }
    }

    pub fn retain(&mut self, is_connected: impl Fn(CopyId) -> bool) {
        self.all.retain(|&copy, _| is_connected(copy));
        self.held.retain(|&copy, _| is_connected(copy));
    }

    pub fn grown(&mut self, Growth { after, upto, writers }: &Growth) {
        self.end = self.end.max(*upto);
        for (&copy, follower) in self.all.iter_mut().filter(|(_, it)| it.upto < Some(*upto)) {
            let is_for_others = |writers: &BTreeSet<u64>| !follower.whose.meets_any(writers);
            if follower.has_reached(*after) && writers.as_ref().is_some_and(is_for_others) {
                follower.upto = Some(*upto);
            } else {
                self.due.insert(copy);
            }
        }
    }

    /// Takes the outcome of a reading, and returns what to send, if the follower still needs that.
    pub fn read(&mut self, copy: CopyId, ticket: u64, page: Page) -> Option<ToCopy> {
        let follower = self.all.get_mut(&copy).filter(|it| it.turn.ticket() == Some(ticket))?;
        self.due.insert(copy);
        if std::mem::replace(&mut follower.turn, Turn::Waiting) != (Turn::Reading { ticket }) {
            return None;
        }
        let is_news = !follower.is_answered || page.is_first || page.has_more || page.rows.is_some();
        follower.upto = follower.upto.max(Some(page.upto));
        // A copy that was told of more to come must hear that there is none.
        follower.is_answered = !page.has_more;
        follower.turn = if is_news { Turn::Sent } else { Turn::Waiting };
        is_news.then_some(ToCopy::Inbox { id: follower.id, page })
    }

    pub fn poll(&mut self, host: &mut impl Host) {
        while let Some(copy) = self.due.pop_first() {
            let is_behind = |it: &&mut Follower| it.turn == Turn::Waiting && !it.has_reached(self.end);
            if let Some(follower) = self.all.get_mut(&copy).filter(is_behind) {
                self.tickets += 1;
                let (ticket, whose, after) = (self.tickets, follower.whose.clone(), follower.upto);
                follower.turn = Turn::Reading { ticket };
                let (definers, least) = (follower.definers.clone(), self.end.max(follower.least));
                host.read_inbox(copy, Reading { ticket, whose, definers, after, least });
            }
        }
    }

    pub fn hold(&mut self, copy: CopyId, answer: T) {
        let held = self.held.entry(copy).or_default();
        held.truncate(1);
        held.push((self.end, answer));
    }

    /// The answers that need be held no longer, of copies that can be sent one.
    pub fn release(&mut self, is_live: impl Fn(CopyId) -> bool) -> Vec<(CopyId, T)> {
        let mut released = Vec::new();
        self.held.retain(|&copy, held| {
            let is_due =
                |(end, _): &mut _| is_live(copy) && self.all.get(&copy).is_none_or(|it| it.has_reached(*end));
            released.extend(held.extract_if(.., is_due).map(|(_, answer)| (copy, answer)));
            !held.is_empty()
        });
        released
    }
}
