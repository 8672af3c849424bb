//! The client folder's `names`: what else its layout is called.
//!
//! The journal and the stored copy stay under the name that they were first written for. Another name is noted once the
//! cluster has said that it is the same layout's, so that it also opens the folder with no network.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use loft_cluster::ClusterFile;
use loft_durable::Replacement;
use serde_json::Value;

use crate::journal::layout_in;

const FILE: &str = "names";
const PATIENCE: Duration = Duration::from_secs(10);

/// The cluster file, with its layout under the name that a folder has for it.
pub(crate) fn as_noted(dir: &Path, cluster: &ClusterFile) -> ClusterFile {
    let first = layout_in(dir, &cluster.cluster).filter(|it| noted(dir).contains(&line(cluster, it)));
    ClusterFile { layout: first.unwrap_or_else(|| cluster.layout.clone()), ..cluster.clone() }
}

/// The same, after asking the cluster about a name that is new to the folder.
pub(crate) async fn as_confirmed(dir: &Path, cluster: &ClusterFile) -> Result<ClusterFile> {
    let known = as_noted(dir, cluster);
    match layout_in(dir, &cluster.cluster) {
        Some(first) if first != known.layout && is_also_called(cluster, &first).await == Some(true) => {
            let write = || {
                let replacement = Replacement::private(&dir.join(FILE))?;
                replacement.file().write_all((noted(dir) + &line(cluster, &first)).as_bytes())?;
                replacement.commit()
            };
            write().with_context(|| format!("cannot use the client folder {}", dir.display()))?;
            Ok(ClusterFile { layout: first, ..known })
        }
        _ => Ok(known),
    }
}

fn noted(dir: &Path) -> String {
    std::fs::read_to_string(dir.join(FILE)).unwrap_or_default()
}

fn line(cluster: &ClusterFile, first: &str) -> String {
    format!("{} {first} {}\n", cluster.cluster, cluster.layout)
}

async fn is_also_called(cluster: &ClusterFile, name: &str) -> Option<bool> {
    let asking = tokio::time::timeout(PATIENCE, crate::ask_any::<Value>(cluster, "/layouts"));
    let listed = asking.await.ok()?.flatten().ok()?;
    let mut names = listed["layouts"].as_array()?.iter().filter_map(|it| it["names"].as_array());
    Some(names.any(|names| [name, &cluster.layout].iter().all(|&it| names.contains(&it.into()))))
}
