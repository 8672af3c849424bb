//! Replacing a file durably and in one step, so that neither a reader nor a power cut finds half of it.
//!
//! A server's data folder does the same through its own `Disk`, which the simulator can fail.
//!
//! ```
//! use std::io::Write;
//!
//! let folder = tempfile::tempdir()?;
//! let path = folder.path().join("notes.txt");
//! let replacement = loft_durable::Replacement::private(&path)?;
//! replacement.file().write_all(b"whole")?;
//! assert!(!path.exists());
//! replacement.commit()?;
//! assert_eq!(std::fs::read(&path)?, b"whole");
//! # Ok::<(), std::io::Error>(())
//! ```

mod turn;

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

pub use self::turn::Turn;

const PREFIX: &str = ".loft-new-";

/// The file that a path stands for, at the end of any links. It need not exist.
pub fn target_of(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    // The system refuses a loop here, and a link that it does not trust.
    path.try_exists()?;
    while let Ok(next) = path.read_link() {
        path = path.with_file_name("").join(next);
    }
    Ok(path)
}

/// A file's next contents, beside it. A link to the file stays a link. Dropping it leaves the old file as it was.
pub struct Replacement {
    file: NamedTempFile,
    path: PathBuf,
}

impl Replacement {
    /// Starts a file that only its owner can read.
    pub fn private(path: &Path) -> io::Result<Self> {
        Self::with_permissions(path, Permissions::from_mode(0o600))
    }

    /// Starts a file with these permissions, less the umask.
    pub fn with_permissions(path: &Path, permissions: Permissions) -> io::Result<Self> {
        let path = target_of(path)?;
        let file = tempfile::Builder::new()
            .prefix(PREFIX)
            .permissions(permissions)
            .tempfile_in(folder_of(&path)?)?;
        Ok(Self { file, path })
    }

    /// Where to write.
    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Gives the file its name, once it is on disk. Returns it, still open.
    pub fn commit(self) -> io::Result<File> {
        self.file().sync_all()?;
        let file = self.file.persist(&self.path)?;
        File::open(folder_of(&self.path)?)?.sync_all()?;
        Ok(file)
    }

    /// The same, under another name in that folder.
    pub fn commit_as(self, path: &Path) -> io::Result<File> {
        Self { path: target_of(path)?, ..self }.commit()
    }

    /// Removes those that a crash left in a folder, which nobody else may be writing in.
    pub fn remove_abandoned(folder: &Path) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
}

fn folder_of(path: &Path) -> io::Result<&Path> {
    Ok(path.parent().ok_or(io::ErrorKind::IsADirectory)?)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn links_stay_links_and_a_loop_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        fs::create_dir(path("far")).unwrap();
        for (link, target) in [("near", "far/link"), ("far/link", "file"), ("loop", "loop")] {
            std::os::unix::fs::symlink(target, path(link)).unwrap();
        }
        Replacement::private(&path("near")).unwrap().commit().unwrap();
        assert!(path("near").is_symlink() && path("far/link").is_symlink() && path("far/file").is_file());
        assert!(Replacement::private(&path("loop")).is_err());
    }

    #[test]
    fn one_that_is_dropped_or_abandoned_leaves_only_the_old_file() {
        let folder = tempfile::tempdir().unwrap();
        let (path, count) = (folder.path().join("file"), || fs::read_dir(folder.path()).unwrap().count());
        fs::write(&path, "old").unwrap();
        Replacement::private(&path).unwrap().file().write_all(b"half").unwrap();
        std::mem::forget(Replacement::private(&path).unwrap());
        assert_eq!(count(), 2);
        Replacement::remove_abandoned(folder.path()).unwrap();
        assert_eq!((count(), fs::read(&path).unwrap()), (1, b"old".into()));
    }
}
