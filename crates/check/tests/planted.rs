//! A correct file passes, and each planted error is caught as what it is.

use loft_check::{Kind, Report, check};

const GOOD: &str = r#"
{"shape":"A","kind":"valve","x":0,"y":0,"w":120.001,"h":80,"label":"Sea chest","part":"KW-1001"}
{"shape":"B","kind":"box","x":170.001,"y":-7.5,"w":10,"h":26.667,"label":"KW-1001","gap":50,"note":"Sea chest"}
{"shape":"M","kind":"box","x":117.501,"w":130.001,"y":1e2,"label":"PN KW-1001/-7.5/26.667/80"}
{"shape":"it's P-1","kind":"pipe","x1":120.001,"y1":40,"x2":200.001,"y2":40,"bore":7.5}
{"constraint":"gap","eq":"B.x = A.right + B.gap","computes":"B.x"}
{"constraint":"end","eq":"'it''s P-1'.x1 = A.right","computes":"'it''s P-1'.x1"}
{"constraint":"mid","eq":"M.left = (A.cx + B.cx) / 2","adjust":["M.x"],"computes":"M.x"}
{"constraint":"sum","eq":"M.w = A.w + B.w","computes":"M.w"}
{"constraint":"third","eq":"3 * B.h = A.h","computes":"B.h"}
{"constraint":"level","eq":"'it''s P-1'.y1 = A.cy","computes":"A.y"}
{"constraint":"text","eq":"B.label = A.part","computes":"B.label"}
{"constraint":"note","eq":"B.note = A.label","computes":"B.note"}
{"constraint":"max","eq":"'it''s P-1'.x2 := max(A.right, B.right, min(1, 2)) + 20","computes":"'it''s P-1'.x2"}
{"constraint":"abs","eq":"'it''s P-1'.bore := abs(B.y)","computes":"'it''s P-1'.bore"}
{"constraint":"tag","eq":"M.label := \"PN \" & A.part & \"/\" & B.y & \"\/\" & A.h / 3 & \"/\" & 70 + 10","computes":"M.label"}
{"constraint":"lock","eq":"M.y := 100","computes":"M.y"}
"#;

fn report(file: &str) -> Report {
    check(file.as_bytes()).unwrap()
}

fn found(file: &str) -> Vec<(Kind, String)> {
    let report = report(file);
    assert_eq!(report.ok, report.problems.is_empty());
    report.problems.into_iter().map(|problem| (problem.kind, problem.id)).collect()
}

#[track_caller]
fn assert_finds(file: &str, kind: Kind, id: &str) {
    assert_eq!(found(file), [(kind, id.to_owned())], "{:#?}", report(file).problems);
}

fn changed(from: &str, to: &str) -> String {
    assert_eq!(GOOD.matches(from).count(), 1, "{from}");
    GOOD.replace(from, to)
}

/// Boxes A to D with every value 0, and constraints c0, c1, ...
fn zeros(equations: &[&str]) -> String {
    let shapes = ["A", "B", "C", "D"].map(|id| format!("{{\"shape\":\"{id}\",\"kind\":\"box\"}}\n"));
    let constraints =
        equations.iter().enumerate().map(|(i, eq)| format!("{{\"constraint\":\"c{i}\",\"eq\":{eq:?}}}\n"));
    shapes.into_iter().chain(constraints).collect()
}

#[test]
fn a_correct_file_passes() {
    let report = report(GOOD);
    assert!(report.ok, "{:#?}", report.problems);
    assert_eq!((report.shapes, report.constraints, report.without_computes), (4, 12, 0));
}

#[test]
fn one_micrometre_or_one_letter_is_a_violation() {
    for (from, to, id) in [
        (r#""gap":50"#, r#""gap":50.001"#, "gap"),
        (r#""x1":120.001"#, r#""x1":120"#, "end"),
        (r#""x":117.501"#, r#""x":117.5"#, "mid"),
        (r#""w":130.001"#, r#""w":130.002"#, "sum"),
        (r#""h":26.667"#, r#""h":26.666"#, "third"),
        (r#""y1":40"#, r#""y1":39.999"#, "level"),
        (r#""label":"KW-1001""#, r#""label":"KW-1002""#, "text"),
        (r#""note":"Sea chest""#, r#""note":"Sea Chest""#, "note"),
        (r#""x2":200.001"#, r#""x2":200"#, "max"),
        (r#""bore":7.5"#, r#""bore":-7.5"#, "abs"),
        ("/-7.5/", "/-7.50/", "tag"),
        ("/26.667/", "/26.666/", "tag"),
        (r#""y":1e2"#, r#""y":100.001"#, "lock"),
    ] {
        assert_finds(&changed(from, to), Kind::Violated, id);
    }
}

#[test]
fn two_further_attributes_may_be_the_same_text() {
    let file = |b| {
        format!(
            r#"{{"shape":"A","kind":"box","a":"one","b":"{b}"}}
{{"constraint":"c","eq":"A.a = A.b","computes":"A.a"}}"#
        )
    };
    assert_eq!(found(&file("one")), []);
    assert_finds(&file("two"), Kind::Violated, "c");
}

#[test]
fn only_the_computed_attribute_may_be_rounded() {
    assert_finds(&changed(r#""computes":"B.h""#, r#""computes":"A.h""#), Kind::Violated, "third");
}

#[test]
fn a_tie_may_round_either_way_and_no_further() {
    for (value, ok) in [("0", false), ("0.001", true), ("0.002", true), ("0.003", false)] {
        for (attr, eq) in
            [("x", "A.x = A.w / 2"), ("x", "A.x := A.w / 2"), ("label", r#"A.label := "" & A.w / 2"#)]
        {
            let value = if attr == "label" { format!("{value:?}") } else { value.to_owned() };
            let file = format!(
                "{{\"shape\":\"A\",\"kind\":\"box\",\"w\":0.003,\"{attr}\":{value}}}\n{{\"constraint\":\"c\",\"eq\":{eq:?}}}"
            );
            assert_eq!(report(&file).ok, ok, "{file}");
        }
    }
}

#[test]
fn formulas_round_once_and_never_overflow() {
    assert_eq!(found(&zeros(&["A.x := 1 / 3 * 3000 - 1000", "A.y := 1e60 * 1e60 / 1e119 - 10"])), []);
}

#[test]
fn an_error_value_does_not_hold() {
    assert_finds(&changed(r#""y":1e2"#, r#""y":null"#), Kind::Violated, "lock");
    assert_finds(&changed(r#""y2":40"#, r#""y2":null"#), Kind::Violated, "it's P-1.y2");
    assert_finds(&zeros(&["A.x := 0 / B.x"]), Kind::Violated, "c0");
}

#[test]
fn dangling_names_and_duplicate_ids() {
    assert_finds(&zeros(&["A.x = Gone.x"]), Kind::Dangling, "c0");
    assert_finds(&zeros(&["A.x := 0 * Gone.x"]), Kind::Dangling, "c0");
    assert_finds(&format!("{GOOD}{}", r#"{"shape":"B","kind":"box"}"#), Kind::Duplicate, "B");
    assert_finds(&changed(r#""constraint":"lock""#, r#""constraint":"sum""#), Kind::Duplicate, "sum");
}

#[test]
fn a_check_on_an_attribute_that_its_shape_lacks_is_broken() {
    let with = |rule: &str| format!("{}{{\"check\":\"k\",\"rule\":{rule:?}}}\n", zeros(&[]));
    assert_eq!(found(&with("A.x >= B.right")), []);
    for rule in ["A.x >= B.bore", "A.gap = 0", "A.label = B.note"] {
        assert_finds(&with(rule), Kind::Broken, "k");
    }
}

#[test]
fn two_constraints_computing_one_attribute() {
    assert_finds(&zeros(&["A.x := 0", "A.left := 0"]), Kind::Conflict, "c1");
    let second = r#"{"constraint":"again","eq":"B.x := 170.001","computes":"B.x"}"#;
    assert_finds(&format!("{GOOD}{second}"), Kind::Conflict, "again");
}

#[test]
fn a_group_must_be_a_tree() {
    assert_finds(&zeros(&["A.x = B.x", "B.x = C.x", "C.x = A.x"]), Kind::Cycle, "c2");
    assert_finds(&zeros(&["A.x = B.x", "B.x = A.x"]), Kind::Cycle, "c1");
    assert_finds(&zeros(&["A.x = B.x", "C.x = A.x + B.x"]), Kind::Cycle, "c1");
    assert_finds(&zeros(&["A.label = B.part", "B.part = A.label"]), Kind::Cycle, "c1");
    assert_eq!(found(&zeros(&["A.x = B.x", "C.x = A.x + B.x - B.x"])), []);
}

#[test]
fn a_group_may_not_depend_on_itself() {
    for ring in [
        &["A.x := A.x"][..],
        &["A.x = B.x", "B.x := A.x"],
        &["B.x = A.right", "A.w := B.x"],
        &["A.x := B.x", "B.x = C.x", "C.x := D.x", "D.x := A.x"],
    ] {
        let report = report(&zeros(ring));
        assert_eq!((report.cycles, report.problems.len()), (1, 1), "{ring:?}");
    }
    assert_eq!(found(&zeros(&["B.x := A.x", "C.x := A.x", "D.x := B.x + C.x"])), []);
}

#[test]
fn malformed_lines_name_their_place() {
    let deep = format!("A.x := {}0{}", "(".repeat(100_000), ")".repeat(100_000));
    for eq in [
        "A.x = B.x * C.x",
        "A.x = max(B.x, 1)",
        "A.x = A.x",
        "A.x = B.label + 1",
        "A.x = ",
        "'A.x = 1",
        &deep,
    ] {
        assert_finds(&zeros(&[eq]), Kind::Malformed, "c0");
    }
    assert_finds(&changed(r#""computes":"B.x""#, r#""computes":"A.w""#), Kind::Malformed, "gap");
    assert_finds(&changed(r#""computes":"M.x""#, r#""computes":"A.x""#), Kind::Malformed, "mid");
    for line in [
        "{",
        "[]",
        r#"{"shape":"","kind":"box"}"#,
        r#"{"shape":"A","kind":"box","x":0.0001}"#,
        r#"{"shape":"A","kind":"box","x":1000000000.001}"#,
        r#"{"shape":"A","kind":"box","x":"wide"}"#,
        r#"{"shape":"A","kind":"box","x":true}"#,
    ] {
        let report = report(&format!("\n{line}"));
        assert_eq!((report.malformed, report.problems[0].line), (1, 2), "{line}");
    }
}

#[test]
fn one_error_is_found_in_a_long_chain() {
    let count = 50_000;
    let mut file = String::new();
    for i in 0..count {
        let (x, next) = (if i == count - 1 { 0 } else { i }, i + 1);
        file += &format!("{{\"shape\":\"S{i}\",\"kind\":\"box\",\"x\":{x}}}\n");
        if next < count {
            file += &format!("{{\"constraint\":\"c{i}\",\"eq\":\"S{i}.x := S{next}.x - 1\"}}\n");
        }
    }
    assert_finds(&file, Kind::Violated, "c49998");
}

#[test]
fn a_root_is_rounded_to_the_nearest_micrometre() {
    for (sides, root) in
        [("100, 100", 141.421), ("2, 3, 6", 7.0), ("-0.0003, 0.0004", 0.001), ("1, 2", 2.236)]
    {
        let file = |w: f64| {
            format!(
                r#"{{"shape":"A","kind":"box","w":{w:.3}}}
{{"constraint":"c","eq":"A.w := hypot({sides})","computes":"A.w"}}"#
            )
        };
        assert_eq!(found(&file(root)), []);
        [-0.001, 0.001].into_iter().for_each(|off| assert_finds(&file(root + off), Kind::Violated, "c"));
    }
}
