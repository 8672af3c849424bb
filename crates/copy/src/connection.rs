//! One connection to a server: what has arrived on it, and by when more must.

use bytes::Bytes;
use loft_layout::Writer;
use loft_wire::{FeedItem, Last, MAX_MESSAGE_BYTES, ToCopy, ToServer, Vector};

use crate::copy::joined;
use crate::state::State;
use crate::wait::{Phase, Wait};
use crate::{Action, Config, Uplink};

/// With no layout to keep current, or a snapshot on its way, leaving a busy server gains nothing.
const LOADING_PATIENCE: u64 = 10;
/// Many copies that open together share the node's link, so the pieces of a snapshot can be seconds apart.
const SNAPSHOT_PATIENCE: u64 = 50;
/// More input than this is heavy work.
const HEAVY_BYTES: usize = 256 << 10;
/// The most feed that is held unapplied, beside a snapshot or patch, which may have any size.
const MAX_HELD_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// Why a connection must end.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub(crate) cause: String,
    pub(crate) permanent: bool,
    /// The server is not at fault, so the next connection is to the same one.
    pub(crate) is_own: bool,
}

impl Failure {
    pub(crate) fn own(cause: &str) -> Self {
        Failure { is_own: true, ..cause.into() }
    }
}

impl<T: std::fmt::Display> From<T> for Failure {
    fn from(cause: T) -> Self {
        Failure { cause: cause.to_string(), permanent: false, is_own: false }
    }
}

pub(crate) type Connection = Uplink<Dialogue>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Dialogue {
    /// The writers that the hello named, each with its last saved edit as far as the server has said.
    pub(crate) writers: Vec<(Writer, Last)>,
    /// Whether it has asked for the sync that [parting](crate::twins) waits for.
    pub(crate) has_asked_to_part: bool,
    /// The name of the held copy that the node has been asked about.
    pub(crate) asked_about: Option<String>,
    /// The stored copy stands for a snapshot, just after the welcome.
    pub(crate) loads_stored: bool,
    /// This copy's digest at a mark, until the server's arrives.
    pub(crate) marked: Option<(u64, [u8; 32])>,
    /// Acted on after the messages that came before it.
    /// Whether the last frame was a probe that has yet to be answered.
    pub(crate) is_probed: bool,
    pub(crate) failure: Option<Failure>,
    /// When it was first heard.
    pub(crate) answered_us: Option<u64>,
    inbox: Vec<ToCopy>,
    inbox_bytes: usize,
    largest_bytes: usize,
    /// Whether the inbox has a snapshot.
    has_snapshot: bool,
    /// Where in the inbox a snapshot starts that has no `CaughtUp` yet. From there on, all is held.
    held_from: Option<usize>,
}

/// What unpacking an item has added to the memory that its frame stood for.
fn unpacked_bytes(item: &FeedItem) -> usize {
    match item {
        FeedItem::Batch { edits, .. } => edits.iter().map(|edit| edit.len().min(u8::MAX.into())).sum(),
        FeedItem::Ruling { .. } | FeedItem::Patch { .. } => 0,
    }
}

impl Dialogue {
    pub(crate) fn new(writers: &[Writer], loads_stored: bool) -> Self {
        let writers = writers.iter().map(|&writer| (writer, Last::default())).collect();
        Self { writers, loads_stored, ..Self::default() }
    }
}

impl Connection {
    /// Whether the hello named this writer. The server takes edits from no other.
    pub(crate) fn names(&self, writer: Writer) -> bool {
        self.own.writers.iter().any(|&(named, _)| named == writer)
    }

    /// Whether a snapshot is on its way.
    pub(crate) fn is_loading(&self) -> bool {
        self.own.held_from.is_some()
    }

    pub(crate) fn sends(&self, message: &ToServer) -> impl Iterator<Item = Action> + use<> {
        let link = self.link;
        loft_wire::encode(message).into_iter().map(move |frame| Action::Send { link, frame })
    }

    /// The node takes edits only once it shows what the other connection has fed or acknowledged.
    pub(crate) fn sends_edits(&self, edits: Vec<Bytes>, needs: &Vector) -> Vec<Action> {
        if edits.is_empty() {
            return Vec::new();
        }
        let after = Some(joined(self.arrears.owed(), needs)).filter(|after| *after != Vector::default());
        after
            .map(ToServer::After)
            .into_iter()
            .chain([ToServer::Edits(edits)])
            .flat_map(|it| self.sends(&it))
            .collect()
    }

    /// Queues what a frame completes. Returns the server's time if the frame tells it.
    pub(crate) fn receive(&mut self, now_us: u64, frame: &[u8]) -> Result<Option<u64>, Failure> {
        self.own.answered_us.get_or_insert(now_us);
        self.own.inbox_bytes += frame.len();
        self.own.largest_bytes = self.own.largest_bytes.max(self.partial_bytes());
        // A patch counts both packed and unpacked.
        if self.own.inbox_bytes.saturating_sub(2 * self.own.largest_bytes) > MAX_HELD_BYTES {
            return Err("the server sent too much without letting the copy catch up".into());
        }
        let Some(mut message) = self.hear(now_us, frame)? else { return Ok(None) };
        if let ToCopy::Packed(packed) = &message {
            // After a snapshot, the copy needs again what it has had from the other connection.
            let had = if self.own.has_snapshot { &Vector::default() } else { self.arrears.owed() };
            let items = self.unpacker.unpack_beyond(packed, had)?;
            self.own.inbox_bytes += items.iter().map(unpacked_bytes).sum::<usize>();
            message = ToCopy::Feed(items);
        }
        let mut server_us = None;
        match &message {
            ToCopy::Error { kind, message } => {
                return Err(Failure { permanent: kind.is_permanent(), ..message.into() });
            }
            ToCopy::Welcome { time_us, .. } => {
                server_us = Some(*time_us);
                self.own.held_from =
                    self.own.held_from.or(self.own.loads_stored.then_some(self.own.inbox.len() + 1));
            }
            ToCopy::Heartbeat { time_us, .. } => server_us = Some(*time_us),
            ToCopy::Snapshot { .. } => {
                (self.own.held_from, self.own.has_snapshot) =
                    (self.own.held_from.or(Some(self.own.inbox.len())), true)
            }
            ToCopy::Probe => {
                self.own.is_probed = true;
                return Ok(None);
            }
            ToCopy::CaughtUp => self.own.held_from = None,
            _ => {}
        }
        let live = self.phase == Phase::Live && self.own.held_from.is_none();
        if !live && !matches!(message, ToCopy::Heartbeat { .. }) {
            self.progress_us = now_us;
        }
        match (self.own.inbox.last_mut(), message) {
            // A copy that is behind then fetches ahead for more edits at a time.
            (Some(ToCopy::Feed(waiting)), ToCopy::Feed(items)) if live => waiting.extend(items),
            (_, message) => self.own.inbox.push(message),
        }
        Ok(server_us)
    }

    /// Moves the messages that can be acted on to `messages`.
    pub(crate) fn take_messages(&mut self, messages: &mut Vec<ToCopy>) {
        messages.extend(self.own.inbox.drain(..self.own.held_from.unwrap_or(self.own.inbox.len())));
        (self.own.held_from, self.own.has_snapshot) =
            (self.own.held_from.map(|_| 0), self.own.held_from.is_some());
        if !messages.is_empty() && self.own.held_from.is_none() {
            self.own.inbox_bytes = 0;
        }
    }

    /// The feed items that wait, up to any snapshot.
    pub(crate) fn queued_feed(&self) -> impl Iterator<Item = &FeedItem> {
        let before = self.own.inbox.iter().take_while(|message| !matches!(message, ToCopy::Snapshot { .. }));
        before.flat_map(|message| if let ToCopy::Feed(items) = message { &items[..] } else { &[] })
    }

    /// Whether the waiting messages could take much longer than a frame to act on.
    pub(crate) fn is_heavy(&self, takes_marks: bool) -> bool {
        let ready = &self.own.inbox[..self.own.held_from.unwrap_or(self.own.inbox.len())];
        ready.iter().any(|message| match message {
            ToCopy::Snapshot { .. } => true,
            ToCopy::Mark { slice: None, .. } => takes_marks,
            ToCopy::Feed(items) => self.own.inbox_bytes > HEAVY_BYTES || items.iter().any(FeedItem::is_patch),
            _ => false,
        })
    }

    /// When to give up on the server, and what it will then have failed to do.
    pub(crate) fn deadline(
        &self,
        config: &Config,
        (patience, slowness): (u64, u64),
        state: &State,
        in_flight_bytes: usize,
    ) -> (u64, &'static str) {
        let loading = !state.is_following() || self.own.held_from.is_some();
        let patience = match (loading, self.phase) {
            (true, Phase::CatchingUp) => SNAPSHOT_PATIENCE.max(patience * LOADING_PATIENCE),
            (true, _) => patience * LOADING_PATIENCE,
            (false, _) => patience,
        };
        let phase = if loading && self.phase == Phase::Live { Phase::CatchingUp } else { self.phase };
        let wait = Wait { phase, ..self.wait(in_flight_bytes, slowness) };
        wait.deadline(config.silence_us, config.stall_us, patience)
    }
}
