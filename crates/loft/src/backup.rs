//! `loft backup` and `loft restore`. A file takes a backup's name only once it is checked and on disk, and never
//! from a backup that has something which it lacks.

use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loft_cluster::ClusterFile;
use loft_durable::{Replacement, Turn, target_of};
use loft_layout::Layout;
use loft_node::Restore;
use loft_release::backup::{Backup, Manifest};
use tokio::time::timeout;

use crate::remote::Target;
use crate::terminal::{exit_status, print, printable, to_the_second};

/// A server first solves the layout and reads its history. After that, it sends without a pause.
const STALL: Duration = Duration::from_secs(300);

/// Back up a running cluster's layout, history, releases and users to one file, or check such a file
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
        /// The file to write. If an earlier backup there has something that the new one lacks, the new one is FILE.1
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
    let (backup, is_in_place) = match args.action {
        Action::Create { target, file } => {
            create(target, &file).await.with_context(|| format!("cannot back up to {}", file.display()))?
        }
        Action::Verify { file } => {
            (Backup::open(&file).and_then(|backup| backup.layout().map(|_| backup))?, true)
        }
    };
    print(describe(&backup.manifest))?;
    Ok(exit_status(is_in_place && backup.manifest.is_whole()))
}

/// Returns the backup, and whether it has the name that was asked for.
async fn create(target: Target, path: &Path) -> Result<(Backup, bool)> {
    ensure!(!path.exists() || Backup::is_one(path)?, "that file exists, and is not a backup");
    let path = &if path.is_symlink() { target_of(path)? } else { path.to_owned() };
    let replacement = Replacement::private(path)?;
    let mut answer = target.open_for_history().await?.call(|node| node.get("backup")).await?;
    let stopped = "the server stopped sending it";
    while let Some(chunk) = timeout(STALL, answer.chunk()).await.context(stopped)?.context(stopped)? {
        replacement.file().write_all(&chunk)?;
    }
    replacement.file().rewind()?;
    let backup = Backup::check(replacement.file().try_clone()?).and_then(|it| Ok((it.layout()?, it)));
    let (layout, backup) = backup.context("the server's answer is unusable")?;
    let (_turn, mut place) = (Turn::beside(path)?, path.to_owned());
    for number in 1.. {
        let Some(reason) = reason_to_keep(&place, &backup.manifest, &layout)? else { break };
        eprintln!("loft: {} stays as it is: {}", place.display(), printable(&reason));
        place = path.with_added_extension(number.to_string());
    }
    replacement.commit_as(&place)?;
    if place != *path {
        eprintln!("loft: the new backup is {}", place.display());
    }
    Ok((backup, place == *path))
}

/// Why a file must not be replaced by a new backup, if it must not.
fn reason_to_keep(path: &Path, new: &Manifest, layout: &Layout) -> Result<Option<String>> {
    if !path.exists() {
        return Ok(None);
    }
    Ok(match Backup::open(path) {
        Ok(old) => old.advantage_over(new, layout, loft_access::Directory::USERS),
        Err(_) if path.metadata()?.len() == 0 => None,
        Err(error) => Some(error.root_cause().to_string()),
    })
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
