//! Undo and redo, alone and beside a colleague's work.

use loft_layout::Layout;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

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

/// Every shape's standard values and every equation. An attribute that was added cannot be taken away.
fn look(layout: &Layout) -> Vec<String> {
    let standard = |shape: &loft_layout::ShapeView| loft_layout::Field::standard(shape.kind()).len();
    let shapes = layout.shapes().map(|it| format!("{} {:?}", it.name(), &it.values()[..standard(&it)]));
    let mut lines: Vec<_> = shapes.chain(layout.constraints().map(|constraint| constraint.eq())).collect();
    lines.sort();
    lines
}

#[test]
fn alone_any_gestures_undo_and_redo_exactly() {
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
    // Seed 2290 once redid a step through a choice that its undo had not seen.
    for seed in (0..300).chain([2290]) {
        let (mut random, mut desk) = (ChaCha8Rng::seed_from_u64(seed), Desk::new(&RUN));
        let mut looks = vec![look(&desk.host.layout)];
        for _ in 0..25 {
            let names: Vec<String> = desk.host.layout.shapes().map(|shape| shape.name().into()).collect();
            let count = random.random_range(1..=3);
            let picked: Vec<&str> = names.choose_multiple(&mut random, count).map(String::as_str).collect();
            let [at, to] = [(); 2].map(|()| [(); 2].map(|()| f64::from(random.random_range(-30..90)) * 10.0));
            desk.select(&picked);
            let edits = desk.host.edits.len();
            match random.random_range(0..10) {
                0 if picked.len() == 1 => desk.drag_handle(json!(["high", "high"]), at, true),
                0..3 if !picked.is_empty() => desk.drag(&picked, at),
                3 => drop(desk.run("delete")),
                4 => drop(desk.run("duplicate")),
                5 => drop(desk.call("place", json!({"kind": "valve", "from": at, "to": at}))),
                6 => drop(desk.call("drawPipe", json!({"points": [at, to]}))),
                _ => drop(desk.constrain(&picked, recipes.choose(&mut random).unwrap())),
            }
            if desk.host.edits.len() > edits && looks.last() != Some(&look(&desk.host.layout)) {
                looks.push(look(&desk.host.layout));
            }
        }
        for (op, expected) in
            [("undo", looks.iter().rev().collect::<Vec<_>>()), ("redo", looks.iter().collect())]
        {
            for (step, look_then) in expected.into_iter().enumerate().skip(1) {
                assert_eq!(desk.run(op), Json::Null, "seed {seed}, {op} {step}");
                let now = look(&desk.host.layout);
                let differences = now.iter().zip(look_then).filter(|(now, then)| now != then);
                assert!(
                    now == *look_then,
                    "seed {seed}, {op} {step}: {:#?}",
                    differences.collect::<Vec<_>>()
                );
            }
        }
    }
}
