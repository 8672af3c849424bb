//! What can befall a data folder. Nothing here knows the folder's format.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;

/// The files under `folder`, relative to it.
fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(files_in(&entry.path())?.into_iter().map(|file| name.join(file)));
        } else {
            files.push(name);
        }
    }
    files.sort();
    Ok(files)
}

/// Makes `to` hold what `from` holds. A file that both have is overwritten in place, and so keeps its identity.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    let files = files_in(from)?;
    for extra in files_in(to)?.into_iter().filter(|file| !files.contains(file)) {
        fs::remove_file(to.join(extra))?;
    }
    for file in files {
        fs::create_dir_all(to.join(&file).parent().expect("it is in a folder"))?;
        match fs::copy(from.join(&file), to.join(&file)) {
            // A process that is being paused can still finish a rename.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => drop(result?),
        }
    }
    Ok(())
}

/// Damages one file, and says how.
pub fn damage(folder: &Path, rng: &mut impl Rng) -> Result<String> {
    let size = |file: &PathBuf| folder.join(file).metadata().map_or(0, |metadata| metadata.len());
    let mut files = files_in(folder)?;
    // A server never reads what it has set aside.
    files.retain(|file| !file.to_string_lossy().starts_with("damaged."));
    let name = files.choose_weighted(rng, |file| size(file).isqrt()).context("there is nothing to damage")?;
    let (path, offset) = (folder.join(name), rng.random_range(0..size(name)));
    let file = File::options().read(true).write(true).open(&path)?;
    let how = match rng.random_range(0..5) {
        0 | 1 => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
            format!("a bit flipped at {offset}")
        }
        2 => {
            file.write_all_at(&vec![0; (size(name) - offset).min(4096) as usize], offset)?;
            format!("a block zeroed at {offset}")
        }
        3 => {
            file.set_len(offset)?;
            format!("cut short at {offset}")
        }
        _ => {
            fs::remove_file(&path)?;
            "removed".into()
        }
    };
    Ok(format!("{}: {how}", path.display()))
}
