//! Random requests on a small, crowded layout.

use loft_layout::{Layout, Request, Value, attribute_name};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// The seeds to run, each printed so that a failure shows its own. `LOFT_SEEDS` replaces the count.
pub fn seeds(count: u64) -> impl Iterator<Item = u64> {
    let count = std::env::var("LOFT_SEEDS").map_or(count, |count| count.parse().unwrap());
    (0..count).inspect(|seed| eprintln!("seed {seed}"))
}

/// Equations over shapes A, B and C, with N for a number.
const EQUATIONS: &[&str] = &[
    "A.x = B.x + N",
    "A.x = B.x - N",
    "A.x = B.right + N",
    "A.cx = B.cx",
    "A.w = B.w",
    "A.y = B.x",
    "A.x = 3 * B.x",
    "A.cx = (B.cx + C.cx) / 2",
    "A.w = B.w + C.w",
    "A.x + B.x = C.x + N",
    "A.x := N",
    "A.w := B.x - C.right",
    "A.h := max(B.x, N) / C.w",
    "A.label = B.part",
    "A.label = B.label",
    "A.note := \"PN \" & B.label & C.x",
];

pub fn random_request(layout: &Layout, random: &mut ChaCha8Rng, depth: u32) -> Request {
    let shapes: Vec<String> = layout.shapes().map(|shape| shape.name().into_owned()).collect();
    let [a, b, c] = [0; 3].map(|_| shapes.choose(random).cloned().unwrap_or_default());
    let number = |random: &mut ChaCha8Rng| Value::Number(random.random_range(-5_000..5_000));
    let write = |shape: &str, random: &mut ChaCha8Rng| match *["x", "x", "x", "y", "w", "label", "gap"]
        .choose(random)
        .unwrap()
    {
        "label" => (attribute_name(shape, "label"), Value::Text(format!("t{}", random.random_range(0..99)))),
        field => (attribute_name(shape, field), number(random)),
    };
    match if shapes.len() < 5 { 0 } else { random.random_range(0..100) } {
        0..3 => Request::Create {
            shape: format!("S{}", random.random_range(0..30)),
            kind: "box".into(),
            values: vec![("x".into(), number(random)), ("w".into(), number(random))],
        },
        3..7 => Request::Delete { shape: a },
        7..19 => {
            let constraint =
                layout.constraints().choose(random).map(|constraint| constraint.name().into_owned());
            Request::Remove { constraint: constraint.unwrap_or_default() }
        }
        19..55 => {
            let word = |word: &str| match word.trim_start_matches('(').split_once('.') {
                Some((slot, _)) => {
                    let shape = attribute_name(
                        [&a, &b, &c][usize::from(slot.as_bytes().last().unwrap() - b'A')],
                        "x",
                    );
                    word.replacen(&format!("{}.", &slot[slot.len() - 1..]), shape.trim_end_matches('x'), 1)
                }
                None if word.starts_with('N') => word.replacen('N', "12.5", 1),
                None => word.to_owned(),
            };
            let eq = EQUATIONS.choose(random).unwrap().split(' ').map(word).collect::<Vec<_>>().join(" ");
            let adjust = random.random_ratio(1, 10).then(|| vec![attribute_name(&a, "x")]);
            Request::Define {
                constraint: format!("c{}", random.random_range(0..200)),
                eq,
                adjust,
                computes: None,
            }
        }
        55..65 if depth < 2 => {
            Request::Batch((0..3).map(|_| random_request(layout, random, depth + 1)).collect())
        }
        65..75 => Request::Move { shapes: vec![a, b], dx: random.random_range(-9..9), dy: 0 },
        75..82 => Request::Set { values: vec![write(&a, random), write(&b, random)] },
        94..98 => Request::Check {
            check: format!("k{}", random.random_range(0..20)),
            rule: format!("{} >= {} + 1", attribute_name(&a, "x"), attribute_name(&b, "right")),
        },
        98.. => {
            let check = layout.checks().choose(random).map(|check| check.name().into_owned());
            Request::Uncheck { check: check.unwrap_or_default() }
        }
        _ => Request::Set { values: vec![write(&a, random)] },
    }
}

/// A function such as [`random_request`].
pub type Requests = fn(&Layout, &mut ChaCha8Rng, u32) -> Request;

/// The [`seeds`] with plain requests, and then again with requests that also change attributes' types.
#[allow(dead_code, reason = "only some of the tests that share this file use it")]
pub fn seeds_with_types(count: u64) -> impl Iterator<Item = (u64, Requests)> {
    let with_types: Requests = |layout, random, depth| match random.random() {
        true => set_of_either_type(layout, random, "steel"),
        false => random_request(layout, random, depth),
    };
    [random_request, with_types].into_iter().flat_map(move |it| seeds(count).map(move |seed| (seed, it)))
}

/// The [`seeds`] with requests among which are equations to be restated, and bounds.
#[allow(dead_code, reason = "only some of the tests that share this file use it")]
pub fn seeds_with_relations(count: u64) -> impl Iterator<Item = (u64, Requests)> {
    seeds(count).map(|seed| (seed, with_relations as Requests))
}

pub fn with_relations(layout: &Layout, random: &mut ChaCha8Rng, depth: u32) -> Request {
    let mut shapes = Vec::from_iter(layout.shapes().map(|it| attribute_name(&it.name(), "x")));
    shapes.shuffle(random);
    let eq = match (&shapes[..], random.random_range(0..12)) {
        ([a, b, c, d, ..], 0) => format!("{a} - {b} = {c} - {d}"),
        ([a, b, c, ..], 1) => format!("{a} - {b} = {b} - {c}"),
        ([a, b, ..], 2) => format!("{a} {} {b} + 2", [">=", "<="].choose(random).unwrap()),
        _ => return random_request(layout, random, depth),
    };
    Request::Restate {
        constraint: format!("r{}", random.random_range(0..200)),
        eq,
        adjust: None,
        computes: None,
    }
}

fn on_early_shape(layout: &Layout, random: &mut ChaCha8Rng, field: &str) -> String {
    attribute_name(&layout.shapes().take(3).choose(random).map(|it| it.name()).unwrap_or_default(), field)
}

fn set_of_either_type(layout: &Layout, random: &mut ChaCha8Rng, field: &str) -> Request {
    let count = *[1, 1, 1, 3].choose(random).unwrap();
    let write = |_| {
        let value = match random.random_range(0..16) {
            0 if field == "grade" => Value::Error,
            0..3 => Value::Absent,
            3..10 => Value::Number(random.random_range(1..99) * 1_000),
            _ => Value::Text(format!("{}L", random.random_range(0..99))),
        };
        (on_early_shape(layout, random, field), value)
    };
    Request::Set { values: (0..count).map(write).collect() }
}

/// Most give a few shapes numbers and texts under the names `steel` and `grade`. Equations name only `grade`.
#[allow(dead_code, reason = "only some of the tests that share this file use it")]
pub fn request_of_mixed_types(layout: &Layout, random: &mut ChaCha8Rng, depth: u32) -> Request {
    let constraint = format!("g{}", random.random_range(0..4));
    match if layout.shape_count() < 3 { 99 } else { random.random_range(0..100) } {
        0..23 => set_of_either_type(layout, random, "steel"),
        23..46 => set_of_either_type(layout, random, "grade"),
        46..50 if depth < 2 => {
            Request::Batch((0..3).map(|_| request_of_mixed_types(layout, random, depth + 1)).collect())
        }
        50..60 => {
            let [grade, other, h, part] =
                ["grade", "grade", "h", "part"].map(|it| on_early_shape(layout, random, it));
            let equations = [
                format!("{h} := {grade}"),
                format!("{part} := {grade} & \"!\""),
                format!("{grade} = {other}"),
                format!("{grade} := {h}"),
                format!("{grade} := {part}"),
            ];
            let eq = equations.choose(random).unwrap().clone();
            Request::Define { constraint, eq, adjust: None, computes: None }
        }
        60..68 => Request::Remove { constraint },
        _ => random_request(layout, random, depth),
    }
}
