//! All that one connection is sent, in order, and when its feed goes out.
//!
//! - A first connection is written to at each send of the feed, and a second at each turn of those, as far as its
//!   [throttle](super::throttle) allows. Any other message takes with it the feed that has waited.
//! - A second that [dozes](loft_wire::Nap) is only told what it is not sent, and that is kept until it is woken.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use loft_wire::{HEARTBEAT_US, Nap, ToCopy, Vector};

use super::feed::{Needs, Run, Sending, Withheld};
use super::host::Host;
use super::throttle::Throttle;
use crate::CopyId;

/// A second connection's gap is so many times a first's, up to a silence after which its copy would still turn to it.
const SECONDS_GAP: u64 = 4;
const MAX_SECONDS_GAP_US: u64 = 50_000;
/// What a dozing connection has been told of is kept this long, in case the call to wake it is on its way.
const KEPT_US: u64 = 500_000;

struct Dozing {
    nap: Nap,
    kept: VecDeque<Arc<Withheld>>,
    /// How many sendings it has been told of, and how many of those are no longer kept.
    told: u64,
    dropped: u64,
}

pub(super) struct Outlet {
    id: CopyId,
    /// The feed that it has yet to be sent.
    deferred: Vec<Bytes>,
    sent_us: u64,
    /// Only for a copy that answers probes.
    throttle: Option<Throttle>,
    dozing: Option<Dozing>,
    /// The one that it has been given all of.
    pub run: Option<Run>,
    /// Whether something has been left out that its copy may need. It is sent nothing more, and must be closed.
    pub has_gap: bool,
}

impl Outlet {
    /// A relay is not paced, since all its copies would wait for it.
    pub fn new(id: CopyId, now_us: u64, is_paced: bool) -> Self {
        let throttle = is_paced.then(Throttle::default);
        Self { id, deferred: Vec::new(), sent_us: now_us, throttle, dozing: None, run: None, has_gap: false }
    }

    pub fn is_dozing(&self) -> bool {
        self.dozing.is_some()
    }

    fn next_run(&self, is_second: bool) -> Run {
        if is_second { self.run.unwrap_or(Run::Woken) } else { Run::Main }
    }

    /// Adds what it needs of the next sending.
    pub fn note_needs(&self, needs: &mut Needs, is_second: bool) {
        if self.is_dozing() {
            needs.withheld = true;
        } else {
            let run = self.next_run(is_second);
            needs.frames[run as usize] = true;
            needs.fresh[run as usize] |= self.run != Some(run);
        }
    }

    /// Takes that sending.
    pub fn defer(&mut self, sending: &Sending, is_second: bool) {
        if let Some(dozing) = &mut self.dozing {
            return dozing.kept.extend(sending.withheld.clone());
        }
        let run = *self.run.insert(self.next_run(is_second));
        self.deferred.extend_from_slice(&sending.frames[run as usize]);
    }

    fn gap_us(&self, now_us: u64, is_second: bool) -> u64 {
        let gap_us = self.throttle.as_ref().map_or(Some(0), |it| it.gap_us(now_us));
        match is_second {
            true => gap_us.map_or(MAX_SECONDS_GAP_US, |it| (SECONDS_GAP * it).min(MAX_SECONDS_GAP_US)),
            false => gap_us.unwrap_or(HEARTBEAT_US),
        }
    }

    /// Whether a first connection's feed would have to wait.
    pub fn is_throttled(&self, now_us: u64) -> bool {
        now_us < self.sent_us + self.gap_us(now_us, false)
    }

    /// Whether it must be sent something before the next tick, so as not to seem silent.
    pub fn is_quiet(&self, host: &impl Host, is_second: bool) -> bool {
        let quiet_us = host.now_us().saturating_sub(self.sent_us);
        quiet_us + host.limits().tick_us > HEARTBEAT_US && quiet_us >= self.gap_us(host.now_us(), is_second)
    }

    /// Sends the feed that has waited, or returns when that is allowed.
    pub fn offer(&mut self, host: &mut impl Host, is_second: bool) -> Option<u64> {
        if self.deferred.is_empty() {
            return None;
        }
        let due_us = self.sent_us + self.gap_us(host.now_us(), is_second);
        if host.now_us() < due_us {
            return Some(due_us);
        }
        self.send(host, &[]);
        None
    }

    /// Sends the feed that has waited, and then these frames.
    pub fn send(&mut self, host: &mut impl Host, frames: &[Bytes]) {
        // They may speak of the feed so far.
        self.has_gap |= self.is_dozing();
        let (has_feed, sent_us) = (!self.deferred.is_empty(), self.sent_us);
        self.write(host, frames);
        let is_write = self.run.is_some() && (has_feed || self.sent_us > sent_us);
        if is_write && self.throttle.as_mut().is_some_and(|it| it.probes(host.now_us(), has_feed)) {
            self.write(host, &loft_wire::encode(&ToCopy::Probe));
        }
    }

    fn write(&mut self, host: &mut impl Host, frames: &[Bytes]) {
        for frame in self.deferred.drain(..).chain(frames.iter().cloned()).filter(|_| !self.has_gap) {
            host.send(self.id, frame);
            self.sent_us = host.now_us();
        }
    }

    pub fn send_heartbeat(&mut self, host: &mut impl Host, heartbeat: &ToCopy) {
        let frames = loft_wire::encode(heartbeat);
        let Some(Dozing { nap, kept, told, dropped }) = &mut self.dozing else {
            return self.send(host, &frames);
        };
        let age_us = |it: &Withheld| host.now_us() - it.made_us;
        while kept.pop_front_if(|it| dropped < told && age_us(it) > KEPT_US).is_some() {
            *dropped += 1;
        }
        let (untold, mut vector) = (kept.iter().skip((*told - *dropped) as usize), Vector::default());
        for withheld in untold.take_while(|it| age_us(it) >= nap.grace_us.min(KEPT_US)) {
            vector.join(&withheld.raised);
            *told += 1;
        }
        let word = loft_wire::encode(&ToCopy::Withheld { nap: nap.number, vector, sendings: *told });
        self.write(host, &[word, frames].concat());
    }

    pub fn hear_echo(&mut self, now_us: u64) {
        self.throttle.iter_mut().for_each(|it| it.answer(now_us));
    }

    pub fn drop_throttle(&mut self) {
        self.throttle = None;
    }

    pub fn doze(&mut self, host: &mut impl Host, nap: Nap) {
        self.send(host, &[]);
        (self.dozing, self.run) = (Some(Dozing { nap, kept: VecDeque::new(), told: 0, dropped: 0 }), None);
    }

    /// Goes on with the feed after so many sendings, which the copy has from its other connection.
    pub fn wake(&mut self, host: &mut impl Host, passed: u64) {
        let Some(Dozing { kept, told, dropped, .. }) = self.dozing.take() else { return };
        if (dropped..=told).contains(&passed) {
            let lacking = kept.iter().skip((passed - dropped) as usize);
            self.deferred.extend(lacking.flat_map(|it| it.frames()).cloned());
            self.send(host, &[]);
        } else {
            self.has_gap = true;
        }
    }
}
