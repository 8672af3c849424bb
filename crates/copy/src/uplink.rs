//! A copy's or a relay's connection to a node: how far it has come, when it was heard, and putting its messages together.

use loft_wire::{Decoder, ToCopy, Unpacker, WireError};

use crate::Link;
use crate::nap::Naps;
use crate::pair::Arrears;
use crate::wait::{Phase, Wait};

/// The next [piece](loft_wire::PIECE_BYTES) of a message may take this long, which is its time at 4 kB a second.
const PIECE_US: u64 = 4_000_000;

/// One connection. [`pair`](crate::pair) has the rules for two of them.
#[derive(Clone, Debug)]
pub struct Uplink<Own> {
    /// Its name for the driver.
    pub link: Link,
    /// The driver's index of the node.
    pub node: usize,
    /// When it was dialled.
    pub dialled_us: u64,
    /// What the node's time was taken to be then.
    pub dialled_time_us: u64,
    /// How far it has come.
    pub phase: Phase,
    /// What the other connection has brought before it.
    pub arrears: Arrears,
    /// When the node was last heard.
    pub heard_us: u64,
    /// When the node last got on with what is awaited.
    pub progress_us: u64,
    /// For its packed feed.
    pub unpacker: Unpacker,
    decoder: Decoder,
    pub(crate) naps: Naps,
    /// What only a copy, or only a relay, keeps of it.
    pub own: Own,
}

impl<Own> Uplink<Own> {
    /// One that is being dialled now.
    pub fn new(link: Link, node: usize, now_us: u64, dialled_time_us: u64, own: Own) -> Self {
        Self {
            link,
            node,
            dialled_us: now_us,
            dialled_time_us,
            phase: Phase::Greeting,
            arrears: Arrears::default(),
            heard_us: now_us,
            progress_us: now_us,
            unpacker: Unpacker::default(),
            decoder: Decoder::from_node(),
            naps: Naps::default(),
            own,
        }
    }

    /// The message that a frame completes.
    pub fn hear(&mut self, now_us: u64, frame: &[u8]) -> Result<Option<ToCopy>, WireError> {
        self.heard_us = now_us;
        let was_busy = self.is_busy();
        let message = self.decoder.push(frame)?;
        if message.is_none() || was_busy {
            self.progress_us = now_us;
        }
        match message {
            Some(ToCopy::Packed(_)) => self.naps.note_feed(now_us),
            Some(ToCopy::Probe) => self.naps.is_allowed = true,
            _ => {}
        }
        Ok(message)
    }

    /// The size of the message that is on its way, so far.
    pub(crate) fn partial_bytes(&self) -> usize {
        self.decoder.held_bytes()
    }

    /// Whether a message is on its way. All else that the node says is behind it.
    pub(crate) fn is_busy(&self) -> bool {
        self.partial_bytes() > 0
    }

    /// When its silence begins to count.
    pub(crate) fn quiet_us(&self) -> u64 {
        self.heard_us + if self.is_busy() { PIECE_US } else { 0 }
    }

    /// When its lack of progress does.
    pub(crate) fn idle_us(&self) -> u64 {
        if self.is_busy() { self.quiet_us() } else { self.progress_us }
    }

    /// What its time limits go by.
    pub fn wait(&self, unsaved_bytes: usize, slowness: u64) -> Wait {
        Wait {
            phase: self.phase,
            heard_us: self.quiet_us(),
            progress_us: self.idle_us(),
            unsaved_bytes,
            slowness,
        }
    }
}
