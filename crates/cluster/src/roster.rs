//! The cluster file and the roster. The roster says who the nodes are; the file's own address for a server wins,
//! so that a server can be moved, or reached through a tunnel.

use loft_roster::Roster;

use crate::{ClusterFile, Node, Role};

impl Node {
    /// A node that `loft up` did not start.
    pub fn new(loft_roster::Node { name, site, address }: loft_roster::Node, role: Role) -> Self {
        Self { name, site, role, address, pid: None, dir: None, command: Vec::new() }
    }

    /// Whether this entry will do for a node that a roster lists. A relay's name may come back with another address.
    pub fn stands_for(&self, listed: &Node) -> bool {
        (&self.name, self.role) == (&listed.name, listed.role)
            && (self.role == Role::Server || self.address == listed.address)
    }

    /// Its name, site and address.
    pub fn listed(&self) -> loft_roster::Node {
        loft_roster::Node { name: self.name.clone(), site: self.site.clone(), address: self.address.clone() }
    }
}

impl ClusterFile {
    /// The roster that the file was written from, or else that of a new cluster of its nodes.
    pub fn roster(&self) -> Roster {
        let relays = self.nodes.iter().filter(|node| node.role == Role::Relay);
        let founding = || Roster::founding(self.servers().map(Node::listed), relays.map(Node::listed));
        self.roster.clone().unwrap_or_else(founding)
    }

    /// A roster with its servers at the addresses that this file has for them. A server is moved by changing only files.
    pub fn readdressed(&self, mut roster: Roster) -> Roster {
        for seat in &mut roster.seats {
            if let Some(known) = self.servers().find(|known| known.name == seat.name) {
                seat.address.clone_from(&known.address);
            }
        }
        roster
    }

    /// The file without the servers that have been [given up](loft_roster::Stage::Missing), whom nobody should wait for.
    pub fn without_missing(&self) -> ClusterFile {
        let (mut file, roster) = (self.clone(), self.roster());
        file.nodes.retain(|node| !roster.is_missing(&node.name));
        file
    }

    /// The version of that roster.
    pub fn version(&self) -> u64 {
        self.roster.as_ref().map_or(0, |roster| roster.version)
    }

    /// The file with the nodes of a roster, if that is newer than its own.
    pub fn following(&self, roster: &Roster) -> ClusterFile {
        if roster.version <= self.version() {
            return self.clone();
        }
        let servers = roster.present().map(|server| Node::new(roster.node(server), Role::Server));
        let relays = roster.relays.iter().map(|relay| Node::new(relay.clone(), Role::Relay));
        let as_known =
            |node: Node| self.nodes.iter().find(|known| known.stands_for(&node)).cloned().unwrap_or(node);
        let nodes: Vec<Node> = servers.chain(relays).map(as_known).collect();
        let url = match (self.nodes.first(), nodes.first()) {
            (Some(old), Some(new)) => {
                self.url.replacen(&self.page_at(&old.address), &self.page_at(&new.address), 1)
            }
            _ => self.url.clone(),
        };
        ClusterFile { nodes, url, roster: Some(roster.clone()), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use loft_roster::Request;

    use super::*;

    #[test]
    fn a_file_follows_a_newer_roster_and_keeps_its_own_addresses() {
        let text = r#"{"cluster":"c","layout":"main","secret":"s","url":"http://h:1/layouts/main/#x","nodes":[
            {"name":"a1","site":"a","role":"server","address":"h:1"},
            {"name":"a2","site":"a","role":"server","address":"h:2"}]}"#;
        let mut file: ClusterFile = serde_json::from_str(text).unwrap();
        let first = file.roster();
        let new = loft_roster::Node { name: "a3".into(), site: "a".into(), address: "h:3".into() };
        let request = Request { add_servers: vec![new], remove: vec!["a1".into()], ..Request::default() };
        file.nodes[1].address = "tunnel:2".into();
        let followed = file.following(&first.begin(&request).unwrap().overlap().finish());
        assert_eq!(followed.nodes.iter().map(|node| &node.address).collect::<Vec<_>>(), ["tunnel:2", "h:3"]);
        assert_eq!(followed.url, "http://tunnel:2/layouts/main/#x");
        assert!(followed.following(&first) == followed);
    }
}
