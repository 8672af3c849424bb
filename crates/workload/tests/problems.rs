//! The shortcuts in the search for problems, against the plain search, on ships that are spoilt at random.

use std::collections::BTreeSet;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Sign, Writer};
use loft_piping::{Area, LayoutPiping, Nearby, Problem, ShapePiping, Sort};
use loft_workload::ship::Ship;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const SHAPES: usize = 500;
const SEEDS: u64 = 24;
const EDITS: usize = 120;

/// No index at all.
struct Everywhere<'a>(&'a Layout);

impl Nearby for Everywhere<'_> {
    fn near(&self, _: Area, _: Sort) -> Box<dyn Iterator<Item = u32> + '_> {
        Box::new(self.0.shapes().map(|it| it.slot()))
    }
}

fn plainly(layout: &Layout) -> Vec<Problem> {
    let parts = 0..layout.problem_parts();
    let mut found = Vec::from_iter(parts.flat_map(|part| layout.problems_in(&Everywhere(layout), part)));
    found.sort_by_key(Problem::order);
    found
}

/// Many are refused.
fn mishap(layout: &Layout, random: &mut ChaCha8Rng, number: usize) -> Option<Request> {
    let [shape, other] = [(); 2].map(|()| layout.shapes().choose(random));
    let (shape, other) = (shape?, other?);
    let (name, far, new) = (shape.name(), other.name(), format!("new{number}"));
    let mm = |field| match shape.value(field).or_else(|| shape.value(&format!("{field}1"))) {
        Some(loft_layout::Value::Number(number)) => number / 1000,
        _ => 0,
    };
    let ([x, y], [dx, dy]) =
        ([mm("x"), mm("y")], [(); 2].map(|()| *[0, 0, 30, -90, 400, -900].choose(random).unwrap()));
    let mut word = |words: &'static str| words.split(' ').choose(random).unwrap();
    let set = |field: &str, value| json!({"op": "set", "values": {format!("{name}.{field}"): value}});
    let edit = match word(
        "untie untie delete move move move bore size text mount height pipe pipe fitting tie check freeze",
    ) {
        "untie" => json!({"op": "remove", "constraint": shape.constraints().choose(random)?.name()}),
        "delete" => json!({"op": "delete", "shape": name}),
        "move" => json!({"op": "move", "shapes": [name], "dx": dx, "dy": dy}),
        "bore" => set("bore", json!(word("0 25 50 80 100 900").parse::<i64>().ok()?)),
        "size" => set(word("w h"), json!(mm("w") + 3 * dx)),
        "text" => set(word("spec system tag deck Deck facing"), json!(word("OTHER up P-1 EXAMPLE"))),
        "mount" => set(word("start_on end_on sits_on sits_against sits_open start_open"), json!(far)),
        "height" => set(word("z z1 z2"), json!(600 + dx)),
        "pipe" => {
            json!({"op": "create", "shape": new, "kind": "pipe", "x1": x, "y1": y, "x2": x + dx, "y2": y + dy,
            "bore": 50, "z1": 600, "z2": 600, "spec": word("EXAMPLE OTHER")})
        }
        "fitting" => {
            json!({"op": "create", "shape": new, "kind": word("valve flange tee pump tank"), "x": x + dx / 4,
            "y": y - 90, "w": 270, "h": 180, "sits_open": word(" meant")})
        }
        "tie" => json!({"op": "define", "constraint": new,
            "eq": format!("{name}.{} = {far}.{}", word("x1 x2 cx"), word("x1 x2 cx"))}),
        "check" => json!({"op": "check", "check": new, "rule": format!("{name}.label = {far}.part")}),
        _ => {
            let tied = shape.constraints().flat_map(|it| it.shapes()).chain([other]);
            let shapes = BTreeSet::from_iter(tied.map(|it| it.name().into_owned())).into_iter().collect();
            let sign = Sign { name: new, owner: "ana".into(), ..Sign::default() };
            return Some(Request::Freeze { sign: sign.into(), shapes });
        }
    };
    loft_formats::parse_edit(&edit.to_string()).ok()
}

fn spoilt_ship(seed: u64) -> Layout {
    let ship = Ship::generate(SHAPES, Ship::usual_constraints(SHAPES), seed)
        .unwrap()
        .with_specs(!seed.is_multiple_of(4));
    let file = String::from_iter(ship.lines().map(|line| format!("{line}\n")));
    let (mut layout, mut random) = (Layout::new(), ChaCha8Rng::seed_from_u64(seed));
    let lines = loft_formats::read_layout(file.as_bytes()).unwrap().edits;
    layout.author(Writer::from_random(1), 1, &Request::Batch(lines)).unwrap();
    for number in 0..EDITS {
        if let Some(request) = mishap(&layout, &mut random, number) {
            _ = layout.author(Writer::from_random(1), 1, &request);
        }
    }
    layout
}

#[test]
fn the_list_and_that_of_any_one_shape_are_what_the_plain_search_gives() {
    let (mut kinds, mut spared, mut listed) = (BTreeSet::new(), 0, 0);
    for seed in 0..SEEDS {
        let layout = spoilt_ship(seed);
        let all = plainly(&layout);
        assert_eq!(layout.problems(), all, "seed {seed}");
        kinds.extend(all.iter().map(|it| it.kind.as_str()));
        let concerned = |problem: &Problem| {
            let named = Vec::from_iter(problem.shapes.iter().filter_map(|name| layout.shape(name)));
            let fittings = named.iter().flat_map(|it| it.ends()).filter(|it| it.is_last().is_none());
            let pipes = fittings.flat_map(|it| it.hosts()).filter(|it| it.kind() == "pipe");
            let frozen = layout.freeze_with(problem.id).into_iter().flat_map(|it| it.shapes());
            BTreeSet::from_iter(pipes.chain(frozen).chain(named.iter().copied()).map(|it| it.slot()))
        };
        let wanted = Vec::from_iter(all.iter().map(concerned));
        for &slot in &BTreeSet::from_iter(wanted.iter().flatten().copied()) {
            let found = layout.problems_around(&[slot]);
            let own = all.iter().zip(&wanted).filter(|it| it.1.contains(&slot)).map(|it| it.0);
            let found_own = found.iter().filter(|it| concerned(it).contains(&slot));
            assert_eq!(Vec::from_iter(found_own), Vec::from_iter(own), "seed {seed}");
            (spared, listed) = (spared + all.len() - found.len(), listed + all.len());
        }
    }
    assert!(kinds.len() >= 13, "only {kinds:?}");
    assert!(2 * spared > listed, "it left out only {spared} of {listed}");
}
