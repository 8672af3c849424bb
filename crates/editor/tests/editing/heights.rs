//! Heights, risers and specifications, as gestures give them.

use loft_layout::Request;
use loft_piping::{Fittings, LayoutPiping};
use serde_json::json;

use crate::desk::Desk;

/// For each bore: its elbows of 90 and 45 degrees, tee, reducer, flange, bend radius and gap.
pub const ROWS: [(i64, [f64; 7]); 3] = [
    (25, [38.0, 22.0, 38.0, 51.0, 55.6, 50.0, 1.6]),
    (50, [76.0, 35.0, 64.0, 76.0, 63.5, 100.0, 2.0]),
    (80, [114.0, 51.0, 86.0, 89.0, 69.9, 160.0, 3.2]),
];
pub const SPOOL: f64 = 4000.0;
pub const STOCK: f64 = 2500.0;

impl Desk {
    /// The specification S, and a pipe of it from the origin, which is selected.
    pub fn with_specified_pipe() -> Self {
        let mut desk = Self::new(&[]);
        for (bore, [elbow90, elbow45, tee, reducer, flange, radius, gap]) in ROWS {
            desk.edit(json!({"op": "create", "shape": format!("spec/S/{bore}"), "kind": "spec_row", "spec_elbow90": elbow90,
                "spec_elbow45": elbow45, "spec_tee": tee, "spec_reducer": reducer, "spec_flange": flange,
                "spec_bend_radius": radius, "spec_gap": gap, "spec_stock": STOCK, "spec_spool": SPOOL}));
        }
        desk.draw(&[[0, 0], [2000, 0]]);
        assert_eq!(desk.call("setSpec", json!({"typed": "S"})), true);
        desk
    }

    pub fn draw(&mut self, points: &[[i64; 2]]) -> Vec<String> {
        assert_eq!(self.call("drawPipe", json!({"points": points})), true);
        self.selected()
    }

    pub fn lift(&mut self, pipe: &str, last: Option<bool>, height: &str) {
        self.select(&[pipe]);
        assert_eq!(
            self.call("setHeight", json!({"last": last, "typed": height})),
            true,
            "{}",
            self.problem()
        );
    }

    /// Each pipe's two heights, oldest first.
    pub fn heights(&self) -> Vec<[i64; 2]> {
        let height = |pipe: &str, field| match self.host.layout.shape(pipe).unwrap().value(field) {
            Some(loft_layout::Value::Number(height)) => height / 1000,
            _ => 0,
        };
        self.all(&["pipe"]).iter().map(|pipe| ["z1", "z2"].map(|field| height(pipe, field))).collect()
    }

    /// All but its free ends.
    pub fn troubles(&self) -> Vec<String> {
        let problems = self.host.layout.problems().into_iter().map(|it| it.message);
        problems.filter(|it| !it.contains("has an open end")).collect()
    }
}

const NOTHING: [&str; 0] = [];

#[test]
fn a_run_goes_on_from_the_top_of_a_riser_and_may_turn_back_over_itself() {
    let mut desk = Desk::with_specified_pipe();
    assert_eq!(desk.call("addRiser", json!({"typed": "1500"})), true);
    let riser = desk.selected().remove(0);
    assert_eq!(desk.run("panel")["piping"]["heights"], json!(["0", "1500"]));
    desk.draw(&[[2000, 0], [-500, 0]]);
    assert_eq!((desk.heights(), desk.troubles()), (vec![[0, 0], [0, 1500], [1500, 1500]], vec![]));
    desk.select(&[&riser]);
    let parts = json!([["90° elbow", "76"], ["pipe", "1344"], ["90° elbow", "76"]]);
    assert_eq!(desk.run("panel")["piping"]["parts"], parts);
    assert_eq!(desk.call("addRiser", json!({"typed": "9"})), false, "both ends are joined");

    desk.drag(&[&riser], [-1700.0, 200.0]);
    assert_eq!(desk.troubles(), NOTHING);
    assert_eq!(desk.of(&riser, ["x1", "y1", "x2", "y2"]), [300.0, 200.0, 300.0, 200.0]);
    let (layout, picture) = (desk.host.layout.clone(), desk.editor.picture(&desk.host.layout));
    assert_eq!(picture.shapes.chunks(8).map(|it| it[7] < 0.0).collect::<Vec<_>>(), [false, false, true]);
    assert_eq!(Fittings::of(&layout).pieces(layout.shape(&riser).unwrap()).unwrap()[0].length, 1_344_000);
}

#[test]
fn a_height_takes_along_what_is_joined_as_far_as_a_riser() {
    let mut desk = Desk::with_specified_pipe();
    let main = desk.selected().remove(0);
    desk.call("addRiser", json!({"typed": "1500"}));
    desk.draw(&[[2000, 0], [2000, 900]]);
    desk.call("place", json!({"kind": "tee", "from": [500, 0], "to": [500, 0]}));
    desk.draw(&[[500, 0], [500, 800]]);
    desk.draw(&[[1200, 0], [1200, 800], [1700, 800]]);
    desk.lift(&main, None, "400");
    let level = [400, 400];
    assert_eq!(desk.heights(), [level, [400, 1500], [1500, 1500], level, level, level]);
    assert_eq!(desk.troubles(), NOTHING);
    assert!(desk.set(&main, "z2", "380"));
    assert_eq!(desk.heights(), [[400, 380], [380, 1500], [1500, 1500], [395; 2], [388; 2], [388; 2]]);
    assert_eq!(desk.troubles(), NOTHING);
    desk.run("undo");
    assert_eq!(desk.heights()[..2], [level, [400, 1500]]);
}

#[test]
fn a_run_to_another_height_ends_in_a_riser_and_one_that_crosses_touches_nothing() {
    let mut desk = Desk::with_specified_pipe();
    desk.call("place", json!({"kind": "valve", "from": [500, 0], "to": [500, 0]}));
    let upper = desk.draw(&[[0, 900], [2000, 900]]).remove(0);
    desk.call("setSpec", json!({"typed": "S"}));
    desk.lift(&upper, None, "700");
    desk.draw(&[[1200, 900], [1200, 0]]);
    assert_eq!((desk.heights(), desk.troubles()), (vec![[0, 0], [700, 700], [700, 700], [700, 0]], vec![]));
    desk.run("undo");
    assert_eq!(desk.heights().len(), 2);
    desk.drag(&[&upper], [0.0, -900.0]);
    assert_eq!((desk.troubles(), desk.cuts(&upper)), (vec![], vec![2000.0]));
}

#[test]
fn two_heights_at_once_part_a_joint_and_a_riser_mends_that() {
    let mut ana = Desk::with_specified_pipe();
    let first = ana.selected().remove(0);
    ana.judge();
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    ana.lift(&first, None, "500");
    let second = ben.draw(&[[2000, 0], [2000, 900]]).remove(0);
    ana.exchange(&mut ben);
    assert!(
        ben.troubles()[0].starts_with(&format!("{first} ends 500 mm above {second}")),
        "{:?}",
        ben.troubles()
    );
    assert_eq!(ben.call("addRiser", json!({"typed": ""})), true);
    assert_eq!((ben.heights(), ben.troubles()), (vec![[500, 500], [0, 0], [0, 500]], vec![]));
}

#[test]
fn a_length_is_in_space_even_if_its_formula_is_older_than_the_heights() {
    let mut desk = Desk::new(&[
        r#"{"shape":"P","kind":"pipe","x2":400,"start_open":"a","end_open":"b"}"#,
        r#"{"shape":"A","kind":"box","h":9}"#,
    ]);
    assert!(desk.define("A.w := P.length"));
    assert_eq!(desk.troubles(), NOTHING);
    desk.lift("P", Some(true), "300");
    assert_eq!(desk.mm(["A.w"]), [500.0]);

    let mut stored = Desk::new(&[]);
    let creations = [
        r#"{"op":"create","shape":"A","kind":"box"}"#,
        r#"{"op":"create","shape":"P","kind":"pipe","x2":400,"z2":300}"#,
    ];
    let create = Request::Batch(creations.map(|it| loft_formats::parse_edit(it).unwrap()).into());
    let old = |layout: &mut loft_layout::Layout, request: &Request| {
        loft_authoring::Authoring::author(layout, loft_layout::Writer::from_random(9), 0, request).unwrap()
    };
    stored.host.layout.authoring_at_level_7(true, |layout| old(layout, &create));
    stored.editor.layout_reloaded(&stored.host.layout);
    assert!(stored.define("A.w := P.length"));
    stored.select(&["P"]);
    assert_eq!(stored.call("setHeight", json!({"last": null, "typed": "5"})), false);
    assert_eq!(stored.mm(["A.w", "P.z2"]), [400.0, 300.0]);
}

/// Each way to say that the pipes U… run above the pipes L…, and each order of making them. U and L run along y = 0, U2 and L2
/// along y = 1000, and U3 alone along y = 2000. The valve that is selected is in L.
fn stacks() -> impl Iterator<Item = Desk> {
    let ways = [
        [json!({"z1": 6000, "z2": 6000}), json!({"z1": 500, "z2": 500})],
        [2, 1].map(|it| json!({"deck": it})),
    ];
    let cases = ways.into_iter().flat_map(|way| [(way.clone(), [0, 1]), (way, [1, 0])]);
    cases.map(|(way, order)| {
        let mut desk = Desk::new(&[]);
        let pipe = |name: &str, level: usize, y: i64| {
            let mut pipe = way[level].clone();
            let rest = json!({"op": "create", "shape": name, "kind": "pipe", "x1": 0, "x2": 5000, "y1": y, "y2": y,
                "bore": 80, "start_open": "x", "end_open": "x"});
            pipe.as_object_mut().unwrap().extend(rest.as_object().unwrap().clone());
            pipe
        };
        order.into_iter().for_each(|it| desk.edit(pipe(["U", "L"][it], it, 0)));
        order.into_iter().for_each(|it| desk.edit(pipe(["U2", "L2"][it], it, 1000)));
        desk.edit(pipe("U3", 0, 2000));
        desk.edit(json!({"op": "create", "shape": "V", "kind": "valve", "x": 1000, "y": -100, "w": 200, "h": 200, "sits_on": "L"}));
        desk.edit(json!({"op": "define", "constraint": "c", "eq": "V.cy = L.y1"}));
        assert_eq!(desk.troubles(), NOTHING);
        desk.select(&["V"]);
        desk
    })
}

impl Desk {
    /// The pipe that each selected fitting is in.
    fn seated_in(&mut self) -> Vec<String> {
        let pipe = |name: String, desk: &Self| match desk.host.layout.get(&format!("{name}.sits_on")) {
            Some(loft_layout::Value::Text(pipe)) => pipe.to_string(),
            _ => String::new(),
        };
        self.selected().into_iter().map(|it| pipe(it, self)).collect()
    }

    #[track_caller]
    fn assert_seated_in_none(&mut self) {
        assert_eq!(self.seated_in(), [""]);
        let (name, status) = (self.selected().remove(0), self.run("takeRemark").to_string());
        assert!(status.contains(&format!("{name} is in no pipe")), "{status}");
        assert!(self.host.layout.problems().iter().any(|it| it.message.contains(&name)));
    }
}

#[test]
fn a_repeated_fitting_stays_at_its_originals_height_and_deck() {
    for mut desk in stacks() {
        for (down, pipe) in [("", "L"), ("1000", "L2")] {
            desk.select(&["V"]);
            assert_eq!(desk.call("repeat", json!({"copies": "1", "across": "1000", "down": down})), true);
            assert_eq!((desk.seated_in(), desk.troubles()), (vec![pipe.into()], vec![]));
        }
        desk.select(&["V"]);
        desk.call("repeat", json!({"copies": "1", "across": "", "down": "2000"}));
        desk.assert_seated_in_none();
    }
}

#[test]
fn a_pasted_fitting_goes_in_the_only_pipe_there_or_the_one_at_its_originals_height_and_deck() {
    for mut desk in stacks() {
        let text = desk.run("copy");
        for (y, pipe) in [(0, "L"), (1000, "L2"), (2000, "U3")] {
            assert_eq!(desk.call("paste", json!({"text": text, "at": [3000, y]})), true);
            assert_eq!((desk.seated_in(), desk.troubles()), (vec![pipe.into()], vec![]));
        }
    }
}

#[test]
fn a_fitting_that_is_placed_or_dragged_on_stacked_pipes_is_in_none_until_it_has_a_height_or_deck() {
    for mut desk in stacks() {
        desk.call("place", json!({"kind": "valve", "from": [3000, 0], "to": [3000, 0]}));
        desk.assert_seated_in_none();
        let valve = desk.selected().remove(0);
        desk.drag(&[&valve], [0.0, 1000.0]);
        desk.assert_seated_in_none();
        let (field, value) = if desk.host.layout.get("L.deck").is_some() { ("deck", 1) } else { ("z", 500) };
        desk.edit(json!({"op": "set", "values": {format!("{valve}.{field}"): value}}));
        desk.drag(&[&valve], [500.0, 0.0]);
        assert_eq!((desk.seated_in(), desk.troubles()), (vec!["L2".into()], vec![]));

        desk.drag(&["V"], [500.0, 0.0]);
        assert_eq!((desk.seated_in(), desk.troubles()), (vec!["L".into()], vec![]));
    }
}

#[test]
fn a_fitting_with_its_own_height_is_repeated_down_its_falling_pipe() {
    let mut desk = Desk::new(&[]);
    desk.edit(
        json!({"op": "create", "shape": "P", "kind": "pipe", "x2": 5000, "z1": 1000, "z2": 500, "bore": 50,
        "start_open": "x", "end_open": "x"}),
    );
    desk.edit(json!({"op": "create", "shape": "V", "kind": "valve", "x": 900, "y": -100, "w": 200, "h": 200, "z": 900}));
    desk.edit(json!({"op": "define", "constraint": "c", "eq": "V.cy = P.y1"}));
    desk.select(&["V"]);
    desk.call("repeat", json!({"copies": "1", "across": "2000", "down": ""}));
    assert_eq!((desk.seated_in(), desk.troubles()), (vec!["P".into()], vec![]));
    let copy = desk.selected().remove(0);
    assert_eq!(desk.mm([&format!("{copy}.z")]), [700.0]);
}

#[test]
fn a_check_valve_on_a_riser_still_flows_upwards_when_all_is_turned() {
    let mut desk = Desk::new(&[]);
    desk.edit(json!({"op": "create", "shape": "R", "kind": "pipe", "bore": 50, "z2": 2000}));
    desk.edit(json!({"op": "create", "shape": "V", "kind": "valve", "x": -135, "y": -90, "w": 270, "h": 180, "z": 500,
        "facing": "right", "valve_type": "check"}));
    assert!(desk.define("V.cx = R.x1") && desk.define("V.cy = R.y1"));
    desk.select(&["R", "V"]);
    for facing in ["up", "right", "up"] {
        desk.call("turn", json!({"turn": "clockwise"}));
        assert_eq!(desk.text("V.facing"), facing);
    }
}

#[test]
fn a_fitting_is_seated_on_a_riser_and_goes_with_it() {
    let mut desk = Desk::with_specified_pipe();
    assert_eq!(desk.call("addRiser", json!({"typed": "2000"})), true);
    let (riser, listed) = (desk.selected().remove(0), desk.wrongs());
    let whole = desk.cuts(&riser);
    let valve = desk.put("valve", [2000, 0]);
    assert_eq!(desk.of(&valve, ["cx", "cy", "z"]), [2000.0, 0.0, 1000.0]);
    let cuts = desk.cuts(&riser);
    assert!(cuts.len() == 2 && cuts.iter().sum::<f64>() < whole[0], "{cuts:?}");
    assert_eq!(desk.wrongs(), listed);

    desk.edit(json!({"op": "create", "shape": "W", "kind": "valve", "x": 2900, "y": 950, "w": 200, "h": 100, "z": 1600, "sits_open": "spare"}));
    desk.drag(&["W"], [-1000.0, -1000.0]);
    let cuts = desk.cuts(&riser);
    assert_eq!((cuts.len(), desk.wrongs()), (3, listed));
    desk.drag(&[&riser], [500.0, 0.0]);
    assert_eq!(
        (desk.of(&valve, ["cx"]), desk.of("W", ["cx"]), desk.cuts(&riser)),
        ([2500.0], [2500.0], cuts)
    );
}
