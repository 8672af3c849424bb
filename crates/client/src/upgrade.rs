//! The `watched` of a folder from before 0.4.0: a line that names its writers, and one for each notice that it had yet to tell.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use loft_copy::{Event, Matter, Memo, Report, Side};
use loft_layout::{Handle, Id, Layout, Piece, Rejection, Request, Value, Writer};
use serde::Deserialize;

use crate::memos::lines_of;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Heading {
    /// The newest first.
    writers: Vec<(Writer, u64)>,
    /// The words of belated edits, and the rejections, that were taken for told.
    told: Vec<Id>,
    rejected: Vec<Id>,
}

#[derive(Deserialize)]
enum Line {
    Lost(Loss),
    Belated(u64),
    Rejected(Rejection),
}

#[derive(Deserialize)]
enum Cause {
    Overridden,
    Overwrote,
}

#[derive(Deserialize)]
struct Loss {
    cause: Cause,
    identity: Id,
    shape: Option<String>,
    deleted: bool,
    colleague: Option<Writer>,
    values: Vec<(String, Value)>,
    other_values: Vec<(String, Value)>,
    constraints: Vec<String>,
    sure: bool,
    remake: Vec<Request>,
}

impl Loss {
    /// It knew its shape's neighbours only by their ids.
    fn into_report(self, layout: &Layout) -> Report {
        let (shape, handle) = (self.shape.unwrap_or("(deleted)".into()), Handle::first(self.identity));
        let meant =
            |name: &str| if name == shape { Some(handle) } else { Some(layout.shape(name)?.handle()) };
        let mut pieces = Vec::from_iter(self.remake.into_iter().filter_map(|it| Piece::new(it, meant)));
        if !self.deleted || !pieces.is_empty() {
            let values = self.values.iter().chain(&self.other_values);
            pieces.extend(values.map(|(field, value)| Piece::write(&shape, handle, field, value.clone())));
        }
        Report {
            side: match self.cause {
                Cause::Overridden => Side::Loser,
                Cause::Overwrote => Side::Winner,
            },
            keys: Vec::new(),
            own_op: None,
            colleague: self.colleague,
            time_us: self.identity.time(),
            sure: self.sure,
            is_provisional: false,
            matter: Matter::Lost {
                frozen: false,
                shape,
                deleted: self.deleted,
                values: self.values,
                ties: self.constraints,
            },
            pieces,
        }
    }
}

/// What such a folder has left.
pub(crate) struct Upgrade {
    dir: PathBuf,
    pub(crate) memos: Vec<Memo>,
    pub(crate) untold: VecDeque<Event>,
}

impl Upgrade {
    pub(crate) fn read(dir: &Path, layout: &Layout) -> Result<Option<Self>> {
        let lines = lines_of(&dir.join("watched"))?;
        let Some((heading, lines)) = lines.split_first() else { return Ok(None) };
        let Heading { writers, told, rejected } = serde_json::from_slice(heading).unwrap_or_default();
        let mut memos = Vec::from_iter(writers.into_iter().rev().map(|(writer, _)| Memo::Writer(writer)));
        memos.extend(told.into_iter().map(Memo::Belated).chain(rejected.into_iter().map(Memo::Rejection)));
        let event = |line| match line {
            Line::Lost(loss) => Event::Notice { report: Box::new(loss.into_report(layout)), ticket: None },
            Line::Belated(edits) => Event::Belated { edits },
            Line::Rejected(rejection) => Event::Verdict { verdict: Box::new(rejection.verdict()), own: true },
        };
        let untold = lines.iter().filter_map(|line| serde_json::from_slice(line).ok()).map(event).collect();
        Ok(Some(Self { dir: dir.into(), memos, untold }))
    }

    /// Removes the old files, once the notices have been told.
    pub(crate) fn finish(self) -> Result<()> {
        ["shapes", "watched"].map(|name| self.dir.join(name)).iter().try_for_each(|path| {
            match std::fs::remove_file(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => result.with_context(|| format!("cannot remove {}", path.display())),
            }
        })
    }
}
