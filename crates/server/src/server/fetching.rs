//! Giving each [request](crate::fetch) to the supply, and each answer to the part that asked.

use super::Server;
use crate::Notice;
use crate::fetch::{Goods, Purpose, Reader, Ticket, Want};
use crate::message::Message;
use crate::spool::Spool;

impl Server {
    pub(super) fn take_request(&mut self, from: usize, ticket: Ticket, want: Want) {
        let (cx, is_from_log) = (&mut self.cx, matches!(want, Want::Items { .. } | Want::Spool { .. }));
        if let Some(goods) = self.supply.ask(cx, &self.shelf, Reader { server: from, ticket }, want) {
            if is_from_log && matches!(goods, Goods::Nothing) {
                cx.send_stock(from, self.settlement.on_offer());
            }
            cx.send(from, Message::Answer(goods, ticket));
        }
    }

    /// Takes an answer that a worker has made.
    pub(super) fn take_supplied(&mut self, reader: Reader, goods: Goods) {
        let Reader { server, ticket } = reader;
        self.supply.made(reader);
        match goods {
            Goods::Spool(spool) if server == self.cx.config.me => match ticket.purpose {
                Purpose::Trailing => self.settlement.read_here(&mut self.cx, spool),
                purpose => self.rebuild_read(server, purpose, spool),
            },
            goods => self.cx.send(server, Message::Answer(goods, ticket)),
        }
    }

    pub(super) fn take_answer(&mut self, from: usize, ticket: Ticket, goods: Goods) {
        let cx = &mut self.cx;
        let is_wanted = cx.answered(ticket);
        match goods {
            Goods::Items(_) if cx.is_backlogged() => {}
            Goods::Items(mut items) => {
                self.gaps.answered(cx, &mut items);
                if cx.config.is_far(from) {
                    cx.hand_round(&items);
                }
                let count = cx.replica.offer(&cx.config, items);
                if count > 0 {
                    self.is_answered = true;
                    cx.notice(Notice::GapFilled(count));
                }
            }
            _ if !is_wanted => {}
            Goods::Spool(spool) if spool.count() > 0 => self.take_spool(from, ticket.purpose, spool),
            Goods::Patch { patch, pending } => self.take_patch(from, patch, pending),
            Goods::Trailing(loan) => self.settlement.fetched(cx, from, loan),
            goods => match ticket.purpose {
                Purpose::Volume => self.settlement.volume_came(cx, from, goods),
                Purpose::Deposits => self.safe.came(cx, from, goods),
                Purpose::File(kind) => {
                    self.files.entry(kind).and_modify(|it| it.answered(cx, &self.clock, from, goods));
                }
                _ => {}
            },
        }
    }

    fn take_spool(&mut self, from: usize, purpose: Purpose, spool: Spool) {
        let cx = &mut self.cx;
        if cx.config.is_far(from) {
            cx.passing.keep(&cx.config, cx.now.monotonic_us, spool.clone());
            for peer in Vec::from_iter(cx.reachable().filter(|&peer| cx.config.is_near(peer))) {
                cx.send_stock(peer, self.settlement.on_offer());
            }
        }
        match purpose {
            Purpose::Refill => self.refill.came(spool),
            Purpose::Trailing => self.settlement.read_there(cx, spool),
            _ => self.rebuild_read(from, purpose, spool),
        }
    }
}
