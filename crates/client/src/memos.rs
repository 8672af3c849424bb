//! The client folder's `memos`: a line of JSON for each writer of its runs, and for each notice that they have told.
//!
//! A writer is on disk before the journal drops its edits. A notice is noted once the client's owner has had it, with word
//! that every edit made before it is stored, and has asked for more. So a run that is killed loses none, and the next may
//! repeat the last. A line that a crash has torn is passed over.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use loft_copy::{Event, LocalCopy, Memo};
use loft_durable::Replacement;

pub(crate) struct Memos {
    path: PathBuf,
    /// Those in the file, in order, and the writers among them.
    noted: Vec<Memo>,
    writers: BTreeSet<Memo>,
    /// Each with the ticket of the last edit that was made before the owner had its notice.
    waiting: VecDeque<(u64, Memo)>,
    made_ticket: u64,
    stored_ticket: u64,
}

/// The lines of a file that may not be there.
pub(crate) fn lines_of(path: &Path) -> Result<Vec<Vec<u8>>> {
    match fs::read(path) {
        Ok(bytes) => Ok(bytes.split(|&byte| byte == b'\n').map(Vec::from).collect()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn text_of(memos: &[Memo]) -> String {
    memos.iter().map(|memo| format!("\n{}", serde_json::json!(memo))).collect()
}

fn append(path: &Path, memos: &[Memo], syncs: bool) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(path)?;
        file.write_all(text_of(memos).as_bytes())?;
        if syncs { file.sync_data() } else { Ok(()) }
    };
    if memos.is_empty() {
        Ok(())
    } else {
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Memos {
    pub(crate) fn open(dir: &Path) -> Result<Self> {
        let path = dir.join("memos");
        let noted: Vec<Memo> =
            lines_of(&path)?.iter().filter_map(|it| serde_json::from_slice(it).ok()).collect();
        let writers = noted.iter().copied().filter(|it| matches!(it, Memo::Writer(_))).collect();
        Ok(Self { path, noted, writers, waiting: VecDeque::new(), made_ticket: 0, stored_ticket: 0 })
    }

    pub(crate) fn noted(&self) -> &[Memo] {
        &self.noted
    }

    /// Notes some for good, at once.
    pub(crate) fn add(&mut self, memos: &[Memo]) -> Result<()> {
        self.noted.extend(memos);
        append(&self.path, memos, true)
    }

    pub(crate) fn note_edit(&mut self, ticket: u64) {
        self.made_ticket = ticket;
    }

    /// Takes each event of the copy, in order.
    pub(crate) fn hear(&mut self, event: &Event) {
        let memo = match event {
            Event::Stored { ticket } => return self.stored_ticket = *ticket,
            Event::Memo(Memo::Writer(_)) => return,
            Event::Memo(memo) => *memo,
            Event::Verdict { verdict, own: true } if verdict.rejection.is_some() => {
                Memo::Rejection(verdict.id)
            }
            _ => return,
        };
        self.waiting.push_back((self.made_ticket, memo));
    }

    /// Call it when the owner has had every event, and asks for more.
    pub(crate) fn note_told(&mut self) -> Result<()> {
        let (told, from) = (self.waiting.partition_point(|it| it.0 <= self.stored_ticket), self.noted.len());
        self.noted.extend(self.waiting.drain(..told).map(|(_, memo)| memo));
        append(&self.path, &self.noted[from..], false)
    }

    /// The write that must come before the journal drops any edit.
    pub(crate) fn keep_writers(&mut self, copy: &LocalCopy) -> impl FnOnce() -> Result<()> + use<> {
        let new = Vec::from_iter(copy.writers().map(Memo::Writer).filter(|&it| self.writers.insert(it)));
        self.noted.extend(&new);
        let path = self.path.clone();
        move || append(&path, &new, true)
    }

    /// Leaves the file with all that has been told, and still matters to the copy.
    pub(crate) fn close(mut self, copy: &LocalCopy) -> Result<()> {
        let mut wanted = copy.memos();
        let noted = self.noted.len();
        self.noted.extend(self.waiting.iter().map(|it| it.1));
        self.noted.retain(|memo| wanted.remove(memo));
        if self.waiting.is_empty() && self.noted.len() == noted {
            return Ok(());
        }
        let write = || {
            let replacement = Replacement::private(&self.path)?;
            replacement.file().write_all(text_of(&self.noted).as_bytes())?;
            replacement.commit().map(drop)
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::Id;

    use super::*;

    #[test]
    fn a_notice_that_waits_behind_an_unstored_edit_is_not_yet_told() {
        let dir = tempfile::tempdir().unwrap();
        let [first, second] = [1, 2].map(|time| Memo::Belated(Id::new(time, 1, 0)));
        let mut memos = Memos::open(dir.path()).unwrap();
        memos.hear(&Event::Memo(first));
        memos.note_edit(1);
        memos.hear(&Event::Memo(second));
        memos.note_told().unwrap();
        assert_eq!(Memos::open(dir.path()).unwrap().noted(), [first]);
        OpenOptions::new().append(true).open(&memos.path).unwrap().write_all(b"\n{\"Bela").unwrap();
        memos.hear(&Event::Stored { ticket: 1 });
        memos.note_told().unwrap();
        assert_eq!(Memos::open(dir.path()).unwrap().noted(), [first, second]);
    }
}
