//! How a server comes to be the arbiter, and stops.
//!
//! ```text
//! follower ── become_candidate ──▶ candidate ── become_arbiter ──▶ arbiter
//!     ▲                                │                              │
//!     └──────── become_follower ───────┴──────────────────────────────┘
//! ```
//!
//! One that leaves office while it still leads the consensus group goes round again, with a new docket. One that hands
//! over to a new panel goes back to candidate, by `become_heir`.

use super::Server;
use crate::Notice;
use crate::arbiter::{Docket, Link, Office, Tag};
use crate::context::Context;
use crate::workers::JudgeTask;

#[derive(Default)]
pub(super) enum Tenure {
    #[default]
    Follower,
    /// A majority backs it. The judge's layout is cloned while the votes come in.
    Candidate(Box<Docket>),
    /// It leads, and every earlier ruling is visible.
    Arbiter(Box<Office>),
}

impl Tenure {
    pub fn office(&self) -> Option<&Office> {
        if let Tenure::Arbiter(office) = self { Some(office) } else { None }
    }

    pub fn office_mut(&mut self) -> Option<&mut Office> {
        if let Tenure::Arbiter(office) = self { Some(office) } else { None }
    }
}

impl Server {
    /// Call it once the chain is drained.
    pub(super) fn follow_election(&mut self) {
        let consensus = self.chain.consensus();
        let is_backed = consensus.is_some_and(|it| it.is_backed());
        let may_rule = consensus.is_some_and(|it| it.is_leading())
            && self.cx.replica.ledger().rulings.count == self.chain.head().number;
        match self.tenure {
            Tenure::Follower if is_backed => self.become_candidate(),
            Tenure::Candidate(_) if !is_backed => self.become_follower(),
            _ => {}
        }
        if may_rule {
            self.become_arbiter();
        }
    }

    /// A candidate stays one.
    pub(super) fn leave_office(&mut self) {
        if self.is_arbiter() {
            self.become_follower();
        }
    }

    /// An arbiter that has handed over to a panel of its own stands there with the same judge's layout, unless that is being
    /// rebuilt, which only an office does.
    pub(super) fn become_heir(&mut self, head: Link) {
        self.tenure = match std::mem::take(&mut self.tenure) {
            Tenure::Arbiter(office) if office.has_ended_with(head) && office.docket.rebuild.is_none() => {
                self.cx.notice(Notice::Arbiter(false));
                Tenure::Candidate(Box::new(office.docket))
            }
            other => other,
        };
    }

    /// Gives an input to the docket of the office that it holds, or stands for.
    pub(super) fn with_docket(&mut self, input: impl FnOnce(&mut Docket, &mut Context)) {
        match &mut self.tenure {
            Tenure::Follower => {}
            Tenure::Candidate(docket) => input(docket, &mut self.cx),
            Tenure::Arbiter(office) => input(&mut office.docket, &mut self.cx),
        }
    }

    fn become_candidate(&mut self) {
        let tag = Tag { stream: self.cx.stream, term: self.terms_of_office };
        self.terms_of_office += 1;
        self.tenure = Tenure::Candidate(Box::new(Docket::new(&mut self.cx, tag)));
    }

    fn become_arbiter(&mut self) {
        self.tenure = match std::mem::take(&mut self.tenure) {
            Tenure::Candidate(docket) => {
                self.cx.notice(Notice::Arbiter(true));
                Tenure::Arbiter(Box::new(Office::open(&self.cx, &self.chain, *docket)))
            }
            other => other,
        };
    }

    fn become_follower(&mut self) {
        self.cx.work(JudgeTask::Seat(None));
        if let Tenure::Arbiter(_) = std::mem::take(&mut self.tenure) {
            self.cx.notice(Notice::Arbiter(false));
        }
    }
}
