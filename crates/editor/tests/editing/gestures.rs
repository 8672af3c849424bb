//! Drags, resizes, pipe runs and pastes, as the edits that they make.

use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

#[test]
fn a_level_drag_writes_no_y() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    desk.select(&["A"]);
    desk.drag_handle(Json::Null, [300.0, 3.0], true);
    assert_eq!(desk.mm(["A.x", "A.y"]), [300.0, 0.0]);
    assert_eq!(desk.written(), ["x"]);
}

#[test]
fn a_drag_snaps_to_what_it_leaves_behind_and_not_to_what_follows_it() {
    let mut desk = Desk::boxes(&[(0, 0), (203, 200), (500, 200)], &["C.x = A.x + 500"]);
    desk.select(&["A"]);
    desk.call("beginDrag", json!({"handle": null}));
    let progress = desk.call("dragTo", json!({"delta": [200, 0], "snap": true}));
    assert_eq!((&progress["delta"], &progress["moving"]), (&json!([203.0, 0.0]), &json!(2)));
    assert_eq!(progress["guides"], json!([{"from": [203.0, 0.0], "to": [203.0, 260.0]}]));
    assert_eq!(desk.call("dragTo", json!({"delta": [498, 0], "snap": true}))["guides"], json!([]));
    desk.run("cancelDrag");
    assert_eq!(desk.mm(["A.x", "C.x"]), [0.0, 500.0]);
    assert_eq!(desk.run("panel")["undo"], Json::Null);
}

#[test]
fn a_rider_moves_by_its_offset_unless_what_it_rides_on_moves_too() {
    let mut desk = Desk::new(&RUN);
    desk.drag(&["L"], [30.0, -10.0]);
    assert_eq!(desk.mm(["L.x", "L.y", "V.x", "T.y"]), [480.0, 10.0, 470.0, 0.0]);
    assert_eq!(desk.written(), ["dx", "dy"]);

    desk.drag(&["L", "V"], [100.0, 0.0]);
    assert_eq!(desk.mm(["L.x", "L.dx", "V.x", "P.x2"]), [580.0, 30.0, 570.0, 800.0]);

    desk.drag(&["L", "V", "P", "T"], [10.0, 20.0]);
    assert_eq!(desk.mm(["L.x", "L.y", "V.x", "P.x2", "T.x"]), [590.0, 30.0, 580.0, 810.0, 10.0]);

    assert!(desk.set("L", "x", "600.5 mm"));
    assert_eq!(desk.mm(["L.x", "V.x"]), [600.5, 580.0]);
}

#[test]
fn shapes_tied_by_three_terms_all_move_by_the_same_distance() {
    let mut desk = Desk::boxes(&[(0, 0), (200, 0), (400, 0)], &["B.cx = (A.cx + C.cx) / 2"]);
    desk.drag(&["A", "B", "C"], [50.0, 0.0]);
    assert_eq!(desk.mm(["A.x", "B.x", "C.x"]), [50.0, 250.0, 450.0]);
}

#[test]
fn a_resize_writes_the_position_only_to_hold_the_other_edge() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], &["B.right = C.x - 200"]);
    for (name, handle, written, expected) in [
        ("A", ["high", "middle"], &["w"][..], [0.0, 140.0]),
        ("A", ["low", "middle"], &["w", "x"], [40.0, 100.0]),
        ("B", ["high", "middle"], &["w", "x"], [300.0, 140.0]),
    ] {
        desk.select(&[name]);
        desk.drag_handle(json!(handle), [40.0, 25.0], false);
        assert_eq!(desk.written(), written);
        assert_eq!(desk.mm([&format!("{name}.x"), &format!("{name}.w")]), expected);
    }
    assert_eq!(desk.mm(["C.x"]), [640.0]);
}

/// Whether the selected pipes are each level or upright, and joined end to end between two points.
fn runs_between(desk: &Desk, pipes: &[String], from: [f64; 2], to: [f64; 2]) -> bool {
    let ends = |pipe| {
        desk.mm(["x1", "y1", "x2", "y2"].map(|field| format!("{pipe}.{field}")).each_ref().map(|it| &**it))
    };
    let follow =
        |at, [x1, y1, x2, y2]: [f64; 4]| (at == [x1, y1] && (x1 == x2 || y1 == y2)).then_some([x2, y2]);
    pipes.iter().map(ends).try_fold(from, follow) == Some(to)
}

#[test]
fn a_pipe_run_stays_attached_and_square() {
    let mut desk = Desk::boxes(&[(0, 0), (600, 300)], &[]);
    assert_eq!(desk.call("drawPipe", json!({"points": [[97, 31], [603, 328]], "system": "fuel"})), true);
    let pipes = desk.selected();
    assert_eq!(pipes.len(), 3);
    assert!(runs_between(&desk, &pipes, [100.0, 30.0], [600.0, 330.0]));
    assert_eq!(desk.text(&format!("{}.system", pipes[1])), "fuel");

    desk.drag(&["B"], [70.0, 110.0]);
    desk.drag(&["A"], [-20.0, -40.0]);
    assert!(runs_between(&desk, &pipes, [80.0, -10.0], [670.0, 440.0]));
}

#[test]
fn a_run_between_the_middles_of_shapes_takes_free_sides_that_face_each_other() {
    let mut desk = Desk::boxes(&[(0, 0), (600, 0), (900, 300)], &[]);
    let runs = [
        ([[50, 30], [650, 30]], [100.0, 30.0], [600.0, 30.0]),
        ([[950, 330], [650, 30]], [900.0, 330.0], [700.0, 30.0]),
        ([[50, 30], [950, 330]], [50.0, 60.0], [950.0, 300.0]),
    ];
    for (points, from, to) in runs {
        assert_eq!(desk.call("drawPipe", json!({"points": points})), true);
        let pipes = desk.selected();
        assert!(runs_between(&desk, &pipes, from, to), "{points:?}: {:?}", desk.equations());
    }
}

#[test]
fn a_run_between_shapes_that_are_in_line_already_is_not_a_cycle() {
    let mut desk = Desk::boxes(&[(0, 0), (600, 0)], &["B.y = A.y"]);
    assert_eq!(desk.call("drawPipe", json!({"points": [[100, 30], [600, 30]]})), true);
    let pipes = desk.selected();
    desk.drag(&["B"], [50.0, 80.0]);
    assert!(runs_between(&desk, &pipes, [100.0, 110.0], [650.0, 110.0]));
}

#[test]
fn a_branch_stays_on_its_pipe_and_a_loose_end_attaches_where_it_is_dropped() {
    let mut desk =
        Desk::new(&[&RUN[..], &[r#"{"shape":"B","kind":"box","x":650,"y":500,"w":100,"h":60}"#]].concat());
    desk.call("drawPipe", json!({"points": [[700, 102], [703, 300]]}));
    let branch = desk.selected();
    desk.drag_handle(json!(["high", "high"]), [2.0, 197.0], true);
    assert!(runs_between(&desk, &branch, [700.0, 100.0], [700.0, 500.0]));
    desk.drag(&["T"], [0.0, 40.0]);
    desk.drag(&["B"], [-30.0, 10.0]);
    assert!(runs_between(&desk, &branch, [670.0, 140.0], [670.0, 510.0]));
}

#[test]
fn a_tee_placed_on_a_junction_stays_on_it() {
    for at in [[302, 0], [300, 3]] {
        let mut desk = Desk::new(&[r#"{"shape":"P","kind":"pipe","x1":0,"y1":0,"x2":900,"y2":0,"bore":10}"#]);
        desk.call("drawPipe", json!({"points": [[300, 0], [300, 400]]}));
        let branch = desk.selected().remove(0);
        desk.call("place", json!({"kind": "tee", "from": at, "to": at}));
        let tee = desk.selected().remove(0);
        let centre = |desk: &Desk| desk.mm([&format!("{tee}.cx"), &format!("{tee}.cy")]);
        desk.set("P", "x2", "2000");
        assert_eq!(centre(&desk), [300.0, 0.0]);
        desk.drag(&[&branch], [50.0, 0.0]);
        desk.drag(&["P"], [0.0, 20.0]);
        assert_eq!(centre(&desk), [350.0, 20.0]);
    }
}

#[test]
fn a_valve_placed_on_a_pipe_turns_to_it_and_rides_on_it() {
    let mut desk = Desk::new(&[
        r#"{"shape":"P","kind":"pipe","x1":0,"y1":0,"x2":0,"y2":900,"bore":10,"system":"bilge"}"#,
    ]);
    desk.call("place", json!({"kind": "valve", "from": [3, 300], "to": [3, 300]}));
    let valve = desk.selected().remove(0);
    desk.drag(&["P"], [50.0, 20.0]);
    let fields = ["cx", "cy", "w", "h"].map(|field| format!("{valve}.{field}"));
    assert_eq!(desk.mm(fields.each_ref().map(|it| &**it)), [50.0, 320.0, 180.0, 270.0]);
    assert_eq!(desk.text(&format!("{valve}.system")), "bilge");
}

#[test]
fn a_paste_brings_the_constraints_inside_the_selection_and_no_others() {
    let mut desk =
        Desk::boxes(&[(0, 0), (150, 0), (400, 0)], &["B.x = A.right + 50", "C.y = B.y", "A.x := 0"]);
    desk.select(&["A", "B"]);
    let clip = desk.run("copy");
    assert_eq!(desk.call("paste", json!({"text": clip, "at": [1125, 530]})), true);
    let [a, b] = <[String; 2]>::try_from(desk.selected()).unwrap();
    assert_eq!(desk.equations()[3..], [format!("{b}.x = {a}.right + 50")]);
    desk.drag(&[&a], [10.0, 0.0]);
    assert_eq!(desk.mm([&format!("{b}.x"), &format!("{b}.y"), "B.x"]), [1160.0, 500.0, 150.0]);

    assert_eq!(desk.call("paste", json!({"text": r#"{"op":"delete","shape":"A"}"#, "at": [0, 0]})), false);
    assert_eq!(desk.problem()["message"], "The clipboard holds no shapes.");
    assert_eq!(desk.host.layout.shape_count(), 5);
}

#[test]
fn a_drag_goes_on_when_a_colleague_deletes_part_of_it() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    let mut ben = ana.colleague();
    ana.select(&["A", "B"]);
    ana.call("beginDrag", json!({"handle": null}));
    ben.select(&["A"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    ana.call("dragTo", json!({"delta": [40, 0], "snap": false}));
    ana.run("drop");
    assert_eq!((ana.mm(["B.x"]), ana.selected(), ana.problem()), ([340.0], vec!["B".into()], Json::Null));
}

#[test]
fn a_riders_handle_moves_only_its_own_edge() {
    let mut desk = Desk::new(&crate::desk::RUN);
    for (shape, handle, edges) in [
        ("L", "high", [450.0, 570.0]),
        ("L", "low", [470.0, 570.0]),
        ("V", "high", [470.0, 550.0]),
        ("V", "low", [490.0, 550.0]),
    ] {
        desk.select(&[shape]);
        desk.drag_handle(json!([handle, "middle"]), [20.0, 0.0], false);
        assert_eq!(desk.of(shape, ["x", "right"]), edges);
    }
}
