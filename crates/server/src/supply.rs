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
use crate::request::{Request, WHOLE_LAYOUT};
use crate::shelf::Shelf;
use crate::stored::Patch;
use crate::workers::{ArchiveTask, LiveTask, Loan, Read, TrailingTask};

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
            Purpose::Gap | Purpose::Refill => config.window_bytes / 4,
            Purpose::Trailing | Purpose::Audit | Purpose::Judge => config.window_bytes / 2,
        }
    }

    /// Whether the items are wanted only for settlement or a rebuild, and so come as a [`Spool`](crate::spool::Spool).
    pub fn is_spooled(self) -> bool {
        self != Purpose::Gap
    }
}

#[derive(Default)]
pub(crate) struct Supply {
    reading: BTreeSet<(usize, Purpose)>,
    patching: BTreeSet<usize>,
    lending: BTreeSet<usize>,
    /// The last checkpoint of the trailing copy, with when it was made, and the peers that wait for the next.
    trailing: Option<(u64, Arc<Loan>)>,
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
            let refill =
                reader.purpose.is_spooled().then(|| cx.replica.refill_for(&after, &mut upto)).flatten();
            let from = refill.unwrap_or_else(|| shelf.start_of(&after, &upto));
            let read = Read { reader, from, after, upto, window_bytes };
            cx.work(if refill.is_some() { ArchiveTask::ReadRefill(read) } else { ArchiveTask::Read(read) });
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
        let is_in_log = if reader.purpose.is_spooled() {
            offer = cx.replica.missing().reach(&after, &offer);
            !after.covers(&offer)
        } else {
            after.covers_both(&offer, cx.replica.floor())
        };
        if !is_in_log {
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
        let is_enough = |(_, made): &&(_, Arc<Loan>)| made.checkpoint.place.extent().covers(wanted);
        if let Some((_, made)) = self.trailing.as_ref().filter(is_enough) {
            return cx.send(peer, Message::Trailing(made.clone()));
        }
        if self.awaiting_trailing.is_empty() {
            cx.work(TrailingTask::Export);
        }
        self.awaiting_trailing.insert(peer);
    }

    pub fn trailing_made(&mut self, cx: &mut Context, loan: Arc<Loan>) {
        let waiting = std::mem::take(&mut self.awaiting_trailing);
        cx.send_each(|_, peer| waiting.contains(&peer), &Message::Trailing(loan.clone()));
        self.trailing = Some((cx.now_us(), loan));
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
    let Reader { server, purpose, id } = reader;
    let message = match purpose {
        Purpose::Gap => Message::Items { id, items },
        _ => Message::Spool { id, purpose, spool: items.into_iter().collect() },
    };
    cx.send(server, message);
}

/// Asks a peer for as much of `upto` as its log can go on with from `after`, if any can.
pub(crate) fn ask_for_past(
    cx: &mut Context,
    request: &mut Request,
    purpose: Purpose,
    after: Vector,
    upto: &Vector,
) {
    if after.covers(upto) {
        return;
    }
    let may_help = |&peer: &usize| !after.covers(&past_at(cx, peer, &after, upto));
    if let Some(peer) = request.choose(cx, cx.reachable().filter(may_help)) {
        let (id, upto) = (request.open(cx, peer, WHOLE_LAYOUT), Some(past_at(cx, peer, &after, upto)));
        cx.send(peer, Message::Ask { id, purpose, after, upto });
    }
}

/// The part of `upto` that a peer's log may be able to go on with from `after`.
pub(crate) fn past_at(cx: &Context, peer: usize, after: &Vector, upto: &Vector) -> Vector {
    let mut part = cx.peers[peer].missing.reach(after, upto);
    part.meet(cx.offer_of(peer));
    part
}

pub(crate) fn send_stock(cx: &mut Context, peer: usize, trailing: Option<Extent>) {
    let (floor, missing) = (cx.replica.floor().clone(), cx.replica.missing().clone());
    let mut stock = Stock { run: cx.stream.run, floor, missing, trailing };
    stock.floor.meet(cx.offer_to(peer));
    cx.send(peer, Message::Stock(stock));
}
