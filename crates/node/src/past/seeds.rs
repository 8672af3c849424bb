//! Working out a backup's seed, and making a server's data folder from a seed.

use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use loft_cluster::ClusterFile;
use loft_directory::Seeding;
use loft_history::{History, Limits};
use loft_record::Record;
use loft_release::Vault;
use loft_release::backup::{Backup, Manifest};
use loft_server::{Register, Seed};
use loft_store::{Folder, Store};

use super::{restores, sister};
use crate::members::identity;

/// Where the register has the id of the backup that its seed is from, unless the seed has that id too. No backup takes it along.
const SOURCE_KEY: &str = "restore/source";

/// The id of the backup that a register began with, or else of its seed.
pub(super) fn source_in(register: &Register) -> Option<u64> {
    let source = register.get(SOURCE_KEY).and_then(|it| it.value.first_chunk().copied());
    source.map(u64::from_le_bytes).or(Seed::id_in(register))
}

/// A backup that has been checked and loaded, to make a new cluster's data folders from.
pub struct Restore {
    backup: Backup,
    seed: Seed,
}

impl Restore {
    /// Reads a backup, or says what is wrong with it.
    pub fn read(path: &Path) -> Result<Self> {
        let backup = Backup::open(path)?;
        Ok(Self { seed: seed_with(&backup, None, |_| true)?, backup })
    }

    /// What it holds.
    pub fn manifest(&self) -> &Manifest {
        &self.backup.manifest
    }

    /// Makes the data folder of one server.
    pub fn create_folder(&self, cluster: &ClusterFile, name: &str, dir: &Path) -> Result<()> {
        let create = || {
            // The old cluster's servers would take these for their own peers, with other rulings of the same numbers.
            ensure!(
                cluster.cluster != self.manifest().cluster,
                "the backup is of this very cluster; make a new cluster file with `loft init`, and restore into that"
            );
            create_seeded_folder(&self.seed, Some(&self.backup), cluster, name, dir)
        };
        create().with_context(|| format!("cannot restore into {}", dir.display()))
    }
}

/// That of a later layout, whose users are the cluster's.
pub fn seed_of_backup(backup: &Backup, seeding: &Seeding) -> Result<Seed> {
    let id = seeding.is_by_each().then(|| backup.id());
    seed_with(backup, id, |key| !key.starts_with(loft_access::Users::PREFIX))
}

fn seed_with(backup: &Backup, id: Option<u64>, is_kept: impl Fn(&str) -> bool) -> Result<Seed> {
    let layout = backup.layout()?;
    // Each of the history's files stands for a batch, and what it lacked is still lacking.
    let Manifest { history, history_missing, register, .. } = &backup.manifest;
    let batches = (history.len() as u64).saturating_add(*history_missing).clamp(1, u32::MAX.into());
    let record = backup.record().next().map(|it| anyhow::Ok(Record::decode(&it?)?)).transpose()?;
    let mut record = record.unwrap_or_default();
    let may_be_behind = !backup.manifest.has_every_site && !backup.manifest.vouches_for_record();
    if backup.manifest.has_lost_record()
        || may_be_behind && record.changes().last_cut_us() < layout.latest_time()
    {
        record.skip_to(layout.latest_time());
    }
    let records = register.iter().filter(|(key, _)| is_kept(key));
    // An earlier release's backup does not say so, but a layout that began with nothing is no sister.
    let says = |wanted: &str| register.iter().any(|(key, _)| key == wanted);
    let bare = Some(sister::forgotten()).filter(|(key, _)| !says(Seed::KEY) && !says(key));
    let source = id.is_none().then(|| (SOURCE_KEY.into(), backup.id().to_le_bytes().to_vec().into()));
    let records = records.cloned().chain([restores::unmarked()]).chain(bare).chain(source);
    Seed::new(id, batches, &layout, record, records).map_err(anyhow::Error::msg)
}

/// Makes the data folder of one server, with the files of the backup that the seed is from, if any.
pub fn create_seeded_folder(
    seed: &Seed,
    backup: Option<&Backup>,
    cluster: &ClusterFile,
    name: &str,
    dir: &Path,
) -> Result<()> {
    Store::create_with(Folder::lock(dir)?, &identity(cluster, name), |store| {
        let mut volumes = backup.into_iter().flat_map(|it| it.record().skip(1));
        volumes.try_for_each(|volume| Seed::plant_volume(store, volume?))?;
        seed.plant(store)?;
        let history = History::open(dir, Limits::within(u64::MAX))?;
        match backup.filter(|it| !it.manifest.history.is_empty()) {
            Some(backup) => restore_history(seed, backup, &history)?,
            None => history.begin_at(&seed.layout().map_err(anyhow::Error::msg)?, seed.vector())?,
        }
        let vault = Vault::open(dir)?;
        for file in backup.into_iter().flat_map(Backup::files) {
            file.and_then(|(state, file)| vault.write(state, &file))?;
        }
        Ok(())
    })
}

fn restore_history(seed: &Seed, backup: &Backup, history: &History) -> io::Result<()> {
    // What it lacked comes before the last file, and so passes the retention with that.
    let last = seed.vector().iter().next().expect("a seed has one stream");
    let numbers = (1..backup.manifest.history.len() as u64).chain([last.seq]);
    backup.history().zip(numbers).try_for_each(|(file, seq)| history.restore(file?, last.stream, seq))
}
