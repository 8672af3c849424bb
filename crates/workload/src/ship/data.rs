//! What a yard knows of each shape: further attributes that no constraint names.
//!
//! They differ as real columns do. Some have a few values, of which one is usual. Some are the same for a whole
//! spool or block. Some are nearly or wholly distinct.

use loft_piping::spec::ROW_KIND;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::catalogue::{Kind, System};
use super::sheet::{Shape, plus};

const MATERIALS: &[&str] =
    &["P235GH", "316L", "CuNi 90/10", "GRE", "galvanised steel", "254 SMO", "PE100", "titanium grade 2"];
const STATUSES: &[&str] = &["approved", "designed", "fabricated", "installed", "tested", "on hold"];
const CLASSES: &[&str] = &["PN16", "PN10", "PN25", "PN40", "PN100"];
const INSULATIONS: &[&str] = &["none", "mineral wool 30", "elastomer 19", "mineral wool 50", "A-60"];
const COATINGS: &[&str] = &["epoxy primer", "hot-dip zinc", "pickled", "PE lining", "rubber lining"];
const SHAPES_PER_SPOOL: usize = 9;
const SPOOLS_PER_DRAWING: usize = 14;
const SPEC: &str = "EXAMPLE";
const LOWEST_PIPES_MM: usize = 600;
const DECK_HEIGHT_MM: usize = 2800;
const VENT_HEIGHT_MM: u64 = 1800;
/// From the start of its pipe, which leaves room for two tees before it and a flange after it.
const VENT_PLACE_MM: i64 = 225;
const BLOCK_LENGTH_MM: i64 = 16_000;

/// The first `count` further attributes of the shape that was drawn at `index`.
pub(super) fn attributes(
    shape: &Shape,
    index: usize,
    deck: usize,
    seed: u64,
    count: usize,
) -> impl Iterator<Item = (String, Value)> + use<> {
    let spool = index / SHAPES_PER_SPOOL;
    let [mut own, mut of_spool] = [2 * index, 2 * spool + 1].map(|stream| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(stream as u64 + 1);
        random
    });
    let (code, block) = (shape.system.code(), shape.geometry[0].div_euclid(BLOCK_LENGTH_MM));
    let day = skewed(&mut of_spool, 12 * 28);
    let named: [(&str, Value); 15] = [
        ("material", pick(&mut of_spool, MATERIALS)),
        ("spool", format!("{code}-S{spool:06}").into()),
        ("weight", ((200 + skewed(&mut own, 900_000)) as f64 / 1000.0).into()),
        ("status", pick(&mut of_spool, STATUSES)),
        ("deck", deck.into()),
        ("block", format!("B{deck}-{block:02}").into()),
        ("drawing", format!("ISO-{:05}", spool / SPOOLS_PER_DRAWING).into()),
        ("supplier", format!("Supplier {}", 1 + skewed(&mut own, 400)).into()),
        ("pressure_class", pick(&mut of_spool, CLASSES)),
        ("insulation", pick(&mut of_spool, INSULATIONS)),
        ("coating", pick(&mut own, COATINGS)),
        ("revision", skewed(&mut own, 12).into()),
        ("due", format!("2027-{:02}-{:02}", 1 + day / 28, 1 + day % 28).into()),
        ("heat", format!("H{}", 400_000 + skewed(&mut own, 20_000) * 7).into()),
        ("serial", format!("{:08X}", (index as u32).wrapping_mul(0x9E37_79B1)).into()),
    ];
    let numbered = (named.len()..).map(move |number| {
        let value = skewed(&mut own, 4 << (number % 12));
        let value = if number % 3 == 0 { value.into() } else { format!("code {value}").into() };
        (format!("data{}", number + 1), value)
    });
    named.into_iter().map(|(name, value)| (name.to_owned(), value)).chain(numbered).take(count)
}

/// The rows of the example's specification for the bores that a ship has.
pub(super) fn spec_rows() -> impl Iterator<Item = Value> {
    let mut lines =
        include_str!("../../../../examples/specification.csv").lines().skip(1).map(|it| it.split(','));
    let headings = lines.next().expect("it has headings");
    lines.filter(|cells| matches!(cells.clone().next(), Some("50" | "80" | "100"))).map(move |mut cells| {
        let mut row = serde_json::json!({"shape": format!("spec/{SPEC}/{}", cells.next().unwrap_or("")), "kind": ROW_KIND});
        for (heading, cell) in headings.clone().skip(1).zip(cells) {
            row[format!("spec_{heading}")] = cell.parse().expect("it holds numbers");
        }
        row
    })
}

/// Gives a shape's line that specification and its deck's height, if it is a pipe and no part of the hull.
pub(super) fn specify(shape: &Shape, deck: usize, line: &mut Value) {
    if shape.kind == Kind::Pipe && shape.system != System::Hull {
        line["spec"] = SPEC.into();
        for end in ["z1", "z2"] {
            line[end] = (LOWEST_PIPES_MM + DECK_HEIGHT_MM * deck).into();
        }
    }
}

fn vent_offset(pipe: &Shape) -> i64 {
    VENT_PLACE_MM * (pipe.geometry[2] - pipe.geometry[0]).signum()
}

/// The line of a riser that stands on a level pipe, from the line of that.
pub(super) fn vent(pipe: &Shape, mut line: Value) -> Value {
    line["shape"] = format!("R{}", pipe.id).into();
    for end in ["x1", "x2"] {
        line[end] = (pipe.geometry[0] + vent_offset(pipe)).into();
    }
    line["z2"] = line["z1"].as_u64().map(|it| it + VENT_HEIGHT_MM).into();
    line["end_open"] = "vent".into();
    line.as_object_mut().and_then(|it| it.remove("start_open"));
    line
}

/// The constraints by which that follows its pipe, and moves nothing else.
pub(super) fn vent_ties(pipe: &Shape) -> [Value; 4] {
    let id = &pipe.id;
    let leaders = [
        ("x1", format!("{id}.x1{}", plus(vent_offset(pipe) * 1000))),
        ("y1", format!("{id}.y1")),
        ("x2", format!("R{id}.x1")),
        ("y2", format!("R{id}.y1")),
    ];
    leaders.map(|(field, leader)| {
        let (name, own) = (format!("R{id}_{field}"), format!("R{id}.{field}"));
        serde_json::json!({"constraint": name, "eq": format!("{own} = {leader}"), "adjust": [own]})
    })
}

/// A number below `bound`. Each doubling of its size is about as likely as the last, so 0 is the most common.
fn skewed(random: &mut ChaCha8Rng, bound: u32) -> u32 {
    let bits = random.random_range(0..=bound.next_power_of_two().ilog2());
    random.random_range(0..bound.min(1 << bits))
}

fn pick(random: &mut ChaCha8Rng, texts: &[&str]) -> Value {
    texts[skewed(random, texts.len() as u32) as usize].into()
}
