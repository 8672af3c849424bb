//! The trailing lane's [interim](crate::interim): a forecast of the batches that the trailing copy has verdicts on.
//!
//! - It never goes past an aim, so what it gives for one has exactly that aim's batches.
//! - It is exact. It keeps only its recent past, so an edit from before that makes it begin again, and it then reads the
//!   [stragglers](crate::stragglers) first.
//! - Nothing waits for it but those who asked.
//! - All that it writes is a **waypoint**, now and then, from which the next run goes on. That is good only for a trailing copy
//!   at the ruling that it is named after, so one of those is saved with it.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use loft_layout::{Edit, Ruling};
use loft_record::{Error, Forecast, Pace, Record};
use loft_settlement::{AnnalsError, Trailing};
use loft_store::Handle;
use loft_wire::{Position, Vector};

use super::{Need, RebuildTask, Stacks};
use crate::Config;
use crate::forks::Merge;
use crate::item::{BySource, Source};
use crate::packed::ByTime;
use crate::spool::Spool;
use crate::stored::{self, Place};
use crate::stragglers::{LATE_US, straggling_us};

/// Further points take the place of the last, since a later one does as well.
const MAX_POINTS: usize = 2;
/// It stays this many grace periods behind the stragglers' limit, so that few edits cost a replay.
const LAG_GRACE_PERIODS: u64 = 4;
/// Its past, and its record's steps, may each take this many windows of memory.
pub(crate) const PAST_WINDOWS: u64 = 8;
/// A waypoint is made after so many steps of a cut. That is about five seconds of work.
const WAYPOINT_STEPS: u64 = 10;
/// The names of its blobs begin so.
pub(super) const PREFIX: &str = loft_store::INTERIM_PREFIX;
/// With no aim, it goes on once it is behind by one part in so many of a cut's step.
pub(crate) const STRIDES_IN_A_STEP: u64 = 16;

/// A forecast that has been cut at its last edit.
pub struct Interim {
    /// What it has come to.
    pub forecast: Forecast,
    /// Its batches, and the rulings that it has the verdicts of.
    pub vector: Vector,
}

pub(crate) struct Asker(pub Box<dyn FnOnce(Interim) + Send>);
pub(crate) type PointWatcher = Box<dyn FnMut(Interim) + Send>;

impl std::fmt::Debug for Asker {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Asker")
    }
}

#[derive(Debug)]
pub(crate) enum InterimTask {
    /// Begins one, and keeps it up until the next cut.
    Stand,
    Ask(Asker),
    /// With whether the disk has room for a waypoint.
    Take(Spool, bool),
    /// No server in reach has what it needs.
    Starve,
}

/// Where the lane's interim stands.
#[derive(Clone, Debug, Default)]
pub(crate) struct Standing {
    pub is_running: bool,
    pub need: Option<Need>,
    /// How many of the batches in hand it has yet to read.
    pub lag_batches: u64,
}

/// The trailing copy, between two cuts.
#[derive(Clone, Copy)]
pub(crate) struct Base<'a> {
    pub trailing: &'a Trailing,
    pub place: &'a Place,
    pub record: &'a Record,
}

struct Aim {
    vector: Vector,
    /// A point has none.
    askers: Vec<Asker>,
}

struct Run {
    forecast: Forecast,
    merge: Merge,
    /// The batches in hand.
    goal: Vector,
    /// The time of the latest edit that it has read in its turn.
    read_us: u64,
    /// What the first reading has come to, until it has ended.
    scouted: Option<Vector>,
    /// The batches that it covers, and those of their stragglers that the forecast has yet to be given.
    scouting_goal: Vector,
    waiting: ByTime,
    /// The edits that it has taken since its last waypoint.
    unmarked_edits: u64,
    /// Whether the trailing copy has begun a cut since.
    is_outdated: bool,
}

#[derive(Default)]
pub(crate) struct Keeper {
    pace: Pace,
    window_bytes: usize,
    stride_batches: u64,
    run: Option<Run>,
    aims: VecDeque<Aim>,
    /// They get an aim once no cut is in hand.
    askers: Vec<Asker>,
    is_wanted: bool,
    must_scout: bool,
    waypoint_edits: u64,
    has_room: bool,
    /// Whether the folder may have a waypoint.
    has_waypoint: bool,
    pub point_watcher: Option<PointWatcher>,
}

impl Keeper {
    pub fn new(config: &Config) -> Self {
        let pace = Pace {
            lag_us: LATE_US + LAG_GRACE_PERIODS * config.grace_us,
            least_cut_us: config.grace_us,
            most_bytes: PAST_WINDOWS * config.window_bytes as u64,
        };
        let stride_batches = config.cut_step_edits.div_ceil(STRIDES_IN_A_STEP);
        let (window_bytes, waypoint_edits) = (config.window_bytes, WAYPOINT_STEPS * config.cut_step_edits);
        Self { pace, window_bytes, stride_batches, waypoint_edits, has_room: true, ..Self::default() }
    }

    /// Goes on from an earlier run's waypoint, if there is one for this trailing copy. Says whether there is.
    pub fn resume(&mut self, Base { trailing, place, record }: Base, folder: &Handle) -> bool {
        let read = |name: &str| folder.read_blob(&format!("{PREFIX}{name}")).ok().flatten();
        self.has_waypoint = true;
        self.run = read(&waypoint_name(place)).and_then(|bytes| {
            let (given, read_us, checkpoint): (Vector, _, Bytes) = stored::decode(&bytes).ok()?;
            let forecast = Forecast::resume(trailing, record, &checkpoint, read)?.at_pace(self.pace);
            Some(Run { read_us, ..Run::new(forecast, given.clone(), given) })
        });
        self.run.is_some()
    }

    /// Writes a waypoint if one is due, and returns the names of its blobs. The trailing copy must be saved next.
    pub fn mark(
        &mut self,
        place: &Place,
        folder: &Handle,
    ) -> Result<Option<BTreeSet<String>>, loft_store::Error> {
        let is_due = |run: &&mut Run| {
            self.has_room && run.unmarked_edits >= self.waypoint_edits && !run.is_outdated && run.is_at_goal()
        };
        let Some(run) = self.run.as_mut().filter(is_due) else { return Ok(None) };
        let held = BTreeSet::from_iter(folder.blobs().into_iter().map(|(name, _)| name));
        let (head, mut names) = (format!("{PREFIX}{}", waypoint_name(place)), BTreeSet::new());
        for (name, contents) in run.forecast.own_volumes() {
            let name = format!("{PREFIX}{name}");
            if !held.contains(&name) {
                folder.write_blob(&name, contents)?;
            }
            names.insert(name);
        }
        let checkpoint = Bytes::from(run.forecast.checkpoint());
        folder.write_blob(&head, &stored::encode(&(run.merge.given(), run.read_us, checkpoint)))?;
        names.insert(head);
        (run.unmarked_edits, self.has_waypoint) = (0, true);
        Ok(Some(names))
    }

    /// The trailing copy has been saved at another ruling than any waypoint is for.
    pub fn want_waypoint(&mut self) {
        self.run
            .iter_mut()
            .filter(|_| self.has_waypoint)
            .for_each(|run| run.unmarked_edits = self.waypoint_edits);
    }

    /// Whether any waypoint should now be removed.
    pub fn drops_waypoint(&mut self) -> bool {
        let is_useless = !self.has_room || self.run.as_ref().is_none_or(|run| run.is_outdated);
        is_useless && std::mem::take(&mut self.has_waypoint)
    }

    pub fn take(&mut self, task: InterimTask) {
        match (task, &mut self.run) {
            (InterimTask::Stand, _) => self.is_wanted = true,
            (InterimTask::Ask(asker), _) => self.askers.push(asker),
            (InterimTask::Take(spool, has_room), Some(run)) => {
                self.has_room = has_room;
                run.take(spool)
            }
            (InterimTask::Starve, Some(run)) if run.is_outdated => self.give_up(),
            _ => {}
        }
    }

    /// Takes each ruling that the trailing copy notes.
    pub fn note(&mut self, ruling: &Ruling) {
        self.run.iter_mut().for_each(|run| run.forecast.note(ruling));
    }

    /// Takes a point that the trailing copy has just noted.
    pub fn add_point(&mut self, base: Base, ruling: u64) {
        if self.aims.iter().filter(|aim| aim.askers.is_empty()).count() >= MAX_POINTS {
            let last = self.aims.iter().rposition(|aim| aim.askers.is_empty());
            self.aims.remove(last.expect("it has been counted"));
        }
        self.add_aim(base, ruling, Vec::new());
    }

    /// The trailing copy is about to begin a cut.
    pub fn outdate(&mut self) {
        self.is_wanted = false;
        self.run.take_if(|_| self.aims.is_empty());
        self.run.iter_mut().for_each(|run| run.is_outdated = true);
    }

    /// Whoever waits must ask again.
    pub fn give_up(&mut self) {
        (self.run, self.is_wanted, self.must_scout) = (None, false, false);
        self.aims.clear();
    }

    /// Goes as far as it can. There is no `base` while a cut is in hand.
    pub fn advance(&mut self, base: Option<Base>, library: &mut Stacks) -> Standing {
        if let Some(base) = base.filter(|_| !self.askers.is_empty()) {
            let askers = std::mem::take(&mut self.askers);
            self.add_aim(base, base.place.done.rulings, askers);
        }
        loop {
            if let Some(base) = base.filter(|_| self.is_wanted) {
                self.begin(base);
            }
            match self.work(base, library) {
                Ok(need) => {
                    let lag_batches =
                        self.run.as_ref().map_or(0, |run| run.goal.lead_over(run.merge.loaded()));
                    return Standing { is_running: self.run.is_some(), need, lag_batches };
                }
                Err(Setback::TooLate) if self.run.take().is_some_and(|run| !run.is_outdated) => {
                    (self.is_wanted, self.must_scout) = (true, true);
                }
                // The server may have yet to fetch a volume.
                Err(_) => self.give_up(),
            }
        }
    }

    fn add_aim(&mut self, base: Base, rulings: u64, askers: Vec<Asker>) {
        let mut vector = base.place.judged.clone();
        vector.join(&base.place.done);
        vector.rulings = rulings;
        self.aims.push_back(Aim { vector, askers });
        self.begin(base);
    }

    fn begin(&mut self, Base { trailing, place, record }: Base) {
        if self.run.is_none() {
            let goal = self.aims.front().map_or(&place.judged, |aim| &aim.vector).batches();
            let done = place.done.batches();
            let forecast = Forecast::of_whole_record(trailing, record).at_pace(self.pace);
            let run = self.run.insert(Run::new(forecast, done.clone(), goal.clone()));
            if std::mem::take(&mut self.must_scout) {
                (run.scouted, run.scouting_goal) = (Some(done), goal);
            }
        }
    }

    fn work(&mut self, base: Option<Base>, library: &mut Stacks) -> Result<Option<Need>, Setback> {
        while let Some(run) = &mut self.run {
            if let Some(need) = run.reach_goal(self.window_bytes, library)? {
                return Ok(Some(need));
            }
            let given = run.merge.given();
            if let Some(aim) = self.aims.pop_front_if(|aim| given.covers(&aim.vector.batches())) {
                let forecast = run.closed(library)?;
                let Aim { vector, mut askers } = aim;
                let last = askers.pop();
                askers.into_iter().for_each(|Asker(reply)| {
                    reply(Interim { forecast: forecast.clone(), vector: vector.clone() })
                });
                match (last, &mut self.point_watcher) {
                    (Some(Asker(reply)), _) => reply(Interim { forecast, vector }),
                    (None, watcher) => watcher.as_mut().map_or((), |it| it(Interim { forecast, vector })),
                }
            } else if let Some(aim) = self.aims.front() {
                run.goal = aim.vector.batches();
            } else if run.is_outdated {
                self.run = None;
            } else if let Some(base) =
                base.filter(|it| it.place.judged.lead_over(given) >= self.stride_batches)
            {
                run.goal = base.place.judged.batches();
            } else {
                break;
            }
        }
        Ok(None)
    }
}

fn waypoint_name(place: &Place) -> String {
    format!("at-{}", place.done.rulings)
}

enum Setback {
    /// An edit is older than the past that the forecast has kept.
    TooLate,
    Failed,
}

impl From<Error> for Setback {
    fn from(_: Error) -> Self {
        Self::Failed
    }
}

impl Run {
    /// The forecast has the batches in `done`.
    fn new(forecast: Forecast, done: Vector, goal: Vector) -> Self {
        Self {
            forecast,
            merge: Merge::from(&Place { done, judged: goal.clone(), ..Place::default() }),
            goal,
            read_us: 0,
            scouted: None,
            scouting_goal: Vector::default(),
            waiting: ByTime::default(),
            unmarked_edits: 0,
            is_outdated: false,
        }
    }

    /// Whether the forecast has exactly the batches that the merge has given.
    fn is_at_goal(&self) -> bool {
        self.merge.is_between_goals() && self.waiting.is_empty()
    }

    fn take(&mut self, spool: Spool) {
        let Some(scouted) = &mut self.scouted else {
            let is_new = |at: Position, batch_us, edit: &Bytes| {
                at.seq > self.scouting_goal.get(at.stream) || straggling_us(edit, batch_us).is_none()
            };
            self.merge.take_only(spool, is_new);
            return;
        };
        for (stream, run) in spool.runs {
            let last = run.last;
            if run.after == scouted.get(stream)
                && last <= self.goal.get(stream)
                && let Ok(batches) = run.into_batches()
            {
                scouted.advance(stream, last);
                for (batch_us, edit) in
                    batches.iter().flat_map(|(us, all)| all.iter().map(move |it| (*us, it)))
                {
                    if straggling_us(edit, batch_us).is_some() {
                        // A slice would keep its whole run in memory.
                        self.waiting.add(Bytes::copy_from_slice(edit));
                    }
                }
            }
        }
    }

    /// Says what it needs, unless it has got there.
    fn reach_goal(&mut self, window_bytes: usize, library: &mut Stacks) -> Result<Option<Need>, Setback> {
        if let Some(after) = &self.scouted
            && let Some(first) = self.goal.ahead_of(after).next()
        {
            let (starved, upto) = (Source::Stream(first.stream), self.goal.beyond(after));
            return Ok(Some(Need { starved, after: after.clone(), upto, is_scouting: true }));
        }
        self.scouted = None;
        while !self.merge.given().covers(&self.goal) {
            match self.merge.next(&self.goal) {
                Ok(RebuildTask::Edits { edits, .. }) => self.add(edits, library)?,
                Ok(_) => {}
                Err(starved) => return Ok(Some(self.merge.need(starved, &self.goal, window_bytes))),
            }
        }
        Ok(None)
    }

    fn add(&mut self, edits: Vec<Bytes>, library: &mut Stacks) -> Result<(), Setback> {
        self.unmarked_edits += edits.len() as u64;
        for bytes in &edits {
            let edit = decode(bytes)?;
            if self.forecast.has_forgotten(edit.time) {
                return Err(Setback::TooLate);
            }
            self.read_us = self.read_us.max(edit.time);
            self.forecast.add(edit, true);
        }
        let bound_us = self.forecast.bound_behind(self.read_us);
        while let Some((_, edit)) = self.waiting.pop_if(|time_us| time_us <= bound_us) {
            self.forecast.add(decode(&edit)?, true);
        }
        Ok(self.forecast.advance_behind(self.read_us, library)?)
    }

    fn closed(&self, library: &mut Stacks) -> Result<Forecast, Setback> {
        let (mut forecast, mut waiting) = (self.forecast.clone(), self.waiting.clone());
        while let Some((_, edit)) = waiting.pop_if(|_| true) {
            forecast.add(decode(&edit)?, true);
        }
        Ok(forecast.close(library).map(|()| forecast)?)
    }
}

fn decode(edit: &[u8]) -> Result<Edit, Error> {
    Ok(Edit::decode(edit).map_err(AnnalsError::Decode)?)
}
