//! What the tools keep, refuse or watch, so that no piping breaks in silence.

use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

const MAIN: &str = r#"{"shape":"M","kind":"pipe","x1":0,"y1":0,"x2":2000,"y2":0,"bore":10,"start_open":"feed","end_open":"feed"}"#;

impl Desk {
    /// Draws a run, and gives its pipes.
    pub fn pipe(&mut self, points: &[[i64; 2]]) -> Vec<String> {
        assert_eq!(self.call("drawPipe", json!({"points": points})), true, "{}", self.problem());
        self.selected()
    }

    pub fn put(&mut self, kind: &str, at: [i64; 2]) -> String {
        assert_eq!(
            self.call("place", json!({"kind": kind, "from": at, "to": at})),
            true,
            "{}",
            self.problem()
        );
        self.selected().remove(0)
    }

    pub fn of<const N: usize>(&self, shape: &str, fields: [&str; N]) -> [f64; N] {
        fields.map(|field| self.mm([&format!("{shape}.{field}")])[0])
    }

    /// The problem list, once it has caught up.
    pub fn listed(&mut self) -> Vec<Json> {
        while self.editor.survey(&self.host.layout) {}
        self.run("problems").as_array().unwrap().clone()
    }

    pub fn wrongs(&mut self) -> Vec<String> {
        self.listed().iter().map(|it| it["title"].as_str().unwrap().into()).collect()
    }

    fn corners(&self, pipes: &[String]) -> Vec<[f64; 2]> {
        let ends = pipes.iter().map(|pipe| self.of(pipe, ["x2", "y2"]));
        [self.of(&pipes[0], ["x1", "y1"])].into_iter().chain(ends).collect()
    }
}

#[test]
fn a_straight_run_that_cannot_be_held_square_is_watched_and_says_so() {
    let aligned: (&[&str], _) = (&["B.cy = A.cy"], "c1");
    for (equations, loosened) in [aligned, (&["A.y := 0", "B.y := 0"], "c2")] {
        let mut desk = Desk::boxes(&[(0, 0), (600, 0)], equations);
        let pipe = desk.pipe(&[[100, 30], [600, 30]]).remove(0);
        let remark = desk.run("takeRemark");
        assert!(
            remark.as_str().unwrap().starts_with(&format!("“{pipe} stays horizontal” is kept as a check"))
        );
        assert_eq!((desk.run("takeRemark"), desk.wrongs()), (Json::Null, vec![]));
        desk.call("remove", json!({"constraint": loosened}));
        desk.drag(&["B"], [0.0, 20.0]);
        assert_eq!(desk.wrongs(), [format!("{pipe} is no longer horizontal")]);
        assert_eq!(desk.listed()[0]["detail"], "By 20 mm");
        desk.run("undo");
        assert_eq!(desk.wrongs(), [""; 0]);
    }
}

#[test]
fn a_run_between_two_riding_valves_is_watched() {
    let mut desk =
        Desk::new(&[MAIN, r#"{"shape":"N","kind":"pipe","x1":0,"y1":900,"x2":2000,"y2":900,"bore":10}"#]);
    let [upper, _] = [0, 900].map(|y| desk.put("valve", [1000, y]));
    let pipe = desk.pipe(&[[1000, 0], [1000, 900]]);
    desk.leave_open();
    assert_eq!(desk.corners(&pipe), [[1000.0, 90.0], [1000.0, 810.0]]);
    desk.drag(&[&upper], [50.0, 0.0]);
    assert_eq!(desk.wrongs(), [format!("{} is no longer vertical", pipe[0])]);
}

#[test]
fn a_square_tie_that_loses_to_a_colleagues_is_still_watched() {
    let mut ana = Desk::boxes(&[(0, 0), (600, 0)], &[]);
    let mut ben = ana.colleague();
    assert!(ana.define("B.y = A.y"));
    ben.set("A", "label", "so that his run comes later");
    let pipe = ben.pipe(&[[100, 30], [600, 30]]).remove(0);
    assert_eq!(ben.run("takeRemark"), Json::Null);
    ana.exchange(&mut ben);
    ana.judge();
    assert!(ana.set("B", "h", "100"));
    assert_eq!(ana.wrongs(), [format!("{pipe} is no longer horizontal")]);
}

#[test]
fn a_tie_of_piping_that_makes_way_for_another_constraint_is_left_as_a_check() {
    let mut desk = Desk::new(&[&RUN[..2], &RUN[4..7]].concat());
    desk.leave_open();
    assert!(!desk.define("P.y2 = T.y + 130"));
    desk.call("fix", json!({"index": 0}));
    assert_eq!((desk.mm(["P.y2"]), desk.wrongs().len()), ([130.0], 1));
}

#[test]
fn a_run_that_passes_backwards_or_through_its_equipment_is_listed() {
    let mut desk = Desk::boxes(&[(0, 0), (600, 300)], &[]);
    let pipes = desk.pipe(&[[100, 30], [600, 330]]);
    desk.drag(&["A"], [400.0, 0.0]);
    assert_eq!(desk.wrongs(), [format!("{} runs backwards", pipes[0])]);
    desk.run("undo");
    assert_eq!(desk.wrongs(), [""; 0]);

    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    let pipes = desk.pipe(&[[100, 30], [200, 30], [200, 200], [-300, 200]]);
    desk.leave_open();
    desk.drag(&["A"], [0.0, 150.0]);
    assert_eq!(desk.wrongs(), [format!("{} passes through A", pipes[2])]);
}

#[test]
fn a_run_from_the_far_side_goes_round_its_equipment() {
    let mut desk = Desk::boxes(&[(0, 0), (600, 0)], &[]);
    let pipes = desk.pipe(&[[0, 30], [700, 30]]);
    let round = [[0.0, 30.0], [-24.0, 30.0], [-24.0, -24.0], [724.0, -24.0], [724.0, 30.0], [700.0, 30.0]];
    assert_eq!((desk.corners(&pipes), desk.wrongs()), (round.to_vec(), vec![]));
}

#[test]
fn a_run_reaches_a_rooms_wall_from_inside() {
    let mut desk = Desk::new(&[r#"{"shape":"R","kind":"box","x":0,"y":0,"w":4000,"h":2000}"#]);
    let pipes = desk.pipe(&[[1000, 1000], [2, 1000]]);
    desk.leave_open();
    assert_eq!((desk.corners(&pipes), desk.wrongs()), (vec![[1000.0, 1000.0], [0.0, 1000.0]], vec![]));
}

#[test]
fn a_ring_closes_on_its_start_its_corner_or_its_side() {
    let ends = [
        ([3, 400], [2, -3], [0.0, 0.0]),
        ([300, 400], [302, 2], [302.0, 0.0]),
        ([-200, 400], [0, 0], [0.0, 0.0]),
    ];
    for (turn, end, closed) in ends {
        let mut desk = Desk::boxes(&[(5000, 5000)], &[]);
        let points = [[0, 0], [600, 0], [600, 400], turn, end];
        assert_eq!(desk.call("route", json!({"points": points}))["closed"], true);
        let pipes = desk.pipe(&points);
        assert_eq!(desk.corners(&pipes).last().unwrap()[1], closed[1]);
        desk.drag(&[&pipes[0]], [-30.0, -50.0]);
        let corners = desk.corners(&pipes);
        let (first, last) = (corners[0], corners[corners.len() - 1]);
        assert!(last == first || (closed[0] > 0.0 && last[1] == first[1]), "{corners:?}");
        assert!(corners.windows(2).all(|it| (it[0][0] == it[1][0]) != (it[0][1] == it[1][1])), "{corners:?}");
        let start = format!("{} has an open end at -30, -50", pipes[0]);
        assert_eq!(desk.wrongs(), Vec::from_iter((closed[0] > 0.0).then_some(start)));
    }
}

#[test]
fn a_ring_from_a_shape_comes_back_to_a_port_of_its_own() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    let pipes = desk.pipe(&[[100, 30], [400, 30], [400, 300], [200, 300], [100, 30]]);
    desk.drag(&["A"], [-10.0, 0.0]);
    let corners = desk.corners(&pipes);
    assert_eq!([corners[0], corners[corners.len() - 1]], [[90.0, 30.0], [90.0, 45.0]]);
}

#[test]
fn each_run_between_the_same_shapes_has_its_own_ports_and_way() {
    for (far, pointed) in [(0, [[200, 200], [1200, 200]]), (300, [[400, 200], [1000, 500]])] {
        let tank = |name, x, y| {
            json!({"shape": name, "kind": "tank", "x": x, "y": y, "w": 400, "h": 400}).to_string()
        };
        let mut desk = Desk::new(&[&tank("A", 0, 0), &tank("B", 1000, far)]);
        let runs: Vec<_> = (0..3).map(|_| desk.pipe(&pointed)).collect();
        assert!(desk.set("A", "h", "440") && desk.set("B", "h", "440"));
        let ways: Vec<_> = runs.iter().map(|run| desk.corners(run)).collect();
        let mut corners: Vec<String> = ways.iter().flatten().map(|it| format!("{it:?}")).collect();
        let count = corners.len();
        corners.sort();
        corners.dedup();
        assert_eq!((corners.len(), desk.wrongs()), (count, vec![]), "{ways:?}");
        assert!(ways.iter().all(|way| way[0][0] == 400.0 && way[way.len() - 1][0] == 1000.0), "{ways:?}");
        assert!(far == 0 || (ways[0][1][0] != ways[1][1][0] && ways[1][1][0] != ways[2][1][0]), "{ways:?}");
        desk.select(&[&runs[1][0]]);
        assert!(
            desk.run("panel")["shape"]["constraints"].as_array().unwrap()[..2]
                .iter()
                .all(|it| it["family"] == "joint")
        );
    }
}

#[test]
fn a_second_run_keeps_a_bore_from_the_first_if_the_side_has_room() {
    let mut desk = Desk::new(&[r#"{"shape":"A","kind":"tank","x":0,"y":0,"w":120,"h":120}"#]);
    desk.pipe(&[[120, 60], [900, 60]]);
    let second = desk.pipe(&[[120, 60], [900, 300]]);
    assert_eq!(desk.corners(&second)[0], [120.0, 112.5]);
}

#[test]
fn a_second_pipe_on_a_pump_ends_on_its_outline() {
    let mut desk = Desk::new(&[r#"{"shape":"U","kind":"pump","x":-200,"y":-200,"w":400,"h":400}"#]);
    desk.pipe(&[[200, 0], [900, 0]]);
    let second = desk.pipe(&[[200, 0], [900, 100]]);
    let [x, y] = desk.corners(&second)[0];
    assert!(y == 100.0 && (x.hypot(y) - 200.0).abs() < 0.5, "{x} {y}");
}

#[test]
fn a_dropped_end_gets_its_own_port_and_is_watched() {
    let mut desk = Desk::new(&[r#"{"shape":"A","kind":"tank","x":600,"y":0,"w":400,"h":400}"#]);
    desk.pipe(&[[0, 200], [600, 200]]);
    let pipe = desk.pipe(&[[300, 260], [400, 260]]);
    desk.drag_handle(json!(["high", "high"]), [200.0, -2.0], true);
    assert_eq!(desk.corners(&pipe)[1], [600.0, 300.0]);
    desk.leave_open();
    desk.drag(&["A"], [-350.0, 0.0]);
    assert_eq!(desk.wrongs(), [format!("{} runs backwards", pipe[0])]);
}

#[test]
fn a_valve_stays_on_its_pipe() {
    let mut desk = Desk::new(&[MAIN]);
    let valve = desk.put("valve", [1950, 2]);
    assert_eq!(desk.of(&valve, ["right", "cy"]), [2000.0, 0.0]);
    desk.drag(&[&valve], [-5000.0, 0.0]);
    assert_eq!(desk.of(&valve, ["x"]), [0.0]);
    assert!(desk.set("M", "x1", "1000"));
    assert_eq!((desk.of(&valve, ["x"]), desk.wrongs()), ([1000.0], vec![]));
    desk.drag(&[&valve], [10.0, 0.0]);
    assert_eq!(desk.of(&valve, ["x"]), [1010.0]);
    assert!(!desk.set(&valve, "x", "1900"));
    assert_eq!(desk.problem()["message"], format!("That would take {valve} off its pipe."));
    assert!(desk.set(&valve, "x", "1500") && desk.set("M", "x1", "1800"));
    assert_eq!(desk.wrongs(), [format!("{valve} is 165 mm off its pipe M")]);
    assert!(desk.set("M", "x1", "1501"));
    assert_eq!(desk.wrongs(), [format!("{valve} no longer fits on M")]);
}

#[test]
fn fittings_are_put_side_by_side_and_are_listed_if_they_overlap() {
    let mut desk = Desk::new(&[MAIN]);
    let [valve, flange] = [("valve", 1000), ("flange", 1100)].map(|(kind, x)| desk.put(kind, [x, 0]));
    assert_eq!((desk.of(&flange, ["x"]), desk.wrongs()), ([1135.0], vec![]));
    desk.drag(&[&valve], [100.0, 0.0]);
    assert_eq!(desk.wrongs(), [format!("{flange} lies over {valve} on M")]);
}

#[test]
fn a_pipe_that_tilts_takes_its_fitting_along_and_is_listed_under_a_branch() {
    let mut desk = Desk::new(&[MAIN]);
    let valve = desk.put("valve", [900, 0]);
    assert!(desk.set("M", "y2", "1500"));
    assert_eq!((desk.of(&valve, ["cx", "cy"]), desk.wrongs()), ([720.0, 540.0], vec![]));

    let mut desk = Desk::new(&[MAIN]);
    desk.pipe(&[[900, 0], [900, 500]]);
    assert!(desk.set("M", "y2", "300"));
    assert_eq!(desk.wrongs()[0], "M is no longer horizontal");
}

#[test]
fn a_branch_is_listed_and_marked_while_its_pipe_is_too_short_for_it() {
    let mut desk =
        Desk::new(&[r#"{"shape":"P","kind":"pipe","x1":100,"y1":100,"x2":800,"y2":100,"bore":10}"#]);
    let branch = desk.pipe(&[[600, 100], [600, 400], [900, 400]]).remove(0);
    desk.leave_open();
    assert_eq!(desk.wrongs(), [""; 0]);
    assert!(desk.set("P", "x2", "450"));
    assert_eq!(desk.wrongs(), [format!("{branch} no longer reaches P")]);
    let marks = desk.run("overlay")["marks"].take();
    assert_eq!((&marks[0]["at"], &marks[0]["nearest"]), (&json!([600.0, 100.0]), &json!([450.0, 100.0])));
    for shape in ["P", &branch] {
        desk.select(&[shape]);
        assert_eq!(desk.run("panel")["shape"]["problems"], json!(desk.listed()));
    }
    assert!(desk.set("P", "x2", "600"));
    assert_eq!((desk.wrongs(), desk.run("overlay")["marks"].take()), (vec![], json!([])));
}

#[test]
fn a_resize_stops_at_zero_and_a_negative_size_is_refused() {
    let mut desk = Desk::new(&RUN);
    desk.select(&["T"]);
    desk.drag_handle(json!(["high", "low"]), [-900.0, 900.0], false);
    assert_eq!(desk.mm(["T.x", "T.y", "T.w", "T.h"]), [0.0, 200.0, 0.0, 0.0]);
    for (shape, field, noun) in [("P", "bore", "bore"), ("T", "w", "width"), ("T", "h", "height")] {
        assert!(!desk.set(shape, field, "-5"));
        assert_eq!(desk.problem()["message"], format!("A {noun} cannot be less than zero."));
    }
    assert!(desk.set("L", "dx", "-5") && desk.define("T.w := 0 - 5"));
    assert!(desk.listed().iter().any(|it| it["shapes"] == json!(["T"])));
}

#[test]
fn checks_are_typed_offered_shown_and_removed() {
    let mut desk = Desk::boxes(&[(0, 0), (200, 0), (400, 0)], &["B.y = A.y", "C.y = B.y"]);
    assert_eq!(desk.call("previewEquation", json!({"eq": "abs(B.x) >= 600 mm"}))["refused"], "inequality");
    assert_eq!(desk.call("addCheck", json!({"rule": "B.x >= A.right + 600 mm"})), true);
    assert_eq!((desk.mm(["B.x"]), desk.wrongs()), ([200.0], vec!["Broken: B.x >= A.right + 600".into()]));

    assert!(!desk.define("C.y := A.y"));
    assert_eq!(desk.problem()["check"], "C.y = A.y");
    assert_eq!((desk.run("watch"), desk.problem(), desk.wrongs().len()), (json!(true), Json::Null, 1));
    assert!(!desk.define("A.x >= Z.x") && desk.problem()["check"].is_null());

    desk.select(&["A"]);
    let checks = desk.run("panel")["shape"]["checks"].take();
    assert_eq!([&checks[0]["broken"], &checks[1]["broken"]], [&json!("By 500 mm"), &Json::Null]);
    assert_eq!(desk.call("removeCheck", json!({"check": checks[0]["name"]})), true);
    assert_eq!(desk.wrongs(), [""; 0]);
    desk.run("undo");
    assert_eq!(desk.wrongs().len(), 1);
}

#[test]
fn checks_come_with_a_paste_a_duplicate_and_an_undone_deletion() {
    for way in ["paste", "duplicate", "delete"] {
        let mut desk = Desk::new(&[MAIN]);
        let branch = desk.pipe(&[[1500, 0], [1500, 400]]).remove(0);
        desk.leave_open();
        desk.select(&["M", &branch]);
        let clip = desk.run("copy");
        assert_eq!(desk.call(way, json!({"text": clip, "at": [7000, 7000]})), true);
        let names = if way == "delete" {
            desk.run("undo");
            vec!["M".into(), branch]
        } else {
            desk.selected()
        };
        assert_eq!(desk.wrongs(), [""; 0]);
        let [start] = desk.of(&names[0], ["x1"]);
        assert!(desk.set(&names[0], "x2", &(start + 100.0).to_string()));
        assert_eq!(desk.wrongs(), [format!("{} no longer reaches {}", names[1], names[0])], "{way}");
    }
}

#[test]
fn a_frozen_pipe_keeps_its_pieces_or_is_listed() {
    let (mut ana, main) = Desk::with_main();
    let valve = ana.put("valve", [1000, 0]);
    let (mut ben, cuts) = (ana.colleague(), ana.cuts(&main));
    ana.host.edits.clear();
    ana.select(&[&main]);
    assert_eq!(ana.call("freeze", json!({"name": "F", "note": "", "query": null})), Json::Null);
    ana.select(&[&valve]);
    ana.run("delete");
    assert_eq!(ana.call("place", json!({"kind": "valve", "from": [2000, 0], "to": [2000, 0]})), false);
    assert_eq!(
        (ana.problem()["reason"].take(), ana.cuts(&main), ana.wrongs()),
        (json!("frozen"), cuts, vec![])
    );
    let unheard = ben.put("valve", [3000, 0]);
    ana.exchange(&mut ben);
    let recut = ana.listed()[0].clone();
    assert_eq!(recut["name"], format!("recut:{main}"));
    assert!(recut.to_string().contains(&unheard), "{recut}");
}

#[test]
fn same_size_gives_a_level_and_an_upright_valve_one_length() {
    let mut desk = Desk::new(&[]);
    desk.edit(json!({"op": "create", "shape": "V", "kind": "valve", "w": 270, "h": 180, "facing": "right"}));
    desk.edit(
        json!({"op": "create", "shape": "W", "kind": "valve", "x": 900, "w": 100, "h": 200, "facing": "up"}),
    );
    assert!(desk.constrain(&["V", "W"], "same-size"));
    assert_eq!(desk.of("W", ["w", "h"]), [180.0, 270.0]);
}

#[test]
fn the_filter_has_the_decks_in_the_layouts_own_spelling() {
    let mut desk = Desk::new(&[]);
    for (name, deck) in [("A", "upper"), ("B", "lower")] {
        desk.edit(json!({"op": "create", "shape": name, "kind": "tank", "Deck": deck}));
    }
    desk.call("tick", json!({"attribute": "deck", "value": "upper", "on": true}));
    assert_eq!(desk.run("facets")[1]["values"], json!([["lower", 1, false], ["upper", 1, true]]));
}
