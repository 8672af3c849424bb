//! The client folder: unsaved edits, kept for a later run.
//!
//! `lock` is locked while a client runs. `journal` is a version line, then entries: the first is the **mark**, the
//! second names the cluster and layout, and each later one is a [`Record`]. An entry is its length (8 bytes), a
//! checksum of the length (4), a checksum of its body (16), and the body.
//!
//! The mark is a length up to which the file has been synced. It is overwritten after each sync, and itself synced by
//! the next. Each append is one entry, so only a last entry past the mark can be torn by a crash, and its edits were
//! never reported as applied. It is dropped. Any other bad or missing entry is damage: the folder is refused, and left
//! as it is.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::ClusterFile;
use loft_copy::{Held, Owner, Record, Store};
use loft_durable::Replacement;

use crate::stored::{owners_in, rescue, take_over};

const VERSION_LINE: &[u8] = b"loft client journal 2\n";
/// Version 1 has no mark.
const UNMARKED_VERSION_LINE: &[u8] = b"loft client journal 1\n";
const HEADER_BYTES: usize = 28;
const MARK_BYTES: usize = HEADER_BYTES + 8;

pub(crate) struct Journal {
    dir: PathBuf,
    /// The body of the second entry.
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
            let (found, records) = match fs::read(dir.join("journal")) {
                Ok(bytes) => read(&bytes)?,
                Err(error) if error.kind() == ErrorKind::NotFound => Default::default(),
                Err(error) => return Err(error.into()),
            };
            let earlier = written_for(dir).filter(|it| it.1 != cluster.cluster);
            let earlier = earlier.map(|(layout, earlier)| owners_in(dir, &earlier, &layout));
            if !records.is_empty() && found != owner {
                let advice = earlier.map(|it| way_out(dir, &it, &records)).unwrap_or_default();
                bail!("it holds edits for {found}, not for {owner}{advice}");
            }
            Replacement::remove_abandoned(dir)?;
            if let Some(from) = earlier {
                let to = Owner::new(&cluster.cluster, &cluster.layout, &cluster.secret);
                take_over(dir, &from, to, Held::for_later_cluster)
                    .context("it has another cluster's layout, and cannot hold that")?;
            }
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
                self.file.sync_data()?;
                Ok(write_mark(&self.file)?)
            }),
            Store::Replace(records) => rewrite(&self.dir, &self.owner, &records).map(|file| self.file = file),
        };
        result.with_context(|| format!("cannot keep unsaved edits in {}", self.dir.display()))
    }
}

/// Another cluster's edits stay in the journal, since that cluster may still run. In case it does not, this puts them in a
/// file, and says so.
fn way_out(dir: &Path, earlier: &[Owner], records: &[Record]) -> String {
    let files = match rescue(dir, earlier, records) {
        Ok(paths) if paths.is_empty() => "It has no stored copy to show them in".into(),
        Ok(paths) => {
            let paths = Vec::from_iter(paths.iter().map(|it| it.display().to_string()));
            format!("All that it showed, with those edits, is in {}", paths.join(" and "))
        }
        Err(error) => format!("They could not be put in a file: {error:#}"),
    };
    format!(". {files}. If that cluster is gone, as after a restore, go on with another --dir")
}

/// The layout of this cluster that a folder's journal was written for.
pub(crate) fn layout_in(dir: &Path, cluster: &str) -> Option<String> {
    written_for(dir).filter(|it| it.1 == cluster).map(|it| it.0)
}

/// The layout and the cluster.
fn written_for(dir: &Path) -> Option<(String, String)> {
    let bytes = fs::read(dir.join("journal")).ok()?;
    let owner = str::from_utf8(first_entry(bytes.strip_prefix(VERSION_LINE)?.get(MARK_BYTES..)?)?).ok()?;
    let (layout, cluster) = owner.strip_prefix("layout ")?.split_once(" of cluster ")?;
    Some((layout.into(), cluster.into()))
}

fn rewrite(dir: &Path, owner: &str, records: &[Record]) -> Result<File> {
    let mut bytes = [VERSION_LINE, &[0; MARK_BYTES], &entry(owner.as_bytes())].concat();
    for record in records {
        bytes.extend(entry(&postcard::to_stdvec(record)?));
    }
    let replacement = Replacement::private(&dir.join("journal"))?;
    replacement.file().write_all(&bytes)?;
    write_mark(replacement.file())?;
    Ok(replacement.commit()?)
}

/// Marks all that has been written, and leaves the file ready for more.
fn write_mark(mut file: &File) -> std::io::Result<()> {
    let length = file.stream_position()?;
    file.seek(SeekFrom::Start(VERSION_LINE.len() as u64))?;
    file.write_all(&entry(&length.to_le_bytes()))?;
    file.seek(SeekFrom::Start(length)).map(drop)
}

fn entry(body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u64).to_le_bytes();
    [&length, &blake3::hash(&length).as_bytes()[..4], &blake3::hash(body).as_bytes()[..16], body].concat()
}

/// The body of the entry that `bytes` starts with, if that is whole and sound.
fn first_entry(mut bytes: &[u8]) -> Option<&[u8]> {
    loft_wire::take_entry::<HEADER_BYTES>(&mut bytes, 8, |header, body| {
        header[8..12] == blake3::hash(&header[..8]).as_bytes()[..4]
            && header[12..] == blake3::hash(body).as_bytes()[..16]
    })
}

/// Without a mark, a bad last entry counts as torn only if it stops short, but for zeros.
fn stops_short(tail: &[u8]) -> bool {
    let written = tail.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    let Some(length) = tail.first_chunk::<8>().filter(|_| written >= HEADER_BYTES) else { return true };
    tail[8..12] == blake3::hash(length).as_bytes()[..4]
        && ((written - HEADER_BYTES) as u64) < u64::from_le_bytes(*length)
}

/// Whom a journal was written for, and its records.
fn read(bytes: &[u8]) -> Result<(String, Vec<Record>)> {
    let (mark, mut rest) = match bytes.strip_prefix(VERSION_LINE) {
        Some(marked) => {
            let mark = first_entry(marked).and_then(<[u8]>::first_chunk).map(|it| u64::from_le_bytes(*it));
            (mark, marked.get(MARK_BYTES..).unwrap_or_default())
        }
        None => (
            None,
            bytes
                .strip_prefix(UNMARKED_VERSION_LINE)
                .context("its journal is not one that this version can read")?,
        ),
    };
    let mut bodies = Vec::new();
    while let Some(body) = first_entry(rest) {
        bodies.push(body);
        rest = &rest[HEADER_BYTES + body.len()..];
    }
    let sound_bytes = bytes.len() - rest.len();
    ensure!(
        !bodies.is_empty()
            && mark.map_or_else(|| stops_short(rest), |mark| mark <= sound_bytes as u64)
            && (0..rest.len()).all(|start| first_entry(&rest[start..]).is_none()),
        "its journal is damaged at byte {sound_bytes}; move the folder away to start without its unsaved edits"
    );
    let written_for = String::from_utf8_lossy(bodies.remove(0)).into_owned();
    if !rest.is_empty() {
        tracing::warn!("dropped an unfinished write of {} bytes from the end of the journal", rest.len());
    }
    Ok((written_for, bodies.into_iter().map(postcard::from_bytes).collect::<Result<_, _>>()?))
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
            shortcut: None,
            machines: Vec::new(),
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

    /// A folder with two records, and its journal's bytes before and after the second was appended.
    fn two_records() -> (tempfile::TempDir, Vec<u8>, Vec<u8>) {
        let dir = tempfile::tempdir().unwrap();
        let (mut journal, _) = Journal::open(dir.path(), &cluster("a")).unwrap();
        journal.store(Store::Append(vec![record("saved long ago")])).unwrap();
        journal.store(Store::Replace(vec![record("first")])).unwrap();
        let compacted = fs::read(dir.path().join("journal")).unwrap();
        journal.store(Store::Append(vec![record("second")])).unwrap();
        let appended = fs::read(dir.path().join("journal")).unwrap();
        (dir, compacted, appended)
    }

    fn unmarked(bytes: &[u8]) -> Vec<u8> {
        [UNMARKED_VERSION_LINE, &bytes[VERSION_LINE.len() + MARK_BYTES..]].concat()
    }

    #[track_caller]
    fn assert_refused(dir: &Path, damaged: &[u8]) {
        fs::write(dir.join("journal"), damaged).unwrap();
        assert!(reopen(dir, "a").unwrap_err().contains("damaged"));
        assert_eq!(fs::read(dir.join("journal")).unwrap(), damaged);
    }

    #[test]
    fn a_torn_last_entry_is_dropped_wherever_it_tore() {
        let (dir, compacted, appended) = two_records();
        assert_eq!(reopen(dir.path(), "a").unwrap(), [record("first"), record("second")]);
        let second = &appended[compacted.len()..];
        for before in [unmarked(&compacted), compacted] {
            for end in 0..second.len() {
                for padding in [0, second.len() - end] {
                    let torn = [&before, &second[..end], &vec![0; padding]].concat();
                    fs::write(dir.path().join("journal"), torn).unwrap();
                    assert_eq!(reopen(dir.path(), "a").unwrap(), [record("first")], "cut at {end}");
                }
            }
        }
    }

    #[test]
    fn damage_to_any_synced_entry_is_refused_and_left_alone() {
        let (dir, compacted, appended) = two_records();
        for bytes in [compacted, appended] {
            for index in VERSION_LINE.len() + MARK_BYTES..bytes.len() {
                let mut flipped = bytes.clone();
                flipped[index] ^= 1;
                assert_refused(dir.path(), &flipped);
                assert_refused(dir.path(), &unmarked(&flipped));
                assert_refused(dir.path(), &bytes[..index]);
                assert_refused(dir.path(), &[&bytes[..index], &vec![0; bytes.len() - index]].concat());
            }
        }
    }

    #[test]
    fn a_damaged_mark_loses_nothing() {
        let (dir, _, mut bytes) = two_records();
        bytes[VERSION_LINE.len() + MARK_BYTES - 1] ^= 1;
        fs::write(dir.path().join("journal"), bytes).unwrap();
        assert_eq!(reopen(dir.path(), "a").unwrap(), [record("first"), record("second")]);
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
