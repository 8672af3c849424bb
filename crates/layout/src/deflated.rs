//! The encoding of a very large edit, such as an import: its heading, a count of no ops, and then its ops as a zlib
//! stream. It is stored and sent in that form all the way, and is about a fifth of the size.
//!
//! Nodes judge how much work an edit is by its length. So a stream is never short, and never stands for much more
//! than its length, either as bytes or in memory.

use std::io::{Read, Write};

use crate::bounds::{Bounds, is_light, take};
use crate::edit::require;
use crate::{DecodeError, Edit, MAX_EDIT_BYTES, Op};

const MIN_STREAM_BYTES: usize = 1 << 20;
/// A shorter edit is not deflated.
pub(crate) const DEFLATE_FROM_BYTES: usize = 2 * MIN_STREAM_BYTES;
const MAX_RATIO: usize = 16;

fn may_stand_for(stream_bytes: usize, plain_bytes: usize) -> bool {
    stream_bytes >= MIN_STREAM_BYTES
        && plain_bytes <= MAX_EDIT_BYTES.min(stream_bytes.saturating_mul(MAX_RATIO))
}

/// The deflated form of an edit, given its plain form, if it may have one.
pub(crate) fn deflate(edit: &Edit, plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() < DEFLATE_FROM_BYTES {
        return None;
    }
    let heading = edit.heading_for(None);
    let (heading_bytes, ops) = (heading.len(), &plain[heading.len() - 1..]);
    let mut encoder = flate2::write::ZlibEncoder::new(heading, flate2::Compression::new(3));
    let whole = encoder.write_all(ops).and_then(|()| encoder.finish()).expect("a vector takes any bytes");
    let stream_bytes = whole.len() - heading_bytes;
    let is_light = is_light(&edit.ops, stream_bytes);
    (whole.len() < plain.len() && may_stand_for(stream_bytes, ops.len()) && is_light).then_some(whole)
}

/// The ops in what follows the heading.
pub(crate) fn inflate(stream: &[u8], bounds: Bounds) -> Result<Vec<Op>, DecodeError> {
    require(may_stand_for(stream.len(), 0), "bytes follow the edit")?;
    let (mut decoder, mut plain) = (flate2::bufread::ZlibDecoder::new(stream), Vec::new());
    let limit_bytes = MAX_EDIT_BYTES.min(stream.len().saturating_mul(MAX_RATIO));
    let read = decoder.by_ref().take(limit_bytes as u64 + 1).read_to_end(&mut plain);
    require(read.is_ok(), "the edit's compressed data is damaged")?;
    require(may_stand_for(stream.len(), plain.len()), "the edit inflates past its limit")?;
    require(decoder.get_ref().is_empty(), "bytes follow the edit")?;
    let mut ops = &plain[..];
    bounds.for_length(stream.len()).read_ops(take(&mut ops)?, ops)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Field, Value, Writer};

    fn creations(count: u64, name: impl Fn(u64) -> String) -> Edit {
        let values = || Field::standard("box").iter().map(|_| Value::Text(String::new())).collect();
        let create = |index| Op::Create { name: name(index).into(), kind: "box".into(), values: values() };
        Edit { writer: Writer::from_random(7), seq: 1, time: 5, ops: (0..count).map(create).collect() }
    }

    fn varied() -> Edit {
        creations(200_000, |index| format!("box number {:x}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15)))
    }

    #[test]
    fn a_large_edit_is_deflated_and_keeps_its_heading() {
        let edit = varied();
        let bytes = edit.encode();
        assert!(bytes.len() * 2 < postcard::to_stdvec(&edit).unwrap().len());
        assert_eq!(Edit::heading(&bytes), Ok((edit.writer, 1, 5)));
        assert!(Edit::decode_new(&bytes) == Ok(edit));
    }

    #[test]
    fn an_edit_that_would_pass_for_a_small_one_is_not_deflated() {
        let edit = creations(200_000, |_| "the same".into());
        assert!(deflate(&edit, &postcard::to_stdvec(&edit).unwrap()).is_none());
        let bytes = edit.encode();
        assert!(bytes.len() > MIN_STREAM_BYTES && is_light(&edit.ops, bytes.len()));
        assert!(Edit::decode_new(&bytes) == Ok(edit));
    }

    #[test]
    fn a_stream_of_many_light_ops_is_never_made_and_is_read_only_if_it_has_been_saved() {
        let saw =
            |index: u64| Op::Saw { age_us: 1, tag: blake3::hash(&index.to_le_bytes()).as_bytes()[0] % 8 };
        let edit = Edit { ops: (0..3_000_000).map(saw).collect(), ..creations(0, |_| String::new()) };
        assert!(edit.encode() == postcard::to_stdvec(&edit).unwrap());
        let heading = creations(0, |_| String::new()).encode();
        let mut encoder = flate2::write::ZlibEncoder::new(heading, flate2::Compression::new(3));
        encoder.write_all(&postcard::to_stdvec(&edit.ops).unwrap()).unwrap();
        let bytes = encoder.finish().unwrap();
        assert_eq!(Edit::decode_new(&bytes).err(), Some(DecodeError::Invalid(crate::bounds::TOO_HEAVY)));
        assert!(Edit::decode(&bytes) == Ok(edit));
    }

    #[test]
    fn a_stream_that_is_cut_short_or_followed_is_refused() {
        let bytes = varied().encode();
        assert!(Edit::decode(&bytes[..bytes.len() - 1]).is_err());
        assert!(Edit::decode(&[&bytes[..], &[0]].concat()).is_err());
    }

    #[test]
    fn a_stream_that_inflates_too_far_is_refused() {
        let mut encoder = flate2::write::ZlibEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(&vec![0; 32 << 20]).unwrap();
        let mut stream = encoder.finish().unwrap();
        stream.resize(MIN_STREAM_BYTES, 0);
        assert_eq!(
            inflate(&stream, Bounds::Saved),
            Err(DecodeError::Invalid("the edit inflates past its limit"))
        );
    }
}
