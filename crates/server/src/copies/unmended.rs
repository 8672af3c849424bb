//! The writers whose saved edits a node's layout may lack, until a fork is mended.
//!
//! A clone that took a snapshot or a patch of that layout would lose sight of its own saved work. So a copy that names such a
//! writer in its hello is given neither. It keeps what it has, and loads a snapshot once the layout is mended. One with no layout
//! waits too, even on a suspicion that the server has no way to test yet.

use std::collections::BTreeMap;

use loft_wire::{Suspects, Vector};

use super::session::Session;

#[derive(Default)]
pub(super) struct Unmended {
    pub writers: Suspects,
    /// For each writer that was among them when the feed had a patch, the end of the last such patch.
    patched: BTreeMap<u64, Vector>,
}

impl Unmended {
    /// Whether a session must wait for its snapshot.
    pub fn holds(&self, session: &Session) -> bool {
        self.writers.keys().any(|&writer| session.names(writer))
    }

    /// Takes a patch that has brought the feed to `visible`.
    pub fn note_patch(&mut self, visible: &Vector) {
        self.patched.extend(self.writers.keys().map(|&writer| (writer, visible.clone())));
    }

    /// Whether the feed since `have` is free of such patches, for any writer that a session may serve.
    pub fn may_resume(&self, session: &Session, have: &Vector) -> bool {
        self.patched
            .iter()
            .all(|(&writer, end)| have.covers(end) || !session.is_relay && !session.names(writer))
    }

    /// Call it when the feed starts again.
    pub fn forget_patches(&mut self) {
        self.patched.clear();
    }
}
