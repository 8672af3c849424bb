//! Telling whether a resting server's folder is still as it was left, without reading it.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use loft_node::hosting::Keepsake;
use loft_store::Store;

use crate::keeper::on_disk;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);

/// Call it once the server's process has ended.
pub async fn until_folder_changes(keepsake: &Keepsake, folder: &Path) {
    let Some(first) = fingerprint(folder.into()).await else { return };
    keepsake.fingerprint.lock().expect("a panic ends the process").get_or_insert(first);
    while is_as_left(keepsake, folder).await {
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}

pub async fn is_as_left(keepsake: &Keepsake, folder: &Path) -> bool {
    let left = *keepsake.fingerprint.lock().expect("a panic ends the process");
    fingerprint(folder.into()).await.is_some_and(|now| left.is_none_or(|left| left == now))
}

/// There is none for what is unreadable, or is no data folder.
async fn fingerprint(folder: PathBuf) -> Option<[u8; 32]> {
    let take = move || {
        let mut hasher = blake3::Hasher::new();
        add_files(&folder, &mut hasher)?;
        Ok(Store::is_in(&folder).then(|| hasher.finalize().into()))
    };
    on_disk(take).await.ok()?
}

fn add_files(folder: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    let mut entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries {
        let file = entry.metadata()?;
        hasher.update(entry.file_name().as_bytes());
        for number in [file.ino(), file.size(), file.ctime() as u64, file.ctime_nsec() as u64] {
            hasher.update(&number.to_le_bytes());
        }
        if file.is_dir() {
            add_files(&entry.path(), hasher)?;
        }
    }
    Ok(())
}
