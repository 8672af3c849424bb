//! Both ends of the link with one server of another site. All its live traffic goes in bundles, each of which is a packet.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::gauge::{Gauge, Receipt, Sample};
use super::primer::{Compressor, Decompressor};
use super::series::{Reading, Writing};
use crate::item::{Item, Source};
use crate::message::Message;

/// Older items have been sent again by then, and larger ones would need a packet more.
const REPEAT_US: u64 = 100_000;
const REPEAT_BYTES: usize = 500;

/// Stands for a server's run. All that the ends of a link share belongs to one run of each.
pub(super) type Tag = [u8; 4];

pub(super) fn tag_of(run: u64) -> Tag {
    (run as u32).to_le_bytes()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bundle {
    tag: Tag,
    number: u64,
    /// With each report: the receiver's run, which of its bundles have come, and the newest of its primers.
    answer: Option<(Tag, Receipt, Option<u32>)>,
    items: Bytes,
    /// The items of the last bundles again, between sites that have too few servers for all the paths.
    repeats: Vec<Bytes>,
    messages: Bytes,
    pub company: Company,
}

/// How else a bundle's items reach the receiver's site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Company {
    /// By two more paths, at the same time.
    Abreast,
    /// By two more paths, in their turns. So the receiver's neighbours wait for them. Only 0.5.0 sends it.
    Later,
    /// Perhaps by no other path. So it is also sent again if it is lost.
    Little,
}

impl Bundle {
    pub fn size_bytes(&self) -> usize {
        self.items.len() + self.repeats.iter().map(Bytes::len).sum::<usize>() + self.messages.len()
    }
}

#[derive(Default)]
pub(super) struct Outgoing {
    pub items: Writing,
    pub messages: Compressor,
    pub has_report: bool,
    /// The items of the last bundles, and when each went.
    repeatable: VecDeque<(u64, Bytes)>,
    pub gauge: Gauge,
    /// When the next bundle may go.
    pub next_us: u64,
    /// When its allowances of bundles and of reports are full again.
    pub spent_until_us: u64,
    pub reported_until_us: u64,
    /// Until then, the consensus log's messages keep behind one that was too large for a bundle.
    pub unbundled_until_us: u64,
    /// When a full line next takes many of its entries.
    pub next_entries_us: u64,
}

#[derive(Default)]
struct Incoming {
    tag: Tag,
    origin: Option<u64>,
    receipt: Receipt,
    items: Reading,
    messages: Decompressor,
}

#[derive(Default)]
pub(super) struct Ends {
    pub outgoing: Outgoing,
    incoming: Option<Incoming>,
}

impl Ends {
    /// A bundle of all that waits, and of the items of so many before it.
    pub fn close(&mut self, now_us: u64, tag: Tag, company: Company, repeats: usize) -> Bundle {
        let out = &mut self.outgoing;
        let (items, messages) =
            (Bytes::from(out.items.take_unsent()), Bytes::from(out.messages.take_unsent(now_us)));
        out.repeatable.drain(..out.repeatable.len().saturating_sub(repeats));
        out.repeatable.retain(|(sent_us, items)| now_us < sent_us + REPEAT_US && items.len() <= REPEAT_BYTES);
        let repeats = out.repeatable.iter().map(|(_, items)| items.clone()).collect();
        out.repeatable.extend((!items.is_empty()).then(|| (now_us, items.clone())));
        let has_report = std::mem::take(&mut out.has_report);
        let answer = self.incoming.as_ref().filter(|_| has_report).map(|it| {
            let held_us = now_us.saturating_sub(it.receipt.arrived_us);
            (it.tag, Receipt { held_us, ..it.receipt }, it.messages.newest())
        });
        let number = out.gauge.send(now_us, items.len() + messages.len());
        Bundle {
            tag,
            number,
            answer,
            company: if items.is_empty() { Company::Abreast } else { company },
            items,
            repeats,
            messages,
        }
    }

    /// Returns a bundle's messages, and what it shows of the line. Its items are to be [read](Self::read).
    pub fn open(
        &mut self,
        now_us: u64,
        own: Tag,
        bundle: &Bundle,
        origin: Option<u64>,
    ) -> (Vec<Message>, Option<Sample>) {
        let out = &mut self.outgoing;
        if self.incoming.take_if(|it| it.tag != bundle.tag).is_some() {
            out.items.begin_again();
            out.messages.confirm(None);
            out.gauge.note_outage();
        }
        let incoming =
            self.incoming.get_or_insert_with(|| Incoming { tag: bundle.tag, ..Incoming::default() });
        incoming.origin = origin.or(incoming.origin);
        incoming.receipt.count += 1;
        if bundle.number > incoming.receipt.number {
            (incoming.receipt.number, incoming.receipt.arrived_us) = (bundle.number, now_us);
        }
        let sample = bundle.answer.filter(|it| it.0 == own).and_then(|(_, receipt, primer)| {
            out.messages.confirm(primer);
            out.gauge.take(now_us, receipt)
        });
        for items in bundle.repeats.iter().chain([&bundle.items]) {
            incoming.items.take(now_us, items);
        }
        (incoming.messages.take(&bundle.messages).unwrap_or_default(), sample)
    }

    /// The items that can now be read, if there are any, with their sender's origin.
    pub fn read<'a>(
        &mut self,
        find: impl Fn(Source, u64) -> Option<&'a Item>,
    ) -> Option<(Vec<Arc<Item>>, Option<u64>)> {
        let incoming = self.incoming.as_mut()?;
        Some((incoming.items.advance(find), incoming.origin)).filter(|(items, _)| !items.is_empty())
    }

    pub fn expire(&mut self, now_us: u64) {
        self.outgoing.items.expire(now_us);
        self.incoming.iter_mut().for_each(|it| it.items.expire(now_us));
    }
}
