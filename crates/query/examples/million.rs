//! Times queries on a million shapes that have 15 further attributes each, beside a plain read of as many bytes.
//!
//! `cargo run --release -p loft-query --example million`

use std::hint::black_box;
use std::time::Duration;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value, Writer};
use loft_query::{Matcher, Query, census};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

const SHAPES: usize = 1_000_000;
/// A shape takes 12 bytes, each standard attribute 8, and each further one about 5.
const SHAPE_BYTES: usize = 12 + 7 * 8 + 15 * 5;
const QUERIES: [&str; 10] = [
    "kind = valve",
    "bore >= 100",
    r#"system = "ballast" and bore >= 100"#,
    "zone = Z7",
    "weight > 900 or deck in (3, 4) and zone != Z1 or spool = S77 or t3 = v5 or n2 < 3",
    "touches(0, 0, 100000, 100000)",
    "label contains '77 of'",
    "id like 'S12*9'",
    "spool contains 777",
    "mentions ballast",
];

fn shape(index: usize, random: &mut impl Rng) -> Request {
    let mut number = |most: i64| random.random_range(0..most);
    let (kind, place) =
        [("valve", ["x", "y", "w", "h"]), ("pipe", ["x1", "y1", "x2", "y2"])][number(2) as usize];
    let system = ["ballast", "bilge", "fuel", "sea water", "fire main"][number(5) as usize];
    let mut numbers = Vec::from(place.map(|name| (name, 300_000)));
    numbers.extend([("weight", 1000), ("deck", 12), ("n1", 50), ("n2", 50), ("n3", 50)]);
    numbers.extend((kind == "pipe").then_some(("bore", 200)));
    let mut values: Vec<_> =
        numbers.iter().map(|&(name, most)| (name.into(), Value::Number(number(most) * 1000))).collect();
    let mut texts =
        vec![("system".into(), system.into()), ("label".into(), format!("Item {index} of the ship"))];
    texts.extend([("zone".into(), format!("Z{}", number(40))), ("spool".into(), format!("S{}", index / 8))]);
    texts.extend((1..=7).map(|it| (format!("t{it}"), format!("v{}", number(30)))));
    values.extend(texts.into_iter().map(|(name, text)| (name, Value::Text(text))));
    Request::Create { shape: format!("S{index}"), kind: kind.into(), values }
}

/// The least, the median and the greatest of nine runs, in processor time, which other work on the machine disturbs less.
fn time(work: impl Fn() -> usize) -> String {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let run = |_| (now(), black_box(work()));
    let mut runs: Vec<_> =
        (0..9).map(run).map(|(began, count)| ((now() - began).as_millis(), count)).collect();
    runs.sort();
    format!("{:4} {:4} {:4} ms {:8}", runs[0].0, runs[4].0, runs[8].0, runs[0].1)
}

fn main() {
    let (mut layout, mut random) = (Layout::new(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for first in (0..SHAPES).step_by(10_000) {
        let batch = Request::Batch((first..first + 10_000).map(|index| shape(index, &mut random)).collect());
        layout.author(Writer::from_random(7), 1_000, &batch).expect("the shapes fit");
    }
    let bytes = vec![1usize; SHAPES * SHAPE_BYTES / size_of::<usize>()];
    println!("{}  reading {SHAPE_BYTES} bytes a shape", time(|| black_box(&bytes).iter().sum()));
    println!("as made by edits:");
    measure(&layout);
    println!("as a copy opens it:");
    measure(&Layout::load(&layout.snapshot()).expect("it is a snapshot"));
}

fn measure(layout: &Layout) {
    let is_wanted = |shape: &loft_layout::ShapeView| {
        shape.value("system") == Some(Value::Text("ballast".into()))
            && shape.value("bore").is_some_and(|bore| bore >= Value::Number(100_000))
    };
    println!("{}  the third query, by name", time(|| layout.shapes().filter(is_wanted).count()));
    println!("{}  putting all in order", time(|| layout.shapes().count()));
    println!("{}  the systems", time(|| census(layout, "system").len()));
    for text in QUERIES {
        let query: Query = text.parse().expect("it is a query");
        let count = || Matcher::new(&query, layout).slots().count();
        println!("{}  {text}", time(count));
    }
}
