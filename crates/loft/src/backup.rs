//! `loft backup` and `loft restore`. A file takes a backup's name only once it is checked and on disk, and no
//! earlier backup is ever destroyed.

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

/// A server first solves the layout and reads its history. After that, it sends without a pause.
const STALL: Duration = Duration::from_secs(300);

/// Back up a running cluster's layout, history, inboxes, releases and users to one file, or check such a file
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
    },
    /// Check that a backup is whole and that its layout comes to its digest, with no cluster
    Verify {
        /// The backup
        file: PathBuf,
    },
}

/// Make one server's data folder for a new cluster from a backup. On one machine, use `loft up --restore`
#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The backup. Give every server of the new cluster the same one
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
    let backup = match args.action {
        Action::Create { target, file } => {
            create(target, &file).await.with_context(|| format!("cannot back up to {}", file.display()))?
        }
        Action::Verify { file } => Backup::open(&file).and_then(solved)?,
    };
    print(describe(&backup.manifest))?;
    Ok(exit_status(backup.manifest.is_whole()))
}

fn solved(backup: Backup) -> Result<Backup> {
    backup.layout().map(|_| backup)
}

async fn create(target: Target, path: &Path) -> Result<Backup> {
    ensure!(!path.exists() || Backup::is_one(path)?, "that file exists, and is not a backup");
    let replacement = Replacement::private(path)?;
    let mut answer = target.open_for_history().await?.call(|node| node.get("backup")).await?;
    let stopped = "the server stopped sending it";
    while let Some(chunk) = timeout(STALL, answer.chunk()).await.context(stopped)?.context(stopped)? {
        replacement.file().write_all(&chunk)?;
    }
    replacement.file().rewind()?;
    let backup = Backup::check(replacement.file().try_clone()?).and_then(solved);
    let backup = backup.context("the server's answer is unusable")?;
    if backup.manifest.is_whole() || !path.exists() {
        let suffix = |old: &std::fs::Metadata| stamp(old.modified().unwrap_or(SystemTime::UNIX_EPOCH));
        for kept in replacement.commit_keeping(suffix)? {
            eprintln!("loft: the earlier backup is now {}", kept.display());
        }
    } else {
        let place = replacement.commit_beside(&stamp(SystemTime::now()))?;
        eprintln!("loft: the new backup lacks something, so it is {}", place.display());
    }
    Ok(backup)
}

/// Such as `20270108T120000Z`, which sorts by time, and which any file system takes.
fn stamp(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH)).to_string().replace(['-', ':'], "")
}

pub fn restore(RestoreArgs { backup, cluster, name, dir }: RestoreArgs) -> Result<ExitCode> {
    let (cluster, restore) = (ClusterFile::read(&cluster)?, Restore::read(&backup)?);
    restore.create_folder(&cluster, &name, &dir)?;
    print(format!("{}\nrestored  into {}, for {name}", describe(restore.manifest()), dir.display()))
}

pub fn describe(manifest: &Manifest) -> String {
    let Manifest { layout, server, time, state, shapes, constraints, .. } = manifest;
    let users =
        manifest.register.iter().filter(|(key, _)| key.starts_with(loft_access::Directory::USERS)).count();
    let releases = manifest.releases().count();
    let mut lines = vec![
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
    if manifest.history_missing > 0 {
        let missing = manifest.history_missing;
        lines
            .push(format!("WARNING   the server's history lacked {missing} batches; another's may be whole"));
    }
    if !manifest.has_every_site {
        lines.push(
            "WARNING   a site was out of reach or settlement was behind, so the latest edits, releases and users may be missing"
                .into(),
        );
    }
    let lost = manifest.lost_releases();
    lines.extend(
        lost.map(|it| format!("WARNING   no server in reach had the snapshot of release {}", it.name)),
    );
    lines.iter().map(|line| printable(line)).collect::<Vec<_>>().join("\n")
}
