//! Plays ordinary traffic to whole copies that run only now and then, as those on a crowded host do. No socket is involved.
//!
//! Each is fed by two servers, in packed messages. The second is a turn behind.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use loft_copy::{Action, Config, Event, Link, LocalCopy};
use loft_wire::{FeedItem, Hello, Packer, StreamId, ToCopy, Vector};
use loft_workload::script::{Options, Script};
use loft_workload::ship::Ship;

use crate::sites::{self, Item, START_US};

/// Six sites have so many servers.
const STREAMS: u64 = 18;
/// Each starts a batch this often.
const BATCH_US: u64 = 3_000;
/// A server sends its feed this often.
pub const MESSAGE_US: u64 = 2_000;

/// A snapshot, the feed after it with each item's time, and the digest at its end.
pub type Traffic = (Bytes, Vec<(u64, FeedItem)>, [u8; 32]);

/// Plays a script for a ship at [three sites](sites).
pub fn make_traffic(ship: &Ship, options: Options) -> Result<Traffic> {
    let layout = crate::open(ship.lines())?;
    let options = Options { laptops: 0, joiners: 0, ..options };
    let script = String::from_iter(Script::new(ship, options)?.map(|line| line + "\n"));
    let played = sites::play(&layout, script.as_bytes())?;
    let (mut feed, mut vector) = (Vec::<(u64, FeedItem)>::new(), Vector::default());
    for (item, at_us) in played.feed.iter().zip(played.arrivals_us) {
        let at_us = at_us - START_US;
        match (&**item, feed.last_mut()) {
            (Item::Edit(edit, _), Some((since_us, FeedItem::Batch { edits, .. })))
                if at_us < *since_us + BATCH_US / STREAMS && edits.len() < 2 =>
            {
                edits.push(edit.clone().into())
            }
            (Item::Edit(edit, _), _) => {
                let stream = StreamId { server: (feed.len() as u64 % STREAMS) as _, run: 1 };
                let seq = vector.get(stream) + 1;
                vector.advance(stream, seq);
                feed.push((at_us, FeedItem::Batch { stream, seq, edits: vec![edit.clone().into()] }));
            }
            (Item::Ruling(ruling), _) => {
                vector.rulings += 1;
                let (number, ruling) = (vector.rulings, ruling.encode().into());
                feed.push((at_us, FeedItem::Ruling { number, ruling, sealed: Vec::new() }));
            }
        }
    }
    Ok((layout.snapshot().into(), feed, played.digest))
}

/// What the servers send, turn by turn.
pub struct Turns<'a> {
    rest: &'a [(u64, FeedItem)],
    packer: Packer,
    /// The time of the present turn.
    pub now_us: u64,
    /// The frames that it has from each server.
    frames: [Vec<Bytes>; 2],
}

impl<'a> Turns<'a> {
    /// Before the first.
    pub fn new(feed: &'a [(u64, FeedItem)]) -> Self {
        Self { rest: feed, packer: Packer::default(), now_us: 0, frames: Default::default() }
    }

    /// Goes on to a turn that is so many messages later, unless the feed has ended. Returns how many edits it brings.
    pub fn go_on(&mut self, messages: u64) -> Option<usize> {
        self.rest.first()?;
        self.frames = [Vec::new(), std::mem::take(&mut self.frames[0])];
        let mut count = 0;
        for _ in 0..messages {
            self.now_us += MESSAGE_US;
            let due = self.rest.split_off(..self.rest.partition_point(|it| it.0 <= self.now_us))?;
            let items = due.iter().map(|it| &it.1);
            for item in items.clone() {
                count += if let FeedItem::Batch { edits, .. } = item { edits.len() } else { 0 };
            }
            self.frames[0].extend(loft_wire::encode(&ToCopy::Packed(self.packer.pack(items))));
        }
        Some(count)
    }
}

/// A copy with its two connections.
pub struct Watcher {
    /// It reports each edit.
    pub copy: LocalCopy,
    links: [Link; 2],
}

impl Watcher {
    /// One that has loaded a snapshot.
    pub fn open(snapshot: &Bytes) -> Result<Self> {
        let config = Config { report_applied: true, ..Config::new("main", "", 3, 1) };
        let mut copy = LocalCopy::new(config, Vec::new(), 0)?;
        let links = [welcome(&mut copy, Some(snapshot))?, welcome(&mut copy, None)?];
        Ok(Self { copy, links })
    }

    /// Takes the present turn, and passes on its events.
    pub fn take(&mut self, turns: &Turns, hear: impl FnMut(Event)) -> Result<()> {
        for (&link, frames) in self.links.iter().zip(&turns.frames) {
            frames.iter().for_each(|frame| self.copy.handle_frame(turns.now_us, link, frame));
        }
        self.copy.advance(turns.now_us);
        std::iter::from_fn(|| self.copy.poll_event()).for_each(hear);
        ensure!(self.copy.poll_action().is_none(), "a copy has changed its connections");
        Ok(())
    }
}

/// Answers the copy's next hello.
fn welcome(copy: &mut LocalCopy, snapshot: Option<&Bytes>) -> Result<Link> {
    copy.advance(0);
    let Some(Action::Connect { link, hello, .. }) = copy.poll_action() else {
        bail!("the copy did not dial")
    };
    let last_seqs = vec![0; Hello::decode(&hello)?.writers.len()];
    let snapshot =
        snapshot.map(|it| ToCopy::Snapshot { vector: Vector::default(), layout: it.clone(), mended_upto: 0 });
    let messages = [Some(ToCopy::Welcome { time_us: START_US, last_seqs }), snapshot, Some(ToCopy::CaughtUp)];
    messages.iter().flatten().flat_map(loft_wire::encode).for_each(|it| copy.handle_frame(0, link, &it));
    Ok(link)
}
