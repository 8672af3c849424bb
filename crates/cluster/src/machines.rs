//! The cluster file and the cluster's other layouts. A file is one layout's, and leads to any other through its machines.

use loft_roster::{Roster, machine_of};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Node, Role};

/// A machine, whose one port leads to every layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Unique in the cluster.
    pub name: String,
    /// Its site's name.
    pub site: String,
    /// Where it listens, as `host:port`.
    pub address: String,
    /// Its rack, if `loft up` gave it one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    /// The process from which all that runs on it descends, if `loft up` started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// Its folder, if `loft up` started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dir: Option<std::path::PathBuf>,
    /// The command line that starts it again, if `loft up` started it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub command: Vec<String>,
}

/// Leads from a machine's port straight to one layout's server. It cannot be guessed, so it gives no layout away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortcut(pub [u8; 16]);

impl Machine {
    /// One that `loft up` has not started.
    pub fn new(name: String, site: String, address: String) -> Self {
        Self { name, site, address, rack: None, pid: None, dir: None, command: Vec::new() }
    }
}

/// What `GET /layouts/NAME/placement` answers.
#[derive(Serialize, Deserialize)]
pub struct Located {
    /// The layout's nodes, at their machines' present addresses.
    pub roster: Roster,
    /// The way past their doors.
    pub shortcut: Option<Shortcut>,
}

impl ClusterFile {
    /// The machines that the file lists, and those of its servers.
    pub fn known_machines(&self) -> Vec<Machine> {
        let mut machines = self.machines.clone();
        for Node { name, site, address, .. } in self.servers() {
            if machines.iter().all(|it| it.name != machine_of(name)) {
                machines.push(Machine::new(machine_of(name).into(), site.clone(), address.clone()));
            }
        }
        machines
    }

    /// The file of a layout with this roster. This file's own address for a machine wins.
    pub fn of_layout(&self, layout: &str, roster: &Roster) -> ClusterFile {
        let machines = self.known_machines();
        let server = |seat| {
            let mut node = Node::new(roster.node(seat), Role::Server);
            if let Some(machine) = machines.iter().find(|it| it.name == machine_of(&node.name)) {
                node.address = machine.address.clone();
            }
            node
        };
        let relays = roster.relays.iter().map(|relay| Node::new(relay.clone(), Role::Relay));
        let nodes = Vec::from_iter(roster.present().map(server).chain(relays));
        let file = ClusterFile {
            layout: layout.into(),
            nodes,
            machines,
            shortcut: None,
            roster: Some(roster.clone()),
            ..self.clone()
        };
        ClusterFile {
            url: format!("{}#secret={}", file.page_at(&file.nodes[0].address), file.secret),
            ..file
        }
    }
}
