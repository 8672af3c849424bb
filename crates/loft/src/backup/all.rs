//! Backups of a whole cluster: a folder with a backup of each layout, and a list of those.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use loft_cluster::ClusterFile;
use loft_directory::{Directory, Staffing};
use loft_node::Restored;
use loft_release::backup::{Backup, Manifest};
use loft_status::{ListedLayout, ListedLayouts};

use super::adding::{self, in_words, servers_of};
use super::list::{Entry, List, usual_file};
use super::warnings;
use crate::directory::call;
use crate::remote::Target;
use crate::terminal::{exit_status, print, printable};
use crate::waiting::Without;

/// Each takes the memory of a copy.
const AT_ONCE: usize = 4;

/// How a job on many layouts has gone. One that fails stops no other.
#[derive(Default)]
pub struct Tally {
    done: usize,
    /// Of those.
    lacking: usize,
    failed: usize,
    /// Those that a restore found in place.
    untouched: usize,
    lacks_anything: bool,
}

fn tell(layout: &ListedLayout, lines: impl IntoIterator<Item = String>) {
    lines.into_iter().for_each(|line| eprintln!("loft: {}", printable(&format!("{}: {line}", layout.name))));
}

impl Tally {
    /// Gives the outcomes of those that did not fail.
    async fn run<T: Send + 'static, Job>(
        &mut self,
        entries: impl Iterator<Item = &Entry>,
        job: impl Fn(Entry) -> Job,
    ) -> Vec<(ListedLayout, T)>
    where
        Job: Future<Output = Result<T>> + Send + 'static,
    {
        let start = async |entry: &Entry| (entry.layout.clone(), tokio::spawn(job(entry.clone())).await);
        let (mut outcomes, mut done) =
            (stream::iter(entries).map(start).buffer_unordered(AT_ONCE), Vec::new());
        while let Some((layout, outcome)) = outcomes.next().await {
            match outcome.map_err(Into::into).flatten() {
                Ok(outcome) => done.push((layout, outcome)),
                Err(error) => {
                    tell(&layout, [format!("{error:#}")]);
                    self.failed += 1;
                }
            }
        }
        done
    }

    fn count(&mut self, layout: &ListedLayout, manifest: &Manifest, is_done: bool) {
        tell(layout, warnings(manifest));
        self.lacks_anything |= !manifest.is_whole();
        self.lacking += usize::from(is_done && !manifest.is_whole());
        *if is_done { &mut self.done } else { &mut self.untouched } += 1;
    }

    fn note_missing(&mut self, list: &List) {
        for line in list.warnings() {
            eprintln!("loft: {line}");
            self.lacks_anything = true;
        }
    }

    pub fn summary(&self, deed: &str) -> Result<String> {
        let &Self { done, lacking, failed, untouched, .. } = self;
        ensure!(failed == 0, "{failed} of {} layouts were not {deed}", done + failed + untouched);
        let mut summary = format!("{deed} {done} layouts");
        if lacking > 0 {
            summary += &format!(", of which {lacking} lack something");
        }
        if untouched > 0 {
            summary += &format!("; {untouched} were there already, and are left as they are");
        }
        Ok(summary)
    }

    pub fn end(&self, deed: &str) -> Result<ExitCode> {
        print(self.summary(deed)?).map(|_| exit_status(!self.lacks_anything))
    }
}

pub async fn create(target: Target, without: &Without, folder: &Path) -> Result<ExitCode> {
    let cluster = target.read_file()?;
    let ListedLayouts { layouts, complete } = crate::directory::layouts(&cluster).await?;
    let is_administrator = layouts.first().is_some_and(|it| it.role == loft_access::Role::Administrator);
    ensure!(is_administrator, "a backup needs the administrator role");
    std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let usual = servers_of(&cluster, &layouts[0].id).await?;
    let back_up = |Entry { layout: ListedLayout { id, .. }, .. }| {
        let (target, file) = (target.of_layout(&id), usual_file(folder, &id));
        let (cluster, usual, mut without) = (cluster.clone(), usual.clone(), without.clone());
        async move {
            let sites = servers_of(&cluster, &id).await?;
            without.sites.retain(|name| sites.iter().any(|(site, _)| site == name));
            // Where the rest have no majority, a backup that does not wait long for any site is the most that can be had.
            let count = |is_absent| {
                sites
                    .iter()
                    .filter(|it| without.sites.contains(&it.0) == is_absent)
                    .map(|it| it.1)
                    .sum::<usize>()
            };
            if count(true) >= count(false) {
                without.sites.clear();
            }
            let servers = Staffing { is_usual: sites.iter().all(|it| usual.contains(it)), sites };
            let (backup, _) = super::create(target, &without, &file).await?;
            Ok((servers, backup.checksum, backup.manifest))
        }
    };
    let entries =
        layouts.into_iter().map(|layout| Entry { layout, servers: Staffing::default(), checksum: None });
    let (mut list, mut tally) =
        (List { folder: folder.into(), layouts: entries.collect(), complete }, Tally::default());
    // The first layout's backup starts the new cluster, so it must be the last to read the users.
    let mut made =
        tally.run(list.layouts[1..].iter().filter(|it| it.layout.state != "creating"), &back_up).await;
    made.extend(tally.run(list.layouts[..1].iter(), &back_up).await);
    for (layout, (servers, checksum, manifest)) in made {
        tally.count(&layout, &manifest, true);
        let entry = list.layouts.iter_mut().find(|it| it.layout.id == layout.id).expect("it is from there");
        (entry.servers, entry.checksum) = (servers, Some(checksum));
    }
    list.write()?;
    tally.note_missing(&list);
    tally.end("backed up")
}

pub async fn verify(path: &Path) -> Result<ExitCode> {
    let (list, mut tally) = (List::read(path)?, Tally::default());
    let check = |entry: Entry| {
        let file = entry.file_in(&list.folder);
        async move { Ok(super::verified(&file?)?.manifest) }
    };
    for (layout, manifest) in tally.run(list.layouts[..1].iter().chain(list.later()), check).await {
        tally.count(&layout, &manifest, true);
    }
    tally.note_missing(&list);
    tally.end("verified")
}

/// Adds a folder's layouts to the cluster that was started from its first.
pub async fn restore(cluster: &ClusterFile, path: &Path) -> Result<Tally> {
    let (list, mut tally) = (List::read(path)?, Tally::default());
    let (first, backup) = (&list.layouts[0].layout, Backup::open(&list.first_file()?)?);
    ensure!(
        adding::origin(cluster, &cluster.layout).await? == Some(backup.id()),
        "this cluster was not started from that backup, which has the users: make a new one with `loft restore`"
    );
    let add = |entry: Entry| {
        let (cluster, file) = (cluster.clone(), entry.file_in(&list.folder));
        async move { restore_later(&cluster, &file?, entry).await }
    };
    let outlived_the_run = |entry: &&Entry| {
        let key = Directory::key_of(&entry.layout.id);
        let is_deleted = backup.manifest.register.iter().any(|(it, _)| *it == key);
        tell(&entry.layout, is_deleted.then(|| "it was deleted while the backup was made".into()));
        !is_deleted
    };
    for (layout, (manifest, is_done)) in tally.run(list.later().filter(outlived_the_run), add).await {
        tally.count(&layout, &manifest, is_done);
    }
    tally.count(first, &backup.manifest, finish(cluster, &cluster.layout, first).await?);
    tally.note_missing(&list);
    Ok(tally)
}

/// Gives the manifest, and whether anything was left to do.
async fn restore_later(cluster: &ClusterFile, file: &Path, entry: Entry) -> Result<(Manifest, bool)> {
    let Entry { layout, servers, .. } = entry;
    let (manifest, _) = adding::add(cluster, file, &layout.id, Some(servers.clone())).await?;
    let is_done = finish(cluster, &layout.id, &layout).await?;
    if is_done {
        let (had, has) = (in_words(&servers.sites), in_words(&servers_of(cluster, &layout.id).await?));
        tell(&layout, (had != has).then(|| format!("servers   {has}, where it had {had}")));
        tell(&layout, adding::withheld_roles(cluster, &layout.id, &manifest).await?);
    }
    Ok((manifest, is_done))
}

/// Names and archives a layout as it was, unless an earlier restore has. Says whether it did.
async fn finish(cluster: &ClusterFile, id: &str, like: &ListedLayout) -> Result<bool> {
    let restored =
        Restored { id: id.into(), names: like.names.clone(), is_archived: like.state == "archived" };
    Ok(call(cluster, |machine| machine.put("restores").json(&restored)).await?.json().await?)
}
