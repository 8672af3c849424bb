//! One server's history: its files, and what is in them.
//!
//! `have` is exactly the items of the segments and the recent rows. A file that does not read back is removed and
//! its items leave `have`, so damage shows as a gap, and is mended like one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::Layout;
pub use loft_record::{RETENTION_DAYS, RETENTION_US};
use loft_server::Item;
use loft_store::{Annex, is_bad_sector};
use loft_wire::{Position, Vector};
use serde::{Deserialize, Serialize};

use crate::Coverage;
use crate::journal::Journal;
use crate::rows::{Fact, Key, Rows};
use crate::segment::{self, Detail, Segment};

pub(crate) const DAY_US: u64 = 24 * 3600 * 1_000_000;

const PREFIX: &str = "history.";
const JOURNAL: &str = "journal";
/// The most memory that rows take before they are written as a segment.
const MAX_RECENT_BYTES: u64 = 12 << 20;
/// The budget has room for at least this many times the recent rows.
const RECENT_SHARE: u64 = 16;
/// Room is left for the journal and for a segment being written, in units of the recent rows' bound.
const RESERVE: u64 = 3;

/// How much is remembered.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most that the files may take.
    pub budget_bytes: u64,
    /// Older edits are forgotten.
    pub retention_us: u64,
}

impl Limits {
    /// [`RETENTION_DAYS`], within a budget.
    pub fn within(budget_bytes: u64) -> Self {
        Self { budget_bytes, retention_us: RETENTION_US }
    }

    pub(crate) fn recent_bytes(&self) -> u64 {
        MAX_RECENT_BYTES.min(self.budget_bytes / RECENT_SHARE)
    }

    pub(crate) fn is_full(&self, segment_bytes: u64) -> bool {
        segment_bytes.saturating_add(RESERVE * self.recent_bytes()) > self.budget_bytes
    }

    pub(crate) fn has_expired(&self, time_us: u64, now_us: u64) -> bool {
        now_us.saturating_sub(time_us) > self.retention_us
    }
}

/// A segment that a peer may copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// What to give [`History::read_segment`].
    pub number: u64,
    /// Its items.
    pub coverage: Coverage,
    /// Whether it only says that they are past the retention.
    pub is_expired: bool,
    /// The time of its newest edit.
    pub newest_us: u64,
    /// The size of its file.
    pub size_bytes: u64,
}

/// A server's index of past edits. Every call blocks.
pub struct History {
    pub(crate) limits: Limits,
    state: Mutex<State>,
    /// Held by whoever may remove sound segments, or needs them to stay.
    pub(crate) upkeep: Mutex<()>,
}

pub(crate) struct State {
    annex: Annex,
    journal: Journal,
    pub recent: Rows,
    /// When the recent rows were first seen not to be empty.
    pub recent_since_us: Option<u64>,
    /// Each with its number, in order of their newest edits.
    pub segments: Vec<(u64, Arc<Segment>)>,
    pub have: Coverage,
    /// Of those, the ones that it has forgotten and is to [get back](crate::regain).
    pub wanted_back: Coverage,
    /// The items that it has forgotten for lack of room since it was opened.
    pub crowded_out: Coverage,
    /// The time up to which another server recorded in format 1.
    pub doubted_us: u64,
    /// The segments that it was opened with, and has yet to read back.
    pub unchecked: Vec<u64>,
    next_number: u64,
}

impl History {
    /// Opens the history in a server's data folder, or starts one.
    pub fn open(data_folder: &Path, limits: Limits) -> io::Result<Self> {
        let annex = Annex::open(data_folder, PREFIX)?;
        let (journal, recent) = Journal::open(&annex.path(JOURNAL))?;
        let names = annex.list()?;
        let (have, segments) = (recent.coverage.clone(), Vec::new());
        let mut state = State {
            annex,
            journal,
            recent,
            recent_since_us: None,
            segments,
            have,
            wanted_back: Coverage::default(),
            crowded_out: Coverage::default(),
            doubted_us: 0,
            unchecked: Vec::new(),
            next_number: 0,
        };
        for number in names.iter().filter_map(|name| name.parse().ok()) {
            state.next_number = state.next_number.max(number + 1);
            match Segment::open(&state.path(number)) {
                Ok(segment) => state.insert(number, Arc::new(segment)),
                Err(error) => state.discard_if_damaged(number, error)?,
            }
        }
        state.unchecked = state.segments.iter().map(|(number, _)| *number).collect();
        if state.journal.has_format_1 {
            let mut rows = std::mem::take(&mut state.recent);
            if !rows.coverage.is_empty() {
                state.add(&segment::pack_in_format_1(&mut rows)?)?;
            }
            state.journal.upgrade()?;
        }
        Ok(Self { limits, state: Mutex::new(state), upkeep: Mutex::default() })
    }

    /// Lowers its budget, if need be, so that it keeps all that it has and grows by about `room_bytes` at most. Returns how
    /// much it may grow.
    pub fn confine(&mut self, room_bytes: u64) -> u64 {
        let held_bytes = self.lock().segment_bytes();
        let least_bytes = held_bytes.div_ceil(RECENT_SHARE - RESERVE) * RECENT_SHARE;
        self.limits.budget_bytes = self.limits.budget_bytes.min(least_bytes.saturating_add(room_bytes));
        self.limits.budget_bytes.saturating_sub(held_bytes)
    }

    /// Takes items that have become visible. Any that it has already are passed over. After an error, give them again.
    pub fn record(&self, items: &[Arc<Item>]) -> io::Result<()> {
        let (mut state, mut rows) = (self.lock(), Rows::default());
        for item in items {
            if !Coverage::item(item.source(), item.seq()).meets(&state.have)
                && let Err(error) = rows.add_item(item)
            {
                tracing::warn!("the history leaves out {:?} {}: {error}", item.source(), item.seq());
            }
            // Upkeep needs room for a segment twice over, here and at any peer that copies it.
            if rows.size_bytes() as u64 >= self.limits.recent_bytes().max(1) {
                state.add(&segment::pack(&mut std::mem::take(&mut rows), Detail::Whole)?)?;
            }
        }
        if rows.coverage.is_empty() {
            return Ok(());
        }
        let coverage = rows.coverage.clone();
        if state.recent.size_bytes() as u64 >= self.limits.recent_bytes() {
            state.flush()?;
        }
        state.journal.append(&rows)?;
        state.recent.append(rows);
        state.have.join(&coverage);
        Ok(())
    }

    /// Starts the history of a layout that was restored without one: all that led to it counts as past the retention.
    pub fn begin_at(&self, layout: &Layout, vector: &Vector) -> io::Result<()> {
        let mut rows = Rows::default();
        rows.cover(&Coverage::of(vector), layout.latest_time());
        for shape in layout.shapes() {
            rows.push(Key::name(shape.given_name()), shape.id(), &Fact::Named(shape.given_name().into()));
            if shape.origin() != shape.id() {
                rows.add_return(shape.id(), shape.origin());
            }
        }
        rows.add_old_rules(layout, u64::MAX);
        self.adopt(&segment::pack(&mut rows, Detail::Remains)?)
    }

    /// The time up to which format 1 recorded edits, without what their authors had seen. It is 0 if it recorded none.
    pub fn doubted_us(&self) -> u64 {
        self.lock().legacy().until_us
    }

    /// Takes that time of another server's. Answers disregard what edits up to then had seen, so that both give the same.
    pub fn doubt_until(&self, time_us: u64) {
        let mut state = self.lock();
        state.doubted_us = state.doubted_us.max(time_us);
    }

    /// Whether format 1 forgot constraints and checks that [`recall`](Self::recall) has yet to look for.
    pub fn needs_recall(&self) -> bool {
        let legacy = self.lock().legacy();
        legacy.forgot_us > legacy.recalled_us
    }

    /// Whether a layout has come as far as what format 1 forgot. That of a server which has lost its log has not.
    pub fn can_recall_from(&self, layout: &Layout) -> bool {
        layout.latest_time() >= self.lock().legacy().forgot_us
    }

    /// Takes from the layout the constraints and checks that format 1 forgot, so that their ends will be listed.
    pub fn recall(&self, layout: &Layout) -> io::Result<()> {
        let (mut rows, forgot_us) = (Rows::default(), self.lock().legacy().forgot_us);
        (rows.newest_us, rows.legacy.recalled_us) = (forgot_us, forgot_us);
        rows.add_old_rules(layout, forgot_us);
        self.adopt(&segment::pack(&mut rows, Detail::Remains)?)
    }

    /// Makes all that has been recorded durable.
    pub fn sync(&self) -> io::Result<()> {
        let mut state = self.lock();
        state.journal.sync().or_else(|_| state.flush())
    }

    /// Puts all that has been recorded into segments.
    pub fn flush(&self) -> io::Result<()> {
        let mut state = self.lock();
        if state.recent.coverage.is_empty() { Ok(()) } else { state.flush() }
    }

    /// The items of a vector, with its sealed streams listed, that it neither has nor has forgotten for good.
    pub fn missing(&self, visible: &Vector) -> Coverage {
        let state = self.lock();
        // There is a stream for every run that there has been, and nearly all are whole.
        let is_whole = |at: &Position| state.have.has_all_of(*at) && !state.wanted_back.has_any_of(*at);
        let mut rest = Vector::from_iter(visible.iter().filter(|at| !is_whole(at)));
        rest.rulings = visible.rulings;
        let rest = Coverage::of(&rest);
        let mut missing = rest.without(&state.have);
        missing.join(&rest.without(&rest.without(&state.wanted_back)));
        missing
    }

    /// The segments that have something which a peer lacks, the newest first.
    pub fn offers(&self, missing: &Coverage) -> io::Result<Vec<Offer>> {
        let mut state = self.lock();
        if missing.meets(&state.recent.coverage) {
            state.flush()?;
        }
        let useful =
            state.segments.iter().rev().filter(|(_, segment)| missing.meets(&segment.footer.coverage));
        let offer = |(number, segment): &(u64, Arc<Segment>)| Offer {
            number: *number,
            coverage: segment.footer.coverage.clone(),
            is_expired: segment.footer.detail == Detail::Remains,
            newest_us: segment.footer.newest_us,
            size_bytes: segment.size_bytes,
        };
        Ok(useful.map(offer).collect())
    }

    /// A segment's file, for a peer to [`adopt`](Self::adopt). A damaged one is an error, and is not offered again.
    pub fn read_segment(&self, number: u64) -> io::Result<Vec<u8>> {
        self.check(number)?;
        let path = self.lock().path(number);
        std::fs::read(path)
    }

    /// Reads a segment back, outside the lock, and removes it if it is damaged.
    pub(crate) fn check(&self, number: u64) -> io::Result<()> {
        let segment = self.lock().segments.iter().find(|(it, _)| *it == number).cloned();
        let outcome = segment.map_or(Ok(()), |(_, segment)| segment.check());
        outcome.or_else(|error| self.lock().discard_if_damaged(number, error))
    }

    /// Edits up to this time may have been forgotten.
    pub fn forgotten_us(&self) -> Option<u64> {
        self.lock().with_detail(Detail::Remains).map(|(_, it)| it.footer.newest_us).max()
    }

    /// Checks and adds a peer's segment.
    pub fn adopt(&self, file: &[u8]) -> io::Result<()> {
        let mut state = self.lock();
        let (number, segment) = state.add(file)?;
        segment.each(drop).or_else(|error| state.remove(&[number]).and(Err(error)))?;
        state.wanted_back = state.wanted_back.without(&segment.footer.coverage);
        Ok(())
    }

    /// What its files take.
    pub fn size_bytes(&self) -> u64 {
        let state = self.lock();
        state.segment_bytes() + state.journal.size_bytes
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl State {
    fn path(&self, number: u64) -> PathBuf {
        self.annex.path(&segment_name(number))
    }

    pub fn segment_bytes(&self) -> u64 {
        self.segments.iter().map(|(_, segment)| segment.size_bytes).sum()
    }

    pub fn with_detail(&self, detail: Detail) -> impl Iterator<Item = &(u64, Arc<Segment>)> {
        self.segments.iter().filter(move |(_, segment)| segment.footer.detail == detail)
    }

    /// Turns the recent rows into a segment.
    pub fn flush(&mut self) -> io::Result<()> {
        let file = segment::pack(&mut self.recent, Detail::Whole)?;
        self.add(&file)?;
        self.recent.clear();
        self.recent_since_us = None;
        self.journal.clear()
    }

    pub fn add(&mut self, file: &[u8]) -> io::Result<(u64, Arc<Segment>)> {
        let number = self.next_number;
        self.next_number += 1;
        self.annex.write(&segment_name(number), file)?;
        let opened = Segment::open(&self.path(number));
        let segment = Arc::new(opened.or_else(|error| self.remove(&[number]).and(Err(error)))?);
        self.insert(number, segment.clone());
        Ok((number, segment))
    }

    pub fn remove(&mut self, numbers: &[u64]) -> io::Result<()> {
        self.segments.retain(|(number, _)| !numbers.contains(number));
        self.have = self.recent.coverage.clone();
        self.segments.iter().for_each(|(_, segment)| self.have.join(&segment.footer.coverage));
        numbers.iter().try_for_each(|&number| self.annex.remove(&segment_name(number)))
    }

    /// Takes the error of reading a segment. One that may pass, such as a lack of descriptors, is given back.
    pub fn discard_if_damaged(&mut self, number: u64, error: io::Error) -> io::Result<()> {
        use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        if !matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
            && !is_bad_sector(&error)
        {
            return Err(error);
        }
        tracing::warn!("{} is damaged, so peers will be asked for it: {error}", self.path(number).display());
        self.remove(&[number])
    }

    fn insert(&mut self, number: u64, segment: Arc<Segment>) {
        self.have.join(&segment.footer.coverage);
        let newest_us = segment.footer.newest_us;
        let place = self.segments.partition_point(|(_, other)| other.footer.newest_us <= newest_us);
        self.segments.insert(place, (number, segment));
    }
}

fn segment_name(number: u64) -> String {
    format!("{number:010}")
}
