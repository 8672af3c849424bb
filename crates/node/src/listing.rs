//! The cluster's nodes as this one knows them now. It starts from its cluster file, and only moves forward.

use std::sync::Arc;

use loft_access::Denied;
use loft_cluster::{ClusterFile, Node as Member, Role};
use loft_roster::Roster;
use loft_wire::{ListedNode, NodeList};
use tokio::sync::watch;

use crate::process::{Ending, Node};

pub struct Listing {
    pub roster: Arc<Roster>,
    /// The node's cluster file, with the nodes of that roster.
    pub file: ClusterFile,
}

impl Listing {
    pub fn of(file: ClusterFile) -> Arc<Self> {
        Arc::new(Self { roster: Arc::new(file.roster()), file })
    }

    /// Where nodes listen, or once did.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.file.nodes.iter().map(|node| node.address.as_str()).chain(self.roster.addresses())
    }

    /// The seat of a server that has not been retired.
    pub fn seat_of(&self, name: &str) -> Result<usize, Denied> {
        let seat = self.roster.index_of(name).filter(|&seat| !self.roster.is_retired(seat));
        seat.ok_or_else(|| Denied::Forbidden(format!("{name} is not one of the cluster's servers")))
    }

    /// Until the nodes first change, each goes by its own file, and a relay may be missing from this one's.
    pub fn admits_relay(&self, name: &str) -> bool {
        self.roster.version == 0 || self.roster.relays.iter().any(|relay| relay.name == name)
    }

    /// The server in a seat, retired or not.
    pub fn server(&self, seat: usize) -> Member {
        let listed = self.file.servers().find(|node| node.name == self.roster.seats[seat].name);
        listed.cloned().unwrap_or_else(|| Member::new(self.roster.node(seat), Role::Server))
    }
}

/// What to tell a copy, once the listing has changed. The nodes that a cluster began with are no news.
pub async fn next_nodes(listing: &mut watch::Receiver<Arc<Listing>>) -> NodeList {
    loop {
        _ = listing.changed().await;
        let listing = listing.borrow_and_update();
        let nodes = listing.file.without_missing().nodes.into_iter().map(|node| ListedNode {
            name: node.name,
            site: node.site,
            address: node.address,
            is_relay: node.role == Role::Relay,
        });
        if listing.roster.version > 0 {
            return NodeList { version: listing.roster.version, nodes: nodes.collect() };
        }
    }
}

impl Node {
    pub fn listing(&self) -> Arc<Listing> {
        self.listing.borrow().clone()
    }

    /// This node's entry in its cluster file.
    pub fn own(&self) -> &Member {
        &self.cluster.nodes[self.me]
    }

    /// This server's index.
    pub fn seat(&self) -> usize {
        self.listing().roster.index_of(self.name()).expect("a server keeps its seat")
    }

    /// Takes a roster, if it is news.
    pub fn follow(&self, roster: &Roster) {
        if roster.version > self.listing.borrow().roster.version {
            self.listing.send_replace(Listing::of(self.listing().file.following(roster)));
        }
    }
}

/// Keeps a relay's listing up with its mirror of the register, and ends the relay once it is not listed.
pub async fn follow_register(node: Arc<Node>) {
    let mut register = node.register.watch();
    while register.changed().await.is_ok() {
        let Some(roster) = register.borrow_and_update().as_ref().and_then(|it| it.roster()) else { continue };
        node.follow(&roster);
        if !node.listing().roster.relays.iter().any(|relay| relay.name == node.name()) {
            return node.end(Ending::Removed);
        }
    }
}
