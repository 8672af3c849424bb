//! Undo and imports beside a colleague's later work, and steps that are too large to undo.

use loft_editor::Host;
use loft_layout::{Request, Value};
use serde_json::{Value as Json, json};

use crate::desk::Desk;

fn pair(equations: &[&str]) -> (Desk, Desk) {
    let ana = Desk::boxes(&[(0, 0), (300, 100), (600, 200)], equations);
    let ben = ana.colleague();
    (ana, ben)
}

fn delete(desk: &mut Desk, names: &[&str]) -> bool {
    desk.select(names);
    desk.run("delete") == true
}

#[test]
fn undo_does_not_move_what_a_colleague_has_since_made_to_follow() {
    type Act = fn(&mut Desk) -> bool;
    let cases: [(&[&str], Act, Act); 5] = [
        (
            &[],
            |ana| ana.set("A", "x", "-50"),
            |ben| ben.set("B", "x", "650") && ben.constrain(&["A", "B"], "right-of"),
        ),
        (&[], |ana| ana.set("A", "y", "70"), |ben| ben.constrain(&["A", "B"], "align-top")),
        (
            &["B.x = A.right + 200"],
            |ana| ana.set("A", "x", "-50"),
            |ben| ben.constrain(&["B", "C"], "right-of"),
        ),
        (
            &[],
            |ana| ana.set("A", "part", "P-1"),
            |ben| ben.set("B", "part", "P-1") && ben.define("B.part = A.part"),
        ),
        (
            &[],
            |ana| ana.set("A", "w", "120"),
            |ben| ben.set("B", "w", "120") && ben.constrain(&["A", "B"], "same-size"),
        ),
    ];
    for (equations, own, theirs) in cases {
        let (mut ana, mut ben) = pair(equations);
        assert!(own(&mut ana));
        ana.exchange(&mut ben);
        assert!(theirs(&mut ben));
        ana.exchange(&mut ben);
        assert_eq!(ana.run("undo"), "Did not undo that: a colleague has changed A since.");
        assert_eq!(ana.host.layout.digest(), ben.host.layout.digest());
    }
}

#[test]
fn only_the_part_of_a_step_that_would_move_their_work_is_left() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ana.drag(&["A"], [10.0, 20.0]);
    ana.exchange(&mut ben);
    assert!(ben.constrain(&["B", "C"], "right-of"));
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), "Left A alone, to keep a colleague’s later work.");
    assert_eq!(ana.mm(["A.x", "A.y", "C.x"]), [10.0, 0.0, 600.0]);
}

#[test]
fn an_offline_undo_of_a_gap_leaves_a_colleagues_gap_as_they_saw_it() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ana.call("setGap", json!({"constraint": "c1", "typed": "50"}));
    ana.exchange(&mut ben);
    ben.call("setGap", json!({"constraint": "c1", "typed": "400"}));
    ana.host.now_us = 1_000;
    ana.run("undo");
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    assert_eq!(ben.mm(["A.x", "B.x"]), [0.0, 500.0]);
}

#[test]
fn undoing_a_held_key_returns_to_what_a_colleague_typed_meanwhile() {
    let (mut ana, mut ben) = pair(&[]);
    ana.select(&["A"]);
    ana.call("nudge", json!({"delta": [1, 0], "repeat": false}));
    ana.exchange(&mut ben);
    ben.set("A", "x", "700");
    ana.exchange(&mut ben);
    (0..2).for_each(|_| drop(ana.call("nudge", json!({"delta": [1, 0], "repeat": true}))));
    assert_eq!((ana.run("undo"), ana.mm(["A.x"])), (Json::Null, [700.0]));
}

#[test]
fn a_value_that_a_colleague_typed_too_is_not_undone_in_silence() {
    for ben_us in [0, 2_000] {
        let (mut ana, mut ben) = pair(&[]);
        (ana.host.now_us, ben.host.now_us) = (1_000, ben_us);
        assert!(ana.set("A", "label", "PUMP-1") && ben.set("A", "label", "PUMP-1"));
        ana.exchange(&mut ben);
        let said = ana.run("undo");
        ana.exchange(&mut ben);
        // The layout keeps no trace of a write that was outranked.
        let expected = match ben_us {
            0 => (Json::Null, vec!["A.label".to_owned()]),
            _ => (json!("Did not undo that: a colleague has changed A since."), vec![]),
        };
        assert_eq!((said, ben.told()), expected);
    }
}

#[test]
fn an_import_is_not_made_over_what_a_colleague_wrote_since_the_file_was_sent() {
    let list = json!({"text": json!({"op": "set", "values": {"A.part": "SW-1", "B.x": 5}}).to_string()});
    let (mut ana, mut ben) = pair(&["C.x = B.x + 300"]);
    ana.run("beginImport");
    ben.set("A", "part", "BEN");
    ana.exchange(&mut ben);
    assert_eq!((ana.call("import", list.clone()), ana.text("A.part")), (json!(false), "BEN".into()));

    ana.run("beginImport");
    ben.set("C", "x", "77");
    ana.exchange(&mut ben);
    assert_eq!(ana.call("import", list.clone()), false);

    ana.run("beginImport");
    ben.set("C", "x", "78");
    ana.host.now_us = ben.host.now_us + 1_000_000;
    assert_eq!(ana.call("import", list), true);
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [vec![], vec!["C.x"]]);
}

#[test]
fn two_undos_of_one_deletion_leave_one_shape_even_if_it_had_been_edited() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ana.set("B", "part", "KW-1"));
    ana.exchange(&mut ben);
    assert!(delete(&mut ana, &["B"]) && delete(&mut ben, &["B"]));
    ben.host.now_us = ana.host.now_us + 1_000;
    assert_eq!([ana.run("undo"), ben.run("undo")], [Json::Null, Json::Null]);
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    assert_eq!(ben.merge_doubles(), 1);
    assert_eq!((ben.host.layout.shape_count(), ben.equations().len()), (3, 1));
}

#[test]
fn two_undos_of_one_deletion_keep_the_joints_whoever_is_judged_first() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200", "C.x = B.right + 200"]);
    assert!(delete(&mut ana, &["B"]) && delete(&mut ben, &["B"]));
    ben.host.now_us = 1_000;
    assert_eq!([ana.run("undo"), ben.run("undo")], [Json::Null, Json::Null]);
    ben.judge_for_absent(&mut ana);
    ana.judge_for(&mut ben);
    assert_eq!(ben.merge_doubles(), 1);
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    assert!(ana.set("A", "x", "-300"));
    assert_eq!((ana.host.layout.shape_count(), ana.mm(["B.x", "C.x"])), (3, [0.0, 300.0]));
}

#[test]
fn a_shape_is_deleted_together_with_its_double() {
    let (mut ana, mut ben) = pair(&[]);
    let create = Request::Create { shape: "TW".into(), kind: "box".into(), values: Vec::new() };
    [&mut ana, &mut ben].into_iter().for_each(|desk| drop(desk.host.edit(&create)));
    ana.exchange(&mut ben);
    let names = |desk: &Desk| Vec::from_iter(desk.host.layout.shapes().map(|it| it.name().into_owned()));
    let before = names(&ana);
    assert!(delete(&mut ana, &[&before[3], &before[4]]));
    assert_eq!((names(&ana).len(), ana.run("undo"), names(&ana)), (3, Json::Null, before));
    assert!(delete(&mut ana, &["TW"]));
    assert_eq!((ana.run("undo"), names(&ana).len()), (Json::Null, 5));
}

#[test]
fn a_deletion_that_could_not_be_undone_offline_says_so_first() {
    let (mut ana, _) = pair(&["B.x = A.right + 200", "C.x = B.right + 200"]);
    ana.host.room_for_definitions = 1;
    assert!(!delete(&mut ana, &["B"]));
    assert!(ana.problem()["message"].as_str().unwrap().contains("cannot be undone"));
    assert!(delete(&mut ana, &["B"]));
}

#[test]
fn large_steps_stay_in_the_history_until_the_user_has_been_told() {
    let mut desk = Desk::boxes(&[], &[]);
    let fields = Vec::from_iter((0..200).map(|field| (format!("f{field}"), Value::Number(0))));
    let create = |n| Request::Create { shape: format!("S{n}"), kind: "box".into(), values: fields.clone() };
    desk.host.edit(&Request::Batch((0..900).map(create).collect())).unwrap();
    let write = |desk: &mut Desk, value: i64| {
        let names = (0..900).flat_map(|shape| (0..200).map(move |field| format!("S{shape}.f{field}")));
        let request = Request::Set { values: names.map(|name| (name, Value::Number(value))).collect() };
        desk.call("import", json!({"text": loft_formats::edit_json(&request)})) == true
    };
    assert!((1..=5).all(|value| write(&mut desk, value)));
    assert!(!write(&mut desk, 6));
    let warning =
        "After a step this large, your earliest 4 steps can no longer be undone. Do it again to go ahead.";
    assert_eq!(desk.problem()["message"], warning);
    assert!(write(&mut desk, 6));
    assert_eq!(
        [desk.run("undo"), desk.run("undo"), desk.run("undo")],
        [Json::Null, Json::Null, json!("Nothing to undo.")]
    );
    assert_eq!(desk.host.layout.get("S0.f0"), Some(Value::Number(4)));
}

#[test]
fn undo_leaves_a_colleagues_new_shape_that_has_the_old_id_and_values() {
    for is_made in [false, true] {
        let (mut ana, mut ben) = pair(&[]);
        if is_made {
            ana.call("place", json!({"kind": "box", "from": [0, 500], "to": [100, 560]}));
        } else {
            assert!(ana.set("A", "part", "P-1"));
        }
        let shape = if is_made { ana.selected().remove(0) } else { "A".into() };
        ana.exchange(&mut ben);
        let again = ben.host.layout.shape(&shape).unwrap().request();
        ben.host.edit(&Request::Batch(vec![Request::Delete { shape: shape.clone() }, again])).unwrap();
        ana.exchange(&mut ben);
        assert!(ana.run("undo").is_string());
        assert_eq!(ana.host.layout.digest(), ben.host.layout.digest());
    }
}
