//! Times a history that is fed hours of peak traffic: `cargo run --release -p loft-history --example full -- HOURS`.
//!
//! 100 people drag random shapes of 250,000, at 30 frames a second, for 1 to 60 frames at a time. That is 3,000 edits a
//! second, each in a batch of its own. One drag in 30 is of the same shape. Time is virtual.

use std::sync::Arc;
use std::time::{Duration, Instant};

use loft_authoring::Authoring;
use loft_history::{History, Limits, Question};
use loft_layout::{Edit, Field, Layout, Op, Request, Value, Writer};
use loft_server::{Batch, Entry, Item};
use loft_wire::{StreamId, Vector};
use rand::{Rng, SeedableRng};

const SHAPES: usize = 250_000;
const PEOPLE: u64 = 100;
const FRAME_US: u64 = 33_333;
const START_US: u64 = 1_800_000_000_000_000;
const BUDGET_BYTES: u64 = 1 << 30;

fn item(seq: u64, edit: &Edit) -> Arc<Item> {
    let edits = vec![Entry { writer: edit.writer.get(), seq: edit.seq, bytes: edit.encode().into() }];
    let (stream, deps) = (StreamId { server: 0, run: 1 }, Vector::default());
    Arc::new(Item::Batch(Batch {
        stream,
        seq,
        deps,
        time_us: edit.time,
        settles: false,
        edits,
        custody: None,
    }))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let hours: u64 = std::env::args().nth(1).ok_or("say how many hours")?.parse()?;
    let (folder, mut layout) = (tempfile::tempdir()?, Layout::new());
    let history = History::open(folder.path(), Limits::within(BUDGET_BYTES))?;
    let create = |at| Request::Create { shape: format!("S{at}"), kind: "box".into(), values: vec![] };
    let mut author = |request| layout.author(Writer::from_random(1), START_US, &request).map(|it| it.edit);
    let import = author(Request::Batch((0..SHAPES).map(create).collect())).map_err(|it| it.message)?;
    history.record(&[item(1, &import)])?;
    let mut shapes = Vec::new();
    for at in 0..SHAPES {
        let set = Request::Set { values: vec![(format!("S{at}.x"), Value::Number(0))] };
        let Op::Write { shape, .. } = author(set).map_err(|it| it.message)?.ops[0] else { unreachable!() };
        shapes.push(shape);
    }

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let writers: Vec<_> = (0..PEOPLE).map(|_| Writer::from_random(random.random())).collect();
    // Each person's shape, the frames left, and where it is.
    let mut drags = vec![(0, 0, [0i64; 2]); writers.len()];
    let (mut seq, mut frame, mut items) = (1, 0, Vec::new());
    println!("hour  MiB  recording  any shape (ms)  busiest (ms)  whole for (h)  remembered for (h)");
    for hour in 1..=hours {
        let mut recording = Duration::ZERO;
        while frame * FRAME_US < hour * 3_600_000_000 {
            frame += 1;
            let now_us = START_US + 1_000_000 + frame * FRAME_US;
            for (&writer, (shape, left, place)) in writers.iter().zip(&mut drags) {
                if *left == 0 {
                    *shape = if random.random_ratio(1, 30) { 0 } else { random.random_range(0..SHAPES) };
                    (*left, *place) =
                        (random.random_range(1..=60), [0; 2].map(|_| random.random_range(0..200_000_000)));
                }
                (*left, *place) = (*left - 1, place.map(|at| at + 1000 * random.random_range(-20..=20)));
                let write =
                    |(field, at)| Op::Write { shape: shapes[*shape], field, value: Value::Number(at) };
                let ops = [Field::X, Field::Y].into_iter().zip(*place).map(write).collect();
                seq += 1;
                items.push(item(
                    seq,
                    &Edit { writer, seq: frame, time: now_us + random.random_range(0..FRAME_US), ops },
                ));
            }
            if frame % 6 == 0 {
                let started = Instant::now();
                history.record(&std::mem::take(&mut items))?;
                history.tidy(now_us)?;
                recording += started.elapsed();
            }
        }
        let ask = |shape: usize| {
            let question = Question {
                name: format!("S{shape}"),
                shape: None,
                before_us: u64::MAX,
                limit: 100,
                fold: true,
            };
            let started = Instant::now();
            history.ask(&question).map(|answer| (started.elapsed().as_secs_f64() * 1e3, answer))
        };
        let (busiest_ms, answer) = ask(0)?;
        let any_ms = (1..=20).map(|at| ask(at * 9_973).map(|it| it.0)).sum::<Result<f64, _>>()? / 20.0;
        let since =
            |time_us: Option<u64>| hour as f64 - (time_us.unwrap_or(START_US) - START_US) as f64 / 3.6e9;
        let (whole_h, kept_h) = (since(answer.thinned_us), since(answer.forgotten_us));
        let (mib, share) = (history.size_bytes() >> 20, recording.as_secs_f64() / 36.0);
        println!(
            "{hour:4} {mib:4} {share:9.2}% {any_ms:15.1} {busiest_ms:13.1} {whole_h:14.1} {kept_h:19.1}"
        );
    }
    Ok(())
}
