//! A queue from the engine to one connection, bounded in bytes, that never makes the engine wait.
//!
//! It holds at most its limit beyond its largest item, so a snapshot of any size gets through, and so does the
//! traffic that builds up behind it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::mpsc;

/// What an item costs beyond its payload, so that many small ones are bounded too.
const ITEM_OVERHEAD_BYTES: usize = 128;

pub struct Outbox<T> {
    sender: mpsc::UnboundedSender<Queued<T>>,
    queued_bytes: Arc<AtomicUsize>,
    limit_bytes: usize,
    /// No queued item is larger than this.
    largest_bytes: usize,
}

pub type Drain<T> = mpsc::UnboundedReceiver<Queued<T>>;

/// An item, which counts against its outbox until it is dropped.
pub struct Queued<T> {
    pub item: T,
    size_bytes: usize,
    queued_bytes: Arc<AtomicUsize>,
}

impl<T> Drop for Queued<T> {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

pub fn outbox<T>(limit_bytes: usize) -> (Outbox<T>, Drain<T>) {
    let (sender, drain) = mpsc::unbounded_channel();
    (Outbox { sender, queued_bytes: Arc::default(), limit_bytes, largest_bytes: 0 }, drain)
}

impl<T> Outbox<T> {
    /// Queues an item, or drops it and returns false if the connection is too far behind or gone.
    pub fn push(&mut self, item: T, payload_bytes: usize) -> bool {
        let size_bytes = payload_bytes + ITEM_OVERHEAD_BYTES;
        let queued_bytes = self.queued_bytes.load(Ordering::Relaxed);
        let largest_bytes = self.largest_bytes.min(queued_bytes).max(size_bytes);
        if queued_bytes + size_bytes > self.limit_bytes + largest_bytes {
            return false;
        }
        self.largest_bytes = largest_bytes;
        self.queued_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.sender.send(Queued { item, size_bytes, queued_bytes: self.queued_bytes.clone() }).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(outbox: &mut Outbox<()>) -> usize {
        std::iter::from_fn(|| outbox.push((), 1000 - ITEM_OVERHEAD_BYTES).then_some(())).count()
    }

    #[test]
    fn one_item_of_any_size_fits_beside_the_limit_and_a_second_does_not() {
        let (mut outbox, mut drain) = outbox(10_000);
        assert!(outbox.push((), 1 << 30));
        assert!(!outbox.push((), 1 << 30));
        assert_eq!(fill(&mut outbox), 10);
        while drain.try_recv().is_ok() {}
        assert_eq!(fill(&mut outbox), 11, "the large item's room went with it");
    }
}
