//! Importing and exporting layout files.

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{LOFT, Yard, json_lines, success};

const LAYOUT: &str = r#"{"shape":"V1","kind":"valve","x":0,"y":0,"w":120,"h":80,"label":"Sea chest","part":"KW-1001"}
{"shape":"P1","kind":"pipe","x1":120,"y1":0,"x2":900,"y2":0,"bore":50}
{"constraint":"c1","eq":"P1.x1 = V1.right"}
{"constraint":"c2","eq":"P1.y1 = V1.cy"}
{"constraint":"c3","eq":"P1.y2 = P1.y1"}
"#;

/// The lines of an export with only their values, since what a constraint computes may change.
fn values(export: &str) -> Vec<Value> {
    json_lines(export).into_iter().filter(|line| line["shape"].is_string()).collect()
}

#[test]
fn an_import_defines_constraints_in_order_and_an_export_has_every_value() {
    let yard = Yard::spread();
    let report = success(yard.import(LAYOUT));
    assert!(report.contains("2 moved"), "{report}");
    let export = yard.export();
    assert_eq!(
        json_lines(&export),
        [
            json_lines(LAYOUT)[0].clone(),
            json!({"shape": "P1", "kind": "pipe", "x1": 120, "y1": 40, "x2": 900, "y2": 40, "bore": 50, "label": "", "part": ""}),
            json!({"constraint": "c1", "eq": "P1.x1 = V1.right", "computes": "P1.x1"}),
            json!({"constraint": "c2", "eq": "P1.y1 = V1.cy", "computes": "P1.y1"}),
            json!({"constraint": "c3", "eq": "P1.y2 = P1.y1", "computes": "P1.y2"}),
        ]
    );
    assert_eq!(success(yard.run(&["export", "--site", &yard.site(2), "--format", "jsonl"])), export);
    assert_eq!(yard.user(1).export(), export);
}

#[test]
fn importing_an_export_gives_exactly_the_same_values() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C D E");
    user.define("third", "B.w = 3 * A.w");
    user.define("seventh", "C.w = 7 * A.w");
    user.define("middle", "D.cx = (A.cx + B.cx) / 2");
    user.edit(
        json!({"op": "define", "constraint": "stretch", "eq": "E.x = D.right", "adjust": ["D.x", "E.x"]}),
    );
    user.define("broken", "E.h := 1 / A.y");
    user.define("broken_text", r#"E.size := "about " & E.h"#);
    user.define("tag", "E.label = C.part");
    user.set(json!({"B.w": 100, "E.x": 0.001, "E.label": "new", "E.note": "further"}));
    user.sync();
    let export = yard.export();
    let lines = json_lines(&export);
    assert_eq!(lines.iter().find(|line| line["constraint"] == "third").unwrap()["computes"], "A.w");

    let other = Yard::small();
    success(other.import(&export));
    assert_eq!(values(&other.export()), values(&export));
}

#[test]
fn a_generated_layout_survives_the_round_trip_and_passes_the_checker() {
    let layout =
        success(Command::new(LOFT).args(["generate", "layout", "--shapes", "3000"]).output().unwrap());
    let (yard, other) = (Yard::small(), Yard::small());
    success(yard.import(&layout));
    let export = yard.export();
    success(other.import(&export));
    assert!(other.export() == export);

    let check = |text: &str| {
        yard.write("checked.jsonl", text);
        let output =
            Command::new(LOFT).arg("check").arg(yard.dir.path().join("checked.jsonl")).output().unwrap();
        (output.status.code(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    let (status, summary) = check(&export);
    let further = layout.matches(r#""end_open":"vent""#).count() + layout.matches("spec_row").count();
    assert_eq!(
        (status, &summary["shapes"], &summary["violated"]),
        (Some(0), &json!(3000 + further), &json!(0))
    );
    let (status, summary) = check(export.split_once('\n').unwrap().1);
    assert!(status == Some(1) && summary["dangling"] != 0, "{summary}");
}

#[test]
fn a_bad_file_is_refused_by_line_and_leaves_nothing_behind() {
    let yard = Yard::small();
    for bad_line in [
        "{not json",
        r#"{"shape":"V1","kind":"box"}"#,
        r#"{"shape":"N","kind":"box","x":"wide"}"#,
        r#"{"constraint":"c4","eq":"P1.x2 = Nothing.x"}"#,
        r#"{"constraint":"c4","eq":"P1.y2 = V1.y"}"#,
        r#"{"constraint":"c4","eq":"P1.x2 ="}"#,
    ] {
        let output = yard.import(&format!("{LAYOUT}{bad_line}\n"));
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && (error.contains("line 6") || error.contains(":6")),
            "{bad_line}: {error}"
        );
        assert_eq!(yard.export(), "");
    }
}
