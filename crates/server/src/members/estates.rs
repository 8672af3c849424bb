//! Deciding when a missing server that has come back can be retired: once nothing depends on its disk alone.
//!
//! Only a witness speaks for its own disk. Any other hands over what it has once it is written off.
//!
//! Nothing is fetched here. A missing server is still a peer, so what only it has is a gap like any other.

use std::collections::BTreeMap;

use loft_wire::Vector;

use super::steward::{answers, holds};
use crate::context::Context;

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
