//! Audits that a peer began, and may never end.
//!
//! Copies may have reloaded from that peer before it was mended, and have moved since. It would have made them reload
//! again. If it falls silent, restarts or is retired first, whoever knew of its audit owes that reload.

use std::collections::BTreeMap;

use super::{Auditing, Forks};
use crate::context::Context;

/// The peers that were auditing when last heard, and their runs.
#[derive(Default)]
pub(super) struct Orphans(BTreeMap<usize, Option<u64>>);

impl Orphans {
    pub fn watch(&mut self, cx: &Context) {
        for server in cx.config.peers() {
            let run = cx.peers[server].run;
            if is_at_work(cx, server, *self.0.get(&server).unwrap_or(&run)) {
                match cx.peers[server].auditing {
                    Auditing::No => self.0.remove(&server),
                    _ => self.0.insert(server, run),
                };
            }
        }
    }

    /// Whether there is a reload to take over. Until the first one, no copy can have had its reload too early.
    pub fn adopt(&mut self, cx: &Context) -> bool {
        let (before, has_reloaded) =
            (self.0.len(), Forks::version(&cx.replica.ledger().rulings.register) > 0);
        self.0.retain(|&server, &mut run| match has_reloaded {
            true => is_at_work(cx, server, run),
            false => cx.peers[server].run == run,
        });
        has_reloaded && self.0.len() < before
    }
}

fn is_at_work(cx: &Context, server: usize, run: Option<u64>) -> bool {
    let peer = &cx.peers[server];
    peer.run == run && cx.since(peer.heard_us) < cx.config.silence_us
}
