//! Fetching a snapshot, which the relay does as a copy would and never decodes.
//!
//! What it keeps is all that a new copy is sent before `CaughtUp`: the snapshot, and the feed since. That reaches
//! at least as far as the relay's own feed did when it asked, so that feed can always continue it.

use bytes::Bytes;
use loft_copy::wait::CATCH_UP_US;
use loft_wire::{ToCopy, Vector};

use crate::relay::{Uplink, hear};

/// A server that is making a snapshot goes on sending heartbeats.
const SILENCE_US: u64 = 1_000_000;

pub(crate) struct Fetch {
    pub uplink: Uplink,
    pub frames: Vec<Bytes>,
    /// What the frames bring a copy to (compact).
    pub vector: Vector,
    pub mended_upto: u64,
    pub is_complete: bool,
}

impl Fetch {
    pub fn new(uplink: Uplink) -> Self {
        Self { uplink, frames: Vec::new(), vector: Vector::default(), mended_upto: 0, is_complete: false }
    }

    pub fn receive(&mut self, now_us: u64, frame: &[u8]) -> Result<(), String> {
        let Some(message) = hear(&mut self.uplink, now_us, frame)? else { return Ok(()) };
        match &message {
            ToCopy::Snapshot { vector, mended_upto, .. } => {
                (self.frames, self.vector, self.mended_upto) = (Vec::new(), vector.clone(), *mended_upto)
            }
            ToCopy::Packed(_) | ToCopy::CaughtUp if self.frames.is_empty() => {
                return Err("the server sent no snapshot".into());
            }
            ToCopy::Packed(packed) => {
                for item in self.uplink.unpacker.unpack(packed).map_err(|error| error.to_string())? {
                    item.advance(&mut self.vector);
                    if item.is_patch() {
                        self.mended_upto = 0;
                    }
                }
            }
            other => {
                self.is_complete |= *other == ToCopy::CaughtUp;
                return Ok(());
            }
        }
        self.frames.extend(loft_wire::encode(&message));
        Ok(())
    }

    pub fn is_overdue(&self, now_us: u64) -> bool {
        now_us > self.uplink.progress_us + CATCH_UP_US
            || !self.is_complete && now_us > self.uplink.heard_us + SILENCE_US
    }
}
