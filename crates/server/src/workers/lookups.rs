//! Which volumes the cuts have looked in.
//!
//! A cut looks in the same volumes on every server, and again when it is worked through again. So a trailing copy that is
//! further on can tell an earlier one which of its volumes it will ever need.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// More than two sets of volumes at the default budget.
const MAX_VOLUMES: usize = 1_024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lookups {
    /// Nothing is known of the cuts up to this ruling.
    unknown_upto: u64,
    /// For each volume, the last ruling whose cut looked in it.
    last: BTreeMap<String, u64>,
}

impl Lookups {
    pub fn starting_after(ruling: u64) -> Self {
        Self { unknown_upto: ruling, last: BTreeMap::new() }
    }

    pub fn note(&mut self, ruling: u64, volumes: impl IntoIterator<Item = String>) {
        self.last.extend(volumes.into_iter().map(|name| (name, ruling)));
        while self.last.len() > MAX_VOLUMES {
            self.unknown_upto = self.last.values().copied().fold(ruling, u64::min);
            self.last.retain(|_, last| *last > self.unknown_upto);
        }
    }

    /// Whether a trailing copy that has come to `ruling` may need a volume to come as far as this one.
    pub fn may_need(&self, ruling: u64, volume: &str) -> bool {
        self.last.get(volume).copied().unwrap_or(self.unknown_upto) > ruling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_needed_before_a_cut_that_looked_in_it_or_that_is_forgotten() {
        let mut lookups = Lookups::starting_after(3);
        lookups.note(5, ["read".into()]);
        let needs = |it: &Lookups, ruling| ["read", "unread"].map(|name| it.may_need(ruling, name));
        assert_eq!([2, 4, 5].map(|at| needs(&lookups, at)), [[true, true], [true, false], [false, false]]);
        lookups.note(9, (0..MAX_VOLUMES).map(|it| it.to_string()));
        assert_eq!([4, 5].map(|at| needs(&lookups, at)), [[true, true], [false, false]]);
    }
}
