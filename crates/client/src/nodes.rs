//! The nodes that a client has heard of. Each keeps its index, so an event can name one that has gone.

use loft_cluster::{Node, Role};
use loft_wire::{SiteNode, SiteNodes};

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

    /// The indices of a list's relays and of its servers, if the list is news.
    pub fn learn(&mut self, list: SiteNodes) -> Option<[Vec<usize>; 2]> {
        if list.version <= self.version {
            return None;
        }
        self.version = list.version;
        let mut indices = [Vec::new(), Vec::new()];
        for SiteNode { name, address, is_relay } in list.nodes {
            let role = if is_relay { Role::Relay } else { Role::Server };
            let node = Node::new(loft_roster::Node { name, site: self.known[0].site.clone(), address }, role);
            let index = self.known.iter().position(|known| known.stands_for(&node)).unwrap_or_else(|| {
                self.known.push(node);
                self.known.len() - 1
            });
            indices[usize::from(!is_relay)].push(index);
        }
        Some(indices)
    }
}
