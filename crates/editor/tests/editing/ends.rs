//! An end is joined, declared open, or listed, and each listed one is mended in a click.

use loft_piping::LayoutPiping;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

const NOTHING: [&str; 0] = [];
const TANK: &str = r#"{"shape":"A","kind":"tank","w":400,"h":400}"#;
const MAIN: &str = r#"{"shape":"M","kind":"pipe","x1":0,"y1":0,"x2":2000,"y2":0,"bore":10}"#;

impl Desk {
    /// Declares open all that is free now.
    pub fn leave_open(&mut self) {
        let listed = self.listed();
        let attributes = Vec::from_iter(listed.iter().filter_map(|it| it["end"]["attribute"].as_str()));
        self.call("declareOpen", json!({"attributes": attributes}));
    }

    fn names(&self) -> Vec<String> {
        self.host.layout.problems().iter().map(|it| it.name()).collect()
    }

    fn touching(&mut self, attribute: &str) -> Json {
        self.listed().iter().find(|it| it["end"]["attribute"] == attribute).unwrap()["end"]["touches"].clone()
    }

    fn tie(&mut self, attribute: &str) {
        assert_eq!(self.call("tieEnd", json!({"attribute": attribute})), true, "{}", self.problem());
    }

    fn is_upright(&self, shape: &str) -> bool {
        loft_drawing::pose::Pose::of_shape(self.host.layout.shape(shape).unwrap()).is_upright()
    }

    fn remove_where(&mut self, is_wanted: impl Fn(&str) -> bool) {
        let tie =
            self.host.layout.constraints().find(|tie| is_wanted(&tie.eq())).unwrap().name().into_owned();
        assert_eq!(self.call("remove", json!({"constraint": tie})), true);
    }
}

#[test]
fn a_free_end_is_declared_in_one_click_and_every_way_of_joining_it_clears_that() {
    let joins: [fn(&mut Desk); 4] = [
        |desk| assert!(desk.constrain(&["A", "P"], "attach-pipe")),
        |desk| assert!(desk.define("P.x1 = A.right")),
        |desk| drop(desk.pipe(&[[400, 200], [700, 200]])),
        |desk| {
            desk.select(&["P"]);
            desk.drag_handle(json!(["low", "low"]), [-300.0, 0.0], true);
        },
    ];
    for join in joins {
        let mut desk =
            Desk::new(&[TANK, r#"{"shape":"P","kind":"pipe","x1":700,"y1":200,"x2":1500,"y2":200}"#]);
        assert_eq!(desk.names(), ["loose:P.start_on", "loose:P.end_on"]);
        desk.leave_open();
        assert_eq!(desk.names(), NOTHING);
        join(&mut desk);
        assert_eq!(
            (desk.text("P.start_open"), desk.text("P.end_open")),
            ("".into(), "meant to be open".into())
        );
        assert_eq!(desk.names(), NOTHING);
        desk.run("undo");
        assert_eq!((desk.text("P.start_open"), desk.names()), ("meant to be open".into(), Vec::new()));
        desk.run("undo");
        assert_eq!(desk.names().len(), 2);
    }
}

#[test]
fn a_joined_end_that_is_declared_is_listed_until_that_is_cleared() {
    let mut desk = Desk::new(&RUN);
    assert!(desk.set("P", "end_open", "5") && desk.set("P", "start_open", "vent"));
    assert_eq!(desk.wrongs(), ["P is declared open at 200, 100, and is joined to T"]);
    assert_eq!(desk.listed()[0]["end"]["isDeclared"], true);
    desk.call("undeclare", json!({"attribute": "P.start_open"}));
    assert_eq!(desk.wrongs(), NOTHING);
}

#[test]
fn an_end_that_touches_is_tied_where_it_is() {
    let hosts = [
        (TANK, [400, 200]),
        (TANK, [400, 37]),
        (TANK, [130, 400]),
        (TANK, [150, 250]),
        (r#"{"shape":"A","kind":"pipe","x1":400,"y1":-500,"x2":400,"y2":200}"#, [400, 200]),
        (r#"{"shape":"A","kind":"pipe","x1":400,"y1":-500,"x2":400,"y2":900}"#, [400, 200]),
        (r#"{"shape":"A","kind":"pipe","x1":0,"y1":0,"x2":800,"y2":400}"#, [400, 200]),
        (r#"{"shape":"A","kind":"flange","x":350,"y":110,"w":50,"h":180}"#, [400, 200]),
    ];
    for (host, [x, y]) in hosts {
        let pipe = json!({"shape": "P", "kind": "pipe", "x1": x, "y1": y, "x2": 1500, "y2": y}).to_string();
        let mut desk = Desk::new(&[host, &pipe]);
        assert_eq!([desk.touching("P.start_open"), desk.touching("P.end_open")], [json!("A"), Json::Null]);
        desk.tie("P.start_open");
        assert_eq!(desk.of("P", ["x1", "y1"]), [x, y].map(f64::from), "{host}");
        desk.leave_open();
        desk.drag(&["A"], [-30.0, 0.0]);
        assert_eq!((desk.of("P", ["x1"]), desk.wrongs()), ([f64::from(x - 30)], Vec::new()), "{host}");
    }
}

#[test]
fn a_room_and_a_rider_are_not_offered() {
    let mut desk = Desk::new(&[MAIN, r#"{"shape":"R","kind":"box","x":-500,"y":-500,"w":4000,"h":1000}"#]);
    desk.put("valve", [1950, 0]);
    assert_eq!([desk.touching("M.start_open"), desk.touching("M.end_open")], [Json::Null, Json::Null]);
}

#[test]
fn an_open_end_is_listed_again_once_bringing_its_shape_back_is_undone() {
    let pipe = r#"{"shape":"P","kind":"pipe","x1":400,"y1":200,"x2":900,"y2":200,"end_open":"vent"}"#;
    let mut ana = Desk::new(&[TANK, pipe]);
    let mut ben = ana.colleague();
    assert!(ana.define("P.x1 = A.right") && ana.define("P.y1 = A.cy"));
    ben.select(&["A"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    assert_eq!(ana.names(), ["loose:P.start_on"]);
    let losses = ana.losses();
    assert_eq!(ana.bring_back(&losses), NOTHING);
    assert_eq!(ana.names(), NOTHING);
    ana.run("undo");
    assert_eq!(ana.names(), ["loose:P.start_on"]);
}

#[test]
fn ends_that_an_undo_leaves_unjoined_stay_listed() {
    for (deleted, moved) in [("T", "P"), ("P", "T")] {
        let mut ana = Desk::new(&RUN);
        ana.leave_open();
        ana.host.edits.clear();
        let mut ben = ana.colleague();
        ana.select(&[deleted]);
        ana.run("delete");
        ana.exchange(&mut ben);
        ben.drag(&[moved], [0.0, 500.0]);
        ana.exchange(&mut ben);
        assert_eq!(ana.run("undo"), "Left c2 alone, to keep a colleague’s later work.");
        assert_eq!(ana.names(), ["loose:P.start_on"], "{deleted}");
    }
}

#[test]
fn a_valve_or_a_flange_stays_in_line_with_its_pipes_whatever_its_size() {
    for (kind, is_level) in [("valve", true), ("valve", false), ("flange", true), ("flange", false)] {
        let turn = |[along, across]: [i64; 2]| if is_level { [along, across] } else { [across, along] };
        for pipes in 0..3 {
            let mut desk = Desk::boxes(&[], &[]);
            if pipes == 0 {
                desk.pipe(&[turn([-900, 0]), turn([900, 0])]);
            }
            let fitting = desk.put(kind, [0, 0]);
            let [w, h] = desk.of(&fitting, ["w", "h"]).map(|it| it as i64);
            let reach = if kind == "valve" { turn([w, h])[0] / 2 } else { 0 };
            for side in [1, -1].into_iter().take(pipes) {
                desk.pipe(&[turn([side * reach, 0]), turn([side * 900, 0])]);
            }
            for [w, h] in [["100", "300"], ["300", "100"]] {
                assert!(desk.set(&fitting, "w", w) && desk.set(&fitting, "h", h));
                assert_eq!(desk.is_upright(&fitting), is_level == (kind == "flange"), "{kind} {pipes} {w}");
            }
        }
    }
}

#[test]
fn a_fitting_that_is_dragged_or_pasted_onto_a_pipe_rides_on_it() {
    let upright = r#"{"shape":"M","kind":"pipe","x1":1000,"y1":-900,"x2":1000,"y2":900,"bore":10}"#;
    for (kind, main) in ["valve", "flange", "tee"].into_iter().flat_map(|it| [(it, MAIN), (it, upright)]) {
        for is_pasted in [false, true] {
            let mut desk = Desk::new(&[main]);
            desk.leave_open();
            let mut fitting = desk.put(kind, [3000, 3000]);
            assert_eq!(desk.wrongs(), [format!("{fitting} is on no pipe")]);
            desk.leave_open();
            let before = (desk.host.layout.shape_count(), desk.of(&fitting, ["x", "y", "w", "h"]));
            let original = fitting.clone();
            if is_pasted {
                let text = desk.run("copy");
                desk.call("paste", json!({"text": text, "at": [1003, 3]}));
                fitting = desk.selected().remove(0);
            } else {
                desk.drag(&[&fitting], [-1997.0, -2997.0]);
            }
            let seated = if main == MAIN { [1003.0, 0.0] } else { [1000.0, 3.0] };
            assert_eq!(desk.of(&fitting, ["cx", "cy"]), seated);
            assert!(kind == "tee" || desk.is_upright(&fitting) == ((main == MAIN) == (kind == "flange")));
            desk.drag(&["M"], [200.0, 300.0]);
            assert_eq!(desk.of(&fitting, ["cx", "cy"]), [seated[0] + 200.0, seated[1] + 300.0]);
            assert_eq!(desk.wrongs(), NOTHING);
            desk.run("undo");
            desk.run("undo");
            assert_eq!((desk.host.layout.shape_count(), desk.of(&original, ["x", "y", "w", "h"])), before);
            assert_eq!(desk.equations(), NOTHING);
        }
    }
}

/// A main on deck 3, with an untied valve that lies 6 mm off its middle.
fn valve_over_main(deck: &str, reason: &str) -> Desk {
    let main = json!({"shape": "M", "kind": "pipe", "x2": 2000, "bore": 8, "deck": "3"});
    let valve = json!({"shape": "V", "kind": "valve", "x": 600, "y": -24, "w": 90, "h": 60, "deck": deck, "sits_open": reason});
    Desk::new(&[&main.to_string(), &valve.to_string(), r#"{"shape":"B","kind":"box","y":900,"w":80,"h":60}"#])
}

#[test]
fn a_block_that_is_dragged_or_pasted_gains_no_ties_within_itself() {
    for (deck, reason) in [("4", "a spare"), ("4", ""), ("3", "a spare"), ("3", "")] {
        let mut desk = valve_over_main(deck, reason);
        desk.drag(&["M", "V"], [0.0, 100.0]);
        let text = desk.run("copy");
        desk.call("paste", json!({"text": text, "at": [5000, 5000]}));
        assert_eq!((desk.host.layout.shape_count(), desk.equations()), (5, Vec::new()), "{deck} {reason}");
    }
}

#[test]
fn a_fitting_that_is_declared_open_stays_so_when_it_is_moved_among_others() {
    let mut desk = valve_over_main("3", "a spare");
    desk.drag(&["B", "V"], [100.0, 0.0]);
    assert_eq!((desk.text("V.sits_open"), desk.equations()), ("a spare".into(), Vec::new()));
}

#[test]
fn a_fitting_is_seated_only_on_its_own_deck() {
    for (deck, is_seated) in [("4", false), ("03", true), ("", true)] {
        let mut desk = valve_over_main(deck, "");
        desk.drag(&["V"], [100.0, 0.0]);
        assert_eq!(!desk.equations().is_empty(), is_seated, "{deck}");
    }
}

#[test]
fn a_fitting_is_seated_again_on_a_pipe_that_was_redrawn_or_half_untied() {
    for way in ["button", "drag", "along", "across"] {
        let mut desk = Desk::new(&[MAIN]);
        let (valve, mut pipe) = (desk.put("valve", [600, 0]), "M".to_owned());
        match way {
            "along" => desk.remove_where(|eq| eq.contains(".cx :=")),
            "across" => desk.remove_where(|eq| eq.contains(".cy :=")),
            _ => {
                desk.select(&["M"]);
                desk.run("delete");
                pipe = desk.pipe(&[[0, 0], [2000, 0]]).remove(0);
            }
        }
        if way == "button" {
            assert_eq!(desk.touching(&format!("{valve}.sits_open")), pipe);
            desk.tie(&format!("{valve}.sits_open"));
        } else {
            desk.drag(&[&valve], [20.0, 2.0]);
        }
        let [x] = desk.of(&valve, ["cx"]);
        desk.leave_open();
        desk.drag(&[&pipe], [100.0, 300.0]);
        assert_eq!((desk.of(&valve, ["cx", "cy"]), desk.wrongs()), ([x + 100.0, 300.0], Vec::new()), "{way}");
    }
}

#[test]
fn dragging_a_seated_or_joined_fitting_ties_nothing_more() {
    let mut desk = Desk::new(&[MAIN, r#"{"shape":"X","kind":"pipe","x1":400,"y1":-900,"x2":400,"y2":900}"#]);
    desk.pipe(&[[1500, 0], [1500, 700]]);
    let [valve, tee, flange] =
        [("valve", [700, 0]), ("tee", [1500, 0]), ("flange", [0, 3000])].map(|(kind, at)| desk.put(kind, at));
    desk.pipe(&[[0, 3000], [900, 3000]]);
    let before = desk.equations();
    [valve, tee, flange].iter().for_each(|it| desk.drag(&[it], [-300.0, 0.0]));
    assert_eq!(desk.equations(), before);
}

#[test]
fn attaching_takes_the_end_that_is_not_joined() {
    let mut desk = Desk::new(&[TANK, r#"{"shape":"B","kind":"tank","x":1000,"y":0,"w":400,"h":400}"#]);
    let pipe = desk.pipe(&[[400, 200], [3000, 200]]).remove(0);
    assert!(desk.constrain(&["B", &pipe], "attach-pipe"));
    assert_eq!((desk.mm(["A.x", "B.x"]), desk.of(&pipe, ["x1"])), ([0.0, 1000.0], [400.0]));
    assert_eq!(desk.text(&format!("{pipe}.end_on")), "B");
    assert!(!desk.constrain(&["B", &pipe], "attach-pipe") && desk.problem().is_null());
}

#[test]
fn attaching_makes_the_half_that_a_joint_lacks() {
    for (removed, away) in
        [("x1 = A", [0.0, 0.0]), ("y1 = A", [0.0, 0.0]), ("x1 = A", [-50.0, 0.0]), ("y1 = A", [0.0, 700.0])]
    {
        let mut desk = Desk::new(&[TANK]);
        let pipe = desk.pipe(&[[400, 200], [900, 200]]).remove(0);
        desk.leave_open();
        desk.remove_where(|eq| eq.contains(removed));
        desk.drag(&["A"], away);
        assert!(desk.constrain(&["A", &pipe], "attach-pipe"), "{}", desk.problem());
        desk.drag(&["A"], [-20.0, 30.0]);
        assert_eq!(desk.of(&pipe, ["x1", "y1"]), desk.mm(["A.right", "A.cy"]), "{removed} {away:?}");
        assert_eq!((desk.equations().len(), desk.wrongs()), (3, Vec::new()));
    }
}

#[test]
fn a_text_is_kept_when_it_is_tied_to_an_empty_part() {
    for picked in [&["L", "A"][..], &["A", "L"], &["L"]] {
        let mut desk = Desk::new(&[TANK, r#"{"shape":"L","kind":"text","w":100,"h":20,"label":"KW-7"}"#]);
        assert!(desk.constrain(picked, "label-matches-part"));
        let part = if picked.len() == 1 { "L.part" } else { "A.part" };
        assert_eq!([desk.text("L.label"), desk.text(part)], ["KW-7"; 2]);
    }
}

#[test]
fn a_copy_keeps_a_formula_or_names_it() {
    for eq in ["B.y := A.h * 2", "B.y = A.h * 2", "B.cy := max(A.h * 2, B.w) + 30"] {
        let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[eq]);
        desk.select(&["A", "B"]);
        desk.run("duplicate");
        let [a, b] = <[String; 2]>::try_from(desk.selected()).unwrap();
        assert_eq!((desk.of(&b, ["y"]), desk.run("takeRemark")), ([144.0], Json::Null), "{eq}");
        assert!(desk.set(&a, "h", "70"));
        assert_eq!(desk.of(&b, ["y"]), [164.0]);

        desk.select(&["B"]);
        let text = desk.run("copy");
        desk.call("paste", json!({"text": text, "at": [900, 900]}));
        let [b] = <[String; 1]>::try_from(desk.selected()).unwrap();
        assert_eq!((desk.of(&b, ["y"]), desk.run("takeRemark")), ([870.0], Json::Null), "{eq}");
        assert!(desk.set("A", "h", "70"));
        assert_eq!(desk.of(&b, ["y"]), [890.0]);
    }

    let mut desk = Desk::boxes(&[(0, 0)], &["A.y := 40"]);
    desk.select(&["A"]);
    let (text, remark) = (desk.run("copy"), json!("The copy has plain values in place of “A.y := 40”."));
    assert_eq!(desk.run("takeRemark"), remark);
    desk.call("paste", json!({"text": text, "at": [900, 900]}));
    assert_eq!(desk.run("takeRemark"), remark);
}

#[test]
fn a_sloped_pipe_keeps_its_length_when_it_is_dragged_locked_or_put_back() {
    let mut desk = Desk::new(&[r#"{"shape":"P","kind":"pipe","x2":12345.44}"#]);
    assert!(desk.define("P.y2 = P.y1 + (P.x2 - P.x1) / 1000"));
    let ends = |desk: &Desk| desk.of("P", ["x1", "y1", "x2", "y2"]);
    desk.drag(&["P"], [0.0, 100.0]);
    assert_eq!(ends(&desk), [0.0, 100.0, 12345.44, 112.345]);
    assert!(desk.set("P", "y2", "212.345") && desk.constrain(&["P"], "lock"));
    assert_eq!(ends(&desk), [0.0, 200.0, 12345.44, 212.345]);
    (0..3).for_each(|_| assert_eq!(desk.run("undo"), Json::Null));
    assert_eq!(ends(&desk), [0.0, 0.0, 12345.44, 12.345]);
}

/// A drain that falls 1 in 1,000 from the pump `U` to the tank `T`.
fn drain(slope: &str) -> Desk {
    let mut desk = Desk::new(&[
        r#"{"shape":"P","kind":"pipe","x2":12345.44}"#,
        r#"{"shape":"U","kind":"pump","w":100,"h":100}"#,
        r#"{"shape":"T","kind":"tank","w":100,"h":100}"#,
    ]);
    for eq in [slope, "U.right = P.x1", "U.cy = P.y1", "T.left = P.x2", "T.cy = P.y2"] {
        assert!(desk.define(eq));
    }
    desk.judge();
    desk
}

#[test]
fn a_typed_slope_keeps_its_length_when_two_people_each_move_an_end() {
    for slope in ["P.y2 = P.y1 + (P.x2 - P.x1) / 1000", "1000 * (P.y1 - P.y2) = P.x1 - P.x2"] {
        let mut ana = drain(slope);
        ana.drag(&["T"], [0.0, 10.0]);
        let mut ben = ana.colleague();
        ana.drag(&["T"], [0.0, 10.0]);
        ben.drag(&["U"], [0.0, 30.0]);
        ana.exchange(&mut ben);
        assert_eq!(ana.mm(["P.x1", "P.x2"]), [0.0, 12345.44], "{slope}");
        assert_eq!(ana.told().len() + ben.told().len(), 1);
    }
}

#[test]
fn a_typed_slope_with_one_end_locked_holds_the_height_of_the_other() {
    let mut desk = drain("P.y2 = P.y1 + (P.x2 - P.x1) / 1000");
    assert!(desk.constrain(&["U"], "lock"));
    desk.drag(&["T"], [0.0, 10.0]);
    assert_eq!(desk.of("P", ["x2", "y2"]), [12345.44, 12.345]);
    desk.drag(&["T"], [1000.0, 0.0]);
    assert_eq!(desk.of("P", ["x2", "y2"]), [13345.44, 13.345]);
}

#[test]
fn a_pipe_of_a_fixed_length_can_be_given_a_slope() {
    let mut desk = Desk::new(&[r#"{"shape":"P","kind":"pipe"}"#]);
    assert!(desk.define("P.x2 = P.x1 + 3000") && desk.define("P.y2 = P.y1 + (P.x2 - P.x1) / 100"));
    assert_eq!(desk.of("P", ["x2", "y2"]), [3000.0, 30.0]);
}

#[test]
fn a_fitting_and_its_branch_are_listed_once_their_main_is_gone() {
    for (kind, is_from_main) in [("tee", true), ("tee", false), ("valve", true)] {
        let (mut desk, main) = Desk::with_main();
        let valve = (kind == "valve").then(|| desk.put(kind, [2000, 0]));
        let mut points = [[2000, 3000], [2000, if valve.is_some() { 90 } else { 0 }]];
        points.rotate_left(usize::from(is_from_main));
        desk.pipe(&points);
        let fitting = valve.unwrap_or_else(|| desk.put(kind, [2000, 0]));
        assert_eq!(desk.wrongs(), NOTHING);
        desk.select(&[&main]);
        desk.run("delete");
        assert!(
            desk.wrongs().contains(&format!("{fitting} leads nowhere, since {main} is gone")),
            "{:?}",
            desk.wrongs()
        );
        desk.run("undo");
        assert_eq!(desk.wrongs(), NOTHING);
    }
}

#[test]
fn a_tee_at_the_end_of_a_pipe_is_listed_until_its_joints_reach_something_else() {
    let mut desk = Desk::new(&[
        TANK,
        r#"{"shape":"V","kind":"tee","x":900,"y":150,"w":100,"h":100}"#,
        r#"{"shape":"F","kind":"flange","x":1000,"y":150,"w":20,"h":100}"#,
        r#"{"shape":"B","kind":"tank","x":1020,"w":400,"h":400}"#,
        r#"{"constraint":"c1","eq":"F.x = V.right"}"#,
    ]);
    desk.pipe(&[[400, 200], [900, 200]]);
    assert_eq!(desk.wrongs(), ["V leads nowhere"]);
    desk.leave_open();
    assert_eq!(desk.wrongs(), NOTHING);
    desk.run("undo");
    assert!(desk.define("B.x = F.right"));
    assert_eq!(desk.wrongs(), NOTHING);
}
