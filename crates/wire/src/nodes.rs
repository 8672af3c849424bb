//! Telling a copy which nodes the cluster has.

use serde::{Deserialize, Serialize};

use crate::frame::bounded_list;

/// The nodes of every site. A node sends them whenever they may differ from those that the cluster began with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeList {
    /// Of two lists, the one with the higher version holds.
    pub version: u64,
    /// The relays and servers.
    #[serde(deserialize_with = "bounded_list")]
    pub nodes: Vec<ListedNode>,
}

/// One of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedNode {
    /// Unique in the cluster.
    pub name: String,
    /// Its site.
    pub site: String,
    /// Where it listens, as `host:port`.
    pub address: String,
    /// Whether it is a relay.
    pub is_relay: bool,
}

impl NodeList {
    /// What a copy at `site` chooses among: that site's relays, its servers, and the servers of the others. A copy
    /// whose site is gone works at the first that is left.
    pub fn ways_in(&self, site: &str) -> [Vec<&ListedNode>; 3] {
        let servers = || self.nodes.iter().filter(|node| !node.is_relay);
        let home = servers().find(|node| node.site == site).or(servers().next()).map(|node| &node.site);
        let (near, far) = servers().partition(|node| Some(&node.site) == home);
        [self.nodes.iter().filter(|node| node.is_relay && Some(&node.site) == home).collect(), near, far]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_keeps_its_own_site_for_as_long_as_that_is_listed() {
        let nodes = ["a-1", "a-r", "b-1", "b-2", "b-r", "c-1"].map(|name| ListedNode {
            name: name.into(),
            site: name[..1].into(),
            address: String::new(),
            is_relay: name.ends_with('r'),
        });
        let list = NodeList { version: 1, nodes: nodes.into() };
        let names = |site| {
            list.ways_in(site).map(|nodes| Vec::from_iter(nodes.iter().map(|node| &*node.name)).join(" "))
        };
        assert_eq!(names("b"), ["b-r", "b-1 b-2", "a-1 c-1"]);
        assert_eq!(names("gone"), ["a-r", "a-1", "b-1 b-2 c-1"]);
    }
}
