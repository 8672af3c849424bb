//! The trailing lane: working through the rulings' cuts.
//!
//! The result is a function of the rulings alone, however the items are handed in. A cut may span hours,
//! so its batches are merged by time across their streams, a window at a time, and settled in steps. A
//! batch's time is at least that of all it depends on, so each step takes in a causally closed set. The cut's
//! [stragglers](crate::stragglers) are read before all that.
//!
//! A cut's bound may fall between a definition and a later removal that its verdict rests on. The layout is then
//! [torn](Trailing::is_torn), so its readers and points wait for the first cut that leaves it otherwise.
//!
//! A peer's copy takes this one's place only once its volumes, of past edits and of the record, are here too. Until then this one
//! can still go on, and so make them again, should the peer be lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Edit, Layout, Ruling};
use loft_record::{Inboxes, Record};
use loft_settlement::lost::Row;
use loft_settlement::{Printing, Settlement, Trailing};
use loft_store::Handle;
use loft_wire::{Position, Seals, StreamId, Vector};
use serde::{Deserialize, Serialize};

use super::interim::{self, Base};
use super::library::{Shelved, Stacks};
use super::{Blobs, Failure, Finished, InterimTask, Keeper, Lookups, Past, Task};
use crate::fetch::Purpose;
use crate::files::Point;
use crate::item::{Cut, Decision, Item, Source};
use crate::packed::ByTime;
use crate::safe::ASIDE_PREFIX;
use crate::spool::{Queue, Spool};
use crate::stored::{self, Outcome, Place, TRAILING_BLOB, TrailingCheckpoint};
use crate::stragglers::{straggles, straggling_us};

const MAX_WATCHERS: usize = 32;
/// A long cut files what its edits have replaced once that takes so much memory.
const FILING_BYTES: usize = 32 << 20;
/// Stragglers go to files of one part in so many of a window. One for each of their writers is in memory at a time.
const SPILLS_IN_A_WINDOW: usize = 32;

type Watcher = Box<dyn FnOnce(&Trailing, &Place, &Record) + Send>;
type PointWatcher = Box<dyn FnMut(&Layout, u64, bool) + Send>;

#[derive(Debug)]
pub(crate) enum TrailingTask {
    /// Rulings or batches that were asked for. Any others are ignored. Its place is to stand on the seals.
    Take(Spool, Seals),
    /// A copy to take over, and the peer that it is from. One from no peer is this server's rebase, which keeps its record.
    Install(Option<usize>, Arc<Loan>),
    /// A volume from a peer.
    Shelve(Bytes),
    Save,
    /// Makes a checkpoint for a peer, once no cut is in hand. It gives no `Progress`.
    Export,
    /// Makes an understudy, once no cut is in hand. It gives no `Progress`.
    Understudy(Purpose),
    /// It gives no `Progress`.
    Interim(InterimTask),
}

/// A trailing copy for a peer, with the names of the volumes that go with it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Loan {
    pub checkpoint: TrailingCheckpoint,
    pub volumes: Vec<String>,
    /// Its further volumes, which the lender cannot supply.
    pub lacked: Vec<String>,
}

impl Loan {
    #[cfg(feature = "planted")]
    pub fn without_record(&self) -> Self {
        let checkpoint = TrailingCheckpoint { record: Record::default(), ..self.checkpoint.clone() };
        Self { checkpoint, volumes: self.volumes.clone(), lacked: self.lacked.clone() }
    }

    /// The last ruling that it has worked through.
    pub fn rulings(&self) -> u64 {
        self.checkpoint.place.done.rulings
    }
}

impl From<TrailingTask> for Task {
    fn from(task: TrailingTask) -> Self {
        Task::Trailing(task)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Progress {
    pub place: Place,
    /// The time up to which it has settled the edits that it has taken in.
    pub bound_us: u64,
    /// What the cut in hand is waiting for. Without one, the next ruling is awaited.
    pub need: Option<Need>,
    pub past: Past,
    /// The last ruling in a copy that waits for its volumes.
    pub incoming_rulings: Option<u64>,
    /// The peer whose copy has just been taken over.
    pub lender: Option<usize>,
    /// The time up to which the record has what the edits in `place` came to.
    pub recorded_us: u64,
    /// Whether the record lacks something until the next cut.
    pub has_rows: bool,
    /// Whether a reader or a point waits, since the layout is torn.
    pub wants_full_cut: bool,
    pub inboxes: Inboxes,
    /// The writers whose inboxes have changed since the last `Progress`, if that is known.
    pub stirred: Option<BTreeSet<u64>>,
    pub owed: Vec<(u64, Bytes)>,
}

/// There is room for the items in `upto` and not in `after`, and no going on without `starved`'s next.
#[derive(Clone, Debug)]
pub(crate) struct Need {
    pub starved: Source,
    pub after: Vector,
    pub upto: Vector,
    /// Whether they are for a cut's stragglers, and will be needed again.
    pub is_scouting: bool,
}

/// A cut in hand.
struct Cutting {
    cut: Cut,
    /// The ruling that made it.
    number: u64,
    /// The bound that it will leave the trailing copy with.
    end_us: u64,
    /// What has been read, and how far this reading goes.
    loaded: Vector,
    last: Vector,
    /// Whether this is the first reading, which only puts aside the [stragglers](crate::stragglers).
    is_scouting: bool,
    scouted: ByTime,
    /// The streams that have more to give.
    queues: BTreeMap<StreamId, Queue>,
    /// The time of the last batch taken in, and the edits taken in since the last step.
    time_us: u64,
    step_edits: u64,
    /// The record with the steps that it has filed so far, if any. Nobody reads it until the cut has ended.
    draft: Option<Record>,
}

pub(crate) struct Settler {
    folder: Handle,
    library: Shelved,
    window_bytes: usize,
    /// The layout in the checkpoint that `trailing` is from, until it is first needed.
    pub unbuilt: Option<Bytes>,
    trailing: Trailing,
    record: Record,
    /// The bound of the last cut that has ended.
    recorded_us: u64,
    stirred: Option<BTreeSet<u64>>,
    place: Place,
    cutting: Option<Cutting>,
    /// Whether the folder may have stragglers that a cut has put aside.
    has_spilled: bool,
    /// The rulings after the one in hand.
    rulings: VecDeque<Arc<Item>>,
    incoming: Option<(Option<usize>, Arc<Loan>)>,
    is_export_wanted: bool,
    /// The rebuilds that wait for an understudy.
    rebuilds: BTreeSet<Purpose>,
    /// Each waits for settlement to reach a time.
    watchers: Vec<(u64, Watcher)>,
    /// Each waits for a layout that is not torn.
    readers: Vec<Watcher>,
    /// If a point does, whether the last one [counts problems](Point::counts_problems).
    due_point: Option<bool>,
    /// Once that has been looked at since the last cut.
    is_torn: Option<bool>,
    pub point_watcher: Option<PointWatcher>,
    pub interim: Keeper,
    has_run: bool,
}

impl Settler {
    pub fn new(
        folder: Handle,
        window_bytes: usize,
        trailing: Trailing,
        place: Place,
        record: Record,
        lookups: Lookups,
    ) -> Self {
        Self {
            unbuilt: None,
            library: Shelved::new(folder.clone(), &trailing, place.done.rulings, &record, lookups),
            record,
            recorded_us: trailing.bound(),
            stirred: Some(BTreeSet::new()),
            folder,
            window_bytes,
            trailing,
            place,
            cutting: None,
            has_spilled: true,
            rulings: VecDeque::new(),
            incoming: None,
            is_export_wanted: false,
            rebuilds: BTreeSet::new(),
            watchers: Vec::new(),
            readers: Vec::new(),
            due_point: None,
            is_torn: None,
            point_watcher: None,
            interim: Keeper::default(),
            has_run: false,
        }
    }

    /// Call it before anything that needs the layout.
    pub fn build(&mut self) -> Result<(), Failure> {
        self.unbuilt.iter().try_for_each(|bytes| self.trailing.load_layout(bytes))?;
        self.unbuilt = None;
        Ok(())
    }

    pub fn layout(&self) -> &Layout {
        self.trailing.layout()
    }

    pub fn record(&self) -> (&Record, Stacks) {
        (&self.record, Stacks(self.folder.clone()))
    }

    pub fn progress(&self) -> Progress {
        let is_waiting = self.cutting.as_ref().is_some_and(|cutting| cutting.queues.is_empty());
        let past = self.library.past(&self.trailing, is_waiting);
        let incoming_rulings = self.incoming.as_ref().map(|(_, loan)| loan.rulings());
        Progress {
            place: self.place.clone(),
            bound_us: self.trailing.bound(),
            need: self.need(),
            past,
            incoming_rulings,
            lender: None,
            recorded_us: self.recorded_us,
            has_rows: self.trailing.has_rows(),
            wants_full_cut: self.is_torn == Some(true) && self.is_awaited(),
            inboxes: self.record.inboxes(self.recorded_us),
            stirred: None,
            owed: self.trailing.owed().map(|(writer, it)| (writer.get(), Bytes::from_owner(it))).collect(),
        }
    }

    pub fn when_settled(&mut self, time_us: u64, watcher: Watcher) {
        self.watchers.drain(..self.watchers.len().saturating_sub(MAX_WATCHERS - 1));
        self.watchers.push((time_us, watcher));
        self.show_watchers();
    }

    pub fn when_readable(&mut self, reader: Watcher) {
        self.readers.drain(..self.readers.len().saturating_sub(MAX_WATCHERS - 1));
        self.readers.push(reader);
        self.show_readers();
    }

    fn is_awaited(&self) -> bool {
        self.due_point.is_some() || !self.readers.is_empty()
    }

    fn show_readers(&mut self) {
        if self.cutting.is_some()
            || !self.is_awaited()
            || *self.is_torn.get_or_insert_with(|| self.trailing.is_torn())
        {
            return;
        }
        self.readers.drain(..).for_each(|reader| reader(&self.trailing, &self.place, &self.record));
        if let Some(counts_problems) = self.due_point.take()
            && let Some(watcher) = &mut self.point_watcher
        {
            watcher(self.trailing.layout(), self.place.done.rulings + 1, counts_problems);
        }
    }

    /// Call it when the layout has moved on.
    fn show_all(&mut self) {
        self.is_torn = None;
        self.show_watchers();
        self.show_readers();
    }

    fn show_watchers(&mut self) {
        let is_due = |(time_us, _): &mut _| self.cutting.is_none() && *time_us <= self.trailing.bound();
        for (_, watcher) in self.watchers.extract_if(.., is_due) {
            watcher(&self.trailing, &self.place, &self.record);
        }
    }

    pub fn run(&mut self, task: TrailingTask, results: &mut Vec<Finished>) -> Result<(), Failure> {
        if !std::mem::replace(&mut self.has_run, true) {
            let base = Base { trailing: &self.trailing, place: &self.place, record: &self.record };
            results.extend(self.interim.resume(base, &self.folder).then_some(Finished::InterimResumed));
        }
        match task {
            TrailingTask::Export => {
                self.is_export_wanted = true;
                self.export(results);
                return Ok(());
            }
            TrailingTask::Understudy(purpose) => {
                self.rebuilds.insert(purpose);
                self.make_understudy(results);
                return Ok(());
            }
            TrailingTask::Interim(task) => {
                self.interim.take(task);
                return self.advance_interim(true, results);
            }
            TrailingTask::Take(spool, seals) => {
                self.take(spool)?;
                self.advance(results)?;
                self.place.fold(&seals);
            }
            TrailingTask::Shelve(contents) => {
                results
                    .extend(self.library.offer(&self.trailing, contents)?.then_some(Finished::VolumeCopied));
                self.advance(results)?;
            }
            TrailingTask::Install(lender, loan) => {
                self.library.expect(Some(&loan));
                self.incoming = Some((lender, loan));
            }
            TrailingTask::Save => {
                self.checkpoint().map_or(Ok(()), |it| self.save(&it, results))?;
                self.interim.want_waypoint();
            }
        }
        let lender = self.take_over(results)?;
        self.library.weed(&self.trailing)?;
        if self.cutting.is_none() && std::mem::take(&mut self.has_spilled) {
            self.remove_blobs(|name| name.starts_with(ASIDE_PREFIX))?;
        }
        self.make_understudy(results);
        let progress = Progress { lender, stirred: self.stirred.replace(BTreeSet::new()), ..self.progress() };
        results.extend([Finished::Blobs(Blobs::of(&self.folder)), Finished::Progress(progress.into())]);
        self.advance_interim(false, results)
    }

    fn advance_interim(&mut self, is_answer: bool, results: &mut Vec<Finished>) -> Result<(), Failure> {
        let base = Base { trailing: &self.trailing, place: &self.place, record: &self.record };
        let library = &mut Stacks(self.folder.clone());
        let standing = self.interim.advance(self.cutting.is_none().then_some(base), library);
        let kept = match self.interim.mark(&self.place, &self.folder)? {
            Some(names) => {
                self.checkpoint().map_or(Ok(()), |it| self.save(&it, results)).map(|()| Some(names))?
            }
            None => self.interim.drops_waypoint().then(BTreeSet::new),
        };
        if let Some(kept) = kept {
            self.remove_blobs(|name| name.starts_with(interim::PREFIX) && !kept.contains(name))?;
            results.push(Finished::Blobs(Blobs::of(&self.folder)));
        }
        results.push(Finished::Interim { standing, is_answer });
        Ok(())
    }

    fn remove_blobs(&self, is_spare: impl Fn(&str) -> bool) -> Result<(), loft_store::Error> {
        let mut spare = self.folder.blobs().into_iter().filter(|(name, _)| is_spare(name));
        spare.try_for_each(|(name, _)| self.folder.remove_blob(&name))
    }

    /// Goes over to the incoming copy once its volumes are here, unless this one has caught up. Returns whose it was.
    fn take_over(&mut self, results: &mut Vec<Finished>) -> Result<Option<usize>, Failure> {
        let is_passed = |loan: &Loan| loan.rulings() <= self.place.done.rulings;
        let is_decided = |(_, loan): &mut (_, Arc<Loan>)| is_passed(loan) || self.library.has_all_expected();
        let Some((lender, loan)) = self.incoming.take_if(is_decided) else { return Ok(None) };
        self.library.expect(None);
        if is_passed(&loan) {
            return Ok(None);
        }
        self.interim.give_up();
        // The old copy goes first, so that memory never holds both.
        self.trailing = Trailing::new();
        self.trailing = Trailing::load(&loan.checkpoint.trailing)?;
        (self.place, self.cutting) = (loan.checkpoint.place.clone(), None);
        self.rulings.clear();
        self.library.lookups.clone_from(&loan.checkpoint.lookups);
        if lender.is_some() {
            self.record.clone_from(&loan.checkpoint.record);
            self.library.follow(&self.record);
        } else {
            self.record.skip_to(self.trailing.bound());
            self.record.brief(&mut self.trailing);
        }
        (self.recorded_us, self.stirred) = (self.trailing.bound(), None);
        self.show_all();
        self.export(results);
        match lender {
            Some(_) => self.save(&loan.checkpoint, results)?,
            None => self.checkpoint().map_or(Ok(()), |it| self.save(&it, results))?,
        }
        Ok(lender)
    }

    fn save(&mut self, checkpoint: &TrailingCheckpoint, results: &mut Vec<Finished>) -> Result<(), Failure> {
        self.folder.write_blob(TRAILING_BLOB, &stored::encode(checkpoint))?;
        self.library.saved(&self.trailing, checkpoint.place.done.rulings);
        results.push(Finished::TrailingSaved { done: checkpoint.place.done.clone() });
        Ok(())
    }

    fn checkpoint(&self) -> Option<TrailingCheckpoint> {
        self.cutting.is_none().then(|| TrailingCheckpoint {
            place: self.place.clone(),
            trailing: self.trailing.checkpoint().into(),
            record: self.record.clone(),
            lookups: self.library.lookups.clone(),
        })
    }

    fn export(&mut self, results: &mut Vec<Finished>) {
        if self.is_export_wanted
            && let Some(checkpoint) = self.checkpoint()
        {
            self.is_export_wanted = false;
            let (volumes, lacked) =
                (self.library.held_of(&self.trailing), self.library.lacked_of(&self.trailing));
            results.push(Finished::Exported(Arc::new(Loan { checkpoint, volumes, lacked })));
        }
    }

    fn make_understudy(&mut self, results: &mut Vec<Finished>) {
        while self.cutting.is_none()
            && let Some(purpose) = self.rebuilds.pop_first()
        {
            let (place, understudy) =
                (self.place.clone(), Box::new(self.trailing.understudy(Stacks(self.folder.clone()))));
            results.push(Finished::Understudy {
                purpose,
                place,
                understudy,
                forked: self.trailing.take_forked(),
            });
        }
    }

    fn take(&mut self, spool: Spool) -> Result<(), Failure> {
        let Some(cutting) = &mut self.cutting else {
            for item in spool.rulings {
                if item.seq() == self.place.done.rulings + self.rulings.len() as u64 + 1 {
                    self.rulings.push_back(item);
                }
            }
            return Ok(());
        };
        for (stream, run) in spool.runs {
            if run.after == cutting.loaded.get(stream)
                && run.last <= cutting.last.get(stream)
                && let Some(queue) = cutting.queues.get_mut(&stream)
            {
                cutting.loaded.advance(stream, run.last);
                queue.push(run)?;
            }
        }
        Ok(())
    }

    fn advance(&mut self, results: &mut Vec<Finished>) -> Result<(), Failure> {
        loop {
            if let Some(cutting) = &mut self.cutting {
                cutting.take_in(&mut self.trailing, &self.record, &mut self.library, &self.folder)?;
                if cutting.is_scouting {
                    cutting.scouted.spill(
                        self.window_bytes / SPILLS_IN_A_WINDOW,
                        &self.folder,
                        ASIDE_PREFIX,
                    )?;
                    self.has_spilled |= !cutting.scouted.is_empty();
                }
                if cutting.is_scouting && cutting.queues.is_empty() {
                    cutting.read(&self.place, false);
                }
            }
            let can_end =
                |it: &mut Cutting| it.queues.is_empty() && self.library.lacked_by_cut(&self.trailing) == 0;
            if let Some(Cutting { cut, number, loaded, draft, .. }) = self.cutting.take_if(can_end) {
                let Settlement { corrections, overdue, belated, rows } =
                    self.library.cut(&mut self.trailing, number, &cut)?;
                if cut.level >= loft_wire::Level::BELATED_PROBLEMS {
                    self.trailing.doubt_keeps(&belated);
                }
                draft.into_iter().for_each(|draft| self.record = draft);
                self.write_record(rows, &cut)?;
                self.place.done = loaded;
                self.place.done.rulings = number;
                self.place.outcomes.push(Arc::new(Outcome { number, corrections, overdue, belated }));
                self.show_all();
                self.export(results);
                self.make_understudy(results);
            }
            let Some(item) = self.rulings.pop_front_if(|_| self.cutting.is_none()) else { return Ok(()) };
            match &*item {
                Item::Ruling(decision) if !decision.rebase => self.begin(decision)?,
                // Only a checkpoint from after a rebase gets past it.
                _ => self.rulings.clear(),
            }
        }
    }

    fn write_record(&mut self, rows: Vec<Row>, cut: &Cut) -> Result<(), Failure> {
        let times_us = self.recorded_us..self.trailing.bound();
        self.recorded_us = times_us.end;
        if let Some(terms) = cut.terms {
            let (layout, library) = (self.trailing.layout(), &mut self.library);
            let writers = self.record.write(rows, layout, times_us, terms, library)?;
            self.stirred.iter_mut().for_each(|all| all.extend(writers.iter().map(|writer| writer.get())));
            self.library.follow(&self.record);
        }
        Ok(())
    }

    fn begin(&mut self, decision: &Decision) -> Result<(), Failure> {
        if self.point_watcher.is_some() && Point::Settled.is_made_by(decision) {
            self.due_point = Some(Point::counts_problems(decision));
            self.show_readers();
        }
        decision.cut.as_ref().inspect(|cut| self.trailing.set_watching(cut.terms.is_some()));
        let ruling = Ruling::decode(&decision.ruling)?;
        self.trailing.note(&ruling);
        self.interim.note(&ruling);
        self.place.judged.join(&decision.deps);
        if Point::Interim.is_made_by(decision) {
            let base = Base { trailing: &self.trailing, place: &self.place, record: &self.record };
            self.interim.add_point(base, decision.number);
        }
        self.place.outcomes.retain(|outcome| outcome.number > decision.released);
        match decision.cut.clone() {
            None => self.place.done.rulings = decision.number,
            Some(cut) => {
                self.interim.outdate();
                // Only an overdue edit makes it keep much more than the retention.
                let usual = cut.retention.filter(|_| cut.level >= loft_wire::Level::PACKED_FILES);
                let record_bytes: u64 = self.record.volume_sizes().sum();
                self.library.unpacked_bytes = usual.map_or(u64::MAX, |it| {
                    it.total_bytes.saturating_add(it.total_bytes / 4 + 2 * it.volume_bytes + record_bytes)
                });
                self.trailing.set_removal_order(cut.order);
                self.trailing.set_texts_cheap(cut.level < loft_wire::Level::COSTLY_TEXTS);
                self.trailing.set_printing(if cut.is_whole() { Printing::Whole } else { Printing::Short });
                if !cut.is_whole() {
                    self.trailing.record_as_at_level_6();
                }
                self.trailing.set_ruling(decision.number);
                self.trailing.set_rows_as_in_0_6_0(cut.level < loft_wire::Level::ROWS_IN_TURN);
                if cut.level < loft_wire::Level::PLAIN_UNDOS {
                    self.trailing.settle_as_at_level_7();
                }
                let (loaded, last, queues) = Default::default();
                let cutting = self.cutting.insert(Cutting {
                    end_us: cut.bound_us.max(self.trailing.bound() + 1),
                    cut,
                    number: decision.number,
                    loaded,
                    last,
                    is_scouting: true,
                    scouted: ByTime::default(),
                    queues,
                    time_us: 0,
                    step_edits: 0,
                    draft: None,
                });
                cutting.read(&self.place, true);
            }
        }
        Ok(())
    }

    fn need(&self) -> Option<Need> {
        let Cutting { queues, loaded, last, is_scouting, .. } = self.cutting.as_ref()?;
        let (&starved, _) = queues.iter().find(|(_, queue)| queue.head().is_none())?;
        let with_room = queues.iter().filter(|(_, queue)| queue.size_bytes() <= self.window_bytes / 4);
        let upto = with_room.map(|(&stream, _)| Position { stream, seq: last.get(stream) }).collect();
        Some(Need {
            starved: Source::Stream(starved),
            after: loaded.clone(),
            upto,
            is_scouting: *is_scouting,
        })
    }
}

impl Cutting {
    /// Begins a reading.
    fn read(&mut self, Place { done, judged, .. }: &Place, is_scouting: bool) {
        self.is_scouting = is_scouting;
        [self.loaded, self.last] = if is_scouting {
            self.cut.stragglers.within(done, judged)
        } else {
            [done.clone(), judged.clone()]
        };
        let queue = |at: Position| (at.stream, Queue::after(self.loaded.get(at.stream)));
        self.queues = self.last.ahead_of(&self.loaded).map(queue).collect();
    }

    /// Settles up to a time, and files what that has replaced if there is much.
    fn step(
        &mut self,
        bound_us: u64,
        trailing: &mut Trailing,
        record: &Record,
        library: &mut Shelved,
    ) -> Result<(), Failure> {
        // The last step must have a bound of its own, and bounds only rise.
        let bound_us = bound_us.min(self.cut.bound_us.saturating_sub(1));
        // An edit that the last cut has passed may be in a batch that has yet to be taken in.
        let awaited_us = self.cut.awaited_us.unwrap_or(u64::MAX).min(bound_us + 1);
        trailing.set_awaited((self.cut.level >= loft_wire::Level::HURRIED_CUTS).then_some(awaited_us));
        trailing.step(bound_us, self.cut.retention, library)?;
        self.step_edits = 0;
        if let Some(terms) = self.cut.terms.filter(|_| self.cut.is_whole())
            && let Some(rows) = trailing.take_replaced(FILING_BYTES)
        {
            let draft = self.draft.get_or_insert_with(|| record.clone());
            draft.write_steps(&rows, self.end_us, terms, library)?;
            library.drafted = draft.volumes().cloned().collect();
        }
        Ok(())
    }

    /// Takes in batches, earliest first, for as long as it is known which is the earliest.
    fn take_in(
        &mut self,
        trailing: &mut Trailing,
        record: &Record,
        library: &mut Shelved,
        folder: &Handle,
    ) -> Result<(), Failure> {
        // An empty queue sorts first, and stops the merge.
        let time_of = |queue: &Queue| queue.head().map(|(time_us, _)| time_us);
        while let Some((&stream, queue)) = self.queues.iter().min_by_key(|(_, queue)| time_of(queue))
            && let Some((time_us, edits)) = queue.head()
        {
            if self.step_edits >= self.cut.step_edits && time_us > self.time_us {
                self.step(self.time_us.saturating_sub(self.cut.grace_us), trailing, record, library)?;
            }
            // All that a straggler follows is in an earlier batch than this, or is an earlier straggler.
            while !self.is_scouting
                && let Some((own_us, edit)) =
                    self.scouted.read_if(folder, |own_us| straggles(own_us, time_us))?
            {
                if self.step_edits >= self.cut.step_edits {
                    let bound_us = own_us.saturating_sub(1).min(time_us.saturating_sub(self.cut.grace_us));
                    self.step(bound_us, trailing, record, library)?;
                }
                trailing.add(Edit::decode(&edit)?);
                self.step_edits += 1;
            }
            let queue = self.queues.get_mut(&stream).expect("it was just found");
            let is_scouted = self.cut.stragglers.has(Position { stream, seq: queue.head_seq() });
            for _ in 0..edits {
                let edit = queue.next_edit()?;
                match (is_scouted.then(|| straggling_us(edit, time_us)).flatten(), self.is_scouting) {
                    (Some(_), true) => self.scouted.add(Bytes::copy_from_slice(edit)),
                    (None, false) => trailing.add(Edit::decode(edit)?),
                    _ => {}
                }
            }
            queue.next_batch()?;
            if queue.head().is_none() && self.loaded.get(stream) == self.last.get(stream) {
                self.queues.remove(&stream);
            }
            if !self.is_scouting {
                self.time_us = time_us;
                self.step_edits += edits as u64;
            }
        }
        Ok(())
    }
}
