//! The client folder's `held`: a file for each [held copy](Held).

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use loft_copy::{Held, Owner};
use loft_durable::Replacement;

const PREFIX: &str = "held-";

#[derive(Clone)]
pub(crate) struct HeldCopies {
    dir: PathBuf,
}

impl HeldCopies {
    /// Those of one owner, since a folder may serve several users, layouts and clusters in turn.
    pub(crate) fn of(folder: &Path, owner: Owner) -> Self {
        Self { dir: folder.join(format!("{PREFIX}{}", owner.name())) }
    }

    /// The [names](Owner::name) of the owners that have any.
    pub(crate) fn owner_names(folder: &Path) -> Vec<String> {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter_map(|it| Some(it.file_name().to_str()?.strip_prefix(PREFIX)?.into())).collect()
    }

    /// One that cannot be read stays where it is.
    pub(crate) fn read(&self) -> Vec<Held> {
        _ = Replacement::remove_abandoned(&self.dir);
        let files = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        files.filter_map(|it| Held::decode(&fs::read(it.path()).ok()?)).collect()
    }

    pub(crate) fn add(&self, held: &Held) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        File::open(self.dir.join(".."))?.sync_all()?;
        let replacement = Replacement::private(&self.dir.join(held.name()))?;
        replacement.file().write_all(&held.encode())?;
        replacement.commit().map(drop)
    }

    /// One that stays is only asked about again.
    pub(crate) fn remove(&self, held: &Held) {
        _ = fs::remove_file(self.dir.join(held.name())).and_then(|()| fs::remove_dir(&self.dir));
    }

    pub(crate) fn erase(&self) {
        _ = fs::remove_dir_all(&self.dir);
    }
}
