//! A release is of one state that a majority of every site has stored. At rest, every server has every release and all the history.

use std::collections::BTreeSet;

use loft_server::{Roster, Server, Stage};

use super::{Check, Checked, Violation, ensure};
use crate::Tally;
use crate::cabinet::Files;
use crate::releases::named_in;

pub fn held_by_most(roster: &Roster, without: &[String], name: &str, holders: &BTreeSet<usize>) -> Checked {
    let sites = roster.servers(Stage::is_old).map(|server| roster.seats[server].site);
    for site in sites.filter(|&site| !without.contains(&roster.sites[site])) {
        for set in [Stage::is_old, Stage::is_new].map(|is_in| BTreeSet::from_iter(roster.set(site, is_in))) {
            let is_majority = 2 * (&set & holders).len() > set.len();
            ensure!(
                is_majority,
                Check::Files,
                "{name} is released, and of {set:?} only {holders:?} have stored it"
            );
        }
    }
    Ok(())
}

pub fn differed(one: usize, other: usize) -> Checked {
    Err(Violation::new(Check::Files, format!("s{one} and s{other} found different states at one point")))
}

pub fn all_kept(servers: &[(usize, &Server, Files)], tally: &mut Tally) -> Checked {
    for (index, server, files) in servers {
        for name in server.register().into_iter().flat_map(|register| named_in(register)) {
            tally.check("a server had a release at rest");
            ensure!(files.releases.contains(&name), Check::Files, "s{index} is whole without release {name}");
        }
        let missing = files.missing_history(&server.extent().0);
        tally.check("a server had all the history");
        ensure!(missing.is_empty(), Check::Files, "s{index} is whole without the history from {missing:?}");
    }
    Ok(())
}
