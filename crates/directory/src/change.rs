//! What administrators can ask of the directory.

use std::collections::BTreeSet;

use loft_roster::{MAX_SITE_SERVERS, MAX_SITES, Roster, Stage, machine_of};
use serde::{Deserialize, Serialize};

use crate::{Directory, Duty, Layout, Life, Machine, Placement, Seeding, Source, Wanted};

const USUAL_SERVERS: usize = 3;
const MAX_NAMES: usize = 64;

/// Why a change cannot be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It names something that is not there.
    #[error("there is no {0} {1:.80}")]
    Unknown(&'static str, String),
    /// It goes against a rule.
    #[error("{0}")]
    Rule(String),
}

macro_rules! require {
    ($holds:expr, $($why:tt)*) => {
        if !$holds {
            return Err(Refusal::Rule(format!($($why)*)));
        }
    };
}

/// One change. The caller has checked the form of new names and addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Change {
    /// Asks for a layout, by default at the first layout's sites and with as many servers at each.
    CreateLayout { name: String, sites: Option<Vec<String>>, servers: Option<usize>, from: Option<Source> },
    /// Has a new layout's founders start from the seed with this checksum, unless another was offered first.
    OfferSeed { layout: String, checksum: String },
    /// Gives a layout another name. The old ones still lead to it.
    RenameLayout { layout: String, name: String },
    /// Has a layout brought to these sites and taken from any others. By default a new site gets as many servers as its first.
    SetSites { layout: String, sites: Vec<String>, servers: Option<usize> },
    /// Lets a layout only be read.
    ArchiveLayout { layout: String },
    /// Lets it be edited again.
    UnarchiveLayout { layout: String },
    /// Deletes an archived layout, or one that has never opened, with all its data. Each of its machines must have heard that it is
    /// archived, which the caller checks, or be written off by name.
    DeleteLayout {
        layout: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        write_off: Vec<String>,
    },
    /// Adds a machine, or notes its new address. Without a rack, it stays in any that it is in.
    JoinMachine {
        machine: String,
        site: String,
        address: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rack: Option<String>,
    },
    /// Has every server moved off a machine.
    DrainMachine { machine: String },
    /// Lets a drained machine take servers again.
    ResumeMachine { machine: String },
    /// Forgets a machine that has no servers.
    RemoveMachine { machine: String },
    /// Sets how long a machine must be dead before its servers are replaced.
    ReplaceAfter { seconds: u32 },
    /// Says which rack a machine is in, or with `null` that it shares none.
    SetRack {
        machine: String,
        #[serde(deserialize_with = "Option::deserialize")]
        rack: Option<String>,
    },
}

/// Each site that a roster serves, with the number of its servers there.
pub fn servers_by_site(roster: &Roster) -> Vec<(String, usize)> {
    roster
        .serving_sites()
        .map(|it| (roster.sites[it].clone(), roster.set(it, Stage::is_old).count()))
        .collect()
}

impl Directory {
    /// Makes a change, or nothing of it.
    pub fn apply(&mut self, change: &Change) -> Result<(), Refusal> {
        match change {
            Change::CreateLayout { name, sites, servers, from } => {
                self.check_free(name, None)?;
                let wanted =
                    Wanted { sites: self.sites_for(sites.as_deref(), *servers)?, source: from.clone() };
                self.layouts.insert(name.clone(), Layout::new(name, Life::Wanted(wanted)));
            }
            Change::OfferSeed { layout, checksum } => {
                if let seeding @ Seeding::Unchosen = &mut self.layout(layout)?.seeding {
                    *seeding = Seeding::Chosen(checksum.clone());
                }
            }
            Change::RenameLayout { layout, name } => {
                self.check_free(name, self.find(layout).map(|(id, _)| id))?;
                let names = &mut self.layout(layout)?.names;
                names.retain(|it| it != name);
                require!(names.len() < MAX_NAMES, "a layout can have {MAX_NAMES} names in its life");
                names.push(name.clone());
            }
            Change::SetSites { layout: name, sites, servers } => {
                let is_first = self.find(name).is_some_and(|(id, _)| id == self.first);
                let is_by_hand = is_first && self.machines.values().any(|it| !it.has_joined);
                require!(
                    !is_by_hand,
                    "{name} has servers that `loft serve` runs: change its sites with `loft cluster`"
                );
                let roster = &self.placement(name)?.roster;
                let usual = roster.serving_sites().next().map(|site| roster.set(site, Stage::is_old).count());
                let sites = self.sites_for(Some(sites), servers.or(usual))?;
                let placement = self.placement(name)?;
                if placement.sites.replace(sites.clone()).is_some() || placement.correction.is_some() {
                    placement.correction = Some((placement.roster.version, sites));
                }
            }
            Change::ArchiveLayout { layout } => self.placement(layout)?.is_archived = true,
            Change::UnarchiveLayout { layout } => self.placement(layout)?.is_archived = false,
            Change::DeleteLayout { layout: name, write_off } => {
                let is_first = self.find(name).is_some_and(|(id, _)| id == self.first);
                require!(!is_first, "{name} is the cluster's first layout, whose servers keep the directory");
                let layout = self.layout(name)?;
                require!(
                    layout.placement().is_none_or(|it| it.is_archived),
                    "archive {name} before deleting it"
                );
                (layout.life, layout.written_off) = (Life::Deleted, write_off.clone());
            }
            Change::JoinMachine { machine: name, site, address, rack } => {
                if let Some((other, _)) =
                    self.machines.iter().find(|it| it.1.address == *address && it.0 != name)
                {
                    return Err(Refusal::Rule(format!("the machine {other} has the address {address}")));
                }
                let new = Machine {
                    site: site.clone(),
                    address: address.clone(),
                    duty: Duty::Working,
                    has_joined: true,
                };
                let machine = self.machines.entry(name.clone()).or_insert(new);
                require!(
                    machine.site == *site,
                    "there is a machine {name} already, at site {}",
                    machine.site
                );
                (machine.address, machine.has_joined) = (address.clone(), true);
                self.racks.extend(rack.clone().map(|rack| (name.clone(), rack)));
            }
            Change::DrainMachine { machine: name } => {
                let site = self.machine(name)?.site.clone();
                for layout in self.layouts_on(name) {
                    let used = layout.machines();
                    let mut seats = layout.placement().into_iter().flat_map(|it| &it.roster.seats);
                    let is_leaving = seats.any(|it| {
                        machine_of(&it.name) == name && matches!(it.stage, Stage::Leaving | Stage::Missing)
                    });
                    require!(
                        is_leaving || self.working_at(&site).any(|it| !used.contains(&it)),
                        "no other machine at site {site} can take a server of {}: join one first",
                        layout.name()
                    );
                }
                self.machine(name)?.duty = Duty::Draining;
            }
            Change::ResumeMachine { machine } => self.machine(machine)?.duty = Duty::Working,
            Change::RemoveMachine { machine: name } => {
                self.machine(name)?;
                require!(self.layouts_on(name).next().is_none(), "{name} has servers: drain it first");
                self.machines.remove(name);
                self.racks.remove(name);
            }
            Change::ReplaceAfter { seconds } => {
                require!(*seconds > 0, "the time must be a second or more");
                self.replace_after_ms = u64::from(*seconds) * 1_000;
            }
            Change::SetRack { machine: name, rack } => {
                self.machine(name)?;
                self.racks.remove(name);
                self.racks.extend(rack.clone().map(|rack| (name.clone(), rack)));
            }
        }
        Ok(())
    }

    /// The machines of a site that take servers.
    pub(crate) fn working_at<'a>(&'a self, site: &'a str) -> impl Iterator<Item = &'a str> + Clone {
        let machines =
            self.machines.iter().filter(move |(_, it)| it.site == site && it.duty == Duty::Working);
        machines.map(|(name, _)| name.as_str())
    }

    /// The first layout's sites, with the number of its servers at each.
    pub(crate) fn usual_sites(&self) -> Vec<(String, usize)> {
        servers_by_site(self.roster(&self.first).expect("the first layout is placed"))
    }

    pub(crate) fn usual_servers(&self, site: &str) -> usize {
        self.usual_sites().iter().find(|(it, _)| it == site).map_or(USUAL_SERVERS, |&(_, count)| count)
    }

    fn sites_for(
        &self,
        sites: Option<&[String]>,
        servers: Option<usize>,
    ) -> Result<Vec<(String, usize)>, Refusal> {
        let names = sites.map_or_else(|| self.usual_sites().into_iter().map(|it| it.0).collect(), Vec::from);
        let with_count = |site: &String| (site.clone(), servers.unwrap_or(self.usual_servers(site)));
        self.checked_sites(names.iter().map(with_count).collect())
    }

    pub(crate) fn checked_sites(&self, sites: Vec<(String, usize)>) -> Result<Vec<(String, usize)>, Refusal> {
        let names = BTreeSet::from_iter(sites.iter().map(|(site, _)| site));
        require!(
            (1..=MAX_SITES).contains(&sites.len()) && names.len() == sites.len(),
            "a layout is at 1 to {MAX_SITES} different sites"
        );
        for (site, count) in &sites {
            let machines = self.working_at(site).count();
            require!((1..=MAX_SITE_SERVERS).contains(count), "a site has 1 to {MAX_SITE_SERVERS} servers");
            require!(
                *count <= machines,
                "site {site:.80} has {machines} machines, and the layout needs {count}"
            );
        }
        Ok(sites)
    }

    /// Names ignore case, as some file systems do.
    pub(crate) fn check_free(&self, name: &str, except: Option<&str>) -> Result<(), Refusal> {
        for (_, layout) in self.layouts.iter().filter(|(id, _)| Some(id.as_str()) != except) {
            if layout.names.iter().any(|it| it.eq_ignore_ascii_case(name)) {
                require!(
                    layout.life != Life::Deleted,
                    "a deleted layout was called {name}, so no other can be"
                );
                require!(layout.name() == name, "{name} is a name of the layout {}", layout.name());
                return Err(Refusal::Rule(format!("there is a layout {name} already")));
            }
        }
        Ok(())
    }

    fn placement(&mut self, name: &str) -> Result<&mut Placement, Refusal> {
        let Life::Placed(placement) = &mut self.layout(name)?.life else {
            return Err(Refusal::Rule(format!("{name} is still being created")));
        };
        Ok(placement)
    }

    fn layout(&mut self, name: &str) -> Result<&mut Layout, Refusal> {
        let id = self.find(name).map(|(id, _)| id.to_owned());
        id.and_then(|id| self.layouts.get_mut(&id)).ok_or_else(|| Refusal::Unknown("layout", name.into()))
    }

    fn machine(&mut self, name: &str) -> Result<&mut Machine, Refusal> {
        self.machines.get_mut(name).ok_or_else(|| Refusal::Unknown("machine", name.into()))
    }
}
