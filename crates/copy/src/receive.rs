//! Acting on a server's messages.
//!
//! A snapshot and the feed after it are worked into a separate [`Reload`], which takes the layout's
//! place only when it is whole. Whatever goes wrong before then, the old layout and the unsaved
//! edits are untouched.

use std::collections::BTreeSet;

use loft_layout::{Edit, Layout, Ruling, Trace, Verdict, Writer};
use loft_wire::{FeedItem, Last, Position, Tally, ToCopy, Vector};

use crate::branch::Lag;
use crate::connection::{Connection, Failure};
use crate::copy::joined;
use crate::outbox::Unsaved;
use crate::slicing::LatestLarge;
use crate::state::Staleness;
use crate::stored::Source;
use crate::twins::{PARTING_SYNC, Parting};
use crate::wait::Phase;
use crate::{Event, LocalCopy};

/// The layout fetches what so many edits need from memory at once. They may be of several batches, or a part of one.
const EDITS_READ_AHEAD: usize = 64;

/// A layout that is being rebuilt from a snapshot.
pub(crate) struct Reload {
    pub(crate) layout: Layout,
    pub(crate) vector: Vector,
    pub(crate) mended_upto: u64,
    pub(crate) source: Source,
    /// Other messages that came meanwhile, to be acted on once it has taken over.
    deferred: Vec<ToCopy>,
    verdicts: Vec<Verdict>,
}

impl Reload {
    pub(crate) fn new(layout: Layout, vector: Vector, mended_upto: u64) -> Self {
        let (source, deferred, verdicts) = Default::default();
        Self { layout, vector, mended_upto, source, deferred, verdicts }
    }
}

/// What merging a feed item did.
pub(crate) enum Merged {
    Verdict(Verdict),
    Retirement,
}

impl LocalCopy {
    /// Acts on every waiting message, then solves once. An error ends both connections.
    pub(crate) fn receive(&mut self, now_us: u64) -> Result<(), Failure> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        let mut messages = std::mem::take(&mut self.messages);
        connection.take_messages(&mut messages);
        self.hears_elsewhere = self.dialer.is_far();
        let mut reload = None;
        let result = messages.drain(..).try_for_each(|message| self.route(now_us, message, &mut reload));
        let result = result.and_then(|()| self.receive_second(now_us, &mut messages));
        self.messages = messages;
        self.settle_merged();
        result.map_err(|failure| self.blame_level(failure))
    }

    /// Makes the layout fit to be read.
    pub(crate) fn settle_merged(&mut self) {
        self.frames.finish(&mut self.layout);
        // A feed that is not yet past the retirement may bring a second batch with a retired writer's edit.
        let mut connections = self.connection.iter().chain(&self.second);
        let is_past = self.connection.is_some() && self.slicing.is_none();
        if self.has_retired && is_past && connections.all(|it| it.arrears.owed().rulings == 0) {
            self.has_retired = false;
            self.layout.forget_retired(|_| false);
        }
        self.layout.solve();
    }

    pub(crate) fn connection(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("messages come from a connection")
    }

    fn route(&mut self, now_us: u64, message: ToCopy, reload: &mut Option<Reload>) -> Result<(), Failure> {
        self.finish_slicing_before(&message);
        if !matches!(message, ToCopy::Feed(_) | ToCopy::Heartbeat { .. } | ToCopy::Saved { .. }) {
            self.frames.finish(&mut self.layout);
        }
        let greeting = self.connection().phase == Phase::Greeting;
        if greeting != matches!(message, ToCopy::Welcome { .. })
            && !matches!(
                message,
                ToCopy::Heartbeat { .. }
                    | ToCopy::Nodes(_)
                    | ToCopy::Level(_)
                    | ToCopy::Permit(_)
                    | ToCopy::KeepNothing
                    | ToCopy::Viewing(_)
            )
        {
            return Err("the server sent a message out of order".into());
        }
        if reload.is_none()
            && self.offered().is_some()
            && matches!(message, ToCopy::Feed(_) | ToCopy::Reached { .. } | ToCopy::CaughtUp)
        {
            *reload = Some(self.load_stored()?);
        }
        match (message, reload.as_mut()) {
            (ToCopy::Level(level), _) => self.hear_level(level),
            (ToCopy::Permit(permit), _) => self.hear_permit(permit),
            (ToCopy::Forbidden { writer, time_us, cause }, _) => {
                self.hear_forbidden(loft_layout::Priority::new(time_us, writer, 0), cause)?
            }
            (ToCopy::Viewing(is_viewer), _) => self.set_viewer(is_viewer),
            (ToCopy::Unvouched(is_unvouched), _) => self.is_unvouched = is_unvouched,
            (ToCopy::KeepNothing, _) => self.forbid_keeping(),
            (ToCopy::Unused, _) => {}
            (ToCopy::Nodes(nodes), _) => self.events.push_back(Event::Nodes(nodes)),
            (ToCopy::Snapshot { vector, layout: snapshot, mended_upto }, _) => {
                let covered =
                    self.offered().and(self.state.stored()).map(|it| it.stored.end()).unwrap_or_default();
                if self.insisted_on().is_empty() {
                    self.hold_stored(&vector);
                    self.state.drop_stored();
                }
                let layout = Layout::load(&snapshot).map_err(|error| format!("bad snapshot: {error}"))?;
                self.close_second();
                let deferred = reload.take().map_or(Vec::new(), |earlier| earlier.deferred);
                let source =
                    Source { snapshot: Some(snapshot), vector: vector.clone(), covered, ..Source::default() };
                *reload = Some(Reload { source, deferred, ..Reload::new(layout, vector, mended_upto) });
            }
            (ToCopy::Feed(items), Some(Reload { layout, vector, mended_upto, verdicts, source, .. })) => {
                if items.iter().any(FeedItem::is_patch) {
                    *mended_upto = 0;
                }
                for item in &items {
                    // The snapshot may be older than the copy, which has then reported some of these.
                    let is_news = vector.rulings >= self.vector.rulings;
                    merge(layout, vector, item, edits_in(item)?, |merged| match merged {
                        Merged::Verdict(verdict) if is_news => verdicts.push(verdict),
                        Merged::Retirement => self.has_retired = true,
                        _ => {}
                    })?;
                }
                source.items.extend(items);
            }
            (ToCopy::CaughtUp, _) => self.become_live(now_us, reload.take())?,
            (ToCopy::Mark { .. }, Some(_)) => {}
            (ToCopy::Reached { writer, last }, Some(reload)) => {
                reload.source.lasts.push((Writer::from_random(writer), last));
                let named = self.connection().own.writers.iter_mut().filter(|(own, _)| own.get() == writer);
                named.for_each(|(_, known)| _ = known.advance(last));
                self.trial.hear(Writer::from_random(writer), last);
                self.own.hear(Writer::from_random(writer), last.seq, last.time_us);
            }
            (message, Some(reload)) => reload.deferred.push(message),
            (message @ ToCopy::Synced { .. }, None) => {
                self.act(now_us, message)?;
                self.ask_about_held();
            }
            (message, None) => self.act(now_us, message)?,
        }
        Ok(())
    }

    pub(crate) fn act(&mut self, now_us: u64, message: ToCopy) -> Result<(), Failure> {
        match message {
            ToCopy::Welcome { last_seqs, .. } => {
                (self.stranding, self.is_unvouched) = (None, false);
                let connection = self.connection();
                connection.phase = Phase::CatchingUp;
                connection.own.writers.iter_mut().zip(last_seqs).for_each(|((_, last), seq)| last.seq = seq);
                let is_used =
                    |&(writer, last): &(Writer, Last)| writer == self.writer && last.seq > self.last_seq;
                if self.connection.iter().flat_map(|it| &it.own.writers).any(is_used) {
                    // Servers would take this run's edits for duplicates of an earlier run's, or of a twin's.
                    self.become_new_writer(now_us);
                }
            }
            ToCopy::Feed(_) if !self.state.is_following() => return Err("the server sent no snapshot".into()),
            ToCopy::Feed(mut items) => {
                self.sift(now_us, &mut items);
                self.merge_feed(now_us, &items)?
            }
            ToCopy::Crowded => self.crowded()?,
            ToCopy::Saved { at, prints } => self.acknowledged(now_us, at, prints),
            ToCopy::Reached { writer, last } => self.reach(now_us, Writer::from_random(writer), last)?,
            ToCopy::Forked(forked) => self.own.hear_of_forks(forked),
            ToCopy::Heartbeat { cut_off, .. } => self.set_cut_off(cut_off),
            ToCopy::Early { time_us, waited_us, .. } => self.wait_for_time(now_us, time_us, waited_us)?,
            ToCopy::Synced { id: PARTING_SYNC, mended_upto } if self.parting == Parting::Waiting => {
                self.parting = Parting::Settled { mended_upto };
                return Err(self.state.become_stale(Staleness::Parted));
            }
            ToCopy::Synced { mended_upto, .. } if self.syncs.mended_upto < mended_upto => {
                return Err(self.state.become_stale(Staleness::Unmended));
            }
            ToCopy::Synced { id: PARTING_SYNC, .. } => {}
            ToCopy::Synced { .. } if !self.outbox.aside().is_empty() && !self.is_viewer => {
                self.ask_about_aside()
            }
            ToCopy::Has(has_all) if !self.outbox.aside().is_empty() && !self.is_viewer => {
                return Err(self.take_up_aside(has_all));
            }
            ToCopy::Has(has_all) => self.hear_of_held(has_all),
            ToCopy::Synced { id, .. } if self.syncs.answer(id) => {
                self.set_cut_off(false);
                self.telling.synced = Some(id);
            }
            ToCopy::Inbox { id, page } => {
                let answer = self.inbox.take_page(id, page)?;
                let connection = self.connection.iter();
                self.actions.extend(connection.zip(answer).flat_map(|(it, answer)| it.sends(&answer)));
            }
            ToCopy::Mark { id, slice }
                if self.holds_only_the_feed()
                    && slice.map_or(self.check_is_due(now_us), |_| self.config.takes_slice(id)) =>
            {
                self.layout.solve();
                if slice.is_none() {
                    self.check_us = now_us.saturating_add(self.config.check_interval_us);
                }
                self.connection().own.marked = Some((id, self.layout.digest_of(slice)));
            }
            ToCopy::Digest { id, digest } => {
                if let Some((_, own)) = self.connection().own.marked.take_if(|(marked, _)| *marked == id) {
                    self.events.push_back(Event::Checked { matched: own == digest });
                    if own != digest {
                        return Err(self.state.become_stale(Staleness::Diverged));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn merge_feed(&mut self, now_us: u64, items: &[FeedItem]) -> Result<(), Failure> {
        let size = |item: &FeedItem| if let FeedItem::Batch { edits, .. } = item { edits.len() } else { 1 };
        let mut count = 0;
        let together = |last: &FeedItem, next: &FeedItem| {
            let fits = count + size(last) + size(next) <= EDITS_READ_AHEAD;
            count = if fits { count + size(last) } else { 0 };
            fits
        };
        items.chunk_by(together).try_for_each(|items| self.feed_all(now_us, items))
    }

    fn feed_all(&mut self, now_us: u64, items: &[FeedItem]) -> Result<(), Failure> {
        let edits: Vec<_> = items.iter().map(edits_in).collect();
        self.layout.anticipate(edits.iter().flatten().flatten().take(EDITS_READ_AHEAD));
        items.iter().zip(edits).try_for_each(|(item, edits)| self.feed(now_us, item, edits?))
    }

    fn feed(&mut self, now_us: u64, item: &FeedItem, edits: Vec<Edit>) -> Result<(), Failure> {
        let mut saved = Vec::new();
        match item {
            FeedItem::Patch { tally, .. } => return self.patch(now_us, item, tally),
            FeedItem::Ruling { number, ruling, .. } if *number > self.vector.rulings => {
                self.take_ruling(*number, read_ruling(*number, ruling, &self.vector)?)
            }
            FeedItem::Ruling { .. } => {}
            &FeedItem::Batch { stream, seq, edits: ref encoded } => {
                let mut edits = edits.into_iter();
                for (place, bytes) in encoded.iter().enumerate() {
                    read_ahead(&self.layout, place, edits.as_slice());
                    let Some(edit) = edits.next() else { break };
                    if self.connection.as_ref().is_some_and(|connection| connection.names(edit.writer)) {
                        saved.push((edit.writer, edit.seq, bytes));
                    } else {
                        self.outbox.share.note_company(now_us);
                    }
                    self.take_edit(edit, bytes, &encoded[..place]);
                }
                self.needs.seal(Position { stream, seq });
            }
        }
        item.advance(&mut self.vector);
        self.keep_item(now_us, item);
        self.fed(now_us, saved)
    }

    pub(crate) fn show_edit(&mut self, edit: Edit) {
        self.note_coming(&edit);
        let (writer, seq) = (edit.writer, edit.seq);
        if self.frames.apply(&mut self.layout, edit) && self.config.report_applied {
            self.events.push_back(Event::Applied { writer, seq });
        }
    }

    /// The same for one that the layout may have prepared.
    pub(crate) fn show_prepared(&mut self, edit: &Edit) {
        self.note_coming(edit);
        if self.layout.apply(edit) && self.config.report_applied {
            self.events.push_back(Event::Applied { writer: edit.writer, seq: edit.seq });
        }
    }

    fn note_coming(&mut self, edit: &Edit) {
        self.show_on_branch(std::slice::from_ref(edit));
        if self.config.has_undo && self.own.writers().all(|own| own != edit.writer) {
            self.overheard.note(edit);
        }
        self.latest_large.note(edit);
        self.inbox.note(&mut self.layout, &mut self.frames, edit);
    }

    pub(crate) fn show_ruling(&mut self, ruling: &Ruling) {
        self.outdate_branch(Lag::Slight);
        let verdicts = self.layout.apply_ruling(ruling);
        self.inbox.tracker.note_verdicts(&verdicts);
        verdicts.into_iter().for_each(|verdict| self.own.report(verdict, &mut self.events));
        self.has_retired |= ruling.expiries() > 0;
    }

    /// Merges a patch in place, beside the unsaved edits.
    fn patch(&mut self, now_us: u64, item: &FeedItem, tally: &Tally) -> Result<(), Failure> {
        self.finish_slicing();
        self.frames.finish(&mut self.layout);
        let writers = self.connection().own.writers.clone();
        // It takes a side of a fork that its maker lacked for deleted, so it is left out if that may be the own.
        if writers.iter().any(|&(it, _)| self.proven_by(it, tally.writers.last(it.get())).is_none()) {
            return Err(self.state.become_stale(Staleness::Overtaken));
        }
        let states = self.layout.verdict_states();
        self.syncs.mended_upto = 0;
        merge(&mut self.layout, &mut self.vector, item, Vec::new(), |_| {})
            .map_err(|failure| self.state.become_stale(Staleness::BadPatch(failure)))?;
        self.has_retired = true;
        self.keep_item(now_us, item);
        let reached =
            writers.iter().try_for_each(|(it, _)| self.reach(now_us, *it, tally.writers.last(it.get())));
        self.events.push_back(Event::Patched);
        for verdict in self.own.unawaited_verdicts(&self.layout, &states) {
            self.own.report(verdict, &mut self.events);
        }
        self.recover_verdicts(0);
        self.skip_merged();
        reached
    }

    fn become_live(&mut self, now_us: u64, mut reload: Option<Reload>) -> Result<(), Failure> {
        if !self.state.is_following() && reload.is_none() {
            return Err("the server sent no snapshot".into());
        }
        let first = self.connection();
        let (was_live, arrears) = (first.phase == Phase::Live, std::mem::take(&mut first.arrears));
        if was_live
            && reload.as_ref().is_some_and(|it| !it.vector.covers(&joined(arrears.owed(), &self.needs)))
        {
            return Err(self.state.become_stale(Staleness::OldSnapshot));
        }
        reload.iter().try_for_each(|it| self.open_ahead_of(now_us, it))?;
        let writers = self.connection().own.writers.clone();
        if let Some(needs) = self.trial.waived.take() {
            self.set_aside(needs);
        } else if self.has_restored_an_editors(&writers) {
            self.set_aside(self.needs.clone());
        }
        reload.iter().try_for_each(|it| self.check_deposits_in(&it.layout, &writers))?;
        reload.iter().filter(|it| it.source.snapshot.is_some()).for_each(|it| self.hold_stored(&it.vector));
        reload.iter_mut().for_each(|reload| self.keep_loaded(now_us, reload));
        (self.needs, self.receipts.awaited) = Default::default();
        match reload {
            Some(reload) => self.take_over(now_us, reload, writers)?,
            None => writers.into_iter().try_for_each(|(writer, last)| self.reach(now_us, writer, last))?,
        }
        if std::mem::replace(&mut self.connection().phase, Phase::Live) != Phase::Live {
            self.outbox.connect();
            self.events.push_back(Event::Connected { server: self.dialer.server() });
        }
        Ok(())
    }

    /// Replaces the layout, and puts the unsaved edits back on top of it. `writers` are theirs, each with its last saved edit.
    pub(crate) fn take_over(
        &mut self,
        now_us: u64,
        reload: Reload,
        writers: Vec<(Writer, Last)>,
    ) -> Result<(), Failure> {
        let mut verdicts = reload.verdicts;
        if self.state.is_open() {
            let fed = BTreeSet::from_iter(verdicts.iter().map(|it| it.id));
            let mut states = self.layout.verdict_states();
            self.outbox.edits().iter().for_each(|edit| states.note_removals(&edit.decode()));
            let inside = self.own.unawaited_verdicts(&reload.layout, &states);
            verdicts.splice(..0, inside.into_iter().filter(|it| !fed.contains(&it.id)));
        }
        (self.layout, self.vector) = (reload.layout, reload.vector);
        self.syncs.mended_upto = reload.mended_upto;
        self.state.drop_stored();
        let staleness = self.state.become_fresh();
        let result = reload.deferred.into_iter().try_for_each(|message| self.act(now_us, message));

        let examined = self.examine_unsaved(now_us, writers, staleness);

        let open = self.outbox.edits().iter().filter(|edit| edit.is_open());
        let (edits, tickets): (Vec<Edit>, Vec<u64>) = open.map(|edit| (edit.decode(), edit.ticket)).unzip();
        if self.state.is_open() {
            self.events.push_back(Event::Reloaded);
            for verdict in verdicts {
                self.own.report(verdict, &mut self.events);
            }
            self.recover_verdicts(0);
        } else {
            self.state.become_open();
            self.events.push_back(Event::Ready);
        }
        self.report_finished(now_us);

        for (edit, ticket) in edits.iter().zip(tickets) {
            // A twin's edit may have the same identities, and a layout that has forgotten their writer would not notice.
            if !matches!(self.layout.trace(edit), Trace::Found | Trace::Displaced)
                && !self.layout.apply(edit)
                && self.shows_beside_twin(ticket)
            {
                self.layout.apply_beside_twin(edit);
            }
            self.note_own(edit, ticket);
            if !self.own.delivers(edit.priority()) {
                self.own.await_verdicts(edit, 0);
            }
        }
        self.skip_merged();
        result.and(examined)
    }

    /// Edits have come in a snapshot or a patch, which does not say what they named.
    fn skip_merged(&mut self) {
        self.outdate_branch(Lag::Great);
        self.latest_large = LatestLarge::unknown_in(&self.layout);
        self.layout.solve();
        let unsaved_from_us = self.outbox.edits().iter().map(Unsaved::time_us).min();
        self.inbox.tracker.skip(&self.layout, unsaved_from_us.unwrap_or(u64::MAX));
    }

    /// Call it after a reload or patch, with 0, and with the id of each sync that ends.
    pub(crate) fn recover_verdicts(&mut self, synced: u64) {
        if let Some(id) = self.own.recover_verdicts(
            &self.layout,
            &self.outbox,
            &self.inbox.record,
            synced,
            &mut self.events,
        ) {
            self.syncs.request_after(id, self.outbox.last_ticket());
        }
    }

    pub(crate) fn holds_only_the_feed(&self) -> bool {
        let live =
            self.connection.as_ref().is_some_and(|it| it.phase == Phase::Live && it.arrears.is_clear());
        live && self.slicing.is_none() && self.outbox.edits().is_empty() && self.needs == Vector::default()
    }

    fn set_cut_off(&mut self, cut_off: bool) {
        if std::mem::replace(&mut self.cut_off, cut_off) != cut_off {
            self.events.push_back(Event::CutOff(cut_off));
        }
    }
}

pub(crate) fn edits_in(item: &FeedItem) -> Result<Vec<Edit>, Failure> {
    let FeedItem::Batch { stream, seq, edits } = item else { return Ok(Vec::new()) };
    let edits: Result<_, _> = edits.iter().map(|bytes| Edit::decode(bytes)).collect();
    edits.map_err(|error| format!("bad edit in batch {stream}@{seq}: {error}").into())
}

/// Fetches for the rest of a long batch, from some of its places on.
fn read_ahead(layout: &Layout, place: usize, rest: &[Edit]) {
    if place > 0 && place.is_multiple_of(EDITS_READ_AHEAD) {
        layout.anticipate(rest.iter().take(EDITS_READ_AHEAD));
    }
}

/// What a ruling that is past a vector does to a layout, if anything.
fn read_ruling(number: u64, ruling: &[u8], vector: &Vector) -> Result<Option<Ruling>, Failure> {
    if number > vector.rulings + 1 {
        return Err(format!("the feed skipped from ruling {} to {number}", vector.rulings).into());
    }
    let ruling = (!ruling.is_empty()).then(|| Ruling::decode(ruling)).transpose();
    ruling.map_err(|error| format!("bad ruling {number}: {error}").into())
}

/// Applies one feed item, with its edits, and does not solve. The vector passes it only if all of it could be read.
pub(crate) fn merge(
    layout: &mut Layout,
    vector: &mut Vector,
    item: &FeedItem,
    edits: Vec<Edit>,
    mut report: impl FnMut(Merged),
) -> Result<(), Failure> {
    match item {
        FeedItem::Batch { .. } => {
            for (place, edit) in edits.iter().enumerate() {
                read_ahead(layout, place, &edits[place..]);
                layout.apply(edit);
            }
        }
        FeedItem::Ruling { number, ruling, .. } if *number > vector.rulings => {
            if let Some(ruling) = read_ruling(*number, ruling, vector)? {
                layout.apply_ruling(&ruling).into_iter().map(Merged::Verdict).for_each(&mut report);
                if ruling.expiries() > 0 {
                    report(Merged::Retirement);
                }
            }
        }
        FeedItem::Ruling { .. } => {}
        FeedItem::Patch { patch, .. } => {
            layout.merge(patch).map_err(|error| format!("bad patch: {error}"))?;
            report(Merged::Retirement);
        }
    }
    item.advance(vector);
    Ok(())
}
