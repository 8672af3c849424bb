//! Racks: the machines of one site that can die together. A machine that has been given none is alone in its own.
//! Names that differ only in case are one rack.
//!
//! See journal/racks.md.

use std::fmt;

use loft_roster::{Stage, machine_of};
use serde::{Deserialize, Serialize};

use crate::{Directory, Layout};

/// A rack whose death would leave a layout's site without a majority, though no one machine's would.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CrowdedRack {
    /// Its site's name.
    pub site: String,
    /// Its own, which another site may use too.
    pub rack: String,
}

impl fmt::Display for CrowdedRack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "rack {} at site {}", self.rack, self.site)
    }
}

impl Directory {
    pub(crate) fn rack(&self, machine: &str) -> Option<&str> {
        self.racks.get(machine).map(String::as_str)
    }

    /// How many others among these machines of a machine's site are in its rack.
    pub(crate) fn rack_mates(&self, machine: &str, among: &[&str]) -> usize {
        let Some(rack) = self.rack(machine) else { return 0 };
        let is_in_it = |other| self.rack(other).is_some_and(|it| it.eq_ignore_ascii_case(rack));
        among.iter().filter(|&&other| other != machine && is_in_it(other)).count()
    }

    /// The racks that have several of a layout's servers at their site, and half of them or more.
    pub fn crowded_racks(&self, layout: &Layout) -> Vec<CrowdedRack> {
        let Some(roster) = layout.placement().map(|it| &it.roster) else { return Vec::new() };
        let mut crowded = Vec::new();
        for site in roster.serving_sites() {
            let servers = roster.set(site, Stage::is_old);
            let machines = Vec::from_iter(servers.map(|seat| machine_of(&roster.seats[seat].name)));
            for machine in &machines {
                let count = 1 + self.rack_mates(machine, &machines);
                if count > 1 && 2 * count >= machines.len() {
                    let (site, rack) = (roster.sites[site].clone(), self.racks[*machine].clone());
                    crowded.push(CrowdedRack { site, rack });
                }
            }
        }
        let key = |it: &CrowdedRack| (it.site.clone(), it.rack.to_ascii_lowercase());
        crowded.sort_by_key(key);
        crowded.dedup_by_key(|it| key(it));
        crowded
    }
}
