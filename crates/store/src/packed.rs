//! Files that are kept long and seldom read, in under a quarter of the room.
//!
//! A packed segment takes the place of a finished one, under its name, and every record keeps its position. It is a
//! [sealed](crate::sealed) file, whose blocks can each be unpacked alone.

use std::io::{self, Read, Write};

use lzma_rust2::{Lzma2Options, Lzma2Reader, Lzma2Writer};
use serde::{Deserialize, Serialize};

use crate::{Error, RECORD_OVERHEAD_BYTES};

/// What a packed file starts with. No record is that long, and no torn write leaves it.
pub(crate) const MAGIC: &[u8; 16] = b"\xff\xff\xff\xffloft packed\n";
/// A block ends with the record that takes it past this, and refers back no further.
const BLOCK_BYTES: usize = 512 << 10;
/// The higher ones take five times as long, for a tenth less. See journal/packing-a-long-cut.md.
const PRESET: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Block {
    /// The offset of its first record.
    start: u64,
    packed: Vec<u8>,
}

/// A finished segment.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Segment {
    /// As it was written.
    pub size_bytes: u64,
    blocks: Vec<Block>,
    /// The records of the block that was last read, each with its offset, and while packing those of the next.
    #[serde(skip)]
    open: Vec<(u64, Vec<u8>)>,
}

impl Segment {
    pub fn push(&mut self, record: &[u8]) {
        self.open.push((self.size_bytes, record.into()));
        self.size_bytes += (RECORD_OVERHEAD_BYTES + record.len()) as u64;
        if self.size_bytes - self.open[0].0 >= BLOCK_BYTES as u64 {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let Some(&(start, _)) = self.open.first() else { return };
        let records = Vec::from_iter(self.open.drain(..).map(|(_, record)| record));
        let packed = compress(&postcard::to_stdvec(&records).expect("plain data always encodes"));
        self.blocks.push(Block { start, packed });
    }

    pub fn encode(mut self) -> Vec<u8> {
        self.end_block();
        postcard::to_extend(&self, MAGIC.to_vec()).expect("plain data always encodes")
    }

    pub fn decode(file: &str, body: &[u8]) -> Result<Self, Error> {
        let body = body.strip_prefix(MAGIC).unwrap_or_default();
        postcard::from_bytes(body).map_err(|error| Error::damaged(file, error.to_string()))
    }

    /// The record at `offset`, if one starts there.
    pub fn record(&mut self, offset: u64) -> Option<&[u8]> {
        let block = &self.blocks[self.blocks.partition_point(|it| it.start <= offset).checked_sub(1)?];
        if self.open.first().is_none_or(|(start, _)| *start != block.start) {
            let records: Vec<Vec<u8>> = postcard::from_bytes(&expand(&block.packed).ok()?).ok()?;
            let mut end = block.start;
            let place = |record: Vec<u8>| {
                let next = end + (RECORD_OVERHEAD_BYTES + record.len()) as u64;
                (std::mem::replace(&mut end, next), record)
            };
            self.open = records.into_iter().map(place).collect();
        }
        Some(&self.open[self.open.binary_search_by_key(&offset, |it| it.0).ok()?].1)
    }
}

pub(crate) fn pack_blob(contents: &[u8]) -> Vec<u8> {
    [&MAGIC[..], &compress(contents)].concat()
}

/// The contents of a blob, packed or not.
pub(crate) fn unpack_blob(file: &str, body: Vec<u8>) -> Result<Vec<u8>, Error> {
    match body.strip_prefix(MAGIC) {
        Some(packed) => expand(packed).map_err(|error| Error::damaged(file, error.to_string())),
        None => Ok(body),
    }
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut options = Lzma2Options::with_preset(PRESET);
    options.lzma_options.dict_size =
        bytes.len().clamp(lzma_rust2::DICT_SIZE_MIN as usize, BLOCK_BYTES) as u32;
    let mut writer = Lzma2Writer::new(Vec::new(), options);
    writer.write_all(bytes).and_then(|()| writer.finish()).expect("a vector takes any bytes")
}

fn expand(packed: &[u8]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    Lzma2Reader::new(packed, BLOCK_BYTES as u32, None).read_to_end(&mut bytes).map(|_| bytes)
}
