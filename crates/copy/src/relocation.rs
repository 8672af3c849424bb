//! Taking a fair share of the copies to relays that have just been added.
//!
//! A copy draws among all relays for each of its connections, and moves that only if it has drawn a new one. So both kinds
//! of connection end evenly spread, by the fewest moves.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;

/// A relay is listed before it runs, and should not have all its copies arrive at once.
const DELAY_US: Range<u64> = 1_000_000..3_000_000;

/// Where a copy's connections are to go, and when.
#[derive(Clone, Default)]
pub(crate) struct Relocation {
    at_us: u64,
    first: Option<usize>,
    second: Option<usize>,
}

impl Relocation {
    pub fn draw(
        &mut self,
        now_us: u64,
        relays: &[usize],
        is_new: impl Fn(usize) -> bool,
        random: &mut impl Rng,
    ) {
        let has_new = relays.iter().any(|&relay| is_new(relay));
        for target in [&mut self.first, &mut self.second] {
            target.take_if(|relay| !relays.contains(relay));
            if has_new && let Some(&relay) = relays.choose(random).filter(|&&relay| is_new(relay)) {
                (*target, self.at_us) = (Some(relay), now_us + random.random_range(DELAY_US));
            }
        }
    }

    /// A relay to dial now, and whether that connection is to become the first.
    pub fn take_due(&mut self, now_us: u64) -> Option<(usize, bool)> {
        if now_us < self.at_us {
            return None;
        }
        self.first.take().map(|relay| (relay, true)).or_else(|| Some((self.second.take()?, false)))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn new_relays_get_their_share_of_both_connections_and_the_other_copies_stay() {
        let (mut random, mut moves) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), [[0; 2]; 5]);
        for _ in 0..1_000 {
            let mut relocation = Relocation::default();
            relocation.draw(0, &[0, 1, 2], |relay| relay == 2, &mut random);
            relocation.draw(0, &[0, 1, 2, 3, 4], |relay| relay > 2, &mut random);
            assert_eq!(relocation.take_due(0), None);
            while let Some((relay, is_first)) = relocation.take_due(DELAY_US.end) {
                moves[relay][usize::from(is_first)] += 1;
            }
        }
        assert_eq!(moves[..2], [[0; 2]; 2]);
        assert!(moves[2..].as_flattened().iter().all(|count| (160..240).contains(count)), "{moves:?}");
    }
}
