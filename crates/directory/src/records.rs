//! What the directory holds, and its form in the register.

use std::collections::BTreeMap;

use loft_roster::{Node, Roster, Stage, machine_of};
use serde::{Deserialize, Serialize};

const LAYOUTS: &str = "layouts/";
const MACHINES: &str = "machines/";
const RACKS: &str = "racks/";
const REPLACE_AFTER: &str = "placement/replace-after-ms";
const TURN: &str = "placement/turn";
/// The register takes 256 KiB in one change, and 64 KiB for one key.
const MAX_WRITTEN_BYTES: usize = 128 << 10;
const MAX_RECORD_BYTES: usize = 64 << 10;
/// Longer than a machine takes to restart.
const DEFAULT_REPLACE_AFTER_MS: u64 = 120_000;

/// A machine, which runs the servers that are placed on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its site's name.
    pub site: String,
    /// Its one port, as `host:port`.
    pub address: String,
    /// Whether it takes servers.
    pub duty: Duty,
    /// Otherwise it is a server of the first layout, and ends once that is retired and no other is left on it.
    pub has_joined: bool,
}

/// Whether a machine takes servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// It does.
    Working,
    /// It gets no new ones, and those that it has are moved.
    Draining,
}

/// One layout. Its *id* is the name that it was created with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Every name that it has had, the present one last. Each stays its own for good, since a copy that has been away
    /// delivers its edits by name.
    pub names: Vec<String>,
    /// How far it has come.
    pub life: Life,
    /// The machines that were not known to have stopped saving its edits when it was deleted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub written_off: Vec<String>,
    /// How its founders come by their seed, if it starts with anything.
    #[serde(default, skip_serializing_if = "Seeding::is_by_each")]
    pub seeding: Seeding,
}

/// How a layout's founders come by their seed. It is fixed when the layout is asked for, so a raise of the level cannot part them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Seeding {
    /// Each works out its own, as at level 8.
    #[default]
    Each,
    /// All will take the first that one of them offers.
    Unchosen,
    /// All take the one with this checksum.
    Chosen(String),
}

impl Seeding {
    /// Whether each works out its own.
    pub fn is_by_each(&self) -> bool {
        *self == Self::Each
    }
}

/// The stages of a layout, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Life {
    /// Its machines have yet to be chosen.
    Wanted(Wanted),
    /// Those machines are making its data folders. No server of it has ever run.
    Founding(Roster, Option<Source>),
    /// Its servers run. One that has no folder catches up from its peers.
    Placed(Placement),
    /// Its servers stop, and their folders go.
    Deleted,
}

/// What an administrator asks of a new layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// Each of its sites, with the number of servers there.
    pub sites: Vec<(String, usize)>,
    /// What it starts with, if anything.
    pub source: Option<Source>,
}

/// What a layout starts with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a layout and one of its releases")]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Source {
    /// A release of another layout. If it `is_bare`, its founders leave out all that it does not show.
    Release {
        layout: String,
        release: String,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_bare: bool,
    },
    /// The backup with this checksum, which its founders wait to be given.
    Backup { checksum: String },
}

/// Where a layout's servers are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Each server is [named after](machine_of) its machine.
    pub roster: Roster,
    /// The sites that an administrator has asked for, with the number of servers at a new one, until it has just those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sites: Option<Vec<(String, usize)>>,
    /// Sites that were asked for in place of others, with the roster's version then. A step towards those others may still be
    /// taken on that version, so these are asked for again once it has passed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub correction: Option<(u64, Vec<(String, usize)>)>,
    /// Whether it can only be read.
    pub is_archived: bool,
}

impl Placement {
    pub(crate) fn new(roster: Roster) -> Self {
        Self { roster, sites: None, correction: None, is_archived: false }
    }

    /// The sites that it has yet to get.
    pub(crate) fn lacking_sites(&self) -> impl Iterator<Item = &(String, usize)> {
        let has = |name: &String| self.roster.serving_sites().any(|site| self.roster.sites[site] == *name);
        self.sites.iter().flatten().filter(move |(name, _)| !has(name))
    }

    /// One that it has yet to leave.
    pub(crate) fn unwanted_site(&self) -> Option<&String> {
        let (wanted, roster) = (self.sites.as_ref()?, &self.roster);
        roster
            .serving_sites()
            .map(|site| &roster.sites[site])
            .find(|&name| wanted.iter().all(|it| it.0 != *name))
    }

    /// With a newer roster, or without a wish that has been met, if either is news.
    pub(crate) fn following(&self, newer: Option<&Roster>) -> Option<Self> {
        let is_met = || {
            self.sites.is_some() && self.lacking_sites().next().is_none() && self.unwanted_site().is_none()
        };
        match (newer, &self.correction) {
            (Some(roster), _) => Some(Self { roster: roster.clone(), ..self.clone() }),
            (None, Some((version, sites))) if *version < self.roster.version => {
                Some(Self { sites: Some(sites.clone()), correction: None, ..self.clone() })
            }
            (None, _) => {
                (is_met() && !self.roster.is_changing()).then(|| Self { sites: None, ..self.clone() })
            }
        }
    }
}

impl Layout {
    pub(crate) fn new(name: &str, life: Life) -> Self {
        Self { names: vec![name.into()], life, written_off: Vec::new(), seeding: Seeding::Each }
    }

    /// Its present name.
    pub fn name(&self) -> &str {
        self.names.last().expect("a layout has a name")
    }

    /// Where its servers run, if they do.
    pub fn placement(&self) -> Option<&Placement> {
        match &self.life {
            Life::Placed(placement) => Some(placement),
            _ => None,
        }
    }

    /// What it is to start with, until it has opened.
    pub fn source(&self) -> Option<&Source> {
        match &self.life {
            Life::Wanted(Wanted { source, .. }) | Life::Founding(_, source) => source.as_ref(),
            Life::Placed(_) | Life::Deleted => None,
        }
    }

    /// Whether a machine's server, if it has one, is any but [missing](Stage::Missing).
    pub fn counts_on(&self, machine: &str) -> bool {
        let mut seats = self.placement().into_iter().flat_map(|it| &it.roster.seats);
        !seats.any(|seat| seat.stage == Stage::Missing && machine_of(&seat.name) == machine)
    }

    /// The machines that have one of its servers.
    pub fn machines(&self) -> Vec<&str> {
        let Some(roster) = self.roster() else { return Vec::new() };
        roster.present().map(|seat| machine_of(&roster.seats[seat].name)).collect()
    }

    /// Its servers, once they have been chosen.
    pub(crate) fn roster(&self) -> Option<&Roster> {
        match &self.life {
            Life::Founding(roster, _) | Life::Placed(Placement { roster, .. }) => Some(roster),
            Life::Wanted(_) | Life::Deleted => None,
        }
    }
}

/// The directory at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    /// The id of the layout that the cluster was created with, whose register holds the directory.
    pub first: String,
    /// By id.
    pub layouts: BTreeMap<String, Layout>,
    /// By name. Each server of the first layout is on one, whether or not that has ever joined.
    pub machines: BTreeMap<String, Machine>,
    /// By machine, for those that have been given one.
    pub racks: BTreeMap<String, String>,
    /// How long a machine must be dead before its servers are replaced.
    pub replace_after_ms: u64,
}

impl Directory {
    /// Where it is in the register.
    pub const AREAS: [&str; 4] = [LAYOUTS, MACHINES, RACKS, REPLACE_AFTER];

    /// Where one layout is in the register.
    pub fn key_of(id: &str) -> String {
        format!("{LAYOUTS}{id}")
    }

    /// Reads the register's entries, given the first layout and its roster. A cluster with one layout needs no entries.
    pub fn read<'a>(
        first: &str,
        roster: Roster,
        entries: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    ) -> serde_json::Result<Self> {
        let (layouts, machines, racks) = Default::default();
        let mut directory = Self {
            first: first.into(),
            layouts,
            machines,
            racks,
            replace_after_ms: DEFAULT_REPLACE_AFTER_MS,
        };
        for Node { name, site, address } in roster.present().map(|seat| roster.node(seat)) {
            directory.machines.insert(
                machine_of(&name).into(),
                Machine { site, address, duty: Duty::Working, has_joined: false },
            );
        }
        for (key, value) in entries {
            if let Some(id) = key.strip_prefix(LAYOUTS) {
                directory.layouts.insert(id.into(), serde_json::from_slice(value)?);
            } else if let Some(name) = key.strip_prefix(MACHINES) {
                directory.machines.insert(name.into(), serde_json::from_slice(value)?);
            } else if let Some(name) = key.strip_prefix(RACKS) {
                directory.racks.insert(name.into(), serde_json::from_slice(value)?);
            } else if key == REPLACE_AFTER {
                directory.replace_after_ms = serde_json::from_slice(value)?;
            }
        }
        match directory.layouts.get_mut(first) {
            Some(Layout { life: Life::Placed(placement), .. }) => {
                placement.roster = std::cmp::max_by_key(placement.roster.clone(), roster, |it| it.version)
            }
            _ => {
                let layout = Layout::new(first, Life::Placed(Placement::new(roster)));
                directory.layouts.insert(first.into(), layout);
            }
        }
        directory.keep_outlasting_machines();
        Ok(directory)
    }

    /// A machine that never joined outlasts its server of the first layout for as long as it has others, and is drained of those.
    fn keep_outlasting_machines(&mut self) {
        for roster in self.layouts.values().filter_map(Layout::roster) {
            for Node { name, site, address } in roster.present().map(|seat| roster.node(seat)) {
                let machine = Machine { site, address, duty: Duty::Draining, has_joined: false };
                self.machines.entry(machine_of(&name).into()).or_insert(machine);
            }
        }
    }

    /// The keys to set, or with `None` to remove, to turn an earlier directory into this one. Any two changes have
    /// a key in common, so each takes effect only on the very directory that it was decided on.
    pub fn changes_since(&self, old: &Self) -> BTreeMap<String, Option<Vec<u8>>> {
        let mut changes = BTreeMap::new();
        for (id, layout) in self.layouts.iter().filter(|(id, new)| old.layouts.get(*id) != Some(new)) {
            changes.insert(Self::key_of(id), Some(encode(layout)));
        }
        changes.extend(differences(MACHINES, &old.machines, &self.machines));
        changes.extend(differences(RACKS, &old.racks, &self.racks));
        if self.replace_after_ms != old.replace_after_ms {
            changes.insert(REPLACE_AFTER.into(), Some(encode(&self.replace_after_ms)));
        }
        if !changes.is_empty() {
            changes.insert(TURN.into(), Some(Vec::new()));
        }
        changes
    }

    /// Takes back the changes of layouts that the register would have no room for in one go.
    pub(crate) fn put_off_excess(&mut self, old: &Self) {
        let mut room_bytes = MAX_WRITTEN_BYTES;
        for (new, old) in self.layouts.values_mut().zip(old.layouts.values()).filter(|(new, old)| new != old)
        {
            match encode(new).len() {
                size_bytes if size_bytes <= room_bytes.min(MAX_RECORD_BYTES) => room_bytes -= size_bytes,
                _ => new.clone_from(old),
            }
        }
    }

    /// Whether a machine must hear at once of a change to this key. The rest, which grows with the cluster, can wait.
    pub fn concerns(&self, key: &str, machine: &str) -> bool {
        match key.strip_prefix(LAYOUTS).and_then(|id| self.layouts.get(id)).map(|layout| &layout.life) {
            Some(Life::Wanted(_)) => false,
            // Any machine may be asked the way to a new site.
            Some(Life::Placed(Placement { sites: Some(_), .. })) => true,
            Some(Life::Founding(roster, _) | Life::Placed(Placement { roster, .. })) => {
                roster.seats.iter().any(|seat| machine_of(&seat.name) == machine)
                    || roster.relay_on(machine).is_some()
            }
            Some(Life::Deleted) | None => !key.starts_with(MACHINES) && !key.starts_with(RACKS),
        }
    }

    /// Whether it has an older roster for a layout than this.
    pub fn is_behind(&self, id: &str, roster: &Roster) -> bool {
        self.roster(id).is_some_and(|own| own.version < roster.version)
    }

    /// That of a layout whose servers run.
    pub fn roster(&self, id: &str) -> Option<&Roster> {
        Some(&self.layouts.get(id)?.placement()?.roster)
    }

    /// The layout that has or had this name, with its id, unless it has been deleted.
    pub fn find(&self, name: &str) -> Option<(&str, &Layout)> {
        let renamed = || self.layouts.iter().find(|(_, layout)| layout.names.iter().any(|it| it == name));
        let (id, layout) = self.layouts.get_key_value(name).or_else(renamed)?;
        (layout.life != Life::Deleted).then_some((id, layout))
    }

    /// The layouts that have a server on a machine.
    pub fn layouts_on<'a>(&'a self, machine: &'a str) -> impl Iterator<Item = &'a Layout> {
        self.layouts.values().filter(move |layout| layout.machines().contains(&machine))
    }

    pub(crate) fn node_on(&self, machine: &str, name: String) -> Option<Node> {
        self.machines.get(machine).map(|it| Node { name, site: it.site.clone(), address: it.address.clone() })
    }

    /// How often each machine reports.
    pub fn report_interval_ms(&self) -> u64 {
        (self.replace_after_ms / 12).clamp(500, 5_000)
    }
}

fn differences<'a, T: PartialEq + Serialize>(
    area: &'a str,
    old: &'a BTreeMap<String, T>,
    new: &'a BTreeMap<String, T>,
) -> impl Iterator<Item = (String, Option<Vec<u8>>)> {
    let changed = old.keys().chain(new.keys()).filter(|name| old.get(*name) != new.get(*name));
    changed.map(move |name| (format!("{area}{name}"), new.get(name).map(encode)))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}
