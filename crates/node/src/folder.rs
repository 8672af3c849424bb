//! Noticing that a running server's data folder has been removed or swapped. Its open files would go on taking writes.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use loft_store::Store;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::inbox::Input;
use crate::process::Node;

const INTERVAL: Duration = Duration::from_secs(1);
/// A disk that hangs is the watchdog's to report.
const PATIENCE: Duration = Duration::from_millis(500);

/// The path and the inode of the folder that the server has opened. One look at a time holds the lock.
#[derive(Default)]
pub struct OpenFolder(Arc<Mutex<Option<(PathBuf, u64)>>>);

impl OpenFolder {
    pub fn note(&self, dir: Option<&Path>) {
        *self.0.blocking_lock() = dir.and_then(|dir| Some((dir.into(), inode_of(dir)?)));
    }
}

fn inode_of(dir: &Path) -> Option<u64> {
    Some(dir.metadata().ok()?.ino()).filter(|_| Store::is_in(dir))
}

/// Has the server start again, and so catch up, if its folder is no longer there.
pub async fn check(node: Arc<Node>) {
    let look = async {
        let mut opened = node.folder.0.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || {
            if let Some((dir, _)) = opened.take_if(|(dir, inode)| inode_of(dir) != Some(*inode)) {
                node.send(Input::Failed(format!("the data folder {} has gone", dir.display())));
            }
        })
        .await
    };
    _ = timeout(PATIENCE, look).await;
}

pub async fn watch(node: Arc<Node>) {
    loop {
        sleep(INTERVAL).await;
        check(node.clone()).await;
    }
}
