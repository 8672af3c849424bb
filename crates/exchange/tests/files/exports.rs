//! Exports: their regions, their text, and importing them back. `read_back.py` opens them with other readers.

use std::process::Command;

use super::*;

const SAMPLE: &str = include_str!("sample.jsonl");

fn sorted_lines(layout: &Layout) -> Vec<serde_json::Map<String, serde_json::Value>> {
    let mut lines: Vec<String> = export(layout, Format::Jsonl, None).lines().map(Into::into).collect();
    lines.sort();
    lines.iter().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_drawio_export_comes_back_exactly_and_only_once() {
    let (layout, _) = open("sample.jsonl", SAMPLE);
    let file = export(&layout, Format::Drawio, None);
    assert!(file.contains(r#"edge="1" source="V1" target="TK""#) && !file.contains("html=1"));
    let (mut back, report) = open("sample.drawio", &file);
    assert_eq!((report.shapes + report.constraints, report.notes), (SAMPLE.lines().count(), vec![]));
    sorted_lines(&back).into_iter().zip(sorted_lines(&layout)).for_each(|(back, was)| assert_eq!(back, was));
    assert_eq!(import(&mut back, "sample.drawio", &file).unwrap().shapes, 0);

    let again = import_with(
        &mut back,
        "sample.drawio",
        file.as_bytes(),
        ImportOptions { again: true, ..ImportOptions::default() },
    );
    assert_eq!((again.unwrap().moved, back.shape_count(), back.violated()), (0, layout.shape_count() * 2, 0));
}

#[test]
fn checks_travel_with_the_shapes_that_they_name() {
    let lines = r#"{"shape":"A","kind":"box","w":100,"h":50}
        {"shape":"B","kind":"box","x":680,"w":100,"h":50}
        {"constraint":"level","eq":"B.y = A.y"}
        {"check":"clear","rule":"B.x >= A.right + 600"}
        {"check":"wide","rule":"A.w >= 50"}"#;
    let rules = |layout: &Layout| {
        let mut rules: Vec<_> = layout.checks().map(|it| format!("{}: {}", it.name(), it.rule())).collect();
        rules.sort();
        rules
    };
    let (layout, report) = open("two.jsonl", lines);
    assert!(report.summary().ends_with("added 2 checks"));
    assert_eq!(rules(&open("all.jsonl", export(&layout, Format::Jsonl, None)).0), rules(&layout));
    let part = export(&layout, Format::Jsonl, Some("0,0,200,200"));
    assert_eq!(rules(&open("part.jsonl", part).0), ["wide: A.w >= 50"]);

    let file = export(&layout, Format::Drawio, None);
    let (mut back, _) = open("two.drawio", &file);
    let again = ImportOptions { again: true, ..ImportOptions::default() };
    import_with(&mut back, "two.drawio", file.as_bytes(), again).unwrap();
    let second = ["clear_2: B_2.x >= A_2.right + 600".to_owned(), "wide_2: A_2.w >= 50".into()];
    assert_eq!(
        rules(&back),
        [&rules(&layout)[0], &second[0], &rules(&layout)[1], &second[1]].map(String::clone)
    );

    let (moved, report) = open("moved.drawio", file.replace(r#"x="680" y="0""#, r#"x="680" y="9""#));
    assert!(!note(&report, "Loft's constraints no longer hold").is_empty(), "{file}");
    assert_eq!(rules(&moved), rules(&layout));
    let (start, end) = (file.find(r#"<object id="A""#).unwrap(), file.find(r#"<object id="B""#).unwrap());
    let (rest, report) = open("cut.drawio", [&file[..start], &file[end..]].concat());
    assert!(rest.check_count() == 0 && note(&report, "checks left out").contains("no shape A"), "{report:?}");
}

/// `loft release verify` rests on this.
#[test]
fn a_layout_file_gives_the_same_exports_as_its_layout_whichever_way_the_constraints_flow() {
    for moved in ["V1", "P1", "TK"] {
        let (mut layout, _) = open("sample.jsonl", SAMPLE);
        shift(&mut layout, moved, [50, 10]);
        let (back, _) = open("back.jsonl", export(&layout, Format::Jsonl, None));
        for format in Format::ALL {
            assert_eq!(export_bytes(&back, format, None), export_bytes(&layout, format, None), "{moved}");
        }
    }
}

#[test]
fn a_drawio_export_has_no_id_that_an_array_has_as_a_member() {
    let lines =
        ["filter", "length", "filt"].map(|id| format!(r#"{{"shape":"{id}","kind":"box","w":5,"h":5}}"#));
    let (layout, _) = open("ids.jsonl", lines.join("\n"));
    let file = export(&layout, Format::Drawio, None);
    assert_eq!(
        ["filter", "length", "filt"].map(|id| file.contains(&format!(r#" id="{id}""#))),
        [false, false, true]
    );
    assert_eq!(sorted_lines(&open("ids.drawio", file).0), sorted_lines(&layout));
}

#[test]
fn a_drawio_export_that_was_edited_is_tied_as_it_is_drawn() {
    let file = export(&open("sample.jsonl", SAMPLE).0, Format::Drawio, None);
    let (mut layout, report) = open("edited.drawio", file.replace(r#"x="2200""#, r#"x="2250""#));
    assert!(note(&report, "Loft's constraints no longer hold").ends_with("Layout"));
    shift(&mut layout, "TK", [50, 10]);
    assert_eq!(run(&layout, "P1"), [[120, 50], [950, 50]]);
}

#[test]
fn a_pipe_that_was_added_to_a_drawio_export_is_tied_beside_the_old_constraints() {
    let file = export(&open("sample.jsonl", SAMPLE).0, Format::Drawio, None);
    let added = edge("new", r#"source="V1" target="TK" style="exitX=1;exitY=0.5;entryX=0;entryY=0.5""#, &[]);
    let (mut layout, report) = open("edited.drawio", file.replace("</root>", &(added + "</root>")));
    assert!(
        report.notes.iter().all(|note| note.text.starts_with("arrowheads"))
            && layout.constraint("c6").is_some()
    );
    shift(&mut layout, "V1", [50, 10]);
    assert_eq!(run(&layout, "new"), [[170, 50], [900, 50]]);
}

#[test]
fn a_csv_export_holds_no_formula_and_restores_every_text() {
    let (mut layout, _) = open("sample.jsonl", SAMPLE);
    let file = export(&layout, Format::Csv, None);
    assert!(
        file.contains("\r\nP2,pipe,fuel,,,25,500,-300,-400,,,,,L") && file.contains("'=HYPERLINK("),
        "{file}"
    );
    for row in csv::Reader::from_reader(file.as_bytes()).records() {
        let row = row.unwrap();
        assert_eq!(row.len(), 14);
        assert!(
            row.iter()
                .take(5)
                .chain(row.iter().skip(12))
                .all(|cell| !cell.trim_start().starts_with(['=', '+', '-', '@']))
        );
    }
    let report = import(&mut layout, "parts.csv", &file).unwrap();
    assert_eq!((report.updated, report.notes), (Some(0), vec![]));

    let blank = SAMPLE.lines().map(|line| {
        let mut line: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        line.retain(|name, _| !matches!(&**name, "label" | "part" | "my note"));
        serde_json::to_string(&line).unwrap() + "\n"
    });
    let (mut blank, _) = open("blank.jsonl", String::from_iter(blank));
    // No attribute can be named `op`, so that column is not read.
    import(&mut blank, "parts.csv", file.replace("as_exported", "op")).unwrap();
    assert_eq!(export(&blank, Format::Csv, None), file);
}

#[test]
fn a_region_holds_whole_shapes_and_the_constraints_among_them() {
    let (layout, _) = open("sample.jsonl", SAMPLE);
    let ids = |region| {
        let (part, _) = open("part.jsonl", export(&layout, Format::Jsonl, Some(region)));
        (
            part.shapes().map(|shape| shape.name().into_owned()).collect::<Vec<_>>().join(" "),
            part.constraint_count(),
        )
    };
    assert_eq!(ids("130,50,100,30"), ("V1 P1".into(), 3));
    assert_eq!(ids("-160,-210,-140,-190"), ("P2".into(), 0));
    assert_eq!(ids("-40,-390,-20,-370"), (String::new(), 0), "a slanting pipe passes by");
    assert!(
        export(&layout, Format::Svg, Some("100,30,130.5,50"))
            .contains(r#"width="30.5mm" height="20mm" viewBox="100 30 30.5 20""#)
    );
}

#[test]
fn a_shape_whose_place_is_an_error_is_left_out_of_drawings_and_named() {
    let (layout, _) = open("error.jsonl", r#"{"shape":"P","kind":"pipe","x1":null,"x2":5}"#);
    let exported = loft_exchange::export(&layout, Format::Dxf, None, Vec::new()).unwrap();
    assert_eq!((exported.shapes, exported.left_out), (0, vec!["P".to_owned()]));
    let list = export(&layout, Format::Csv, None);
    assert!(list.rsplit_once(',').unwrap().0.ends_with("\r\nP,pipe,,,,0,#error,#error,0,,"), "{list}");
}

#[test]
#[ignore = "needs the Python packages in scripts/requirements.txt; scripts/test runs it"]
fn other_readers_see_exact_millimetres_layers_and_text() {
    let (layout, _) = open("sample.jsonl", SAMPLE);
    let folder = tempfile::tempdir().unwrap();
    for format in Format::ALL {
        let file = export_bytes(&layout, format, None);
        assert_eq!(export_bytes(&layout, format, None), file);
        std::fs::write(folder.path().join(format!("sample.{}", format.name())), file).unwrap();
    }
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/files/read_back.py");
    let output = Command::new("python3").arg(script).arg(folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_drawio_export_puts_the_label_of_an_upright_valve_beside_it() {
    let (layout, _) = open("riser.jsonl", r#"{"shape":"V","kind":"valve","w":180,"h":270,"label":"SW-101"}"#);
    assert!(export(&layout, Format::Drawio, None).contains("labelPosition=right;align=left;"));
}

#[test]
fn a_long_label_is_folded_within_its_shape_and_loses_no_word() {
    let label = "Fresh water expansion tank, port side, with level switch and sight glass";
    for (kind, label) in [("box", label.into()), ("text", label.into()), ("box", format!("T-1\\n{label}"))] {
        let shape = format!(r#"{{"shape":"A","kind":"{kind}","w":600,"h":400,"label":"{label}"}}"#);
        let (layout, _) = open("a.jsonl", shape);
        let lines = loft_drawing::print::prints(&layout).next().unwrap().label();
        for line in &lines {
            let width = line.text.chars().count() as f64 * line.font * 0.5;
            assert!(line.font > 35.0 && width <= 600.0 && (0.0..400.0).contains(&line.centre[1]), "{kind}");
            assert!(export(&layout, Format::Svg, None).contains(&format!(">{}<", line.text)));
        }
        assert_eq!(Vec::from_iter(lines.iter().map(|it| &*it.text)).join(" "), label.replace("\\n", " "));
    }
}

#[test]
fn an_import_that_awaits_its_verdict_is_in_no_export_and_no_problem() {
    use loft_piping::LayoutPiping;
    let lines = r#"{"shape":"Q","kind":"pipe","x1":0,"y1":0,"x2":0,"y2":500,"bore":25}
        {"constraint":"q1","eq":"Q.x1 = P2.x2"}
        {"constraint":"q2","eq":"Q.y1 = P2.y2"}
        {"check":"q3","rule":"P2.bore >= Q.bore + 1"}
        {"check":"q4","rule":"Q.bore >= 99"}"#;
    let (mut layout, writer) = (open("sample.jsonl", SAMPLE).0, Writer::from_random(7));
    let exports = |layout: &Layout| {
        [Format::Jsonl, Format::Svg, Format::Drawio, Format::Csv]
            .map(|format| [None, Some("-500,-500,500,500")].map(|region| export(layout, format, region)))
    };
    let before = exports(&layout);
    let file = Incoming::read("q.jsonl".as_ref(), 0, lines.as_bytes(), ImportOptions::default()).unwrap();
    let mut delivery = file.plan(&layout).unwrap().rehearse(&mut layout.clone(), |_, _| {}).unwrap();
    while let loft_authoring::Next::Make(request) = delivery.next(&layout, writer).unwrap() {
        layout.author(writer, 0, &request).unwrap();
    }
    assert_eq!(layout.hidden_shape_count(), 1);
    exports(&layout).iter().zip(&before).for_each(|(now, before)| assert_eq!(now, before));
    assert_eq!(layout.problems().iter().find(|it| it.shapes.contains(&"Q".into())), None);
}

#[test]
fn a_sheet_prints_the_ids_that_cut_lists_name() {
    // No font has this letter, so the export tells when it is printed.
    let is_printed = |kind: &str| {
        let shape = format!("{{\"shape\":\"V\u{10fffd}\",\"kind\":\"{kind}\",\"w\":200,\"h\":100}}");
        let outcome = loft_exchange::export(&open("one.jsonl", shape).0, Format::Pdf, None, std::io::sink());
        outcome.unwrap().shortfall == Some(loft_exchange::Shortfall::Font('\u{10fffd}'))
    };
    assert_eq!(["valve", "flange", "tee", "pump", "box"].map(is_printed), [true, true, true, true, false]);
}
