//! The constraint that last computed each attribute that a cut's removals have freed. Few cuts have to look one up.

use std::collections::BTreeMap;

use loft_layout::{Id, Priority};
use serde::{Deserialize, Serialize};

use crate::Encoded;
use crate::lost::Behind;
use crate::notes::{Kept, Place};

/// Beyond so many, they stay encoded until one is looked up.
const MOST_AT_HAND: usize = 4_096;

/// By the attribute that each has freed.
pub(crate) type Endings = BTreeMap<Place, Ended>;

/// A constraint as it was removed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ended {
    pub constraint: Id,
    /// Its other adjustable attributes.
    pub inputs: Box<[Place]>,
    /// Those that it only read.
    pub read: Box<[Place]>,
    pub removal: Priority,
    /// The wish at which its keep ranks.
    pub wish: Priority,
    /// If it computed another attribute than its follower, the keep which that had.
    pub turned: Option<Box<Kept>>,
    #[serde(skip)]
    pub behind: Option<Box<Behind>>,
}

#[derive(Clone, Default)]
pub(crate) struct Severed {
    at_hand: Endings,
    /// The later ones, in order.
    put_by: Encoded<(Place, Ended)>,
}

impl Severed {
    /// Notes one in the place of any earlier one.
    pub fn insert(&mut self, freed: Place, ended: Ended) {
        if ended.behind.is_some() || self.at_hand.len() < MOST_AT_HAND {
            self.all();
            self.at_hand.insert(freed, ended);
        } else {
            self.put_by.push(&(freed, ended));
        }
    }

    /// The same for each of some later ones.
    pub fn append(&mut self, later: Self) {
        if self.at_hand.is_empty() {
            return *self = later;
        }
        later.at_hand.into_iter().chain(later.put_by.iter()).for_each(|it| self.insert(it.0, it.1));
    }

    pub fn all(&mut self) -> &Endings {
        self.at_hand.extend(std::mem::take(&mut self.put_by).iter());
        &self.at_hand
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::Field;

    use super::*;

    #[test]
    fn the_last_for_each_attribute_is_found_however_many_there_are() {
        let (mut halves, mut lasts) = ([(); 2].map(|()| Severed::default()), BTreeMap::new());
        for time in 0..20_000 {
            let (freed, removal) = ((Id::new(time * time % 9_973, 1, 0), Field::X), Id::new(time, 1, 0));
            let (inputs, read, turned, behind) = Default::default();
            let ended = Ended { constraint: removal, inputs, read, removal, wish: removal, turned, behind };
            halves[usize::from(time >= 12_000)].insert(freed.clone(), ended);
            lasts.insert(freed, removal);
        }
        let [mut severed, later] = halves;
        severed.append(later);
        assert!(severed.all().iter().map(|(freed, it)| (freed, &it.removal)).eq(&lasts));
    }
}
