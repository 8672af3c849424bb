//! What a machine makes of its mirror.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use loft_access::{Gate, Guarded};
use loft_cluster::ClusterFile;
use loft_directory::{Directory, Mirror};
use loft_node::hosting::{FIRST_LEVEL, FIRST_ROSTER, guarded};

pub struct View {
    pub directory: Directory,
    /// Whether the cluster has ever had a second layout, or a machine that joined.
    pub has_records: bool,
    pub terms: Arc<Terms>,
    /// It rises whenever the terms change.
    pub terms_edition: u64,
    /// Whether the machine has [heard](crate::briefing) of all that it missed.
    pub is_briefed: bool,
    /// It rises whenever either changes.
    pub edition: u64,
}

/// What children are told of the directory.
#[derive(PartialEq)]
pub struct Terms {
    /// The register's entries.
    pub users: BTreeMap<String, String>,
    /// The first layout's, which the others follow.
    pub level: Option<loft_wire::Level>,
    /// By id.
    pub layouts: BTreeMap<String, Guarded>,
}

pub fn directory_in(cluster: &ClusterFile, mirror: &Mirror) -> Result<Directory> {
    let roster = mirror.entries.get(FIRST_ROSTER).map(|it| serde_json::from_str(it)).transpose()?;
    let roster = roster.map_or_else(|| cluster.roster(), |it| cluster.following(&it).roster());
    Ok(Directory::read(&cluster.layout, cluster.readdressed(roster), mirror.iter())?)
}

impl View {
    /// Also teaches the gate.
    pub fn new(
        cluster: &ClusterFile,
        mirror: &Mirror,
        before: Option<&View>,
        is_briefed: bool,
        gate: &Gate,
    ) -> Result<Self> {
        let directory = directory_in(cluster, mirror)?;
        let users = mirror.entries.iter().filter(|(key, _)| key.starts_with(loft_access::Users::PREFIX));
        let terms = Terms {
            level: mirror.entries.get(FIRST_LEVEL).and_then(|it| it.parse().ok()).map(loft_wire::Level),
            users: users.map(|(key, value)| (key.clone(), value.clone())).collect(),
            layouts: directory.layouts.keys().map(|id| (id.clone(), guarded(&directory, id))).collect(),
        };
        let is_new = before.is_none_or(|it| *it.terms != terms);
        let terms_edition = before.map_or(0, |it| it.terms_edition) + u64::from(is_new);
        let edition = before.map_or(1, |it| it.edition + u64::from(is_new || it.is_briefed != is_briefed));
        gate.learn(edition, loft_access::Users::read(mirror.iter())?);
        let has_records =
            mirror.entries.keys().any(|key| Directory::AREAS.iter().any(|it| key.starts_with(it)));
        Ok(Self { directory, has_records, terms: Arc::new(terms), terms_edition, is_briefed, edition })
    }

    /// What to tell a layout's child.
    pub fn brief(&self, id: &str) -> Option<String> {
        let layout = self.terms.layouts.get(id)?.clone();
        Some(loft_node::hosting::brief_line(
            self.edition,
            self.is_briefed,
            self.terms.level,
            layout,
            &self.terms.users,
        ))
    }
}
