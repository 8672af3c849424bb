//! Generated layouts and scripts, played by one author on a real layout.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Tuning, Value, Writer};
use loft_piping::LayoutPiping;
use loft_workload::script::{Options, Script};
use loft_workload::ship::Ship;
use serde_json::Value as Json;

fn ship(shapes: usize) -> Ship {
    Ship::generate(shapes, Ship::usual_constraints(shapes), 3).unwrap()
}

fn lines(ship: &Ship, options: Options) -> Vec<Json> {
    Script::new(ship, options).unwrap().map(|line| serde_json::from_str(&line).unwrap()).collect()
}

fn is_edit(line: &Json) -> bool {
    !["join", "online", "offline"].contains(&line["op"].as_str().unwrap())
}

fn writer() -> Writer {
    Writer::from_random(1)
}

fn import(ship: &Ship) -> Layout {
    let file: String = ship.lines().map(|line| format!("{line}\n")).collect();
    let mut layout = Layout::new();
    layout
        .author(writer(), 1, &Request::Batch(loft_formats::read_layout(file.as_bytes()).unwrap().edits))
        .unwrap();
    layout
}

/// The furthest that any number is from its value in the file, in micrometres, and whether all text is as in the file.
fn distance_from_file(ship: &Ship, layout: &Layout) -> (i64, bool) {
    let (mut furthest, mut has_same_text) = (0, true);
    for line in ship.lines().take_while(|line| line["shape"].is_string()) {
        for (name, written) in line.as_object().unwrap().iter().skip(2) {
            match layout.get(&format!("{}.{name}", line["shape"].as_str().unwrap())).unwrap() {
                Value::Number(now) => furthest = (now - written.as_i64().unwrap() * 1000).abs().max(furthest),
                Value::Text(now) => has_same_text &= now == written.as_str().unwrap(),
                Value::Error | Value::Absent => panic!("{name} of {line} is an error"),
            }
        }
    }
    (furthest, has_same_text)
}

#[test]
fn an_import_moves_nothing_and_ripples_are_as_large_as_stated() {
    for shapes in [300, 1200, 40_000] {
        let ship = ship(shapes);
        let mut layout = import(&ship);
        assert_eq!((layout.constraint_count(), layout.violated()), (Ship::usual_constraints(shapes), 0));
        assert_eq!(distance_from_file(&ship, &layout), (0, true));
        for ripple in ship.ripples() {
            let Some(Value::Number(home)) = layout.get(&ripple.handle) else { panic!("{ripple:?}") };
            let drag = Request::Set { values: vec![(ripple.handle.clone(), Value::Number(home + 7000))] };
            let values = |layout: &Layout| {
                Vec::from_iter(layout.shapes().flat_map(|it| it.attributes()).map(|it| it.value()))
            };
            let before = values(&layout);
            let estimate = layout.author(writer(), 1, &drag).unwrap().changed;
            let changed = before.iter().zip(values(&layout)).filter(|(old, new)| *old != new).count();
            assert_eq!(changed, ripple.attributes, "{ripple:?}");
            // With small thresholds, the solver counts even a few lines by their average.
            let slack = if Tuning::current() == Tuning::SMALL { changed / 4 } else { 0 };
            assert!(estimate.abs_diff(changed) <= slack, "{estimate} for {ripple:?}");
        }
    }
}

#[test]
fn a_script_leaves_the_layout_its_size_and_its_look() {
    let ship = ship(5000);
    let (mut layout, options) = (import(&ship), Options { ripple_rate: 100, ..Options::new(60, 1000, 120) });
    let (mut refused, mut ripples, mut ops) = (0, 0, BTreeSet::new());
    for line in lines(&ship, options).into_iter().filter(is_edit) {
        ops.insert(line["op"].as_str().unwrap().to_owned());
        match layout.author(writer(), 1, &loft_formats::parse_edit(&line.to_string()).unwrap()) {
            Ok(authored) => ripples += usize::from(authored.changed >= 200),
            Err(_) => refused += 1,
        }
        assert!(layout.shape_count().abs_diff(5000) < 50);
    }
    assert_eq!(Vec::from_iter(ops), ["batch", "create", "define", "delete", "move", "remove", "set"]);
    assert!((1..120_000 / 100).contains(&refused), "{refused} refused");
    assert!((11_800..12_200).contains(&ripples), "{ripples} ripples");
    assert_eq!((layout.shape_count(), layout.constraint_count(), layout.violated()), (5000, 14_000, 0));
    let (furthest_um, _) = distance_from_file(&ship, &layout);
    assert!(furthest_um < 1_000_000, "something wandered {furthest_um} micrometres");
}

#[test]
fn a_script_has_its_rate_in_time_order_and_the_seed_decides_it() {
    let (ship, options) = (ship(2000), Options::new(40, 700, 20));
    let script = lines(&ship, options.clone());
    assert!(script.is_sorted_by_key(|line| line["at"].as_u64().unwrap()));
    let mut each_second = [0; 20];
    script
        .iter()
        .filter(|it| is_edit(it))
        .for_each(|it| each_second[it["at"].as_u64().unwrap() as usize / 1000] += 1);
    assert_eq!(each_second, [700; 20]);
    assert_eq!(script, lines(&ship, options.clone()));
    assert_ne!(script, lines(&ship, Options { seed: 2, ..options }));
}

#[test]
fn laptops_away_clients_and_joiners_come_and_go_as_asked() {
    let options =
        Options { laptops: 1, away: 1, joiners: 1, offline_seconds: 10, ..Options::new(6, 300, 36) };
    let mut stories = BTreeMap::<_, Vec<String>>::new();
    for line in lines(&ship(2000), options) {
        let step = if is_edit(&line) { "edits".into() } else { format!("{} {}", line["op"], line["at"]) };
        let story = stories.entry(line["client"].as_u64().unwrap()).or_default();
        story.push(step.replace('"', ""));
        story.dedup();
    }
    let comings =
        |client| stories[&client].iter().filter(|step| *step != "edits").cloned().collect::<Vec<_>>();
    assert_eq!(stories[&2], ["online 0", "edits"]);
    assert_eq!(comings(3), ["online 0", "offline 3000", "online 13000", "offline 23000", "online 33000"]);
    assert_eq!(stories[&4], ["offline 0", "edits", "online 36000"]);
    assert_eq!(stories[&5], ["join 12000", "edits"]);
}

#[test]
fn a_script_leaves_no_problem_on_a_ship_with_a_specification() {
    for seed in 1..4 {
        let ship = Ship::generate(5000, Ship::usual_constraints(5000), seed).unwrap().with_specs(true);
        let mut layout = import(&ship);
        for line in lines(&ship, Options { seed, ..Options::new(6, 3000, 20) }).into_iter().filter(is_edit) {
            _ = layout.author(writer(), 1, &loft_formats::parse_edit(&line.to_string()).unwrap());
        }
        assert_eq!(layout.problems(), [], "seed {seed}");
    }
}
