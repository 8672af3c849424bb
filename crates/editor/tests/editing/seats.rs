//! A seat is one distance along a pipe, which no turn, mirror or slope rewrites.

use loft_drawing::pose::Pose;
use serde_json::json;

use crate::desk::Desk;
use crate::facings::{OLD_VALVE, two_pipes};

const NOTHING: [&str; 0] = [];
/// Each gives `P` a fall of 60 in its run of 1,000.
const SLOPES: [&str; 4] = [
    "P.y2 = P.y1 + (P.x2 - P.x1) * 0.06",
    "P.y2 := P.y1 + (P.x2 - P.x1) * 0.06",
    "P.y2 = P.y1 + 60",
    "P.y1 := P.y2 - 60",
];

/// A valve that is 60 long and has its middle 300 along `P`, and a colleague.
fn seated(has_roots: bool) -> (Desk, String, Desk) {
    let mut ana = two_pipes(&[]);
    ana.host.has_roots = has_roots;
    ana.call("place", json!({"kind": "valve", "from": [270, -20], "to": [330, 20]}));
    ana.judge();
    ana.host.edits.clear();
    let (valve, mut ben) = (ana.selected().remove(0), ana.colleague());
    ben.host.has_roots = has_roots;
    (ana, valve, ben)
}

impl Desk {
    /// How far a shape's middle is to one side of `P`.
    fn off_centre(&self, shape: &str) -> f64 {
        let ([x1, y1, x2, y2], [x, y]) =
            (self.of("P", ["x1", "y1", "x2", "y2"]), self.of(shape, ["cx", "cy"]));
        ((x - x1) * (y2 - y1) - (y - y1) * (x2 - x1)).abs() / (x2 - x1).hypot(y2 - y1)
    }

    fn turn_pipe(&mut self, turn: &str) {
        self.select(&["P"]);
        assert!(self.turn(turn), "{}", self.problem());
    }

    fn seat_ids(&self, fitting: &str) -> Vec<loft_layout::Id> {
        self.host.layout.shape(fitting).unwrap().constraints().map(|it| it.id()).collect()
    }
}

#[test]
fn no_turn_mirror_or_slope_rewrites_a_seat() {
    let (mut desk, valve, _) = seated(true);
    let ties = desk.seat_ids(&valve);
    assert!(desk.define(SLOPES[0]));
    let cuts = desk.cuts("P");
    for turn in ["clockwise", "mirror-down", "mirror-across", "anticlockwise"] {
        desk.turn_pipe(turn);
        assert_eq!((desk.seat_ids(&valve), desk.of(&valve, ["sits_at"])), (ties.clone(), [300.0]));
        assert_eq!((desk.cuts("P"), desk.wrongs()), (cuts.clone(), vec![]), "{turn}");
    }
}

#[test]
fn a_fitting_stays_by_the_nearer_end_of_its_pipe() {
    for has_roots in [false, true] {
        let (mut desk, valve, _) = seated(has_roots);
        assert!(desk.set("P", "x2", "2000"));
        assert_eq!(desk.cuts("P"), [270.0, 1670.0]);
        desk.drag(&[&valve], [1600.0, 0.0]);
        assert!(desk.set("P", "x2", "1500") && desk.set("P", "x1", "-500"));
        assert_eq!((desk.cuts("P"), desk.of(&valve, ["sits_at"])), (vec![1870.0, 70.0], [-100.0]));
        desk.select(&[&valve]);
        desk.drag_handle(json!(["high", "middle"]), [40.0, 0.0], false);
        assert_eq!((desk.cuts("P"), desk.wrongs()), (vec![1870.0, 30.0], vec![]));
        assert_eq!(desk.equations().iter().any(|it| it.contains("hypot")), has_roots);
    }
}

#[test]
fn a_drag_and_a_colleagues_unseen_turn_both_stand() {
    for (has_roots, is_turn_later) in [(true, false), (true, true), (false, false)] {
        for turn in ["clockwise", "mirror-across"] {
            let (mut ana, valve, mut ben) = seated(has_roots);
            [&mut ana, &mut ben][usize::from(is_turn_later)].host.now_us += 1_000_000;
            ana.drag(&[&valve], [400.0, 0.0]);
            ben.turn_pipe(turn);
            ana.exchange(&mut ben);
            ana.judge_for(&mut ben);
            assert_eq!((ana.cuts("P"), ana.wrongs()), (vec![670.0, 270.0], vec![]), "{turn}");
            assert_eq!([ana.told(), ben.told()], [NOTHING; 2]);
        }
    }
}

#[test]
fn every_form_of_slope_takes_fittings_and_branches_along() {
    for (slope, old) in SLOPES.into_iter().flat_map(|it| [(it, &[][..]), (it, &OLD_VALVE)]) {
        let mut desk = two_pipes(old);
        let valve = if old.is_empty() { desk.put("flange", [300, 0]) } else { "V".into() };
        desk.pipe(&[[700, 0], [700, 500]]);
        let (tee, first) = (desk.put("tee", [700, 0]), desk.cuts("P")[0]);
        desk.leave_open();
        assert!(desk.define(slope), "{slope}: {}", desk.problem());
        assert!(desk.off_centre(&valve) < 0.001 && desk.off_centre(&tee) < 0.001, "{slope}");
        assert!((desk.cuts("P")[0] - first).abs() < 0.0015);
        assert_eq!(desk.wrongs(), NOTHING, "{slope}");
    }
}

#[test]
fn a_deleted_fitting_comes_back_to_its_seat_whatever_a_colleague_has_done_to_the_pipe() {
    let changes: [fn(&mut Desk); 3] = [
        |desk| desk.turn_pipe("mirror-across"),
        |desk| assert!(desk.define(SLOPES[0])),
        |desk| desk.drag(&["P"], [300.0, 200.0]),
    ];
    for change in changes {
        let (mut ana, valve, mut ben) = seated(true);
        ana.run("delete");
        ana.exchange(&mut ben);
        change(&mut ben);
        ana.exchange(&mut ben);
        assert_eq!(ana.run("undo"), json!(null));
        assert!((ana.cuts("P")[0] - 270.0).abs() < 0.0015 && ana.off_centre(&valve) < 0.001);
        assert_eq!(ana.wrongs(), NOTHING);
    }
}

#[test]
fn one_from_an_earlier_release_comes_back_to_its_seat_or_is_listed() {
    let changes: [fn(&mut Desk); 4] = [
        |desk| desk.turn_pipe("mirror-across"),
        |desk| desk.edit(json!({"op": "set", "values": {"P.x1": 1000, "P.x2": 0}})),
        |desk| desk.turn_pipe("clockwise"),
        |desk| assert!(desk.define(SLOPES[0])),
    ];
    for change in changes {
        let mut ana = two_pipes(&OLD_VALVE);
        let mut ben = ana.colleague();
        ana.select(&["V"]);
        ana.run("delete");
        ana.exchange(&mut ben);
        change(&mut ben);
        ana.exchange(&mut ben);
        ana.run("undo");
        match ana.of("P", ["x1"]) == ana.of("P", ["x2"]) {
            true => assert_eq!(ana.wrongs(), ["V lies across P"]),
            false => assert!((ana.cuts("P")[0] - 270.0).abs() < 0.0015 && ana.off_centre("V") < 0.001),
        }
    }
}

#[test]
fn an_old_seat_is_renewed_when_it_is_touched_and_that_is_undone_with_the_gesture() {
    type Gesture = fn(&mut Desk);
    let gestures: [(Gesture, f64); 5] = [
        (|desk| desk.drag(&["V"], [100.0, 0.0]), 370.0),
        (|desk| assert!(desk.set("V", "x", "100")), 100.0),
        (|desk| desk.turn_pipe("clockwise"), 270.0),
        (|desk| desk.turn_pipe("mirror-across"), 270.0),
        (|desk| assert!(desk.define(SLOPES[2])), 270.0),
    ];
    for (gesture, first) in gestures {
        let mut desk = two_pipes(&OLD_VALVE);
        desk.edit(json!({"op": "set", "values": {"V.facing": "right"}}));
        let before = desk.exported();
        gesture(&mut desk);
        let valve = desk.host.layout.shape("V").unwrap();
        assert!(valve.constraints().all(|it| it.eq().contains("hypot")) && valve.checks().next().is_none());
        assert!(valve.value("dx").is_none());
        assert!((desk.cuts("P")[0] - first).abs() < 0.0015, "{:?}", desk.cuts("P"));
        assert_eq!(desk.wrongs(), NOTHING);
        assert_eq!(desk.run("undo"), json!(null));
        desk.assert_exports(&before, "undone");
    }
}

#[test]
fn a_seat_from_before_level_8_is_measured_along_the_slope_once_it_is_touched() {
    let (mut desk, valve, _) = seated(false);
    assert!(desk.set("P", "y2", "750"));
    assert_eq!((desk.of(&valve, ["cx", "cy", "sits_at"]), desk.wrongs()), ([300.0, 225.0, 300.0], vec![]));
    desk.host.has_roots = true;
    desk.drag(&[&valve], [20.0, 0.0]);
    assert_eq!(desk.of(&valve, ["cx", "cy", "sits_at"]), [320.0, 240.0, 400.0]);
}

#[test]
fn two_people_who_each_renew_one_seat_agree_or_are_shown_a_problem() {
    for is_turn_later in [false, true] {
        let mut ana = two_pipes(&OLD_VALVE);
        let mut ben = ana.colleague();
        [&mut ana, &mut ben][usize::from(is_turn_later)].host.now_us += 1_000_000;
        ana.drag(&["V"], [400.0, 0.0]);
        ben.turn_pipe("clockwise");
        ana.exchange(&mut ben);
        ana.judge_for(&mut ben);
        match is_turn_later {
            true => assert!(ana.cuts("P") == [270.0, 670.0] && ana.told().contains(&"V.sits_at".into())),
            false => assert_eq!(ana.wrongs(), ["V lies across P"]),
        }
    }
}

#[test]
fn a_drag_that_an_earlier_release_made_unseen_is_listed_once_its_seat_has_been_renewed() {
    let mut ana = two_pipes(&OLD_VALVE);
    let mut ben = ana.colleague();
    ben.turn_pipe("mirror-across");
    ana.host.now_us += 1_000_000;
    ana.edit(json!({"op": "set", "values": {"V.dx": 100}}));
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), ["V has been given a dx, which no longer places it: move it, and empty that"]);
    assert!(ana.set("V", "dx", ""));
    assert_eq!(ana.wrongs(), NOTHING);
}

#[test]
fn a_check_valve_that_has_missed_a_colleagues_mirror_is_listed_until_it_is_mirrored_or_accepted() {
    for (case, mends) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        let (mut ana, mut valve, mut ben) = seated(true);
        assert!(ana.set(&valve, "valve_type", "check"));
        (case < 2).then(|| ana.run("delete"));
        ana.exchange(&mut ben);
        ben.turn_pipe("mirror-across");
        ana.host.now_us += 1_000_000;
        match case {
            0 => (ana.exchange(&mut ben), _ = ana.run("undo")).1,
            1 => {
                valve = ana.put("valve", [500, 0]);
                assert!(ana.set(&valve, "valve_type", "check"));
            }
            _ => assert!(ana.set(&valve, "h", "50")),
        }
        ana.exchange(&mut ben);
        let wrong = format!("P was turned round without {valve}, which may face against the flow");
        assert_eq!(
            (ana.text(&format!("{valve}.facing")), ana.wrongs()),
            ("right".into(), vec![wrong.clone()])
        );
        for turn in ["clockwise", "clockwise", "mirror-across"] {
            ana.turn_pipe(turn);
            assert_eq!(ana.wrongs(), [&*wrong]);
        }
        ana.select(&[&valve]);
        assert!(if mends {
            ana.turn("mirror-across")
        } else {
            ana.call("acceptOrder", json!({"pipe": valve})) == true
        });
        assert_eq!(ana.wrongs(), NOTHING);
        let added = ana.put("valve", [150, 0]);
        assert!(ana.set(&added, "valve_type", "check"));
        assert!(ana.wrongs().iter().all(|it| !it.contains("turned round")));
    }
}

#[test]
fn an_old_fitting_comes_back_as_the_mirrors_of_its_pipe_would_have_left_it() {
    for (mirrors, first) in [(0, 270.0), (1, 670.0), (2, 270.0)] {
        let [mut desk, mut kept] = [(); 2].map(|()| two_pipes(&OLD_VALVE));
        let check = json!({"op": "set", "values": {"V.valve_type": "check"}});
        [&mut desk, &mut kept].into_iter().for_each(|it| it.edit(check.clone()));
        let pieces = desk.host.layout.shape("V").unwrap().pieces();
        desk.edit(json!({"op": "delete", "shape": "V"}));
        for _ in 0..mirrors {
            [&mut desk, &mut kept].into_iter().for_each(|it| it.turn_pipe("mirror-across"));
        }
        assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
        assert_eq!(
            (desk.cuts("P"), desk.of("V", ["x"]), desk.wrongs()),
            (vec![270.0, 670.0], [first], vec![])
        );
        let [pose, wanted] = [&desk, &kept].map(|it| Pose::of_shape(it.host.layout.shape("V").unwrap()));
        assert_eq!(pose, wanted);
    }
}

#[test]
fn one_that_was_in_doubt_when_it_went_comes_back_unmoved_and_listed() {
    for mirrors in 0..3 {
        let mut desk = two_pipes(&OLD_VALVE);
        desk.edit(json!({"op": "set", "values": {"P.x1": 1000, "P.x2": 0, "P.turned_round": 1}}));
        desk.edit(json!({"op": "set", "values": {"V.dx": 200}}));
        let pieces = desk.host.layout.shape("V").unwrap().pieces();
        desk.edit(json!({"op": "delete", "shape": "V"}));
        (0..mirrors).for_each(|_| desk.turn_pipe("mirror-across"));
        assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
        assert_eq!(
            desk.wrongs(),
            ["P was turned round without V, which may be at its wrong end"],
            "{mirrors}"
        );
        assert_eq!(desk.of("V", ["dx"]), [200.0]);
    }
}

#[test]
fn one_that_comes_back_after_a_reversal_that_was_not_counted_is_listed() {
    let (swap, stretch) = (json!({"P.x1": 1000, "P.x2": 0}), json!({"P.x1": -500, "P.x2": 1500}));
    for (values, is_listed) in [(swap, true), (stretch, false)] {
        for is_undone in [false, true] {
            // Delete gives a seat to a fitting whose formula the editor knows.
            let own = r#"{"constraint":"c1","eq":"V.x := (P.x1 + P.x2) / 2 + V.dx - 30"}"#;
            let mut desk = two_pipes(&[OLD_VALVE[0], own, OLD_VALVE[2]]);
            let pieces = desk.host.layout.shape("V").unwrap().pieces();
            desk.select(&["V"]);
            desk.run("delete");
            desk.edit(json!({"op": "set", "values": values}));
            if is_undone {
                desk.run("undo");
            } else {
                assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
            }
            let wrong = is_listed.then_some("P was turned round without V, which may be at its wrong end");
            assert_eq!(desk.wrongs(), wrong.as_slice(), "{values} {is_undone}");
            assert_eq!(desk.of("V", ["dx"]), [-200.0]);
        }
    }
}

#[test]
fn so_is_one_whose_grave_does_not_say_how_its_pipe_ran() {
    let mut desk = two_pipes(&OLD_VALVE);
    let mut pieces = desk.host.layout.shape("V").unwrap().pieces();
    pieces[0] = pieces[0].clone().with_turns_of(None);
    desk.edit(json!({"op": "delete", "shape": "V"}));
    desk.edit(json!({"op": "set", "values": {"P.x1": 1000, "P.x2": 0}}));
    assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
    assert_eq!(desk.wrongs(), ["P was turned round without V, which may be at its wrong end"]);
}

#[test]
fn one_that_comes_back_during_a_colleagues_unseen_mirror_is_listed() {
    let mut desk = two_pipes(&OLD_VALVE);
    let pieces = desk.host.layout.shape("V").unwrap().pieces();
    desk.edit(json!({"op": "delete", "shape": "V"}));
    let mut ben = desk.colleague();
    desk.host.edits.clear();
    ben.turn_pipe("mirror-across");
    assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
    desk.exchange(&mut ben);
    let wrong = ["P was turned round without V, which may be at its wrong end"];
    assert_eq!((desk.cuts("P"), desk.wrongs()), (vec![670.0, 270.0], wrong.map(String::from).into()));
    desk.turn_pipe("mirror-across");
    desk.drag(&["V"], [0.0, 100.0]);
    assert_eq!(desk.wrongs(), wrong);
    let mut accepted = desk.colleague();
    assert_eq!(
        (accepted.call("acceptOrder", json!({"pipe": "V"})), accepted.wrongs()),
        (json!(true), vec![])
    );
    // Once it has been put right by hand, it comes back to that place.
    desk.drag(&["V"], [-400.0, 0.0]);
    let pieces = desk.host.layout.shape("V").unwrap().pieces();
    desk.edit(json!({"op": "delete", "shape": "V"}));
    assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
    assert_eq!((desk.cuts("P"), desk.wrongs()), (vec![270.0, 670.0], vec![]));
}

#[test]
fn a_move_that_renewed_a_seat_is_undone_though_a_colleague_has_stretched_the_pipe() {
    let moves: [fn(&mut Desk); 3] = [
        |desk| desk.drag(&["V"], [100.0, 0.0]),
        |desk| desk.drag(&["V"], [500.0, 0.0]),
        |desk| assert!(desk.set("V", "x", "100")),
    ];
    for (gesture, end) in moves.into_iter().flat_map(|it| [(it, "x1"), (it, "x2")]) {
        let mut ana = two_pipes(&OLD_VALVE);
        let mut ben = ana.colleague();
        gesture(&mut ana);
        ana.exchange(&mut ben);
        assert!(ben.set("P", end, if end == "x1" { "-1000" } else { "2000" }));
        ana.exchange(&mut ben);
        let moved = ana.cuts("P");
        assert_eq!(ana.run("undo"), json!(null));
        assert_eq!((ana.cuts("P"), ana.wrongs()), (vec![270.0, 1670.0], vec![]));
        assert_eq!((ana.run("redo"), ana.cuts("P")), (json!(null), moved));
    }
}

#[test]
fn a_tee_that_a_colleagues_turn_has_left_beside_its_junction_is_listed() {
    let mut desk = two_pipes(&[
        r#"{"shape":"R","kind":"pipe","x1":558,"y1":500,"x2":558,"bore":50,"start_open":"vent","end_on":"P"}"#,
        r#"{"shape":"T","kind":"tee","x":435,"y":-65,"w":130,"h":130,"sits_on":"P"}"#,
        r#"{"constraint":"c1","eq":"R.y2 = P.y1"}"#,
        r#"{"constraint":"c2","eq":"T.cy = R.y2"}"#,
        r#"{"constraint":"c3","eq":"T.cx = P.x1 + 500","adjust":["T.x"]}"#,
    ]);
    assert_eq!(desk.wrongs(), ["T lies over a joint of R"]);
}

#[test]
fn so_is_a_pipe_that_ends_deep_in_a_valve_off_its_centre_line_and_a_stub_that_another_pipe_hides() {
    let mut desk = two_pipes(&[
        r#"{"shape":"R","kind":"pipe","x1":200,"y1":60,"x2":320,"y2":60,"bore":50,"start_open":"vent"}"#,
        r#"{"shape":"S","kind":"pipe","x1":600,"x2":630,"y2":8,"bore":50,"start_open":"vent","end_open":"vent"}"#,
        OLD_VALVE[0],
        OLD_VALVE[1],
        OLD_VALVE[2],
        r#"{"constraint":"c3","eq":"R.x2 = V.cx + 20"}"#,
        r#"{"constraint":"c4","eq":"R.y2 = V.cy + 60"}"#,
    ]);
    assert_eq!(desk.wrongs(), ["S lies over P", "V lies over R, off its centre line"]);
}

/// A known wait.
#[test]
#[should_panic(expected = "Did not redo")]
fn a_move_that_renewed_a_seat_is_redone_though_a_colleague_has_stretched_the_pipe_since_its_undo() {
    let mut ana = two_pipes(&OLD_VALVE);
    let mut ben = ana.colleague();
    ana.drag(&["V"], [100.0, 0.0]);
    ana.run("undo");
    ana.exchange(&mut ben);
    assert!(ben.set("P", "x2", "2000"));
    ana.exchange(&mut ben);
    assert_eq!(ana.run("redo"), json!(null));
}
