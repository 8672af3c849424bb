//! A machine's notebook has a page for each layout that it has answered for.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use loft_durable::Replacement;
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

/// A folder with this file has been its machine's since the cluster began, so a layout with no page has had no answer.
const WHOLE: &str = "shown.whole";

/// What a machine keeps on disk of its answers.
#[derive(Clone)]
pub struct Notebook(PathBuf);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Page {
    /// Covers the answers from other sites.
    pub abroad: Vector,
    /// Whether there may have been others.
    pub has_more: bool,
}

impl Notebook {
    /// The one in a machine's folder.
    pub fn of(dir: &Path) -> Self {
        Self(dir.into())
    }

    /// Call it once the folder has been made for a new cluster.
    pub fn begin(&self) -> io::Result<()> {
        Replacement::private(&self.0.join(WHOLE))?.commit().map(drop)
    }

    /// A layout's page, unless that may have been lost.
    pub(super) fn read(&self, layout: &str) -> Option<Page> {
        match std::fs::read(self.path_of(layout)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.0.join(WHOLE).exists().then(Page::default)
            }
            read => serde_json::from_slice(&read.ok()?).ok(),
        }
    }

    pub(super) fn write(&self, layout: &str, page: &Page) -> io::Result<()> {
        let replacement = Replacement::private(&self.path_of(layout))?;
        replacement.file().write_all(&serde_json::to_vec(page)?)?;
        replacement.commit().map(drop)
    }

    fn path_of(&self, layout: &str) -> PathBuf {
        crate::machine::layouts_in(&self.0).join(format!("{layout}.shown"))
    }
}
