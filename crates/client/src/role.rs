//! An empty file in a client folder, which says that a user is only a viewer there. A run that opens offline goes by it.

use std::fs;
use std::path::{Path, PathBuf};

use loft_copy::LocalCopy;
use loft_wire::Author;

pub(crate) struct RoleNote {
    path: PathBuf,
    is_viewer: bool,
}

impl RoleNote {
    pub(crate) fn recall(folder: &Path, secret: &str, copy: &mut LocalCopy) -> Self {
        let path = folder.join(format!("viewer-{}", Author::of_secret(secret).0));
        copy.set_viewer(path.exists());
        Self { path, is_viewer: copy.is_viewer() }
    }

    /// Nodes check every edit themselves, so a failure costs only an early refusal.
    pub(crate) fn follow(&mut self, copy: &LocalCopy) {
        if std::mem::replace(&mut self.is_viewer, copy.is_viewer()) != self.is_viewer {
            _ = if self.is_viewer { fs::write(&self.path, "") } else { fs::remove_file(&self.path) };
        }
    }
}
