//! Answering requests, from peers and from this server's own trailing copy.
//!
//! Each server has at most one answer being made for each purpose, and one checkpoint of the trailing copy is made at a time
//! and shared by all who ask, so no peer can make work pile up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loft_wire::Vector;

use super::{Goods, Purpose, Ticket, Want};
use crate::context::Context;
use crate::item::BySource;
use crate::message::{Extent, Message, Stock};
use crate::shelf::Shelf;
use crate::spool::Spool;
use crate::workers::{ArchiveTask, FileTask, LiveTask, Loan, Read, TrailingTask};

/// Who an answer is for. `server` may be this one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader {
    pub server: usize,
    pub ticket: Ticket,
}

#[derive(Default)]
pub(crate) struct Supply {
    /// The answers that workers are making.
    making: BTreeSet<(usize, Purpose)>,
    /// The last checkpoint of the trailing copy, with when it was made, and the peers that wait for the next.
    trailing: Option<(u64, Arc<Loan>)>,
    awaiting_trailing: BTreeMap<usize, Ticket>,
}

impl Supply {
    /// The answer, if it is at hand. If not, a worker gives it later.
    pub fn ask(&mut self, cx: &mut Context, shelf: &Shelf, reader: Reader, want: Want) -> Option<Goods> {
        match want {
            Want::Items { after, upto, had } => {
                let [after, mut upto] = [after, upto].map(|it| cx.replica.ledger().expand(&it));
                let window_bytes = cx.config.gap_window_bytes();
                upto.meet(cx.offer_to(reader.server));
                if !after.covers_both(&upto, cx.replica.floor()) {
                    return Some(Goods::Nothing);
                }
                let items = cx.replica.recent.read(&after, &upto, window_bytes, |item| !had.has(item));
                if items.is_none() && self.begin(reader) {
                    upto.meet(cx.replica.held());
                    let from = shelf.start_of(&after, &upto);
                    cx.work(ArchiveTask::ReadItems(Read { reader, from, after, upto, window_bytes }, had));
                }
                return items.map(Goods::Items);
            }
            Want::Spool { after, mut upto } => {
                upto.meet(cx.offer_to(reader.server));
                let upto = cx.unreadable().reach(&after, &upto);
                if after.covers(&upto) {
                    return Some(Goods::Nothing);
                }
                return self.spool(cx, shelf, reader, after, upto).map(Goods::Spool);
            }
            Want::Trailing(wanted) => {
                let is_enough = |(_, made): &&(_, Arc<Loan>)| made.checkpoint.place.extent().covers(&wanted);
                if let Some((_, made)) = self.trailing.as_ref().filter(is_enough) {
                    return Some(Goods::Trailing(made.clone()));
                }
                if self.awaiting_trailing.is_empty() {
                    cx.work(TrailingTask::Export);
                }
                self.awaiting_trailing.insert(reader.server, reader.ticket);
            }
            _ if !self.begin(reader) => {}
            Want::Patch { vector, base } => {
                let ledger = Box::new(cx.replica.ledger().clone());
                let is_near = cx.config.is_near(reader.server);
                let pending = if is_near { cx.replica.pending().to_vec() } else { Vec::new() };
                cx.work(LiveTask::Patch { reader, vector, base, ledger, pending });
            }
            Want::File(name) => match reader.ticket.purpose {
                Purpose::File(kind) => cx.work(FileTask::Read(kind, reader, name)),
                Purpose::Deposits => cx.work(ArchiveTask::ReadDeposits(Some(reader), name)),
                _ => cx.work(ArchiveTask::ReadVolume(reader, name)),
            },
            Want::Volumes(names) => {
                let window_bytes = cx.config.window_bytes.max(cx.config.segment_bytes as usize);
                cx.work(ArchiveTask::ReadVolumes { reader, names, window_bytes })
            }
        }
        None
    }

    /// The same for this server's own use. It must have the items.
    pub fn read(
        &mut self,
        cx: &mut Context,
        shelf: &Shelf,
        purpose: Purpose,
        after: Vector,
        upto: Vector,
    ) -> Option<Spool> {
        self.spool(cx, shelf, Reader { server: cx.config.me, ticket: Ticket { purpose, id: 0 } }, after, upto)
    }

    /// Notes that a worker has given an answer.
    pub fn made(&mut self, reader: Reader) {
        self.making.remove(&(reader.server, reader.ticket.purpose));
    }

    pub fn trailing_made(&mut self, cx: &mut Context, loan: Arc<Loan>) {
        for (peer, ticket) in std::mem::take(&mut self.awaiting_trailing) {
            cx.send(peer, Message::Answer(Goods::Trailing(loan.clone()), ticket));
        }
        self.trailing = Some((cx.now_us(), loan));
    }

    pub fn expire(&mut self, cx: &mut Context) {
        self.trailing.take_if(|(made_us, _)| cx.since(*made_us) > cx.config.reuse_us);
        cx.passing.expire(&cx.config, cx.now.monotonic_us);
    }

    fn begin(&mut self, reader: Reader) -> bool {
        self.making.insert((reader.server, reader.ticket.purpose))
    }

    fn spool(
        &mut self,
        cx: &mut Context,
        shelf: &Shelf,
        reader: Reader,
        after: Vector,
        upto: Vector,
    ) -> Option<Spool> {
        if let Some(spool) = cx.passing.read(&after, &upto) {
            return Some(spool);
        }
        let (mut upto, window_bytes) =
            (cx.replica.missing().reach(&after, &upto), cx.config.window_bytes / 2);
        let items = cx.replica.recent.read(&after, &upto, window_bytes, |_| true);
        if items.is_none() && self.begin(reader) {
            upto.meet(cx.replica.held());
            let refill = cx.replica.refill_for(&after, &mut upto);
            let from = refill.unwrap_or_else(|| shelf.start_of(&after, &upto));
            let read = Read { reader, from, after, upto, window_bytes };
            cx.work(if refill.is_some() {
                ArchiveTask::ReadRefill(read)
            } else {
                ArchiveTask::ReadSpool(read)
            });
        }
        items.map(Spool::from_iter)
    }
}

impl Context {
    pub fn send_stock(&mut self, peer: usize, trailing: Option<Extent>) {
        let (floor, missing) = (self.replica.floor().clone(), self.unreadable().into_owned());
        let mut stock = Stock { run: self.stream.run, floor, missing, trailing };
        stock.floor.meet(self.offer_to(peer));
        self.send(peer, Message::Stock(stock));
    }
}
