//! Telling the user what has come to their [inbox](crate::inbox), and what a later copy must remember so as not to repeat it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use loft_layout::{Edit, Id, Priority, Rejection, Request, Writer, WrittenBy};
use loft_record::{Matter, Report, Side};
use loft_settlement::lost::Key;
use serde::{Deserialize, Serialize};

use crate::mishaps::ToldId;
use crate::{Event, LocalCopy};

const LOOK_EVERY_US: u64 = 100_000;
/// With many notices waiting, looks are this much further apart for each, so that they take a fixed share of the time.
const LOOK_US_PER_NOTICE: u64 = 20;
/// Saved work is left to the record once the copy has been in touch with settlement for this long since.
const WATCH_US: u64 = 300_000_000;
/// A report has the ticket of an own edit if that is among so many latest.
const TICKETS_KEPT: usize = 4096;

/// Something for a later copy of the same person to [recall](LocalCopy::recall).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Memo {
    /// A writer of own edits.
    Writer(Writer),
    /// A notice that has been told.
    Notice(Key, Side),
    /// A definition whose rejection has been.
    Rejection(Id),
    /// A word of belated edits that has been.
    Belated(Id),
    /// The id that something on a branch was last told to have.
    Renaming(ToldId),
}

#[derive(Clone, Default)]
pub(crate) struct Telling {
    looked_us: u64,
    /// The last look at which it was out of touch, or waiting for the record.
    unsure_us: u64,
    /// The priorities and tickets of the latest own edits.
    tickets: VecDeque<(Priority, u64)>,
    /// The words of belated edits that have been told.
    belated: BTreeSet<Id>,
    /// The last renaming of each own thing on any branch.
    pub(crate) ids: BTreeMap<Id, ToldId>,
    /// A sync that has ended, and waits for its notices.
    pub(crate) synced: Option<u64>,
}

impl LocalCopy {
    /// The open entries of the inbox, oldest first.
    pub fn inbox(&self) -> Vec<Report> {
        Report::gather(self.inbox.notices(&self.layout), &self.layout)
    }

    /// It changes whenever an entry opens or closes. Which of them show depends on the layout too.
    pub fn inbox_version(&self) -> u64 {
        self.inbox.version()
    }

    /// The reports of those of some entries that are open.
    pub fn reports(&self, keys: &[Key]) -> Vec<Report> {
        let halves =
            BTreeSet::from_iter(keys.iter().flat_map(|&key| [(key, Side::Loser), (key, Side::Winner)]));
        Report::gather(halves.into_iter().filter_map(|it| self.inbox.get(&self.layout, it)), &self.layout)
    }

    /// The requests that dismiss a report's entries.
    pub fn dismissal(report: &Report) -> impl Iterator<Item = Request> {
        let closing = report.side.dismissal();
        report.keys.iter().map(move |&key| Request::Close { key, closing })
    }

    /// Whether a writer is this copy's, or that of one which it recalls.
    pub fn is_own(&self, writer: Writer) -> bool {
        self.inbox.is_own(writer)
    }

    /// Takes over from earlier copies of the same person, given their [memos](Event::Memo) in order. The layout must be open.
    pub fn recall(&mut self, memos: &[Memo]) {
        let (mut writers, mut heard) = (Vec::new(), BTreeSet::new());
        for &memo in memos {
            match memo {
                Memo::Writer(writer) if self.config.may_have(writer) => writers.push(writer),
                Memo::Writer(_) => {}
                Memo::Notice(key, side) => self.inbox.recall_told((key, side)),
                Memo::Rejection(id) => _ = heard.insert(id),
                Memo::Belated(id) => _ = self.telling.belated.insert(id),
                Memo::Renaming(told) => _ = self.telling.ids.insert(told.thing, told),
            }
        }
        let mut distinct = BTreeSet::new();
        writers.retain(|&writer| distinct.insert(writer));
        self.inbox.adopt(&writers, None);
        // Some verdicts may have come just behind the layout.
        for event in &self.events {
            heard.extend(if let Event::Verdict { verdict, .. } = event { Some(verdict.id) } else { None });
        }
        let rejections = self.layout.rejections_of(self.own.recall(&writers).into_iter());
        let unheard = rejections.filter(|it| !self.own.delivers(it.id) && !heard.contains(&it.id));
        let verdicts = unheard.map(Rejection::verdict).map(Box::new);
        self.events.extend(verdicts.map(|verdict| Event::Verdict { verdict, own: true }));
    }

    /// Those memos that still matter, with any that have yet to be given out.
    pub fn memos(&self) -> BTreeSet<Memo> {
        let on_branch = self.on_branch.iter().flat_map(|it| &it.told.standing).map(|&key| (key, Side::Loser));
        let notices =
            self.inbox.told().iter().copied().chain(on_branch).map(|(key, side)| Memo::Notice(key, side));
        let rejections = self.layout.rejections_of(self.inbox.writers()).map(|it| Memo::Rejection(it.id));
        let belated = self.layout.belated().map(|(word, ..)| Memo::Belated(word));
        let ids = self.standing_ids().into_iter().map(Memo::Renaming);
        self.inbox
            .writers()
            .map(Memo::Writer)
            .chain(notices)
            .chain(rejections)
            .chain(belated)
            .chain(ids)
            .collect()
    }

    pub(crate) fn adopt(&mut self, writer: Writer) {
        let is_new = !self.inbox.is_own(writer) && self.config.may_have(writer);
        if is_new && self.inbox.adopt(&[], Some(writer)) && self.config.journal {
            self.events.push_back(Event::Memo(Memo::Writer(writer)));
        }
    }

    /// Takes in an own edit that the layout has applied: a new one, or an unsaved one that is put on top of a snapshot.
    pub(crate) fn note_own(&mut self, edit: &Edit, ticket: u64) {
        self.adopt(edit.writer);
        self.inbox.note_own(&self.layout, edit);
        let tickets = &mut self.telling.tickets;
        if tickets.back().is_none_or(|&(_, last)| last < ticket) {
            tickets.push_back((edit.priority(), ticket));
            tickets.drain(..tickets.len().saturating_sub(TICKETS_KEPT));
        }
    }

    /// Tells what is new if that is due, and then ends a sync that waited for it. The layout must be solved.
    pub(crate) fn tend_inbox(&mut self, now_us: u64) {
        let is_current = self.connection.as_ref().is_some_and(|it| self.inbox.is_current(it.link));
        let synced = self.telling.synced.take_if(|_| is_current);
        if let Some(id) = synced {
            self.recover_verdicts(id);
            self.inbox.synced(id, self.outbox.edits().is_empty());
        }
        let pause_us = LOOK_EVERY_US + self.inbox.backlog() as u64 * LOOK_US_PER_NOTICE;
        if self.state.is_open() && (synced.is_some() || now_us >= self.telling.looked_us + pause_us) {
            self.tell(now_us, self.cut_off || !self.is_online());
        }
        self.events.extend(synced.map(|id| Event::Synced { id }));
    }

    /// Tells all that has been found, without waiting for the servers' word. For the end of a run.
    pub fn tell_now(&mut self, now_us: u64) {
        self.tell(now_us, true);
    }

    fn tell(&mut self, now_us: u64, is_apart: bool) {
        self.telling.looked_us = now_us;
        let (syncs, last_ticket) = (&mut self.syncs, self.outbox.last_ticket());
        self.inbox.look(&mut self.layout, now_us, is_apart, || syncs.request(last_ticket));
        let old_us = self.server_time(now_us).saturating_sub(WATCH_US);
        let is_unsaved = self.outbox.edits().front().is_some_and(|it| it.time_us() <= old_us);
        if is_apart || is_unsaved || self.connection.is_none() || self.inbox.is_waiting() {
            self.telling.unsure_us = now_us;
        } else if now_us > self.telling.unsure_us + WATCH_US {
            self.inbox.forget_before(old_us);
        }
        let entries = self.inbox.take_withdrawn();
        self.events.extend((!entries.is_empty()).then_some(Event::Withdrawn { entries }));

        let own = self.layout.belated().filter(|it| self.inbox.is_own(it.1));
        let words = Vec::from_iter(own.filter(|it| self.telling.belated.insert(it.0)));
        let edits = words.iter().map(|it| it.2).sum();
        self.events.extend((edits > 0).then_some(Event::Belated { edits }));
        let mut memos = Vec::from_iter(words.into_iter().map(|it| Memo::Belated(it.0)));

        let due = self.inbox.take_untold(&self.layout);
        let notices = due.iter().filter_map(|&half| self.inbox.get(&self.layout, half));
        let mut reports = Report::gather(notices, &self.layout);
        // A rejection is told by its verdict.
        reports.retain(|it| !matches!(it.matter, Matter::Rejected { .. } | Matter::Unfrozen(_)));
        self.add_earlier_work(&mut reports);
        for report in reports {
            let ticket = report.own_op.and_then(|op| self.ticket_of(op));
            self.events.push_back(Event::Notice { report: Box::new(report), ticket });
        }
        memos.extend(due.into_iter().map(|(key, side)| Memo::Notice(key, side)));
        self.events.extend(memos.into_iter().filter(|_| self.config.journal).map(Event::Memo));
    }

    /// That of the own edit with an op, if it is among the latest.
    pub(crate) fn ticket_of(&self, op: Priority) -> Option<u64> {
        let tickets = &self.telling.tickets;
        tickets.binary_search_by_key(&op.with_part(0), |it| it.0).ok().map(|place| tickets[place].1)
    }

    /// A shape comes back only once, so its report brings back all that its reader has lost with it.
    fn add_earlier_work(&self, reports: &mut [Report]) {
        let shape_of = |report: &Report| {
            let (notice, _) = self.inbox.get(&self.layout, (report.keys[0], report.side))?;
            Some((notice.grave.as_ref()?.shape.identity(), notice.reading(), report.side, report.colleague))
        };
        let places =
            BTreeMap::from_iter(reports.iter().enumerate().filter_map(|(at, it)| Some((shape_of(it)?, at))));
        for (notice, _) in self.inbox.notices(&self.layout).take_while(|_| !places.is_empty()) {
            let other = if notice.side == Side::Loser { notice.entry.winner } else { Some(notice.entry.id) };
            let kin = notice
                .grave
                .as_ref()
                .map(|it| (it.shape.identity(), notice.reading(), notice.side, other.map(|it| it.writer())));
            if let Some(&at) = kin.and_then(|kin| places.get(&kin))
                && !reports[at].keys.contains(&notice.entry.key())
            {
                reports[at].add_piece(notice);
            }
        }
    }
}
