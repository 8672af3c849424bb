//! The nodes that a client has heard of. Each keeps its index, so an event can name one that has gone.

use loft_cluster::{Node, Role};
use loft_wire::{ListedNode, NodeList};

pub(crate) struct Nodes {
    known: Vec<Node>,
    /// Of the newest list.
    version: u64,
}

impl Nodes {
    /// `known` starts with a node of the client's own site.
    pub fn new(known: Vec<Node>, version: u64) -> Self {
        Self { known, version }
    }

    pub fn get(&self, index: usize) -> &Node {
        &self.known[index]
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.known.iter().map(|node| node.name.as_str())
    }

    /// The indices of the list's [ways in](NodeList::ways_in), if the list is news.
    pub fn learn(&mut self, list: &NodeList) -> Option<[Vec<usize>; 3]> {
        if list.version <= self.version {
            return None;
        }
        self.version = list.version;
        let ways_in = list.ways_in(&self.known[0].site);
        Some(ways_in.map(|nodes| nodes.into_iter().map(|node| self.index_of(node.clone())).collect()))
    }

    fn index_of(&mut self, ListedNode { name, site, address, is_relay }: ListedNode) -> usize {
        let role = if is_relay { Role::Relay } else { Role::Server };
        let node = Node::new(loft_roster::Node { name, site, address }, role);
        self.known.iter().position(|known| known.stands_for(&node)).unwrap_or_else(|| {
            self.known.push(node);
            self.known.len() - 1
        })
    }
}
