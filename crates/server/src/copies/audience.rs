//! The copies of one node, and the feed that they are sent. Servers and relays both run this.
//!
//! The feed is encoded once and given to every live session at once, so nothing is kept for a slow copy: its
//! driver closes it, and it comes back to resume or to load a snapshot. Whatever speaks of "the feed so far"
//! (`CaughtUp`, `Saved`, `Synced`, `Mark`) is sent straight after the feed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use loft_wire::{ErrorKind, FeedItem, Hello, Position, ToCopy, ToServer, Vector};

use super::feed::Feed;
use super::host::{Host, News};
use super::intake::{Vetted, vet};
use super::pace::Pace;
use super::session::{Session, Stage, message_bytes};
use crate::{CopyId, Entry};

/// A relay spaces the feed out as much as this many copies. A server that has relays has a great deal else to do.
const RELAY_PACE: u64 = 3;
/// Copies cost a solve for each send, and a solve costs less for each edit the more it covers. So past this many
/// edits a second, their sends are further apart in proportion.
const EASY_EDITS_PER_S: u64 = 7_500;
/// That stops at this interval, which is under a heartbeat's.
const MAX_BUSY_INTERVAL_US: u64 = 20_000;

struct Snapshot {
    vector: Vector,
    frames: Vec<Bytes>,
    made_us: u64,
}

/// Every session of one node.
#[derive(Default)]
pub struct Audience {
    sessions: BTreeMap<CopyId, Session>,
    feed: Feed,
    /// When the feed may next be sent.
    next_feed_us: u64,
    /// The edits that have been sent on lately, and those that are still to be.
    pace: Pace,
    unsent_edits: usize,
    snapshot: Option<Snapshot>,
    is_making_snapshot: bool,
    is_snapshot_stale: bool,
}

impl Audience {
    pub(crate) fn new(feed: Feed) -> Self {
        Self { feed, ..Self::default() }
    }

    /// How many sessions there are, relays included.
    pub fn count(&self) -> usize {
        self.sessions.len()
    }

    /// Whether a connection is still served.
    pub fn has(&self, copy: CopyId) -> bool {
        self.sessions.contains_key(&copy)
    }

    /// Whether a connection has caught up.
    pub fn is_live(&self, copy: CopyId) -> bool {
        self.sessions.get(&copy).is_some_and(Session::is_live)
    }

    /// Whether any has.
    pub fn has_live(&self) -> bool {
        self.sessions.values().any(Session::is_live)
    }

    /// The sessions that could move to another node without an edit having to be sent again.
    pub fn at_rest(&self, host: &impl Host) -> impl Iterator<Item = CopyId> {
        self.sessions.iter().filter(|(_, session)| session.is_at_rest(host)).map(|(&copy, _)| copy)
    }

    /// The memory that the recent feed takes.
    pub fn feed_bytes(&self) -> usize {
        self.feed.size_bytes()
    }

    /// When to [`poll`](Self::poll) if nothing else happens.
    pub fn deadline_us(&self) -> Option<u64> {
        self.feed.has_unsent().then_some(self.next_feed_us)
    }

    /// Takes the first message of a copy.
    pub fn hello(&mut self, host: &mut impl Host, copy: CopyId, hello: Hello) {
        self.admit(host, copy, Session::new(host, copy, hello, false));
    }

    pub(super) fn relay_hello(&mut self, host: &mut impl Host, relay: CopyId, hello: Hello) {
        self.admit(host, relay, Session::new(host, relay, hello, true));
    }

    fn admit(&mut self, host: &mut impl Host, copy: CopyId, session: Session) {
        let max_copies = host.limits().max_copies;
        if self.sessions.len() >= max_copies && !session.is_relay {
            let message = format!("the server has its limit of {max_copies} copies");
            return host.refuse(copy, ErrorKind::Unavailable, message);
        }
        self.sessions.insert(copy, session);
    }

    /// Forgets a connection that has closed.
    pub fn forget(&mut self, copy: CopyId) {
        self.sessions.remove(&copy);
    }

    /// Tells a copy why, and closes its connection.
    pub fn close(&mut self, host: &mut impl Host, copy: CopyId, kind: ErrorKind, message: String) {
        self.forget(copy);
        host.refuse(copy, kind, message);
    }

    /// Sends every copy away to another node.
    pub fn close_all(&mut self, host: &mut impl Host, problem: &str) {
        for copy in std::mem::take(&mut self.sessions).into_keys() {
            host.refuse(copy, ErrorKind::Unavailable, problem.into());
        }
    }

    /// Takes a later message. One for a connection that has been closed is ignored.
    pub fn handle(&mut self, host: &mut impl Host, copy: CopyId, message: ToServer) {
        let Some(session) = self.sessions.get_mut(&copy) else { return };
        let (size_bytes, limits) = (message_bytes(&message), host.limits());
        if matches!(session.stage, Stage::Waiting { .. }) {
            return self.close(host, copy, ErrorKind::Protocol, "a message came before the welcome".into());
        }
        if host.is_behind() || session.held_up_bytes > limits.backlog_bytes {
            let problem = "the server is behind with saving edits";
            return self.close(host, copy, ErrorKind::Unavailable, problem.into());
        }
        match (&mut session.held_up, message) {
            (Some(held_up), message) => {
                session.held_up_bytes += size_bytes;
                held_up.push_back(message);
            }
            (None, ToServer::Edits(edits)) if size_bytes > limits.inline_bytes => {
                session.held_up = Some(VecDeque::new());
                host.vet_later(copy, edits);
            }
            (None, ToServer::Edits(edits)) => self.vetted(host, copy, vet(edits)),
            (None, ToServer::Sync { id }) => host.ask_sync(copy, id),
            (None, ToServer::Relay(_)) => {
                self.close(host, copy, ErrorKind::Protocol, "only a relay may send that".into())
            }
        }
    }

    /// Takes a message's edits once they have been checked.
    pub fn vetted(&mut self, host: &mut impl Host, copy: CopyId, edits: Result<Vec<Vetted>, String>) {
        let Some(session) = self.sessions.get_mut(&copy) else { return };
        if let Err(breach) = edits.and_then(|edits| session.take(host, edits)) {
            return self.close(host, copy, ErrorKind::Protocol, breach);
        }
        session.held_up_bytes = 0;
        for message in session.held_up.take().into_iter().flatten() {
            self.handle(host, copy, message);
        }
    }

    /// Takes an item that has become visible. It says whether it is a ruling that retires writers.
    pub fn show(&mut self, item: FeedItem, retires: bool) {
        if let FeedItem::Batch { edits, .. } = &item {
            self.unsent_edits += edits.len();
        }
        self.feed.push(item, retires);
    }

    /// Tells the authors of a batch that has become visible. An author takes its edit in the feed as saved, so it is
    /// told only if the feed must wait.
    pub fn acknowledge(&mut self, host: &mut impl Host, at: Position, edits: &[Entry]) {
        let is_held = host.now_us() < self.next_feed_us;
        for session in self.sessions.values_mut().filter(|it| !it.is_relay) {
            if session.is_loading() || session.is_live() && is_held {
                session.acknowledge(host, at, edits);
            }
        }
    }

    /// Has authors told of their edits that are visible without having passed through the feed.
    pub fn acknowledge_unfed(&mut self, is_concerned: impl Fn(u64) -> bool) {
        self.sessions.values_mut().for_each(|session| session.owe(&is_concerned));
    }

    /// Starts the feed again from what is visible, after that has leapt ahead.
    pub fn restart_feed(&mut self, host: &impl Host) {
        self.feed = Feed::starting_at(host.visible().clone());
        self.snapshot = None;
        let live = self.sessions.values_mut().filter(|it| it.is_live());
        live.for_each(|session| session.stage = Stage::Loading);
    }

    /// Takes the frames that bring an empty copy to `vector` (in full), which is visible.
    pub fn snapshot_made(&mut self, host: &impl Host, vector: Vector, frames: Vec<Bytes>) {
        self.is_making_snapshot = false;
        self.snapshot = Some(Snapshot { vector, frames, made_us: host.now_us() });
    }

    /// Notes that the snapshot which was asked for will not come. Another is asked for if a copy still needs it.
    pub fn snapshot_failed(&mut self, host: &mut impl Host) {
        self.is_making_snapshot = false;
        self.send_feed(host);
        self.feed.shrink(host.limits().feed_bytes);
    }

    /// Keeps the last snapshot, and one that is being made, from later copies.
    pub fn outdate_snapshot(&mut self) {
        (self.snapshot, self.is_snapshot_stale) = (None, true);
    }

    /// Sends the feed if it is due, and answers hellos.
    pub fn poll(&mut self, host: &mut impl Host) {
        if host.now_us() >= self.next_feed_us || self.sessions.values().any(|session| session.is_due(host)) {
            self.send_feed(host);
        }
        let mut needs_snapshot = false;
        for session in self.sessions.values_mut() {
            if session.is_due(host) {
                if session.is_live() {
                    session.pay(host);
                } else if let Some(have) = session.welcome(host)
                    && let Some(feed) = self.feed.since(&have)
                {
                    session.catch_up(host, &[], &feed);
                }
            }
            needs_snapshot |= session.is_loading() && !session.is_relay;
        }
        if needs_snapshot && !self.is_making_snapshot {
            self.send_snapshots(host);
        }
        // A snapshot is no use without the feed since it was begun.
        if !self.is_making_snapshot {
            self.feed.shrink(host.limits().feed_bytes);
        }
    }

    /// Drops a snapshot that has grown old.
    pub fn expire(&mut self, host: &impl Host) {
        let is_old = |made_us| host.now_us().saturating_sub(made_us) > host.limits().reuse_us;
        self.snapshot.take_if(|it| self.is_snapshot_stale || is_old(it.made_us));
    }

    /// Sends heartbeats where they are due. Call it every tick.
    pub fn keep_alive(&mut self, host: &mut impl Host, cut_off: bool) {
        let heartbeat = ToCopy::Heartbeat { time_us: host.time_us(), cut_off };
        self.sessions.values_mut().for_each(|session| session.keep_alive(host, &heartbeat));
    }

    /// Tells a live copy that what is visible answers its `Sync`.
    pub fn synced(&mut self, host: &mut impl Host, copy: CopyId, id: u64) {
        self.send_feed(host);
        self.sessions.entry(copy).and_modify(|session| session.send(host, &ToCopy::Synced { id }));
    }

    /// Tells every live copy that a digest will follow for what is visible.
    pub fn mark(&mut self, host: &mut impl Host, id: u64, slice: Option<u32>) {
        self.send_feed(host);
        self.send_live(host, &loft_wire::encode(&ToCopy::Mark { id, slice }));
    }

    /// Sends every live copy the digest at a mark.
    pub fn digest(&mut self, host: &mut impl Host, id: u64, digest: [u8; 32]) {
        self.send_live(host, &loft_wire::encode(&ToCopy::Digest { id, digest }));
    }

    /// Whether the feed cannot bring this relay up to date.
    pub(super) fn is_loading(&self, relay: CopyId) -> bool {
        self.sessions.get(&relay).is_some_and(Session::is_loading)
    }

    /// Sends a relay the frames of a tally of what is visible. It serves a relay as a snapshot does a copy.
    pub(super) fn send_tally(&mut self, host: &mut impl Host, relay: CopyId, tally: &[Bytes]) {
        self.send_feed(host);
        if let Some(session) = self.sessions.get_mut(&relay)
            && let Some(feed) = self.feed.since(host.visible())
        {
            session.catch_up(host, tally, &feed);
        }
    }

    fn send_feed(&mut self, host: &mut impl Host) {
        if self.feed.has_unsent() {
            let frames = self.feed.take_unsent(self.has_live());
            self.send_live(host, &frames);
            self.pace.count(host.now_us(), std::mem::take(&mut self.unsent_edits));
            self.next_feed_us = host.now_us() + self.feed_interval_us(host);
            host.note(News::Fed);
        }
    }

    fn feed_interval_us(&self, host: &impl Host) -> u64 {
        let (limits, live) = (host.limits(), || self.sessions.values().filter(|it| it.is_live()));
        let relays = live().filter(|it| it.is_relay).count() as u64;
        let copies = live().count() as u64 - relays;
        let calm_us =
            limits.feed_interval_us.min((copies + relays * RELAY_PACE) * limits.feed_interval_per_copy_us);
        if relays > 0 {
            // Their copies would wait twice.
            return calm_us;
        }
        let busy_us = calm_us * self.pace.edits_per_s(host.now_us()) / EASY_EDITS_PER_S;
        busy_us.min(MAX_BUSY_INTERVAL_US).max(calm_us)
    }

    fn send_live(&mut self, host: &mut impl Host, frames: &[Bytes]) {
        let live = self.sessions.values_mut().filter(|it| it.is_live());
        live.for_each(|session| session.send_frames(host, frames));
    }

    /// Sends the last snapshot and the feed since to every copy that needs one, or has a new one made.
    fn send_snapshots(&mut self, host: &mut impl Host) {
        self.send_feed(host);
        let usable = self.snapshot.as_ref().and_then(|it| Some((it, self.feed.since(&it.vector)?)));
        let Some((snapshot, feed)) = usable else {
            (self.snapshot, self.is_making_snapshot, self.is_snapshot_stale) = (None, true, false);
            return host.ask_snapshot();
        };
        for session in self.sessions.values_mut().filter(|it| it.is_loading() && !it.is_relay) {
            session.catch_up(host, &snapshot.frames, &feed);
        }
    }
}
