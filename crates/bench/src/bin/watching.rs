//! What watching for losses adds to merging edits that do not concern a copy, and what a review of its claims takes.

use std::time::Instant;

use loft_layout::{Edit, Layout, Request, Value, Watch, Writer};

const SHAPES: usize = 250_000;
const OWN_SHAPES: usize = 1_000;
const EDITS: usize = 500_000;

fn set(shape: usize, value: usize) -> Request {
    Request::Set {
        values: ["x", "y"].map(|it| (format!("S{shape}.{it}"), Value::Number(value as i64))).into(),
    }
}

fn main() {
    let mut start = Layout::new();
    let create = |at| Request::Create { shape: format!("S{at}"), kind: "box".into(), values: Vec::new() };
    start.author(Writer::from_random(1), 1, &Request::Batch((0..SHAPES).map(create).collect())).unwrap();
    let mut theirs = start.clone();
    // Drags of ten steps, by 400 writers.
    let drag = |step: usize| {
        let (writer, shape) = (10 + step / 10 % 400, OWN_SHAPES + step / 10 * 7_919 % (SHAPES - OWN_SHAPES));
        theirs.author(Writer::from_random(writer as u64), 1_000_000, &set(shape, step)).unwrap().edit
    };
    let edits: Vec<Edit> = (0..EDITS).map(drag).collect();
    for (name, own_us) in
        [("no own edits", None), ("own edits are older", Some(10)), ("own edits are newer", Some(1 << 40))]
    {
        let run = |_| {
            let (mut layout, mut watch) = (start.clone(), Watch::default());
            for (shape, own_us) in (0..OWN_SHAPES).filter_map(|shape| Some((shape, own_us?))) {
                watch.author(&mut layout, (Writer::from_random(2), 0, own_us), &set(shape, 1), None).unwrap();
            }
            let began = Instant::now();
            for edits in edits.chunks(32) {
                edits.iter().for_each(|edit| assert!(watch.apply(&mut layout, edit)));
                layout.solve();
                watch.check_late(&mut layout);
            }
            let merged = Instant::now();
            assert!(watch.take_losses(&mut layout).is_empty());
            ((merged - began).as_nanos() / EDITS as u128, merged.elapsed().as_micros())
        };
        let (edit_ns, review_us) = (0..7).map(run).min().unwrap();
        println!("{name}: {edit_ns} ns an edit, {review_us} µs a review");
    }
}
