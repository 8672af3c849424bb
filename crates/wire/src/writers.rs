//! How far each writer has got.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Hashing more of an edit would hold up others.
const PRINTED_BYTES: usize = 64 << 10;

/// Tells an encoded edit from others, even under the same writer and number.
pub fn print(edit: &[u8]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(edit.len() as u64).to_le_bytes()).update(&edit[..edit.len().min(PRINTED_BYTES)]);
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
}

/// A writer's last edit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Last {
    /// Its number, or 0.
    pub seq: u64,
    /// The latest time of any so far, counting each side of a fork. An edit may name what either side made.
    pub time_us: u64,
}

impl Last {
    /// Moves on to an edit, and returns whether that is new.
    pub fn advance(&mut self, seq: u64, time_us: u64) -> bool {
        let is_new = seq > self.seq;
        *self = Self { seq: seq.max(self.seq), time_us: time_us.max(self.time_us) };
        is_new
    }
}

/// Each writer's last edit, retired or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writers(pub BTreeMap<u64, Last>);

impl Writers {
    /// Zeros for a writer that has made none.
    pub fn last(&self, writer: u64) -> Last {
        self.0.get(&writer).copied().unwrap_or_default()
    }

    /// Counts an edit, and returns whether it is new.
    pub fn advance(&mut self, writer: u64, seq: u64, time_us: u64) -> bool {
        self.0.entry(writer).or_default().advance(seq, time_us)
    }

    /// Takes whichever is further on, for each writer.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&writer, last)| _ = self.advance(writer, last.seq, last.time_us));
    }
}
