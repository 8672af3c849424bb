//! One-click constraints, and explaining what they do.

use loft_editor::Host;
use serde_json::json;

use crate::desk::{Desk, RUN};

#[test]
fn each_recipe_keeps_the_first_shape_still_and_is_described_in_words() {
    for (recipe, eq, title, place) in [
        ("right-of", "B.x = A.right + 200", "B is right of A", [300.0, 100.0]),
        ("left-of", "B.right = A.x - 200", "B is left of A", [-300.0, 100.0]),
        ("below", "B.y = A.bottom + 40", "B is below A", [300.0, 100.0]),
        ("above", "B.bottom = A.y - 200", "B is above A", [300.0, -260.0]),
        ("align-left", "B.x = A.x", "B and A line up at the left edge", [0.0, 100.0]),
        ("align-centre", "B.cx = A.cx", "B and A line up at the centre", [0.0, 100.0]),
        ("align-right", "B.right = A.right", "B and A line up at the right edge", [0.0, 100.0]),
        ("align-top", "B.y = A.y", "B and A line up at the top edge", [300.0, 0.0]),
        ("align-middle", "B.cy = A.cy", "B and A line up at the middle", [300.0, 0.0]),
        ("align-bottom", "B.bottom = A.bottom", "B and A line up at the bottom edge", [300.0, 0.0]),
        ("same-size", "B.w = A.w", "B’s width matches A", [300.0, 100.0]),
    ] {
        let mut desk = Desk::boxes(&[(0, 0), (300, 100)], &[]);
        desk.select(&["A", "B"]);
        let preview = desk.call("previewRecipe", json!({"recipe": recipe, "gap": ""}));
        assert_eq!(preview["moving"], usize::from(place != [300.0, 100.0]), "{recipe}");
        assert!(desk.constrain(&["A", "B"], recipe));
        assert_eq!((desk.mm(["A.x", "A.y"]), desk.mm(["B.x", "B.y"])), ([0.0; 2], place), "{recipe}");
        desk.select(&["B"]);
        let first = desk.run("panel")["shape"]["constraints"][0].take();
        assert_eq!(
            (&first["eq"], &first["title"], &first["pending"]),
            (&json!(eq), &json!(title), &json!(true))
        );
    }
}

#[test]
fn distributed_shapes_stay_evenly_spaced() {
    let mut desk = Desk::boxes(&[(0, 0), (900, 0), (100, 0), (200, 0)], &[]);
    assert!(desk.constrain(&["A", "B", "C", "D"], "distribute-across"));
    desk.drag(&["B"], [300.0, 0.0]);
    assert_eq!(desk.mm(["A.x", "C.x", "D.x", "B.x"]), [0.0, 400.0, 800.0, 1200.0]);
}

#[test]
fn an_attached_label_follows_its_shape_and_never_pulls_it() {
    let mut desk = Desk::new(&RUN[..4]);
    assert!(desk.constrain(&["L", "T"], "attach-label") && desk.constrain(&["L", "T"], "label-matches-part"));
    assert_eq!((desk.mm(["L.x", "L.y"]), desk.text("L.label")), ([450.0, 20.0], "TK-1".into()));
    desk.drag(&["T"], [10.0, 10.0]);
    desk.drag(&["L"], [5.0, 0.0]);
    assert_eq!(desk.mm(["L.x", "L.y", "T.x"]), [465.0, 30.0, 10.0]);

    assert!(desk.constrain(&["T", "P"], "attach-pipe"));
    assert_eq!(desk.mm(["P.x1", "P.y1"]), [210.0, 110.0]);
}

#[test]
fn locking_tied_shapes_takes_one_lock_for_each_group() {
    let mut desk = Desk::boxes(&[(0, 0), (150, 0)], &["B.x = A.right + 50"]);
    assert!(desk.constrain(&["A", "B"], "lock"));
    assert_eq!(desk.equations()[1..], ["A.x := 0", "A.y := 0", "B.y := 0"]);
    assert_eq!(desk.run("dragReach"), json!([0, 0]));
    assert!(desk.constrain(&["A", "B"], "unlock"));
    assert_eq!(desk.run("dragReach"), json!([2, 2]));
}

#[test]
fn locks_that_share_an_id_are_unlocked_together() {
    let mut ana = Desk::boxes(&[(0, 0), (150, 0)], &[]);
    let mut ben = ana.colleague();
    for (desk, eq) in [(&mut ana, "A.x := 0"), (&mut ben, "B.x := 150")] {
        let lock = json!({"op": "define", "constraint": "lock", "eq": eq});
        desk.host.edit(&loft_formats::parse_edit(&lock.to_string()).unwrap()).unwrap();
    }
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    for (desk, shapes) in [(&mut ana, ["A", "B"]), (&mut ben, ["B", "A"])] {
        assert_eq!(desk.equations().len(), 2);
        assert!(desk.constrain(&shapes, "unlock"));
        assert_eq!(desk.equations(), [""; 0]);
    }
}

#[test]
fn a_gap_is_edited_as_a_distance_and_moves_the_follower() {
    let mut desk = Desk::boxes(&[(0, 0), (-150, 0)], &["B.right = A.x - 50"]);
    desk.drag(&["B"], [10.0, 0.0]);
    assert_eq!(desk.run("overlay")["links"][0]["gap"], "50");
    assert_eq!(desk.call("setGap", json!({"constraint": "c1", "typed": "80.5"})), true);
    assert_eq!(
        (desk.equations(), desk.mm(["A.x", "B.x"])),
        (vec!["B.right = A.x - 80.5".into()], [10.0, -170.5])
    );
    assert_eq!(desk.call("setGap", json!({"constraint": "c1", "typed": "wide"})), false);
    desk.run("undo");
    assert_eq!(
        (desk.equations(), desk.mm(["A.x", "B.x"])),
        (vec!["B.right = A.x - 50".into()], [10.0, -140.0])
    );
}

#[test]
fn a_value_is_traced_to_its_source_and_whoever_set_that() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    ben.set("T", "y", "40");
    ana.exchange(&mut ben);
    let why = ana.call("why", json!({"attribute": "L.y"}));
    assert_eq!(why["path"], json!(["c7", "c5", "c3", "c2"]));
    let source =
        |why: &serde_json::Value| ["attribute", "value", "how", "own"].map(|it| why["source"][it].clone());
    assert_eq!(source(&why), [json!("T.y"), json!("40"), json!("set"), json!(false)]);

    ana.set("P", "y2", "0");
    let why = ana.call("why", json!({"attribute": "T.y"}));
    assert_eq!((&why["steps"][0]["from"], &why["steps"][0]["computes"]), (&json!("P.y1"), &json!("T.y")));
    assert_eq!(source(&why), [json!("P.y2"), json!("0"), json!("set"), json!(true)]);
}

#[test]
fn a_constraint_turns_round_on_show_while_its_follower_is_dragged() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &["B.x = A.right + 200"]);
    let flow = |desk: &mut Desk| {
        let computes = desk.run("panel")["shape"]["constraints"][0]["computes"].take();
        (computes, desk.run("overlay")["links"][0]["to"][0].as_f64())
    };
    desk.select(&["B"]);
    assert_eq!(flow(&mut desk), (json!("B.x"), Some(300.0)));
    desk.call("beginDrag", json!({"handle": null}));
    desk.call("dragTo", json!({"delta": [40, 0], "snap": false}));
    assert_eq!(flow(&mut desk), (json!("A.x"), Some(140.0)));
}

#[test]
fn the_reach_of_a_drag_is_what_it_then_moves() {
    let mut desk = Desk::new(&RUN);
    for name in ["T", "P", "V", "L"] {
        desk.select(&[name]);
        let reach = desk.run("dragReach");
        for (axis, delta) in [[40.0, 0.0], [0.0, 40.0]].into_iter().enumerate() {
            let values = |desk: &Desk| {
                desk.host.layout.shapes().map(|it| format!("{:?}", it.values())).collect::<Vec<_>>()
            };
            let before = values(&desk);
            desk.drag(&[name], delta);
            let moved = values(&desk).iter().zip(&before).filter(|(after, before)| after != before).count();
            assert_eq!(reach[axis], moved, "{name} on axis {axis}");
        }
    }
}

#[test]
fn search_and_completion_find_ids_labels_parts_and_fields() {
    let mut desk = Desk::new(&[&RUN[..], &[r#"{"shape":"P-1","kind":"pump"}"#]].concat());
    let mut found = |query| desk.call("search", json!({"query": query}))["found"][0]["name"].clone();
    assert_eq!(
        [found("inl"), found("tk-1"), found("p"), found("nothing")],
        [json!("L"), json!("T"), json!("P"), json!(null)]
    );
    let mut completed = |typed| desk.call("complete", json!({"typed": typed}))[0]["text"].clone();
    assert_eq!(completed("V.x = T.ri"), "V.x = T.right");
    assert_eq!(completed("V.x = 'P-"), "V.x = 'P-1'.");
    assert_eq!(completed("'P-1'.c"), "'P-1'.cx");
    assert_eq!(completed("V.x = 1."), json!(null));
}

#[test]
fn signs_in_an_id_are_not_taken_for_arithmetic() {
    let mut desk = Desk::new(&[RUN[0], r#"{"shape":"P/1 (a)","kind":"box","y":200}"#]);
    assert!(desk.constrain(&["T", "P/1 (a)"], "below"));
    assert_eq!(desk.run("overlay")["links"][0]["gap"], "0");
}

#[test]
fn a_text_grows_about_its_centre_to_hold_its_label() {
    for lines in [&RUN[..4], &RUN] {
        let mut desk = Desk::new(lines);
        desk.set("L", "label", "Sea chest inlet, port");
        assert_eq!(desk.mm(["L.cx", "L.w", "V.x"]), [500.0, 210.0, 470.0]);
    }
}

#[test]
fn a_gap_that_cannot_be_read_is_refused_and_not_ignored() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    desk.select(&["A", "B"]);
    assert_eq!(desk.call("constrain", json!({"recipe": "right-of", "gap": "1,200"})), false);
    assert!(desk.problem()["message"].as_str().unwrap().contains("Type 1.200 or 1200"));
    assert_eq!(desk.call("constrain", json!({"recipe": "right-of", "gap": "12,5"})), true);
    assert_eq!(desk.mm(["B.x"]), [112.5]);
}

#[test]
fn a_name_in_another_script_is_refused_with_a_hint_to_quote_it() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    for name in ["толщина", "höhe"] {
        assert!(!desk.define(&format!("A.{name} := A.w")));
        assert!(desk.problem().to_string().contains("goes in single quotes"), "{}", desk.problem());
        assert!(desk.define(&format!("A.'{name}' := A.w")), "{}", desk.problem());
    }
}

#[test]
fn a_copy_of_a_frozen_block_has_the_formula_that_a_pending_mending_brings_back() {
    let mut ana = Desk::boxes(&[(200, 0), (500, 0)], &["B.w := A.x"]);
    let mut ben = ana.colleague();
    ben.edit(json!({"op": "delete", "shape": "A"}));
    ana.edit(json!({"op": "freeze", "freeze": "F", "shapes": ["A", "B"]}));
    ana.judge();
    ana.receive(&ben.host.edits);
    ana.edit(json!({"op": "mend", "freeze": "F"}));
    ana.select(&["A", "B"]);
    let text = ana.run("copy");
    ana.call("paste", json!({"text": text, "at": [5000, 5000]}));
    assert_eq!(ana.equations().len(), 2);
}

#[test]
#[should_panic(expected = "Right of is refused")]
fn a_valve_can_be_kept_right_of_the_tank_that_its_pipe_leaves() {
    let mut desk = Desk::new(&crate::desk::RUN);
    assert!(desk.constrain(&["T", "V"], "right-of"), "Right of is refused: {}", desk.problem());
}
