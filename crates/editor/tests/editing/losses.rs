//! Both people hear of work that one of them wiped unseen, and either can take it back.

use loft_editor::Host;
use loft_layout::{Edit, Op};
use serde_json::json;

use crate::desk::{Desk, RUN};

fn pair(equations: &[&str]) -> (Desk, Desk) {
    let ana = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations);
    let mut ben = ana.colleague();
    ben.host.now_us = 1_000;
    (ana, ben)
}

fn take_back(desk: &mut Desk, loss: &loft_layout::Loss) {
    assert_eq!(desk.take_back(loss), json!([]));
}

#[test]
fn both_hear_of_concurrent_drags_of_one_group_and_neither_of_drags_in_turn() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ana.drag(&["A"], [10.0, 0.0]);
    ben.drag(&["B"], [70.0, 0.0]);
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [["Overridden A.x"], ["Overwrote A.x"]]);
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
    assert_eq!(ben.told(), ["Overwrote A.x"]);
    let [loss] = &ana.losses()[..] else { panic!("one loss") };
    take_back(&mut ana, loss);
    ana.exchange(&mut ben);
    assert_eq!((ben.mm(["A.x"]), ben.told()), ([105.0], Vec::new()));
}

#[test]
fn a_definition_or_a_lock_overrides_once_it_is_accepted() {
    for eq in ["A.x = B.x + 7", "A.x := 7"] {
        let (mut ana, mut ben) = pair(&[]);
        assert!(ana.set("A", "x", "40") && ben.define(eq));
        ana.exchange(&mut ben);
        assert_eq!(ana.told(), [""; 0]);
        ana.judge();
        assert_eq!([ana.told(), ben.told()], [["Overridden A.x"], ["Overwrote A.x"]], "{eq}");

        let (mut ana, mut ben) = pair(&[]);
        ana.set("A", "x", "40");
        ana.exchange(&mut ben);
        ben.define(eq);
        ana.exchange(&mut ben);
        ana.judge();
        assert_eq!([ana.told(), ben.told()], [[""; 0]; 2], "{eq}");
    }
}

#[test]
fn either_can_bring_back_a_shape_that_was_deleted_with_unseen_work() {
    for by_loser in [true, false] {
        let mut ana = Desk::new(&RUN);
        let mut ben = ana.colleague();
        assert!(ana.set("T", "label", "Day tank") && ana.define("L.h = T.h - 180"));
        ana.host.edit(&loft_layout::Request::Check { check: "k".into(), rule: "T.w >= 100".into() }).unwrap();
        ben.select(&["T"]);
        ben.run("delete");
        ana.exchange(&mut ben);
        let desk = if by_loser { &mut ana } else { &mut ben };
        let losses = desk.losses();
        let lost: Vec<_> = losses.iter().flat_map(|loss| &loss.constraints).collect();
        assert_eq!(lost, ["L.h = T.h - 180", "T.w >= 100"]);
        losses.iter().for_each(|loss| take_back(desk, loss));
        assert_eq!((desk.text("T.label"), desk.text("T.system")), ("Day tank".into(), "fuel".into()));
        assert_eq!((desk.equations().len(), desk.host.layout.check_count()), (8, 1));
        assert_eq!(desk.mm(["T.x", "P.x1"]), [0.0, 200.0]);
    }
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
    assert_eq!([ana.told(), ana.told()], [vec!["Overridden A.label (deleted)"], vec![]]);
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
    assert_eq!(ana.told(), ["Overridden A.label", "Overridden B.label", "Overridden C.label (deleted)"]);
    assert_eq!(ben.told(), ["Overwrote A.label", "Overwrote B.label", "Overwrote C.label (deleted)"]);
    assert_eq!(ana.run("undo"), "Did not undo that: a colleague has deleted C since.");
}

#[test]
fn both_hear_when_the_edits_meet_in_patches() {
    let (mut ana, mut ben) = pair(&[]);
    let base = ana.host.layout.base();
    assert!(ana.set("A", "x", "1") && ben.set("A", "x", "2"));
    let patches = [ben.host.layout.patch(base.clone()), ana.host.layout.patch(base)];
    for (desk, patch) in [&mut ana, &mut ben].into_iter().zip(patches) {
        desk.host.watch.merge(&mut desk.host.layout, &patch).unwrap();
        desk.host.layout.solve();
    }
    assert_eq!([ana.told(), ben.told()], [["Overridden A.x"], ["Overwrote A.x"]]);
}

#[test]
fn the_winner_hears_of_work_that_had_lost_before_a_patch_or_snapshot_was_made() {
    for is_patch in [true, false] {
        let (mut ana, mut ben) = pair(&[]);
        let base = ben.host.layout.base();
        assert!(ana.set("A", "x", "1") && ana.set("B", "label", "Ana’s") && ben.set("A", "x", "2"));
        ben.select(&["B"]);
        ben.run("delete");
        ben.host.edits.iter().for_each(|edit| assert!(ana.host.layout.apply(edit)));
        if is_patch {
            ben.host.watch.merge(&mut ben.host.layout, &ana.host.layout.patch(base)).unwrap();
            ben.host.layout.solve();
        } else {
            ben.host.watch.lose_track(&mut ben.host.layout);
            ben.host.layout = loft_layout::Layout::load(&ana.host.layout.live_snapshot()).unwrap();
        }
        assert_eq!(ben.told(), ["Overwrote A.x", "Overwrote B.label (deleted)"]);
    }
}

#[test]
fn only_the_step_that_takes_over_from_a_colleague_is_a_few_bytes_longer() {
    let (mut ana, mut ben) = pair(&[]);
    let extra_bytes = |edit: &Edit| {
        let ops = edit.ops.iter().filter(|op| !matches!(op, Op::Saw { .. })).cloned().collect();
        edit.encode().len() - Edit { ops, ..*edit }.encode().len()
    };
    ana.drag(&["A"], [10.0, 10.0]);
    assert_eq!(ana.host.edits.iter().map(extra_bytes).sum::<usize>(), 0);
    ana.exchange(&mut ben);
    ben.host.now_us = 3_600_000_000;
    ben.drag(&["A"], [10.0, 10.0]);
    assert_eq!(ben.host.edits.iter().map(extra_bytes).collect::<Vec<_>>(), [14, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn both_hear_of_a_write_that_an_earlier_lock_holds_back() {
    for moved in ["A", "B"] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        assert!(ana.define("A.x := 0") && ben.set(moved, "x", "40") && ben.set("C", "x", "40"));
        ana.exchange(&mut ben);
        ben.judge();
        assert_eq!(
            [ana.told(), ben.told()],
            [[format!("Overwrote {moved}.x")], [format!("Overridden {moved}.x")]]
        );
    }
}

#[test]
fn both_hear_when_a_tie_joins_a_value_to_what_its_author_had_moved_unseen() {
    type Act = fn(&mut Desk) -> bool;
    let moves: [Act; 2] = [|ana| ana.set("B", "x", "999"), |ana| ana.define("B.x := 999")];
    for (act, is_seen) in moves.into_iter().flat_map(|act| [(act, true), (act, false)]) {
        let (mut ana, mut ben) = pair(&[]);
        ana.set("A", "x", "40");
        if is_seen {
            ana.exchange(&mut ben);
        }
        assert!(act(&mut ana) && ben.define(&format!("A.x = B.x - {}", 300.0 - ben.mm(["A.x"])[0])));
        ana.exchange(&mut ben);
        [&mut ana, &mut ben].into_iter().for_each(Desk::judge);
        assert_eq!([ana.told(), ben.told()], [["Overridden A.x"], ["Overwrote A.x"]], "{is_seen}");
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
    assert_eq!([ana.told(), ben.told()], [["Overridden A.label"], ["Overwrote A.label"]]);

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
fn a_later_copy_goes_on_watching_saved_work() {
    let (mut ana, mut ben) = pair(&[]);
    let mut away = Desk { host: loft_editor::Solo::new(3), ..ana.colleague() };
    away.host.layout = ana.host.layout.clone();
    away.host.now_us = 2_000;
    for name in ["A.label", "A.part", "B.label", "B.part", "C.label", "C.part"] {
        ana.set(&name[..1], &name[2..], "Ana’s");
    }
    let keepsake = ana.host.watch.keepsake(&ana.host.layout, 5_000, &[]);
    ana.exchange(&mut ben);
    assert!(away.set("A", "label", "Unseen") && away.set("B", "label", "Unseen"));
    ben.host.now_us = 9_000;
    assert!(ben.set("A", "part", "In turn") && ben.set("B", "part", "In turn"));
    assert!(ana.set("C", "label", "From the tab that stayed open"));

    let mut later = Desk { host: loft_editor::Solo::new(4), ..ana.colleague() };
    later.host.layout = ben.host.layout.clone();
    let [before, after] = [0, 1].map(|at| [&away.host.edits[at]]);
    before.into_iter().for_each(|edit| _ = later.host.layout.apply(edit));
    later.host.layout.solve();
    later.host.watch.inherit(&later.host.layout, &keepsake).unwrap();
    assert_eq!(
        later.losses().iter().map(|it| (it.attributes(), it.sure)).collect::<Vec<_>>(),
        [(vec![("A.label".into(), loft_layout::Value::Text("Ana’s".into()))], true)]
    );
    assert!(later.set("C", "part", "Again"));
    for edit in after.into_iter().chain(&ana.host.edits) {
        assert!(later.host.watch.apply(&mut later.host.layout, edit));
    }
    later.host.layout.solve();
    assert_eq!(later.told(), ["Overridden B.label"]);
}

#[test]
fn a_stored_edit_that_names_a_whole_edit_has_seen_all_of_it() {
    let (mut ana, mut ben) = pair(&[]);
    ana.drag(&["A"], [10.0, 10.0]);
    let (writer, time) = ana.host.edits.last().map(|edit| (edit.writer, edit.time)).unwrap();
    ana.exchange(&mut ben);
    ben.select(&["A"]);
    ben.call("nudge", json!({"delta": [5, 5], "repeat": false}));
    let mut edit = ben.host.edits.remove(0);
    edit.ops.retain(|op| !matches!(op, Op::Saw { .. }));
    edit.ops.push(Op::Saw { age_us: edit.time - time, tag: (writer.get() as u8) << 1 });
    assert!(ana.host.watch.apply(&mut ana.host.layout, &edit));
    ana.host.layout.solve();
    assert_eq!(ana.told(), [""; 0]);
}
