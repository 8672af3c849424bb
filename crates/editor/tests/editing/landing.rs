//! A drag's steps write only sources, and its drop writes the whole selection.

use loft_layout::{Edit, Op};
use serde_json::json;

use crate::desk::Desk;

const XS: [&str; 4] = ["A.x", "B.x", "C.x", "D.x"];
const START: [f64; 4] = [0.0, 200.0, 400.0, 600.0];
const MOVED: [f64; 4] = [50.0, 250.0, 450.0, 650.0];

/// Somebody who has dragged a whole row half way, and a colleague who has seen that.
fn half_way() -> (Desk, Desk) {
    let equations = ["B.x = A.x + 200", "C.x = B.x + 200", "D.x = C.x + 200"];
    let mut ann = Desk::boxes(&[(0, 0), (200, 0), (400, 0), (600, 0)], &equations);
    let mut ben = ann.colleague();
    ann.select(&["A", "B", "C", "D"]);
    ann.call("beginDrag", json!({"handle": null}));
    drag_through(&mut ann, &[10, 25]);
    ann.exchange(&mut ben);
    (ann, ben)
}

fn drag_through(desk: &mut Desk, distances: &[i64]) {
    distances.iter().for_each(|dx| drop(desk.call("dragTo", json!({"delta": [dx, 0], "snap": false}))));
}

#[test]
fn only_the_drop_writes_every_shape_and_all_is_one_gesture() {
    let (mut ann, _) = half_way();
    drag_through(&mut ann, &[40, 50]);
    ann.run("drop");
    let writes = |edit: &Edit| edit.ops.iter().filter(|op| matches!(op, Op::Write { .. })).count();
    assert_eq!(Vec::from_iter(ann.host.edits.iter().map(writes)), [1, 1, 4]);
    assert!(ann.host.edits.iter().all(|edit| edit.gesture().is_some_and(|it| it.number == 1)));
    ann.run("undo");
    assert_eq!(ann.mm(XS), START);
    ann.run("redo");
    assert_eq!(ann.mm(XS), MOVED);
}

#[test]
fn a_removal_at_the_same_time_leaves_nothing_behind_and_undo_takes_all_back() {
    for is_heard_before_the_drop in [false, true] {
        let (mut ann, mut ben) = half_way();
        ben.edit(json!({"op": "remove", "constraint": "c2"}));
        if is_heard_before_the_drop {
            ann.exchange(&mut ben);
        }
        drag_through(&mut ann, &[40, 50]);
        ann.run("drop");
        ann.exchange(&mut ben);
        assert_eq!(ben.mm(XS), MOVED);
        ann.run("undo");
        ann.exchange(&mut ben);
        assert_eq!((ben.mm(XS), ann.told(), ben.told()), (START, vec![], vec![]));
    }
}

#[test]
fn the_rest_arrives_though_the_shape_that_led_it_is_deleted() {
    let (mut ann, mut ben) = half_way();
    ben.edit(json!({"op": "delete", "shape": "A"}));
    ann.exchange(&mut ben);
    drag_through(&mut ann, &[40, 50]);
    ann.run("drop");
    assert_eq!(ann.mm(["B.x", "D.x"]), [250.0, 650.0]);
}

#[test]
fn a_drop_leaves_what_a_colleague_has_since_put_elsewhere() {
    for (is_cut, wanted) in [(true, [25.0, 225.0, 800.0, 1000.0]), (false, [400.0, 600.0, 800.0, 1000.0])] {
        let (mut ann, mut ben) = half_way();
        if is_cut {
            ben.edit(json!({"op": "remove", "constraint": "c2"}));
        }
        ben.edit(json!({"op": "set", "values": {"D.x": 1000}}));
        ann.exchange(&mut ben);
        ann.run("drop");
        ann.exchange(&mut ben);
        assert_eq!((ben.mm(XS), ben.told()), (wanted, vec![]));
    }
}

#[test]
fn what_is_cut_loose_goes_on_following_and_escape_takes_it_back() {
    let removals = ["c1", "c2", "c3"].map(|it| json!({"op": "remove", "constraint": it}));
    let deletions = ["A", "B", "C", "D"].map(|it| json!({"op": "delete", "shape": it}));
    for cut in removals.iter().chain(&deletions) {
        let is_at = |desk: &mut Desk, places: [f64; 4]| {
            for (name, place) in XS.into_iter().zip(places).filter(|it| cut["shape"] != it.0[..1]) {
                assert_eq!(desk.mm([name]), [place], "{name} after {cut}");
            }
        };
        for goes_on in [false, true] {
            let (mut ann, mut ben) = half_way();
            ben.edit(cut.clone());
            ann.exchange(&mut ben);
            if goes_on {
                drag_through(&mut ann, &[40, 50]);
                is_at(&mut ann, MOVED);
            }
            ann.run("cancelDrag");
            ann.exchange(&mut ben);
            is_at(&mut ben, START);
            assert_eq!((ann.told(), ben.told()), (vec![], vec![]));
        }
    }
}

#[test]
fn escape_leaves_what_a_colleague_has_cut_loose_and_put_elsewhere() {
    let (mut ann, mut ben) = half_way();
    ben.edit(json!({"op": "remove", "constraint": "c2"}));
    ben.edit(json!({"op": "set", "values": {"D.x": 1000}}));
    ann.exchange(&mut ben);
    drag_through(&mut ann, &[40, 50]);
    ann.run("cancelDrag");
    ann.exchange(&mut ben);
    assert_eq!((ben.mm(XS), ben.told()), ([0.0, 200.0, 800.0, 1000.0], vec![]));
}

#[test]
fn a_nudge_is_whole_too() {
    let (mut ann, mut ben) = half_way();
    ann.run("cancelDrag");
    ann.exchange(&mut ben);
    ben.edit(json!({"op": "remove", "constraint": "c2"}));
    ann.select(&["A", "B", "C", "D"]);
    ann.call("nudge", json!({"delta": [50, 0], "repeat": false}));
    ann.exchange(&mut ben);
    assert_eq!(ben.mm(XS), MOVED);
}
