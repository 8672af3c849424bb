//! Where a machine's folder has its servers' data folders.

use std::path::{Path, PathBuf};

use anyhow::Result;
use loft_store::Store;

/// No layout's folder has this name, since no layout's name has a dot.
pub const ASIDE: &str = "written.off";

/// It has a folder for each layout, with one in that for each server.
pub fn layouts_in(dir: &Path) -> PathBuf {
    dir.join("layouts")
}

/// Whether a machine's folder holds the data folder of any server that it runs.
pub fn has_servers(dir: &Path) -> bool {
    let within =
        |path: PathBuf| folders_in(&path).unwrap_or_default().into_iter().map(move |it| path.join(it));
    within(layouts_in(dir)).filter(|it| !it.ends_with(ASIDE)).flat_map(within).any(|it| Store::is_in(&it))
}

/// The names of the folders in a folder.
pub fn folders_in(path: &Path) -> Result<Vec<String>> {
    let folders = std::fs::read_dir(path)?.flatten().filter(|it| it.path().is_dir());
    Ok(folders.map(|it| it.file_name().to_string_lossy().into()).collect())
}
