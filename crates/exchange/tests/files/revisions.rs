//! What Loft exports comes back as it was, and whatever a drawing says that Loft does not take is reported.

use loft_authoring::Authoring;
use loft_layout::{Ruling, ShapeView, attribute_name};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::*;

const SHIP: &str = r#"{"shape":"V1","kind":"valve","w":100,"h":80,"label":"Inlet","system":"sea"}
    {"shape":"T1","kind":"tank","x":900,"w":200,"h":80,"system":"fresh"}
    {"shape":"P1","kind":"pipe","x1":100,"y1":40,"x2":800,"y2":40,"bore":50,"system":"sea"}
    {"constraint":"c1","eq":"P1.x1 = V1.right"}
    {"constraint":"lock","eq":"V1.x := 0"}
    {"check":"clear","rule":"T1.x >= V1.right + 600"}"#;

#[track_caller]
fn revised(from: &str, to: &str) -> String {
    let file = export(&open("ship.jsonl", SHIP).0, Format::Drawio, None);
    assert!(file.contains(from), "{file}");
    file.replacen(from, to, 1)
}

/// The lines of a layout file in any order, without which attribute each constraint computes.
fn content(layout: &Layout) -> std::collections::BTreeSet<String> {
    let line = |line: &str| {
        let mut object: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        object.remove("computes");
        json!(object).to_string()
    };
    export(layout, Format::Jsonl, None).lines().map(line).collect()
}

const TEXTS: [&str; 10] = ["", "sea", "=1", "a\nb", "<b>&", " x ", "\u{1}", "Background", "0042", "é;-1"];

fn random_layout(seed: u64) -> Layout {
    let (mut random, mut layout) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Layout::new());
    let equations = [
        "@.x = #.right + 50",
        "@.cy = #.cy",
        "@.w = #.w / 3",
        "@.h := 0",
        "@.ratio := #.w / #.h",
        "@.label := \"1:\" & #.w / #.h",
        "@.note := #.part & #.w / #.h",
        "@.part = #.part",
        "@.x1 = #.right",
        "@.y2 = #.cy",
        "@.y2 = #.y + S0.h / 2",
        "@.bore = #.bore * 2",
    ];
    let mut edit = |writer, edit: serde_json::Value| {
        let request = loft_formats::parse_edit(&edit.to_string()).unwrap();
        // Each writer's shapes are made apart, so that their ids can be the same.
        let mut own = if edit["op"] == "create" { Layout::new() } else { layout.clone() };
        if let Ok(authored) = own.author(Writer::from_random(writer), layout.latest_time() + 1, &request) {
            layout.apply(&authored.edit);
            layout.solve();
        }
    };
    for writer in 1..8 {
        let kind =
            *["box", "valve", "pump", "tank", "text", "pipe", "pipe", "bracket"].choose(&mut random).unwrap();
        let mut shape =
            json!({"op": "create", "shape": format!("S{}", random.random_range(0..6)), "kind": kind});
        let fields: &[&str] = if kind == "pipe" { &["x1", "y2", "bore"] } else { &["x", "y", "w", "h"] };
        fields
            .iter()
            .for_each(|&it| shape[it] = json!(*[0.0, 30.0, 60.325, -7.0].choose(&mut random).unwrap()));
        ["label", "part", "system"].into_iter().for_each(|it| shape[it] = json!(TEXTS.choose(&mut random)));
        edit(writer, shape);
    }
    for number in 0..12 {
        let [one, other] = [(); 2].map(|()| format!("S{}", random.random_range(0..6)));
        let eq = equations.choose(&mut random).unwrap().replace('@', &one).replace('#', &other);
        edit(9, json!({"op": "define", "constraint": format!("c{number}"), "eq": eq}));
    }
    layout
}

/// A random edit of what a layout has, under the ids that it shows.
fn random_edit(layout: &Layout, random: &mut impl Rng) -> serde_json::Value {
    let shapes = Vec::from_iter(layout.shapes().map(|it| it.name().into_owned()));
    let constraints = Vec::from_iter(layout.constraints().map(|it| it.name().into_owned()));
    let mut term = |fields: &[&str]| {
        attribute_name(shapes.choose(random).map_or("S0", |it| it), fields.choose(random).unwrap())
    };
    let fields = ["x", "y", "w", "h", "right", "cx", "bottom", "x1", "y2", "bore", "depth"];
    let [a, b, c] = [(); 3].map(|()| term(&fields));
    let [label, part] = [(); 2].map(|()| term(&["label", "part", "system", "note", "depth"]));
    let equations = [
        format!("{a} = {b} + 0.001"),
        format!("{a} = {b} / 3"),
        format!("3 * {a} = 7 * {b} - {c}"),
        format!("{a} = ({b} + {c}) / 2"),
        format!("{a} = 1000000 * {b}"),
        format!("{a} := {b} / {c}"),
        format!("{a} := max({b}, {c}) / 7"),
        format!("{label} = {part}"),
        format!("{label} := {part} & {b} / {c}"),
    ];
    let look = term(&["facing", "mirrored", "valve_type", "encloses", "label_at", "start_on"]);
    let distance = term(&["font", "label_dx", "dx"]);
    let number = *[0.0, 0.001, -7.0, 1000.0, 60.325, 999_999_999.0].choose(random).unwrap();
    let id = format!("c{}", random.random_range(10..18));
    match random.random_range(0..15) {
        0..4 => json!({"op": "define", "constraint": id, "eq": equations.choose(random)}),
        4..7 => json!({"op": "set", "values": {a: number}}),
        7 => json!({"op": "set", "values": {label: TEXTS.choose(random)}}),
        8 | 9 => json!({"op": "remove", "constraint": constraints.choose(random).unwrap_or(&id)}),
        12 | 13 => {
            json!({"op": "set", "values": {look: (["up", "left", "yes", "ball", "S1", ""].choose(random))}})
        }
        14 => json!({"op": "set", "values": {distance: number}}),
        10 => json!({"op": "check", "check": id, "rule": format!("{a} >= {b} / {c}")}),
        _ => json!({"op": "delete", "shape": shapes.choose(random).unwrap_or(&id)}),
    }
}

/// The same after two people have worked on it, mostly unseen by each other.
fn worked_on(seed: u64) -> Layout {
    let (mut random, mut layout) = (rand_chacha::ChaCha8Rng::seed_from_u64(!seed), random_layout(seed));
    for _ in 0..4 {
        for (mut own, writer) in [(layout.clone(), 10), (layout.clone(), 11)] {
            for _ in 0..4 {
                let request = loft_formats::parse_edit(&random_edit(&own, &mut random).to_string()).unwrap();
                if let Ok(authored) = own.author(Writer::from_random(writer), own.latest_time() + 1, &request)
                {
                    layout.apply(&authored.edit);
                }
            }
        }
        layout.solve();
        let verdicts = layout.judge(&[]).unwrap();
        layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
        layout.solve();
    }
    layout
}

/// So many seeds from 0, unless `LOFT_SEEDS` and `LOFT_FIRST_SEED` say otherwise.
fn seeds(count: u64) -> std::ops::Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = number("LOFT_FIRST_SEED", 0);
    first..first + number("LOFT_SEEDS", count)
}

fn has_no_place(shape: ShapeView) -> bool {
    ["x", "y", "w", "h", "x1", "y1", "x2", "y2", "bore"]
        .iter()
        .any(|it| shape.value(it) == Some(Value::Error))
}

fn assert_exports_come_back(mut layout: Layout, seed: u64) {
    for (format, name) in [(Format::Jsonl, "a.jsonl"), (Format::Drawio, "a.drawio")] {
        let (mut file, mut again) = (Vec::new(), Layout::new());
        // A drawing has no place for a shape whose place or size is an error, and its export says so.
        if !loft_exchange::export(&layout, format, None, &mut file).unwrap().left_out.is_empty() {
            assert!(format == Format::Drawio && layout.shapes().any(has_no_place), "seed {seed}");
            continue;
        }
        let report =
            import(&mut again, name, file).unwrap_or_else(|error| panic!("seed {seed}, {name}: {error}"));
        let (now, then) = (content(&again), content(&layout));
        let [gained, lost] = [now.difference(&then), then.difference(&now)].map(Vec::from_iter);
        assert_eq!((gained, report.notes), (lost, Vec::new()), "seed {seed}, {name}");
    }
    let list = export(&layout, Format::Csv, None);
    let report = import(&mut layout, "a.csv", list).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    assert_eq!((report.updated, report.notes), (Some(0), Vec::new()), "seed {seed}");
}

#[test]
fn any_export_imports_as_the_layout_that_it_came_from() {
    seeds(1000).for_each(|seed| assert_exports_come_back(random_layout(seed), seed));
}

#[test]
fn so_does_one_after_concurrent_work() {
    seeds(1000).for_each(|seed| assert_exports_come_back(worked_on(seed), seed));
}

#[test]
fn a_shape_with_all_the_attributes_that_it_can_have_keeps_them() {
    let mut pump = json!({"shape": "E1", "kind": "pump", "w": 90, "h": 60});
    (0..249).for_each(|number| pump[format!("item_{number}")] = json!(number));
    let (layout, _) = open("a.jsonl", pump.to_string());
    assert_eq!(content(&open("a.drawio", export(&layout, Format::Drawio, None)).0), content(&layout));
}

#[test]
fn so_does_one_that_several_authors_have_crowded() {
    for count in [410, 1_230] {
        let mut pump =
            json!({"shape": "E1", "kind": "pump", "w": 90, "h": 60, "part": "K-1", "system": "sea"});
        (0..count).for_each(|number| pump[format!("item_{number}")] = json!(number));
        let (layout, _) = open("a.jsonl", pump.to_string());
        let (again, report) = open("a.drawio", export(&layout, Format::Drawio, None));
        assert!(content(&again) == content(&layout) && report.notes.is_empty(), "{count}: {report:?}");
    }
}

#[test]
fn a_shape_whose_far_side_is_out_of_range_comes_back() {
    for (x, w) in [(1_000_000_000, 1_000_000_000), (-1_000_000_000, -5)] {
        let (layout, _) = open("a.jsonl", json!({"shape": "A", "kind": "box", "x": x, "w": w}).to_string());
        assert_eq!(content(&open("a.drawio", export(&layout, Format::Drawio, None)).0), content(&layout));
    }
}

#[test]
fn a_layout_file_may_be_utf_16() {
    let file: Vec<u8> = format!("\u{feff}{SHIP}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(content(&open("a.jsonl", file).0), content(&open("a.jsonl", SHIP).0));
}

#[test]
fn a_revised_export_is_not_taken_for_the_layouts_own() {
    let (mut layout, _) = open("ship.jsonl", SHIP);
    for (from, to, shape) in [
        ("Inlet", "", "V1"),
        (r#" source="V1""#, "", "P1"),
        (r#" source="V1""#, r#" source="V1" target="T1""#, "P1"),
    ] {
        let report = import(&mut layout, "a.drawio", revised(from, to)).unwrap();
        assert!(note(&report, "shapes that differ").ends_with(shape), "{report:?}");
    }
    let report = import(&mut layout, "a.drawio", revised("Inlet", "Outlet")).unwrap();
    assert!(report.notes.len() == 1 && note(&report, "shapes that differ").ends_with(": V1"), "{report:?}");
    let report = import(&mut layout, "a.drawio", revised("Inlet", "Inlet")).unwrap();
    assert!(report.notes.len() == 1 && !note(&report, "pages left out").is_empty(), "{report:?}");

    let (mut other, _) = open("a.jsonl", r#"{"shape":"Z","kind":"tank","w":500,"h":500}"#);
    let report = import(&mut other, "a.drawio", revised("Inlet", "Inlet")).unwrap();
    assert!(!note(&report, "pages of Loft's own that keep their place").is_empty());
}

#[test]
fn an_export_is_added_once_though_a_shape_of_another_kind_has_one_of_its_ids() {
    let (mut layout, _) = open("a.jsonl", r#"{"shape":"V1","kind":"tank","w":500,"h":500}"#);
    let file = export(&open("ship.jsonl", SHIP).0, Format::Drawio, None);
    assert!(import(&mut layout, "a.drawio", &file).unwrap().shapes > 0);
    let report = import(&mut layout, "a.drawio", &file).unwrap();
    assert!(report.shapes == 0 && report.notes.len() == 1, "{report:?}");
    assert!(!note(&report, "pages left out").is_empty());
    let deletion = loft_layout::Request::Delete { shape: "V1".into() };
    layout.author(loft_layout::Writer::from_random(9), 0, &deletion).unwrap();
    assert_eq!(import(&mut layout, "a.drawio", &file).unwrap().shapes, 0);
}

#[test]
fn an_end_that_is_connected_in_draw_io_is_tied_and_pasted_cells_keep_their_constraints() {
    let (mut layout, _) = open("a.drawio", revised(r#" source="V1""#, r#" source="V1" target="T1""#));
    shift(&mut layout, "T1", [100, 0]);
    assert_eq!(numbers(&layout, "P1", ["x2"]), [1000.0]);
    let (layout, _) = open("a.drawio", revised(r#" loft="">"#, ">"));
    assert!(layout.constraint("lock").is_some() && layout.check("clear").is_some());
}

#[test]
fn an_export_that_is_added_beside_its_original_is_mounted_on_its_own_shapes() {
    let (mut layout, _) = open("ship.jsonl", SHIP.replace(r#""bore":50"#, r#""bore":50,"start_on":"V1""#));
    let file = export(&layout, Format::Drawio, None);
    import_with(
        &mut layout,
        "a.drawio",
        file.as_bytes(),
        ImportOptions { again: true, ..Default::default() },
    )
    .unwrap();
    assert_eq!(text(&layout, "P1_2.start_on"), "V1_2");
}

#[test]
fn other_changes_to_an_export_are_reported() {
    for (from, to, said) in [
        (r#"<object id="P1""#, r#"<object id="P1" bore="80""#, "data that a shape cannot hold"),
        (r#"<object id="P1""#, r#"<object id="P1" system="bilge""#, "data that a shape cannot hold"),
        (r#"value="fresh""#, r#"value="sea""#, "shapes that were moved to another layer"),
        (r#"value="fresh""#, r#"value="no system""#, "shapes that were moved to another layer"),
        ("rounded=1", "ellipse", "shapes that were given another stencil"),
        ("endArrow=none", "endArrow=none;dashed=1", "dashed lines"),
        (r#" source="V1""#, "", "pipes that were disconnected"),
        ("pid2valves.valve", "pid.pumps.pump", "shapes that were given another stencil"),
    ] {
        let (_, report) = open("a.drawio", revised(from, to));
        assert!(report.notes.len() == 1 && !note(&report, said).is_empty(), "{to}: {report:?}");
    }
}

#[test]
fn what_a_drawing_shows_otherwise_is_reported() {
    let with_data = |data: &str, cell: String| {
        format!(r#"<object id="o" {data}>{}</object>"#, cell.replace(r#"id="o" "#, ""))
    };
    let line = |style: &str| loose_edge("o", [0, 0, 90, 70], &format!(r#"style="endArrow=none;{style}""#));
    let valve = vertex("o", [0, 0, 60, 60], r#"style="shape=mxgraph.pid.valves.gate_valve""#);
    let turned = vertex("T", [0, 0, 90, 30], r#"style="rotation=90""#) + &vertex("U", [200, 90, 60, 60], "");
    for (cell, said) in [
        (with_data(r#"bore="1,200""#, line("")), "data that"),
        (with_data(r#"bore="-50""#, line("")), "data that"),
        (with_data(r#"valve_type="ball""#, valve.clone()), "valves whose"),
        (line("dashed=1"), "dashed lines"),
        (line("edgeStyle=entityRelationEdgeStyle"), "edges whose bends"),
        (line("edgeStyle=orthogonalEdgeStyle"), "edges whose bends"),
        (
            turned + &edge("o", r#"source="T" target="U" style="edgeStyle=elbowEdgeStyle""#, &[]),
            "edges whose bends",
        ),
        (with_data(r#"label="%page%, 5%" placeholders="1""#, valve.clone()), "labels that keep"),
        (with_data(r#"label="5% %date{yyyy}%" placeholders="1""#, valve), "labels that keep"),
        (vertex("o", [0, 0, 60, 60], r#"style="shape=mxgraph.pid.pumps.sump_pump""#), "pumps whose"),
        (vertex("o", [0, 0, 60, 60], r#"parent="lost""#), "elements whose group"),
        (vertex("o", [0, 0, 60, 60], r#"style="noLabel=1" value="old""#), "labels that are hidden"),
    ] {
        let (_, report) = draw(std::slice::from_ref(&cell));
        assert!(!note(&report, said).is_empty(), "{cell}: {report:?}");
    }
}

#[test]
fn a_list_in_a_label_keeps_its_own_numbering() {
    for (list, item, label) in [
        ("", "value='7'", "7. A\n8. B"),
        ("type='a'", "", "a. A\nb. B"),
        ("type='I' start='9'", "", "IX. A\nX. B"),
    ] {
        let html = format!("&lt;ol {list}>&lt;li {item}>A&lt;/li>&lt;li>B&lt;/li>&lt;/ol>");
        let (layout, _) = draw(&[vertex("n", [0, 0, 60, 60], &format!(r#"style="html=1" value="{html}""#))]);
        assert_eq!(text(&layout, "n.label"), label);
    }
}

#[test]
fn a_drawing_in_an_svg_may_be_large() {
    let scan = vertex("scan", [0, 0, 60, 60], &format!(r#"style="image={}""#, "A".repeat(11_000_000)));
    let content = model(&scan).replace('<', "&lt;").replace('"', "&quot;");
    assert_eq!(open("a.drawio.svg", format!(r#"<svg content="{content}"/>"#)).1.shapes, 1);
}

#[test]
fn a_picture_has_what_the_screen_shows() {
    let lines = r#"{"shape":"V","kind":"valve","w":90,"h":60,"system":"ballast","label":"V-1"}
        {"shape":"P","kind":"pipe","y1":30,"x2":900,"y2":30,"bore":50,"system":"sea"}
        {"shape":"N","kind":"text","label":"Do not weld"}"#;
    let (layout, _) = open("a.jsonl", lines);
    let svg = export(&layout, Format::Svg, None);
    assert!(
        [r#"<g data-shape="P""#, r#"<g data-shape="V""#, "Do not weld"]
            .map(|it| svg.find(it).unwrap())
            .is_sorted()
    );
    assert!(!svg.contains(r#"font-size="0""#) && export(&layout, Format::Dxf, None).contains("Do not weld"));
}

#[test]
fn a_branch_stays_on_a_riser_that_it_meets_at_an_invisible_box_and_an_overlay_is_reported() {
    let (mut layout, report) = draw(&[
        vertex("tank", [80, 200, 40, 40], ""),
        vertex("top", [80, -40, 40, 40], ""),
        vertex("pump", [0, 80, 40, 40], ""),
        vertex("unseen", [100, 90, 20, 20], r#"style="strokeColor=none;fillColor=none""#),
        edge("riser", r#"source="tank" target="top""#, &[]),
        edge("branch", r#"source="pump" target="unseen""#, &[]),
        loose_edge("one", [300, 0, 400, 0], ""),
        loose_edge("other", [350, 0, 450, 0], ""),
    ]);
    shift(&mut layout, "tank", [80, 0]);
    assert_eq!(run(&layout, "branch"), [[40, 100], [180, 100]]);
    assert!(note(&report, "edges that run on top").contains("(1): other"));
}

#[test]
fn an_end_that_an_equation_of_three_shapes_ties_is_not_tied_again() {
    let tie = r#"{"constraint":"c2","eq":"P1.y2 = T1.y + V1.h / 2","adjust":["P1.y2","T1.y"]}"#;
    let (layout, _) = open("a.jsonl", format!("{}\n{tie}", SHIP.replace("800", "900")));
    assert_eq!(content(&open("a.drawio", export(&layout, Format::Drawio, None)).0), content(&layout));
}

#[test]
fn a_pipe_that_is_given_a_bend_keeps_its_bore_and_its_end() {
    let pipe =
        r#"{"shape":"P1","kind":"pipe","x2":1000,"bore":21.3,"part":"DN15","system":"sea","end_on":"Gone"}"#;
    let bend = r#"as="targetPoint"/><Array as="points"><mxPoint x="500" y="300"/></Array>"#;
    let file = export(&open("a.jsonl", pipe).0, Format::Drawio, None).replace(r#"as="targetPoint"/>"#, bend);
    let layout = open("a.drawio", &file).0;
    let values = |name| ["bore", "part", "system", "end_on"].map(|it| layout.shape(name).unwrap().value(it));
    let [bore, part, system, end] =
        ["bore", "part", "system", "end_on"].map(|it| open("a.jsonl", pipe).0.shape("P1").unwrap().value(it));
    assert_eq!(values("P1"), [bore.clone(), part.clone(), system.clone(), None]);
    assert_eq!(values("P1.2"), [bore, part, system, end]);
}
