//! A cluster file, as far as the test reads it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;

/// The nodes that a cluster file lists, and how to reach them.
#[derive(Clone, Default, Deserialize)]
pub struct Roster {
    /// Servers and relays.
    pub nodes: Vec<Node>,
    pub(crate) layout: String,
    pub(crate) secret: String,
    #[serde(default)]
    tls: Value,
    #[serde(default)]
    pub(crate) machines: Vec<Node>,
}

/// One node or machine of a cluster file. The last four fields are there only if `loft up` wrote it.
#[derive(Clone, Default, Deserialize)]
#[expect(missing_docs, reason = "they are the file's own fields")]
pub struct Node {
    pub name: String,
    pub site: String,
    #[serde(default)]
    pub role: String,
    pub address: String,
    pub rack: Option<String>,
    #[serde(default)]
    pub pid: u32,
    #[serde(default)]
    pub dir: PathBuf,
    #[serde(default)]
    pub command: Vec<String>,
}

impl Roster {
    /// Reads a cluster file.
    pub fn read(file: &Path) -> Result<Roster> {
        let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        let roster: Roster =
            serde_json::from_str(&text).with_context(|| format!("{} is no cluster file", file.display()))?;
        ensure!(!roster.nodes.is_empty(), "{} lists no nodes", file.display());
        Ok(roster)
    }

    /// The process that `loft up` started for each node and machine.
    pub(crate) fn pids(&self) -> impl Iterator<Item = (&String, u32)> {
        self.nodes.iter().chain(&self.machines).map(|it| (&it.name, it.pid))
    }

    /// The sites' names, in the file's order.
    pub fn sites(&self) -> Vec<String> {
        let mut sites = Vec::new();
        for node in &self.nodes {
            if !sites.contains(&node.site) {
                sites.push(node.site.clone());
            }
        }
        sites
    }

    /// The servers of one site.
    pub fn servers_at(&self, site: &str) -> Vec<&Node> {
        self.servers().into_iter().filter(|node| node.site == site).collect()
    }

    pub(crate) fn servers(&self) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == "server").collect()
    }

    pub(crate) fn relays(&self) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == "relay").collect()
    }

    /// The certificate that signs the nodes' ones, if the cluster has TLS.
    pub(crate) fn authority(&self) -> Option<&str> {
        self.tls["authority"].as_str()
    }
}
