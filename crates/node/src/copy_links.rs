//! The engine's end of every copy's connection, in a server or a relay.

use std::collections::HashMap;

use bytes::Bytes;
use loft_server::CopyId;

use crate::inbox::CopyLink;
use crate::metrics::ACTIVITY;

/// Gathers what one poll has for each copy, so that it goes out in one write.
#[derive(Default)]
pub struct CopyLinks {
    links: HashMap<CopyId, CopyLink>,
    frames: HashMap<CopyId, Vec<Bytes>>,
    closing: Vec<CopyId>,
}

impl CopyLinks {
    pub fn open(&mut self, copy: CopyId, link: CopyLink) {
        self.links.insert(copy, link);
    }

    pub fn forget(&mut self, copy: CopyId) {
        self.links.remove(&copy);
    }

    pub fn send(&mut self, copy: CopyId, frame: Bytes) {
        self.frames.entry(copy).or_default().push(frame);
    }

    /// Closes a connection after the frames that it has been given.
    pub fn close(&mut self, copy: CopyId) {
        self.closing.push(copy);
    }

    /// Writes the frames or hands them to the connections, and cuts off those that are too far behind.
    pub fn flush(&mut self, mut cut_off: impl FnMut(CopyId)) {
        for (copy, frames) in self.frames.drain() {
            if self.links.get(&copy).is_some_and(|link| link.tap.write(&frames)) {
                continue;
            }
            let size_bytes = frames.iter().map(Bytes::len).sum();
            if self.links.get_mut(&copy).is_some_and(|link| !link.outbox.push(frames, size_bytes))
                && let Some(link) = self.links.remove(&copy)
            {
                ACTIVITY.slow_copies.inc();
                _ = link.abort.send(());
                cut_off(copy);
            }
        }
        for copy in self.closing.drain(..) {
            self.links.remove(&copy);
        }
    }
}
