//! The client folder's `shapes`: a line of JSON for each shape that unsaved edits change, in case it is deleted meanwhile.
//!
//! It only adds to what a loss says. So it is not synced, and a line that a crash has torn is passed over.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use loft_copy::{Event, LocalCopy, Store};
use loft_layout::{Id, Loss, Note, Noted};

pub(crate) struct Notes {
    path: PathBuf,
    /// Those of earlier runs.
    earlier: BTreeMap<Id, Note>,
    noted: Noted,
}

impl Notes {
    pub(crate) fn open(dir: &Path) -> Result<Self> {
        let path = dir.join("shapes");
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let notes = bytes.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
        let earlier = notes.map(|note: Note| (note.identity, note)).collect();
        Ok(Self { path, earlier, noted: Noted::default() })
    }

    pub(crate) fn hear(&mut self, event: &mut Event) {
        match event {
            Event::Saved { ticket, .. } => self.noted.saved(*ticket),
            Event::Lost(loss) => self.fill_in(loss),
            _ => {}
        }
    }

    /// Fills in a shape that was deleted before this run opened.
    pub(crate) fn fill_in(&self, loss: &mut Loss) {
        if let Some(note) =
            self.earlier.get(&loss.identity).filter(|_| loss.deleted && loss.remake.is_empty())
        {
            loss.recognise(note);
        }
    }

    /// The write that goes with a change to the journal.
    pub(crate) fn beside(&mut self, store: &Store, copy: &LocalCopy) -> impl FnOnce() -> Result<()> + use<> {
        // Edits that are set aside are not in the layout, so their notes could not be made again.
        let replaces = matches!(store, Store::Replace(_)) && copy.edits_aside() == 0;
        if replaces {
            self.noted.forget();
        }
        let (path, notes) = (self.path.clone(), self.noted.news(copy.watch(), copy.layout(), usize::MAX));
        move || {
            let write = || -> Result<()> {
                let mut bytes = Vec::new();
                for note in &notes {
                    bytes.push(b'\n');
                    serde_json::to_writer(&mut bytes, note)?;
                }
                let mut options = OpenOptions::new();
                options.create(true).write(true).append(!replaces).truncate(replaces).mode(0o600);
                Ok(options.open(&path)?.write_all(&bytes)?)
            };
            if notes.is_empty() && !replaces {
                return Ok(());
            }
            write().with_context(|| format!("cannot write {}", path.display()))
        }
    }
}
