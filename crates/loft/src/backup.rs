//! `loft backup` and `loft restore`. A file takes a backup's name only once it is checked and on disk, and no
//! earlier backup is ever destroyed.

mod adding;
pub mod all;
pub mod list;

use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use loft_cluster::ClusterFile;
use loft_durable::Replacement;
use loft_node::Restore;
use loft_release::backup::{Backup, Manifest};
use tokio::time::timeout;

use crate::remote::Target;
use crate::terminal::{exit_status, print, printable, to_the_second};
use crate::waiting::Without;

/// A server first solves the layout and reads its history. After that, it sends without a pause.
const STALL: Duration = Duration::from_secs(300);

/// Back up a running cluster's layout, history, inboxes, releases and users to one file, or check or restore such a file
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a backup. It needs the administrator role
    Create {
        #[command(flatten)]
        target: Target,
        /// The file to write. An earlier backup there is kept, as FILE.TIME
        file: PathBuf,
        /// Back up every layout. FILE is then a folder, with a backup of each
        #[arg(long, conflicts_with = "layout")]
        all: bool,
        #[command(flatten)]
        without: Without,
    },
    /// Check that a backup is whole and that its layout comes to its digest, with no cluster
    Verify {
        /// The backup, or a cluster's folder of them
        file: PathBuf,
    },
    /// Add a backup's layout to a running cluster, or all of a folder's to the cluster that `loft restore` made from it
    Restore {
        /// The backup, or the folder
        file: PathBuf,
        /// The cluster file
        #[arg(long, value_name = "FILE", default_value = "cluster.json")]
        cluster: PathBuf,
        /// The new layout's name [default: the one that it was created with]
        #[arg(long = "as", value_name = "NAME", value_parser = crate::init::parse_name)]
        name: Option<String>,
    },
}

/// Make one server's data folder for a new cluster from a backup. On one machine, use `loft up --restore`
#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The backup, or a cluster's folder of them. Give every server of the new cluster the same one
    backup: PathBuf,
    /// The new cluster's file, from `loft init`
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Which of its servers the folder is for
    #[arg(long)]
    name: String,
    /// The folder, which must hold no data yet. Then start the server on it, without --new
    #[arg(long)]
    dir: PathBuf,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let manifest = match args.action {
        Action::Create { target, file, all: true, without } => {
            return all::create(target, &without, &file).await;
        }
        Action::Create { target, file, all: false, without } => {
            let (backup, kept) = create(target, &without, &file)
                .await
                .with_context(|| format!("cannot back up to {}", file.display()))?;
            kept.iter().for_each(|kept| eprintln!("loft: the earlier backup is now {}", kept.display()));
            return print(describe(&backup.manifest)).map(|_| exit_status(backup.manifest.is_as_asked()));
        }
        Action::Verify { file } if list::is_at(&file) => return all::verify(&file).await,
        Action::Verify { file } => verified(&file)?.manifest,
        Action::Restore { file, cluster, name } if list::is_at(&file) => {
            ensure!(name.is_none(), "--as is for one layout: give one of the folder's files");
            return all::restore(&ClusterFile::read(&cluster)?, &file).await?.end("restored");
        }
        Action::Restore { file, cluster, name } => {
            return add(&ClusterFile::read(&cluster)?, &file, name).await;
        }
    };
    print(describe(&manifest))?;
    Ok(exit_status(manifest.is_whole()))
}

async fn add(cluster: &ClusterFile, file: &Path, name: Option<String>) -> Result<ExitCode> {
    let name = name.map_or_else(|| Backup::open(file).map(|it| it.manifest.layout), Ok)?;
    let (manifest, is_new) = adding::add(cluster, file, &name, None).await?;
    ensure!(
        is_new,
        "there is a layout {name} already. It began as this backup, and is left as it is now; give another name with --as"
    );
    let servers = adding::in_words(&adding::servers_of(cluster, &name).await?);
    let mut lines = vec![describe(&manifest), format!("restored  as {name}"), format!("servers   {servers}")];
    lines.extend(adding::withheld_roles(cluster, &name, &manifest).await?.iter().map(|it| printable(it)));
    print(lines.join("\n")).map(|_| exit_status(manifest.is_whole()))
}

fn solved(backup: Backup) -> Result<Backup> {
    tokio::task::block_in_place(|| backup.layout()).map(|_| backup)
}

fn verified(path: &Path) -> Result<Backup> {
    Backup::open(path).and_then(solved)
}

/// Also gives the new names of earlier backups.
async fn create(target: Target, without: &Without, path: &Path) -> Result<(Backup, Vec<PathBuf>)> {
    ensure!(!path.exists() || Backup::is_one(path)?, "that file exists, and is not a backup");
    let replacement = Replacement::private(path)?;
    let remote = target.open_for_history(without).await?;
    let asking = async {
        let ask = async |more: &[_]| {
            remote.call(|node| node.get("backup").query(&without.query()).query(more)).await
        };
        match ask(&[]).await {
            Err(error) if error.is::<loft_link::Unanswered>() => {
                ask(&[("last_resort", true)]).await.or(Err(error))
            }
            answer => answer,
        }
    };
    let mut answer = without.explaining(&remote, asking).await?;
    let stopped = "the server stopped sending it";
    while let Some(chunk) = timeout(STALL, answer.chunk()).await.context(stopped)?.context(stopped)? {
        replacement.file().write_all(&chunk)?;
    }
    replacement.file().rewind()?;
    let backup = Backup::check(replacement.file().try_clone()?).and_then(solved);
    let backup = backup.context("the server's answer is unusable")?;
    if backup.manifest.is_whole() || !path.exists() {
        return Ok((backup, replacement.commit_keeping(stamp_of)?));
    }
    let place = replacement.commit_beside(&stamp(SystemTime::now()))?;
    eprintln!("loft: the new backup lacks something, so it is {}", place.display());
    Ok((backup, Vec::new()))
}

/// Such as `20270108T120000Z`, which sorts by time, and which any file system takes.
fn stamp(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH)).to_string().replace(['-', ':'], "")
}

fn stamp_of(old: &std::fs::Metadata) -> String {
    stamp(old.modified().unwrap_or(SystemTime::UNIX_EPOCH))
}

/// What a new cluster starts from: a backup, or a folder's first.
pub struct Start {
    pub restore: Restore,
    /// What the rest of the folder lacks.
    warnings: Vec<String>,
}

impl Start {
    pub fn read(path: &Path) -> Result<Self> {
        if !list::is_at(path) {
            return Ok(Self { restore: Restore::read(path)?, warnings: Vec::new() });
        }
        let list = list::List::read(path)?;
        let (restore, mut lines) = (Restore::read(&list.first_file()?)?, list.warnings());
        for entry in list.later() {
            let lacks = match entry.file_in(&list.folder).and_then(|file| Backup::open(&file)) {
                Ok(backup) => warnings(&backup.manifest),
                Err(error) => vec![printable(&format!("WARNING   {error:#}"))],
            };
            lines.extend(lacks.iter().map(|line| format!("{line} ({})", entry.layout.id)));
        }
        Ok(Self { restore, warnings: lines })
    }

    pub fn describe(&self) -> String {
        [&[describe(self.restore.manifest())], &self.warnings[..]].concat().join("\n")
    }
}

pub fn restore(RestoreArgs { backup, cluster, name, dir }: RestoreArgs) -> Result<ExitCode> {
    let (cluster, start) = (ClusterFile::read(&cluster)?, Start::read(&backup)?);
    start.restore.create_folder(&cluster, &name, &dir)?;
    print(format!("{}\nrestored  into {}, for {name}", start.describe(), dir.display()))?;
    Ok(exit_status(start.restore.manifest().is_whole() && start.warnings.is_empty()))
}

fn describe(manifest: &Manifest) -> String {
    let Manifest { layout, server, time, state, shapes, constraints, .. } = manifest;
    let users =
        manifest.register.iter().filter(|(key, _)| key.starts_with(loft_access::Users::USERS)).count();
    let releases = manifest.releases().count();
    let lines = [
        format!("backup    of {layout}, from {server} at {} UTC", to_the_second(time)),
        format!("digest    {state}"),
        format!(
            "holds     {shapes} shapes, {constraints} constraints, {releases} releases and {users} users"
        ),
        match manifest.history.iter().sum::<u64>() {
            0 => "history   none".into(),
            size_bytes => format!("history   {size_bytes} bytes"),
        },
    ];
    lines.iter().map(|line| printable(line)).chain(warnings(manifest)).collect::<Vec<_>>().join("\n")
}

fn warnings(manifest: &Manifest) -> Vec<String> {
    let mut lines = Vec::new();
    if manifest.history_missing > 0 {
        let missing = manifest.history_missing;
        lines
            .push(format!("WARNING   the server's history lacked {missing} batches; another's may be whole"));
    }
    if let Some(absence) = manifest.absence().and_then(|it| it.caveat()) {
        lines.push(format!("WARNING   made {absence}"));
    } else if !manifest.has_every_site {
        lines.push(
            "WARNING   a site was out of reach or settlement was behind, so the latest edits, releases and users may be missing"
                .into(),
        );
    }
    if manifest.has_lost_record() {
        lines.push(
            "WARNING   the server's disk is damaged, so the inboxes and the activity are missing".into(),
        );
    }
    let lost = manifest.lost_releases();
    lines.extend(
        lost.map(|it| format!("WARNING   no server in reach had the snapshot of release {}", it.name)),
    );
    lines.iter().map(|line| printable(line)).collect()
}
