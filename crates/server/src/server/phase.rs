//! The life of one run of a server.
//!
//! ```text
//! catching up ── become_member ──▶ on probation ── become_witness ──▶ witness
//!      └────────────────────────────────┴── become_stopped ──────────────┴──▶ stopped
//! ```
//!
//! [`Join`] decides when each of the first two ends. A witness may also come to [rest](super::rest).

use loft_consensus::Disk;

use super::Server;
use crate::Notice;
use crate::clock::Clock;
use crate::join::Join;
use crate::message::Standing;
use crate::workers::Condition;

pub(super) enum Phase {
    /// It does not acknowledge, serve or vote.
    CatchingUp(Join),
    /// It is a member, but neither a `Sync` nor a cut takes its word.
    OnProbation(Join),
    Witness,
    /// For good, with the cause. Nothing more is acknowledged, and peers take the silence for a crash.
    Stopped(String),
}

impl Phase {
    pub fn lacks_its_estate(&self) -> bool {
        matches!(self, Phase::CatchingUp(join) | Phase::OnProbation(join) if join.lacks_its_estate)
    }

    /// Whether it has a bookmark. Its peers may then take its word before it has caught up itself.
    pub fn has_forgotten_nothing(&self) -> bool {
        matches!(self, Phase::CatchingUp(join) | Phase::OnProbation(join) if join.is_kept)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self, Phase::Stopped(_))
    }
}

impl Server {
    /// Does nothing until it has caught up.
    pub(super) fn become_member(&mut self) -> Result<(), String> {
        let (Phase::CatchingUp(join), cx) = (&mut self.phase, &self.cx) else { return Ok(()) };
        if !join.is_done(cx) || !Clock::is_set(cx, join.waited_us(cx)) {
            return Ok(());
        }
        let join = join.clone();
        if cx.standing != Standing::Sound {
            self.disk = Disk::Suspect;
        }
        self.take_seat()?;
        self.runs.catch_up(&mut self.cx);
        self.cx.standing = Standing::Member;
        if !join.lacks_its_estate {
            self.log.condition = Some(Condition::CaughtUp);
        }
        self.cx.arbiter_known_us = self.cx.now_us();
        self.reported_us = None;
        self.clock.resume(&self.cx);
        if !join.is_alone {
            self.cx.notice(Notice::Serving);
        }
        self.phase = Phase::OnProbation(join);
        Ok(())
    }

    /// Does nothing until its site has vouched for it.
    pub(super) fn become_witness(&mut self) {
        let Phase::OnProbation(join) = &mut self.phase else { return };
        if join.has_found_company(&self.cx) {
            self.cx.notice(Notice::Serving);
        }
        if !join.lacks_its_estate && join.is_vouched_for(&self.cx) {
            (self.phase, self.cx.is_witness, self.reported_us) = (Phase::Witness, true, None);
        }
    }

    pub(super) fn become_stopped(&mut self, problem: String) {
        self.copies.close_all(&mut self.cx, &problem);
        self.phase = Phase::Stopped(problem);
    }

    pub(super) fn fail(&mut self, cause: String) {
        self.cx.notice(Notice::Failed(cause.clone()));
        self.become_stopped(format!("the server has stopped: {cause}"));
    }
}
