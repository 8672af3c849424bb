//! Answering requests for items and checkpoints, from peers and from this server's own trailing copy.
//!
//! Each reader has at most one disk read outstanding, and one checkpoint of each kind is made at a time
//! and shared by all who ask, so no peer can make work pile up.

use std::collections::BTreeSet;
use std::sync::Arc;

use loft_wire::Vector;

use crate::Config;
use crate::context::Context;
use crate::item::{BySource, Item};
use crate::message::{Extent, Message, Purpose, Stock};
use crate::record::{Checkpoint, TrailingCheckpoint};
use crate::shelf::Shelf;
use crate::workers::{ArchiveTask, LiveTask, Read, TrailingTask};

/// Who a read is for. `server` may be this one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader {
    pub server: usize,
    pub purpose: Purpose,
    pub id: u64,
}

impl Reader {
    /// Items that fill a gap are taken in between one edit and the next, so they come in smaller windows.
    pub fn window_bytes(&self, config: &Config) -> usize {
        match self.purpose {
            Purpose::Gap => config.window_bytes / 4,
            Purpose::Trailing => config.window_bytes,
        }
    }
}

/// Something costly that several peers may ask for at about the same time.
struct Shared<T> {
    made: Option<(u64, Arc<T>)>,
    is_making: bool,
    waiting: BTreeSet<usize>,
}

impl<T> Default for Shared<T> {
    fn default() -> Self {
        Self { made: None, is_making: false, waiting: BTreeSet::new() }
    }
}

impl<T> Shared<T> {
    fn get_if(&self, will_do: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        self.made.as_ref().map(|(_, made)| made).filter(|made| will_do(made)).cloned()
    }

    /// Returns whether one must be started.
    fn start(&mut self) -> bool {
        !std::mem::replace(&mut self.is_making, true)
    }

    fn finish(&mut self, cx: &mut Context, made: Arc<T>, message: fn(Arc<T>) -> Message) {
        self.is_making = false;
        let waiting = std::mem::take(&mut self.waiting);
        if !waiting.is_empty() {
            cx.send_each(|_, peer| waiting.contains(&peer), &message(made.clone()));
            self.made = Some((cx.now_us(), made));
        }
    }

    fn expire(&mut self, cx: &Context) {
        self.made.take_if(|(made_us, _)| cx.since(*made_us) > cx.config.reuse_us);
    }
}

#[derive(Default)]
pub(crate) struct Supply {
    reading: BTreeSet<(usize, Purpose)>,
    live: Shared<Checkpoint>,
    trailing: Shared<TrailingCheckpoint>,
}

impl Supply {
    /// The first items in `upto` and not in `after`, if they are in memory. If not, they come later, from
    /// the disk. The log must have them.
    pub fn read(
        &mut self,
        cx: &mut Context,
        shelf: &Shelf,
        reader: Reader,
        after: Vector,
        mut upto: Vector,
    ) -> Option<Vec<Arc<Item>>> {
        let window_bytes = reader.window_bytes(&cx.config);
        let items = cx.replica.recent.read(&after, &upto, window_bytes);
        if items.is_none() && self.reading.insert((reader.server, reader.purpose)) {
            upto.meet(cx.replica.held());
            cx.work(ArchiveTask::Read(Read {
                reader,
                from: shelf.start_of(&after, &upto),
                after,
                upto,
                window_bytes,
            }));
        }
        items
    }

    pub fn read_done(&mut self, reader: Reader) {
        self.reading.remove(&(reader.server, reader.purpose));
    }

    /// Answers a peer's request for items. Returns false if the log no longer has them.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        shelf: &Shelf,
        reader: Reader,
        after: Vector,
        upto: Option<Vector>,
    ) -> bool {
        let mut offer = cx.offer_to(reader.server).clone();
        upto.inspect(|upto| offer.meet(upto));
        if !after.covers_both(&offer, cx.replica.floor()) {
            return false;
        }
        if let Some(items) = self.read(cx, shelf, reader, after, offer) {
            send_items(cx, reader, items);
        }
        true
    }

    pub fn ask_checkpoint(&mut self, cx: &mut Context, peer: usize) {
        let is_fresh = |made: &Checkpoint| {
            let vector = &if cx.config.is_near(peer) { made.covered() } else { made.ledger.vector.clone() };
            vector.covers_both(cx.replica.floor(), cx.offer_to(peer))
                && !cx.peers[peer].accepted.covers(vector)
                && cx.replica.visible().lead_over(vector) <= cx.config.merge_after_batches / 2
        };
        match self.live.get_if(is_fresh) {
            Some(checkpoint) => cx.send(peer, Message::Checkpoint(checkpoint)),
            None => {
                self.live.waiting.insert(peer);
                self.make_checkpoint(cx);
            }
        }
    }

    pub fn make_checkpoint(&mut self, cx: &mut Context) {
        if self.live.start() {
            cx.work(LiveTask::Checkpoint(
                Box::new(cx.replica.ledger().clone()),
                cx.replica.pending().to_vec(),
            ));
        }
    }

    pub fn checkpoint_made(&mut self, cx: &mut Context, checkpoint: Arc<Checkpoint>) {
        self.live.finish(cx, checkpoint, Message::Checkpoint);
    }

    pub fn ask_trailing(&mut self, cx: &mut Context, peer: usize, wanted: &Extent) {
        match self.trailing.get_if(|made| made.place.extent().covers(wanted)) {
            Some(checkpoint) => cx.send(peer, Message::Trailing(checkpoint)),
            None => {
                self.trailing.waiting.insert(peer);
                if self.trailing.start() {
                    cx.work(TrailingTask::Export);
                }
            }
        }
    }

    pub fn trailing_made(&mut self, cx: &mut Context, checkpoint: Arc<TrailingCheckpoint>) {
        self.trailing.finish(cx, checkpoint, Message::Trailing);
    }

    pub fn expire(&mut self, cx: &Context) {
        self.live.expire(cx);
        self.trailing.expire(cx);
    }
}

pub(crate) fn send_items(cx: &mut Context, reader: Reader, items: Vec<Arc<Item>>) {
    cx.send(reader.server, Message::Items { id: reader.id, purpose: reader.purpose, items });
}

pub(crate) fn send_stock(cx: &mut Context, peer: usize, trailing: Option<Extent>) {
    let mut stock = Stock { run: cx.stream.run, floor: cx.replica.floor().clone(), trailing };
    stock.floor.meet(cx.offer_to(peer));
    cx.send(peer, Message::Stock(stock));
}
