//! Passing visible items from the engine to the history.
//!
//! The engine never waits and wakes nobody: it adds to a queue, which a thread empties from time to time. Items
//! that cannot be written stay there, and no checkpoint is written until they are durable. Those that find the queue
//! full are left out. The history knows that it lacks them.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use loft_history::History;
use loft_server::Item;

use super::aside;
use crate::process::Node;

/// Several checkpoints' worth, and each checkpoint empties the queue.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const RECORD_INTERVAL: Duration = Duration::from_millis(200);
/// After a power cut the log gives back whatever is not yet in a checkpoint, so this need not be short.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);

type Items = Vec<Arc<Item>>;

/// Visible items. The engine takes no lock here, since a thread of low priority could be holding it.
pub struct Queue {
    sender: Sender<Items>,
    /// With the items that were taken from it and are not yet recorded.
    receiver: Mutex<(Receiver<Items>, Items)>,
    size_bytes: AtomicUsize,
}

impl Default for Queue {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender, receiver: (receiver, Vec::new()).into(), size_bytes: 0.into() }
    }
}

impl Queue {
    /// Takes the items of one poll. They go in together, so those of a restart's whole log always fit.
    pub fn add(&self, items: Items) {
        if !items.is_empty() && self.size_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
            self.size_bytes.fetch_add(size_bytes(&items), Ordering::Relaxed);
            _ = self.sender.send(items);
        }
    }

    /// Forgets the last server's items. The next one shows again all that no checkpoint has.
    pub(super) fn clear(&self) {
        let (receiver, taken) = &mut *self.receiver.lock().expect("a panic ends the process");
        receiver.try_iter().for_each(drop);
        taken.clear();
        self.size_bytes.store(0, Ordering::Relaxed);
    }

    /// A question that follows this call sees all earlier items.
    pub(super) fn empty_into(&self, history: &History) -> io::Result<()> {
        let (receiver, taken) = &mut *self.receiver.lock().expect("a panic ends the process");
        taken.extend(receiver.try_iter().flatten());
        history.record(taken)?;
        self.size_bytes.fetch_sub(size_bytes(&std::mem::take(taken)), Ordering::Relaxed);
        Ok(())
    }
}

fn size_bytes(items: &Items) -> usize {
    items.iter().map(|item| item.size_bytes()).sum()
}

pub(super) fn start(node: Arc<Node>) {
    aside::spawn("history", move || {
        let mut synced = Instant::now();
        loop {
            std::thread::sleep(RECORD_INTERVAL);
            let Ok(stores) = node.past.stores() else { continue };
            let mut outcome = node.past.shown.empty_into(&stores.history);
            if synced.elapsed() >= SYNC_INTERVAL {
                (synced, outcome) = (Instant::now(), outcome.and(stores.history.sync()));
            }
            if let Err(error) = outcome {
                loft_link::warn_sparingly(format_args!("cannot write the history: {error}"));
            }
        }
    });
}
