//! A gesture and its undo stay with their own shapes when a colleague's edit changes who shows an id.

use loft_editor::Host;
use loft_layout::{Layout, Request, Ruling};
use loft_piping::LayoutPiping;
use loft_settlement::lost::Entry;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

/// Ana and then Ben have each imported a piped tank under the same ids, 5 m apart, and not met yet.
fn apart() -> (Desk, Desk) {
    let mut ana = Desk::new(&[]);
    let mut ben = ana.colleague();
    let lines = [&RUN[..], &[r#"{"check":"clear","rule":"V.x >= T.right"}"#]].concat();
    let file = loft_formats::read_layout(lines.join("\n").as_bytes()).unwrap();
    let text = loft_formats::edit_json(&loft_layout::Request::Batch(file.edits));
    for (desk, now_us) in [(&mut ana, 1_000), (&mut ben, 2_000)] {
        desk.host.now_us = now_us;
        desk.run("beginImport");
        assert_eq!(desk.call("import", json!({"text": text})), true);
    }
    assert!(ana.set("T", "y", "5000"));
    (ana, ben)
}

fn meet(ana: &mut Desk, ben: &mut Desk) {
    ana.exchange(ben);
    ana.judge_for(ben);
}

/// Somebody else, with the same layout.
fn third(desk: &Desk) -> Desk {
    let mut cat = Desk::opening(&desk.host.layout, 3);
    cat.host.now_us = 3_000;
    cat
}

/// Gives one all the edits of another that they lack.
fn hear(desk: &mut Desk, other: &Desk) {
    desk.receive(&other.host.edits);
}

/// One number of each shape of a kind, the oldest first.
fn all(desk: &Desk, kind: &str, field: &str) -> Vec<f64> {
    let shapes = desk.host.layout.shapes().filter(|it| it.kind() == kind);
    shapes.map(|it| desk.mm([&it.attribute(field).unwrap().name()])[0]).collect()
}

fn delete(desk: &mut Desk, shapes: &[&str]) {
    desk.select(shapes);
    desk.run("delete");
}

#[test]
fn a_fitting_comes_back_on_its_own_pipe() {
    for deleted in [&[["V"]][..], &[["V"], ["P"]]] {
        let (mut ana, mut ben) = apart();
        deleted.iter().for_each(|shapes| delete(&mut ben, shapes));
        meet(&mut ana, &mut ben);
        for [shape] in deleted.iter().rev() {
            assert_eq!(
                ben.run("undo"),
                format!("Another shape is called {shape} now, so it is back as {shape}_2.")
            );
        }
        assert_eq!(all(&ben, "valve", "y"), [5080.0, 80.0]);
        let tank =
            ben.host.layout.shapes().filter(|it| it.kind() == "tank").last().unwrap().name().into_owned();
        assert!(ben.set(&tank, "y", "100"));
        assert_eq!([all(&ben, "valve", "y"), all(&ben, "text", "y")], [[5080.0, 180.0], [5020.0, 120.0]]);
        assert_eq!((ben.equations().len(), ben.host.layout.checks().count()), (14, 2));
    }
}

#[test]
fn an_import_is_undone_after_its_namesakes_have_arrived() {
    let (mut ana, mut ben) = apart();
    delete(&mut ben, &["V"]);
    assert_eq!(ben.run("undo"), Json::Null);
    meet(&mut ana, &mut ben);
    assert_eq!(ben.run("undo"), Json::Null);
    assert_eq!(
        (all(&ben, "tank", "y"), ben.host.layout.shape_count(), ben.equations().len()),
        (vec![5000.0], 4, 7)
    );
}

fn drag_to(desk: &mut Desk, dy: i64) {
    desk.call("dragTo", json!({"delta": [0, dy], "snap": false}));
}

#[test]
fn a_drag_goes_on_with_its_own_shape_and_can_be_taken_back() {
    for (handle, field, end) in
        [(Json::Null, "y", [5000.0, 50.0]), (json!(["middle", "high"]), "h", [200.0, 250.0])]
    {
        for ops in [&["drop", "undo"][..], &["cancelDrag"]] {
            let (mut ana, mut ben) = apart();
            ben.select(&["T"]);
            ben.call("beginDrag", json!({"handle": handle}));
            drag_to(&mut ben, 20);
            meet(&mut ana, &mut ben);
            drag_to(&mut ben, 50);
            assert_eq!(all(&ben, "tank", field), end);
            ops.iter().for_each(|op| drop(ben.run(op)));
            assert_eq!(all(&ben, "tank", field), [end[0], end[1] - 50.0]);
        }
    }
}

#[test]
fn a_drag_does_not_pass_to_the_namesake_of_a_shape_that_is_deleted_under_it() {
    let (mut ana, mut ben) = apart();
    meet(&mut ana, &mut ben);
    ana.select(&["T"]);
    ana.run("beginDrag");
    drag_to(&mut ana, 20);
    delete(&mut ben, &["T"]);
    ana.exchange(&mut ben);
    drag_to(&mut ana, 50);
    ana.run("cancelDrag");
    assert_eq!(all(&ana, "tank", "y"), [0.0]);
}

#[test]
fn a_constraint_that_was_turned_down_is_offered_again_on_its_own_shape() {
    for (is_rejected, op) in [(true, "fix"), (true, "watch"), (false, "fix"), (false, "watch")] {
        let mut ana = Desk::boxes(&[(0, 0), (300, 0)], if is_rejected { &[] } else { &["B.y = A.y"] });
        let mut ben = ana.colleague();
        for (desk, now_us, y) in [(&mut ana, 1_000, 5_000), (&mut ben, 2_000, 0)] {
            desk.host.now_us = now_us;
            let tank = json!({"op": "create", "shape": "T", "kind": "tank", "y": y}).to_string();
            desk.host.edit(&loft_formats::parse_edit(&tank).unwrap()).unwrap();
        }
        assert!(!is_rejected || ana.define("B.y = A.y"));
        assert!(ben.define("T.y = A.y"));
        assert_eq!(ben.define(if is_rejected { "B.y = T.y" } else { "B.y := T.y" }), is_rejected);
        meet(&mut ana, &mut ben);
        assert_eq!(ben.call(op, json!({"index": 0})), true, "{op}");
        assert_eq!((all(&ben, "tank", "y"), ben.mm(["B.y"])), (vec![5000.0, 0.0], [0.0]), "{op}");
        assert_eq!(ben.host.layout.problems(), [], "{op}");
    }
}

#[test]
fn a_rejection_names_the_rival_that_its_id_has_passed_to() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &["B.x = A.right + 200"]);
    let mut ben = ana.colleague();
    ben.host.now_us = 1_000;
    for (desk, typed) in [(&mut ana, "30"), (&mut ben, "50")] {
        assert_eq!(desk.call("setGap", json!({"constraint": "c1", "typed": typed})), true);
    }
    let accepted = Ruling { verdicts: ben.host.layout.judge(&[]).unwrap(), ..Ruling::default() };
    ana.exchange(&mut ben);
    for desk in [&mut ana, &mut ben] {
        desk.host.layout.apply_ruling(&accepted);
        desk.host.layout.solve();
    }
    ben.judge_for(&mut ana);
    assert_eq!(ana.problem()["fixes"][0]["eq"], "B.x = A.right + 50");
    assert_eq!(ana.call("fix", json!({"index": 0})), true);
    assert_eq!(ana.equations(), ["B.x = A.right + 30"]);
}

#[test]
fn a_fitting_is_not_put_on_a_newer_namesake_of_its_pipe() {
    let (mut ana, mut ben) = apart();
    [["V"], ["P"]].iter().for_each(|shapes| delete(&mut ana, shapes));
    delete(&mut ben, &["V"]);
    meet(&mut ana, &mut ben);
    assert_eq!(ana.run("undo"), "Another shape is called P now, so it is back as P_2.");
    assert_eq!((ana.run("undo"), all(&ana, "valve", "y")), (Json::Null, vec![5080.0]));
    assert!(ana.set("P", "y2", "300"));
    assert_eq!(all(&ana, "valve", "y"), [5080.0], "the valve is on his pipe");
    assert!(ana.set("P_2", "y2", "5300"));
    assert_eq!(all(&ana, "valve", "y"), [5280.0]);
}

#[test]
fn but_it_is_put_on_its_own_pipe_that_a_colleague_has_deleted_and_brought_back() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    delete(&mut ana, &["V"]);
    for _ in 0..2 {
        meet(&mut ana, &mut ben);
        delete(&mut ben, &["P"]);
        assert_eq!(ben.run("undo"), Json::Null);
    }
    meet(&mut ana, &mut ben);
    assert_eq!((ana.run("undo"), ana.equations().len()), (Json::Null, 7));
}

#[test]
fn a_fitting_is_not_put_on_the_heir_of_a_pipe_that_a_colleague_has_deleted() {
    let (mut ana, mut ben) = apart();
    [&mut ana, &mut ben].into_iter().for_each(|desk| delete(desk, &["V"]));
    meet(&mut ana, &mut ben);
    delete(&mut ben, &["P"]);
    meet(&mut ana, &mut ben);
    ana.run("undo");
    assert_eq!(all(&ana, "valve", "y"), [5080.0]);
}

#[test]
fn a_fix_still_applies_once_a_colleague_has_deleted_its_shape_and_undone_that() {
    let mut ana = Desk::boxes(&[(0, 150), (300, 400)], &["A.y = 150", "B.y = 400"]);
    let mut ben = ana.colleague();
    assert!(!ana.define("B.y = A.y"));
    delete(&mut ben, &["B"]);
    meet(&mut ana, &mut ben);
    assert_eq!(ben.run("undo"), Json::Null);
    meet(&mut ana, &mut ben);
    assert_eq!(ana.problem()["fixes"][0]["eq"], "B.y = 400");
    assert_eq!(ana.call("fix", json!({"index": 0})), true);
    assert_eq!(ana.equations(), ["A.y = 150", "B.y = A.y"]);
}

#[test]
fn a_fix_does_not_pass_to_the_heir_of_a_deleted_shape() {
    let (mut ana, mut ben) = apart();
    meet(&mut ana, &mut ben);
    assert!(ana.define("T.w = 300") && !ana.define("T.w = 500"));
    meet(&mut ana, &mut ben);
    delete(&mut ben, &["T"]);
    meet(&mut ana, &mut ben);
    assert_eq!(ana.call("fix", json!({"index": 0})), false);
    assert_ne!(all(&ana, "tank", "w"), [500.0]);
}

#[test]
fn a_fix_still_applies_once_a_third_person_has_brought_its_shape_back() {
    let mut ana = Desk::boxes(&[(0, 150), (300, 400)], &["A.y = 150", "B.y = 400"]);
    let mut ben = ana.colleague();
    let pieces = ana.host.layout.shape("B").unwrap().pieces();
    assert!(!ana.define("B.y = A.y"));
    delete(&mut ben, &["B"]);
    meet(&mut ana, &mut ben);
    let mut cat = third(&ben);
    assert!(cat.editor.bring_back(&mut cat.host, &pieces[..1]).is_empty());
    hear(&mut ana, &cat);
    assert_eq!(ana.call("fix", json!({"index": 0})), true);
    assert_eq!(ana.equations(), ["A.y = 150", "B.y = A.y"]);
}

#[test]
fn a_fix_does_not_pass_to_another_shape_that_the_deleter_makes_under_its_id() {
    let mut ana = Desk::boxes(&[(0, 150), (300, 400)], &["A.y = 150", "B.y = 400"]);
    let mut ben = ana.colleague();
    assert!(!ana.define("B.y = A.y"));
    delete(&mut ben, &["B"]);
    let other = json!({"op": "create", "shape": "B", "kind": "box", "x": 9_000, "y": 700}).to_string();
    ben.host.edit(&loft_formats::parse_edit(&other).unwrap()).unwrap();
    meet(&mut ana, &mut ben);
    assert_eq!(ana.call("fix", json!({"index": 0})), false);
    assert_eq!(ana.mm(["B.y"]), [700.0]);
}

#[test]
fn a_lost_value_is_not_restored_to_the_namesake_of_its_deleted_shape() {
    let (mut ana, mut ben) = apart();
    let mut cat = third(&ben);
    assert!(ben.set("T", "part", "TK-2") && cat.set("T", "part", "TK-3"));
    hear(&mut ben, &cat);
    let losses = ben.losses();
    delete(&mut ben, &["T"]);
    ana.host.edits.truncate(1);
    hear(&mut ben, &ana);
    assert_eq!(ben.bring_back(&losses), ["T has been deleted"]);
    assert_eq!(ben.host.layout.get("T.part"), Some(loft_layout::Value::Text("TK-1".into())));
}

#[test]
fn a_tie_comes_back_to_a_shape_that_two_people_have_each_deleted_and_brought_back() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &["B.y = A.y"]);
    delete(&mut ana, &["B"]);
    let (mut ben, mut cat) = (ana.colleague(), third(&ana));
    ben.host.now_us = 1_000;
    for desk in [&mut ben, &mut cat] {
        delete(desk, &["A"]);
        assert_eq!(desk.run("undo"), Json::Null);
    }
    hear(&mut ana, &cat);
    hear(&mut ana, &ben);
    assert_eq!((ana.run("undo"), ana.equations()), (Json::Null, vec!["B.y = A.y".into()]));
}

#[test]
fn and_to_one_that_was_deleted_and_brought_back_with_thousands() {
    for count in [100, 10_000] {
        let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &["B.y = A.y"]);
        let names = Vec::from_iter((0..count).map(|it| format!("F{it}")));
        let make =
            |shape: &String| Request::Create { shape: shape.clone(), kind: "box".into(), values: vec![] };
        ana.host.edit(&Request::Batch(names.iter().map(make).collect())).unwrap();
        delete(&mut ana, &["B"]);
        let mut ben = third(&ana);
        delete(&mut ben, &Vec::from_iter(["A"].into_iter().chain(names.iter().map(String::as_str))));
        assert_eq!(ben.run("undo"), Json::Null);
        hear(&mut ana, &ben);
        ana.run("undo");
        assert_eq!(ana.equations(), ["B.y = A.y"], "the tie is left out, among {count}");
    }
}

/// Ben has labelled a tag, and a third person has deleted it and then some other shapes.
fn lose_tag(ben: &mut Desk, others: &[&str]) -> (Desk, Vec<Entry>) {
    let mut cat = third(ben);
    assert!(ben.set("L", "label", "Outlet"));
    [&["L"], others].iter().for_each(|shapes| delete(&mut cat, shapes));
    hear(ben, &cat);
    (cat, ben.losses())
}

#[test]
fn a_lost_shape_is_tied_to_its_own_neighbour_and_never_to_the_namesake_of_one_that_is_gone() {
    for (others, left_out, ties) in [(&[][..], 0, 14), (&["V"], 2, 10)] {
        let (ana, mut ben) = apart();
        let (_, losses) = lose_tag(&mut ben, others);
        hear(&mut ben, &ana);
        assert_eq!((ben.bring_back(&losses).len(), ben.equations().len()), (left_out, ties));
        assert_eq!(all(&ben, "text", "y"), [5020.0, 20.0]);
    }
}

#[test]
fn but_it_is_to_a_neighbour_that_has_been_brought_back_however_the_news_of_that_came() {
    for way in ["feed", "patch", "snapshot"] {
        let (_, mut ben) = apart();
        let (mut cat, losses) = lose_tag(&mut ben, &["V"]);
        let mut server = ben.host.layout.clone();
        assert_eq!(cat.run("undo"), Json::Null);
        assert!(cat.set("V", "label", "Back"));
        cat.host.edits.iter().for_each(|edit| _ = server.apply(edit));
        match way {
            "feed" => hear(&mut ben, &cat),
            "patch" => ben.host.layout.merge(&server.patch(ben.host.layout.base())).unwrap(),
            _ => ben.host.layout = Layout::load(&server.live_snapshot()).unwrap(),
        }
        ben.host.layout.solve();
        ben.editor.layout_reloaded(&ben.host.layout);
        assert_eq!((ben.bring_back(&losses), ben.equations().len()), (vec![], 7), "{way}");
    }
}

#[test]
fn a_restored_shape_is_tied_to_a_neighbour_that_has_come_back_under_a_new_id() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &["B.y = A.y"]);
    let (mut ben, mut cat) = (ana.colleague(), third(&ana));
    ana.host.now_us = 5_000;
    assert!(ana.set("A", "label", "Tank") && ben.set("B", "label", "Inlet"));
    [["B"], ["A"]].iter().for_each(|shapes| delete(&mut cat, shapes));
    cat.edit(json!({"op": "create", "shape": "A", "kind": "text"}));
    [&mut ana, &mut ben].into_iter().for_each(|desk| hear(desk, &cat));
    let [hers, his] = [&mut ana, &mut ben].map(Desk::losses);
    assert!(ana.bring_back(&hers).is_empty());
    hear(&mut ben, &ana);
    assert_eq!((ben.bring_back(&his), ben.equations()), (vec![], vec!["B.y = A_2.y".into()]));
}
