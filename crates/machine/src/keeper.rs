//! Running what the directory places on this machine, and having the rest [cleared away](super::clearing).

use std::collections::HashMap;
use std::fs::{DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use loft_cluster::ClusterFile;
use loft_directory::{Layout, Life};
use loft_node::hosting::layouts_in;
use loft_roster::{Roster, Stage, machine_of};
use loft_store::Store;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;

use crate::view::View;
use crate::{Machine, child, clearing, founding};

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

/// Makes, in a machine's folder, the data folder of its server of a new cluster's first layout.
pub fn create_first_folder(
    cluster: &ClusterFile,
    name: &str,
    dir: &Path,
    create: impl FnOnce(&ClusterFile, &str, &Path) -> Result<()>,
) -> Result<()> {
    let folder = layouts_in(dir).join(&cluster.layout);
    anyhow::ensure!(!layouts_in(dir).exists() && !Store::is_in(dir), "{} holds data already", dir.display());
    make_folder(&folder)?;
    create(cluster, name, &folder.join(name))
}

/// Makes a folder and those above it, durably and for their owner alone.
pub fn make_folder(path: &Path) -> Result<()> {
    let missing =
        Vec::from_iter(path.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.exists()));
    let make = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        missing.iter().try_for_each(|new| File::open(new.join(".."))?.sync_all())
    };
    make().with_context(|| format!("cannot create {}", path.display()))
}

pub fn remove_folder(path: &Path) -> Result<()> {
    match std::fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}

pub async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await?
}

impl Machine {
    pub(super) fn folder_of(&self, id: &str) -> PathBuf {
        layouts_in(&self.options.dir).join(id)
    }

    /// A folder that `loft serve` or `loft restore` has used holds the first layout's server itself.
    pub(super) fn data_folder(&self, id: &str, server: &str) -> PathBuf {
        let is_own =
            id == self.options.cluster.layout && server == self.name() && Store::is_in(&self.options.dir);
        if is_own { self.options.dir.clone() } else { self.folder_of(id).join(server) }
    }

    /// The names of this machine's servers whose stage passes a test.
    pub(super) fn servers_in(&self, roster: &Roster, is_wanted: fn(Stage) -> bool) -> Vec<String> {
        let names = roster.servers(is_wanted).map(|seat| &roster.seats[seat].name);
        names.filter(|name| machine_of(name) == self.name()).cloned().collect()
    }
}

pub async fn keep_all(machine: Arc<Machine>) {
    machine.until_needed().await;
    let (mut views, mut kept) = (machine.view.subscribe(), HashMap::<String, JoinHandle<()>>::new());
    let folder = layouts_in(&machine.options.dir);
    let list = move || Ok(Vec::from_iter(std::fs::read_dir(folder)?.flatten().map(|it| it.file_name())));
    let stored = on_disk(list).await.unwrap_or_default();
    let dir = machine.options.dir.clone();
    let has_folders = on_disk(move || Ok(loft_node::has_servers(&dir))).await.unwrap_or_default();
    // Until the directory has let it take that name, its servers would be twins of ones that may be running.
    let may_run =
        |view: &Arc<View>| has_folders || machine.resident.is_some() || !machine.is_listed_elsewhere(view);
    while let Ok(view) = views.wait_for(may_run).await.map(|it| it.clone()) {
        let is_resident = |id: &String| machine.resident.is_some() && *id == view.directory.first;
        for (id, layout) in view.directory.layouts.iter().filter(|(id, _)| !is_resident(id)) {
            let has_relay = layout.placement().is_some_and(|it| it.roster.relay_on(machine.name()).is_some());
            if has_relay
                || layout.machines().contains(&machine.name())
                || stored.iter().any(|it| it == id.as_str())
            {
                kept.entry(id.clone()).or_insert_with(|| tokio::spawn(keep(machine.clone(), id.clone())));
            }
        }
        _ = views.changed().await;
    }
}

/// Each layout has a task of its own, so that none waits for another's disk or process.
async fn keep(machine: Arc<Machine>, id: String) {
    let (mut views, mut pause) = (machine.view.subscribe(), FIRST_PAUSE);
    // Otherwise its server waits for a call or its turn.
    let mut is_due = false;
    while !*machine.is_stopping.borrow() {
        let (layout, began) = (machine.view().directory.layouts.get(&id).cloned(), Instant::now());
        // Dropping it ends the task.
        let mut chore = JoinSet::new();
        chore.spawn(clearing::clear_retired(machine.clone(), id.clone()));
        let outcome = match &layout {
            Some(layout) => act_on(&machine, &id, layout, is_due).await,
            None => Ok(()),
        };
        is_due = outcome.is_err() || layout.as_ref().is_some_and(|it| it.placement().is_none());
        let Err(error) = outcome else {
            _ = views.wait_for(|view| view.directory.layouts.get(&id) != layout.as_ref()).await;
            continue;
        };
        pause = if began.elapsed() > LONGEST_PAUSE { FIRST_PAUSE } else { pause };
        machine.failures.note(&id);
        tracing::warn!("layout {id}: {error:#}; trying again in {pause:?}");
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Succeeds once there is no more to do for this record.
async fn act_on(machine: &Arc<Machine>, id: &str, layout: &Layout, is_due: bool) -> Result<()> {
    match &layout.life {
        Life::Founding(roster, _) if roster.index_of(machine.name()).is_some() => {
            founding::found(machine, id, layout, roster).await
        }
        Life::Wanted(_) | Life::Founding(..) => Ok(()),
        Life::Placed(placement) => {
            let backup = machine.backup_folder(id);
            on_disk(move || remove_folder(&backup)).await?;
            let relay = placement.roster.relay_on(machine.name()).map(|it| &it.name);
            match machine.servers_in(&placement.roster, |stage| stage != Stage::Retired).first().or(relay) {
                Some(server)
                    if id != machine.options.cluster.layout
                        && placement.roster.index_of(server).is_some() =>
                {
                    super::resting::run_when_needed(machine, id, server, is_due).await
                }
                Some(node) => child::run(machine, id, node, child::Habit::Awake).await,
                None => Ok(()),
            }
        }
        Life::Deleted => {
            let is_written_off = layout.written_off.iter().any(|it| it == machine.name());
            machine.clear(&machine.folder_of(id), is_written_off.then(|| id.into())).await
        }
    }
}
