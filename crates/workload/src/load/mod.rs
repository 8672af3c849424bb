//! Plays a script against a cluster, every client a full copy with its own connection.
//!
//! One thread parses the script a little ahead, and another hands each line to its player when it is due, whatever
//! became of the lines before: the load is open loop. Players only send notes, to a tracker on a third thread.

mod arrivals;
mod cast;
mod meeting;
mod note;
mod player;
mod reader;
mod tracker;
mod usage;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use loft_client::{Client, ClusterFile};
use tokio::sync::{mpsc, oneshot};

use crate::report::{Memory, Part, Report, Share};
use cast::Cast;
use meeting::Meeting;
use note::Clock;
use reader::Reader;
use tracker::Tracker;

const PARSED_AHEAD_LINES: usize = 8192;
const MAX_QUEUED_NOTES: usize = 1 << 12;

/// What to play, and what to keep of it.
#[derive(Clone, Debug)]
pub struct Options {
    /// The script. `-` is standard input.
    pub script: PathBuf,
    /// The clients to play.
    pub share: Share,
    /// Where to write what each client sent and got back.
    pub history: Option<PathBuf>,
    /// Where to write one final copy.
    pub export: Option<PathBuf>,
    /// Where to write the result, for merging.
    pub result: Option<PathBuf>,
    /// The longest wait for a final sync, or for the other parts.
    pub timeout: Duration,
    /// The time between a copy's background digest checks, if not the usual.
    pub check_interval: Option<Duration>,
    /// The earliest start, by part 0's clock.
    pub not_before: Option<SystemTime>,
    /// Whether the final sync waits for standard input to close.
    pub holds: bool,
}

/// Plays a script, with progress on standard error. It starts its own runtime, so call it from outside one.
pub fn play(cluster: &ClusterFile, options: &Options) -> Result<Report> {
    let (reader, from_start) = Reader::open(&options.script, options.share)?;
    let (history, export, result) =
        (create(&options.history)?, create(&options.export)?, create(&options.result)?);
    // Each copy has two connections, and its thread a few descriptors more.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let (clock, (notes, inbox)) = (Clock::default(), mpsc::channel(MAX_QUEUED_NOTES));
    let tracker = Tracker::new(options.share, clock.clone(), history);
    let tracker = thread::Builder::new().name("tracker".into()).spawn(|| tracker.run(inbox))?;
    let mut cast = runtime.block_on(async { Cast::new(cluster, options, clock.clone(), notes) });

    eprintln!("opening {} copies", from_start.len());
    let meeting = (options.share.count > 1).then(|| runtime.block_on(Meeting::open(cluster, options.share)));
    let (mut meeting, empty_mb) = (meeting.transpose()?, usage::memory_mb());
    let (finished, is_finished) = oneshot::channel();
    runtime.block_on(cast.open(&from_start))?;
    let start_mb = usage::memory_mb();
    let wait = options.not_before.and_then(|time| time.duration_since(SystemTime::now()).ok());
    let earliest = Instant::now() + wait.unwrap_or_default();
    let (run, start) = match &mut meeting {
        Some(meeting) => {
            eprintln!("waiting for the other parts");
            runtime.block_on(meeting.agree_on_start(earliest, options.timeout))?
        }
        None => (0, earliest + Duration::from_millis(100)),
    };
    let meeting = meeting.map(|meeting| runtime.spawn(meeting.finish_after(is_finished, options.timeout)));

    clock.start_at(start);
    eprintln!("playing");
    let script_hash = pace(reader, start, &mut cast)?;
    let per_copy = start_mb.saturating_sub(empty_mb) / from_start.len().max(1) as u64;
    let memory = Memory { per_copy, start: start_mb, end: usage::memory_mb(), peak: usage::peak_memory_mb() };

    if options.holds {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).context("cannot read standard input")?;
    }

    let has_met = runtime.block_on(async {
        // After the first sync every edit is saved, so after the second every copy has them all.
        eprintln!("syncing");
        let is_saved = cast.sync().await;
        finished.send(()).ok();
        let has_met = match meeting {
            Some(meeting) => meeting.await??,
            None => true,
        };
        if is_saved {
            cast.sync().await;
        }
        cast.finish(export).await.map(|()| has_met)
    })?;

    // The tracker ends with its last sender.
    drop(cast);
    let (part, history_written) = tracker.join().map_err(|_| anyhow!("the tracker failed"))?;
    let mut part = Part { run, sites: cluster.sites().len() as u32, script_hash, memory, ..part };
    if !has_met {
        eprintln!("the other parts did not finish in {:?}", options.timeout);
        part.counts.unsynced = part.counts.clients;
    }
    result.map(|mut file| file.write_all(&part.encode())).transpose().context("cannot write the result")?;
    history_written?;
    Ok(Report::of(&part))
}

/// Output files are created first, so that a wrong path does not cost a run.
fn create(path: &Option<PathBuf>) -> Result<Option<File>> {
    let create =
        |path: &PathBuf| File::create(path).with_context(|| format!("cannot create {}", path.display()));
    path.as_ref().map(create).transpose()
}

/// Hands out each line when it is due, and returns the script's hash at its end. This sleeps on a thread, since
/// tokio's timers would add up to a millisecond to every latency.
fn pace(mut reader: Reader, start: Instant, cast: &mut Cast) -> Result<[u8; 32]> {
    let (parsed, lines) = std::sync::mpsc::sync_channel(PARSED_AHEAD_LINES);
    let parser = thread::Builder::new().name("parser".into()).spawn(move || -> Result<Reader> {
        while let Some(line) = reader.next_line()?
            && parsed.send(line).is_ok()
        {}
        Ok(reader)
    })?;
    let wait_until =
        |at_us| thread::sleep((start + Duration::from_micros(at_us)).duration_since(Instant::now()));
    for line in lines {
        wait_until(line.at_us);
        cast.play(line)?;
    }
    let reader = parser.join().map_err(|_| anyhow!("the script's parser failed"))??;
    wait_until(reader.last_at_us);
    Ok(reader.hash.finalize().into())
}

/// Keeps a copy up to date for a while, passing over its events.
pub(crate) async fn run_for(client: &mut Client, duration: Duration) -> Result<()> {
    let run = async {
        loop {
            client.next().await?;
        }
    };
    tokio::time::timeout(duration, run).await.unwrap_or(Ok(()))
}
