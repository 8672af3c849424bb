//! An **image**: a built layout as it lies in memory, solver and all. It opens several times as fast as a snapshot,
//! and is ten times the size, so it suits a local cache.
//!
//! Each [piece](loft_solver::image) is cut into frames, which lie in any order. Then come a directory of the frames
//! with their checksums, its length, and its hash. That is keyed by the caller's *label*. An image is checked against
//! damage, but is otherwise trusted, so the label must tell this build of the program from every other.

use std::cmp::Reverse;
use std::io::{self, ErrorKind, Write};
use std::sync::{Mutex, PoisonError};

use loft_solver::image::{InPieces, Reads, Writes};
use postcard::Error::{DeserializeUnexpectedEnd, SerializeBufferFull};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::columns::Reader;
use crate::parallel::Crew;

/// A frame stays in the processor's cache while it is checked and read.
const FRAME_BYTES: usize = 128 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();
const END_BYTES: usize = LENGTH_BYTES + blake3::OUT_LEN;

#[derive(Serialize, Deserialize)]
struct Frame {
    offset: u64,
    bytes: usize,
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
struct Directory {
    items: usize,
    pieces: Vec<Vec<Frame>>,
}

fn checksum(bytes: &[u8]) -> u32 {
    let mut sum = flate2::Crc::new();
    sum.update(bytes);
    sum.sum()
}

fn seal(label: &[u8], directory: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(label).as_bytes(), directory)
}

type Append<'a> = &'a (dyn Fn(&[u8]) -> io::Result<u64> + Sync);
type ReadAt<'a> = &'a (dyn Fn(&mut [u8], u64) -> io::Result<()> + Sync);

/// Writes one piece. No text lies across two frames.
struct Output<'a> {
    append: Append<'a>,
    frame: Vec<u8>,
    frames: &'a mut io::Result<Vec<Frame>>,
}

impl Output<'_> {
    #[cold]
    fn end_frame(&mut self) -> postcard::Result<()> {
        let (bytes, checksum) = (self.frame.len(), checksum(&self.frame));
        match (self.append)(&self.frame) {
            Ok(offset) => self.frames.iter_mut().for_each(|all| all.push(Frame { offset, bytes, checksum })),
            Err(error) => *self.frames = Err(error),
        }
        self.frame.clear();
        self.frames.as_ref().map(drop).map_err(|_| SerializeBufferFull)
    }
}

impl postcard::ser_flavors::Flavor for Output<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.frame.extend_from_slice(bytes);
        if self.frame.len() < FRAME_BYTES { Ok(()) } else { self.end_frame() }
    }

    fn finalize(mut self) -> postcard::Result<()> {
        self.end_frame()
    }
}

/// Reads one piece.
struct Input<'a> {
    read_at: ReadAt<'a>,
    frames: std::slice::Iter<'a, Frame>,
    frame: Vec<u8>,
    taken: usize,
}

impl Input<'_> {
    #[cold]
    fn next_frame(&mut self) -> postcard::Result<()> {
        let next = self.frames.next().ok_or(DeserializeUnexpectedEnd)?;
        self.frame.resize(next.bytes, 0);
        self.taken = 0;
        let is_sound =
            (self.read_at)(&mut self.frame, next.offset).is_ok() && checksum(&self.frame) == next.checksum;
        is_sound.then_some(()).ok_or(DeserializeUnexpectedEnd)
    }
}

impl<'a> postcard::de_flavors::Flavor<'a> for Input<'a> {
    type Remainder = ();
    type Source = ();

    #[inline(always)]
    fn pop(&mut self) -> postcard::Result<u8> {
        loop {
            if let Some(&byte) = self.frame.get(self.taken) {
                self.taken += 1;
                return Ok(byte);
            }
            self.next_frame()?;
        }
    }

    /// Nothing in a layout borrows from its image.
    fn try_take_n(&mut self, _: usize) -> postcard::Result<&'a [u8]> {
        Err(postcard::Error::WontImplement)
    }

    #[inline]
    fn try_take_n_temp<'b>(&'b mut self, count: usize) -> postcard::Result<&'b [u8]>
    where
        'a: 'b,
    {
        if self.taken + count > self.frame.len() {
            self.next_frame()?;
        }
        self.taken += count;
        self.frame.get(self.taken - count..self.taken).ok_or(DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

type WriteJob<'a> = Box<dyn FnOnce(Output) -> postcard::Result<()> + Send + 'a>;
type ReadJob<'a> = Box<dyn FnOnce(Input) -> postcard::Result<()> + Send + 'a>;

struct Jobs<'l, T>(&'l mut Vec<T>);

impl<'a> Writes<'a> for Jobs<'_, WriteJob<'a>> {
    fn piece(&mut self, piece: &'a (impl Serialize + Sync)) {
        self.0.push(Box::new(move |output| postcard::serialize_with_flavor(piece, output)));
    }
}

impl<'a> Reads<'a> for Jobs<'_, ReadJob<'a>> {
    fn piece(&mut self, piece: &'a mut (impl DeserializeOwned + Send)) {
        self.0.push(Box::new(move |input| {
            Deserialize::deserialize(&mut postcard::Deserializer::from_flavor(input))
                .map(|read| *piece = read)
        }));
    }
}

impl Layout {
    /// Writes its image.
    pub fn write_image(&self, label: &[u8], file: impl Write + Send) -> io::Result<()> {
        self.unprepared().write_memory(label, file)
    }

    fn write_memory(&self, label: &[u8], file: impl Write + Send) -> io::Result<()> {
        let file = Mutex::new((file, 0));
        let append = |bytes: &[u8]| {
            let (file, end) = &mut *file.lock().unwrap_or_else(PoisonError::into_inner);
            file.write_all(bytes).map(|()| std::mem::replace(end, *end + bytes.len() as u64))
        };
        // Checks share their compiled rules, which a derived form would repeat.
        let checks = self.check_columns(|_| true).map(|column| column.bytes);
        let mut jobs = Vec::<WriteJob>::new();
        self.write(&mut Jobs(&mut jobs));
        Jobs(&mut jobs).piece(&checks);
        let pieces = self.crew().share(jobs, |job| {
            let mut frames = Ok(Vec::new());
            let outcome = job(Output { append: &append, frame: Vec::new(), frames: &mut frames });
            frames.and_then(|frames| outcome.map(|()| frames).map_err(io::Error::other))
        });
        let (items, pieces) =
            (self.shapes.len() + self.constraints.len(), pieces.into_iter().collect::<Result<_, _>>()?);
        let directory = postcard::to_stdvec(&Directory { items, pieces }).map_err(io::Error::other)?;
        let (length, seal) = ((directory.len() as u32).to_le_bytes(), seal(label, &directory));
        append(&[&directory[..], &length, seal.as_bytes()].concat()).map(drop)
    }

    /// Reads an image of so many bytes, given how to fill a buffer from any offset. It fails unless the image is whole
    /// and was written with the same label.
    pub fn read_image(
        label: &[u8],
        bytes: u64,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<()> + Sync,
    ) -> io::Result<Self> {
        let last = |count: usize| {
            let (offset, mut last) =
                (bytes.checked_sub(count as u64).ok_or(ErrorKind::InvalidData)?, vec![0; count]);
            read_at(&mut last, offset).map(|()| last)
        };
        let length = u32::from_le_bytes(*last(END_BYTES)?.first_chunk().expect("it is longer")) as usize;
        let end = last(length.saturating_add(END_BYTES))?;
        if seal(label, &end[..length]) != end[length + LENGTH_BYTES..] {
            return Err(ErrorKind::InvalidData.into());
        }
        let directory: Directory = postcard::from_bytes(&end[..length]).map_err(io::Error::other)?;

        let (mut layout, mut checks): (Self, [Vec<u8>; crate::checks::stored::CHECK_COLUMNS]) =
            Default::default();
        let mut jobs = Vec::<ReadJob>::new();
        layout.read(&mut Jobs(&mut jobs));
        Jobs(&mut jobs).piece(&mut checks);
        let mut jobs = Vec::from_iter(jobs.into_iter().zip(&directory.pieces));
        jobs.sort_by_key(|(_, frames)| Reverse(frames.len()));
        let outcomes = Crew::for_items(directory.items).share(jobs, |(job, frames)| {
            job(Input { read_at: &read_at, frames: frames.iter(), frame: Vec::new(), taken: 0 })
        });
        outcomes.into_iter().collect::<Result<(), _>>().map_err(|_| ErrorKind::InvalidData)?;
        layout.constraints.reindex(|slot| layout.solver.priority(loft_solver::Con(slot)));
        layout.checks.registry.hidden = layout.constraints.hidden.emptied();
        let checks = layout.read_checks(&mut checks.each_ref().map(|it| Reader::new(it)), layout.latest_time);
        checks.map_err(io::Error::other)?.described.into_iter().for_each(|check| _ = layout.add_check(check));
        Ok(layout)
    }
}
