//! A machine's account of itself and of its layouts.

use loft_directory::CrowdedRack;
use loft_wire::{Level, Role};
use serde::{Deserialize, Serialize};

/// What `GET /machine/restart` answers, if the installed program runs at the cluster's level.
#[derive(Serialize, Deserialize)]
pub struct MachineRun {
    /// Drawn at random at each start.
    pub run: u32,
    /// The running program's.
    pub version: String,
    /// Likewise.
    pub level: Level,
}

/// What `GET /layouts` answers.
#[derive(Serialize, Deserialize)]
pub struct ListedLayouts {
    /// Those that the caller has a role on: the cluster's first, and then by name.
    pub layouts: Vec<ListedLayout>,
    /// Whether the directory has confirmed that no change is missing.
    pub complete: bool,
}

/// One of them.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListedLayout {
    /// The name that it was created with.
    pub id: String,
    /// Its present name.
    pub name: String,
    /// Every name that leads to it, the present one last.
    pub names: Vec<String>,
    /// The sites that it is at, once it has opened.
    pub sites: Vec<String>,
    /// The machines that have one of its servers.
    pub machines: Vec<String>,
    /// The racks whose death would stop its `sync`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crowded_racks: Vec<CrowdedRack>,
    /// `creating`, `open` or `archived`.
    pub state: String,
    /// The caller's.
    pub role: Role,
}
