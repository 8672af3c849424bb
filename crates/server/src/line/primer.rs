//! Compressing reports and the consensus log's messages, which differ little from the last of their kind.
//!
//! A *primer* is one of each, which both ends keep as a dictionary. The sender offers a new one now and then, and uses it
//! once a receipt names it. So only what has changed crosses, and a lost bundle spoils no other.

use std::collections::BTreeMap;

use lz4_flex::block::{compress_with_dict, decompress_with_dict};

use super::pack::{put, take};
use crate::message::{Channel, Message};

const OFFER_INTERVAL_US: u64 = 2_000_000;
const KEPT: usize = 3;
/// A longer message is no example.
const EXAMPLE_BYTES: usize = 4 << 10;

type Primer = (u32, Vec<u8>);

#[derive(Default)]
pub(super) struct Compressor {
    unsent: Vec<u8>,
    /// The last report, and the last other message.
    examples: [Vec<u8>; 2],
    offers: u32,
    next_offer_us: u64,
    offered: Option<Primer>,
    used: Option<Primer>,
}

impl Compressor {
    pub fn add(&mut self, message: &Message) {
        let start = self.unsent.len();
        put(&mut self.unsent, message);
        if self.unsent.len() - start <= EXAMPLE_BYTES {
            self.unsent[start..]
                .clone_into(&mut self.examples[usize::from(!matches!(message, Message::Report(_)))]);
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Gives back the messages that have been added.
    pub fn take_back(&mut self) -> Vec<Message> {
        let mut input = &std::mem::take(&mut self.unsent)[..];
        std::iter::from_fn(|| take(&mut input)).collect()
    }

    /// All that has been added since the last call.
    pub fn take_unsent(&mut self, now_us: u64) -> Vec<u8> {
        let (mut plain, mut out) = (Vec::new(), Vec::new());
        if self.unsent.is_empty() {
            return out;
        }
        let is_due = now_us >= self.next_offer_us;
        if is_due {
            (self.offers, self.next_offer_us) = (self.offers + 1, now_us + OFFER_INTERVAL_US);
            self.offered = Some((self.offers, self.examples.concat()));
        }
        put(&mut plain, &self.offered.as_ref().filter(|_| is_due));
        plain.append(&mut self.unsent);
        put(&mut out, &(self.used.as_ref().map(|it| it.0), plain.len()));
        out.extend(compress_with_dict(&plain, self.used.as_ref().map_or(&[], |it| &it.1)));
        out
    }

    /// Takes the newest primer that the other end has, as far as is known.
    pub fn confirm(&mut self, newest: Option<u32>) {
        let confirmed = self.offered.take_if(|it| Some(it.0) == newest);
        self.used = confirmed.or(self.used.take().filter(|_| newest.is_some()));
    }
}

#[derive(Default)]
pub(super) struct Decompressor {
    primers: BTreeMap<u32, Vec<u8>>,
}

impl Decompressor {
    pub fn newest(&self) -> Option<u32> {
        self.primers.keys().next_back().copied()
    }

    /// A bundle's messages, unless it has none, is garbled, or needs a primer that has been forgotten.
    pub fn take(&mut self, mut input: &[u8]) -> Option<Vec<Message>> {
        let (used, length): (Option<u32>, usize) = take(&mut input)?;
        let primer = used.map_or(Some(&[][..]), |id| self.primers.get(&id).map(Vec::as_slice))?;
        let mut plain = &decompress_with_dict(input, length.min(Channel::MAX_SMALL_BYTES), primer).ok()?[..];
        self.primers.extend(take::<Option<Primer>>(&mut plain)?);
        if let Some(&oldest) = self.primers.keys().filter(|&&id| Some(id) != used).nth_back(KEPT) {
            self.primers.remove(&oldest);
        }
        Some(std::iter::from_fn(|| take(&mut plain)).filter(Message::is_bundled).collect())
    }
}
