//! The kinds of large edit that are timed.

use std::collections::BTreeMap;

use loft_layout::{Request, Value};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// Each is a valve, a pipe and a tag.
const UNITS: usize = 1_666;
const FRAMES: usize = 10;
const SMALL_MOVES: usize = 3_000;

/// Rows of 20 valves, with pipes between and tags above: three links for each shape. Returns the shapes, and
/// the requests that make it all.
pub fn block(stem: &str, units: usize) -> (Vec<String>, Vec<Request>) {
    let (mut shapes, mut creations, mut links) = (Vec::new(), Vec::new(), Vec::new());
    for nth in 0..units {
        let ([v, p, t], last) =
            (['v', 'p', 't'].map(|it| format!("{stem}{it}{nth}")), format!("{stem}p{}", nth.max(1) - 1));
        let (x, y) = (nth as i64 % 20 * 500, nth as i64 / 20 * 900);
        for (shape, kind, values) in [
            (&v, "valve", [("x", x), ("y", y), ("w", 100), ("h", 80)]),
            (&p, "pipe", [("x1", x + 100), ("y1", y + 40), ("x2", x + 500), ("y2", y + 40)]),
            (&t, "text", [("x", x), ("y", y - 90), ("w", 200), ("h", 60)]),
        ] {
            let mut values = Vec::from(values.map(|(name, mm)| (name.into(), Value::Number(mm * 1_000))));
            values.extend((kind == "valve").then(|| ("part".into(), Value::Text(format!("K{nth}")))));
            values.extend((kind == "text").then(|| ("label".into(), Value::Text(format!("No K{nth}")))));
            creations.push(Request::Create { shape: shape.clone(), kind: kind.into(), values });
            shapes.push(shape.clone());
        }
        let equations = [
            format!("{p}.x1 = {v}.right"),
            format!("{p}.y1 = {v}.cy"),
            format!("{p}.x2 = {p}.x1 + 400"),
            format!("{p}.y2 = {p}.y1"),
            format!("{t}.x = {v}.x"),
            format!("{t}.bottom = {v}.top - 30"),
            format!("{t}.label := \"No \" & {v}.part"),
            format!("{v}.x = {last}.x2"),
            format!("{v}.cy = {last}.y2"),
        ];
        let equations = equations.into_iter().take(if nth % 20 == 0 { 7 } else { 9 }).enumerate();
        links.extend(equations.map(|(at, eq)| define(format!("{stem}c{nth}_{at}"), eq)));
    }
    (shapes, [creations, links].concat())
}

fn define(constraint: String, eq: String) -> Request {
    Request::Define { constraint, eq, adjust: None, computes: None }
}

/// One cut's requests, for each kind.
pub fn round(stem: &str, pipes: &[String], random: &mut ChaCha8Rng) -> [(&'static str, Vec<Request>); 8] {
    let (shapes, paste) = block(stem, UNITS);
    let shift = |shapes: &[String]| Request::Move { shapes: shapes.to_vec(), dx: 10_000, dy: 10_000 };
    let mut scattered = |count| Vec::from_iter(pipes.choose_multiple(random, count).cloned());
    let stage = |pipe| (format!("{pipe}.stage"), Value::Text(stem.into()));
    let relinks = (0..UNITS).flat_map(|nth| {
        let eq = format!("{stem}p{nth}.x2 = {stem}p{nth}.x1 + 410");
        [Request::Remove { constraint: format!("{stem}c{nth}_2") }, define(format!("{stem}r{nth}"), eq)]
    });
    [
        ("paste", vec![Request::Batch(paste)]),
        ("move a block", vec![shift(&shapes)]),
        ("drag it, 10 frames", vec![shift(&shapes); FRAMES]),
        ("relink", vec![Request::Batch(relinks.collect())]),
        ("delete", vec![Request::Batch(shapes.into_iter().map(|shape| Request::Delete { shape }).collect())]),
        ("move scattered", vec![shift(&scattered(3 * UNITS))]),
        ("set scattered", vec![Request::Set { values: scattered(3 * UNITS).iter().map(stage).collect() }]),
        (
            "3,000 small moves",
            scattered(SMALL_MOVES / 30).chunks(1).cycle().take(SMALL_MOVES).map(shift).collect(),
        ),
    ]
}

/// Prints the median and the worst of each kind's rounds, in each column.
pub fn print_times<const N: usize>(columns: [&str; N], times: BTreeMap<&str, Vec<[f64; N]>>) {
    println!("{:20}{}", "ms: median, worst", columns.map(|it| format!("{it:>16}")).concat());
    for (kind, mut times) in times {
        let cells = std::array::from_fn::<_, N, _>(|column| {
            times.sort_by(|one, other| one[column].total_cmp(&other[column]));
            format!("{:9.1}{:7.1}", times[times.len() / 2][column], times[times.len() - 1][column])
        });
        println!("{kind:20}{}", cells.concat());
    }
}
