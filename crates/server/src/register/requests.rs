//! The changes to the register that were asked of this server, until each has an outcome.
//!
//! A change is sent to the arbiter again and again. Its outcome is read from this server's own register, so
//! whoever hears of it can also see its effect here.

use super::{Change, RegisterError};
use crate::context::Context;
use crate::message::Message;
use crate::{Action, Notice};

const MAX_WAITING: usize = 64;
/// Where a ruling can be expected, a change outwaits elections and slow disks for this many timeouts.
const HOPEFUL_TIMEOUTS: u64 = 3;

struct Waiting {
    change: Change,
    since_us: u64,
    /// When a ruling could last be expected, or else when it was asked for.
    hopeful_us: u64,
    /// The arbiter that was known when it was last sent, and when that was.
    sent: Option<(Option<usize>, u64)>,
}

#[derive(Default)]
pub(crate) struct Requests(Vec<Waiting>);

impl Requests {
    pub fn add(&mut self, cx: &mut Context, change: Change) {
        if change.is_too_large() {
            answer(cx, change.id, Err(RegisterError::TooLarge));
        } else if !cx.is_member()
            || cx.panel().place_of(cx.config.me).is_none()
            || self.0.len() >= MAX_WAITING
        {
            answer(cx, change.id, Err(RegisterError::Unavailable));
        } else {
            self.0.push(Waiting { change, since_us: cx.now_us(), hopeful_us: cx.now_us(), sent: None });
        }
    }

    /// Returns the changes for this server's own office, if it is the arbiter.
    pub fn poll(&mut self, cx: &mut Context, arbiter: Option<usize>) -> Vec<Change> {
        let mut own = Vec::new();
        self.0.retain_mut(|Waiting { change, since_us, hopeful_us, sent }| {
            if can_expect_ruling(cx) {
                *hopeful_us = cx.now_us();
            }
            let is_late = cx.since(*hopeful_us) >= cx.config.change_timeout_us
                || cx.since(*since_us) >= HOPEFUL_TIMEOUTS * cx.config.change_timeout_us;
            let outcome = cx.replica.ledger().rulings.register.outcome(change.id);
            if let Some(outcome) = outcome.or(is_late.then_some(Err(RegisterError::NoArbiter))) {
                answer(cx, change.id, outcome);
                return false;
            }
            if sent.is_none_or(|(to, at_us)| to != arbiter || cx.since(at_us) >= cx.config.request_timeout_us)
            {
                *sent = Some((arbiter, cx.now_us()));
                match arbiter {
                    Some(arbiter) if arbiter == cx.config.me => own.push(change.clone()),
                    _ => send_to_arbiter(cx, arbiter, change.clone()),
                }
            }
            true
        });
        own
    }
}

/// Whether it reaches a majority of the voters, and could log what they rule.
fn can_expect_ruling(cx: &Context) -> bool {
    let voters = &cx.panel().voters;
    let reached = voters.iter().filter(|&&voter| voter == cx.config.me || cx.reaches(voter));
    !cx.cannot_log() && 2 * reached.count() > voters.len()
}

/// A server that does not vote may not know the arbiter, and so asks every peer. Only the one in office takes it.
pub(crate) fn send_to_arbiter(cx: &mut Context, arbiter: Option<usize>, change: Change) {
    cx.send_each(|_, peer| arbiter.is_none_or(|it| it == peer), &Message::Change(change));
}

fn answer(cx: &mut Context, id: u64, outcome: Result<u64, RegisterError>) {
    cx.actions.push(Action::Notice(Notice::Changed { id, outcome }));
}
