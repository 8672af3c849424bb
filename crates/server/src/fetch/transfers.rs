//! Messages that would hold up a link, such as an import or a patch. Each is packed, and goes in pieces as there is [room](Room).
//!
//! A transfer begins with a *label*, which says what it brings, so that nobody asks for that meanwhile. The label goes again
//! whenever nothing else has gone for a while. Every piece and label has a receipt. A piece goes again only if something later
//! has come and it has not, so a link that is merely slow carries nothing twice.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::room::{FIRST_WINDOW_BYTES, Room};
use super::{Goods, Purpose, Ticket};
use crate::PeerMessage;
use crate::context::Context;
use crate::holes::Holes;
use crate::item::{BySource, Item};
use crate::message::Message;
use crate::workers::PackTask;

/// A larger answer to another site is worth packing, whatever room there is.
const UNPACKED_BYTES: usize = 4 << 10;
/// Both ends keep a transfer that stands still for this many silences, and a link's room is remembered for this many.
const KEPT_SILENCES: u64 = 10;
const ROOM_SILENCES: u64 = 60;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    transfer: u64,
    sent_us: u64,
    part: Part,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Part {
    Label(Label),
    Bytes { offset: usize, total_bytes: usize, bytes: Bytes },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Label {
    brings: Holes,
    /// Whether those come as a neighbour's patch.
    is_patch: bool,
    answers: Option<Ticket>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    transfer: u64,
    /// The piece's, unless it was a label.
    offset: Option<usize>,
    sent_us: u64,
    came_us: u64,
    wants_more: bool,
}

#[derive(Default)]
pub(crate) struct Transfers {
    /// By receiver, the most urgent first.
    outgoing: BTreeMap<usize, Vec<Outgoing>>,
    rooms: BTreeMap<usize, Room>,
    /// By sender and id.
    incoming: BTreeMap<(usize, u64), Incoming>,
    made: u64,
    due_us: Option<u64>,
}

struct Outgoing {
    id: u64,
    label: Label,
    /// The message's size, and then the message once it is packed.
    size_bytes: usize,
    packed: Bytes,
    /// What has yet to go, the pieces that must go again, and the end and time of each that has no receipt.
    unsent: Range<usize>,
    lost: Vec<Range<usize>>,
    flying: BTreeMap<usize, (usize, u64)>,
    sent_us: u64,
    heard_us: u64,
}

struct Incoming {
    label: Label,
    heard_us: u64,
    stage: Stage,
}

enum Stage {
    Arriving { pieces: BTreeMap<usize, Bytes>, size_bytes: usize },
    Unpacking { size_bytes: usize },
    Ended,
}

impl Stage {
    fn arrived_bytes(&self) -> usize {
        match self {
            Stage::Arriving { size_bytes, .. } | Stage::Unpacking { size_bytes } => *size_bytes,
            Stage::Ended => 0,
        }
    }
}

impl Piece {
    pub fn size_bytes(&self) -> usize {
        if let Part::Bytes { bytes, .. } = &self.part { bytes.len() } else { 0 }
    }
}

impl Label {
    fn is_push(&self) -> bool {
        self.answers.is_none() && !self.is_patch && !self.brings.is_empty()
    }

    fn of(message: &Message) -> Self {
        let mut brings = Holes::default();
        match message {
            Message::Push(items) | Message::Answer(Goods::Items(items), _) => brings = Holes::of(items),
            Message::Patch(patch) => brings.add(&patch.base, &patch.ledger.vector),
            _ => {}
        }
        let answers = if let Message::Answer(_, ticket) = message { Some(*ticket) } else { None };
        Self { brings, is_patch: matches!(message, Message::Patch(_)), answers }
    }
}

impl Transfers {
    pub fn deadline_us(&self) -> Option<u64> {
        self.due_us
    }

    pub fn len(&self) -> usize {
        self.outgoing.values().flatten().count()
            + self.incoming.values().filter(|it| !matches!(it.stage, Stage::Ended)).count()
    }

    pub(super) fn is_kept(&self, from: usize, transfer: u64) -> bool {
        self.incoming.contains_key(&(from, transfer))
    }

    /// How much of one has come.
    pub(super) fn arrived_bytes(&self, from: usize, transfer: u64) -> usize {
        self.incoming.get(&(from, transfer)).map_or(0, |it| it.stage.arrived_bytes())
    }

    /// Drops those of a peer that has started again.
    pub fn forget(&mut self, peer: usize) {
        self.outgoing.remove(&peer);
        self.rooms.remove(&peer);
        self.incoming.retain(|&(from, _), _| from != peer);
    }
}

impl Context {
    /// Whether an item is too large to take several paths to a site.
    pub fn is_large(&self, item: &Item) -> bool {
        item.size_bytes() > self.config.bulk_bytes.min(FIRST_WINDOW_BYTES as usize)
    }

    /// Sends a large item, which is saved, to one server of each other site.
    pub fn push_large(&mut self, item: Arc<Item>) {
        let mut chosen: Vec<usize> = self.linked().filter(|&peer| self.config.is_far(peer)).collect();
        let site = |peer: usize| self.config.roster.seats[peer].site;
        chosen.sort_by_key(|&peer| (site(peer), !self.peers[peer].is_member(), self.peers[peer].is_hung));
        chosen.dedup_by_key(|peer| site(*peer));
        self.send_each(|_, peer| chosen.contains(&peer), &Message::Push(vec![item]));
    }

    /// Begins a transfer. Returns the message if it needs none.
    pub fn send_in_pieces(&mut self, to: usize, message: Message) -> Option<Message> {
        let room_bytes = || match self.transfers.rooms.get(&to) {
            Some(room) => room.whole_bytes(),
            None => Room::towards(self, to).whole_bytes(),
        };
        let whole_bytes = match &message {
            Message::Push(items) if !items.iter().any(|item| self.is_large(item)) => self.config.bulk_bytes,
            Message::Ask(..) | Message::Answer(..) if self.config.is_far(to) => {
                UNPACKED_BYTES.min(self.config.bulk_bytes)
            }
            Message::Push(_) | Message::Patch(_) | Message::Ask(..) | Message::Answer(..) => {
                room_bytes().min(self.config.bulk_bytes)
            }
            _ => return Some(message),
        };
        let size_bytes = message.size_bytes();
        if size_bytes <= whole_bytes {
            return Some(message);
        }
        let waiting_bytes: usize =
            self.transfers.outgoing.get(&to).into_iter().flatten().map(|it| it.size_bytes).sum();
        let is_shed = !self.hears_directly(to) || waiting_bytes > self.config.backlog_bytes / 2;
        if matches!(message, Message::Push(_)) && is_shed {
            return None;
        }
        self.transfers.made += 1;
        let (id, label, now_us) = (self.numbered(self.transfers.made), Label::of(&message), self.now_us());
        self.send(
            to,
            Message::Piece(Piece { transfer: id, sent_us: now_us, part: Part::Label(label.clone()) }),
        );
        let queue = self.transfers.outgoing.entry(to).or_default();
        queue.push(Outgoing {
            id,
            label,
            size_bytes,
            packed: Bytes::new(),
            unsent: 0..0,
            lost: Vec::new(),
            flying: BTreeMap::new(),
            sent_us: now_us,
            heard_us: now_us,
        });
        queue.sort_by_key(|it| it.label.answers.map(|ticket| ticket.purpose));
        let message = Box::new(PeerMessage(message, self.origin()));
        self.work(PackTask::Pack { to, transfer: id, message, deflates: self.config.is_far(to) });
        None
    }

    pub fn packed(&mut self, to: usize, transfer: u64, packed: Bytes) {
        let mut queue = self.transfers.outgoing.get_mut(&to).into_iter().flatten();
        if let Some(outgoing) = queue.find(|it| it.id == transfer) {
            (outgoing.unsent, outgoing.packed) = (0..packed.len(), packed);
        }
    }

    /// Sends the pieces that there is room for.
    pub fn poll_transfers(&mut self) {
        for &to in self.transfers.outgoing.keys() {
            let room = Room::towards(self, to);
            self.transfers.rooms.entry(to).or_insert(room);
        }
        let unpaced = Vec::from_iter(self.transfers.outgoing.keys().map(|&to| self.unpaced_bytes(to)));
        let (now_us, config, mut pieces) = (self.now_us(), &self.config, Vec::new());
        let Transfers { outgoing, rooms, due_us, .. } = &mut self.transfers;
        *due_us = None;
        for ((&to, queue), unpaced_bytes) in outgoing.iter_mut().zip(unpaced) {
            let room = rooms.get_mut(&to).expect("each has just been given one");
            let flying = queue.iter().flat_map(|it| &it.flying);
            let mut flying_bytes = flying.map(|(offset, (end, _))| end - offset).sum();
            let mut pushed_bytes = 0;
            for it in queue {
                // All that a site saves after a pushed item waits for that, in this queue or in the line's.
                let is_pushed = it.label.is_push();
                pushed_bytes += if is_pushed { it.packed.len() } else { 0 };
                let is_paced =
                    !is_pushed || pushed_bytes > unpaced_bytes.min(room.window_bytes()) + unpaced_bytes;
                let mut send = |part| pieces.push((to, Piece { transfer: it.id, sent_us: now_us, part }));
                while !it.unsent.is_empty() || !it.lost.is_empty() {
                    let next_us = room.due_us(now_us, flying_bytes);
                    if is_paced && next_us.is_none_or(|next_us| next_us > now_us) {
                        *due_us = due_us.iter().copied().chain(next_us).min();
                        break;
                    }
                    let range = it.lost.pop().unwrap_or_else(|| {
                        let offset = it.unsent.start;
                        it.unsent.start +=
                            room.piece_bytes().min(config.bulk_bytes / 2).clamp(1, it.unsent.len());
                        offset..it.unsent.start
                    });
                    it.flying.insert(range.start, (range.end, now_us));
                    (it.sent_us, flying_bytes) = (now_us, flying_bytes + range.len());
                    if is_paced {
                        room.sent(now_us, range.len());
                    }
                    let (offset, total_bytes) = (range.start, it.packed.len());
                    send(Part::Bytes { offset, total_bytes, bytes: it.packed.slice(range) });
                }
                if now_us >= it.sent_us + config.request_timeout_us {
                    it.sent_us = now_us;
                    send(Part::Label(it.label.clone()));
                }
            }
        }
        pieces.into_iter().for_each(|(to, piece)| self.send(to, Message::Piece(piece)));
    }

    pub fn take_receipt(&mut self, from: usize, receipt: Receipt) {
        let (now_us, Receipt { transfer, offset, sent_us, came_us, wants_more }) = (self.now_us(), receipt);
        let Some(queue) = self.transfers.outgoing.get_mut(&from) else { return };
        let Some(it) = queue.iter_mut().find(|it| it.id == transfer) else { return };
        let size_bytes = offset.and_then(|offset| Some(it.flying.remove(&offset)?.0 - offset)).unwrap_or(0);
        let passed = it.flying.extract_if(.., |_, &mut (_, at_us)| at_us + self.config.gap_us < sent_us);
        it.lost.extend(passed.map(|(offset, (end, _))| offset..end));
        it.heard_us = now_us;
        let has_more = it.packed.is_empty() || it.unsent.len() + it.lost.len() + it.flying.len() > 0;
        queue.retain(|it| wants_more && has_more || it.id != transfer);
        let known_us = self.excess_queue_us(from);
        if let Some(room) = self.transfers.rooms.get_mut(&from).filter(|_| self.config.is_far(from)) {
            room.received(now_us, sent_us, came_us, size_bytes, known_us);
        }
    }

    pub fn take_piece(&mut self, from: usize, Piece { transfer, sent_us, part }: Piece) {
        let (key, came_us, is_far) = ((from, transfer), self.now_us(), self.config.is_far(from));
        let Incoming { label, mut stage, .. } = match (self.transfers.incoming.remove(&key), &part) {
            (Some(incoming), _) => incoming,
            (None, Part::Label(label)) => {
                let is_second = self.arriving(!is_far).any(|other| other.meets(&label.brings));
                let mut stage = Stage::Arriving { pieces: BTreeMap::new(), size_bytes: 0 };
                if is_second {
                    label.answers.into_iter().for_each(|ticket| self.answer_declined(ticket));
                    stage = Stage::Ended;
                }
                Incoming { label: label.clone(), heard_us: came_us, stage }
            }
            (None, Part::Bytes { .. }) => return,
        };
        if !matches!(stage, Stage::Ended) && !self.still_wants(from, transfer, &label, &stage) {
            stage = Stage::Ended;
        }
        let offset = if let Part::Bytes { offset, .. } = part { Some(offset) } else { None };
        if let (Part::Bytes { offset, total_bytes, bytes }, Stage::Arriving { pieces, size_bytes }) =
            (part, &mut stage)
            && !pieces.contains_key(&offset)
        {
            *size_bytes += bytes.len();
            pieces.insert(offset, bytes);
            if *size_bytes >= total_bytes {
                let pieces = std::mem::take(pieces).into_values().collect();
                self.work(PackTask::Unpack { from, transfer, pieces, inflates: is_far });
                stage = Stage::Unpacking { size_bytes: total_bytes };
            }
        }
        let wants_more = matches!(stage, Stage::Arriving { .. });
        self.transfers.incoming.insert(key, Incoming { label, heard_us: came_us, stage });
        self.send(from, Message::Receipt(Receipt { transfer, offset, sent_us, came_us, wants_more }));
    }

    fn still_wants(&mut self, from: usize, transfer: u64, label: &Label, stage: &Stage) -> bool {
        if let Some(ticket) = label.answers {
            return self.answer_moved(ticket, from, transfer, stage.arrived_bytes());
        }
        let is_new = label.brings.stretches().any(|it| it.last > self.replica.accepted().at(it.source));
        is_new || label.brings.is_empty()
    }

    pub fn unpacked(&mut self, from: usize, transfer: u64) {
        self.transfers.incoming.entry((from, transfer)).and_modify(|it| it.stage = Stage::Ended);
    }

    /// The items in each transfer that is on its way here.
    pub fn arriving(&self, only_near: bool) -> impl Iterator<Item = &Holes> {
        self.labels().filter(move |&(from, _)| !only_near || self.config.is_near(from)).map(|it| &it.1.brings)
    }

    pub fn is_patch_arriving(&self) -> bool {
        self.labels().any(|(_, label)| label.is_patch)
    }

    /// The sender and label of each transfer that can go on.
    fn labels(&self) -> impl Iterator<Item = (usize, &Label)> {
        let is_alive =
            |(key, it): &(&(usize, u64), &Incoming)| !matches!(it.stage, Stage::Ended) && self.reaches(key.0);
        self.transfers.incoming.iter().filter(is_alive).map(|(key, it)| (key.0, &it.label))
    }

    pub fn tick_transfers(&mut self) {
        let Transfers { mut outgoing, mut rooms, mut incoming, made, due_us } =
            std::mem::take(&mut self.transfers);
        let (now_us, silence_us) = (self.now_us(), self.config.silence_us);
        let is_within = |at_us: u64, silences: u64| now_us < at_us + silences * silence_us;
        outgoing.values_mut().for_each(|queue| queue.retain(|it| is_within(it.heard_us, KEPT_SILENCES)));
        outgoing.retain(|_, queue| !queue.is_empty());
        incoming.retain(|_, it| is_within(it.heard_us, KEPT_SILENCES));
        for (&(from, _), Incoming { label, stage, .. }) in &incoming {
            let pushed = (!label.brings.is_empty()).then_some(Purpose::FarGap);
            if let Some(purpose) = label.answers.map(|ticket| ticket.purpose).or(pushed)
                && self.config.is_far(from)
                && !matches!(stage, Stage::Ended)
            {
                self.claim(purpose);
            }
        }
        // A peer may come back by another route.
        rooms.retain(|&peer, it| {
            self.reaches(peer) && it.measured_us().is_none_or(|at_us| is_within(at_us, ROOM_SILENCES))
        });
        self.transfers = Transfers { outgoing, rooms, incoming, made, due_us };
    }
}
