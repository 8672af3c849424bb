//! The roster: a layout's servers and relays.
//!
//! - A server's index is the place of its *seat*. No name is used twice. A seat is, but only at the same site, and only
//!   among servers whose names say [when they were seated](seated_at), so that one which has been forgotten is known as such.
//! - A site's *old set* is its servers before the change in hand, and its *new set* those after it. A majority
//!   of the site means one of the old set, and while the sets *overlap* one of the new set as well.
//! - Each roster follows from the one before by one step, and its version is one higher.
//!
//! ```
//! use loft_roster::{Node, Request, Roster};
//!
//! let node = |name: &str| Node { name: name.into(), site: "yard".into(), address: format!("{name}:7400") };
//! let first = Roster::founding(["a", "b", "c"].map(node), []);
//! let request = Request { add_servers: vec![node("d")], remove: vec!["c".into()] , ..Request::default() };
//! let overlapping = first.begin(&request)?.overlap();
//! assert_eq!(overlapping.sets(0).map(Vec::from_iter).collect::<Vec<_>>(), [[0, 1, 2], [0, 1, 3]]);
//! assert_eq!(overlapping.finish().sets(0).map(Vec::from_iter).collect::<Vec<_>>(), [[0, 1, 3]]);
//! # Ok::<(), loft_roster::Refusal>(())
//! ```

mod steps;

use serde::{Deserialize, Serialize};

pub use steps::{Refusal, Request};

/// The most sites in a cluster.
pub const MAX_SITES: usize = 8;
/// The most servers at one site, before or after a change.
pub const MAX_SITE_SERVERS: usize = 5;
/// The most seats.
pub const MAX_SEATS: usize = 1_024;
/// Past so many seats, no server is called just what its machine is, since its seat could not be used again.
const MAX_PLAIN_NAMES: usize = 32;
/// The most relays.
pub const MAX_RELAYS: usize = 1_024;
/// How many edits a second one node should send its copies in all. That is about half a gigabit.
pub const FED_EDITS_PER_S: u32 = 2_500_000;

/// The machine that a server is on: its name, up to any dot.
pub fn machine_of(server: &str) -> &str {
    server.split_once('.').map_or(server, |(machine, _)| machine)
}

/// The rack that a relay was placed in: its name, after any second dot. That is all that copies know of racks.
pub fn rack_of(relay: &str) -> Option<&str> {
    relay.splitn(3, '.').nth(2)
}

/// The version of the roster that first listed a server, if it was [named](Roster::name_on) after the one before.
pub fn seated_at(server: &str) -> Option<u64> {
    server.split_once('.')?.1.parse::<u64>().ok()?.checked_add(1)
}

/// A server or a relay, as people name it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Unique in the cluster.
    pub name: String,
    /// Its site's name.
    pub site: String,
    /// Where it listens, as `host:port`.
    pub address: String,
}

/// Where a server is in its time with the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    /// In the new set only. It takes no copies.
    Joining,
    /// In both sets.
    Serving,
    /// In the old set only.
    Leaving,
    /// Gone for good.
    Retired,
    /// In neither set, since its change was cancelled or its site abandoned. It may still be one of the arbiter's voters, so it
    /// goes on answering, and is retired once they have handed over.
    Withdrawn,
    /// In neither set, since its site has gone on without it or has closed. Its disk may have saved edits that no other has, so it
    /// stays a peer for however long, and is retired once it has handed those over, or has been written off.
    Missing,
}

impl Stage {
    /// Whether the server is in its site's old set.
    pub fn is_old(self) -> bool {
        matches!(self, Stage::Serving | Stage::Leaving)
    }

    /// Whether the server is in its site's new set.
    pub fn is_new(self) -> bool {
        matches!(self, Stage::Serving | Stage::Joining)
    }
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Unique among all seats.
    pub name: String,
    /// An index into [`Roster::sites`].
    pub site: usize,
    /// Where it listened when the roster was made.
    pub address: String,
    /// Whether it counts.
    pub stage: Stage,
}

/// A cluster's nodes at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// 0 when the cluster is created.
    pub version: u64,
    /// How many seats it had then.
    pub founders: usize,
    /// The name of every site that it has ever had.
    pub sites: Vec<String>,
    /// Its servers, and the retired ones whose seats have not been used again.
    pub seats: Vec<Seat>,
    /// Whether the new sets count as well as the old.
    pub is_overlapping: bool,
    /// Its relays.
    pub relays: Vec<Node>,
    /// The addresses of the last relays to be removed, whose pages may still be open.
    pub former_relays: Vec<String>,
}

impl Roster {
    /// The roster of a new cluster. It has not been checked.
    pub fn founding(servers: impl IntoIterator<Item = Node>, relays: impl IntoIterator<Item = Node>) -> Self {
        let mut roster = Self {
            version: 0,
            founders: 0,
            sites: Vec::new(),
            seats: Vec::new(),
            is_overlapping: false,
            relays: relays.into_iter().collect(),
            former_relays: Vec::new(),
        };
        servers.into_iter().for_each(|server| roster.seat(server, Stage::Serving));
        Self { founders: roster.seats.len(), ..roster }
    }

    /// The index of the server with this name, retired or not.
    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.seats.iter().position(|seat| seat.name == name)
    }

    /// The name of a new server on a machine. That is the machine's own, unless an earlier server has had it.
    pub fn name_on(&self, machine: &str) -> String {
        let is_plain = self.index_of(machine).is_none() && self.seats.len() < MAX_PLAIN_NAMES;
        if is_plain { machine.into() } else { format!("{machine}.{}", self.version) }
    }

    /// Whether a server by this name will never run again.
    pub fn is_done_with(&self, name: &str) -> bool {
        let is_forgotten = || seated_at(name).is_some_and(|version| version <= self.version);
        self.index_of(name).map_or_else(is_forgotten, |server| self.is_retired(server))
    }

    /// Whether the server with this name is [missing](Stage::Missing).
    pub fn is_missing(&self, name: &str) -> bool {
        self.index_of(name).is_some_and(|server| self.seats[server].stage == Stage::Missing)
    }

    /// The name of a new relay on a machine.
    pub fn relay_name_on(&self, machine: &str, rack: Option<&str>) -> String {
        format!("{machine}.r{}{}", self.version, rack.map_or(String::new(), |rack| format!(".{rack}")))
    }

    /// The relays that machines run. An administrator runs the rest.
    pub fn placed_relays(&self) -> impl Iterator<Item = &Node> {
        self.relays.iter().filter(|relay| machine_of(&relay.name) != relay.name)
    }

    /// The one that this machine runs.
    pub fn relay_on(&self, machine: &str) -> Option<&Node> {
        self.placed_relays().find(|relay| machine_of(&relay.name) == machine)
    }

    /// Where its nodes listen, or once did. A page that a node served may outlive the node.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        let relays = self.relays.iter().map(|relay| &relay.address).chain(&self.former_relays);
        self.seats.iter().map(|seat| &seat.address).chain(relays).map(String::as_str)
    }

    /// Whether something that every server but these has said it lacks can be taken as lost. Silence is no answer,
    /// except from the missing, and from a minority that is being removed.
    pub fn can_do_without(&self, silent: impl IntoIterator<Item = usize>) -> bool {
        let silent =
            Vec::from_iter(silent.into_iter().filter(|&server| self.seats[server].stage != Stage::Missing));
        silent.iter().all(|&server| self.seats[server].stage == Stage::Leaving)
            && 2 * silent.len() < self.servers(Stage::is_old).count()
    }

    /// A server's name, site and address.
    pub fn node(&self, server: usize) -> Node {
        let Seat { name, site, address, .. } = &self.seats[server];
        Node { name: name.clone(), site: self.sites[*site].clone(), address: address.clone() }
    }

    /// The servers whose stage passes a test.
    pub fn servers(&self, is_wanted: impl Fn(Stage) -> bool + Clone) -> impl Iterator<Item = usize> + Clone {
        (0..self.seats.len()).filter(move |&server| is_wanted(self.seats[server].stage))
    }

    /// The [missing](Stage::Missing) servers, which may be alone in having saved edits.
    pub fn missing(&self) -> impl Iterator<Item = usize> + Clone {
        self.servers(|stage| stage == Stage::Missing)
    }

    /// The servers that are not retired.
    pub fn present(&self) -> impl Iterator<Item = usize> + Clone {
        self.servers(|stage| stage != Stage::Retired)
    }

    /// Whether this is the index of a server that has been retired.
    pub fn is_retired(&self, server: usize) -> bool {
        self.seats.get(server).is_some_and(|seat| seat.stage == Stage::Retired)
    }

    /// The servers of one site whose stage passes a test.
    pub fn set(&self, site: usize, is_in: fn(Stage) -> bool) -> impl Iterator<Item = usize> + Clone {
        self.servers(is_in).filter(move |&server| self.seats[server].site == site)
    }

    /// The sets that a majority of `site` must be a majority of. A site that is being added may have none.
    pub fn sets(&self, site: usize) -> impl Iterator<Item = impl Iterator<Item = usize> + Clone> {
        let tests: [fn(Stage) -> bool; 2] = [Stage::is_old, Stage::is_new];
        let tests = tests.into_iter().take(1 + usize::from(self.is_overlapping));
        tests.map(move |is_in| self.set(site, is_in)).filter(|set| set.clone().next().is_some())
    }

    /// The sites where edits are saved.
    pub fn serving_sites(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.sites.len()).filter(|&site| self.set(site, Stage::is_old).next().is_some())
    }

    /// The servers that should vote for the arbiter.
    pub fn voters(&self) -> Vec<usize> {
        self.servers(if self.is_overlapping { Stage::is_new } else { Stage::is_old }).collect()
    }

    /// Whether some server has stopped counting, and has yet to be retired.
    pub fn has_withdrawn(&self) -> bool {
        self.seats.iter().any(|seat| seat.stage == Stage::Withdrawn)
    }

    /// The sites whose old and new sets differ.
    pub fn changing_sites(&self) -> impl Iterator<Item = usize> + Clone {
        let is_changing = |stage: Stage| stage.is_old() != stage.is_new();
        (0..self.sites.len()).filter(move |&site| self.set(site, is_changing).next().is_some())
    }

    /// Whether a site has given up most of its servers, and those that take their places have yet to take over.
    ///
    /// Giving up leaves at most half of a site, so that is the test. A site that was always so small is taken for one too.
    pub fn is_rebuilding(&self, site: usize) -> bool {
        self.is_overlapping
            && self.set(site, |stage| stage == Stage::Missing).next().is_some()
            && self.set(site, Stage::is_old).count() <= MAX_SITE_SERVERS / 2
            && self.changing_sites().any(|it| it == site)
    }

    /// Whether a site is handing its edits over to the others, and takes no more.
    pub fn is_closing(&self, site: usize) -> bool {
        self.is_overlapping && self.set(site, Stage::is_new).next().is_none()
    }

    /// Whether a change of servers is in hand.
    pub fn is_changing(&self) -> bool {
        self.changing_sites().next().is_some() || self.has_withdrawn() || self.is_overlapping
    }

    fn seat(&mut self, Node { name, site, address }: Node, stage: Stage) {
        let site = self.sites.iter().position(|known| *known == site).unwrap_or_else(|| {
            self.sites.push(site);
            self.sites.len() - 1
        });
        let vacant = self.set(site, |stage| stage == Stage::Retired).filter(|&it| it >= self.founders);
        let oldest = vacant.filter_map(|it| Some((seated_at(&self.seats[it].name)?, it))).min();
        let is_dated = seated_at(&name).is_some();
        let seat = Seat { name, site, address, stage };
        match oldest.filter(|_| is_dated) {
            Some((_, index)) => self.seats[index] = seat,
            None => self.seats.push(seat),
        }
    }
}
