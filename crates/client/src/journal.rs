//! The client folder: unsaved edits, kept for a later run.
//!
//! `lock` is locked while a client runs. `journal` is a version line, then entries: the first names
//! the cluster and layout, and each later one is a [`Record`]. An entry is its length (8 bytes), a
//! checksum of the length (4), a checksum of its body (16), and the body.
//!
//! Each append is one entry and is synced before the next, so only the last entry can be torn by a
//! crash, and its edits were never reported as applied. It is dropped. A bad entry with a good one
//! after it is damage: the folder is refused, and left as it is.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::ClusterFile;
use loft_copy::{Record, Store};
use loft_durable::Replacement;

const VERSION_LINE: &[u8] = b"loft client journal 1\n";
const HEADER_BYTES: usize = 28;

pub(crate) struct Journal {
    dir: PathBuf,
    /// The body of the first entry.
    owner: String,
    file: File,
    _lock: File,
}

impl Journal {
    /// Locks a folder, creating it if need be, and reads what an earlier run left there.
    pub(crate) fn open(dir: &Path, cluster: &ClusterFile) -> Result<(Journal, Vec<Record>)> {
        let open = || {
            fs::create_dir_all(dir)?;
            let lock = File::create(dir.join("lock"))?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => bail!("another client is using it"),
                result => result?,
            }
            let owner = format!("layout {} of cluster {}", cluster.layout, cluster.cluster);
            let records = match fs::read(dir.join("journal")) {
                Ok(bytes) => read(&bytes, &owner)?,
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                Err(error) => return Err(error.into()),
            };
            Replacement::remove_abandoned(dir)?;
            let file = rewrite(dir, &owner, &records)?;
            // The folder's own entry must be as durable as what is in it.
            File::open(dir.join(".."))?.sync_all()?;
            Ok((Journal { dir: dir.to_owned(), owner, file, _lock: lock }, records))
        };
        open().with_context(|| format!("cannot use the client folder {}", dir.display()))
    }

    /// Makes a change durable.
    pub(crate) fn store(&mut self, store: Store) -> Result<()> {
        let result = match store {
            Store::Append(records) => records.iter().try_for_each(|record| {
                self.file.write_all(&entry(&postcard::to_stdvec(record)?))?;
                Ok(self.file.sync_data()?)
            }),
            Store::Replace(records) => rewrite(&self.dir, &self.owner, &records).map(|file| self.file = file),
        };
        result.with_context(|| format!("cannot keep unsaved edits in {}", self.dir.display()))
    }
}

fn rewrite(dir: &Path, owner: &str, records: &[Record]) -> Result<File> {
    let mut bytes = [VERSION_LINE, &entry(owner.as_bytes())].concat();
    for record in records {
        bytes.extend(entry(&postcard::to_stdvec(record)?));
    }
    let replacement = Replacement::private(&dir.join("journal"))?;
    replacement.file().write_all(&bytes)?;
    Ok(replacement.commit()?)
}

fn entry(body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u64).to_le_bytes();
    [&length, &blake3::hash(&length).as_bytes()[..4], &blake3::hash(body).as_bytes()[..16], body].concat()
}

/// The body of the entry that `bytes` starts with, if that is whole and sound.
fn first_entry(bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    let length = header.first_chunk::<8>()?;
    let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    let sound = header[8..12] == blake3::hash(length).as_bytes()[..4]
        && header[12..] == blake3::hash(body).as_bytes()[..16];
    sound.then_some(body)
}

fn read(bytes: &[u8], owner: &str) -> Result<Vec<Record>> {
    let mut rest =
        bytes.strip_prefix(VERSION_LINE).context("its journal is not one that this version can read")?;
    let mut bodies = Vec::new();
    while let Some(body) = first_entry(rest) {
        bodies.push(body);
        rest = &rest[HEADER_BYTES + body.len()..];
    }
    ensure!(
        !bodies.is_empty() && (0..rest.len()).all(|start| first_entry(&rest[start..]).is_none()),
        "its journal is damaged at byte {}; move the folder away to start without its unsaved edits",
        bytes.len() - rest.len()
    );
    let written_for = String::from_utf8_lossy(bodies.remove(0));
    ensure!(bodies.is_empty() || written_for == owner, "it holds edits for {written_for}, not for {owner}");
    if !rest.is_empty() {
        tracing::warn!("dropped an unfinished write of {} bytes from the end of the journal", rest.len());
    }
    bodies.into_iter().map(|body| Ok(postcard::from_bytes(body)?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cluster(id: &str) -> ClusterFile {
        let (layout, secret, url) = ("main".into(), "secret".into(), String::new());
        ClusterFile {
            cluster: id.into(),
            layout,
            secret,
            tls: None,
            url,
            wan_ms: 0,
            nodes: Vec::new(),
            roster: None,
        }
    }

    fn record(edit: &'static str) -> Record {
        Record { needs: Default::default(), edits: vec![edit.into()] }
    }

    fn reopen(dir: &Path, id: &str) -> Result<Vec<Record>, String> {
        Journal::open(dir, &cluster(id)).map(|(_, records)| records).map_err(|error| format!("{error:#}"))
    }

    /// A folder with two records, its journal's bytes, and where the second record starts.
    fn two_records() -> (tempfile::TempDir, Vec<u8>, usize) {
        let dir = tempfile::tempdir().unwrap();
        let (mut journal, _) = Journal::open(dir.path(), &cluster("a")).unwrap();
        journal.store(Store::Append(vec![record("saved long ago")])).unwrap();
        journal.store(Store::Replace(vec![record("first")])).unwrap();
        let second = fs::read(dir.path().join("journal")).unwrap().len();
        journal.store(Store::Append(vec![record("second")])).unwrap();
        let bytes = fs::read(dir.path().join("journal")).unwrap();
        (dir, bytes, second)
    }

    #[test]
    fn a_torn_last_entry_is_dropped_wherever_it_tore() {
        let (dir, bytes, second) = two_records();
        assert_eq!(reopen(dir.path(), "a").unwrap(), [record("first"), record("second")]);
        for end in second..bytes.len() {
            for padding in [0, bytes.len() - end] {
                fs::write(dir.path().join("journal"), [&bytes[..end], &vec![0; padding]].concat()).unwrap();
                assert_eq!(reopen(dir.path(), "a").unwrap(), [record("first")], "cut at {end}");
            }
        }
    }

    #[test]
    fn damage_before_the_last_entry_is_refused_and_left_alone() {
        let (dir, bytes, second) = two_records();
        for index in VERSION_LINE.len()..second {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            fs::write(dir.path().join("journal"), &damaged).unwrap();
            assert!(reopen(dir.path(), "a").unwrap_err().contains("damaged"), "flipped byte {index}");
            assert_eq!(fs::read(dir.path().join("journal")).unwrap(), damaged);
        }
    }

    #[test]
    fn edits_for_another_cluster_are_refused() {
        let (dir, ..) = two_records();
        assert!(reopen(dir.path(), "b").unwrap_err().contains("holds edits for layout main of cluster a"));
    }

    #[test]
    fn one_client_at_a_time() {
        let dir = tempfile::tempdir().unwrap();
        let first = Journal::open(dir.path(), &cluster("a")).unwrap();
        assert!(reopen(dir.path(), "a").unwrap_err().contains("another client is using it"));
        drop(first);
        assert_eq!(reopen(dir.path(), "a"), Ok(Vec::new()));
    }
}
