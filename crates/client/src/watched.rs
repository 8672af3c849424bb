//! The client folder's `watched`: the [keepsake](LocalCopy::keepsake) by which a later run hears what became of saved edits.
//!
//! It is written before the journal drops any, and when the client closes.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use loft_copy::LocalCopy;
use loft_durable::Replacement;

pub(crate) struct Watched(PathBuf);

impl Watched {
    /// Has a copy, whose layout is open, go on watching what earlier runs did.
    pub(crate) fn inherit(dir: &Path, copy: &mut LocalCopy) -> Result<Self> {
        let path = dir.join("watched");
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self(path)),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        if let Err(error) = copy.inherit(&String::from_utf8_lossy(&bytes)) {
            tracing::warn!("{} is damaged, so earlier runs' edits are not watched: {error}", path.display());
        }
        Ok(Self(path))
    }

    /// The write that brings the file up to date.
    pub(crate) fn renewal(&self, copy: &LocalCopy) -> impl FnOnce() -> Result<()> + use<> {
        let (path, keepsake) = (self.0.clone(), copy.keepsake());
        move || {
            let write = || {
                let replacement = Replacement::private(&path)?;
                replacement.file().write_all(keepsake.as_bytes())?;
                replacement.commit().map(drop)
            };
            write().with_context(|| format!("cannot write {}", path.display()))
        }
    }
}
