//! The feed's compact form, in which each edit is written as its difference from an earlier one.
//!
//! An edit starts with its writer, and one writer's edits differ little from one to the next. So both ends
//! keep a table of the last edit that started in each way, and of where each stream has got to. A packed
//! message either continues from the one before it on its connection, or empties the tables first.
//!
//! ```text
//! message = fresh:u8 item*
//! item    = 0 FeedItem                          anything that does not fit what follows
//!         | 1+(stream*2+many) [Position] [count] edit*    a Position if the stream is new; a count unless it is 1
//! edit    = slot length:u8 run*
//! ```

use bytes::{Bytes, BytesMut};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{FeedItem, MAX_LIST_ITEMS, Position, StreamId, Vector, WireError, put_runs, take_runs};

/// Edits are alike if this many of their first bytes are.
const KEY_BYTES: usize = 7;
const MAX_EDIT_SLOTS: usize = 8_192;
const MAX_STREAM_SLOTS: usize = 256;
const ROOM_BYTES: usize = 2 << 10;

/// Packs the feed for one connection, or for many that are all sent the same.
#[derive(Debug, Default)]
pub struct Packer {
    is_continuing: bool,
    /// Each stream's slot and last batch.
    streams: FxHashMap<StreamId, (usize, u64)>,
    edits: FxHashMap<[u8; KEY_BYTES], (usize, Vec<u8>)>,
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("a vector takes any bytes");
}

impl Packer {
    /// The next message, for [`ToCopy::Packed`](crate::ToCopy::Packed). It may hold up to
    /// [`MAX_LIST_ITEMS`] items and as many edits. A new packer's first message stands alone.
    pub fn pack<'a>(&mut self, items: impl IntoIterator<Item = &'a FeedItem>) -> Bytes {
        if self.edits.len() > MAX_EDIT_SLOTS / 2 || self.streams.len() > MAX_STREAM_SLOTS / 2 {
            *self = Self::default();
        }
        let mut out = Vec::with_capacity(ROOM_BYTES);
        out.push(u8::from(!std::mem::replace(&mut self.is_continuing, true)));
        for item in items {
            match item {
                &FeedItem::Batch { stream, seq, ref edits } if self.fits(stream, seq, edits) => {
                    self.pack_header(&mut out, Position { stream, seq }, edits.len());
                    edits.iter().for_each(|edit| self.pack_edit(&mut out, edit));
                }
                _ => {
                    put(&mut out, &(0u8, item));
                    if let FeedItem::Batch { stream, seq, .. } = item {
                        self.streams.entry(*stream).and_modify(|(_, last)| *last = *seq);
                    }
                }
            }
        }
        out.into()
    }

    fn fits(&self, stream: StreamId, seq: u64, edits: &[Bytes]) -> bool {
        let has_slot = match self.streams.get(&stream) {
            Some(&(_, last)) => last.checked_add(1) == Some(seq),
            None => self.streams.len() < MAX_STREAM_SLOTS,
        };
        has_slot
            && self.edits.len() + edits.len() <= MAX_EDIT_SLOTS
            && edits.iter().all(|edit| (KEY_BYTES..=u8::MAX.into()).contains(&edit.len()))
    }

    fn pack_header(&mut self, out: &mut Vec<u8>, at: Position, count: usize) {
        let new_slot = self.streams.len();
        let (slot, last) = self.streams.entry(at.stream).or_insert((new_slot, 0));
        *last = at.seq;
        put(out, &(1 + *slot * 2 + usize::from(count != 1)));
        if *slot == new_slot {
            put(out, &at);
        }
        if count != 1 {
            put(out, &count);
        }
    }

    fn pack_edit(&mut self, out: &mut Vec<u8>, edit: &[u8]) {
        let (key, new_slot) = (*edit.first_chunk().expect("its length was checked"), self.edits.len());
        let (slot, last) = self.edits.entry(key).or_insert((new_slot, Vec::new()));
        put(out, &(*slot, edit.len() as u8));
        put_runs(out, last, edit);
        edit.clone_into(last);
    }
}

/// Reads the packed messages of one connection, in order.
#[derive(Clone, Debug, Default)]
pub struct Unpacker {
    streams: Vec<Position>,
    /// Each has room for the longest, so that changing one waits for no memory.
    edits: Vec<[u8; u8::MAX as usize + 1]>,
    /// Where the next edits go, so that many share one allocation.
    room: BytesMut,
}

fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

impl Unpacker {
    /// The items of the next message. After an error the connection must be closed.
    pub fn unpack(&mut self, message: &[u8]) -> Result<Vec<FeedItem>, WireError> {
        self.unpack_beyond(message, &Vector::default())
    }

    /// The same, but the batches that `had` covers may come without their edits, which is quicker.
    pub fn unpack_beyond(&mut self, message: &[u8], had: &Vector) -> Result<Vec<FeedItem>, WireError> {
        self.items(message, had).ok_or_else(|| WireError::Malformed("a packed feed is garbled".into()))
    }

    fn items(&mut self, mut input: &[u8], had: &Vector) -> Option<Vec<FeedItem>> {
        if take::<bool>(&mut input)? {
            *self = Self::default();
        }
        let (mut items, mut spare_edits) = (Vec::new(), MAX_LIST_ITEMS);
        while !input.is_empty() && items.len() < MAX_LIST_ITEMS {
            items.push(match take::<usize>(&mut input)?.checked_sub(1) {
                Some(code) => self.batch(&mut input, code, &mut spare_edits, had)?,
                None => self.plain(&mut input, &mut spare_edits)?,
            });
        }
        input.is_empty().then_some(items)
    }

    fn plain(&mut self, input: &mut &[u8], spare_edits: &mut usize) -> Option<FeedItem> {
        let item = take(input)?;
        if let FeedItem::Batch { stream, seq, edits } = &item {
            *spare_edits = spare_edits.checked_sub(edits.len())?;
            self.streams.iter_mut().filter(|at| at.stream == *stream).for_each(|at| at.seq = *seq);
        }
        Some(item)
    }

    fn batch(
        &mut self,
        input: &mut &[u8],
        code: usize,
        spare_edits: &mut usize,
        had: &Vector,
    ) -> Option<FeedItem> {
        let slot = code / 2;
        if slot == self.streams.len() && slot < MAX_STREAM_SLOTS {
            self.streams.push(take(input)?);
        } else {
            let at = self.streams.get_mut(slot)?;
            at.seq = at.seq.checked_add(1)?;
        }
        let count = if code % 2 == 1 { take(input)? } else { 1 };
        *spare_edits = spare_edits.checked_sub(count)?;
        let Position { stream, seq } = self.streams[slot];
        if seq <= had.get(stream) {
            (0..count).try_for_each(|_| self.read_edit(input).map(drop))?;
            return Some(FeedItem::Batch { stream, seq, edits: Vec::new() });
        }
        let mut edits = Vec::with_capacity(count.min(input.len()));
        (0..count).try_for_each(|_| self.edit(input).map(|edit| edits.push(edit)))?;
        Some(FeedItem::Batch { stream, seq, edits })
    }

    /// Reads an edit into the table, and returns its slot and its length.
    fn read_edit(&mut self, input: &mut &[u8]) -> Option<(usize, usize)> {
        let (slot, length): (usize, u8) = take(input)?;
        if slot == self.edits.len() && slot < MAX_EDIT_SLOTS {
            self.edits.push([0; _]);
        }
        take_runs(input, &mut self.edits.get_mut(slot)?[..length.into()])?;
        Some((slot, length.into()))
    }

    fn edit(&mut self, input: &mut &[u8]) -> Option<Bytes> {
        let (slot, length) = self.read_edit(input)?;
        if self.room.capacity() < length {
            self.room.reserve(ROOM_BYTES);
        }
        self.room.extend_from_slice(&self.edits[slot][..length]);
        Some(self.room.split().freeze())
    }
}
