//! Which gestures lose a colleague's work, and which have seen it.

use loft_editor::Host;
use loft_layout::{Op, Role};
use serde_json::json;

use crate::desk::Desk;

fn pair(equations: &[&str]) -> (Desk, Desk) {
    let ana = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations);
    let mut ben = ana.colleague();
    ben.host.now_us = 1_000;
    (ana, ben)
}

#[test]
fn of_concurrent_drags_of_one_group_one_is_lost_and_of_drags_in_turn_none() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ana.drag(&["A"], [10.0, 0.0]);
    ben.drag(&["B"], [70.0, 0.0]);
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [vec!["A.x"], vec![]]);
    for _ in 0..2 {
        ana.drag(&["A"], [10.0, 0.0]);
        ana.exchange(&mut ben);
        ben.drag(&["B"], [5.0, 5.0]);
        ben.drag(&["A"], [5.0, 5.0]);
        ana.exchange(&mut ben);
    }
    assert_eq!([ana.told(), ben.told()], [[""; 0]; 2]);
}

#[test]
fn a_drag_that_goes_on_longer_has_not_seen_one_that_ended_meanwhile() {
    let (mut ana, mut ben) = pair(&[]);
    ben.select(&["A"]);
    ben.run("beginDrag");
    ben.call("dragTo", json!({"delta": [5, 0], "snap": false}));
    ana.exchange(&mut ben);
    ana.drag(&["A"], [100.0, 0.0]);
    ana.exchange(&mut ben);
    ben.call("dragTo", json!({"delta": [9, 0], "snap": false}));
    ben.run("drop");
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert_eq!((losses.len(), ana.bring_back(&losses)), (1, vec![]));
    ana.exchange(&mut ben);
    assert_eq!((ben.mm(["A.x"]), ben.told()), ([105.0], Vec::new()));
}

#[test]
fn a_deletion_of_what_its_author_had_seen_is_no_loss() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("A", "label", "Inlet") && ana.define("B.y = A.y") && ana.set("C", "label", "Mine"));
    ana.host.edit(&loft_layout::Request::Check { check: "k".into(), rule: "A.w >= 100".into() }).unwrap();
    ana.select(&["C"]);
    ana.run("delete");
    ana.exchange(&mut ben);
    ben.select(&["A"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [[""; 0]; 2]);
}

#[test]
fn only_a_colleagues_deletion_of_a_changed_shape_is_told_and_only_once() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Mine to delete") && ana.set("A", "label", "Inlet"));
    for (desk, names) in [(&mut ana, &["B"][..]), (&mut ben, &["A", "C"])] {
        desk.select(names);
        desk.run("delete");
    }
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ana.told()], [vec!["A.label (deleted)"], vec![]]);
}

#[test]
fn every_loss_of_a_return_is_told() {
    let (mut ana, mut ben) = pair(&[]);
    for shape in ["A", "B", "C"] {
        assert!(ana.set(shape, "label", "Ana’s") && ben.set(shape, "label", "Ben’s"));
    }
    ben.select(&["C"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    assert_eq!(ana.told(), ["A.label", "B.label", "C.label (deleted)"]);
    assert_eq!(ana.run("undo"), "Did not undo that: a colleague has deleted C since.");
}

#[test]
fn a_write_that_an_earlier_lock_holds_back_is_lost() {
    for moved in ["A", "B"] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        assert!(ana.define("A.x := 0") && ben.set(moved, "x", "40") && ben.set("C", "x", "40"));
        ana.exchange(&mut ben);
        ben.judge();
        assert_eq!([ana.told(), ben.told()], [vec![], vec![format!("{moved}.x")]]);
    }
}

#[test]
fn a_value_is_lost_when_an_unseen_tie_joins_it_to_what_its_author_had_moved() {
    type Act = fn(&mut Desk) -> bool;
    let moves: [Act; 2] = [|ana| ana.set("B", "x", "999"), |ana| ana.define("B.x := 999")];
    for act in moves {
        let (mut ana, mut ben) = pair(&[]);
        ana.set("A", "x", "40");
        assert!(act(&mut ana) && ben.define(&format!("A.x = B.x - {}", 300.0 - ben.mm(["A.x"])[0])));
        ana.exchange(&mut ben);
        [&mut ana, &mut ben].into_iter().for_each(Desk::judge);
        assert_eq!([ana.told(), ben.told()], [vec!["A.x"], vec![]]);
    }
}

#[test]
fn a_value_that_is_tied_and_then_moved_in_sight_is_no_loss() {
    let (mut ana, mut ben) = pair(&[]);
    ana.set("A", "x", "40");
    ana.exchange(&mut ben);
    assert!(ben.define("A.x = B.x - 260") && ben.set("B", "x", "500") && ana.set("C", "x", "1"));
    ana.exchange(&mut ben);
    assert!(ana.set("B", "x", "600"));
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [[""; 0]; 2]);
}

#[test]
fn what_is_typed_has_not_seen_what_arrived_meanwhile() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ben.run("beginTyping");
    ana.set("A", "label", "Ana’s");
    ana.exchange(&mut ben);
    ben.set("A", "label", "Ben’s");
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [vec!["A.label"], vec![]]);

    // Typing that is given up leaves later gestures alone.
    ben.run("beginTyping");
    ana.set("C", "x", "1");
    ana.call("setGap", json!({"constraint": "c1", "typed": "50"}));
    ana.exchange(&mut ben);
    ben.drag(&["C"], [10.0, 0.0]);
    let set_gap = |ben: &mut Desk| ben.call("setGap", json!({"constraint": "c1", "typed": "80"}));
    assert_eq!([set_gap(&mut ben), set_gap(&mut ben)], [false, true]);
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [[""; 0]; 2]);
}

#[test]
fn escape_after_a_colleagues_typed_value_leaves_it_standing_and_nothing_lost() {
    let cases = ["A", "B"].into_iter().flat_map(|shape| [(shape, false), (shape, true)]);
    for ((shape, goes_on), has_seen) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        ben.call("beginTyping", json!({"shape": shape}));
        ana.select(&["A"]);
        ana.run("beginDrag");
        ana.call("dragTo", json!({"delta": [10, 10], "snap": false}));
        ana.exchange(&mut ben);
        if has_seen {
            ben.call("beginTyping", json!({"shape": shape}));
        }
        assert!(ben.set(shape, "x", "900"));
        ana.exchange(&mut ben);
        if goes_on {
            ana.call("dragTo", json!({"delta": [20, 20], "snap": false}));
        }
        ana.run("cancelDrag");
        ana.exchange(&mut ben);
        let case = format!("{shape} {goes_on} {has_seen}");
        assert_eq!(ben.mm([&format!("{shape}.x"), "A.y"]), [900.0, 0.0], "{case}");
        assert_eq!([ana.told(), ben.told()], [[""; 0]; 2], "{case}");
        // Nor does a notice turn up once the value is changed in sight.
        ana.drag(&["A"], [5.0, 0.0]);
        ana.exchange(&mut ben);
        assert_eq!([ana.told(), ben.told()], [[""; 0]; 2], "{case}");
    }
}

#[test]
fn every_edit_says_which_gesture_it_belongs_to_in_three_bytes() {
    let (mut ana, _) = pair(&[]);
    ana.drag(&["A"], [10.0, 0.0]);
    [false, true]
        .into_iter()
        .for_each(|repeat| drop(ana.call("nudge", json!({"delta": [1, 0], "repeat": repeat}))));
    ["undo", "redo", "beginDrag"].into_iter().for_each(|op| drop(ana.run(op)));
    ana.call("dragTo", json!({"delta": [5, 5], "snap": false}));
    ["cancelDrag", "beginDrag", "cancelDrag"].into_iter().for_each(|op| drop(ana.run(op)));
    let gestures = Vec::from_iter(ana.host.edits.iter().map(|edit| edit.gesture().unwrap()));
    let runs = gestures.chunk_by(|one, next| one.number == next.number);
    let told = Vec::from_iter(runs.map(|run| (run.len(), run[run.len() - 1].role)));
    assert_eq!(told, [(10, Role::Do), (2, Role::Do), (1, Role::Undo), (1, Role::Redo), (2, Role::Cancel)]);
    let (step, mut bare) = (&ana.host.edits[5], ana.host.edits[5].clone());
    bare.ops.retain(|op| !matches!(op, Op::Gesture(_)));
    assert_eq!(step.encode().len() - bare.encode().len(), 3);
}

#[test]
fn an_undo_sets_back_what_its_step_had_set_and_says_that_its_other_writes_are_incidental() {
    let (mut ana, _) = pair(&["B.x = A.right + 200"]);
    ana.drag(&["B"], [10.0, 0.0]);
    for op in ["undo", "redo", "undo"] {
        assert!(ana.run(op).is_null());
        let edit = ana.host.edits.last().unwrap();
        let meant = edit.ops.iter().take_while(|op| **op != Op::Incidental).filter_map(|op| match op {
            Op::Write { shape, .. } => {
                Some(ana.host.layout.shape_with(shape.resolve(edit.priority()))?.name())
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(meant), ["B"], "{op}");
    }
    assert!(ana.host.layout.attribute("A.x").unwrap().is_source());
}

#[test]
fn a_drag_that_escape_cannot_take_back_is_not_called_cancelled() {
    let (mut ana, mut ben) = pair(&[]);
    ana.select(&["A"]);
    ana.run("beginDrag");
    ana.call("dragTo", json!({"delta": [10, 0], "snap": false}));
    ana.exchange(&mut ben);
    assert!(ben.define("A.x := 10"));
    ana.exchange(&mut ben);
    ana.run("cancelDrag");
    assert!(ana.host.edits.iter().all(|edit| edit.gesture().unwrap().role == Role::Do));
}

#[test]
fn a_long_run_forgets_its_old_work_but_for_what_is_lost() {
    let mut ann = Desk::boxes(&[(0, 0); 20], &[]);
    let mut ben = ann.colleague();
    ('A'..='T').for_each(|name| assert!(ann.set(&name.to_string(), "x", "5")));
    ben.host.now_us = 1_000;
    ben.set("A", "x", "6");
    ann.exchange(&mut ben);
    assert_eq!((ann.told(), ann.host.lost.held()), (vec!["A.x".into()], 60));
    ann.host.lost.forget_before(1_000, |_| true);
    assert_eq!((ann.host.lost.entries().count(), ann.host.lost.held()), (1, 2));
    ann.host.lost.forget_before(1_000, |_| false);
    assert_eq!(ann.host.lost.held(), 0);
}

#[test]
fn every_box_for_pipes_has_seen_only_what_it_showed() {
    let boxes = [
        ("setHeight", json!({}), "P.z1"),
        ("setHeight", json!({"last": true}), "P.z2"),
        ("setSpec", json!({}), "P.spec"),
        ("setValue", json!({"shape": "P", "field": "field_welds"}), "P.field_welds"),
        ("setValue", json!({"shape": "P", "field": "length"}), "P.x2"),
        ("setAll", json!({"field": "Length"}), "P.x2"),
        ("setAll", json!({"field": "Height"}), "P.z1"),
    ];
    for (op, args, lost) in boxes {
        let pipe = r#"{"shape":"P","kind":"pipe","x2":900,"z1":1,"z2":1,"spec":"S","field_welds":"9"}"#;
        let mut ana = Desk::new(&[pipe]);
        let mut ben = ana.colleague();
        ben.host.now_us = 1_000;
        let enter = |desk: &mut Desk, typed: &str| {
            let mut args = args.clone();
            args["typed"] = typed.into();
            desk.select(&["P"]);
            desk.call(op, args) == true
        };
        for (is_unseen, [hers, his]) in [(true, ["100", "200"]), (false, ["300", "400"])] {
            ben.call("beginTyping", json!({"shape": "P"}));
            // A refusal ends the typing too.
            assert!(is_unseen || ben.call("setHeight", json!({"typed": "high"})) == false);
            assert!(enter(&mut ana, hers));
            ana.exchange(&mut ben);
            assert!(enter(&mut ben, his));
            ana.exchange(&mut ben);
            assert_eq!(ana.told().contains(&lost.into()), is_unseen, "{op} {args}");
        }
        ben.call("beginTyping", json!({"shape": "P"}));
        ana.run("delete");
        ana.exchange(&mut ben);
        assert!(!enter(&mut ben, "500"));
        assert!(ben.problem().to_string().contains("deleted P while you were typing “500”"), "{op} {args}");
    }
}

#[test]
fn a_gap_is_not_typed_over_a_bound_that_has_changed_meanwhile() {
    for eq in ["B.x >= A.right + 50", "B.x <= C.x - 50"] {
        let (mut ana, mut ben) = pair(&[]);
        assert!(ana.define(eq));
        ana.exchange(&mut ben);
        let enter = |desk: &mut Desk, typed: &str| {
            desk.select(&["B"]);
            let check = desk.run("panel")["shape"]["constraints"][0]["check"].take();
            desk.call("restate", json!({"check": check, "typed": typed}))
        };
        ben.run("beginTyping");
        assert_eq!(enter(&mut ana, "100"), true);
        ana.exchange(&mut ben);
        assert_eq!(enter(&mut ben, "60"), false, "{eq}");
        assert!(ben.problem().to_string().contains("changed this gap while you were typing"));
        assert_eq!(enter(&mut ben, "60"), true);
    }
}

/// While a site is away, one cut has all that the others do.
#[test]
fn the_winner_is_whoever_first_displaced_a_write_however_long_the_cut() {
    use crate::yard::{ANA, BEN, CY, Yard};
    for (won_by, later_on) in [("A", "A"), ("B", "A"), ("A", "B")] {
        let mut yard = Yard::new(&["B.x = A.x + 300"]);
        yard.at(ANA).drag(&["A"], [10.0, 0.0]);
        yard.at(BEN).drag(&[won_by], [20.0, 0.0]);
        for who in [ANA, BEN] {
            let edits = yard.desks[who].host.edits.clone();
            yard.at(CY).receive(&edits);
        }
        yard.at(CY).drag(&[later_on], [30.0, 0.0]);
        assert_eq!((yard.settled(["A.x"]), yard.told()), ([50.0], vec![[ANA, BEN]]), "{won_by} {later_on}");
    }
}
