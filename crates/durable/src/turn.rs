//! Taking turns, among programs that look at a file and then replace it.
//!
//! The lock is a file of its own, since the other may not exist yet, and a server may hold the folder's lock.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const NAME: &str = ".loft-turn";

/// While this is held, nobody else has a turn in its folder, if the file system has locks.
pub struct Turn {
    _file: File,
    path: PathBuf,
}

impl Turn {
    /// Waits for a turn in a file's folder.
    pub fn beside(path: &Path) -> io::Result<Self> {
        let path = path.with_file_name(NAME);
        loop {
            // Another user's can be locked though it cannot be written.
            let file = File::options()
                .append(true)
                .create(true)
                .open(&path)
                .or_else(|error| File::open(&path).or(Err(error)))?;
            let has_locks = file.lock().is_ok();
            // Whoever had the last turn has removed that file.
            let is_current = match path.metadata() {
                Ok(found) => found.ino() == file.metadata()?.ino(),
                Err(error) if error.kind() == io::ErrorKind::NotFound => false,
                Err(error) => return Err(error),
            };
            if is_current || !has_locks {
                return Ok(Self { _file: file, path });
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
