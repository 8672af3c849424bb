//! Several frames in one WebSocket message, for a copy that asks for that.
//!
//! A browser makes objects for each message that only a full collection frees, so a thousand small messages a
//! second cost a tab tens of megabytes. A bundle is its frames, each after its length, and then an end marker that
//! no frame has. It is no longer than a [piece](PIECE_BYTES).

use bytes::Bytes;

use crate::PIECE_BYTES;

/// The query, in the address of a copy's WebSocket, that asks for bundles.
pub const BUNDLES_QUERY: &str = "bundles";

const BUNDLE: u8 = 2;
/// The most that a frame's length and the end marker take.
const OVERHEAD_BYTES: usize = 4;

/// The messages that carry some frames, in order. A frame that can share with no other goes as it is.
pub fn bundle(frames: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
    let (mut messages, mut frames) = (Vec::new(), frames.into_iter().peekable());
    while let Some(first) = frames.next() {
        let fits = |used_bytes, frame: &Bytes| used_bytes + frame.len() + OVERHEAD_BYTES <= PIECE_BYTES;
        if !frames.peek().is_some_and(|second| fits(first.len() + OVERHEAD_BYTES, second)) {
            messages.push(first);
            continue;
        }
        let (mut body, mut next) = (Vec::new(), Some(first));
        while let Some(frame) = next {
            body = postcard::to_extend(&frame, body).expect("a vector takes any bytes");
            next = frames.next_if(|frame| fits(body.len(), frame));
        }
        body.push(BUNDLE);
        messages.push(body.into());
    }
    messages
}

/// The frames in a message. The damaged end of a bundle comes out as an empty frame, which no decoder takes.
pub fn unbundle(message: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (alone, mut rest) = match message.split_last() {
        Some((&BUNDLE, body)) => (None, body),
        _ => (Some(message), &[][..]),
    };
    alone.into_iter().chain(std::iter::from_fn(move || {
        let frame;
        (frame, rest) = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest).unwrap_or_default())?;
        Some(frame)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Decoder, MAX_FRAME_BYTES, ToServer, encode};

    #[test]
    fn frames_come_back_in_order_from_fewer_messages_of_no_greater_size() {
        let edits = |size| encode(&ToServer::Edits(vec![vec![BUNDLE; size].into()]));
        let sizes = [0, 5, 200, 3 * MAX_FRAME_BYTES, 9].into_iter().chain([PIECE_BYTES / 3; 4]);
        let frames: Vec<Bytes> = sizes.flat_map(edits).collect();
        let messages = bundle(frames.clone());
        assert_eq!((frames.len(), messages.len()), (12, 6));
        assert!(messages.iter().all(|message| message.len() <= MAX_FRAME_BYTES));
        assert!(messages.iter().flat_map(|message| unbundle(message)).eq(&frames));
    }

    #[test]
    fn a_damaged_bundle_is_an_error() {
        let message = &bundle([1, 2].into_iter().flat_map(|id| encode(&ToServer::Sync { id })))[0];
        let cut = [&message[..message.len() - 2], &[BUNDLE]].concat();
        let decoded: Vec<_> = unbundle(&cut).map(|frame| Decoder::default().push(frame).ok()).collect();
        assert_eq!(decoded, [Some(Some(ToServer::Sync { id: 1 })), None]);
    }
}
