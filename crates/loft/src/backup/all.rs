//! Backups of a whole cluster: a folder with a backup of each layout, and a list of those.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use loft_client::ask_any;
use loft_cluster::ClusterFile;
use loft_directory::Change;
use loft_durable::Replacement;
use loft_node::{ListedLayout, ListedLayouts};

use super::{adding, stamp, warnings};
use crate::directory::change;
use crate::remote::Target;
use crate::terminal::{exit_status, print};

const LIST_FILE: &str = "layouts.json";
/// Each takes the memory of a copy.
const AT_ONCE: usize = 4;

fn file_in(folder: &Path, layout: &ListedLayout) -> PathBuf {
    folder.join(format!("{}.loftbackup", layout.id))
}

/// The cluster's first layout, and the others.
fn read_list(folder: &Path) -> Result<(ListedLayout, Vec<ListedLayout>)> {
    let read = || {
        let mut layouts: Vec<ListedLayout> = serde_json::from_slice(&std::fs::read(folder.join(LIST_FILE))?)?;
        layouts.iter().try_for_each(|layout| loft_node::check_name(&layout.id))?;
        ensure!(!layouts.is_empty(), "it lists no layout");
        Ok((layouts.remove(0), layouts))
    };
    read().with_context(|| format!("{} is no cluster's backup: cannot use its {LIST_FILE}", folder.display()))
}

/// The backup that a new cluster starts from: this file, or this folder's first.
pub fn first_file(path: &Path) -> Result<PathBuf> {
    Ok(if path.is_dir() { file_in(path, &read_list(path)?.0) } else { path.into() })
}

/// How a job on many layouts has gone. One that fails stops no other.
#[derive(Default)]
struct Tally {
    whole: usize,
    lacking: usize,
    failed: usize,
}

impl Tally {
    /// The job gives its warnings. Only those and failures get a line.
    async fn run<Job>(&mut self, layouts: Vec<ListedLayout>, job: impl Fn(ListedLayout) -> Job)
    where
        Job: Future<Output = Result<Vec<String>>> + Send + 'static,
    {
        let start = async |layout: ListedLayout| (layout.name.clone(), tokio::spawn(job(layout)).await);
        let mut outcomes = stream::iter(layouts).map(start).buffer_unordered(AT_ONCE);
        while let Some((name, outcome)) = outcomes.next().await {
            let (count, lines) = match outcome.map_err(Into::into).flatten() {
                Ok(warnings) if warnings.is_empty() => (&mut self.whole, warnings),
                Ok(warnings) => (&mut self.lacking, warnings),
                Err(error) => (&mut self.failed, vec![format!("{error:#}")]),
            };
            lines.iter().for_each(|line| eprintln!("loft: {name}: {line}"));
            *count += 1;
        }
    }

    fn summary(&self, done: &str) -> Result<String> {
        let Self { whole, lacking, failed } = self;
        let all = whole + lacking + failed;
        ensure!(*failed == 0, "{failed} of {all} layouts were not {done}");
        let rest = if *lacking > 0 { format!(", of which {lacking} lack something") } else { String::new() };
        Ok(format!("{done} {all} layouts{rest}"))
    }

    fn end(&self, done: &str) -> Result<ExitCode> {
        print(self.summary(done)?).map(|_| exit_status(self.lacking == 0))
    }
}

pub async fn create(target: Target, folder: &Path) -> Result<ExitCode> {
    let ListedLayouts { mut layouts, complete } = ask_any(&target.read_file()?, "/layouts").await??;
    layouts.retain(|layout| layout.state != "creating");
    let is_administrator = layouts.first().is_some_and(|it| it.role == loft_access::Role::Administrator);
    ensure!(is_administrator, "a backup needs the administrator role");
    std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let list = Replacement::private(&folder.join(LIST_FILE))?;
    list.file().write_all(&serde_json::to_vec_pretty(&layouts)?)?;
    let back_up = |layout: ListedLayout| {
        let (target, file) = (target.of_layout(&layout.id), file_in(folder, &layout));
        async move { Ok(warnings(&super::create(target, &file).await?.0.manifest)) }
    };
    // The first layout's backup starts the new cluster, so it must be the last to read the users.
    let (later, mut tally) = (layouts.split_off(1), Tally::default());
    tally.run(later, &back_up).await;
    tally.run(layouts, &back_up).await;
    list.commit_keeping(|old| stamp(old.modified().unwrap_or(SystemTime::UNIX_EPOCH)))?;
    if !complete {
        eprintln!("loft: the directory is out of reach, so the newest layouts may be missing");
    }
    tally.end("backed up").map(|status| if complete { status } else { exit_status(false) })
}

pub async fn verify(folder: &Path) -> Result<ExitCode> {
    let ((first, mut layouts), mut tally) = (read_list(folder)?, Tally::default());
    layouts.push(first);
    let check = |layout| {
        let file = file_in(folder, &layout);
        async move { Ok(warnings(&super::verified(&file)?.manifest)) }
    };
    tally.run(layouts, check).await;
    tally.end("verified")
}

/// Adds a folder's layouts to the cluster that was started from its first, and says how many there are.
pub async fn restore(cluster: &ClusterFile, folder: &Path) -> Result<String> {
    let ((first, later), mut tally) = (read_list(folder)?, Tally::default());
    ensure!(
        adding::is_from(cluster, &cluster.layout, &file_in(folder, &first)).await?,
        "this cluster was not started from that backup, which has the users: make a new one with `loft restore`"
    );
    let add = |layout: ListedLayout| {
        let (cluster, file) = (cluster.clone(), file_in(folder, &layout));
        async move {
            let manifest = adding::add(&cluster, &file, &layout.id, Some(layout.sites.clone())).await?;
            name_and_archive(&cluster, &layout.id, &layout).await.map(|()| warnings(&manifest))
        }
    };
    tally.run(later, add).await;
    name_and_archive(cluster, &cluster.layout, &first).await?;
    tally.whole += 1;
    tally.summary("restored")
}

async fn name_and_archive(cluster: &ClusterFile, id: &str, like: &ListedLayout) -> Result<()> {
    for name in like.names.iter().filter(|_| like.names != [id]) {
        change(cluster, &Change::RenameLayout { layout: id.into(), name: name.clone() }).await?;
    }
    if like.state == "archived" {
        change(cluster, &Change::ArchiveLayout { layout: id.into() }).await?;
    }
    Ok(())
}
