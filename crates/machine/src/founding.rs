//! Making the data folder of a new layout's server.
//!
//! Such a folder says that its server has never promised anything. So it is made only once the arbiter has confirmed that
//! the layout has yet to open. An old mirror would otherwise make one in the place of a folder that was lost.
//!
//! A folder can go back to how it was made. So only the machine's memory tells its server that a start is the first, which
//! lets a bare majority of such servers vote.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use loft_directory::{Layout, Life, Seeding, Source};
use loft_link::Connector;
use loft_node::Seed;
use loft_node::hosting::{file_of, release_path};
use loft_release::backup::Backup;
use loft_roster::Roster;

use crate::Machine;
use crate::keeper::{make_folder, on_disk, remove_folder};

/// The layouts that had yet to open while this process ran, and whose servers it has not started since.
#[derive(Default)]
pub struct Unstarted(Mutex<BTreeSet<String>>);

impl Unstarted {
    fn note(&self, id: &str) {
        self.0.lock().expect("a panic ends the process").insert(id.into());
    }

    /// Says so once.
    pub fn take(&self, id: &str) -> bool {
        self.0.lock().expect("a panic ends the process").remove(id)
    }
}

/// Whether the arbiter confirms that a layout has yet to open.
async fn is_unopened(machine: &Machine, id: &str) -> Result<bool> {
    ensure!(machine.confirm().await, "the directory does not answer");
    Ok(machine.view().directory.layouts.get(id).is_some_and(|it| matches!(it.life, Life::Founding(..))))
}

pub async fn found(machine: &Arc<Machine>, id: &str, layout: &Layout, roster: &Roster) -> Result<()> {
    let (folder, name) = (machine.folder_of(id), machine.name().to_owned());
    if !machine.has_founded(id) {
        let backup = match layout.source() {
            Some(Source::Backup { .. }) => match machine.until_backup(id, roster).await? {
                Some(path) => Some(Arc::new(on_disk(move || Backup::open(&path)).await?)),
                None => return Ok(()),
            },
            _ => None,
        };
        let seed = match layout.source() {
            Some(source) => {
                let own = work_out(machine, source, backup.clone(), layout.seeding.clone());
                match machine.seed(id, &layout.seeding, roster, own).await? {
                    Some(seed) => Some(seed),
                    None => return Ok(()),
                }
            }
            None => None,
        };
        if !is_unopened(machine, id).await? {
            return Ok(());
        }
        let file = machine.options.cluster.of_layout(id, roster);
        on_disk(move || {
            let draft = folder.join(".draft");
            remove_folder(&draft)?;
            make_folder(&folder)?;
            match seed {
                Some(seed) => {
                    loft_node::create_seeded_folder(&seed, backup.as_deref(), &file, &name, &draft)?
                }
                None => loft_node::create_folder(&file, &name, &draft)?,
            }
            std::fs::rename(draft, folder.join(name))?;
            Ok(File::open(folder)?.sync_all()?)
        })
        .await?;
    } else if !is_unopened(machine, id).await? {
        return Ok(());
    }
    machine.unstarted.note(id);
    machine.report_now.notify_one();
    Ok(())
}

/// The seed that this program makes of a release or a backup.
async fn work_out(
    machine: &Machine,
    source: &Source,
    backup: Option<Arc<Backup>>,
    seeding: Seeding,
) -> Result<Seed> {
    if let &Source::Release { ref layout, ref release, is_bare } = source {
        let snapshot = fetch(machine, layout, release).await.context("cannot fetch the release")?;
        return on_disk(move || loft_node::seed_of_release(&snapshot, is_bare, &seeding)).await;
    }
    on_disk(move || loft_node::seed_of_backup(&*backup.context("it has no backup")?, &seeding)).await
}

async fn fetch(machine: &Machine, layout: &str, release: &str) -> Result<Bytes> {
    let file = file_of(&machine.options.cluster, &machine.view().directory, layout);
    let mut file = file.context("its layout has been deleted")?;
    file.nodes.sort_by_key(|node| node.site != machine.options.own.site);
    let path = format!("{}/snapshot", release_path(release));
    Ok(Connector::new(&file)?.call(None, |node| node.get(&path)).await?.bytes().await?)
}

impl Machine {
    pub(super) fn has_founded(&self, id: &str) -> bool {
        self.folder_of(id).join(self.name()).exists()
    }
}
