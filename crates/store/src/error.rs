//! Why a store operation failed.

use std::io;

use crate::{Identity, Position};

/// A failed store operation.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system refused.
    #[error("cannot {action} {file}: {}{cause}", if is_full(cause) { "the disk is full: " } else { "" })]
    Io {
        /// What was tried: `write`, `fsync`, ...
        action: &'static str,
        /// The file's name in the folder.
        file: String,
        /// What the system said.
        cause: io::Error,
    },
    /// An earlier write failed, so what is on disk is unknown until the folder is opened again.
    #[error("the data folder takes no more writes after an earlier failure: {0}")]
    Poisoned(String),
    /// Something that was synced does not read back.
    #[error("{file} is damaged: {problem}")]
    Damaged {
        /// The file's name in the folder.
        file: String,
        /// What is wrong with it.
        problem: String,
    },
    /// The folder belongs to another server, layout or cluster. It is left untouched.
    #[error("the data folder belongs to {found}, not to {expected}")]
    WrongIdentity {
        /// Whose folder it is.
        found: Box<Identity>,
        /// Who tried to open it.
        expected: Box<Identity>,
    },
    /// The folder was written by a release with another disk format. It is left untouched.
    #[error(
        "{file} has disk format {found}, and this program reads format {}",
        crate::sealed::FORMAT_VERSION
    )]
    WrongVersion {
        /// The file's name in the folder.
        file: String,
        /// The format that it declares.
        found: u32,
    },
    /// A new store was asked for in a folder that holds one.
    #[error("the data folder already holds a server's data")]
    AlreadyExists,
    /// [`Store::create_with`](crate::Store::create_with) did not get to its end. The folder is left untouched.
    #[error("a restore into the data folder was interrupted; delete the folder, and restore again")]
    Unfinished,
    /// The position is not in the synced, untrimmed part of the log.
    #[error("the log does not hold {0:?}")]
    NotInLog(Position),
    /// A record is longer than [`MAX_RECORD_BYTES`](crate::MAX_RECORD_BYTES).
    #[error("a record of {0} bytes is over the limit of {max}", max = crate::MAX_RECORD_BYTES)]
    TooLarge(usize),
}

impl Error {
    pub(crate) fn damaged(file: &str, problem: impl Into<String>) -> Self {
        Self::Damaged { file: file.into(), problem: problem.into() }
    }
}

fn is_full(cause: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

/// Whether the error of a read is that of a bad sector, or of a file system's own checksum.
pub fn is_bad_sector(cause: &io::Error) -> bool {
    const EIO: i32 = 5;
    cause.raw_os_error() == Some(EIO)
}

/// Names the action and file of an I/O error. The store opens only files that should exist, so a missing one
/// is damage, as is one that cannot be read back.
pub(crate) trait During<T> {
    fn during(self, action: &'static str, file: &str) -> Result<T, Error>;
}

impl<T> During<T> for io::Result<T> {
    fn during(self, action: &'static str, file: &str) -> Result<T, Error> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => Error::damaged(file, "it is missing"),
            _ if action == "read" && is_bad_sector(&cause) => Error::damaged(file, cause.to_string()),
            _ => Error::Io { action, file: file.into(), cause },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_sector_is_damage_and_a_failed_write_is_not() {
        let failed =
            |action| Err::<(), _>(io::Error::from_raw_os_error(5)).during(action, "log").unwrap_err();
        assert!(matches!([failed("read"), failed("write")], [Error::Damaged { .. }, Error::Io { .. }]));
    }
}
