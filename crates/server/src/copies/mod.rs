//! Serving copies.
//!
//! The feed is encoded once and given to every live session at once, so the server keeps nothing for a
//! slow copy: its driver closes it, and it comes back to resume or to load a snapshot. Whatever speaks of
//! "the feed so far" (`CaughtUp`, `Saved`, `Synced`, `Mark`) is sent straight after the feed.

mod digests;
mod feed;
mod intake;
mod session;
mod spread;
mod sync;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use loft_wire::{ErrorKind, FeedItem, Hello, Position, ToCopy, ToServer, Vector};

use self::digests::Digests;
pub(crate) use self::feed::{Feed, feed_item_bytes};
use self::intake::Intake;
pub(crate) use self::intake::{Vetted, vet};
use self::session::{Session, Stage, message_bytes};
use self::spread::Spread;
use crate::context::Context;
use crate::item::Item;
use crate::workers::{ArchiveTask, LiveTask};
use crate::{Action, CopyId};

/// A batch this large may hold thousands of definitions.
const LARGE_BATCH_BYTES: usize = 256 << 10;

struct Snapshot {
    vector: Vector,
    frames: Vec<Bytes>,
    made_us: u64,
}

#[derive(Default)]
pub(crate) struct Copies {
    sessions: BTreeMap<CopyId, Session>,
    intake: Intake,
    feed: Feed,
    /// When the feed may next be sent.
    next_feed_us: u64,
    snapshot: Option<Snapshot>,
    is_making_snapshot: bool,
    /// A large batch that awaits its verdicts. A copy that is fed them keeps one for each definition, so a
    /// snapshot from before them is not kept for later copies.
    unjudged: Option<Position>,
    is_snapshot_stale: bool,
    digests: Digests,
    spread: Spread,
}

/// Tells a copy why, and closes its connection.
pub(crate) fn refuse(cx: &mut Context, copy: CopyId, kind: ErrorKind, message: String) {
    let frames = loft_wire::encode(&ToCopy::Error { kind, message });
    cx.actions.extend(frames.into_iter().map(|frame| Action::ToCopy { copy, frame }));
    cx.actions.push(Action::Close(copy));
}

impl Copies {
    pub fn new(feed: Feed) -> Self {
        Self { feed, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn feed_bytes(&self) -> usize {
        self.feed.size_bytes()
    }

    pub fn deadline_us(&self) -> Option<u64> {
        self.intake.deadline_us().into_iter().chain(self.feed.has_unsent().then_some(self.next_feed_us)).min()
    }

    pub fn hello(&mut self, cx: &mut Context, copy: CopyId, hello: Hello) {
        if self.sessions.len() >= cx.config.max_copies {
            let message = format!("the server has its limit of {} copies", cx.config.max_copies);
            return refuse(cx, copy, ErrorKind::Unavailable, message);
        }
        self.sessions.insert(copy, Session::new(cx, copy, hello));
    }

    pub fn forget(&mut self, copy: CopyId) {
        self.sessions.remove(&copy);
    }

    pub fn close_all(&mut self, cx: &mut Context, problem: &str) {
        for copy in std::mem::take(&mut self.sessions).into_keys() {
            refuse(cx, copy, ErrorKind::Unavailable, problem.into());
        }
    }

    pub fn handle(&mut self, cx: &mut Context, time_us: u64, copy: CopyId, message: ToServer) {
        let Some(session) = self.sessions.get_mut(&copy) else { return };
        let size_bytes = message_bytes(&message);
        if matches!(session.stage, Stage::Waiting { .. }) {
            return self.close(cx, copy, ErrorKind::Protocol, "a message came before the welcome".into());
        }
        if cx.is_backlogged()
            || cx.replica.pending_bytes().max(session.held_up_bytes) > cx.config.backlog_bytes
        {
            return self.close(
                cx,
                copy,
                ErrorKind::Unavailable,
                "the server is behind with saving edits".into(),
            );
        }
        match (&mut session.held_up, message) {
            (Some(held_up), message) => {
                session.held_up_bytes += size_bytes;
                held_up.push_back(message);
            }
            (None, ToServer::Edits(edits)) if size_bytes > cx.config.inline_bytes => {
                session.held_up = Some(VecDeque::new());
                cx.work(ArchiveTask::Vet(copy, edits));
            }
            (None, ToServer::Edits(edits)) => self.vetted(cx, time_us, copy, vet(edits)),
            (None, ToServer::Sync { id }) => {
                self.intake.close(cx);
                session.ask_sync(cx, id);
            }
        }
    }

    pub fn vetted(
        &mut self,
        cx: &mut Context,
        time_us: u64,
        copy: CopyId,
        edits: Result<Vec<Vetted>, String>,
    ) {
        let Some(session) = self.sessions.get_mut(&copy) else { return };
        if let Err(breach) = edits.and_then(|edits| session.take(cx, &mut self.intake, time_us, edits)) {
            return self.close(cx, copy, ErrorKind::Protocol, breach);
        }
        session.held_up_bytes = 0;
        for message in session.held_up.take().into_iter().flatten() {
            self.handle(cx, time_us, copy, message);
        }
    }

    pub fn poll_intake(&mut self, cx: &mut Context) {
        self.intake.poll(cx);
    }

    /// Takes an item that has become visible, and the form that copies are given it in.
    pub fn show(&mut self, cx: &mut Context, item: &Item, shown: FeedItem) {
        self.feed.push(item, shown);
        match item {
            Item::Batch(batch) if batch.settles && item.size_bytes() > LARGE_BATCH_BYTES => {
                self.unjudged = Some(Position { stream: batch.stream, seq: batch.seq });
            }
            Item::Ruling(ruling)
                if self.unjudged.take_if(|at| ruling.deps.get(at.stream) >= at.seq).is_some() =>
            {
                (self.snapshot, self.is_snapshot_stale) = (None, true);
            }
            _ => {}
        }
        // An author takes its edit in the feed as saved, so it needs telling only if the feed must wait.
        if let Item::Batch(batch) = item
            && batch.stream == cx.stream
        {
            let is_held = cx.now_us() < self.next_feed_us;
            let waiting = self.sessions.values_mut().filter(|it| it.is_loading() || it.is_live() && is_held);
            waiting.for_each(|session| session.acknowledge(cx, batch));
        }
    }

    /// Starts the feed again from what is visible, after that has leapt ahead.
    pub fn restart_feed(&mut self, cx: &Context) {
        self.intake.merged(self.feed.end());
        self.feed = Feed::starting_at(cx.replica.visible().clone());
        self.snapshot = None;
        self.sessions
            .values_mut()
            .filter(|it| it.is_live())
            .for_each(|session| session.stage = Stage::Loading);
    }

    pub fn snapshot_made(&mut self, cx: &Context, vector: Vector, frames: Vec<Bytes>) {
        self.is_making_snapshot = false;
        self.snapshot = Some(Snapshot { vector, frames, made_us: cx.now_us() });
    }

    pub fn digest_made(&mut self, cx: &mut Context, id: u64, digest: [u8; 32]) {
        self.digests.made();
        self.send_live(cx, &loft_wire::encode(&ToCopy::Digest { id, digest }));
    }

    pub fn poll(&mut self, cx: &mut Context, time_us: u64) {
        if cx.now_us() >= self.next_feed_us || self.sessions.values().any(|session| session.is_due(cx)) {
            self.send_feed(cx);
        }
        for session in self.sessions.values_mut() {
            if !session.is_due(cx) {
                continue;
            }
            if session.is_live() {
                session.pay(cx);
            } else if let Some(have) = session.welcome(cx, time_us)
                && let Some(feed) = self.feed.since(&have)
            {
                session.catch_up(cx, &[], &feed);
                self.intake.reveal();
                self.digests.changed(cx);
            }
        }
        if !self.is_making_snapshot && self.sessions.values().any(Session::is_loading) {
            self.send_snapshots(cx);
        }
        // A snapshot is no use without the feed since it was begun.
        if !self.is_making_snapshot {
            self.feed.shrink(cx.config.feed_bytes);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, time_us: u64, cut_off: bool) {
        self.snapshot.take_if(|it| self.is_snapshot_stale || cx.since(it.made_us) > cx.config.reuse_us);
        let finished = |(&copy, session): (&CopyId, &mut Session)| Some((copy, session.finished_sync(cx)?));
        for (copy, id) in self.sessions.iter_mut().filter_map(finished).collect::<Vec<_>>() {
            self.send_feed(cx);
            self.sessions.entry(copy).and_modify(|session| session.send(cx, &ToCopy::Synced { id }));
        }
        if self.sessions.values().any(Session::is_live)
            && let Some(id) = self.digests.next_mark(cx, time_us)
        {
            self.send_feed(cx);
            self.send_live(cx, &loft_wire::encode(&ToCopy::Mark { id }));
            cx.work(LiveTask::Digest { id });
        }
        if self.spread.should_shed(cx, self.sessions.len())
            && let Some((&copy, _)) = self.sessions.iter().find(|(_, session)| session.is_at_rest(cx))
        {
            self.close(
                cx,
                copy,
                ErrorKind::Unavailable,
                "another server of this site has fewer copies".into(),
            );
        }
        let heartbeat = ToCopy::Heartbeat { time_us, cut_off };
        self.sessions.values_mut().for_each(|session| session.keep_alive(cx, &heartbeat));
    }

    fn send_feed(&mut self, cx: &mut Context) {
        if self.feed.has_unsent() {
            let live = self.sessions.values().filter(|it| it.is_live()).count() as u64;
            let frames = self.feed.take_unsent(live > 0);
            self.send_live(cx, &frames);
            self.next_feed_us =
                cx.now_us() + cx.config.feed_interval_us.min(live * cx.config.feed_interval_per_copy_us);
            self.digests.changed(cx);
        }
    }

    fn send_live(&mut self, cx: &mut Context, frames: &[Bytes]) {
        self.sessions
            .values_mut()
            .filter(|it| it.is_live())
            .for_each(|session| session.send_frames(cx, frames));
    }

    /// Sends the last snapshot and the feed since to every copy that needs one, or has a new one made.
    fn send_snapshots(&mut self, cx: &mut Context) {
        self.send_feed(cx);
        let visible = cx.replica.visible();
        let usable = self.snapshot.as_ref().and_then(|it| Some((it, self.feed.since(&it.vector)?)));
        let Some((snapshot, feed)) = usable else {
            (self.snapshot, self.is_making_snapshot, self.is_snapshot_stale) = (None, true, false);
            let compact = cx.replica.ledger().compact(visible);
            return cx.work(LiveTask::Snapshot { vector: visible.clone(), compact });
        };
        for session in self.sessions.values_mut().filter(|it| it.is_loading()) {
            session.catch_up(cx, &snapshot.frames, &feed);
        }
        self.intake.reveal();
        self.digests.changed(cx);
    }

    fn close(&mut self, cx: &mut Context, copy: CopyId, kind: ErrorKind, message: String) {
        self.forget(copy);
        refuse(cx, copy, kind, message);
    }
}
