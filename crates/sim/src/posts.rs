//! Runs in which people also make, replace and end posts.

use loft_layout::Request;

use crate::FIRST_CHANGING_SEED;
use crate::dice::Topic;
use crate::world::World;

/// Within each [`FIRST_CHANGING_SEED`] seeds, ten million from here on have posts. Half of those are blended too.
pub const FIRST_POSTING_SEED: u64 = 405_000_000;
const POSTING_SEEDS: u64 = 10_000_000;

pub fn has_posts(seed: u64) -> bool {
    (FIRST_POSTING_SEED..FIRST_POSTING_SEED + POSTING_SEEDS).contains(&(seed % FIRST_CHANGING_SEED))
}

impl World<'_> {
    /// Half of the time, adds a change of a post to a request, or gives that in its place. There are few names, so they clash.
    pub fn with_posting(&mut self, copy: usize, request: Request) -> Request {
        let name = format!("branches/{}", self.dice.of(Topic::Person(copy)).index(6));
        if self.desks[copy].copy().layout().posts_named(&name).count() > 1 {
            self.tally.path("concurrent posts had one name");
        }
        let posting = match self.dice.of(Topic::Person(copy)).percent(30) {
            true => Request::Unpost { name },
            false => Request::Post {
                name,
                body: self.dice.of(Topic::Person(copy)).index(1_000_000).to_string().into(),
            },
        };
        match self.dice.of(Topic::Person(copy)).index(4) {
            0 => posting,
            1 => Request::Batch(vec![posting, request]),
            _ => request,
        }
    }
}
