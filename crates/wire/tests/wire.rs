//! Frames, hostile bytes and sealing.

use bytes::Bytes;
use loft_wire::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn at(server: u16, seq: u64) -> Position {
    Position { stream: StreamId { server, run: 7 }, seq }
}

fn batch(Position { stream, seq }: Position) -> FeedItem {
    FeedItem::Batch { stream, seq, edits: vec![Bytes::from_static(b"edit")] }
}

fn hello() -> Hello {
    let have = Some([at(1, 5), at(2, 9)].into_iter().collect());
    Hello {
        secret: "hush".into(),
        layout: "main".into(),
        writers: vec![3, 4],
        makers: Vec::new(),
        permit: None,
        level: loft_wire::Level::own(),
        have,
        needs: Vector::default(),
        purpose: loft_wire::Dialled::Opening,
    }
}

#[test]
fn messages_of_any_size_span_bounded_frames() {
    for size in (MAX_FRAME_BYTES - 12..MAX_FRAME_BYTES + 2).chain([0, 3 * MAX_FRAME_BYTES]) {
        let message =
            ToCopy::Snapshot { vector: Vector::default(), layout: vec![9; size].into(), mended_upto: 0 };
        let mut decoder = Decoder::default();
        let mut decoded: Vec<Option<ToCopy>> =
            encode(&message).iter().map(|frame| decoder.push(frame).unwrap()).collect();
        assert_eq!(decoded.pop(), Some(Some(message)));
        assert!(decoded.iter().all(Option::is_none));
    }
}

#[test]
fn makers_end_a_hello_and_take_no_room_if_there_are_none() {
    let with_makers = Hello { makers: vec![7, 8], ..hello() };
    assert_eq!(with_makers.encode(), [&hello().encode()[..], &[2, 7, 8]].concat());
    assert_eq!(Hello::decode(&with_makers.encode()), Ok(with_makers));
    assert!(Hello::decode(&[&hello().encode()[..], &[0]].concat()).is_err());
    let too_many = Hello { makers: vec![1; loft_wire::MAX_HELLO_WRITERS + 1], ..hello() };
    assert!(Hello::decode(&too_many.encode()).is_err());
}

#[test]
fn another_version_is_named_whatever_follows_it() {
    assert_eq!(Hello::decode(&hello().encode()), Ok(hello()));
    assert_eq!(Hello::decode(&[99, 0xff, 0xff]), Err(WireError::Level(Level(99))));
    assert!(!format!("{:?}", hello()).contains("hush"));
}

#[test]
fn input_past_a_limit_is_refused() {
    let push = |frame: &[u8]| Decoder::default().push::<ToServer>(frame);
    assert_eq!(push(&vec![0; MAX_FRAME_BYTES + 1]), Err(WireError::TooLong(MAX_FRAME_BYTES)));
    assert_eq!(Hello::decode(&vec![1; MAX_HELLO_BYTES + 1]), Err(WireError::TooLong(MAX_HELLO_BYTES)));
    assert!(push(&encode(&ToServer::Edits(vec![Bytes::new(); MAX_LIST_ITEMS]))[0]).is_ok());
    assert!(push(&encode(&ToServer::Edits(vec![Bytes::new(); MAX_LIST_ITEMS + 1]))[0]).is_err());
}

#[test]
fn only_a_node_may_send_a_message_of_any_size() {
    let unfinished = vec![1; MAX_FRAME_BYTES];
    let takes_too_much = |mut decoder: Decoder| {
        (0..MAX_MESSAGE_BYTES / MAX_FRAME_BYTES + 2).all(|_| decoder.push::<ToCopy>(&unfinished).is_ok())
    };
    assert_eq!([Decoder::default(), Decoder::from_node()].map(takes_too_much), [false, true]);
}

#[test]
fn mangled_frames_are_refused_or_read_as_some_valid_message() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let ruling = FeedItem::Ruling { number: 3, ruling: Bytes::from_static(b"xy"), sealed: vec![at(1, 5)] };
    let snapshot = ToCopy::Snapshot {
        vector: hello().have.unwrap(),
        layout: Bytes::from_static(b"layout"),
        mended_upto: 0,
    };
    let samples = [
        encode(&ToCopy::Feed(vec![batch(at(1, 5)), ruling])).remove(0),
        encode(&snapshot).remove(0),
        hello().encode(),
    ];
    let mut read = 0;
    for round in 0..300_000 {
        let mut frame = samples[round % samples.len()].to_vec();
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..frame.len());
            match random.random_range(0..3) {
                0 => frame[index] = random.random(),
                1 => frame.insert(index, 0xff),
                _ => drop(frame.remove(index)),
            }
        }
        if let Ok(Some(message)) = Decoder::default().push::<ToCopy>(&frame) {
            assert_eq!(Decoder::default().push(&encode(&message)[0]), Ok(Some(message)));
            read += 1;
        }
        if let Ok(hello) = Hello::decode(&frame) {
            assert_eq!(Hello::decode(&hello.encode()), Ok(hello));
        }
    }
    assert!(read > 0);
}

#[test]
fn a_copys_compact_vector_always_expands_to_all_that_it_was_fed() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let (mut compact, mut full, mut seals) = (Vector::default(), Vector::default(), Seals::default());
    let mut history = Vec::new();
    for _ in 0..500 {
        let server = random.random_range(0..8);
        let last = at(server, full.get(at(server, 0).stream));
        if random.random_bool(0.5) {
            batch(at(server, last.seq + 1)).advance(&mut compact);
            full.advance(last.stream, last.seq + 1);
        } else {
            // Sometimes the stream has already gone past the seal.
            let sealed = vec![at(server, last.seq.saturating_sub(random.random_range(0..2)))];
            full.rulings += 1;
            seals.record(full.rulings, &sealed);
            FeedItem::Ruling { number: full.rulings, ruling: Bytes::new(), sealed }.advance(&mut compact);
        }
        assert_eq!(seals.compact(&full), compact);
        history.push((compact.clone(), full.clone()));
    }
    assert!(history.iter().any(|(compact, full)| compact.iter().len() < full.iter().len()));
    for (then_compact, then_full) in history {
        assert_eq!(seals.expand(&then_compact), then_full);
        let mut joined = then_compact;
        joined.join(&compact);
        assert_eq!(seals.expand(&joined), full);
    }
}

fn stream(run: u64) -> StreamId {
    StreamId { server: (run % 3) as u16, run }
}

#[test]
fn a_vector_with_more_streams_than_a_list_may_have_is_read_back() {
    let runs = 0..MAX_LIST_ITEMS as u64 + 1;
    let vector = Vector::from_iter(runs.map(|run| Position { stream: stream(run), seq: 1 }));
    assert!(postcard::from_bytes::<Vector>(&postcard::to_stdvec(&vector).unwrap()).unwrap() == vector);
}

/// Two tables that part ways, as an arbiter's and the one that was committed may.
#[test]
fn vectors_that_stand_on_seals_are_the_same_sets_as_those_that_list_all() {
    type Plain = std::collections::BTreeMap<StreamId, u64>;
    let plain = |vector: &Vector| Plain::from_iter(vector.iter().map(|at| (at.stream, at.seq)));
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let any = |random: &mut ChaCha8Rng| Position {
        stream: stream(random.random_range(0..6)),
        seq: random.random_range(1..4),
    };
    for _ in 0..5_000 {
        let mut tables = [Seals::default(), Seals::default()];
        for ruling in 1..6 {
            let sealed = [any(random), any(random)];
            tables[0].record(ruling, &sealed);
            tables[1].record(ruling, &sealed[usize::from(random.random_bool(0.1))..]);
        }
        let [(a, plain_a), (b, plain_b)] = [(); 2].map(|()| {
            let (mut vector, table) =
                (Vector::from_iter((0..4).map(|_| any(random))), &tables[random.random_range(0..2)]);
            vector.rulings = random.random_range(0..6);
            vector = postcard::from_bytes(&postcard::to_stdvec(&table.expand(&vector)).unwrap()).unwrap();
            let listed = plain(&vector);
            random.random_bool(0.8).then(|| table.fold(&mut vector));
            assert_eq!(
                (plain(&vector), plain(&table.expand(&table.compact(&vector)))),
                (listed.clone(), listed.clone())
            );
            (vector.batches(), listed)
        });
        let both = |pick: fn(u64, u64) -> u64| {
            let at = |it: &Plain, run| it.get(&stream(run)).copied().unwrap_or(0);
            Plain::from_iter(
                (0..6)
                    .map(|run| (stream(run), pick(at(&plain_a, run), at(&plain_b, run))))
                    .filter(|it| it.1 > 0),
            )
        };
        let [mut joined, mut met] = [a.clone(), a.clone()];
        joined.join(&b);
        met.meet(&b);
        assert_eq!((plain(&joined), plain(&met)), (both(u64::max), both(u64::min)));
        assert!(plain(&joined).into_iter().all(|(stream, seq)| joined.get(stream) == seq));
        assert_eq!(plain(&a.streams_beyond(&b)), both(|a, b| if a > b { a } else { 0 }));
        assert_eq!((a.covers(&b), a == b), (both(u64::max) == plain_a, plain_a == plain_b));
    }
}
