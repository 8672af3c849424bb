//! What a relay and a server say to each other, beyond what any copy and a server do.
//!
//! ```text
//! relay:  Hello                                 Edits..  Sync  Load
//! server:       Welcome [Tally] Feed.. CaughtUp Feed..  Saved..  Synced  Least
//! ```
//!
//! A relay's hello names no writers, and its `Edits` may be any writer's. Where a copy would be sent a
//! snapshot, it is sent a [`Tally`]. It fetches snapshots on another connection, as a copy.

use serde::{Deserialize, Serialize};

use crate::{Growth, Page, Reading, Seals, Vector, Writers};

/// The path of the WebSocket on which a server serves relays.
pub fn relay_path(layout: &str) -> String {
    format!("/layouts/{layout}/relay")
}

/// What only a relay sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay {
    /// Says how busy it is, and asks for [`ToRelay::Least`].
    Load {
        /// How many copies it serves.
        copies: usize,
    },
    /// Asks for a [`ToRelay::Page`], for one of its copies.
    Read(Reading),
}

/// What only a relay is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// The feed continues from here.
    Tally(Box<Tally>),
    /// How busy the site's least busy relay is.
    Least {
        /// How many copies it serves.
        copies: usize,
    },
    /// The record has grown. This comes before any `Synced` that covers the new rows.
    Grown(Growth),
    /// A page of an inbox.
    Page {
        /// That of the request.
        ticket: u64,
        /// The page.
        page: Page,
    },
    /// The writers whose saved edits the server's layout may lack from here on, until a fork is mended. At the welcome, it is none.
    Unmended(crate::Suspects),
    /// Whether some server is missing, and may yet bring back saved edits. At the welcome, none is.
    Missing(bool),
    /// The server has heard too few clocks to be sure of the time, so the wait of each early edit begins anew. It is repeated
    /// while that lasts.
    TimeInDoubt,
}

/// All that serving copies needs to know about a set of batches and rulings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The set, in full.
    pub vector: Vector,
    /// The seals of its rulings.
    pub seals: Seals,
    /// Each writer's last edit, retired or not.
    pub writers: Writers,
    /// The time of the newest edit.
    pub latest_us: u64,
}

impl Tally {
    /// Becomes the tally of both sets.
    pub fn merge(&mut self, other: &Tally) {
        self.vector.join(&other.vector);
        self.seals.merge(&other.seals);
        self.seals.fold(&mut self.vector);
        self.writers.merge(&other.writers);
        self.latest_us = self.latest_us.max(other.latest_us);
    }

    /// A writer's last edit, or 0.
    pub fn last_seq(&self, writer: u64) -> u64 {
        self.writers.last(writer).seq
    }
}
