//! Frames of the protocol between copies and servers.

use std::fmt::Debug;

use bytes::Bytes;
use loft_fuzz::{Input, Target};
use loft_wire::{Decoder, ErrorKind, FeedItem, Hello, Position, StreamId, ToCopy, ToServer, Vector, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn position(server: u16, seq: u64) -> Position {
    Position { stream: StreamId { server, run: 77 }, seq }
}

fn vector() -> Vector {
    [position(0, 5), position(2, 300)].into_iter().collect()
}

/// Whatever decodes must survive another round trip unchanged.
fn fuzz_messages<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str, messages: &[T]) {
    let frames = |message| encode(message).into_iter().map(Vec::from).collect::<Input>();
    let run = |input: &Input| {
        let mut decoder = Decoder::default();
        input.iter().all(|frame| {
            let decoded = decoder.push::<T>(frame);
            if let Ok(Some(message)) = &decoded {
                let mut again = Decoder::default();
                let last = encode(message).iter().map(|frame| again.push::<T>(frame)).last();
                assert_eq!(last.as_ref(), Some(&decoded));
            }
            decoded.is_ok()
        })
    };
    let mut examples: Vec<Input> = messages.iter().map(frames).collect();
    examples.push(examples.concat());
    Target { name, cases: 100_000, examples, words: &[], base_bytes: 4096, bytes_per_byte: 256, run: &run }
        .fuzz();
}

#[test]
fn frames_to_a_server() {
    let edits = vec![Bytes::from_static(b"one edit"), Bytes::from_static(b"another")];
    fuzz_messages("to-server", &[ToServer::Edits(edits), ToServer::Sync { id: 3 }]);
}

#[test]
fn frames_to_a_copy() {
    let bytes = Bytes::from_static(b"opaque");
    let feed = vec![
        FeedItem::Batch { stream: position(1, 1).stream, seq: 9, edits: vec![bytes.clone(); 2] },
        FeedItem::Ruling { number: 2, ruling: bytes.clone(), sealed: vec![position(0, 5)] },
    ];
    let messages = [
        ToCopy::Error { kind: ErrorKind::Unavailable, message: "catching up".into() },
        ToCopy::Welcome { time_us: 1 << 50, last_seqs: vec![0, 12] },
        ToCopy::Snapshot { vector: vector(), layout: bytes, mended_upto: 0 },
        ToCopy::Feed(feed),
        ToCopy::Saved { at: position(1, 9), prints: vec![5, 6] },
        ToCopy::Reached { writer: 5, last: loft_wire::Last::of(6, 7, b"edit") },
        ToCopy::Digest { id: 1, digest: [7; 32] },
    ];
    fuzz_messages("to-copy", &messages);
}

#[test]
fn packed_feed() {
    let batch = |seq, edit: &'static [u8]| FeedItem::Batch {
        stream: position(1, 1).stream,
        seq,
        edits: vec![edit.into(); 2],
    };
    let ruling = FeedItem::Ruling { number: 2, ruling: Bytes::new(), sealed: vec![position(0, 5)] };
    let feed =
        [batch(1, b"a writer's first edit"), batch(2, b"a writer's other edit"), ruling, batch(3, b"tiny")];
    let mut packer = loft_wire::Packer::default();
    let examples = vec![feed.chunks(2).map(|items| packer.pack(items).into()).collect()];
    let run = |input: &Input| {
        let mut unpacker = loft_wire::Unpacker::default();
        input.iter().all(|message| unpacker.unpack(message).is_ok())
    };
    Target {
        name: "packed",
        cases: 100_000,
        examples,
        words: &[],
        base_bytes: 4096,
        bytes_per_byte: 256,
        run: &run,
    }
    .fuzz();
}

#[test]
fn hello() {
    let (secret, layout) = ("secret".into(), "main".into());
    let hello = Hello {
        secret,
        layout,
        writers: vec![1, 1 << 40],
        makers: Vec::new(),
        permit: None,
        level: loft_wire::Level::own(),
        have: Some(vector()),
        needs: vector(),
        purpose: loft_wire::Dialled::Opening,
    };
    let run = |input: &Input| input.iter().all(|frame| Hello::decode(frame).is_ok());
    let examples = vec![vec![hello.encode().into()]];
    Target {
        name: "hello",
        cases: 100_000,
        examples,
        words: &[],
        base_bytes: 4096,
        bytes_per_byte: 64,
        run: &run,
    }
    .fuzz();
}
