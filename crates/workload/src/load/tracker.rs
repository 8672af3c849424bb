//! The one thread that turns the players' notes into a [`Part`], the history file and progress lines.
//!
//! Every time in a note was taken by the player, so a slow tracker changes no figure.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::Receiver;

use super::arrivals::Arrivals;
use super::note::{Clock, EditId, Note, Notes};
use super::usage;
use crate::report::part::{Saved, WINDOW_US};
use crate::report::samples::{Origin, Sample};
use crate::report::{Part, Share};

const SWEEP_US: u64 = 200_000;
const MAX_CAUSES: usize = 16;
/// A little less than the hour after which servers retire an idle writer.
const RETIREMENT_US: u64 = 3_500_000_000;

pub(super) struct Tracker {
    part: Part,
    arrivals: Arrivals,
    /// For each own writer, its last acknowledged edit, and when its last edit was made.
    saved: FxHashMap<u64, u64>,
    active_us: FxHashMap<u64, u64>,
    history: Option<BufWriter<File>>,
    history_error: io::Result<()>,
    clock: Clock,
    swept_us: u64,
    cpu_us: Option<u64>,
}

impl Tracker {
    pub fn new(share: Share, clock: Clock, history: Option<File>) -> Tracker {
        Tracker {
            part: Part::new(share),
            arrivals: Arrivals::default(),
            saved: FxHashMap::default(),
            active_us: FxHashMap::default(),
            history: history.map(|file| BufWriter::with_capacity(1 << 20, file)),
            history_error: Ok(()),
            clock,
            swept_us: 0,
            cpu_us: None,
        }
    }

    /// Runs until every player has ended. The part is whole even if the history could not be written.
    pub fn run(mut self, mut notes: Receiver<Notes>) -> (Part, Result<()>) {
        while let Some(Notes { copy, notes }) = notes.blocking_recv() {
            notes.into_iter().for_each(|note| self.take(copy, note));
            let now_us = self.clock.now_us();
            if now_us >= self.swept_us + SWEEP_US {
                self.sweep(now_us);
            }
        }
        let Tracker { mut part, arrivals, saved, active_us, history, history_error, clock, .. } = self;
        let end_us = clock.now_us();
        arrivals.take_rest(end_us, |edit, sample| record(&mut part, edit, sample));
        for (writer, seq) in saved {
            let may_be_retired = active_us.get(&writer).is_some_and(|at_us| at_us + RETIREMENT_US <= end_us);
            part.saved_seqs.insert(writer, Saved { seq, may_be_retired });
        }
        let written = history_error.and(history.map_or(Ok(()), |mut history| history.flush()));
        (part, written.context("cannot write the history"))
    }

    fn take(&mut self, copy: usize, note: Note) {
        let Tracker { part, arrivals, saved, .. } = self;
        match note {
            Note::Applied { edit, at_us } => {
                part.counts.gaps += u64::from(!arrivals.reached(copy, edit, at_us));
            }
            Note::Loaded { held, at_us } => arrivals.loaded(copy, &held, at_us),
            Note::Authored { edit, due_us, at_us, class } => {
                part.counts.edits += 1;
                part.local.record(at_us.saturating_sub(due_us));
                self.active_us.insert(edit.0, at_us);
                arrivals.authored(copy, edit, Origin { due_us, issued_us: at_us, class });
            }
            Note::Refused { reason } => {
                part.counts.edits += 1;
                part.counts.refused += 1;
                tally(&mut part.refusals, reason.into());
            }
            Note::Saved { edit, due_us, at_us } => {
                saved.insert(edit.0, edit.1);
                if let Some(due_us) = due_us {
                    part.saved.record(at_us - due_us);
                    let longest_us = &mut part.window(due_us).saved_max_us;
                    *longest_us = (at_us - due_us).max(*longest_us);
                }
            }
            Note::Verdict { accepted, due_us, at_us } => {
                part.counts.rejected += u64::from(!accepted);
                if let Some(due_us) = due_us {
                    part.verdict.record(at_us - due_us);
                    let longest_us = &mut part.window(due_us).verdict_max_us;
                    *longest_us = (at_us - due_us).max(*longest_us);
                }
            }
            Note::Opened { took_us, joined: true } => part.join.record(took_us),
            Note::Opened { took_us, joined: false } => part.open.record(took_us),
            Note::Online { at_us } => arrivals.came_online(copy, at_us),
            Note::Offline => arrivals.went_offline(copy, |writer| saved.get(&writer).copied().unwrap_or(0)),
            Note::Reloaded { at_us, is_first } => {
                part.counts.dropped += u64::from(is_first);
                part.counts.reloads += 1;
                part.window(at_us).reloads += 1;
            }
            Note::Disconnected { cause, at_us } => {
                part.counts.disconnects += 1;
                part.window(at_us).disconnects += 1;
                tally(&mut part.causes, cause);
            }
            Note::Mismatch => part.counts.mismatches += 1,
            Note::History(line) => {
                if let (Some(history), Ok(())) = (&mut self.history, &self.history_error) {
                    self.history_error = writeln!(history, "{line}");
                }
            }
            Note::Finished(last) => {
                if part.counts.clients == 0 {
                    part.held_seqs.clone_from(&last.held);
                }
                part.intersect_held(&last.held, |_| true);
                part.counts.clients += 1;
                part.counts.unsaved += last.unsaved;
                part.counts.unsynced += u64::from(!last.is_synced);
                part.digests.insert(last.digest);
                part.violated = part.violated.max(last.violated);
            }
        }
    }

    fn sweep(&mut self, now_us: u64) {
        let part = &mut self.part;
        self.arrivals.take_arrived(|edit, sample| record(part, edit, sample));
        let (before_us, cpu_us) = (std::mem::replace(&mut self.swept_us, now_us), usage::cpu_us());
        let window = part.window(before_us);
        window.cpu_us += cpu_us - self.cpu_us.replace(cpu_us).unwrap_or(cpu_us);
        window.memory_mb = usage::memory_mb();
        if now_us / WINDOW_US > before_us / WINDOW_US {
            let (visible, memory_mb) = (window.visible.summary(), window.memory_mb);
            let counts = &part.counts;
            eprintln!(
                "{:>5} s: {} edits, {} refused, {} disconnects, {} reloads; {memory_mb} MB; \
                 visible in the last 10 s: p50 {:.1} ms, p99 {:.1} ms",
                now_us / 1_000_000,
                counts.edits,
                counts.refused,
                counts.disconnects,
                counts.reloads,
                visible.p50,
                visible.p99,
            );
        }
    }
}

fn record(part: &mut Part, (writer, seq): EditId, sample: Sample) {
    if let Some(origin) = sample.origin {
        part.record_visible(origin, sample.last_us);
    }
    part.samples.offer(writer, seq, sample);
}

fn tally(counts: &mut BTreeMap<String, u64>, name: String) {
    let has_room = counts.len() < MAX_CAUSES || counts.contains_key(&name);
    *counts.entry(if has_room { name } else { "other".into() }).or_default() += 1;
}
