//! Bringing lost work back to a layout that has moved on, and merging what two people have both brought back.

use loft_authoring::Restoration;
use loft_editor::Host;
use loft_layout::{Request, Value};
use loft_settlement::lost::{Entry, Work};
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

fn pair(equations: &[&str]) -> (Desk, Desk) {
    let ana = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations);
    let mut ben = ana.colleague();
    ben.host.now_us = 1_000;
    (ana, ben)
}

fn define(desk: &mut Desk, constraint: &str, eq: &str) {
    desk.edit(json!({"op": "define", "constraint": constraint, "eq": eq}));
}

fn delete(desk: &mut Desk, shape: &str) {
    desk.edit(json!({"op": "delete", "shape": shape}));
}

/// Sends a request as a script does, by way of its JSON.
fn send(desk: &mut Desk, request: &Request) -> bool {
    desk.host.edit(&loft_formats::parse_edit(&loft_formats::edit_json(request)).unwrap()).is_ok()
}

/// What a script is offered for some losses.
fn offer(desk: &mut Desk, losses: &[Entry]) -> Restoration {
    let pieces = desk.pieces(losses);
    desk.host.restore(&pieces)
}

/// Ana meets Ben, and restores all that she has lost as a script does.
fn restore(ana: &mut Desk, ben: &mut Desk) -> Restoration {
    ana.exchange(ben);
    let losses = ana.losses();
    let offer = offer(ana, &losses);
    assert!(send(ana, &Request::Batch(offer.requests.clone())));
    offer
}

/// Ben has a valve N1, and Ana an earlier pump N1 that he has not seen.
fn namesakes() -> (Desk, Desk) {
    let (mut ana, mut ben) = pair(&[]);
    ana.edit(json!({"op": "create", "shape": "N1", "kind": "pump", "label": "Pump"}));
    ben.edit(json!({"op": "create", "shape": "N1", "kind": "valve"}));
    (ana, ben)
}

fn labels(desk: &Desk) -> Vec<String> {
    desk.host
        .layout
        .shapes()
        .skip(3)
        .map(|it| it.attribute("label").unwrap().text().unwrap().into())
        .collect()
}

#[test]
fn what_is_typed_goes_to_the_shape_that_it_was_typed_on() {
    let (mut ana, mut ben) = namesakes();
    ben.call("beginTyping", json!({"shape": "N1"}));
    ana.exchange(&mut ben);
    assert!(ben.set("N1", "label", "Valve"));
    assert_eq!(labels(&ben), ["Pump", "Valve"]);
}

#[test]
fn a_deleted_shape_comes_back_beside_another_that_has_taken_its_id() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ana.set("A", "label", "Inlet"));
    ben.edit(json!({"op": "delete", "shape": "A"}));
    ben.edit(
        json!({"op": "create", "shape": "A", "kind": "box", "y": 900, "w": 100, "h": 60, "label": "Other"}),
    );
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert_eq!([(); 2].map(|()| ana.bring_back(&losses)), [[""; 0]; 2]);
    assert_eq!(ana.host.layout.shape_count(), 4);
    assert_eq!([ana.text("A.label"), ana.text("A_2.label")], ["Other", "Inlet"]);
    assert_eq!(ana.equations(), ["B.x = A_2.right + 200"]);
}

#[test]
fn a_restored_constraint_adjusts_what_it_did() {
    let (mut ana, mut ben) = pair(&[]);
    ana.edit(json!({"op": "define", "constraint": "c", "eq": "B.x = A.right + 200", "computes": "A.w"}));
    ana.exchange(&mut ben);
    assert!(ana.set("A", "label", "Ballast"));
    ben.edit(json!({"op": "delete", "shape": "A"}));
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert!(ana.bring_back(&losses).is_empty() && ana.set("B", "x", "1200"));
    assert_eq!(ana.mm(["A.x", "A.w"]), [0.0, 1000.0]);
}

#[test]
fn a_restore_that_a_lock_holds_back_in_part_says_so() {
    let (mut ana, mut ben) = pair(&[]);
    ana.drag(&["A"], [50.0, 40.0]);
    assert!(ben.set("A", "y", "7") && ben.define("A.x := 0"));
    ana.exchange(&mut ben);
    ana.judge();
    let losses = ana.losses();
    assert_eq!(ana.bring_back(&losses), ["A.x is held by a constraint"]);
}

#[test]
fn a_value_is_restored_to_a_shape_that_undo_has_made_again() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("A", "label", "Ana’s") && ben.set("A", "label", "Ben’s"));
    ana.exchange(&mut ben);
    let losses = ana.losses();
    ana.select(&["A"]);
    ["delete", "undo"].into_iter().for_each(|op| drop(ana.run(op)));
    assert_eq!((ana.bring_back(&losses), ana.text("A.label")), (vec![], "Ana’s".into()));
}

#[test]
fn of_a_number_and_a_text_with_one_name_the_later_shows_and_the_other_is_lost_work() {
    for (hers, his) in [(json!(50), json!("DN50")), (json!("DN50"), json!(50))] {
        let (mut ana, mut ben) = pair(&[]);
        ana.edit(json!({"op": "set", "values": {"A.dn": hers}}));
        ben.edit(json!({"op": "set", "values": {"A.dn": his}}));
        let [hers, his] = [&ana, &ben].map(|it| it.host.layout.get("A.dn"));
        ana.exchange(&mut ben);
        ana.select(&["A"]);
        let rows = ana.run("panel")["shape"]["attributes"].take();
        assert_eq!(
            rows.as_array().unwrap().iter().filter(|it| it["name"].to_string().contains("dn")).count(),
            1
        );
        assert_eq!((ana.host.layout.get("A.dn"), ben.losses()), (his, Vec::new()));
        let losses = ana.losses();
        assert_eq!((losses.len(), ana.bring_back(&losses)), (1, Vec::new()));
        ana.exchange(&mut ben);
        assert_eq!((ben.host.layout.get("A.dn"), ben.losses()), (hers, Vec::new()));
    }
}

#[test]
fn a_lost_emptying_is_restored_as_an_emptying() {
    let values = [json!(50), json!("DN50")];
    for (old, his) in values.iter().flat_map(|old| [json!(65), json!("DN65")].map(|his| (old, his))) {
        for is_script in [false, true] {
            let (mut ana, mut ben) = pair(&[]);
            ana.edit(json!({"op": "set", "values": {"A.dn": old}}));
            ana.exchange(&mut ben);
            assert!(ana.set("A", "dn", ""));
            ben.edit(json!({"op": "set", "values": {"A.dn": his}}));
            ana.exchange(&mut ben);
            let losses = ana.losses();
            assert!(matches!(&losses[..], [Entry { work: Work::Write { value: Value::Absent, .. }, .. }]));
            let left_out = if is_script {
                let Restoration { requests, left_out, .. } = offer(&mut ana, &losses);
                assert!(send(&mut ana, &Request::Batch(requests)));
                left_out
            } else {
                ana.bring_back(&losses)
            };
            assert_eq!((ana.host.layout.get("A.dn"), left_out), (None, vec![]), "{old} {his}");
        }
    }
}

#[test]
fn a_script_can_take_away_only_a_further_attribute() {
    let (mut ana, _) = pair(&[]);
    ana.edit(json!({"op": "set", "values": {"A.dn": 50}}));
    let taken = ["A.dn", "A.w", "A.label"]
        .map(|name| send(&mut ana, &Request::Set { values: vec![(name.into(), Value::Absent)] }));
    assert_eq!((taken, ana.host.layout.get("A.dn")), ([true, false, false], None));
}

#[test]
fn an_emptying_is_restored_under_a_new_equation_or_with_its_shape() {
    let set = json!({"op": "set", "values": {"A.dn": 65}});
    let tie = json!({"op": "define", "constraint": "c", "eq": "B.w := A.dn"});
    for (his, shown) in
        [(vec![set, tie], Some(Value::Number(0))), (vec![json!({"op": "delete", "shape": "A"})], None)]
    {
        let (mut ana, mut ben) = pair(&[]);
        ana.edit(json!({"op": "set", "values": {"A.dn": 50}}));
        ana.exchange(&mut ben);
        assert!(ana.set("A", "dn", ""));
        his.into_iter().for_each(|edit| ben.edit(edit));
        assert_eq!(restore(&mut ana, &mut ben).left_out, [""; 0]);
        assert_eq!((ana.host.layout.get("A.dn"), ana.host.layout.shape_count()), (shown, 3));
        ana.host.edit(&Request::Remove { constraint: "c".into() }).ok();
        assert_eq!(ana.host.layout.get("A.dn"), None);
    }
}

#[test]
fn a_constraint_whose_id_is_taken_does_not_take_that_of_another_which_comes_back() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    define(&mut ben, "t", "B.y = A.y");
    define(&mut ben, "t_2", "B.x = A.x");
    delete(&mut ben, "B");
    define(&mut ben, "t", "C.y = 4");
    restore(&mut ana, &mut ben);
    assert_eq!(ana.equations().len(), 3);
}

#[test]
fn sound_constraints_come_back_among_many_that_would_be_refused() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    for at in 0..100 {
        ben.edit(json!({"op": "create", "shape": format!("S{at}"), "kind": "box"}));
        let (eq, adjust) = (format!("S{at}.y = B.y"), [format!("S{at}.y")]);
        ben.edit(json!({"op": "define", "constraint": format!("b{at}"), "eq": eq, "adjust": adjust}));
    }
    delete(&mut ben, "B");
    (0..100).step_by(2).for_each(|at| define(&mut ben, &format!("l{at}"), &format!("S{at}.y = 5")));
    assert_eq!((restore(&mut ana, &mut ben).left_out.len(), ana.equations().len()), (50, 100));
}

#[test]
fn a_lost_value_comes_back_where_a_colleague_had_one_of_the_other_kind() {
    for (hers, his) in [(json!("abc"), json!(3)), (json!(3), json!("abc"))] {
        let (mut ana, mut ben) = pair(&[]);
        ana.edit(json!({"op": "set", "values": {"B.foo": hers}}));
        ben.edit(json!({"op": "set", "values": {"B.foo": his}}));
        let restored = ana.host.layout.shape("B").unwrap().request();
        let grave = ben.host.layout.shape("B").unwrap().pieces();
        delete(&mut ben, "B");
        ana.exchange(&mut ben);
        let pieces = [grave, vec![ana.losses()[0].piece().unwrap()]].concat();
        assert!(ana.editor.bring_back(&mut ana.host, &pieces).is_empty());
        assert_eq!(ana.host.layout.shape("B").unwrap().request(), restored);
    }
}

#[test]
fn a_loss_is_restored_to_its_own_shape_whatever_its_id_is_by_then() {
    let (ana, mut ben) = namesakes();
    let mut cat = Desk::opening(&ben.host.layout, 3);
    cat.host.now_us = 2_000;
    assert!(ben.set("N1", "label", "Valve") && cat.set("N1", "label", "Spare"));
    ben.receive(&cat.host.edits);
    let losses = ben.losses();
    ben.receive(&ana.host.edits);
    assert_eq!((ben.bring_back(&losses), labels(&ben)), (vec![], vec!["Pump".into(), "Valve".into()]));
}

#[test]
fn a_shape_that_was_deleted_with_unseen_work_comes_back_with_all_of_it_as_one_step() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    assert!(ana.set("T", "label", "Day tank") && ana.define("L.h = T.h - 180"));
    ana.edit(json!({"op": "check", "check": "k", "rule": "T.w >= 100"}));
    delete(&mut ben, "T");
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert_eq!((losses.len(), ana.bring_back(&losses)), (3, vec![]));
    assert_eq!((ana.text("T.label"), ana.text("T.system")), ("Day tank".into(), "fuel".into()));
    assert_eq!((ana.equations().len(), ana.host.layout.check_count()), (8, 1));
    assert_eq!(ana.mm(["T.x", "P.x1"]), [0.0, 200.0]);
    assert_eq!((ana.run("undo"), ana.host.layout.shape_count()), (Json::Null, 3));
}

#[test]
fn shapes_that_were_deleted_together_can_be_restored_one_by_one_from_offers_made_beforehand() {
    let (mut ana, mut ben) = pair(&["B.y = A.y", "C.w = A.w", "C.h = B.h"]);
    assert!(["A", "B", "C"].iter().all(|shape| ana.set(shape, "label", "Inlet")));
    ben.select(&["A", "B", "C"]);
    ben.run("delete");
    ben.edit(json!({"op": "create", "shape": "A", "kind": "text"}));
    ana.exchange(&mut ben);
    let offers = Vec::from_iter(ana.losses().chunks(1).map(|loss| offer(&mut ana, loss)));
    assert!(offers.iter().all(|it| send(&mut ana, &Request::Batch(it.requests.clone()))));
    offers.iter().flat_map(|it| &it.later).for_each(|tie| _ = send(&mut ana, tie));
    let mut equations = ana.equations();
    equations.sort();
    assert_eq!(equations, ["B.y = A_2.y", "C.h = B.h", "C.w = A_2.w"]);
}

#[test]
fn a_constraint_that_would_be_refused_does_not_keep_the_shape_away() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    define(&mut ana, "anas", "B.w = C.w");
    delete(&mut ben, "B");
    define(&mut ben, "bens", "C.w = 100");
    define(&mut ana, "lock", "B.w = 100");
    let left_out = restore(&mut ana, &mut ben).left_out;
    assert_eq!((ana.text("B.label"), ana.equations().len(), left_out.len()), ("Inlet".into(), 2, 1));
}

/// Ana has labelled A, and Ben has deleted it and then done something more.
fn label_lost(equations: &[&str], more: fn(&mut Desk)) -> (Desk, Desk, Vec<Entry>) {
    let (mut ana, mut ben) = pair(equations);
    assert!(ana.set("A", "label", "Inlet"));
    ben.select(&["A"]);
    ben.run("delete");
    more(&mut ben);
    ana.exchange(&mut ben);
    let losses = ana.losses();
    (ana, ben, losses)
}

#[test]
fn a_shape_that_is_back_and_changed_gets_only_the_lost_value() {
    let (mut ana, _, losses) =
        label_lost(&[], |ben| assert!(ben.run("undo").is_null() && ben.set("A", "part", "KW-1")));
    assert_eq!((ana.bring_back(&losses), ana.host.layout.shape_count()), (vec![], 3));
    assert_eq!([ana.text("A.label"), ana.text("A.part")], ["Inlet", "KW-1"]);
}

#[test]
fn a_constraint_that_would_pull_a_later_value_back_stays_out() {
    let (mut ana, _, losses) = label_lost(&["B.x := A.right + 200"], |ben| assert!(ben.set("B", "x", "800")));
    assert_eq!(ana.bring_back(&losses), ["a constraint would move B.x, which has changed since"]);
    assert_eq!((ana.mm(["B.x"]), ana.text("A.label")), ([800.0], "Inlet".into()));
}

#[test]
fn a_merge_keeps_what_each_has_done_to_their_own_and_can_be_undone() {
    let (mut ana, mut ben, losses) = label_lost(&["B.x = A.right + 200"], |_| {});
    ana.host.now_us = 5_000;
    assert!(ben.run("undo").is_null() && ben.set("A", "part", "KW-1"));
    assert!(ana.bring_back(&losses).is_empty() && ana.define("C.y = A.y"));
    ana.exchange(&mut ben);
    let double = ana.listed()[0]["double"].take();
    assert_eq!(ana.call("mergeDouble", json!({"shape": double})), false, "it waits for the verdicts");
    ana.judge_for(&mut ben);
    assert_eq!(ana.merge_doubles(), 1);
    assert_eq!([ana.text("A.label"), ana.text("A.part")], ["Inlet", "KW-1"]);
    assert_eq!(ana.equations(), ["B.x = A.right + 200", "C.y = A.y"]);
    assert_eq!(
        (ana.run("undo"), ana.host.layout.shape_count(), ana.text("A.label")),
        (Json::Null, 4, String::new())
    );
}

#[test]
fn a_tie_between_doubles_is_not_carried_over_if_it_would_move_the_colleagues_shape() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A", "B"]);
        ["delete", "undo"].into_iter().for_each(|op| drop(desk.run(op)));
        desk.edit(json!({"op": "create", "shape": "T", "kind": "box"}));
    }
    assert!(ana.call("remove", json!({"constraint": "c1"})) == true && ana.set("B", "x", "620"));
    ana.exchange(&mut ben);
    ben.judge();
    assert_eq!((ben.merge_doubles(), ben.mm(["B.x"]), ben.equations().len()), (2, [620.0], 0));
    assert!(ben.run("takeRemark").as_str().unwrap().contains("would move"));
    assert_eq!(ben.host.layout.shape_count(), 5, "two that were only made alike both stay");
}

#[test]
fn what_is_done_to_a_double_is_undone_on_that_double() {
    let (mut ana, mut ben) = pair(&[]);
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A"]);
        ["delete", "undo"].into_iter().for_each(|op| drop(desk.run(op)));
    }
    assert!(ana.set("A", "x", "7") && ben.set("A", "x", "7"));
    ana.exchange(&mut ben);
    let double = ben.host.layout.doubles().next().unwrap().attribute("x").unwrap().name();
    assert_eq!((ben.run("undo"), ben.mm(["A.x", &double])), (Json::Null, [7.0, 0.0]));
}
