//! The work that takes time, in lanes that may each run on a thread of their own.
//!
//! A lane does its jobs in order, and gives one [`Done`] for each, or for several. Lanes share nothing
//! but the data folder.

mod archive;
mod files;
mod inboxes;
mod interim;
mod judge;
mod library;
mod live;
mod log;
mod lookups;
mod pack;
mod rebuild;
mod scrub;
mod trailing;
mod unsolved;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Base, Layout, Writer};
use loft_record::{Forecast, Record};
use loft_settlement::{Trailing, Understudy};
use loft_wire::{Page, Reading, Vector};

pub(crate) use self::archive::{Archive, ArchiveTask, Read};
pub(crate) use self::files::FileTask;
pub(crate) use self::inboxes::{InboxTask, Pager};
pub use self::interim::Interim;
pub(crate) use self::interim::{Asker, InterimTask, Keeper, PAST_WINDOWS, STRIDES_IN_A_STEP, Standing};
pub(crate) use self::judge::{Case, Cloned, Judge, JudgeTask, Judgement};
pub(crate) use self::library::{Blobs, Past};
pub use self::library::{Stacks, is_volume};
pub(crate) use self::live::{Live, LiveTask};
pub(crate) use self::log::{Condition, Log, LogTask, Synced};
pub(crate) use self::lookups::Lookups;
pub(crate) use self::pack::{PackTask, Packer};
pub(crate) use self::rebuild::RebuildTask;
pub(crate) use self::scrub::{Candidate, DAMAGE_BLOB, Finding, ScrubTask, Scrubber};
pub(crate) use self::trailing::{Loan, Need, Progress, Settler, TrailingTask};
use crate::arbiter::Tag;
use crate::copies::Vetted;
use crate::fetch::{Goods, Purpose, Reader, Ticket};
use crate::files::{Cabinet, FileKind, Lacks};
use crate::ledger::Ledger;
use crate::stored::{Checkpoint, Place};
use crate::{CopyId, Forecaster, PeerMessage};

/// A queue of jobs, and the worker that does them. `lane as usize` is its index among the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Appends to the log and fsyncs it. Acknowledgements wait for this lane alone.
    Log,
    /// Reads and trims the log, writes checkpoints, and checks large edits.
    Archive,
    /// Keeps the live layout: snapshots, checkpoints, patches and digests.
    Live,
    /// Keeps the trailing copy.
    Trailing,
    /// Keeps the arbiter's own layout, and makes rulings. Verdicts wait for this lane and the log's alone.
    Judge,
    /// Reads inboxes from the record.
    Inbox,
    /// Works the live layout out again from the disk, before each checkpoint. Nothing but that checkpoint waits for it.
    /// It also packs the log that settlement holds up.
    Scrub,
    /// Packs and unpacks large messages between servers. It never waits for the disk.
    Pack,
    /// Looks at, reads and writes the driver's [files](Cabinet).
    Files,
}

impl Lane {
    /// Every lane, in the order of the workers.
    pub const ALL: [Lane; 9] = [
        Lane::Log,
        Lane::Archive,
        Lane::Live,
        Lane::Trailing,
        Lane::Judge,
        Lane::Inbox,
        Lane::Scrub,
        Lane::Pack,
        Lane::Files,
    ];

    /// A name for its thread.
    pub fn name(self) -> &'static str {
        ["log", "archive", "live", "trailing", "judge", "inbox", "scrub", "pack", "files"][self as usize]
    }
}

#[derive(Debug)]
pub(crate) enum Task {
    Log(LogTask),
    Archive(ArchiveTask),
    Live(LiveTask),
    Trailing(TrailingTask),
    Judge(JudgeTask),
    Scrub(ScrubTask),
    Inbox(InboxTask),
    Pack(PackTask),
    Files(FileTask),
}

/// Something for a [`Worker`] to do.
#[derive(Debug)]
pub struct Job {
    task: Task,
    /// What it adds to the server's backlog.
    size_bytes: usize,
}

impl Job {
    /// It counts for no more than `most_bytes`.
    pub(crate) fn new(task: Task, most_bytes: usize) -> Self {
        let size_bytes = match &task {
            Task::Log(task) => task.size_bytes(),
            Task::Archive(task) => task.size_bytes(),
            Task::Live(task) => task.size_bytes(),
            Task::Trailing(_) | Task::Inbox(_) | Task::Scrub(_) | Task::Pack(_) | Task::Files(_) => 0,
            Task::Judge(task) => task.size_bytes(),
        };
        Self { task, size_bytes: size_bytes.min(most_bytes) }
    }

    /// Whether it writes a checkpoint. The items that were visible until then are not shown again after a restart.
    pub fn is_checkpoint(&self) -> bool {
        matches!(self.task, Task::Archive(ArchiveTask::Save(..)))
    }

    /// Whether nothing waits for it but later jobs, so that a driver may let a few gather.
    pub fn can_wait(&self) -> bool {
        matches!(self.task, Task::Live(LiveTask::Apply(_)))
    }

    /// Whether it makes a snapshot of the live layout for copies.
    pub fn is_snapshot(&self) -> bool {
        matches!(self.task, Task::Live(LiveTask::Snapshot { .. }))
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn lane(&self) -> Lane {
        match self.task {
            Task::Log(_) => Lane::Log,
            Task::Archive(_) => Lane::Archive,
            Task::Live(_) => Lane::Live,
            Task::Trailing(_) => Lane::Trailing,
            Task::Judge(_) => Lane::Judge,
            Task::Scrub(_) => Lane::Scrub,
            Task::Inbox(_) => Lane::Inbox,
            Task::Pack(_) => Lane::Pack,
            Task::Files(_) => Lane::Files,
        }
    }
}

/// What a [`Worker`] has done, for [`Server::handle_done`](crate::Server::handle_done).
#[derive(Debug)]
pub struct Done {
    pub(crate) results: Vec<Finished>,
    pub(crate) size_bytes: usize,
}

#[derive(Debug)]
pub(crate) enum Finished {
    Failed(String),
    Synced(Synced),
    Supplied(Reader, Goods),
    Packed {
        to: usize,
        transfer: u64,
        packed: Bytes,
    },
    /// With no message if it was garbled.
    Unpacked {
        from: usize,
        transfer: u64,
        message: Option<PeerMessage>,
    },
    Looked {
        kind: FileKind,
        visible: Vector,
        lacks: io::Result<Lacks>,
    },
    Stored {
        kind: FileKind,
        peer: usize,
        name: String,
        file: Bytes,
        outcome: io::Result<()>,
    },
    Vetted(CopyId, Result<Vec<Vetted>, String>),
    LiveSaved {
        vector: Vector,
        ledger: Box<Ledger>,
    },
    /// With nothing if that file has gone.
    DepositsRead(String, Option<Vec<u8>>),
    DepositsStored(String),
    TrailingSaved {
        done: Vector,
    },
    Blobs(Blobs),
    Room(crate::shelf::Space),
    /// With its size as written, and as it is stored.
    PackedSegment {
        segment: u64,
        sizes: [u64; 2],
    },
    VolumeCopied,
    Recorded,
    Snapshot {
        vector: Vector,
        mended_upto: u64,
        frames: Vec<Bytes>,
    },
    Checkpoint(Candidate),
    /// It may be written.
    Scrubbed {
        checkpoint: Arc<Checkpoint>,
        finding: Finding,
    },
    Base {
        peer: usize,
        ticket: Ticket,
        vector: Vector,
        base: Base,
    },
    Digest {
        id: u64,
        digest: [u8; 32],
    },
    Cloned {
        seating: (Tag, u64),
        layout: Cloned,
    },
    Judged {
        tag: Tag,
        judgement: Judgement,
    },
    Understudy {
        purpose: Purpose,
        place: Place,
        understudy: Box<Understudy>,
        forked: Vec<(Writer, u64)>,
    },
    Compared {
        differed: bool,
    },
    Progress(Box<Progress>),
    Interim {
        standing: Standing,
        is_answer: bool,
    },
    InterimResumed,
    Exported(Arc<Loan>),
    Page {
        copy: CopyId,
        ticket: u64,
        page: Page,
    },
    Outdated {
        copy: CopyId,
        reading: Reading,
    },
}

/// Why a worker cannot go on. The server stops.
pub(crate) type Failure = Box<dyn std::error::Error>;

pub(crate) enum Machine {
    Log(Box<Log>),
    Archive(Archive),
    Live(Box<Live>),
    Trailing(Box<Settler>),
    Judge(Judge),
    Scrub(Scrubber),
    Inbox(Pager),
    Pack(Packer),
    Files(Option<Box<dyn Cabinet>>),
}

/// Does the jobs of one [`Lane`].
pub struct Worker {
    /// Gone after a failure.
    machine: Option<Machine>,
}

impl Worker {
    pub(crate) fn new(machine: Machine) -> Self {
        Self { machine: Some(machine) }
    }

    pub(crate) fn of_cabinet(cabinet: Box<dyn Cabinet>) -> Self {
        Self::new(Machine::Files(Some(cabinet)))
    }

    /// Does the jobs, blocking. Give it all that are queued: the log lane covers them with one fsync.
    ///
    /// # Panics
    /// If a job is for another lane.
    pub fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let Some(machine) = &mut self.machine else { return Vec::new() };
        let mut done = Done { results: Vec::new(), size_bytes: jobs.iter().map(Job::size_bytes).sum() };
        if let Err(cause) = machine.run(jobs, &mut done.results) {
            done.results.push(Finished::Failed(cause.to_string()));
            self.machine = None;
        }
        vec![done]
    }

    /// Stops it, and with it the server, for a failure in the driver's own files.
    pub fn fail(&mut self, cause: String) -> Vec<Done> {
        self.machine = None;
        vec![Done { results: vec![Finished::Failed(cause)], size_bytes: 0 }]
    }

    /// The live layout or the trailing copy's, if this worker keeps one.
    pub fn layout(&mut self) -> Option<&Layout> {
        match self.machine.as_mut()? {
            Machine::Live(live) => live.build().ok().map(|()| &*live.solved()),
            Machine::Trailing(settler) => settler.build().ok().map(|()| settler.layout()),
            _ => None,
        }
    }

    /// The live layout, solved, if this worker keeps it. The caller must leave its state as it is.
    pub fn live_layout(&mut self) -> Option<&mut Layout> {
        match self.machine.as_mut()? {
            Machine::Live(live) => live.build().ok().map(|()| live.solved()),
            _ => None,
        }
    }

    /// The record as of the last cut, and where its volumes are read, if this worker keeps the trailing copy.
    pub fn record(&self) -> Option<(&Record, Stacks)> {
        let Some(Machine::Trailing(settler)) = &self.machine else { return None };
        Some(settler.record())
    }

    /// Shows `watcher` the trailing copy, the rulings and batches that it has taken in, and the record, as soon as that is between
    /// cuts and settled up to `time_us`. All servers that are asked before then show the same one. The watcher is
    /// dropped if this is another lane, or if many later ones are waiting.
    pub fn when_settled(
        &mut self,
        time_us: u64,
        watcher: impl FnOnce(&Layout, &Vector, &Record) + Send + 'static,
    ) {
        self.between_cuts(time_us, |trailing, place, record| watcher(trailing.layout(), &place.done, record));
    }

    /// The same for a `reader` of the layout's values, which also waits until that is not [torn](Trailing::is_torn).
    pub fn when_readable(&mut self, reader: impl FnOnce(&Layout, &Vector, &Record) + Send + 'static) {
        if let Some(settler) = self.built_settler() {
            settler.when_readable(Box::new(|trailing, place, record| {
                reader(trailing.layout(), &place.done, record)
            }));
        }
    }

    /// Likewise shows `watcher` the trailing copy's bound, and a way to begin a forecast from there.
    pub fn offer_forecast(&mut self, watcher: impl FnOnce(u64, &dyn Fn() -> Forecaster) + Send + 'static) {
        self.between_cuts(0, |trailing, place, record| {
            watcher(trailing.bound(), &|| Forecaster::new(Forecast::new(trailing, record), place))
        });
    }

    /// Likewise gives `watcher` a forecast of the whole record.
    pub fn forecast_record(&mut self, watcher: impl FnOnce(Forecaster) + Send + 'static) {
        self.between_cuts(0, |trailing, place, record| {
            watcher(Forecaster::new(Forecast::of_whole_record(trailing, record), place))
        });
    }

    fn between_cuts(
        &mut self,
        time_us: u64,
        watcher: impl FnOnce(&Trailing, &Place, &Record) + Send + 'static,
    ) {
        if let Some(settler) = self.built_settler() {
            settler.when_settled(time_us, Box::new(watcher));
        }
    }

    fn built_settler(&mut self) -> Option<&mut Settler> {
        let Some(Machine::Trailing(settler)) = &mut self.machine else { return None };
        settler.build().ok().map(|()| &mut **settler)
    }

    /// Whenever the trailing copy comes to a [point](crate::Point::Settled), shows `watcher` the copy before that ruling, and the
    /// ruling's number. While the copy is [torn](Trailing::is_torn), a later ruling stands in for that. Every server that works
    /// through it shows the same. Last comes whether the point [counts problems](crate::Point::counts_problems).
    pub fn watch_points(&mut self, watcher: impl FnMut(&Layout, u64, bool) + Send + 'static) {
        if let Some(Machine::Trailing(settler)) = &mut self.machine {
            settler.point_watcher = Some(Box::new(watcher));
        }
    }

    /// Likewise shows `watcher` the [interims](crate::Point::Interim) at the points of that kind, or at least the last.
    pub fn watch_interims(&mut self, watcher: impl FnMut(Interim) + Send + 'static) {
        if let Some(Machine::Trailing(settler)) = &mut self.machine {
            settler.interim.point_watcher = Some(Box::new(watcher));
        }
    }
}

impl Machine {
    fn run(&mut self, jobs: Vec<Job>, results: &mut Vec<Finished>) -> Result<(), Failure> {
        let is_behind = match self {
            // Its jobs are left to gather.
            Machine::Live(_) => jobs.iter().map(Job::size_bytes).sum::<usize>() > live::USUAL_GATHERING_BYTES,
            _ => jobs.len() > 1,
        };
        for job in jobs {
            match (&mut *self, job.task) {
                (Machine::Log(log), Task::Log(task)) => log.append(task)?,
                (Machine::Archive(archive), Task::Archive(task)) => archive.run(task, results)?,
                (Machine::Live(live), Task::Live(task)) => results.extend(live.run(task, is_behind)?),
                (Machine::Trailing(settler), Task::Trailing(task)) => {
                    settler.build().and_then(|()| settler.run(task, results))?
                }
                (Machine::Judge(judge), Task::Judge(task)) => results.extend(judge.run(task, is_behind)?),
                (Machine::Inbox(pager), Task::Inbox(task)) => results.push(pager.run(task)?),
                (Machine::Scrub(scrubber), Task::Scrub(task)) => results.extend(scrubber.run(task)?),
                (Machine::Pack(packer), Task::Pack(task)) => results.push(packer.run(task)?),
                (Machine::Files(cabinet), Task::Files(task)) => results.extend(task.run(cabinet.as_mut())),
                _ => panic!("a job was given to another lane's worker"),
            }
        }
        if let Machine::Log(log) = self {
            results.extend(log.sync()?.map(Finished::Synced));
        }
        Ok(())
    }
}
