//! Sharing a door's connections, so that one layout's callers cannot keep out another's.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

/// A layout may have this many connections for each that is still free.
const HELD_PER_FREE: usize = 7;

pub struct Shares {
    places: usize,
    /// Each connection has a clone of its layout's.
    layouts: Mutex<HashMap<String, Share>>,
}

/// One connection's place, until it is dropped.
pub type Share = Arc<()>;

impl Shares {
    pub fn new(places: usize) -> Self {
        Self { places, layouts: Mutex::default() }
    }

    pub fn take(&self, id: &str) -> Option<Share> {
        let (mut layouts, held) =
            (self.layouts.lock().expect("a panic ends the process"), |it: &Share| Arc::strong_count(it) - 1);
        layouts.retain(|_, share| held(share) > 0);
        let free = self.places - layouts.values().map(held).sum::<usize>();
        let own = layouts.entry(id.into()).or_default();
        (held(own) < HELD_PER_FREE * free).then(|| own.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layouts_that_take_all_they_can_leave_room_for_another() {
        let shares = Shares::new(8_192);
        let flood = |id| Vec::from_iter(std::iter::from_fn(|| shares.take(id)));
        let floods = ["a", "b", "c"].map(flood);
        assert_eq!(floods.each_ref().map(Vec::len), [7_168, 896, 112]);
        drop(floods);
        assert_eq!(flood("c").len(), 7_168);
    }
}
