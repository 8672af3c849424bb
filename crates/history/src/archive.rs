//! The history in a backup, and in the cluster that is restored from it.
//!
//! The old cluster's batches and rulings mean nothing in the new one. So each restored segment stands for one batch
//! of the stream that the new cluster starts with, and a server that lacks it is mended as for any other gap.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, MutexGuard};

use loft_layout::{Edit, Layout, Verdicts};
use loft_server::Source;
use loft_wire::{StreamId, Vector};

use crate::rows::Rows;
use crate::segment::{self, Detail, Segment};
use crate::{Coverage, History};

/// The history of one layout, as files. Upkeep waits for as long as this is held.
pub struct Archive<'a> {
    _upkeep: MutexGuard<'a, ()>,
    parts: Vec<Part>,
    /// How many batches and rulings it lacks.
    pub missing: u64,
}

enum Part {
    Stored(Arc<Segment>),
    /// A segment that had later edits too, without those, or one that is in no file.
    Trimmed(Vec<u8>),
}

impl Archive<'_> {
    /// Adds edits and verdicts that only the backup's layout is given.
    pub fn add(&mut self, edits: &[Edit], verdicts: &Verdicts) -> io::Result<()> {
        if !edits.is_empty() || !verdicts.rejected.is_empty() {
            let mut rows = Rows::default();
            edits.iter().for_each(|edit| rows.add_edit(edit));
            rows.add_verdicts(verdicts);
            self.parts.push(Part::Trimmed(segment::pack(&mut rows, Detail::Whole)?));
        }
        Ok(())
    }

    /// The size of each file.
    pub fn sizes(&self) -> Vec<u64> {
        let size = |part: &Part| match part {
            Part::Stored(segment) => segment.size_bytes,
            Part::Trimmed(file) => file.len() as u64,
        };
        self.parts.iter().map(size).collect()
    }

    /// The files, oldest first, read one at a time.
    pub fn files(&self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        self.parts.iter().map(|part| match part {
            Part::Stored(segment) => std::fs::read(&segment.path),
            Part::Trimmed(file) => Ok(file.clone()),
        })
    }
}

impl History {
    /// All that it remembers of the edits in a layout. That has the items that were `visible`, and may have any others
    /// that it has `reached` since.
    pub fn archive(&self, layout: &Layout, visible: &Vector, reached: &Vector) -> io::Result<Archive<'_>> {
        let _upkeep = self.upkeep.lock().expect("a panic ends the process");
        self.flush()?;
        let segments = self.lock().segments.clone();
        let last_us: BTreeMap<_, _> =
            layout.last_edits().map(|(writer, _, time)| (writer.get(), time)).collect();
        let (visible, mut held, mut parts) = (Coverage::of(visible), Coverage::default(), Vec::new());
        for (number, segment) in segments {
            let part = if segment.footer.coverage.without(&visible).is_empty() {
                segment.check().map(|()| Part::Stored(segment.clone()))
            } else {
                trim(&segment, &last_us).map(Part::Trimmed)
            };
            match part {
                Ok(part) => {
                    held.join(&segment.footer.coverage);
                    parts.push(part);
                }
                Err(error) => self.lock().discard_if_damaged(number, error)?,
            }
        }
        let mut wanted = Coverage::of(reached);
        wanted.join(&visible);
        let held = held.without(&self.lock().wanted_back);
        Ok(Archive { _upkeep, parts, missing: wanted.without(&held).count() })
    }

    /// Adds a file of an [`Archive`], as the history of one batch.
    pub fn restore(&self, file: Vec<u8>, stream: StreamId, seq: u64) -> io::Result<()> {
        let file = segment::with_coverage(file, Coverage::item(Source::Stream(stream), seq))?;
        self.lock().add(&file).map(drop)
    }
}

/// A segment without the rows that are after each writer's last edit.
fn trim(segment: &Segment, last_us: &BTreeMap<u64, u64>) -> io::Result<Vec<u8>> {
    let mut rows = Rows::default();
    rows.replace(&segment.footer);
    segment.each(|row| {
        if last_us.get(&row.at.writer_number()).is_some_and(|&time_us| row.at.time() <= time_us) {
            rows.push(row.key, row.at, &row.fact);
        }
    })?;
    segment::pack(&mut rows, segment.footer.detail)
}
