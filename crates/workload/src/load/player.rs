//! One client of a script: a full copy with its own connection, on its own thread.
//!
//! It takes a time once for all that one solve produced, and sends its notes in batches.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::BufWriter;
use std::time::Duration;

use anyhow::{Context, Result};
use loft_client::{Applied, Client, Event, heavy};
use loft_formats::{FormatError, ObjectWriter, edit_json, event, hex};
use loft_layout::{Layout, Reason, Request, Subject, Verdict, Writer, WrittenBy};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::note::{Clock, Final, Note, Notes};
use super::reader::{Line, Op};
use crate::report::samples::Class;

/// An edit that changes this many attributes is a ripple.
const RIPPLE_ATTRIBUTES: usize = 10_000;
/// One with this many ops is large, even if it is no ripple.
const LARGE_OPS: usize = 1_000;
/// Each note has its own time, so this only decides how often the tracker wakes.
const NOTES_INTERVAL: Duration = Duration::from_millis(100);

pub(super) enum Command {
    /// A line that is due now.
    Play(Line),
    /// Go online and sync, then answer.
    Sync(oneshot::Sender<()>),
    /// Note the final state, write the layout to this file if there is one, and end.
    Finish(Option<File>),
}

/// A player's place in the run.
pub(super) struct Seat {
    pub number: u32,
    pub copy: usize,
    pub clock: Clock,
    pub tracker: mpsc::Sender<Notes>,
    pub keeps_history: bool,
}

pub(super) struct Player {
    client: Client,
    seat: Seat,
    notes: Vec<Note>,
    is_online: bool,
    /// When it last came online. Edits due before then waited for that, and have no `saved_ms` or `verdict_ms`.
    online_since_us: u64,
    has_reloaded: bool,
    /// When each unsaved edit was due.
    unsaved: VecDeque<u64>,
    /// The same for each that awaits verdicts, by its writer and time, with how many.
    unjudged: BTreeMap<(Writer, u64), (u64, usize)>,
    sync: Option<(u64, oneshot::Sender<()>)>,
}

impl Player {
    pub fn new(client: Client, seat: Seat, opened: Note) -> Player {
        let at_us = seat.clock.now_us();
        let loaded = Note::Loaded { held: held(client.layout()), at_us };
        let mut player = Player {
            client,
            seat,
            notes: vec![opened, loaded, Note::Online { at_us }],
            is_online: true,
            online_since_us: 0,
            has_reloaded: false,
            unsaved: VecDeque::new(),
            unjudged: BTreeMap::new(),
            sync: None,
        };
        player.log(|| event::plain("open", None));
        player
    }

    pub async fn run(mut self, mut commands: mpsc::Receiver<Command>) -> Result<()> {
        self.send_notes().await?;
        let mut notes_timer = std::pin::pin!(tokio::time::sleep(NOTES_INTERVAL));
        loop {
            tokio::select! {
                biased;
                () = &mut notes_timer, if !self.notes.is_empty() => {
                    self.send_notes().await?;
                    notes_timer.as_mut().reset(Instant::now() + NOTES_INTERVAL);
                }
                command = commands.recv() => match command {
                    Some(Command::Play(line)) => {
                        self.play(line).await?;
                        if !commands.is_empty() && !self.client.may_wait_for_turn() {
                            self.give_copy_a_turn().await?;
                        }
                    }
                    Some(Command::Sync(answer)) => {
                        self.set_online(true, self.seat.clock.now_us()).await?;
                        self.sync = Some((self.client.request_sync(), answer));
                    }
                    Some(Command::Finish(export)) => return self.finish(export).await,
                    None => return Ok(()),
                },
                event = self.client.next() => self.observe_all(event?)?,
            }
        }
    }

    /// Has the copy send and merge amid lines that are all due, as `loft client` does.
    async fn give_copy_a_turn(&mut self) -> Result<()> {
        tokio::task::yield_now().await;
        tokio::select! {
            biased;
            event = self.client.next() => self.observe_all(event?),
            () = std::future::ready(()) => Ok(()),
        }
    }

    /// Takes an event, and all that have happened with it.
    fn observe_all(&mut self, first: Event) -> Result<()> {
        let at_us = self.seat.clock.now_us();
        self.observe(first, at_us)?;
        while let Some(event) = self.client.try_next() {
            self.observe(event, at_us)?;
        }
        Ok(())
    }

    async fn send_notes(&mut self) -> Result<()> {
        let next = Vec::with_capacity(self.notes.len().min(4_096));
        let notes = Notes { copy: self.seat.copy, notes: std::mem::replace(&mut self.notes, next) };
        self.seat.tracker.send(notes).await.ok().context("the tracker has stopped")
    }

    fn log(&mut self, line: impl FnOnce() -> ObjectWriter) {
        if self.seat.keeps_history {
            let line = line().field("client", &self.seat.number).field("t_us", &self.seat.clock.now_us());
            self.notes.push(Note::History(line.finish()));
        }
    }

    async fn play(&mut self, Line { number, at_us, op, .. }: Line) -> Result<()> {
        match op {
            Op::Join => Ok(()),
            Op::Offline => self.set_online(false, at_us).await,
            Op::Online => self.set_online(true, at_us).await,
            Op::Edit(edit) => self.edit(number, at_us, edit),
        }
    }

    async fn set_online(&mut self, online: bool, at_us: u64) -> Result<()> {
        if std::mem::replace(&mut self.is_online, online) == online {
            return Ok(());
        }
        self.online_since_us = at_us;
        self.log(|| event::plain(if online { "online" } else { "offline" }, None));
        self.notes.push(if online { Note::Online { at_us } } else { Note::Offline });
        self.client.set_online(online);
        // At once, so that the tracker waits for this copy before it is done with any later edit.
        self.send_notes().await
    }

    fn edit(&mut self, line: usize, due_us: u64, request: Result<Request, FormatError>) -> Result<()> {
        let request = match request {
            Ok(request) => request,
            Err(error) => {
                self.notes.push(Note::Refused { reason: Reason::Malformed.as_str() });
                self.log(|| event::malformed(&error, None).field("line", &line));
                return Ok(());
            }
        };
        match self.client.edit_as_shown(&request) {
            Err(refusal) => {
                self.notes.push(Note::Refused { reason: refusal.reason.as_str() });
                self.log(|| event::refused(&refusal, None).field("line", &line));
            }
            Ok(applied) => {
                let (at_us, edit) = (self.seat.clock.now_us(), (applied.writer.get(), applied.seq));
                let class = match (applied.changed, applied.ops) {
                    (RIPPLE_ATTRIBUTES.., _) => Class::Ripple,
                    (_, LARGE_OPS..) => Class::Large,
                    _ => Class::Ordinary,
                };
                self.notes.push(Note::Authored { edit, due_us, at_us, class });
                self.unsaved.push_back(due_us);
                if applied.definitions > 0 {
                    self.unjudged.insert((applied.writer, applied.time_us), (due_us, applied.definitions));
                }
                self.log(|| {
                    let line = edit_event("edit", &applied).field("line", &line);
                    line.field("changed", &applied.changed).raw("edit", &edit_json(&request))
                });
            }
        }
        Ok(())
    }

    fn observe(&mut self, event: Event, at_us: u64) -> Result<()> {
        let since_us = self.online_since_us;
        let unless_it_waited = |due_us: u64| (due_us >= since_us).then_some(due_us.min(at_us));
        match event {
            Event::Applied { writer, seq } => {
                self.notes.push(Note::Applied { edit: (writer.get(), seq), at_us })
            }
            Event::Saved { writer, seq, .. } => {
                let due_us = self.unsaved.pop_front().and_then(unless_it_waited);
                self.notes.push(Note::Saved { edit: (writer.get(), seq), due_us, at_us });
                self.log(|| event::plain("saved", None).field("writer", &writer.get()).field("seq", &seq));
            }
            Event::Verdict { verdict, own: true } => {
                let due_us = self.take_unjudged(&verdict).and_then(unless_it_waited);
                self.notes.push(Note::Verdict { accepted: verdict.rejection.is_none(), due_us, at_us });
                let (writer, time) = (verdict.id.writer().get(), verdict.id.time());
                self.log(|| event::verdict(&verdict).field("writer", &writer).field("time", &time));
            }
            Event::Patched => {
                self.notes.push(Note::Loaded { held: held(self.client.layout()), at_us });
                self.log(|| event::plain("patched", None));
            }
            Event::Reloaded => {
                self.notes.push(Note::Loaded { held: held(self.client.layout()), at_us });
                let is_first = !std::mem::replace(&mut self.has_reloaded, true);
                self.notes.push(Note::Reloaded { at_us, is_first });
                self.log(|| event::plain("reloaded", None));
            }
            Event::Disconnected { server, cause, .. } if self.is_online => {
                let node = self.client.node(server).name.clone();
                self.log(|| event::plain("disconnected", None).field("node", &node).field("cause", &cause));
                self.notes.push(Note::Disconnected { cause, at_us });
            }
            Event::Checked { matched: false } => self.notes.push(Note::Mismatch),
            Event::Synced { id } => {
                if let Some((_, answer)) = self.sync.take_if(|(wanted, _)| *wanted <= id) {
                    // The run may have stopped waiting for it.
                    answer.send(()).ok();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// When the edit was due that a verdict is for. Checks are not counted.
    fn take_unjudged(&mut self, verdict: &Verdict) -> Option<u64> {
        let edit = (verdict.id.writer(), verdict.id.time());
        let (due_us, left) = self.unjudged.get_mut(&edit).filter(|_| verdict.subject != Subject::Check)?;
        *left -= 1;
        if *left > 0 { Some(*due_us) } else { self.unjudged.remove(&edit).map(|it| it.0) }
    }

    async fn finish(mut self, export: Option<File>) -> Result<()> {
        self.client.set_online(false);
        let (unsaved, is_synced) = (self.client.unsaved() as u64, self.sync.is_none());
        let client = &mut self.client;
        let (last, exported) = heavy(move || {
            let layout = client.layout();
            let (digest, violated) = (layout.digest(), layout.violated() as u64);
            let exported = export.map(|file| loft_formats::write_layout(layout, BufWriter::new(file)));
            (Final { digest, violated, unsaved, is_synced, held: held(layout) }, exported)
        })
        .await;
        self.log(|| {
            let line =
                event::plain("final", None).field("digest", &hex(&last.digest)).field("synced", &is_synced);
            line.field("violated", &last.violated).field("unsaved", &unsaved).field("last_seqs", &last.held)
        });
        self.notes.push(Note::Finished(last.into()));
        self.send_notes().await?;
        exported.transpose().map(drop).context("cannot write the export")
    }
}

/// Each writer's last edit in a layout.
fn held(layout: &Layout) -> BTreeMap<u64, u64> {
    layout.idle_writers(u64::MAX).into_iter().map(|(writer, seq)| (writer.get(), seq)).collect()
}

fn edit_event(name: &str, applied: &Applied) -> ObjectWriter {
    let line = event::plain(name, None).field("writer", &applied.writer.get()).field("seq", &applied.seq);
    line.field("time", &applied.time_us).field("encoded", &hex(&applied.edit))
}
