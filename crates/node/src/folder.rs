//! Noticing that a running server's data folder has been removed or swapped, or has lost a file. Its open files would go on taking writes.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use loft_store::{Handle, Store};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::inbox::Input;
use crate::process::Node;

const INTERVAL: Duration = Duration::from_secs(1);
/// A disk that hangs is the watchdog's to report.
const PATIENCE: Duration = Duration::from_millis(500);

/// The folder that the server has opened. One look at a time holds the lock.
#[derive(Default)]
pub struct OpenFolder(Arc<Mutex<Option<Opened>>>);

struct Opened {
    dir: PathBuf,
    inode: u64,
    store: Handle,
}

impl OpenFolder {
    pub fn note(&self, opened: Option<(&Path, Handle)>) {
        *self.0.blocking_lock() =
            opened.and_then(|(dir, store)| Some(Opened { dir: dir.into(), inode: inode_of(dir)?, store }));
    }
}

impl Opened {
    fn loss(&self) -> Option<String> {
        let Self { dir, inode, store } = self;
        if inode_of(dir) != Some(*inode) {
            return Some(format!("the data folder {} has gone", dir.display()));
        }
        let is_absent = |file: &String| matches!(dir.join(file).try_exists(), Ok(false));
        // The server itself may remove one meanwhile, and even write it again.
        let is_lost = |file: &String| is_absent(file) && store.files().contains(file) && is_absent(file);
        let file = store.files().into_iter().find(is_lost)?;
        Some(format!("{file} has gone from the data folder {}", dir.display()))
    }
}

fn inode_of(dir: &Path) -> Option<u64> {
    Some(dir.metadata().ok()?.ino()).filter(|_| Store::is_in(dir))
}

/// Has the server start again, and so catch up, if its folder is no longer all there.
pub async fn check(node: Arc<Node>) {
    let look = async {
        let mut opened = node.folder.0.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || {
            if let Some(loss) = opened.as_ref().and_then(Opened::loss) {
                *opened = None;
                node.send(Input::Failed(loss));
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
