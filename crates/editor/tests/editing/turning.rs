//! Turning and mirroring.

use std::collections::BTreeSet;

use loft_piping::LayoutPiping;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::desk::{Desk, RUN, seeds};

/// Each of these comes back to where it began.
const ROUNDS: [&[&str]; 5] = [
    &["clockwise"; 4],
    &["anticlockwise"; 4],
    &["mirror-across"; 2],
    &["mirror-down"; 2],
    &["clockwise", "clockwise", "mirror-across", "mirror-down"],
];

impl Desk {
    pub fn turn(&mut self, turn: &str) -> bool {
        self.call("turn", json!({ "turn": turn })) == true
    }

    /// The lines of the layout's export.
    pub fn exported(&self) -> BTreeSet<String> {
        let mut file = Vec::new();
        loft_formats::write_layout(&self.host.layout, &mut file).unwrap();
        String::from_utf8(file).unwrap().lines().map(String::from).collect()
    }

    pub fn assert_exports(&self, expected: &BTreeSet<String>, case: &str) {
        let found = self.exported();
        assert!(found == *expected, "{case}: {:#?}", Vec::from_iter(found.symmetric_difference(expected)));
    }

    fn refusal_of(&mut self, turn: &str) -> String {
        let before = self.host.layout.digest();
        assert!(!self.turn(turn) && self.host.layout.digest() == before);
        self.problem().to_string()
    }

    /// Makes each round, with no new problem on the way, and takes it back step by step.
    fn assert_rounds_close(&mut self, case: &str) {
        let problems =
            |desk: &Desk| BTreeSet::from_iter(desk.host.layout.problems().iter().map(|it| it.name()));
        let (first, wrong) = (self.exported(), problems(self));
        for round in ROUNDS {
            let (case, mut states) = (format!("{case}, {round:?}"), Vec::new());
            for turn in round {
                states.push(self.exported());
                assert!(self.turn(turn), "{case}: {}", self.problem());
                assert_eq!((problems(self), self.host.layout.violated()), (wrong.clone(), 0), "{case}");
                self.judge();
            }
            self.assert_exports(&first, &case);
            states.push(first.clone());
            states.dedup();
            for state in states.iter().rev().skip(1) {
                self.run("undo");
                self.assert_exports(state, &format!("{case}, undone"));
            }
        }
    }
}

#[test]
fn a_tank_takes_its_pipe_valve_and_label_round_with_it() {
    let mut desk = Desk::new(&RUN);
    desk.select(&["T"]);
    desk.assert_rounds_close("a run");
    assert!(desk.turn("clockwise"));
    assert_eq!(desk.mm(["P.x1", "P.y1", "P.x2", "P.y2"]), [100.0, 200.0, 100.0, 800.0]);
    assert_eq!(desk.mm(["V.x", "V.y", "V.w", "V.h"]), [80.0, 470.0, 40.0, 60.0]);
    assert_eq!(desk.mm(["L.x", "L.y", "L.w", "L.h"]), [120.0, 490.0, 100.0, 20.0]);
    let turned = desk.exported();
    desk.run("undo");
    desk.run("redo");
    desk.assert_exports(&turned, "redone");
    desk.set("T", "h", "300");
    assert_eq!(desk.mm(["P.y1", "V.y"]), [300.0, 520.0]);
}

#[test]
fn what_is_tied_to_the_rest_of_the_layout_turns_only_where_that_holds() {
    let others = [
        r#"{"shape":"U","kind":"pump","x":800,"y":50,"w":100,"h":100}"#,
        r#"{"constraint":"c8","eq":"P.x2 = U.x"}"#,
        r#"{"constraint":"c9","eq":"P.y2 = U.cy"}"#,
    ];
    let mut desk = Desk::new(&[&RUN[..], &others].concat());
    desk.select(&["T", "P"]);
    assert!(desk.refusal_of("clockwise").contains("P is tied to U by “P.x2 = U.x”"));
    desk.select(&["U"]);
    assert!(desk.turn("mirror-across"));
    assert_eq!(
        (desk.text("U.facing"), desk.written()),
        ("left".into(), vec!["facing".into(), "mirrored".into()])
    );
    desk.select(&["T", "U"]);
    desk.assert_rounds_close("both ends");
}

#[test]
fn a_lock_a_freeze_or_a_tie_with_no_mirror_image_is_named() {
    let refusal = |equations: &[&str], frozen: &[&str]| {
        let mut desk = Desk::boxes(&[(0, 0), (300, 200)], equations);
        frozen.iter().for_each(|it| desk.edit(json!({"op": "freeze", "freeze": "F", "shapes": [it]})));
        desk.select(&["A", "B"]);
        desk.refusal_of("mirror-across")
    };
    assert!(refusal(&["A.x := 0"], &[]).contains("A is held in place by “A.x := 0”"));
    assert!(refusal(&["A.w = B.x - A.x"], &[]).contains("“A.w = B.x - A.x” could not be enforced"));
    assert!(refusal(&[], &["B"]).contains("freeze F"));
}

#[test]
fn a_size_that_follows_another_shape_keeps_its_length() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 200)], &["A.w = B.w"]);
    desk.select(&["A"]);
    assert!(desk.turn("clockwise"));
    assert_eq!(
        (desk.equations(), desk.mm(["A.w", "A.h", "B.w"])),
        (vec!["A.h = B.w".into()], [60.0, 100.0, 100.0])
    );
}

#[test]
fn a_mirror_keeps_every_distance_where_ties_round_a_half() {
    for sign in ["=", ":="] {
        let boxes = (0..30).map(|n| json!({"shape": format!("S{n}"), "kind": "box", "w": 50.0 + f64::from(n % 2) * 0.001, "h": 9}));
        let ties = (1..30).map(
            |n| json!({"constraint": format!("c{n}"), "eq": format!("S{n}.cx {sign} S{}.cx + 100", n - 1)}),
        );
        let mut desk = Desk::new(&[&String::from_iter(boxes.chain(ties).map(|line| format!("{line}\n")))]);
        let gaps = |desk: &Desk, side| {
            Vec::from_iter((0..30).map(|n| {
                ((desk.of(&format!("S{n}"), [side])[0] - desk.of("S0", [side])[0]).abs() * 1e3).round()
            }))
        };
        let before = gaps(&desk, "x");
        desk.call("selectMatches", json!({"query": "has kind"}));
        desk.assert_rounds_close(sign);
        assert!(desk.turn("mirror-across"));
        assert_eq!(gaps(&desk, "right"), before, "{sign}");
    }
}

#[test]
fn fittings_that_touch_at_a_half_do_not_overlap_in_a_mirror() {
    let (mut desk, _) = Desk::with_main();
    let [valve, flange] = [desk.put("valve", [1000, 0]), desk.put("flange", [1160, 0])];
    assert!(desk.set(&valve, "w", "269.999"));
    assert_eq!((desk.of(&valve, ["right"]), desk.wrongs()), (desk.of(&flange, ["x"]), vec![]));
    desk.call("selectMatches", json!({"query": "has kind"}));
    desk.assert_rounds_close("touching");
    assert!(desk.turn("mirror-across"));
    assert_eq!(desk.of(&valve, ["x"]), desk.of(&flange, ["right"]));
}

#[test]
fn plants_that_the_tools_drew_come_round_exactly() {
    for seed in seeds(30) {
        let (mut random, mut desk) = (ChaCha8Rng::seed_from_u64(seed), Desk::new(&[]));
        let mut centres = Vec::new();
        for cell in 0..4 {
            let from = [cell % 2, cell / 2].map(|it| f64::from(it * 500) + random.random_range(0.0..200.0));
            let to = from.map(|it| it + random.random_range(60.0..160.0));
            let kind = ["tank", "pump", "exchanger", "box"].choose(&mut random);
            desk.call("place", json!({"kind": kind, "from": from, "to": to}));
            let shape = desk.selected().remove(0);
            desk.set(&shape, "w", &format!("{:.3}", to[0] - from[0]));
            centres.push((shape, [0, 1].map(|axis| (from[axis] + to[axis]) / 2.0)));
        }
        for _ in 0..3 {
            let ends = Vec::from_iter(centres.choose_multiple(&mut random, 2).map(|it| it.1));
            desk.call("drawPipe", json!({ "points": ends }));
            let pipes = desk.host.layout.shapes().filter(|it| it.kind() == "pipe");
            let pipe = pipes.last().unwrap().name().into_owned();
            let [x1, y1, x2, y2] =
                ["x1", "y1", "x2", "y2"].map(|field| desk.mm([&format!("{pipe}.{field}")])[0]);
            let at = [(2.0 * x1 + x2) / 3.0, (2.0 * y1 + y2) / 3.0];
            desk.call(
                "place",
                json!({"kind": (["valve", "flange"].choose(&mut random)), "from": at, "to": at}),
            );
        }
        let [a, b] = [&centres[0].0, &centres[3].0];
        desk.call("addCheck", json!({"rule": format!("{b}.x >= max({a}.right, {a}.cx + 7) + 20")}));
        desk.define(&format!("{b}.y = {a}.bottom + 300 + ({b}.x - {a}.x) / 30"));
        desk.call("selectMatches", json!({"query": "has kind"}));
        assert!(desk.selected().len() > 6);
        desk.judge();
        while !desk.turn("mirror-across") || !desk.turn("mirror-down") {
            // The plant may be so crowded that a fitting is in the way.
            let problem = desk.problem()["message"].to_string();
            let split = problem.split_once(" does not fit on its pipe");
            let (cause, _) = split.unwrap_or_else(|| panic!("seed {seed}: {problem}"));
            desk.select(&[cause.rsplit(' ').next().unwrap()]);
            desk.run("delete");
            desk.call("selectMatches", json!({"query": "has kind"}));
        }
        desk.assert_rounds_close(&format!("seed {seed}"));
    }
}

#[test]
fn a_colleagues_unseen_drag_leaves_the_turned_run_whole() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    ana.select(&["T"]);
    assert!(ana.turn("clockwise"));
    ben.host.now_us += 1_000_000;
    ben.drag(&["T"], [40.0, 30.0]);
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    let [x1, y1, x2, middle, bottom] = ben.mm(["P.x1", "P.y1", "P.x2", "T.cx", "T.bottom"]);
    assert_eq!(([x1, x2, y1], ben.equations().len()), ([middle, middle, bottom], 7));
}

#[test]
fn a_valve_on_a_slope_lands_on_its_mirror_image() {
    let (mut desk, main) = Desk::with_main();
    let valve = desk.put("valve", [1000, 0]);
    desk.slope(&main, 1000);
    assert!(desk.set(&valve, "sits_at", "1000.501"));
    let fall = |desk: &Desk| ((desk.of(&valve, ["cy"])[0] - desk.of(&main, ["y1"])[0]).abs() * 1e3).round();
    let before = fall(&desk);
    desk.call("selectMatches", json!({"query": "has kind"}));
    assert!(desk.turn("mirror-down"));
    assert_eq!(fall(&desk), before, "off its mirror image");
}

#[test]
fn a_turn_is_undone_whole_or_not_at_all() {
    let mut ana = Desk::new(&RUN);
    let (mut ben, first) = (ana.colleague(), ana.exported());
    ana.select(&["T"]);
    assert!(ana.turn("clockwise"));
    ana.exchange(&mut ben);
    ben.drag(&["T"], [10.0, 0.0]);
    ana.exchange(&mut ben);
    let nudged = ana.exported();
    assert!(ana.run("undo").as_str().unwrap().starts_with("Did not undo that: a colleague has changed"));
    ana.assert_exports(&nudged, "not undone");
    ben.run("undo");
    ana.exchange(&mut ben);
    ana.run("undo");
    ana.assert_exports(&first, "undone");
}

#[test]
fn a_mirror_that_changes_nothing_says_so() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    desk.drag(&["A"], [50.0, 0.0]);
    assert!(desk.turn("mirror-across"));
    assert_eq!(desk.run("takeRemark"), "That is the same when it is mirrored, so there is no step to undo.");
}

#[test]
fn undo_after_two_concurrent_mirrors_leaves_no_reversed_check() {
    let mut ana = Desk::boxes(&[(0, 0), (500, 0)], &[]);
    ana.edit(json!({"op": "check", "check": "k", "rule": "B.x >= A.right"}));
    let mut ben = ana.colleague();
    ben.host.now_us += 1_000_000;
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A", "B"]);
        assert!(desk.turn("mirror-across"));
    }
    ana.exchange(&mut ben);
    for mut desk in [ana, ben] {
        desk.run("undo");
        assert_eq!(desk.wrongs(), [""; 0]);
    }
}

#[test]
fn turns_that_a_freeze_has_kept_out_leave_nothing_to_undo() {
    for count in 1..4 {
        let mut ana = Desk::new(&[&RUN[..], &[r#"{"check":"k","rule":"P.y1 = P.y2"}"#]].concat());
        let mut ben = ana.colleague();
        ana.select(&["T"]);
        ana.host.states_in_full = true;
        (0..count).for_each(|_| assert!(ana.turn("clockwise")));
        ben.edit(json!({"op": "freeze", "freeze": "F", "shapes": ["T", "P", "V", "L"]}));
        let frozen = ben.exported();
        ben.judge_for_absent(&mut ana);
        ana.judge_for(&mut ben);
        ana.assert_exports(&frozen, "kept out");
        for _ in 0..count {
            assert_eq!(
                ana.run("undo"),
                "There was nothing left to undo of that: its constraint was rejected."
            );
        }
        ana.assert_exports(&frozen, "undone");
    }
}

#[test]
#[should_panic(expected = "could not be enforced")]
fn a_block_with_a_stretch_can_be_mirrored() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 200)], &["A.w = B.x - A.x"]);
    desk.select(&["A", "B"]);
    assert!(desk.turn("mirror-across"), "{}", desk.problem());
}
