//! What surrounds columns: four bytes that name the format, a version byte, and a byte that says whether the rest
//! is a zlib stream. The rest is a header, and then each column after its length. Version 5 ends with a list of
//! [removed identities](crate::removed), and without one, version 2 is written. Versions 3 and 4 end with lists of lost work,
//! which are skipped.

use std::borrow::Cow;
use std::io::{ErrorKind, Read, Write};

use serde::{Deserialize, Serialize};

use crate::checks::stored::CHECK_COLUMNS;
use crate::columns::{Column, Reader};
use crate::edit::require;
use crate::{DecodeError, Id, SNAPSHOT_VERSION};

const WITHOUT_LISTS: u8 = 2;
/// Setting up the compressor costs more than it can save on less than this.
const COMPRESS_FROM_BYTES: usize = 16 << 10;
pub(crate) const TOO_LARGE: &str = "the layout is larger than this program can hold";
/// Columns usually inflate to a little less than so many times their size, so that much room is made, up to a limit.
const USUAL_RATIO: usize = 6;
const MOST_RESERVED_BYTES: usize = 512 << 20;

pub(crate) fn seal(
    magic: &[u8],
    header: &impl Serialize,
    columns: impl IntoIterator<Item = Column>,
    removed: &[Id],
) -> Vec<u8> {
    let mut pieces = vec![encoded(header)];
    for column in columns {
        pieces.extend([encoded(&column.bytes.len()), column.bytes]);
    }
    pieces.extend((!removed.is_empty()).then(|| encoded(&removed)));
    let version = if removed.is_empty() { WITHOUT_LISTS } else { SNAPSHOT_VERSION };
    let compress = pieces.iter().map(Vec::len).sum::<usize>() >= COMPRESS_FROM_BYTES;
    let start = [magic, &[version, compress.into()]].concat();
    if !compress {
        return [start, pieces.concat()].concat();
    }
    // Joining the pieces first would hold a whole layout's columns twice.
    let mut encoder = flate2::write::ZlibEncoder::new(start, flate2::Compression::new(2));
    let written = pieces.into_iter().try_for_each(|piece| encoder.write_all(&piece));
    written.and_then(|()| encoder.finish()).expect("a vector takes any bytes")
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
            require(read.is_ok(), "the snapshot's compressed data is damaged")
                .map(|()| (plain.into(), version))
        }
        _ => Err(DecodeError::Invalid("this is not a Loft snapshot")),
    }
}

/// The header, `count` columns followed by those of the checks, which version 1 lacks, and the removed identities.
pub(crate) fn split<'a, H: Deserialize<'a>>(
    plain: &'a [u8],
    version: u8,
    count: usize,
) -> Result<(H, Vec<Reader<'a>>, Vec<Id>), DecodeError> {
    let mut whole = Reader::new(plain);
    let header = whole.take()?;
    let stored = if version == 1 { count } else { count + CHECK_COLUMNS };
    let mut columns: Vec<_> = (0..stored).map(|_| whole.take().map(Reader::new)).collect::<Result<_, _>>()?;
    columns.resize_with(count + CHECK_COLUMNS, Reader::default);
    let removed = match version {
        3 | 4 => return Ok((header, columns, Vec::new())),
        SNAPSHOT_VERSION => whole.take()?,
        _ => Vec::new(),
    };
    require(whole.rest.is_empty(), "bytes follow the snapshot").map(|()| (header, columns, removed))
}
