//! Undo and redo, alone and beside a colleague's work.

use loft_editor::Host;
use loft_layout::{Field, Layout, Request, ShapeView, Value, attribute_name};
use loft_piping::{RANKS, ShapePiping, out_of_order};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN, seeds};

const BACK_AS_T_2: &str = "Another shape is called T now, so it is back as T_2.";

#[test]
fn a_drag_is_one_step_and_so_is_a_held_arrow_key() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    desk.drag(&["A"], [100.0, 50.0]);
    for repeat in [false, true, true] {
        desk.call("nudge", json!({"delta": [1, 0], "repeat": repeat}));
    }
    for (op, place) in
        [("undo", [100.0, 50.0]), ("undo", [0.0, 0.0]), ("redo", [100.0, 50.0]), ("redo", [103.0, 50.0])]
    {
        assert_eq!((desk.run(op), desk.mm(["A.x", "A.y"])), (Json::Null, place));
    }
    assert_eq!(desk.run("redo"), "Nothing to redo.");
}

#[test]
fn two_people_who_drag_one_shape_in_turn_can_both_undo() {
    let mut ana = Desk::boxes(&[(0, 0)], &[]);
    let mut ben = ana.colleague();
    ana.drag(&["A"], [100.0, 0.0]);
    ana.exchange(&mut ben);
    ben.drag(&["A"], [50.0, 0.0]);
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), "Did not undo that: a colleague has changed A since.");
    assert_eq!(ana.mm(["A.x"]), [150.0]);
    ben.run("undo");
    ana.exchange(&mut ben);
    assert_eq!((ana.run("undo"), ana.mm(["A.x"])), (Json::Null, [0.0]));
}

#[test]
fn a_blocked_step_does_not_block_those_before_it() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    let mut ben = ana.colleague();
    ana.drag(&["B"], [10.0, 0.0]);
    ana.set("A", "label", "Ana’s");
    ana.exchange(&mut ben);
    ben.set("A", "label", "Ben’s");
    ana.exchange(&mut ben);
    ana.run("undo");
    ana.run("undo");
    assert_eq!((ana.text("A.label"), ana.mm(["B.x"])), ("Ben’s".into(), [300.0]));
}

#[test]
fn undoing_a_creation_spares_a_shape_that_a_colleague_has_built_on() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], &[]);
    let mut ben = ana.colleague();
    ana.select(&["A", "B", "C"]);
    ana.run("duplicate");
    let copies = ana.selected();
    ana.exchange(&mut ben);
    ben.set(&copies[0], "part", "KW-1");
    ben.constrain(&[&copies[1], "C"], "below");
    ana.exchange(&mut ben);
    assert!(ana.run("undo").as_str().unwrap().contains("and 1 other thing alone"));
    assert_eq!(
        copies.iter().map(|name| ana.host.layout.shape(name).is_some()).collect::<Vec<_>>(),
        [true, true, false]
    );
}

#[test]
fn undo_does_not_bring_back_a_link_to_a_shape_that_is_gone() {
    let mut ana = Desk::boxes(&[(0, 0), (150, 0), (300, 0)], &["B.x = A.right + 50", "C.x = B.right + 50"]);
    let mut ben = ana.colleague();
    ana.select(&["B"]);
    ana.run("delete");
    ben.select(&["A"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    ana.run("undo");
    ana.exchange(&mut ben);
    assert_eq!((ben.equations(), ben.mm(["B.x"])), (vec!["C.x = B.right + 50".into()], [150.0]));
}

#[test]
fn undoing_a_deletion_does_not_pull_back_what_a_colleague_has_moved() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    ana.select(&["T"]);
    ana.run("delete");
    ana.exchange(&mut ben);
    ben.drag(&["P"], [0.0, 500.0]);
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), "Left c2 alone, to keep a colleague’s later work.");
    assert_eq!(ana.mm(["P.y1", "T.y"]), [600.0, 0.0]);
}

#[test]
fn a_redone_deletion_leaves_the_pipe_where_the_first_did() {
    let mut desk = Desk::new(&RUN);
    desk.drag(&["T"], [70.0, 30.0]);
    desk.run("delete");
    for op in ["undo", "redo", "undo", "redo"] {
        assert_eq!((desk.run(op), desk.mm(["P.x1", "P.y1", "P.y2"])), (Json::Null, [270.0, 130.0, 130.0]));
        assert_eq!(desk.equations().len(), if op == "undo" { 7 } else { 5 });
    }
}

/// An attribute that was added cannot be taken away, so empty ones are left out. So are ranks, since piping that had
/// none keeps its first. An export has the order that they give.
fn values_of(shape: ShapeView) -> Vec<(String, Value)> {
    let (mut values, standard) = (shape.values(), Field::standard(shape.kind()).len());
    let mut further = values.split_off(standard);
    further.retain(|(_, value)| ![Value::Number(0), Value::Text(String::new())].contains(value));
    further.retain(|(name, _)| !RANKS.contains(&&**name));
    further.sort_by(|a, b| a.0.cmp(&b.0));
    values.into_iter().chain(further).map(|(name, value)| (name.into(), value)).collect()
}

/// The lines of an export, in any order.
pub fn export(layout: &Layout) -> Vec<String> {
    let shapes = layout.shapes().map(|it| format!("{} {} {:?}", it.name(), it.kind(), values_of(it)));
    let constraints = layout.constraints().filter_map(loft_formats::constraint_line);
    let mut lines: Vec<_> =
        shapes.chain(constraints).chain(layout.checks().map(loft_formats::check_line)).collect();
    let disordered = layout.shapes().filter(|it| out_of_order(&it.guests()).is_some());
    lines.extend(disordered.map(|pipe| format!("{} is out of order", pipe.name())));
    lines.sort();
    lines
}

/// An equation with shorthands, ratios, formulas, texts or an error.
fn equation(random: &mut ChaCha8Rng, names: &[String]) -> String {
    let mut term =
        |fields: &[&str]| attribute_name(names.choose(random).unwrap(), fields.choose(random).unwrap());
    let [a, b, c] = [(); 3].map(|()| term(&["x", "x", "w", "w", "right", "cx", "left", "x1", "x2"]));
    let (size, [label, part]) = (term(&["w", "h", "extra"]), [(); 2].map(|()| term(&["label", "part"])));
    let equations = [
        format!("{a} = {b} + 500"),
        format!("{a} = {b} / 3"),
        format!("{a} - {b} = 500"),
        format!("{a} = ({b} + {c}) / 2"),
        format!("3 * {a} = 7 * {b} - {c}"),
        format!("{size} := max({a}, {b}) / 3"),
        format!("{size} := {a} / ({b} - {b})"),
        format!("{label} = {part}"),
        format!("{label} := \"at \" & {a}"),
        format!("{a} >= {b}"),
    ];
    equations.choose(random).unwrap().clone()
}

pub fn gesture(desk: &mut Desk, random: &mut ChaCha8Rng) {
    let recipes = [
        "right-of",
        "above",
        "align-centre",
        "same-size",
        "lock",
        "unlock",
        "attach-label",
        "attach-pipe",
        "distribute-down",
    ];
    let names: Vec<String> = desk.host.layout.shapes().map(|shape| shape.name().into()).collect();
    let ties: Vec<String> = desk.host.layout.constraints().map(|it| it.name().into()).collect();
    let count = random.random_range(1..=3);
    let picked: Vec<&str> = names.choose_multiple(random, count).map(String::as_str).collect();
    let [at, to] = [(); 2].map(|()| [(); 2].map(|()| f64::from(random.random_range(-30..90)) * 10.0));
    let (tie, typed) = (ties.choose(random), format!("{}", at[0] + 0.001));
    desk.select(&picked);
    match random.random_range(0..20) {
        _ if picked.is_empty() => drop(desk.call("place", json!({"kind": "box", "from": at, "to": to}))),
        0 if picked.len() == 1 => desk.drag_handle(json!(["high", "high"]), at, true),
        0..3 => desk.drag(&picked, at),
        3 => drop(desk.run("delete")),
        4 => drop(desk.run("duplicate")),
        5 => drop(desk.call("place", json!({"kind": "valve", "from": at, "to": at}))),
        6 => drop(desk.call("drawPipe", json!({"points": [at, to]}))),
        7..10 => drop(desk.constrain(&picked, recipes.choose(random).unwrap())),
        10..14 => drop(desk.define(&equation(random, &names))),
        14..17 => drop(desk.set(picked[0], ["x", "w", "w", "label", "part"].choose(random).unwrap(), &typed)),
        17 if tie.is_some() => drop(desk.call("remove", json!({"constraint": tie}))),
        18 if tie.is_some() => drop(desk.call("setGap", json!({"constraint": tie, "typed": typed}))),
        _ => {
            let (before, handle) =
                (export(&desk.host.layout), (picked.len() == 1).then_some(["high", "high"]));
            desk.call("beginDrag", json!({"handle": handle}));
            [at, to]
                .into_iter()
                .for_each(|delta| drop(desk.call("dragTo", json!({"delta": delta, "snap": false}))));
            desk.run("cancelDrag");
            assert_same(&export(&desk.host.layout), &before, "Esc");
        }
    }
}

pub fn assert_same(now: &[String], then: &[String], what: &str) {
    let only = |one: &[String], other: &[String]| {
        Vec::from_iter(one.iter().filter(|it| !other.contains(it)).cloned())
    };
    assert!(now == then, "{what}: {:?} instead of {:?}", only(now, then), only(then, now));
}

/// Two people have each made a piped tank under the same ids, and tied boxes with an error value and a ratio.
fn namesakes() -> Desk {
    let more = [
        r#"{"shape":"E","kind":"box","x":900,"w":1000,"h":null}"#,
        r#"{"shape":"F","kind":"box","y":300,"w":70,"h":50}"#,
        r#"{"constraint":"third","eq":"F.right = E.cx / 3"}"#,
        r#"{"check":"clear","rule":"F.x >= T.right"}"#,
    ];
    let lines = [&RUN[..], &more].concat();
    let (mut desk, mut other) = (Desk::new(&lines), Desk::new(&[]).colleague());
    let file = loft_formats::read_layout(lines.join("\n").as_bytes()).unwrap();
    other.host.edit(&Request::Batch(file.edits)).unwrap();
    other.host.edits.iter().for_each(|edit| assert!(desk.host.layout.apply(edit)));
    desk.judge();
    assert_eq!(desk.host.layout.shape_count(), 12);
    desk
}

/// An export in which shapes go by what they hold, and constraints and checks have no ids. What comes back after its id
/// has passed to a namesake needs another.
fn export_without_ids(layout: &Layout) -> Vec<String> {
    let content = |id: &str| {
        let shape = layout.shape(id).unwrap();
        format!("{} {:?}", shape.kind(), values_of(shape))
    };
    let ties = layout.constraints().map(|it| it.request_for(None));
    let ties = ties.chain(layout.checks().map(|it| it.request())).map(|it| match it.with_shapes(content) {
        Request::Define { eq, adjust, computes, .. } => format!("{eq} {adjust:?} {computes:?}"),
        Request::Check { rule, .. } => rule,
        other => panic!("{other:?}"),
    });
    let mut lines = Vec::from_iter(layout.shapes().map(|it| content(&it.name())).chain(ties));
    lines.sort();
    lines
}

fn alone(seed: u64, mut desk: Desk, export: fn(&Layout) -> Vec<String>) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut exports = vec![export(&desk.host.layout)];
    for _ in 0..30 {
        gesture(&mut desk, &mut random);
        exports.push(export(&desk.host.layout));
    }
    exports.dedup();
    for op in ["undo", "redo", "undo", "redo"] {
        exports.reverse();
        for (step, then) in exports.iter().enumerate().skip(1) {
            let what = format!("seed {seed}, {op} {step}");
            // A step may change nothing that shows, as when a gap is set to what it was.
            while export(&desk.host.layout) == exports[step - 1] {
                let said = desk.run(op);
                assert!(
                    said.as_str().is_none_or(|it| it.starts_with("Another shape is called")),
                    "{what}: {said}"
                );
            }
            assert_same(&export(&desk.host.layout), then, &what);
        }
    }
}

#[test]
fn alone_any_gestures_undo_and_redo_exactly() {
    seeds(600).chain([50_493]).for_each(|seed| alone(seed, Desk::new(&RUN), export));
}

#[test]
fn so_they_do_among_shapes_and_constraints_that_share_ids() {
    seeds(300).for_each(|seed| alone(seed, namesakes(), export_without_ids));
}

#[test]
fn a_constraint_whose_id_has_passed_to_a_namesake_comes_back() {
    let mut desk = namesakes();
    desk.call("remove", json!({"constraint": "c1"}));
    assert_eq!(desk.run("undo"), Json::Null);
    assert!(desk.set("T", "x", "50"));
    assert_eq!((desk.mm(["P.x1"]), desk.equations().len()), ([250.0], 16));
}

#[test]
fn an_earlier_step_follows_a_shape_whose_id_has_passed_to_a_namesake() {
    let mut desk = namesakes();
    let other = desk.host.layout.shapes().map(|it| it.name().into_owned()).find(|it| it.starts_with("T~"));
    assert!(desk.set(&other.unwrap(), "part", "TK-2") && desk.set("T", "part", "TK-2"));
    desk.select(&["T"]);
    desk.run("delete");
    assert_eq!([desk.run("undo"), desk.run("undo")], [json!(BACK_AS_T_2), Json::Null]);
    assert_eq!([desk.text("T.part"), desk.text("T_2.part")], ["TK-2", "TK-1"]);
    assert_eq!((desk.run("undo"), desk.text("T.part")), (Json::Null, "TK-1".into()));
}

#[test]
fn the_gap_of_a_constraint_that_has_a_namesake_can_be_changed() {
    let mut desk = namesakes();
    assert_eq!(desk.call("setGap", json!({"constraint": "c1", "typed": "30"})), true);
    assert_eq!((desk.mm(["P.x1"]), desk.equations().len()), ([230.0], 16));
}

#[test]
fn a_step_from_before_a_namesake_arrived_stays_with_its_own_shape() {
    let mut ana = Desk::new(&[]);
    let mut ben = ana.colleague();
    for (desk, now_us, w) in [(&mut ana, 1_000, 70), (&mut ben, 2_000, 90)] {
        desk.host.now_us = now_us;
        let shape = json!({"op": "create", "shape": "T", "kind": "box", "w": w, "part": "TK-1"});
        desk.host.edit(&loft_formats::parse_edit(&shape.to_string()).unwrap()).unwrap();
        assert!(desk.set("T", "part", "TK-2"));
    }
    ana.exchange(&mut ben);
    ben.select(&["T"]);
    ben.run("delete");
    assert_eq!([ben.run("undo"), ben.run("undo")], [json!(BACK_AS_T_2), Json::Null]);
    assert_eq!(ben.mm(["T.w", "T_2.w"]), [90.0, 70.0]);
    assert_eq!([ben.text("T.part"), ben.text("T_2.part")], ["TK-1", "TK-2"]);
}

#[test]
fn an_undone_copy_takes_its_own_ties_with_it_and_they_come_back() {
    let mut desk = Desk::boxes(&[(0, 0), (100, 0), (200, 0)], &["B.x = A.x + 100", "C.x = B.x + 100"]);
    desk.select(&["A", "B", "C"]);
    desk.run("duplicate");
    desk.judge();
    desk.run("undo");
    let ops = &desk.host.edits.last().unwrap().ops;
    let keeps = ops
        .iter()
        .filter_map(|op| if let loft_layout::Op::Remove { keep, .. } = op { Some(keep) } else { None });
    assert_eq!(Vec::from_iter(keeps), [&None; 2]);
    assert_eq!((desk.host.layout.shape_count(), desk.host.layout.constraint_count()), (3, 2));
    desk.run("redo");
    assert_eq!((desk.host.layout.shape_count(), desk.host.layout.constraint_count()), (6, 4));
}
