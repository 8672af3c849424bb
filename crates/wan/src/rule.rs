//! How a person states what lines are like.

use serde::{Deserialize, Serialize};

use crate::line::Quality;

/// Distances along a road, of which no two pairs are equally far apart.
const MILESTONES: [u64; 8] = [0, 1, 3, 7, 12, 20, 30, 44];

/// Sets some properties of one line, or of all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// The names of two sites. Without them, it is for every line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub between: Option<[String; 2]>,
    /// The round trip.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ms: Option<u64>,
    /// The speed each way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mbit: Option<f64>,
    /// The share of packets lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
}

impl Rule {
    /// Says which number is out of range, if one is.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.ms > Some(10_000) {
            Err("a round trip is at most 10000 ms")
        } else if self.mbit.is_some_and(|mbit| !(0.01..=1e6).contains(&mbit)) {
            Err("a line's speed is from 0.01 to 1000000 Mbit/s")
        } else if self.loss_percent.is_some_and(|loss| !(0.0..=50.0).contains(&loss)) {
            Err("a line's loss is from 0 to 50 percent")
        } else {
            Ok(())
        }
    }

    /// What it makes of the line between two sites.
    pub fn apply(&self, [one, other]: [&str; 2], quality: Quality) -> Quality {
        if self.between.as_ref().is_some_and(|it| *it != [one, other] && *it != [other, one]) {
            return quality;
        }
        Quality {
            round_trip_us: self.ms.map_or(quality.round_trip_us, |ms| ms * 1_000),
            mbit: self.mbit.or(quality.mbit),
            loss_percent: self.loss_percent.unwrap_or(quality.loss_percent),
        }
    }
}

/// A different round trip for each pair of sites, from `least` to `most`. They lie along one road, and each is a little off it.
pub fn spread(sites: usize, least: u64, most: u64) -> impl Iterator<Item = ([usize; 2], u64)> {
    const { assert!(MILESTONES.len() >= loft_server::MAX_SITES) };
    (0..sites).flat_map(move |far| {
        (0..far).map(move |near| {
            let (beyond, longest) = (MILESTONES[far] - MILESTONES[near] - 1, MILESTONES[sites - 1] - 1);
            ([near, far], least + (most - least) * beyond / longest.max(1))
        })
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn six_sites_have_fifteen_round_trips_from_the_least_to_the_most() {
        let all = BTreeSet::from_iter(spread(6, 20, 300).map(|(_, ms)| ms));
        assert_eq!((all.len(), all.first(), all.last()), (15, Some(&20), Some(&300)));
    }

    #[test]
    fn a_rule_changes_only_what_it_names_on_its_own_line_both_ways() {
        let rule = Rule { between: Some(["a", "b"].map(String::from)), mbit: Some(2.0), ..Rule::default() };
        let usual = Quality { round_trip_us: 7, ..Quality::default() };
        assert_eq!(rule.apply(["b", "a"], usual), Quality { mbit: Some(2.0), ..usual });
        assert_eq!(rule.apply(["a", "c"], usual), usual);
        assert!(Rule { mbit: Some(f64::NAN), ..rule }.check().is_err());
    }
}
