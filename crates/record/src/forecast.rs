//! What settlement would make of the edits that one server has, if no others came.
//!
//! Settlement waits for every site. A forecast waits for none: it is the same function on a scratch copy, and its steps follow
//! the record's as **provisional** ones. What it would write to disk stays in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::raw::Slot;
use loft_layout::{Belated, Correction, Edit, Field, Id, Layout, Ruling, Writer};
use loft_settlement::lost::Row;
use loft_settlement::{Forerunner, Library, Retention, Settlement, Trailing};

use crate::record::key_of;
use crate::{Changes, Error, Record, Terms, encode};

/// How many volumes fill its memory for them.
const VOLUMES: u64 = 16;

/// How a forecast cuts.
#[derive(Clone, Copy)]
pub struct Pace {
    /// It stays this far behind its newest edit until it is read, so that few edits or verdicts come too late for their cut.
    pub lag_us: u64,
    /// No cut but the last is shorter than this.
    pub least_cut_us: u64,
    /// The most memory for its volumes of steps, and again for those of edits. Beyond that the oldest go, as they do on disk.
    pub most_bytes: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { lag_us: 5_000_000, least_cut_us: 1_000_000, most_bytes: 64 << 20 }
    }
}

/// Give it edits in about the order of their times, and each ruling after the edits that it judges.
#[derive(Clone)]
pub struct Forecast {
    forerunner: Forerunner,
    changes: Changes,
    /// The bound of the trailing copy that it began from.
    settled_us: u64,
    /// How far that could go back.
    horizon_us: u64,
    latest_us: u64,
    pace: Pace,
    belated: Vec<Belated>,
    /// The last for each attribute.
    corrections: BTreeMap<(Id, Field), Slot>,
    /// If it keeps the whole record, and not only the steps.
    record: Option<Record>,
    /// If it takes only some edits, the number of each writer's last.
    limits: Option<BTreeMap<Writer, u64>>,
}

/// A record that has been carried past its last cut.
#[derive(Default)]
pub struct Continued {
    /// All of it.
    pub record: Record,
    /// Those of its volumes that no library has.
    pub unshelved: BTreeMap<String, Bytes>,
}

impl Forecast {
    /// Begins from a trailing copy and its record, between two cuts. That costs a clone of the layout.
    pub fn new(trailing: &Trailing, record: &Record) -> Self {
        Self::with(trailing.forerunner(), record)
    }

    /// One that can [continue the record](Self::continue_record).
    pub fn of_whole_record(trailing: &Trailing, record: &Record) -> Self {
        Self { record: Some(record.clone()), ..Self::with(trailing.watchful_forerunner(), record) }
    }

    fn with(forerunner: Forerunner, record: &Record) -> Self {
        let (settled_us, latest_us) = (forerunner.bound(), forerunner.waiting_us().max().unwrap_or(0));
        let (horizon_us, changes, pace) = (forerunner.horizon_us(), record.changes(), Pace::default());
        Self {
            forerunner,
            changes,
            settled_us,
            horizon_us,
            latest_us,
            pace,
            belated: Vec::new(),
            corrections: BTreeMap::new(),
            record: None,
            limits: None,
        }
    }

    /// What one of the whole record has come to, without the contents of its [own volumes](Self::own_volumes).
    pub fn checkpoint(&self) -> Vec<u8> {
        let (volumes, corrections) =
            (Vec::from_iter(self.own_volumes().keys()), Vec::from_iter(self.corrections()));
        [
            encode(&(self.latest_us, &self.belated, corrections, &self.record, volumes)),
            self.forerunner.checkpoint().into(),
        ]
        .concat()
    }

    /// The volumes that it has made and still needs, by name.
    pub fn own_volumes(&self) -> &BTreeMap<String, Bytes> {
        &self.changes.unshelved
    }

    /// Goes on from a [checkpoint](Self::checkpoint). It takes what that began from, and a way to read its own volumes.
    pub fn resume(
        trailing: &Trailing,
        record: &Record,
        checkpoint: &[u8],
        read: impl Fn(&str) -> Option<Vec<u8>>,
    ) -> Option<Self> {
        let ((latest_us, belated, corrections, own_record, volumes), rest): (
            (_, _, Vec<Correction>, _, Vec<String>),
            _,
        ) = postcard::take_from_bytes(checkpoint).ok()?;
        let volumes = volumes.into_iter().map(|name| read(&name).map(|contents| (name, contents.into())));
        Some(Self {
            changes: Changes { unshelved: volumes.collect::<Option<_>>()?, ..record.changes() },
            settled_us: trailing.bound(),
            horizon_us: trailing.horizon_us(),
            latest_us,
            belated,
            corrections: corrections.into_iter().map(|it| ((it.shape, it.field), it.slot)).collect(),
            record: own_record,
            ..Self::with(Forerunner::load(rest).ok()?, record)
        })
    }

    /// The same, at another pace.
    pub fn at_pace(self, pace: Pace) -> Self {
        Self { pace, ..self }
    }

    /// Whether it has dropped some of the past that settlement would use for an edit of this time.
    pub fn has_forgotten(&self, time_us: u64) -> bool {
        let horizon_us = self.forerunner.horizon_us();
        horizon_us > self.horizon_us && time_us <= horizon_us
    }

    /// How far it would [advance](Self::advance_behind).
    pub fn bound_behind(&self, time_us: u64) -> u64 {
        time_us.saturating_sub(self.pace.lag_us)
    }

    /// From now on it passes over the edits that a layout lacks.
    pub fn limit_to(&mut self, layout: &Layout) {
        self.limits = Some(layout.last_edits().map(|(writer, seq, _)| (writer, seq)).collect());
    }

    /// Takes an edit. `is_judged` says whether the trailing copy had noted its verdicts.
    pub fn add(&mut self, edit: Edit, is_judged: bool) {
        if self.limits.as_ref().is_some_and(|last| last.get(&edit.writer) < Some(&edit.seq)) {
            return;
        }
        self.latest_us = self.latest_us.max(edit.time);
        self.forerunner.add(edit, is_judged);
    }

    /// Takes a ruling that the trailing copy had not noted.
    pub fn note(&mut self, ruling: &Ruling) {
        self.forerunner.note(ruling);
    }

    /// Works through all but the last few seconds of what it has taken.
    pub fn advance(&mut self, library: &mut dyn Library) -> Result<(), Error> {
        self.advance_behind(self.latest_us, library)
    }

    /// The same, as if it had taken nothing after this time.
    pub fn advance_behind(&mut self, time_us: u64, library: &mut dyn Library) -> Result<(), Error> {
        let bound_us = self.bound_behind(time_us);
        let is_due = bound_us >= self.forerunner.bound() + self.pace.least_cut_us
            && self.forerunner.waiting_us().any(|time_us| time_us <= bound_us);
        if is_due { self.cut(bound_us, library) } else { Ok(()) }
    }

    /// Whether it has done work that a new one would have to do again, from a trailing copy with this bound.
    pub fn is_ahead_of(&self, settled_us: u64) -> bool {
        self.settled_us == settled_us
            && self.forerunner.bound() > settled_us
            && !self.forerunner.is_overruled()
    }

    /// The bound of the trailing copy that it began from.
    pub fn settled_us(&self) -> u64 {
        self.settled_us
    }

    /// The layout with all that it has taken, and the steps that lead to that.
    pub fn finish(mut self, library: &mut dyn Library) -> Result<(Layout, Changes), Error> {
        self.close(library).map(|()| self.into_cut())
    }

    /// Works through all that it has taken.
    pub fn close(&mut self, library: &mut dyn Library) -> Result<(), Error> {
        let is_open = self.forerunner.waiting_us().next().is_some();
        if is_open { self.cut(self.latest_us, library) } else { Ok(()) }
    }

    /// The edits that were older than it could go back.
    pub fn belated(&self) -> &[Belated] {
        &self.belated
    }

    /// The corrections that settlement would release.
    pub fn corrections(&self) -> impl Iterator<Item = Correction> {
        self.corrections.clone().into_iter().map(|((shape, field), slot)| Correction { shape, field, slot })
    }

    /// The layout as of its last cut.
    pub fn layout(&self) -> &Layout {
        self.forerunner.layout()
    }

    /// The same, solved, and in a form that does not depend on where the cuts fell.
    pub fn into_state(self) -> Layout {
        let mut layout = self.forerunner.into_layout();
        let belated = self.belated.into_iter().map(|it| Belated { cut_us: self.latest_us, ..it });
        layout.raw_mut().doubt_keeps(&Vec::from_iter(belated));
        layout.raw_mut().restamp_keeps();
        layout.solve();
        layout
    }

    /// The same as of its last cut. Of a new one, that is what is settled.
    pub fn into_cut(self) -> (Layout, Changes) {
        (self.forerunner.into_layout(), self.changes)
    }

    /// The record that goes with a layout, whose edits it has taken. If they came to another, as when settlement would correct
    /// that one, the record says that it has a gap.
    pub fn continue_record(mut self, layout: &Layout, library: &mut dyn Library) -> Result<Continued, Error> {
        self.close(library)?;
        let mut record = self.record.expect("it was begun for the whole record");
        let mut reached = self.forerunner.into_layout();
        reached.solve();
        if reached.digest() != layout.digest() {
            record.skip_to(layout.latest_time());
        }
        Ok(Continued { record, unshelved: self.changes.unshelved })
    }

    fn cut(&mut self, bound_us: u64, library: &mut dyn Library) -> Result<(), Error> {
        let (most_bytes, volume_bytes) = (self.pace.most_bytes, self.pace.most_bytes.div_ceil(VOLUMES));
        let Changes { series, unshelved, .. } = &mut self.changes;
        let (series, mut library) = (Arc::make_mut(series), Unshelved { own: unshelved, library });
        let is_full = library.own_bytes(self.forerunner.volumes().map(|it| &it.name)) > most_bytes;
        let total_bytes = if is_full { most_bytes } else { Retention::ALL.total_bytes };
        let retention = Retention { total_bytes, volume_bytes };
        let (from_us, mut steps) = (self.forerunner.bound(), Vec::new());
        let Settlement { rows, belated, corrections, .. } =
            self.forerunner.cut(bound_us, retention, &mut library)?;
        self.belated.extend(belated);
        self.corrections.extend(corrections.into_iter().map(|it| ((it.shape, it.field), it.slot)));
        if let Some(record) = &mut self.record {
            let changes_bytes = series.bound_bytes() + most_bytes;
            let terms =
                Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes, run_bytes: volume_bytes };
            record.write(
                rows,
                self.forerunner.layout(),
                from_us..self.forerunner.bound(),
                terms,
                &mut library,
            )?;
            library.keep(record.volumes(), &self.forerunner);
            return Ok(());
        }
        for row in rows {
            match row {
                Row::Replaced(row) => steps.push((key_of(row.change), encode(&row))),
                Row::ReplacedTooMuch => series.break_off(),
                _ => {}
            }
        }
        series.append(steps, self.forerunner.bound(), volume_bytes, &mut library)?;
        while library.own_bytes(series.volumes()) > most_bytes {
            series.drop_oldest_run();
        }
        library.keep(series.volumes(), &self.forerunner);
        Ok(())
    }
}

/// A library that is only read, with the volumes that would have been written to it.
struct Unshelved<'a> {
    own: &'a mut BTreeMap<String, Bytes>,
    library: &'a mut dyn Library,
}

impl Unshelved<'_> {
    fn keep<'n>(&mut self, names: impl Iterator<Item = &'n String>, forerunner: &'n Forerunner) {
        let kept = BTreeSet::from_iter(names.chain(forerunner.volumes().map(|it| &it.name)));
        self.own.retain(|name, _| kept.contains(name));
    }

    fn own_bytes<'n>(&self, names: impl Iterator<Item = &'n String>) -> u64 {
        names.filter_map(|name| self.own.get(name)).map(|contents| contents.len() as u64).sum()
    }
}

impl Library for Unshelved<'_> {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.own.get(name).map_or_else(|| self.library.read(name), |contents| Ok(contents.to_vec()))
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.own.insert(name.into(), contents.into());
        Ok(())
    }
}
