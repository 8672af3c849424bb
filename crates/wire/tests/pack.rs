//! The packed feed.

use bytes::Bytes;
use loft_wire::{FeedItem, Packer, StreamId, Unpacker};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn any_feed_comes_back_as_it_was() {
    for (seed, (writers, streams)) in [(3, 2), (500, 9), (9_000, 400)].into_iter().enumerate() {
        let mut random = ChaCha8Rng::seed_from_u64(seed as u64);
        let mut last_seqs = vec![0u64; streams];
        let mut item = |random: &mut ChaCha8Rng| {
            if random.random_ratio(1, 30) {
                return FeedItem::Ruling { number: random.random(), ruling: "r".into(), sealed: Vec::new() };
            }
            let count = if random.random_ratio(1, 500) { 3_000 } else { random.random_range(0..4) };
            let longest = if count > 4 { 255 } else { 270 };
            let edit = |_| {
                let mut edit = random.random_range(0..writers as u64).to_le_bytes().to_vec();
                edit.resize_with(random.random_range(7 - usize::from(count < 4)..=longest), || {
                    random.random_ratio(1, 9).into()
                });
                Bytes::from(edit)
            };
            let edits = (0..count).map(edit).collect();
            let index = random.random_range(0..streams);
            last_seqs[index] += if random.random_ratio(1, 20) { 5 } else { 1 };
            FeedItem::Batch {
                stream: StreamId { server: index as u16, run: 7 },
                seq: last_seqs[index],
                edits,
            }
        };
        let (mut packer, mut unpacker) = (Packer::default(), Unpacker::default());
        for _ in 0..200 {
            if random.random_ratio(1, 25) {
                packer = Packer::default();
            }
            let items: Vec<FeedItem> = (0..random.random_range(0..60)).map(|_| item(&mut random)).collect();
            assert_eq!(unpacker.unpack(&packer.pack(&items)), Ok(items));
        }
    }
}

#[test]
fn an_edit_like_the_last_costs_only_its_differences() {
    let batch = |seq, edit: &'static str| FeedItem::Batch {
        stream: StreamId { server: 0, run: 7 },
        seq,
        edits: vec![edit.into()],
    };
    let mut packer = Packer::default();
    packer.pack([&batch(1, "writer1 moves the valve to 1000")]);
    let second = packer.pack([&batch(2, "writer1 moves the valve to 1025")]);
    assert_eq!(second[..], [0, 1, 0, 31, 29 << 3 | 2, b'2', b'5']);
    assert!(Unpacker::default().unpack(&second).is_err());
}

#[test]
fn an_edit_that_is_skipped_still_serves_the_next_as_its_base() {
    let stream = StreamId { server: 0, run: 7 };
    let batch = |seq, edits: &[&'static str]| FeedItem::Batch {
        stream,
        seq,
        edits: edits.iter().map(|&edit| edit.into()).collect(),
    };
    let second = batch(2, &["writer1 moves the valve to 1025"]);
    let packed = Packer::default().pack([&batch(1, &["writer1 moves the valve to 1000"]), &second]);
    let had = [loft_wire::Position { stream, seq: 1 }].into_iter().collect();
    assert_eq!(Unpacker::default().unpack_beyond(&packed, &had), Ok(vec![batch(1, &[]), second]));
}
