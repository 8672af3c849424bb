//! What a person is shown when a constraint or a drag is refused.

use serde_json::{Value as Json, json};

use crate::desk::Desk;

/// The constraints that are drawn in a tone.
fn drawn(desk: &mut Desk, tone: &str) -> Vec<Json> {
    let links = desk.run("overlay")["links"].take();
    links
        .as_array()
        .unwrap()
        .iter()
        .filter(|link| link["tone"] == tone)
        .map(|link| link["name"].clone())
        .collect()
}

#[test]
fn a_loop_is_shown_whole_without_bystanders_and_its_fix_works() {
    let equations = ["B.x = A.x + 200", "C.x = B.x + 200", "D.x = B.x + 700", "C.y = A.y"];
    let mut desk = Desk::boxes(&[(0, 0), (200, 0), (400, 0), (900, 0)], &equations);
    assert!(!desk.define("C.x = A.x + 500"));
    let problem = desk.problem();
    assert_eq!(
        problem["message"],
        "C and A are already tied by 2 constraints, so a value would depend on itself."
    );
    assert_eq!(problem["bounds"], json!({"min": [0.0, 0.0], "max": [500.0, 60.0]}));
    assert_eq!(
        (drawn(&mut desk, "problem"), drawn(&mut desk, "refused").len()),
        (vec![json!("c1"), json!("c2")], 1)
    );

    assert_eq!(problem["fixes"][0]["label"], "Replace “C is right of B”");
    assert_eq!(desk.call("fix", json!({"index": 0})), true);
    assert_eq!((desk.mm(["B.x", "C.x"]), desk.problem()), ([200.0, 500.0], Json::Null));
    desk.run("undo");
    assert_eq!((desk.mm(["C.x"]), desk.equations().len()), ([400.0], 4));
}

#[test]
fn a_loop_longer_than_a_refusal_names_is_shown_whole() {
    let spots: Vec<_> = (0..26).map(|index| (200 * index, 0)).collect();
    let fields = ["x", "y", "w", "h"];
    let attributes: Vec<_> =
        fields.iter().flat_map(|it| ('A'..='Z').map(move |shape| format!("{shape}.{it}"))).collect();
    let equations: Vec<_> = attributes.windows(2).map(|pair| format!("{} := {}", pair[1], pair[0])).collect();
    let mut desk = Desk::boxes(&spots, &equations.iter().map(String::as_str).collect::<Vec<_>>());
    assert!(!desk.define("A.x := Z.h"));
    assert!(desk.problem()["message"].as_str().unwrap().contains("tied by 103 constraints"));
    assert_eq!(drawn(&mut desk, "problem").len(), 103);
}

#[test]
fn a_conflict_offers_the_competing_lock() {
    let mut desk = Desk::boxes(&[(0, 0), (200, 0)], &["B.x = A.x + 200", "A.x := 0"]);
    assert!(!desk.define("B.x := 300"));
    let problem = desk.problem();
    assert_eq!((&problem["reason"], problem["fixes"].as_array().unwrap().len()), (&json!("conflict"), 1));
    assert_eq!(problem["fixes"][0]["eq"], "A.x := 0");
    desk.call("fix", json!({"index": 0}));
    assert_eq!(desk.mm(["A.x", "B.x"]), [100.0, 300.0]);
}

#[test]
fn dragging_a_held_shape_says_what_holds_it() {
    let mut desk = Desk::boxes(&[(0, 0), (200, 0)], &["B.x = A.x + 200", "A.x := 0"]);
    desk.drag(&["B"], [100.0, 0.0]);
    let problem = desk.problem();
    assert_eq!(problem["title"], "B is held in place");
    assert_eq!(drawn(&mut desk, "problem"), ["c1", "c2"]);
    desk.call("fix", json!({"index": 1}));
    desk.drag(&["B"], [100.0, 0.0]);
    assert_eq!(desk.mm(["A.x"]), [100.0]);
}

#[test]
fn a_held_shape_is_first_offered_a_way_out_that_keeps_the_lock() {
    let mut desk =
        Desk::boxes(&[(0, 0), (200, 0), (400, 0)], &["B.x = A.x + 200", "C.x = B.x + 200", "A.x := 0"]);
    desk.drag(&["C"], [100.0, 0.0]);
    desk.call("fix", json!({"index": 0}));
    desk.drag(&["C"], [100.0, 0.0]);
    assert_eq!(desk.mm(["A.x", "B.x", "C.x"]), [0.0, 200.0, 500.0]);
    assert_eq!(desk.equations(), ["B.x = A.x + 200", "A.x := 0"]);
}

#[test]
fn a_concurrent_cycle_is_pending_and_then_explained_to_its_author() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 100)], &[]);
    let mut ben = ana.colleague();
    assert!(ana.constrain(&["A", "B"], "right-of") && ben.constrain(&["A", "B"], "align-left"));
    ana.exchange(&mut ben);
    assert_eq!((drawn(&mut ben, "pending").len(), drawn(&mut ben, "waiting").len()), (1, 1));
    ben.judge();
    let problem = ben.problem();
    assert_eq!((&problem["reason"], &problem["eq"]), (&json!("cycle"), &json!("B.x = A.x")));
    ben.call("fix", json!({"index": 0}));
    assert_eq!(ben.equations(), ["B.x = A.x"]);
}

#[test]
fn bad_input_is_explained_and_changes_nothing() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    let digest = desk.host.layout.digest();
    for eq in ["A.x = ", "A.x = Z.x", "A.label = A.x +", "'", "A.x = A.x"] {
        assert!(!desk.define(eq));
        desk.call("previewEquation", json!({"eq": eq}));
        assert!(!desk.problem()["message"].as_str().unwrap().contains("c1_"), "{}", desk.problem());
    }
    assert!(!desk.set("A", "x", "ten") && !desk.set("A", "x", "1e12") && !desk.set("A", "right", "5"));
    assert!(!desk.set("Z", "x", "1") && !desk.set("A", "", "1"));
    assert_eq!((desk.host.layout.digest(), desk.run("panel")["undo"].take()), (digest, Json::Null));
}

#[test]
fn a_locked_edge_cannot_be_dragged_but_the_opposite_one_can() {
    let mut desk = Desk::boxes(&[(0, 0)], &["A.x := 0"]);
    desk.select(&["A"]);
    desk.drag_handle(json!(["low", "middle"]), [30.0, 0.0], false);
    assert_eq!((desk.mm(["A.w"]), desk.problem()["reason"].take()), ([100.0], json!("locked")));
    desk.drag_handle(json!(["high", "middle"]), [30.0, 0.0], false);
    assert_eq!((desk.mm(["A.w"]), desk.problem()), ([130.0], Json::Null));
}

#[test]
fn one_click_has_a_slope_from_an_earlier_release_keep_its_length() {
    use loft_authoring::Authoring;
    use loft_layout::{Layout, Op, Writer};
    let pipe =
        json!({"op": "create", "shape": "P", "kind": "pipe", "x2": 5000, "start_open": "a", "end_open": "b"});
    let (eq, adjust) = ("P.y2 = P.y1 + (P.x2 - P.x1) / 1000", ["P.y2", "P.y1", "P.x2", "P.x1"]);
    let drain = json!({"op": "batch", "edits": [pipe, {"op": "define", "constraint": "fall", "eq": eq, "adjust": adjust}]});
    let request = loft_formats::parse_edit(&drain.to_string()).unwrap();
    let (mut old, mut layout) =
        (Layout::new().author(Writer::from_random(9), 0, &request).unwrap().edit, Layout::new());
    for op in &mut old.ops {
        if let Op::Template(template) = op {
            template.adjust = None;
        }
    }
    assert!(layout.apply(&old));
    layout.solve();
    let mut desk = Desk::opening(&layout, 1);
    assert_eq!([&desk.listed()[0]["name"], &desk.listed()[0]["slope"]], [&json!("slope:fall"), &json!(true)]);
    assert_eq!(desk.run("restateSlopes"), true);
    assert_eq!((desk.listed().len(), desk.mm(["P.x2", "P.y2"])), (0, [5000.0, 5.0]));
}
