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

use std::fs::{self, File, Permissions};
use std::io::{self, Seek};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

const PREFIX: &str = ".loft-new-";

/// The file that a path stands for, at the end of any links. It need not exist.
fn target_of(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    // The system refuses a loop here, and a link that it does not trust.
    path.try_exists()?;
    while let Ok(next) = path.read_link() {
        path = path.with_file_name("").join(next);
    }
    Ok(path)
}

/// Writes a user's file, which keeps its owner and mode. A failure leaves it as it was, and one that is read-only is refused.
/// A device or a pipe is written through, as is an open file that has no name. Where the folder lets nobody replace the
/// file, its new contents are copied into it once they are whole.
pub fn write_over<T>(path: &Path, write: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
    let old = path.metadata().ok();
    if old.as_ref().is_some_and(|old| !old.is_file() || old.nlink() == 0) {
        return write(&File::create(path)?);
    }
    if old.as_ref().is_some_and(|old| old.permissions().readonly()) {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it is read-only"));
    }
    let existing = old.as_ref().map(|_| File::options().write(true).open(path)).transpose()?;
    let replacement = Replacement::with_permissions(path, Permissions::from_mode(0o666));
    let (replacement, existing) = match (replacement, existing) {
        (Err(error), Some(existing)) if is_denial(&error) => {
            let staged = tempfile::tempfile()?;
            let outcome = write(&staged)?;
            return copy_into(&staged, &existing).map(|()| outcome);
        }
        (replacement, existing) => (replacement?, existing),
    };
    if let Some(old) = old {
        // Only root may give a file away, and others only to a group of their own.
        _ = fchown(replacement.file(), None, Some(old.gid()));
        _ = fchown(replacement.file(), Some(old.uid()), None);
        replacement.file().set_permissions(old.permissions())?;
    }
    let (outcome, staged) = (write(replacement.file())?, replacement.file().try_clone()?);
    match (replacement.commit(), existing) {
        (Err(error), Some(existing)) if is_denial(&error) => copy_into(&staged, &existing)?,
        (committed, _) => drop(committed?),
    }
    Ok(outcome)
}

fn is_denial(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
}

fn copy_into(mut staged: &File, mut file: &File) -> io::Result<()> {
    staged.rewind()?;
    file.set_len(io::copy(&mut staged, &mut file)?)?;
    file.sync_all()
}

/// Makes a file's name durable. In a folder that may be written and not read, that is left to the system.
fn sync_folder_of(path: &Path) -> io::Result<()> {
    match File::open(folder_of(path)?) {
        Err(error) if is_denial(&error) => Ok(()),
        folder => folder?.sync_all(),
    }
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
        sync_folder_of(&self.path)?;
        Ok(file)
    }

    /// Gives the file its name, and destroys no other, whoever else is writing there. One that had the name
    /// is moved to a free one, with `suffix` of its metadata added. Returns where those went.
    pub fn commit_keeping(self, suffix: impl Fn(&fs::Metadata) -> String) -> io::Result<Vec<PathBuf>> {
        self.file().sync_all()?;
        let (mut file, mut kept) = (self.file, Vec::new());
        loop {
            file = match file.persist_noclobber(&self.path) {
                Ok(_) => return sync_folder_of(&self.path).map(|()| kept),
                Err(refusal) if refusal.error.kind() == io::ErrorKind::AlreadyExists => refusal.file,
                Err(refusal) => return Err(refusal.error),
            };
            let moved = self.path.metadata().and_then(|old| {
                let aside = reserve(&self.path, &suffix(&old))?;
                fs::rename(&self.path, &aside).inspect_err(|_| _ = fs::remove_file(&aside)).map(|()| aside)
            });
            match moved {
                // Another program has just moved it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                moved => kept.push(moved?),
            }
        }
    }

    /// Gives the file a free name, which is its own with a suffix. Returns that.
    pub fn commit_beside(self, suffix: &str) -> io::Result<PathBuf> {
        let path = reserve(&self.path, suffix)?;
        Self { path: path.clone(), ..self }.commit().map(|_| path)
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

/// Makes an empty file, called `PATH.SUFFIX` or else `PATH.SUFFIX-2` and so on, for its caller alone to replace.
fn reserve(path: &Path, suffix: &str) -> io::Result<PathBuf> {
    let mut name = path.with_added_extension(suffix);
    for number in 2.. {
        match File::create_new(&name) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                name = path.with_added_extension(format!("{suffix}-{number}"));
            }
            made => return made.map(|_| name),
        }
    }
    unreachable!("a folder has a free name")
}

fn folder_of(path: &Path) -> io::Result<&Path> {
    Ok(path.parent().ok_or(io::ErrorKind::IsADirectory)?)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::CommandExt;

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
    fn writing_over_a_linked_file_keeps_its_mode_and_a_failure_keeps_its_contents() {
        let folder = tempfile::tempdir().unwrap();
        let (file, link) = (folder.path().join("file"), folder.path().join("link"));
        fs::write(&file, "old").unwrap();
        fs::set_permissions(&file, Permissions::from_mode(0o662)).unwrap();
        std::os::unix::fs::symlink("file", &link).unwrap();
        let full =
            |mut file: &File| file.write_all(b"half").and(Err::<(), _>(io::ErrorKind::StorageFull.into()));
        assert!(write_over(&link, full).is_err());
        assert_eq!(fs::read(&file).unwrap(), b"old");
        write_over(&link, |mut file| file.write_all(b"new")).unwrap();
        assert_eq!(
            (fs::read(&file).unwrap(), file.metadata().unwrap().mode() & 0o777),
            (b"new".into(), 0o662)
        );
        assert!(link.is_symlink());
    }

    #[test]
    fn the_mode_of_a_file_and_not_of_its_folder_says_whether_it_is_written_over() {
        let folder = tempfile::tempdir().unwrap();
        // No mode stops root, so root runs this test as somebody else.
        if folder.path().metadata().unwrap().uid() == 0 {
            let mut again = std::process::Command::new("/proc/self/exe");
            let run = again
                .arg(std::thread::current().name().unwrap())
                .env("TMPDIR", "/tmp")
                .uid(65534)
                .output()
                .unwrap();
            let said = String::from_utf8_lossy(&run.stdout);
            return assert!(said.contains("ok. 1 passed"), "{said}");
        }
        let file = folder.path().join("file");
        let chmod = |path: &Path, mode| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
        fs::write(&file, "").unwrap();
        for (folder_mode, file_mode, is_written) in
            [(0o700, 0o400, false), (0o500, 0o600, true), (0o300, 0o600, true)]
        {
            chmod(&file, 0o600);
            fs::write(&file, "the old").unwrap();
            chmod(&file, file_mode);
            chmod(folder.path(), folder_mode);
            let full = |mut file: &File| {
                file.write_all(b"half").and(Err::<(), _>(io::ErrorKind::StorageFull.into()))
            };
            assert!(write_over(&file, full).is_err() && fs::read(&file).unwrap() == b"the old");
            let outcome = write_over(&file, |mut file| file.write_all(b"new"));
            chmod(folder.path(), 0o700);
            assert_eq!((outcome.is_ok(), fs::read(&file).unwrap() == b"new"), (is_written, is_written));
        }
    }

    #[test]
    fn writers_that_race_for_one_name_all_keep_their_files() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let write = |number: u8| {
            let replacement = Replacement::private(&path).unwrap();
            replacement.file().write_all(&[number]).unwrap();
            replacement.commit_keeping(|_| "old".into()).unwrap();
        };
        std::thread::scope(|scope| {
            for first in (0..64).step_by(8) {
                scope.spawn(move || (first..first + 8).for_each(write));
            }
        });
        let files = fs::read_dir(folder.path()).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
        let mut contents = Vec::from_iter(files);
        contents.sort();
        assert_eq!(contents, Vec::from_iter((0..64).map(|number| vec![number])));
        assert!(path.is_file());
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
