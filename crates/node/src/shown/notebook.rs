//! A machine's notebook has a page for each layout that another site has answered for.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use loft_durable::Replacement;
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

/// What a machine keeps on disk of its answers. A disk can go back with no trace, so this never proves that there were no more.
#[derive(Clone)]
pub struct Notebook(PathBuf);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Page {
    /// Covers the answers from other sites.
    pub abroad: Vector,
}

impl Notebook {
    /// The one in a machine's folder.
    pub fn of(dir: &Path) -> Self {
        Self(dir.into())
    }

    pub(super) fn read(&self, layout: &str) -> Option<Page> {
        serde_json::from_slice(&std::fs::read(self.path_of(layout)).ok()?).ok()
    }

    pub(super) fn write(&self, layout: &str, page: &Page) -> io::Result<()> {
        let replacement = Replacement::private(&self.path_of(layout))?;
        replacement.file().write_all(&serde_json::to_vec(page)?)?;
        replacement.commit().map(drop)
    }

    fn path_of(&self, layout: &str) -> PathBuf {
        crate::machine_folder::layouts_in(&self.0).join(format!("{layout}.shown"))
    }
}
