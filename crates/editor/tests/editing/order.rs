//! A ripple never changes the order along a pipe without a problem.

use loft_authoring::{Authoring, Restoring, has_unrecorded_order};
use loft_editor::Host;
use loft_layout::{Layout, Piece, Request, Writer};
use serde_json::json;

use crate::desk::Desk;
use crate::facings::{OLD_VALVE, two_pipes};

const NOTHING: [&str; 0] = [];
const OLD_BRANCH: [&str; 2] = [
    r#"{"shape":"R","kind":"pipe","x1":600,"x2":600,"y2":500,"start_on":"P","end_open":"vent"}"#,
    r#"{"constraint":"c3","eq":"R.y1 = P.y1"}"#,
];

/// A main with a branch and a tee at 2,000, and a valve.
fn plant(valve_at: i64) -> (Desk, [String; 4]) {
    let (mut desk, main) = Desk::with_main();
    let valve = desk.put("valve", [valve_at, 0]);
    let branch = desk.pipe(&[[2000, 3000], [2000, 0]]).remove(0);
    let tee = desk.put("tee", [2000, 0]);
    desk.judge();
    desk.host.edits.clear();
    (desk, [main, valve, branch, tee])
}

/// The old valve and branch, as a cluster at level 7 has them.
fn unrecorded() -> Desk {
    let (mut desk, lines) = (two_pipes(&[]), [&OLD_VALVE[..], &OLD_BRANCH].concat().join("\n"));
    let import = Request::Batch(loft_formats::read_layout(lines.as_bytes()).unwrap().edits);
    let author = |layout: &mut Layout| layout.author(Writer::from_random(9), 0, &import);
    desk.host.layout.authoring_at_level_7(true, author).unwrap();
    assert!(has_unrecorded_order(desk.host.layout.shape("P").unwrap()));
    desk.judge();
    desk.editor.layout_reloaded(&desk.host.layout);
    desk
}

impl Desk {
    fn disorders(&mut self) -> Vec<String> {
        let listed = self.listed();
        assert!(listed.iter().all(|it| it["order"].is_string()), "{listed:?}");
        listed.iter().map(|it| it["name"].as_str().unwrap().into()).collect()
    }

    fn assert_valve_is_first_or_listed(&mut self) {
        let ([valve], [branch]) = (self.of("V", ["cx"]), self.of("R", ["x1"]));
        assert!(valve < branch || !self.wrongs().is_empty(), "the valve has passed the branch in silence");
    }
}

#[test]
fn a_valve_stays_between_its_pump_and_the_tee_when_the_far_tank_is_dragged() {
    let (mut desk, [main, ..]) = plant(1500);
    desk.drag(&["B"], [3000.0, 0.0]);
    assert_eq!((desk.cuts(&main), desk.wrongs()), (vec![1365.0, 300.0, 4935.0], vec![]));
}

#[test]
fn any_ripple_that_leads_two_past_each_other_is_listed_until_it_is_undone_or_accepted() {
    let ripples: [fn(&mut Desk); 5] = [
        |desk| desk.drag(&["A"], [1000.0, 0.0]),
        |desk| desk.drag(&["C"], [-1000.0, 0.0]),
        |desk| assert!(desk.set("A", "w", "1600")),
        |desk| assert!(desk.define("C.x = A.x + 1300")),
        |desk| desk.edit(json!({"op": "move", "shapes": ["C"], "dx": -1000})),
    ];
    for (index, ripple) in ripples.into_iter().enumerate() {
        let (mut desk, [main, valve, ..]) = plant(1500);
        ripple(&mut desk);
        assert_eq!(desk.disorders(), [format!("order:{main}")], "{index}");
        // A nudge says nothing about the order.
        desk.drag(&[&valve], [1.0, 0.0]);
        assert_eq!(desk.disorders().len(), 1);
        assert_eq!(desk.call("acceptOrder", json!({"pipe": main})), true);
        assert_eq!(desk.wrongs(), NOTHING);
        desk.run("undo");
        assert_eq!(desk.disorders().len(), 1);
    }
}

#[test]
fn a_fitting_or_a_branch_may_itself_be_taken_past_another() {
    let gestures: [fn(&mut Desk, &[String; 4]); 4] = [
        |desk, [_, valve, ..]| desk.drag(&[valve], [1000.0, 0.0]),
        |desk, [_, valve, ..]| assert!(desk.set(valve, "x", "2500")),
        |desk, [.., branch, _]| desk.drag(&[branch], [-1000.0, 0.0]),
        |desk, [.., tee]| desk.drag(&[tee], [-1000.0, 0.0]),
    ];
    for gesture in gestures {
        let (mut desk, names) = plant(1500);
        gesture(&mut desk, &names);
        assert_eq!(desk.wrongs(), NOTHING);
        desk.drag(&["C"], [1000.0, 0.0]);
        assert_eq!(desk.disorders().len(), 1);
        (0..2).for_each(|_| _ = desk.run("undo"));
        assert_eq!(desk.wrongs(), NOTHING);
    }
}

#[test]
fn two_drags_that_are_each_harmless_are_listed_if_they_cross() {
    let (mut ana, _) = plant(1000);
    let mut ben = ana.colleague();
    ana.drag(&["A"], [700.0, 0.0]);
    ben.drag(&["C"], [-700.0, 0.0]);
    assert_eq!([ana.wrongs(), ben.wrongs()], [NOTHING; 2]);
    ana.exchange(&mut ben);
    assert_eq!(ana.disorders().len(), 1);
}

#[test]
fn what_two_people_add_unseen_is_in_order_and_is_watched() {
    let (mut ana, _) = Desk::with_main();
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    ana.put("valve", [1500, 0]);
    ben.pipe(&[[2000, 3000], [2000, 0]]);
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), NOTHING);
    ana.edit(json!({"op": "move", "shapes": ["C"], "dx": -1000}));
    assert_eq!(ana.disorders().len(), 1);
}

#[test]
fn piping_from_an_earlier_release_is_watched_from_the_first_gesture_that_changes_its_spacing() {
    let stretches: [fn(&mut Desk); 2] = [
        |desk| assert!(desk.set("P", "x2", "2000")),
        |desk| {
            desk.select(&["P"]);
            desk.drag_handle(json!(["high", "high"]), [1000.0, 0.0], false);
        },
    ];
    for stretch in stretches {
        let mut desk = unrecorded();
        desk.host.has_roots = false;
        desk.drag(&["P", "R"], [50.0, 50.0]);
        assert!(desk.written().iter().all(|it| !it.ends_with("rank")));
        stretch(&mut desk);
        assert_eq!(desk.wrongs(), ["R and V have changed places on P"]);
    }
}

#[test]
fn the_order_comes_with_a_copy_a_turn_and_a_mirror() {
    let (mut desk, _) = plant(1500);
    desk.call("selectMatches", json!({"query": "has kind"}));
    let text = desk.run("copy");
    desk.call("paste", json!({"text": text, "at": [20_000, 0]}));
    let tank = desk.selected().remove(2);
    for turn in ["clockwise", "mirror-down", "anticlockwise"] {
        assert!(desk.turn(turn) && desk.wrongs().is_empty());
    }
    desk.drag(&[&tank], [1000.0, 0.0]);
    assert_eq!(desk.disorders().len(), 1);
}

#[test]
fn a_gap_never_runs_out_of_ranks() {
    let (mut desk, main) = Desk::with_main();
    let [first, second] = [500, 3500].map(|x| desk.put("flange", [x, 0]));
    desk.edit(json!({"op": "set", "values": {format!("{second}.sits_rank"): 500.001}}));
    desk.pipe(&[[2000, 3000], [2000, 0]]);
    desk.edit(json!({"op": "set", "values": {format!("{first}.sits_at"): 2500}}));
    assert_eq!(desk.disorders(), [format!("order:{main}")]);
}

#[test]
fn a_branch_that_slides_off_its_pipe_and_back_keeps_its_place_in_the_order() {
    let (mut desk, main) = Desk::with_main();
    desk.pipe(&[[2000, 3000], [2000, 0]]);
    [1000, 3500].into_iter().for_each(|x| _ = desk.put("flange", [x, 0]));
    desk.drag(&["C"], [3000.0, 0.0]);
    desk.drag(&["C"], [-1200.0, 0.0]);
    assert_eq!(desk.disorders(), [format!("order:{main}")]);
}

#[test]
fn an_undo_leaves_the_first_ranks_on_which_a_colleague_may_be_relying() {
    let mut ana = two_pipes(&[]);
    let lines = [&OLD_VALVE[..], &OLD_BRANCH].concat().join("\n");
    let import = Request::Batch(loft_formats::read_layout(lines.as_bytes()).unwrap().edits);
    assert_eq!(ana.call("import", json!({"text": loft_formats::edit_json(&import)})), true);
    assert!(ana.set("P", "x2", "1100"));
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    ana.run("undo");
    ben.host.now_us += 1_000_000;
    assert!(ben.set("P", "x2", "2000"));
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), ["R and V have changed places on P"]);
    assert_eq!((ana.run("undo"), ana.host.layout.shape_count()), (json!(null), 2));
}

#[test]
fn two_that_were_given_one_rank_are_told_apart_before_they_cross() {
    let (mut desk, [main, valve, branch, tee]) = plant(1500);
    let ranks = [(valve, "sits"), (branch, "end"), (tee, "sits")]
        .map(|(it, what)| (format!("{it}.{what}_rank"), json!(7)));
    desk.edit(json!({"op": "set", "values": serde_json::Map::from_iter(ranks)}));
    desk.drag(&["C"], [-1000.0, 0.0]);
    assert_eq!(desk.disorders(), [format!("order:{main}")]);
}

#[test]
fn a_script_is_watched_on_piping_from_a_file() {
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    desk.edit(json!({"op": "set", "values": {"P.x2": 2000}}));
    assert!(!desk.wrongs().is_empty(), "the valve has passed the branch in silence");
}

#[test]
fn a_frozen_branch_from_a_file_is_watched() {
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    desk.edit(json!({"op": "freeze", "freeze": "F", "shapes": ["R"]}));
    desk.judge();
    for (end, wrongs) in [("1100", 0), ("2000", 1), ("2100", 1), ("1000", 0), ("2000", 1)] {
        assert!(desk.set("P", "x2", end));
        assert_eq!(desk.wrongs(), ["R and V have changed places on P"][..wrongs], "{end}");
    }
    assert_eq!((desk.call("acceptOrder", json!({"pipe": "P"})), desk.wrongs()), (json!(true), vec![]));
}

#[test]
fn two_harmless_edits_that_cross_a_frozen_branch_from_a_file_are_watched() {
    let mut ana = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    ana.edit(json!({"op": "freeze", "freeze": "F", "shapes": ["R"]}));
    ana.judge();
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    assert!(ana.set("P", "x2", "1400") && ben.set("P", "x1", "400"));
    assert!(ana.wrongs().is_empty() && ben.wrongs().is_empty());
    ana.exchange(&mut ben);
    let [valve, branch] = ana.mm(["V.cx", "R.x1"]);
    assert!(valve > branch);
    assert!(!ana.wrongs().is_empty(), "the valve has passed the branch in silence");
}

#[test]
fn old_piping_is_recorded_though_it_is_frozen_and_nothing_shows_that_or_is_lost() {
    let mut ana = unrecorded();
    ana.edit(json!({"op": "freeze", "freeze": "F", "shapes": ["R"]}));
    ana.judge();
    ana.host.edits.clear();
    let (mut ben, pipes) = (ana.colleague(), vec![ana.host.layout.shape("P").unwrap().id()]);
    ben.edit(json!({"op": "set", "values": {"P.x2": 1100}}));
    for desk in [&mut ana, &mut ben] {
        let before = desk.exported();
        desk.host.edit(&Request::RecordOrder { pipes: pipes.clone() }).unwrap();
        desk.assert_exports(&before, "recorded");
    }
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told(), ana.wrongs()], [NOTHING; 3]);
    ana.edit(json!({"op": "set", "values": {"P.x2": 2000}}));
    assert_eq!(ana.wrongs(), ["R and V have changed places on P"]);
}

#[test]
fn a_fitting_keeps_its_recorded_place_when_it_is_tied_again_unless_that_is_to_another_pipe() {
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    let seat_on = |desk: &mut Desk, pipe: &str| {
        let tie = |name: &str, axis: &str| {
            let eq = format!("V.c{axis} := ({pipe}.{axis}1 + {pipe}.{axis}2) / 2 + V.d{axis}");
            [
                json!({"op": "remove", "constraint": name}),
                json!({"op": "define", "constraint": name, "eq": eq}),
            ]
        };
        desk.edit(json!({"op": "batch", "edits": ([tie("c1", "x"), tie("c2", "y")].concat())}));
    };
    desk.call("removeCheck", json!({"check": "k1"}));
    desk.edit(json!({"op": "set", "values": {"P.x2": 2000, "V.dy": 0}}));
    seat_on(&mut desk, "P");
    assert_eq!(desk.wrongs(), ["R and V have changed places on P"]);
    desk.edit(json!({"op": "set", "values": {"V.dx": 0, "V.dy": 400, "V.sits_on": "Q", "V.facing": "down"}}));
    desk.pipe(&[[4000, 600], [3000, 600]]);
    desk.leave_open();
    seat_on(&mut desk, "Q");
    assert!(desk.wrongs().iter().all(|it| !it.contains("places")), "{:?}", desk.wrongs());
    desk.edit(json!({"op": "set", "values": {"V.dy": -300}}));
    assert!(desk.wrongs().iter().any(|it| it.ends_with("changed places on Q")), "{:?}", desk.wrongs());
}

#[test]
fn a_valve_or_a_branch_whose_deletion_is_undone_after_a_colleagues_stretch_keeps_its_rank() {
    for (deleted, start, wrongs) in [("V", 400, 1), ("R", 500, 1), ("V", -100, 0), ("R", -100, 0)] {
        let mut ana = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
        let mut ben = ana.colleague();
        ana.select(&[deleted]);
        ana.run("delete");
        ana.exchange(&mut ben);
        ben.edit(json!({"op": "set", "values": {"P.x1": start, "P.x2": 1000 + start}}));
        ana.exchange(&mut ben);
        ana.run("undo");
        assert_eq!(ana.wrongs(), ["R and V have changed places on P"][..wrongs], "{deleted} {start}");
    }
}

#[test]
fn so_does_a_valve_that_a_script_has_deleted() {
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    let pieces = desk.host.layout.shape("V").unwrap().pieces();
    desk.edit(json!({"op": "delete", "shape": "V"}));
    desk.edit(json!({"op": "set", "values": {"P.x2": 2000}}));
    assert_eq!(desk.editor.bring_back(&mut desk.host, &pieces), NOTHING);
    desk.assert_valve_is_first_or_listed();
}

#[test]
fn and_one_that_was_deleted_with_its_pipe() {
    let tank = [
        r#"{"shape":"A","kind":"tank","x":1000,"y":-200,"w":400,"h":400}"#,
        r#"{"constraint":"c4","eq":"P.x2 := A.x"}"#,
    ];
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH, &tank].concat());
    desk.edit(json!({"op": "set", "values": {"P.end_open": {"absent": true}}}));
    assert_eq!(desk.wrongs(), NOTHING);
    desk.select(&["P", "V", "R"]);
    desk.run("delete");
    desk.edit(json!({"op": "set", "values": {"A.x": 2000}}));
    desk.run("undo");
    desk.assert_valve_is_first_or_listed();
}

#[test]
fn a_branch_with_no_mount_is_watched_as_soon_as_it_has_slid_onto_its_pipe() {
    let branch = r#"{"shape":"R","kind":"pipe","x1":1600,"x2":1600,"y2":500,"end_open":"vent"}"#;
    let mut desk = two_pipes(&[&OLD_VALVE[..], &[branch, OLD_BRANCH[1]]].concat());
    desk.edit(json!({"op": "set", "values": {"R.x1": 600, "R.x2": 600}}));
    assert_eq!(desk.wrongs(), NOTHING);
    desk.edit(json!({"op": "set", "values": {"P.x2": 2000}}));
    desk.assert_valve_is_first_or_listed();
}

#[test]
fn a_valve_that_is_cut_into_a_pipe_with_no_tie_is_watched() {
    let valve = [
        r#"{"shape":"V","kind":"valve","x":270,"y":-90,"w":60,"h":180,"facing":"right","sits_open":"by others"}"#,
        r#"{"shape":"A","kind":"tank","y":-900,"w":100,"h":100}"#,
        r#"{"constraint":"c1","eq":"V.x = A.x + 270"}"#,
    ];
    let mut desk = two_pipes(&[&valve[..], &OLD_BRANCH].concat());
    assert_eq!(desk.cuts("P"), [270.0, 670.0]);
    assert_eq!(desk.wrongs(), ["V is cut into P with no tie, so it could pass R unnoticed: tie it to P"]);
    desk.drag(&["A"], [500.0, 0.0]);
    desk.assert_valve_is_first_or_listed();

    desk.edit(json!({"op": "define", "constraint": "c2", "eq": "V.cy := P.y1"}));
    desk.edit(json!({"op": "set", "values": {"V.sits_open": ""}}));
    assert_eq!(desk.wrongs(), NOTHING);
    desk.drag(&["A"], [-500.0, 0.0]);
    assert_eq!(desk.wrongs(), ["V and R have changed places on P"]);

    assert_eq!(two_pipes(&valve).wrongs(), NOTHING, "it has nothing to pass");
}

#[test]
fn a_branch_with_no_mount_may_be_dragged_onto_its_pipe_anywhere() {
    let branch = r#"{"shape":"R","kind":"pipe","x1":1600,"x2":1600,"y2":500,"end_open":"vent"}"#;
    let mut desk = two_pipes(&[&OLD_VALVE[..], &[branch, OLD_BRANCH[1]]].concat());
    desk.drag(&["R"], [-1500.0, 0.0]);
    assert_eq!((desk.of("R", ["x1"]), desk.wrongs()), ([100.0], vec![]));
}

#[test]
fn a_rank_is_in_a_stored_piece_and_in_the_json_that_restores_it_and_not_among_its_values() {
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    let valve = desk.host.layout.shape("V").unwrap();
    assert_eq!(*valve.piece().request(), valve.request());
    let stored = serde_json::to_string(&valve.pieces()).unwrap();
    desk.edit(json!({"op": "delete", "shape": "V"}));
    desk.edit(json!({"op": "set", "values": {"P.x2": 2000}}));
    let pieces: Vec<Piece> = serde_json::from_str(&stored).unwrap();
    let back = Request::Batch(desk.host.layout.restore(Writer::from_random(9), &pieces).requests);
    desk.edit(serde_json::from_str(&loft_formats::edit_json(&back)).unwrap());
    assert_eq!(desk.wrongs(), ["R and V have changed places on P"]);
}

#[test]
fn a_rank_is_not_given_at_level_7_or_out_of_range() {
    let (mut layout, writer) = (unrecorded().host.layout, Writer::from_random(9));
    let rank = |rank| Request::Rank { shape: "V".into(), ranks: [None, None, Some(rank)] };
    assert!(layout.author(writer, 0, &rank(i64::MAX)).is_err());
    layout.authoring_at_level_7(true, |it| it.author(writer, 0, &rank(5))).unwrap();
    assert_eq!(layout.shape("V").unwrap().recorded_ranks(), None);
}

#[test]
fn a_pipe_that_comes_back_finds_its_guests_with_their_ranks() {
    let mut desk = two_pipes(&[&OLD_VALVE[..], &OLD_BRANCH].concat());
    let pieces = desk.host.layout.shape("P").unwrap().pieces();
    desk.edit(json!({"op": "delete", "shape": "P"}));
    desk.edit(json!({"op": "set", "values": {"R.x1": 100, "R.x2": 100}}));
    let back = Request::Batch(desk.host.layout.restore(Writer::from_random(9), &pieces).requests);
    desk.edit(serde_json::from_str(&loft_formats::edit_json(&back)).unwrap());
    assert_eq!(desk.wrongs(), ["R and V have changed places on P"]);
}
