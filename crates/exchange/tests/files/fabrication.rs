//! Specifications, and what the shop makes of pipes that have one. `docs/fabrication.md` works the skid out by hand.

use loft_exchange::{Bill, Listing, Stock, write_spec};
use loft_layout::{Edit, Reading, Ruling, Sign};
use loft_piping::LayoutPiping;
use loft_piping::spec::specifications;
use serde_json::json;

use super::*;

pub const SKID: &str = include_str!("../../../../examples/skid.jsonl");
pub const SPEC: &str = include_str!("../../../../examples/specification.csv");
const NOTHING: [&str; 0] = [];

pub fn import_spec(layout: &mut Layout, name: &str, list: &str) -> Result<Report, String> {
    let plan = Incoming::read_spec(name, list.as_bytes(), Default::default()).and_then(|it| it.plan(layout));
    plan.and_then(|plan| plan.apply(layout)).map_err(|error| error.to_string())
}

pub fn skid() -> Layout {
    let (mut layout, _) = open("skid.jsonl", SKID);
    import_spec(&mut layout, "CS150", SPEC).unwrap();
    layout
}

pub fn edit(layout: &mut Layout, edit: serde_json::Value) -> Edit {
    let request = loft_formats::parse_edit(&edit.to_string()).unwrap();
    let edit = layout.author(Writer::from_random(layout.latest_time() + 2), 0, &request).unwrap().edit;
    Edit::decode(&edit.encode()).unwrap()
}

pub fn set(layout: &mut Layout, values: serde_json::Value) -> Edit {
    edit(layout, json!({"op": "set", "values": values}))
}

pub fn paper(layout: &Layout, listing: Listing, columns: &[&str]) -> Vec<String> {
    let mut file = Vec::new();
    let stock = Stock { layout, release: None, absence: None, part: None };
    Bill::new(None, "", listing, true).unwrap().write(&stock, None, &mut file).unwrap();
    let answer: serde_json::Value = serde_json::from_slice(&file).unwrap();
    let row = |row: &serde_json::Value| {
        let cells = columns.iter().map(|it| &row[it]).filter(|it| !it.is_null());
        Vec::from_iter(cells.map(|it| it.as_str().map_or(it.to_string(), Into::into))).join(" ")
    };
    answer["rows"].as_array().unwrap().iter().map(row).collect()
}

pub fn cuts(layout: &Layout) -> Vec<String> {
    paper(layout, Listing::Cuts, &["id", "from_fitting", "length_mm", "to_fitting"])
}

fn bill(layout: &Layout) -> Vec<String> {
    paper(layout, Listing::Totals, &["quantity", "kind", "part", "bore", "to_bore", "angle_deg", "length_mm"])
}

pub fn problems(layout: &Layout) -> Vec<String> {
    layout.problems().into_iter().map(|it| format!("{}: {}", it.kind.as_str(), it.message)).collect()
}

/// Pipes A, B and so on of the example's specification, each from and to a place, and with a bore. An end is tied to each
/// earlier pipe that has an end there, or else to the first that it is on, or else is declared open.
pub fn piping(pipes: &[([i64; 3], [i64; 3], i64)]) -> Layout {
    let (mut layout, mut count) = (Layout::new(), 0);
    import_spec(&mut layout, "CS150", SPEC).unwrap();
    for (&([x1, y1, z1], [x2, y2, z2], bore), name) in pipes.iter().zip('A'..) {
        let create = json!({"op": "create", "shape": name, "kind": "pipe", "spec": "CS150", "bore": bore,
            "x1": x1, "y1": y1, "z1": z1, "x2": x2, "y2": y2, "z2": z2});
        edit(&mut layout, create);
        let earlier = || pipes.iter().zip('A'..name);
        let at_an_end = earlier().find_map(|(it, host)| {
            Some((host, [it.0, it.1].iter().position(|&end| end == [x1, y1, z1])? + 1))
        });
        let ties = match at_an_end {
            Some((host, end)) => {
                vec![format!("{name}.x1 = {host}.x{end}"), format!("{name}.y1 = {host}.y{end}")]
            }
            None if name > 'A' && y1 == pipes[0].0[1] => vec![format!("{name}.y1 = A.y1")],
            None => Vec::new(),
        };
        for eq in ties {
            count += 1;
            edit(&mut layout, json!({"op": "define", "constraint": format!("c{count}"), "eq": eq}));
        }
    }
    for problem in layout.problems() {
        if let Some(loft_piping::Remedy::Declare(name)) = problem.remedy {
            set(&mut layout, json!({name: "open"}));
        }
    }
    layout
}

pub fn put(layout: &mut Layout, name: &str, kind: &str, [x, w]: [i64; 2]) {
    let create = json!({"op": "create", "shape": name, "kind": kind, "x": x, "y": -65, "w": w, "h": 130, "facing": "right"});
    edit(layout, create);
    edit(
        layout,
        json!({"op": "define", "constraint": name, "eq": format!("{name}.cy = A.y1"), "adjust": [format!("{name}.y")]}),
    );
}

pub const MAIN: ([i64; 3], [i64; 3], i64) = ([0, 0, 0], [2000, 0, 0], 50);

#[test]
fn the_skid_is_cut_and_billed_as_the_manual_works_it_out() {
    let layout = skid();
    assert_eq!(problems(&layout), NOTHING);
    assert_eq!(
        cuts(&layout),
        [
            "P3 reducer 856",
            "P1 F1 1234 F2",
            "P1 F3 1221.5 elbow",
            "R1 elbow 2844 elbow",
            "P2 elbow 1856 tee",
            "P2 tee 5897 elbow",
            "P4 elbow 1330.714 reducer",
            "P5 reducer 1367.714"
        ]
    );
    assert_eq!(
        bill(&layout),
        [
            "1 elbow 50 45",
            "2 elbow 50 90",
            "3 flange 50",
            "1 pipe 25 856",
            "4 pipe 50 14383.214",
            "1 pipe 80 1367.714",
            "1 reducer 50 25",
            "1 reducer 80 50",
            "1 tank",
            "1 tee 50",
            "1 valve 50",
            "1 weld 25",
            "13 weld 50",
            "1 weld 80"
        ]
    );
    let (again, _) = open("again.jsonl", export(&layout, Format::Jsonl, None));
    assert_eq!((cuts(&again), bill(&again)), (cuts(&layout), bill(&layout)));
    assert!(!export(&layout, Format::Svg, None).contains("spec/"), "a row is not drawn");
}

#[test]
fn any_other_angle_is_a_bend_and_two_pipes_in_line_share_a_gap() {
    // A 3-4-5 corner turns by 36.87 degrees, and its half angle has a tangent of a third.
    let layout = piping(&[MAIN, ([2000, 0, 0], [2800, 0, 600], 50), ([2800, 0, 600], [3600, 0, 1200], 50)]);
    assert_eq!(cuts(&layout), ["A 1972.667 elbow", "B elbow 971.667 weld", "C weld 999"]);
    assert_eq!(bill(&layout), ["1 elbow 50 36.87 48.906", "3 pipe 50 3943.334", "3 weld 50"]);
}

#[test]
fn a_fitting_is_of_the_largest_bore_and_each_smaller_leg_has_a_reducer() {
    let corner = piping(&[MAIN, ([2000, 0, 0], [2000, 1000, 0], 100)]);
    assert_eq!(cuts(&corner), ["A 1741 reducer", "B elbow 845"]);
    let branch = piping(&[MAIN, ([1000, 0, 0], [1000, 1000, 0], 100)]);
    assert_eq!(cuts(&branch), ["A 788 reducer", "A reducer 788", "B tee 892"]);
    assert_eq!(
        bill(&branch),
        ["1 pipe 50 1576", "1 pipe 100 892", "2 reducer 100 50", "1 tee 100", "2 weld 50", "3 weld 100"]
    );
}

#[test]
fn a_tee_is_the_same_whether_it_is_drawn_or_three_ends_meet() {
    let mut drawn = piping(&[MAIN, ([1000, 0, 0], [1000, 1000, 0], 50)]);
    put(&mut drawn, "T", "tee", [935, 130]);
    assert_eq!(cuts(&drawn), ["A 934 T", "A T 934", "B T 934"]);
    let half = [1000, 0, 0];
    let ends = piping(&[([0; 3], half, 50), (half, [2000, 0, 0], 50), (half, [1000, 1000, 0], 50)]);
    assert_eq!(cuts(&ends), ["A 934 tee", "B tee 934", "C tee 934"]);
    assert_eq!(bill(&drawn)[1..], bill(&ends)[1..]);
    assert_eq!([problems(&drawn), problems(&ends)], [NOTHING; 2]);
}

#[test]
fn a_flange_keeps_its_middle_unless_its_face_is_against_something() {
    let mut layout = piping(&[MAIN]);
    put(&mut layout, "F", "flange", [475, 50]);
    put(&mut layout, "G", "flange", [1000, 50]);
    put(&mut layout, "H", "flange", [1053, 50]);
    put(&mut layout, "I", "flange", [1950, 50]);
    assert_eq!(cuts(&layout), ["A 466.25 F", "A F 450.75 G", "A H 816 I"]);
    assert_eq!(bill(&layout), ["4 flange 50", "1 pipe 50 1733", "5 weld 50"]);
}

#[test]
fn a_long_pipe_is_cut_into_lengths_of_stock_and_leaves_no_stub() {
    let long = |length| cuts(&piping(&[([0; 3], [length, 0, 0], 50)]));
    assert_eq!(long(6000), ["A 6000"]);
    assert_eq!(long(13_000), ["A 6000 weld", "A weld 6000 weld", "A weld 996"]);
    assert_eq!(long(6002), ["A 3000 weld", "A weld 3000"]);
}

#[test]
fn two_fittings_a_gap_apart_share_a_weld_and_any_closer_are_a_problem() {
    let step =
        |rise| piping(&[MAIN, ([2000, 0, 0], [2000, rise, 0], 50), ([2000, rise, 0], [4000, rise, 0], 50)]);
    assert_eq!(bill(&step(154)), ["2 elbow 50 90", "3 pipe 50 3844", "3 weld 50"]);
    assert_eq!(problems(&step(154)), NOTHING);
    assert_eq!(problems(&step(100)), ["short: B is 56 mm too short between the elbow and the elbow"]);
    assert_eq!(cuts(&step(100)), ["A 1922 elbow", "B #error", "C elbow 1922"]);
}

#[test]
fn what_cannot_be_told_is_a_problem_and_has_no_length() {
    let corner = || piping(&[MAIN, ([2000, 0, 0], [2000, 1000, 0], 50)]);
    let changed = |values| {
        let mut layout = corner();
        set(&mut layout, values);
        layout
    };
    let mut bare = corner();
    import_spec(&mut bare, "CS150", "bore,gap\n50,2").unwrap();
    let mut valved = piping(&[MAIN, ([2000, 0, 0], [3000, 0, 0], 80)]);
    put(&mut valved, "V", "valve", [1865, 270]);
    let branch = |to| ([1000, 0, 0], to, 50);
    for (layout, start) in [
        (changed(json!({"B.bore": 51})), "spec: B is of “CS150” at bore 51, and no specification"),
        (changed(json!({"A.spec": "cs150", "B.spec": "cs150"})), "spec: A is of “cs150” at bore 50"),
        (bare, "spec: A needs the elbow90 of “CS150” at bore 50"),
        (
            changed(json!({"B.spec": ""})),
            "joint: A is of “CS150”, and is welded to B, which has no specification",
        ),
        (changed(json!({"A.deck": 2, "B.deck": 3})), "joint: A and B are on different decks"),
        (piping(&[MAIN, branch([2000, 1000, 0])]), "joint: A and B meet at angles that no tee has"),
        (
            piping(&[MAIN, branch([1000, 900, 0]), branch([1000, -900, 0])]),
            "joint: A, B and C meet from more",
        ),
        (valved, "joint: A and B differ in bore at V"),
    ] {
        assert!(problems(&layout).first().is_some_and(|it| it.starts_with(start)), "{:?}", problems(&layout));
        assert_eq!(cuts(&layout)[0], "A #error", "{start}");
    }
}

#[test]
fn two_systems_meet_only_at_a_valve_with_or_without_a_specification() {
    let mut layout = piping(&[MAIN, ([1000, 0, 0], [1000, 1000, 0], 50), ([2000, 0, 0], [3000, 0, 0], 50)]);
    set(&mut layout, json!({"A.system": "ballast", "B.system": "Ballast", "C.system": "fuel"}));
    let mixed = ["system: C (fuel) is joined to A (ballast), with no valve between the two systems"];
    assert_eq!(problems(&layout), mixed);
    set(&mut layout, json!({"A.spec": "", "B.spec": "", "C.spec": ""}));
    assert_eq!(problems(&layout), mixed);
    assert_eq!(paper(&layout, Listing::Cuts, &["length_mm", "allowances"])[0], "2000 none: no specification");
}

#[test]
fn a_broken_relation_does_not_hide_that_two_pipes_have_come_apart() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 1000, 0], 50)]);
    edit(
        &mut layout,
        json!({"op": "define", "constraint": "legs", "eq": "B.length = A.length", "restate": true}),
    );
    edit(&mut layout, json!({"op": "remove", "constraint": "c1"}));
    set(&mut layout, json!({"B.start_on": "A", "B.x1": 2300}));
    let found = problems(&layout).join("\n");
    assert!(
        found.contains("B.length = A.length is out by") && found.contains("B ends 300 mm off"),
        "{found}"
    );
}

#[test]
fn a_valve_on_a_riser_closes_only_an_end_that_it_reaches() {
    let mut layout = piping(&[([0, 0, 0], [0, 0, 3000], 50)]);
    put(&mut layout, "V", "valve", [-100, 200]);
    set(&mut layout, json!({"V.z": 1000}));
    assert_eq!(problems(&layout), NOTHING);
    set(&mut layout, json!({"A.start_open": ""}));
    assert_eq!(problems(&layout), ["loose: A has an open end at 0, 0"]);
    set(&mut layout, json!({"V.z": 100}));
    assert_eq!(problems(&layout), NOTHING);
}

#[test]
fn a_flange_against_a_valve_on_a_fall_is_bolted_to_it_or_a_problem() {
    let mut layout = piping(&[([0, 0, 0], [6000, 0, 600], 50)]);
    put(&mut layout, "F", "flange", [1315, 50]);
    put(&mut layout, "V", "valve", [1365, 270]);
    assert_eq!((cuts(&layout).len(), problems(&layout)), (2, Vec::new()));
    set(&mut layout, json!({"A.z2": 1600}));
    assert_eq!(cuts(&layout), ["A #error"]);
    assert!(problems(&layout)[0].starts_with("joint: F is drawn against V, and A falls so steeply"));
}

fn freeze(layout: &mut Layout, query: &str) {
    let sign = Sign { name: "block".into(), owner: "ann".into(), ..Sign::default() };
    let request = loft_formats::freeze_where(layout, sign.into(), &query.parse().unwrap()).unwrap();
    layout.author(Writer::from_random(7), 0, &request).unwrap();
    judge(layout);
}

pub fn judge(layout: &mut Layout) {
    let verdicts = layout.judge(&[]).unwrap();
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
}

#[test]
fn a_thaw_leaves_no_problem_with_the_rows_that_were_frozen() {
    let mut layout = skid();
    freeze(&mut layout, "id = P2");
    edit(&mut layout, json!({"op": "thaw", "freeze": "block"}));
    judge(&mut layout);
    assert_eq!((layout.freezes().count(), problems(&layout)), (0, Vec::new()));
}

#[test]
fn nor_with_a_shape_that_never_had_a_size() {
    let mut layout = Layout::new();
    edit(&mut layout, json!({"op": "create", "shape": "Std", "kind": "box", "size": 50}));
    freeze(&mut layout, "id = Std");
    edit(&mut layout, json!({"op": "thaw", "freeze": "block"}));
    judge(&mut layout);
    assert_eq!(problems(&layout), NOTHING);

    set(&mut layout, json!({"Std.h": 10}));
    freeze(&mut layout, "id = Std");
    edit(&mut layout, json!({"op": "thaw", "freeze": "block"}));
    judge(&mut layout);
    assert_eq!(problems(&layout), ["flat: Std has no width"]);
}

#[test]
fn a_shape_that_was_given_no_size_on_purpose_is_still_flat_after_a_thaw() {
    let mut layout = Layout::new();
    edit(&mut layout, json!({"op": "create", "shape": "A", "kind": "box", "w": 50, "h": 50}));
    set(&mut layout, json!({"A.w": 0, "A.h": 0}));
    freeze(&mut layout, "id = A");
    assert_eq!(problems(&layout), ["flat: A has no width"]);
    edit(&mut layout, json!({"op": "thaw", "freeze": "block"}));
    judge(&mut layout);
    assert_eq!(problems(&layout), ["flat: A has no width"]);
}

#[test]
fn each_thaw_tells_anew_whether_a_shape_ever_had_a_size_and_shows_no_attribute_for_it() {
    let mut layout = Layout::new();
    edit(&mut layout, json!({"op": "create", "shape": "A", "kind": "box"}));
    let count = |layout: &Layout| layout.shape("A").unwrap().attributes().count();
    let (before, mut listed) = (count(&layout), Vec::new());
    for is_set in [false, false, true, false] {
        if is_set {
            set(&mut layout, json!({"A.w": 5}));
            set(&mut layout, json!({"A.w": 0}));
        }
        freeze(&mut layout, "id = A");
        let while_frozen = problems(&layout);
        edit(&mut layout, json!({"op": "thaw", "freeze": "block"}));
        judge(&mut layout);
        layout = Layout::load(&layout.snapshot()).unwrap();
        assert_eq!((problems(&layout), count(&layout)), (while_frozen, before));
        listed.push(problems(&layout).len());
    }
    assert_eq!(listed, [0, 0, 1, 1]);
}

#[test]
fn no_change_of_a_specification_recuts_a_frozen_pipe_without_a_problem() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 1000, 0], 100), ([0, 900, 0], [900, 900, 0], 80)]);
    import_spec(&mut layout, "CS150", &SPEC.replace(",6000,6000", ",,")).unwrap();
    let (mut unaware, mut by_ids, before) = (layout.clone(), layout.clone(), cuts(&layout));
    freeze(&mut layout, "id = A");
    assert_eq!(problems(&layout), NOTHING);
    let refusal = import_spec(&mut layout, "CS150", SPEC).unwrap_err();
    assert!(refusal.contains("the row for bore 50 is in") && refusal.contains("block"), "{refusal}");
    import_spec(&mut layout, "CS150", &SPEC.replace(",6000,6000", ",,").replace("300,323.8", "300,324"))
        .unwrap();

    let changes = json!({"'spec/CS150/100'.spec_elbow90": 9, "'spec/CS150/50'.spec_stock": 500, "B.bore": 50, "A.z2": 70});
    layout.apply(&set(&mut unaware, changes));
    layout.solve();
    assert_eq!((cuts(&layout), problems(&layout)), (before, Vec::new()));
    layout.apply(&edit(&mut unaware, json!({"op": "delete", "shape": "spec/CS150/100"})));
    layout.solve();
    assert!(problems(&layout)[0].starts_with("breach"));

    edit(&mut by_ids, json!({"op": "freeze", "freeze": "alone", "shapes": ["C"]}));
    set(&mut by_ids, json!({"'spec/CS150/80'.spec_stock": 500}));
    assert!(problems(&by_ids)[0].contains("is cut to 500 and 398 mm, where it was frozen at 900 mm"));
}

#[test]
fn the_file_of_a_part_has_its_rows_and_its_context() {
    let (layout, mut file) = (skid(), Vec::new());
    let query = "id in (P4, P5)".parse().unwrap();
    loft_exchange::export(&layout, Format::Jsonl, Some(&query), &mut file).unwrap();
    let (part, report) = open("part.jsonl", &file);
    let (mut bill, mut list) = (Bill::new(None, "", Listing::Cuts, false).unwrap(), Vec::new());
    bill.lacks = report.lacks;
    bill.write(&Stock { layout: &part, release: None, absence: None, part: None }, None, &mut list).unwrap();
    let list = String::from_utf8(list).unwrap();
    assert!(
        list.contains("P4,1,1330.714") && !list.contains("P2,") && list.contains("P5,1,1367.714"),
        "{list}"
    );

    let mut yard = Layout::new();
    import_spec(&mut yard, "CS150", SPEC).unwrap();
    assert_eq!(import(&mut yard, "part.jsonl", &file).unwrap().shapes, 2, "it has those rows already");
}

pub fn written(layout: &Layout) -> String {
    let mut file = Vec::new();
    write_spec(&specifications(layout)["S"], &mut file).unwrap();
    String::from_utf8(file).unwrap()
}

pub fn read(list: &str) -> Result<String, String> {
    let mut layout = Layout::new();
    import_spec(&mut layout, "S", list).map(|_| written(&layout))
}

#[test]
fn a_list_is_read_as_people_save_it() {
    let plain =
        read("bore,outside,elbow90,gap,stock,elbow90_part\n50,60.3,76,1.6,6000,E-1\n80,88.9,,0,,").unwrap();
    assert_eq!(plain.lines().nth(1), Some("50,60.3,76,,,,,,1.6,6000,,,E-1,,,,,"));
    for list in [
        &*plain,
        "\u{feff}Class 150;;\r\n\r\nDN;OD (mm);90° elbow;Weld gap;Stock length;Elbow 90 part no.;Price\r\n;mm;mm;mm;mm;;\r\nDN50;60,3;76;1,6;6 000;E-1;9\r\n\r\nDN 80;88,9;-;0;n/a;;\r\nChecked by AB\r\n",
        "Gap\tBore\tOutside\tELBOW90\tstock\telbow90_part\n0\t80\t88.9\n1.6 mm\t50\t60.3\t76\t6000\t E-1 ",
    ] {
        assert_eq!(read(list).as_ref(), Ok(&plain), "{list}");
    }
    for (list, cause) in [
        ("size,length\n50,76", "needs a row of headings"),
        ("bore,stock (m)\n50,6", "line 1: the column stock (m) must be in millimetres"),
        ("bore,tee\"\n50,2.5", "must be in millimetres"),
        ("bore,tee\nmm,in\n50,2.5", "line 2: lengths must be in millimetres"),
        ("bore,stock\n50,6", "line 2: the stock 6 cannot be in millimetres"),
        ("bore,tee,stock\n50,\"64,5\",\"6,000\"", "decimal comma or a thousands comma"),
        ("bore,gap\n50,1,6", "line 2: the row has 3 cells"),
        ("bore,gap\n50,01-Jun", "is not a length"),
        ("bore,tee\n50,64\n50,65", "line 3: an earlier row has other figures"),
        ("bore,tee\n50,-64", "must be more than 0"),
        ("bore,tee\n,64", "has no bore"),
        ("bore,tee,tee_part\n50,64,1.23E+11", "is no part number"),
        ("bore,tee", "no rows"),
    ] {
        assert!(read(list).is_err_and(|it| it.contains(cause)), "{list}: {:?}", read(list));
    }
}

#[test]
fn a_list_replaces_its_specification_even_one_that_was_imported_twice_at_once() {
    let mut layout = piping(&[MAIN]);
    let row = |tee| json!({"op": "create", "shape": "spec/S/50", "kind": "spec_row", "spec_tee": tee});
    set(&mut layout, json!({"A.spec": "S"}));
    let mut apart = layout.clone();
    set(&mut apart, json!({"A.label": "later"}));
    edit(&mut layout, row(64));
    layout.apply(&edit(&mut apart, row(65)));
    layout.solve();
    assert!(problems(&layout)[0].contains("imported twice"), "{:?}", problems(&layout));
    import_spec(&mut layout, "S", "bore,part\n50,ST-50\n80,ST-80").unwrap();
    assert_eq!((problems(&layout), bill(&layout)), (Vec::new(), vec!["1 pipe ST-50 50 2000".into()]));
    assert_eq!(written(&layout), read("bore,part\n50,ST-50\n80,ST-80").unwrap());
    assert_eq!(import_spec(&mut layout, "S", "bore,part\n50,ST-50").unwrap().rows, Some([1, 1]));
}

#[test]
fn in_a_stored_layout_they_count_only_once_they_are_turned_on() {
    let pipe = r#"{"op":"create","shape":"A","kind":"pipe","x2":400,"bore":50,"z2":300,"spec":"A106","start_open":"a","end_open":"b"}"#;
    let (mut layout, request) = (Layout::new(), loft_formats::parse_edit(pipe).unwrap());
    layout.authoring_at_level_7(true, |it| it.author(Writer::from_random(1), 0, &request)).unwrap();
    set(&mut layout, json!({"A.z1": 0, "A.spec": "A53"}));
    assert_eq!(said(&layout), ["400 none: specs are not turned on; heights are not turned on"]);
    assert_eq!(problems(&layout), NOTHING);

    let (mut copy, before) = (Layout::load(&layout.snapshot()).unwrap(), layout.digest());
    let mut frozen = layout.clone();
    copy.apply(&edit(&mut layout, json!({"op": "turn_on", "what": "heights"})));
    copy.solve();
    for layout in [&copy, &Layout::load(&layout.snapshot()).unwrap()] {
        assert_eq!(said(layout), ["500 none: specs are not turned on"]);
    }
    assert!(copy.digest() == layout.digest() && layout.digest() != before);

    freeze(&mut frozen, "id = A");
    edit(&mut frozen, json!({"op": "turn_on", "what": "heights"}));
    assert!(
        problems(&frozen)[0].contains("is cut to 500 mm, where it was frozen at 400"),
        "{:?}",
        problems(&frozen)
    );
}

#[test]
fn in_any_other_layout_the_first_edit_that_has_them_turns_them_on() {
    let (mut layout, _) = open("spool.jsonl", include_str!("spool.jsonl"));
    let request = loft_formats::parse_edit(r#"{"op":"set","values":{"X.z1":5}}"#).unwrap();
    layout.rehearse(Writer::from_random(3), 0, &request).unwrap();
    assert!(!layout.reads(Reading::Heights) && !layout.passes_over(Reading::Heights));
    layout.author(Writer::from_random(3), 0, &request).unwrap();
    assert_eq!(Reading::ALL.map(|it| layout.reads(it)), [true, false]);

    let line = |n| format!("{}\n", json!({"shape": format!("P{n}"), "kind": "pipe", "y1": n, "z2": 9}));
    let (large, _) = open("large.jsonl", String::from_iter((0..40_000).map(line)));
    assert!(Layout::load(&large.snapshot()).unwrap().reads(Reading::Heights));
}

#[test]
fn they_count_however_the_first_comes() {
    let define = |eq: &str| json!({"op": "define", "constraint": "top", "eq": eq});
    let (rise, batch) =
        (json!({"op": "set", "values": {"P.z2": 400}}), |it| json!({"op": "batch", "edits": it}));
    let ways = [
        define("P.z2 := 400"),
        define("P.z2 = 400"),
        define("P.z2 := P.z1 + P.x2 + 100"),
        batch(json!([{"op": "check", "check": "k", "rule": "P.z2 >= 0"}, rise])),
        batch(json!([rise, {"op": "freeze", "freeze": "block", "shapes": ["P"]}])),
    ];
    let pipe = json!({"op": "create", "shape": "P", "kind": "pipe", "x2": 300, "bore": 50});
    for way in ways {
        let mut layout = Layout::new();
        edit(&mut layout, pipe.clone());
        edit(&mut layout, way.clone());
        assert_eq!(said(&layout), ["500 none: no specification"], "{way}");
    }
    let mut layout = Layout::new();
    edit(&mut layout, batch(json!([pipe, define("P.spec := \"CS150\"")])));
    assert!(layout.reads(Reading::Specs));
}

#[test]
fn a_shape_that_returns_has_heights_that_count_only_if_it_had_none() {
    for (had, counts) in [(json!({"z2": 7}), false), (json!({}), true)] {
        let mut pipe = json!({"op": "create", "shape": "P", "kind": "pipe", "x2": 300});
        pipe.as_object_mut().unwrap().extend(had.as_object().unwrap().clone());
        let [pipe, rise] = [pipe, json!({"op": "set", "values": {"P.z1": 400}})]
            .map(|it| loft_formats::parse_edit(&it.to_string()).unwrap());
        let (mut layout, writer) = (Layout::new(), Writer::from_random(1));
        layout
            .author(writer, 0, &Request::Batch(vec![Request::LeaveOff(Reading::Heights), pipe.clone()]))
            .unwrap();
        let origin = Request::Origin { shape: "P".into(), origin: layout.shape("P").unwrap().id() };
        edit(&mut layout, json!({"op": "delete", "shape": "P"}));
        layout.author(writer, 0, &Request::Batch(vec![pipe, origin, rise])).unwrap();
        assert_eq!(layout.reads(Reading::Heights), counts);
    }
}

#[test]
fn a_slight_turn_is_taken_in_one_weld() {
    let falling = |fall: i64, bore| piping(&[MAIN, ([2000, 0, 0], [4000, 0, -fall], bore)]);
    assert_eq!(cuts(&falling(20, 50)), ["A 1999 weld", "B weld 1999.1"]);
    assert_eq!(bill(&falling(20, 50)), ["2 pipe 50 3998.1", "1 weld 50"]);
    assert_eq!(cuts(&falling(20, 80)), ["A 1953.5 reducer", "B reducer 1953.6"]);
    // These turn by 2.977 and 3.005 degrees.
    assert_eq!([104, 105].map(|fall| bill(&falling(fall, 50)).pop().unwrap()), ["1 weld 50", "2 weld 50"]);
}

/// Joins N, a pipe in line or a tank, to the end of A.
fn join(layout: &mut Layout, is_pipe: bool) -> Vec<Edit> {
    let (create, x, y) = match is_pipe {
        true => (
            json!({"op": "create", "shape": "N", "kind": "pipe", "spec": "CS150", "bore": 50,
                "x1": 2000, "x2": 3000, "end_open": "open"}),
            "x1",
            "y1",
        ),
        false => (
            json!({"op": "create", "shape": "N", "kind": "tank", "x": 2000, "y": -50, "w": 100, "h": 100}),
            "x",
            "cy",
        ),
    };
    let ties = [("x", format!("N.{x} = A.x2")), ("y", format!("N.{y} = A.y2"))];
    let ties = ties.map(|(id, eq)| json!({"op": "define", "constraint": id, "eq": eq}));
    [create].into_iter().chain(ties).map(|it| edit(layout, it)).collect()
}

#[test]
fn a_swap_at_a_straight_weld_that_is_older_than_the_freeze_and_comes_after_it_is_a_problem() {
    for is_pipe in [true, false] {
        let mut layout = piping(&[MAIN]);
        set(&mut layout, json!({"A.end_open": ""}));
        join(&mut layout, is_pipe);
        let mut apart = layout.clone();
        let swap =
            [vec![edit(&mut apart, json!({"op": "delete", "shape": "N"}))], join(&mut apart, !is_pipe)];
        let later = loft_formats::parse_edit(r#"{"op":"set","values":{"A.label":"later"}}"#).unwrap();
        layout.author(Writer::from_random(3), apart.latest_time() + 1, &later).unwrap();
        freeze(&mut layout, "id = A");
        let before = cuts(&layout);
        assert_eq!(problems(&layout), NOTHING);
        swap.iter().flatten().for_each(|it| {
            layout.apply(it);
        });
        judge(&mut layout);
        assert_ne!(cuts(&layout)[0], before[0]);
        for listed in [problems(&layout), problems(&Layout::load(&layout.snapshot()).unwrap())] {
            assert!(listed.len() == 1 && listed[0].contains("where it was frozen at"), "{listed:?}");
        }
        super::recuts::freeze_as(&mut layout, "again", "ann", "id = A");
        judge(&mut layout);
        assert_eq!(problems(&layout), NOTHING);
    }
}

#[test]
fn a_frozen_pipe_that_gains_or_loses_its_half_of_a_straight_weld_is_a_problem() {
    for is_pipe in [true, false] {
        let mut layout = piping(&[MAIN]);
        set(&mut layout, json!({"A.end_open": ""}));
        join(&mut layout, is_pipe);
        freeze(&mut layout, "id = A");
        let before = cuts(&layout);
        assert_eq!(problems(&layout), NOTHING);
        edit(&mut layout, json!({"op": "delete", "shape": "N"}));
        join(&mut layout, !is_pipe);
        let listed = problems(&layout);
        assert_ne!(cuts(&layout)[0], before[0]);
        assert!(listed.len() == 1 && listed[0].contains("where it was frozen at"), "{listed:?}");
        super::recuts::freeze_as(&mut layout, "again", "ann", "id = A");
        judge(&mut layout);
        assert_eq!(problems(&layout), NOTHING);
    }
}

/// So many pipes from before 0.6.0, which mean something else by `z2` and `spec`.
fn stored(count: i64) -> Layout {
    let pipe = |n| {
        json!({"op": "create", "shape": format!("P{n}"), "kind": "pipe", "x2": 400, "y1": 99 * n, "y2": 99 * n,
                "bore": 50, "z2": 300, "spec": "A106"})
    };
    let batch = json!({"op": "batch", "edits": Vec::from_iter((0..count).map(pipe))});
    let (mut layout, request) = (Layout::new(), loft_formats::parse_edit(&batch.to_string()).unwrap());
    layout.authoring_at_level_7(true, |it| it.author(Writer::from_random(1), 0, &request)).unwrap();
    layout
}

/// What 0.5.0 exports of `stored(1)`.
const OLD_FILE: &str = concat!(
    r#"{"shape":"P0","kind":"pipe","x1":0,"y1":0,"x2":400,"y2":0,"bore":50,"label":"","part":"","z2":300,"spec":"A106"}"#,
    "\n"
);

fn said(layout: &Layout) -> Vec<String> {
    paper(layout, Listing::Cuts, &["length_mm", "allowances"])
}

#[test]
fn every_file_is_cut_as_the_layout_that_it_came_from() {
    for turned_on in [&[][..], &["heights"], &["specs"], &["heights", "specs"]] {
        let (mut layout, mut released) = (stored(1), Vec::new());
        turned_on.iter().for_each(|what| _ = edit(&mut layout, json!({"op": "turn_on", "what": what})));
        edit(&mut layout, json!({"op": "define", "constraint": "c", "eq": "P0.long := P0.length"}));
        loft_exchange::export_released(&layout, &"id = P0".parse().unwrap(), &mut released).unwrap();
        let drawing = export_bytes(&layout, Format::Drawio, None);
        for (name, file) in [("release.jsonl", released), ("ship.drawio", drawing)] {
            let (again, report) = open(name, file);
            assert_eq!(said(&again), said(&layout), "{name} with {turned_on:?}");
            assert_eq!((again.constraint_count(), again.get("P0.long")), (1, layout.get("P0.long")));
            assert_eq!(report.notes.is_empty(), turned_on.len() == 2, "{report:?}");
        }
    }
}

#[test]
fn a_file_that_0_5_0_wrote_keeps_its_bytes_and_its_meaning() {
    let mut released = Vec::new();
    loft_exchange::export_released(&stored(1), &"id = P0".parse().unwrap(), &mut released).unwrap();
    assert_eq!(String::from_utf8(released).unwrap(), OLD_FILE);
    let (layout, report) = open("old.jsonl", OLD_FILE);
    assert_eq!(said(&layout), said(&stored(1)));
    let note = "attributes that do not count in this layout until they are turned on (2): heights, specs";
    assert_eq!(Vec::from_iter(report.notes.iter().map(ToString::to_string)), [note]);

    // Where they count, its user must say that they mean the same.
    let (mut live, drawing) = (skid(), export(&stored(1), Format::Drawio, None));
    for (name, file) in [("old.jsonl", OLD_FILE), ("old.drawio", &drawing)] {
        let refusal = import(&mut live, name, file).unwrap_err();
        assert!(refusal.contains(r#"{"turned_on":"heights"}"#), "{refusal}");
    }
    let consent = "{\"turned_on\":\"heights\"}\n{\"turned_on\":\"specs\"}\n";
    import(&mut live, "old.jsonl", export(&stored(1), Format::Jsonl, None) + consent).unwrap();

    let mixed = export(&skid(), Format::Jsonl, None) + OLD_FILE;
    assert!(refusal("mixed.jsonl", &mixed).contains("count in some of its shapes"));
    assert!(open("mixed.jsonl", mixed + consent).0.reads(Reading::Heights));
}

#[test]
fn an_export_that_a_script_has_rewritten_never_gains_a_meaning() {
    type Rewrite = fn(&str) -> String;
    let spaced: Rewrite = |line| line.replace("\":", "\": ");
    let trimmed: Rewrite = |line| line.replace(r#","part":"""#, "");
    let bare: Rewrite = |line| line.replace(r#","label":"","part":"""#, "");
    let sorted: Rewrite = |line| {
        json!(serde_json::from_str::<std::collections::BTreeMap<String, serde_json::Value>>(line).unwrap())
            .to_string()
    };
    let (mut old, tie) = (stored(2), json!({"op": "define", "constraint": "c", "eq": "P0.y2 = P0.y1"}));
    edit(&mut old, tie);
    let released = |layout: &Layout, rewrite: Rewrite| {
        let mut file = Vec::new();
        loft_exchange::export_released(layout, &"has kind".parse().unwrap(), &mut file).unwrap();
        String::from_iter(String::from_utf8(file).unwrap().lines().map(|it| rewrite(it) + "\n"))
    };
    for rewrite in [spaced, trimmed, bare, sorted] {
        let file = released(&old, rewrite);
        assert_eq!(said(&open("old.jsonl", &file).0), said(&old), "{file}");
        assert!(import(&mut skid(), "old.jsonl", &file).unwrap_err().contains("turned_on"), "{file}");
    }
    // Where they counted, they still do while their place shows it.
    for rewrite in [spaced, trimmed] {
        assert_eq!(said(&open("new.jsonl", released(&skid(), rewrite)).0), said(&skid()));
    }
}

#[test]
fn in_a_file_that_somebody_else_wrote_they_count() {
    let short = OLD_FILE.replace(r#""label":"","part":"","#, "");
    let by_chance = [OLD_FILE.into(), short.replace("P0", "P1"), short.replace("P0", "P2")].concat();
    for file in [&short, &OLD_FILE.replace("\":", "\": "), &by_chance] {
        let (layout, report) = open("own.jsonl", file);
        assert_eq!(Reading::ALL.map(|it| layout.reads(it)), [true; 2], "{file}");
        assert!(report.notes[0].to_string().ends_with("from now on (2): heights, specs"), "{report:?}");
    }
    let report = import(&mut stored(1), "own.jsonl", short.replace("P0", "P1")).unwrap();
    assert!(report.notes[0].text.contains("do not count in this layout"), "{report:?}");
}

#[test]
fn a_layout_file_says_what_is_not_turned_on() {
    let said = |layout: &Layout| paper(layout, Listing::Cuts, &["length_mm", "allowances"]);
    let mut layout = stored(1);
    for _ in 0..2 {
        let file = export(&layout, Format::Jsonl, None);
        let (again, _) = open("again.jsonl", &file);
        assert_eq!((said(&again), export(&again, Format::Jsonl, None)), (said(&layout), file.clone()));
        let refusal = import(&mut skid(), "old.jsonl", file.replace("P0", "Old")).unwrap_err();
        assert!(refusal.contains("count in this layout"), "{refusal}");
        edit(&mut layout, json!({"op": "turn_on", "what": "heights"}));
    }

    // A large file is sent in loads.
    let (file, mut live) = (export(&stored(30_000), Format::Jsonl, None), Layout::new());
    let incoming = Incoming::read("large.jsonl".as_ref(), 0, file.as_bytes(), Default::default()).unwrap();
    let (mut plan, mut clone) = (incoming.plan(&live).unwrap(), live.clone());
    assert!(plan.is_large());
    let mut delivery = plan.rehearse(&mut clone, |_, _| {}).unwrap();
    let writer = Writer::from_random(5);
    while delivery.progress().0 < delivery.progress().1 {
        if let loft_authoring::Next::Make(request) = delivery.next(&live, writer).unwrap() {
            live.author(writer, 0, &request).unwrap();
        }
    }
    assert_eq!([&clone, &live].map(|layout| Reading::ALL.map(|it| layout.passes_over(it))), [[true; 2]; 2]);
}

#[test]
fn heights_that_only_a_length_names_are_not_exported() {
    let (mut layout, _) = open("pipes.jsonl", r#"{"shape":"P","kind":"pipe","x2":400,"bore":50}"#);
    edit(&mut layout, json!({"op": "check", "check": "k", "rule": "P.length >= 500"}));
    edit(&mut layout, json!({"op": "create", "shape": "Q", "kind": "pipe", "y2": 30}));
    edit(&mut layout, json!({"op": "define", "constraint": "c", "eq": "Q.bore := Q.length"}));
    let file = export(&layout, Format::Jsonl, None);
    assert!(
        !file.contains(r#""z1""#) && !export(&layout, Format::Drawio, None).contains("z1&quot;:"),
        "{file}"
    );
    let (mut again, _) = open("again.jsonl", &file);
    assert_eq!(export(&again, Format::Jsonl, None), file);
    set(&mut again, json!({"P.z1": 0, "P.z2": 300}));
    assert_eq!(again.check("k").unwrap().outcome(), loft_layout::raw::Outcome::Holds);
    assert!(export(&again, Format::Jsonl, None).contains(r#""z1":0,"z2":300"#));
}
