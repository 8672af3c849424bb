//! What surrounds columns: four bytes that name the format, a version byte, and a byte that says whether the rest
//! is one zlib stream, as it was up to version 5. The rest is a header, and then each column after its length.
//!
//! | version | also has |
//! |---|---|
//! | 1 | no columns for checks |
//! | 3, 4 | at the end, lists of lost work, which are skipped |
//! | 5 | at the end, a list of [removed identities](crate::removed) |
//! | 6 | that list after the header, and any number of columns, each [packed](pack) by itself |

use std::borrow::Cow;
use std::io::{ErrorKind, Read, Write};

use flate2::{Decompress, FlushDecompress, Status};
use serde::{Deserialize, Serialize};

use crate::checks::stored::CHECK_COLUMNS;
use crate::columns::{Column, Reader};
use crate::edit::require;
use crate::{DecodeError, Id, SNAPSHOT_VERSION};

/// The first version that has further attributes by column.
pub(crate) const BY_COLUMN: u8 = 6;
/// Setting up the compressor costs more than it can save on less than this.
const COMPRESS_FROM_BYTES: usize = 1 << 10;
pub(crate) const TOO_LARGE: &str = "the layout is larger than this program can hold";
const DAMAGED: &str = "the snapshot's compressed data is damaged";
/// Columns usually inflate to a little less than so many times their size, so that much room is made, up to a limit.
const USUAL_RATIO: usize = 6;
const MOST_RESERVED_BYTES: usize = 512 << 20;
/// No zlib stream inflates by more.
const MOST_RATIO: usize = 1_032;

/// A column as it is stored: its length and a zlib stream, or else 0 and its plain bytes.
pub(crate) fn pack(column: &Column) -> Vec<u8> {
    if column.bytes.len() < COMPRESS_FROM_BYTES {
        return [&[0], &column.bytes[..]].concat();
    }
    let mut encoder =
        flate2::write::ZlibEncoder::new(encoded(&column.bytes.len()), flate2::Compression::new(2));
    encoder.write_all(&column.bytes).and_then(|()| encoder.finish()).expect("a vector takes any bytes")
}

pub(crate) fn seal(magic: &[u8], header: &impl Serialize, packed: Vec<Vec<u8>>, removed: &[Id]) -> Vec<u8> {
    let mut pieces = vec![magic.into(), vec![SNAPSHOT_VERSION, 0], encoded(&(header, removed))];
    pieces.extend(packed.into_iter().flat_map(|column| [encoded(&column.len()), column]));
    pieces.concat()
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector takes any bytes")
}

/// The bytes for [`split`], and their version.
pub(crate) fn inflate<'a>(magic: &[u8], bytes: &'a [u8]) -> Result<(Cow<'a, [u8]>, u8), DecodeError> {
    match bytes.strip_prefix(magic) {
        Some(&[version, ..]) if !(1..=SNAPSHOT_VERSION).contains(&version) => {
            Err(DecodeError::Version(version))
        }
        Some(&[version, 0, ref plain @ ..]) => Ok((plain.into(), version)),
        Some(&[version, 1, ref packed @ ..]) => {
            let mut plain =
                Vec::with_capacity(packed.len().min(MOST_RESERVED_BYTES / USUAL_RATIO) * USUAL_RATIO);
            let read = flate2::read::ZlibDecoder::new(packed).read_to_end(&mut plain);
            require(!read.as_ref().is_err_and(|error| error.kind() == ErrorKind::OutOfMemory), TOO_LARGE)?;
            plain.shrink_to_fit();
            require(read.is_ok(), DAMAGED).map(|()| (plain.into(), version))
        }
        _ => Err(DecodeError::Invalid("this is not a Loft snapshot")),
    }
}

/// A column that has yet to be read.
#[derive(Clone, Copy)]
pub(crate) enum Stored<'a> {
    Plain(&'a [u8]),
    Deflated { plain_bytes: usize, stream: &'a [u8] },
}

impl<'a> Stored<'a> {
    pub fn of_packed(packed: &'a [u8]) -> Result<Self, DecodeError> {
        let (plain_bytes, rest): (usize, _) = postcard::take_from_bytes(packed)?;
        require(plain_bytes / MOST_RATIO <= rest.len(), DAMAGED)?;
        Ok(if plain_bytes == 0 { Self::Plain(rest) } else { Self::Deflated { plain_bytes, stream: rest } })
    }

    pub fn plain_bytes(&self) -> usize {
        match *self {
            Self::Plain(bytes) => bytes.len(),
            Self::Deflated { plain_bytes, .. } => plain_bytes,
        }
    }

    pub fn unpack(&self) -> Result<Cow<'a, [u8]>, DecodeError> {
        match *self {
            Self::Plain(bytes) => Ok(bytes.into()),
            Self::Deflated { plain_bytes, stream } => {
                let mut plain = Vec::new();
                require(plain.try_reserve_exact(plain_bytes).is_ok(), TOO_LARGE)?;
                let status =
                    Decompress::new(true).decompress_vec(stream, &mut plain, FlushDecompress::Finish);
                let is_whole = matches!(status, Ok(Status::StreamEnd)) && plain.len() == plain_bytes;
                require(is_whole, DAMAGED).map(|()| plain.into())
            }
        }
    }
}

/// Some columns that belong together, ready to be read.
pub(crate) struct Unpacked<'a>(Result<Vec<Cow<'a, [u8]>>, DecodeError>);

impl<'a> Unpacked<'a> {
    pub fn new(columns: &[Stored<'a>]) -> Self {
        Self(columns.iter().map(Stored::unpack).collect())
    }

    /// Has a function read them, which it must do to their ends.
    pub fn read<T>(
        self,
        read: impl FnOnce(&mut [Reader]) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        let plain = self.0?;
        let mut columns = Vec::from_iter(plain.iter().map(|bytes| Reader::new(bytes)));
        let outcome = read(&mut columns)?;
        require(columns.iter().all(|column| column.rest.is_empty()), "bytes follow the snapshot")
            .map(|()| outcome)
    }
}

/// The header, the columns and the removed identities. The first `count` columns are followed by those of the checks.
pub(crate) fn split<'a, H: Deserialize<'a>>(
    plain: &'a [u8],
    version: u8,
    count: usize,
) -> Result<(H, Vec<Stored<'a>>, Vec<Id>), DecodeError> {
    let mut whole = Reader::new(plain);
    let header = whole.take()?;
    if version >= BY_COLUMN {
        let (removed, mut columns) = (whole.take()?, Vec::new());
        while !whole.rest.is_empty() || columns.len() < count + CHECK_COLUMNS {
            columns.push(Stored::of_packed(whole.take()?)?);
        }
        return Ok((header, columns, removed));
    }
    let stored = if version == 1 { count } else { count + CHECK_COLUMNS };
    let mut columns: Vec<_> =
        (0..stored).map(|_| whole.take().map(Stored::Plain)).collect::<Result<_, _>>()?;
    columns.resize(count + CHECK_COLUMNS, Stored::Plain(&[]));
    let removed = match version {
        3 | 4 => return Ok((header, columns, Vec::new())),
        5 => whole.take()?,
        _ => Vec::new(),
    };
    require(whole.rest.is_empty(), "bytes follow the snapshot").map(|()| (header, columns, removed))
}
