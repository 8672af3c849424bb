//! Deciding when a missing server that has come back can be retired: once nothing depends on its disk alone.
//!
//! Only a witness speaks for its own disk. Any other hands over what it has once it is written off.
//!
//! All the servers of a closed site are missing at first. Whatever they saved, a majority of them held. So once a majority have
//! handed over as witnesses, the rest go too. The register keeps count of that.
//!
//! Nothing is fetched here. A missing server is still a peer, so what only it has is a gap like any other.

use std::collections::BTreeMap;

use loft_roster::{Roster, Stage};
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use super::steward::{answers, holds};
use crate::context::Context;
use crate::register::{Register, Write};

const CLOSED: &str = "members/closed/";

/// What is left of the set that a site was closed with.
#[derive(Serialize, Deserialize)]
struct ClosedSet {
    /// The servers that have not handed over as witnesses.
    silent: Vec<String>,
    /// So many are no majority of the set.
    spare: usize,
}

impl ClosedSet {
    fn encode(&self) -> bytes::Bytes {
        postcard::to_stdvec(self).expect("it is plain data").into()
    }
}

/// The writes that go with the last step of a change, for the site that it closes.
pub(super) fn noting_closure(register: &Register, roster: &Roster) -> impl Iterator<Item = Write> {
    roster.changing_sites().filter(|&site| roster.is_closing(site)).map(|site| {
        let silent = Vec::from_iter(roster.set(site, Stage::is_old).map(|it| roster.seats[it].name.clone()));
        let set = ClosedSet { spare: silent.len().saturating_sub(1) / 2, silent };
        register.replacing(format!("{CLOSED}{}", roster.sites[site]), Some(set.encode()))
    })
}

/// Adds to some servers that have handed over those that they vouch for, and gives the writes that go with letting them go.
pub(super) fn vouch(cx: &Context, spent: &mut Vec<String>) -> Vec<Write> {
    let (roster, register) = (&cx.config.roster, &cx.replica.ledger().rulings.register);
    let mut writes = Vec::new();
    for (key, stored) in register.under(CLOSED) {
        let Ok(mut set) = postcard::from_bytes::<ClosedSet>(&stored.value) else { continue };
        let is_witness = |name: &str| roster.index_of(name).is_some_and(|it| cx.reaches_witness(it));
        set.silent.retain(|name| !(spent.contains(name) && is_witness(name)));
        let left = set.silent.iter().filter(|name| roster.is_missing(name) && !spent.contains(name));
        let left = Vec::from_iter(left.cloned());
        let is_over = left.is_empty() || set.silent.len() <= set.spare;
        spent.extend(left.into_iter().filter(|_| is_over));
        writes.push(register.replacing(key, (!is_over).then(|| set.encode())));
    }
    writes
}

/// What a missing server had, once it knew that it must take no more.
struct Estate {
    items: Vector,
    /// Another run may have lost some of those, which were never saved.
    run: Option<u64>,
    /// A trailing copy that has come to this ruling has settled them.
    settled_by: Option<u64>,
}

/// By server.
#[derive(Default)]
pub(super) struct Estates(BTreeMap<usize, Estate>);

impl Estates {
    /// The names of the servers that can go. This server's trailing copy has come to `settled`.
    pub fn handed_over(&mut self, cx: &Context, settled: &Vector, own_whole: Option<u64>) -> Vec<String> {
        let whole = |server: usize| if server == cx.config.me { own_whole } else { cx.peers[server].whole };
        let roster = &cx.config.roster;
        let register = &cx.replica.ledger().rulings.register;
        let is_written_off = |server: usize| register.written_off().any(|it| it == roster.seats[server].name);
        let missing = roster.missing().filter(|&it| cx.reaches_witness(it) || is_written_off(it));
        let back = missing.filter(|&it| answers(cx, it) && cx.peers[it].edition.covers(cx.edition()));
        let has_handed_over = |&server: &usize| {
            let (peer, site) = (&cx.peers[server], roster.seats[server].site);
            let has_heirs = cx.members.serving_sites.contains(&site);
            self.0.retain(|&of, estate| of != server || estate.run == peer.run);
            let estate = self.0.entry(server).or_insert_with(|| Estate {
                items: peer.accepted.clone(),
                run: peer.run,
                settled_by: None,
            });
            match has_heirs {
                true => {
                    cx.replica.visible().covers(&estate.items)
                        && cx.majority_at(site, |heir| {
                            (holds(cx, heir, &estate.items) && whole(heir).is_some()).into()
                        }) > 0
                }
                false => estate.is_settled(cx, settled, &whole),
            }
        };
        back.filter(has_handed_over).map(|server| roster.seats[server].name.clone()).collect()
    }
}

impl Estate {
    /// Other sites may have a closed site's edits only as a patch, and need its logs for their cut and its files for their history.
    fn is_settled(&mut self, cx: &Context, settled: &Vector, whole: &dyn Fn(usize) -> Option<u64>) -> bool {
        if self.items.iter().all(|at| settled.get(at.stream) >= at.seq) {
            self.settled_by.get_or_insert(settled.rulings);
        }
        let reached = |server: usize| {
            if server == cx.config.me { settled.rulings } else { cx.peers[server].trailing_rulings }
        };
        let reached = |server| reached(server).min(whole(server).unwrap_or(0));
        let mut sites = cx.members.serving_sites.iter();
        self.settled_by.is_some_and(|ruling| sites.all(|&site| cx.majority_at(site, reached) >= ruling))
    }
}
