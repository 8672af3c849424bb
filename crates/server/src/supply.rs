//! Answering requests for items, patches and trailing copies, from peers and from this server's own trailing copy.
//!
//! Each reader has at most one disk read, one volume and one patch outstanding, and one checkpoint of the trailing copy is made
//! at a time and shared by all who ask, so no peer can make work pile up.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Base;
use loft_wire::Vector;

use crate::Config;
use crate::context::Context;
use crate::item::{BySource, Item};
use crate::message::{Extent, Message, Purpose, Stock};
use crate::record::{Patch, TrailingCheckpoint};
use crate::shelf::Shelf;
use crate::workers::{ArchiveTask, LiveTask, Read, TrailingTask};

/// Who a read is for. `server` may be this one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader {
    pub server: usize,
    pub purpose: Purpose,
    pub id: u64,
}

impl Purpose {
    /// Items that fill a gap are taken in between one edit and the next, so they come in smaller windows.
    pub fn window_bytes(self, config: &Config) -> usize {
        match self {
            Purpose::Gap => config.window_bytes / 4,
            Purpose::Trailing | Purpose::Audit => config.window_bytes / 2,
        }
    }
}

#[derive(Default)]
pub(crate) struct Supply {
    reading: BTreeSet<(usize, Purpose)>,
    patching: BTreeSet<usize>,
    lending: BTreeSet<usize>,
    /// The last checkpoint of the trailing copy, with when it was made, and the peers that wait for the next.
    trailing: Option<(u64, Arc<TrailingCheckpoint>)>,
    awaiting_trailing: BTreeSet<usize>,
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
        let window_bytes = reader.purpose.window_bytes(&cx.config);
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

    pub fn ask_patch(&mut self, cx: &mut Context, peer: usize, vector: Vector, base: Base) {
        if self.patching.insert(peer) {
            let ledger = Box::new(cx.replica.ledger().clone());
            let pending = if cx.config.is_near(peer) { cx.replica.pending().to_vec() } else { Vec::new() };
            cx.work(LiveTask::Patch { peer, vector, base, ledger, pending });
        }
    }

    pub fn patch_made(&mut self, cx: &mut Context, peer: usize, patch: Arc<Patch>, pending: Vec<Arc<Item>>) {
        self.patching.remove(&peer);
        cx.send(peer, Message::Patch { patch, pending });
    }

    pub fn ask_trailing(&mut self, cx: &mut Context, peer: usize, wanted: &Extent) {
        if let Some((_, made)) = self.trailing.as_ref().filter(|(_, made)| made.place.extent().covers(wanted))
        {
            return cx.send(peer, Message::Trailing(made.clone()));
        }
        if self.awaiting_trailing.is_empty() {
            cx.work(TrailingTask::Export);
        }
        self.awaiting_trailing.insert(peer);
    }

    pub fn trailing_made(&mut self, cx: &mut Context, checkpoint: Arc<TrailingCheckpoint>) {
        let waiting = std::mem::take(&mut self.awaiting_trailing);
        cx.send_each(|_, peer| waiting.contains(&peer), &Message::Trailing(checkpoint.clone()));
        self.trailing = Some((cx.now_us(), checkpoint));
    }

    pub fn ask_volume(&mut self, cx: &mut Context, peer: usize, id: u64, name: String) {
        if self.lending.insert(peer) {
            cx.work(ArchiveTask::ReadVolume { peer, id, name });
        }
    }

    pub fn volume_read(&mut self, cx: &mut Context, peer: usize, id: u64, contents: Option<Bytes>) {
        self.lending.remove(&peer);
        cx.send(peer, Message::Volume { id, contents });
    }

    pub fn expire(&mut self, cx: &Context) {
        self.trailing.take_if(|(made_us, _)| cx.since(*made_us) > cx.config.reuse_us);
    }
}

pub(crate) fn send_items(cx: &mut Context, reader: Reader, items: Vec<Arc<Item>>) {
    let message = match reader.purpose {
        Purpose::Gap | Purpose::Audit => Message::Items { id: reader.id, items },
        Purpose::Trailing => Message::Spool { id: reader.id, spool: items.into_iter().collect() },
    };
    cx.send(reader.server, message);
}

pub(crate) fn send_stock(cx: &mut Context, peer: usize, trailing: Option<Extent>) {
    let mut stock = Stock { run: cx.stream.run, floor: cx.replica.floor().clone(), trailing };
    stock.floor.meet(cx.offer_to(peer));
    cx.send(peer, Message::Stock(stock));
}
