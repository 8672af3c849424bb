//! The first checkpoints of a cluster that starts from a backup.
//!
//! The layout stands for the batches of a stream that no server ever runs. They are judged, settled and
//! trimmed already, so the cluster starts as an old one would, and a server that lacks them merges a peer's checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Layout, Trailing};
use loft_store::Store;
use loft_wire::{StreamId, Vector};

use crate::ledger::Ledger;
use crate::record::{self, Checkpoint, LIVE_BLOB, Place, TRAILING_BLOB, TrailingCheckpoint};
use crate::register::{Change, Register, Write};

/// A settled layout and a register, for every founding server to start from.
pub struct Seed {
    vector: Vector,
    live: Vec<u8>,
    trailing: Vec<u8>,
}

impl Seed {
    /// The layout must have no pending definition. Seeds with the same `id` must be the same.
    pub fn new(
        id: u64,
        batches: u64,
        layout: &Layout,
        records: impl Iterator<Item = (String, Bytes)>,
    ) -> Result<Self, String> {
        if layout.unjudged_count() > 0 {
            return Err("the layout has definitions with no verdict".into());
        }
        let writes = records.map(|(key, value)| Write { key, expected: None, value: Some(value) }).collect();
        let mut register = Register::default();
        register.apply(&Change { id, writes });
        register.outcome(id).expect("it was just applied").map_err(|error| error.to_string())?;

        let mut ledger = Ledger { latest_us: layout.latest_time(), ..Ledger::default() };
        ledger.vector.advance(StreamId { server: 0, run: id }, batches);
        for (writer, seq, time_us) in layout.last_edits() {
            ledger.writers.advance(writer.get(), loft_wire::Last { seq, time_us, print: 0 });
        }
        ledger.rulings.judged = ledger.vector.clone();
        ledger.rulings.released = ledger.reach();
        ledger.rulings.register = Arc::new(register);

        let vector = ledger.vector.clone();
        let place = Place { done: vector.clone(), judged: vector.clone(), ..Place::default() };
        let trailing =
            TrailingCheckpoint { place, trailing: Trailing::rebase(layout.clone()).checkpoint().into() };
        let live = Checkpoint { ledger, layout: layout.checkpoint().into(), pending: Vec::new() };
        Ok(Self { vector, live: record::encode(&live), trailing: record::encode(&trailing) })
    }

    /// What a server that starts from it shows.
    pub fn vector(&self) -> &Vector {
        &self.vector
    }

    /// Writes it into a store that has just been created.
    pub fn plant(&self, store: &Store) -> Result<(), loft_store::Error> {
        store.handle().write_blob(TRAILING_BLOB, &self.trailing)?;
        store.handle().write_blob(LIVE_BLOB, &self.live)
    }
}
