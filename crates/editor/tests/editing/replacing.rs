//! A step that replaces constraints is undone whole or not at all, however it was made.

use serde_json::json;

use crate::desk::Desk;

/// Ana's step stays whole while Ben's nudge of B stands, and goes whole once he has undone that.
fn assert_is_rigid(mut ana: Desk, step: impl Fn(&mut Desk)) {
    ana.judge();
    let (mut ben, first) = (ana.colleague(), ana.exported());
    step(&mut ana);
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    ben.drag(&["B"], [10.0, 10.0]);
    ana.exchange(&mut ben);
    let nudged = ana.exported();
    let said = ana.run("undo");
    ana.assert_exports(&nudged, "not undone");
    assert!(said.as_str().unwrap().starts_with("Did not undo that: a colleague has changed"), "{said}");
    ben.run("undo");
    ana.exchange(&mut ben);
    ana.run("undo");
    ana.assert_exports(&first, "undone");
}

#[test]
fn a_slope_is_undone_whole_or_not_at_all() {
    let (mut ana, main) = Desk::with_main();
    ana.put("valve", [1000, 0]);
    assert_is_rigid(ana, |ana| ana.slope(&main, 20));
}

#[test]
fn a_replacement_is_undone_whole_or_not_at_all() {
    assert_is_rigid(Desk::boxes(&[(0, 0), (500, 0)], &["B.x = A.right + 400"]), |ana| {
        assert!(!ana.define("B.x = A.x + 300"));
        assert_eq!(ana.call("fix", json!({"index": 0})), true);
    });
}

#[test]
fn a_take_back_of_a_mirror_is_undone_whole_or_not_at_all() {
    assert_is_rigid(Desk::boxes(&[(0, 0), (500, 0)], &[]), |ana| {
        let edit = loft_formats::parse_edit(r#"{"op":"set","values":{"A.x":500,"B.x":0}}"#).unwrap();
        let plan = json!({"label": "Take back", "request": json!([edit, []]).to_string(), "deeds": []});
        assert_eq!(ana.call("carryOut", plan), "done");
    });
}

#[test]
fn undo_takes_no_constraint_from_a_frozen_block() {
    let (mut ana, main) = Desk::with_main();
    ana.put("valve", [1000, 0]);
    ana.slope(&main, 20);
    ana.judge();
    let mut ben = ana.colleague();
    assert!(ben.call("freeze", json!({"name": "F", "note": "", "query": "has kind"})).is_null());
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    let frozen = ana.equations();
    for _ in 0..3 {
        let said = ana.run("undo");
        assert_eq!(ana.equations(), frozen, "{said}");
    }
}
