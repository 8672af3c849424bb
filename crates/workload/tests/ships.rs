//! Generated layouts, as the independent checker reads them.

use loft_authoring::Authoring;
use loft_piping::LayoutPiping;
use loft_workload::ship::{FULL_RIPPLE, FULL_SHAPES, Form, Ship};

fn file(ship: &Ship) -> String {
    ship.lines().map(|line| format!("{line}\n")).collect()
}

fn assert_sound(shapes: usize, constraints: usize, seed: u64) -> Ship {
    let ship = Ship::generate(shapes, constraints, seed).unwrap();
    let report = loft_check::check(file(&ship).as_bytes()).unwrap();
    assert!(report.ok, "{shapes} shapes, seed {seed}: {:?}", report.problems);
    assert_eq!((report.shapes, report.constraints), (shapes, constraints));
    ship
}

fn problems(ship: &Ship) -> Vec<String> {
    let (mut layout, file) =
        (loft_layout::Layout::new(), loft_formats::read_layout(file(ship).as_bytes()).unwrap());
    layout.author(loft_layout::Writer::from_random(1), 0, &loft_layout::Request::Batch(file.edits)).unwrap();
    layout.problems().into_iter().map(|it| it.message).collect()
}

/// Whether a problem is of a fitting in a pipe, and the file has no constraint that names both.
fn is_for_a_tie_left_out(file: &str, problem: &str) -> bool {
    let Some((pair, _)) = problem.split_once(" with no tie,") else { return false };
    let names = |line: &str, shape: &str| line.split(|it: char| !it.is_alphanumeric()).any(|it| it == shape);
    let mut ties = file.lines().filter(|it| it.contains(r#""eq":"#));
    !ties.any(|tie| pair.split(" is cut into ").all(|shape| names(tie, shape)))
}

#[test]
fn a_ship_with_a_specification_has_no_problem_either() {
    for (shapes, seed) in [(300, 3), (1200, 1), (5003, 2)] {
        let ship = Ship::generate(shapes, Ship::usual_constraints(shapes), seed).unwrap().with_specs(true);
        assert!(file(&ship).contains(r#""spec":"EXAMPLE","z1":600"#) && file(&ship).contains(r#""z2":2400"#));
        let flat = Ship::generate(shapes, Ship::usual_constraints(shapes), seed).unwrap();
        let script = |ship| {
            let options = loft_workload::script::Options::new(6, 300, 2);
            let lines = loft_workload::script::Script::new(ship, options).unwrap();
            // Only the drags towards and away from a header differ.
            let is_across = |name: &str| name.ends_with(".y") || name.ends_with(".dy");
            Vec::from_iter(lines.map(|line| {
                let mut edit: serde_json::Value = serde_json::from_str(&line).unwrap();
                let values = edit["values"].as_object_mut().into_iter().flatten();
                values.filter(|it| is_across(it.0)).for_each(|it| *it.1 = 0.into());
                edit
            }))
        };
        assert!(script(&ship) == script(&flat));
        assert_eq!(problems(&ship), [""; 0]);
    }
}

#[test]
fn no_ship_has_a_problem_but_for_the_ties_that_too_few_constraints_leave_out() {
    let usual = [300, 301, 450, 1200, 5003].map(|shapes| (shapes, Ship::usual_constraints(shapes)));
    for (shapes, constraints) in usual.into_iter().chain([
        (1, 0),
        (10, 10),
        (60, 100),
        (150, 400),
        (1000, 0),
        (1000, 700),
        (1000, 3000),
    ]) {
        for seed in 0..4 {
            let ship = Ship::generate(shapes, constraints, seed).unwrap();
            let (mut problems, file) = (problems(&ship), file(&ship));
            if constraints < Ship::usual_constraints(shapes) {
                problems.retain(|it| !is_for_a_tie_left_out(&file, it));
            }
            assert_eq!(problems, [""; 0], "{shapes} shapes, {constraints} constraints, seed {seed}");
        }
    }
}

#[test]
fn counts_are_exact_and_every_constraint_holds() {
    for seed in 0..8 {
        for shapes in [300, 301, 450, 999, 2000, 5003] {
            assert_sound(shapes, Ship::usual_constraints(shapes), seed);
        }
    }
    for (shapes, constraints) in
        [(1, 0), (10, 10), (60, 100), (150, 400), (1000, 0), (1000, 1500), (1000, 3000)]
    {
        assert_sound(shapes, constraints, 1);
    }
}

#[test]
fn the_full_size_has_four_ripples_of_forty_thousand() {
    let ripples = assert_sound(FULL_SHAPES, 700_000, 2).ripples();
    let forms: Vec<_> = ripples.iter().map(|ripple| ripple.form).collect();
    assert_eq!(forms, [Form::Chain, Form::Mirror, Form::Star, Form::Stretch]);
    assert!(
        ripples.iter().all(|it| (FULL_RIPPLE..FULL_RIPPLE + 200).contains(&it.attributes)),
        "{ripples:?}"
    );
}

#[test]
fn further_attributes_are_skewed_and_change_nothing_else() {
    let lean = Ship::generate(2000, 6000, 1).unwrap();
    let real = Ship::generate(2000, 6000, 1).unwrap().with_attributes(18);
    assert!(loft_check::check(file(&real).as_bytes()).unwrap().ok);
    assert_eq!(problems(&real), [""; 0]);
    for (lean, real) in lean.lines().zip(real.lines()) {
        let (lean, real) = (lean.as_object().unwrap(), real.as_object().unwrap());
        assert!(lean.iter().all(|(name, value)| real[name] == *value));
        assert_eq!(real.len() - lean.len(), if lean.contains_key("shape") { 18 } else { 0 });
    }
    let counts = |name: &str| {
        let mut counts = std::collections::BTreeMap::<String, usize>::new();
        real.lines().take(2000).for_each(|line| *counts.entry(line[name].to_string()).or_default() += 1);
        counts.into_values().collect::<Vec<_>>()
    };
    let materials = counts("material");
    assert!(*materials.iter().max().unwrap() > 5 * materials.iter().min().unwrap(), "{materials:?}");
    assert_eq!(counts("serial").len(), 2000);
}

#[test]
fn the_seed_decides_the_bytes() {
    let [a, again, b] = [1, 1, 2].map(|seed| file(&Ship::generate(1000, 2800, seed).unwrap()));
    assert_eq!(a, again);
    assert_ne!(a, b);
}

#[test]
fn too_many_constraints_are_answered_with_the_most_that_fit() {
    let error = Ship::generate(300, 5000, 1).err().unwrap().to_string();
    let most = error.split(' ').find_map(|word| word.parse().ok()).unwrap();
    assert_sound(300, most, 1);
    assert!(Ship::generate(300, most + 1, 1).is_err());
}
