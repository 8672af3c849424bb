//! The steps from one roster to the next, and what every roster must be like.
//!
//! ```text
//! steady ── begin ──▶ catching up ── overlap ──▶ overlapping ── finish ──▶ steady
//!    │                     │                          │                      ▲
//!    │                   cancel                     cancel                   │
//!    │                     ▼                          │                      │
//!    └──── abandon ──▶ withdrawing ◀──────────────────┘                      │
//!                          └───────────────────────────────── finish ────────┘
//! ```
//!
//! A site that has lost its majority cannot wait for its old set. Giving those servers up leads straight to the overlap, from any state.
//! A server that may alone have saved edits is left *missing*, and only [`Roster::let_go`] retires it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{MAX_RELAYS, MAX_SEATS, MAX_SITE_SERVERS, MAX_SITES, Node, Roster, Stage, machine_of, seated_at};

/// A smaller site cannot lose a server and go on saving.
const MIN_SAFE_SERVERS: usize = 3;
const MAX_FORMER_RELAYS: usize = 128;

/// Why a step cannot be taken, or a roster cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

macro_rules! require {
    ($holds:expr, $($why:tt)*) => {
        if !$holds {
            return Err(Refusal(format!($($why)*)));
        }
    };
}

/// What an administrator asks for. Relays come and go at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Request {
    /// New servers, at old sites or new ones.
    pub add_servers: Vec<Node>,
    /// New relays.
    pub add_relays: Vec<Node>,
    /// The names of servers to retire and relays to remove.
    pub remove: Vec<String>,
    /// The names of servers to go on without at once, where too few are left for any other change. As many must be added.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub give_up: Vec<String>,
    /// A working site to take out, once the others have all its edits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub close: Option<String>,
    /// The version of the roster that this was decided on, if it must not be applied to another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
}

impl Roster {
    /// Whether a request adds or removes a server, and not only relays.
    pub fn has_servers_in(&self, request: &Request) -> bool {
        !request.add_servers.is_empty()
            || request.close.is_some()
            || request.remove.iter().any(|name| self.index_of(name).is_some())
    }

    /// Where the numbers in new relays' names start: above that of every removed relay, whose name is not kept.
    pub fn first_relay_number(&self) -> usize {
        // No relay's number is above the count of all that there have been. Once the list of former relays is full
        // that count is lost, and the most that each version of the roster could have added stands in for it.
        match self.former_relays.len() {
            0 => 1,
            removed @ ..MAX_FORMER_RELAYS => self.relays.len() + removed + 1,
            _ => (self.version as usize).saturating_add(1).saturating_mul(MAX_RELAYS).saturating_add(1),
        }
    }

    /// Starts a change. Nothing counts differently yet, unless servers are given up.
    pub fn begin(&self, request: &Request) -> Result<Self, Refusal> {
        require!(request.version.is_none_or(|it| it == self.version), "the nodes have changed meanwhile");
        let mut next = self.next(|stage| stage);
        for name in &request.remove {
            if let Some(server) = self.index_of(name) {
                require!(!self.is_retired(server), "{name} has been retired already");
                require!(
                    !self.is_missing(name),
                    "{name} has been replaced already, and may alone have saved edits: start it again, or see \
                     `loft machine write-off {}`",
                    machine_of(name)
                );
                next.seats[server].stage = Stage::Leaving;
            } else {
                require!(self.relays.iter().any(|relay| relay.name == *name), "there is no node {name:?}");
                // A machine's address is known without this.
                let removed = next.relays.extract_if(.., |it| it.name == *name);
                next.former_relays.extend(removed.filter(|_| machine_of(name) == name).map(|it| it.address));
                next.former_relays.drain(..next.former_relays.len().saturating_sub(MAX_FORMER_RELAYS));
            }
        }
        for server in &request.add_servers {
            require!(
                !self.is_done_with(&server.name),
                "{} was retired, and cannot be used again",
                server.name
            );
            require!(
                seated_at(&server.name).is_none_or(|it| it == next.version),
                "the name {} is for a later server",
                server.name
            );
            next.seat(server.clone(), Stage::Joining);
        }
        next.relays.extend(request.add_relays.iter().cloned());
        if !request.give_up.is_empty() {
            next.give_up(self, &request.give_up)?;
        } else if self.has_servers_in(request) {
            require!(!self.is_changing(), "another change of servers is in hand");
        }
        for site in next.changing_sites().filter(|&site| self.changing_sites().all(|it| it != site)) {
            let [old, new] = [Stage::is_old, Stage::is_new].map(|is_in| next.set(site, is_in).count());
            require!(
                new >= old.min(MIN_SAFE_SERVERS),
                "site {} would be left with {new} of its {old} servers, and needs {MIN_SAFE_SERVERS} to go on \
                 saving without one: replace the server instead",
                next.sites[site]
            );
        }
        for Node { site, .. } in &request.add_relays {
            require!(self.serving_sites().any(|it| self.sites[it] == *site), "there is no site {site:?}");
        }
        request.close.iter().try_for_each(|site| next.close(site))?;
        next.check().map(|()| next)
    }

    /// Stops waiting for missing servers. They must have handed over all that they saved, or have been written off by an
    /// administrator who was told what that may lose.
    pub fn let_go(&self, names: &[String]) -> Result<Self, Refusal> {
        require!(!self.is_changing(), "another change of servers is in hand");
        require!(!names.is_empty(), "no server is named");
        let mut next = self.next(|stage| stage);
        for name in names {
            let server = self.index_of(name).filter(|_| self.is_missing(name));
            let server = server.ok_or_else(|| Refusal(format!("there is no missing server {name:?}")))?;
            next.seats[server].stage = Stage::Withdrawn;
        }
        Ok(next)
    }

    fn close(&mut self, name: &str) -> Result<(), Refusal> {
        let site = self.serving_site(name)?;
        require!(self.serving_sites().count() > 1, "{name} is the only site");
        self.relays.retain(|relay| relay.site != name);
        let servers = Vec::from_iter(self.set(site, Stage::is_old));
        servers.into_iter().for_each(|server| self.seats[server].stage = Stage::Leaving);
        Ok(())
    }

    fn serving_site(&self, name: &str) -> Result<usize, Refusal> {
        let site = self.serving_sites().find(|&site| self.sites[site] == name);
        site.ok_or_else(|| Refusal(format!("there is no site {name:?}")))
    }

    fn give_up(&mut self, before: &Self, names: &[String]) -> Result<(), Refusal> {
        for name in names {
            let counts =
                |seat: &&mut crate::Seat| seat.name == *name && (seat.stage.is_old() || seat.stage.is_new());
            let seat = self.seats.iter_mut().find(counts);
            seat.ok_or_else(|| Refusal(format!("there is no server {name:?} to give up")))?.stage =
                Stage::Missing;
        }
        let voters = before.voters();
        let left = voters.iter().filter(|&&voter| self.seats[voter].stage != Stage::Missing);
        require!(2 * left.clone().count() > voters.len(), "the other servers could not choose an arbiter");
        require!(
            BTreeSet::from_iter(left.map(|&voter| self.seats[voter].site)).len() > 1,
            "one site alone cannot rule"
        );
        for (site, name) in before.sites.iter().enumerate() {
            let sizes = |is_in| [before, &*self].map(|roster| roster.set(site, is_in).count());
            let ([old, old_left], [new, new_left]) = (sizes(Stage::is_old), sizes(Stage::is_new));
            // Any one of those that are left may be alone in having an edit, so their majority must be all of them.
            require!(
                old_left == old || 2 * old_left <= old,
                "site {name} has a majority left: replace its servers instead"
            );
            require!(new_left == new, "site {name} needs a new server for each that is given up");
        }
        self.is_overlapping = true;
        Ok(())
    }

    /// Gives up the change in hand. Only the old sets count again, which have had a part in all that was saved.
    pub fn cancel(&self) -> Result<Self, Refusal> {
        require!(!self.has_withdrawn(), "the change is ending already; see `loft cluster wait`");
        require!(self.is_changing(), "no change is in hand");
        require!(
            !self.changing_sites().any(|site| self.is_rebuilding(site)),
            "too few of the old servers are left to go back to"
        );
        let next = self.next(|stage| match stage {
            Stage::Joining => Stage::Withdrawn,
            Stage::Leaving => Stage::Serving,
            other => other,
        });
        Ok(Self { is_overlapping: false, ..next })
    }

    /// Takes out a whole site at once, and with it whatever only that site has saved.
    pub fn abandon(&self, name: &str) -> Result<Self, Refusal> {
        let site = self.serving_site(name)?;
        require!(self.changing_sites().next().is_none(), "a change of servers is in hand; cancel it first");
        require!(
            2 * self.set(site, Stage::is_old).count() < self.servers(Stage::is_old).count(),
            "site {name} has half of the servers or more, so the others could not choose an arbiter"
        );
        require!(
            self.serving_sites().count() > 2,
            "one site alone cannot rule, not even on this: start site {name}'s servers again, if need be on empty folders"
        );
        let relays = self.relays.iter().filter(|relay| relay.site == name).map(|relay| relay.name.clone());
        let mut next = self.begin(&Request { remove: relays.collect(), ..Request::default() })?;
        self.set(site, |it| it != Stage::Retired)
            .for_each(|server| next.seats[server].stage = Stage::Withdrawn);
        Ok(next)
    }

    /// Makes the new sets count as well as the old.
    pub fn overlap(&self) -> Self {
        Self { is_overlapping: true, ..self.next(|stage| stage) }
    }

    /// Makes only the new sets count, and retires the rest. They must be the [voters](Self::voters) by then.
    pub fn finish(&self) -> Self {
        self.finish_doubting(&[])
    }

    /// The same, where nothing proves that those who leave these sites have handed over all that they saved.
    pub fn finish_doubting(&self, sites: &[usize]) -> Self {
        let mut next = self.next(|stage| stage);
        for seat in &mut next.seats {
            seat.stage = match seat.stage {
                Stage::Joining | Stage::Serving => Stage::Serving,
                Stage::Leaving if self.is_closing(seat.site) || sites.contains(&seat.site) => Stage::Missing,
                Stage::Missing => Stage::Missing,
                Stage::Leaving | Stage::Withdrawn | Stage::Retired => Stage::Retired,
            };
        }
        Self { is_overlapping: false, ..next }
    }

    /// Says what is wrong, if servers could not run with this roster.
    pub fn check(&self) -> Result<(), Refusal> {
        require!(self.seats.len() <= MAX_SEATS, "a cluster has at most {MAX_SEATS} servers in its life");
        require!(self.relays.len() <= MAX_RELAYS, "a cluster has at most {MAX_RELAYS} relays");
        require!(
            self.founders <= self.seats.len()
                && self.sites.len() <= self.seats.len()
                && self.seats.iter().all(|seat| seat.site < self.sites.len()),
            "the list of servers is malformed"
        );
        require!(self.serving_sites().next().is_some(), "a cluster needs a server");
        let sites: BTreeSet<usize> = self.present().map(|server| self.seats[server].site).collect();
        require!(sites.len() <= MAX_SITES, "a cluster has at most {MAX_SITES} sites");
        for site in sites {
            let count = self.set(site, Stage::is_old).count().max(self.set(site, Stage::is_new).count());
            let name = &self.sites[site];
            require!(
                count <= MAX_SITE_SERVERS,
                "site {name} has {count} servers, and must have 1 to {MAX_SITE_SERVERS}"
            );
        }
        let mut names = BTreeSet::new();
        for name in self.seats.iter().map(|seat| &seat.name).chain(self.relays.iter().map(|it| &it.name)) {
            let is_spent = self.index_of(name).is_some_and(|server| self.is_retired(server));
            require!(!is_spent || !names.contains(name), "{name} was retired, and cannot be used again");
            require!(names.insert(name), "two nodes are called {name}");
        }
        // A replacement may take the address of the server that it replaces.
        for is_in in [Stage::is_old, Stage::is_new] {
            let mut addresses = BTreeSet::new();
            let servers = self.servers(is_in).map(|server| &self.seats[server].address);
            for address in servers.chain(self.relays.iter().map(|relay| &relay.address)) {
                require!(addresses.insert(address), "two nodes have the address {address}");
            }
        }
        Ok(())
    }

    fn next(&self, advance: impl Fn(Stage) -> Stage) -> Self {
        let mut next = Self { version: self.version.saturating_add(1), ..self.clone() };
        next.seats.iter_mut().for_each(|seat| seat.stage = advance(seat.stage));
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's site is the first letter of its name.
    fn nodes(names: &str) -> Vec<Node> {
        let node =
            |name: &str| Node { name: name.into(), site: name[..1].into(), address: format!("{name}:1") };
        names.split_whitespace().map(node).collect()
    }

    fn request(add: &str, remove: &str) -> Request {
        let remove = remove.split_whitespace().map(String::from).collect();
        Request { add_servers: nodes(add), remove, ..Request::default() }
    }

    #[test]
    fn unsafe_or_senseless_changes_are_refused() {
        let first = Roster::founding(nodes("a1 a2 a3 b1"), nodes("ar"));
        let roster = first.begin(&request("a4", "a3")).unwrap().overlap().finish();
        let cases = [
            ("", "a1", "site a would be left with 2 of its 3"),
            ("", "b1", "site b would be left with 0 of its 1"),
            ("a5 a6 a7", "", "site a has 6 servers"),
            ("c1 d1 e1 f1 g1 h1 i1", "", "at most 8 sites"),
            ("a3", "", "a3 was retired"),
            ("ar", "", "two nodes are called ar"),
            ("", "a3", "retired already"),
            ("", "z9", "no node \"z9\""),
        ];
        for (add, remove, expected) in cases {
            let refusal = roster.begin(&request(add, remove)).unwrap_err().to_string();
            assert!(refusal.contains(expected), "{refusal}");
        }
    }

    #[test]
    fn servers_change_one_request_at_a_time_and_relays_at_any_time() {
        let begun = Roster::founding(nodes("a1"), nodes("ar")).begin(&request("b1", "")).unwrap();
        assert!(begun.begin(&request("a2", "")).is_err());
        assert!(begun.begin(&request("", "ar")).unwrap().relays.is_empty());
        assert_eq!((begun.sets(1).count(), begun.overlap().sets(1).count()), (0, 1));
        for cancelled in [begun.cancel().unwrap(), begun.overlap().cancel().unwrap()] {
            assert_eq!((cancelled.sets(1).count(), cancelled.voters()), (0, vec![0]));
            assert!(!cancelled.is_retired(1) && cancelled.begin(&request("a2", "")).is_err());
            assert_eq!(cancelled.finish().present().collect::<Vec<_>>(), [0]);
        }
    }

    #[test]
    fn a_site_is_abandoned_with_its_relays_only_if_the_rest_are_a_majority() {
        let roster = Roster::founding(nodes("a1 b1 c1"), nodes("ar cr")).abandon("c").unwrap().finish();
        assert_eq!((Vec::from_iter(roster.present()), &roster.relays), (vec![0, 1], &nodes("ar")));
        assert!(roster.abandon("b").is_err() && roster.abandon("c").is_err());
        let two_sites = Roster::founding(nodes("a1 a2 a3 b1"), Vec::new());
        assert!(two_sites.abandon("b").unwrap_err().to_string().contains("empty folders"));
    }

    #[test]
    fn servers_are_given_up_only_where_no_majority_is_left_and_there_is_no_way_back() {
        let giving_up = |add, lost| Request { give_up: request("", lost).remove, ..request(add, "") };
        let first = Roster::founding(nodes("a1 a2 a3 b1 b2 b3"), []);
        let cases = [
            ("a4", "a1", "a majority left"),
            ("a4", "a1 a2", "for each"),
            ("a4 a5 a6", "a1 a2 a3", "an arbiter"),
        ];
        for (add, lost, expected) in cases {
            assert!(
                first.begin(&giving_up(add, lost)).unwrap_err().to_string().contains(expected),
                "{expected}"
            );
        }
        let rebuilding = first.begin(&giving_up("a4 a5", "a1 a2")).unwrap();
        assert_eq!(Vec::from_iter(rebuilding.sets(0).map(Vec::from_iter)), [vec![2], vec![2, 6, 7]]);
        assert!(rebuilding.cancel().is_err());
        let rebuilt = rebuilding.begin(&giving_up("a6", "a5")).unwrap().finish();
        assert!(
            rebuilt.is_missing("a1")
                && !rebuilt.is_changing()
                && rebuilt.begin(&request("a7", "a1")).is_err()
        );
        assert!(rebuilt.begin(&request("", "a1")).is_err() && rebuilt.let_go(&["a3".into()]).is_err());
        assert!(rebuilt.let_go(&["a1".into()]).unwrap().finish().is_done_with("a1"));
    }

    #[test]
    fn a_site_is_rebuilding_whichever_of_its_servers_were_leaving_and_not_in_a_later_change() {
        let first = Roster::founding(nodes("a1 a2 a3 a4 a5 b1 b2 b3 c1 c2 c3"), []);
        let shrinking = first.begin(&request("", "a4 a5")).unwrap();
        let closing = first.begin(&Request { close: Some("a".into()), ..Request::default() }).unwrap();
        for (roster, add, lost) in
            [(&shrinking, "a6", "a3 a4 a5"), (&shrinking, "a6 a7 a8", "a1 a2 a3"), (&closing, "", "a1 a2 a3")]
        {
            let next =
                roster.begin(&Request { give_up: request("", lost).remove, ..request(add, "") }).unwrap();
            assert!(next.is_rebuilding(0) && next.cancel().is_err(), "{lost}");
            if !add.is_empty() {
                assert!(!next.finish().begin(&request("a9", "a6")).unwrap().overlap().is_rebuilding(0));
            }
        }
    }

    #[test]
    fn no_relay_gets_a_removed_ones_number_however_many_have_gone() {
        let (mut roster, mut highest) = (Roster::founding(nodes("a1"), []), 0);
        for count in [1, 3, MAX_RELAYS, 1].into_iter().chain([2; MAX_FORMER_RELAYS]) {
            let first = roster.first_relay_number();
            assert!(first > highest, "{first} has been used");
            highest = first + count - 1;
            let remove = Vec::from_iter((first..=highest).map(|number| format!("ar{number}")));
            let add_relays = nodes(&remove.join(" "));
            roster = roster.begin(&Request { add_relays, ..Request::default() }).unwrap();
            roster = roster.begin(&Request { remove, ..Request::default() }).unwrap();
        }
    }
}
