//! Messages to frames and back.
//!
//! A frame is a piece of a postcard message, then one byte that says whether more pieces follow.
//! No frame is longer than [`MAX_FRAME_BYTES`], so a peer that is sending a snapshot or an import is
//! visibly alive. The frames of one message are never interleaved with those of another.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Level, MAX_FRAME_BYTES, MAX_MESSAGE_BYTES};

/// The most that a node sends a copy in one WebSocket message. TLS passes no less on at once.
pub const PIECE_BYTES: usize = 16 << 10;

const LAST: u8 = 0;
const MORE: u8 = 1;

/// Why bytes from a connection could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The other end's program has this level.
    #[error("the other end has protocol level {0}, and this program level {own}", own = Level::own())]
    Level(Level),
    /// A frame or message is longer than this many bytes.
    #[error("a message is over the limit of {0} bytes")]
    TooLong(usize),
    /// The bytes are not a message.
    #[error("malformed message: {0}")]
    Malformed(String),
}

/// Encodes a message as one or more frames, which can be sent on any number of connections.
pub fn encode<T: Serialize>(message: &T) -> Vec<Bytes> {
    let mut body = postcard::to_extend(message, Vec::with_capacity(128)).expect("messages are plain data");
    if body.len() < MAX_FRAME_BYTES {
        body.push(LAST);
        return vec![body.into()];
    }
    let pieces = body.chunks(MAX_FRAME_BYTES - 1);
    let last = pieces.len() - 1;
    let frame = |(index, piece)| [piece, &[if index == last { LAST } else { MORE }][..]].concat().into();
    pieces.enumerate().map(frame).collect()
}

/// Frames that stand for a long one on a line that may be slow. The first is tiny, so it soon says that more is on its way.
pub fn in_pieces(frame: &[u8]) -> impl Iterator<Item = Bytes> {
    let (marker, body) = frame.split_last().expect("a frame has its end marker");
    let (first, rest) = body.split_at(1);
    let (mut pieces, marker) =
        (std::iter::once(first).chain(rest.chunks(PIECE_BYTES - 1)).peekable(), *marker);
    std::iter::from_fn(move || {
        let piece = pieces.next()?;
        Some([piece, &[if pieces.peek().is_some() { MORE } else { marker }][..]].concat().into())
    })
}

/// Puts the frames of one connection back together into messages.
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    pieces: Vec<u8>,
    is_from_node: bool,
}

impl Decoder {
    /// One with no limit on a message. A node may send a whole layout, which edits made apart can give any size.
    pub fn from_node() -> Self {
        Self { pieces: Vec::new(), is_from_node: true }
    }

    /// How much it holds of an unfinished message.
    pub fn held_bytes(&self) -> usize {
        self.pieces.len()
    }

    /// Takes the next frame, and returns the message that it completes, if any. After an error the
    /// connection must be closed.
    pub fn push<T: DeserializeOwned>(&mut self, frame: &[u8]) -> Result<Option<T>, WireError> {
        if frame.len() > MAX_FRAME_BYTES {
            return Err(WireError::TooLong(MAX_FRAME_BYTES));
        }
        if !self.is_from_node && self.pieces.len() + frame.len() > MAX_MESSAGE_BYTES {
            return Err(WireError::TooLong(MAX_MESSAGE_BYTES));
        }
        match frame.split_last() {
            Some((&LAST, piece)) if self.pieces.is_empty() => decode_whole(piece).map(Some),
            Some((&LAST, piece)) => {
                self.pieces.extend_from_slice(piece);
                decode_whole(&std::mem::take(&mut self.pieces)).map(Some)
            }
            Some((&MORE, piece)) => {
                self.pieces.extend_from_slice(piece);
                Ok(None)
            }
            _ => Err(WireError::Malformed("a frame lacks its end marker".into())),
        }
    }
}

pub(crate) fn decode_whole<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    match postcard::take_from_bytes(bytes) {
        Ok((message, [])) => Ok(message),
        Ok((_, rest)) => Err(WireError::Malformed(format!("{} bytes follow its end", rest.len()))),
        Err(error) => Err(WireError::Malformed(error.to_string())),
    }
}

/// Deserializes a list, stopping at [`crate::MAX_LIST_ITEMS`] before the rest is allocated.
pub(crate) fn bounded_list<'de, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: serde::Deserializer<'de>,
    T: serde::Deserialize<'de>,
{
    struct List<T>(Vec<T>);

    impl<'de, T: serde::Deserialize<'de>> serde::de::Visitor<'de> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "a list of at most {} items", crate::MAX_LIST_ITEMS)
        }

        fn visit_seq<A: serde::de::SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<T>, A::Error> {
            self.0.reserve_exact(items.size_hint().unwrap_or(0).min(crate::MAX_LIST_ITEMS));
            while let Some(item) = items.next_element()? {
                if self.0.len() == crate::MAX_LIST_ITEMS {
                    return Err(serde::de::Error::invalid_length(self.0.len() + 1, &self));
                }
                self.0.push(item);
            }
            Ok(self.0)
        }
    }

    deserializer.deserialize_seq(List(Vec::new()))
}
