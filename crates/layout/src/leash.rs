//! Watching the work of a query or a search from another thread, and ending it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// What ties queries and [searches](crate::Layout::put_on) to whoever wants their answers. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct Leash(Arc<State>);

#[derive(Debug, Default)]
struct State {
    steps: AtomicU64,
    is_cut: AtomicBool,
}

impl Leash {
    /// At most about how many bytes have been compared so far.
    pub fn steps(&self) -> u64 {
        self.0.steps.load(Relaxed)
    }

    /// From now on the answers are quick and wrong, so call it only once nobody will use them.
    pub fn cut(&self) {
        self.0.is_cut.store(true, Relaxed);
    }

    /// Says whether to take so many steps. Threads that share a query may lose some of each other's.
    #[inline]
    pub fn allows(&self, steps: usize) -> bool {
        self.0.steps.store(self.steps() + steps as u64, Relaxed);
        !self.0.is_cut.load(Relaxed)
    }
}

impl crate::Layout {
    /// Has searches of it, and of its clones, give up once a leash is [cut](Leash::cut).
    pub fn put_on(&mut self, leash: Leash) {
        self.leash = Some(leash);
    }

    /// Whether that has happened.
    #[inline]
    pub fn is_unwanted(&self) -> bool {
        self.leash.as_ref().is_some_and(|it| it.0.is_cut.load(Relaxed))
    }
}
