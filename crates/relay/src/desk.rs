//! The relay as the [`Host`] of its copies: what it knows, and what it owes its server.

use bytes::Bytes;
use loft_copy::Clock;
use loft_server::serving::{Host, Limits, News, Vetted};
use loft_wire::{Forked, Hello, Reading, Tally, ToServer, Vector, Writers};

use crate::readings::Readings;
use crate::relay::Uplink;
use crate::syncs::Syncs;
use crate::unsaved::Unsaved;
use crate::{Action, Config, CopyId, Link, Purpose, Status};

pub(crate) struct Desk {
    pub config: Config,
    pub now_us: u64,
    pub clock: Clock,
    /// Of all that has been fed.
    pub tally: Tally,
    pub unsaved: Unsaved,
    pub syncs: Syncs,
    pub readings: Readings,
    /// What a server last said of forks.
    pub forked: Forked,
    pub is_unvouched: bool,
    /// The highest that a hello has come with.
    pub level: loft_wire::Level,
    pub wants_snapshot: bool,
    /// Only the counts are kept here.
    pub counts: Status,
    pub actions: Vec<Action>,
    links: u64,
}

impl Desk {
    pub fn new(config: Config, now_us: u64) -> Self {
        Self {
            config,
            now_us,
            clock: Clock::default(),
            tally: Tally::default(),
            unsaved: Unsaved::default(),
            syncs: Syncs::default(),
            readings: Readings::default(),
            forked: Forked::default(),
            is_unvouched: false,
            level: loft_wire::Level::own().lowest_spoken(),
            wants_snapshot: false,
            counts: Status::default(),
            actions: Vec::new(),
            links: 0,
        }
    }

    pub fn compact_visible(&self) -> Vector {
        self.tally.seals.compact(&self.tally.vector)
    }

    /// Opens a connection, which the server will answer once it shows all that is visible here.
    pub fn dial(&mut self, server: usize, purpose: Purpose, can_resume: bool, is_second: bool) -> Uplink {
        let visible = self.compact_visible();
        let (have, needs) = if can_resume { (Some(visible), Vector::default()) } else { (None, visible) };
        let (secret, layout) = (self.config.secret.clone(), self.config.layout.clone());
        let hello = Hello {
            secret,
            layout,
            writers: Vec::new(),
            makers: Vec::new(),
            permit: None,
            level: loft_wire::Level::own(),
            have,
            needs,
            purpose: if is_second { loft_wire::Dialled::Second } else { loft_wire::Dialled::Opening },
        }
        .encode();
        self.links += 1;
        let link = Link(self.links);
        self.actions.push(Action::Connect { link, server, purpose, hello });
        Uplink::new(link, server, self.now_us, self.time_us(), Default::default())
    }

    pub fn say(&mut self, uplink: &Uplink, messages: impl IntoIterator<Item = ToServer>) {
        let frames = messages.into_iter().flat_map(|message| loft_wire::encode(&message));
        self.actions.extend(frames.map(|frame| Action::Send { link: uplink.link, frame }));
    }
}

impl Host for Desk {
    fn limits(&self) -> Limits {
        self.config.limits
    }

    fn now_us(&self) -> u64 {
        self.now_us
    }

    fn time_us(&self) -> u64 {
        self.clock.time_us(self.now_us)
    }

    fn latest_us(&self) -> u64 {
        self.tally.latest_us.max(self.unsaved.latest_us)
    }

    fn visible(&self) -> &Vector {
        &self.tally.vector
    }

    fn expand(&self, vector: &Vector) -> Vector {
        self.tally.seals.expand(vector)
    }

    fn writers(&self) -> &Writers {
        &self.tally.writers
    }

    fn is_unvouched(&self) -> bool {
        self.is_unvouched
    }

    fn level(&self) -> loft_wire::Level {
        self.level
    }

    fn forked(&self) -> Forked {
        self.forked.clone()
    }

    fn is_behind(&self) -> bool {
        self.unsaved.size_bytes() > self.config.limits.backlog_bytes
    }

    fn spare_us(&self) -> u64 {
        self.config.spare_us.max(self.unsaved.usual_us * 3 / 2)
    }

    fn send(&mut self, copy: CopyId, frame: Bytes) {
        self.actions.push(Action::ToCopy { copy, frame });
    }

    fn close(&mut self, copy: CopyId) {
        self.actions.push(Action::Close(copy));
    }

    fn save(&mut self, edit: Vetted) {
        self.unsaved.push(self.now_us, edit);
    }

    fn vet_later(&mut self, copy: CopyId, edits: Vec<Bytes>) {
        self.actions.push(Action::Vet(copy, edits));
    }

    fn ask_sync(&mut self, copy: CopyId, id: u64) {
        self.syncs.ask(copy, id);
    }

    fn read_inbox(&mut self, copy: CopyId, reading: Reading) {
        self.readings.ask(copy, reading);
    }

    fn ask_snapshot(&mut self) {
        self.wants_snapshot = true;
    }

    fn note(&mut self, news: News) {
        match news {
            News::CaughtUp { by_snapshot: true } => self.counts.snapshots_served += 1,
            News::CaughtUp { by_snapshot: false } => self.counts.resumes += 1,
            _ => {}
        }
    }
}
