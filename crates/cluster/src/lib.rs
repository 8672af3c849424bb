//! `cluster.json`: what a client needs to reach a cluster.
//!
//! The file holds a secret, so it is written for its owner's eyes only. Readers ignore
//! fields that they do not know.

mod machines;
mod ports;
mod roster;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use loft_durable::Replacement;
pub use loft_roster::machine_of;
pub use machines::{Located, Machine, Shortcut};
pub use ports::Ports;
use serde::{Deserialize, Serialize};

/// The contents of `cluster.json`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Drawn at random when the cluster is created.
    pub cluster: String,
    /// The layout's name.
    pub layout: String,
    /// The cluster's secret, in the file of nodes and administrators. In a user's file, the user's token.
    pub secret: String,
    /// Without it, the cluster works only on loopback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<Tls>,
    /// Opens the editor, signed in.
    #[serde(default)]
    pub url: String,
    /// The round trip that is added between sites.
    #[serde(default)]
    pub wan_ms: u64,
    /// Every node. Reading a file puts the servers first. A new cluster numbers them in this order.
    pub nodes: Vec<Node>,
    /// Machines that can say where any layout's nodes are now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<Machine>,
    /// The layout's, once a machine has told it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortcut: Option<Shortcut>,
    /// What `loft cluster` last found, once the nodes have changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roster: Option<loft_roster::Roster>,
}

/// Whether connections are encrypted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tls {
    /// They are not, on any network.
    Off,
    /// They are. This certificate, in PEM form, is of the authority that signs the nodes' ones.
    Authority(String),
}

/// Replaces a file durably and in one step, so that a reader never sees half of it. Only its owner can read it.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let replacement = Replacement::private(path)?;
        replacement.file().write_all(text.as_bytes())?;
        replacement.commit().map(drop)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// One process of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Unique in the cluster.
    pub name: String,
    /// Its site's name.
    pub site: String,
    /// What it does.
    pub role: Role,
    /// Where it listens, as `host:port`.
    pub address: String,
    /// Its process, if `loft up` started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// Its data folder, if `loft up` started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dir: Option<PathBuf>,
    /// The command line that starts it again, if `loft up` started it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub command: Vec<String>,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Saves edits.
    Server,
    /// Passes edits and the feed on, and holds no durable state.
    Relay,
}

impl ClusterFile {
    /// Reads and checks a file.
    pub fn read(path: &Path) -> Result<ClusterFile> {
        let context = || format!("cannot read the cluster file {}", path.display());
        let text = std::fs::read_to_string(path).with_context(context)?;
        let mut file: ClusterFile =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).with_context(context)?;
        ensure!(!file.nodes.is_empty(), "the cluster file {} lists no nodes", path.display());
        file.nodes.sort_by_key(|node| node.role == Role::Relay);
        Ok(file)
    }

    /// Writes a file with [`write_private`].
    pub fn write(&self, path: &Path) -> Result<()> {
        write_private(path, &(serde_json::to_string_pretty(self)? + "\n"))
    }

    /// The certificate of the cluster's authority, if it uses TLS.
    pub fn authority(&self) -> Option<&str> {
        match &self.tls {
            Some(Tls::Authority(certificate)) => Some(certificate),
            Some(Tls::Off) | None => None,
        }
    }

    /// The start of every URL at a node.
    pub fn origin_at(&self, address: &str) -> String {
        format!("{}://{address}", if self.authority().is_some() { "https" } else { "http" })
    }

    /// The URL of the layout's page at a node. The layout's other paths are under it.
    pub fn page_at(&self, address: &str) -> String {
        format!("{}/layouts/{}/", self.origin_at(address), self.layout)
    }

    /// The sites' names, in the order that they first appear.
    pub fn sites(&self) -> Vec<&str> {
        let mut sites = Vec::new();
        for node in &self.nodes {
            if !sites.contains(&node.site.as_str()) {
                sites.push(node.site.as_str());
            }
        }
        sites
    }

    /// The nodes that are not relays.
    pub fn servers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role == Role::Server)
    }

    /// The nodes of one site with its relays first, as a copy wants them, and how many those are.
    pub fn ways_in(&self, site: &str) -> Result<(Vec<Node>, usize)> {
        let mut nodes: Vec<Node> = self.nodes_at(site)?.into_iter().cloned().collect();
        nodes.sort_by_key(|node| node.role == Role::Server);
        let relays = nodes.partition_point(|node| node.role == Role::Relay);
        Ok((nodes, relays))
    }

    /// The nodes of one site.
    pub fn nodes_at(&self, site: &str) -> Result<Vec<&Node>> {
        let nodes: Vec<&Node> = self.nodes.iter().filter(|node| node.site == site).collect();
        ensure!(!nodes.is_empty(), "there is no site {site:?}; the sites are {}", self.sites().join(", "));
        Ok(nodes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BY_HAND: &str = r#"{"cluster":"c","layout":"main","secret":"s","later":1,"nodes":[
        {"name":"b1","site":"b","role":"server","address":"127.0.0.1:1"},
        {"name":"b2","site":"b","role":"server","address":"127.0.0.1:3"},
        {"name":"a1","site":"a","role":"relay","address":"127.0.0.1:2"}]}"#;

    #[test]
    fn a_written_file_reads_back_and_is_private() {
        let cluster: ClusterFile = serde_json::from_str(BY_HAND).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cluster.json");
        cluster.write(&path).unwrap();
        assert!(ClusterFile::read(&path).unwrap() == cluster);
        #[cfg(unix)]
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o077, 0);
    }

    #[test]
    fn an_unknown_site_is_answered_with_the_known_ones() {
        let cluster: ClusterFile = serde_json::from_str(BY_HAND).unwrap();
        assert_eq!(cluster.nodes_at("b").unwrap().len(), 2);
        let error = cluster.nodes_at("c").unwrap_err().to_string();
        assert_eq!(error, "there is no site \"c\"; the sites are b, a");
    }
}
