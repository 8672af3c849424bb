//! What a drawing means by its symbols and labels is kept, and is drawn so.

use super::*;

const PUMP: &str = "shape=mxgraph.pid.pumps.centrifugal_pump_1";
const VALVE: &str = "shape=mxgraph.pid2valves.valve";

fn styled(style: &str) -> (Layout, Report) {
    draw(&[vertex("A", [0, 0, 100, 100], &format!(r#"style="{style}""#))])
}

fn symbol(layout: &Layout) -> String {
    export(layout, Format::Svg, None).lines().filter(|line| line.starts_with("<g data-shape")).collect()
}

/// Each line of text in the SVG export, with its place.
fn lines(layout: &Layout) -> Vec<(String, [f64; 2])> {
    let line = |line: &str| {
        let at =
            ["x", "y"].map(|it| line.split(&format!(" {it}=\"")).nth(1)?.split('"').next()?.parse().ok());
        Some((line.strip_suffix("</text>")?.rsplit('>').next()?.to_owned(), [at[0]?, at[1]?]))
    };
    export(layout, Format::Svg, None).lines().filter_map(line).collect()
}

#[test]
fn a_pump_points_the_way_that_it_was_turned_and_flipped() {
    let (right, down, left, up) = (" 84 50 ", " 50 84 ", " 16 50 ", " 50 16 ");
    for (turn, tip) in [
        ("", right),
        ("flipH=1", left),
        ("flipV=1", right),
        ("flipH=1;flipV=1", left),
        ("rotation=-90", up),
        ("rotation=90", down),
        ("rotation=180", left),
        ("rotation=350", right),
        ("rotation=90;flipH=1", up),
        ("direction=west", left),
        ("direction=north", up),
        ("direction=south;flipH=1", down),
        ("direction=south;flipV=1", up),
        ("direction=south;rotation=90", left),
    ] {
        let (layout, _) = styled(&format!("{PUMP};{turn}"));
        assert!(symbol(&layout).contains(tip), "{turn}: {}", symbol(&layout));
    }
}

#[test]
fn every_pose_differs_in_each_export_and_comes_back_from_drawio_with_its_pipe() {
    let mut seen = std::collections::BTreeSet::new();
    for turn in
        [0, 90, 180, 270].into_iter().flat_map(|by| [0, 1].map(|flip| format!("rotation={by};flipV={flip}")))
    {
        let (layout, _) = draw(&[
            vertex("A", [0, 0, 100, 100], &format!(r#"style="{VALVE};valveType=angle;{turn}""#)),
            loose_edge("e", [100, 20, 300, 20], ""),
        ]);
        for format in [Format::Svg, Format::Dxf, Format::Drawio] {
            assert!(seen.insert(export(&layout, format, None)), "{turn}");
        }
        let (back, _) = open("back.drawio", export(&layout, Format::Drawio, None));
        assert_eq!((symbol(&back), run(&back, "e")), (symbol(&layout), run(&layout, "e")), "{turn}");
    }
}

#[test]
fn an_exported_valve_that_was_changed_in_drawio_comes_back_changed() {
    let file = export(&styled(&format!("{VALVE};valveType=check;direction=west")).0, Format::Drawio, None);
    let file = file.replace("direction=west", "direction=east").replace("valveType=check", "valveType=ball");
    let (layout, _) = open("edited.drawio", file);
    assert_eq!(["A.facing", "A.valve_type"].map(|it| text(&layout, it)), ["right", "ball"]);
}

#[test]
fn each_type_of_valve_has_its_own_symbol_or_is_reported() {
    let mut seen = std::collections::BTreeSet::from([symbol(&styled(VALVE).0)]);
    for given in ["check", "ball", "globe", "butterfly", "needle", "plug", "angle", "threeWay"] {
        let (layout, report) = styled(&format!("{VALVE};valveType={given}"));
        assert!(seen.insert(symbol(&layout)) && report.notes.is_empty(), "{given}");
    }
    for (stencil, kept) in
        [("check_valve_2", "check"), ("three-way_valve", "three-way"), ("relief_prv", "relief prv")]
    {
        let (layout, report) = styled(&format!("shape=mxgraph.pid.valves.{stencil}"));
        assert_eq!(text(&layout, "A.valve_type"), kept);
        assert_eq!(note(&report, "valves that look like").is_empty(), kept != "relief prv");
    }
    let (layout, report) = styled(&format!("{VALVE};actuator=motor;defState=closed"));
    assert_eq!(["A.actuator", "A.normally"].map(|it| text(&layout, it)), ["motor", "closed"]);
    assert!(note(&report, "actuators").contains("A in"));
}

#[test]
fn markup_that_changes_the_meaning_of_a_label_is_kept() {
    for (html, plain, is_struck) in [
        ("10<sup>5</sup> Pa", "10⁵ Pa", false),
        ("10<SUP><b>-</b>3</SUP> CO<sub>2</sub>", "10⁻³ CO₂", false),
        ("m<span style='font-size:8px; vertical-align: super'>3</span>/h", "m³/h", false),
        ("10<sup>1.5</sup> p<sub>max </sub>x", "10^(1.5) p_(max) x", false),
        ("1<sup>1</sup>/<sub>2</sub>\"", "1 1/2\"", false),
        ("<sup>3</sup>&frasl;<sub>4</sub>", "3/4", false),
        ("<strike>DN50</strike> DN65", "DN65", true),
        ("DN<s>5<b>0</b></s>65<del>x</del>", "DN65", true),
        ("<font style='text-decoration: underline line-through'>A<br>B</font>C", "C", true),
        ("1<span style='display:none'>0</span>5<i hidden>0</i>", "15", false),
        ("<ol start=3><li>Open<ul><li>V1</li></ul></li><li>Shut</ol>", "3. Open\nV1\n4. Shut", false),
    ] {
        let value = quick_xml::escape::escape(html);
        let (layout, report) =
            draw(&[vertex("A", [0, 0, 9, 9], &format!(r#"value="{value}" style="html=1""#))]);
        assert_eq!(
            (&*text(&layout, "A.label"), !note(&report, "labels whose").is_empty()),
            (plain, is_struck)
        );
    }
    let (layout, report) = draw(&[vertex("A", [0, 0, 9, 9], r#"value="DN50" style="fontStyle=9""#)]);
    assert_eq!((&*text(&layout, "A.label"), report.notes.len()), ("", 1));
}

#[test]
fn exports_hold_every_line_and_character_of_a_label() {
    let numbered = Vec::from_iter((1..=60).map(|number| format!("n{number}")));
    for kind in ["box", "text", "valve", "pipe", "frame"] {
        for font in ["", r#","font":12"#] {
            for label in ["Tank1\r\n25m3".into(), numbered.join("\n"), "word ".repeat(900), "x".repeat(3000)]
            {
                let size = if kind == "pipe" { r#""x2":900"# } else { r#""w":400,"h":200"# };
                let (layout, _) = open(
                    "a.jsonl",
                    format!(r#"{{"shape":"A","kind":"{kind}",{size},"label":{label:?}{font}}}"#),
                );
                let (lines, drawing) = (lines(&layout), export(&layout, Format::Dxf, None));
                let whole = String::from_iter(lines.iter().map(|line| &*line.0));
                assert_eq!(whole.replace(' ', ""), label.replace(char::is_whitespace, ""));
                assert!(lines.len() >= label.lines().count() && lines.is_sorted_by(|a, b| a.1[1] < b.1[1]));
                assert!(lines.iter().all(|line| line.0.len() <= 250 && drawing.contains(&line.0)), "{kind}");
            }
        }
    }
}

#[test]
fn a_label_stands_where_it_was_put() {
    for (geometry, offset, x) in
        [("", "", 500.0), (r#"x="-0.9""#, "", 50.0), (r#"x="0.5""#, r#"x="30""#, 780.0)]
    {
        let cell = loose_edge("e", [0, 0, 1000, 0], r#"value="DN50""#)
            .replace("<mxGeometry", &format!("<mxGeometry {geometry}"))
            .replace("</mxGeometry>", &format!(r#"<mxPoint {offset} as="offset"/></mxGeometry>"#));
        let (layout, _) = draw(&[cell]);
        let (back, _) = open("back.drawio", export(&layout, Format::Drawio, None));
        assert_eq!([&layout, &back].map(|it| lines(it)[0].1[0]), [x; 2]);
    }
    let side = |side| {
        lines(&draw(&[vertex("A", [0, 0, 50, 50], &format!(r#"value="V" style="labelPosition={side}""#))]).0)
    };
    assert!(side("left")[0].1[0] < 0.0 && side("right")[0].1[0] > 50.0);
}

#[test]
fn pipes_meet_at_the_centre_of_a_junction_and_join_shapes_that_touch() {
    for (style, branch) in [
        ("shape=waypoint;size=6;perimeter=centerPerimeter", [[200, 100], [200, 120]]),
        ("ellipse;perimeter=none", [[200, 100], [200, 120]]),
        ("", [[200, 120], [200, 120]]),
    ] {
        let (mut layout, report) = draw(&[
            vertex("J", [180, 80, 40, 40], &format!(r#"style="{style}""#)),
            vertex("B", [180, 120, 40, 40], ""),
            edge("branch", r#"source="J" target="B" style="endArrow=none""#, &[]),
        ]);
        assert_eq!((run(&layout, "branch"), report.notes), (branch.into(), vec![]));
        shift(&mut layout, "J", [7, 0]);
        assert_eq!(bounds(&layout, "B")[0], 187);
    }
}

#[test]
fn pipes_that_end_together_short_of_a_vessel_move_with_it_unless_they_pass_it_by() {
    let thick = r#"style="strokeWidth=10""#;
    let (mut layout, _) = draw(&[
        vertex("T", [100, 0, 100, 100], r#"style="shape=mxgraph.pid.vessels.tank""#),
        loose_edge("a", [0, 50, 90, 50], thick),
        loose_edge("b", [40, 50, 90, 50], thick),
        loose_edge("c", [0, 110, 150, 110], thick),
        loose_edge("d", [150, 110, 300, 110], thick),
    ]);
    shift(&mut layout, "T", [30, 0]);
    assert_eq!(["a", "b", "c"].map(|it| run(&layout, it)[1][0]), [120, 120, 150]);
}

#[test]
fn a_shape_in_a_vessel_is_drawn_over_it() {
    let vessels =
        ["shape=mxgraph.pid.vessels.tank", "ellipse", PUMP, "shape=mxgraph.pid.heat_exchangers.heater"];
    for (outer, inner) in
        vessels.iter().flat_map(|outer| ["", vessels[0], vessels[3]].map(|inner| (outer, inner)))
    {
        let (layout, _) = draw(&[
            vertex("outer", [0, 0, 200, 200], &format!(r#"style="{outer}""#)),
            vertex("inner", [80, 80, 40, 40], &format!(r#"style="{inner}""#)),
        ]);
        for file in [symbol(&layout), export(&layout, Format::Drawio, None)] {
            assert!(file.find("\"outer\"").unwrap() < file.find("\"inner\"").unwrap(), "{inner} in {outer}");
        }
    }
}

#[test]
fn a_kind_that_is_nearly_one_of_lofts_is_reported() {
    for (kind, notes) in [("Valve", 1), (" pump ", 1), ("PIPE.", 1), ("valve", 0), ("winch", 0)] {
        let (_, report) = open("a.jsonl", format!(r#"{{"shape":"A","kind":"{kind}"}}"#));
        assert_eq!(report.notes.len(), notes, "{kind}");
    }
}
