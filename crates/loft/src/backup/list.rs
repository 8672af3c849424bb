//! The list in a cluster's folder of backups. It names each backup of one run by its checksum, so that a file of another run is
//! never taken for it, and says what the run lacks.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use loft_directory::Staffing;
use loft_durable::Replacement;
use loft_release::Digest;
use loft_release::backup::Backup;
use loft_status::ListedLayout;
use serde::{Deserialize, Serialize};

const FILE: &str = "layouts.json";

pub struct List {
    pub folder: PathBuf,
    /// The cluster's first, and then the others.
    pub layouts: Vec<Entry>,
    /// Whether the directory confirmed that there were no more.
    pub complete: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    #[serde(flatten)]
    pub layout: ListedLayout,
    #[serde(default)]
    pub servers: Staffing,
    /// Its backup's, if the run made one.
    pub checksum: Option<Digest>,
}

/// The file is an array of these. So 0.4.0, which an upgrade may go back to, reads it as its own.
#[derive(Serialize, Deserialize)]
struct Line {
    #[serde(flatten)]
    entry: Entry,
    /// Absent if 0.4.0 wrote it.
    complete: Option<bool>,
}

/// Whether a path is a cluster's folder, or the list of one of its runs.
pub fn is_at(path: &Path) -> bool {
    let is_named = path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(FILE));
    path.is_dir() || is_named && !Backup::is_one(path).unwrap_or(false)
}

/// Where a layout's newest whole backup is.
pub fn usual_file(folder: &Path, id: &str) -> PathBuf {
    folder.join(format!("{id}.loftbackup"))
}

/// That file, and then those that have its name and a time, the latest first.
fn files_of(folder: &Path, id: &str) -> Result<Vec<PathBuf>> {
    let usual = usual_file(&folder.canonicalize()?, id);
    let usual = usual.canonicalize().unwrap_or(usual);
    let beside = usual.with_file_name("").read_dir()?.map(|entry| Ok(entry?.path()));
    let mut files = beside.collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.with_extension("") == usual);
    files.sort();
    Ok([usual].into_iter().chain(files.into_iter().rev()).collect())
}

/// The checksum of the latest of [those files](files_of), unless one that may be the latest is missing or damaged.
fn latest_of(files: &[PathBuf]) -> Option<Digest> {
    let usual = Backup::open(&files[0]).ok()?;
    let Some(dated) = files.get(1) else { return Some(usual.checksum) };
    let time = usual.manifest.time.replace(['-', ':'], "");
    match Backup::open(dated) {
        Ok(dated) if dated.manifest.time > usual.manifest.time => Some(dated.checksum),
        Err(_) if dated.extension() > Some(time.as_ref()) => None,
        _ => Some(usual.checksum),
    }
}

impl List {
    pub fn read(path: &Path) -> Result<Self> {
        let file = if path.is_dir() { path.join(FILE) } else { path.into() };
        let read = || {
            let (text, folder) = (std::fs::read(&file)?, std::path::absolute(&file)?.with_file_name(""));
            let lines: Vec<Line> = serde_json::from_slice(&text)?;
            let complete = lines.iter().all(|it| it.complete == Some(true));
            let is_old = lines.iter().all(|it| it.complete.is_none() && it.entry.checksum.is_none());
            let entries = lines.into_iter().map(|it| it.entry);
            let list = match is_old {
                true if file.file_name() != Some(FILE.as_ref()) => bail!("it does not name its run's files"),
                true => Self::without_checksums(folder, entries.map(|it| it.layout).collect())?,
                false => Self { folder, layouts: entries.collect(), complete },
            };
            list.layouts.iter().try_for_each(|entry| loft_node::check_name(&entry.layout.id))?;
            ensure!(!list.layouts.is_empty(), "it lists no layout");
            Ok(list)
        };
        read().with_context(|| format!("{} is no cluster's backup: cannot use its {FILE}", path.display()))
    }

    /// As 0.4.0 wrote it, with only the layouts. Each gets its latest backup, and an equal share of its machines at each site.
    fn without_checksums(folder: PathBuf, layouts: Vec<ListedLayout>) -> Result<Self> {
        let share = |it: &ListedLayout| it.machines.len().div_ceil(it.sites.len().max(1));
        let usual = layouts.first().map(share);
        let entry = |layout: ListedLayout| {
            let (checksum, count) = (latest_of(&files_of(&folder, &layout.id)?), share(&layout));
            let sites = layout.sites.iter().map(|site| (site.clone(), count)).collect();
            let servers = Staffing { sites, is_usual: usual == Some(count) };
            Ok(Entry { layout, servers, checksum })
        };
        Ok(Self { layouts: layouts.into_iter().map(entry).collect::<Result<_>>()?, folder, complete: true })
    }

    /// An earlier run's list is kept, with its time.
    pub fn write(&self) -> Result<()> {
        let file = Replacement::private(&self.folder.join(FILE))?;
        let lines = self.layouts.iter().map(|it| Line { entry: it.clone(), complete: Some(self.complete) });
        file.file().write_all(&serde_json::to_vec_pretty(&Vec::from_iter(lines))?)?;
        Ok(file.commit_keeping(super::stamp_of).map(drop)?)
    }

    /// A line for each layout that has no backup, and one if there may be more.
    pub fn warnings(&self) -> Vec<String> {
        let missing = self.layouts.iter().filter(|it| it.checksum.is_none());
        let lines = missing.map(|it| format!("WARNING   the backup lacks the layout {}", it.layout.id));
        let unconfirmed = "WARNING   the directory was out of reach, so the newest layouts may be missing";
        lines.chain((!self.complete).then(|| unconfirmed.into())).collect()
    }

    /// The backup that a new cluster starts from.
    pub fn first_file(&self) -> Result<PathBuf> {
        self.layouts[0].file_in(&self.folder)
    }

    /// The other layouts that have a backup.
    pub fn later(&self) -> impl Iterator<Item = &Entry> {
        self.layouts[1..].iter().filter(|it| it.checksum.is_some())
    }
}

impl Entry {
    pub fn file_in(&self, folder: &Path) -> Result<PathBuf> {
        let id = &self.layout.id;
        let checksum = self.checksum.with_context(|| {
            format!("it has no sound backup of {id} from that run; for an earlier run, give its {FILE}.TIME")
        })?;
        let is_it = |file: &PathBuf| Backup::stated_checksum(file).is_ok_and(|it| it == checksum);
        let found = files_of(folder, id)?.into_iter().find(is_it);
        found.with_context(|| {
            format!("the backup of {id} that the list names is missing, cut short or damaged")
        })
    }
}
