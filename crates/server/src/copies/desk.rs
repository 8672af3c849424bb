//! A server as the [`Host`] of its copies.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_wire::{Reading, Vector};

use super::digests::Digests;
use super::host::{Host, Limits, News};
use super::intake::{Intake, Vetted};
use super::readings::Readings;
use super::sync::Syncs;
use super::teller::Teller;
use crate::context::Context;
use crate::forks::Forks;
use crate::item::Item;
use crate::workers::{ArchiveTask, LiveTask};
use crate::{Action, CopyId, Entry, Notice};

/// A spare's edit is looked for in this many unsaved batches at most.
const SEARCHED_BATCHES: usize = 512;

/// What a server does for its copies that a relay passes on instead.
#[derive(Default)]
pub(super) struct Duties {
    pub intake: Intake,
    pub teller: Teller,
    /// What it has shown while it had no copies (compact), until a majority of its site holds that.
    pub shown_ahead: Option<Vector>,
    pub digests: Digests,
    pub syncs: BTreeMap<CopyId, Syncs>,
    pub readings: Readings,
    /// The time that copies are told, as of the last input.
    pub time_us: u64,
}

pub(super) struct Desk<'a> {
    pub cx: &'a mut Context,
    pub duties: &'a mut Duties,
}

impl Duties {
    pub fn desk<'a>(&'a mut self, cx: &'a mut Context) -> Desk<'a> {
        Desk { cx, duties: self }
    }

    pub fn desk_at<'a>(&'a mut self, cx: &'a mut Context, time_us: u64) -> Desk<'a> {
        self.time_us = time_us;
        self.desk(cx)
    }
}

impl Host for Desk<'_> {
    fn limits(&self) -> Limits {
        self.cx.config.limits()
    }

    fn now_us(&self) -> u64 {
        self.cx.now_us()
    }

    fn time_us(&self) -> u64 {
        self.duties.time_us + 15_000_000 * u64::from(crate::config::planted!(self.cx.config, TimeAhead))
    }

    fn latest_us(&self) -> u64 {
        self.duties.intake.latest_us(self.cx)
    }

    fn visible(&self) -> &Vector {
        self.cx.replica.visible()
    }

    fn expand(&self, vector: &Vector) -> Vector {
        self.cx.replica.ledger().expand(vector)
    }

    fn writers(&self) -> &loft_wire::Writers {
        &self.cx.replica.ledger().writers
    }

    fn is_unvouched(&self) -> bool {
        self.cx.is_unvouched
    }

    fn level(&self) -> loft_wire::Level {
        self.cx.replica.ledger().level()
    }

    fn forked(&self) -> loft_wire::Forked {
        Forks::of(&self.cx.replica.ledger().rulings.register).for_copies()
    }

    fn has_another(&self, edit: &Entry) -> bool {
        self.cx.replica.prints.is_same(edit) != Some(true)
    }

    fn is_behind(&self) -> bool {
        self.cx.is_backlogged() || self.cx.replica.pending_bytes() > self.cx.config.backlog_bytes
    }

    fn may_welcome(&self) -> bool {
        self.duties.shown_ahead.is_none()
    }

    fn deposit(&mut self, copy: CopyId, after: &Vector, edit: Entry) {
        self.duties.teller.add(copy, after, edit);
    }

    fn spare_us(&self) -> u64 {
        self.cx.config.spare_us + self.cx.config.beat.period_us + self.cx.batch_wait_us()
    }

    fn is_saving(&self, edit: &Entry) -> bool {
        let is_it = |other: &Entry| (other.writer, other.seq) == (edit.writer, edit.seq);
        let mut newest = self.cx.replica.pending().iter().rev().take(SEARCHED_BATCHES);
        newest.any(|item| matches!(&**item, Item::Batch(batch) if batch.edits.iter().any(is_it)))
    }

    fn send(&mut self, copy: CopyId, frame: Bytes) {
        self.cx.actions.push(Action::ToCopy { copy, frame });
    }

    fn close(&mut self, copy: CopyId) {
        self.cx.actions.push(Action::Close(copy));
    }

    fn save(&mut self, edit: Vetted) {
        self.duties.intake.add(self.cx, edit);
    }

    fn vet_later(&mut self, copy: CopyId, edits: Vec<Bytes>) {
        self.cx.work(ArchiveTask::Vet(copy, edits));
    }

    fn ask_sync(&mut self, copy: CopyId, id: u64) {
        self.duties.intake.close(self.cx);
        self.duties.syncs.entry(copy).or_default().ask(self.cx, id);
    }

    fn read_inbox(&mut self, copy: CopyId, reading: Reading) {
        self.duties.readings.ask(self.cx, copy, reading);
    }

    fn ask_snapshot(&mut self) {
        let vector = self.visible().clone();
        let ledger = self.cx.replica.ledger();
        let mended_upto = ledger.doubts.mended_upto(vector.rulings);
        self.cx.work(LiveTask::Snapshot { compact: ledger.compact(&vector), vector, mended_upto });
    }

    fn note(&mut self, news: News) {
        match news {
            News::Fed | News::CaughtUp { .. } => self.duties.digests.changed(self.cx),
            News::Early(left_us) => self.cx.notice(Notice::EditEarly(left_us)),
        }
    }
}
