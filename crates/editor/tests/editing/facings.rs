//! A fitting keeps its length, whatever is done to it or to its pipe.

use serde_json::json;

use crate::desk::Desk;

const NOTHING: [&str; 0] = [];

/// A level pipe `P` and an upright one `Q`, each 1,000 long with its ends declared open, and some more lines.
pub fn two_pipes(more: &[&str]) -> Desk {
    let pipes = [
        r#"{"shape":"P","kind":"pipe","x2":1000,"bore":50,"start_open":"feed","end_open":"feed"}"#,
        r#"{"shape":"Q","kind":"pipe","x1":3000,"x2":3000,"y2":1000,"bore":50,"start_open":"feed","end_open":"feed"}"#,
    ];
    Desk::new(&[&pipes, more].concat())
}

/// A valve that is 60 long and 180 high, as 0.5.0 put it on `P`.
pub const OLD_VALVE: [&str; 5] = [
    r#"{"shape":"V","kind":"valve","x":270,"y":-90,"w":60,"h":180,"dx":-200,"sits_on":"P"}"#,
    r#"{"constraint":"c1","eq":"V.cx := max(min(P.x1, P.x2) + V.w / 2, min(max(P.x1, P.x2) - V.w / 2, (P.x1 + P.x2) / 2 + V.dx))"}"#,
    r#"{"constraint":"c2","eq":"V.cy = P.y1","adjust":["V.y"]}"#,
    r#"{"check":"k1","rule":"abs(V.cx - (P.x1 + P.x2) / 2) + V.w / 2 <= abs(P.x2 - P.x1) / 2"}"#,
    r#"{"check":"k2","rule":"P.y2 = P.y1"}"#,
];

impl Desk {
    /// How much its fittings take off a pipe that is 1,000 long.
    fn taken_off(&self, pipe: &str) -> f64 {
        1000.0 - self.cuts(pipe).iter().sum::<f64>()
    }

    /// Draws a fitting that is 60 long and 180 high on `P`.
    fn put_stubby(&mut self, kind: &str) -> String {
        assert_eq!(self.call("place", json!({"kind": kind, "from": [270, -90], "to": [330, 90]})), true);
        self.selected().remove(0)
    }
}

/// A tee of the same sizes, as 0.5.0 put it on the junction of `P` and a branch.
const OLD_TEE: [&str; 9] = [
    r#"{"shape":"C","kind":"tank","x":100,"y":800,"w":400,"h":400}"#,
    r#"{"shape":"R","kind":"pipe","x1":300,"y1":800,"x2":300,"bore":50,"start_on":"C","end_on":"P"}"#,
    r#"{"shape":"T","kind":"tee","x":270,"y":-90,"w":60,"h":180,"sits_on":"P"}"#,
    r#"{"constraint":"c1","eq":"R.y2 = P.y1"}"#,
    r#"{"constraint":"c2","eq":"R.x2 = R.x1"}"#,
    r#"{"constraint":"c3","eq":"T.cx = R.x1"}"#,
    r#"{"constraint":"c4","eq":"T.cy = P.y1","adjust":["T.y"]}"#,
    r#"{"constraint":"c5","eq":"R.x1 = C.cx"}"#,
    r#"{"constraint":"c6","eq":"R.y1 = C.y"}"#,
];

/// Each kind of fitting on `P`, and those from an earlier release.
fn stubby_fittings() -> impl Iterator<Item = (Desk, String)> {
    let drawn = ["valve", "flange", "tee", "three-way"].into_iter().map(|kind| {
        let mut desk = two_pipes(&[]);
        let fitting = desk.put_stubby(kind.replace("three-way", "valve").as_str());
        assert!(kind != "three-way" || desk.set(&fitting, "valve_type", kind));
        (desk, fitting)
    });
    let mut three_way = two_pipes(&OLD_VALVE);
    three_way.edit(json!({"op": "set", "values": {"V.valve_type": "three-way"}}));
    drawn.chain([(two_pipes(&OLD_VALVE), "V".into()), (three_way, "V".into())])
}

#[test]
fn an_old_tee_at_a_junction_keeps_its_length() {
    let mut desk = two_pipes(&OLD_TEE);
    desk.select(&["T"]);
    let text = desk.run("copy");
    desk.call("paste", json!({"text": text, "at": [3000, 500]}));
    assert_eq!((desk.taken_off("Q"), desk.wrongs()), (60.0, vec![]));
    desk.select(&["T"]);
    assert!(!desk.turn("clockwise"));
    assert_eq!((desk.taken_off("P"), desk.wrongs()), (60.0, vec![]));
}

#[test]
fn a_copy_is_as_long_as_its_original_on_any_pipe() {
    for (at, pipe, taken) in [([700, 0], "P", 120.0), ([3000, 500], "Q", 60.0)] {
        for (mut desk, fitting) in stubby_fittings() {
            desk.select(&[&fitting]);
            let text = desk.run("copy");
            desk.call("paste", json!({"text": text, "at": at}));
            assert_eq!((desk.taken_off(pipe), desk.wrongs()), (taken, vec![]), "{fitting} on {pipe}");
        }
    }
}

#[test]
fn a_fitting_that_has_lost_its_pipe_is_as_long_on_the_next() {
    for (mut desk, fitting) in stubby_fittings() {
        desk.select(&["P"]);
        desk.run("delete");
        desk.drag(&[&fitting], [2700.0, 500.0]);
        assert_eq!((desk.taken_off("Q"), desk.wrongs()), (60.0, vec![]), "{fitting}");
    }
}

#[test]
fn a_seated_fitting_is_not_turned_alone_unless_that_puts_it_in_line() {
    for (mut desk, fitting) in stubby_fittings() {
        desk.select(&[&fitting]);
        assert!(!desk.turn("clockwise"));
        assert!(desk.problem()["message"].to_string().contains(&format!("{fitting} would lie across P")));
        assert!(desk.turn("mirror-across"));
        assert_eq!((desk.taken_off("P"), desk.text(&format!("{fitting}.facing"))), (60.0, "left".into()));
        assert!(desk.set(&fitting, "facing", "down"));
        assert_eq!(desk.wrongs(), [format!("{fitting} lies across P")]);
        assert!(desk.turn("clockwise"));
        assert_eq!((desk.taken_off("P"), desk.wrongs()), (180.0, vec![]), "{fitting}");
    }
}

#[test]
fn a_new_length_is_never_taken_for_a_width_in_a_colleagues_turn() {
    for is_turn_later in [false, true] {
        for (mut ana, fitting) in stubby_fittings() {
            let mut ben = ana.colleague();
            ana.host.edits.clear();
            [&mut ana, &mut ben][usize::from(is_turn_later)].host.now_us += 1_000_000;
            assert!(ana.set(&fitting, "w", "100"));
            ben.select(&["P"]);
            assert!(ben.turn("clockwise"));
            ana.exchange(&mut ben);
            match is_turn_later {
                true => assert!(ana.told().contains(&format!("{fitting}.w")) && ana.taken_off("P") == 60.0),
                false => assert_eq!(ana.wrongs(), [format!("{fitting} lies across P")]),
            }
        }
    }
}

#[test]
fn a_fitting_turns_to_its_first_pipe_and_is_listed_if_it_is_made_to_face_away() {
    for (kind, start, size) in [("valve", [5000, 90], [180.0, 270.0]), ("flange", [5000, 0], [180.0, 50.0])] {
        let mut desk = two_pipes(&[]);
        let fitting = desk.put(kind, [5000, 0]);
        let pipe = desk.pipe(&[start, [5000, 900]]).remove(0);
        assert_eq!(desk.of(&fitting, ["w", "h"]), size);
        assert_eq!(desk.cuts(&pipe), [900.0 - size[1] / 2.0]);
        desk.leave_open();
        assert_eq!(desk.wrongs(), NOTHING);
        assert!(desk.set(&fitting, "facing", "left"));
        assert_eq!(desk.wrongs(), [format!("{fitting} lies across {pipe}")]);
    }
}

#[test]
fn a_length_that_an_undo_brings_back_is_never_taken_for_a_width() {
    let mut ana = two_pipes(&[]);
    let valve = ana.put_stubby("valve");
    assert!(ana.set(&valve, "w", "100"));
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    ben.select(&["P"]);
    assert!(ben.turn("clockwise"));
    ana.host.now_us += 1_000_000;
    ana.run("undo");
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), [format!("{valve} lies across P")]);
    ana.select(&[&valve]);
    assert!(ana.turn("clockwise"));
    assert_eq!(ana.taken_off("P"), 60.0);
}

#[test]
fn an_undo_leaves_the_facing_that_an_old_fitting_was_given() {
    let mut ana = two_pipes(&OLD_VALVE);
    let mut ben = ana.colleague();
    ana.pipe(&[[300, 90], [300, 500]]);
    ana.exchange(&mut ben);
    ben.select(&["P"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    ana.run("undo");
    ana.drag(&["V"], [2700.0, 500.0]);
    assert_eq!(ana.taken_off("Q"), 60.0);
}
